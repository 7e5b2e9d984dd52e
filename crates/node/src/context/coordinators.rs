//! Whether a coordinator has probed this node lately, what it said of the grid's lateness, and how to ask it something.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_api::Error;
use gridvault_protocol::status::Bulletin;
use gridvault_wire::{Fault, Request};
use tokio::time::Instant;

use super::Context;

const SLACK_LASTS: Duration = Duration::from_secs(10);
/// A node that has not been probed for this long does without a coordinator.
pub const FORSAKEN_AFTER: Duration = Duration::from_secs(1);

/// The last heartbeat.
pub struct Probed {
    coordinator: String,
    slack: u8,
    bulletin: Bulletin,
    at: Instant,
}

impl Context {
    pub fn note_probe(&self, coordinator: String, slack: u8, bulletin: Bulletin) {
        *self.probed.lock() = Some(Probed { coordinator, slack: slack.max(1), bulletin, at: Instant::now() });
        *self.ungoverned.lock() = None;
    }

    /// The one that has probed this node lately, and until when that counts.
    pub fn coordinator(&self) -> Option<(String, Instant)> {
        let probed = self.probed.lock();
        let Probed { coordinator, slack, at, .. } = probed.as_ref()?;
        let until = *at + FORSAKEN_AFTER * u32::from(*slack);
        (Instant::now() < until).then(|| (coordinator.clone(), until))
    }

    /// Empty unless a coordinator has probed this node lately.
    pub fn bulletin(&self) -> Bulletin {
        self.coordinator().and_then(|_| Some(self.probed.lock().as_ref()?.bulletin)).unwrap_or_default()
    }

    /// In an outage each request fails in its own way, and the client is better told of the cause.
    pub fn explain(&self, error: Error) -> Error {
        let ungoverned = || self.ungoverned.lock().as_ref().map(|ungoverned| ungoverned.advice.clone());
        match (error, self.bulletin().outage.map(|outage| outage.to_string()).or_else(ungoverned)) {
            (Error::Unavailable(_), Some(cause)) => Error::Unavailable(cause),
            (error, _) => error,
        }
    }

    pub async fn until_forsaken(&self) {
        while let Some((_, until)) = self.coordinator() {
            // The next probe may bring less slack.
            tokio::time::sleep_until(until.min(Instant::now() + FORSAKEN_AFTER)).await;
        }
    }

    /// A wait after which some node is blamed, made longer while answers are late all over the grid.
    pub fn stretched(&self, timeout: Duration) -> Duration {
        let probed = self.probed.lock();
        timeout * probed.as_ref().filter(|it| it.at.elapsed() < SLACK_LASTS).map_or(1, |it| it.slack.into())
    }

    /// Asks all of them, since only the active one answers or refuses.
    pub async fn ask_the_active_coordinator<R: Request>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply, Error> {
        let ask = |coordinator| gridvault_wire::ask(&*self.network, coordinator, request, timeout);
        let mut answers: FuturesUnordered<_> = self.coordinators.iter().map(String::as_str).map(ask).collect();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(reply) => return Ok(reply),
                Err(Fault::Refused(error)) => return Err(error),
                Err(_) => {}
            }
        }
        Err(Error::Unavailable("no coordinator is active".into()))
    }
}
