//! An exhaustive model check of a commit that rests on a roll call (R10), judged by the real [`Tally`].
//!
//! One supernode has one block. Eight owners hold it and never fail, and the first of them leads. Two more hold it and may
//! die, and two stand-ins may be filled, and die too. The leader's survey, each disk's answer and the leader's word come at
//! any moment. A loss may become known to that leader, or to a successor of which it has not heard.

use std::collections::BTreeSet;

use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{DiskId, Holder, Mount, NodeId, Position, Slot, Supernode, Term},
    prefix::Prefix,
    roll_call::{Presence, Tally},
};
use stateright::{Checker, HasDiscoveries, Model, Property};

const STURDY: usize = 8;
const FRAIL: usize = SLOTS - STURDY;
const TERM: Term = Term(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    JoinARollCallThatHasBegun,
    CountOwnersForHolders,
    IgnoreLaterTerms,
}

struct Commit(Option<Mistake>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    dead: [bool; FRAIL],
    holds: [bool; FRAIL],
    /// The holders that the leader's last survey found.
    surveyed: [bool; FRAIL],
    leader_knows_of_a_loss: bool,
    /// A successor has opened, which seven of the sturdy owners have joined, and it knows of a loss.
    is_deposed: bool,
    has_asked: bool,
    roll_has_begun: bool,
    answered: [bool; FRAIL],
    /// Whether the sturdy owners confirmed the term, once they have answered.
    confirmed: Option<bool>,
    /// The survey by which the leader has said that it knows of no loss.
    word: Option<[bool; FRAIL]>,
    /// There has been a moment, since the backup asked to commit, when the promise held.
    was_held: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Die(usize),
    Fill(usize),
    Survey,
    LearnOfALoss,
    Depose,
    AskToCommit,
    BeginRoll,
    Answer(usize),
    Confirm,
    GiveWord,
}

fn mounted(slot: usize) -> (Holder, Mount) {
    (Holder { node: NodeId(slot as _), disk: DiskId(slot as u64) }, Mount(1))
}

impl State {
    fn is_readable(&self) -> bool {
        STURDY + (0..FRAIL).filter(|&disk| self.holds[disk] && !self.dead[disk]).count() >= QUORUM
    }
}

impl Commit {
    fn commits(&self, state: &State) -> bool {
        let (Some(confirmed), Some(surveyed), true) = (state.confirmed, state.word, state.has_asked) else {
            return false;
        };
        let mut tally = Tally::default();
        for slot in (0..SLOTS).filter(|&slot| slot < STURDY || state.answered[slot - STURDY]) {
            let (holder, mount) = mounted(slot);
            let mut presence = Presence { disks: vec![(holder.disk, mount)], ..Presence::default() };
            if slot == 0 {
                let spread = std::array::from_fn(|it| (it < STURDY || surveyed[it - STURDY]).then(|| mounted(it)));
                let spreads = if self.0 == Some(Mistake::CountOwnersForHolders) { Vec::new() } else { vec![spread] };
                presence.whole.insert((Prefix::ALL, TERM), Some(spreads));
            } else if slot < STURDY && !confirmed && self.0 != Some(Mistake::IgnoreLaterTerms) {
                presence.terms = Some(BTreeSet::from([(Prefix::ALL, TERM.next())]));
            }
            tally.note(holder.node, presence);
        }
        let slots = std::array::from_fn(mounted).map(|(owner, mount)| Slot {
            moved_from: None,
            owner,
            mount: Some(mount),
            unproven: false,
            previous_owners: Vec::new(),
            strays: Vec::new(),
            absent_owner: None,
        });
        let start = Position::default();
        tally.passes(&Supernode { prefix: Prefix::ALL, term: TERM, start, leader: 0, slots, predecessor: None })
    }
}

impl Model for Commit {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let holds = [true, true, false, false];
        vec![State { holds, surveyed: holds, ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend((0..FRAIL).flat_map(|disk| [Die(disk), Fill(disk), Answer(disk)]));
        steps.extend([Survey, LearnOfALoss, Depose, AskToCommit, BeginRoll, Confirm, GiveWord]);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let may_begin = state.has_asked || self.0 == Some(Mistake::JoinARollCallThatHasBegun);
        let is_called = state.roll_has_begun;
        match step {
            Step::Die(disk) => state.dead[disk] = true,
            Step::Fill(disk) if !state.dead[disk] && state.is_readable() => state.holds[disk] = true,
            Step::Survey => state.surveyed = std::array::from_fn(|disk| state.holds[disk] && !state.dead[disk]),
            Step::LearnOfALoss => state.leader_knows_of_a_loss = true,
            Step::Depose => state.is_deposed = true,
            Step::AskToCommit => state.has_asked = true,
            Step::BeginRoll if may_begin => state.roll_has_begun = true,
            Step::Answer(disk) if is_called && !state.dead[disk] => state.answered[disk] = true,
            Step::Confirm if is_called && state.confirmed.is_none() => state.confirmed = Some(!state.is_deposed),
            Step::GiveWord if is_called && state.word.is_none() && !state.leader_knows_of_a_loss => {
                state.word = Some(state.surveyed);
            }
            _ => return None,
        }
        let knows_of_a_loss = state.leader_knows_of_a_loss || state.is_deposed;
        state.was_held |= state.has_asked && state.is_readable() && !knows_of_a_loss;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the promise", |model: &Self, state| !model.commits(state) || state.was_held),
            Property::sometimes("a commit with three disks dead", |model: &Self, state: &State| {
                model.commits(state) && state.answered == [false, false, false, true] && state.dead[..3] == [true; 3]
            }),
        ]
    }
}

#[test]
fn r10_a_roll_call_passes_only_what_was_held_after_the_request() {
    Commit(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn r10_each_part_of_a_roll_call_is_needed() {
    for mistake in [Mistake::JoinARollCallThatHasBegun, Mistake::CountOwnersForHolders, Mistake::IgnoreLaterTerms] {
        let checker = Commit(Some(mistake)).checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(checker.discovery("the promise").is_some(), "{mistake:?} does no harm");
    }
}
