//! Which disk may have a slot (R12). Every change of owner is admitted here: a planned move, a stand-in, a repair, a drain,
//! and the relief of a full disk. In the order of their weight, the rules are:
//!
//! 1. A node owns one slot of a supernode, and none beside the one whose home it is.
//! 2. No host or rack is over its [limit](super::places). Only an owner that takes no writes at all is replaced regardless.
//! 3. The disk has room.
//! 4. No host or rack is over its quota.
//! 5. The disk has no more than its share.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{
    HealthView, Layout,
    layout::{Disk, sort_key, tiebreak},
    matching,
    places::ByLevel,
};
use crate::{
    QUORUM, SLOTS,
    map::{Holder, NodeId, Supernode},
    prefix::Prefix,
};

/// What a node has of the supernode's other slots, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Remnant {
    #[default]
    None,
    /// It is in the map only because blocks are lost. See [`HealthView::is_superseded`].
    Superseded,
    /// Fragments that the slot's owner may lack. It gets a block's second fragment only once the first has been copied.
    Needed,
}

/// By how many slots a node's host and rack would be over their limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Excess {
    /// For new blocks, which go to the owners.
    pub of_owners: ByLevel,
    /// If each other slot also counts at its home, which has its older fragments and will have it back.
    with_homes: ByLevel,
}

/// How well a node suits a slot. Less is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Fit {
    pub excess: Excess,
    remnant: Remnant,
    /// By how many slots its host and rack would be over their quotas.
    pub crowding: ByLevel,
}

/// One slot, and what the supernode's other slots allow of it.
pub(super) struct Vacancy<'a> {
    layout: &'a Layout,
    prefix: Prefix,
    /// The other slots' owners and homes.
    barred: BTreeSet<NodeId>,
    remnants: BTreeMap<NodeId, Remnant>,
    /// For each other slot, the places of its owner and of its home.
    neighbours: Vec<[ByLevel; 2]>,
    /// See [`Layout::shuns_lacking_nodes`].
    shuns_lacking_nodes: bool,
    most_remnant: Remnant,
    /// How well the present owner suits the slot. `None` if it must be replaced by whatever disk is best.
    pub present: Option<Fit>,
}

impl Layout {
    /// For a change that is a choice. It admits no previous owner of another slot, and none that is further over a limit
    /// than the present owner.
    pub(super) fn vacancy(&self, supernode: &Supernode, index: usize, health_view: &HealthView) -> Vacancy<'_> {
        let mut vacancy = self.vacancy_beside(supernode.prefix, []);
        for (at, slot) in supernode.slots.iter().enumerate().filter(|(at, _)| *at != index) {
            vacancy.add_neighbour(slot.owner.node, slot.home().node);
            // A forgotten disk holds nothing any more.
            for holder in slot.previous_owners.iter().filter(|holder| self.disks.contains_key(*holder)) {
                let is_superseded = health_view.is_superseded(supernode, at, *holder);
                let worst = vacancy.remnants.entry(holder.node).or_default();
                *worst = (*worst).max(if is_superseded { Remnant::Superseded } else { Remnant::Needed });
            }
        }
        vacancy.shuns_lacking_nodes = self.shuns_lacking_nodes(supernode, index);
        vacancy.present = Some(vacancy.fit(supernode.slots[index].owner.node));
        vacancy
    }

    /// For the next slot of a supernode that is being formed.
    pub(super) fn vacancy_beside(&self, prefix: Prefix, nodes: impl IntoIterator<Item = NodeId>) -> Vacancy<'_> {
        let (barred, remnants, neighbours, shuns_lacking_nodes, most_remnant, present) = Default::default();
        let mut vacancy =
            Vacancy { layout: self, prefix, barred, remnants, neighbours, shuns_lacking_nodes, most_remnant, present };
        nodes.into_iter().for_each(|node| vacancy.add_neighbour(node, node));
        vacancy
    }

    /// R12: whether three other slots are on nodes that lack a disk. Mounting the missing drives may hide all the disks
    /// that were made in their places, and a term that loses a fourth peer at once can never be ended.
    pub(super) fn shuns_lacking_nodes(&self, supernode: &Supernode, index: usize) -> bool {
        let others = supernode.slots.iter().enumerate().filter(|(other, _)| *other != index);
        others.filter(|(_, slot)| self.lacking.contains(&slot.owner.node)).count() >= SLOTS - QUORUM
    }

    /// The disks that `prefix` must leave to the other waiting supernodes, if no disk is to stand in twice.
    fn needed_by_others(&self, prefix: Prefix) -> BTreeSet<Holder> {
        let unused =
            || self.counted().filter(|(_, disk)| disk.works && disk.borrowed <= 0.0).map(|(holder, _)| *holder);
        if !self.waiting.contains_key(&prefix) || self.waiting.len() > unused().count() {
            return BTreeSet::new();
        }
        let choices = |(other, kept): (&Prefix, &Vec<NodeId>)| {
            let vacancy = self.vacancy_beside(*other, kept.iter().copied());
            let spread = |holder: &Holder| vacancy.admit(holder.node).map(|fit| (fit.excess, fit.crowding));
            let best = unused().filter_map(|holder| spread(&holder)).min();
            Vec::from_iter(unused().filter(|holder| best.is_some() && spread(holder) == best))
        };
        matching::indispensable(&Vec::from_iter(self.waiting.iter().filter(|it| *it.0 != prefix).map(choices)))
    }
}

