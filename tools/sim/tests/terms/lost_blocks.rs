//! A block that cannot be read affects only itself: repair, drains and splits pass over it, and take along what is left
//! of it.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{AdminCommand, Health, NewBlock, Pace};
use gridvault_block::{Address, Block, Compressed, Salt};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{CopyFragments, Fill, TakeInventory};

use crate::{leaf, read, write};

const A_MINUTE: Duration = Duration::from_secs(60);

fn raw_leaf(data: Bytes) -> NewBlock {
    leaf(&data, Compressed::raw(data.clone()))
}

/// Of 12 nodes one is dead, so that no loss can be recorded, and another has a new disk. Two fragments of one block have
/// rotted. Returns that block's neighbour in its container.
fn new_disk_beside_a_dead_node(bad_comes_first: bool) -> (SimGrid, Vec<String>, Address) {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.container_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    let (peers, bad, good) = (grid.peers(), grid.data(if bad_comes_first { 9 * 600 } else { 900 }), grid.data(9));
    let [bad, good] = [bad, good].map(raw_leaf);
    for block in if bad_comes_first { [&bad, &good] } else { [&good, &bad] } {
        write(&grid, &peers[0], block).unwrap();
    }
    grid.settle();
    grid.wait(Duration::from_secs(5));
    grid.strike(&peers[11..], ProcessFault::Kill);
    match bad_comes_first {
        true => grid.spoil(&peers[2..4], "container", 0),
        false => grid.rot_containers(&peers[2..4]),
    }
    grid.wipe(&peers[1..2]);
    grid.revive(&peers[1..2]);
    (grid, peers, good.address)
}

#[test]
fn r6_one_block_that_cannot_be_decoded_stops_no_repair_of_its_neighbours() {
    for bad_comes_first in [false, true] {
        let (grid, _, good) = new_disk_beside_a_dead_node(bad_comes_first);
        grid.wait(10 * A_MINUTE);
        let (status, holders) = (grid.status(), grid.holders_of(good).len());
        assert_eq!(holders, 12, "margin {:?}, {:?}, {} lost", status.margin, status.health, status.lost_blocks);
    }
}

#[test]
fn r6_a_file_with_a_gap_is_read_but_does_not_count_and_is_completed_after_a_restart() {
    let (grid, peers, good) = new_disk_beside_a_dead_node(true);
    grid.wait(A_MINUTE);
    let has_a_gap = || grid.chain_files(&peers[1], grid.supernode().prefix).iter().any(|it| it.starts_with("gap-"));
    grid.assert_reached("a repair that keeps part of a container");
    assert!(has_a_gap());
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.strike(&peers[1..2], ProcessFault::PowerOff);
    grid.revive(&peers[1..2]);
    grid.wait(A_MINUTE);
    assert!(grid.status().pending_bytes >= 2 * 600, "two disks lack a fragment of 600 bytes");

    // Nine fragments are left of the neighbour, with the one that lies behind the gap.
    grid.strike(&peers[4..6], ProcessFault::PowerOff);
    assert!(read(&grid, &peers[0], good).is_ok());
    grid.let_go();
    grid.calm();
    assert_eq!(grid.settle().lost_blocks, 0);
    assert!(!has_a_gap());
    assert_eq!(grid.holders_of(good).len(), 12);
}

#[test]
fn r13_a_full_disk_completes_a_file_with_a_gap() {
    let (grid, peers, _) = new_disk_beside_a_dead_node(true);
    grid.wait(A_MINUTE);
    grid.assert_reached("a repair that keeps part of a container");
    grid.inject_disk_fault(&peers[1..2], DiskFault::Crowded(Shape::default().disk_bytes / 20));
    grid.wait(Duration::from_secs(5));
    grid.revive(&peers[11..]);
    grid.wait(2 * A_MINUTE);
    assert!(grid.status().nodes.iter().any(|node| node.full_disks > 0));
    assert!(!grid.chain_files(&peers[1], grid.supernode().prefix).iter().any(|it| it.starts_with("gap-")));
}

