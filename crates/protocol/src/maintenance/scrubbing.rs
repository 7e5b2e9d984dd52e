//! Which files a scrub has yet to read, and when a pass is done.

use std::collections::{BTreeMap, BTreeSet};

use super::{GOLDEN_RATIO, MaintenanceTask, TaskPlanner, Urgency};
use crate::{
    SLOTS,
    map::{Holder, NodeId},
    survey::{Finding, Held, Inventory, Possession},
};

/// How far a supernode's scrubs have got. A pass is done when each file that the margin counts has been found good in it.
#[derive(Debug, Default)]
pub struct ScrubProgress {
    /// The latest pass that is done, if there is one.
    pub done: Option<u64>,
    /// What each node has yet to read in the present pass.
    pub unread_bytes: BTreeMap<NodeId, u64>,
}

impl ScrubProgress {
    fn note_unread(&mut self, holder: Holder, checked: Option<u64>, bytes: u64) {
        self.done = self.done.min(checked);
        *self.unread_bytes.entry(holder.node).or_default() += bytes.max(1);
    }
}

impl TaskPlanner<'_> {
    /// Returns the checks that are due.
    ///
    /// The files that have waited longest go first. So a pass that the next overtakes leaves none out, and a disk
    /// that has restarted and forgotten its checks goes on where the other disks have got to. A container
    /// of which no disk remembers a check may have waited longest of all.
    pub(super) fn scrubbing(&self) -> (Vec<MaintenanceTask>, ScrubProgress) {
        let (pass, urgency) = (self.scrub.pass, if self.scrub.requested { Urgency::Normal } else { Urgency::Low });
        let (mut tasks, mut progress) = (Vec::new(), self.progress_of_logs());
        for finding in self.repairable().rev() {
            let (container, bytes) = (finding.id, u64::from(finding.container.length));
            let checked = |slot: usize| match finding.owners[slot] {
                Possession::Lacks => Some(pass),
                Possession::Unproven => None,
                Possession::Holds(checked) => checked,
            };
            let mut slots = self.owners_where(|slot, _| checked(slot) < Some(pass) && finding.can_fill(slot));
            for slot in slots.iter().copied().map(usize::from) {
                progress.note_unread(self.supernode.slots[slot].owner, checked(slot), bytes);
            }
            let owner = |slot: &u8| self.holdings[usize::from(*slot)].answering();
            slots.retain(|slot| !owner(slot).is_some_and(|owner| mending_lacks_room(finding, owner)));
            let remembered = |owner: &Possession| if let Possession::Holds(checked) = owner { *checked } else { None };
            let rank = finding.owners.iter().filter_map(remembered).min();
            tasks.extend(self.fill(finding, slots, urgency).map(|task| (rank, task)));

            for slot in 0..SLOTS as u8 {
                let left = self.left_with_previous_owner(finding, slot.into());
                let Some((holder, held)) = left.filter(|(_, held)| held.checked < Some(pass)) else { continue };
                progress.note_unread(holder, held.checked, bytes);
                let previous_owners = &self.holdings[usize::from(slot)].previous_owners;
                let is_distrusted = previous_owners.iter().any(|(it, disk)| *it == holder && disk.is_distrusted);
                let urgency = if is_distrusted { Urgency::Normal } else { urgency };
                if !held.is_unproven(finding.sampled) {
                    tasks.push((rank, MaintenanceTask::CheckPreviousOwner { container, slot, holder, urgency }));
                }
            }
        }
        // If all the disks keep restarting, nobody remembers. So each term begins somewhere else.
        let first = ((self.supernode.term.0.wrapping_mul(GOLDEN_RATIO) >> 32) * tasks.len() as u64) >> 32;
        tasks.rotate_left(first as usize);
        let log_checked = |slot: u8| self.holdings[usize::from(slot)].answering().filter(|it| it.joined)?.log_checked;
        let logs = (0..SLOTS as u8).filter_map(|slot| Some((slot, log_checked(slot).filter(|it| *it < pass)?)));
        tasks.splice(..0, logs.map(|(slot, checked)| (Some(checked), MaintenanceTask::CheckLog(slot))));
        tasks.sort_by_key(|(rank, _)| *rank);
        (tasks.into_iter().map(|(_, task)| task).collect(), progress)
    }

    /// R8: the margin waits for these, as for an owner's. A file with rot is repaired instead.
    pub(super) fn checks_of_returned_disks(&self) -> impl Iterator<Item = MaintenanceTask> {
        self.repairable().flat_map(|finding| {
            let unread = finding.unproven_previous_owners(self.holdings).filter(|(_, held)| !held.has_rot);
            let (container, urgency) = (finding.id, Urgency::Normal);
            unread.map(move |((slot, holder), _)| MaintenanceTask::CheckPreviousOwner {
                container,
                slot,
                holder,
                urgency,
            })
        })
    }

    /// Counts the logs that are unread, and all that the silent owners should have. A pass does without an owner only if
    /// the coordinator has left that out of the term, and no block is out of reach.
    fn progress_of_logs(&self) -> ScrubProgress {
        let mut progress = ScrubProgress { done: Some(self.scrub.pass), ..ScrubProgress::default() };
        for (slot, holdings) in self.supernode.slots.iter().zip(self.holdings) {
            if let Some(owner) = holdings.answering().filter(|owner| owner.log_checked < Some(self.scrub.pass)) {
                progress.note_unread(slot.owner, owner.log_checked, owner.log_bytes);
            } else if holdings.silent && (slot.mount.is_some() || self.findings.iter().any(Finding::is_out_of_reach)) {
                let bytes = self.findings.iter().map(|finding| u64::from(finding.container.length));
                progress.note_unread(slot.owner, None, bytes.sum());
            }
        }
        progress
    }

    /// The file that the margin counts for this slot, if it is a previous owner's.
    pub(super) fn left_with_previous_owner(&self, finding: &Finding, slot: usize) -> Option<(Holder, Held)> {
        let (holder, _) = finding.spread[slot].filter(|(holder, _)| *holder != self.supernode.slots[slot].owner)?;
        let (_, inventory) = self.holdings[slot].previous_owners.iter().find(|(other, _)| *other == holder)?;
        Some((holder, *inventory.containers.get(&finding.id)?))
    }

    /// Which task of a scheduled scrub is to run beside the rewrites: the first whose container they do not replace.
    pub(super) fn scrub_beside(&self, rewrites: &[MaintenanceTask], scrubbing: &[MaintenanceTask]) -> Option<usize> {
        let replaced: BTreeSet<_> = rewrites.iter().flat_map(MaintenanceTask::containers).collect();
        let stays = |task: &MaintenanceTask| !task.containers().iter().any(|id| replaced.contains(id));
        scrubbing.iter().position(stays).filter(|_| !self.scrub.requested && !rewrites.is_empty())
    }

    /// The check of the files that have waited longest, if a whole pass has gone by without them.
    pub(super) fn most_overdue_scrub(&self) -> Option<MaintenanceTask> {
        let missed_a_pass = |owner: &Possession| match *owner {
            Possession::Holds(checked) => checked.filter(|checked| checked.saturating_add(1) < self.scrub.pass),
            _ => None,
        };
        let last_check = |finding: &Finding| finding.owners.iter().filter_map(missed_a_pass).min();
        let overdue = self.in_reach().filter_map(|finding| Some((last_check(finding)?, finding)));
        let (_, finding) = overdue.min_by_key(|(checked, _)| *checked)?;
        let slots = self.owners_where(|slot, _| missed_a_pass(&finding.owners[slot]).is_some());
        Some(match self.is_open(finding.id) {
            true => MaintenanceTask::Close,
            false => MaintenanceTask::OverdueScrub { container: finding.id, slots },
        })
    }
}

/// Whether the owner has found rot in its file, and has no room for a new one. To read it again would show nothing new.
pub(super) fn mending_lacks_room(finding: &Finding, owner: &Inventory) -> bool {
    owner
        .containers
        .get(&finding.id)
        .is_some_and(|held| held.awaits_room && u64::from(held.length) > owner.room.compaction)
}
