use std::{collections::BTreeMap, io};

use gridvault_api::MAX_METADATA_BYTES;
use gridvault_block::{Address, Epoch};

use super::*;
use crate::{
    limits::PIECE_BYTES,
    manifest::{Record, RefCount},
    map::DiskId,
    prefix::Prefix,
    state::tests::{Chain, address, at, child_at, condemned, container, leaf, pointer},
};

/// A peer's runs, and the checkpoint that its log follows.
#[derive(Clone, Default)]
struct TestDisk {
    files: BTreeMap<u64, Vec<u8>>,
    base: Option<Checkpoint>,
}

impl TestDisk {
    fn read(&self) -> impl ReadAt {
        |run: &Run, offset, length| {
            assert!(length < 10 << 20, "R19: a read of {length} bytes, which grows with what clients have sent");
            let rest = self.files[&run.id].get(offset as usize..).unwrap_or_default();
            Ok(rest[..rest.len().min(length)].to_vec())
        }
    }

    fn reader(&self) -> io::Result<Reader> {
        self.base.as_ref().map_or(Ok(Reader::default()), |base| base.open(&self.read()))
    }

    fn load(&self) -> io::Result<State> {
        self.base.as_ref().unwrap().load(&self.read())
    }

    /// Writes a checkpoint, checks that it has the whole state, and returns the length of its new run.
    fn write(&mut self, chain: &Chain, kept: usize) -> usize {
        let (mut delta, since) = (Delta::default(), self.base.as_ref().map(|base| base.position).unwrap_or_default());
        chain.log.iter().filter(|batch| batch.link.position > since).for_each(|batch| delta.scan(batch).unwrap());
        let (id, mut file) = (self.files.len() as u64, Vec::new());
        let mut writer = Writer::new(id, chain.state.clone(), self.reader().unwrap(), kept, delta).unwrap();
        self.base = loop {
            let (piece, checkpoint) = writer.piece(&self.read(), PIECE_BYTES).unwrap();
            assert!(piece.len() <= PIECE_BYTES, "a piece has to fit into a message");
            file.extend(piece);
            if checkpoint.is_some() {
                break checkpoint;
            }
        };
        self.files.insert(id, file);
        self.base.iter().flat_map(|base| &base.runs).for_each(|run| run.verify(&self.read()).unwrap());
        assert!(self.load().unwrap() == chain.state, "a checkpoint carries the whole state");
        self.files[&id].len()
    }

    fn children(&self, block: u32) -> Option<Children> {
        self.reader().unwrap().children(&self.read(), &[address(block)]).unwrap().remove(0)
    }
}

/// A child of a split, with something in every part of its state, and even blocks below `2 * blocks`.
fn busy_chain(blocks: u32) -> Chain {
    let mut chain = Chain::new();
    chain.append((0..2 * blocks).map(|block| leaf(block, at(container(1, 0), block))));
    chain.append([leaf(2 * blocks, at(container(1, 0), 2 * blocks))]);
    chain.open("0".parse::<Prefix>().unwrap(), false);
    chain.retain("monday", 0);
    chain.advance(vec![condemned(2, 1)]);
    chain.retain("tuesday", 4);
    let round_result = Record::RoundResult { epoch: Epoch(2), ref_counts: vec![condemned(6, 2)], last: false };
    chain.append([round_result, pointer(2 * blocks + 2, 0, at(container(2, 0), 0), 2)]);
    chain
}

#[test]
fn the_whole_state_comes_back() {
    let mut many_roots = Chain::new();
    for id in 0..300 {
        let mut request = many_roots.retention("ledger", id);
        request.retention_mut().unwrap().metadata = vec![7; MAX_METADATA_BYTES].into();
        many_roots.request(&request);
    }
    for chain in [Chain::new(), busy_chain(4), busy_chain(90_000), many_roots] {
        TestDisk::default().write(&chain, 0);
    }
}