#[test]
fn r11_a_read_error_that_passes_costs_no_fragment_behind_a_gap() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.container_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    let (peers, [first, bad, last]) = (grid.peers(), [900, 9 * 2_000, 900].map(|bytes| raw_leaf(grid.data(bytes))));
    write(&grid, &peers[0], &first).unwrap();
    grid.wait(Duration::from_secs(5));
    let past = grid.snapshot(&peers[5..8]);
    [&bad, &last, &raw_leaf(Bytes::new())].into_iter().for_each(|block| write(&grid, &peers[0], block).unwrap());
    grid.settle();
    grid.wait(Duration::from_secs(5));
    grid.strike(&peers[11..], ProcessFault::Kill);
    grid.spoil(&peers[2..4], "container", 1_024);
    grid.wipe(&peers[1..2]);
    grid.revive(&peers[1..2]);
    grid.wait(A_MINUTE);
    grid.assert_reached("a repair that keeps part of a container");

    // Only eight files go on beyond the first block, so fills stop there. The one with the gap is verified anew.
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.roll_back(past);
    grid.strike(&peers[1..2], ProcessFault::Kill);
    grid.revive(&peers[1..11]);
    grid.wait(A_MINUTE);
    assert!(grid.holders_of(last.address).contains(&peers[1]));
    grid.inject_disk_fault(&peers[1..2], DiskFault::OutOfMemory("container"));
    grid.let_go();
    grid.hold(Leg::Request, |_, _: CopyFragments| true);
    grid.wait(Duration::from_secs(10));
    grid.inject_disk_fault(&peers[1..2], DiskFault::Quick);
    grid.let_go();
    grid.wait(A_MINUTE);
    assert!(grid.holders_of(last.address).contains(&peers[1]), "it had one of nine fragments");
    grid.calm();
    grid.wait(5 * A_MINUTE);
    assert!(read(&grid, &peers[0], last.address).is_ok());
}

#[test]
fn r13_containers_whose_repair_keeps_failing_hold_up_no_others() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.container_bytes = 1 << 10;
    let grid = SimGrid::new(7, shape);
    let (peers, blocks) = (grid.peers(), [(); 8].map(|()| raw_leaf(grid.data(2_000))));
    blocks.iter().for_each(|block| write(&grid, &peers[0], block).unwrap());
    grid.settle();
    // The newest are repaired first, and nobody answers for their fragments.
    grid.hold(Leg::Request, |_, CopyFragments(read, _)| read.spans[0].container.number > 0);
    grid.wipe(&peers[1..2]);
    grid.revive(&peers[1..2]);
    grid.wait(10 * A_MINUTE);
    assert_eq!([0, 7].map(|index| grid.holders_of(blocks[index].address).len()), [12, 11]);
}

#[test]
fn r13_a_disk_that_hangs_in_a_repair_holds_up_the_repair_of_no_other() {
    for dead in [0, 1] {
        let mut shape = Shape { nodes: 12, ..Shape::default() };
        shape.settings.container_bytes = 1 << 10;
        let grid = SimGrid::new(7, shape);
        let (peers, blocks) = (grid.peers(), [(); 40].map(|()| raw_leaf(grid.data(2_000))));
        blocks.iter().for_each(|block| write(&grid, &peers[0], block).unwrap());
        grid.settle();
        grid.hold(Leg::Request, |_, _: Fill| true);
        grid.wipe(&peers[1..3]);
        grid.revive(&peers[1..3]);
        grid.wait(Duration::from_secs(20));
        grid.strike(&peers[12 - dead..], ProcessFault::Kill);
        grid.wait(Duration::from_secs(30));
        grid.inject_disk_fault(&peers[1..2], DiskFault::Stalled);
        grid.let_go();
        grid.wait(10 * A_MINUTE);
        let repaired = blocks.iter().filter(|block| grid.holders_of(block.address).contains(&peers[2]));
        assert_eq!(repaired.count(), blocks.len(), "with {dead} dead");
    }
}

/// A grid with a block that has eight fragments left. Either the other four have rotted, which a repair finds and
/// records, or their disks are gone, which each survey sees anew.
fn grid_with_a_lost_block(has_rotted: bool) -> (SimGrid, Address) {
    let mut shape = Shape { nodes: 15, ..Shape::default() };
    (shape.settings.slots_per_node, shape.settings.split_at_bytes) = (0, 100_000);
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    let (peers, block) = (grid.peers(), raw_leaf(grid.data(900)));
    // The second write confirms the first.
    [&block, &raw_leaf(Bytes::new())].into_iter().for_each(|block| write(&grid, &peers[0], block).unwrap());
    grid.settle();
    if has_rotted {
        grid.wait(Duration::from_secs(3));
        grid.spoil(&peers[1..5], "container", 0);
        grid.execute(AdminCommand::Scrub);
    } else {
        grid.wipe(&peers[1..5]);
        grid.revive(&peers[1..5]);
        grid.wait(Duration::from_secs(5));
        grid.forget_accepting_loss(&peers[1..5]);
    }
    grid.wait(A_MINUTE);
    assert_eq!((grid.status().lost_blocks, grid.holders_of(block.address).len()), (1, 8));
    (grid, block.address)
}

