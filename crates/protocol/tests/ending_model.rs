//! An exhaustive model check of failover (R5), on a small scale: 4 peers, a quorum of 3, and so one failure to spare.
//!
//! The leader goes on appending while two coordinators, the *candidates*, compete to end its term. Any message may be
//! delayed for ever, so a candidate may die at any step and the other carry on. One disk, at any moment, is rolled back
//! to any earlier length and forgets its fence. The end is chosen by the real [`Ending`].

use gridvault_protocol::{
    map::{Position, Term},
    placement::{Ending, Fenced},
};
use stateright::{Checker, Model, Property};

const PEERS: usize = 4;
const BATCHES: u8 = 2;
const TERM: Term = Term(2);
const START: Position = Position { term: Term(1), number: 10 };
/// The length of a log that has not joined the term, and ends in a long tail of the one before, which is void.
const NOT_JOINED: u8 = 0;
const VOID_TAIL: Position = Position { term: Term(1), number: 20 };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    ShortestLog,
    LongestLogOfAnyTerm,
    OneAnswerIsEnough,
    RecordBeforeAdopting,
    LastEndStands,
    FenceStopsNothing,
    LeaderTrustsOnePeer,
    RemountedDiskTestifies,
    /// Two flaws at once. Either alone is harmless, since the quorum's margin covers the disks that may be rolled back.
    RemountedDiskRejoinsAndOneTooFewConfirm,
}

struct TermEnd(Option<Mistake>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    peers: [Peer; PEERS],
    acknowledged: u8,
    /// The end that each candidate has chosen.
    chosen: [Option<Position>; 2],
    /// The end in the map.
    recorded: Option<Position>,
    overwritten: bool,
    /// The old leader's term was confirmed by a quorum after the map had moved on.
    stale_lookup: bool,
}

/// A peer, with what the others have heard from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Peer {
    /// How many of the term's batches it has.
    length: u8,
    fenced: bool,
    rolled_back: bool,
    /// It has told the leader that it has the batch after the last that was acknowledged.
    synced: bool,
    /// How many batches it has taken from the leader. A new mount does not know.
    taken: u8,
    /// The `length` and `taken` that it has told each candidate that is still choosing.
    answered: [Option<(u8, u8)>; 2],
    adopted: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append { peer: usize },
    Confirm,
    RollBack { peer: usize, length: u8 },
    Fence { candidate: usize, peer: usize },
    Decide { candidate: usize, same_mount: bool, testifies: bool },
    Adopt { candidate: usize, peer: usize },
    Record { candidate: usize },
    Crash { candidate: usize },
}

fn position(length: u8) -> Position {
    if length == NOT_JOINED { VOID_TAIL } else { Position { term: TERM, number: length.into() } }
}

/// How many of the term's batches an end keeps.
fn kept(end: Position) -> u8 {
    if end.term == TERM { end.number as u8 } else { 0 }
}

impl TermEnd {
    fn makes(&self, mistake: Mistake) -> bool {
        self.0 == Some(mistake)
    }

    fn ending(&self) -> Ending {
        Ending { term: TERM, start: START, quorum: PEERS - 1, forgotten: 0 }
    }

    fn decide(&self, answers: &[Fenced]) -> Option<Position> {
        let lasts = || answers.iter().map(|answer| answer.last);
        match self.0 {
            Some(Mistake::OneAnswerIsEnough) => Ending { quorum: 1, ..self.ending() }.end(answers),
            Some(Mistake::ShortestLog) => {
                self.ending().end(answers).min(lasts().filter(|last| last.term == TERM).min().or(Some(START)))
            }
            Some(Mistake::LongestLogOfAnyTerm) => {
                self.ending().end(answers).and(lasts().max_by_key(|last| last.number))
            }
            _ => self.ending().end(answers),
        }
    }

