//! What the peers, the leaders and the gateway of one node have in common.

mod coordinators;
mod silence;

use std::{sync::Arc, time::Duration};

use gridvault_platform::{Endpoint, Host, Network, Platform};
use gridvault_protocol::spill::Memory;
use gridvault_protocol::{
    delta::MapDelta,
    limits::Limits,
    map::{Map, NodeId},
};
use gridvault_wire::{Fault, Request};
use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::{coordinators::FORSAKEN_AFTER, silence::PING_EVERY};
use self::{coordinators::Probed, silence::Pings};
use crate::{
    beat::Beat, budget::Budget, expected::Expected, hearing::Hearing, meter::Meter, shunned::Shunned,
    turnstile::Turnstile,
};

pub struct Context {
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
    pub turnstile: Turnstile,
    pub meter: Meter,
    pub spill_memory: Arc<Memory>,
    map: watch::Sender<Option<Arc<Map>>>,
    /// Pledged to a rebuild of the registry: no map below this version is taken. Locked while one is offered.
    least_version: Mutex<u64>,
    coordinators: Vec<Endpoint>,
    probed: Mutex<Option<Probed>>,
}

impl Context {
    pub fn new(Platform { host, network }: Platform, coordinators: Vec<Endpoint>, limits: Limits) -> Self {
        let map = watch::Sender::new(None);
        Self {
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
            turnstile: Turnstile::default(),
            meter: Meter::default(),
            spill_memory: Arc::default(),
            map,
            least_version: Mutex::default(),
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

    /// R8: a map is taken only if it is newer than the last, and of the same grid. Nor may one that comes late, from a
    /// coordinator or from another node, bring back a term that a rebuild has left out.
    pub fn offer_map(&self, offered: Arc<Map>) {
        let least_version = self.least_version.lock();
        if offered.version < *least_version {
            return;
        }
        self.map.send_if_modified(|map| {
            let newer = map.as_ref().is_none_or(|map| map.grid == offered.grid && map.version < offered.version);
            if newer {
                *map = Some(offered);
            }
            newer
        });
    }

    /// Returns the version of the map, which stays until `rebuilt` or a later one comes.
    pub fn pledge(&self, rebuilt: u64) -> Result<u64, Fault> {
        let mut least_version = self.least_version.lock();
        let version = self.map()?.version;
        *least_version = rebuilt.max(*least_version);
        Ok(version)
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

    pub async fn ask<R: Request>(&self, node: NodeId, request: &R, patience: Duration) -> Result<R::Reply, Fault> {
        let map = self.map()?;
        let endpoint = map.endpoint(node).ok_or_else(|| Fault::Unreachable("the node has left the grid".into()))?;
        self.hearing.listen(node, gridvault_wire::ask(&*self.network, endpoint, request, patience)).await
    }
}

/// Gives up on `work` after `patience`, with a reason that names what was being waited for.
pub async fn within<T>(patience: Duration, what: &str, work: impl Future<Output = T>) -> Result<T, Fault> {
    tokio::time::timeout(patience, work).await.map_err(|_| Fault::NotNow(format!("still waiting for {what}")))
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
