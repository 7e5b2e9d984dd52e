//! Model checking of garbage collection (R14 to R18, and R21), on the real `State` and `Round` with no nodes around them.
//!
//! Supernodes enter an epoch at arbitrary times, and clients keep every receipt that they were ever given. Every round
//! result is compared with a plain mark-and-sweep, and after every step no root or honoured receipt may name an
//! incomplete tree (P3). `scripts/check/mutate` shows that these tests notice when a rule is broken.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque},
    hash::{DefaultHasher, Hash, Hasher},
    rc::Rc,
};

use gridvault_api::{Deletion, Key, RequestId, Retention, RootRequest, Version};
use gridvault_block::{Address, Child, Codec, Domain, Epoch, Receipt, Salt, Subtree};
use gridvault_protocol::{
    checkpoint::{Children, Delta, Reader, Run, Writer},
    erasure::Payload,
    limits::PIECE_BYTES,
    manifest::{ContainerId, Link, Location, Manifest, Record, RefCount, Shape},
    map::{DiskId, Holder, NodeId, Position},
    prefix::Prefix,
    round::{Changes, Phase, Round},
    spill::Workspace,
    state::{Offer, Outcome, State},
};

const PAYLOAD: Payload = Payload {
    codec: Codec::Raw,
    parity: gridvault_api::Parity::Three,
    data_bytes: 9,
    compressed_bytes: 9,
    digest: 0,
    stripe: None,
};
const SUBTREE: Subtree = Subtree::leaf(9);
/// What an operator's `gc` waits for.
const EPOCHS_TO_KILL: usize = 5;

/// The blocks that clients may write, each after its children, and the keys that they may use.
struct World {
    addresses: Vec<Address>,
    children: Vec<Vec<usize>>,
    keys: Vec<Key>,
    /// Breaks R21, by giving derived receipts the epoch of the child's supernode.
    derives_fresh_receipts: bool,
}

impl World {
    fn children_of(&self, block: usize) -> Children {
        self.children[block].iter().map(|&child| Child { address: self.addresses[child], subtree: SUBTREE }).collect()
    }

    fn reach(&self, tops: impl IntoIterator<Item = usize>) -> Vec<bool> {
        let mut reached = vec![false; self.children.len()];
        tops.into_iter().for_each(|top| reached[top] = true);
        for block in (0..reached.len()).rev() {
            for &child in &self.children[block] {
                reached[child] |= reached[block];
            }
        }
        reached
    }
}

/// What the test knows of a block, without asking the code under test.
#[derive(Clone, Copy, Default)]
struct Block {
    /// The epoch of the newest receipt, which can do all that an older receipt can.
    receipt: Option<Epoch>,
    touched_now: bool,
    touched_before: bool,
}

/// What the test knows of a key: the top blocks of its versions, now and when its supernode's epoch began.
#[derive(Clone, Default)]
struct Versions {
    live: Vec<(Version, usize)>,
    frozen: Vec<usize>,
}

#[derive(Clone)]
struct Supernode {
    state: Rc<State>,
    /// This field and the next belong to the leader, and are lost when the term ends.
    round: Round,
    sent: Vec<Vec<(Address, u64)>>,
}

#[derive(Clone)]
struct Grid<'a> {
    world: &'a World,
    supernodes: Vec<Supernode>,
    epoch: Epoch,
    /// The levels of the round so far, and the phase of the next, if any.
    levels: Vec<Phase>,
    next_phase: Option<Phase>,
    blocks: Vec<Block>,
    keys: Vec<Versions>,
    /// Numbers containers and root requests.
    serial: u32,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Query(usize),
    Write(usize),
    Renew(usize),
    /// Turns the receipt for a block into receipts for its children (R21).
    Derive(usize),
    Retain {
        key: usize,
        top: usize,
        replace: bool,
    },
    DeleteOldest(usize),
    Advance(usize),
    Round,
}

