//! Rot seldom ends where a read did. So once it has cost a block, the disks that had it are *distrusted*: none of their
//! files counts until it has been verified again (R10). Nor does a file whose rot has not been mended.

use std::collections::BTreeSet;

use crate::{
    QUORUM, SLOTS,
    manifest::ContainerId,
    map::{Holder, Supernode},
    report::Spread,
    survey::{Finding, Holdings},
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

/// See [`crate::report::Survey::doubted`].
pub(super) fn doubted_previous_owners(
    supernode: &Supernode,
    findings: &[Finding],
    holdings: &[Holdings; SLOTS],
) -> Vec<(u8, Holder)> {
    let doubted = findings.iter().flat_map(|finding| doubted_in(finding.id, finding.spread, holdings));
    let is_previous = |(slot, holder): &(u8, Holder)| supernode.slots[usize::from(*slot)].owner != *holder;
    BTreeSet::from_iter(doubted.filter(is_previous)).into_iter().collect()
}