    /// A term names mounts, so a disk that was rolled back is out of it even though it has forgotten its fence.
    fn follows_leader(&self, peer: Peer) -> bool {
        (!peer.fenced || self.makes(Mistake::FenceStopsNothing))
            && (!peer.rolled_back || self.makes(Mistake::RemountedDiskRejoinsAndOneTooFewConfirm))
    }
}

impl Model for TermEnd {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Confirm);
        for peer in 0..PEERS {
            actions.push(Action::Append { peer });
            actions.extend((0..=BATCHES).map(|length| Action::RollBack { peer, length }));
        }
        for candidate in 0..2 {
            for testifies in [false, true] {
                actions.extend([false, true].map(|same_mount| Action::Decide { candidate, same_mount, testifies }));
            }
            actions.extend([Action::Record { candidate }, Action::Crash { candidate }]);
            actions.extend(
                (0..PEERS).flat_map(|peer| [Action::Fence { candidate, peer }, Action::Adopt { candidate, peer }]),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let only_if = |condition: bool| condition.then_some(());
        match action {
            Action::Append { peer } => {
                let length = state.peers[peer].length;
                only_if(self.follows_leader(state.peers[peer]) && length == state.acknowledged && length < BATCHES)?;
                (next.peers[peer].length, next.peers[peer].synced) = (length + 1, true);
                next.peers[peer].taken = length + 1;
                if next.peers.iter().all(|peer| peer.synced) {
                    next.acknowledged += 1;
                    next.peers.iter_mut().for_each(|peer| peer.synced = false);
                }
            }
            Action::Confirm => {
                let needed = match self.0 {
                    Some(Mistake::LeaderTrustsOnePeer) => 1,
                    Some(Mistake::RemountedDiskRejoinsAndOneTooFewConfirm) => self.ending().quorum - 1,
                    _ => self.ending().quorum,
                };
                let confirming = state.peers.iter().filter(|peer| self.follows_leader(**peer)).count();
                next.stale_lookup |= confirming >= needed && state.recorded.is_some();
            }
            Action::RollBack { peer, length } => {
                only_if(state.peers.iter().all(|peer| !peer.rolled_back) && length <= state.peers[peer].length)?;
                let taken = if self.makes(Mistake::RemountedDiskTestifies) { length } else { NOT_JOINED };
                next.peers[peer] = Peer { length, taken, fenced: false, rolled_back: true, ..state.peers[peer] };
            }
            Action::Fence { candidate, peer } => {
                let peer = &mut next.peers[peer];
                peer.fenced = true;
                if state.chosen[candidate].is_none() {
                    peer.answered[candidate].get_or_insert((peer.length, peer.taken));
                }
            }
            Action::Decide { candidate, same_mount, testifies } => {
                let lengths = next.peers.iter_mut().filter_map(|peer| peer.answered[candidate].take());
                // Both extremes: it leaves out no batch, or all it may, not having heard that a disk was mounted again.
                // No disk testifies if all have been mounted again.
                let answers: Vec<_> = lengths
                    .map(|(last, taken)| (last, if testifies { taken } else { NOT_JOINED }))
                    .map(|(last, taken)| Fenced {
                        last: position(last),
                        same_mount,
                        taken: position(taken),
                        may_be_longer: false,
                    })
                    .collect();
                next.chosen[candidate] = Some(self.decide(&answers)?);
            }
            Action::Adopt { candidate, peer } => {
                let (length, peer) = (kept(state.chosen[candidate]?), &mut next.peers[peer]);
                only_if(peer.fenced && state.peers.iter().any(|source| source.length >= length))?;
                (peer.length, peer.adopted[candidate]) = (peer.length.max(length), true);
            }
            Action::Record { candidate } => {
                let end = state.chosen[candidate]?;
                let adopted = state.peers.iter().filter(|peer| peer.adopted[candidate]).count();
                only_if(
                    self.ending().is_durable(position(kept(end)), adopted, PEERS - adopted)
                        || self.makes(Mistake::RecordBeforeAdopting),
                )?;
                only_if(state.recorded.is_none() || self.makes(Mistake::LastEndStands))?;
                next.overwritten |= next.recorded.replace(end).is_some_and(|earlier| earlier != end);
            }
            Action::Crash { candidate } => {
                next.chosen[candidate] = None;
                next.peers
                    .iter_mut()
                    .for_each(|peer| (peer.answered[candidate], peer.adopted[candidate]) = (None, false));
            }
        }
        // The peers are alike, so states that differ only in their order are one.
        next.peers.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_ACKNOWLEDGED, |_, state: &State| {
                state.recorded.is_none_or(|end| kept(end) >= state.acknowledged)
            }),
            Property::always(STAYS_READABLE, |_, state: &State| {
                let holders = |end| state.peers.iter().filter(|peer| peer.length >= kept(end)).count();
                state.recorded.is_none_or(|end| holders(end) >= PEERS - 2)
            }),
            Property::always(NEVER_CHANGES, |_, state: &State| !state.overwritten),
            Property::always(NO_STALE_LOOKUP, |_, state: &State| !state.stale_lookup),
            Property::sometimes("an unacknowledged batch is adopted", |_, state: &State| {
                state.recorded.is_some_and(|end| kept(end) > state.acknowledged)
            }),
            Property::sometimes(
                "the candidates choose different ends",
                |_, state: &State| matches!(state.chosen, [Some(one), Some(other)] if one != other),
            ),
            Property::sometimes("the term ends although a disk has lost an acknowledged batch", |_, state: &State| {
                state.recorded.is_some() && state.peers.iter().any(|peer| peer.length < state.acknowledged)
            }),
        ]
    }
}