#[test]
fn r19_many_roots_are_written_and_read_in_pieces() {
    let mut chain = Chain::new();
    for id in 0..2000 {
        let mut request = chain.retention(if id % 2 == 0 { "ledger" } else { "diary" }, id);
        request.retention_mut().unwrap().metadata = vec![7; MAX_METADATA_BYTES].into();
        chain.request(&request);
    }
    assert!(TestDisk::default().write(&chain, 0) > 2000 * MAX_METADATA_BYTES);
}

#[test]
fn r19_the_frame_of_the_state_does_not_grow_with_containers_or_lost_blocks() {
    let frame_bytes = |blocks: u32| {
        let (mut chain, mut disk) = (Chain::new(), TestDisk::default());
        let copies: Vec<_> = (0..blocks).map(|block| (address(block), at(container(1, block), 0))).collect();
        (0..).zip(&copies).for_each(|(block, (_, location))| drop(chain.append([leaf(block, *location)])));
        let possible_holders = [(0, DiskId(7))].into();
        chain.append([
            Record::Lost(copies.clone()),
            Record::PresumedLost { copies: copies[1..].into(), possible_holders },
        ]);
        disk.write(&chain, 0);
        assert!(disk.load().unwrap() == chain.state);
        let (run, directory) = &disk.reader().unwrap().runs[0];
        run.directory_offset - directory.state_offset
    };
    assert!(frame_bytes(2000) < frame_bytes(2) + 32);
}

#[test]
fn a_checkpoint_costs_what_has_changed_and_not_what_is_stored() {
    let (mut chain, mut disk) = (busy_chain(20_000), TestDisk::default());
    let whole = disk.write(&chain, 0);
    let mut written = 0;
    for block in (50_000..50_200).step_by(2) {
        chain.append([leaf(block, at(container(2, 0), block))]);
        written += disk.write(&chain, disk.base.as_ref().unwrap().runs_to_keep(100, &chain.state, false));
        assert!(disk.base.as_ref().unwrap().runs.len() <= 5);
    }
    assert!(written < whole / 4, "a hundred checkpoints took {written} bytes, and the first {whole}");
}

/// It has 1,024 children, and an address that differs from those of the others only after 40 bits.
fn wide(number: u32) -> Record {
    let Record::Block { mut shape, location, .. } = pointer(0, 0, at(container(1, 0), number), 1) else { panic!() };
    let mut address = Address([0xee; 32]);
    address.0[5..8].copy_from_slice(&number.to_le_bytes()[..3]);
    shape.children = Some([child_at(address); 1024].into());
    Record::Block { address, shape, location, oldest_receipt: None }
}

#[test]
fn r19_blocks_that_are_aimed_at_one_narrow_range_are_still_read_in_small_parts() {
    let (mut chain, mut disk) = (Chain::new(), TestDisk::default());
    chain.append((0..600).map(wide));
    disk.write(&chain, 0);
    let read = |run: &Run, offset, length| {
        assert!(length < 5 << 20, "it reads {length} bytes at once");
        disk.read()(run, offset, length)
    };
    let mut writer = Writer::new(1, chain.state, disk.reader().unwrap(), 0, Delta::default()).unwrap();
    while writer.piece(&read, PIECE_BYTES).unwrap().1.is_none() {}
}

#[test]
fn the_children_of_killed_blocks_make_a_new_checkpoint_due() {
    let (mut chain, mut disk) = (Chain::new(), TestDisk::default());
    chain.append((0..2_000).map(|block| leaf(block, at(container(1, 1), block))));
    chain.append((0..20).map(wide));
    let whole = disk.write(&chain, 0);
    let is_due =
        |chain: &Chain, disk: &TestDisk| disk.base.as_ref().unwrap().weight().is_due(0, &chain.state, 0, false);
    assert!(!is_due(&chain, &disk));
    let ref_count = RefCount { condemned: Some(chain.state.epoch()), ..RefCount::default() };
    let pointers = chain.state.index.range(..).filter(|(_, entry)| entry.shape.children > 1);
    chain.advance(pointers.map(|(address, _)| (address, ref_count)).collect());
    (0..2).for_each(|_| chain.advance(Vec::new()));
    assert!(is_due(&chain, &disk) && disk.write(&chain, 0) < whole / 4);
}

