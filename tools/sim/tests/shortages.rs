//! P1, R13: scenarios in which nodes run short of space or descriptors. A passing error is no verdict on a disk.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::AdminCommand;
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{leader::Suspect, peer::MarkFailedReads};

const A_MOMENT: Duration = Duration::from_secs(3);

#[track_caller]
fn assert_no_disk_has_failed(grid: &SimGrid) {
    assert_eq!(grid.status().nodes.iter().map(|node| node.failed_disks).sum::<u32>(), 0);
}

fn disks_come_back_by_themselves_after(fault: DiskFault) {
    let grid = SimGrid::new(7, Shape::default());
    let ledger = grid.data(20_000);
    grid.back_up("monday", &ledger);
    grid.inject_disk_fault(&grid.peers()[..6], fault);
    let during = grid.begin_back_up("during", &grid.data(5_000), Duration::ZERO);
    grid.wait(2 * A_MOMENT);
    grid.calm();
    grid.finish(during).unwrap();
    grid.settle();
    assert_no_disk_has_failed(&grid);
    grid.blackout();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn disks_come_back_by_themselves_after_a_lack_of_descriptors() {
    disks_come_back_by_themselves_after(DiskFault::NoDescriptors);
}

#[test]
fn disks_come_back_by_themselves_after_syncs_that_found_no_space() {
    disks_come_back_by_themselves_after(DiskFault::Overcommitted);
}

/// A grid of several supernodes, with backups in all of them.
fn grid_with_backups(nodes: usize) -> (SimGrid, Vec<(String, Bytes)>) {
    let mut shape = Shape { nodes, ..Shape::default() };
    shape.settings.slots_per_node = 3;
    let grid = SimGrid::new(7, shape);
    let backups = Vec::from_iter((0..12).map(|number| (format!("night {number}"), grid.data(3_000))));
    backups.iter().for_each(|(name, content)| drop(grid.back_up(name, content)));
    (grid, backups)
}

#[track_caller]
fn assert_all_restore(grid: &SimGrid, backups: &[(String, Bytes)]) {
    for (name, content) in backups {
        assert_eq!(grid.restore(name).map(|restored| restored == content), Ok(true), "{name}");
    }
}

#[track_caller]
fn assert_recovers(grid: &SimGrid, backups: &[(String, Bytes)]) {
    grid.calm();
    grid.back_up("afterwards", &grid.data(3_000));
    grid.settle();
    grid.blackout();
    assert_all_restore(grid, backups);
}

#[test]
fn r13_restores_go_on_while_file_systems_are_kept_full_and_three_nodes_die() {
    let (grid, backups) = grid_with_backups(14);
    grid.inject_disk_fault(&grid.nodes(), DiskFault::KeptFull);
    for node in &grid.peers()[..3] {
        grid.strike(std::slice::from_ref(node), ProcessFault::Kill);
        grid.wait(A_MOMENT);
        assert_all_restore(&grid, &backups);
    }
    assert_no_disk_has_failed(&grid);
    assert_recovers(&grid, &backups);
    grid.assert_reached("a commit to the overflow");
    grid.assert_reached("an overflow that ends");
}

#[test]
fn r13_restores_go_on_after_power_cuts_on_file_systems_that_are_kept_full() {
    let (grid, backups) = grid_with_backups(14);
    for _ in 0..3 {
        grid.lose_all_unsynced(&grid.nodes());
        grid.inject_disk_fault(&grid.nodes(), DiskFault::KeptFull);
        grid.revive(&grid.nodes());
        assert_all_restore(&grid, &backups);
        assert_no_disk_has_failed(&grid);
    }
    grid.assert_reached("a mount without a replay");
    assert_recovers(&grid, &backups);
}

#[test]
fn r13_restores_go_on_after_a_restart_on_disks_that_are_over_their_quotas() {
    let (grid, backups) = grid_with_backups(12);
    // Until the journals are empty, so that no replay meets the quota.
    grid.wait(A_MOMENT);
    grid.strike(&grid.nodes(), ProcessFault::Kill);
    grid.inject_disk_fault(&grid.nodes(), DiskFault::OverQuota);
    grid.revive(&grid.nodes());
    assert_all_restore(&grid, &backups);
    grid.delete(&backups[0].0);
    assert_no_disk_has_failed(&grid);
    assert_recovers(&grid, &backups[1..]);
}

#[test]
fn r13_a_deletion_on_file_systems_that_are_kept_full_outlasts_a_power_cut() {
    let (grid, backups) = grid_with_backups(12);
    grid.inject_disk_fault(&grid.nodes(), DiskFault::KeptFull);
    grid.delete(&backups[0].0);
    grid.lose_all_unsynced(&grid.nodes());
    grid.revive(&grid.nodes());
    assert_all_restore(&grid, &backups[1..]);
    assert!(grid.restore(&backups[0].0).is_err());
    assert_recovers(&grid, &backups[1..]);
    assert!(grid.restore(&backups[0].0).is_err());
}

#[test]
fn r13_peers_that_restart_one_by_one_get_their_slots_back_from_stand_ins_that_have_no_room_for_the_log() {
    // The log is longer than a stand-in's overflow.
    let mut shape = Shape { nodes: 20, disk_bytes: 8 << 20, ..Shape::default() };
    shape.settings.checkpoint_after_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    let backups = [("ledger".to_owned(), grid.data(200_000))];
    grid.back_up(&backups[0].0, &backups[0].1);
    grid.inject_disk_fault(&grid.nodes(), DiskFault::KeptFull);
    for node in grid.peers()[..6].chunks(1) {
        grid.strike(node, ProcessFault::Kill);
        grid.wait_for_map(|_| !grid.peers().contains(&node[0]));
        grid.revive(node);
        grid.wait(A_MOMENT);
    }
    grid.assert_reached("a commit that the overflow has no room for");
    assert_all_restore(&grid, &backups);
    assert_recovers(&grid, &backups);
}

#[test]
fn r13_backups_are_deleted_and_compacted_after_another_program_has_taken_all_the_space() {
    let grid = SimGrid::new(7, Shape { nodes: 12, disk_bytes: 1 << 20, ..Shape::default() });
    grid.back_up("ledger", &grid.data(400_000));
    // At once, so that they share containers.
    let contents = [("kept", grid.data(5_000)), ("old", grid.data(15_000))];
    let backups = contents.each_ref().map(|(name, data)| grid.begin_back_up(name, data, Duration::ZERO));
    backups.into_iter().for_each(|backup| drop(grid.finish(backup).unwrap()));
    grid.collect();
    grid.wait(A_MOMENT);
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Crowded(0));
    let blocks = grid.status().blocks;
    grid.delete("old");
    let status = grid.carry_out(AdminCommand::Collect { audit: true });
    assert!(status.blocks < blocks && status.collection.garbage_bytes == 0, "{status:?}");
    grid.assert_reached("ballast that is given up");
    assert_no_disk_has_failed(&grid);
    assert_eq!(grid.restore("kept"), Ok(contents[0].1.clone()));
}

