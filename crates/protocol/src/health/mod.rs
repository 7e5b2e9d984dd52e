//! The one answer to "can this be read?", for one supernode in one term (R6, R10).
//!
//! A leader tells its [`SupernodeHealth`] what it learns, as [`Event`]s, and carries out the [`Effect`]s. Everything
//! else only reads it:
//!
//! | Who | Reads |
//! |---|---|
//! | Writers, `expire` and `verify` | [`SupernodeHealth::offer`], [`SupernodeHealth::spreads_if_whole`] |
//! | Repair | [`SupernodeHealth::agenda`], [`SupernodeHealth::records_after`] |
//! | Releases, `status` and `node forget` | [`SupernodeHealth::survey`] |
//! | A reader that is about to call a block lost | [`SupernodeHealth::has_taken_in`], [`is_returning`] |
//!
//! No disk keeps a note for this. What must outlast the term is found again by the next [survey](crate::survey), or is
//! in the log ([`Damage`]), or, since a record takes all 12 peers, in the map ([`FailedReads`]).

mod damaged;
mod distrust;
mod failed_reads;
mod quarantine;
mod returning;
mod strays;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridvault_block::{Address, Domain, Epoch};
use serde::{Deserialize, Serialize};

use self::{damaged::Damaged, quarantine::Quarantines, strays::Strays};
pub use self::{
    damaged::Look,
    failed_reads::{FailedReads, Unnoted},
    quarantine::Check,
    returning::{Unswept, is_returning},
};
use crate::{
    SLOTS,
    maintenance::MaintenanceTask,
    manifest::{ContainerId, Location, Record},
    map::{Holder, Map, Mount, Supernode},
    release::HeldFile,
    report::{Spread, Survey},
    state::{Damage, Entry, Offer, State},
    survey::{
        Finding, Holdings, Limit, Possession, harmless_losses, possible_holders_to_recall, summarize, superseded,
        unconfirmed_spreads, wider_spreads,
    },
};

const MAX_SUSPECTS: usize = 1024;

/// A container, and the slot whose owner has the file.
pub type File = (ContainerId, u8);

/// Which of a container's undamaged blocks can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContainerHealth {
    /// All of them: each has the fragments that it needs on disks that work and answer.
    Sound,
    /// Those that end at or before this offset, and any 8+4 blocks beyond it that eight disks have. The others are
    /// *out of reach*.
    Short { reach: u32 },
    /// None. A read has failed here or on the same disks, and repair has yet to check the container.
    Quarantined,
}

/// A copy of a block that a reader could not decode, and not only because holders were silent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FailedRead {
    pub address: Address,
    pub location: Location,
    /// Some fragment was there, and was corrupt or could not be read. Unlike a missing file, no survey would find that.
    pub met_rot: bool,
}

/// A state, and what its holders have answered since.
#[derive(Clone, Copy)]
pub struct Surveyed<'a> {
    pub state: &'a State,
    pub supernode: &'a Supernode,
    pub holdings: &'a [Holdings; SLOTS],
    pub findings: &'a [Finding],
}

impl Surveyed<'_> {
    pub fn all_owners_answer(&self) -> bool {
        self.holdings.iter().all(|slot| slot.answering().is_some())
    }

    pub(crate) fn finding(&self, container: ContainerId) -> Option<&Finding> {
        let index = self.findings.binary_search_by(|finding| container.cmp(&finding.id)).ok()?;
        Some(&self.findings[index])
    }
}

/// The owners' combined replies to a request to fill one container.
#[derive(Default)]
pub struct Filled {
    /// For each slot that was asked, the indexes of the blocks that its owner could not get.
    pub unreadable: BTreeMap<u8, Vec<u32>>,
    /// The slots whose owners were not waited for.
    pub absent: [bool; SLOTS],
    /// The holders that were asked for an unreadable block's fragments, and did not answer.
    pub silent: BTreeSet<Holder>,
    /// The previous owners that have answered for all that their slot's owner still lacks.
    pub consulted: BTreeSet<(u8, Holder)>,
    /// Those whose files that owner has [taken over](crate::release::to_take_over).
    pub taken_over: BTreeSet<(u8, Holder)>,
}

