//! Each disk's load, and the placement constraints: one slot of a supernode per node, and slots spread over the failure
//! domains of hosts and racks (R12).
//!
//! Load is measured in shares of the address space, not in bytes. Hashing makes the two proportional, and shares do not
//! change when a slot is half copied or a node is silent. The exception is a [narrow](is_narrow) supernode, which
//! counts for the share that its bytes would take elsewhere.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{HealthView, NEARLY_FULL, matching};
use crate::{
    QUORUM, SLOTS,
    id_map::IdMap,
    map::{Holder, Map, Membership, NodeId, Slot, Supernode},
    prefix::Prefix,
};

/// A host or rack may be left this much emptier than the rest, to give it one slot fewer of each supernode.
const SPREAD_SLACK: f64 = 1.08;
/// Small hosts or racks are given up to this many times their share, if the grid then survives losing any one.
const SURVIVAL_SLACK: f64 = 2.0;
/// All narrow supernodes together count for at most this many address spaces. The others take most new writes, so they
/// must stay spread out even while they are empty.
const MAX_NARROW_WEIGHT: f64 = 4.0;
/// No disk is given a slot that takes it beyond this fraction of what it holds when full. A full disk loses its slots,
/// so without the gap they would go back and forth.
pub(super) const FULL_ENOUGH: f64 = 0.95;
/// Stand-ins are matched exactly in grids of up to this many disks. In larger ones a supernode has many to choose from.
const MAX_MATCHED_DISKS: usize = 2 * SLOTS;

pub struct Layout {
    /// In the order of their ids.
    pub(super) disks: IdMap<Holder, Disk>,
    /// The disks that are not [`NEARLY_FULL`], which alone may stand in for a full one.
    pub(super) roomy: Vec<Holder>,
    /// Whether any split or move was under way when this layout was made.
    pub(super) is_rebalancing: bool,
    /// The draining nodes that hold nothing any more.
    drained: BTreeSet<NodeId>,
    /// The nodes that are up without one of their disks. Any disk of theirs may be new, and lie in a bare mount point.
    pub(super) lacking: BTreeSet<NodeId>,
    /// Those of them that are still rebuilding some slot of the missing disk on another disk of their own.
    pub(super) rebuilding: BTreeSet<NodeId>,
    /// The share of the address space that each node leads.
    pub(super) leading: BTreeMap<NodeId, f64>,
    /// Each node's host and rack, as indexes into `quotas`.
    places: IdMap<NodeId, [usize; 2]>,
    /// How many slots of one supernode each host and each rack should have at most.
    quotas: Vec<usize>,
    /// The narrow supernodes that hold more than their shares, each with the share that it counts for.
    weights: BTreeMap<Prefix, f64>,
    /// In a small grid, the supernodes that are about to need a stand-in, each with the nodes that it keeps.
    waiting: BTreeMap<Prefix, Vec<NodeId>>,
}

/// Whether a supernode has under half of the mean share. Uniform addresses seldom make one, but clients that aim many
/// blocks at a few homes do: those supernodes split again and again, and their shares then say nothing of their sizes.
pub(super) fn is_narrow(map: &Map, prefix: Prefix) -> bool {
    prefix.share() * (map.supernodes.len() as f64) < 0.5
}

/// Converts the bytes of each narrow supernode into a share, at the density of the other supernodes.
fn weigh_the_narrow(map: &Map, health_view: &HealthView) -> BTreeMap<Prefix, f64> {
    let known =
        map.supernodes.values().filter_map(|it| Some((it.prefix, health_view.contents(it)?.slot_bytes() as f64)));
    let (narrow, wide): (Vec<_>, Vec<_>) = known.partition(|(prefix, _)| is_narrow(map, *prefix));
    let bytes = |supernodes: &[(Prefix, f64)]| supernodes.iter().map(|(_, bytes)| bytes).sum::<f64>();
    let density = bytes(&wide) / wide.iter().map(|(prefix, _)| prefix.share()).sum::<f64>();
    // `max` also replaces the NaN of a grid in which no wide supernode has reported.
    let density = density.max(bytes(&narrow) / MAX_NARROW_WEIGHT).max(1.0);
    let weights = narrow.into_iter().map(|(prefix, bytes)| (prefix, bytes / density));
    weights.filter(|(prefix, weight)| *weight > prefix.share()).collect()
}