fn is_drained(grid: &SimGrid, node: &str) -> bool {
    grid.status().nodes.iter().any(|it| it.name == node && it.drained)
}

#[test]
fn r20_a_drain_ends_while_a_block_is_lost_and_takes_its_fragments_along() {
    for has_rotted in [true, false] {
        let (grid, lost) = grid_with_a_lost_block(has_rotted);
        let ledger = grid.data(20_000);
        grid.back_up("ledger", &ledger);
        for node in &grid.peers()[5..8] {
            grid.carry_out(AdminCommand::Drain { node: node.clone() });
            assert!(grid.holders_of(lost).contains(node), "it has deleted a last copy");
            grid.wipe(std::slice::from_ref(node));
            assert_eq!(grid.slots_with_a_fragment_of(lost), 8, "it was drained too early");
        }
        grid.wait(A_MINUTE);
        assert_eq!((grid.status().lost_blocks, grid.status().health), (1, Health::Unavailable));
        assert_eq!(grid.restore("ledger"), Ok(ledger));
    }
}

/// The leader and three more peers lose two blocks, so the second is unconfirmed, in a container that is out of reach.
fn drain_with_a_lost_last_batch(is_rolled_back: bool) {
    let mut shape = Shape { nodes: 15, ..Shape::default() };
    (shape.settings.slots_per_node, shape.settings.container_bytes) = (0, 1 << 20);
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    let (peers, blocks) = (grid.peers(), [(); 3].map(|()| raw_leaf(grid.data(900))));
    write(&grid, &peers[0], &blocks[0]).unwrap();
    grid.wait(Duration::from_secs(5));
    let past = grid.snapshot(&peers[..4]);
    blocks[1..].iter().for_each(|block| write(&grid, &peers[0], block).unwrap());
    if is_rolled_back {
        grid.roll_back(past);
        grid.calm();
    } else {
        grid.wipe(&peers[..4]);
        grid.revive(&peers[..4]);
        grid.wait(Duration::from_secs(5));
        grid.forget_accepting_loss(&peers[..4]);
    }
    grid.wait(A_MINUTE);
    grid.assert_reached("an unconfirmed batch");
    let fragments = || blocks.each_ref().map(|block| grid.slots_with_a_fragment_of(block.address));
    let before = fragments();
    assert_eq!(before[1..], [8, 8]);
    grid.execute(AdminCommand::Drain { node: peers[5].clone() });
    grid.wait(3 * A_MINUTE);
    assert!(is_drained(&grid, &peers[5]));
    grid.wipe(&peers[5..6]);
    assert_eq!(fragments(), before, "it was drained too early");
}

#[test]
fn r20_a_drain_takes_an_unconfirmed_batch_along_from_a_container_that_is_out_of_reach() {
    drain_with_a_lost_last_batch(true);
}

#[test]
fn r20_a_drain_ends_though_the_leader_was_lost_with_the_last_batch() {
    drain_with_a_lost_last_batch(false);
}

#[test]
fn r20_a_fill_that_stopped_short_does_not_count_as_a_copy_of_the_rest() {
    let mut shape = Shape { nodes: 15, ..Shape::default() };
    (shape.settings.slots_per_node, shape.settings.container_bytes) = (0, 1 << 20);
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    let (peers, blocks) = (grid.peers(), [(); 3].map(|()| raw_leaf(grid.data(900))));
    write(&grid, &peers[0], &blocks[0]).unwrap();
    grid.wait(Duration::from_secs(5));
    let past = grid.snapshot(&peers[..4]);
    blocks[1..].iter().for_each(|block| write(&grid, &peers[0], block).unwrap());
    grid.roll_back(past);
    grid.calm();
    grid.wait(A_MINUTE);

    // The node first misses the surveys, so the fill stops at the first block. Then it misses the requests for the rest.
    let (node, first, second) = (peers[5].clone(), peers[5].clone(), peers[5].clone());
    grid.execute(AdminCommand::Drain { node: node.clone() });
    grid.wait_for_map(|map| map.slots().any(|slot| !slot.previous_owners.is_empty()));
    grid.hold(Leg::Request, move |to, _: TakeInventory| to == first);
    grid.wait(A_MINUTE);
    grid.let_go();
    grid.hold(Leg::Request, move |to, _: CopyFragments| to == second);
    for _ in 0..180 {
        grid.wait(Duration::from_secs(1));
        assert!(!is_drained(&grid, &node), "it alone has its slot's fragments of two blocks");
    }
    grid.let_go();
    grid.wait(3 * A_MINUTE);
    assert!(is_drained(&grid, &node));
    grid.wipe(&[node]);
    assert_eq!(blocks.each_ref().map(|block| grid.slots_with_a_fragment_of(block.address)), [12, 8, 8]);
}

