//! Failover: decides when each supernode's term ends, and records the next term in the map.
//!
//! A *term* is a period in which a supernode has one leader and one set of 12 disks. There are no elections: to replace
//! the leader or any other peer, the coordinator ends the term and names the next.
//!
//! A term ends at once if the [failure detector](gridvault_protocol::detector) has a verdict on a peer, after a backoff
//! if it is broken, and for the balancer only if nothing else is wrong. A failover takes these steps:
//!
//! 1. [`Terms::due`] finds the terms that should end, and [`Terms::begin`] notes the attempt.
//! 2. [`end`] *fences* a quorum of the term's disks, which then refuse the term's batches. It picks the end of the log,
//!    normally that of the longest, and has a quorum copy the log up to there (R5).
//! 3. [`Terms::attempted`] takes the result, and [`Terms::draft`] puts the next term into the map that the main loop is
//!    about to commit. A spare disk, the *stand-in*, takes the place of a dead one if there is any to spare.
//! 4. The new leader's node sees that map, and opens the term (`leader/leaders.rs` and `leader/chain.rs` in the `node`
//!    crate). Writes resume once all 12 peers have joined the term.
//!
//! A term that still works skips the fencing, and is handed over: see [`placement::hand_over`].

mod absences;
mod failover;
mod fencing;
mod old_copies;

use std::{collections::BTreeMap, time::Duration};

pub use fencing::{End, NotEnded, end};
use gridvault_protocol::{
    map::{Map, Supernode},
    placement::{self, Cause, HealthView, Layout, PlannedChange},
    prefix::Prefix,
};

use self::failover::{Due, Failover, GridSnapshot, Stage};
use crate::watch::Watch;

/// A split weighs as much as this many other new terms, since all 12 peers copy the log for each child.
const TERMS_PER_SPLIT: usize = 8;

/// How many planned changes may be under way at once. Each keeps 12 nodes busy and its supernode's writes waiting. A large
/// backup writes all over the grid, and a roll call asks all of it, so both wait for the slowest change. In a large grid a
/// node therefore takes part in about one at a time, or in none.
fn planned_changes_at_once(nodes: usize) -> usize {
    (nodes / 2).min(12 + nodes / 32)
}

#[derive(Default)]
pub struct Terms {
    failovers: BTreeMap<Prefix, Failover>,
    pub old_copies: old_copies::OldCopies,
}

impl Terms {
    /// Puts the successors of ended terms into the draft map, and drops the previous owners that are no longer needed.
    pub fn draft(&mut self, map: &mut Map, health_view: &HealthView, watch: &Watch) {
        placement::finish_handovers(map, health_view);
        let (away_for, timeout) = (absences::away_for(map, watch), map.settings.rebuild_after);
        placement::drop_previous_owners(map, health_view, |home| away_for(home) >= timeout);
        placement::reinstate_previous_owners(map, health_view);
        if self.has_unrecorded_change() {
            self.record_changes(map, health_view, watch);
        }
        absences::record(map, watch);
        if let Some(now_ms) = watch.guarded_ms() {
            placement::review_sidelines(map, health_view, now_ms);
        }
    }

    fn record_changes(&mut self, map: &mut Map, health_view: &HealthView, watch: &Watch) {
        let mut layout = Layout::new(map, health_view);
        let has_old_copies = self.has_old_copies();
        let may_show_old_copies = self
            .failovers
            .iter()
            .filter_map(|(prefix, failover)| {
                failover.may_show_old_copies(map, health_view, map.supernodes.get(prefix)?)
            })
            .max();
        for (&prefix, failover) in &mut self.failovers {
            let has_ended = matches!(failover.stage, Stage::Ended(_) | Stage::Rescued(..));
            if has_ended && failover.is_held_back(has_old_copies, may_show_old_copies) {
                continue;
            }
            let may_change = || map.supernodes.get(&prefix).is_some_and(|now| watch.has_quorum(map, now));
            match failover.stage {
                Stage::Running | Stage::Ending | Stage::RetryAt(_) => {}
                _ if !may_change() => {}
                Stage::Ended(end) => {
                    failover.cut.into_iter().for_each(|cut| map.add_cut(cut));
                    // A peer that has been found slow during the fencing would otherwise cost another term.
                    let slow = map.supernodes.get(&prefix).map(|ended| failover.slow_slots(health_view, ended));
                    failover.cause.slow.extend(slow.into_iter().flatten());
                    placement::end_term(map, health_view, &mut layout, (prefix, failover.term), end, &failover.cause)
                }
                Stage::Rescued(predecessor, end) => {
                    failover.cut.into_iter().for_each(|cut| map.add_cut(cut));
                    placement::rescue_handover(map, predecessor, end)
                }
                Stage::HandOver => match map.supernodes.get(&prefix).filter(|now| now.term == failover.term).cloned() {
                    Some(now) if placement::may_hand_over(health_view, &now) => {
                        placement::hand_over(map, health_view, &mut layout, &now, &failover.cause);
                    }
                    _ => failover.stage = Stage::Running,
                },
            }
        }
    }

