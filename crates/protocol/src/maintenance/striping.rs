//! Striping: rewriting new containers once, while the disks have time, so that each block lies on one or two and not on nine.
//!
//! It adds to no margin and frees no space. So it makes way for all other work, and nobody waits for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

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

/// While backups trickle in, so many times as much must be waiting, which by default is a full container.
const TIMES_IN_A_TRICKLE: u64 = 16;
/// A tenth of what a hard disk writes.
const TRICKLE_BYTES_PER_SECOND: f64 = 15e6;
/// A commit takes a seek, in which a hard disk would write about this much.
const BYTES_OF_A_COMMIT: usize = 1 << 20;
/// A night has ended once it has paused for this long.
const LONGEST_DEBT: Duration = Duration::from_secs(60);

/// How backups have lately used a leader's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lull {
    /// They take under a tenth of its time. The open container is left to fill.
    Trickle,
    /// There have been none for [`Limits::stripe_after`].
    Standstill,
}

/// A leaky bucket of the backups that a disk takes. It runs dry now and then only if they are a [`Lull::Trickle`].
pub struct Inflow {
    dry_at: Duration,
}

impl Default for Inflow {
    /// A node may have started in the midst of a night.
    fn default() -> Self {
        Self { dry_at: LONGEST_DEBT }
    }
}

impl Inflow {
    pub fn note_commit(&mut self, bytes: usize, now: Duration) {
        let debt = Duration::from_secs_f64((bytes + BYTES_OF_A_COMMIT) as f64 / TRICKLE_BYTES_PER_SECOND);
        self.dry_at = (self.dry_at.max(now) + debt).min(now + LONGEST_DEBT);
    }

    pub fn is_a_trickle(&self, now: Duration) -> bool {
        self.dry_at <= now
    }
}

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
        lull: Lull,
    ) -> Vec<MaintenanceTask> {
        let is_idle = !(self.thorough || self.scrub.requested)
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
        let (mut open, closed): (Vec<_>, Vec<_>) =
            self.rewritable().rev().filter(is_due).partition(|it| self.is_open(it.id));
        let bytes =
            |some: &[&Finding]| QUORUM as u64 * some.iter().map(|it| u64::from(it.container.live_bytes)).sum::<u64>();
        open.retain(|_| lull == Lull::Standstill);
        let times = if lull == Lull::Standstill { 1 } else { TIMES_IN_A_TRICKLE };
        if bytes(&open) + bytes(&closed) < limits.stripe_from_bytes.saturating_mul(times) {
            return Vec::new();
        }
        if !open.is_empty() {
            return vec![MaintenanceTask::Close];
        }
        let rewrites = self.group_into_rewrites(closed).filter(|task| self.fits(task)).take(self.most_rewrites());
        rewrites.map(|task| MaintenanceTask::Stripe(task.containers().to_vec())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of an hour's moments, in percent, at which commits of this size and distance count as a trickle.
    fn percent(bytes: usize, every_ms: u64) -> usize {
        let mut inflow = Inflow::default();
        let is_a_trickle = |now_ms: &u64| {
            if now_ms.is_multiple_of(every_ms) {
                inflow.note_commit(bytes, Duration::from_millis(*now_ms));
            }
            inflow.is_a_trickle(Duration::from_millis(*now_ms))
        };
        (0..3_600_000).step_by(10).filter(is_a_trickle).count() / 3600
    }

    #[test]
    fn a_night_is_no_trickle_whether_its_writes_are_large_or_many() {
        assert_eq!([percent(8 << 20, 100), percent(100, 20)], [0, 0]);
        assert!(percent(100, 1000) > 85 && percent(100 << 20, 30_000) > 70);
    }
}
