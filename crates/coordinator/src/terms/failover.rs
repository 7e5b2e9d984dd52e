//! The failover state of one supernode: whether its term should end now, and how far an attempt to end it has got.
//!
//! The failure detector's verdicts are acted on at once. A *complaint* is a reason to end a term that names no failed
//! peer: the term is broken, or its leader does not get on. Repeated complaints are acted on with exponential backoff.

use std::{cell::OnceCell, time::Duration};

use gridvault_protocol::{
    QUORUM, SLOTS,
    detector::timeouts::STUCK,
    map::{Cut, Holder, Map, Position, Slot, Supernode, Term},
    placement::{self, Cause, Ending, HealthView, Layout, PlannedChange},
    prefix::Prefix,
    report::Condition,
};
use tokio::time::Instant;

use super::{End, NotEnded};
use crate::watch::Watch;

/// After an outage, the first 9 peers to return wait this long for the others before taking stand-ins.
const REJOIN_GRACE: Duration = Duration::from_secs(3);
/// After many restarts, a term that has ended waits at most this long for the fencing of the others.
const OLD_COPIES_SHOW_WITHIN: Duration = Duration::from_secs(10);
/// After a term that ended in a complaint, complaints about the next are ignored this long. Doubles with each repeat.
const COMPLAINT_BACKOFF: Duration = Duration::from_millis(250);
const RETRY_BACKOFF: Duration = Duration::from_millis(25);
const MAX_DOUBLINGS: u32 = 6;
/// A term that is open and has no complaint at this age resets the backoff.
const PROVEN_AFTER: Duration = Duration::from_secs(3);
/// A leader that has not taken up its term, or has stuck peers that cannot be replaced, is changed after this.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Failover {
    pub term: Term,
    pub began: Instant,
    pub stage: Stage,
    /// Why the term is ending. Like `complaint`, it is set when an attempt begins.
    pub cause: Cause,
    pub complaint: bool,
    /// To be recorded together with the end.
    pub cut: Option<Cut>,
    /// Why the last attempt has failed.
    pub failure: Option<NotEnded>,
    /// When the last attempt succeeded, if its end [follows restarts](End::follows_restarts).
    ended_after_restarts: Option<Instant>,
    /// The number of consecutive earlier terms that ended in a complaint.
    streak: u32,
    failed_attempts: u32,
    /// After an outage, the deadline for the remaining peers to return.
    rejoin_deadline: Option<Instant>,
    troubled_since: Option<Instant>,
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
    /// Made when the first supernode needs it.
    pub layout: OnceCell<Layout>,
    pub watch: &'a Watch,
}

