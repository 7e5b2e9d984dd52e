//! Each disk's load and room.
//!
//! Load is measured in shares of the address space, not in bytes. Hashing makes the two proportional, and shares do not
//! change when a slot is half copied or a node is silent. The exception is a [narrow](is_narrow) supernode, which
//! counts for the share that its bytes would take elsewhere.

use std::collections::{BTreeMap, BTreeSet};

use super::{HealthView, NEARLY_FULL, places::Places};
use crate::{
    SLOTS,
    id_map::IdMap,
    map::{Holder, Map, Membership, NodeId, Slot, Supernode},
    prefix::Prefix,
};

/// A disk is too heavy beyond this multiple of the mean load.
pub(super) const HEAVY: f64 = 1.05;
/// All narrow supernodes together count for at most this many address spaces. The others take most new writes, so they
/// must stay spread out even while they are empty.
const MAX_NARROW_WEIGHT: f64 = 4.0;
/// No disk is given a slot that takes it beyond this fraction of what it holds when full. A full disk loses a slot,
/// so without the gap they would go back and forth.
pub(crate) const FULL_ENOUGH: f64 = 0.95;
/// Stand-ins are matched exactly in grids of up to this many disks. In larger ones a supernode has many to choose from.
const MAX_MATCHED_DISKS: usize = 2 * SLOTS;

pub struct Layout {
    /// In the order of their ids.
    pub(super) disks: IdMap<Holder, Disk>,
    /// The load that every disk would have in a perfect balance.
    pub(super) mean_load: f64,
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
    pub(super) places: Places,
    /// The narrow supernodes that hold more than their shares, each with the share that it counts for.
    weights: BTreeMap<Prefix, f64>,
    /// In a small grid, the supernodes that are about to need a stand-in, each with the nodes that it keeps.
    pub(super) waiting: BTreeMap<Prefix, Vec<NodeId>>,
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
    /// The part of `bytes` that is being copied to other disks.
    pub leaving: f64,
    /// The room for the logs of slots that the disk has just been given, which its report may not show yet.
    pub joining: f64,
    /// See [`HealthView::lacks_room`].
    pub is_full: bool,
    /// How many slots have left the disk, and are still being copied from it.
    pub departing: i32,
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

    /// The fraction of what the disk holds when full that it would have with a slot of this footprint.
    pub fn fullness_with(&self, footprint: u64) -> f64 {
        (self.bytes + footprint as f64) / (self.bytes + self.room).max(1.0)
    }

    /// How near to full the disk is about to be. All that are not [`NEARLY_FULL`] count alike.
    pub fn tightness(&self) -> f64 {
        self.fullness_with(0).max(NEARLY_FULL)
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
            mean_load: 0.0,
            is_rebalancing: is_rebalancing(map, health_view),
            drained: drained_nodes(map),
            lacking: health_view.missing.iter().map(|holder| holder.node).collect(),
            rebuilding: rebuilding_nodes(map, health_view),
            leading: BTreeMap::new(),
            places: Places::default(),
            weights: weigh_the_narrow(map, health_view),
            waiting: BTreeMap::new(),
        };
        for (&node, member) in &map.nodes {
            for (&disk, &capacity) in &member.disks {
                let holder = Holder { node, disk };
                let bytes = health_view.disk(holder).map_or(0.0, |disk| disk.used_bytes as f64);
                let room = health_view.disk(holder).map_or(capacity, |disk| disk.limit_bytes) as f64 - bytes;
                let (capacity, draining) = (capacity.max(1) as f64, member.membership != Membership::Active);
                let is_full = health_view.lacks_room(holder);
                layout.disks.insert(holder, Disk { capacity, bytes, room, is_full, draining, ..Disk::default() });
            }
        }
        for supernode in map.supernodes.values() {
            layout.add(supernode, health_view);
        }
        for (&holder, disk) in &mut layout.disks {
            let expected = disk.share > 0.0 && !health_view.is_gone(map, holder);
            disk.counts = !disk.draining && (health_view.disk(holder).is_some() || expected);
            disk.works = health_view.disk(holder).is_some() && !health_view.holds_up_writes(holder);
        }
        let mut capacities = BTreeMap::<NodeId, f64>::new();
        for (holder, disk) in layout.counted() {
            *capacities.entry(holder.node).or_default() += disk.capacity;
        }
        let extra: f64 = layout.weights.iter().map(|(prefix, weight)| weight - prefix.share()).sum();
        layout.mean_load = SLOTS as f64 * (1.0 + extra) / capacities.values().sum::<f64>().max(1.0);
        layout.places = Places::new(map, &capacities, health_view.slot_bytes_of_all, health_view.uses_parity_four);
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
            if let Some(disk) = self.disks.get_mut(&slot.home()) {
                disk.share += share;
            }
            // What superseded owners had has arrived, and counts in the disk's report.
            if slot.previous_owners.iter().all(|holder| health_view.is_superseded(supernode, index, *holder)) {
                continue;
            }
            let (bytes, footprint) = health_view.to_be_copied(supernode, index);
            if let Some(disk) = self.disks.get_mut(&slot.owner) {
                disk.borrowed += if slot.absent_owner.is_some() { share } else { 0.0 };
                let survey = health_view.survey(supernode).filter(|it| !it.unjoined.contains(&(index as u8)));
                disk.joining += survey.map_or(sign * health_view.slot_headroom(supernode.prefix) as f64, |_| 0.0);
                disk.bytes += sign * bytes as f64;
                disk.room -= sign * footprint as f64;
            }
            let source = slot.previous_owners.first().filter(|_| slot.absent_owner.is_none());
            if let Some(disk) = source.and_then(|oldest| self.disks.get_mut(oldest)) {
                disk.leaving += sign * bytes as f64;
                disk.departing += sign as i32;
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

    /// Whether the disk, with a slot of this share and footprint, would be on its way to filling before the others do. Its
    /// room then weighs more than an even spread.
    pub(super) fn is_strained(&self, disk: &Disk, share: f64, footprint: u64) -> bool {
        disk.load_with(share) > HEAVY * self.mean_load
            && disk.bytes - disk.leaving + footprint as f64 > NEARLY_FULL * (disk.bytes + disk.room)
    }

    pub(super) fn leads(&self, node: NodeId) -> f64 {
        self.leading.get(&node).copied().unwrap_or_default()
    }

    pub(super) fn is_draining(&self, holder: Holder) -> bool {
        self.disks.get(&holder).is_some_and(|disk| disk.draining)
    }

    pub(super) fn is_drained(&self, node: NodeId) -> bool {
        self.drained.contains(&node)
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
