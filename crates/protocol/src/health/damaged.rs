//! The blocks that the log calls damaged: when repair looks at them again, and what the log is then to say (R6).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridvault_block::Address;

use super::{File, Filled, Repair, Surveyed};
use crate::{
    SLOTS,
    manifest::{ContainerId, Location, Record},
    map::{Holder, Map, Supernode},
    release::HeldFile,
    report::PossibleLoss,
    state::{Damage, State},
    survey::{never_complete, slots_too_many},
};

/// The least pause between two looks at the damaged blocks. It is longer if they take longer, so that other work has at
/// least half of the time.
pub(super) const LOOK_EVERY: Duration = Duration::from_secs(20);
/// The pause doubles so many times while every holder answers and nothing changes. Each look has all 12 owners read the
/// same fragments again, which can keep a disk with bad sectors slow for good.
const MOST_DOUBLINGS: u32 = 3;

/// A try at all the damaged blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Look {
    /// On all 12 owners, after which the log can be corrected.
    Reexamination,
    /// On the owners that answer.
    Partial,
}

#[derive(Default)]
pub(super) struct Damaged {
    /// For each container that has been reexamined since its last loss, the disks that some owner could not reach then.
    missed: BTreeMap<ContainerId, BTreeSet<Holder>>,
    /// The same for containers that were short at the last look, so that only the leader asked for their lost blocks.
    missed_by_leader: BTreeMap<ContainerId, BTreeSet<Holder>>,
    /// The previous owners from which a slot's owner has taken what they have of a container with damaged blocks, each
    /// with the offset up to which it has.
    copied: BTreeMap<(ContainerId, u8, Holder), u32>,
    /// See [`Filled::taken_over`].
    taken_over: BTreeMap<File, Vec<Holder>>,
    /// What [`never_complete`] made of the last survey.
    never_complete: BTreeSet<Address>,
    /// When the last look of each kind ended, and how long the later one took.
    reexamined: Option<Duration>,
    partly_examined: Option<Duration>,
    look_took: Duration,
    /// How many blocks are damaged, and how many reexaminations in a row have heard every holder and left it at that.
    blocks: usize,
    vain_looks: u32,
    scrub_pass: u64,
    /// The previous owners that answered the last survey.
    previous_owners: BTreeSet<Holder>,
}

/// The previous owners that a container's reexamination has `missed`, or all of them if there has been none.
fn unheard(missed: Option<&BTreeSet<Holder>>, supernode: &Supernode) -> Vec<(u8, Holder)> {
    let is_unheard = |&(slot, holder): &(u8, Holder)| {
        holder != supernode.slots[usize::from(slot)].owner && missed.is_none_or(|it| it.contains(&holder))
    };
    supernode.holders().filter(is_unheard).collect()
}

impl Damaged {
    /// Returns whether a previous owner has come back. That disk may hold what a damaged block lacks, and must not be
    /// dropped from the map before this is known, so a look is then due.
    pub fn review(&mut self, surveyed: Surveyed, scrub_pass: u64) -> bool {
        let Surveyed { state, supernode, holdings, .. } = surveyed;
        let answering = holdings.iter().flat_map(|slot| &slot.previous_owners).map(|(holder, _)| *holder).collect();
        let has_returned = !std::mem::replace(&mut self.previous_owners, answering).is_superset(&self.previous_owners);
        if has_returned {
            (self.reexamined, self.partly_examined) = (None, None);
        }
        if self.has_passed_a_batch_over(surveyed) {
            self.reexamined = None;
        }
        self.never_complete = never_complete(state, supernode, holdings);
        self.missed.retain(|container, _| state.index.containers().contains_key(container));
        self.missed_by_leader.retain(|container, _| state.index.containers().contains_key(container));
        self.taken_over.retain(|(container, _), _| state.index.containers().contains_key(container));
        self.copied.retain(|(container, ..), _| state.index.containers().contains_key(container));

        let has_changed = std::mem::replace(&mut self.blocks, state.index.damaged().count()) != self.blocks;
        let mut missed = self.missed.values().chain(self.missed_by_leader.values());
        let has_heard_all = surveyed.all_owners_answer() && missed.all(BTreeSet::is_empty);
        // Read errors may have passed, and a scrub is how an operator asks for another look.
        let is_new_scrub = std::mem::replace(&mut self.scrub_pass, scrub_pass) != scrub_pass;
        // Short containers may be many, so their lost blocks are tried again only if that might go better.
        let answers =
            |it: &Holder| self.previous_owners.contains(it) || supernode.slots.iter().any(|slot| slot.owner == *it);
        self.missed_by_leader.retain(|_, missed| !has_returned && !is_new_scrub && !missed.iter().any(answers));
        if has_changed || is_new_scrub || !has_heard_all || self.reexamined.is_none() {
            self.vain_looks = 0;
        }
        has_returned
    }

