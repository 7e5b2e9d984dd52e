//! The terms that a node leads, kept in step with the map.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_protocol::{
    map::{self, GENERATION, Map, Supernode},
    prefix::Prefix,
    report::ChainReport,
};
use gridvault_wire::Fault;
use parking_lot::Mutex;

use super::Leader;
use crate::{Node, peer::Peer};

/// A term is started at most once: it names a mount, and its leader stays here for as long as the map has it.
#[derive(Default)]
pub struct Roster {
    leaders: Mutex<BTreeMap<Prefix, Arc<Leader>>>,
    /// Those whose terms are being handed over. They answer nobody, and have only their closing batch left to write.
    closing: Mutex<Vec<Arc<Leader>>>,
}

impl Roster {
    pub fn follow(&self, node: &Node, map: &Map, disks: &[Arc<Peer>]) {
        let mut leaders = self.leaders.lock();
        let has_ended = |prefix: &Prefix, leader: &mut Arc<Leader>| {
            map.supernodes.get(prefix).is_none_or(|supernode| supernode.term != leader.supernode.term)
        };
        let ended: Vec<_> = leaders.extract_if(.., has_ended).map(|(_, leader)| leader).collect();
        let mut closing = self.closing.lock();
        closing.extend(ended.iter().cloned());
        closing.retain(|leader| {
            let position = map.closing(leader.supernode.prefix, leader.supernode.term);
            match position {
                Some(position) => leader.sequencer.close_at(position),
                None => leader.tasks.end(),
            }
            position.is_some()
        });

        for supernode in map.supernodes.values() {
            let mount = supernode.leading_slot().mount;
            let Some(disk) = disks.iter().find(|disk| Some(disk.store.mount) == mount) else { continue };
            leaders.entry(supernode.prefix).or_insert_with(|| {
                let before = ended.iter().find(|leader| follows(supernode, &leader.supernode));
                Leader::start(node, disk.clone(), supernode.clone(), before.map(Arc::as_ref))
            });
        }
    }

    pub fn get(&self, wanted: map::Leader) -> Result<Arc<Leader>, Fault> {
        let leader = self.leaders.lock().get(&wanted.prefix).cloned();
        leader.filter(|leader| leader.supernode.leading_slot().mount == Some(wanted.mount)).ok_or(Fault::Misdirected)
    }

    pub fn reports(&self) -> Vec<ChainReport> {
        let leaders: Vec<_> = self.leaders.lock().values().cloned().collect();
        leaders.iter().map(|leader| leader.report()).collect()
    }
}

/// Whether `next` carries on from where `before` ended. The first term of a generation skips numbers.
fn follows(next: &Supernode, before: &Supernode) -> bool {
    let skips_to_it = next.term.0.is_multiple_of(GENERATION) && next.start.term == before.term;
    before.prefix.covers(next.prefix) && (before.term.next() == next.term || skips_to_it)
}
