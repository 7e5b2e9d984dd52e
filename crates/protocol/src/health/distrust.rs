//! Rot seldom ends where a read did. So once it has cost a block, the disks that had it are *distrusted*: none of their
//! files counts until it has been verified again (R10). Nor does a file whose rot has not been mended.

use std::collections::BTreeSet;

use super::{MAX_SUSPECTS, Surveyed};
use crate::{
    QUORUM, SLOTS,
    maintenance::{MaintenanceTask, Urgency},
    manifest::ContainerId,
    map::{Holder, Supernode},
    report::Spread,
    survey::{DiskState, Finding, Holdings},
};

/// The disks of `spread` whose files do not count.
fn doubted_in(id: ContainerId, spread: Spread, holdings: &[Holdings; SLOTS]) -> impl Iterator<Item = (u8, Holder)> {
    (0..).zip(spread).zip(holdings).filter_map(move |((slot, disk), holdings)| {
        let (holder, mount) = disk?;
        let mut inventories = holdings.owner.iter().chain(holdings.previous_owners.iter().map(|(_, it)| it));
        let inventory = inventories.find(|inventory| inventory.mount == mount)?;
        let held = inventory.containers.get(&id)?;
        (held.checked.is_none() && (held.has_rot || inventory.is_distrusted)).then_some((slot, holder))
    })
}

/// The containers that have enough fragments only with files that do not count.
pub(super) fn doubted_containers(findings: &[Finding], holdings: &[Holdings; SLOTS]) -> BTreeSet<ContainerId> {
    let is_doubted = |finding: &&Finding| {
        let spare = |spread: Spread| spread.iter().flatten().count().saturating_sub(QUORUM);
        finding.relied_on().is_some_and(|spread| doubted_in(finding.id, spread, holdings).count() > spare(spread))
    };
    findings.iter().filter(is_doubted).map(|finding| finding.id).collect()
}

/// The owners and previous owners that have a file which does not count, each with its slot.
pub(super) fn doubted_holders(findings: &[Finding], holdings: &[Holdings; SLOTS]) -> BTreeSet<(u8, Holder)> {
    findings.iter().flat_map(|finding| doubted_in(finding.id, finding.spread, holdings)).collect()
}

/// See [`crate::report::Survey::doubted`].
pub(super) fn doubted_previous_owners(
    supernode: &Supernode,
    findings: &[Finding],
    holdings: &[Holdings; SLOTS],
) -> Vec<(u8, Holder)> {
    let is_previous = |(slot, holder): &(u8, Holder)| supernode.slots[usize::from(*slot)].owner != *holder;
    let mut doubted = doubted_holders(findings, holdings);
    doubted.extend(findings.iter().flat_map(|finding| finding.unproven_previous_owners(holdings)).map(|(it, _)| it));
    doubted.into_iter().filter(is_previous).collect()
}

/// A disk learns of its rot only by verifying the file, and repair asks only owners. So in each term, previous owners are
/// asked once about each container in which a read has failed or a block is lost.
#[derive(Default)]
pub(super) struct PreviousOwners {
    answered: BTreeSet<(ContainerId, u8, Holder)>,
    /// The files of which a reader has got a bad fragment, from whichever holder. Each is asked about anew.
    reported: BTreeSet<(ContainerId, u8)>,
}

impl PreviousOwners {
    pub fn checks_due(&mut self, harmed: &BTreeSet<ContainerId>, surveyed: Surveyed) -> Vec<MaintenanceTask> {
        self.answered.retain(|(container, ..)| harmed.contains(container));
        let (mut tasks, reported) = (Vec::new(), std::mem::take(&mut self.reported));
        for (slot, holdings) in (0..).zip(surveyed.holdings) {
            for &(holder, ref disk) in &holdings.previous_owners {
                if disk.is_distrusted
                    || disk.disk != DiskState::Working
                    || surveyed.supernode.slots[usize::from(slot)].is_stray(holder)
                {
                    continue;
                }
                let is_due =
                    |id: &&_| disk.containers.contains_key(*id) && !self.answered.contains(&(**id, slot, holder));
                let check = |&container| MaintenanceTask::CheckPreviousOwner {
                    container,
                    slot,
                    holder,
                    urgency: Urgency::High,
                };
                let mut due = BTreeSet::from_iter(harmed.iter().filter(is_due));
                for file @ (id, _) in reported.iter().filter(|(_, at)| *at == slot) {
                    if disk.containers.get(id).is_some_and(|held| !held.has_rot) {
                        due.insert(id);
                        self.reported.insert(*file);
                    }
                }
                tasks.extend(due.into_iter().map(check));
            }
        }
        tasks
    }

    pub fn note_reports(&mut self, files: &[(ContainerId, u8)]) {
        self.reported.extend(files.iter().take(MAX_SUSPECTS.saturating_sub(self.reported.len())));
    }

    pub fn note_answer(&mut self, container: ContainerId, slot: u8, holder: Holder) {
        self.reported.remove(&(container, slot));
        self.answered.insert((container, slot, holder));
    }
}
