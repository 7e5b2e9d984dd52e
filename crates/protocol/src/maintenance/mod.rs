//! Plans a leader's background work from its survey, most urgent first (R13): repair, checkpoints, compaction and
//! scrubbing.

mod conversion;
mod load;
mod rewrites;
mod scrubbing;
mod striping;
#[cfg(test)]
mod tests;

use std::{cmp::Reverse, collections::BTreeSet};

use serde::{Deserialize, Serialize};

pub(crate) use self::rewrites::MAX_CONTAINERS_AHEAD;
use self::scrubbing::mending_lacks_room;
pub use self::{
    conversion::Conversion,
    load::{Gauge, Load},
    scrubbing::ScrubProgress,
    striping::{Inflow, Lull, sort_for_stripes, striped_containers},
};
use crate::{
    QUORUM, SLOTS,
    manifest::ContainerId,
    map::{Holder, Scrub, Settings, Supernode},
    report::Spread,
    rescue::{Lengths, Rescue},
    state::{Damage, State},
    survey::{Finding, Held, Holdings, Inventory, Limit, Possession, Shortage},
};

/// As a fraction of 2^64. Its multiples spread evenly, however many are taken.
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// So many of a survey's rewrites go ahead of ordinary repairs while backups are about to fill a disk.
const REWRITES_AHEAD: usize = 2;
/// A disk with room for fewer containers than this may be asked for all of it at once, by as many leaders.
const SCARCE_CONTAINERS: u64 = 8;

/// How much of the budget some background work may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// A scheduled scrub.
    Low,
    /// It adds to no margin, and nobody waits for it: a move for balance, or compaction that nobody has asked for.
    Deferrable,
    Normal,
    /// The container has only one fragment to spare, or more than three of its files are suspect.
    High,
    /// The container has no fragment to spare.
    Critical,
    /// Backups are waiting for the work, or soon will be. So it is no background work, and has no budget.
    Awaited,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MaintenanceTask {
    /// Have these slots' owners verify their files of a container, and fetch what they lack.
    Fill {
        container: ContainerId,
        slots: Vec<u8>,
        urgency: Urgency,
        /// Set if the container's last blocks cannot be repaired: for each slot, where to stop.
        up_to: Option<[Limit; SLOTS]>,
    },
    /// Verify files that a whole scrub pass has left out, beside the repairs and at their pace.
    OverdueScrub {
        container: ContainerId,
        slots: Vec<u8>,
    },
    /// Have a previous owner verify a file that the margin counts. It mends nothing.
    CheckPreviousOwner {
        container: ContainerId,
        slot: u8,
        holder: Holder,
        urgency: Urgency,
    },
    /// Fill a container on all 12 owners, and then record which of its damaged blocks are complete after all.
    Reexamine {
        container: ContainerId,
        /// No owner can fill all of it. So its lost blocks are only read, and rescued if they come.
        is_short: bool,
    },
    /// As much of a reexamination as can be done while some owners are away: fill the container on the others.
    FillDamaged {
        container: ContainerId,
        slots: Vec<u8>,
    },
    /// Copy the undamaged blocks of these containers into a new container.
    Rewrite(Vec<ContainerId>),
    /// The same, and give the blocks the parity that their domains have chosen.
    Convert(Vec<ContainerId>, Conversion),
    /// A rewrite only for the sake of stripes, which groups the blocks by parity and domain.
    Stripe(Vec<ContainerId>),
    /// Rewrite the blocks that [need a rescue](crate::rescue) from these files: the unconfirmed ones, or else the others.
    Rescue {
        container: ContainerId,
        files: Lengths,
        unconfirmed: bool,
    },
    /// Record as lost the container's lists that these files are too few for. Until then they count as a backup's blocks.
    RecordLostLists {
        container: ContainerId,
        files: Lengths,
    },
    /// Close the open container, since only closed containers are checked or rewritten.
    Close,
    CheckLog(u8),
    Checkpoint {
        thorough: bool,
    },
}

