//! Backpressure on large writes: a gateway delays them, for a bounded time, while it already has many in flight to the
//! leaders. This is for latency. Their memory is bounded elsewhere, by admission control.
//!
//! Every write in flight makes the leaders' batches longer, and a small backup waits for several batches in turn. So
//! the limit is halved while small backups are running.

use std::time::Duration;

use gridvault_api::Pace;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

/// Enough to keep a gateway busy.
const MAX_IN_FLIGHT_BYTES: usize = 48 << 20;
/// A write of up to this size is never delayed.
const SMALL_BYTES: usize = 512 << 10;
/// After this long a write goes ahead anyway. If the earlier writes are stuck, this write will be stuck too, and its
/// client should find out without more delay.
const TIMEOUT: Duration = Duration::from_millis(500);
/// The limit stays halved for this long after a small backup's write.
const HALVED_FOR: Duration = Duration::from_secs(1);

pub struct WriteThrottle {
    in_flight: Semaphore,
    last_prompt: Mutex<Option<Instant>>,
}

impl Default for WriteThrottle {
    fn default() -> Self {
        Self { in_flight: Semaphore::new(MAX_IN_FLIGHT_BYTES), last_prompt: Mutex::default() }
    }
}

impl WriteThrottle {
    /// Hold the returned permit until the write has been answered.
    pub async fn acquire(&self, bytes: usize, pace: Pace) -> Option<SemaphorePermit<'_>> {
        if pace == Pace::Prompt {
            *self.last_prompt.lock() = Some(Instant::now());
        }
        if bytes <= SMALL_BYTES {
            return None;
        }
        let is_halved = self.last_prompt.lock().is_some_and(|last| last.elapsed() < HALVED_FOR);
        let charge = if is_halved { 2 * bytes } else { bytes };
        tokio::time::timeout(TIMEOUT, self.in_flight.acquire_many(charge.min(MAX_IN_FLIGHT_BYTES) as u32))
            .await
            .ok()?
            .ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_writes_wait_for_one_another_but_not_for_ever_and_small_ones_do_not_wait() {
        let write_throttle = WriteThrottle::default();
        let _stuck = write_throttle.acquire(MAX_IN_FLIGHT_BYTES, Pace::Bulk).await;
        assert!(write_throttle.acquire(SMALL_BYTES, Pace::Bulk).now_or_never().is_some());
        assert!(write_throttle.acquire(SMALL_BYTES + 1, Pace::Bulk).now_or_never().is_none());
        write_throttle.acquire(SMALL_BYTES + 1, Pace::Bulk).await;
    }

    #[tokio::test(start_paused = true)]
    async fn fewer_large_writes_pass_while_small_backups_are_running() {
        let write_throttle = WriteThrottle::default();
        let pass = || write_throttle.acquire(MAX_IN_FLIGHT_BYTES / 8, Pace::Bulk).now_or_never();
        write_throttle.acquire(100, Pace::Prompt).await;
        assert_eq!(Vec::from_iter(std::iter::from_fn(pass)).len(), 4);
        tokio::time::advance(HALVED_FOR).await;
        assert_eq!(Vec::from_iter(std::iter::from_fn(pass)).len(), 8);
    }
}
