//! R11: a disk that goes on without a part of its journal keeps that part, and takes its fragments back once it can.

use std::time::Duration;

use gridvault_block::{Address, Compressed};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::Fill;

use crate::{leaf, read, write};

const A_WHILE: Duration = Duration::from_secs(30);
const KEPT: &str = "a segment of the journal that is kept";
const FREED: &str = "a segment that was kept and is freed";

fn grid_of(nodes: usize) -> (SimGrid, Vec<String>) {
    let mut shape = Shape { nodes, ..Shape::default() };
    // So that no fragment bypasses the journal, and only an idle disk flushes it.
    (shape.settings.container_bytes, shape.limits.segment_bytes) = (1 << 20, 16 << 20);
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    grid.wait(A_WHILE);
    let peers = grid.peers();
    (grid, peers)
}

/// Unless the leader survives, the block is unconfirmed in the next term, and no slot needs it to count as caught up.
fn write_last_batch(grid: &SimGrid) -> Address {
    let data = grid.data(100);
    let block = leaf(&data, Compressed::raw(data.clone()));
    write(grid, &grid.peers()[6], &block).unwrap();
    block.address
}

fn restart_without_journals(grid: &SimGrid, nodes: &[String]) {
    grid.lose_all_unsynced(nodes);
    grid.inject_disk_fault(nodes, DiskFault::FilesUnreadable("journal/"));
    grid.revive(nodes);
}

fn failed_disks(grid: &SimGrid) -> u32 {
    grid.status().nodes.iter().filter(|node| node.up).map(|node| node.failed_disks).sum()
}

#[test]
fn r11_journals_are_not_lost_once_a_forgotten_disk_has_a_successor() {
    let (grid, peers) = grid_of(16);
    let block = write_last_batch(&grid);
    restart_without_journals(&grid, &peers[1..4]);
    grid.destroy(&peers[..1]);
    grid.wait(A_WHILE);
    assert_eq!(failed_disks(&grid), 3);
    grid.forget_accepting_loss(&peers[..1]);
    grid.wait(4 * A_WHILE);
    assert_eq!(failed_disks(&grid), 0);
    grid.calm();
    grid.wait(4 * A_WHILE);
    assert_eq!(read(&grid, &peers[6], block).map(drop), Ok(()));
    grid.assert_reached(KEPT);
}

#[test]
fn r11_a_disk_that_gets_a_new_id_does_not_lose_its_journal_with_the_old_one() {
    let (grid, peers) = grid_of(12);
    let ledger = grid.data(100);
    grid.back_up("monday", &ledger);
    grid.lose_all_unsynced(&peers[1..5]);
    grid.destroy(&peers[1..2]);
    grid.spoil(&peers[2..5], "identity", 0);
    restart_without_journals(&grid, &peers[2..5]);
    grid.wait(A_WHILE);
    grid.forget_accepting_loss(&peers[1..2]);
    grid.add_node();
    grid.wait(A_WHILE);
    grid.forget_accepting_loss(&peers[2..5]);
    grid.wait(A_WHILE);
    grid.calm();
    grid.wait(4 * A_WHILE);
    assert_eq!(grid.restore("monday"), Ok(ledger));
    grid.assert_reached(KEPT);
}

#[test]
fn r11_disks_that_lose_power_one_after_another_do_not_each_lose_the_last_batch_of_a_term() {
    let (grid, peers) = grid_of(16);
    let (block, term) = (write_last_batch(&grid), grid.supernode().term);
    grid.hold(Leg::Request, move |_, fill: Fill| fill.container.term == term);
    for nodes in [&peers[..3], &peers[3..4]] {
        restart_without_journals(&grid, nodes);
        // Backups go on, so that no journal is idle and is flushed.
        for _ in 0..100 {
            grid.back_up("tuesday", &grid.data(100));
            grid.wait(Duration::from_millis(200));
        }
        assert_eq!(failed_disks(&grid), 0);
    }
    assert_eq!(grid.holders_of(block).len(), 8);
    grid.let_go();
    grid.calm();
    grid.wait(4 * A_WHILE);
    assert_eq!(read(&grid, &peers[6], block).map(drop), Ok(()));
    assert_eq!(grid.settle().margin.nodes, 3);
}

#[test]
fn r11_a_journal_that_was_kept_makes_up_for_a_disk_that_dies_before_the_repair() {
    for restarts in [false, true] {
        let (grid, peers) = grid_of(12);
        let ledger = grid.data(100);
        grid.back_up("monday", &ledger);
        grid.hold(Leg::Request, |_, _: Fill| true);
        restart_without_journals(&grid, &peers[1..4]);
        grid.wait(2 * A_WHILE);
        assert_eq!(failed_disks(&grid), 0);
        grid.destroy(&peers[4..5]);
        if restarts {
            grid.strike(&peers[1..4], ProcessFault::PowerOff);
            grid.revive(&peers[1..4]);
        }
        grid.wait(2 * A_WHILE);
        assert!(!grid.has_reached(FREED));
        grid.let_go();
        grid.calm();
        grid.wait(2 * A_WHILE);
        assert_eq!(grid.restore("monday"), Ok(ledger));
        grid.assert_reached("fragments that come back from a segment that was kept");
    }
}

