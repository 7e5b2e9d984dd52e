//! Who makes up a supernode's next term: stand-ins, hand-backs, moves and leaders.

use super::{
    HealthView, Layout,
    layout::{Disk, order, shuffle},
};
use crate::{
    QUORUM, SLOTS,
    map::{GENERATION, Holder, Map, Position, Slot, Supernode, Term},
    prefix::Prefix,
    report::DiskReport,
};

/// A full disk is relieved only by one that stays below this. In a grid that fills evenly, none does.
pub(crate) const ROOMY: f64 = 0.75;

/// R8: a term keeps so many of the peers before it that any 9 of its own and any 9 of those have one in common.
const MAX_REPLACED: usize = 2 * QUORUM - SLOTS - 1;

/// Why a term is to end, beyond what the health view shows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cause {
    /// Slots whose owners are up, but keep the leader waiting.
    pub slow: Vec<u8>,
    /// Those of them that cannot be reached at all.
    pub unreached: Vec<u8>,
    /// The leader itself may be at fault.
    pub depose: bool,
    /// Granted only if nothing has gone wrong in the meantime.
    pub planned_change: Option<PlannedChange>,
}

/// A change that nothing forces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PlannedChange {
    Split,
    Move(Vec<(u8, Holder)>),
    Lead(u8),
}

/// The slots and leader that a new term would have. Its number and start are left as they are.
pub fn successor(
    map: &Map,
    health_view: &HealthView,
    layout: &Layout,
    supernode: &Supernode,
    cause: &Cause,
) -> Supernode {
    let mut draft = Draft { map, health_view, layout, cause, next: supernode.clone() };
    // Dead owners have the first pick of the spare nodes.
    for change in [Draft::hand_back, Draft::replace_if_down, Draft::replace_if_slow_or_full] {
        for index in 0..SLOTS {
            if draft.may_replace(supernode, index) {
                change(&mut draft, index);
            }
        }
    }
    if draft.next == *supernode && health_view.all_serve(&supernode.slots) {
        draft.grant_planned_change();
    }
    let displaced: [bool; SLOTS] = std::array::from_fn(|index| draft.is_displaced(index));
    for (slot, is_displaced) in draft.next.slots.iter_mut().zip(displaced) {
        slot.mount = health_view.mount(slot.owner).filter(|_| !is_displaced);
    }
    draft.choose_leader(supernode);
    draft.next
}

/// R5: replaces a term that ends at `end` by its successor, or by the two of a split, unless the map has moved on.
pub fn end_term(
    map: &mut Map,
    health_view: &HealthView,
    layout: &mut Layout,
    (prefix, term): (Prefix, Term),
    end: Position,
    cause: &Cause,
) {
    let is_that_term = |supernode: &&Supernode| supernode.term == term && supernode.predecessor.is_none();
    let Some(ended) = map.supernodes.get(&prefix).filter(is_that_term) else { return };
    let term = term.next().max(Term(map.version - map.version % GENERATION));
    let next = Supernode { term, start: end, ..successor(map, health_view, layout, ended, cause) };
    layout.remove(ended, health_view);
    layout.add(&next, health_view);
    let splits = cause.planned_change == Some(PlannedChange::Split) && next.slots == ended.slots;
    map.supernodes.insert(prefix, next);
    if splits {
        split(map, prefix);
    }
}

/// All that a split is to the map: two children take their parent's place, with its term, start, leader and slots.
pub(super) fn split(map: &mut Map, parent: Prefix) {
    if let Some(children) = parent.children()
        && let Some(parent) = map.supernodes.remove(&parent)
    {
        map.supernodes.extend(children.map(|prefix| (prefix, Supernode { prefix, ..parent.clone() })));
    }
}

