//! Rebalancing: plans the splits, slot moves and changes of leader that would even out the grid's load.
//!
//! A slot moves only off a draining node, to a less crowded host or rack, or to a disk that ends up lighter than the
//! old disk was, or has the room that the old one lacks. Each move is a strict improvement, so plans converge and never undo one another.

mod relief;

use std::{
    cell::OnceCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use gridvault_api::Obstacle;

use super::{
    HealthView, Layout, NEARLY_FULL, PlannedChange,
    layout::{Disk, HEAVY, is_narrow, sort_key, tiebreak},
    splits,
    succession::move_slot,
    vacancy::{Fit, Remnant},
};
use crate::{
    SLOTS,
    map::{Holder, Map, Slot, Supernode},
    prefix::Prefix,
    report::{DiskReport, Survey},
};

/// Between this multiple of the mean load and [`HEAVY`], a disk is left alone.
const LIGHT: f64 = 0.90;
/// If moves cannot bring a disk below this multiple of the mean load, its widest supernode is split.
const TOO_HEAVY: f64 = 1.095;
/// A move must gain this fraction of its slot's weight. Weights that are measured are not exact, and a slot would
/// otherwise go back and forth between two disks that differ by just that slot.
const LEAST_GAIN: f64 = 1.0 / 16.0;
/// A node may lead up to this multiple of the mean share of the address space.
const LEADS_TOO_MUCH: f64 = 1.2;
/// A supernode also splits at about this much metadata, since one node loads its index and roots, and each move copies
/// all of it. A terabyte of ordinary blocks, of 32 KiB when compressed, has 3 GB.
const SPLIT_AT_METADATA_BYTES: u64 = 4 << 30;
/// The most slots of one supernode that move at once. This leaves enough redundancy to replace a slow peer.
const MOVING_PER_SUPERNODE: usize = 2;
/// The most slots that move onto one disk at once. Few, so that the plan can still change when more nodes arrive, and
/// since a slot frees its old disk only once all of it has moved.
const MOVING_PER_DISK: usize = 4;
/// So many more may come along in terms that end for another move anyway.
const COMING_ALONG: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    pub splits: BTreeSet<Prefix>,
    /// The most needed first.
    pub moves: Vec<Move>,
    /// How many of the last moves must wait, because they level loads that are not all known.
    unsure_moves: usize,
    pub leaders: BTreeMap<Prefix, u8>,
    /// How many slots stay on draining nodes because no disk has room for them, nor is about to get any by a move.
    pub stranded_slots: usize,
    /// Some host or rack has so many slots of a supernode that the grid could not lose it, though its members allow that.
    pub is_overcrowded: bool,
    /// What keeps the plan from undoing that, or from finding a home for a slot that has no room at its own.
    pub obstacle: Option<Obstacle>,
    /// The slots that move because they cannot be rebuilt where they are, and so do not wait until they are whole.
    stuck: BTreeSet<(Prefix, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub prefix: Prefix,
    pub slot: u8,
    pub from: Holder,
    pub to: Holder,
}

/// Plans all remaining rebalancing. A node that is briefly down changes nothing: its slots still count as its own.
pub fn plan(map: &Map, health_view: &HealthView) -> Plan {
    plan_with(map, health_view, true)
}

/// Without the relief of full disks, which no map can show to be over.
pub(super) fn plan_by_shares(map: &Map, health_view: &HealthView) -> Plan {
    plan_with(map, health_view, false)
}

fn plan_with(map: &Map, health_view: &HealthView, relieves: bool) -> Plan {
    let mut planner = plan_what_must_move(map, health_view);
    let needed = planner.plan.moves.len();
    planner.level();
    fullest_first(&mut planner.plan.moves[needed..], health_view);
    if planner.plan.moves.len() == needed {
        planner.plan.stranded_slots = planner.stranded_slots();
    }
    // A narrow supernode seems light until its leader reports. Moves that were made meanwhile would be undone later.
    if map.supernodes.values().any(|it| is_narrow(map, it.prefix) && health_view.contents(it).is_none()) {
        planner.plan.unsure_moves = planner.plan.moves.len() - needed;
    }
    planner.note_overcrowding(map);
    if relieves {
        planner.relieve_full_disks(map);
    }
    planner.split_the_large(map);
    planner.split_for_more_slots(map);
    planner.split_the_coarse(map);
    planner.split_for_full_disks(map);
    planner.plan.splits.retain(|prefix| prefix.children().is_some());
    if planner.plan.moves.is_empty() {
        planner.spread_leaders();
    }
    planner.plan
}

/// How many slots of draining nodes no other disk has room for.
pub(super) fn stranded_slots(map: &Map, health_view: &HealthView) -> usize {
    plan_what_must_move(map, health_view).stranded_slots()
}

fn plan_what_must_move<'a>(map: &Map, health_view: &'a HealthView) -> Planner<'a> {
    let mut planner = Planner {
        health_view,
        layout: Layout::new(map, health_view),
        supernodes: map.supernodes.clone(),
        movable: BTreeMap::new(),
        moves_in: BTreeMap::new(),
        plan: Plan::default(),
    };
    // A plan that counted on a move that cannot begin would shuffle the others for ever.
    let may_move = |it: &&Supernode| !has_lost_blocks(it, health_view) || is_whole(map, it, health_view);
    let supernodes = Vec::from_iter(map.supernodes.values().filter(may_move));
    for supernode in &supernodes {
        for (index, slot) in supernode.slots.iter().enumerate() {
            if is_movable(slot, health_view) {
                planner.movable.entry(slot.owner).or_default().push((supernode.prefix, index));
            }
        }
    }
    supernodes.iter().for_each(|supernode| planner.move_stuck_slots(supernode));
    supernodes.into_iter().for_each(|supernode| planner.drain_and_spread(supernode));
    planner
}

