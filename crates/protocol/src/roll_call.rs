//! Roll calls: evidence, gathered once for every backup that is waiting to commit, of which supernodes are whole (R10).
//!
//! A roll call asks each node once. A supernode *passes* if answers that were given after the roll call began show that
//!
//! 1. its leader knows of no loss,
//! 2. nine of its owners work, and know of no later term, whose leader might know better, and
//! 3. nine disks work of each other set on which that leader relies.
//!
//! Any other supernode has *failed*. That says nothing of any one block: the gateway then asks about each. Whoever takes
//! the roll call, and however old its map is, a supernode passes only on that evidence.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    QUORUM,
    id_map::IdMap,
    lineage::MapId,
    map::{DiskId, Holder, Map, Mount, NodeId, Supernode, Term},
    prefix::Prefix,
    region::Region,
    report::Spread,
};

/// The outcome of a roll call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    /// Covers every supernode that has failed.
    pub failed: Region,
    /// Some leader has said that a block may be lost. Supernodes also fail for a moment whenever their terms change.
    pub knows_of_a_loss: bool,
    /// Several commits have shared this roll call, or one shortly before.
    pub is_crowded: bool,
}

/// A node's answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Presence {
    /// The disks that have shown, since the question came, that they work.
    pub disks: Vec<(DiskId, Mount)>,
    /// Some other disk was still trying.
    pub has_late_disk: bool,
    /// The terms in which the node is an owner. `None` if it has the caller's map.
    pub terms: Option<BTreeSet<(Prefix, Term)>>,
    /// The word of each of the node's leaders that has surveyed its disks: the sets of disks, other than the 12 owners,
    /// that hold some container. `None` if a block may be lost.
    pub whole: BTreeMap<(Prefix, Term), Option<Vec<Spread>>>,
}

/// The [`Presence::terms`] of a node that has `map` and these mounts.
pub fn terms_of(map: &Map, asked_by: MapId, mounts: &[Mount]) -> Option<BTreeSet<(Prefix, Term)>> {
    let is_own = |it: &&Supernode| it.slots.iter().any(|slot| slot.mount.is_some_and(|mount| mounts.contains(&mount)));
    (map.id() != asked_by).then(|| map.supernodes.values().filter(is_own).map(|it| (it.prefix, it.term)).collect())
}

/// The answers to one roll call.
#[derive(Default)]
pub struct Tally {
    working: IdMap<NodeId, BTreeMap<DiskId, Mount>>,
    answers: IdMap<NodeId, Presence>,
}

impl Tally {
    pub fn note(&mut self, node: NodeId, presence: Presence) {
        self.working.entry(node).or_default().extend(presence.disks.iter().copied());
        self.answers.insert(node, presence);
    }

    /// Call this before asking again, perhaps by a newer map. What the disks have shown still counts.
    pub fn forget_terms(&mut self) {
        self.answers.clear();
    }

    /// The mounts of `node` that need not be asked again.
    pub fn heard(&self, node: NodeId) -> Vec<Mount> {
        self.working.get(&node).into_iter().flat_map(BTreeMap::values).copied().collect()
    }

    fn working_mount(&self, holder: Holder) -> Option<Mount> {
        self.working.get(&holder.node)?.get(&holder.disk).copied()
    }

    /// `supernode` must be of the map by which the nodes were last asked.
    pub fn passes(&self, supernode: &Supernode) -> bool {
        let term = (supernode.prefix, supernode.term);
        let answer = |holder: Holder| self.answers.get(&holder.node);
        let Some(Some(spreads)) = self.word_on(supernode) else { return false };
        let works = |(holder, mount): &(Holder, Mount)| self.working_mount(*holder) == Some(*mount);
        let confirms = |(holder, _): &(Holder, Mount)| {
            answer(*holder).is_some_and(|it| it.terms.as_ref().is_none_or(|terms| terms.contains(&term)))
        };
        let owners = supernode.slots.iter().filter_map(|slot| Some((slot.owner, slot.mount?)));
        owners.filter(works).filter(confirms).count() >= QUORUM
            && spreads.iter().all(|spread| spread.iter().flatten().copied().filter(works).count() >= QUORUM)
    }

    /// Whether asking again would be in vain.
    pub fn is_ruled_out(&self, supernode: &Supernode) -> bool {
        self.word_on(supernode).is_some_and(Option::is_none)
    }

    /// Whether its leader has answered without vouching for it, so that no other answer can make it pass.
    pub fn has_failed(&self, supernode: &Supernode) -> bool {
        self.answers.contains_key(&supernode.leading_slot().owner.node)
            && self.word_on(supernode).is_none_or(Option::is_none)
    }

    fn word_on(&self, supernode: &Supernode) -> Option<&Option<Vec<Spread>>> {
        self.answers.get(&supernode.leading_slot().owner.node)?.whole.get(&(supernode.prefix, supernode.term))
    }

    /// Whether the supernode may have failed only because a disk was slow.
    pub fn awaits_a_disk(&self, supernode: &Supernode) -> bool {
        let unheard =
            supernode.slots.iter().flat_map(|slot| slot.holders()).filter(|it| self.working_mount(*it).is_none());
        unheard.filter_map(|holder| self.answers.get(&holder.node)).any(|answer| answer.has_late_disk)
    }
}