#[test]
fn r13_a_disk_that_starts_with_no_space_and_a_corrupt_promise_is_of_use_again_once_it_has_space() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (node, backups) = (&grid.peers()[1..2], [("ledger".to_owned(), grid.data(3_000))]);
    grid.wait(A_MOMENT);
    grid.back_up(&backups[0].0, &backups[0].1);
    grid.lose_all_unsynced(node);
    grid.spoil(node, "promise", 0);
    grid.inject_disk_fault(node, DiskFault::KeptFull);
    grid.revive(node);
    grid.wait(A_MOMENT);
    grid.assert_reached("a mount without a replay");
    assert_all_restore(&grid, &backups);
    grid.calm();
    grid.wait_until_healthy();
    assert_recovers(&grid, &backups);
}

#[test]
fn r13_a_deletion_in_the_overflow_outlasts_a_bad_sector_in_either_copy() {
    for copy in ["overflow/0", "overflow/1"] {
        let (grid, backups) = grid_with_backups(12);
        grid.inject_disk_fault(&grid.nodes(), DiskFault::KeptFull);
        grid.delete(&backups[0].0);
        grid.lose_all_unsynced(&grid.nodes());
        grid.spoil(&grid.nodes(), copy, 0);
        grid.revive(&grid.nodes());
        assert_all_restore(&grid, &backups[1..]);
        assert!(grid.restore(&backups[0].0).is_err());
        assert_recovers(&grid, &backups[1..]);
        assert!(grid.restore(&backups[0].0).is_err());
    }
}

/// Peers that notice first may get stand-ins that are just as full, and cannot copy the log. The term must end all the same.
#[test]
fn r13_backups_are_restored_though_all_file_systems_fill_during_a_batch_and_a_peer_then_dies() {
    for seed in 0..12 {
        let mut shape = Shape { nodes: 20, disk_bytes: 8 << 20, ..Shape::default() };
        shape.settings.checkpoint_after_bytes = 1 << 20;
        let grid = SimGrid::new(seed, shape);
        let backups = [("ledger".to_owned(), grid.data(200_000))];
        grid.back_up(&backups[0].0, &backups[0].1);
        grid.inject_disk_fault(&grid.nodes(), DiskFault::KeptFull);
        grid.wait(A_MOMENT);
        let dead = &grid.peers()[..1];
        grid.strike(dead, ProcessFault::Kill);
        grid.wait(A_MOMENT);
        assert_all_restore(&grid, &backups);
        grid.wait_for_map(|_| !grid.peers().contains(&dead[0]));
        assert_recovers(&grid, &backups);
    }
}

#[test]
fn a_read_that_meets_a_shortage_is_not_taken_for_rot() {
    for (fault, nodes) in [
        (DiskFault::NoDescriptors, 1),
        (DiskFault::OutOfMemory("container"), 1),
        (DiskFault::OutOfMemory("container"), 4),
    ] {
        let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
        let ledger = grid.data(20_000);
        let leaf = grid.first_leaf(&grid.back_up("monday", &ledger));
        grid.settle();
        grid.wait(5 * A_MOMENT);
        let (peers, version) = (grid.peers(), grid.map().version);
        grid.hold(Leg::Request, |_, _: Suspect| true);
        grid.hold(Leg::Request, |_, _: MarkFailedReads| true);
        grid.inject_disk_fault(&peers[1..=nodes], fault);
        let read = grid.call(&peers[0], async |gateway| gateway.read(vec![leaf], &|_| Ok(())).await);
        assert!(read.as_ref().map_or_else(|error| nodes == 4 && error.is_retryable(), |_| nodes == 1), "{read:?}");
        grid.calm();
        assert_eq!(grid.restore("monday"), Ok(ledger));
        assert!(!grid.has_reached("a held request") && grid.map().version == version, "{fault:?} on {nodes}");
    }
}
