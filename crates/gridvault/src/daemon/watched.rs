//! Connects a node or a coordinator to the monitoring port: readiness, metrics, status and token checks.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use async_trait::async_trait;
use gridvault_api::{DomainFigures, Error, Grant, LastNight, ListRequest, Listing, Result, Status, Token, TokenKey};
use gridvault_coordinator::Coordinator;
use gridvault_monitor::{Backups, Readings, Subject};
use gridvault_node::Node;
use gridvault_protocol::{
    map::{GridId, Map},
    trend::{Sample, Span},
};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

const RECOVERING: &str = "the node is recovering its disks";
const STANDING_BY: &str = "this coordinator is not the active one";
/// How long a coordinator that stands by goes by the map that it has read, so that scrapes cannot load the registry.
const STORED_MAP_LASTS: Duration = Duration::from_secs(2);
/// Metrics are needed most when the registry is down, so a scrape waits only briefly for it.
const REGISTRY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct WatchedNode {
    /// Empty while the node is recovering its disks. The port is open meanwhile, so that the node is not taken for
    /// dead.
    pub node: OnceLock<Arc<Node>>,
    /// The number of disks in the node's configuration.
    pub disks: usize,
    pub key: Option<TokenKey>,
}

pub struct WatchedCoordinator {
    coordinator: Arc<Coordinator>,
    key: Option<TokenKey>,
    /// When the registry was last asked, and the last map that it has given.
    stored: Mutex<(Option<Instant>, Option<Arc<Map>>)>,
}

/// A token that the authority's key has signed, and whose role may watch.
struct Watcher {
    grant: Grant,
    grid: Option<GridId>,
}

impl Watcher {
    fn verified(key: &TokenKey, token: Option<&str>) -> Result<Self> {
        let token = token.ok_or_else(|| Error::Denied("send a token, as `Authorization: Bearer TOKEN`".into()))?;
        let token: Token = token.parse()?;
        let grant = key.verify(&token)?;
        grant.may_watch().map(|()| Self { grant, grid: token.stated_grid().map(GridId) })
    }

    /// Without a map, neither the grid nor revocations can be checked. That is safe, because a process without a map has
    /// nothing to reveal about any grid.
    fn check(&self, map: Option<&Map>) -> Result<()> {
        let Some(map) = map else { return Ok(()) };
        if self.is_foreign_to(map) {
            return Err(Error::Denied("this process belongs to another grid than the token does".into()));
        }
        map.access.admits(&self.grant)
    }

    fn is_foreign_to(&self, map: &Map) -> bool {
        !map.serves(self.grid.map(|grid| grid.0), &self.grant)
    }
}

fn grant_of(key: Option<&TokenKey>, token: Option<&str>) -> Result<Grant> {
    key.map_or(Ok(Grant::founder()), |key| Ok(Watcher::verified(key, token)?.grant))
}

fn not_now(why: &str) -> Error {
    Error::Unavailable(why.into())
}

impl WatchedNode {
    fn node(&self) -> Result<&Arc<Node>> {
        self.node.get().ok_or_else(|| not_now(RECOVERING))
    }

    /// The node, once it has a map. A status request would otherwise wait for the map, and then answer a caller whose
    /// token was not checked against the revocations.
    fn joined(&self) -> Result<&Arc<Node>> {
        self.readiness().map_err(not_now).and(self.node())
    }
}

#[async_trait]
impl Subject for WatchedNode {
    /// Readiness does not need a coordinator. Backups go on without one, so a load balancer must keep the node.
    fn readiness(&self) -> Result<(), &'static str> {
        let node = self.node.get().ok_or(RECOVERING)?;
        if node.is_a_twin() {
            return Err("another node with this one's name is running; give one of them another name");
        }
        if node.is_a_stranger() {
            return Err("this node's disks belong to another grid than its coordinators govern");
        }
        let why =
            if node.has_a_disk() { "the node has not yet joined a grid" } else { "the node is waiting for a disk" };
        node.map().filter(|_| node.has_a_disk()).map(drop).ok_or(why)
    }

    async fn admit(&self, token: Option<&str>) -> Result<()> {
        let Some(key) = &self.key else { return Ok(()) };
        Watcher::verified(key, token)?.check(self.node.get().and_then(|node| node.map()).as_deref())
    }

    async fn readings(&self) -> Result<Readings> {
        let report = Box::new(self.node()?.report());
        Ok(Readings::Node { missing_disks: self.disks.saturating_sub(report.disks.len()), report })
    }

    /// Unlike a command, the page cannot turn to another node, so it gets this one's view even if most nodes are missing.
    async fn status(&self) -> Result<Status> {
        self.joined()?.gateway().view().await
    }

    async fn recall(&self, span: Span) -> Result<Vec<Sample>> {
        self.joined()?.recall(span).await.ok_or_else(|| not_now("no coordinator is active"))
    }

    fn backups(&self) -> Option<&dyn Backups> {
        Some(self)
    }
}

