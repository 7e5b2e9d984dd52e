//! A kernel reads a page before it changes a part of it, so a write into a bad sector can fail.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::AdminCommand;
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    control::Fence,
    peer::{Append, Fill},
};

const A_WHILE: Duration = Duration::from_secs(30);
const REPLACED: &str = "a file that is replaced because it cannot be changed";

/// Twelve nodes, so that backups need every disk.
fn grid_with_a_backup() -> (SimGrid, Vec<String>, Bytes) {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (peers, ledger) = (grid.peers(), grid.data(100));
    grid.back_up("monday", &ledger);
    // Until the journals are empty.
    grid.wait(Duration::from_secs(3));
    grid.inject_disk_fault(&peers, DiskFault::ReadsBeforeWriting);
    (grid, peers, ledger)
}

#[track_caller]
fn assert_works(grid: &SimGrid, ledger: Bytes, case: &str) {
    grid.wait(A_WHILE);
    assert_eq!(grid.status().nodes.iter().map(|node| node.failed_disks).sum::<u32>(), 0, "{case}");
    grid.back_up("friday", &grid.data(100));
    assert_eq!(grid.restore("monday"), Ok(ledger), "{case}");
    assert_eq!(grid.settle().margin.nodes, 3, "{case}");
}

#[test]
fn a_bad_sector_in_a_file_that_is_written_afresh_fails_no_disk() {
    for file in ["/log", "/promise", "identity", "map"] {
        let (grid, peers, ledger) = grid_with_a_backup();
        let offsets = if file == "map" { 0..64 } else { 0..1 };
        offsets.for_each(|sector| grid.spoil(&peers[1..3], file, 512 * sector));
        grid.execute(AdminCommand::Scrub);
        grid.wait(A_WHILE);
        // A new term, for which the promises are written.
        grid.strike(&peers[..1], ProcessFault::Kill);
        grid.revive(&peers[..1]);
        assert_works(&grid, ledger, file);
        grid.assert_reached("a file that is replaced because it cannot be overwritten");
    }
}

/// So many disks have bad sectors where the next term must cut their logs.
fn grid_with_blocked_cuts(disks: usize) -> (SimGrid, Vec<String>, Bytes) {
    let (grid, peers, ledger) = grid_with_a_backup();
    let last = peers[11].clone();
    grid.hold(Leg::Request, move |to, _: Append| to == last);
    let backup = grid.begin_back_up("tuesday", &grid.data(100), Duration::ZERO);
    grid.wait(Duration::from_millis(500));
    (0..64).for_each(|sector| grid.spoil(&peers[1..=disks], "/log", 512 * sector));
    // The next term cuts off the batch that this peer lacks.
    grid.strike(&peers[11..], ProcessFault::Kill);
    grid.let_go();
    grid.revive(&peers[11..]);
    drop(grid.finish(backup));
    (grid, peers, ledger)
}

#[test]
fn r11_disks_that_cannot_cut_their_logs_return_when_the_errors_pass() {
    let (grid, peers, ledger) = grid_with_blocked_cuts(5);
    grid.unspoil(&peers);
    assert_works(&grid, ledger, "after the errors have passed");
    grid.assert_reached("a change that an unreadable page blocks");
}

#[test]
fn a_bad_sector_in_which_a_log_is_cut_is_mended() {
    let (grid, _, ledger) = grid_with_blocked_cuts(2);
    assert_works(&grid, ledger, "with errors that last");
    grid.assert_reached(REPLACED);
}

#[test]
fn r11_disks_that_cannot_append_to_their_logs_keep_them_and_return_when_the_errors_pass() {
    for restarts in [false, true] {
        let (grid, peers, ledger) = grid_with_a_backup();
        (0..64).for_each(|sector| grid.spoil(&peers, "/log", 512 * sector));
        drop(grid.try_back_up("tuesday", &grid.data(100)));
        grid.assert_reached("a change that an unreadable page blocks");
        if restarts {
            grid.strike(&peers, ProcessFault::Kill);
            grid.revive(&peers);
            grid.wait(A_WHILE);
        }
        grid.unspoil(&peers);
        assert_works(&grid, ledger, if restarts { "with a restart" } else { "with no restart" });
    }
}

