//! Measures what a garbage collection round costs as a grid grows, with the nightly change held constant.
//!
//! `cargo run --release -p gridvault-protocol --example round_cost -- BLOCKS...`
//!
//! It drives the real state machines of 16 supernodes on one thread, with no network, and times all that garbage
//! collection does in an epoch: the levels, the round results and the advance. The supernodes share one node's memory,
//! and spill to a temporary file. Each backup is a tree of 64 pointer blocks with 64 leaves each. Every night the same
//! number of backups are replaced by versions in which 5% of the leaves are new.

use std::{collections::HashMap, error::Error, fs::File, io, os::unix::fs::FileExt, sync::Arc, time::Instant};

use gridvault_api::{Deletion, RequestId, Retention, RootRequest, Version};
use gridvault_block::{Address, Child, Codec, Domain, Height, ReceiptKey, Salt, Subtree};
use gridvault_protocol::{
    erasure::Payload,
    limits::Limits,
    manifest::{ContainerId, Link, Location, Manifest, Record, Shape},
    map::{Position, Term},
    round::{Changes, Phase, Round},
    spill::{SpillFile, Workspace},
    state::State,
};

const SUPERNODES: usize = 16;
const FAN_OUT: u64 = 64;
const CHANGED_BACKUPS: u64 = 500;
const NIGHTS: u64 = 9;

struct Grid {
    states: Vec<State>,
    waiting: Vec<Vec<Record>>,
    stored: [u32; SUPERNODES],
    /// What leaders read from their disks.
    children: HashMap<Address, Arc<[Child]>>,
}

struct Temporary(File);

impl SpillFile for Temporary {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        self.0.write_all_at(bytes, offset).map(|()| true)
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.0.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }
}

fn supernode(address: &Address) -> usize {
    usize::from(address.0[0]) * SUPERNODES / 256
}

impl Grid {
    fn commit(&mut self) {
        for (state, records) in self.states.iter_mut().zip(&mut self.waiting) {
            let position = Position { term: Term(1), number: state.position.number + 1 };
            let link = Link { position, previous: state.position };
            // Hold a snapshot, as a leader's readers do, so that the cost of copy-on-write is measured.
            let _snapshot = state.clone();
            state.apply(&Manifest { link, records: std::mem::take(records) });
        }
    }

    fn store(&mut self, name: [u64; 4], height: u8, children: Vec<Address>) -> Address {
        let subtree = Subtree { height: Height(height.saturating_sub(1)), bytes: 0 };
        let children: Vec<_> = children.into_iter().map(|address| Child { address, subtree }).collect();
        let address = Address::of(Salt::default(), &children, name.map(u64::to_le_bytes).as_flattened());
        let at = supernode(&address);
        if self.states[at].index.get(&address).is_none() {
            let payload = Payload {
                codec: Codec::Raw,
                parity: gridvault_api::Parity::Three,
                data_bytes: 36,
                compressed_bytes: 36,
                digest: 0,
                stripe: None,
            };
            let (number, offset) = (self.stored[at] / 2048, self.stored[at] % 2048 * payload.fragment_bytes());
            self.stored[at] += 1;
            let location = Location { container: ContainerId { term: Term(1), number }, offset, payload };
            let children = (height > 0).then(|| Arc::from(children));
            self.children.extend(children.clone().map(|children| (address, children)));
            let shape =
                Shape { domain: Domain::SHARED, subtree: Subtree { height: Height(height), bytes: 0 }, children };
            self.waiting[at].push(Record::Block { address, shape, location, oldest_receipt: None });
        }
        address
    }