pub(super) fn is_rebalancing(map: &Map, health_view: &HealthView) -> bool {
    map.supernodes.values().any(|supernode| {
        // What stays behind for the sake of lost blocks is not on its way anywhere.
        let has_inherited = health_view.contents(supernode).is_some_and(|contents| contents.inherited_bytes > 0);
        let is_moving = |at: usize| supernode.slots[at].absent_owner.is_none() && health_view.is_moving(supernode, at);
        (has_inherited && health_view.is_splitting(supernode))
            || supernode.predecessor.is_some()
            || (0..SLOTS).any(is_moving)
    })
}

fn rebuilding_nodes(map: &Map, health_view: &HealthView) -> BTreeSet<NodeId> {
    let supernodes = map.supernodes.values().take_while(|_| !health_view.missing.is_empty());
    let slots = supernodes.flat_map(|supernode| (0..SLOTS).map(move |index| (supernode, index)));
    let rebuilding = slots.filter(|(supernode, index)| health_view.is_rebuilding_a_missing_disk(supernode, *index));
    rebuilding.map(|(supernode, index)| supernode.slots[index].owner.node).collect()
}

fn drained_nodes(map: &Map) -> BTreeSet<NodeId> {
    let leaving = map.nodes.iter().filter(|(_, it)| it.membership != Membership::Active && !it.disks.is_empty());
    let mut drained: BTreeSet<_> = leaving.map(|(node, _)| *node).collect();
    if !drained.is_empty() {
        map.slots().flat_map(Slot::holders).for_each(|holder| _ = drained.remove(&holder.node));
    }
    drained
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Disk {
    pub capacity: f64,
    /// The shares of the slots that belong here, even if they are away at a stand-in.
    pub share: f64,
    /// The shares of the slots for which this disk is a stand-in.
    pub borrowed: f64,
    /// The shares of its slots in supernodes that are about to need a stand-in, which this disk therefore cannot be.
    pub barred: f64,
    /// The bytes in use, plus those that are still being copied to the disk.
    pub bytes: f64,
    /// How many more bytes it takes to make the disk full, after those that are being copied to it.
    pub room: f64,
    /// The part of `bytes` that stays on sidelined disks for now.
    pub parked: f64,
    /// How many slots are being copied to the disk.
    pub arriving: i32,
    pub draining: bool,
    /// Whether the disk takes part in balancing: it is not draining, and is up or expected back.
    pub counts: bool,
    /// Whether it is up, and holds up no writes.
    pub works: bool,
}

impl Disk {
    pub fn load_with(&self, share: f64) -> f64 {
        (self.share + share) / self.capacity
    }

    pub fn fullness_with(&self, bytes: u64) -> f64 {
        (self.bytes + bytes as f64) / self.capacity
    }

    /// How near to full the disk is about to be. All that are not [`NEARLY_FULL`] count alike.
    fn tightness(&self) -> f64 {
        ((self.bytes - self.parked) / (self.bytes + self.room).max(1.0)).max(NEARLY_FULL)
    }

    /// Whether the disk would stay clear of being full with a slot of this [footprint](HealthView::slot_footprint).
    pub fn has_room_for(&self, footprint: u64) -> bool {
        self.stays_below(FULL_ENOUGH, footprint)
    }

    /// Like [`Self::has_room_for`], for any fraction of what the disk holds when full. That may be far less than its
    /// capacity, if it has much metadata or shares its file system.
    pub fn stays_below(&self, fraction: f64, footprint: u64) -> bool {
        self.room - footprint as f64 >= (1.0 - fraction) * (self.bytes + self.room)
    }
}

impl Layout {
    pub fn new(map: &Map, health_view: &HealthView) -> Self {
        let mut layout = Self {
            disks: IdMap::default(),
            roomy: Vec::new(),
            is_rebalancing: is_rebalancing(map, health_view),
            drained: drained_nodes(map),
            lacking: health_view.missing.iter().map(|holder| holder.node).collect(),
            rebuilding: rebuilding_nodes(map, health_view),
            leading: BTreeMap::new(),
            places: IdMap::default(),
            quotas: Vec::new(),
            weights: weigh_the_narrow(map, health_view),
            waiting: BTreeMap::new(),
        };
        for (&node, member) in &map.nodes {
            for (&disk, &capacity) in &member.disks {
                let holder = Holder { node, disk };
                let bytes = health_view.disk(holder).map_or(0.0, |disk| disk.used_bytes as f64);
                let room = health_view.disk(holder).map_or(capacity, |disk| disk.limit_bytes) as f64 - bytes;
                let (capacity, draining) = (capacity.max(1) as f64, member.membership != Membership::Active);
                layout.disks.insert(holder, Disk { capacity, bytes, room, draining, ..Disk::default() });
            }
        }
        for supernode in map.supernodes.values() {
            layout.add(supernode, health_view);
        }
        for (&holder, disk) in &mut layout.disks {
            let expected = disk.share > 0.0 && !health_view.is_gone(map, holder);
            disk.counts = !disk.draining && (health_view.disk(holder).is_some() || expected);
            disk.works = health_view.disk(holder).is_some() && !health_view.holds_up_writes(holder);
            layout.roomy.extend((disk.fullness_with(0) < NEARLY_FULL).then_some(holder));
        }
        layout.set_quotas(map);
        layout
    }

    /// The share that each slot of a supernode counts for.
    pub(super) fn weight(&self, prefix: Prefix) -> f64 {
        self.weights.get(&prefix).copied().unwrap_or(prefix.share())
    }

    pub(super) fn add(&mut self, supernode: &Supernode, health_view: &HealthView) {
        self.count(supernode, health_view, 1.0);
    }

    pub(super) fn remove(&mut self, supernode: &Supernode, health_view: &HealthView) {
        self.count(supernode, health_view, -1.0);
    }

    fn count(&mut self, supernode: &Supernode, health_view: &HealthView, sign: f64) {
        let share = sign * self.weight(supernode.prefix);
        *self.leading.entry(supernode.leading_slot().owner.node).or_default() += sign * supernode.prefix.share();
        let has_failed =
            |slot: &Slot| health_view.disk(slot.owner).is_none() || health_view.holds_up_writes(slot.owner);
        let needs_a_stand_in = supernode.slots.iter().any(has_failed);
        self.waiting.remove(&supernode.prefix);
        if needs_a_stand_in && sign > 0.0 && self.disks.iter().nth(MAX_MATCHED_DISKS).is_none() {
            let kept = supernode.slots.iter().filter(|slot| !has_failed(slot)).map(|slot| slot.owner.node);
            self.waiting.insert(supernode.prefix, kept.collect());
        }
        for (index, slot) in supernode.slots.iter().enumerate() {
            if needs_a_stand_in && let Some(disk) = self.disks.get_mut(&slot.owner) {
                disk.barred += share;
            }
            if let Some(disk) = self.disks.get_mut(&slot.absent_owner.unwrap_or(slot.owner)) {
                disk.share += share;
            }
            // What superseded owners had has arrived, and counts in the disk's report.
            if !slot.previous_owners.iter().all(|holder| health_view.is_superseded(supernode, index, *holder))
                && let Some(disk) = self.disks.get_mut(&slot.owner)
            {
                disk.borrowed += if slot.absent_owner.is_some() { share } else { 0.0 };
                disk.arriving += sign as i32;
                disk.bytes += sign * health_view.slot_bytes(supernode.prefix) as f64;
                disk.room -= sign * health_view.slot_footprint(supernode.prefix) as f64;
                if health_view.is_parked(supernode, index) {
                    disk.parked += sign * health_view.slot_bytes(supernode.prefix) as f64;
                }
            }
        }
    }

    /// Sets how many slots of a supernode each host and rack may have. Quotas follow capacity, since a strictly even
    /// spread would put a new rack's first node into every supernode.
    fn set_quotas(&mut self, map: &Map) {
        let mut capacities = BTreeMap::<NodeId, f64>::new();
        for (holder, disk) in self.counted() {
            *capacities.entry(holder.node).or_default() += disk.capacity;
        }
        let total = capacities.values().sum::<f64>().max(1.0);
        for level in 0..2 {
            let mut groups = BTreeMap::<&str, Vec<NodeId>>::new();
            for (&node, member) in &map.nodes {
                groups.entry([&member.info.host, &member.info.rack][level]).or_default().push(node);
            }
            let counted = |nodes: &[NodeId]| nodes.iter().filter_map(|node| capacities.get(node)).collect::<Vec<_>>();
            let fair = |nodes: &[NodeId]| counted(nodes).into_iter().sum::<f64>() / total * SLOTS as f64;
            let spare = SLOTS - QUORUM;
            let bearable =
                |nodes: &[NodeId]| (SURVIVAL_SLACK * fair(nodes)).min(counted(nodes).len().min(spare) as f64);
            let survivable = groups.values().map(|nodes| bearable(nodes)).sum::<f64>() >= SLOTS as f64;
            for nodes in groups.values() {
                for &node in nodes {
                    self.places.entry(node).or_default()[level] = self.quotas.len();
                }
                let quota = (fair(nodes) / SPREAD_SLACK).ceil() as usize;
                self.quotas.push(quota.clamp(1, if survivable { spare } else { SLOTS }));
            }
        }
    }

    /// The disks that take part in the balance.
    pub(super) fn counted(&self) -> impl Iterator<Item = (&Holder, &Disk)> {
        self.disks.iter().filter(|(_, disk)| disk.counts)
    }

    pub(super) fn counted_nodes(&self) -> BTreeSet<NodeId> {
        self.counted().map(|(holder, _)| holder.node).collect()
    }

    /// The load that every disk would have in a perfect balance.
    pub(super) fn mean_load(&self) -> f64 {
        let extra: f64 = self.weights.iter().map(|(prefix, weight)| weight - prefix.share()).sum();
        SLOTS as f64 * (1.0 + extra) / self.counted().map(|(_, disk)| disk.capacity).sum::<f64>().max(1.0)
    }

    pub(super) fn leads(&self, node: NodeId) -> f64 {
        self.leading.get(&node).copied().unwrap_or_default()
    }

    /// The constraints that the supernode's other slots put on who may fill slot `index`.
    pub(super) fn vacancy(&self, supernode: &Supernode, index: usize) -> Vacancy {
        let mut vacancy = self.vacancy_if_all_are_mounted(supernode, index);
        if self.shuns_lacking_nodes(supernode, index) {
            vacancy.barred.extend(&self.lacking);
        }
        vacancy
    }

    /// R12: whether three other slots are on nodes that lack a disk. Mounting the missing drives may hide all the disks
    /// that were made in their places, and a term that loses a fourth peer at once can never be ended.
    pub(super) fn shuns_lacking_nodes(&self, supernode: &Supernode, index: usize) -> bool {
        let others = supernode.slots.iter().enumerate().filter(|(other, _)| *other != index);
        others.filter(|(_, slot)| self.lacking.contains(&slot.owner.node)).count() >= SLOTS - QUORUM
    }

    pub(super) fn vacancy_if_all_are_mounted(&self, supernode: &Supernode, index: usize) -> Vacancy {
        let others = || supernode.slots.iter().enumerate().filter(|(other, _)| *other != index).map(|(_, slot)| slot);
        // A forgotten disk holds nothing any more.
        let holders = others().flat_map(|slot| slot.holders()).filter(|holder| self.disks.contains_key(holder));
        let barred = holders.chain(others().map(|slot| slot.owner)).map(|holder| holder.node).collect();
        Vacancy { barred, ..self.vacancy_beside(others().map(|slot| slot.owner.node)) }
    }

    /// R12: like [`Self::vacancy`], but admits the superseded owners of other slots. For a change that is needed, once
    /// no other node is left: they stay in the map for as long as blocks are lost.
    pub(super) fn last_vacancy(&self, supernode: &Supernode, index: usize, health_view: &HealthView) -> Vacancy {
        let mut without = supernode.clone();
        for (at, slot) in without.slots.iter_mut().enumerate() {
            slot.retain_previous_owners(|holder| !health_view.is_superseded(supernode, at, holder));
        }
        self.vacancy(&without, index)
    }

    /// R12: like [`Self::vacancy`], but admits all previous owners of other slots. For when writes need one of them.
    pub(super) fn vacancy_beside_owners(&self, supernode: &Supernode, index: usize) -> Vacancy {
        let mut without = supernode.clone();
        without.slots.iter_mut().for_each(|slot| slot.retain_previous_owners(|_| false));
        self.vacancy(&without, index)
    }

    pub(super) fn vacancy_beside(&self, nodes: impl Iterator<Item = NodeId>) -> Vacancy {
        let barred: BTreeSet<_> = nodes.collect();
        Vacancy { neighbours: barred.iter().filter_map(|node| self.places.get(node).copied()).collect(), barred }
    }

    /// By how many slots the node's host, and its rack, would be over quota if it filled the vacancy.
    pub(super) fn crowding(&self, vacancy: &Vacancy, node: NodeId) -> [usize; 2] {
        let Some(own) = self.places.get(&node) else { return [0; 2] };
        [0, 1].map(|level| {
            let others = vacancy.neighbours.iter().filter(|other| other[level] == own[level]).count();
            (others + 1).saturating_sub(self.quotas[own[level]])
        })
    }

    /// Whether any host or rack has more of the supernode's slots than its quota.
    pub(super) fn is_crowded(&self, supernode: &Supernode) -> bool {
        let places = supernode.slots.iter().filter_map(|slot| self.places.get(&slot.owner.node));
        let mut places: Vec<usize> = places.flatten().copied().collect();
        places.sort_unstable();
        places.chunk_by(usize::eq).any(|same| same.len() > self.quotas[same[0]])
    }

    pub(super) fn is_draining(&self, holder: Holder) -> bool {
        self.disks.get(&holder).is_some_and(|disk| disk.draining)
    }

    pub(super) fn is_drained(&self, node: NodeId) -> bool {
        self.drained.contains(&node)
    }

    /// The disks that `prefix` must leave to the other waiting supernodes, if no disk is to stand in twice.
    fn needed_by_others(&self, prefix: Prefix) -> BTreeSet<Holder> {
        let unused =
            || self.counted().filter(|(_, disk)| disk.works && disk.borrowed <= 0.0).map(|(holder, _)| *holder);
        if !self.waiting.contains_key(&prefix) || self.waiting.len() > unused().count() {
            return BTreeSet::new();
        }
        let choices = |kept: &[NodeId]| {
            let vacancy = self.vacancy_beside(kept.iter().copied());
            let admitted = || unused().filter(|holder| vacancy.admits(holder.node));
            let least = admitted().map(|holder| self.crowding(&vacancy, holder.node)).min();
            admitted().filter(|holder| Some(self.crowding(&vacancy, holder.node)) == least).collect::<Vec<_>>()
        };
        let others = self.waiting.iter().filter(|(other, _)| **other != prefix);
        matching::indispensable(&Vec::from_iter(others.map(|(_, kept)| choices(kept))))
    }

    /// The best disk for a slot of `prefix`: by `rank`, which may rule a disk out, then by spread, then by load.
    ///
    /// Among equals it is a disk that the other supernodes can spare, then the one with the most room if room is short,
    /// and then the one that can help the fewest of them. In a small grid each has only a few to choose from, so the last
    /// would often have to take a disk that stands in already, and all would wait for that one.
    pub(super) fn choose<R: Ord>(
        &self,
        vacancy: &Vacancy,
        prefix: Prefix,
        rank: impl Fn(Holder, &Disk) -> Option<R>,
    ) -> Option<Holder> {
        self.choose_among(self.disks.iter(), vacancy, prefix, rank)
    }

    pub(super) fn choose_among<'a, R: Ord>(
        &self,
        candidates: impl Iterator<Item = (&'a Holder, &'a Disk)>,
        vacancy: &Vacancy,
        prefix: Prefix,
        rank: impl Fn(Holder, &Disk) -> Option<R>,
    ) -> Option<Holder> {
        let (weight, needed, mut best) = (self.weight(prefix), self.needed_by_others(prefix), None);
        for (&holder, disk) in candidates {
            let Some(rank) = rank(holder, disk) else { continue };
            let load = sort_key(disk.load_with(disk.borrowed + weight));
            let preference = (needed.contains(&holder), sort_key(disk.tightness()), Reverse(sort_key(disk.barred)));
            let mut key = (rank, [0; 2], load, preference, tiebreak(prefix, holder), holder);
            let is_best = |key: &_| best.as_ref().is_none_or(|best| key < best);
            // The placement checks are costly, so they are made only for a disk that would be the best if uncrowded.
            if is_best(&key) && vacancy.admits(holder.node) {
                key.1 = self.crowding(vacancy, holder.node);
                if is_best(&key) {
                    best = Some(key);
                }
            }
        }
        best.map(|(.., holder)| holder)
    }
}

pub(super) struct Vacancy {
    barred: BTreeSet<NodeId>,
    neighbours: Vec<[usize; 2]>,
}

impl Vacancy {
    /// R12: a node that holds another slot, or may still have its fragments, cannot have this one.
    pub fn admits(&self, node: NodeId) -> bool {
        !self.barred.contains(&node)
    }
}

/// A sort key for a load. Loads are never negative, so their bits sort in the same order.
pub(super) fn sort_key(load: f64) -> u64 {
    load.abs().to_bits()
}

/// Breaks ties differently for each supernode, so that a node has many partners to share its repair.
pub(super) fn tiebreak(prefix: Prefix, holder: Holder) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&holder.disk.0.to_le_bytes(), prefix.into())
}
