//! Holds large writes back, for a while, when a gateway already has many with the leaders. Admission bounds their
//! memory.
//!
//! Whatever is let through makes the batches longer, and a small backup has to wait for several of those. So the
//! write throttle is narrower while there are small backups about.

use std::time::Duration;

use gridvault_api::Pace;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

/// Enough to keep a gateway busy.
const AT_ONCE_BYTES: usize = 48 << 20;
const SMALL_BYTES: usize = 512 << 10;
/// If those ahead are stuck, so is this write, and its client should learn that as soon as theirs do.
const TIMEOUT: Duration = Duration::from_millis(500);
/// For so long after a small backup's write, it is half as wide.
const NARROW_FOR: Duration = Duration::from_secs(1);

pub struct WriteThrottle {
    room: Semaphore,
    last_prompt: Mutex<Option<Instant>>,
}

impl Default for WriteThrottle {
    fn default() -> Self {
        Self { room: Semaphore::new(AT_ONCE_BYTES), last_prompt: Mutex::default() }
    }
}

impl WriteThrottle {
    /// Keep what it returns until the write has been answered.
    pub async fn pass(&self, bytes: usize, pace: Pace) -> Option<SemaphorePermit<'_>> {
        if pace == Pace::Prompt {
            *self.last_prompt.lock() = Some(Instant::now());
        }
        if bytes <= SMALL_BYTES {
            return None;
        }
        let is_narrow = self.last_prompt.lock().is_some_and(|last| last.elapsed() < NARROW_FOR);
        let charge = if is_narrow { 2 * bytes } else { bytes };
        tokio::time::timeout(TIMEOUT, self.room.acquire_many(charge.min(AT_ONCE_BYTES) as u32)).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_writes_wait_for_one_another_but_not_for_ever_and_small_ones_do_not_wait() {
        let write_throttle = WriteThrottle::default();
        let _stuck = write_throttle.pass(AT_ONCE_BYTES, Pace::Bulk).await;
        assert!(write_throttle.pass(SMALL_BYTES, Pace::Bulk).now_or_never().is_some());
        assert!(write_throttle.pass(SMALL_BYTES + 1, Pace::Bulk).now_or_never().is_none());
        write_throttle.pass(SMALL_BYTES + 1, Pace::Bulk).await;
    }

    #[tokio::test(start_paused = true)]
    async fn fewer_large_writes_pass_while_small_backups_are_about() {
        let write_throttle = WriteThrottle::default();
        let pass = || write_throttle.pass(AT_ONCE_BYTES / 8, Pace::Bulk).now_or_never();
        write_throttle.pass(100, Pace::Prompt).await;
        assert_eq!(Vec::from_iter(std::iter::from_fn(pass)).len(), 4);
        tokio::time::advance(NARROW_FOR).await;
        assert_eq!(Vec::from_iter(std::iter::from_fn(pass)).len(), 8);
    }
}