/// Only some moves begin at once, and backups go on filling the other disks meanwhile.
fn fullest_first(moves: &mut [Move], health_view: &HealthView) {
    let mut given = BTreeMap::<Holder, u64>::new();
    let tightness = |step: &Move| {
        let given = given.entry(step.from).or_default();
        let before = std::mem::replace(given, given.saturating_add(health_view.slot_footprint(step.prefix)));
        let left = |disk: &DiskReport| disk.used_bytes.saturating_sub(before) as f64 / disk.limit_bytes.max(1) as f64;
        Reverse(sort_key(health_view.disk(step.from).map_or(0.0, left).max(NEARLY_FULL)))
    };
    moves.sort_by_cached_key(tightness);
}

fn has_lost_blocks(supernode: &Supernode, health_view: &HealthView) -> bool {
    health_view.survey(supernode).is_some_and(|survey| survey.lost_blocks > 0)
}

impl Plan {
    pub fn is_empty(&self) -> bool {
        self.splits.is_empty() && self.moves.is_empty() && self.leaders.is_empty()
    }

    /// The part of the plan that can begin now.
    pub fn planned_changes(&self, map: &Map, health_view: &HealthView) -> BTreeMap<Prefix, PlannedChange> {
        let whole =
            |prefix: &Prefix| map.supernodes.get(prefix).filter(|supernode| is_whole(map, supernode, health_view));
        let may_lead = |holder: Holder| health_view.is_trusted(holder) && !health_view.has_broken_link(holder.node);
        let mut planned_changes = BTreeMap::new();
        // Writes wait while both children copy the log, and a split cuts short the checkpoint that would trim it.
        let is_trimmed = |it: &&Supernode| health_view.survey(it).is_some_and(|survey| !survey.awaits_checkpoint);
        let splits = self.splits.iter().filter_map(whole).filter(is_trimmed);
        let splits = splits::with_room(map, health_view, splits, &self.moves);
        planned_changes.extend(splits.into_iter().map(|prefix| (prefix, PlannedChange::Split)));
        for (prefix, &slot) in &self.leaders {
            if whole(prefix).is_some_and(|supernode| may_lead(supernode.slots[usize::from(slot)].owner)) {
                planned_changes.entry(*prefix).or_insert(PlannedChange::Lead(slot));
            }
        }
        let mut arriving = BTreeMap::<Holder, usize>::new();
        for supernode in map.supernodes.values() {
            let is_at_home = |index: &usize| supernode.slots[*index].absent_owner.is_none();
            for index in (0..SLOTS).filter(is_at_home).filter(|index| health_view.is_moving(supernode, *index)) {
                *arriving.entry(supernode.slots[index].owner).or_default() += 1;
            }
        }
        let mut moves = BTreeMap::<Prefix, Vec<(u8, Holder)>>::new();
        let sure_moves = self.moves.iter().take(self.moves.len().saturating_sub(self.unsure_moves));
        for step in sure_moves.filter(|step| !planned_changes.contains_key(&step.prefix)) {
            if self.stuck.contains(&(step.prefix, step.slot)) {
                moves.entry(step.prefix).or_insert_with(|| vec![(step.slot, step.to)]);
                continue;
            }
            let Some(supernode) = whole(&step.prefix) else { continue };
            // A slot that moved with inherited containers would take its sibling's fragments along.
            let is_rewritten = health_view
                .contents(supernode)
                .is_some_and(|it| it.inherited_bytes == 0 || !health_view.is_splitting(supernode));
            let is_moving = |index: &usize| {
                supernode.slots[*index].absent_owner.is_none() && health_view.is_moving(supernode, *index)
            };
            let moving = (0..SLOTS).filter(is_moving).count() + moves.get(&step.prefix).map_or(0, Vec::len);
            let arriving = arriving.entry(step.to).or_default();
            let most = MOVING_PER_DISK + if moves.contains_key(&step.prefix) { COMING_ALONG } else { 0 };
            if is_rewritten && !is_moving(&step.slot.into()) && moving < MOVING_PER_SUPERNODE && *arriving < most {
                *arriving += 1;
                moves.entry(step.prefix).or_default().push((step.slot, step.to));
            }
        }
        planned_changes.extend(moves.into_iter().map(|(prefix, moves)| (prefix, PlannedChange::Move(moves))));
        planned_changes
    }
}

