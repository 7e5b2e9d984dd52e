//! When each supernode's term is to end: at once for a death, with growing patience for a complaint, and for the
//! balancer's sake only when all is calm.

mod candidate;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use candidate::end;
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Holder, Map, Position, Predecessor, Supernode, Term},
    prefix::Prefix,
    report::Condition,
    steering::{self, Cause, Ending, Layout, Outlook, Wish},
};
use tokio::time::Instant;

use crate::watch::Watch;

/// After an outage, the first 9 peers to return wait this long for the others before taking stand-ins.
const GATHERING: Duration = Duration::from_secs(3);
/// A term that ended in a complaint gives the next this long, doubled for each such term before it.
const COMPLAINT_BACKOFF: Duration = Duration::from_millis(250);
const RETRY_BACKOFF: Duration = Duration::from_millis(25);
const MAX_DOUBLINGS: u32 = 6;
/// A term that is open without complaint at this age clears the record.
const PROVEN_AFTER: Duration = Duration::from_secs(3);
/// A leader that has not taken up its term, or has peers that it cannot reach or replace, is changed after this.
const LEADER_PATIENCE: Duration = Duration::from_secs(3);
/// When many nodes seem slow at once, the whole grid is probably overloaded, and new terms would add to it.
const GENERAL_STALL_PATIENCE: Duration = Duration::from_secs(10);
/// So many nodes that are slow or on probation can still be faults of their own.
const LATELY_SLOW: usize = 6;
/// A split weighs as much as this many other new terms, since all 12 peers copy the log for each child.
const TERMS_PER_SPLIT: usize = 8;

pub struct Terms {
    cases: BTreeMap<Prefix, Case>,
    /// Since when each supernode has had a stand-in for a disk.
    away_since: BTreeMap<(Prefix, Holder), Instant>,
    /// When, in a general stall, the next straggler is replaced all the same.
    straggler_at: Option<Instant>,
}

/// What is known of one term.
struct Case {
    term: Term,
    began: Instant,
    /// How many terms in a row before it ended in a complaint.
    streak: u32,
    stage: Stage,
    cause: Cause,
    complaint: bool,
    failed_attempts: u32,
    gathering_until: Option<Instant>,
    troubled_since: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Running,
    Ending,
    /// Some peers may be fenced, so it has to end even if the cause has passed.
    RetryAt(Instant),
    Ended(Position),
    /// It works, and is to be given its successor without being fenced.
    HandOver,
    /// Its predecessor did not close by itself, and has been ended here.
    Rescued((Prefix, Term), Position),
}

/// A term that should end now.
pub struct Due {
    supernode: Supernode,
    cause: Cause,
    complaint: bool,
    offenders: Vec<Holder>,
    stragglers: Vec<Holder>,
    hand_over: bool,
}

impl Terms {
    pub fn new() -> Self {
        Self { cases: BTreeMap::new(), away_since: BTreeMap::new(), straggler_at: None }
    }

    /// Puts the successors of ended terms into the draft, and drops the formers that are done with.
    pub fn draft(&mut self, map: &mut Map, outlook: &Outlook, watch: &Watch) {
        steering::finish_handovers(map, outlook);
        let homes = map
            .supernodes
            .values()
            .flat_map(|supernode| supernode.slots.iter().filter_map(|slot| Some((supernode.prefix, slot.home?))));
        let since = |home| self.away_since.get(&home).copied().unwrap_or_else(Instant::now);
        self.away_since = homes.map(|home| (home, since(home))).collect();

        let mut layout = Layout::new(map, outlook);
        let patience = map.settings.rebuild_after;
        steering::release_formers(map, outlook, &layout, |prefix, home| {
            let away = self.away_since.get(&(prefix, home)).map_or(Duration::ZERO, Instant::elapsed);
            away.max(watch.down_for(home.node)) >= patience
        });
        if self.cases.values().any(|case| matches!(case.stage, Stage::Ended(_) | Stage::HandOver)) {
            layout = Layout::new(map, outlook);
        }
        for (&prefix, case) in &mut self.cases {
            match case.stage {
                Stage::Ended(end) => {
                    steering::end_term(map, outlook, &mut layout, (prefix, case.term), end, &case.cause)
                }
                Stage::Rescued(predecessor, end) => steering::rescue_handover(map, predecessor, end),
                Stage::HandOver => match map.supernodes.get(&prefix).filter(|now| now.term == case.term).cloned() {
                    Some(now) if steering::may_hand_over(outlook, &now) => {
                        steering::hand_over(map, outlook, &mut layout, &now, &case.cause);
                    }
                    _ => case.stage = Stage::Running,
                },
                Stage::Running | Stage::Ending | Stage::RetryAt(_) => {}
            }
        }
    }