#[async_trait]
impl Backups for WatchedNode {
    fn grant(&self, token: Option<&str>) -> Result<Grant> {
        grant_of(self.key.as_ref(), token)
    }

    async fn last_night(&self) -> Result<LastNight> {
        self.joined()?.last_night().await
    }

    async fn domains(&self) -> Result<Vec<DomainFigures>> {
        self.joined()?.domain_figures().await.ok_or_else(|| not_now("no coordinator is active"))
    }

    async fn list(&self, by: Grant, request: ListRequest) -> Result<Listing> {
        self.joined()?.gate(None).gateway(by).list(request).await
    }
}

impl WatchedCoordinator {
    pub fn new(coordinator: Arc<Coordinator>, key: Option<TokenKey>) -> Self {
        Self { coordinator, key, stored: Mutex::default() }
    }

    /// Its own map if it is active, and otherwise the registry's.
    async fn map(&self) -> Option<Arc<Map>> {
        if let Some(own) = self.coordinator.map() {
            return Some(own);
        }
        let (asked, map) = &mut *self.stored.lock().await;
        if asked.is_none_or(|at| at.elapsed() >= STORED_MAP_LASTS) {
            if let Ok(Ok(stored)) = timeout(REGISTRY_TIMEOUT, self.coordinator.stored_map()).await {
                *map = stored;
            }
            *asked = Some(Instant::now());
        }
        self.coordinator.map().or_else(|| map.clone())
    }

    fn governing(&self) -> Result<&Coordinator> {
        let governs = self.coordinator.map().is_some() && self.coordinator.ungoverned().is_none();
        governs.then_some(&*self.coordinator).ok_or_else(|| self.why_idle())
    }

    fn why_idle(&self) -> Error {
        not_now(&self.coordinator.ungoverned().map_or(STANDING_BY.into(), |ungoverned| ungoverned.advice))
    }
}

#[async_trait]
impl Subject for WatchedCoordinator {
    fn readiness(&self) -> Result<(), &'static str> {
        if self.coordinator.ungoverned().is_some() {
            return Err("this coordinator governs nothing; run `gridvault coordinator rebuild` with its configuration");
        }
        self.coordinator.is_ready().then_some(()).ok_or("the registry is out of reach, or full; see the log")
    }

    async fn admit(&self, token: Option<&str>) -> Result<()> {
        let Some(key) = &self.key else { return Ok(()) };
        let (watcher, map) = (Watcher::verified(key, token)?, self.map().await);
        // The nodes of the token's grid have this for their coordinator, but its registry is another grid's. It governs
        // nothing then, and shows only itself and that alarm.
        let is_alarmed = self.coordinator.ungoverned().is_some()
            && map.as_ref().is_some_and(|map| watcher.is_foreign_to(map))
            && watcher.grid.is_some_and(|grid| self.coordinator.hears_from(grid));
        if is_alarmed { Ok(()) } else { watcher.check(map.as_deref()) }
    }

    async fn readings(&self) -> Result<Readings> {
        let idle = self.coordinator.ungoverned().map_or(Readings::StandingBy, |_| Readings::Ungoverned);
        let Some(status) = self.coordinator.status().await else { return Ok(idle) };
        Ok(Readings::Active(Box::new(status), self.coordinator.domain_figures().await))
    }

    async fn status(&self) -> Result<Status> {
        self.coordinator.status().await.ok_or_else(|| self.why_idle())
    }

    async fn recall(&self, span: Span) -> Result<Vec<Sample>> {
        self.coordinator.recall(span).filter(|_| self.coordinator.ungoverned().is_none()).ok_or_else(|| self.why_idle())
    }

    fn backups(&self) -> Option<&dyn Backups> {
        Some(self)
    }
}

#[async_trait]
impl Backups for WatchedCoordinator {
    fn grant(&self, token: Option<&str>) -> Result<Grant> {
        grant_of(self.key.as_ref(), token)
    }

    async fn last_night(&self) -> Result<LastNight> {
        self.governing()?.last_night().await
    }

    async fn domains(&self) -> Result<Vec<DomainFigures>> {
        Ok(self.governing()?.domain_figures().await)
    }

    async fn list(&self, by: Grant, request: ListRequest) -> Result<Listing> {
        self.governing()?.list_for(by, request).await
    }
}