/// Whether every block that is not lost has its 12 fragments and nothing else is wrong, so that an optional change risks
/// nothing.
fn is_whole(map: &Map, supernode: &Supernode, health_view: &HealthView) -> bool {
    let survey = health_view.survey(supernode);
    let is_repaired = |survey: &Survey| {
        if survey.lost_blocks == 0 {
            return health_view.fragments(supernode, survey) == SLOTS;
        }
        let needed = health_view.fragments_needed(supernode);
        let mut in_reach = survey.spreads.iter().filter(|spread| spread.iter().flatten().count() >= needed);
        // Disks that have been given up will never settle whether a last batch was acknowledged.
        let awaits_a_verdict = survey.undecided && survey.unheard.iter().any(|(_, holder)| !map.is_forgotten(*holder));
        (survey.endangered_blocks == 0 && !awaits_a_verdict && survey.unjoined.is_empty())
            && survey.unheard.iter().all(|(_, holder)| health_view.disk(*holder).is_none())
            && in_reach.all(|spread| health_view.holding(spread).count() == SLOTS)
    };
    let is_at_rest =
        |at: usize| supernode.slots[at].absent_owner.is_none() || health_view.lacks_only_room(&supernode.slots[at]);
    health_view.is_open(supernode)
        && health_view.all_serve(&supernode.slots)
        && (0..SLOTS).all(is_at_rest)
        && survey.is_some_and(|survey| !survey.check_pending && is_repaired(survey))
}

fn is_movable(slot: &Slot, health_view: &HealthView) -> bool {
    slot.absent_owner.is_none() && health_view.disk(slot.owner).is_some()
}

fn behind(supernode: &Supernode) -> usize {
    supernode.slots.iter().filter(|slot| !slot.previous_owners.is_empty()).count()
}

/// The size at which a supernode splits: `split_at_bytes` with a jitter of 25% either way. Without the jitter,
/// supernodes of equal width would all split in the same night.
fn threshold(prefix: Prefix, split_at_bytes: u64) -> f64 {
    let spin = xxhash_rust::xxh3::xxh3_64(&u64::from(prefix).to_le_bytes()) as f64 / u64::MAX as f64;
    split_at_bytes as f64 * (0.75 + spin / 2.0)
}

