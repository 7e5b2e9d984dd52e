//! An answer that is kept for a moment, so that many viewers do not multiply the load on the grid.

use std::time::Duration;

use tokio::{sync::Mutex, time::Instant};

pub struct Kept<T>(Mutex<Option<(Instant, T)>>);

impl<T> Default for Kept<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone> Kept<T> {
    pub async fn get(&self, lasts: Duration, fresh: impl Future<Output = T>) -> T {
        let mut kept = self.0.lock().await;
        if let Some((_, answer)) = kept.as_ref().filter(|(at, _)| at.elapsed() < lasts) {
            return answer.clone();
        }
        let answer = fresh.await;
        kept.insert((Instant::now(), answer)).1.clone()
    }
}
