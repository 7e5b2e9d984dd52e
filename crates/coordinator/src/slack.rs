//! The timeout multiplier, here called slack: by how much to stretch the timeouts after which a node is taken for dead.
//!
//! When the network is saturated, heartbeats queue behind backups. Taking that for failure makes it worse: terms are
//! ended, and all that was under way is sent again. So the timeouts grow with the delay of recent answers.

use std::{collections::BTreeMap, time::Duration};

use gridvault_protocol::{QUORUM, SLOTS, map::NodeId};
use tokio::time::Instant;

/// The unit of lateness: a node whose answer to a probe takes *n* times this long asks for a slack of *n*.
const LATE: Duration = Duration::from_millis(125);
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
pub const MAX: u8 = 8;

#[derive(Clone, Default)]
pub struct Slack {
    /// For each node that has lately been late: the largest slack that its answers ask for, and when one last did.
    late: BTreeMap<NodeId, (u8, Instant)>,
    /// The factor less one, so that the default is no stretch.
    beyond_one: u8,
}

impl Slack {
    pub fn answered(&mut self, node: NodeId, after: Duration) {
        let asked_for = after.div_duration_f64(LATE).min(MAX.into()) as u8;
        if asked_for > 1 && self.late.get(&node).is_none_or(|(before, _)| *before <= asked_for) {
            self.late.insert(node, (asked_for, Instant::now()));
        }
    }

    /// Recomputes the factor for a grid of `nodes`. The slowest 3 nodes, or 5% if that is more, are ignored: so few
    /// late nodes are a fault rather than an overload, and must not slow down their own detection.
    pub fn review(&mut self, nodes: usize) {
        self.late.retain(|_, (_, at)| at.elapsed() < REMEMBERED_FOR);
        let mut asked_for: Vec<_> = self.late.values().map(|(slack, _)| *slack).collect();
        asked_for.sort_unstable();
        self.beyond_one = asked_for.iter().nth_back((SLOTS - QUORUM).max(nodes / 20)).map_or(0, |slack| slack - 1);
    }

    /// From 1 to [`MAX`].
    pub fn factor(&self) -> u8 {
        1 + self.beyond_one
    }
}