#[test]
fn no_older_run_brings_a_killed_block_back() {
    // Each digit says how many runs the checkpoint after one of the steps keeps.
    for plan in ["01234567", "01111111", "01222222", "01232121", "01201201", "0-1-2-3-", "0------1", "-0---1-1"] {
        let (mut chain, mut disk) = (Chain::new(), TestDisk::default());
        let spared = Record::Touch { address: address(2), oldest_receipt: None };
        let counted = (address(2), RefCount { count: 0, counted: true, condemned: None });
        for (step, kept) in plan.chars().enumerate() {
            match step {
                0 => drop(chain.append((0..4).map(|block| pointer(block, 9, at(container(1, 0), block), 1)))),
                1 => chain.advance((1..4).map(|block| condemned(block, 1)).collect()),
                3 => drop(chain.append([spared.clone()])),
                5 => drop(chain.append([pointer(3, 9, at(container(1, 1), 0), 4)])),
                6 => chain.advance(vec![counted]),
                _ => chain.advance(Vec::new()),
            }
            kept.to_digit(10).map(|kept| disk.write(&chain, kept as usize));
        }
        let left: Vec<_> = (0..4).filter(|block| chain.state.index.get(&address(*block)).is_some()).collect();
        assert_eq!(left, [0, 2, 3]);
        assert!(left.iter().all(|block| disk.children(*block).as_deref() == Some(&[child_at(address(9))])), "{plan}");
    }
}

#[test]
fn a_child_of_a_split_builds_on_its_parents_runs_until_it_has_written_its_own() {
    let (mut parent, mut disk) = (Chain::new(), TestDisk::default());
    parent.append((0..100).map(|block| pointer(block, block + 1, at(container(1, 0), block), 1)));
    let whole = disk.write(&parent, 0);
    for (prefix, bit) in Prefix::ALL.children().unwrap().into_iter().zip(0..) {
        let (mut child, mut disk) = (parent.clone(), disk.clone());
        child.open(prefix, true);
        let base = disk.base.clone().unwrap();
        assert!(base.weight().is_due(0, &child.state, 1024, false) && base.runs_to_keep(0, &child.state, false) == 0);
        disk.write(&child, 1);
        assert!(disk.write(&child, 0) < whole * 6 / 10);
        assert!(disk.children(bit).is_some() && disk.children(1 - bit).is_none());
    }
}

#[test]
fn blocks_are_found_in_every_run_and_on_every_page_without_loading_the_index() {
    let (mut chain, mut disk) = (busy_chain(1100), TestDisk::default());
    disk.write(&chain, 0);
    let copies = (0..600).step_by(6).map(|block| (address(block), at(container(1, 0), block))).collect();
    chain.append([Record::Rewrite { into: container(2, 1), copies }]);
    disk.write(&chain, 1);
    let addresses: Vec<_> = (0..2300).map(address).chain([Address([0xff; 32])]).collect();
    let found = disk.reader().unwrap().locate(&disk.read(), &addresses).unwrap();
    for (address, found) in addresses.iter().zip(found) {
        let expected = chain.state.index.get(address).map(|entry| (entry.shape, vec![entry.location]));
        assert_eq!(found.map(|found| ((&found.shape).into(), found.copies)), expected);
    }
}

#[test]
fn no_rotten_or_torn_run_is_believed() {
    let mut disk = TestDisk::default();
    disk.write(&busy_chain(4), 0);
    let (run, file) = (disk.base.as_ref().unwrap().runs[0], disk.files[&0].clone());
    for at in 0..file.len() {
        let mut rotten = file.clone();
        rotten[at] ^= 1;
        for bad in [rotten, file[..at].to_vec()] {
            disk.files.insert(0, bad);
            let children = disk.reader().and_then(|reader| reader.children(&disk.read(), &[address(10)]));
            assert!(run.verify(&disk.read()).is_err() && (disk.load().is_err() || children.is_err()));
        }
    }
}
