//! What the peers, the leaders and the gateway of one node have in common.

mod coordinators;
mod silence;

use std::{sync::Arc, time::Duration};

use gridvault_api::Ungoverned;
use gridvault_platform::{Endpoint, Host, Network, Platform};
use gridvault_protocol::spill::Memory;
use gridvault_protocol::{
    delta::MapDelta,
    limits::Limits,
    lineage::Acceptor,
    map::{Map, NodeId},
};
use gridvault_wire::{Fault, Request};
use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::{coordinators::FORSAKEN_AFTER, silence::PING_EVERY};
use self::{coordinators::Probed, silence::Pings};
use crate::{
    beat::Beat, budget::Budget, expected::Expected, hearing::Hearing, meter::Meter, shunned::Shunned,
    write_throttle::WriteThrottle,
};

/// No rebuild is so many generations ahead of a node's map. A promise to one that claims to be could use them all up.
const MAX_GENERATIONS_AHEAD: u64 = 1 << 24;

pub struct Context {
    /// This node's, by which the map knows it.
    pub name: String,
    pub host: Arc<dyn Host>,
    pub network: Arc<dyn Network>,
    pub limits: Limits,
    pub beat: Beat,
    pub budget: Budget,
    pub shunned: Shunned,
    /// Holders whose disks were lately busy, or slower than decoding their fragments. Their leaders may be well enough.
    pub outrun: Shunned,
    pub expected: Expected,
    pings: Pings,
    readers_pings: Pings,
    pub hearing: Hearing,
    pub write_throttle: WriteThrottle,
    pub meter: Meter,
    pub spill_memory: Arc<Memory>,
    map: watch::Sender<Option<Arc<Map>>>,
    /// The highest generation that a rebuild of the registry has been promised. Locked while a map is offered.
    promised: Mutex<u64>,
    /// Why the coordinator that last answered a registration cannot govern this node.
    pub ungoverned: Mutex<Option<Ungoverned>>,
    coordinators: Vec<Endpoint>,
    probed: Mutex<Option<Probed>>,
}

impl Context {
    pub fn new(
        name: String,
        Platform { host, network }: Platform,
        coordinators: Vec<Endpoint>,
        limits: Limits,
    ) -> Self {
        let map = watch::Sender::new(None);
        Self {
            name,
            host,
            network,
            limits,
            coordinators,
            probed: Mutex::default(),
            hearing: Hearing::default(),
            budget: Budget::new(map.subscribe()),
            beat: Beat::default(),
            shunned: Shunned::default(),
            outrun: Shunned::default(),
            expected: Expected::default(),
            pings: Pings::default(),
            readers_pings: Pings::default(),
            write_throttle: WriteThrottle::default(),
            meter: Meter::default(),
            spill_memory: Arc::default(),
            map,
            promised: Mutex::default(),
            ungoverned: Mutex::default(),
        }
    }

    pub fn map(&self) -> Result<Arc<Map>, Fault> {
        self.map.borrow().clone().ok_or_else(|| Fault::NotNow("the node has not yet joined a grid".into()))
    }

    /// The present map if it passes `test`, or else the first that does.
    pub async fn map_where(&self, test: impl Fn(&Map) -> bool) -> Arc<Map> {
        first_where(&self.map, |map| test(map)).await
    }

    pub async fn map_after(&self, version: u64) -> Arc<Map> {
        self.map_where(|map| map.version > version).await
    }

    pub fn acceptor(&self) -> Acceptor {
        self.acceptor_with(*self.promised.lock())
    }

    fn acceptor_with(&self, promised: u64) -> Acceptor {
        Acceptor { map: self.map().map(|map| map.id()).unwrap_or_default(), promised }
    }

    /// R8: a map is taken only if it is of this node's grid, descends from its present one, and breaks no promise.
    pub fn offer_map(&self, offered: Arc<Map>) {
        let promised = self.promised.lock();
        if self.map().ok().is_none_or(|map| map.grid == offered.grid) && self.acceptor_with(*promised).takes(&offered) {
            self.map.send_replace(Some(offered));
        }
    }

    /// Takes up what a disk has saved. The node took its maps in the order of their versions, so the highest is its
    /// last.
    pub fn recover(&self, saved: Option<Arc<Map>>, saved_promise: u64) {
        let mut promised = self.promised.lock();
        *promised = saved_promise.max(*promised);
        if let Some(saved) = saved.filter(|saved| saved.version > self.acceptor_with(*promised).map.version) {
            self.map.send_replace(Some(saved));
        }
    }

    /// Promises `generation` to a rebuild, unless this node knows of one as high. Returns its state until then.
    pub fn promise(&self, generation: u64) -> Result<Acceptor, Fault> {
        let mut promised = self.promised.lock();
        if generation > self.map()?.generation() + MAX_GENERATIONS_AHEAD {
            return Err(Fault::Malformed("the generation is too far ahead".into()));
        }
        let before = self.acceptor_with(*promised);
        if generation > before.highest_generation() {
            *promised = generation;
        }
        Ok(before)
    }

    /// Takes those that are news, if they fit, and returns the version of the map.
    pub fn apply_deltas(&self, deltas: &[Arc<MapDelta>]) -> u64 {
        let Ok(map) = self.map() else { return 0 };
        let news = || deltas.iter().map(Arc::as_ref).skip_while(|delta| delta.base() < map.version);
        if let Some(changed) = news().next().and_then(|_| Map::clone(&map).with_deltas(news())) {
            self.offer_map(Arc::new(changed));
        }
        self.map().map_or(0, |map| map.version)
    }

    pub async fn ask<R: Request>(&self, node: NodeId, request: &R, timeout: Duration) -> Result<R::Reply, Fault> {
        let map = self.map()?;
        let endpoint = map.endpoint(node).ok_or_else(|| Fault::Unreachable("the node has left the grid".into()))?;
        self.hearing.listen(node, gridvault_wire::ask(&*self.network, endpoint, request, timeout)).await
    }
}

/// Gives up on `work` after `timeout`, with a reason that names what was being waited for.
pub async fn within<T>(timeout: Duration, what: &str, work: impl Future<Output = T>) -> Result<T, Fault> {
    tokio::time::timeout(timeout, work).await.map_err(|_| Fault::NotNow(format!("still waiting for {what}")))
}

/// The present value if it passes `test`, or else the first that does.
pub async fn first_where<T: Clone>(values: &watch::Sender<Option<T>>, test: impl Fn(&T) -> bool) -> T {
    let mut values = values.subscribe();
    loop {
        if let Some(value) = values.borrow_and_update().clone().filter(&test) {
            return value;
        }
        // The sender is borrowed, so this cannot fail.
        let _ = values.changed().await;
    }
}
