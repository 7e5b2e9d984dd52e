//! R10: once a read has failed, no writer relies on that container until repair has checked it.

use std::time::Duration;

use gridvault_api::{AdminCommand, Answer, Error, NewBlock, QueryIntent};
use gridvault_block::Compressed;
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{leader::Unreadable, peer::Fill};

use crate::{is_offered, leaf, parent_of, read, receipt, write};

const A_WHILE: Duration = Duration::from_secs(10);

/// A grid with a leaf at the start of a container, and that leaf's parent. Also the leaf's peers, the leader first.
fn stored_tree(nodes: usize) -> (SimGrid, Vec<String>, NewBlock, NewBlock) {
    let grid = SimGrid::new(7, Shape { nodes, ..Shape::default() });
    grid.expect_losses(true);
    let (peers, data) = (grid.peers(), grid.data(500));
    let child = leaf(&data, Compressed::raw(data.clone()));
    write(&grid, &peers[0], &child).unwrap();
    let parent = parent_of(receipt(&grid, &peers[0], child.address));
    write(&grid, &peers[0], &parent).unwrap();
    grid.settle();
    grid.wait(Duration::from_secs(5));
    assert!(is_offered(&grid, &peers[0], parent.address));
    (grid, peers, child, parent)
}

fn hold_repairs(grid: &SimGrid) {
    grid.hold(Leg::Request, |_, _: Fill| true);
}

fn offers(grid: &SimGrid, gateway: &str, blocks: [&NewBlock; 2]) -> [bool; 2] {
    blocks.map(|block| is_offered(grid, gateway, block.address))
}

/// Waits until a new term takes writes, so that it is not only its youth that keeps it from giving hits.
fn wait_for_writes(grid: &SimGrid, gateway: &str) {
    grid.wait(A_WHILE);
    let data = grid.data(100);
    write(grid, gateway, &leaf(&data, Compressed::raw(data.clone()))).unwrap();
}

#[test]
fn r10_a_block_that_a_read_has_failed_on_is_no_hit_and_is_healed_before_repair_has_looked() {
    let (grid, peers, child, parent) = stored_tree(12);
    hold_repairs(&grid);
    grid.spoil(&peers[1..5], "container", 0);
    assert!(read(&grid, &peers[6], child.address).is_err());
    grid.assert_reached("a quarantined container");
    assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [false; 2]);

    write(&grid, &peers[7], &child).unwrap();
    assert!(read(&grid, &peers[6], child.address).is_ok());
    grid.let_go();
    grid.wait(A_WHILE);
    assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [true; 2]);
}

/// Has a read fail at a gateway that cannot tell the leader.
fn fail_a_read_behind_the_leader(grid: &SimGrid, peers: &[String], block: &NewBlock) {
    hold_repairs(grid);
    grid.hold(Leg::Request, |_, _: Unreadable| true);
    grid.spoil(&peers[1..5], "container", 0);
    assert!(read(grid, &peers[6], block.address).is_err());
}

#[test]
fn r10_an_idle_leader_that_was_not_told_of_a_failed_read_gives_no_hit() {
    for asks_for_the_leaf in [true, false] {
        let (grid, peers, child, parent) = stored_tree(14);
        fail_a_read_behind_the_leader(&grid, &peers, &child);
        let address = if asks_for_the_leaf { child.address } else { parent.address };
        assert_eq!(
            grid.call(&peers[7], async move |gateway| gateway.query(vec![address], QueryIntent::Find).await),
            Ok(vec![Answer::Missing])
        );
    }
}

#[test]
fn r10_an_idle_leader_that_was_not_told_of_a_failed_read_stores_the_block_anew() {
    let (grid, peers, child, parent) = stored_tree(14);
    fail_a_read_behind_the_leader(&grid, &peers, &child);
    write(&grid, &peers[7], &child).unwrap();
    assert!(read(&grid, &peers[6], child.address).is_ok());
    grid.let_go();
    grid.wait(A_WHILE);
    assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [true; 2]);
}

