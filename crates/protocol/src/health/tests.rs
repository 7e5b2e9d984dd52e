//! The health of a few blocks, event by event; and a model of a failed read, in every order of its steps.

use std::sync::LazyLock;

use gridvault_block::ReceiptKey;

use super::*;
use crate::{
    map::{GridId, Settings},
    placement::{form, tests::alike},
    prefix::Prefix,
    state::tests::{Chain, FRAGMENT, address, at, container, leaf},
    survey::{Held, Inventory, SAMPLE_BYTES, compare, compare_blocks},
};

/// Has one supernode.
static MAP: LazyLock<Map> = LazyLock::new(|| {
    let (settings, nodes) = (Settings { slots_per_node: 1, ..Settings::default() }, Vec::from_iter(alike(0..12)));
    form(GridId(1), ReceiptKey([0; 32]), Default::default(), settings, 0, &nodes).unwrap()
});

/// Two blocks in one container. The files of the first `short` slots end after the first block.
fn two_blocks(short: usize) -> (State, SupernodeHealth) {
    let (mut chain, id, supernode) = (Chain::new(), container(1, 0), &MAP.supernodes[&Prefix::ALL]);
    chain.append([leaf(0, at(id, 0)), leaf(1, at(id, 1))]);
    let holdings = std::array::from_fn(|slot| {
        let held = Held { length: if slot < short { FRAGMENT } else { 2 * FRAGMENT }, ..Held::default() };
        let owner = Inventory { containers: [(id, held)].into(), ..Inventory::empty(Mount(0)) };
        Holdings { owner: Some(owner), ..Holdings::default() }
    });
    let mut findings = compare(&chain.state, supernode, &holdings, SAMPLE_BYTES);
    compare_blocks(&chain.state, supernode, &holdings, &mut findings);
    let mut health = SupernodeHealth::new(supernode.clone());
    health.handle(Event::Inventory(&findings, &holdings), Duration::ZERO);
    (chain.state, health)
}

fn failed_read(block: u32, met_rot: bool) -> FailedRead {
    FailedRead { address: address(block), location: at(container(1, 0), block), met_rot }
}

fn sound_blocks(health: &SupernodeHealth, state: &State) -> [bool; 2] {
    [0, 1].map(|block| health.is_sound(state, &address(block)))
}

#[test]
fn r6_a_block_is_sound_while_nine_files_reach_its_end() {
    for (short, expected) in [(3, ContainerHealth::Sound), (4, ContainerHealth::Short { reach: FRAGMENT })] {
        let (state, health) = two_blocks(short);
        assert_eq!((health.of(container(1, 0)), sound_blocks(&health, &state)), (expected, [true, short == 3]));
    }
}

#[test]
fn r6_a_ninth_file_that_has_only_the_blocks_with_three_parities_is_relied_on() {
    let (id, supernode) = (container(1, 0), &MAP.supernodes[&Prefix::ALL]);
    let mut blocks = [0, 2, 4].map(|index| at(id, index));
    blocks[1..].iter_mut().for_each(|it| it.payload.parity = gridvault_api::Parity::Four);
    let holdings = &std::array::from_fn(|slot| {
        let held = Held { length: blocks[usize::from(slot < 8)].end(), ..Held::default() };
        let owner = Inventory { containers: [(id, held)].into(), ..Inventory::empty(Mount(0)) };
        Holdings { owner: (slot < 9).then_some(owner), ..Holdings::default() }
    });
    let disks = |spread: &Spread| spread.iter().flatten().count();
    // No file has the third block.
    for (count, expected) in [(2, [(8, 8), (9, 9)]), (3, [(0, 9), (9, 9)])] {
        let mut chain = Chain::new();
        chain.append((0..count).zip(blocks).map(|(number, location)| leaf(number, location)));
        let (state, mut health) = (&chain.state, SupernodeHealth::new(supernode.clone()));
        let findings = &mut compare(state, supernode, holdings, SAMPLE_BYTES);
        compare_blocks(state, supernode, holdings, findings);
        health.handle(Event::Inventory(findings, holdings), Duration::ZERO);
        assert_eq!(sound_blocks(&health, state), [true; 2]);
        assert_eq!(Vec::from_iter(health.relied_on().iter().map(disks)), [8, 9]);
        let survey = summarize(state, supernode, holdings, findings);
        assert_eq!(Vec::from_iter(survey.spreads.iter().map(|it| (disks(it), survey.needed_of(it, 9)))), expected);
    }
}

