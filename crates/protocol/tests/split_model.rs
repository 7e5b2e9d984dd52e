//! An exhaustive model check of a split that is handed over and rescued, and of its children's next handover. It is on
//! the scale of `ending_model.rs`: 4 peers and a quorum of 3.
//!
//! The map already names the two children, which start at the parent's closing batch. Each child rescues the parent's
//! term by itself, at any moment, and the first rescue to be recorded gives both their start. Peers and leaders may act
//! on the map from before that. A child that has opened writes on, and is handed over in its turn. The end is chosen by
//! the real [`Ending`]. `handover_model.rs` has the batches of the old term, and disks that are rolled back.

use gridvault_protocol::{
    map::{Position, Term},
    placement::{Ending, Fenced, closing_position},
};
use stateright::{Checker, HasDiscoveries, Model, Property};

const PEERS: usize = 4;
const CHILDREN: usize = 2;
const BATCHES: u8 = 2;
const PARENT: Term = Term(2);
const CHILD: Term = Term(3);
const ENDING: Ending =
    Ending { term: PARENT, start: Position { term: Term(1), number: 10 }, quorum: PEERS - 1, forgotten: 0 };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    JoinOnAnAdoptedClosingBatch,
    /// A term numbers its batches on from the start in its log, and closes at a distance from the start in the map.
    NumberFromTheStart,
}

struct Split(&'static [Mistake]);

/// Where the parent's term ends: at its only batch, or at the closing batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Start {
    Before,
    Closing,
}

