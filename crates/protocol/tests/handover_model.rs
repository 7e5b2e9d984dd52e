//! An exhaustive model check of handover, on the scale of `ending_model.rs`: 4 peers and a quorum of 3.
//!
//! The map already names the new term, which starts at the closing batch. The old leader goes on appending until it
//! sees that map, the new leader opens its term when it can, and two coordinators compete to fence and end the old term
//! at any moment, however late. Each peer, and the new leader, may act on the map from before such a rescue. One disk
//! is rolled back at any time. The end is chosen by the real [`Ending`].
//!
//! Here any peer may copy the closing batch and join, which is more than a real one does. `split_model.rs` has the rule
//! that keeps a term from opening on a closing batch which the rescue leaves out.

use gridvault_protocol::{
    map::{Position, Term},
    placement::{Ending, Fenced, closing_position},
};
use stateright::{Checker, Model, Property};

const PEERS: usize = 4;
const BATCHES: u8 = 1;
const TERM: Term = Term(2);
const START: Position = Position { term: Term(1), number: 10 };
const ENDING: Ending = Ending { term: TERM, start: START, quorum: PEERS - 1, forgotten: 0 };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    JoinWithoutTheClosingBatch,
    CloseWithABatchInFlight,
    RescueBeforeFencingAQuorum,
    NewTermTakesAnyLog,
}

struct Handover(Option<Mistake>);

