//! Sectors that fail every read until they are written again cost what lay in them, and nothing else.

use std::time::Duration;

use gridvault_api::{AdminCommand, Error, NewBlock};
use gridvault_block::Compressed;
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::Fill;

use crate::{leaf, read, write};

const A_WHILE: Duration = Duration::from_secs(30);
/// A block of nine times this has fragments that are a little longer.
const FRAGMENT_BYTES: u64 = 2048;

/// Twelve nodes, so that no other can take the place of one, with `count` blocks side by side in one container.
fn grid_with_blocks(count: usize) -> (SimGrid, Vec<String>, Vec<NewBlock>) {
    grid_of_shape_with_blocks(Shape { nodes: 12, ..Shape::default() }, count)
}

fn grid_of_shape_with_blocks(mut shape: Shape, count: usize) -> (SimGrid, Vec<String>, Vec<NewBlock>) {
    shape.settings.container_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    let (peers, data) = (grid.peers(), (0..count).map(|_| grid.data(9 * FRAGMENT_BYTES as usize)));
    let blocks: Vec<_> = data.map(|data| leaf(&data, Compressed::raw(data.clone()))).collect();
    blocks.iter().for_each(|block| write(&grid, &peers[0], block).unwrap());
    // Until the journals are empty, and cannot write the fragments again.
    grid.wait(Duration::from_secs(3));
    (grid, peers, blocks)
}

fn spoil_block(grid: &SimGrid, nodes: &[String], block: usize) {
    grid.spoil(nodes, "container", block as u64 * FRAGMENT_BYTES + FRAGMENT_BYTES / 2);
}

fn fragments(grid: &SimGrid, blocks: &[NewBlock]) -> Vec<usize> {
    blocks.iter().map(|block| grid.holders_of(block.address).len()).collect()
}

#[test]
fn r11_a_bad_sector_beside_a_lost_block_is_mended_and_the_lost_block_keeps_its_fragments() {
    let (grid, peers, blocks) = grid_with_blocks(2);
    spoil_block(&grid, &peers[1..5], 0);
    // One of these has no readable fragment of the lost block, and the other has one of the last eight.
    spoil_block(&grid, &peers[4..6], 1);
    assert_eq!(fragments(&grid, &blocks), [8, 10]);
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_WHILE);
    assert_eq!(fragments(&grid, &blocks), [8, 12]);
    assert_eq!(grid.status().lost_blocks, 1);
    grid.assert_reached("a bad sector");
}

#[test]
fn the_bad_sectors_of_a_lost_block_are_not_proven_anew_at_each_look() {
    let (grid, peers, _) = grid_with_blocks(1);
    spoil_block(&grid, &peers[1..5], 0);
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_WHILE);
    let [met, proven] = ["a bad sector", "a sector that is put to the proof"].map(|mark| grid.times_reached(mark));
    assert!(met > 4 && proven == 4, "four sectors were met {met} times, and proven {proven} times");
}

#[test]
fn p1_bad_sectors_under_different_blocks_of_one_container_lose_none() {
    let (grid, peers, blocks) = grid_with_blocks(4);
    // The read must not have to wait for a repair.
    grid.hold(Leg::Request, |_, _: Fill| true);
    (0..4).for_each(|block| spoil_block(&grid, &peers[3 * block..][..3], block));
    let addresses = blocks.iter().map(|block| block.address).collect();
    let read = grid.call(&peers[0], async |gateway| gateway.read(addresses, &|_| Ok(())).await);
    assert_eq!(read.map(|blocks| blocks.len()), Ok(4));
    grid.let_go();
    grid.carry_out(AdminCommand::Scrub);
    assert_eq!(fragments(&grid, &blocks), [12; 4]);
}