/// Stops waiting for homes that are gone or `overdue`, and drops previous owners that are no longer needed.
///
/// Neither takes a new term, and neither deletes anything: that takes a leader's release (R11).
pub fn drop_previous_owners(
    map: &mut Map,
    health_view: &HealthView,
    layout: &Layout,
    overdue: impl Fn(Prefix, Holder) -> bool,
) {
    let mut changed = Vec::new();
    for supernode in map.supernodes.values() {
        let survey = health_view.survey(supernode);
        for (index, slot) in supernode.slots.iter().enumerate().filter(|(_, slot)| !slot.previous_owners.is_empty()) {
            let mut next = slot.clone();
            next.home = slot.home.filter(|&home| {
                let hopeless = health_view.is_gone(map, home) && new_disk_for(home, health_view, layout).is_none();
                !hopeless && !overdue(supernode.prefix, home)
            });
            if let Some(survey) = survey {
                let caught_up = survey.caught_up[index] && health_view.serves(slot);
                let whole = caught_up && survey.lost_blocks == 0 && !survey.mending;
                // Until the survey tells either way, a forgotten previous owner is what marks its slot as behind (R10).
                // It also counts among the holders that are away, without which a block might pass for never written
                // (R6).
                let told = (caught_up || survey.lost_blocks > 0) && !survey.undecided;
                let needless = |previous_owner: Holder| whole || (told && map.is_forgotten(previous_owner));
                next.previous_owners
                    .retain(|&previous_owner| Some(previous_owner) == next.home || !needless(previous_owner));
            }
            changed.extend((next != *slot).then_some((supernode.prefix, index, next)));
        }
    }
    for (prefix, index, slot) in changed {
        _ = map.supernodes.entry(prefix).and_modify(|supernode| supernode.slots[index] = slot);
    }
}

/// R20: disks that have turned up with fragments of damaged blocks become previous owners again, so that reads and
/// repairs use them. This comes after [`drop_previous_owners`], so they stay for as long as their leader asks for them.
pub fn reinstate_previous_owners(map: &mut Map, health_view: &HealthView) {
    let mut strays = Vec::new();
    for supernode in map.supernodes.values() {
        strays.extend(health_view.survey(supernode).iter().flat_map(|it| &it.strays).map(|it| (supernode.prefix, *it)));
    }
    for (prefix, (index, holder)) in strays {
        let slot = map.supernodes.get_mut(&prefix).and_then(|supernode| supernode.slots.get_mut(usize::from(index)));
        if let Some(slot) = slot.filter(|slot| !slot.names(holder.disk)) {
            slot.previous_owners.insert(0, holder);
        }
    }
}

/// The disk that has taken the place of a lost one in the same node, known by having less than its share.
fn new_disk_for(lost: Holder, health_view: &HealthView, layout: &Layout) -> Option<Holder> {
    let mean = layout.mean_load();
    let siblings = layout.disks.iter().filter(|(holder, _)| holder.node == lost.node);
    let light = siblings.filter(|(holder, disk)| {
        disk.counts && disk.load_with(0.0) < mean && health_view.disk(**holder).is_some_and(|disk| !disk.full)
    });
    light.min_by_key(|(_, disk)| order(disk.load_with(0.0))).map(|(holder, _)| *holder)
}

/// Makes `to` the owner, and the owner the newest previous owner.
pub(super) fn pass(slot: &mut Slot, to: Holder) {
    slot.previous_owners.retain(|previous_owner| *previous_owner != to);
    slot.previous_owners.push(slot.owner);
    slot.owner = to;
    slot.home = slot.home.filter(|home| *home != to);
}

struct Draft<'a> {
    map: &'a Map,
    health_view: &'a HealthView,
    layout: &'a Layout,
    cause: &'a Cause,
    next: Supernode,
}