struct Planner<'a> {
    health_view: &'a HealthView,
    /// Like `supernodes`, this is as the plan so far would leave it.
    layout: Layout,
    supernodes: imbl::OrdMap<Prefix, Supernode>,
    /// The slots that each disk could give away. None is moved twice.
    movable: BTreeMap<Holder, Vec<(Prefix, usize)>>,
    /// How many moves the plan has for each supernode. Those that share a term make its writes wait only once.
    moves_in: BTreeMap<Prefix, usize>,
    plan: Plan,
}

impl Planner<'_> {
    fn can_take(&self, holder: Holder, disk: &Disk, prefix: Prefix) -> bool {
        disk.counts
            && self.health_view.is_trusted(holder)
            && !disk.is_full
            && disk.has_room_for(self.health_view.slot_footprint(prefix))
    }

    /// Counts the slots that the plan leaves on draining nodes for lack of room, and not for a reason that passes.
    fn stranded_slots(&self) -> usize {
        let is_stranded = |supernode: &Supernode, index: usize| {
            let vacancy = self.layout.vacancy(supernode, index, self.health_view).with_remnants(Remnant::Needed);
            let others = self.layout.counted().filter(|(holder, _)| holder.node != supernode.slots[index].owner.node);
            let mut disks = others.filter(|(holder, _)| vacancy.admit(holder.node).is_some()).peekable();
            let footprint = self.health_view.slot_footprint(supernode.prefix);
            disks.peek().is_some() && disks.all(|(_, disk)| !disk.has_room_for(footprint))
        };
        let slots = self.supernodes.values().flat_map(|it| (0..SLOTS).map(move |index| (it, index)));
        slots.filter(|&(it, index)| self.layout.is_draining(it.slots[index].owner) && is_stranded(it, index)).count()
    }

    fn note_overcrowding(&mut self, map: &Map) {
        let places = &self.layout.places;
        let excess = |it: &Supernode, limits| places.excess_over(limits, it);
        let crowded = Vec::from_iter(map.supernodes.values().filter(|it| excess(it, places.limits_of_members) > 0));
        let is_stuck = |it: &&Supernode| it.slots.iter().all(|slot| slot.previous_owners.is_empty());
        self.plan.is_overcrowded = !crowded.is_empty();
        if self.plan.is_overcrowded && self.plan.moves.is_empty() && crowded.iter().all(is_stuck) {
            let is_possible = crowded.iter().any(|it| excess(it, places.limits) > 0);
            self.plan.obstacle = Some(if is_possible { Obstacle::Room } else { Obstacle::Nodes });
        }
    }

    fn shift(&mut self, prefix: Prefix, index: usize, to: Holder) {
        let Some(supernode) = self.supernodes.get_mut(&prefix) else { return };
        let from = supernode.slots[index].home();
        self.layout.remove(supernode, self.health_view);
        move_slot(&mut supernode.slots[index], to);
        // No survey says anything of the new owner.
        supernode.slots[index].mount = None;
        self.layout.add(supernode, self.health_view);
        self.movable.entry(from).or_default().retain(|assignment| *assignment != (prefix, index));
        *self.moves_in.entry(prefix).or_default() += 1;
        self.plan.moves.push(Move { prefix, slot: index as u8, from, to });
    }

    /// Moves the slots that are on draining nodes, or in a host or rack that has too many of their supernode's.
    fn drain_and_spread(&mut self, supernode: &Supernode) {
        // A stand-in is temporary, so crowding that it causes is no reason to move other slots.
        let crowded = supernode.slots.iter().all(|slot| slot.absent_owner.is_none())
            && self.layout.places.is_over_quota(supernode);
        let slots = supernode.slots.iter().enumerate();
        let mut suspects: Vec<_> = slots
            .filter(|(_, slot)| (crowded || self.layout.is_draining(slot.owner)) && is_movable(slot, self.health_view))
            .filter(|(index, _)| !self.plan.stuck.contains(&(supernode.prefix, *index as u8)))
            .map(|(index, slot)| (self.layout.disks[&slot.owner], index))
            .collect();
        suspects.sort_by_key(|(disk, ..)| Reverse((disk.draining, sort_key(disk.load_with(0.0)))));

        let prefix = supernode.prefix;
        let (weight, footprint) = (self.layout.weight(prefix), self.health_view.slot_footprint(prefix));
        for (from, index) in suspects {
            let vacancy = self.layout.vacancy(&self.supernodes[&prefix], index, self.health_view);
            let Some(present) = vacancy.present.filter(|it| from.draining || it.crowding != [0, 0]) else { continue };
            let is_needed = from.draining || present.excess.of_owners != [0, 0];
            let vacancy = vacancy.with_remnants(if is_needed { Remnant::Superseded } else { Remnant::None });
            let rank = |to: Holder, disk: &Disk| {
                let has_room = is_needed || !self.layout.is_strained(disk, weight, footprint);
                (has_room && self.can_take(to, disk, prefix)).then_some(((), ()))
            };
            let helps = |fit: Fit| {
                from.draining || if is_needed { fit.excess < present.excess } else { fit.crowding < present.crowding }
            };
            if let Some(to) =
                vacancy.choose(self.health_view, rank).filter(|to| vacancy.admit(to.node).is_some_and(helps))
            {
                self.shift(prefix, index, to);
            }
        }
    }

    /// Moves slots from the heaviest disk to the lightest that can take one, until no move helps.
    ///
    /// No disk both gives and takes. Only part of a plan begins at once, and a move that relied on another could be
    /// undone by the next plan, again and again.
    fn level(&mut self) {
        let place = |layout: &Layout, holder: Holder| (sort_key(layout.disks[&holder].load_with(0.0)), holder);
        let live = self.layout.counted().filter(|(holder, _)| self.health_view.disk(**holder).is_some());
        let by_load: BTreeSet<_> = live.map(|(holder, _)| place(&self.layout, *holder)).collect();
        let mean = self.layout.mean_load;
        let (mut givers, mut takers) = (by_load.clone(), by_load);
        // A disk that can give nothing away is dropped for good. It is the heaviest, so it would receive nothing
        // either.
        while let Some(heaviest @ (_, from)) = givers.pop_last() {
            takers.remove(&heaviest);
            let Some((prefix, index, to)) = self.best_move(from, mean, &takers) else { continue };
            givers.remove(&place(&self.layout, to));
            takers.remove(&place(&self.layout, to));
            self.shift(prefix, index, to);
            givers.insert(place(&self.layout, from));
            takers.insert(place(&self.layout, to));
        }
    }

    /// Picks a slot to move off `from`, and the lightest disk in `lighter` that is a better place for it.
    fn best_move(&self, from: Holder, mean: f64, lighter: &BTreeSet<(u64, Holder)>) -> Option<(Prefix, usize, Holder)> {
        let load = self.layout.disks[&from].load_with(0.0);
        let is_strained = self.layout.is_strained(&self.layout.disks[&from], 0.0, 0);
        let movable = self.movable.get(&from)?;
        let finest = movable.iter().map(|(prefix, _)| self.layout.weight(*prefix)).reduce(f64::min)?;
        let mut targets = lighter
            .iter()
            .map(|(_, to)| (*to, &self.layout.disks[to]))
            .take_while(|(_, disk)| load > HEAVY * mean || disk.load_with(0.0) < LIGHT * mean)
            .filter(|(_, disk)| disk.load_with(finest) < load)
            .peekable();
        targets.peek()?;
        let assignment = |&(prefix, index): &(Prefix, usize)| (&self.supernodes[&prefix], index, OnceCell::new());
        let movable: Vec<_> = movable.iter().map(assignment).collect();
        targets.find_map(|(to, disk)| {
            // This runs for each of thousands of moves, so the costly placement checks are made only for a candidate
            // that would be the best so far.
            let mut best = None;
            for (supernode, index, vacancy) in &movable {
                let (prefix, load_after) = (supernode.prefix, disk.load_with(self.layout.weight(supernode.prefix)));
                let (arriving, leads) =
                    (!supernode.slots[*index].previous_owners.is_empty(), usize::from(supernode.leader) == *index);
                // A supernode with lost blocks may free no space on the disk that it leaves (R20).
                let frees_nothing = has_lost_blocks(supernode, self.health_view);
                let needs_a_term = self.moves_in.get(&prefix).is_none_or(|moves| moves % MOVING_PER_SUPERNODE == 0);
                let rank = (
                    arriving,
                    frees_nothing,
                    load_after > HEAVY * mean,
                    needs_a_term,
                    behind(supernode),
                    leads,
                    tiebreak(prefix, to),
                );
                // A stand-in takes its slots' new writes, and may do so for hours.
                let helps = disk.load_with(disk.borrowed + self.layout.weight(prefix) * (1.0 + LEAST_GAIN)) < load;
                if !helps || best.is_some_and(|(best, _)| best <= rank) {
                    continue;
                }
                // A strained disk gives slots away beyond the quotas, so one that got them back would do so for ever.
                let footprint = self.health_view.slot_footprint(prefix);
                if !is_strained && self.layout.is_strained(disk, self.layout.weight(prefix), footprint) {
                    continue;
                }
                let vacancy = vacancy.get_or_init(|| self.layout.vacancy(supernode, *index, self.health_view));
                let is_spread = |fit: Fit| vacancy.present.is_some_and(|present| fit.crowding <= present.crowding);
                let has_more_room = is_strained && load_after <= HEAVY * mean;
                if vacancy.admit(to.node).is_some_and(|fit| is_spread(fit) || has_more_room)
                    && self.can_take(to, disk, prefix)
                {
                    best = Some((rank, (prefix, *index, to)));
                }
            }
            best.map(|(_, best_move)| best_move)
        })
    }

    /// Splits the supernodes that are too large. Metadata counts too, or a supernode of tiny blocks, pointer blocks or
    /// roots would never split (R19).
    fn split_the_large(&mut self, map: &Map) {
        for supernode in map.supernodes.values() {
            let contents = self.health_view.contents(supernode).unwrap_or_default();
            // Neither one block nor one key can be divided, however low the threshold is set.
            let (data_bytes, index_bytes) =
                if contents.blocks > 1 { (contents.compressed_bytes, contents.index_bytes) } else { (0, 0) };
            let root_bytes = contents.root_bytes.saturating_sub(contents.largest_key_bytes);
            let metadata_bytes = index_bytes as f64 + root_bytes as f64;
            // If `split_at_bytes` is less than a bundle, each bundle would otherwise split its supernode until the
            // prefix had the whole home, and leave an empty supernode at each step.
            let least_bytes = if is_narrow(map, supernode.prefix) { map.settings.container_bytes } else { 0 };
            let split_at_bytes = map.settings.split_at_bytes.max(least_bytes);
            if data_bytes as f64 + metadata_bytes > threshold(supernode.prefix, split_at_bytes)
                || metadata_bytes > threshold(supernode.prefix, SPLIT_AT_METADATA_BYTES)
            {
                self.plan.splits.insert(supernode.prefix);
            }
        }
    }

    /// Splits the widest supernodes until there are enough slots for every node.
    fn split_for_more_slots(&mut self, map: &Map) {
        let mut widest: Vec<_> = map.supernodes.keys().copied().collect();
        widest.sort_by_key(|prefix| prefix.length());
        let shortest = widest.first().map(|prefix| prefix.length());
        let wanted = map.settings.supernodes_for(self.layout.counted_nodes().len());
        // All the supernodes of a crowded home count as one, since they take few of the other clients' writes.
        let depth = wanted.next_power_of_two().ilog2() as u8;
        let spread: BTreeSet<_> = widest.iter().map(|prefix| prefix.shortened(depth.min(prefix.length()))).collect();
        let lacking = wanted.saturating_sub(spread.len());
        if lacking > 0 {
            // Any will do, so a few slow moves need not hold up those that share their disks.
            let in_a_move = splits::disks_in_a_move(map, self.health_view, &self.plan.moves);
            let must_wait = |it: &Prefix| map.supernodes[it].slots.iter().any(|slot| in_a_move.contains(&slot.owner));
            widest.sort_by_cached_key(|prefix| (prefix.length(), must_wait(prefix)));
        }
        widest.truncate(lacking);
        widest.retain(|prefix| Some(prefix.length()) == shortest && !self.would_waste_scarce_room(*prefix));
        self.plan.splits.extend(widest);
    }

    /// A container with a lost block outlasts a split, and both children then take all of it along when they move (R20).
    fn would_waste_scarce_room(&self, prefix: Prefix) -> bool {
        has_lost_blocks(&self.supernodes[&prefix], self.health_view)
            && self.layout.counted().any(|(_, disk)| disk.bytes >= NEARLY_FULL * (disk.bytes + disk.room))
    }

    /// A last resort: splits supernodes whose slots are too wide for any move to relieve an overloaded disk.
    fn split_the_coarse(&mut self, map: &Map) {
        let all_trusted = self.layout.counted().all(|(holder, _)| self.health_view.is_trusted(*holder));
        let too_many = 2 * map.settings.supernodes_for(self.layout.counted().count());
        if self.plan.splits.is_empty() && all_trusted && map.supernodes.len() < too_many {
            let mean = self.layout.mean_load;
            for (holder, disk) in self.layout.counted().filter(|(_, disk)| disk.load_with(0.0) > TOO_HEAVY * mean) {
                let movable = self.movable.get(holder).into_iter().flatten();
                let widest = movable.map(|(prefix, _)| *prefix).min_by_key(|prefix| prefix.length());
                // If the disk is over by more than a whole slot, the cause is something else, and a split would not
                // help.
                let helps = widest.filter(|prefix| disk.load_with(-self.layout.weight(*prefix)) < HEAVY * mean);
                let fits =
                    helps.filter(|prefix| self.has_room_to_rewrite(*prefix) && !self.would_waste_scarce_room(*prefix));
                self.plan.splits.extend(fits);
            }
        }
    }

    /// Whether each owner has room for a second copy of its slot. A split may otherwise fill disks for a moment. They
    /// would lose their slots, and the grid would be less level than before, which calls for the next split.
    fn has_room_to_rewrite(&self, prefix: Prefix) -> bool {
        let footprint = self.health_view.slot_footprint(prefix);
        let mut owners = self.supernodes[&prefix].slots.iter().filter_map(|slot| self.layout.disks.get(&slot.owner));
        owners.all(|disk| disk.has_room_for(footprint))
    }

    fn spread_leaders(&mut self) {
        let nodes = self.layout.counted_nodes();
        let too_much = LEADS_TOO_MUCH / nodes.len() as f64;
        // With few supernodes, some nodes must lead one more than the mean. To make them fewer would help no backup, and nor
        // would relieving a node that leads as much in narrower ones.
        let unavoidable = |it: &Supernode| {
            let (leads, share) = (self.layout.leads(it.leading_slot().owner.node), it.prefix.share());
            Some(leads).filter(|leads| *leads <= (1.0 / (nodes.len() as f64 * share)).ceil() * share)
        };
        let tolerated = self.supernodes.values().filter_map(unavoidable).fold(too_much, f64::max);
        for supernode in self.supernodes.values() {
            let (from, share) = (supernode.leading_slot().owner.node, supernode.prefix.share());
            if self.layout.leads(from) <= tolerated {
                continue;
            }
            let fit = supernode.slots.iter().enumerate();
            let fit = fit.filter(|(_, slot)| nodes.contains(&slot.owner.node) && !self.health_view.is_behind(slot));
            let Some((index, slot)) = fit.min_by_key(|(_, slot)| sort_key(self.layout.leads(slot.owner.node))) else {
                continue;
            };
            if self.layout.leads(slot.owner.node) + share < self.layout.leads(from) {
                *self.layout.leading.entry(from).or_default() -= share;
                *self.layout.leading.entry(slot.owner.node).or_default() += share;
                // A sidelined disk may not lead for an hour or more, and the grid must settle meanwhile.
                if !self.health_view.sidelined.contains_key(&slot.owner) {
                    self.plan.leaders.insert(supernode.prefix, index as u8);
                }
            }
        }
    }
}
