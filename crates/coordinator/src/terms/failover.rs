//! The failover state of one supernode: whether its term should end now, and how far an attempt to end it has got.
//!
//! A *complaint* is a reason to end a term although its disks are up: the term is broken, a peer is slow or
//! unreachable, or the leader seems to be at fault. Repeated complaints are acted on with exponential backoff.

use std::time::Duration;

use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Holder, Map, Position, Slot, Supernode, Term},
    placement::{self, Cause, Ending, HealthView, Layout, PlannedChange},
    prefix::Prefix,
    report::Condition,
};
use tokio::time::Instant;

use super::stall::Stall;
use crate::watch::Watch;

/// After an outage, the first 9 peers to return wait this long for the others before taking stand-ins.
const REJOIN_GRACE: Duration = Duration::from_secs(3);
/// After a term that ended in a complaint, complaints about the next are ignored this long. Doubles with each repeat.
const COMPLAINT_BACKOFF: Duration = Duration::from_millis(250);
const RETRY_BACKOFF: Duration = Duration::from_millis(25);
const MAX_DOUBLINGS: u32 = 6;
/// A term that is open and has no complaint at this age resets the backoff.
const PROVEN_AFTER: Duration = Duration::from_secs(3);
/// A leader that has not taken up its term, or has peers that it cannot reach or replace, is changed after this.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
/// Once writes have been blocked this long, one node's failed ping is enough to treat a lagging peer as unreachable.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(4);

pub struct Failover {
    pub term: Term,
    pub began: Instant,
    pub stage: Stage,
    /// Why the term is ending. Like `complaint`, it is set when an attempt begins.
    pub cause: Cause,
    pub complaint: bool,
    /// The number of consecutive earlier terms that ended in a complaint.
    streak: u32,
    failed_attempts: u32,
    /// After an outage, the deadline for the remaining peers to return.
    rejoin_deadline: Option<Instant>,
    troubled_since: Option<Instant>,
    /// Since when the supernode has taken no writes, in this term or those before.
    blocked_since: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Running,
    /// The term's disks are being fenced.
    Ending,
    /// An attempt has failed. Some peers may be fenced, so the term must end even if the cause has passed.
    RetryAt(Instant),
    /// The term ends at this position, and its successor has yet to be recorded in the map.
    Ended(Position),
    /// The term works, and is to be given its successor without being fenced.
    HandOver,
    /// A handover failed: the predecessor wrote no closing batch, and has been fenced and ended at this position.
    Rescued((Prefix, Term), Position),
}

/// A snapshot of the grid, shared by the decisions of one step.
pub struct GridSnapshot<'a> {
    pub map: &'a Map,
    pub health_view: &'a HealthView,
    pub layout: Layout,
    pub watch: &'a Watch,
    pub stall: Stall,
}

/// A term that should end now.
pub struct Due {
    pub supernode: Supernode,
    pub cause: Cause,
    /// The term is broken, or a peer or the leader is blamed.
    pub complaint: bool,
    /// Slow or full disks that are being replaced, and a deposed leader. Like `stragglers`, they go on probation.
    pub offenders: Vec<Holder>,
    pub stragglers: Vec<Holder>,
    pub hand_over: bool,
}

impl Failover {
    pub fn new(term: Term, streak: u32) -> Self {
        Self {
            term,
            began: Instant::now(),
            streak,
            stage: Stage::Running,
            cause: Cause::default(),
            complaint: false,
            failed_attempts: 0,
            rejoin_deadline: None,
            troubled_since: None,
            blocked_since: None,
        }
    }

    /// Whether the supernode is between two terms, and has not been for long.
    pub fn is_changing(&self, health_view: &HealthView, supernode: &Supernode) -> bool {
        let is_young = self.term != supernode.term || self.began.elapsed() < PROVEN_AFTER;
        matches!(self.stage, Stage::Ending | Stage::HandOver) || (is_young && !health_view.is_open(supernode))
    }