/// Each disk fails the read of its four fragments together, and then gives each by itself.
#[test]
fn p1_a_read_error_that_passes_harms_no_fragment() {
    let (grid, peers, blocks) = grid_with_blocks(4);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.inject_disk_fault(&peers, DiskFault::Unreadable(0.3));
    for _ in 0..20 {
        let addresses = blocks.iter().map(|block| block.address).collect();
        let read =
            grid.call(&peers[0], async |gateway| gateway.read(addresses, &|_| Ok(())).await).map(|blocks| blocks.len());
        assert!(read == Ok(4) || read.as_ref().is_err_and(Error::is_retryable), "{read:?}");
    }
}

#[test]
fn a_node_starts_and_heals_with_a_bad_sector_in_any_kind_of_file() {
    // Random runs always spare one of the last two.
    for files in ["identity", "journal", "map", "promise", "/log", "/run", "container", "identity map"] {
        let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
        let (peers, ledger) = (grid.peers(), grid.data(100_000));
        grid.back_up("monday", &ledger);
        grid.wait(Duration::from_secs(3));
        grid.back_up("tuesday", &grid.data(100));
        grid.strike(&peers[1..2], ProcessFault::PowerOff);
        files.split(' ').for_each(|file| grid.spoil(&peers[1..2], file, 0));
        grid.calm();
        grid.wait(A_WHILE);
        assert!(grid.status().writable, "with a bad sector in {files}");
        grid.settle();
        grid.strike(&peers[2..5], ProcessFault::PowerOff);
        assert_eq!(grid.restore("monday"), Ok(ledger), "with a bad sector in {files}");
    }
}

#[test]
fn r11_reads_that_fail_now_and_then_are_not_taken_for_bad_sectors() {
    for chance in [0.5, 0.7, 0.9] {
        let (grid, peers, blocks) = grid_with_blocks(4);
        grid.inject_disk_fault(&peers[1..9], DiskFault::Unreadable(chance));
        for block in blocks.iter().cycle().take(12) {
            drop(read(&grid, &peers[0], block.address));
            grid.wait(Duration::from_secs(1));
        }
        grid.calm();
        assert_eq!(fragments(&grid, &blocks), [12; 4], "with {chance} of the reads failing");
        assert!(!grid.has_reached("a bad sector"), "with {chance} of the reads failing");
    }
}

#[test]
fn r11_a_read_error_that_may_pass_is_not_called_a_loss() {
    for fault in [DiskFault::OutOfMemory("container"), DiskFault::OnlyCached, DiskFault::Unreadable(1.0)] {
        let (grid, peers, blocks) = grid_with_blocks(2);
        grid.inject_disk_fault(&peers[1..5], fault);
        for _ in 0..5 {
            let read = read(&grid, &peers[0], blocks[0].address);
            assert!(matches!(read, Err(Error::Unavailable(_))), "{:?} with {fault:?}", read.map(drop));
            grid.wait(Duration::from_secs(2));
            assert_eq!(grid.status().lost_blocks, 0, "with {fault:?}");
        }
        grid.calm();
        grid.wait(A_WHILE);
        assert!(read(&grid, &peers[0], blocks[0].address).is_ok(), "after {fault:?}");
    }
}

#[test]
fn a_block_with_bad_sectors_under_four_fragments_is_called_lost() {
    let (grid, peers, blocks) = grid_with_blocks(2);
    spoil_block(&grid, &peers[1..5], 0);
    assert!(matches!(read(&grid, &peers[0], blocks[0].address), Err(Error::Lost(_))));
}

#[test]
fn r11_a_disk_that_answers_only_from_the_cache_is_not_taken_for_one_with_bad_sectors() {
    let (grid, peers, blocks) = grid_with_blocks(4);
    grid.inject_disk_fault(&peers[1..9], DiskFault::OnlyCached);
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_WHILE);
    grid.calm();
    assert_eq!(fragments(&grid, &blocks), [12; 4]);
    assert!(!grid.has_reached("a bad sector"));
}

