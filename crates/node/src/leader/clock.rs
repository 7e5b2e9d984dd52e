//! The time by which roots and admin commands are dated, and retention locks expire. It is checked against a quorum of
//! the peers' clocks, so that clock skew on one node can neither lift a lock early nor misdate a backup.
//!
//! Nodes that follow one time server are one clock. So a lock also goes by the time that nodes have seen pass, which no
//! step of their wall clocks changes.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use gridvault_api::{Root, rfc3339};
use gridvault_platform::Host;
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{NodeId, Supernode},
};
use gridvault_wire::{
    Fault,
    access::{ClockReading, ReadClock},
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Node, coordinator_link::CoordinatorLink, rpc::Rpc};

const CLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader dates roots by its own clock while that clock is within this much of its peers' median.
const MAX_SKEW: Duration = Duration::from_secs(10);
/// The peers' clocks are read again after this long.
const QUORUM_TIME_LASTS: Duration = Duration::from_secs(60);

/// A node's own clocks.
pub struct NodeClock {
    host: Arc<dyn Host>,
    started_ms: u64,
    uptime_then_ms: u64,
}

impl NodeClock {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self { started_ms: host.wall_clock_ms(), uptime_then_ms: host.uptime_ms(), host }
    }

    pub fn read(&self) -> ClockReading {
        let steady_ms = self.started_ms.saturating_add(self.host.uptime_ms().saturating_sub(self.uptime_then_ms));
        ClockReading { wall_ms: self.host.wall_clock_ms(), steady_ms }
    }
}

/// The times by which locks go. Nothing says whether a step has spoilt the clocks or mended them, so each use takes the
/// one that keeps a version for longer.
#[derive(Clone, Copy)]
pub struct LockTimes(ClockReading);

impl LockTimes {
    /// By this, a lock has ended or not.
    pub fn earliest_ms(self) -> u64 {
        self.0.wall_ms.min(self.0.steady_ms)
    }

    /// From this, a new lock counts.
    pub fn latest_ms(self) -> u64 {
        self.0.wall_ms.max(self.0.steady_ms)
    }

    /// Why `root` is still locked, if the wall clocks say that it is not.
    pub fn excuse_for(self, root: &Root) -> Option<String> {
        let step = Duration::from_millis(self.0.wall_ms.saturating_sub(self.0.steady_ms));
        (step > MAX_SKEW && !root.is_locked(self.0.wall_ms)).then(|| {
            format!(
                "the nodes' clocks have been set ahead, and without that it would be {}; if they are right, restart the \
                 nodes with `gridvault node roll`",
                rfc3339(self.0.steady_ms)
            )
        })
    }
}

pub struct Clock {
    host: Arc<dyn Host>,
    coordinators: Arc<CoordinatorLink>,
    rpc: Arc<Rpc>,
    peers: [NodeId; SLOTS],
    /// The peers' median time when it was last read for a date, and when that was.
    last_reading: Mutex<Option<(u64, Instant)>>,
}

impl Clock {
    pub fn new(node: &Node, supernode: &Supernode) -> Self {
        Self {
            host: node.host.clone(),
            coordinators: node.coordinators.clone(),
            rpc: node.rpc.clone(),
            peers: peers_of(supernode),
            last_reading: Mutex::default(),
        }
    }

    /// The time to put on a new root: this node's if it is near the peers' median, or else that median. Expiry goes by
    /// this date, so one wrong clock must not make tonight's backup look like the oldest.
    pub async fn date_ms(&self) -> Result<u64, Fault> {
        let own_if_near = |time_ms| own_if_near(&*self.host, time_ms);
        let lately = self.last_reading.lock().filter(|(_, at)| at.elapsed() < QUORUM_TIME_LASTS);
        let expected_ms = lately.map(|(time_ms, at)| time_ms.saturating_add(at.elapsed().as_millis() as u64));
        if let Some(own_ms) = expected_ms.and_then(own_if_near) {
            return Ok(own_ms);
        }
        let time_ms = median_time_ms(&self.rpc, &self.coordinators, &self.peers).await?;
        *self.last_reading.lock() = Some((time_ms, Instant::now()));
        Ok(own_if_near(time_ms).unwrap_or(time_ms))
    }

    pub async fn lock_times(&self) -> Result<LockTimes, Fault> {
        quorum_reading(&self.rpc, &self.coordinators, &self.peers).await.map(LockTimes)
    }
}

/// This node's time, unless it is far from `time_ms`.
pub fn own_if_near(host: &dyn Host, time_ms: u64) -> Option<u64> {
    Some(host.wall_clock_ms()).filter(|own| own.abs_diff(time_ms) <= MAX_SKEW.as_millis() as u64)
}

pub fn peers_of(supernode: &Supernode) -> [NodeId; SLOTS] {
    supernode.slots.each_ref().map(|slot| slot.owner.node)
}

/// The median of nine peers' clocks. Even if four are wrong, in either direction, the median lies between two clocks
/// that are right.
pub async fn median_time_ms(rpc: &Rpc, coordinators: &CoordinatorLink, peers: &[NodeId; SLOTS]) -> Result<u64, Fault> {
    Ok(quorum_reading(rpc, coordinators, peers).await?.wall_ms)
}

async fn quorum_reading(
    rpc: &Rpc,
    coordinators: &CoordinatorLink,
    peers: &[NodeId; SLOTS],
) -> Result<ClockReading, Fault> {
    let clocks = read_clocks(rpc, peers, coordinators.stretched(CLOCK_TIMEOUT)).await;
    let reading = median(&clocks).filter(|_| clocks.len() == QUORUM);
    reading.ok_or_else(|| Fault::NotNow(format!("this needs the clocks of {QUORUM} peers, and fewer answer")))
}

/// Like [`median_time_ms`], but makes do with fewer than nine clocks. `None` if no peer answers.
pub async fn median_of_those_up_ms(rpc: &Rpc, peers: &[NodeId; SLOTS]) -> Option<u64> {
    Some(median(&read_clocks(rpc, peers, CLOCK_TIMEOUT).await)?.wall_ms)
}

fn median(clocks: &[ClockReading]) -> Option<ClockReading> {
    let of = |time_ms: fn(&ClockReading) -> u64| {
        let mut times = Vec::from_iter(clocks.iter().map(time_ms));
        times.sort_unstable();
        times.get(times.len() / 2).copied()
    };
    Some(ClockReading { wall_ms: of(|clock| clock.wall_ms)?, steady_ms: of(|clock| clock.steady_ms)? })
}

/// The clocks of the first nine peers that answer, or of fewer.
async fn read_clocks(rpc: &Rpc, peers: &[NodeId; SLOTS], timeout: Duration) -> Vec<ClockReading> {
    let ask = async |node: &NodeId| rpc.ask(*node, &ReadClock, timeout).await;
    let answers: FuturesUnordered<_> = peers.iter().map(ask).collect();
    answers.filter_map(|answer| ready(answer.ok())).take(QUORUM).collect().await
}