impl Filled {
    /// Those of `blocks` that some owner could not get.
    pub fn unreadable_among(&self, blocks: &[(Address, Location)]) -> Vec<(Address, Location)> {
        let indexes = BTreeSet::from_iter(self.unreadable.values().flatten());
        indexes.into_iter().filter_map(|index| blocks.get(*index as usize).copied()).collect()
    }

    /// Those of `blocks` that were thought sound, and that some owner could not get.
    pub fn losses(&self, state: &State, blocks: &[(Address, Location)]) -> Vec<(Address, Location)> {
        undamaged(state, blocks, BTreeSet::from_iter(self.unreadable.values().flatten()))
    }
}

fn undamaged<'a>(
    state: &State,
    blocks: &[(Address, Location)],
    indexes: impl IntoIterator<Item = &'a u32>,
) -> Vec<(Address, Location)> {
    let chosen = indexes.into_iter().filter_map(|index| blocks.get(*index as usize).copied());
    chosen.filter(|(address, _)| state.index.damage(address).is_none()).collect()
}

/// A finished fill of a container in place.
#[derive(Clone, Copy)]
pub struct Repair<'a> {
    pub state: &'a State,
    pub container: ContainerId,
    /// The container's blocks, to which the indexes in `filled` refer.
    pub blocks: &'a [(Address, Location)],
    pub filled: &'a Filled,
}