    /// Whether an unconfirmed block can be reexamined, and has not been. A reexamination leaves out the containers that
    /// are cut short, and those may have been healed since.
    fn has_passed_a_batch_over(&self, surveyed: Surveyed) -> bool {
        self.unexamined(surveyed).any(|damage| damage == Damage::Unconfirmed)
    }

    /// The damage of each block that can be reexamined, and has not been since the last loss in its container.
    pub fn unexamined(&self, surveyed: Surveyed) -> impl Iterator<Item = Damage> {
        let is_cut_short = move |container| surveyed.finding(container).is_some_and(|it| it.repairable().is_some());
        let is_due = move |container| !self.missed.contains_key(&container) && !is_cut_short(container);
        surveyed
            .state
            .index
            .damaged()
            .filter_map(move |(_, damage, it)| is_due(it.location.container).then_some(damage))
    }

    pub fn has_been_reexamined(&self) -> bool {
        self.reexamined.is_some()
    }

    pub fn is_look_due(&self, all_owners_answer: bool, now: Duration) -> bool {
        let looked = if all_owners_answer { self.reexamined } else { self.reexamined.max(self.partly_examined) };
        let pause = LOOK_EVERY * (1 << self.vain_looks.saturating_sub(1).min(MOST_DOUBLINGS));
        looked.is_none_or(|when| now >= when + pause.max(self.look_took))
    }

    pub fn note_look(&mut self, look: Look, took: Duration, now: Duration) {
        self.look_took = took;
        match look {
            Look::Reexamination => (self.reexamined, self.vain_looks) = (Some(now), self.vain_looks.saturating_add(1)),
            Look::Partial => self.partly_examined = Some(now),
        }
    }

    pub fn note_losses(&mut self, containers: &BTreeSet<ContainerId>) {
        self.missed.retain(|container, _| !containers.contains(container));
        self.missed_by_leader.retain(|container, _| !containers.contains(container));
    }

    pub fn note_reexamined(&mut self, container: ContainerId, missed: BTreeSet<Holder>) {
        self.missed.insert(container, missed);
        self.missed_by_leader.remove(&container);
    }

    pub fn note_read_again(&mut self, container: ContainerId, missed: BTreeSet<Holder>) {
        self.missed_by_leader.insert(container, missed);
    }

    pub fn has_read_again(&self, container: ContainerId) -> bool {
        self.missed_by_leader.contains_key(&container)
    }

    fn last_missed(&self, container: ContainerId) -> Option<&BTreeSet<Holder>> {
        self.missed_by_leader.get(&container).or(self.missed.get(&container))
    }

    pub fn note_copies(&mut self, Repair { state, container, blocks, filled }: Repair, up_to: [u32; SLOTS]) {
        if blocks.iter().any(|(address, _)| state.index.damage(address).is_some()) {
            for &(slot, from) in &filled.consulted {
                let end = self.copied.entry((container, slot, from)).or_default();
                *end = up_to[usize::from(slot)].max(*end);
            }
        }
    }

    pub fn note_taken_over(&mut self, container: ContainerId, filled: &Filled) {
        filled.unreadable.keys().for_each(|slot| drop(self.taken_over.remove(&(container, *slot))));
        for &(slot, holder) in &filled.taken_over {
            self.taken_over.entry((container, slot)).or_default().push(holder);
        }
    }

    pub fn taken_over(&self) -> BTreeSet<HeldFile> {
        self.taken_over.iter().flat_map(|(&(id, slot), from)| from.iter().map(move |it| (*it, id, slot))).collect()
    }

    pub fn copied(&self) -> &BTreeMap<(ContainerId, u8, Holder), u32> {
        &self.copied
    }

