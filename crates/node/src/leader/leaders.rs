//! The leaders that run on one node, started and stopped as the map changes. This is a node's side of a failover.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_api::Listing;
use gridvault_protocol::{
    health::Event,
    map::{self, GENERATION, Map, Supernode},
    prefix::Prefix,
    report::ChainReport,
};
use gridvault_wire::{
    Fault,
    leader::{ListConfirmed, Share},
    round::{Pull, Pulled},
    usage::{ReadUsage, UsageNews},
};
use parking_lot::Mutex;

use super::{Leader, round::Collector};
use crate::{Node, peer::Peer};

/// A term's leader is started at most once: the term names a mount, which does not survive a restart, and the leader
/// stays here for as long as the map has the term.
#[derive(Default)]
pub struct Leaders {
    active: Mutex<BTreeMap<Prefix, Arc<Leader>>>,
    /// Leaders whose terms are being handed over. They answer no requests, and have only their closing batch to write.
    closing: Mutex<Vec<Arc<Leader>>>,
}

impl Leaders {
    /// Stops the leaders whose terms have ended, and starts a leader for each term that `map` gives to one of `disks`.
    pub fn follow(&self, node: &Arc<Node>, map: &Map, disks: &[Arc<Peer>]) {
        let mut leaders = self.active.lock();
        let has_ended = |prefix: &Prefix, leader: &mut Arc<Leader>| {
            map.supernodes.get(prefix).is_none_or(|supernode| supernode.term != leader.chain.supernode.term)
        };
        let ended: Vec<_> = leaders.extract_if(.., has_ended).map(|(_, leader)| leader).collect();
        let mut closing = self.closing.lock();
        closing.extend(ended.iter().cloned());
        closing.retain(|leader| {
            let position = map.closing(leader.chain.supernode.prefix, leader.chain.supernode.term);
            match position {
                Some(position) => leader.sequencer.close_at(position),
                None => leader.tasks.end(),
            }
            position.is_some()
        });

        for supernode in map.supernodes.values() {
            let mount = supernode.leading_slot().mount;
            let Some(disk) = disks.iter().find(|disk| Some(disk.store.mount) == mount) else { continue };
            let leader = leaders.entry(supernode.prefix).or_insert_with(|| {
                let before = ended.iter().find(|leader| follows(supernode, &leader.chain.supernode));
                Leader::start(node, disk.clone(), supernode.clone(), before.map(Arc::as_ref))
            });
            leader.reach.handle(Event::Map(map));
        }
    }

    pub fn get(&self, wanted: map::Leader) -> Result<Arc<Leader>, Fault> {
        let leader = self.active.lock().get(&wanted.prefix).cloned();
        leader
            .filter(|leader| leader.chain.supernode.leader().is_some_and(|(_, name)| name == wanted))
            .ok_or(Fault::Misdirected)
    }

    pub fn list_confirmed(&self, ListConfirmed { by, request, shares }: ListConfirmed) -> Vec<Option<Listing>> {
        shares
            .into_iter()
            .map(|share: Share| self.get(share.leader).ok()?.list_confirmed(&by, &request, share))
            .collect()
    }

    pub fn read_usage(&self, ReadUsage(asked): ReadUsage) -> Vec<Option<UsageNews>> {
        asked.into_iter().map(|(leader, known)| self.get(leader).ok()?.read_usage(known).ok()).collect()
    }

    pub fn prefixes(&self) -> Vec<Prefix> {
        self.active.lock().keys().copied().collect()
    }

    /// Answers a pull of garbage collection changes, which may name several of this node's leaders.
    pub async fn pull(&self, request: Pull) -> Result<Pulled, Fault> {
        Collector::answer_pull(request, |leader| Ok(self.get(leader)?.collector.clone())).await
    }

    /// How many times the mean share of the address space this node leads.
    pub fn shares(&self, map: &Map) -> f64 {
        let own = self.active.lock().values().next().map(|leader| leader.chain.own_shard().holder.node);
        own.map_or(0.0, |node| map.shares_led_by(node))
    }

    /// See [`gridvault_protocol::report::NodeReport::unclosable`].
    pub fn unclosable(&self) -> Vec<(Prefix, map::Term)> {
        let closing = self.closing.lock();
        let stopped = closing.iter().filter(|leader| *leader.cannot_close.lock());
        stopped.map(|leader| (leader.chain.supernode.prefix, leader.chain.supernode.term)).collect()
    }

    pub fn reports(&self) -> Vec<ChainReport> {
        let leaders: Vec<_> = self.active.lock().values().cloned().collect();
        leaders.iter().map(|leader| leader.report()).collect()
    }
}

/// Whether `next` carries on from where `before` ended. The first term of a generation skips numbers.
fn follows(next: &Supernode, before: &Supernode) -> bool {
    let skips_to_it = next.term.0.is_multiple_of(GENERATION) && next.start.term == before.term;
    before.prefix.covers(next.prefix) && (before.term.next() == next.term || skips_to_it)
}