#[test]
fn r20_a_node_is_not_drained_while_it_alone_has_a_fragment_of_a_lost_block() {
    for has_rotted in [true, false] {
        let (grid, _) = grid_with_a_lost_block(has_rotted);
        let node = grid.peers().remove(5);
        let source = node.clone();
        grid.hold(Leg::Request, move |to, _: CopyFragments| to == source);
        grid.execute(AdminCommand::Drain { node: node.clone() });
        for _ in 0..120 {
            grid.wait(Duration::from_secs(1));
            assert!(!is_drained(&grid, &node));
        }
        assert!(!grid.peers().contains(&node));
        grid.let_go();
        grid.wait(2 * A_MINUTE);
        assert!(is_drained(&grid, &node));
    }
}

#[test]
fn r20_a_drain_waits_for_a_slow_disk_that_has_a_fragment_of_a_lost_block() {
    let (grid, lost) = grid_with_a_lost_block(true);
    let node = grid.peers()[5..6].to_vec();
    let hold = || {
        let source = node[0].clone();
        grid.hold(Leg::Request, move |to, _: CopyFragments| to == source);
    };
    hold();
    grid.execute(AdminCommand::Drain { node: node[0].clone() });
    // Each request is held for longer than it is worth waiting for a fragment that could be decoded instead.
    for _ in 0..100 {
        let held = grid.times_reached("a held request");
        grid.wait(Duration::from_secs(1));
        if grid.times_reached("a held request") > held {
            grid.wait(Duration::from_secs(3));
            grid.let_go();
            grid.wait(Duration::from_millis(1));
            hold();
        }
    }
    assert!(is_drained(&grid, &node[0]));
    grid.wipe(&node);
    assert_eq!(grid.slots_with_a_fragment_of(lost), 8);
}

/// In the test above, a retry can come just before the held requests are let go. Here none is that lucky.
#[test]
fn r20_a_drain_waits_for_a_disk_that_is_slow_every_time() {
    let (grid, lost) = grid_with_a_lost_block(true);
    let node = grid.peers()[5..6].to_vec();
    let hold = || {
        let source = node[0].clone();
        grid.hold(Leg::Request, move |to, _: CopyFragments| to == source);
    };
    hold();
    grid.execute(AdminCommand::Drain { node: node[0].clone() });
    for _ in 0..40 {
        let held = grid.times_reached("a held request");
        grid.wait(Duration::from_secs(3));
        if grid.times_reached("a held request") == held {
            grid.let_go();
            grid.wait(Duration::from_millis(1));
            hold();
        }
    }
    assert!(is_drained(&grid, &node[0]));
    grid.wipe(&node);
    assert_eq!(grid.slots_with_a_fragment_of(lost), 8);
}

#[test]
fn a_supernode_that_has_lost_a_block_splits_and_its_children_can_move() {
    for has_rotted in [true, false] {
        let (grid, lost) = grid_with_a_lost_block(has_rotted);
        let ledger = grid.data(150_000);
        grid.back_up("ledger", &ledger);
        grid.wait(2 * A_MINUTE);
        let status = grid.status();
        assert!(status.supernodes.len() > 1 && status.supernodes.iter().all(|it| !it.splitting), "{status:?}");
        let node = grid.peers()[5..6].to_vec();
        grid.carry_out(AdminCommand::Drain { node: node[0].clone() });
        grid.wipe(&node);
        assert_eq!((grid.status().lost_blocks, grid.slots_with_a_fragment_of(lost)), (1, 8));
        assert_eq!(grid.restore("ledger"), Ok(ledger));
    }
}

