//! Shows what a stall waits for. With `GRIDVAULT_LOG=info,late=debug`, each step that has taken long is logged as it ends.

use std::time::Duration;

use tokio::time::Instant;

const LATE: Duration = Duration::from_millis(500);

/// A step that lasts until this is dropped, so one that is given up is logged too.
pub struct Timed<'a> {
    step: &'static str,
    subject: &'a str,
    began: Option<Instant>,
}

impl<'a> Timed<'a> {
    pub fn begin(step: &'static str, subject: &'a str) -> Self {
        Self { step, subject, began: tracing::enabled!(target: "late", tracing::Level::DEBUG).then(Instant::now) }
    }
}

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        if let Some(took) = self.began.map(|began| began.elapsed()).filter(|took| *took >= LATE) {
            tracing::debug!(target: "late", ms = took.as_millis() as u64, step = self.step, subject = self.subject);
        }
    }
}