#[test]
fn r10_no_version_is_vouched_for_that_a_read_has_failed_on_behind_the_leader() {
    let grid = SimGrid::new(7, Shape { nodes: 14, ..Shape::default() });
    grid.expect_losses(true);
    let (peers, ledger) = (grid.peers(), grid.data(3000));
    let monday = grid.back_up("monday", &ledger);
    grid.settle();
    grid.wait(Duration::from_secs(5));
    let is_vouched_for = || is_offered(&grid, &peers[7], monday.address);
    assert!(is_vouched_for());
    hold_repairs(&grid);
    grid.hold(Leg::Request, |_, _: Unreadable| true);
    grid.spoil(&peers[1..5], "container", 0);
    assert!(grid.restore("monday").is_err());
    assert!(!is_vouched_for(), "`expire` would take it for whole");
    grid.back_up("tuesday", &ledger);
    assert!(grid.restore("tuesday") == Ok(ledger), "the new backup is broken too");
}

#[test]
fn r10_the_next_leader_knows_of_a_failed_read() {
    for is_leader_told in [true, false] {
        let (grid, peers, child, parent) = stored_tree(14);
        hold_repairs(&grid);
        grid.hold(Leg::Request, move |_, _: Unreadable| !is_leader_told);
        grid.spoil(&peers[1..5], "container", 0);
        assert!(read(&grid, &peers[6], child.address).is_err());
        grid.strike(&peers[..1], ProcessFault::Kill);
        grid.revive(&peers[..1]);
        wait_for_writes(&grid, &peers[7]);
        assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [false; 2]);
    }
}

#[test]
fn r10_a_loss_that_could_not_be_recorded_is_not_forgotten_when_new_nodes_come() {
    for is_found_by_a_scrub in [false, true] {
        let (grid, peers, child, parent) = stored_tree(12);
        grid.strike(&peers[9..], ProcessFault::Kill);
        grid.spoil(&peers[3..4], "container", 0);
        grid.wait(A_WHILE);
        if is_found_by_a_scrub {
            grid.execute(AdminCommand::Scrub);
            grid.wait(3 * A_WHILE);
            hold_repairs(&grid);
        } else {
            hold_repairs(&grid);
            assert!(read(&grid, &peers[6], child.address).is_err());
        }
        (0..3).for_each(|_| grid.add_node());
        wait_for_writes(&grid, &peers[7]);
        assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [false; 2]);
    }
}

#[test]
fn r10_a_quarantine_ends_for_good_once_the_container_is_found_whole() {
    let (grid, peers, child, parent) = stored_tree(12);
    grid.isolate(&peers[9..]);
    grid.spoil(&peers[3..4], "container", 0);
    assert!(read(&grid, &peers[6], child.address).is_err());
    grid.assert_reached("a quarantined container");
    grid.calm();
    grid.settle();
    assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [true; 2]);

    hold_repairs(&grid);
    grid.strike(&peers[..1], ProcessFault::Kill);
    grid.revive(&peers[..1]);
    wait_for_writes(&grid, &peers[7]);
    assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [true; 2]);
}

#[test]
fn r10_a_note_that_has_yet_to_leave_the_map_does_not_bring_a_quarantine_back() {
    let (grid, peers, child, parent) = stored_tree(12);
    hold_repairs(&grid);
    grid.cut(&peers[6..7], &peers[9..]);
    grid.spoil(&peers[3..4], "container", 0);
    assert!(read(&grid, &peers[6], child.address).is_err());
    grid.wait_for_map(|map| !map.failed_reads.is_empty());
    grid.wait(Duration::from_secs(1));
    grid.calm();
    grid.freeze_registry();
    grid.wait(3 * A_WHILE);
    assert!(!grid.map().failed_reads.is_empty());
    hold_repairs(&grid);
    grid.wait(A_WHILE);
    assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [true; 2]);
}