#[test]
fn r11_read_errors_that_pass_for_bad_sectors_destroy_nothing() {
    let (grid, peers, blocks) = grid_with_blocks(4);
    grid.inject_disk_fault(&peers[1..5], DiskFault::ContainersUnreadableFrom(0));
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_WHILE);
    grid.assert_reached("a bad sector");
    grid.calm();
    assert_eq!(fragments(&grid, &blocks), [12; 4]);
    assert!(read(&grid, &peers[0], blocks[0].address).is_ok());
}

#[test]
fn r20_disks_that_are_drained_while_they_seem_to_have_bad_sectors_keep_their_fragments() {
    let (grid, peers, blocks) = grid_with_blocks(4);
    grid.inject_disk_fault(&peers[1..5], DiskFault::ContainersUnreadableFrom(0));
    for node in &peers[1..5] {
        grid.add_node();
        grid.wait(A_WHILE);
        grid.execute(AdminCommand::Drain { node: node.clone() });
    }
    grid.wait(4 * A_WHILE);
    grid.assert_reached("a bad sector");
    assert!(grid.peers().iter().all(|peer| !peers[1..5].contains(peer)));
    grid.calm();
    grid.execute(AdminCommand::Scrub);
    grid.wait(4 * A_WHILE);
    assert!(blocks.iter().all(|block| read(&grid, &peers[0], block.address).is_ok()));
}

/// Each of the four disks has a fragment to mend, so it replaces its file while the last blocks cannot be decoded.
#[test]
fn r11_a_file_that_is_replaced_though_a_part_could_not_be_read_gives_that_part_back() {
    let (grid, peers, blocks) = grid_with_blocks(4);
    spoil_block(&grid, &peers[1..3], 0);
    spoil_block(&grid, &peers[3..5], 1);
    grid.inject_disk_fault(&peers[1..5], DiskFault::ContainersUnreadableFrom(3 * FRAGMENT_BYTES));
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_WHILE);
    grid.strike(&peers[1..2], ProcessFault::PowerOff);
    grid.calm();
    grid.wait(A_WHILE);
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_WHILE);
    assert_eq!(fragments(&grid, &blocks), [12; 4]);
    assert_eq!(grid.status().lost_blocks, 0);
    grid.assert_reached("a file that is kept for what could not be read");
    assert!(!grid.chain_files(&peers[1], grid.supernode().prefix).iter().any(|it| it.starts_with("unread-")));
}

/// Leaves four disks that still fail to read the last block, and have its fragments only in their earlier files.
fn grid_with_earlier_files() -> (SimGrid, Vec<String>, Vec<NewBlock>) {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.split_at_bytes = 150_000;
    let (grid, peers, blocks) = grid_of_shape_with_blocks(shape, 4);
    spoil_block(&grid, &peers[1..3], 0);
    spoil_block(&grid, &peers[3..5], 1);
    grid.inject_disk_fault(&peers[1..5], DiskFault::ContainersUnreadableFrom(3 * FRAGMENT_BYTES));
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_WHILE);
    assert_eq!(grid.times_reached("a file that is kept for what could not be read"), 4);
    (grid, peers, blocks)
}

#[test]
fn r11_what_only_earlier_files_have_is_read_and_counted_without_a_fill() {
    let (grid, peers, blocks) = grid_with_earlier_files();
    grid.calm();
    grid.hold(Leg::Request, |_, _: Fill| true);
    assert_eq!(fragments(&grid, &blocks), [12; 4]);
    assert!(blocks.iter().all(|block| read(&grid, &peers[0], block.address).is_ok()));
}