#[test]
fn r20_supernodes_with_lost_blocks_move_to_new_nodes_and_come_to_rest() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.slots_per_node = 2;
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    let old = grid.nodes();
    (0..8).for_each(|night| drop(grid.back_up(&format!("night {night}"), &grid.data(5_000))));
    grid.settle();
    grid.wait(Duration::from_secs(5));
    grid.spoil(&old[1..5], "container", 0);
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_MINUTE);
    let (lost_blocks, fragments) = (grid.status().lost_blocks, grid.inspect().blocks_by_fragments);
    assert!(lost_blocks > 0);
    (0..12).for_each(|_| grid.add_node());
    grid.wait(10 * A_MINUTE);
    let supernodes = || Vec::from_iter(grid.status().supernodes.into_iter().map(|it| (it.term, it.peers)));
    let before = supernodes();
    let peers = Vec::from_iter(before.iter().flat_map(|(_, peers)| peers));
    assert_eq!(peers.iter().filter(|peer| !old.contains(peer)).count(), peers.len() / 2);
    grid.wait(2 * A_MINUTE);
    assert_eq!((supernodes(), grid.status().lost_blocks), (before, lost_blocks));
    assert_eq!(grid.inspect().blocks_by_fragments, fragments);

    // The previous owners are still in the map. That leaves no slot short of fragments, so a slow owner is replaced.
    let slow = supernodes().into_iter().flat_map(|(_, peers)| peers).find(|peer| old.contains(peer)).unwrap();
    grid.inject_disk_fault(std::slice::from_ref(&slow), DiskFault::Stalled);
    grid.back_up("afterwards", &grid.data(20_000));
}

#[test]
fn the_child_that_has_lost_nothing_finishes_its_split() {
    split_beside_a_sibling_with_lost_blocks(false);
}

#[test]
fn the_child_that_has_lost_nothing_finishes_its_split_on_a_full_disk() {
    split_beside_a_sibling_with_lost_blocks(true);
}

fn split_beside_a_sibling_with_lost_blocks(is_full: bool) {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    (shape.settings.split_at_bytes, shape.settings.container_bytes) = (600_000, 16 << 10);
    let grid = SimGrid::new(1, shape);
    let peers = grid.peers();
    let leaf_in_child = |child: u8| loop {
        let data = grid.data(9000);
        let address = Block::leaf(data.clone()).address(Salt::default());
        if address.0[0] >> 7 == child {
            return NewBlock { address, children: Vec::new(), compressed: Compressed::raw(data) };
        }
    };
    // Each container has a block of the first child, and then one of the second.
    grid.hold(Leg::Request, |_, _: Fill| true);
    while grid.map().supernodes.len() == 1 {
        let blocks = vec![leaf_in_child(0), leaf_in_child(1)];
        drop(grid.call(&peers[0], async |gateway| gateway.write(blocks, Pace::Prompt).await));
        grid.wait(Duration::from_secs(1));
    }
    grid.wait(Duration::from_secs(5));
    grid.spoil(&peers[1..5], "container", 0);
    if is_full {
        grid.inject_disk_fault(&peers[6..7], DiskFault::Crowded(Shape::default().disk_bytes / 10));
    }
    grid.let_go();
    grid.wait(Duration::from_secs(280));

    let status = grid.status();
    assert_eq!(status.nodes.iter().any(|node| node.full_disks > 0), is_full);
    let [_, second] = &status.supernodes[..] else { panic!("it has split again") };
    assert!(status.lost_blocks > 0 && second.fragments == 12, "only the first child was to lose blocks");
    assert!(!second.splitting, "after 280 s, with {} blocks lost in its sibling", status.lost_blocks);
}

fn twelve_nodes_with_a_backup() -> (SimGrid, Vec<String>, Bytes) {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    grid.expect_losses(true);
    let (peers, ledger) = (grid.peers(), grid.data(3000));
    grid.back_up("ledger", &ledger);
    grid.settle();
    grid.wait(Duration::from_secs(5));
    (grid, peers, ledger)
}

#[test]
fn r6_a_loss_that_cannot_be_recorded_is_counted_until_it_is_mended() {
    for are_forgotten in [true, false] {
        let (grid, peers, ledger) = twelve_nodes_with_a_backup();
        grid.strike(&peers[9..], ProcessFault::Kill);
        grid.wait(Duration::from_secs(10));
        if are_forgotten {
            grid.forget(&peers[9..]);
        }
        grid.spoil(&peers[3..4], "container", 0);
        grid.execute(AdminCommand::Scrub);
        grid.wait(Duration::from_secs(30));
        grid.assert_reached("a loss that cannot be recorded");
        let mended = grid.times_reached("a rotten fragment");
        for _ in 0..60 {
            let status = grid.status();
            assert!(status.health == Health::Unavailable && status.lost_blocks > 0, "{status:?}");
            grid.wait(Duration::from_secs(1));
        }
        assert!(grid.times_reached("a rotten fragment") <= 5 * mended, "a rotten disk is read again and again");

        grid.revive(&peers[9..10]);
        grid.wait(A_MINUTE);
        assert_eq!((grid.status().health, grid.status().lost_blocks), (Health::Degraded, 0));
        assert_eq!(grid.restore("ledger"), Ok(ledger));
    }
}

