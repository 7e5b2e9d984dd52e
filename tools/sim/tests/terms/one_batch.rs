//! R1: a pointer block that is written in one batch with its parent needs no receipt.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{AdminCommand, Error, NewBlock, Pace};
use gridvault_block::{Child, Codec, Compressed, Receipt, Subtree};
use gridvault_protocol::{
    frame,
    manifest::{Manifest, Record},
};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{leader::Write, peer::Append};

use crate::{grid, is_offered, leaf, parent_of};

fn blank(grid: &SimGrid, block: &NewBlock) -> Receipt {
    let children = Vec::from_iter(block.children.iter().map(Receipt::child));
    let subtree = Subtree::of_block(&block.compressed, &children).unwrap();
    Receipt::blank(Child { address: block.address, subtree }, grid.epoch())
}

fn above(grid: &SimGrid, child: &NewBlock) -> NewBlock {
    let parent = parent_of(blank(grid, child));
    NewBlock { address: parent.address.at(child.address.home()), ..parent }
}

fn write(grid: &SimGrid, blocks: &[&NewBlock]) -> Result<Vec<Receipt>, Error> {
    let blocks = Vec::from_iter(blocks.iter().copied().cloned());
    grid.call(&grid.peers()[1], async |gateway| gateway.write(blocks, Pace::Prompt).await)
}

fn new_leaf(grid: &SimGrid) -> NewBlock {
    let data = grid.data(500);
    leaf(&data, Compressed::raw(data.clone()))
}

#[test]
fn r1_only_an_earlier_pointer_block_at_the_same_home_needs_no_receipt() {
    let grid = grid();
    let lowest = parent_of(grid.store(&new_leaf(&grid)).unwrap());
    let middle = above(&grid, &lowest);
    let (top, elsewhere) = (above(&grid, &middle), parent_of(blank(&grid, &lowest)));
    let larger = Receipt { subtree: Subtree { bytes: 501, ..blank(&grid, &lowest).subtree }, ..blank(&grid, &lowest) };
    let lying = NewBlock { address: parent_of(larger).address.at(lowest.address.home()), ..parent_of(larger) };
    for refused in [&[&middle][..], &[&middle, &lowest], &[&lowest, &top], &[&lowest, &elsewhere], &[&lowest, &lying]] {
        assert!(matches!(write(&grid, refused), Err(Error::Invalid(_))));
    }
    assert!(!is_offered(&grid, &grid.peers()[0], lowest.address));

    // The lowest is a hit by then.
    write(&grid, &[&lowest]).unwrap();
    let root = grid.retain("monday", write(&grid, &[&lowest, &middle, &top]).unwrap()[2]).unwrap().unwrap();
    assert_eq!(grid.check_trees(&[root]), [gridvault_client::Wholeness::Whole]);
}

/// Only four peers would get the batch, which would then outlast its fragments.
#[test]
fn r1_no_pointer_block_is_a_hit_over_a_leaf_that_was_never_acknowledged() {
    let grid = grid();
    let (peers, child) = (grid.peers(), new_leaf(&grid));
    let (parent, term) = (above(&grid, &child), grid.supernode().term);
    grid.hold(Leg::Request, |_, append: Append| append.fragments.is_some() && append.shard.slot > 3);
    let writing = grid.begin_write_at(&peers[1], vec![child.clone(), parent.clone()]);
    grid.wait(Duration::from_millis(100));
    grid.strike(&peers[..1], ProcessFault::Kill);
    grid.wait_for_map(|map| map.supernodes.values().all(|it| it.term > term));
    grid.let_go();
    assert!(matches!(grid.finish(writing), Err(Error::Invalid(_))));
    grid.wait(Duration::from_secs(60));
    assert!(!is_offered(&grid, &peers[1], child.address));
    assert!(!is_offered(&grid, &peers[1], parent.address));
}

#[test]
fn r1_a_parent_expires_with_the_child_that_it_comes_with() {
    let grid = grid();
    let child = parent_of(grid.store(&new_leaf(&grid)).unwrap());
    let parent = above(&grid, &child);
    grid.hold(Leg::Request, |_, _: Write| true);
    let writing = grid.begin_write_at(&grid.peers()[1], vec![child.clone(), parent.clone()]);
    (0..2).for_each(|_| grid.collect());
    grid.let_go();
    assert!(grid.finish(writing).is_err());
    assert!(!is_offered(&grid, &grid.peers()[0], parent.address));
}