#[test]
fn r20_what_only_earlier_files_have_comes_back_after_their_slots_have_moved() {
    for is_split in [false, true] {
        let (grid, peers, blocks) = grid_with_earlier_files();
        if is_split {
            // Its blocks only have to fill the supernode. Some of them are lost in the same containers.
            grid.expect_losses(true);
            drop(grid.try_back_up("monday", &grid.data(100_000)));
            grid.expect_losses(false);
            grid.wait_for_map(|map| map.supernodes.len() > 1);
        }
        for node in &peers[1..5] {
            grid.add_node();
            grid.wait(A_WHILE);
            grid.execute(AdminCommand::Drain { node: node.clone() });
        }
        grid.wait(4 * A_WHILE);
        assert!(grid.status().lost_blocks > 0);
        grid.calm();
        grid.execute(AdminCommand::Scrub);
        grid.wait(4 * A_WHILE);
        assert!(blocks.iter().all(|block| read(&grid, &peers[0], block.address).is_ok()), "split: {is_split}");
        assert_eq!(grid.status().lost_blocks, 0, "split: {is_split}");
        assert_eq!(fragments(&grid, &blocks), [12; 4], "split: {is_split}");
    }
}

/// With four such disks, the others have the log, and too few fragments.
#[test]
fn r11_a_journal_that_only_seems_to_have_bad_sectors_at_a_mount_is_not_given_up() {
    for count in [4, 12] {
        let (grid, peers, _) = grid_with_blocks(1);
        let ledger = grid.data(100);
        grid.back_up("monday", &ledger);
        grid.lose_all_unsynced(&peers);
        grid.inject_disk_fault(&peers[..count], DiskFault::FilesUnreadable("journal/"));
        grid.revive(&peers);
        grid.wait(A_WHILE);
        grid.assert_reached("a bad sector");
        grid.calm();
        grid.wait(A_WHILE);
        assert_eq!(grid.restore("monday"), Ok(ledger), "after {count} journals could not be read");
        assert_eq!(grid.settle().margin.nodes, 3);
        grid.assert_reached("a mount that keeps what it could not read");
    }
}

#[test]
fn a_slow_mount_does_not_keep_a_disk_failed_that_may_give_its_bad_sectors_up() {
    let (grid, peers, _) = grid_with_blocks(1);
    // Without a coordinator it may not.
    grid.strike(&[grid.coordinators(), peers[1..2].to_vec()].concat(), ProcessFault::Kill);
    grid.spoil(&peers[1..2], "/promise", 0);
    grid.revive(&peers[1..2]);
    grid.wait(Duration::from_secs(1));
    grid.assert_reached("a mount that keeps what it could not read");
    grid.inject_disk_fault(&peers[1..2], DiskFault::Stalled);
    grid.wait(A_WHILE);
    grid.calm();
    grid.wait(A_WHILE / 2);
    assert_eq!(grid.status().nodes.iter().map(|node| node.failed_disks).sum::<u32>(), 0);
}

#[test]
fn a_slow_mount_does_not_keep_a_disk_absent_that_may_take_a_new_identity() {
    let (grid, peers, _) = grid_with_blocks(1);
    // With three others down it may not.
    grid.strike(&peers[1..5], ProcessFault::Kill);
    grid.spoil(&peers[1..2], "identity", 0);
    grid.revive(&peers[1..2]);
    grid.wait(Duration::from_secs(1));
    grid.assert_reached("a mount that keeps what it could not read");
    grid.inject_disk_fault(&peers[1..2], DiskFault::Stalled);
    grid.wait(A_WHILE);
    let is_up = || grid.status().nodes.iter().any(|node| node.name == peers[1] && node.up && node.failed_disks == 0);
    grid.calm();
    assert!(!is_up());
    grid.revive(&peers[2..5]);
    grid.wait(A_WHILE / 2);
    assert!(is_up());
}