    pub fn due(
        &mut self,
        map: &Map,
        outlook: &Outlook,
        layout: &Layout,
        watch: &Watch,
        wishes: BTreeMap<Prefix, Wish>,
    ) -> Vec<Due> {
        self.cases.retain(|prefix, _| map.supernodes.contains_key(prefix));
        let patience = if is_general_stall(map, outlook) { GENERAL_STALL_PATIENCE } else { Duration::ZERO };
        let stragglers = self.stragglers_to_replace(map, outlook, patience);
        let changing = map.supernodes.values().filter(|supernode| {
            let open = outlook.chain(supernode).is_some_and(|chain| chain.condition == Condition::Open);
            self.cases.get(&supernode.prefix).is_none_or(|case| {
                matches!(case.stage, Stage::Ending | Stage::HandOver)
                    || (!open && (case.term != supernode.term || case.began.elapsed() < PROVEN_AFTER))
            })
        });
        // A new term costs 12 nodes some syncs, and writes wait behind them.
        let mut allowance = (map.nodes.len() / 2).saturating_sub(changing.count());
        // The oldest terms first. If the same few always went ahead, the rest of the plan would never follow, and the
        // next plan would take their moves back.
        let mut wishes: Vec<_> = wishes.into_iter().collect();
        wishes.sort_by_key(|(prefix, _)| self.cases.get(prefix).map(|case| case.began));
        wishes.retain(|(_, wish)| {
            let allowed = allowance > 0;
            allowance = allowance.saturating_sub(if *wish == Wish::Split { TERMS_PER_SPLIT } else { 1 });
            allowed
        });
        let mut wishes: BTreeMap<_, _> = wishes.into_iter().collect();
        let mut due = Vec::new();
        for supernode in map.supernodes.values() {
            let case = self.cases.entry(supernode.prefix).or_insert_with(|| Case::new(supernode.term, 0));
            if case.term != supernode.term {
                *case = Case::new(supernode.term, case.streak + u32::from(case.complaint));
            }
            // The rescue is recorded, or a rebuilt map has brought back a predecessor, which must end first.
            if let (Stage::Rescued(..), None) | (Stage::Ended(_), Some(_)) = (case.stage, &supernode.predecessor) {
                case.stage = Stage::Running;
            }
            if !case.may_end(map, outlook, watch, supernode) {
                continue;
            }
            let (mut cause, broken) = case.complaints(outlook, supernode, patience, &stragglers);
            let cannot_close = |before: &Predecessor| !before.slots.iter().all(|slot| outlook.serves(slot));
            let broken = broken || supernode.predecessor.as_deref().is_some_and(cannot_close);
            let next = steering::successor(map, outlook, layout, supernode, &cause);
            let pairs = || supernode.slots.iter().zip(&next.slots);
            // A dead owner with no stand-in is no reason: the term is as good as a new read-only one.
            let changed = next.leader != supernode.leader
                || pairs().any(|(old, new)| old.owner != new.owner || (new.mount.is_some() && new.mount != old.mount));
            if !changed && !broken && case.stage == Stage::Running {
                let Some(wish) = wishes.remove(&supernode.prefix) else { continue };
                cause.wish = Some(wish);
            }
            let replaced = pairs().zip(0..).filter(|((old, new), index)| {
                let full = outlook.disk(old.owner).is_some_and(|disk| disk.full);
                old.owner != new.owner && (full || cause.slow.contains(index))
            });
            let (stragglers, mut offenders): (_, Vec<_>) =
                replaced.map(|((old, _), _)| old.owner).partition(|holder| stragglers.contains(holder));
            offenders.extend(cause.depose.then_some(supernode.leading_slot().owner));
            let complaint = broken || cause.depose || !cause.slow.is_empty();
            let hand_over = !complaint && case.stage == Stage::Running && steering::may_hand_over(outlook, supernode);
            due.push(Due { supernode: supernode.clone(), cause, complaint, offenders, stragglers, hand_over });
        }
        due
    }