/// How a peer has come by the parent's closing batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Closed {
    ByTheLeader,
    ByAdoption,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    peers: [Peer; PEERS],
    children: [Child; CHILDREN],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Peer {
    closed: Option<Closed>,
    fenced: bool,
    /// What it has told each child's rescue.
    answered: [Option<Start>; CHILDREN],
    /// Where its copy of the log ends, for each child whose term it has joined.
    joined: [Option<Start>; CHILDREN],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Child {
    /// The end that its rescue has chosen.
    chosen: Option<Start>,
    /// Its start in the map, once that no longer has the handover.
    mapped: Option<Start>,
    /// What its first batch follows, once all peers have that batch.
    opened: Option<Start>,
    acknowledged: u8,
    /// How many of those batches the peers keep when they join the term after.
    kept: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Close { peer: usize },
    Fence { child: usize, peer: usize },
    Decide { child: usize },
    Adopt { child: usize, peer: usize },
    Record { child: usize },
    Join { child: usize, peer: usize, stale: bool },
    Open { child: usize },
    Finish { child: usize },
    Append { child: usize },
    HandOver { child: usize },
}

impl Start {
    fn position(self) -> Position {
        if self == Self::Closing { closing_position(PARENT) } else { Position::first_of(PARENT) }
    }
}

impl Peer {
    fn last(&self) -> Start {
        if self.closed.is_some() { Start::Closing } else { Start::Before }
    }
}

impl Split {
    fn makes(&self, mistake: Mistake) -> bool {
        self.0.contains(&mistake)
    }

    /// The positions of a child's first batch and of its closing batch.
    fn positions(&self, opened: Start, mapped: Start) -> (Position, Position) {
        const CLOSING_AFTER: u64 = 1 << 40;
        let number = |start| ENDING.start.number + if start == Start::Closing { CLOSING_AFTER } else { 1 };
        let at = |number| Position { term: CHILD, number };
        match self.makes(Mistake::NumberFromTheStart) {
            true => (at(number(opened) + 1), at(number(mapped) + CLOSING_AFTER)),
            false => (Position::first_of(CHILD), closing_position(CHILD)),
        }
    }
}

impl Model for Split {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend((0..PEERS).map(|peer| Action::Close { peer }));
        for child in 0..CHILDREN {
            actions.extend([Action::Decide { child }, Action::Record { child }, Action::Open { child }]);
            actions.extend([Action::Finish { child }, Action::Append { child }, Action::HandOver { child }]);
            for peer in 0..PEERS {
                actions.extend([Action::Fence { child, peer }, Action::Adopt { child, peer }]);
                actions.extend([false, true].map(|stale| Action::Join { child, peer, stale }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let only_if = |condition: bool| condition.then_some(());
        match action {
            Action::Close { peer } => {
                only_if(!state.peers[peer].fenced)?;
                next.peers[peer].closed = Some(Closed::ByTheLeader);
            }
            Action::Fence { child, peer } => {
                only_if(state.children[child].chosen.is_none() && state.children[child].mapped.is_none())?;
                next.peers[peer].fenced = true;
                next.peers[peer].answered[child].get_or_insert(state.peers[peer].last());
                // A disk that has a batch of either child settles the rescue.
                if state.children.iter().any(|child| child.opened.is_some()) {
                    next.children[child].chosen = Some(Start::Closing);
                    next.peers.iter_mut().for_each(|peer| peer.answered[child] = None);
                }
            }
            Action::Decide { child } => {
                let lasts = next.peers.iter_mut().filter_map(|peer| peer.answered[child].take());
                let answer = |last: Start| Fenced { last: last.position(), same_mount: true, ..Fenced::default() };
                let end = ENDING.end(&Vec::from_iter(lasts.map(answer)))?;
                next.children[child].chosen =
                    [Start::Before, Start::Closing].into_iter().find(|it| it.position() == end);
            }
            Action::Adopt { child, peer } => {
                only_if(state.children[child].chosen == Some(Start::Closing) && state.peers[peer].fenced)?;
                next.peers[peer].closed.get_or_insert(Closed::ByAdoption);
            }
            Action::Record { child } => {
                let end = state.children[child].chosen?;
                only_if(state.peers.iter().filter(|peer| peer.last() >= end).count() >= ENDING.quorum)?;
                next.children.iter_mut().for_each(|child| _ = child.mapped.get_or_insert(end));
                next.peers.iter_mut().for_each(|peer| peer.answered = [None; CHILDREN]);
            }
            Action::Join { child, peer, stale } => {
                let (mapped, peer) = (state.children[child].mapped.filter(|_| !stale), &mut next.peers[peer]);
                let adopted_will_do = self.makes(Mistake::JoinOnAnAdoptedClosingBatch) && peer.closed.is_some();
                only_if(mapped.is_some() || peer.closed == Some(Closed::ByTheLeader) || adopted_will_do)?;
                peer.joined[child].get_or_insert(mapped.unwrap_or(Start::Closing));
            }
            Action::Open { child } => {
                // A peer takes the first batch only if that follows its log. The leader may have either map.
                let start = state.peers[0].joined[child]?;
                only_if(state.peers.iter().all(|peer| peer.joined[child] == Some(start)))?;
                only_if(state.children[child].opened.is_none())?;
                (next.children[child].opened, next.children[child].acknowledged) = (Some(start), 1);
            }
            Action::Finish { child } => {
                state.children[child].opened?;
                next.children[child].mapped.get_or_insert(Start::Closing);
            }
            Action::Append { child } => {
                let child = &mut next.children[child];
                only_if(child.opened.is_some() && child.kept.is_none() && child.acknowledged < BATCHES)?;
                child.acknowledged += 1;
            }
            Action::HandOver { child } => {
                let child = &mut next.children[child];
                let (first, closing) = self.positions(child.opened?, child.mapped?);
                // A peer whose log has the next term's start joins that term at once, and cuts off what follows.
                let mut log = (1..=child.acknowledged).zip(std::iter::successors(Some(first), |it| Some(it.next())));
                let cut = log.find(|(_, position)| *position == closing);
                child.kept = Some(cut.map_or(child.acknowledged, |(batches, _)| batches));
            }
        }
        // The peers are alike, so states that differ only in their order are one.
        next.peers.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_START, |_, state: &State| {
                state.children.iter().all(|child| child.opened.zip(child.mapped).is_none_or(|(log, map)| log == map))
            }),
            Property::always(KEEPS_ACKNOWLEDGED, |_, state: &State| {
                state.children.iter().all(|child| child.kept.is_none_or(|kept| kept == child.acknowledged))
            }),
            Property::sometimes("both children open with no rescue", |_, state: &State| {
                state.children.iter().all(|child| child.opened.is_some()) && state.peers.iter().all(|it| !it.fenced)
            }),
            Property::sometimes("all adopt a closing batch that the map leaves out", |_, state: &State| {
                state.peers.iter().all(|peer| peer.closed.is_some()) && state.children[0].mapped == Some(Start::Before)
            }),
            Property::sometimes("a child that starts before the closing batch is handed over", |_, state: &State| {
                state.children.iter().any(|child| child.mapped == Some(Start::Before) && child.kept == Some(BATCHES))
            }),
        ]
    }
}

const ONE_START: &str = "an open term starts where the map says";
const KEEPS_ACKNOWLEDGED: &str = "the next handover keeps every acknowledged batch";

#[test]
fn a_split_starts_where_the_map_says_however_it_is_rescued() {
    let checker = Split(&[]).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn either_rule_alone_keeps_the_acknowledged_batches() {
    Split(&[Mistake::NumberFromTheStart]).checker().spawn_bfs().join().assert_properties();
    let checker = Split(&[Mistake::JoinOnAnAdoptedClosingBatch]).checker().spawn_bfs().join();
    checker.assert_any_discovery(ONE_START);
    checker.assert_no_discovery(KEEPS_ACKNOWLEDGED);
}

#[test]
fn without_both_rules_a_handover_after_a_rescued_split_cuts_the_log() {
    let model = Split(&[Mistake::JoinOnAnAdoptedClosingBatch, Mistake::NumberFromTheStart]);
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([KEEPS_ACKNOWLEDGED].into())).spawn_bfs().join();
    println!("{:#?}", checker.discovery(KEEPS_ACKNOWLEDGED).expect("the cut went unnoticed").into_actions());
}