#[test]
fn a_bad_sector_at_the_end_of_a_file_that_grows_is_mended() {
    for (file, restarts) in [("/log", false), ("/log", true), ("container", false), ("overflow/0", true)] {
        let (grid, peers, ledger) = grid_with_a_backup();
        (0..64).for_each(|sector| grid.spoil(&peers[1..4], file, 512 * sector));
        drop(grid.try_back_up("tuesday", &grid.data(100)));
        if restarts {
            grid.strike(&peers[1..4], ProcessFault::PowerOff);
            grid.revive(&peers[1..4]);
        }
        grid.wait(A_WHILE);
        assert_works(&grid, ledger, file);
        grid.assert_reached(REPLACED);
    }
}

#[test]
fn r11_no_file_is_replaced_while_four_disks_cannot_append_to_theirs() {
    let (grid, peers, ledger) = grid_with_a_backup();
    (0..64).for_each(|sector| grid.spoil(&peers[1..5], "/log", 512 * sector));
    drop(grid.try_back_up("tuesday", &grid.data(100)));
    grid.wait(A_WHILE);
    assert!(!grid.has_reached(REPLACED));
    grid.unspoil(&peers);
    assert_works(&grid, ledger, "after the errors have passed");
}

#[test]
fn r11_four_disks_that_can_never_append_again_serve_restores_and_are_rebuilt_on_added_nodes() {
    // With one given up, the other eight can end the term.
    [4, 1].into_iter().for_each(give_up_disks_that_can_never_append);
}

fn give_up_disks_that_can_never_append(count: usize) {
    let (grid, peers, ledger) = grid_with_a_backup();
    (0..64).for_each(|sector| grid.spoil(&peers[1..5], "/log", 512 * sector));
    drop(grid.try_back_up("tuesday", &grid.data(100)));
    grid.wait(10 * A_WHILE);
    let status = grid.status();
    assert_eq!((status.nodes.iter().flat_map(|node| &node.failed_folders).count(), status.writable), (4, false));
    assert_eq!(grid.restore_last_known("monday"), Ok(ledger.clone()));

    (0..4).for_each(|_| grid.add_node());
    grid.wait(A_WHILE);
    // Once the term has ended, the other disks mend themselves, and could no longer be given up.
    grid.hold(Leg::Request, |_, _: Fence| true);
    grid.forget_accepting_loss(&peers[1..=count]);
    grid.let_go();
    grid.wait(10 * A_WHILE);
    assert_works(&grid, ledger, "with four more nodes");
}

#[test]
fn r11_a_container_that_is_replaced_to_be_appended_to_gives_its_fragments_back() {
    let (grid, peers, ledger) = grid_with_a_backup();
    grid.expect_losses(true);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.spoil(&peers[1..4], "container", 0);
    drop(grid.try_back_up("tuesday", &grid.data(100)));
    grid.wait(A_WHILE);
    assert_eq!(grid.times_reached(REPLACED), 3);
    grid.destroy(&peers[4..5]);
    grid.unspoil(&peers[1..4]);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r11_backups_go_on_though_many_disks_cannot_append_to_a_container_and_no_fragment_is_given_up() {
    let (grid, peers, ledger) = grid_with_a_backup();
    grid.expect_losses(true);
    (0..64).for_each(|sector| grid.spoil(&peers[1..7], "container", 512 * sector));
    drop(grid.try_back_up("tuesday", &grid.data(100)));
    grid.wait(A_WHILE);
    assert!(grid.times_reached(REPLACED) > 3);
    grid.back_up("meanwhile", &grid.data(100));
    grid.unspoil(&peers);
    grid.execute(gridvault_api::AdminCommand::Scrub);
    grid.wait(A_WHILE);
    assert_works(&grid, ledger, "after the errors have passed");
}

#[test]
#[ignore = "known issue: four disks that cannot append to their logs stay failed"]
fn four_disks_that_cannot_append_to_their_logs_go_on_by_themselves() {
    let (grid, peers, ledger) = grid_with_a_backup();
    (0..64).for_each(|sector| grid.spoil(&peers[1..5], "/log", 512 * sector));
    drop(grid.try_back_up("tuesday", &grid.data(100)));
    grid.wait(10 * A_WHILE);
    assert_works(&grid, ledger, "with no operator");
}