impl Draft<'_> {
    /// Owners that have been given up are in no quorum, and do not count. What must wait is left to the term after.
    fn may_replace(&self, ended: &Supernode, index: usize) -> bool {
        let counts = |at: &usize| !self.map.is_forgotten(ended.slots[*at].owner);
        let is_replaced = |at: &usize| *at == index || ended.slots[*at].owner != self.next.slots[*at].owner;
        (0..SLOTS).filter(is_replaced).filter(counts).count() <= MAX_REPLACED
    }

    fn is_sound(&self, holder: Holder) -> bool {
        self.usable(holder).is_some_and(|disk| !disk.full) && !self.health_view.on_probation.contains(&holder)
    }

    /// A draining node that holds nothing is given nothing: its operator may have been told that it can go.
    fn usable(&self, holder: Holder) -> Option<&DiskReport> {
        let draining = self.layout.is_draining(holder);
        let mut holders = self.map.slots().flat_map(Slot::holders);
        self.health_view.disk(holder).filter(|_| !draining || holders.any(|other| other.node == holder.node))
    }

    fn is_slow(&self, index: usize) -> bool {
        let current = self.map.supernodes.get(&self.next.prefix).map(|current| current.slots[index].owner);
        self.cause.slow.contains(&(index as u8)) && current == Some(self.next.slots[index].owner)
    }

    /// R12: disks that were moved can leave one node with two slots. One of them serves, and the other is displaced.
    fn is_displaced(&self, index: usize) -> bool {
        let (slots, node) = (&self.next.slots, self.next.slots[index].owner.node);
        let working =
            (0..SLOTS).filter(|&it| slots[it].owner.node == node && self.health_view.disk(slots[it].owner).is_some());
        working.min_by_key(|&it| !self.health_view.serves(&slots[it])).is_some_and(|keeper| keeper != index)
    }

    fn hand_back(&mut self, index: usize) {
        let Some(home) = self.next.slots[index].home else { return };
        let gone = self.health_view.is_gone(self.map, home);
        // A new leader has not looked yet, and the home may be cut off from all but the coordinator.
        let unreached = self.health_view.survey(&self.next).is_none_or(|s| s.unreached_homes.contains(&(index as u8)));
        if unreached && !gone && self.health_view.serves(&self.next.slots[index]) && !self.is_slow(index) {
            return;
        }
        let to = if gone { new_disk_for(home, self.health_view, self.layout) } else { Some(home) };
        let Some(to) = to.filter(|to| self.is_sound(*to)) else { return };
        if to == self.next.slots[index].owner {
            self.next.slots[index].home = None;
        } else if self.layout.vacancy(&self.next, index).admits(to.node) {
            pass(&mut self.next.slots[index], to);
            self.next.slots[index].home = None;
        }
    }

    fn replace_if_down(&mut self, index: usize) {
        let slot = &self.next.slots[index];
        if self.health_view.disk(slot.owner).is_some() && !self.is_displaced(index) {
            return;
        }
        let gone = self.health_view.is_gone(self.map, slot.owner) || self.is_displaced(index);
        let heir = gone.then(|| new_disk_for(slot.owner, self.health_view, self.layout)).flatten();
        let bytes = self.health_view.slot_bytes(self.next.prefix);
        // Any live disk is better than none: even a full one lets the supernode delete and collect.
        let rank = |holder: Holder, disk: &Disk| {
            let full = self.usable(holder)?.full;
            let doubtful = self.health_view.on_probation.contains(&holder) && Some(holder) != heir;
            let stranger = Some(holder) != heir && !slot.previous_owners.contains(&holder);
            Some((full, doubtful, disk.draining, stranger, disk.fullness_with(bytes) > 1.0))
        };
        let choose = |others: &Supernode| self.layout.choose(&self.layout.vacancy(others, index), others.prefix, rank);
        if let Some(to) = choose(&self.next).or_else(|| choose(&self.without_lingering_previous_owners(slot.owner)?)) {
            self.stand_in(index, to, !gone);
        }
    }

    /// A previous owner stays, though its owner has caught up, until the damaged blocks have been looked at. That takes
    /// 12 peers, so if it is the only spare node it must be allowed to be the twelfth.
    ///
    /// After a real loss no owner can catch up until the blocks are healed, which takes 12 peers too.
    fn without_lingering_previous_owners(&self, down: Holder) -> Option<Supernode> {
        let ended = self.map.supernodes.get(&self.next.prefix)?;
        let survey = self.health_view.survey(ended).filter(|survey| survey.mending || survey.lost_blocks > 0)?;
        let (mut next, given_up) = (self.next.clone(), survey.lost_blocks > 0 && self.map.is_forgotten(down));
        for ((slot, before), caught_up) in next.slots.iter_mut().zip(&ended.slots).zip(survey.caught_up) {
            if (caught_up || given_up) && slot.owner == before.owner && self.health_view.serves(before) {
                slot.previous_owners.clear();
            }
        }
        Some(next)
    }

    fn replace_if_slow_or_full(&mut self, index: usize) {
        let slot = &self.next.slots[index];
        let Some(report) = self.health_view.disk(slot.owner) else { return };
        let slow = self.is_slow(index);
        if !slow && !report.full {
            return;
        }
        // Stand-ins cannot relieve so many, and would stop the balancer, which is about to.
        let tight = |disk: &&DiskReport| disk.used_bytes as f64 >= ROOMY * disk.capacity_bytes as f64;
        let owners = self.next.slots.iter().filter_map(|slot| self.health_view.disk(slot.owner));
        if !slow && owners.filter(tight).count() > SLOTS - QUORUM && self.is_rebalancing() {
            return;
        }
        let behind = self.next.slots.iter().filter(|slot| self.health_view.is_behind(slot)).count();
        // One that cannot be reached adds nothing to the margin, and would stop all writes for as long as that lasts.
        let is_unreached = slow && self.cause.unreached.contains(&(index as u8));
        if behind >= SLOTS - QUORUM && !self.health_view.is_behind(slot) && !is_unreached {
            return;
        }
        let bytes = self.health_view.slot_bytes(self.next.prefix);
        let rank = |holder: Holder, disk: &Disk| {
            // What makes a disk slow may be its node's network.
            let helps = if slow { holder.node != slot.owner.node } else { disk.fullness_with(bytes) < ROOMY };
            (helps && self.is_sound(holder)).then_some((disk.draining, !slot.previous_owners.contains(&holder)))
        };
        if let Some(to) = self.layout.choose(&self.layout.vacancy(&self.next, index), self.next.prefix, rank) {
            self.stand_in(index, to, true);
        }
    }

    /// Whether any split or move is under way.
    fn is_rebalancing(&self) -> bool {
        self.map.supernodes.values().any(|supernode| {
            self.health_view.contents(supernode).is_some_and(|contents| contents.inherited_bytes > 0)
                || supernode.predecessor.is_some()
                || supernode.slots.iter().any(|slot| slot.home.is_none() && !slot.previous_owners.is_empty())
        })
    }

    fn stand_in(&mut self, index: usize, to: Holder, expected_back: bool) {
        let slot = &mut self.next.slots[index];
        slot.home = slot.home.or(expected_back.then_some(slot.owner));
        pass(slot, to);
    }

    fn grant_planned_change(&mut self) {
        match &self.cause.planned_change {
            Some(PlannedChange::Move(moves)) => {
                for &(index, to) in moves {
                    let index = usize::from(index);
                    if self.is_sound(to) && self.layout.vacancy(&self.next, index).admits(to.node) {
                        pass(&mut self.next.slots[index], to);
                    }
                }
            }
            Some(PlannedChange::Lead(index)) => self.next.leader = *index,
            Some(PlannedChange::Split) | None => {}
        }
    }

    /// A leader that stays keeps its state, so it stays unless it must go.
    fn choose_leader(&mut self, ended: &Supernode) {
        let leader = usize::from(self.next.leader);
        let slot = &self.next.slots[leader];
        if slot.mount.is_some() && slot.owner == ended.slots[leader].owner && !self.cause.depose {
            return;
        }
        let candidates = self.next.slots.iter().enumerate().filter(|(_, slot)| slot.mount.is_some());
        let best = candidates.min_by_key(|(index, slot)| {
            let doubtful = self.health_view.on_probation.contains(&slot.owner);
            let leaving = self.layout.is_draining(slot.owner);
            let unfit = (
                *index == leader,
                self.health_view.beside_partial_partitions.contains(&slot.owner.node),
                self.is_slow(*index),
                !slot.previous_owners.is_empty(),
                doubtful,
                leaving,
            );
            (unfit, order(self.layout.leads(slot.owner.node)), shuffle(self.next.prefix, slot.owner))
        });
        self.next.leader = best.map_or(self.next.leader, |(index, _)| index as u8);
    }
}