#[test]
fn r10_a_failed_read_needs_a_note_unless_every_survey_would_find_its_cause() {
    for (short, met_rot, needs_a_note) in [(0, false, true), (0, true, true), (4, true, true), (4, false, false)] {
        let ((state, mut health), read) = (two_blocks(short), failed_read(1, met_rot));
        let effects = health.handle(Event::ReadFailed(&state, &[read]), Duration::ZERO);
        assert_eq!(effects.contains(&Effect::Report(container(1, 0))), needs_a_note);
        assert_eq!(health.has_taken_in(&state, &read), !needs_a_note);
        assert_eq!(sound_blocks(&health, &state), [!needs_a_note, false]);
    }
}

#[test]
fn r10_a_failed_read_of_a_copy_that_is_no_longer_in_use_is_no_news() {
    let (state, mut health) = two_blocks(0);
    let read = FailedRead { location: at(container(1, 7), 0), ..failed_read(0, true) };
    assert_eq!(health.handle(Event::ReadFailed(&state, &[read]), Duration::ZERO), []);
    assert!(health.has_taken_in(&state, &read));
}

#[test]
fn r10_each_child_of_a_split_clears_only_its_own_note() {
    let (id, mut map, mut unnoted) = (container(1, 0), MAP.clone(), Unnoted::default());
    unnoted.add(Prefix::ALL, id);
    map.failed_reads = FailedReads::next(&map, |_| None, [&unnoted]);
    let parent = map.supernodes.remove(&Prefix::ALL).unwrap();
    let children = Prefix::ALL.parts(2);
    map.supernodes.extend(children.iter().map(|&prefix| (prefix, Supernode { prefix, ..parent.clone() })));
    let survey = Survey { cleared: vec![(id, map.version)], ..Survey::default() };
    for (cleared, &child) in children.iter().enumerate() {
        map.failed_reads = FailedReads::next(&map, |it| (it.prefix == child).then_some(&survey), []);
        let is_clear = |(index, it): (usize, &Prefix)| map.failed_reads.of(*it).is_empty() == (index <= cleared);
        assert!(children.iter().enumerate().all(is_clear));
    }
    assert!(map.failed_reads.is_empty());
}

/// One container, its leader, and the coordinator. Maps, reports and the results of checks arrive at any time, or never.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Model {
    is_rotten: bool,
    /// A client has been told that the container's present rot has lost a block.
    is_called_lost: bool,
    leader: Quarantines,
    /// A check that has found all 12 files whole, and whose result is on its way.
    check: Option<Check>,
    /// What a node has to report; and the last reports that the coordinator has of it, and of the present leader.
    unnoted: Unnoted,
    heard_unnoted: Unnoted,
    heard_cleared: Vec<(ContainerId, u64)>,
    notes: FailedReads,
    version: u64,
    /// These two only bound the search.
    failed_reads: u8,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Rot,
    Mend,
    FailARead,
    FailAReadBehindTheLeader,
    BeginCheck,
    EndCheck,
    ReportUnnoted,
    ReportCleared,
    Draft,
    TellTheLeader,
    TellTheNode,
    NewTerm,
    PowerCut,
}

use Step::*;

/// What goes on by itself, if nothing fails.
const ROUTINE: [Step; 7] = [ReportUnnoted, ReportCleared, Draft, TellTheNode, TellTheLeader, BeginCheck, EndCheck];
const ACCIDENTS: [Step; 6] = [Rot, Mend, FailARead, FailAReadBehindTheLeader, NewTerm, PowerCut];

impl Model {
    fn map(&self) -> Map {
        Map { version: self.version, failed_reads: self.notes.clone(), ..MAP.clone() }
    }

    fn carry_out(&mut self, effects: Vec<Effect>) {
        for effect in effects {
            if let Effect::Report(container) = effect {
                self.unnoted.add(Prefix::ALL, container);
            }
        }
    }

