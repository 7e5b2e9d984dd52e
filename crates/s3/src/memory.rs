//! Shares the endpoint's memory out among requests. One that finds no room waits, and is then told to slow down.

use std::{sync::Arc, time::Duration};

use gridvault_client::{Client, Options};
use s3s::{S3Result, s3_error};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

const PERMIT_BYTES: u64 = 64 << 10;
const PATIENCE: Duration = Duration::from_secs(30);
/// A transfer's window while there is plenty, and when there is not.
const WIDE_BYTES: u64 = 32 << 20;
const NARROW_BYTES: u64 = 4 << 20;
/// What a transfer holds outside its window: the leaves that have no parent yet, and pieces on their way.
const SLACK_BYTES: u64 = 8 << 20;
/// Enough for a few transfers.
const LEAST_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub struct Memory {
    all: Arc<Semaphore>,
    /// Those of one token, so that no token can take all.
    own: Arc<Semaphore>,
    own_permits: usize,
}

/// Gives its memory back when it is dropped.
pub struct Room {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Memory {
    pub fn new(bytes: u64) -> Self {
        let permits = (bytes.clamp(LEAST_BYTES, 1 << 46) / PERMIT_BYTES) as usize;
        let own_permits = permits / 4 * 3;
        Self { all: Arc::new(Semaphore::new(permits)), own: Arc::new(Semaphore::new(own_permits)), own_permits }
    }

    pub fn for_another_token(&self) -> Self {
        Self { own: Arc::new(Semaphore::new(self.own_permits)), ..self.clone() }
    }

    pub async fn room(&self, bytes: u64) -> S3Result<Room> {
        let permits = (bytes.div_ceil(PERMIT_BYTES) as usize).min(self.own_permits) as u32;
        let both = async {
            let own = self.own.clone().acquire_many_owned(permits).await.ok()?;
            Some(Room { _permits: [own, self.all.clone().acquire_many_owned(permits).await.ok()?] })
        };
        timeout(PATIENCE, both).await.ok().flatten().ok_or_else(|| s3_error!(SlowDown, "the endpoint is busy"))
    }

    /// Room to move so many bytes, and a client that keeps within it.
    pub async fn transfer(&self, client: &Client, bytes: u64) -> S3Result<(Client, Room)> {
        let is_plentiful = self.own.available_permits().min(self.all.available_permits()) > self.own_permits / 2;
        let window = if is_plentiful { WIDE_BYTES } else { NARROW_BYTES };
        // A small one is held twice, raw and packed.
        let room = self.room(bytes.saturating_mul(2).saturating_add(1).min(window + SLACK_BYTES)).await?;
        Ok((client.with_options(Options { window_bytes: window as usize, ..client.options() }), room))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_greedy_token_is_slowed_down_and_leaves_room_for_others() {
        let (greedy, other) = (Memory::new(LEAST_BYTES), |it: &Memory| it.for_another_token());
        let all_that_it_can = greedy.room(u64::MAX).await.unwrap();
        assert_eq!(greedy.room(1).await.err().unwrap().code().as_str(), "SlowDown");
        assert!(other(&greedy).room(NARROW_BYTES + SLACK_BYTES).await.is_ok());
        drop(all_that_it_can);
        assert!(greedy.room(1).await.is_ok());
    }
}
