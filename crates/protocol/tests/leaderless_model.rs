//! An exhaustive model check of lookups without a leader (R7), on the scale of `ending_model.rs`: 4 peers, a quorum of
//! 3, and one disk that is rolled back at any moment, to any earlier state.
//!
//! A supernode goes through three terms, and each replaces one peer, which is the most that it may. The first ends by
//! fencing, by a handover, or by the rescue of a handover. A split is a handover too, as far as one child can tell. A
//! fenced term ends wherever R5 might let it, and a disk learns of a map only when it must.
//!
//! In every state, a gateway with any map so far polls every set of peers, and the real [`Poll`] decides. A real poll
//! takes time, but a peer that answers later can only know more.

use gridvault_protocol::{
    leaderless::{Newest, Poll, Standing, Testimony},
    map::{Position, Term},
};
use stateright::{Checker, Model, Property};

const PEERS: usize = 4;
const QUORUM: usize = 3;
const TERMS: usize = 3;
const DISKS: usize = PEERS + TERMS - 1;
/// How many batches the first two terms write at most. The very first is acknowledged from the outset.
const BATCHES: [u8; TERMS - 1] = [2, 1];
const FIRST: Batch = Batch { term: 0, number: 1 };
const CLOSING: Batch = Batch { term: 0, number: u8::MAX };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    OneTooFewPeers,
    AgreementMakesABatchFinal,
    MostLogsDecide,
    OnlyFencesShowALaterTerm,
    FencesChangeNothing,
    NoDiskIsRolledBack,
    VoidBatchesCount,
    TheMapMakesAStartFinal,
    AHandoverHasClosed,
}

struct Lookups(Option<Mistake>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Batch {
    term: usize,
    number: u8,
}

/// The maps that there can be, in their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Map {
    #[default]
    First,
    /// The second term starts at the closing batch of the first.
    HandedOver,
    /// The second term starts where fencing ended the first.
    Second,
    Third,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// The end of the log. The default is an empty log.
    last: Batch,
    /// The latest term that it has joined or been fenced for, and whether it is fenced.
    promise: Option<(usize, bool)>,
    saved: Map,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    disks: [Disk; DISKS],
    /// How many batches each term has acknowledged.
    acknowledged: [u8; TERMS],
    handed_over: bool,
    /// The leader of the first term has seen the handover, and takes no more writes.
    closing: bool,
    /// Where fencing has ended each term, by the registry.
    ends: [Option<Batch>; TERMS - 1],
    /// How many disks have ever joined each term, up to a quorum. From then on its leader answers lookups.
    joined: [u8; TERMS],
    /// Which disk was rolled back, and in which term. Only later terms name its new mount.
    rolled_back: Option<(usize, usize)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append { term: usize, disk: usize },
    Acknowledge { term: usize },
    HandOver,
    Close { disk: usize },
    Join { map: Map, disk: usize },
    Fence { disk: usize },
    End { keeps_last: bool, left_out: usize },
    OpenThirdTerm,
    RollBack { disk: usize, to: Disk },
}

fn peers(term: usize) -> std::ops::Range<usize> {
    term..term + PEERS
}

impl Batch {
    fn position(self) -> Position {
        Position { term: Term(self.term as u64 + 1), number: self.number.into() }
    }

    fn at(position: Position) -> Self {
        Self { term: position.term.0 as usize - 1, number: position.number as u8 }
    }
}

impl Map {
    fn term(self) -> usize {
        match self {
            Self::First => 0,
            Self::HandedOver | Self::Second => 1,
            Self::Third => 2,
        }
    }
}

impl State {
    fn maps(&self) -> impl Iterator<Item = Map> + use<> {
        let exist = [true, self.handed_over, self.ends[0].is_some(), self.ends[1].is_some()];
        [Map::First, Map::HandedOver, Map::Second, Map::Third].into_iter().zip(exist).filter(|it| it.1).map(|it| it.0)
    }

    fn map(&self) -> Map {
        self.maps().last().unwrap()
    }

    fn start(&self, map: Map) -> Batch {
        match map {
            Map::First => Batch::default(),
            Map::HandedOver => CLOSING,
            Map::Second | Map::Third => self.ends[map.term() - 1].unwrap(),
        }
    }

    /// The term that a coordinator would fence: the first, for as long as its handover is unfinished.
    fn ending(&self) -> usize {
        if self.map() == Map::HandedOver && self.acknowledged[1] == 0 { 0 } else { self.map().term() }
    }

    fn previous(&self, batch: Batch) -> Batch {
        match batch {
            CLOSING => Batch { term: 0, number: self.acknowledged[0] },
            Batch { term: 1.., number: 1 } => self.ends[batch.term - 1].unwrap_or(CLOSING),
            _ => Batch { number: batch.number.saturating_sub(1), ..batch },
        }
    }