impl MaintenanceTask {
    /// The containers whose blocks the task reads.
    pub fn containers(&self) -> &[ContainerId] {
        match self {
            Self::Fill { container, .. }
            | Self::OverdueScrub { container, .. }
            | Self::CheckPreviousOwner { container, .. }
            | Self::Reexamine { container, .. }
            | Self::Rescue { container, .. }
            | Self::RecordLostLists { container, .. }
            | Self::FillDamaged { container, .. } => std::slice::from_ref(container),
            Self::Rewrite(sources) | Self::Convert(sources, _) | Self::Stripe(sources) => sources,
            Self::Close | Self::CheckLog(_) | Self::Checkpoint { .. } => &[],
        }
    }
}

pub struct TaskPlanner<'a> {
    pub state: &'a State,
    pub supernode: &'a Supernode,
    pub holdings: &'a [Holdings; SLOTS],
    pub findings: &'a [Finding],
    /// See [`crate::report::Survey::unconfirmed_spreads`].
    pub unconfirmed: &'a [Spread],
    pub settings: &'a Settings,
    pub scrub: &'a Scrub,
    /// Files in which a reader has found a bad fragment.
    pub suspects: &'a BTreeSet<(ContainerId, u8)>,
    /// Containers whose last rewrite has failed.
    pub failed_rewrites: &'a BTreeSet<ContainerId>,
    pub conversion: Conversion,
    /// See [`Conversion::containers`].
    pub unconverted: &'a BTreeSet<ContainerId>,
    /// Some supernode of the grid may have blocks that cannot be read.
    pub loss_suspected: bool,
    /// All 12 peers have taken the term's first batch, so records can be written.
    pub open: bool,
    /// It is time for another look at the damaged blocks.
    pub reexamine: bool,
    /// An operator is waiting for space.
    pub thorough: bool,
    /// That operator wants no garbage left at all.
    pub erasing: bool,
    /// No whole checkpoint has been written for that erasure yet, so the log or an old run may hold deleted roots.
    pub log_unerased: bool,
    /// The log is so long that clients will soon be held back, unless a checkpoint trims it (R19).
    pub checkpoint_overdue: bool,
    /// Some owner has no room for the checkpoint that was last tried.
    pub checkpoint_lacks_room: bool,
    /// Backups are coming in.
    pub busy: bool,
}

#[derive(Debug, Default)]
pub struct MaintenanceTasks {
    pub list: Vec<MaintenanceTask>,
    pub scrubbed: ScrubProgress,
    /// There is too little left to gain from compaction.
    pub compacted: bool,
    /// Some container is due to be compacted, though that may have to wait for other work. Or a log is due to be
    /// trimmed, and that waits for room.
    pub rewriting: bool,
    /// Some repair, rewrite or checkpoint does not fit on an owner, and no rewrite is left in.
    pub lacks_room: bool,
    /// See [`crate::report::Survey::awaits_close`].
    pub awaits_close: bool,
}

