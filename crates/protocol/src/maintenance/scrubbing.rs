//! Which files a scrub has yet to read, and when a pass is done.

use std::collections::BTreeSet;

use super::{GOLDEN_RATIO, MaintenanceTask, TaskPlanner, Urgency};
use crate::{
    SLOTS,
    survey::{Finding, Possession},
};

impl TaskPlanner<'_> {
    /// Returns the checks that are due, and [`super::MaintenanceTasks::scrubbed`].
    ///
    /// The files that have waited longest go first. So a pass that the next overtakes leaves none out, and a disk
    /// that has restarted and forgotten its checks goes on where the other disks have got to. A container
    /// of which no disk remembers a check may have waited longest of all.
    pub(super) fn scrubbing(&self) -> (Vec<MaintenanceTask>, Option<u64>) {
        let (pass, urgency) = (self.scrub.pass, if self.scrub.requested { Urgency::Normal } else { Urgency::Low });
        let (mut tasks, mut scrubbed) = (Vec::new(), Some(pass));
        for finding in self.repairable().rev() {
            let checked = |slot: usize| match finding.owners[slot] {
                Possession::Lacks => Some(pass),
                Possession::Unproven => None,
                Possession::Holds(checked) => checked,
            };
            let slots = self.owners_where(|slot, _| checked(slot) < Some(pass) && finding.can_fill(slot));
            scrubbed = slots.iter().map(|slot| checked(usize::from(*slot))).fold(scrubbed, Option::min);
            let remembered = |owner: &Possession| if let Possession::Holds(checked) = owner { *checked } else { None };
            let rank = finding.owners.iter().filter_map(remembered).min();
            tasks.extend(self.fill(finding, slots, urgency).map(|task| (rank, task)));
        }
        // If all the disks keep restarting, nobody remembers. So each term begins somewhere else.
        let first = ((self.supernode.term.0.wrapping_mul(GOLDEN_RATIO) >> 32) * tasks.len() as u64) >> 32;
        tasks.rotate_left(first as usize);
        let log_checked = |slot: u8| self.holdings[usize::from(slot)].answering().filter(|it| it.joined)?.log_checked;
        let logs = (0..SLOTS as u8).filter_map(|slot| Some((slot, log_checked(slot).filter(|it| *it < pass)?)));
        let logs = logs.map(|(slot, checked)| (Some(checked), MaintenanceTask::CheckLog(slot)));
        scrubbed = logs.clone().map(|(checked, _)| checked).fold(scrubbed, Option::min);
        tasks.splice(..0, logs);
        tasks.sort_by_key(|(rank, _)| *rank);
        (tasks.into_iter().map(|(_, task)| task).collect(), scrubbed)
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