fn batch(state: &mut State, position: Position, record: Record) -> Outcome {
    state.apply(&Manifest { link: Link { position, previous: state.position }, records: vec![record] }).remove(0)
}

impl Supernode {
    /// A new term, with a leader that knows nothing of the round.
    fn open(mut state: State, prefix: Prefix) -> Self {
        let position = Position { term: state.position.term.next(), number: state.position.number + 1 };
        let peers = Box::new([Holder { node: NodeId(0), disk: DiskId(0) }; 12]);
        batch(&mut state, position, Record::BeginTerm { prefix, peers, previous_acknowledged: true });
        Self { state: Rc::new(state), round: Round::new(Workspace::default()), sent: Vec::new() }
    }

    fn record(&mut self, record: Record) -> Outcome {
        let position = Position { number: self.state.position.number + 1, ..self.state.position };
        batch(Rc::make_mut(&mut self.state), position, record)
    }
}

/// What clients do, and how a leader answers them.
impl<'a> Grid<'a> {
    fn new(world: &'a World, prefixes: &[&str]) -> Self {
        Self {
            world,
            supernodes: prefixes.iter().map(|bits| Supernode::open(State::default(), bits.parse().unwrap())).collect(),
            epoch: Epoch::FIRST,
            levels: Vec::new(),
            next_phase: Some(Phase::Up),
            blocks: vec![Block::default(); world.addresses.len()],
            keys: vec![Versions::default(); world.keys.len()],
            serial: 0,
        }
    }

    fn supernode(&self, address: &Address) -> usize {
        self.supernodes.iter().position(|supernode| supernode.state.prefix.contains(address)).unwrap()
    }

    fn state_of(&self, block: usize) -> &State {
        &self.supernodes[self.supernode(&self.world.addresses[block])].state
    }

    fn is_stored(&self, block: usize) -> bool {
        self.state_of(block).index.get(&self.world.addresses[block]).is_some()
    }

    fn take(&mut self, step: Step) -> Option<()> {
        match step {
            Step::Query(block) => match self.state_of(block).offer(Domain::SHARED, &self.world.addresses[block]) {
                Offer::Hit(_) => self.receive(block, self.state_of(block).epoch()),
                Offer::AfterTouch(_) => self.touch(block, None),
                Offer::Missing => {}
            },
            // A leader may answer these two as it would a query. In a race it makes a record all the same.
            Step::Write(block) => {
                let receipts = self.world.children[block].iter().map(|&child| self.blocks[child].receipt);
                self.write(block, receipts.collect::<Option<Vec<_>>>()?.into_iter().min());
            }
            Step::Renew(block) => self.touch(block, Some(self.blocks[block].receipt?)),
            // A gateway's map may be old, so it may derive from a receipt that has expired.
            Step::Derive(block) => {
                let (world, issued) = (self.world, self.blocks[block].receipt?);
                for &child in &world.children[block] {
                    let now = self.state_of(child).epoch();
                    self.receive(child, if world.derives_fresh_receipts && now.honours(issued) { now } else { issued });
                }
            }
            Step::Retain { key, top, replace } => {
                let newest = self.keys[key].live.last().filter(|_| replace);
                let delete = newest.map(|(version, _)| Deletion::Through(*version));
                self.root(key, Some((top, self.blocks[top].receipt?)), delete);
            }
            Step::DeleteOldest(key) => self.root(key, None, Some(Deletion::Only(self.keys[key].live.first()?.0))),
            Step::Advance(index) => self.advance(index),
            Step::Round => self.finish_round()?,
        }
        Some(())
    }

    fn receive(&mut self, block: usize, issued: Epoch) {
        self.blocks[block].receipt = self.blocks[block].receipt.max(Some(issued));
    }

    fn touch(&mut self, block: usize, oldest_receipt: Option<Epoch>) {
        self.propose(block, Record::Touch { address: self.world.addresses[block], oldest_receipt });
    }

