//! The timeout multiplier, here called slack: by how much to stretch the timeouts after which a node is taken for dead.
//!
//! When the network is saturated, heartbeats queue behind backups. Taking that for failure makes it worse: terms are
//! ended, and all that was under way is sent again. So the timeouts follow how late the answers are that do come.

use std::{collections::BTreeMap, time::Duration};

use gridvault_protocol::{QUORUM, SLOTS, map::NodeId};
use tokio::time::Instant;

/// An answer that took three times this long asks for a slack of three.
const LATE: Duration = Duration::from_millis(125);
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
pub const MAX: u8 = 8;

#[derive(Clone, Default)]
pub struct Slack {
    /// The latest of each node's late answers, unless one before was worse.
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

    /// A few late nodes are a fault of their own, which must be found as fast as ever. So they do not count.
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