#[test]
fn r10_neither_rot_that_a_read_gets_around_nor_silence_alone_costs_a_hit() {
    for is_rot in [true, false] {
        let (grid, peers, child, parent) = stored_tree(12);
        hold_repairs(&grid);
        match is_rot {
            true => grid.spoil(&peers[1..4], "container", 0),
            false => grid.cut(&peers[6..7], &peers[1..5]),
        }
        assert_eq!(read(&grid, &peers[6], child.address).is_ok(), is_rot);
        assert!(!grid.has_reached("a quarantined container"));
        if is_rot {
            assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [true; 2]);
        }
    }
}

#[test]
fn r10_a_quarantine_outlasts_a_power_cut_of_all_peers() {
    let (grid, peers, child, parent) = stored_tree(12);
    hold_repairs(&grid);
    grid.spoil(&peers[1..5], "container", 0);
    assert!(read(&grid, &peers[6], child.address).is_err());
    grid.lose_all_unsynced(&peers);
    grid.revive(&peers);
    wait_for_writes(&grid, &peers[7]);
    assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [false; 2]);

    write(&grid, &peers[7], &child).unwrap();
    grid.let_go();
    grid.wait(A_WHILE);
    assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [true; 2]);
    let mut files = peers.iter().flat_map(|peer| grid.chain_files(peer, grid.supernode().prefix));
    assert!(!files.any(|file| file.starts_with("quarantine-")));
}

#[test]
fn r10_no_backup_relies_on_a_block_that_a_read_failed_on_before_a_power_cut() {
    let grid = SimGrid::new(7, Shape::default());
    grid.expect_losses(true);
    let (peers, ledger) = (grid.peers(), grid.data(3000));
    grid.back_up("monday", &ledger);
    grid.settle();
    grid.wait(Duration::from_secs(5));
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.spoil(&peers[1..5], "container", 0);
    assert!(grid.restore("monday").is_err());
    grid.blackout();
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.wait(Duration::from_secs(10));

    grid.back_up("tuesday", &ledger);
    assert!(grid.restore("tuesday") == Ok(ledger), "the new backup is broken too");
}

#[test]
fn r10_a_quarantine_outlasts_a_power_cut_though_all_file_systems_were_full() {
    assert_a_quarantine_outlasts_a_power_cut(DiskFault::KeptFull);
}

/// With a little room, a disk refuses writes to logs, and does not overflow yet.
#[test]
fn r10_a_quarantine_outlasts_a_power_cut_however_little_room_was_left() {
    let capacity_bytes = Shape::default().disk_bytes;
    for share in [700, 1500, 3000] {
        assert_a_quarantine_outlasts_a_power_cut(DiskFault::Crowded(capacity_bytes / share));
    }
}

fn assert_a_quarantine_outlasts_a_power_cut(shortage: DiskFault) {
    let (grid, peers, child, parent) = stored_tree(12);
    hold_repairs(&grid);
    grid.spoil(&peers[1..5], "container", 0);
    grid.inject_disk_fault(&peers, shortage);
    grid.wait(A_WHILE);
    assert!(read(&grid, &peers[6], child.address).is_err());
    grid.lose_all_unsynced(&peers);
    grid.calm();
    hold_repairs(&grid);
    wait_for_writes(&grid, &peers[7]);
    assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [false; 2]);

    write(&grid, &peers[7], &child).unwrap();
    grid.let_go();
    grid.wait(A_WHILE);
    assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [true; 2]);
    let mut files = peers.iter().flat_map(|peer| grid.chain_files(peer, grid.supernode().prefix));
    assert!(!files.any(|file| file.starts_with("quarantine-")));
}

/// A backup whose first block is lost to rot that only a read will find.
fn rotten_backup(nodes: usize) -> (SimGrid, Vec<String>, bytes::Bytes) {
    let grid = SimGrid::new(7, Shape { nodes, ..Shape::default() });
    grid.expect_losses(true);
    let (peers, ledger) = (grid.peers(), grid.data(3000));
    grid.back_up("monday", &ledger);
    grid.settle();
    grid.wait(Duration::from_secs(5));
    // As if the container were too old to be verified after a mount.
    hold_repairs(&grid);
    grid.spoil(&peers[1..5], "container", 0);
    (grid, peers, ledger)
}