impl Vacancy<'_> {
    fn add_neighbour(&mut self, owner: NodeId, home: NodeId) {
        self.barred.extend([owner, home]);
        let places = self.layout.places.of(owner).zip(self.layout.places.of(home));
        self.neighbours.extend(places.map(<[ByLevel; 2]>::from));
    }

    /// For an owner that takes no writes, or a home that takes its slot back. A limit is then exceeded if need be.
    pub fn forced(self) -> Self {
        Self { present: None, ..self }
    }

    /// Also admits the previous owners of other slots that have up to so much of those.
    pub fn with_remnants(self, most_remnant: Remnant) -> Self {
        Self { most_remnant, ..self }
    }

    pub fn with_lacking_nodes(self) -> Self {
        Self { shuns_lacking_nodes: false, ..self }
    }

    fn fit(&self, node: NodeId) -> Fit {
        let (places, remnant) = (&self.layout.places, self.remnants.get(&node).copied().unwrap_or_default());
        let Some(own) = places.of(node) else { return Fit { remnant, ..Fit::default() } };
        let over = |allowed: ByLevel, with_homes: bool| {
            [0, 1].map(|level| {
                let is_beside = |[owner, home]: &&[ByLevel; 2]| {
                    owner[level] == own[level] || (with_homes && home[level] == own[level])
                };
                (self.neighbours.iter().filter(is_beside).count() + 1).saturating_sub(allowed[level])
            })
        };
        let excess = Excess { of_owners: over(places.limits, false), with_homes: over(places.limits, true) };
        Fit { excess, remnant, crowding: over(places.quotas(own), false) }
    }

    /// How well the node suits the slot, or `None` if it must not have it.
    pub fn admit(&self, node: NodeId) -> Option<Fit> {
        if self.barred.contains(&node) || (self.shuns_lacking_nodes && self.layout.lacking.contains(&node)) {
            return None;
        }
        let fit = self.fit(node);
        let numbers = |it: Fit| it.excess.of_owners.into_iter().chain(it.excess.with_homes);
        let is_worse = |present: Fit| numbers(fit).zip(numbers(present)).any(|(new, old)| new > old);
        (fit.remnant <= self.most_remnant && !self.present.is_some_and(is_worse)).then_some(fit)
    }

    /// The best disk that is admitted. `rank` rules a disk out, or gives the caller's own preferences: the first weighs more
    /// than the limits, and is for disks that may take no writes. The second weighs more than room.
    ///
    /// Among equals it is a disk that the other supernodes can spare, then the one with the most room if room is short,
    /// and then the one that can help the fewest of them. In a small grid each has only a few to choose from, so the last
    /// would often have to take a disk that stands in already, and all would wait for that one.
    pub fn choose<A: Ord, B: Ord>(
        &self,
        health_view: &HealthView,
        rank: impl Fn(Holder, &Disk) -> Option<(A, B)>,
    ) -> Option<Holder> {
        let (layout, prefix, footprint) = (self.layout, self.prefix, health_view.slot_footprint(self.prefix));
        let (weight, needed, mut best) = (layout.weight(prefix), layout.needed_by_others(prefix), None);
        for (&holder, disk) in &layout.disks {
            let Some((first, second)) = rank(holder, disk) else { continue };
            let is_short = !disk.has_room_for(footprint) || layout.is_strained(disk, disk.borrowed + weight, footprint);
            let room = if is_short { sort_key(disk.fullness_with(footprint)) } else { 0 };
            let load = sort_key(disk.load_with(disk.borrowed + weight));
            let preference = (needed.contains(&holder), sort_key(disk.tightness()), Reverse(sort_key(disk.barred)));
            let (Fit { excess, remnant, crowding }, last) = (Fit::default(), (tiebreak(prefix, holder), holder));
            let mut key = (first, excess, disk.is_full, remnant, second, room, crowding, load, preference, last);
            let is_best = |key: &_| best.as_ref().is_none_or(|best| key < best);
            // Admission is costly, so it is asked only for a disk that would be the best if it fitted perfectly.
            if is_best(&key)
                && let Some(fit) = self.admit(holder.node)
            {
                (key.1, key.3, key.6) = (fit.excess, fit.remnant, fit.crowding);
                if is_best(&key) {
                    best = Some(key);
                }
            }
        }
        best.map(|(.., (_, holder))| holder)
    }
}
