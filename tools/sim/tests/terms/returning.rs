//! R8: disks and maps that come back.

use std::{sync::Arc, time::Duration};

use gridvault_api::{AdminCommand, Health};
use gridvault_block::Address;
use gridvault_protocol::map::Map;
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{CheckLog, Fill, Join, Joined, TakeInventory};

use crate::{draft_next_term, grid, last_copies::try_to_forget};

#[test]
fn r8_a_node_with_an_old_or_empty_disk_counts_only_once_it_has_caught_up() {
    for empty in [false, true] {
        let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
        let (peers, pages) = (grid.peers(), [(); 12].map(|()| grid.data(4_000)));
        let past = grid.snapshot(&peers[1..4]);
        // A container each, so that catching up takes many steps.
        let roots = pages.map(|page| grid.back_up("ledger", &page));
        grid.carry_out(AdminCommand::SetBudget { bytes_per_second: 5_000 });
        grid.roll_back(past);
        if empty {
            grid.wipe(&peers[1..4]);
        }
        grid.calm();
        grid.wait_until_healthy();
        grid.destroy(&peers[4..7]);
        roots.iter().for_each(|root| assert_eq!(grid.read(root), Ok(())));
    }
}

#[test]
fn r8_a_disk_that_returns_rotten_counts_only_once_it_is_mended() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (peers, root) = (grid.peers(), grid.back_up("monday", &grid.data(100)));
    grid.rot_containers(&peers[1..4]);
    assert_eq!(grid.holders_of(root.address).len(), 9);
    grid.blackout();
    // A scrub would find the rot too, but the status must not be ahead of it.
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.wait(Duration::from_secs(10));
    assert_ne!(grid.call(&peers[0], async |gateway| gateway.status().await).unwrap().health, Health::Healthy);
    grid.assert_reached("a held request");
    grid.let_go();
    grid.wait_until_healthy();
    assert_eq!(grid.holders_of(root.address).len(), 12);
    grid.assert_reached("a rotten fragment");
}

#[test]
fn r8_a_disk_that_returns_is_behind_until_its_log_is_verified() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let peers = grid.peers();
    // It has no containers, which would keep it behind by themselves.
    grid.hold(Leg::Request, |_, _: CheckLog| true);
    grid.strike(&peers[5..6], ProcessFault::Kill);
    grid.revive(&peers[5..6]);
    grid.wait(Duration::from_secs(10));
    assert_ne!(grid.call(&peers[0], async |gateway| gateway.status().await).unwrap().health, Health::Healthy);
    grid.assert_reached("a held request");
    grid.let_go();
    grid.settle();
}

/// Checks for two seconds that a block has as many fragments, outside the nodes that are `down`, as the margin says.
#[track_caller]
fn assert_margin_is_true(grid: &SimGrid, leaf: Address, down: &[String]) {
    for _ in 0..20 {
        let margin = grid.status().margin.nodes as usize;
        let fragments = grid.holders_of(leaf).iter().filter(|node| !down.contains(node)).count();
        assert!(fragments >= 9 + margin, "the status says that {margin} more may fail, with {fragments} fragments up");
        grid.wait(Duration::from_millis(100));
    }
}

#[test]
fn r8_neither_the_margin_nor_forget_counts_an_old_disk_before_it_has_been_surveyed() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let peers = grid.peers();
    let (old, dead) = (&peers[3..4], &peers[5..8]);
    let past = grid.snapshot(old);
    let leaf = grid.first_leaf(&grid.back_up("monday", &grid.data(20_000)));
    grid.settle();
    grid.hold(Leg::Request, |_, _: TakeInventory| true);
    grid.roll_back(past);
    grid.revive(old);
    grid.wait(Duration::from_secs(3));
    assert_margin_is_true(&grid, leaf, &[]);

    grid.strike(dead, ProcessFault::Kill);
    grid.wait(Duration::from_secs(3));
    assert!(try_to_forget(&grid, &peers[0], &dead[0]).is_err_and(|why| why.contains("only 8 of")));
}

#[test]
fn r8_an_old_disk_that_is_still_catching_up_does_not_count_in_the_next_term_either() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let peers = grid.peers();
    let past = grid.snapshot(&peers[3..4]);
    let leaf = grid.first_leaf(&grid.back_up("monday", &grid.data(20_000)));
    grid.settle();
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.roll_back(past);
    grid.revive(&peers[3..4]);
    grid.wait(Duration::from_secs(5));
    grid.assert_reached("a held request");

    grid.hold(Leg::Request, |_, _: TakeInventory| true);
    let term = grid.supernode().term;
    grid.strike(&peers[..1], ProcessFault::Kill);
    grid.wait_for_map(|_| grid.supernode().term > term);
    assert_margin_is_true(&grid, leaf, &peers[..1]);
}