#[test]
fn r11_the_fragments_before_a_sector_that_stays_bad_come_back_without_a_restart() {
    let (grid, peers) = grid_of(12);
    let ledger = grid.data(100);
    grid.back_up("monday", &ledger);
    let written = peers[1..4].iter().map(|peer| grid.bytes_of(peer, "journal")).max().unwrap();
    grid.back_up("tuesday", &grid.data(2_000));
    grid.hold(Leg::Request, |_, _: Fill| true);
    restart_without_journals(&grid, &peers[1..4]);
    grid.wait(2 * A_WHILE);
    grid.destroy(&peers[4..5]);
    grid.spoil(&peers[1..4], "journal/unread", written + 512);
    grid.calm();
    grid.wait(2 * A_WHILE);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r11_a_journal_that_is_never_read_again_is_freed_once_the_grid_is_healthy() {
    let (grid, peers) = grid_of(12);
    grid.back_up("monday", &grid.data(100));
    restart_without_journals(&grid, &peers[1..2]);
    grid.wait(2 * A_WHILE);
    grid.assert_reached(FREED);
    assert_eq!(grid.bytes_of(&peers[1], "journal"), 0);
}

#[test]
fn r11_a_direct_write_that_cannot_be_read_is_not_cut_off_though_nine_others_have_theirs() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let peers = grid.peers();
    grid.expect_losses(true);
    grid.inject_disk_fault(&peers, DiskFault::Quick);
    grid.back_up("monday", &grid.data(5_000));
    let block = write_last_batch(&grid);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.strike(&peers[1..4], ProcessFault::Kill);
    grid.inject_disk_fault(&peers[1..4], DiskFault::ContainersUnreadableFrom(0));
    grid.revive(&peers[1..4]);
    grid.wait(A_WHILE);
    grid.assert_reached("a mount that keeps what it could not read");
    assert_eq!(failed_disks(&grid), 0);
    grid.destroy(&peers[4..5]);
    grid.calm();
    assert_eq!(read(&grid, &peers[6], block).map(drop), Ok(()));
}

#[test]
fn r11_fragments_that_were_kept_come_back_after_a_split() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    (shape.settings.container_bytes, shape.settings.split_at_bytes) = (1 << 20, 150_000);
    shape.limits.segment_bytes = 16 << 20;
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    let (peers, ledger) = (grid.peers(), grid.data(5_000));
    grid.back_up("sunday", &grid.data(20_000));
    grid.wait(A_WHILE);
    grid.back_up("monday", &ledger);
    grid.hold(Leg::Request, |_, _: Fill| true);
    // Backups go on, so that no journal is idle and is flushed.
    while grid.map().supernodes.len() == 1 {
        grid.back_up("tuesday", &grid.data(10_000));
        grid.wait(Duration::from_millis(200));
    }
    restart_without_journals(&grid, &peers[1..4]);
    grid.wait(A_WHILE);
    grid.assert_reached(KEPT);
    grid.destroy(&peers[4..5]);
    grid.let_go();
    grid.wait(2 * A_WHILE);
    assert!(grid.status().lost_blocks > 0);
    grid.calm();
    grid.wait(2 * A_WHILE);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r11_the_fragments_behind_a_sector_that_stays_bad_come_back() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    // So that no fragment bypasses the journal, and only an idle disk flushes it.
    (shape.settings.container_bytes, shape.limits.segment_bytes) = (1 << 20, 16 << 20);
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    grid.wait(2 * A_WHILE);
    let (peers, ledger) = (grid.peers(), grid.data(100));
    let three = &peers[1..4];
    grid.back_up("monday", &grid.data(2_000));
    let written = three.iter().map(|peer| grid.bytes_of(peer, "journal")).min().unwrap();
    grid.back_up("tuesday", &ledger);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.lose_all_unsynced(three);
    grid.inject_disk_fault(three, DiskFault::FilesUnreadable("journal/"));
    grid.revive(three);
    grid.wait(2 * A_WHILE);
    grid.assert_reached("a segment of the journal that is kept");
    grid.destroy(&peers[4..5]);
    grid.spoil(three, "journal/unread", written / 2);
    grid.calm();
    grid.wait(2 * A_WHILE);

    let restored = grid.restore("tuesday");
    assert!(restored == Ok(ledger.clone()), "the backup behind the bad sector is lost: {:?}", restored.err());
    grid.assert_reached("fragments that are found behind damage in a segment");
    // Repair takes them in, so that they outlast the segment.
    grid.let_go();
    grid.add_node();
    grid.forget_accepting_loss(&peers[4..5]);
    grid.wait(8 * A_WHILE);
    grid.destroy(three);
    assert_eq!(grid.restore("tuesday"), Ok(ledger));
}

#[test]
fn r11_a_journal_with_damage_that_gives_no_read_error_is_kept_too() {
    let (grid, peers) = grid_of(12);
    let blocks = Vec::from_iter((0..4).map(|_| write_last_batch(&grid)));
    grid.lose_all_unsynced(&peers[1..5]);
    grid.flip(&peers[1..5], "journal/", 20);
    grid.revive(&peers[1..5]);
    grid.wait(4 * A_WHILE);
    assert_eq!(Vec::from_iter(blocks[1..].iter().map(|block| grid.holders_of(*block).len())), [12; 3]);
    grid.assert_reached(KEPT);
}

#[test]
fn r11_a_journal_whose_very_end_has_rotted_gives_its_last_fragments_back() {
    let (grid, peers) = grid_of(12);
    let block = write_last_batch(&grid);
    grid.lose_all_unsynced(&peers[1..5]);
    peers[1..5].iter().for_each(|node| grid.rot_end(node, "journal/"));
    grid.revive(&peers[1..5]);
    grid.wait(4 * A_WHILE);
    assert_eq!(grid.holders_of(block).len(), 12);
    grid.assert_reached(FREED);
}
