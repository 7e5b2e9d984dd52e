//! What the peers, the leaders and the gateway of one node have in common.

use std::{sync::Arc, time::Duration};

use gridvault_platform::{Host, Network, Platform};
use gridvault_protocol::{
    amendment::Amendment,
    map::{Map, NodeId},
    steering::GENERATION,
};
use gridvault_wire::{Fault, Request, peer::Ping};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use crate::{budget::Budget, expected::Expected, meter::Meter, pings::Pings, shunned::Shunned, turnstile::Turnstile};

const PING_PATIENCE: Duration = Duration::from_millis(1200);

const SLACK_LASTS: Duration = Duration::from_secs(10);

pub struct Context {
    pub host: Arc<dyn Host>,
    pub network: Arc<dyn Network>,
    pub budget: Budget,
    pub shunned: Shunned,
    /// Holders whose disks were lately busy, or slower than decoding their fragments. Their leaders may be well enough.
    pub outrun: Shunned,
    pub expected: Expected,
    pings: Pings,
    pub turnstile: Turnstile,
    pub meter: Meter,
    pub relay: crate::relay::Relay,
    map: watch::Sender<Option<Arc<Map>>>,
    /// The version that a rebuild of the registry last saw here.
    shown_to_rebuild: Mutex<Option<u64>>,
    /// As the coordinator last said, and when.
    slack: Mutex<Option<(u8, Instant)>>,
}

impl Context {
    pub fn new(Platform { host, network }: Platform, name: String) -> Self {
        let map = watch::Sender::new(None);
        Self {
            host,
            network,
            slack: Mutex::default(),
            budget: Budget::new(map.subscribe()),
            shunned: Shunned::default(),
            outrun: Shunned::default(),
            expected: Expected::default(),
            pings: Pings::default(),
            turnstile: Turnstile::default(),
            relay: crate::relay::Relay::new(name),
            meter: Meter::default(),
            map,
            shown_to_rebuild: Mutex::default(),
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

    /// R8: a map is taken only if it is newer than the last, and of the same grid.
    pub fn offer_map(&self, offered: Arc<Map>) {
        self.map.send_if_modified(|map| {
            let newer = map.as_ref().is_none_or(|map| map.grid == offered.grid && map.version < offered.version);
            if newer {
                *map = Some(offered);
            }
            newer
        });
    }

    /// The same for a map from another node, which must not bring back a term that a rebuild has left out.
    pub fn offer_hearsay(&self, offered: Arc<Map>) {
        let shown = self.shown_to_rebuild.lock();
        let kept = shown.filter(|shown| self.map().is_ok_and(|map| map.version == *shown));
        if kept.is_none_or(|kept| offered.version / GENERATION > kept / GENERATION) {
            gridvault_protocol::mark("a map that came from another node");
            self.offer_map(offered);
        }
    }

    pub fn show_map_to_rebuild(&self) -> Result<u64, Fault> {
        let mut shown = self.shown_to_rebuild.lock();
        Ok(*shown.insert(self.map()?.version))
    }

    /// Takes those that are news, if they fit, and returns the version of the map.
    pub fn amend_map(&self, amendments: &[Arc<Amendment>]) -> u64 {
        let Ok(map) = self.map() else { return 0 };
        let news = || amendments.iter().map(Arc::as_ref).skip_while(|amendment| amendment.base() < map.version);
        if let Some(amended) = news().next().and_then(|_| Map::clone(&map).amended(news())) {
            self.offer_map(Arc::new(amended));
        }
        self.map().map_or(0, |map| map.version)
    }

    /// Returns once the node no longer answers pings.
    pub async fn until_silent(&self, node: NodeId) -> Fault {
        let fault = self.pings.until_silent(node, || self.ask(node, &Ping, self.stretched(PING_PATIENCE))).await;
        self.shunned.add(node);
        fault
    }

    pub fn allow_slack(&self, slack: u8) {
        *self.slack.lock() = (slack > 1).then(|| (slack, Instant::now()));
    }

    /// A wait after which some node is blamed, made longer while answers are late all over the grid.
    pub fn stretched(&self, patience: Duration) -> Duration {
        let slack = self.slack.lock().filter(|(_, told)| told.elapsed() < SLACK_LASTS);
        patience * slack.map_or(1, |(slack, _)| slack.into())
    }

    pub async fn ask<R: Request>(&self, node: NodeId, request: &R, patience: Duration) -> Result<R::Reply, Fault> {
        let map = self.map()?;
        let endpoint = map.endpoint(node).ok_or_else(|| Fault::Unreachable("the node has left the grid".into()))?;
        gridvault_wire::ask(&*self.network, endpoint, request, patience).await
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