/// The write passes the leader's check on arrival, and waits behind the batch that ends the epoch.
#[test]
fn r1_a_copy_that_has_expired_does_not_stand_for_a_fresh_one_in_its_batch() {
    let grid = grid();
    let (gateway, leaf) = (&grid.peers()[1], new_leaf(&grid));
    let old = grid.store(&leaf).unwrap();
    let too_late = old.epoch.next().next();
    grid.hold(Leg::Request, move |_, append: Append| {
        let Manifest { records, .. } = frame::decode(&append.manifest).unwrap();
        records.iter().any(|record| matches!(record, Record::Advance { epoch, .. } if *epoch == too_late))
    });
    let _collecting = grid.begin_command_at(gateway, AdminCommand::Collect { audit: false });
    grid.wait_for_map(|map| map.collection.epoch == too_late);
    grid.wait(Duration::from_millis(20));
    let fresh = grid.store(&leaf).unwrap();
    assert_eq!(fresh.epoch, old.epoch.next());

    let (child, parent) = (parent_of(fresh), above(&grid, &parent_of(fresh)));
    let writing = grid.begin_write_at(gateway, vec![parent_of(old), child.clone(), parent.clone()]);
    grid.wait(Duration::from_millis(20));
    grid.let_go();
    assert_eq!(grid.finish(writing), Err(Error::Expired));
    assert_eq!([child, parent].map(|block| is_offered(&grid, gateway, block.address)), [true; 2]);
}

/// The first copy's empty data is a zstd frame, so the copy that is kept has fragments.
fn twice_with_a_parent(grid: &SimGrid) -> [NewBlock; 3] {
    let child = parent_of(grid.store(&new_leaf(grid)).unwrap());
    let bytes = Bytes::from_static(&[0x28, 0xb5, 0x2f, 0xfd, 0x20, 0, 1, 0, 0]);
    let framed = NewBlock { compressed: Compressed { codec: Codec::Zstd, data_bytes: 0, bytes }, ..child.clone() };
    let parent = above(grid, &child);
    [framed, child, parent]
}

#[test]
fn r1_no_parent_outlasts_a_child_whose_kept_copy_has_fragments() {
    for peers_with_the_batch in 4..=9 {
        let grid = grid();
        let (peers, blocks, term) = (grid.peers(), twice_with_a_parent(&grid), grid.supernode().term);
        grid.hold(Leg::Request, move |_, it: Append| it.fragments.is_some() && it.shard.slot >= peers_with_the_batch);
        let _writing = grid.begin_write_at(&peers[0], blocks.to_vec());
        grid.wait(Duration::from_millis(100));
        // Any peer that stayed up would testify that the batch was never acknowledged, and have it dropped whole.
        grid.strike(&peers, ProcessFault::Kill);
        grid.let_go();
        grid.wait(Duration::from_millis(100));
        grid.revive(&peers);
        grid.wait_for_map(|map| map.supernodes.values().all(|it| it.term > term));
        grid.wait(Duration::from_secs(60));
        assert!(!is_offered(&grid, &peers[1], blocks[2].address));
        grid.collect();
        assert_eq!(grid.status().lost_blocks, 0);
    }
}

#[test]
fn r1_a_parent_follows_such_a_child_in_a_later_batch() {
    let grid = grid();
    let blocks = twice_with_a_parent(&grid);
    let root = grid.retain("monday", write(&grid, &blocks.each_ref()).unwrap()[2]).unwrap().unwrap();
    grid.assert_reached("a parent that waits for its child's acknowledgement");
    assert_eq!(grid.check_trees(&[root]), [gridvault_client::Wholeness::Whole]);
}

/// Batches are so slow that writes wait behind the one that ends an epoch.
fn unusual_writes(seed: u64, epoch_seconds: u64, mut meanwhile: impl FnMut(&SimGrid)) {
    let mut shape = Shape::default();
    (shape.settings.epoch_every, shape.settings.checkpoint_after_bytes) = (Duration::from_secs(epoch_seconds), 1 << 20);
    let grid = SimGrid::new(seed, shape);
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Sluggish(100));
    let writing = grid.begin_unusual_writes(Duration::from_secs(40));
    while !writing.is_finished() {
        grid.wait(Duration::from_secs(3));
        meanwhile(&grid);
    }
    assert_eq!(grid.finish(writing), Ok(()), "seed {seed}");
    grid.calm();
    // Calls on which the client has hung up may still be under way.
    grid.wait(Duration::from_secs(30));
    grid.collect();
}

#[test]
fn r1_an_unusual_client_leaves_no_parent_without_its_child_as_epochs_turn() {
    (0..3).for_each(|seed| unusual_writes(seed, 1, |_| {}));
}

/// All nodes die when only some have got the last batch. None can then tell that it was never acknowledged.
#[test]
fn r1_an_unusual_client_leaves_no_parent_without_its_child_as_nodes_die() {
    for seed in 0..3 {
        unusual_writes(seed, 6, |grid| {
            let reached = 4 + grid.data(1)[0] % 5;
            grid.hold(Leg::Request, move |_, it: Append| it.fragments.is_some() && it.shard.slot >= reached);
            grid.wait(Duration::from_secs(1));
            grid.strike(&grid.nodes(), ProcessFault::Kill);
            grid.let_go();
            grid.wait(Duration::from_millis(100));
            grid.calm();
            grid.wait_for_status(|status| status.writable);
            grid.wait(Duration::from_secs(2));
            // A round counts a parent that has outlasted its child, and the next leader then calls that child lost.
            assert_eq!(grid.status().lost_blocks, 0, "seed {seed}");
            grid.inject_disk_fault(&grid.nodes(), DiskFault::Sluggish(100));
        });
    }
}