#[test]
fn r11_a_stand_in_is_no_reason_to_give_a_journal_up() {
    for first_returns in [true, false] {
        let mut shape = Shape { nodes: 16, ..Shape::default() };
        (shape.settings.rebuild_after, shape.limits.segment_bytes) = (100 * A_WHILE, 16 << 20);
        let grid = SimGrid::new(7, shape);
        grid.back_up("sunday", &grid.data(100));
        grid.wait(A_WHILE);
        let (peers, ledger, term) = (grid.peers(), grid.data(100), grid.supernode().term);
        grid.back_up("monday", &ledger);
        grid.lose_all_unsynced(&peers[1..2]);
        // Backups go on, so that no journal is idle and is flushed.
        while grid.supernode().term == term {
            grid.back_up("tuesday", &grid.data(100));
        }
        grid.lose_all_unsynced(&peers[2..5]);
        grid.inject_disk_fault(&peers[1..5], DiskFault::FilesUnreadable("journal/"));
        grid.revive(&peers[2 - usize::from(first_returns)..5]);
        grid.wait(A_WHILE);
        let keeping = grid.status().nodes.iter().filter(|node| node.up && node.failed_disks > 0).count();
        assert_eq!(keeping, 3 + usize::from(first_returns));
        grid.calm();
        grid.wait(A_WHILE);
        assert_eq!(grid.restore("monday"), Ok(ledger));
        grid.assert_reached("a mount that keeps what it could not read");
    }
}

#[test]
fn r11_a_forgotten_disk_is_no_reason_to_give_a_journal_up() {
    let (grid, peers, _) = grid_with_blocks(1);
    let ledger = grid.data(100);
    grid.back_up("monday", &ledger);
    grid.lose_all_unsynced(&peers[1..5]);
    grid.destroy(&peers[1..2]);
    grid.expect_losses(true);
    grid.inject_disk_fault(&peers[2..5], DiskFault::FilesUnreadable("journal/"));
    grid.revive(&peers[2..5]);
    grid.wait(A_WHILE);
    grid.forget_accepting_loss(&peers[1..2]);
    grid.wait(A_WHILE);
    grid.calm();
    grid.wait(A_WHILE);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r11_a_saved_map_alone_is_no_reason_to_give_a_journal_up() {
    let (grid, peers, _) = grid_with_blocks(1);
    grid.back_up("monday", &grid.data(100));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.lose_all_unsynced(&peers[1..2]);
    grid.inject_disk_fault(&peers[1..2], DiskFault::FilesUnreadable("journal/"));
    grid.revive(&peers[1..2]);
    let failed_disks = || grid.status().nodes.iter().map(|node| node.failed_disks).sum::<u32>();
    grid.wait(A_WHILE);
    assert_eq!(failed_disks(), 1);
    grid.revive(&grid.coordinators());
    grid.wait(3 * A_WHILE);
    assert_eq!(failed_disks(), 0);
}

#[test]
fn r11_disks_keep_their_names_though_they_can_read_no_map_either() {
    let (grid, peers, blocks) = grid_with_blocks(1);
    grid.strike(&peers, ProcessFault::PowerOff);
    grid.spoil(&peers, "map", 0);
    grid.inject_disk_fault(&peers, DiskFault::FilesUnreadable("identity"));
    grid.revive(&peers);
    grid.wait(A_WHILE);
    grid.calm();
    grid.wait(A_WHILE);
    assert!(read(&grid, &peers[0], blocks[0].address).is_ok());
}

#[test]
fn a_new_disk_whose_other_files_are_all_in_its_overflow_outlasts_a_bad_sector_in_its_identity() {
    let (grid, _, _) = grid_with_blocks(1);
    let (coordinators, old) = (grid.coordinators(), grid.nodes());
    // Until it has joined, a disk has no file but its identity.
    grid.strike(&coordinators, ProcessFault::Kill);
    grid.add_node();
    let new = Vec::from_iter(grid.nodes().into_iter().filter(|node| !old.contains(node)));
    grid.wait(A_WHILE);
    grid.inject_disk_fault(&new, DiskFault::KeptFull);
    grid.wait(A_WHILE);
    grid.revive(&coordinators);
    grid.wait(A_WHILE);
    assert!(grid.bytes_of(&new[0], "map") == 0 && grid.durable_copy(&new[0]).saved_map().is_some());
    grid.strike(&new, ProcessFault::PowerOff);
    grid.spoil(&new, "identity", 0);
    grid.calm();
    grid.wait(A_WHILE);
    assert!(grid.settle().nodes.iter().all(|node| node.up && node.failed_folders.is_empty()));
}

#[test]
fn r11_a_direct_write_that_only_seems_to_lie_in_bad_sectors_at_a_mount_is_not_cut_off() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (nodes, data) = (grid.nodes(), grid.data(5_000));
    grid.inject_disk_fault(&nodes, DiskFault::Quick);
    grid.back_up("monday", &grid.data(5_000));
    let block = leaf(&data, Compressed::raw(data.clone()));
    write(&grid, &nodes[0], &block).unwrap();
    grid.strike(&nodes, ProcessFault::Kill);
    grid.inject_disk_fault(&nodes[..4], DiskFault::ContainersUnreadableFrom(0));
    grid.revive(&nodes);
    grid.wait(A_WHILE);
    grid.calm();
    grid.wait(A_WHILE);
    assert_eq!(fragments(&grid, &[block]), [12]);
}