    /// In a general stall only one now and then, since the stragglers may be all that keeps it general.
    fn stragglers_to_replace(&mut self, map: &Map, outlook: &Outlook, patience: Duration) -> BTreeSet<Holder> {
        let (all, now) = (stragglers(map, outlook), Instant::now());
        if patience.is_zero() {
            self.straggler_at = None;
            return all;
        }
        gridvault_protocol::mark("a general stall");
        let is_due = self.straggler_at.take_if(|at| *at <= now).is_some();
        self.straggler_at.get_or_insert(now + patience);
        all.into_iter().take(usize::from(is_due)).collect()
    }

    /// Returns the term to fence, unless the next draft can simply hand it over.
    pub fn begin(&mut self, due: Due, watch: &mut Watch) -> Option<(Supernode, Cause)> {
        let Due { supernode, cause, complaint, offenders, stragglers, hand_over } = due;
        tracing::info!(prefix = ?supernode.prefix, term = supernode.term.0, complaint, hand_over, ?cause, "ending a term");
        offenders.into_iter().for_each(|holder| watch.offend(holder));
        stragglers.into_iter().for_each(|holder| watch.straggled(holder));
        if let Some(case) = self.cases.get_mut(&supernode.prefix) {
            let stage = if hand_over { Stage::HandOver } else { Stage::Ending };
            (case.stage, case.cause, case.complaint) = (stage, cause.clone(), complaint);
        }
        (!hand_over).then_some((supernode, cause))
    }

    /// `end` is that of the predecessor, if the supernode had one when the attempt began.
    pub fn attempted(&mut self, supernode: &Supernode, end: Option<Position>) {
        let Some(case) = self.cases.get_mut(&supernode.prefix).filter(|case| case.term == supernode.term) else {
            return;
        };
        case.failed_attempts += u32::from(end.is_none());
        case.stage = match (end, &supernode.predecessor) {
            (None, _) => Stage::RetryAt(Instant::now() + backoff(RETRY_BACKOFF, case.failed_attempts)),
            (Some(end), None) => Stage::Ended(end),
            (Some(end), Some(before)) => Stage::Rescued((before.prefix, before.term), end),
        };
    }
}

/// What one leader has found holds for all: a slow node cannot see it in the supernodes that it leads itself.
fn stragglers(map: &Map, outlook: &Outlook) -> BTreeSet<Holder> {
    let mut holders = BTreeSet::new();
    for (supernode, chain) in map.supernodes.values().filter_map(|one| Some((one, outlook.chain(one)?))) {
        let slots = chain.stragglers.iter().filter_map(|index| supernode.slots.get(usize::from(*index)));
        holders.extend(slots.filter(|slot| outlook.serves(slot)).map(|slot| slot.owner));
    }
    holders
}

fn is_general_stall(map: &Map, outlook: &Outlook) -> bool {
    let mut blamed = BTreeSet::new();
    for (supernode, chain) in map.supernodes.values().filter_map(|one| Some((one, outlook.chain(one)?))) {
        let indices = chain.laggards.iter().chain(&chain.stragglers).chain(chain.isolated.then_some(&supernode.leader));
        let slots = indices.filter_map(|index| supernode.slots.get(usize::from(*index)));
        blamed.extend(slots.filter(|slot| outlook.serves(slot)).map(|slot| slot.owner.node));
    }
    let at_once = blamed.len();
    // In a large grid that is saturated, nodes fall behind one after another, and each is replaced before the next.
    blamed.extend(outlook.on_probation.iter().map(|holder| holder.node));
    at_once > (SLOTS - QUORUM).max(map.nodes.len() / 10) || blamed.len() > LATELY_SLOW.max(map.nodes.len() / 40)
}

