//! What the peers, the leaders and the gateway of one node have in common.

use std::{sync::Arc, time::Duration};

use gridvault_platform::{Host, Network, Platform};
use gridvault_protocol::{
    delta::MapDelta,
    map::{Map, NodeId},
};
use gridvault_wire::{Fault, Request, peer::Ping};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use crate::{
    beat::Beat,
    budget::Budget,
    expected::Expected,
    hearing::Hearing,
    meter::Meter,
    pings::{PING_EVERY, Pings},
    shunned::Shunned,
    turnstile::Turnstile,
};

const PING_PATIENCE: Duration = Duration::from_millis(1200);
/// For a node that has not answered since the last. A call may be sent again to it, and its client must not wait twice.
const PING_PATIENCE_AGAIN: Duration = Duration::from_millis(500);
const SLACK_LASTS: Duration = Duration::from_secs(10);
/// A node that has not been probed for this long does without a coordinator.
pub const FORSAKEN_AFTER: Duration = Duration::from_secs(1);

pub struct Context {
    pub host: Arc<dyn Host>,
    pub network: Arc<dyn Network>,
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
    map: watch::Sender<Option<Arc<Map>>>,
    /// Pledged to a rebuild of the registry: no map below this version is taken. Locked while one is offered.
    least_version: Mutex<u64>,
    probed: Mutex<Option<Probed>>,
}

/// The last heartbeat.
struct Probed {
    coordinator: String,
    slack: u8,
    at: Instant,
}

impl Context {
    pub fn new(Platform { host, network }: Platform) -> Self {
        let map = watch::Sender::new(None);
        Self {
            host,
            network,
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

    /// Returns once the node answers neither pings nor anything else. Meanwhile it is named as [`Self::unreached`].
    pub async fn until_silent(&self, node: NodeId) -> Fault {
        self.ping_until_silent(node, &self.pings, || self.hearing.note_ping(node)).await
    }

    /// The same without naming it. A few gateways that are cut off would otherwise accuse every peer in the grid.
    pub async fn until_silent_to_readers(&self, node: NodeId) -> Fault {
        self.ping_until_silent(node, &self.readers_pings, || ()).await
    }

    async fn ping_until_silent(&self, node: NodeId, pings: &Pings, before_each: impl Fn()) -> Fault {
        let is_heard = |time| self.hearing.has_heard_within(node, time);
        let ping = async || {
            let began = Instant::now();
            if is_heard(PING_EVERY / 2) {
                return Ok(());
            }
            before_each();
            let patience = if self.hearing.is_given_up(node) { PING_PATIENCE_AGAIN } else { PING_PATIENCE };
            let pinged = self.ask(node, &Ping, self.stretched(patience)).await;
            if is_heard(began.elapsed()) { Ok(()) } else { pinged }
        };
        let first_pause = if self.hearing.is_given_up(node) { Duration::ZERO } else { PING_EVERY };
        let fault = pings.until_silent(node, first_pause, ping).await;
        self.hearing.give_up(node);
        self.shunned.add(node);
        fault
    }

    /// Named well before they are given up, so that a leader can be replaced while its clients are still here.
    pub fn unreached(&self) -> Vec<NodeId> {
        self.hearing.pinged_in_vain(self.stretched(PING_PATIENCE / 3))
    }

    pub fn note_probe(&self, coordinator: String, slack: u8) {
        *self.probed.lock() = Some(Probed { coordinator, slack: slack.max(1), at: Instant::now() });
    }

    /// The one that has probed this node lately, and until when that counts.
    pub fn coordinator(&self) -> Option<(String, Instant)> {
        let probed = self.probed.lock();
        let Probed { coordinator, slack, at } = probed.as_ref()?;
        let until = *at + FORSAKEN_AFTER * u32::from(*slack);
        (Instant::now() < until).then(|| (coordinator.clone(), until))
    }

    pub async fn until_forsaken(&self) {
        while let Some((_, until)) = self.coordinator() {
            // The next probe may bring less slack.
            tokio::time::sleep_until(until.min(Instant::now() + FORSAKEN_AFTER)).await;
        }
    }

    /// A wait after which some node is blamed, made longer while answers are late all over the grid.
    pub fn stretched(&self, patience: Duration) -> Duration {
        let probed = self.probed.lock();
        patience * probed.as_ref().filter(|it| it.at.elapsed() < SLACK_LASTS).map_or(1, |it| it.slack.into())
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
