//! Retrying a request at this gateway, with exponential backoff, for about as long as a leader failover takes.

use std::time::Duration;

use gridvault_api::{Error, Result};
use tokio::time::{Instant, timeout};

use crate::{coordinator_link::CoordinatorLink, local_map::LocalMap};

/// After this long the fault may be this gateway's own, so the client should try another gateway.
const RETRY_FOR: Duration = Duration::from_millis(1700);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

pub struct Retries<'a> {
    map: &'a LocalMap,
    coordinators: &'a CoordinatorLink,
    /// When the first attempt began, or the last progress was made.
    began: Instant,
    pause: Duration,
    map_version: u64,
}

impl<'a> Retries<'a> {
    pub fn new(map: &'a LocalMap, coordinators: &'a CoordinatorLink) -> Self {
        let map_version = map.current().map_or(0, |map| map.version);
        Self { map, coordinators, began: Instant::now(), pause: FIRST_PAUSE, map_version }
    }

    pub fn note_progress(&mut self) {
        self.began = Instant::now();
    }

    pub fn time_without_progress(&self) -> Duration {
        self.began.elapsed()
    }

    /// Backs off until the next attempt is due or a new map arrives. Fails with `error` if that is not worth retrying
    /// here, or if the time for retries is up.
    pub async fn pause(&mut self, error: Error) -> Result<()> {
        if !matches!(error, Error::Unavailable(_))
            || self.time_without_progress() >= self.coordinators.stretched(RETRY_FOR)
        {
            return Err(self.coordinators.explain(error));
        }
        if let Ok(map) = timeout(self.pause, self.map.newer_than(self.map_version)).await {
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