/// A term that should end now.
pub struct Due {
    pub supernode: Supernode,
    pub cause: Cause,
    pub complaint: bool,
    /// Full disks that are being replaced, and a deposed leader. They go on probation.
    pub offenders: Vec<Holder>,
    pub hand_over: bool,
    /// The only reason is a slow disk, so the term can wait for its turn.
    pub can_wait: bool,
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
            cut: None,
            failure: None,
            ended_after_restarts: None,
            failed_attempts: 0,
            rejoin_deadline: None,
            troubled_since: None,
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
        if (planned_change.is_none() && self.is_at_ease(grid.health_view, supernode)) || !self.may_end(grid, supernode)
        {
            return None;
        }
        let GridSnapshot { map, health_view, layout, .. } = grid;
        let (mut cause, broken) = self.complaints(grid, supernode);
        cause.slow = self.slow_slots(health_view, supernode);
        let hung_after = grid.watch.detector.latency().stretch(STUCK);
        cause.hung =
            cause.slow.iter().copied().filter(|at| health_view.blocked_for(supernode, *at) >= hung_after).collect();
        let predecessor = supernode.predecessor.as_ref().map(|before| before.supernode());
        let has_stopped = |before: &Supernode| {
            let report = grid.watch.reports.get(&before.leading_slot().owner.node);
            report.is_some_and(|report| report.unclosable.contains(&(before.prefix, before.term)))
        };
        let broken =
            broken || predecessor.is_some_and(|it| has_stopped(&it) || !placement::may_close(health_view, &it));
        let layout = layout.get_or_init(|| Layout::new(map, health_view));
        let next = placement::successor(map, health_view, layout, supernode, &cause);
        // Nodes that are missed together are not found down at the same instant.
        let is_silent = |slot: &Slot| grid.watch.detector.is_silent(slot.owner.node, grid.watch.now());
        let could_write = next.slots.iter().all(|slot| health_view.serves(slot) && !is_silent(slot));
        if !could_write && !broken && self.stage == Stage::Running && may_work_unseen(health_view, supernode) {
            gridvault_protocol::mark("a term that goes on with peers that the coordinator misses");
            return None;
        }
        let pairs = || supernode.slots.iter().zip(&next.slots);
        // A dead owner with no stand-in is no reason to end the term: the next term would be read-only too. But
        // only that term can check and repair the container that is open in this one.
        let awaits_close = health_view.survey(supernode).is_some_and(|survey| survey.awaits_close);
        let changed = next.leader != supernode.leader
            || (awaits_close && pairs().any(|(old, new)| old.mount.is_some() && new.mount.is_none()))
            || pairs().any(|(old, new)| old.owner != new.owner || (new.mount.is_some() && new.mount != old.mount));
        if !changed && !broken && self.stage == Stage::Running {
            cause.planned_change = Some(planned_change?);
        }
        let replaced = pairs().filter(|(old, new)| old.owner != new.owner).map(|(old, _)| old.owner);
        let full = replaced.filter(|holder| health_view.disk(*holder).is_some_and(|disk| disk.full));
        let offenders = full.chain(cause.depose.then_some(supernode.leading_slot().owner)).collect();
        let complaint = broken || cause.depose;
        let hand_over = !complaint && self.stage == Stage::Running && placement::may_hand_over(health_view, supernode);
        let works = |slot: &Slot| health_view.serves(slot) && !health_view.cut_off.contains(&slot.owner.node);
        let can_wait =
            !cause.slow.is_empty() && !complaint && self.stage == Stage::Running && supernode.slots.iter().all(works);
        // A node that is starved may answer again during the fencing, and the term would then have ended in vain.
        let is_down = |(_, slot): &(u8, &Slot)| slot.mount.is_some() && !health_view.is_up(slot.owner.node);
        let replaced =
            (0..).zip(&supernode.slots).filter(|(at, slot)| next.slots[usize::from(*at)].owner != slot.owner);
        cause.slow.extend(replaced.filter(is_down).map(|(at, _)| at));
        Some(Due { supernode: supernode.clone(), cause, complaint, offenders, hand_over, can_wait })
    }

    pub fn slow_slots(&self, health_view: &HealthView, supernode: &Supernode) -> Vec<u8> {
        let serving = (0..).zip(&supernode.slots).filter(|(_, slot)| health_view.serves(slot) && !self.awaits_rejoin());
        serving.filter(|(_, slot)| health_view.holds_up_writes(slot.owner)).map(|it| it.0).collect()
    }

    pub fn attempted(&mut self, supernode: &Supernode, end: Result<End, NotEnded>) {
        (self.cut, self.failure) = (end.ok().and_then(|end| end.cut), end.err());
        self.ended_after_restarts = end.is_ok_and(|end| end.follows_restarts).then(Instant::now);
        let end = end.ok().map(|end| end.position);
        self.failed_attempts += u32::from(end.is_none());
        self.stage = match (end, &supernode.predecessor) {
            (None, _) => Stage::RetryAt(Instant::now() + backoff(RETRY_BACKOFF, self.failed_attempts)),
            (Some(end), None) => Stage::Ended(end),
            (Some(end), Some(before)) => Stage::Rescued((before.prefix, before.term), end),
        };
    }

    /// If so many of the term's disks have restarted that they may be old copies: how long its fencing is worth waiting for.
    pub fn may_show_old_copies(&self, map: &Map, health_view: &HealthView, supernode: &Supernode) -> Option<Duration> {
        let up = || supernode.slots.iter().filter(|slot| health_view.disk(slot.owner).is_some());
        let may_show = matches!(self.stage, Stage::Running | Stage::Ending)
            && self.failure.is_none()
            && up().filter(|slot| !health_view.serves(slot)).count() > SLOTS - QUORUM;
        // Nodes that start together are not all seen at once.
        let can_be_fenced = Ending::of(map, supernode).is_possible_with(up().count());
        may_show.then_some(if can_be_fenced { OLD_COPIES_SHOW_WITHIN } else { REJOIN_GRACE })
    }

    /// Whether an end that has been found must not be recorded yet.
    ///
    /// Old copies of disks show only in the supernodes that have written since. If the others went on with the copies,
    /// the originals would be out of date as well, and neither set would do.
    pub fn is_held_back(&mut self, are_old_copies_known: bool, may_show_within: Option<Duration>) -> bool {
        let Some(ended) = self.ended_after_restarts else { return false };
        if are_old_copies_known {
            // The originals may have a longer log.
            self.stage = Stage::RetryAt(Instant::now() + backoff(RETRY_BACKOFF, MAX_DOUBLINGS));
        }
        are_old_copies_known || Some(ended.elapsed()) < may_show_within
    }

    /// Catches up with the map.
    fn follow(&mut self, supernode: &Supernode) {
        if self.term != supernode.term {
            *self = Self::new(supernode.term, self.streak + u32::from(self.complaint));
        }
        // The rescue is recorded, or a rebuilt map has brought back a predecessor, which must end first.
        if let (Stage::Rescued(..), None) | (Stage::Ended(_), Some(_)) = (self.stage, &supernode.predecessor) {
            self.stage = Stage::Running;
        }
    }

    /// Whether the term works, and no trouble of the past remains to be forgotten.
    fn is_at_ease(&self, health_view: &HealthView, supernode: &Supernode) -> bool {
        (self.stage, self.streak, self.troubled_since) == (Stage::Running, 0, None)
            && supernode.predecessor.is_none()
            && health_view.is_open(supernode)
            && !health_view.stuck.contains(&supernode.prefix)
            && placement::has_sound_peers(health_view, supernode)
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
        let prompt = up().filter(|slot| watch.detector.is_prompt(slot.owner.node, watch.now()));
        idle && !awaited && ending.is_possible_with(prompt.count())
    }

    /// Returns whether to change the leader, and whether the term is broken.
    fn complaints(
        &mut self,
        GridSnapshot { health_view, watch, .. }: &GridSnapshot,
        supernode: &Supernode,
    ) -> (Cause, bool) {
        if self.stage != Stage::Running {
            return (self.cause.clone(), self.complaint);
        }
        let condition = health_view.chain(supernode).map(|chain| chain.condition);
        // Ignore complaints just after an outage, since they are about the outage.
        let troubled = (condition.is_none() || health_view.stuck.contains(&supernode.prefix)) && !self.awaits_rejoin();
        self.troubled_since = troubled.then(|| self.troubled_since.unwrap_or_else(Instant::now));
        if !troubled && condition == Some(Condition::Open) && self.began.elapsed() > PROVEN_AFTER {
            self.streak = 0;
        }
        if self.began.elapsed() < backoff(COMPLAINT_BACKOFF, self.streak) {
            return (Cause::default(), false);
        }
        let broken = matches!(condition, Some(Condition::Broken | Condition::Refused(_)));
        let timeout = watch.detector.latency().stretch(LEADER_TIMEOUT);
        // If its terms keep breaking, the fault may be the leader's.
        let depose = (broken && self.streak >= 2) || self.troubled_since.is_some_and(|since| since.elapsed() > timeout);
        (Cause { depose, ..Cause::default() }, broken)
    }
}

/// Whether the term may well be writing, and seems not to only because of the coordinator's own links.
fn may_work_unseen(health_view: &HealthView, supernode: &Supernode) -> bool {
    let is_disputed = |slot: &Slot| slot.mount.is_some() && health_view.disputed.contains(&slot.owner.node);
    let works = |slot: &Slot| health_view.serves(slot) && !health_view.holds_up_writes(slot.owner);
    supernode.slots.iter().all(|slot| works(slot) || is_disputed(slot))
        && health_view.unreachable_from(supernode.leading_slot().owner.node, &supernode.slots) == 0
}

fn backoff(unit: Duration, times: u32) -> Duration {
    unit * ((1 << times.min(MAX_DOUBLINGS)) - 1)
}
