//! Telling a few slow nodes from a grid that is overloaded, to which new terms would only add.

use std::{collections::BTreeSet, time::Duration};

use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Holder, Map},
    placement::HealthView,
    report::ChainReport,
};
use tokio::time::Instant;

const GENERAL_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// So many nodes that are slow or on probation can still be faults of their own.
const LATELY_SLOW: usize = 6;

#[derive(Default)]
pub struct Stalls {
    /// When, in a general stall, the next straggler is replaced all the same.
    straggler_at: Option<Instant>,
}

/// What is to be done about slowness just now.
pub struct Stall {
    /// How long a leader's complaint must last to be heeded.
    pub timeout: Duration,
    /// Those to replace. What one leader has found holds for all: a slow node cannot see it where it leads itself.
    pub stragglers: BTreeSet<Holder>,
}

impl Stalls {
    pub fn review(&mut self, map: &Map, health_view: &HealthView) -> Stall {
        let stragglers = blamed(map, health_view, |chain, _| chain.stragglers.clone());
        if !is_general_stall(map, health_view) {
            self.straggler_at = None;
            return Stall { timeout: Duration::ZERO, stragglers };
        }
        gridvault_protocol::mark("a general stall");
        // One now and then, since the stragglers may be all that keeps it general.
        let (timeout, now) = (GENERAL_STALL_TIMEOUT, Instant::now());
        let is_due = self.straggler_at.take_if(|at| *at <= now).is_some();
        self.straggler_at.get_or_insert(now + timeout);
        Stall { timeout, stragglers: stragglers.into_iter().take(usize::from(is_due)).collect() }
    }
}

fn is_general_stall(map: &Map, health_view: &HealthView) -> bool {
    let slow = blamed(map, health_view, |chain, leader| {
        chain.laggards.iter().chain(&chain.stragglers).copied().chain(chain.isolated.then_some(leader)).collect()
    });
    let mut nodes: BTreeSet<_> = slow.iter().map(|holder| holder.node).collect();
    let at_once = nodes.len();
    // In a large grid that is saturated, nodes fall behind one after another, and each is replaced before the next.
    nodes.extend(health_view.on_probation.iter().map(|holder| holder.node));
    at_once > (SLOTS - QUORUM).max(map.nodes.len() / 10) || nodes.len() > LATELY_SLOW.max(map.nodes.len() / 40)
}

/// The serving owners of the slots that `blame` picks, given each leader's report and its own slot.
fn blamed(map: &Map, health_view: &HealthView, blame: impl Fn(&ChainReport, u8) -> Vec<u8>) -> BTreeSet<Holder> {
    let mut holders = BTreeSet::new();
    for supernode in map.supernodes.values() {
        let indices = health_view.chain(supernode).into_iter().flat_map(|chain| blame(chain, supernode.leader));
        let slots = indices.filter_map(|index| supernode.slots.get(usize::from(index)));
        holders.extend(slots.filter(|slot| health_view.serves(slot)).map(|slot| slot.owner));
    }
    holders
}