    /// `says_lost` is the rule under test.
    fn after(mut self, step: Step, says_lost: fn(&Quarantines) -> bool) -> Self {
        let id = container(1, 0);
        match step {
            Rot => self.is_rotten = true,
            Mend => (self.is_rotten, self.is_called_lost) = (false, false),
            FailARead if self.is_rotten => {
                let effects = self.leader.begin_afresh(id);
                self.carry_out(effects);
                self.is_called_lost |= says_lost(&self.leader);
                self.failed_reads += 1;
            }
            FailAReadBehindTheLeader if self.is_rotten => {
                self.unnoted.add(Prefix::ALL, id);
                self.failed_reads += 1;
            }
            BeginCheck if !self.is_rotten => self.check = Some(self.leader.begin_check()),
            EndCheck => self.check.take().into_iter().for_each(|it| self.leader.note_verified(id, 0..SLOTS as u8, it)),
            ReportUnnoted => self.heard_unnoted = self.unnoted.clone(),
            ReportCleared => self.heard_cleared = self.leader.cleared(),
            Draft => {
                let survey = Survey { cleared: self.heard_cleared.clone(), ..Survey::default() };
                let next = FailedReads::next(&self.map(), |_| Some(&survey), [&self.heard_unnoted]);
                self.version += u64::from(next != self.notes);
                self.notes = next;
            }
            TellTheLeader => {
                let effects = self.leader.follow(self.notes.of(Prefix::ALL));
                self.carry_out(effects);
            }
            TellTheNode => {
                let map = self.map();
                self.unnoted.follow(&map);
            }
            NewTerm | PowerCut => {
                if step == PowerCut {
                    (self.unnoted, self.heard_unnoted) = Default::default();
                }
                (self.leader, self.check, self.heard_cleared) = Default::default();
                self.restarts += 1;
                return self.after(TellTheLeader, says_lost);
            }
            FailARead | FailAReadBehindTheLeader | BeginCheck => {}
        }
        self
    }

    fn after_a_while(self, says_lost: fn(&Quarantines) -> bool) -> Self {
        [ROUTINE; 5].concat().into_iter().fold(self, |model, step| model.after(step, says_lost))
    }
}

/// Returns every state, or else the shortest way to one in which a writer may rely on a block that was called lost.
fn explore(says_lost: fn(&Quarantines) -> bool) -> Result<BTreeSet<Model>, Vec<Step>> {
    let (mut seen, mut due) = (BTreeSet::new(), std::collections::VecDeque::from([(Model::default(), Vec::new())]));
    while let Some((model, steps)) = due.pop_front() {
        if model.is_called_lost && !model.leader.has(container(1, 0)) {
            return Err(steps);
        }
        for step in ROUTINE.into_iter().chain(ACCIDENTS) {
            let next = model.clone().after(step, says_lost);
            if next.failed_reads <= 3 && next.restarts <= 1 && next.version <= 4 && seen.insert(next.clone()) {
                due.push_back((next, [&steps[..], &[step]].concat()));
            }
        }
    }
    Ok(seen)
}

#[test]
fn r10_in_no_order_of_events_is_a_block_relied_on_after_it_was_called_lost() {
    let says_lost = |leader: &Quarantines| leader.is_noted(container(1, 0));
    let models = explore(says_lost).unwrap();
    assert!(models.len() > 10_000, "only {} states", models.len());
    for model in models {
        let calm = model.clone().after(Mend, says_lost).after_a_while(says_lost);
        assert!(calm.leader.is_empty() && calm.notes.is_empty() && calm.unnoted.is_empty(), "a quarantine never ends");
        let retry = |model: Model| model.after(FailARead, says_lost).after_a_while(says_lost);
        assert!(retry(retry(retry(model.after(Rot, says_lost)))).is_called_lost, "a reader never gets its answer");
    }
}

#[test]
fn r10_the_model_finds_the_fault_in_either_weaker_rule() {
    assert_eq!(explore(|leader| leader.has(container(1, 0))).err(), Some(vec![Rot, FailARead, NewTerm]));
    let has_any_note = |leader: &Quarantines| leader.is_noted(container(1, 0)) || !leader.cleared().is_empty();
    assert!(explore(has_any_note).is_err_and(|steps| steps.contains(&ReportCleared)));
}
