//! Containers in which a read has failed, and that repair has yet to check. No writer may rely on those (R10).
//!
//! The leader keeps that rule (`leader/reconciler/quarantine.rs`). A record would take all 12 peers, so their nodes
//! remember the containers instead, and name them in each inventory. That is how the next term's leader learns of them.
//! They name them in each attestation too, so a leader that the reader could not reach gives no hit meanwhile.
//! Marks on their disks (`peer/quarantine_marks.rs`) keep that memory through a restart.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_protocol::{manifest::ContainerId, map::Supernode, prefix::Prefix};
use gridvault_wire::peer::Quarantine;
use parking_lot::Mutex;

use crate::rpc::Rpc;

/// A node that misses the message is told again after the leader's next survey.
const TIMEOUT: Duration = Duration::from_millis(500);
/// Nobody lifts the quarantines of a supernode that this node has left, so they must not pile up.
const MAX_KEPT: usize = 1 << 14;

#[derive(Default)]
pub struct Quarantines(Mutex<BTreeSet<(Prefix, ContainerId)>>);

impl Quarantines {
    pub fn apply(&self, &Quarantine { prefix, ref impose, ref lift }: &Quarantine) {
        let mut kept = self.0.lock();
        for &container in lift {
            // Each child of a split checks only its own blocks, so an ancestor's quarantine passes to both children.
            for ancestor in Vec::from_iter(prefix.lineage().skip(1)).into_iter().rev() {
                if kept.remove(&(ancestor, container)) {
                    kept.extend(ancestor.children().into_iter().flatten().map(|child| (child, container)));
                }
            }
            kept.remove(&(prefix, container));
        }
        for &container in impose {
            if kept.len() >= MAX_KEPT {
                kept.pop_first();
            }
            kept.insert((prefix, container));
        }
    }

    /// Whether some supernode that may use a file under `chain` has the container in quarantine.
    pub fn has_any(&self, chain: Prefix, container: ContainerId) -> bool {
        self.0.lock().iter().any(|&(prefix, it)| it == container && prefix.overlaps(chain))
    }

    pub fn of(&self, prefix: Prefix) -> BTreeSet<ContainerId> {
        self.0.lock().iter().filter(|(it, _)| it.covers(prefix)).map(|(_, container)| *container).collect()
    }
}

/// Tells those of the supernode's peers that answer.
pub async fn tell_peers(rpc: &Arc<Rpc>, supernode: &Supernode, impose: Vec<ContainerId>, lift: Vec<ContainerId>) {
    let request = Quarantine { prefix: supernode.prefix, impose, lift };
    let peers = supernode.slots.iter().filter(|slot| slot.mount.is_some());
    join_all(peers.map(|slot| rpc.ask(slot.owner.node, &request, TIMEOUT))).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn r10_each_child_of_a_split_lifts_only_its_own_quarantine() {
        let (quarantines, container) = (Quarantines::default(), ContainerId::default());
        quarantines.apply(&Quarantine { prefix: Prefix::ALL, impose: vec![container], lift: Vec::new() });
        let parts = Prefix::ALL.parts(2);
        for (lifted, &prefix) in parts.iter().enumerate() {
            quarantines.apply(&Quarantine { prefix, impose: Vec::new(), lift: vec![container] });
            assert!(parts.iter().enumerate().all(|(index, it)| quarantines.of(*it).is_empty() == (index <= lifted)));
        }
        assert!(quarantines.0.lock().is_empty());
    }
}