#[test]
fn r8_the_margin_does_not_count_the_files_of_a_returning_disk_before_they_are_verified() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (peers, root) = (grid.peers(), grid.back_up("monday", &grid.data(100)));
    grid.rot_containers(&peers[1..3]);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.strike(&peers[1..3], ProcessFault::Kill);
    grid.revive(&peers[1..3]);
    grid.wait(Duration::from_secs(5));
    assert_margin_is_true(&grid, root.address, &[]);
}

#[test]
fn r8_what_a_mount_has_shown_still_counts_in_the_terms_of_a_split() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.split_at_bytes = 32 << 10;
    let grid = SimGrid::new(7, shape);
    grid.back_up("monday", &grid.data(22_000));
    grid.blackout();
    grid.settle();
    let parent = grid.supernode().prefix;
    grid.hold(Leg::Request, move |_, TakeInventory(shard)| shard.prefix != parent);
    drop(grid.begin_back_up("large", &grid.data(20_000), Duration::ZERO));
    grid.wait_for_map(|map| map.supernodes.len() > 1);
    for _ in 0..20 {
        assert_eq!((grid.status().margin.nodes, grid.map().loss_suspected), (3, false));
        grid.wait(Duration::from_millis(100));
    }
}

#[test]
fn r8_a_disk_that_was_mounted_again_does_not_join_a_term_that_names_its_old_mount() {
    for restarted in [false, true] {
        let grid = grid();
        let (node, shard, map) = draft_next_term(&grid);
        if restarted {
            grid.strike(std::slice::from_ref(&node), ProcessFault::Kill);
            grid.revive(std::slice::from_ref(&node));
            grid.wait(Duration::from_secs(1));
        }
        grid.offer_map(&node, map);
        assert_eq!(grid.ask(&node, &Join(shard)) == Ok(Joined::Done), !restarted);
    }
}

#[test]
fn r8_no_disk_joins_a_term_before_it_has_saved_a_map_that_names_it() {
    // Which of two writes would reach the disk first depends on the delays that are drawn.
    (0..12).for_each(join_while_a_map_is_being_saved);
}

fn join_while_a_map_is_being_saved(seed: u64) {
    let grid = SimGrid::new(seed, Shape::default());
    let (node, shard, map) = draft_next_term(&grid);
    // The disk is still saving one map when the next comes, and the request to join with it.
    grid.inject_disk_fault(std::slice::from_ref(&node), DiskFault::Stalled);
    grid.offer_map(&node, Arc::new(Map { version: map.version - 1, ..Map::clone(&grid.map()) }));
    grid.offer_map(&node, map);
    assert!(matches!(grid.ask(&node, &Join(shard)), Ok(Joined::Copying { .. })));
    grid.inject_disk_fault(std::slice::from_ref(&node), DiskFault::Slow);
    for _ in 0..100 {
        grid.wait(Duration::from_millis(30));
        let disk = grid.durable_copy(&node);
        assert!(disk.promised(shard.prefix) <= disk.saved_map().unwrap().supernodes[&shard.prefix].term);
    }
    assert!((0..20).any(|_| grid.ask(&node, &Join(shard)) == Ok(Joined::Done)));
}

#[test]
fn r8_a_node_refuses_an_older_map() {
    let grid = grid();
    let (old, peers) = (grid.map(), grid.peers());
    grid.destroy(&peers[..1]);
    grid.back_up("monday", &grid.data(100));
    assert!(grid.offer_map(&peers[1], old.clone()) > Some(old.version));
}

#[test]

fn a_disk_whose_journal_has_rotted_counts_nothing_that_is_only_in_its_cache() {
    for seed in 0..8 {
        let grid = SimGrid::new(seed, Shape { nodes: 12, ..Shape::default() });
        let peer = &grid.peers()[5..6];
        grid.back_up("monday", &grid.data(100));
        grid.rot(peer, 12);
        grid.back_up("tuesday", &grid.data(20_000));
        grid.strike(peer, ProcessFault::Kill);
        grid.revive(peer);
        grid.carry_out(AdminCommand::Scrub);
        grid.settle();
        grid.watch_fragments(Duration::from_millis(100));
    }
}

/// The operator in a random run repeats any order that a rebuilt map lacks, and so would not notice.
#[test]
fn r8_a_rebuilt_map_keeps_the_orders_that_the_nodes_have_heard_of() {
    let grid = grid();
    grid.back_up("monday", &grid.data(20_000));
    for command in [
        AdminCommand::Drain { node: grid.peers()[5].clone() },
        AdminCommand::Scrub,
        AdminCommand::Collect { audit: true },
    ] {
        grid.execute(command);
    }
    let orders = |map: &Map| {
        let standings: Vec<_> = map.nodes.values().map(|member| member.membership).collect();
        (standings, map.scrub.pass, map.collection.requested)
    };
    let given = grid.map();
    for node in grid.nodes() {
        grid.offer_map(&node, given.clone());
    }
    grid.lose_and_rebuild_registry();
    assert_eq!(orders(&grid.map()), orders(&given));
    assert_eq!(grid.settle().nodes.iter().filter(|node| node.drained).count(), 1);
}