    fn write(&mut self, block: usize, oldest_receipt: Option<Epoch>) {
        if self.is_stored(block) {
            return self.touch(block, oldest_receipt);
        }
        let (address, children) = (self.world.addresses[block], self.world.children_of(block));
        let open = self.state_of(block).index.open_container().map(|(id, container)| (id, container.length));
        let (container, offset) = open.unwrap_or_else(|| (self.new_container(self.supernode(&address)), 0));
        let children = (!children.is_empty()).then_some(children);
        let shape = Shape { domain: Domain::SHARED, subtree: SUBTREE, children };
        let location = Location { container, offset, payload: PAYLOAD };
        self.propose(block, Record::Block { address, shape, location, oldest_receipt });
    }

    fn new_container(&mut self, index: usize) -> ContainerId {
        self.serial += 1;
        ContainerId { term: self.supernodes[index].state.position.term, number: self.serial }
    }

    fn propose(&mut self, block: usize, record: Record) {
        let supernode = self.supernode(&self.world.addresses[block]);
        if let Outcome::Touched(epoch) = self.supernodes[supernode].record(record) {
            self.receive(block, epoch);
            self.blocks[block].touched_now = true;
        }
    }

    fn root(&mut self, key: usize, top: Option<(usize, Epoch)>, delete: Option<Deletion>) {
        let retain = top.map(|(top, epoch)| {
            let address = self.world.addresses[top];
            let receipt = Receipt { address, domain: Domain::SHARED, subtree: SUBTREE, epoch, mac: [0; 16] };
            Retention::of(receipt)
        });
        self.serial += 1;
        let id = RequestId(u128::from(self.serial).to_le_bytes());
        let action = match (retain, delete) {
            (Some(retention), replaces) => Retention { replaces, ..retention }.into(),
            (None, delete) => gridvault_api::Action::Delete(delete.expect("it retains or deletes")),
        };
        let request = RootRequest::new(id, self.epoch, self.world.keys[key].clone(), action);
        let supernode = self.supernode(&request.key.address());
        let state = &self.supernodes[supernode].state;
        let Ok((decision, _)) = state.roots.decide(&request, &Default::default(), state.epoch(), false) else { return };
        if let Outcome::Rooted(made) = self.supernodes[supernode].record(Record::Root(decision.into())) {
            let live = &mut self.keys[key].live;
            live.retain(|(version, _)| !delete.is_some_and(|delete| delete.names(*version)));
            live.extend(made.zip(top).map(|(root, (top, _))| (root.version, top)));
        }
    }
}