    /// The log that ends at `last`, from its end back.
    fn log(&self, last: Batch) -> impl Iterator<Item = Batch> {
        std::iter::successors(Some(last), |batch| Some(self.previous(*batch))).take_while(|batch| batch.number > 0)
    }

    /// Whether the state at `last` includes that at `batch`. A closing batch changes nothing.
    fn includes(&self, last: Batch, batch: Batch) -> bool {
        let batch = if batch == CLOSING { self.previous(batch) } else { batch };
        batch.number == 0 || self.log(last).any(|other| other == batch)
    }

    fn is_same_mount(&self, disk: usize, term: usize) -> bool {
        self.rolled_back.is_none_or(|(other, when)| other != disk || when < term)
    }

    fn follows_leader(&self, disk: usize, term: usize) -> bool {
        self.disks[disk].promise == Some((term, false)) && self.is_same_mount(disk, term)
    }

    fn last_acknowledged(&self, term: usize) -> Option<Batch> {
        (self.acknowledged[term] > 0).then_some(Batch { term, number: self.acknowledged[term] })
    }

    fn start_of(&self, term: usize) -> Option<Batch> {
        self.ends[term.checked_sub(1)?]
    }

    /// The batches that a client may have been told of by a leader.
    fn told(&self) -> impl Iterator<Item = Batch> {
        let starts = (0..TERMS).filter(|term| usize::from(self.joined[*term]) >= QUORUM).map(|it| self.start_of(it));
        (0..TERMS).map(|term| self.last_acknowledged(term)).chain(starts).flatten()
    }

    /// Whether the batch stays in the chain even if the registry is lost, and rebuilt from the maps of a quorum.
    fn is_final(&self, batch: Batch) -> bool {
        let is_saved = |map: &Map| self.disks.iter().filter(|disk| disk.saved >= *map).count() > PEERS - QUORUM;
        let starts = self.maps().filter(|map| *map >= Map::Second).filter(is_saved).map(|map| self.start(map));
        self.told().chain(starts).any(|last| self.includes(last, batch))
    }

    /// Whether the disk may once have been in the state `to`.
    fn has_been(&self, disk: usize, to: Disk) -> bool {
        let now = self.disks[disk];
        let is_older = to.saved <= now.saved && to.promise <= now.promise;
        is_older && (to.last == Batch::default() || self.log(now.last).any(|batch| batch == to.last))
    }
}

impl Lookups {
    fn makes(&self, mistake: Mistake) -> bool {
        self.0 == Some(mistake)
    }

    /// A disk whose saved map is older than the gateway's may have the gateway's in memory.
    fn testimony(&self, state: &State, map: Map, disk: usize) -> Option<Testimony> {
        let Disk { last, promise, saved } = state.disks[disk];
        let standing = match promise {
            Some((term, true)) if term >= map.term() => Standing::Fenced,
            Some((term, false)) if term >= map.term() => Standing::Joined,
            _ => Standing::NotJoined,
        };
        let same_mount = state.is_same_mount(disk, map.term());
        (saved <= map || self.makes(Mistake::OnlyFencesShowALaterTerm)).then(|| Testimony {
            last: last.position(),
            standing,
            same_mount,
        })
    }

    fn decide(&self, state: &State, map: Map, testimonies: &mut [Testimony]) -> Option<Newest> {
        let is_pending = map == Map::HandedOver && !self.makes(Mistake::AHandoverHasClosed);
        let poll = Poll {
            term: Term(map.term() as u64 + 1),
            start: state.start(map).position(),
            predecessor: is_pending.then_some(Term(1)),
            quorum: QUORUM - usize::from(self.makes(Mistake::OneTooFewPeers)),
            rolled_back: if self.makes(Mistake::NoDiskIsRolledBack) { 0 } else { PEERS - QUORUM },
        };
        if self.makes(Mistake::FencesChangeNothing) {
            let fenced = testimonies.iter_mut().filter(|it| it.standing == Standing::Fenced);
            fenced.for_each(|it| it.standing = Standing::Joined);
        }
        let newest = poll.newest(testimonies)?;
        let holders = |position| testimonies.iter().filter(|it| it.last >= position).count();
        let lasts = || testimonies.iter().map(|it| it.last);
        Some(match self.0 {
            Some(Mistake::AgreementMakesABatchFinal) if holders(newest.position) == PEERS => {
                Newest { is_final: true, ..newest }
            }
            Some(Mistake::MostLogsDecide) => {
                Newest { position: lasts().filter(|last| holders(*last) >= QUORUM).max()?, ..newest }
            }
            Some(Mistake::VoidBatchesCount) => Newest { position: lasts().max()?, ..newest },
            Some(Mistake::TheMapMakesAStartFinal) if newest.position == poll.start => {
                Newest { is_final: true, ..newest }
            }
            _ => newest,
        })
    }

