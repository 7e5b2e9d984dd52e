//! This node's link to the coordinators: what the last heartbeat said, and requests to the active coordinator.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use gridvault_api::{Error, Ungoverned, UnspokenLevel};
use gridvault_platform::{Endpoint, Network};
use gridvault_protocol::{
    detector::{
        Latency,
        timeouts::{LATENCY_LASTS, SILENT},
    },
    roll_call::Roll,
    status::Bulletin,
};
use gridvault_wire::{Fault, Request, control::ProbeNodes};
use parking_lot::Mutex;
use tokio::{sync::SetOnce, time::Instant};

/// How often a node shows that it can call the active coordinator.
const CALL_BACK_EVERY: Duration = Duration::from_secs(10);
const CALL_BACK_WITHIN: Duration = Duration::from_secs(3);

pub struct CoordinatorLink {
    network: Arc<dyn Network>,
    endpoints: Vec<Endpoint>,
    last_heartbeat: Mutex<Option<Heartbeat>>,
    /// The coordinator that is being called back, and since when that has not succeeded.
    calling: Mutex<Option<(String, Instant)>>,
    /// Why the coordinator that last answered a registration cannot govern this node.
    pub ungoverned: Mutex<Option<Ungoverned>>,
    /// Whether the last registration was refused, since another node has this one's name.
    pub is_refused: Mutex<bool>,
    /// Set once a registration has been refused for the grid's level.
    pub unspoken: SetOnce<UnspokenLevel>,
}

/// What the active coordinator said when it probed this node.
struct Heartbeat {
    coordinator: String,
    latency: Latency,
    bulletin: Bulletin,
    roll: Option<Arc<Roll>>,
    at: Instant,
}

impl CoordinatorLink {
    pub fn new(network: Arc<dyn Network>, endpoints: Vec<Endpoint>) -> Self {
        let (last_heartbeat, calling, ungoverned, is_refused, unspoken) = Default::default();
        Self { network, endpoints, last_heartbeat, calling, ungoverned, is_refused, unspoken }
    }

    pub fn endpoints(&self) -> &[Endpoint] {
        &self.endpoints
    }

    pub fn note_heartbeat(&self, coordinator: String, latency: Latency, bulletin: Bulletin, roll: Option<Arc<Roll>>) {
        *self.last_heartbeat.lock() = Some(Heartbeat { coordinator, latency, bulletin, roll, at: Instant::now() });
        *self.ungoverned.lock() = None;
    }

    /// Notes the answer to a registration, and returns the one before it.
    pub fn note_ungoverned(&self, ungoverned: Option<&Ungoverned>) -> Option<Ungoverned> {
        std::mem::replace(&mut *self.ungoverned.lock(), ungoverned.cloned())
    }

    /// The name of the coordinator whose heartbeat has not yet expired, and the time at which it expires.
    pub fn active(&self) -> Option<(String, Instant)> {
        let heartbeat = self.last_heartbeat.lock();
        let Heartbeat { coordinator, latency, at, .. } = heartbeat.as_ref()?;
        let until = *at + latency.stretch(SILENT);
        (Instant::now() < until).then(|| (coordinator.clone(), until))
    }

    /// Heartbeats come by the coordinator's own connections, and so do not show that commands would reach it.
    pub async fn keep_calling_back(self: Arc<Self>) {
        loop {
            let (active, before) = (self.active().map(|(name, _)| name), self.calling.lock().clone());
            let since = |name: &String| before.filter(|it| it.0 == *name).map_or_else(Instant::now, |it| it.1);
            *self.calling.lock() = active.as_ref().map(|name| (name.clone(), since(name)));
            let (call, timeout) = (ProbeNodes(Vec::new()), self.stretched(CALL_BACK_WITHIN));
            let is_answered = active.is_some() && self.ask_active(&call, timeout).await.is_ok();
            self.calling.lock().take_if(|_| is_answered);
            tokio::time::sleep(if is_answered { CALL_BACK_EVERY } else { SILENT }).await;
        }
    }

    pub fn cannot_call(&self) -> bool {
        let Some(((active, _), (called, since))) = self.active().zip(self.calling.lock().clone()) else { return false };
        active == called && since.elapsed() > self.stretched(CALL_BACK_WITHIN)
    }

    /// The active coordinator's news of the grid. Empty if there is no active coordinator.
    pub fn bulletin(&self) -> Bulletin {
        self.active().and_then(|_| Some(self.last_heartbeat.lock().as_ref()?.bulletin.clone())).unwrap_or_default()
    }

    /// The roll call that the active coordinator has announced, if any.
    pub fn roll(&self) -> Option<Arc<Roll>> {
        self.active().and_then(|_| self.last_heartbeat.lock().as_ref()?.roll.clone())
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

    /// Like [`Self::explain`], for a read, which takes fewer nodes than a write and no coordinator.
    pub fn explain_read(&self, error: Error) -> Error {
        match (error, self.bulletin().outage.and_then(|outage| outage.for_readers())) {
            (Error::Unavailable(_), Some(cause)) => Error::Unavailable(cause),
            (error, _) => error,
        }
    }

    /// Returns once any coordinator has governed this node.
    pub async fn until_governed(&self) {
        while self.last_heartbeat.lock().is_none() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Returns once the last heartbeat has expired.
    pub async fn until_lost(&self) {
        while let Some((_, until)) = self.active() {
            // Wake early, since the next heartbeat may bring a lower latency.
            tokio::time::sleep_until(until.min(Instant::now() + SILENT)).await;
        }
    }

    /// The grid's latency, as the active coordinator has measured it. Zero if none has been heard for long.
    pub fn latency(&self) -> Latency {
        let heartbeat = self.last_heartbeat.lock();
        let fresh = heartbeat.as_ref().filter(|it| it.at.elapsed() < LATENCY_LASTS);
        fresh.map(|it| it.latency).unwrap_or_default()
    }

    /// Scales a timeout for another node's answer, so that it holds in an overloaded grid too.
    pub fn stretched(&self, timeout: Duration) -> Duration {
        self.latency().stretch(timeout)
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