/// What the coordinator has leaders do.
impl Grid<'_> {
    fn advance(&mut self, index: usize) {
        let supernode = &mut self.supernodes[index];
        let was_behind = supernode.state.epoch() < self.epoch;
        supernode.record(Record::Advance { epoch: self.epoch, kill: true });
        if !was_behind {
            return;
        }
        let prefix = supernode.state.prefix;
        for (block, _) in self.blocks.iter_mut().zip(&self.world.addresses).filter(|(_, at)| prefix.contains(at)) {
            block.touched_before = std::mem::take(&mut block.touched_now);
        }
        for (key, _) in self.keys.iter_mut().zip(&self.world.keys).filter(|(_, key)| prefix.contains(&key.address())) {
            key.frozen = key.live.iter().map(|(_, top)| *top).collect();
        }
    }

    fn all_have_entered(&self) -> bool {
        self.supernodes.iter().all(|supernode| supernode.state.epoch() == self.epoch)
    }

    /// Adds a level to the round, if any is left.
    fn level(&mut self) -> Option<()> {
        let phase = self.next_phase.filter(|_| self.all_have_entered())?;
        self.levels.push(phase);
        self.work_through();
        if self.supernodes.iter().all(|supernode| supernode.sent.last().is_some_and(Vec::is_empty)) {
            self.next_phase = [Some(Phase::Down), Some(Phase::Audit), None][phase as usize];
        }
        Some(())
    }

    /// New leaders replay their part from what the others have kept (R18).
    fn work_through(&mut self) {
        for (number, &phase) in self.levels.iter().enumerate() {
            for index in 0..self.supernodes.len() {
                if self.supernodes[index].sent.len() > number {
                    continue;
                }
                let addresses = self.supernodes[index].state.prefix.addresses();
                let mut received = Changes::new(self.supernodes[index].round.workspace());
                for sent in self.supernodes.iter().filter_map(|sender| Some(&sender.sent[number.checked_sub(1)?])) {
                    received.extend(sent.iter().filter(|(to, _)| addresses.contains(to)).copied());
                }
                let Supernode { state, round, sent } = &mut self.supernodes[index];
                let mut sending = round.level(state, phase, received).expect("no round is aborted");
                let children_of = |parent: &Address| {
                    self.world.children_of(self.world.addresses.iter().position(|address| address == parent).unwrap())
                };
                while !sending.parents().is_empty() {
                    sending.add_children(&sending.parents().iter().map(children_of).collect::<Vec<_>>()).unwrap();
                }
                let mut changes = sending.finish().unwrap().rows_from(Address([0; 32])).unwrap();
                sent.push(std::iter::from_fn(|| changes.next_row().unwrap()).collect());
            }
        }
    }

    /// Writes the round result or, as a leader that is about to die would, only its first `ref_counts`.
    fn conclude(&mut self, index: usize, ref_counts: usize) {
        self.work_through();
        let supernode = &mut self.supernodes[index];
        let (mut round_result, _) = supernode.round.round_result().next_part(usize::MAX).unwrap();
        let last = ref_counts >= round_result.len();
        round_result.truncate(ref_counts);
        supernode.record(Record::RoundResult { epoch: self.epoch, ref_counts: round_result, last });
    }

    fn open_epoch(&mut self) {
        self.check_round_results();
        (self.epoch, self.levels, self.next_phase) = (self.epoch.next(), Vec::new(), Some(Phase::Up));
        for supernode in &mut self.supernodes {
            (supernode.round, supernode.sent) = (Round::new(Workspace::default()), Vec::new());
        }
    }

    fn finish_round(&mut self) -> Option<()> {
        self.all_have_entered().then(|| {
            while self.level().is_some() {}
            (0..self.supernodes.len()).for_each(|index| self.conclude(index, usize::MAX));
            self.open_epoch();
        })
    }
}

/// The promises.
impl Grid<'_> {
    fn live_tops(&self) -> impl Iterator<Item = usize> {
        self.keys.iter().flat_map(|key| &key.live).map(|(_, top)| *top)
    }

    fn check_trees(&self) -> Result<(), &'static str> {
        let is_whole = |reached: Vec<bool>| (0..reached.len()).all(|block| !reached[block] || self.is_stored(block));
        // A supernode that is behind honours older receipts still, but nothing is built on those until it advances.
        let newest = self.supernodes.iter().map(|supernode| supernode.state.epoch()).max().unwrap();
        let honoured = |block: &usize| self.blocks[*block].receipt.is_some_and(|issued| newest.honours(issued));
        if !is_whole(self.world.reach(self.live_tops())) {
            Err("a live root reaches a collected block")
        } else if !is_whole(self.world.reach((0..self.blocks.len()).filter(honoured))) {
            Err("an honoured receipt names an incomplete tree")
        } else {
            Ok(())
        }
    }

    fn check_round_results(&mut self) {
        let blocks = 0..self.blocks.len();
        let roots: Vec<_> = self.keys.iter().flat_map(|key| &key.frozen).copied().collect();
        let touched = blocks.clone().filter(|&block| self.blocks[block].touched_before);
        let marked = self.world.reach(touched.chain(roots.iter().copied()));
        for block in blocks.clone().filter(|&block| self.is_stored(block)) {
            let (state, address) = (self.state_of(block), &self.world.addresses[block]);
            let ref_count = state.index.get(address).unwrap().next_ref_count();
            let parents = blocks.clone().filter(|&other| marked[other] && self.world.children[other].contains(&block));
            let count = (parents.count() + roots.iter().filter(|top| **top == block).count()) as u64;
            let too_new = self.blocks[block].touched_now && ref_count == RefCount::default();
            assert_eq!(
                (ref_count.count, ref_count.counted, ref_count.condemned.is_some()),
                (count, marked[block], !marked[block] && !too_new),
                "the round result on block {block} is not that of a mark-and-sweep"
            );
        }
        self.work_through();
        assert!(self.supernodes.iter().all(|supernode| supernode.round.disputed(&supernode.state).unwrap().is_none()));
    }

    /// Leaves clients idle for as long as an operator's `gc` takes.
    fn check_that_garbage_goes(mut self) -> Result<(), &'static str> {
        for epoch in 0..=EPOCHS_TO_KILL {
            (0..self.supernodes.len()).for_each(|index| self.advance(index));
            if epoch < EPOCHS_TO_KILL {
                self.finish_round();
            }
        }
        let stored: Vec<_> = (0..self.blocks.len()).map(|block| self.is_stored(block)).collect();
        if stored == self.world.reach(self.live_tops()) { Ok(()) } else { Err("garbage outlasts a collection") }
    }
}