impl TaskPlanner<'_> {
    pub fn tasks(&self) -> MaintenanceTasks {
        let writable = self.open && self.owners().count() == SLOTS;
        let rewrites = if writable { self.rewrites() } else { Vec::new() };
        let (mut rewrites, too_large): (Vec<_>, Vec<_>) = rewrites.into_iter().partition(|task| self.fits(task));
        let is_compact = writable && rewrites.is_empty() && too_large.is_empty();
        let lacks_room = rewrites.is_empty() && (!too_large.is_empty() || self.repair_lacks_room());
        // An owner that has joined without the checkpoint goes on trying to fetch it.
        let lacks_checkpoint = |owner: &Inventory| owner.joined && owner.log_checked.is_none() && owner.is_full();
        let checkpoint_waits = self.checkpoint_lacks_room && self.wants_checkpoint();
        let awaits_room = checkpoint_waits || self.owners().any(lacks_checkpoint);
        let lacks_room = lacks_room || (rewrites.is_empty() && awaits_room);
        let (mut scrubbing, scrubbed) = self.scrubbing();
        // Each rewrite lengthens the log, so the whole checkpoint that ends a collection waits until none is left.
        let thorough = self.thorough && rewrites.is_empty();
        let checkpoint =
            (writable && self.is_checkpoint_due(thorough)).then_some(MaintenanceTask::Checkpoint { thorough });
        let compacted = is_compact && checkpoint.is_none() && !self.log_unerased;

        let (mut urgent, mut repairs): (Vec<_>, Vec<_>) = self
            .repairs(&rewrites)
            .partition(|task| matches!(task, MaintenanceTask::Fill { urgency, .. } if *urgency >= Urgency::High));
        let (rescues, without_room): (Vec<_>, Vec<_>) = self.rescues().partition(|(_, has_room)| *has_room);
        let lacks_room = lacks_room || (rewrites.is_empty() && !without_room.is_empty());
        urgent.extend(rescues.into_iter().map(|(task, _)| task).chain(self.lost_lists()).filter(|_| writable));
        let may_convert = writable && rewrites.is_empty() && (scrubbing.is_empty() || !self.scrub.requested);
        let conversions = if may_convert && !self.unconverted.is_empty() { self.conversions() } else { Vec::new() };
        // A node that keeps restarting always has files to verify. That must not keep the others from finding their rot.
        if !repairs.is_empty() || !conversions.is_empty() {
            repairs.splice(..0, self.most_overdue_scrub());
        }
        // On a well-filled grid compaction may never pause, and a scheduled scrub takes none of its budget.
        let scrub = Vec::from_iter(self.scrub_beside(&rewrites, &scrubbing).map(|index| scrubbing.remove(index)));
        rewrites.truncate(self.most_rewrites());
        if self.busy && self.any_nearly_full() {
            repairs.splice(..0, rewrites.drain(..rewrites.len().min(REWRITES_AHEAD)));
        }
        repairs.splice(..0, self.checks_of_returned_disks());
        let reexaminations = self.reexaminations(writable).filter(|_| self.reexamine).collect();
        // Commits wait for unconfirmed blocks, and repairs can take hours. Those without data are in no spread.
        let mut damaged = self.state.index.damaged();
        let is_awaited = !self.unconfirmed.is_empty()
            || damaged
                .any(|(_, damage, it)| damage == Damage::Unconfirmed && it.location.payload.fragments_needed() == 0);
        let [first, second] = match is_awaited {
            true => [reexaminations, urgent],
            false => [urgent, reexaminations],
        };
        let logs = self.owners_where(|_, owner| owner.joined && owner.log_checked.is_none());
        // An owner that is still fetching the last checkpoint could not seal the next.
        let checkpoint = checkpoint.filter(|_| logs.is_empty());
        let logs = logs.into_iter().map(MaintenanceTask::CheckLog).chain(checkpoint).collect();
        let mut lists = [first, second, logs, repairs, scrub, rewrites, conversions, scrubbing];
        // Backups wait for an overdue checkpoint, so it goes before every repair.
        if self.checkpoint_overdue {
            lists[usize::from(is_awaited)..3].rotate_right(1);
        }
        MaintenanceTasks {
            awaits_close: self.open && !writable && lists.iter().flatten().any(|task| *task == MaintenanceTask::Close),
            list: lists.into_iter().flatten().filter(|task| writable || *task != MaintenanceTask::Close).collect(),
            scrubbed,
            compacted,
            rewriting: !is_compact || checkpoint_waits,
            lacks_room,
        }
    }

    /// The containers of which some part can be repaired, or copied from a previous owner.
    fn repairable(&self) -> impl DoubleEndedIterator<Item = &Finding> {
        self.findings.iter().filter(|finding| (0..SLOTS).any(|slot| finding.can_fill(slot)))
    }

    /// The containers of which no block is out of reach.
    fn in_reach(&self) -> impl DoubleEndedIterator<Item = &Finding> {
        self.findings.iter().filter(|finding| !finding.is_out_of_reach())
    }

    /// The containers that are worth rewriting. Any other would stay beside its copy.
    fn rewritable(&self) -> impl DoubleEndedIterator<Item = &Finding> {
        self.findings.iter().filter(|finding| finding.can_be_emptied())
    }

    /// The owners that are answering, and so can be given work.
    fn owners(&self) -> impl Iterator<Item = &Inventory> {
        self.holdings.iter().filter_map(Holdings::answering)
    }

    /// The slots of the answering owners that pass `test`.
    fn owners_where(&self, test: impl Fn(usize, &Inventory) -> bool) -> Vec<u8> {
        let passes = |slot: &usize| self.holdings[*slot].answering().is_some_and(|owner| test(*slot, owner));
        (0..SLOTS).filter(passes).map(|slot| slot as u8).collect()
    }

    fn is_open(&self, id: ContainerId) -> bool {
        self.state.index.open_container().is_some_and(|(open, _)| open == id)
    }

    fn fill(&self, finding: &Finding, mut slots: Vec<u8>, urgency: Urgency) -> Option<MaintenanceTask> {
        let container = finding.id;
        slots.retain(|slot| finding.can_fill(usize::from(*slot)));
        // An owner verifies all of its own file, even if that is among the few that go on further.
        let own = |slot: &Holdings| Some(slot.answering()?.containers.get(&container)?.limit());
        let end = |slot: usize| own(&self.holdings[slot]).unwrap_or_default().union(finding.fillable(slot));
        // An unconfirmed batch lies beyond the container's length, and a move must take that along too (R20).
        let limit = |slot: usize| if end(slot).all < finding.container.length { end(slot) } else { Limit::NONE };
        let up_to = finding.repairable().map(|_| std::array::from_fn(limit));
        match slots[..] {
            [] => None,
            _ if self.is_open(container) => Some(MaintenanceTask::Close),
            _ => Some(MaintenanceTask::Fill { container, slots, urgency, up_to }),
        }
    }

    /// Containers with the fewest fragments first, and among those the ones with the most files to verify.
    fn repairs(&self, rewrites: &[MaintenanceTask]) -> impl Iterator<Item = MaintenanceTask> {
        let mut rewritten = BTreeSet::<ContainerId>::new();
        for task in rewrites {
            if let MaintenanceTask::Rewrite(sources) = task {
                rewritten.extend(sources.iter().filter(|id| !self.failed_rewrites.contains(id)));
            }
        }
        let mut findings: Vec<_> = self.repairable().collect();
        let unproven = |finding: &Finding| finding.owners.iter().filter(|it| **it == Possession::Unproven).count();
        findings.sort_by_key(|finding| (finding.fragments(), Reverse(unproven(finding))));
        findings.into_iter().filter_map(move |finding| {
            let suspects = self.suspects.range((finding.id, 0)..=(finding.id, u8::MAX)).count();
            // Two fragments on one node are lost together.
            let nodes = BTreeSet::from_iter(finding.spread.iter().flatten().map(|(holder, _)| holder.node)).len();
            let urgency = match finding.fragments().min(nodes).saturating_sub(QUORUM) {
                0 => Urgency::Critical,
                1 => Urgency::High,
                // Blocks may be lost, and deduplication suffers until that is known (R10).
                _ if suspects > SLOTS - QUORUM => Urgency::High,
                _ => Urgency::Normal,
            };
            // A file with a gap, or with only its 8+4 blocks, is only mended, which leaves the disk no fuller.
            let is_there = |held: &Held| held.has_gap || held.parity_four >= finding.container.length.max(1);
            let has_gap = |owner: &Inventory| owner.containers.get(&finding.id).is_some_and(is_there);
            let room = |it: &Inventory| if has_gap(it) { it.room.compaction } else { it.room.for_repair(urgency) };
            let mut slots = self.owners_where(|slot, owner| match finding.owners[slot] {
                // A task that must fail would take the turn of those that free space.
                Possession::Lacks if u64::from(finding.container.length) > room(owner) => false,
                Possession::Lacks if self.is_needed_for_another_slot(finding, slot, urgency) => false,
                Possession::Lacks if urgency == Urgency::Critical => true,
                Possession::Lacks if self.left_with_previous_owner(finding, slot).is_some_and(|it| it.1.has_rot) => {
                    true
                }
                Possession::Lacks if self.supernode.slots[slot].absent_owner.is_some() => false,
                // A rewrite brings the owner its share too, and spares it a file that is about to be dropped.
                Possession::Lacks if urgency == Urgency::Normal && rewritten.contains(&finding.id) => false,
                Possession::Lacks => urgency == Urgency::High || !owner.is_full() || has_gap(owner),
                Possession::Unproven if !mending_lacks_room(finding, owner) => true,
                Possession::Unproven | Possession::Holds(_) => self.suspects.contains(&(finding.id, slot as u8)),
            });
            let is_only_moving = |slot: &u8| {
                finding.owners[usize::from(*slot)] == Possession::Lacks
                    && self.left_with_previous_owner(finding, usize::from(*slot)).is_some_and(|(_, it)| !it.has_rot)
            };
            if finding.fragments() == SLOTS && suspects == 0 && slots.iter().all(is_only_moving) {
                return self.fill(finding, slots, Urgency::Deferrable);
            }
            if urgency == Urgency::Critical {
                self.spare_the_reserves(finding, &mut slots);
            }
            self.fill(finding, slots, urgency)
        })
    }

    /// The reserve is for one fragment to spare, and other containers need that too. So of the `slots` that lack the
    /// container, those that are short of room wait, but for the one with the most.
    fn spare_the_reserves(&self, finding: &Finding, slots: &mut Vec<u8>) {
        let room = |slot: &u8| {
            let owner = self.holdings[usize::from(*slot)].answering()?;
            let is_new = finding.owners[usize::from(*slot)] == Possession::Lacks
                && finding.spread[usize::from(*slot)].is_none()
                && !owner.containers.contains_key(&finding.id);
            is_new.then_some(owner.room.repair).zip(Some(owner.room.growth))
        };
        let roomiest = slots.iter().filter_map(|slot| Some((room(slot)?, *slot))).max().map(|(_, slot)| slot);
        let is_short = |slot: &u8| {
            room(slot).is_some_and(|(room, _)| room < SCARCE_CONTAINERS * u64::from(finding.container.length))
        };
        slots.retain(|slot| Some(*slot) == roomiest || !is_short(slot));
    }

    /// Each with whether the owners have room for it. A rescue frees no space, since the lost blocks keep their container
    /// (R20). So it leaves room for backups, unless it is for the one batch on which their commits may hang.
    fn rescues(&self) -> impl Iterator<Item = (MaintenanceTask, bool)> {
        let short = self.findings.iter().filter_map(|finding| Some((finding.id, finding.shortage.as_ref()?)));
        short.flat_map(move |(container, &Shortage { readable: files, rescue, .. })| {
            let Rescue { remnant, unconfirmed } = rescue;
            let due = [(unconfirmed, true), (remnant, false)].into_iter().filter(|(length, _)| *length > 0);
            due.map(move |(length, unconfirmed)| {
                let has_room = |it: &Inventory| length <= it.room.growth && (unconfirmed || !it.is_nearly_full());
                match self.is_open(container) {
                    true => (MaintenanceTask::Close, true),
                    false => (MaintenanceTask::Rescue { container, files, unconfirmed }, self.owners().all(has_room)),
                }
            })
        })
    }

    /// The containers that are short only of lists, none of which a rescue could save.
    fn lost_lists(&self) -> impl Iterator<Item = MaintenanceTask> {
        self.findings.iter().filter_map(|finding| {
            let shortage = finding.shortage.as_ref().filter(|it| it.lacks_only_lists && it.rescue.remnant == 0)?;
            Some(MaintenanceTask::RecordLostLists { container: finding.id, files: shortage.readable })
        })
    }

    /// R12: whether the slot's owner has this container as the previous owner of another slot, and has yet to pass it on.
    /// Owners that would wait for each other in a ring do not wait, and so are filled together.
    fn is_needed_for_another_slot(&self, finding: &Finding, slot: usize, urgency: Urgency) -> bool {
        let is_filled = |at: usize| urgency == Urgency::Critical || self.supernode.slots[at].absent_owner.is_none();
        self.awaited_by(finding, slot).any(|first| {
            let (mut reached, mut unvisited) = (BTreeSet::from([first]), vec![first]);
            while let Some(at) = unvisited.pop() {
                if matches!(finding.owners[at], Possession::Lacks) && is_filled(at) {
                    unvisited.extend(self.awaited_by(finding, at).filter(|next| reached.insert(*next)));
                }
            }
            !reached.contains(&slot)
        })
    }

    /// The other slots whose owners have yet to take this container over from the node that owns `slot`.
    fn awaited_by(&self, finding: &Finding, slot: usize) -> impl Iterator<Item = usize> {
        let (slots, node) = (&self.supernode.slots, self.supernode.slots[slot].owner.node);
        (0..SLOTS).filter(move |other| *other != slot).filter(move |other| match finding.owners[*other] {
            Possession::Lacks => finding.spread[*other].is_some_and(|(holder, _)| holder.node == node),
            Possession::Unproven => slots[*other].previous_owners.iter().any(|holder| holder.node == node),
            Possession::Holds(_) => false,
        })
    }

    fn repair_lacks_room(&self) -> bool {
        self.repairable().any(|finding| {
            let lacks_room = |slot: usize, owner: &Inventory| {
                finding.owners[slot] == Possession::Lacks
                    && self.supernode.slots[slot].absent_owner.is_none()
                    && (owner.is_full() || u64::from(finding.container.length) > owner.room.repair)
            };
            !self.owners_where(|slot, owner| lacks_room(slot, owner) || mending_lacks_room(finding, owner)).is_empty()
        })
    }

    fn reexaminations(&self, writable: bool) -> impl Iterator<Item = MaintenanceTask> {
        let mut containers: BTreeSet<_> =
            self.state.index.damaged().map(|(_, _, entry)| entry.location.container).collect();
        let mut short = Vec::new();
        for finding in self.findings.iter().filter(|finding| finding.repairable().is_some()) {
            containers.remove(&finding.id);
            short.extend((writable && finding.has_lost_blocks).then_some(finding.id));
        }
        let slots = self.owners_where(|_, _| true);
        let others = containers.into_iter().filter_map(move |container| match slots.len() {
            _ if self.is_open(container) => Some(MaintenanceTask::Close),
            // With all 12 owners there, the term is about to open or to be replaced.
            SLOTS => writable.then_some(MaintenanceTask::Reexamine { container, is_short: false }),
            _ => Some(MaintenanceTask::FillDamaged { container, slots: slots.clone() }),
        });
        others.chain(short.into_iter().map(|container| match self.is_open(container) {
            true => MaintenanceTask::Close,
            false => MaintenanceTask::Reexamine { container, is_short: true },
        }))
    }

    pub fn wants_checkpoint(&self) -> bool {
        self.is_checkpoint_due(self.thorough)
    }

    fn is_checkpoint_due(&self, thorough: bool) -> bool {
        (thorough && self.log_unerased)
            || self.owners().any(|owner| {
                let least_bytes = if thorough { 1024 } else { self.settings.checkpoint_after_bytes };
                owner.checkpoint.is_due(owner.log_bytes, self.state, least_bytes, thorough)
            })
    }
}
