//! Backpressure: shares the endpoint's memory among requests. A request that finds none free waits, and after a timeout
//! gets `SlowDown`.

use std::{sync::Arc, time::Duration};

use gridvault_client::{Client, Options};
use s3s::{S3Result, s3_error};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

const PERMIT_BYTES: u64 = 64 << 10;
const TIMEOUT: Duration = Duration::from_secs(30);
/// A transfer's window while memory is plentiful, and while it is scarce.
const WIDE_BYTES: u64 = 32 << 20;
const NARROW_BYTES: u64 = 4 << 20;
/// The memory that a transfer holds outside its window: leaves that have no parent yet, and pieces in transit.
const SLACK_BYTES: u64 = 8 << 20;
/// Enough for a few transfers.
const MIN_BYTES: u64 = 64 << 20;
/// A request that needs no more than this never waits behind larger requests.
const SMALL_BYTES: u64 = 4 << 20;

#[derive(Clone)]
pub struct Memory {
    permits: usize,
    all: Arc<Semaphore>,
    /// One token's share, so that no token can take all the memory.
    own: Arc<Semaphore>,
    /// The part of the token's share that its large requests may take.
    own_large: Arc<Semaphore>,
}

/// Reserved memory, which is returned when this is dropped.
pub struct Reservation {
    _permits: Vec<OwnedSemaphorePermit>,
}

impl Memory {
    pub fn new(bytes: u64) -> Self {
        let permits = (bytes.clamp(MIN_BYTES, 1 << 46) / PERMIT_BYTES) as usize;
        Self::for_a_token(permits, Arc::new(Semaphore::new(permits)))
    }

    pub fn for_another_token(&self) -> Self {
        Self::for_a_token(self.permits, self.all.clone())
    }

    fn for_a_token(permits: usize, all: Arc<Semaphore>) -> Self {
        let [own, own_large] = [6, 5].map(|eighths| Arc::new(Semaphore::new(permits / 8 * eighths)));
        Self { permits, all, own, own_large }
    }

    pub async fn reserve(&self, bytes: u64) -> S3Result<Reservation> {
        let permits = (bytes.div_ceil(PERMIT_BYTES) as usize).min(self.permits / 8 * 5) as u32;
        let taking = async {
            let mut taken = Vec::new();
            for share in (bytes > SMALL_BYTES).then_some(&self.own_large).into_iter().chain([&self.own, &self.all]) {
                taken.push(share.clone().acquire_many_owned(permits).await.ok()?);
            }
            Some(Reservation { _permits: taken })
        };
        timeout(TIMEOUT, taking).await.ok().flatten().ok_or_else(|| s3_error!(SlowDown, "the endpoint is busy"))
    }

    /// Reserves memory for a transfer of `bytes`, and returns a client whose window fits within it.
    pub async fn transfer(&self, client: &Client, bytes: u64) -> S3Result<(Client, Reservation)> {
        let is_plentiful = self.own_large.available_permits().min(self.all.available_permits()) > self.permits / 3;
        let window = if is_plentiful { WIDE_BYTES } else { NARROW_BYTES };
        // A small transfer is held twice: raw and compressed.
        let reservation = self.reserve(bytes.saturating_mul(2).saturating_add(1).min(window + SLACK_BYTES)).await?;
        Ok((client.with_options(Options { window_bytes: window as usize, ..client.options() }), reservation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_requests_leave_room_for_small_ones_and_for_other_tokens() {
        let (greedy, transfer) = (Memory::new(MIN_BYTES), NARROW_BYTES + SLACK_BYTES);
        let all_that_it_can = greedy.reserve(u64::MAX).await.unwrap();
        assert_eq!(greedy.reserve(transfer).await.err().unwrap().code().as_str(), "SlowDown");
        assert!(
            greedy.reserve(SMALL_BYTES).await.is_ok() && greedy.for_another_token().reserve(transfer).await.is_ok()
        );
        drop(all_that_it_can);
        assert!(greedy.reserve(transfer).await.is_ok());
    }
}