    /// See [`crate::report::Survey::unconfirmed_blocks`].
    pub fn unreadable_unconfirmed(&self, state: &State) -> u64 {
        let unreadable = state.index.damaged().filter(|(_, damage, entry)| match damage {
            Damage::Unconfirmed => self.missed.contains_key(&entry.location.container),
            Damage::Unacknowledged => true,
            Damage::Lost => false,
        });
        unreadable.count() as u64
    }

    /// A loss is recorded even if previous owners were silent (R6). So the loss is reported as in doubt, together with
    /// those previous owners, until a repair has heard from all of them.
    pub fn possible_losses(&self, state: &State, supernode: &Supernode) -> Vec<PossibleLoss> {
        let mut blocks = BTreeMap::<_, u64>::new();
        for entry in state.index.losses() {
            *blocks.entry(self.last_missed(entry.location.container)).or_default() += 1;
        }
        let possible_loss =
            |(missed, blocks)| PossibleLoss { blocks, slots_needed: 1, unheard: unheard(missed, supernode) };
        blocks.into_iter().map(possible_loss).collect()
    }

    pub fn unheard_about(&self, container: ContainerId, supernode: &Supernode) -> Vec<(u8, Holder)> {
        unheard(self.last_missed(container), supernode)
    }

    /// A damaged block is whole again once all 12 owners have been seen to hold it. An unconfirmed block that cannot
    /// be read is called lost only if it may once have been whole. Otherwise its batch was probably never acknowledged.
    /// It then stays damaged, which raises no alarm, but keeps its fragments from being deleted (R20).
    ///
    /// `supernode` is as the term began, and `unheard` did not answer the last survey.
    pub fn records_after(
        &self,
        Repair { state, blocks, filled, .. }: Repair,
        supernode: &Supernode,
        unheard: &[(u8, Holder)],
        map: &Map,
    ) -> Vec<Record> {
        // Strays do not count (R20).
        let holders = || supernode.holders().filter(|(slot, it)| !supernode.slots[usize::from(*slot)].is_stray(*it));
        let are_too_many = |test: &dyn Fn(Holder) -> bool| {
            let away = Vec::from_iter(holders().filter(|(_, holder)| test(*holder)));
            move |block: Location| slots_too_many(&away, block.payload.fragments_needed()) > 0
        };
        let is_unheard = |holder| filled.silent.contains(&holder) || unheard.iter().any(|(_, it)| *it == holder);
        let follows_a_loss = are_too_many(&|holder| map.is_forgotten(holder));
        let is_undecided = are_too_many(&|holder| map.is_forgotten(holder) || is_unheard(holder));
        let unreadable = BTreeSet::from_iter(filled.unreadable.values().flatten().map(|index| *index as usize));

        let [mut whole, mut lost, mut presumed_lost, mut unacknowledged] = [const { Vec::new() }; 4];
        for (index, &(address, location)) in blocks.iter().enumerate() {
            let is_referenced = || state.index.get(&address).is_some_and(|entry| entry.ref_count.count > 0);
            let verdict = match state.index.damage(&address) {
                Some(_) if !unreadable.contains(&index) => &mut whole,
                Some(Damage::Unconfirmed | Damage::Unacknowledged) if is_referenced() => &mut lost,
                Some(Damage::Unconfirmed) if follows_a_loss(location) => &mut presumed_lost,
                Some(Damage::Unconfirmed) if !is_undecided(location) => &mut unacknowledged,
                Some(Damage::Lost) if self.never_complete.contains(&address) && !is_referenced() => &mut unacknowledged,
                _ => continue,
            };
            verdict.push((address, location));
        }
        if !whole.is_empty() {
            crate::mark("a damaged block found whole");
        }
        // Also the holders that are there now must be heard later, since they may have failed when the others return.
        let possible_holders = || holders().map(|(slot, holder)| (slot, holder.disk)).collect();
        let some = |copies: Vec<_>| Some(copies).filter(|copies| !copies.is_empty());
        let records = [
            some(whole).map(Record::Whole),
            some(lost).map(Record::Lost),
            some(presumed_lost).map(|copies| Record::PresumedLost { copies, possible_holders: possible_holders() }),
            some(unacknowledged).map(Record::Unacknowledged),
        ];
        records.into_iter().flatten().collect()
    }
}