fn backoff(unit: Duration, times: u32) -> Duration {
    unit * ((1 << times.min(MAX_DOUBLINGS)) - 1)
}

impl Case {
    fn new(term: Term, streak: u32) -> Self {
        Self {
            term,
            began: Instant::now(),
            streak,
            stage: Stage::Running,
            cause: Cause::default(),
            complaint: false,
            failed_attempts: 0,
            gathering_until: None,
            troubled_since: None,
        }
    }

    fn is_gathering(&self) -> bool {
        self.gathering_until.is_some_and(|until| Instant::now() < until)
    }

    fn may_end(&mut self, map: &Map, outlook: &Outlook, watch: &Watch, supernode: &Supernode) -> bool {
        let ending = Ending::of(map, supernode);
        let up = || supernode.slots.iter().filter(|slot| outlook.disk(slot.owner).is_some());
        let restarted = up().filter(|slot| !outlook.serves(slot)).count() > SLOTS - QUORUM;
        if !ending.is_possible_with(up().count()) || (restarted && self.gathering_until.is_none()) {
            self.gathering_until = Some(Instant::now() + GATHERING);
        }
        let mut members = supernode.slots.iter().filter(|slot| slot.mount.is_some() && !map.is_forgotten(slot.owner));
        let awaited = self.is_gathering() && members.any(|slot| !outlook.is_up(slot.owner.node));
        let idle = match self.stage {
            Stage::Running => true,
            Stage::RetryAt(at) => Instant::now() >= at,
            Stage::Ending | Stage::Ended(_) | Stage::HandOver | Stage::Rescued(..) => false,
        };
        idle && !awaited && ending.is_possible_with(up().filter(|slot| watch.is_prompt(slot.owner.node)).count())
    }

    /// What the leader has against its term, as far as it is time to listen, and whether the term is broken.
    fn complaints(
        &mut self,
        outlook: &Outlook,
        supernode: &Supernode,
        patience: Duration,
        stragglers: &BTreeSet<Holder>,
    ) -> (Cause, bool) {
        if self.stage != Stage::Running {
            return (self.cause.clone(), self.complaint);
        }
        let chain = outlook.chain(supernode);
        let mut slow = chain.map(|chain| chain.laggards.clone()).unwrap_or_default();
        // Or each supernode would find that out for itself, with its next batch, and a backup would wait for each in turn.
        let is_cut_off = |index: &u8| outlook.cut_off.contains(&supernode.slots[usize::from(*index)].owner.node);
        slow = (0..SLOTS as u8).filter(|index| slow.contains(index) || is_cut_off(index)).collect();
        slow.retain(|index| supernode.slots.get(usize::from(*index)).is_some_and(|slot| outlook.serves(slot)));
        // A leader that no gateway reaches has no batch to write, and so may never notice.
        let isolated = chain.is_some_and(|chain| chain.isolated || is_cut_off(&supernode.leader));
        let condition = chain.map(|chain| chain.condition);

        // What a leader says just after an outage is about the outage.
        let troubled = (chain.is_none() || isolated || !slow.is_empty()) && !self.is_gathering();
        self.troubled_since = troubled.then(|| self.troubled_since.unwrap_or_else(Instant::now));
        if !troubled && condition == Some(Condition::Open) && self.began.elapsed() > PROVEN_AFTER {
            self.streak = 0;
        }
        if self.began.elapsed() < backoff(COMPLAINT_BACKOFF, self.streak) {
            return (Cause::default(), false);
        }
        let broken = condition == Some(Condition::Broken);
        let Some(since) = self.troubled_since.filter(|since| since.elapsed() >= patience) else {
            // A straggler gets a stand-in if there is one. The term works, so it is never held against the leader.
            let slow = (0..).zip(&supernode.slots).filter(|(_, slot)| stragglers.contains(&slot.owner));
            // If its terms keep breaking, the fault may be the leader's.
            let depose = broken && self.streak >= 2;
            return (Cause { slow: slow.map(|(index, _)| index).collect(), depose, wish: None }, broken);
        };
        if isolated {
            slow = vec![supernode.leader];
        }
        (Cause { slow, depose: isolated || since.elapsed() > patience + LEADER_PATIENCE, wish: None }, broken)
    }
}