const KEEPS_ACKNOWLEDGED: &str = "the end keeps every acknowledged batch";
const STAYS_READABLE: &str = "the end stays on a quorum, less the failed disk";
const NEVER_CHANGES: &str = "the end never changes";
const NO_STALE_LOOKUP: &str = "a deposed leader cannot confirm its term";

#[test]
fn a_term_ends_in_one_place_and_keeps_all_that_was_acknowledged() {
    let checker = TermEnd(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn the_model_reaches_a_last_batch_that_is_left_out() {
    let answering =
        |length| Peer { length, fenced: true, answered: [Some((length, NOT_JOINED)), None], ..Peer::default() };
    let fenced = State { peers: [1, 1, 1, 2].map(answering), acknowledged: 1, ..State::default() };
    let decided =
        TermEnd(None).next_state(&fenced, Action::Decide { candidate: 0, same_mount: true, testifies: false }).unwrap();
    assert_eq!(decided.chosen[0].map(kept), Some(1));
}

#[test]
fn each_shortcut_breaks_a_promise() {
    for (mistake, promise) in [
        (Mistake::ShortestLog, KEEPS_ACKNOWLEDGED),
        (Mistake::LongestLogOfAnyTerm, KEEPS_ACKNOWLEDGED),
        (Mistake::OneAnswerIsEnough, KEEPS_ACKNOWLEDGED),
        (Mistake::RecordBeforeAdopting, STAYS_READABLE),
        (Mistake::LastEndStands, NEVER_CHANGES),
        (Mistake::FenceStopsNothing, KEEPS_ACKNOWLEDGED),
        (Mistake::RemountedDiskTestifies, KEEPS_ACKNOWLEDGED),
        (Mistake::LeaderTrustsOnePeer, NO_STALE_LOOKUP),
        (Mistake::RemountedDiskRejoinsAndOneTooFewConfirm, NO_STALE_LOOKUP),
    ] {
        let until = stateright::HasDiscoveries::AnyOf([promise].into());
        let checker = TermEnd(Some(mistake)).checker().finish_when(until).spawn_bfs().join();
        let scenario =
            checker.discovery(promise).unwrap_or_else(|| panic!("{mistake:?} went unnoticed")).into_actions();
        println!("{mistake:?} breaks \"{promise}\" in {} steps", scenario.len());
    }
}