#[test]
fn r11_disks_keep_their_names_though_small_files_seem_to_have_bad_sectors_at_a_mount() {
    for file in ["identity", "promise", "map"] {
        let (grid, peers, blocks) = grid_with_blocks(1);
        grid.strike(&peers, ProcessFault::PowerOff);
        grid.inject_disk_fault(&peers, DiskFault::FilesUnreadable(file));
        grid.revive(&peers);
        grid.wait(A_WHILE);
        grid.calm();
        grid.wait(A_WHILE);
        assert!(read(&grid, &peers[0], blocks[0].address).is_ok(), "after reads of {file} have failed");
        assert_eq!(grid.settle().margin.nodes, 3, "after reads of {file} have failed");
    }
}

#[test]
fn r8_a_disk_keeps_its_name_though_reads_fail_now_and_then_while_it_is_mounted() {
    let (grid, peers, _) = grid_with_blocks(1);
    let (node, name) = (&peers[1..2], grid.durable_copy(&peers[1]).id());
    grid.inject_disk_fault(node, DiskFault::Unreadable(0.5));
    for _ in 0..20 {
        grid.strike(node, ProcessFault::Kill);
        grid.revive(node);
        grid.wait(Duration::from_millis(100));
    }
    assert_eq!(grid.durable_copy(&peers[1]).id(), name);
}

#[test]
fn p1_a_read_that_fails_while_all_disks_are_being_mounted_costs_no_backup() {
    for file in ["/log", "promise", "map"] {
        let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
        let (nodes, ledger) = (grid.nodes(), grid.data(100));
        grid.back_up("monday", &ledger);
        grid.strike(&nodes, ProcessFault::PowerOff);
        grid.inject_disk_fault(&nodes, DiskFault::OutOfMemory(file));
        grid.revive(&nodes);
        grid.wait(Duration::from_millis(50));
        // This also starts those again that have exited, as a supervisor would.
        grid.calm();
        grid.wait(A_WHILE);
        assert_eq!(grid.restore("monday"), Ok(ledger), "after reads of {file} have failed");
        assert!(grid.status().writable, "after reads of {file} have failed");
    }
}

#[test]
fn r8_a_sector_that_goes_bad_under_a_promise_at_any_moment_of_a_mount_does_not_stop_writes() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let node = &grid.peers()[1..2];
    for delay in (0..60).step_by(4) {
        grid.strike(node, ProcessFault::PowerOff);
        grid.inject_disk_fault(node, DiskFault::Sluggish(20));
        grid.revive(node);
        grid.wait(Duration::from_millis(delay));
        grid.spoil(node, "promise", 0);
        grid.wait(Duration::from_secs(1));
        grid.calm();
        grid.back_up("monday", &grid.data(100));
        // Until the journal is empty, and cannot write the promise again.
        grid.wait(Duration::from_secs(3));
    }
}