    /// Whether the term should end now, and why. `planned_change` is used only if there is no other reason.
    pub fn due(
        &mut self,
        grid: &GridSnapshot,
        supernode: &Supernode,
        planned_change: Option<PlannedChange>,
    ) -> Option<Due> {
        self.follow(supernode);
        if !self.may_end(grid, supernode) {
            return None;
        }
        let GridSnapshot { map, health_view, layout, stall, .. } = grid;
        let (mut cause, broken) = self.complaints(grid, supernode);
        self.add_unreachable_owners(grid, supernode, &mut cause);
        let cannot_close = supernode.predecessor.as_ref().is_some_and(|before| !health_view.all_serve(&before.slots));
        let broken = broken || cannot_close;
        let next = placement::successor(map, health_view, layout, supernode, &cause);
        let pairs = || supernode.slots.iter().zip(&next.slots);
        // A dead owner with no stand-in is no reason to end the term: the next term would be read-only too.
        let changed = next.leader != supernode.leader
            || pairs().any(|(old, new)| old.owner != new.owner || (new.mount.is_some() && new.mount != old.mount));
        if !changed && !broken && self.stage == Stage::Running {
            cause.planned_change = Some(planned_change?);
        }
        let replaced = pairs().zip(0..).filter(|((old, new), index)| {
            let full = health_view.disk(old.owner).is_some_and(|disk| disk.full);
            old.owner != new.owner && (full || cause.slow.contains(index))
        });
        let (stragglers, mut offenders): (_, Vec<_>) =
            replaced.map(|((old, _), _)| old.owner).partition(|holder| stall.stragglers.contains(holder));
        offenders.extend(cause.depose.then_some(supernode.leading_slot().owner));
        let complaint = broken || cause.depose || !cause.slow.is_empty();
        let hand_over = !complaint && self.stage == Stage::Running && placement::may_hand_over(health_view, supernode);
        Some(Due { supernode: supernode.clone(), cause, complaint, offenders, stragglers, hand_over })
    }

    pub fn attempted(&mut self, supernode: &Supernode, end: Option<Position>) {
        self.failed_attempts += u32::from(end.is_none());
        self.stage = match (end, &supernode.predecessor) {
            (None, _) => Stage::RetryAt(Instant::now() + backoff(RETRY_BACKOFF, self.failed_attempts)),
            (Some(end), None) => Stage::Ended(end),
            (Some(end), Some(before)) => Stage::Rescued((before.prefix, before.term), end),
        };
    }

    /// Catches up with the map.
    fn follow(&mut self, supernode: &Supernode) {
        if self.term != supernode.term {
            let streak = self.streak + u32::from(self.complaint);
            *self = Self { blocked_since: self.blocked_since, ..Self::new(supernode.term, streak) };
        }
        // The rescue is recorded, or a rebuilt map has brought back a predecessor, which must end first.
        if let (Stage::Rescued(..), None) | (Stage::Ended(_), Some(_)) = (self.stage, &supernode.predecessor) {
            self.stage = Stage::Running;
        }
    }

    fn awaits_rejoin(&self) -> bool {
        self.rejoin_deadline.is_some_and(|until| Instant::now() < until)
    }

    /// Whether a quorum of the term's disks is up, no returning peer is worth waiting for, and no attempt is under way.
    fn may_end(&mut self, GridSnapshot { map, health_view, watch, .. }: &GridSnapshot, supernode: &Supernode) -> bool {
        let ending = Ending::of(map, supernode);
        let up = || supernode.slots.iter().filter(|slot| health_view.disk(slot.owner).is_some());
        let restarted = up().filter(|slot| !health_view.serves(slot)).count() > SLOTS - QUORUM;
        if !ending.is_possible_with(up().count()) || (restarted && self.rejoin_deadline.is_none()) {
            self.rejoin_deadline = Some(Instant::now() + REJOIN_GRACE);
        }
        let mut members = supernode.slots.iter().filter(|slot| slot.mount.is_some() && !map.is_forgotten(slot.owner));
        let awaited = self.awaits_rejoin() && members.any(|slot| !health_view.is_up(slot.owner.node));
        let idle = match self.stage {
            Stage::Running => true,
            Stage::RetryAt(at) => Instant::now() >= at,
            Stage::Ending | Stage::Ended(_) | Stage::HandOver | Stage::Rescued(..) => false,
        };
        idle && !awaited && ending.is_possible_with(up().filter(|slot| watch.is_prompt(slot.owner.node)).count())
    }

