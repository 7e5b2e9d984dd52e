//! The time by which roots and admin commands are dated, and retention locks expire. It is checked against a quorum of
//! the peers' clocks, so that clock skew on one node can neither lift a lock early nor misdate a backup.
//!
//! Nodes that follow one time server are one clock. So a lock also goes by the
//! [guarded time](gridvault_protocol::clock).

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use gridvault_api::{ClockStatus, Root};
use gridvault_platform::Host;
use gridvault_protocol::{
    QUORUM, SLOTS,
    clock::ClockReading,
    map::{NodeId, Supernode},
};
use gridvault_wire::{Fault, access::ReadClock};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Node, coordinator_link::CoordinatorLink, rpc::Rpc};

const CLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader dates roots by its own clock while that clock is within this much of its peers' median.
const MAX_SKEW: Duration = Duration::from_secs(10);
/// The peers' clocks are read again after this long.
const QUORUM_TIME_LASTS: Duration = Duration::from_secs(60);

impl Node {
    pub(crate) fn read_clock(&self) -> ClockReading {
        let mut clock = self.clock.lock();
        let record = self.map().map(|map| map.recorded_time()).unwrap_or_default();
        clock.read(record, self.host.wall_clock_ms(), self.host.uptime_ms())
    }
}

/// Why `root` is still locked, if the wall clocks say that it is not.
pub fn excuse_for(root: &Root, times: ClockReading) -> Option<String> {
    ClockStatus::from(times).doubt().filter(|_| !root.is_locked(times.wall_ms))
}

pub struct Clock {
    host: Arc<dyn Host>,
    coordinators: Arc<CoordinatorLink>,
    rpc: Arc<Rpc>,
    peers: [NodeId; SLOTS],
    /// The peers' median time when it was last read for a date, and when that was.
    last_reading: Mutex<Option<(ClockReading, Instant)>>,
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
        Ok(self.dates().await?.0)
    }

    /// That date, and the [`Root::arrived_ms`] that goes with it.
    pub async fn dates(&self) -> Result<(u64, u64), Fault> {
        let (date_ms, steady_ms) = self.both_dates().await?;
        Ok((date_ms, date_ms.max(steady_ms)))
    }

    /// That date, unless the wall clocks have left the guarded time. What is forgotten with age is dated by this.
    pub async fn steady_ms(&self) -> Result<u64, Fault> {
        Ok(self.both_dates().await?.1)
    }

    async fn both_dates(&self) -> Result<(u64, u64), Fault> {
        let own_if_near = |time_ms| own_if_near(&*self.host, time_ms);
        let lately = self.last_reading.lock().filter(|(_, at)| at.elapsed() < QUORUM_TIME_LASTS);
        let own_ms = lately
            .and_then(|(reading, at)| own_if_near(reading.wall_ms.saturating_add(at.elapsed().as_millis() as u64)));
        let (date_ms, reading) = match own_ms.zip(lately) {
            Some((own_ms, (reading, _))) => (own_ms, reading),
            None => {
                let reading = self.lock_times().await?;
                *self.last_reading.lock() = Some((reading, Instant::now()));
                (own_if_near(reading.wall_ms).unwrap_or(reading.wall_ms), reading)
            }
        };
        let is_apart = Duration::from_millis(reading.guarded_ms.abs_diff(reading.wall_ms)) > MAX_SKEW;
        let guarded_ms = date_ms.saturating_add(reading.guarded_ms).saturating_sub(reading.wall_ms);
        Ok((date_ms, if is_apart { guarded_ms } else { date_ms }))
    }

    pub async fn lock_times(&self) -> Result<ClockReading, Fault> {
        quorum_reading(&self.rpc, &self.coordinators, &self.peers).await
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

pub async fn quorum_reading(
    rpc: &Rpc,
    coordinators: &CoordinatorLink,
    peers: &[NodeId; SLOTS],
) -> Result<ClockReading, Fault> {
    let clocks = read_clocks(rpc, peers, coordinators.stretched(CLOCK_TIMEOUT)).await;
    let reading = ClockReading::median(&clocks).filter(|_| clocks.len() == QUORUM);
    reading.ok_or_else(|| Fault::NotNow(format!("this needs the clocks of {QUORUM} peers, and fewer answer")))
}

/// Like [`median_time_ms`], but makes do with fewer than nine clocks. `None` if no peer answers.
pub async fn median_of_those_up_ms(rpc: &Rpc, peers: &[NodeId; SLOTS]) -> Option<u64> {
    Some(ClockReading::median(&read_clocks(rpc, peers, CLOCK_TIMEOUT).await)?.wall_ms)
}

/// The clocks of the first nine peers that answer, or of fewer.
async fn read_clocks(rpc: &Rpc, peers: &[NodeId; SLOTS], timeout: Duration) -> Vec<ClockReading> {
    let ask = async |node: &NodeId| rpc.ask(*node, &ReadClock, timeout).await;
    let answers: FuturesUnordered<_> = peers.iter().map(ask).collect();
    answers.filter_map(|answer| ready(answer.ok())).take(QUORUM).collect().await
}