/// The old term's part of a log. The term's first batch is acknowledged, or it would not be handed over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    /// The number of batches after the first.
    batches: u8,
    closed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Start {
    Closing,
    After(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    peers: [Peer; PEERS],
    acknowledged: u8,
    /// The old leader has seen the map, and closes after so many batches.
    closing: Option<u8>,
    /// What the new leader has loaded its state from.
    loaded: Option<Log>,
    chosen: [Option<Start>; 2],
    rescued: Option<Start>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Peer {
    log: Log,
    fenced: bool,
    joined: bool,
    /// It has the new term's first batch.
    opened: bool,
    rolled_back: bool,
    /// It has told the old leader that it has the batch in flight.
    synced: bool,
    answered: [Option<Log>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append { peer: usize },
    SeeMap,
    Close { peer: usize },
    Join { peer: usize, stale: bool },
    Load { peer: usize },
    Open { peer: usize },
    RollBack { peer: usize, batches: u8 },
    Fence { rescuer: usize, peer: usize },
    Decide { rescuer: usize },
    Adopt { rescuer: usize, peer: usize },
    Record { rescuer: usize },
}

impl Log {
    fn last(self) -> Position {
        let number = 1 + u64::from(self.batches);
        if self.closed { closing_position(TERM) } else { Position { term: TERM, number } }
    }

    fn through(self, start: Start) -> Option<Self> {
        match start {
            Start::Closing => self.closed.then_some(self),
            Start::After(batches) => (self.batches >= batches).then_some(Self { batches, closed: false }),
        }
    }
}

impl Peer {
    fn follows_old_leader(&self) -> bool {
        !self.fenced && !self.joined && !self.rolled_back
    }
}

impl State {
    /// A log through `start`, copied from whoever has one.
    fn copy(&self, start: Start) -> Option<Log> {
        self.peers.iter().find_map(|source| source.log.through(start))
    }

    /// What the new leader may answer lookups from (R7).
    fn confirmed(&self) -> Option<Log> {
        self.loaded.filter(|_| self.peers.iter().filter(|peer| peer.joined).count() >= ENDING.quorum)
    }
}

impl Model for Handover {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.push(Action::SeeMap);
        for peer in 0..PEERS {
            actions.extend([
                Action::Append { peer },
                Action::Close { peer },
                Action::Load { peer },
                Action::Open { peer },
            ]);
            actions.extend([false, true].map(|stale| Action::Join { peer, stale }));
            actions.extend((0..=BATCHES).map(|batches| Action::RollBack { peer, batches }));
        }
        for rescuer in 0..2 {
            actions.extend([Action::Decide { rescuer }, Action::Record { rescuer }]);
            actions
                .extend((0..PEERS).flat_map(|peer| [Action::Fence { rescuer, peer }, Action::Adopt { rescuer, peer }]));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let (only_if, makes) = (|condition: bool| condition.then_some(()), |mistake| self.0 == Some(mistake));
        match action {
            Action::Append { peer } => {
                let peer = &mut next.peers[peer];
                only_if(state.closing.is_none() || makes(Mistake::CloseWithABatchInFlight))?;
                only_if(peer.follows_old_leader() && !peer.log.closed)?;
                only_if(peer.log.batches == state.acknowledged && state.acknowledged < BATCHES)?;
                (peer.log.batches, peer.synced) = (state.acknowledged + 1, true);
                if next.peers.iter().all(|peer| peer.synced) {
                    next.acknowledged += 1;
                    next.peers.iter_mut().for_each(|peer| peer.synced = false);
                }
            }
            Action::SeeMap => {
                let idle = state.peers.iter().all(|peer| !peer.synced);
                only_if(state.closing.is_none() && (idle || makes(Mistake::CloseWithABatchInFlight)))?;
                next.closing = Some(state.acknowledged);
            }
            Action::Close { peer } => {
                only_if(state.peers[peer].follows_old_leader() && state.closing.is_some())?;
                next.peers[peer].log.closed = true;
            }
            Action::Join { peer, stale } => {
                let (start, peer) = (state.rescued.filter(|_| !stale).unwrap_or(Start::Closing), &mut next.peers[peer]);
                only_if(!peer.joined && !peer.rolled_back)?;
                // A peer that a move brings in copies the closing batch, so here any may.
                peer.log = match state.copy(start) {
                    None if makes(Mistake::JoinWithoutTheClosingBatch) => peer.log,
                    copy => peer.log.through(start).or(copy)?,
                };
                peer.joined = true;
            }
            Action::Load { peer } => {
                only_if(state.peers[peer].joined && !state.peers[peer].rolled_back && state.loaded.is_none())?;
                next.loaded = Some(state.peers[peer].log);
            }
            Action::Open { peer } => {
                only_if(state.peers.iter().all(|peer| peer.joined) && !state.peers[peer].rolled_back)?;
                only_if(state.loaded? == state.peers[peer].log || makes(Mistake::NewTermTakesAnyLog))?;
                next.peers[peer].opened = true;
            }
            Action::RollBack { peer, batches } => {
                only_if(state.peers.iter().all(|peer| !peer.rolled_back))?;
                let Peer { log, synced, answered, joined, .. } = state.peers[peer];
                // That it has joined is what the new leader has heard. It takes no more batches.
                let log = log.through(Start::After(batches))?;
                next.peers[peer] = Peer { log, synced, answered, joined, rolled_back: true, ..Peer::default() };
            }
            Action::Fence { rescuer, peer } => {
                let peer = &mut next.peers[peer];
                only_if(state.chosen[rescuer].is_none() && state.rescued.is_none())?;
                peer.fenced = true;
                peer.answered[rescuer].get_or_insert(peer.log);
                if peer.opened {
                    next.chosen[rescuer] = Some(Start::Closing);
                    next.peers.iter_mut().for_each(|peer| peer.answered[rescuer] = None);
                }
            }
            Action::Decide { rescuer } => {
                let logs = next.peers.iter_mut().filter_map(|peer| peer.answered[rescuer].take());
                let answers: Vec<_> =
                    logs.map(|log| Fenced { last: log.last(), same_mount: true, ..Fenced::default() }).collect();
                let quorum = if makes(Mistake::RescueBeforeFencingAQuorum) { 1 } else { ENDING.quorum };
                next.chosen[rescuer] = Some(match (Ending { quorum, ..ENDING }).end(&answers)? {
                    end if end == closing_position(TERM) => Start::Closing,
                    end => Start::After(Some(end).filter(|end| end.term == TERM)?.number as u8 - 1),
                });
            }
            Action::Adopt { rescuer, peer } => {
                let (start, peer) = (state.chosen[rescuer]?, &mut next.peers[peer]);
                only_if(peer.fenced && !peer.joined && peer.log.through(start).is_none())?;
                peer.log = state.copy(start)?;
            }
            Action::Record { rescuer } => {
                let start = state.chosen[rescuer]?;
                let holders = state.peers.iter().filter(|peer| peer.log.through(start).is_some()).count();
                only_if(state.rescued.is_none() && holders >= ENDING.quorum)?;
                (next.rescued, next.chosen[rescuer]) = (Some(start), None);
                next.peers.iter_mut().for_each(|peer| peer.answered = [None; 2]);
            }
        }
        // The peers are alike, so states that differ only in their order are one.
        next.peers.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_ACKNOWLEDGED, |_, state: &State| {
                let keeps = |start| state.copy(start).is_some_and(|log| log.batches >= state.acknowledged);
                state.rescued.is_none_or(keeps)
            }),
            Property::always(NO_STALE_LOOKUP, |_, state: &State| {
                state.loaded.is_none_or(|log| log.batches >= state.acknowledged)
            }),
            Property::always(ONE_STATE, |_, state: &State| {
                let rescued = state.rescued.and_then(|start| state.copy(start));
                let joined = state.peers.iter().filter(|peer| peer.joined && !peer.rolled_back).map(|peer| peer.log);
                let mut batches = joined.chain(rescued).chain(state.loaded).map(|log| log.batches);
                batches.next().is_none_or(|first| batches.all(|other| other == first))
            }),
            Property::always(ONE_CHAIN, |_, state: &State| {
                state.peers.iter().all(|peer| !peer.opened || Some(peer.log) == state.loaded)
            }),
            Property::sometimes("the new term opens with no rescue", |_, state: &State| {
                state.peers.iter().all(|peer| peer.opened && !peer.fenced)
            }),
            Property::sometimes("a rescue leaves out a closing batch that the new leader has", |_, state: &State| {
                matches!(state.rescued, Some(Start::After(_))) && state.confirmed().is_some_and(|log| log.closed)
            }),
            Property::sometimes("that rescue meets a term that is open", |_, state: &State| {
                matches!(state.rescued, Some(Start::After(_)))
                    && state.peers.iter().all(|peer| peer.opened && peer.log.closed)
            }),
        ]
    }
}

const KEEPS_ACKNOWLEDGED: &str = "a rescue keeps every acknowledged batch";
const NO_STALE_LOOKUP: &str = "the new leader has all that the old one ever acknowledges";
const ONE_STATE: &str = "both starts give the same state";
const ONE_CHAIN: &str = "the new term follows one log";

#[test]
fn a_handover_keeps_all_that_was_acknowledged_whenever_it_is_rescued() {
    let checker = Handover(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_shortcut_in_a_handover_breaks_a_promise() {
    for (mistake, promise) in [
        (Mistake::JoinWithoutTheClosingBatch, ONE_STATE),
        (Mistake::CloseWithABatchInFlight, ONE_STATE),
        (Mistake::RescueBeforeFencingAQuorum, KEEPS_ACKNOWLEDGED),
        (Mistake::RescueBeforeFencingAQuorum, NO_STALE_LOOKUP),
        (Mistake::NewTermTakesAnyLog, ONE_CHAIN),
    ] {
        let until = stateright::HasDiscoveries::AnyOf([promise].into());
        let checker = Handover(Some(mistake)).checker().finish_when(until).spawn_bfs().join();
        let scenario =
            checker.discovery(promise).unwrap_or_else(|| panic!("{mistake:?} went unnoticed")).into_actions();
        println!("{mistake:?} breaks \"{promise}\" in {} steps", scenario.len());
    }
}

#[test]
fn a_first_batch_that_follows_a_closing_batch_which_the_rescue_left_out_can_be_left_out_too() {
    let (term, start) = (TERM.next(), Log::default().last());
    let first = Position::first_of(term);
    let answers = [start, start, start, first].map(|last| Fenced { last, same_mount: true, ..Fenced::default() });
    assert_eq!(Ending { term, start, ..ENDING }.end(&answers), Some(start));
}