// Every order of steps, for a few blocks and one key that each have a supernode of their own.

/// A hash of everything that can affect a supernode's future. Epochs are taken as ages, so the states are finite.
fn fingerprint(grid: &Grid, index: usize) -> u64 {
    let state = &grid.supernodes[index].state;
    let mut hasher = DefaultHasher::new();
    let age = |epoch: Epoch| (state.epoch().0 - epoch.0).min(3);
    let aged = |ref_count: RefCount| (ref_count.count, ref_count.counted, ref_count.condemned.map(age));
    (index, grid.epoch.0 - state.epoch().0).hash(&mut hasher);
    if let Some(address) = grid.world.addresses.get(index) {
        state.index.get(address).map(|entry| aged(entry.ref_count)).hash(&mut hasher);
        state.index.get(address).map(|entry| (entry.round_result.map(aged), entry.touched)).hash(&mut hasher);
    } else {
        // Once a round is over, the changes that it read are of no further use.
        let changes = state.roots.frozen_changes().filter(|(_, change)| *change != 0 && state.epoch() == grid.epoch);
        changes.collect::<Vec<_>>().hash(&mut hasher);
        (grid.live_tops().next(), &grid.keys[0].frozen).hash(&mut hasher);
    }
    hasher.finish()
}

/// Returns the number of states.
fn explore(children: &[&[usize]], derives_fresh_receipts: bool) -> usize {
    let blocks = 0..children.len();
    let key = (0..).map(|number| format!("{number}").parse::<Key>().unwrap()).find(|key| key.address().0[0] >= 0xc0);
    let world = World {
        addresses: blocks.clone().map(|block| Address([block as u8 * 0x40; 32])).collect(),
        children: children.iter().map(|children| children.to_vec()).collect(),
        keys: key.into_iter().collect(),
        derives_fresh_receipts,
    };
    let mut steps = vec![Step::DeleteOldest(0), Step::Round, Step::Advance(children.len())];
    for block in blocks.clone() {
        let retain = Step::Retain { key: 0, top: block, replace: true };
        steps.extend([Step::Query(block), Step::Write(block), Step::Renew(block), retain, Step::Advance(block)]);
        steps.extend((!children[block].is_empty()).then_some(Step::Derive(block)));
    }

    let start = Grid::new(&world, &[&["00", "01", "10"][blocks], &["11"]].concat());
    let (mut seen, mut queue) = (HashSet::new(), VecDeque::from([(start, Vec::new())]));
    // Grids share their blocks' equal states, or the queue would not fit in memory.
    let mut shared = HashMap::new();
    while let Some((grid, scenario)) = queue.pop_front() {
        for &step in &steps {
            let mut next = grid.clone();
            next.take(step);
            let prints: Vec<_> = (0..next.supernodes.len()).map(|index| fingerprint(&next, index)).collect();
            let age = |block: &Block| block.receipt.map_or(4, |issued| (next.epoch.0 - issued.0).min(4));
            let mut hasher = DefaultHasher::new();
            (&prints, next.blocks.iter().map(age).collect::<Vec<_>>()).hash(&mut hasher);
            if !seen.insert(hasher.finish()) {
                continue;
            }
            let scenario = [&scenario[..], &[step]].concat();
            next.check_trees().unwrap_or_else(|broken| panic!("{broken}: {scenario:?}"));
            if matches!(step, Step::Round) {
                next.clone().check_that_garbage_goes().unwrap_or_else(|broken| panic!("{broken}: {scenario:?}"));
            }
            for (supernode, print) in next.supernodes.iter_mut().zip(prints).take(children.len()) {
                supernode.state = Rc::clone(shared.entry((print, next.epoch)).or_insert(supernode.state.clone()));
            }
            queue.push_back((next, scenario));
        }
    }
    seen.len()
}