    /// What every possible poll concludes: the gateway's map, the newest batch, and the newest that it relies on.
    fn conclusions(&self, state: &State) -> Vec<(Map, Batch, Batch)> {
        let mut conclusions = Vec::new();
        for map in state.maps() {
            let all: Vec<_> = peers(map.term()).filter_map(|disk| self.testimony(state, map, disk)).collect();
            for heard in (0u32..1 << all.len()).filter(|heard| heard.count_ones() as usize >= QUORUM - 1) {
                let heard = all.iter().enumerate().filter(|(index, _)| heard >> index & 1 == 1);
                let mut testimonies: Vec<_> = heard.map(|(_, testimony)| *testimony).collect();
                let Some(Newest { position, is_final }) = self.decide(state, map, &mut testimonies) else { continue };
                let newest = Batch::at(position);
                conclusions.push((map, newest, if is_final { newest } else { state.previous(newest) }));
            }
        }
        conclusions
    }
}

impl Model for Lookups {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let member = Disk { last: FIRST, promise: Some((0, false)), saved: Map::First };
        vec![State {
            disks: std::array::from_fn(|disk| if peers(0).contains(&disk) { member } else { Disk::default() }),
            acknowledged: [1, 0, 0],
            handed_over: false,
            closing: false,
            ends: [None; TERMS - 1],
            joined: [0; TERMS],
            rolled_back: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::HandOver, Action::OpenThirdTerm]);
        for term in 0..TERMS - 1 {
            actions.push(Action::Acknowledge { term });
            actions.extend(peers(term).map(|disk| Action::Append { term, disk }));
        }
        actions.extend(peers(0).map(|disk| Action::Close { disk }));
        for map in state.maps().filter(|map| map.term() == 1) {
            actions.extend(peers(1).map(|disk| Action::Join { map, disk }));
        }
        for disk in peers(state.ending()) {
            actions.push(Action::Fence { disk });
            actions.extend([false, true].map(|keeps_last| Action::End { keeps_last, left_out: disk }));
        }
        for disk in (0..DISKS).filter(|_| state.rolled_back.is_none()) {
            // It loses all, or only its last batch, its fence, or the terms after the first.
            let now = state.disks[disk];
            let in_first = |fenced| Disk { last: FIRST, promise: Some((0, fenced)), saved: Map::First };
            let unfenced = Disk { promise: now.promise.map(|(term, _)| (term, false)), ..now };
            let shorter = Disk { last: state.previous(now.last), ..unfenced };
            let earlier = [Disk::default(), in_first(false), in_first(true), unfenced, shorter];
            actions.extend(earlier.map(|to| Action::RollBack { disk, to }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let only_if = |condition: bool| condition.then_some(());
        let in_flight = |term: usize| Batch { term, number: state.acknowledged[term] + 1 };
        match action {
            Action::Append { term, disk } => {
                only_if(state.follows_leader(disk, term) && state.acknowledged[term] < BATCHES[term])?;
                let all_joined = peers(term).all(|disk| state.disks[disk].promise >= Some((term, false)));
                only_if(if term == 0 { !state.closing } else { all_joined || state.acknowledged[term] > 0 })?;
                next.disks[disk].last = in_flight(term);
            }
            Action::Acknowledge { term } => {
                only_if(peers(term).all(|disk| state.includes(state.disks[disk].last, in_flight(term))))?;
                only_if(state.ends[term].is_none_or(|end| end >= in_flight(term)))?;
                next.acknowledged[term] += 1;
            }
            Action::HandOver => {
                only_if(state.map() == Map::First)?;
                next.handed_over = true;
            }
            Action::Close { disk } => {
                let is_idle = peers(0).all(|disk| state.disks[disk].last != in_flight(0));
                only_if(state.handed_over && state.follows_leader(disk, 0) && is_idle)?;
                only_if(state.ends[0].is_none_or(|end| end < in_flight(0)))?;
                (next.closing, next.disks[disk].last) = (true, CLOSING);
            }
            Action::Join { map, disk } => {
                let (term, start, Disk { promise, saved, .. }) = (map.term(), state.start(map), state.disks[disk]);
                only_if(saved <= map && promise < Some((term, false)) && state.is_same_mount(disk, term))?;
                only_if(state.disks.iter().any(|source| state.log(source.last).any(|batch| batch == start)))?;
                next.disks[disk] = Disk { last: start, promise: Some((term, false)), saved: map };
                next.joined[term] = (state.joined[term] + 1).min(QUORUM as u8);
            }
            Action::Fence { disk } => {
                let (term, disk) = (state.ending(), &mut next.disks[disk]);
                only_if(term < TERMS - 1)?;
                disk.promise = disk.promise.max(Some((term, true)));
                disk.saved = disk.saved.max(if term == 0 { Map::First } else { state.map() });
            }
            Action::End { keeps_last, left_out } => {
                let term = state.ending();
                let quorum = || peers(term).filter(|disk| *disk != left_out);
                only_if(term < TERMS - 1 && quorum().all(|disk| state.disks[disk].promise >= Some((term, true))))?;
                let end = match keeps_last {
                    true => in_flight(term),
                    false => state.last_acknowledged(term).or(state.start_of(term))?,
                };
                only_if(quorum().any(|disk| state.includes(state.disks[disk].last, end)))?;
                only_if(!(keeps_last && term == 0 && state.closing))?;
                for disk in quorum().filter(|disk| !state.includes(state.disks[*disk].last, end)) {
                    next.disks[disk].last = end;
                }
                next.ends[term] = Some(end);
            }
            // In one step, since the third term's steps would only repeat the second's.
            Action::OpenThirdTerm => {
                only_if(state.map() == Map::Third && peers(2).all(|disk| state.is_same_mount(disk, 2)))?;
                let opened = Disk { last: Batch { term: 2, number: 1 }, promise: Some((2, false)), saved: Map::Third };
                peers(2).for_each(|disk| next.disks[disk] = opened);
                next.acknowledged[2] = 1;
            }
            Action::RollBack { disk, to } => {
                only_if(state.has_been(disk, to))?;
                (next.disks[disk], next.rolled_back) = (to, Some((disk, state.map().term())));
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_STALE, |model: &Self, state: &State| {
                let has_all = |newest| state.told().all(|batch| state.includes(newest, batch));
                model.conclusions(state).into_iter().all(|(_, newest, _)| has_all(newest))
            }),
            Property::always(NEVER_TAKEN_BACK, |model: &Self, state: &State| {
                model.conclusions(state).into_iter().all(|(_, _, relied_on)| state.is_final(relied_on))
            }),
            Property::always(IN_ORDER, |model: &Self, state: &State| {
                let all = model.conclusions(state);
                all.iter().all(|(_, newest, _)| all.iter().all(|(_, _, relied_on)| state.includes(*newest, *relied_on)))
            }),
            Property::always(EXISTS, |model: &Self, state: &State| {
                let has =
                    |disk: &Disk, newest| newest == Batch::default() || state.log(disk.last).any(|it| it == newest);
                model.conclusions(state).into_iter().all(|(_, newest, _)| state.disks.iter().any(|it| has(it, newest)))
            }),
            Property::always("with the newest map, there is always an answer", |model: &Self, state: &State| {
                model.conclusions(state).iter().any(|(map, ..)| *map == state.map())
            }),
            Property::sometimes("the third term has written, unknown to most of the first", |_, state: &State| {
                state.acknowledged[2] > 0
                    && peers(0).filter(|it| state.disks[*it].saved == Map::First).count() >= QUORUM
            }),
            Property::sometimes("a batch that all peers have is void", |_, state: &State| {
                state.ends[0].is_some_and(|end| peers(0).all(|disk| state.previous(state.disks[disk].last) == end))
            }),
            Property::sometimes("a handover opens with no fence", |_, state: &State| {
                state.map() == Map::HandedOver && state.acknowledged[1] > 0
            }),
        ]
    }
}

const NEVER_STALE: &str = "a poll finds every batch that a leader has told of";
const NEVER_TAKEN_BACK: &str = "a poll relies only on batches that stay";
const EXISTS: &str = "some disk has the batch that a poll finds";
const IN_ORDER: &str = "a poll finds every batch that another relies on";

#[test]
fn r7_a_lookup_without_a_leader_is_never_stale_and_never_taken_back() {
    let checker = Lookups(None).checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_shortcut_in_a_lookup_without_a_leader_breaks_a_promise() {
    for (mistake, promise) in [
        (Mistake::OneTooFewPeers, NEVER_STALE),
        (Mistake::AgreementMakesABatchFinal, NEVER_TAKEN_BACK),
        (Mistake::MostLogsDecide, NEVER_STALE),
        (Mistake::OnlyFencesShowALaterTerm, NEVER_STALE),
        (Mistake::FencesChangeNothing, NEVER_STALE),
        (Mistake::NoDiskIsRolledBack, NEVER_STALE),
        (Mistake::VoidBatchesCount, NEVER_STALE),
        (Mistake::TheMapMakesAStartFinal, NEVER_TAKEN_BACK),
        (Mistake::AHandoverHasClosed, EXISTS),
    ] {
        let until = stateright::HasDiscoveries::AnyOf([promise].into());
        let checker = Lookups(Some(mistake)).checker().finish_when(until).spawn_bfs().join();
        let scenario =
            checker.discovery(promise).unwrap_or_else(|| panic!("{mistake:?} went unnoticed")).into_actions();
        println!("{mistake:?} breaks \"{promise}\" in {} steps", scenario.len());
    }
}
