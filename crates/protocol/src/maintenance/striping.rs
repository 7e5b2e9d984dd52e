//! Striping: rewriting new containers once, while the disks are idle, so that each block lies on one or two and not on nine.
//!
//! It adds to no margin and frees no space. So it makes way for all other work, and nobody waits for it.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_block::Address;

use super::{MaintenanceTask, TaskPlanner, Urgency};
use crate::{
    QUORUM, SLOTS,
    erasure::Payload,
    limits::Limits,
    manifest::{ContainerId, Location},
    state::State,
    survey::{Finding, Possession},
};

/// A rewrite leaves at most one block of each parity without a neighbour to share a stripe with.
const MAX_LEFT_OVER: usize = 2;

/// Many domains write at once, and a restore reads one. Within each, the blocks keep their order.
pub fn sort_for_stripes(blocks: &mut [(Address, Location)], state: &State, limits: &Limits) {
    blocks.sort_by_cached_key(|(address, Location { payload, .. })| {
        (payload.parity as u8, !fits_half_a_stripe(payload, limits), state.index.get(address).map(|it| it.shape.domain))
    });
}

/// Whether any two such blocks fit into one stripe.
fn fits_half_a_stripe(payload: &Payload, limits: &Limits) -> bool {
    2 * payload.share_bytes() as usize <= limits.stripe_length()
}

/// The closed containers that have little to gain from a rewrite into stripes. This takes a pass over the whole index.
pub fn striped_containers(state: &State, limits: &Limits) -> BTreeSet<ContainerId> {
    let mut loose = BTreeMap::<_, (usize, u64)>::new();
    for (_, entry) in state.index.range(..) {
        let payload = entry.location.payload;
        if payload.stripe.is_none() && payload.compressed_bytes > 0 && fits_half_a_stripe(&payload, limits) {
            let (blocks, bytes) = loose.entry(entry.location.container).or_default();
            (*blocks, *bytes) = (*blocks + 1, *bytes + u64::from(payload.share_bytes()));
        }
    }
    let open = state.index.open_container().map(|(id, _)| id);
    let is_loose = |id, live_bytes: u32| {
        loose.get(id).is_some_and(|(blocks, bytes)| *blocks > MAX_LEFT_OVER && 4 * bytes >= live_bytes.into())
    };
    let closed = state.index.containers().iter().filter(|(id, _)| Some(**id) != open);
    closed.filter(|(id, container)| !is_loose(*id, container.live_bytes)).map(|(id, _)| *id).collect()
}

impl TaskPlanner<'_> {
    /// The tasks that stripe the containers which are not known to be `striped`, given the `other` tasks that are due.
    pub fn stripings(
        &self,
        other: &[MaintenanceTask],
        striped: &BTreeSet<ContainerId>,
        limits: &Limits,
    ) -> Vec<MaintenanceTask> {
        let is_idle = !(self.busy || self.thorough || self.scrub.requested)
            && other.iter().all(|task| matches!(task, MaintenanceTask::Fill { urgency: Urgency::Low, .. }));
        let is_whole = |finding: &Finding| finding.owners.iter().all(|it| matches!(it, Possession::Holds(_)));
        let is_healthy = self.open
            && !self.loss_suspected
            && self.owners().count() == SLOTS
            && self.state.index.damaged().next().is_none()
            && self.findings.iter().all(|finding| is_whole(finding) || self.is_open(finding.id));
        if !(is_idle && is_healthy && self.has_ample_room()) {
            return Vec::new();
        }
        let is_due =
            |it: &&Finding| !striped.contains(&it.id) && !self.state.inherits(it.id) && it.container.has_data();
        let (open, closed): (Vec<_>, Vec<_>) =
            self.rewritable().rev().filter(is_due).partition(|it| self.is_open(it.id));
        let bytes =
            |some: &[&Finding]| QUORUM as u64 * some.iter().map(|it| u64::from(it.container.live_bytes)).sum::<u64>();
        if bytes(&open) + bytes(&closed) < limits.stripe_from_bytes {
            return Vec::new();
        }
        if !open.is_empty() {
            return vec![MaintenanceTask::Close];
        }
        let rewrites = self.group_into_rewrites(closed).filter(|task| self.fits(task)).take(self.most_rewrites());
        rewrites.map(|task| MaintenanceTask::Stripe(task.containers().to_vec())).collect()
    }
}