#[test]
fn no_order_of_steps_collects_a_live_block_or_keeps_a_dead_one() {
    println!("{} states", explore(&[&[], &[0]], false));
}

#[test]
#[should_panic = "UnknownChild"]
fn r21_a_derived_receipt_of_the_present_epoch_would_outlive_its_block() {
    explore(&[&[], &[0]], true);
}

// Off by default for its cost. It tries over 8 million states for each of two shapes, against 92,611 with two blocks
// (journal 016). Run it with `--ignored` after a change to the rules of garbage collection.
#[test]
#[ignore = "takes over 20 minutes and 12 GB"]
fn nor_does_any_with_three_blocks() {
    let shapes: [&[&[usize]]; 3] = [&[&[], &[0], &[1]], &[&[], &[0], &[0]], &[&[], &[0], &[0, 1]]];
    std::thread::scope(|scope| {
        for shape in shapes {
            scope.spawn(move || println!("{shape:?}: {} states", explore(shape, false)));
        }
    });
}

// Random orders of steps, for more blocks, with all that can happen to a supernode in the middle of a round.

struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 += 1;
        (xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes()) % bound as u64) as usize
    }
}

fn random_world(dice: &mut Dice) -> World {
    let blocks = 0..3 + dice.below(8);
    let addresses =
        blocks.clone().map(|block| Address::of(Salt::default(), &[], &[block as u8, dice.below(256) as u8]));
    let addresses = addresses.collect();
    // A parent may name a child twice.
    let children = blocks.map(|block| (0..dice.below(4).min(block)).map(|_| dice.below(block)).collect()).collect();
    World {
        addresses,
        children,
        keys: ["a", "b", "c"].map(|key| key.parse().unwrap()).into(),
        derives_fresh_receipts: false,
    }
}

fn through_checkpoint(state: &State) -> State {
    let mut writer = Writer::new(0, state.clone(), Reader::default(), 0, Delta::default()).unwrap();
    let (file, checkpoint) =
        writer.piece(&|_: &Run, _, _| unreachable!("there are no older runs"), PIECE_BYTES).unwrap();
    let read = |_: &Run, offset: u64, length| Ok(file[offset as usize..][..length].to_vec());
    let loaded = checkpoint.unwrap().load(&read).unwrap();
    assert_eq!(loaded, *state, "a checkpoint carries the whole state");
    loaded
}

/// The containers' table is what holders are told to delete by, so it must agree with the entries (R11).
fn check_containers(state: &State) {
    let mut blocks = BTreeMap::<ContainerId, u32>::new();
    for (_, entry) in state.index.range(..) {
        assert!(entry.location.end() <= state.index.containers()[&entry.location.container].length);
        *blocks.entry(entry.location.container).or_default() += 1;
    }
    blocks.extend(state.index.open_container().map(|(id, container)| (id, container.blocks)));
    assert!(blocks.into_iter().eq(state.index.containers().iter().map(|(id, container)| (*id, container.blocks))));
}

