//! This node's link to the coordinators: what the last heartbeat said, and requests to the active coordinator.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use gridvault_api::{Error, Ungoverned};
use gridvault_platform::{Endpoint, Network};
use gridvault_protocol::status::Bulletin;
use gridvault_wire::{Fault, Request};
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a heartbeat's timeout multiplier stays in force.
const MULTIPLIER_LASTS: Duration = Duration::from_secs(10);
/// A node that gets no heartbeat for this long, times the multiplier, carries on without a coordinator.
pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct CoordinatorLink {
    network: Arc<dyn Network>,
    endpoints: Vec<Endpoint>,
    last_heartbeat: Mutex<Option<Heartbeat>>,
    /// Why the coordinator that last answered a registration cannot govern this node.
    pub ungoverned: Mutex<Option<Ungoverned>>,
}

/// What the active coordinator said when it probed this node.
struct Heartbeat {
    coordinator: String,
    /// Above 1 while answers are late all over the grid.
    timeout_multiplier: u8,
    bulletin: Bulletin,
    at: Instant,
}

impl CoordinatorLink {
    pub fn new(network: Arc<dyn Network>, endpoints: Vec<Endpoint>) -> Self {
        Self { network, endpoints, last_heartbeat: Mutex::default(), ungoverned: Mutex::default() }
    }

    pub fn note_heartbeat(&self, coordinator: String, timeout_multiplier: u8, bulletin: Bulletin) {
        let (timeout_multiplier, at) = (timeout_multiplier.max(1), Instant::now());
        *self.last_heartbeat.lock() = Some(Heartbeat { coordinator, timeout_multiplier, bulletin, at });
        *self.ungoverned.lock() = None;
    }

    /// The name of the coordinator whose heartbeat has not yet expired, and the time at which it expires.
    pub fn active(&self) -> Option<(String, Instant)> {
        let heartbeat = self.last_heartbeat.lock();
        let Heartbeat { coordinator, timeout_multiplier, at, .. } = heartbeat.as_ref()?;
        let until = *at + HEARTBEAT_TIMEOUT * u32::from(*timeout_multiplier);
        (Instant::now() < until).then(|| (coordinator.clone(), until))
    }

    /// The active coordinator's news of the grid. Empty if there is no active coordinator.
    pub fn bulletin(&self) -> Bulletin {
        self.active().and_then(|_| Some(self.last_heartbeat.lock().as_ref()?.bulletin)).unwrap_or_default()
    }

    /// Replaces the text of an `Unavailable` error with the cause of the outage, if a coordinator has named a cause.
    /// In an outage each request fails in its own way, which tells the client little.
    pub fn explain(&self, error: Error) -> Error {
        let ungoverned = || self.ungoverned.lock().as_ref().map(|ungoverned| ungoverned.advice.clone());
        match (error, self.bulletin().outage.map(|outage| outage.to_string()).or_else(ungoverned)) {
            (Error::Unavailable(_), Some(cause)) => Error::Unavailable(cause),
            (error, _) => error,
        }
    }

    /// Returns once the last heartbeat has expired.
    pub async fn until_lost(&self) {
        while let Some((_, until)) = self.active() {
            // Wake early, since the next heartbeat may bring a smaller multiplier.
            tokio::time::sleep_until(until.min(Instant::now() + HEARTBEAT_TIMEOUT)).await;
        }
    }

    /// Scales a timeout after which some node is suspected, so that an overloaded grid does not suspect healthy nodes.
    pub fn stretched(&self, timeout: Duration) -> Duration {
        let heartbeat = self.last_heartbeat.lock();
        let recent = heartbeat.as_ref().filter(|it| it.at.elapsed() < MULTIPLIER_LASTS);
        timeout * recent.map_or(1, |it| it.timeout_multiplier.into())
    }

    /// Returns every coordinator's answer, in the order in which they are configured.
    pub async fn ask_all<R: Request>(&self, request: &R, timeout: Duration) -> Vec<Result<R::Reply, Fault>> {
        let ask = |coordinator| gridvault_wire::ask(&*self.network, coordinator, request, timeout);
        join_all(self.endpoints.iter().map(String::as_str).map(ask)).await
    }

    /// Sends the request to every coordinator, since only the active coordinator will answer or refuse it.
    pub async fn ask_active<R: Request>(&self, request: &R, timeout: Duration) -> Result<R::Reply, Error> {
        let ask = |coordinator| gridvault_wire::ask(&*self.network, coordinator, request, timeout);
        let mut answers: FuturesUnordered<_> = self.endpoints.iter().map(String::as_str).map(ask).collect();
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
