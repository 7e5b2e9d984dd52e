//! Every timeout of failure detection, and how the timeouts grow with the grid's latency.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The coordinator's pause between a node's answer and its next heartbeat.
pub const HEARTBEAT_EVERY: Duration = Duration::from_millis(200);
/// The pause after a late answer. It outlasts a starved node's turn on its core.
pub const HEARTBEAT_SOON: Duration = Duration::from_millis(10);
/// The pause in an idle grid. A heartbeat that has had no answer is also repeated at this interval.
pub const HEARTBEAT_AT_LEAST_EVERY: Duration = Duration::from_millis(500);
/// How often a node pings another that it is waiting for. Its silence is measured in steps of this.
pub const PING_EVERY: Duration = Duration::from_millis(250);
/// A ping or a heartbeat that has had no answer for this long is *late*.
pub const LATE: Duration = Duration::from_millis(200);
/// A node that answers heartbeats, and that most other nodes have missed for this long, is *cut off*.
pub const CUT_OFF: Duration = Duration::from_millis(700);
/// A node that has answered nothing for this long is *silent*.
pub const SILENT: Duration = Duration::from_secs(1);
/// A node stops waiting for another after this much silence, by when the coordinator has most likely replaced it.
pub const GIVE_UP: Duration = Duration::from_millis(1400);
/// The timeout for a node that one observer misses while others hear it, or while that observer misses most nodes.
pub const DISPUTED: Duration = Duration::from_secs(2);
/// Once a slot's owner has been down for this long with no stand-in, the nodes that are down are *sought*.
pub const SEEK_AFTER: Duration = Duration::from_secs(5);
/// A disk that has commits to make, and completes no work for this long, is *stalled*.
pub const STALLED: Duration = Duration::from_secs(2);
/// A peer that answers pings, and gives its leader no sign of progress for this long, is *stuck*.
pub const STUCK: Duration = Duration::from_secs(6);
/// A disk is never *slow* while a sync takes less than this, which allows for a hard disk among SSDs.
pub const SLOW_SYNC: Duration = Duration::from_millis(20);
/// A sound disk takes no longer than this for one small sync, even if it is limited to 100 operations a second.
pub const SLOWEST_SYNC: Duration = Duration::from_millis(100);
/// A disk is never *slow* to read while one read takes less than this.
pub const SLOW_READ: Duration = Duration::from_millis(100);
/// Reads count as slow, or as hanging, once they have been so for this long. A drive may have had to spin up.
pub const SLOW_READS_LAST: Duration = Duration::from_secs(10);
/// For this long after a read has failed, slow reads are put down to bad sectors.
pub const READ_ERRORS_EXPLAIN: Duration = Duration::from_secs(120);
/// A node is never *slow* while it answers heartbeats within this time.
pub const SLOW_HEARTBEAT: Duration = Duration::from_millis(100);
/// While many disks seem slow, only one of them is replaced in this time.
pub const REPLACE_EVERY: Duration = Duration::from_secs(10);
/// A node is *slow* once its last few heartbeats have been late by this much in all.
pub const STARVED: Duration = Duration::from_millis(600);
/// The probation of a disk that has been mounted again. It is twice as long after a failure under one mount.
pub const PROBATION: Duration = Duration::from_secs(1);
/// The probation of a disk that has been slow, or has failed twice. If it is replaced meanwhile, it is also sidelined.
pub const LONG_PROBATION: Duration = Duration::from_secs(32);
/// A failure that comes later than this after a probation is a first one again.
pub const FAILS_AGAIN_WITHIN: Duration = Duration::from_secs(120);
/// A node that gets no more heartbeats goes by the last [`Latency`] for this long.
pub const LATENCY_LASTS: Duration = Duration::from_secs(10);

/// The grid's latency is taken to be at most this.
const MAX_LATENCY: Duration = Duration::from_secs(3);
const MAX_MULTIPLIER: u32 = 8;

/// The round trip of a heartbeat to all but the few slowest nodes, at its recent worst. It is the only estimate of the
/// grid's load. The coordinator measures it, and tells the nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latency(pub Duration);

impl Latency {
    /// A `timeout` plus one round trip. This is enough for a verdict on which several observers agree.
    pub fn pad(self, timeout: Duration) -> Duration {
        timeout + self.0.min(MAX_LATENCY)
    }

    /// A `timeout` multiplied by up to 8, so that one second becomes about 8 round trips. This is for an observer that
    /// judges alone.
    pub fn stretch(self, timeout: Duration) -> Duration {
        let multiplier = (self.0.div_duration_f64(SILENT) * f64::from(MAX_MULTIPLIER)) as u32;
        self.pad(timeout).max(timeout * multiplier.min(MAX_MULTIPLIER))
    }
}