    /// Adds to `cause` the owners that answer no ping. Replacing them always helps, so neither the backoff nor a
    /// general stall delays it.
    fn add_unreachable_owners(
        &mut self,
        GridSnapshot { health_view, watch, .. }: &GridSnapshot,
        supernode: &Supernode,
        cause: &mut Cause,
    ) {
        let laggards = health_view.chain(supernode).map_or(&[][..], |chain| &chain.laggards);
        let is_blocked = !health_view.is_open(supernode) || !laggards.is_empty();
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or_else(Instant::now));
        if self.stage != Stage::Running || self.awaits_rejoin() {
            return;
        }
        let timeout = BLOCKED_TIMEOUT * watch.slack.factor().into();
        let is_overdue = self.blocked_since.is_some_and(|since| since.elapsed() >= timeout);
        let are_few = health_view.cut_off.len() <= SLOTS - QUORUM;
        for (index, slot) in (0..).zip(&supernode.slots).filter(|(_, slot)| health_view.serves(slot)) {
            let is_missed = laggards.contains(&index) && health_view.accused.contains(&slot.owner.node);
            if (are_few && health_view.cut_off.contains(&slot.owner.node)) || (is_overdue && is_missed) {
                cause.unreached.push(index);
                cause.slow.extend(Some(index).filter(|index| !cause.slow.contains(index)));
            }
        }
    }

    /// Returns the complaints that have lasted long enough to act on, and whether the term is broken.
    fn complaints(
        &mut self,
        GridSnapshot { health_view, stall, .. }: &GridSnapshot,
        supernode: &Supernode,
    ) -> (Cause, bool) {
        if self.stage != Stage::Running {
            return (self.cause.clone(), self.complaint);
        }
        let chain = health_view.chain(supernode);
        let lags = |index: &u8| chain.is_some_and(|chain| chain.laggards.contains(index));
        // Treat a cut-off owner as slow in all its supernodes at once. Otherwise each would find out only with its next
        // batch, and a backup would wait for each in turn.
        let is_cut_off = |slot: &Slot| health_view.cut_off.contains(&slot.owner.node);
        let serving = (0..).zip(&supernode.slots).filter(|(_, slot)| health_view.serves(slot));
        let slow: Vec<u8> = serving.filter(|(index, slot)| lags(index) || is_cut_off(slot)).map(|it| it.0).collect();
        // A leader that no gateway reaches has no batch to write, and so may never notice.
        let isolated = chain.is_some_and(|chain| chain.isolated || is_cut_off(supernode.leading_slot()));
        let condition = chain.map(|chain| chain.condition);

        // Ignore complaints just after an outage, since they are about the outage.
        let troubled = (chain.is_none() || isolated || !slow.is_empty()) && !self.awaits_rejoin();
        self.troubled_since = troubled.then(|| self.troubled_since.unwrap_or_else(Instant::now));
        if !troubled && condition == Some(Condition::Open) && self.began.elapsed() > PROVEN_AFTER {
            self.streak = 0;
        }
        if self.began.elapsed() < backoff(COMPLAINT_BACKOFF, self.streak) {
            return (Cause::default(), false);
        }
        let broken = condition == Some(Condition::Broken);
        if troubled && should_step_down(health_view, supernode, &slow, isolated) {
            return (Cause { depose: true, ..Cause::default() }, broken);
        }
        let Some(since) = self.troubled_since.filter(|since| since.elapsed() >= stall.timeout) else {
            // A straggler gets a stand-in if there is one. The term works, so it is never held against the leader.
            let slow = (0..).zip(&supernode.slots).filter(|(_, slot)| stall.stragglers.contains(&slot.owner));
            // If its terms keep breaking, the fault may be the leader's.
            let depose = broken && self.streak >= 2;
            return (Cause { slow: slow.map(|(index, _)| index).collect(), depose, ..Cause::default() }, broken);
        };
        let slow = if isolated { vec![supernode.leader] } else { slow };
        let depose = isolated || since.elapsed() > stall.timeout + LEADER_TIMEOUT;
        (Cause { slow, depose, ..Cause::default() }, broken)
    }
}

/// Whether the leader should step down because it is in a partial partition and some peer is not. That peer can reach
/// both sides, so no owner needs to be replaced.
fn should_step_down(health_view: &HealthView, supernode: &Supernode, slow: &[u8], isolated: bool) -> bool {
    let is_beside_partial_partition = |slot: &Slot| health_view.beside_partial_partitions.contains(&slot.owner.node);
    // Any node that has failed to reach a cut-off node looks partly partitioned, so more evidence is needed.
    let is_parted =
        isolated || slow.iter().any(|index| is_beside_partial_partition(&supernode.slots[usize::from(*index)]));
    is_parted
        && is_beside_partial_partition(supernode.leading_slot())
        && !supernode.slots.iter().any(|slot| health_view.cut_off.contains(&slot.owner.node))
        && supernode.slots.iter().any(|slot| health_view.serves(slot) && !is_beside_partial_partition(slot))
}

fn backoff(unit: Duration, times: u32) -> Duration {
    unit * ((1 << times.min(MAX_DOUBLINGS)) - 1)
}