    /// Whether some term has ended, or is to be handed over, and the map does not yet say so.
    pub fn has_unrecorded_change(&self) -> bool {
        self.failovers
            .values()
            .any(|failover| matches!(failover.stage, Stage::Ended(_) | Stage::HandOver | Stage::Rescued(..)))
    }

    /// Whether some term cannot end, because its disks lack a batch that was acknowledged.
    pub fn has_old_copies(&self) -> bool {
        let has_ended = |prefix| self.failovers.get(prefix).is_some_and(|it| matches!(it.stage, Stage::Ended(_)));
        self.failovers.values().any(|failover| failover.failure == Some(NotEnded::OldCopies))
            || !self.old_copies.shown_by().all(has_ended)
    }

    /// The longest that any stand-in may still wait for its absent owner before the slot is rebuilt.
    pub fn rebuild_in(map: &Map, watch: &Watch) -> Option<Duration> {
        let away = map.slots().filter_map(|slot| slot.absent_owner).map(absences::away_for(map, watch));
        Some(map.settings.rebuild_after.saturating_sub(away.min()?))
    }

    /// The terms that should end now.
    pub fn due(
        &mut self,
        map: &Map,
        health_view: &HealthView,
        watch: &Watch,
        planned_changes: BTreeMap<Prefix, PlannedChange>,
    ) -> Vec<Due> {
        self.failovers.retain(|prefix, _| map.supernodes.contains_key(prefix));
        let grid = GridSnapshot { map, health_view, layout: Default::default(), watch };
        let changing = self.changing(map, health_view);
        let allowance = planned_changes_at_once(map.nodes.len()).saturating_sub(changing);
        let mut planned_changes = self.rate_limit(allowance, planned_changes);
        let due = map.supernodes.values().filter_map(|supernode| {
            let failover = self.failovers.entry(supernode.prefix).or_insert_with(|| Failover::new(supernode.term, 0));
            failover.due(&grid, supernode, planned_changes.remove(&supernode.prefix))
        });
        // A slow disk still works, so its terms end only about as many at a time as there are disks.
        let mut turns = changing..health_view.working_disks().count().max(map.nodes.len());
        due.filter(|due| !due.can_wait || turns.next().is_some()).collect()
    }

    /// The number of supernodes that are between two terms.
    fn changing(&self, map: &Map, health_view: &HealthView) -> usize {
        let changing = map.supernodes.values().filter(|supernode| {
            self.failovers.get(&supernode.prefix).is_none_or(|failover| failover.is_changing(health_view, supernode))
        });
        changing.count()
    }

    /// Limits how many planned changes run at once. A new term costs 12 nodes some syncs, and writes wait behind them.
    fn rate_limit(
        &self,
        mut allowance: usize,
        planned_changes: BTreeMap<Prefix, PlannedChange>,
    ) -> BTreeMap<Prefix, PlannedChange> {
        // The oldest terms first. If the same few always went ahead, the rest of the plan would never follow, and the
        // next plan would take their moves back.
        let mut planned_changes: Vec<_> = planned_changes.into_iter().collect();
        planned_changes.sort_by_key(|(prefix, _)| self.failovers.get(prefix).map(|failover| failover.began));
        planned_changes.retain(|(_, planned_change)| {
            let allowed = allowance > 0;
            allowance =
                allowance.saturating_sub(if *planned_change == PlannedChange::Split { TERMS_PER_SPLIT } else { 1 });
            allowed
        });
        planned_changes.into_iter().collect()
    }

    /// Starts to end a term. Returns the term to fence, or `None` if the next draft can simply hand it over.
    pub fn begin(&mut self, due: Due, watch: &mut Watch) -> Option<(Supernode, Cause)> {
        let Due { supernode, cause, complaint, offenders, hand_over, .. } = due;
        tracing::info!(prefix = ?supernode.prefix, term = supernode.term.0, complaint, hand_over, ?cause, "ending a term");
        offenders.into_iter().for_each(|holder| watch.detector.put_on_probation(holder, watch.now()));
        if let Some(failover) = self.failovers.get_mut(&supernode.prefix) {
            let stage = if hand_over { Stage::HandOver } else { Stage::Ending };
            (failover.stage, failover.cause, failover.complaint) = (stage, cause.clone(), complaint);
        }
        (!hand_over).then_some((supernode, cause))
    }

    /// Takes the result of [`end`]. If the supernode had a predecessor when the attempt began, `end` is the
    /// predecessor's.
    pub fn attempted(&mut self, supernode: &Supernode, end: Result<End, NotEnded>) {
        if let Some(failover) =
            self.failovers.get_mut(&supernode.prefix).filter(|failover| failover.term == supernode.term)
        {
            failover.attempted(supernode, end);
        }
    }
}