#[test]
fn r10_no_backup_relies_on_a_block_whose_failed_read_no_disk_could_note() {
    let (grid, peers, ledger) = rotten_backup(12);
    grid.inject_disk_fault(&peers, DiskFault::Failing(1.0));
    assert!(grid.restore("monday").is_err());
    grid.strike(&peers, ProcessFault::PowerOff);
    grid.calm();
    hold_repairs(&grid);
    grid.wait(A_WHILE);

    grid.back_up("tuesday", &ledger);
    assert!(grid.restore("tuesday") == Ok(ledger), "the new backup is broken too");
}

#[test]
fn r10_no_backup_relies_on_a_block_whose_failed_read_no_peer_has_heard_of() {
    let (grid, _, ledger) = rotten_backup(14);
    grid.hold(Leg::Request, |_, _: Unreadable| true);
    assert!(grid.restore("monday").is_err());

    grid.back_up("tuesday", &ledger);
    assert!(grid.restore("tuesday") == Ok(ledger), "the new backup is broken too");
}

#[test]
fn r10_a_block_is_called_lost_only_once_the_map_or_the_log_has_that() {
    for is_recorded_by_the_log in [false, true] {
        let (grid, peers, child, parent) = stored_tree(12);
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        hold_repairs(&grid);
        grid.spoil(&peers[1..5], "container", 0);
        assert!(matches!(read(&grid, &peers[6], child.address), Err(Error::Unavailable(_))));
        assert!(!is_offered(&grid, &peers[7], child.address), "the leader needs no coordinator to heed it");

        if is_recorded_by_the_log {
            grid.let_go();
            grid.wait(A_WHILE);
        }
        grid.revive(&grid.coordinators());
        grid.wait(3 * A_WHILE);
        assert!(matches!(read(&grid, &peers[6], child.address), Err(Error::Lost(_))));
        grid.blackout();
        hold_repairs(&grid);
        wait_for_writes(&grid, &peers[7]);
        assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [false; 2]);
    }
}

#[test]
fn r10_a_failed_read_outlasts_the_loss_of_the_registry() {
    let (grid, peers, child, parent) = stored_tree(12);
    hold_repairs(&grid);
    grid.spoil(&peers[1..5], "container", 0);
    assert!(matches!(read(&grid, &peers[6], child.address), Err(Error::Lost(_))));
    grid.lose_and_rebuild_registry();
    grid.lose_all_unsynced(&peers);
    grid.revive(&peers);
    wait_for_writes(&grid, &peers[7]);
    assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [false; 2]);
}

#[test]
fn r10_a_read_that_fails_without_a_coordinator_outlasts_its_gateway_and_its_leader() {
    for do_they_return in [true, false] {
        let (grid, peers, child, parent) = stored_tree(14);
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        hold_repairs(&grid);
        grid.spoil(&peers[1..5], "container", 0);
        assert!(matches!(read(&grid, &peers[6], child.address), Err(Error::Unavailable(_))));

        grid.lose_all_unsynced(&peers);
        grid.revive(&[&peers[1..6], &peers[7..]].concat());
        if do_they_return {
            grid.revive(&[peers[0].clone(), peers[6].clone()]);
        }
        grid.revive(&grid.coordinators());
        grid.wait(2 * A_WHILE);
        wait_for_writes(&grid, &peers[7]);
        assert_eq!(offers(&grid, &peers[7], [&child, &parent]), [false; 2]);
        let mut files = peers[1..6].iter().flat_map(|peer| grid.chain_files(peer, grid.supernode().prefix));
        assert!(!files.any(|file| file.starts_with("quarantine-")), "the map has the note");
    }
}

#[test]
fn r10_without_a_coordinator_the_owners_tell_the_leader_of_a_failed_read() {
    let (grid, peers, child, _) = stored_tree(12);
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    hold_repairs(&grid);
    grid.spoil(&peers[1..5], "container", 0);
    grid.cut(&peers[6..7], &peers[..1]);
    assert!(read(&grid, &peers[6], child.address).is_err());
    assert!(!is_offered(&grid, &peers[7], child.address));
}