/// An operator may make a new disk in a bare mount point, which the drive hides once it is mounted.
fn grid_recovers_once_drives_are_mounted(nodes: usize, between_starts: Duration) {
    let mut shape = Shape { nodes, ..Shape::default() };
    shape.settings.slots_per_node = 12;
    let grid = SimGrid::new(7, shape);
    let ledger = grid.data(30_000);
    grid.back_up("monday", &ledger);
    let late = &grid.nodes()[..5];
    // With repair held up, no node has been rebuilt by the time the next one starts.
    grid.hold(Leg::Request, |_, _: Fill| true);
    let mut drives = Vec::new();
    for nodes in late.chunks(if between_starts.is_zero() { 5 } else { 1 }) {
        grid.strike(nodes, ProcessFault::PowerOff);
        drives.push(grid.snapshot(nodes));
        grid.wipe(nodes);
        grid.revive(nodes);
        grid.wait(between_starts);
    }
    grid.let_go();
    grid.wait(Duration::from_secs(60));
    drives.into_iter().for_each(|drives| grid.roll_back(drives));
    grid.revive(late);
    grid.settle();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r12_a_grid_recovers_after_five_nodes_started_on_bare_mount_points() {
    [16, 20].into_iter().for_each(|nodes| grid_recovers_once_drives_are_mounted(nodes, Duration::ZERO));
}

#[test]
fn r12_a_grid_recovers_after_five_nodes_started_on_bare_mount_points_one_by_one() {
    [12, 16].into_iter().for_each(|nodes| grid_recovers_once_drives_are_mounted(nodes, Duration::from_secs(5)));
}

#[test]
fn drives_that_are_mounted_after_their_nodes_have_started_are_opened() {
    for (seed, late_by) in [(1, 3), (2, 40), (3, 600)] {
        let grid = SimGrid::new(seed, Shape { nodes: 14, most_disks: 3, ..Shape::default() });
        let (ledger, nodes) = (grid.data(300_000), grid.nodes());
        grid.back_up("monday", &ledger);
        grid.strike(&nodes, ProcessFault::PowerOff);
        grid.fault_last_disks(&nodes, Some(DiskFault::Unmounted));
        grid.revive(&nodes);
        grid.wait(Duration::from_secs(late_by));
        grid.fault_last_disks(&nodes, None);
        grid.wait(Duration::from_secs(10));
        assert!(grid.settle().nodes.iter().all(|node| node.up && node.failed_folders.is_empty()));
        assert_eq!(grid.restore("monday"), Ok(ledger));
    }
}

#[test]
fn a_drive_that_hangs_as_its_node_starts_is_named_and_taken_in_later() {
    let grid = SimGrid::new(1, Shape { nodes: 14, most_disks: 3, ..Shape::default() });
    let (ledger, map) = (grid.data(300_000), grid.map());
    let node = [map.nodes.values().find(|member| member.disks.len() > 1).unwrap().info.name.clone()];
    grid.back_up("monday", &ledger);
    grid.strike(&node, ProcessFault::Kill);
    grid.fault_last_disks(&node, Some(DiskFault::Stalled));
    grid.revive(&node);
    grid.wait(Duration::from_secs(120));
    let shown = grid.status().nodes.into_iter().find(|it| it.name == node[0]).unwrap();
    assert!(shown.up && shown.failed_folders.len() == 1, "{shown:?}");
    grid.fault_last_disks(&node, None);
    grid.wait(Duration::from_secs(10));
    assert!(grid.settle().nodes.iter().all(|node| node.up && node.failed_folders.is_empty()));
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn a_drive_that_hangs_keeps_no_node_down_whose_other_disks_are_new() {
    let grid = SimGrid::new(1, Shape { nodes: 14, most_disks: 3, ..Shape::default() });
    let node = [grid.map().nodes.values().find(|member| member.disks.len() > 1).unwrap().info.name.clone()];
    grid.wipe(&node);
    grid.fault_last_disks(&node, Some(DiskFault::Stalled));
    grid.revive(&node);
    grid.wait(Duration::from_secs(120));
    let shown = grid.status().nodes.into_iter().find(|it| it.name == node[0]).unwrap();
    assert!(shown.up && shown.failed_folders.len() == 1, "{shown:?}");
}
