//! Holds large writes back, for a while, when a gateway already has many with the leaders. Admission bounds their memory.
//!
//! Whatever is let through waits in sockets and run queues, where a small backup would have to wait behind it.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

/// Enough to keep a gateway busy.
const AT_ONCE_BYTES: usize = 48 << 20;
const SMALL_BYTES: usize = 512 << 10;
/// If those ahead are stuck, so is this write, and its client should learn that as soon as theirs do.
const PATIENCE: Duration = Duration::from_millis(500);

pub struct Turnstile(Semaphore);

impl Default for Turnstile {
    fn default() -> Self {
        Self(Semaphore::new(AT_ONCE_BYTES))
    }
}

impl Turnstile {
    /// Keep what it returns until the write has been answered.
    pub async fn pass(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        if bytes <= SMALL_BYTES {
            return None;
        }
        tokio::time::timeout(PATIENCE, self.0.acquire_many(bytes.min(AT_ONCE_BYTES) as u32)).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_writes_wait_for_one_another_but_not_for_ever_and_small_ones_do_not_wait() {
        let turnstile = Turnstile::default();
        let _stuck = turnstile.pass(AT_ONCE_BYTES).await;
        assert!(turnstile.pass(SMALL_BYTES).now_or_never().is_some());
        assert!(turnstile.pass(SMALL_BYTES + 1).now_or_never().is_none());
        turnstile.pass(SMALL_BYTES + 1).await;
    }
}