    fn back_up(&mut self, backup: u64, night: u64) {
        let pointer = |pointer: u64| {
            // A run of ten leaves changes under every third pointer block.
            let age = |leaf| if pointer.is_multiple_of(3) && leaf < 10 { night } else { 0 };
            let leaves =
                (0..FAN_OUT).map(|leaf| self.store([backup, pointer, leaf, age(leaf)], 0, Vec::new())).collect();
            self.store([0; 4], 1, leaves)
        };
        let pointers = (0..FAN_OUT).map(pointer).collect();
        let top = self.store([0; 4], 2, pointers);
        let epoch = self.states[0].epoch();
        let receipt = ReceiptKey([0; 32]).sign(top, Domain::SHARED, Subtree { height: Height(2), bytes: 0 }, epoch);
        let key = format!("backup-{backup}").parse().expect("a valid key");
        let retention = Retention { replaces: Some(Deletion::Through(Version(night))), ..Retention::of(receipt) };
        let request = RootRequest::new(RequestId(u128::from(night).to_le_bytes()), epoch, key, retention);
        let home = supernode(&request.key.address());
        let decided = self.states[home].roots.decide(&request, &Default::default(), epoch, false);
        self.waiting[home].push(Record::Root(decided.expect("the request is new").0.into()));
        self.commit();
    }

    /// Returns how many changes of count were sent.
    fn collect(&mut self) -> Result<usize, Box<dyn Error>> {
        let file = Temporary(tempfile::tempfile()?);
        let workspace = Workspace::new(Arc::default(), Limits::default().spill_after_bytes, file);
        let (mut rounds, mut messages) = (vec![Round::new(workspace.clone()); SUPERNODES], 0);
        for phase in [Phase::Up, Phase::Down] {
            let mut inboxes = vec![Changes::new(&workspace); SUPERNODES];
            loop {
                let (mut next, before) = (vec![Changes::new(&workspace); SUPERNODES], messages);
                for ((round, state), inbox) in rounds.iter_mut().zip(&self.states).zip(inboxes) {
                    let mut sending = round.level(state, phase, inbox)?;
                    while !sending.parents().is_empty() {
                        let children = sending.parents().iter().map(|parent| self.children[parent].clone());
                        sending.add_children(&children.collect::<Vec<_>>())?;
                    }
                    let mut sent = sending.finish()?.rows_from(Address([0; 32]))?;
                    while let Some((address, change)) = sent.next_row()? {
                        next[supernode(&address)].add([(address, change)])?;
                        messages += 1;
                    }
                }
                inboxes = next;
                if messages == before {
                    break;
                }
            }
        }
        for ((round, state), waiting) in rounds.iter().zip(&self.states).zip(&mut self.waiting) {
            let (ref_counts, last) = round.round_result().next_part(usize::MAX)?;
            waiting.push(Record::RoundResult { epoch: state.epoch(), ref_counts, last });
            waiting.push(Record::Advance { epoch: state.epoch().next(), kill: true });
        }
        self.commit();
        Ok(messages)
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    for blocks in std::env::args().skip(1) {
        let backups = blocks.parse::<u64>().expect("a number of blocks").div_ceil(FAN_OUT * (FAN_OUT + 1) + 1);
        let mut grid = Grid {
            states: vec![State::default(); SUPERNODES],
            waiting: vec![Vec::new(); SUPERNODES],
            stored: [0; _],
            children: HashMap::new(),
        };
        for backup in 0..backups {
            grid.back_up(backup, 0);
            if backup % CHANGED_BACKUPS == 0 {
                grid.collect()?;
            }
        }
        for night in 1..=NIGHTS {
            (0..CHANGED_BACKUPS.min(backups)).for_each(|backup| grid.back_up(backup, night));
            let (before, began) = (grid.states.iter().map(|state| state.index.len()).sum::<usize>(), Instant::now());
            let messages = grid.collect()?;
            let killed = before - grid.states.iter().map(|state| state.index.len()).sum::<usize>();
            // By then the first night's rounds are over, and as much is killed each night as is written.
            if night > NIGHTS - 3 {
                println!("{before} blocks: {messages} changes of count, {killed} killed, {:.2?}", began.elapsed());
            }
        }
    }
    Ok(())
}