fn run(seed: u64, reached: &mut BTreeSet<&'static str>) -> Result<(), &'static str> {
    let mut dice = Dice(seed << 32);
    let world = random_world(&mut dice);
    let mut grid = Grid::new(&world, &[""]);
    // Rewrites whose copying is under way.
    let mut rewrites = BTreeMap::new();
    // The races need blocks that are left alone for several epochs, so in some runs clients do little.
    let (busy_percent, mut note) = (5 + dice.below(50), |what, happened: bool| _ = happened && reached.insert(what));
    for _ in 0..600 {
        let (block, key, index) = (dice.below(grid.blocks.len()), dice.below(3), dice.below(grid.supernodes.len()));
        let (state, has_levels) = (grid.supernodes[index].state.clone(), !grid.levels.is_empty());
        if dice.below(100) < busy_percent {
            let retain = Step::Retain { key, top: block, replace: dice.below(2) == 0 };
            let (write, delete) = (Step::Write(block), Step::DeleteOldest(key));
            let steps = [Step::Query(block), write, write, Step::Renew(block), Step::Derive(block), retain, delete];
            grid.take(steps[dice.below(steps.len())]);
        } else {
            match dice.below(40) {
                0 if grid.supernodes.len() < 5 => {
                    note("a split in a round", has_levels);
                    let judged = world
                        .addresses
                        .iter()
                        .any(|address| state.index.get(address).is_some_and(|it| it.round_result.is_some()));
                    note("a split in a round result", judged && !state.collection.has_round_result());
                    note("a split after a round result", judged && state.collection.has_round_result());
                    let children = state.prefix.children().unwrap();
                    grid.supernodes
                        .splice(index..=index, children.map(|child| Supernode::open((*state).clone(), child)));
                }
                1 => grid.supernodes[index] = Supernode::open(through_checkpoint(&state), state.prefix),
                2 => {
                    grid.supernodes[index].record(Record::CloseContainer);
                    let copies: Vec<_> = state.index.range(..).map(|(at, entry)| (at, entry.location)).collect();
                    rewrites.entry((state.prefix, state.position.term)).or_insert((grid.new_container(index), copies));
                }
                3 => {
                    if let Some((into, copies)) = rewrites.remove(&(state.prefix, state.position.term)) {
                        note("a kill during a rewrite", copies.iter().any(|(at, _)| state.index.get(at).is_none()));
                        grid.supernodes[index].record(Record::Rewrite { into, copies });
                        assert_eq!(grid.supernodes[index].state.index.len(), state.index.len());
                    }
                }
                4..16 => grid.advance(index),
                16..20 => _ = grid.finish_round(),
                _ if grid.next_phase.is_some() => _ = grid.level(),
                _ if grid.supernodes.iter().all(|supernode| supernode.state.collection.has_round_result()) => {
                    grid.open_epoch();
                }
                _ => grid.conclude(index, dice.below(4)),
            }
        }
        grid.check_trees()?;
        check_containers(&grid.supernodes[index].state);
    }
    grid.clone().check_that_garbage_goes()?;
    for key in 0..grid.keys.len() {
        while grid.take(Step::DeleteOldest(key)).is_some() {}
    }
    grid.check_that_garbage_goes()
}

#[test]
fn rounds_agree_with_mark_and_sweep_through_splits_rewrites_and_new_leaders() {
    let seeds = std::env::var("GRIDVAULT_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let mut reached = BTreeSet::new();
    for seed in 0..seeds {
        // Shown only on a failure.
        println!("seed {seed}");
        run(seed, &mut reached).unwrap_or_else(|broken| panic!("{broken}, with seed {seed}"));
    }
    assert_eq!(reached.len(), 4, "only {reached:?} came about");
}
