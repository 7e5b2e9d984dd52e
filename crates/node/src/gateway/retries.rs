//! Trying again at this gateway, for about as long as a change of leader takes.

use std::time::Duration;

use gridvault_api::{Error, Result};
use tokio::time::{Instant, timeout};

use super::Gateway;

/// After this the fault may be this gateway's own, and the client had better try another.
const RETRY_FOR: Duration = Duration::from_millis(1700);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

pub struct Retries<'a> {
    gateway: &'a Gateway,
    began: Instant,
    pause: Duration,
    map_version: u64,
}

impl<'a> Retries<'a> {
    pub fn new(gateway: &'a Gateway) -> Self {
        let map_version = gateway.map.current().map_or(0, |map| map.version);
        Self { gateway, began: Instant::now(), pause: FIRST_PAUSE, map_version }
    }

    pub fn note_headway(&mut self) {
        self.began = Instant::now();
    }

    pub fn time_without_headway(&self) -> Duration {
        self.began.elapsed()
    }

    /// Waits a little, or for a new map, unless it is time to hand `error` to the client.
    pub async fn pause(&mut self, error: Error) -> Result<()> {
        if !matches!(error, Error::Unavailable(_))
            || self.time_without_headway() >= self.gateway.coordinators.stretched(RETRY_FOR)
        {
            return Err(self.gateway.coordinators.explain(error));
        }
        if let Ok(map) = timeout(self.pause, self.gateway.map.newer_than(self.map_version)).await {
            self.map_version = map.version;
        }
        self.pause = (self.pause * 2).min(LONGEST_PAUSE);
        Ok(())
    }

    pub async fn run<T, F: Future<Output = Result<T>>>(mut self, attempt: impl Fn() -> F) -> Result<T> {
        loop {
            match attempt().await {
                Err(error) => self.pause(error).await?,
                done => return done,
            }
        }
    }
}