#[test]
fn r6_rot_in_the_open_container_is_mended_while_a_dead_node_has_no_stand_in() {
    let (grid, peers, _) = twelve_nodes_with_a_backup();
    grid.strike(&peers[11..], ProcessFault::Kill);
    grid.spoil(&peers[3..4], "container", 0);
    grid.wait(Duration::from_secs(10));
    grid.carry_out(AdminCommand::Scrub);
    grid.assert_reached("a rotten fragment");
    assert_eq!(grid.inspect().blocks_by_fragments[..12], [0; 12]);
}

#[test]
fn r20_the_original_of_a_bad_copy_is_used_though_no_loss_can_be_recorded() {
    for are_forgotten in [true, false] {
        let (grid, peers, ledger) = twelve_nodes_with_a_backup();
        grid.strike(&peers[8..], ProcessFault::Kill);
        let copy = [grid.copy_into_new_node(&peers[8])];
        grid.spoil(&copy, "container", 0);
        grid.wait(Duration::from_secs(10));
        grid.forget_accepting_loss(&peers[8..if are_forgotten { 12 } else { 9 }]);
        grid.wait(A_MINUTE);
        grid.assert_reached("a rotten fragment");

        grid.revive(&peers[8..9]);
        grid.wait(A_MINUTE);
        assert_eq!(grid.restore("ledger"), Ok(ledger));
        assert_eq!(grid.status().lost_blocks, 0);
    }
}

/// Twelve nodes have lost blocks, and a thirteenth has joined. So in some supernode, the only node that is no peer is a
/// superseded owner. Returns those of that supernode's old peers whose fragments have not rotted.
fn grid_whose_spare_node_is_superseded() -> (SimGrid, Vec<String>) {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.slots_per_node = 4;
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    let old = grid.nodes();
    (0..8).for_each(|night| drop(grid.back_up(&format!("night {night}"), &grid.data(5_000))));
    grid.settle();
    grid.wait(Duration::from_secs(5));
    grid.spoil(&old[1..5], "container", 0);
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_MINUTE);
    grid.add_node();
    grid.wait(3 * A_MINUTE);
    let map = grid.map();
    let moved = map.supernodes.values().find(|it| it.slots.iter().any(|slot| !slot.previous_owners.is_empty()));
    let unmoved = moved.expect("no slot has moved").slots.iter().filter(|slot| slot.previous_owners.is_empty());
    let peers = unmoved.map(|slot| map.nodes[&slot.owner.node].info.name.clone());
    let sound = peers.filter(|peer| !old[1..5].contains(peer)).collect();
    (grid, sound)
}

#[test]
fn r12_a_drain_takes_a_superseded_owner_if_no_other_node_is_left() {
    let (grid, peers) = grid_whose_spare_node_is_superseded();
    let before = grid.inspect().blocks_by_fragments;
    grid.carry_out(AdminCommand::Drain { node: peers[0].clone() });
    grid.destroy(&peers[..1]);
    assert_eq!(grid.inspect().blocks_by_fragments, before);
    grid.back_up("afterwards", &grid.data(20_000));
}

#[test]
fn r12_a_superseded_owner_stands_in_for_a_disk_that_hangs() {
    for index in 0..7 {
        let (grid, peers) = grid_whose_spare_node_is_superseded();
        grid.inject_disk_fault(&peers[index..=index], DiskFault::Stalled);
        grid.back_up("afterwards", &grid.data(20_000));
    }
}

#[test]
fn r12_a_dead_node_is_rebuilt_on_a_superseded_owner() {
    let (grid, peers) = grid_whose_spare_node_is_superseded();
    let whole = || grid.inspect().blocks_by_fragments[12];
    let before = whole();
    grid.destroy(&peers[..1]);
    grid.wait(Duration::from_secs(10));
    grid.forget_accepting_loss(&peers[..1]);
    grid.wait(3 * A_MINUTE);
    assert_eq!(whole(), before);
    grid.back_up("afterwards", &grid.data(20_000));
}
