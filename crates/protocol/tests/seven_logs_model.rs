//! An exhaustive model check of the exception in R5: a term that has added nothing may end once 7 disks hold its log.
//!
//! The 4 peers of `ending_model.rs` have no number between a majority and a quorum. So this model has all 12 disks, in
//! five groups whose disks act together. Up to five begin as stand-ins that lack the log, and may never find room for it.
//! Up to three, at any moment, are rolled back. The end is chosen and recorded by the real [`Ending`].

use gridvault_protocol::{
    MAJORITY, QUORUM, SLOTS,
    map::{Position, Term},
    placement::{Ending, Fenced},
};
use stateright::{Checker, Model, Property};

/// Every number of disks is the sum of some of these.
const SIZES: [usize; 5] = [1, 2, 3, 3, 3];
const TERM: Term = Term(2);
const ENDING: Ending =
    Ending { term: TERM, start: Position { term: Term(1), number: 10 }, quorum: QUORUM, forgotten: 0 };

/// How far a disk's log reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Log {
    Empty,
    Start,
    FirstBatch,
}

impl Log {
    fn last(self) -> Position {
        match self {
            Self::Empty => Position::default(),
            Self::Start => ENDING.start,
            Self::FirstBatch => Position::first_of(TERM),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    SixLogsWillDo,
    SevenWillDoForAnyTerm,
}

struct SevenLogs(Option<Mistake>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Group {
    disks: usize,
    log: Log,
    /// It has told the leader that it has the batch.
    synced: bool,
    rolled_back: bool,
    /// Its answer to the fence.
    answered: Option<Log>,
    adopted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    groups: [Group; SIZES.len()],
    chosen: Option<Log>,
    recorded: Option<Log>,
}

impl State {
    fn disks(&self, such: impl Fn(&Group) -> bool) -> usize {
        self.groups.iter().filter(|group| such(group)).map(|group| group.disks).sum()
    }

    fn holding(&self, log: Log) -> usize {
        self.disks(|group| group.log >= log)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Join(usize),
    Append(usize),
    RollBack(usize, Log),
    Fence(usize),
    Decide,
    Adopt(usize),
    /// Every disk that has not adopted the end has failed to.
    Record,
}

impl Model for SevenLogs {
    type State = State;
    type Action = Action;

    /// The term before may itself have ended with seven logs.
    fn init_states(&self) -> Vec<State> {
        let with_stand_ins = |set: usize| {
            let group = |at: usize| {
                let log = if set >> at & 1 == 1 { Log::Empty } else { Log::Start };
                Group { disks: SIZES[at], log, synced: false, rolled_back: false, answered: None, adopted: false }
            };
            State { groups: std::array::from_fn(group), chosen: None, recorded: None }
        };
        (0..1 << SIZES.len()).map(with_stand_ins).filter(|state| state.holding(Log::Start) >= MAJORITY).collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Decide, Action::Record]);
        for at in 0..SIZES.len() {
            actions.extend([Action::Join(at), Action::Append(at), Action::Fence(at), Action::Adopt(at)]);
            actions.extend([Log::Empty, Log::Start].map(|log| Action::RollBack(at, log)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let only_if = |condition: bool| condition.then_some(());
        let follows_leader = |group: &Group| group.answered.is_none() && !group.rolled_back;
        match action {
            Action::Join(at) => {
                only_if(follows_leader(&state.groups[at]) && state.groups[at].log == Log::Empty)?;
                next.groups[at].log = Log::Start;
            }
            Action::Append(at) => {
                only_if(follows_leader(&state.groups[at]) && state.groups[at].log == Log::Start)?;
                (next.groups[at].log, next.groups[at].synced) = (Log::FirstBatch, true);
            }
            Action::RollBack(at, log) => {
                (next.groups[at].log, next.groups[at].rolled_back) = (log, true);
                only_if(log < state.groups[at].log && next.disks(|group| group.rolled_back) <= SLOTS - QUORUM)?;
            }
            Action::Fence(at) => _ = next.groups[at].answered.get_or_insert(state.groups[at].log),
            Action::Decide => {
                only_if(state.chosen.is_none())?;
                let logs = state.groups.iter().flat_map(|group| vec![group.answered; group.disks]).flatten();
                let answers: Vec<_> = logs.map(|log| Fenced { last: log.last(), ..Fenced::default() }).collect();
                next.chosen = Some(if ENDING.end(&answers)? == ENDING.start { Log::Start } else { Log::FirstBatch });
            }
            Action::Adopt(at) => {
                let (end, group) = (state.chosen?, &mut next.groups[at]);
                only_if(group.answered.is_some() && state.holding(end) > 0)?;
                (group.log, group.adopted) = (group.log.max(end), true);
            }
            Action::Record => {
                let (end, adopted) = (state.chosen?.last(), state.disks(|group| group.adopted));
                only_if(match self.0 {
                    None => ENDING.is_durable(end, adopted, 0),
                    Some(Mistake::SixLogsWillDo) => ENDING.is_durable(end, adopted + usize::from(adopted == 6), 0),
                    Some(Mistake::SevenWillDoForAnyTerm) => ENDING.is_durable(ENDING.start, adopted, 0),
                })?;
                only_if(next.recorded.replace(state.chosen?).is_none())?;
                // The disks that were not counted on use up none of the three failures that the end must survive.
                next.groups.iter_mut().for_each(|group| group.rolled_back &= group.adopted);
            }
        }
        next.groups.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the end keeps an acknowledged batch", |_, state: &State| {
                state.recorded != Some(Log::Start) || state.disks(|group| group.synced) < SLOTS
            }),
            Property::always(EVERY_QUORUM_HAS_IT, |_, state: &State| {
                state.recorded.is_none_or(|end| state.holding(end) > SLOTS - QUORUM)
            }),
            Property::always(NEW_BATCH_IS_ON_NINE, |_, state: &State| {
                state.recorded != Some(Log::FirstBatch)
                    || state.disks(|group| group.log == Log::FirstBatch || group.rolled_back) >= QUORUM
            }),
            Property::sometimes("the term ends with seven logs", |_, state: &State| {
                state.recorded.is_some() && state.disks(|group| group.log > Log::Empty || group.rolled_back) == MAJORITY
            }),
            Property::sometimes("seven logs end it though a disk has a batch", |_, state: &State| {
                let adopted = state.disks(|group| group.adopted);
                state.recorded.is_some() && adopted == MAJORITY && state.holding(Log::FirstBatch) > 0
            }),
        ]
    }
}

const EVERY_QUORUM_HAS_IT: &str = "any nine disks include one that has the log to its end";
const NEW_BATCH_IS_ON_NINE: &str = "a batch that the term has added is on nine disks, less those rolled back";

#[test]
fn r5_a_term_that_ends_with_seven_logs_leaves_its_log_with_every_quorum() {
    SevenLogs(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn r5_the_exception_for_seven_logs_cannot_be_widened() {
    for (mistake, promise) in
        [(Mistake::SixLogsWillDo, EVERY_QUORUM_HAS_IT), (Mistake::SevenWillDoForAnyTerm, NEW_BATCH_IS_ON_NINE)]
    {
        let until = stateright::HasDiscoveries::AnyOf([promise].into());
        let checker = SevenLogs(Some(mistake)).checker().finish_when(until).spawn_bfs().join();
        assert!(checker.discovery(promise).is_some(), "{mistake:?} went unnoticed");
    }
}