pub enum Event<'a> {
    /// The node has a new map.
    Map(&'a Map),
    /// All 12 owners have answered an inventory in this term, and these are the findings of the latest.
    Inventory(&'a [Finding], &'a [Holdings; SLOTS]),
    /// The holders were asked for that inventory when the map had this version.
    InventoryDated(u64),
    /// An inventory is about to be acted on. `latest` is the state as it is now.
    Surveyed {
        surveyed: Surveyed<'a>,
        latest: &'a State,
        map: &'a Map,
    },
    /// The survey is ready to be read: [`SupernodeHealth::summarize`], with the plans for maintenance added.
    Summarized(Surveyed<'a>, Box<Survey>),
    /// A reader got a corrupt fragment from each of these files.
    BadFragments(&'a [File]),
    ReadFailed(&'a State, &'a [FailedRead]),
    /// A fill has ended, at these offsets of the slots' files. The check was begun before the owners were asked.
    Repaired(Repair<'a>, [u32; SLOTS], Check),
    /// The leader has read every unconfirmed block, in this term.
    LastBatchRead,
    /// A previous owner has verified its file of this container and slot.
    CheckedPreviousOwner(File, Holder),
    /// Repair could not get these blocks, and says whether the log has recorded them as lost.
    Lost {
        blocks: &'a [(Address, Location)],
        is_recorded: bool,
    },
    /// The log has what [`SupernodeHealth::records_after`] made of this repair.
    Reexamined(Repair<'a>),
    /// The lost blocks of a short container have been asked for again, and these holders did not answer.
    ReadAgain(ContainerId, BTreeSet<Holder>),
    /// Every container with damaged blocks has been tried, which took so long.
    Looked(Look, Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Begin the next survey without a pause.
    Survey,
    /// Have the coordinator note in the map that a read has failed in this container.
    Report(ContainerId),
}

/// What repair has to look into, beyond the files that are missing.
pub struct Agenda {
    /// Files that are to be verified.
    pub suspects: BTreeSet<File>,
    /// It is time for another look at the damaged blocks.
    pub reexamine: bool,
    /// See [`Survey::unconfirmed_spreads`].
    pub unconfirmed: Vec<Spread>,
}

pub struct SupernodeHealth {
    /// As the term began.
    supernode: Supernode,
    /// The reach of each container that is short. `None` until all 12 owners have answered an inventory.
    short: Option<BTreeMap<ContainerId, Limit>>,
    /// The sets of disks that hold what is in reach.
    relied_on: BTreeSet<Spread>,
    quarantines: Quarantines,
    /// The containers that writers must do without, because of [`distrust`].
    doubted: BTreeSet<ContainerId>,
    previous_owners: distrust::PreviousOwners,
    /// See [`FailedReads::newest`] and [`Event::InventoryDated`].
    newest_note: Option<u64>,
    inventory_version: u64,
    /// See [`crate::abandonment::Abandonments::orphans_unneeded_from`].
    orphans_unneeded_from: Option<Epoch>,
    suspects: BTreeSet<File>,
    damaged: Damaged,
    /// `None` until the leader has read the unconfirmed blocks, or some read or repair has failed. A failure is final. No
    /// note keeps it, since the next leader reads them anew.
    is_last_batch_readable: Option<bool>,
    strays: Strays,
    survey: Option<Survey>,
}

impl SupernodeHealth {
    /// It must be told of the map before it is read.
    pub fn new(supernode: Supernode) -> Self {
        let (doubted, previous_owners, newest_note, inventory_version) = Default::default();
        let (short, relied_on, quarantines, suspects, damaged, strays, survey) = Default::default();
        Self {
            supernode,
            short,
            relied_on,
            quarantines,
            doubted,
            previous_owners,
            newest_note,
            inventory_version,
            orphans_unneeded_from: None,
            suspects,
            damaged,
            is_last_batch_readable: None,
            strays,
            survey,
        }
    }

    /// `now` may be counted from any fixed moment.
    pub fn handle(&mut self, event: Event, now: Duration) -> Vec<Effect> {
        let tells_of_a_failure = match &event {
            Event::Map(map) => !map.failed_reads.of(self.supernode.prefix).is_empty(),
            Event::Repaired(repair, ..) => repair.filled.unreadable.values().any(|indexes| !indexes.is_empty()),
            event => matches!(event, Event::ReadFailed(..)),
        };
        if tells_of_a_failure {
            self.is_last_batch_readable = Some(false);
        }
        match event {
            Event::LastBatchRead => _ = self.is_last_batch_readable.get_or_insert(true),
            Event::Map(map) => {
                self.newest_note = FailedReads::newest(map);
                self.orphans_unneeded_from = map.abandonments.orphans_unneeded_from();
                return self.quarantines.follow(map.failed_reads.of(self.supernode.prefix));
            }
            Event::InventoryDated(version) => self.inventory_version = version,
            Event::Inventory(findings, holdings) => {
                self.doubted = distrust::doubted_containers(findings, holdings);
                let reach = |finding: &Finding| finding.shortage.as_ref().map(|it| (finding.id, it.reach));
                self.short = Some(findings.iter().filter_map(reach).collect());
                self.relied_on =
                    findings.iter().filter_map(Finding::relied_on).chain(wider_spreads(findings)).collect();
            }
            Event::Surveyed { surveyed, latest, map } => self.review(surveyed, latest, map),
            Event::Summarized(Surveyed { state, supernode, .. }, survey) => {
                self.survey = Some(*survey);
                self.strays.note_surveyed(supernode, state);
            }
            Event::BadFragments(files) => {
                self.previous_owners.note_reports(files);
                self.suspects.extend(files.iter().take(MAX_SUSPECTS.saturating_sub(self.suspects.len())));
                return vec![Effect::Survey];
            }
            Event::ReadFailed(state, reads) => {
                let news = reads.iter().filter(|read| self.needs_a_quarantine(state, read));
                let containers = BTreeSet::from_iter(news.map(|read| read.location.container));
                return containers.into_iter().flat_map(|it| self.quarantines.begin_afresh(it)).collect();
            }
            Event::Repaired(repair, up_to, check) => return self.note_repair(repair, up_to, check, now),
            Event::Lost { blocks, is_recorded } => {
                let containers = BTreeSet::from_iter(blocks.iter().map(|(_, location)| location.container));
                if !is_recorded {
                    return containers.into_iter().flat_map(|it| self.quarantines.begin(it)).collect();
                }
                self.damaged.note_losses(&containers);
            }
            Event::Reexamined(Repair { container, filled, .. }) => {
                self.damaged.note_reexamined(container, filled.silent.clone());
                for &(slot, previous_owner) in &filled.consulted {
                    self.strays.note_consulted(previous_owner, (container, slot));
                }
            }
            Event::CheckedPreviousOwner((id, slot), holder) => self.previous_owners.note_answer(id, slot, holder),
            Event::ReadAgain(container, silent) => self.damaged.note_read_again(container, silent),
            Event::Looked(look, took) => self.damaged.note_look(look, took, now),
        }
        Vec::new()
    }

    fn review(&mut self, surveyed: Surveyed, latest: &State, map: &Map) {
        let Surveyed { state, supernode, holdings, .. } = surveyed;
        if self.damaged.review(surveyed, map.scrub.pass) || surveyed.all_owners_answer() {
            self.quarantines.retry_now();
        }
        self.strays.recall(possible_holders_to_recall(state, supernode, map));
        self.quarantines.end_those_of_no_use(latest);
        let answers = |(_, slot): &File| holdings[usize::from(*slot)].answering().is_some();
        self.suspects.extend(self.quarantines.unverified().filter(answers));
        // Forget the files that no fill could repair.
        self.suspects.retain(|&(container, slot)| {
            let finding = surveyed.finding(container).filter(|finding| finding.can_decode());
            let owner = finding.and_then(|finding| finding.owners.get(usize::from(slot)));
            owner.is_some_and(|owner| *owner != Possession::Lacks || holdings[usize::from(slot)].silent)
        });
    }

    fn note_repair(&mut self, repair: Repair, up_to: [u32; SLOTS], check: Check, now: Duration) -> Vec<Effect> {
        let Repair { state, container, blocks, filled } = repair;
        self.damaged.note_taken_over(container, filled);
        if filled.losses(state, blocks).is_empty() {
            self.suspects.retain(|(it, slot)| *it != container || !filled.unreadable.contains_key(slot));
            self.quarantines.note_verified(container, filled.unreadable.keys().copied(), check);
            self.damaged.note_copies(repair, up_to);
        } else if filled.absent.contains(&true) {
            let effects = self.quarantines.begin(container);
            for (slot, indexes) in &filled.unreadable {
                self.quarantines.note_fill((container, *slot), undamaged(state, blocks, indexes), &filled.silent, now);
            }
            return effects;
        }
        Vec::new()
    }

    /// Takes the disks that an inventory shows to be rotten out of the margin. The next survey may wait long for repair.
    pub fn note_doubts(&mut self, findings: &[Finding], holdings: &[Holdings; SLOTS]) {
        if let Some(survey) = &mut self.survey {
            let mut doubted = distrust::doubted_holders(findings, holdings);
            doubted.extend(&survey.doubted);
            survey.doubted = Vec::from_iter(doubted);
        }
    }

    /// Takes out of `tasks` the fills that have just failed, since each has a rotten disk read a whole file.
    pub fn put_off_failed_fills(&mut self, tasks: &mut Vec<MaintenanceTask>, now: Duration) {
        self.quarantines.put_off_fills(tasks, now);
        tasks.retain(|task| match *task {
            MaintenanceTask::Reexamine { container, is_short: true } => !self.damaged.has_read_again(container),
            _ => true,
        });
    }

    /// Adds the checks of [`distrust::PreviousOwners`] to `tasks`, ahead of all but the reexaminations.
    pub fn add_checks_of_previous_owners(&mut self, tasks: &mut Vec<MaintenanceTask>, surveyed: Surveyed) {
        let lost = surveyed.state.index.damaged().filter(|(_, damage, _)| *damage == Damage::Lost);
        let quarantined = self.quarantines.unverified().map(|(container, _)| container);
        let harmed = lost.map(|(_, _, entry)| entry.location.container).chain(quarantined).collect();
        let at = tasks.iter().take_while(|task| matches!(task, MaintenanceTask::Reexamine { .. })).count();
        tasks.splice(at..at, self.previous_owners.checks_due(&harmed, surveyed));
    }

    /// Notes that a disk which the map does not name has a file with damaged blocks. Returns whether it is wanted.
    pub fn offer_stray(&mut self, holder: Holder, mount: Mount, file: File, has_lost_blocks: bool) -> bool {
        self.strays.offer(holder, mount, file, has_lost_blocks)
    }

    // What writers read.

    /// Whether all 12 owners have said what they hold. Until then, nothing may be offered to a writer.
    pub fn is_known(&self) -> bool {
        self.short.is_some()
    }

    /// Whether a read has failed, anywhere in the grid, since the last inventory. Some of the disks may now distrust
    /// themselves, so no commit passes before the next (R10).
    pub fn is_outdated(&self) -> bool {
        self.newest_note >= Some(self.inventory_version)
    }

    pub fn of(&self, container: ContainerId) -> ContainerHealth {
        match self.reach(container) {
            _ if self.quarantines.has(container) || self.doubted.contains(&container) => ContainerHealth::Quarantined,
            Some(reach) => ContainerHealth::Short { reach: reach.all },
            None => ContainerHealth::Sound,
        }
    }

    fn reach(&self, container: ContainerId) -> Option<Limit> {
        self.short.as_ref()?.get(&container).copied()
    }

    fn is_readable(&self, location: &Location) -> bool {
        match self.of(location.container) {
            _ if location.payload.fragments_needed() == 0 => true,
            ContainerHealth::Sound => true,
            ContainerHealth::Short { .. } => self.reach(location.container).is_some_and(|it| it.covers(location)),
            ContainerHealth::Quarantined => false,
        }
    }

    /// Whether a writer may be told that the block is stored.
    pub fn offer(&self, state: &State, domain: Domain, address: &Address) -> Offer {
        match state.offer(domain, address) {
            Offer::Hit(entry) | Offer::AfterTouch(entry) if !self.is_readable(&entry.location) => Offer::Missing,
            offer => offer,
        }
    }

    /// Whether the block is stored, undamaged and readable, so that no new copy of it is needed.
    pub fn is_sound(&self, state: &State, address: &Address) -> bool {
        let is_readable = |entry: Entry| self.is_readable(&entry.location);
        state.index.get(address).is_some_and(is_readable) && state.index.damage(address).is_none()
    }

    /// Whether a loss that is recorded in `container` may yet be undone by a previous owner that repair has not heard
    /// from, and that has not been given up.
    pub fn may_undo_losses(&self, container: ContainerId, map: &Map) -> bool {
        let supernode = map.supernodes.get(&self.supernode.prefix).unwrap_or(&self.supernode);
        self.damaged.unheard_about(container, supernode).iter().any(|(_, holder)| !map.is_forgotten(*holder))
    }

    /// The sets of disks that must still work for the blocks that count as readable to be so.
    pub fn relied_on(&self) -> &BTreeSet<Spread> {
        &self.relied_on
    }

    /// The sets of disks that hold some container. `None` unless a survey has shown that every block can be read.
    pub fn spreads_if_whole(&self, state: &State, supernode: &Supernode) -> Option<Vec<Spread>> {
        let survey = self.survey(state, supernode)?;
        let is_whole =
            !survey.suspects_a_loss() && self.can_tell(&survey) && !survey.has_quarantine && !self.is_outdated();
        is_whole.then(|| [survey.spreads, survey.unconfirmed_spreads].concat())
    }

    /// Whether the survey shows if anything is lost. A last batch that has been read is as good as any other, although it
    /// stays unconfirmed until all 12 owners have it.
    pub fn can_tell(&self, survey: &Survey) -> bool {
        !survey.undecided || (self.is_last_batch_readable == Some(true) && !survey.has_short_batch)
    }

    // What readers read.

    /// Whether no writer will rely on the copy until repair has checked it, in this term or in any later one. Only
    /// then may a client be told that the block is lost (R10).
    pub fn has_taken_in(&self, state: &State, read: &FailedRead) -> bool {
        !self.needs_a_quarantine(state, read) || self.quarantines.is_noted(read.location.container)
    }

    /// False if the copy is no longer in use, or the log calls it damaged, or every survey would find it out of reach.
    fn needs_a_quarantine(&self, state: &State, FailedRead { address, location, met_rot }: &FailedRead) -> bool {
        state.index.get(address).is_some_and(|entry| entry.location == *location)
            && state.index.damage(address).is_none()
            && (*met_rot || self.reach(location.container).is_none_or(|reach| reach.covers(location)))
    }

    // What repair reads.

    pub fn agenda(&self, surveyed: Surveyed, now: Duration) -> Agenda {
        let Surveyed { state, supernode, holdings, .. } = surveyed;
        Agenda {
            suspects: self.suspects.clone(),
            reexamine: self.damaged.is_look_due(surveyed.all_owners_answer(), now),
            // The unconfirmed blocks that a reexamination has left so cannot be read.
            unconfirmed: match self.damaged.has_been_reexamined() {
                false => unconfirmed_spreads(state, supernode, holdings),
                true => Vec::new(),
            },
        }
    }

    /// Whether every owner has verified its files since each loss in them was recorded, and so knows what it lacks.
    pub fn has_examined_all_losses(&self, surveyed: Surveyed) -> bool {
        self.quarantines.is_empty() && self.damaged.unexamined(surveyed).next().is_none()
    }

    /// Whether this term has had its first full look at the damaged blocks.
    pub fn has_been_reexamined(&self) -> bool {
        self.damaged.has_been_reexamined()
    }

    /// See [`Event::Repaired`].
    pub fn begin_check(&self) -> Check {
        self.quarantines.begin_check()
    }

    /// What the log is to say of a container's damaged blocks, after a repair on all 12 owners (R6).
    pub fn records_after(&self, repair: Repair, map: &Map) -> Vec<Record> {
        self.damaged.records_after(repair, &self.supernode, self.unheard(), map)
    }

    /// The holders that did not answer the last survey.
    pub fn unheard(&self) -> &[(u8, Holder)] {
        self.survey.as_ref().map_or(&[], |survey| &survey.unheard)
    }

    // What releases and the coordinator read.

    /// All that a survey says of losses and redundancy. `unconfirmed` is from the [`Agenda`].
    pub fn summarize(&self, surveyed: Surveyed, unconfirmed: Vec<Spread>) -> Survey {
        let Surveyed { state, supernode, holdings, findings } = surveyed;
        let mut survey = summarize(state, supernode, holdings, findings);
        survey.possible_losses.extend(self.damaged.possible_losses(state, supernode));
        for loss in self.quarantines.losses(surveyed) {
            crate::mark("a loss that cannot be recorded");
            survey.lost_blocks += loss.blocks;
            survey.possible_losses.push(loss);
        }
        survey.unconfirmed_blocks = self.damaged.unreadable_unconfirmed(state);
        survey.unconfirmed_spreads = unconfirmed;
        survey.doubted = distrust::doubted_previous_owners(supernode, findings, holdings);
        // A container that lacks blocks even with all 12 owners there is not reexamined, and so is not waited for.
        let is_cut_short = |container| {
            surveyed.all_owners_answer() && surveyed.finding(container).is_some_and(|it| it.repairable().is_some())
        };
        survey.check_pending = !self.damaged.has_been_reexamined()
            && state.index.damaged().any(|(_, _, entry)| !is_cut_short(entry.location.container));
        survey.undecided |= survey.check_pending && state.index.damaged().any(|(_, it, _)| it == Damage::Unconfirmed);
        if survey.lost_blocks > 0 {
            let orphans_are_unneeded = self.orphans_unneeded_from.is_some_and(|epoch| state.epoch() >= epoch);
            survey.possible_losses.extend(harmless_losses(surveyed, orphans_are_unneeded));
            survey.superseded = superseded(state, supernode, holdings, findings, self.damaged.copied());
        }
        survey
    }

    /// The last survey, with all that has been learnt since. The next may be minutes away, behind long repairs.
    pub fn survey(&self, latest: &State, supernode: &Supernode) -> Option<Survey> {
        let mut survey = self.survey.clone()?;
        if survey.lost_blocks == 0 {
            let recorded = self.damaged.possible_losses(latest, supernode);
            survey.lost_blocks = recorded.iter().map(|loss| loss.blocks).sum();
            survey.possible_losses.extend(recorded);
        }
        survey.lost_lists = latest.index.lost().filter(|entry| entry.shape.is_list()).count() as u64;
        survey.strays = self.strays.wanted();
        survey.check_pending |= !survey.strays.is_empty() || self.has_suspects();
        (survey.has_quarantine, survey.cleared) = (!self.quarantines.is_empty(), self.quarantines.cleared());
        survey.has_quarantine |= !self.doubted.is_empty();
        Some(survey)
    }

    /// The previous owners' files of which the last fill of their slot's owner has found it to have every byte.
    pub fn taken_over(&self) -> BTreeSet<HeldFile> {
        self.damaged.taken_over()
    }

    /// Whether some file is known to need checking.
    pub fn has_suspects(&self) -> bool {
        !self.suspects.is_empty()
    }
}
