//! R13: scenarios in which the grid's own data fills its disks. A full grid can always free space, comes to rest, and
//! says what it lacks.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use gridvault_api::{AdminCommand, Health, NewBlock, Obstacle, Pace, Placement, Status};
use gridvault_block::{Block, Compressed, Salt};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid, run_full_disks};
use gridvault_wire::peer::{CopyFragments, Fill};
use tracing::level_filters::LevelFilter;

const DISK_BYTES: u64 = 1 << 20;
const A_WHILE: Duration = Duration::from_secs(60);

type Backups = Vec<(String, Bytes)>;

pub fn small_disks(nodes: usize) -> Shape {
    let mut shape = Shape { nodes, disk_bytes: DISK_BYTES, leaf_bytes: 16 << 10, ..Shape::default() };
    let settings = &mut shape.settings;
    (settings.slots_per_node, settings.placement) = (6, Placement::Exact);
    (settings.container_bytes, settings.checkpoint_after_bytes) = (64 << 10, 1 << 10);
    settings.rebuild_after = Duration::from_secs(2);
    shape
}

pub fn fullest_percent(status: &Status) -> u64 {
    status.nodes.iter().map(|node| 100 * node.used_bytes / node.capacity_bytes).max().unwrap()
}

/// Backs up until `is_enough`, or until a backup is refused.
pub fn fill(grid: &SimGrid, is_enough: impl Fn(&Status) -> bool) -> Backups {
    let mut backups = Vec::new();
    while !is_enough(&grid.status()) {
        let (name, content) = (format!("night {}", backups.len()), grid.data(200_000));
        if grid.try_back_up(&name, &content).is_err() {
            break;
        }
        backups.push((name, content));
    }
    backups
}

fn leaf(data: Bytes) -> NewBlock {
    let address = Block::leaf(data.clone()).address(Salt::default());
    NewBlock { address, children: Vec::new(), compressed: Compressed::raw(data) }
}

fn terms(grid: &SimGrid) -> Vec<u64> {
    grid.status().supernodes.iter().map(|supernode| supernode.term).collect()
}

#[track_caller]
fn assert_deleting_frees_space(grid: &SimGrid, backups: &Backups, one_in: usize) {
    backups.iter().step_by(one_in).for_each(|(name, _)| grid.delete(name));
    grid.collect();
    grid.back_up("afterwards", &grid.data(3_000));
    assert!(grid.status().nodes.iter().all(|node| node.failed_disks == 0));
    assert_eq!(grid.restore(&backups[1].0), Ok(backups[1].1.clone()));
}

#[test]
fn r13_repair_leaves_compaction_its_room() {
    let grid = SimGrid::new(7, small_disks(15));
    let backups = fill(&grid, |_| false);
    let dead = &grid.nodes()[..3];
    grid.destroy(dead);
    grid.wait(A_WHILE);
    assert_eq!(grid.status().obstacle, Some(Obstacle::Room));
    assert_deleting_frees_space(&grid, &backups, 2);
}

/// Its containers are large beside its disks, and every backup has a part in most of them.
fn large_containers(nodes: usize) -> Shape {
    let mut shape = Shape { leaf_bytes: 32 << 10, ..small_disks(nodes) };
    (shape.settings.slots_per_node, shape.settings.container_bytes) = (12, 512 << 10);
    shape
}

fn evenly_filled_grid(seed: u64, nodes: usize) -> (SimGrid, Backups) {
    let grid = SimGrid::new(seed, large_containers(nodes));
    let backups = fill(&grid, |_| false);
    (grid, backups)
}

#[test]
fn r13_repair_leaves_room_to_compact_large_containers() {
    for seed in 1..=4 {
        let (grid, backups) = evenly_filled_grid(seed, 15);
        grid.destroy(&grid.nodes()[..3]);
        grid.wait(A_WHILE);
        assert_deleting_frees_space(&grid, &backups, 3);
    }
}

#[test]
fn r13_other_repairs_leave_room_for_containers_with_no_fragment_to_spare() {
    for seed in 1..=5 {
        let (grid, backups) = evenly_filled_grid(seed, 15);
        grid.destroy(&grid.nodes()[..3]);
        grid.wait(A_WHILE);
        assert_eq!(grid.status().obstacle, Some(Obstacle::Room));
        grid.assert_fragments_on(10);
        grid.destroy(&grid.nodes()[..1]);
        backups.into_iter().for_each(|(name, content)| assert_eq!(grid.restore(&name), Ok(content)));
    }
}

#[test]
fn r13_a_full_grid_that_has_no_room_to_check_its_last_batches_can_still_free_space() {
    for seed in 1..=2 {
        let grid = SimGrid::new(seed, large_containers(15));
        // By chance one disk may be that full with 7 MB in the grid, and 12 disks have room for so much.
        let backups = fill(&grid, |status| fullest_percent(status) >= 72 && status.logical_bytes > 7_000_000);
        let blocks = Vec::from_iter((0..20).map(|_| leaf(grid.data(90))));
        drop(grid.call(&grid.nodes()[0], async |gateway| gateway.write(blocks, Pace::Prompt).await));
        // No leader is left that saw its last batch acknowledged, and other repairs go first.
        grid.strike(&grid.nodes(), ProcessFault::PowerOff);
        grid.destroy(&grid.nodes()[..3]);
        grid.hold(Leg::Request, |_, fill: Fill| fill.wanted.iter().any(|wanted| wanted.damaged));
        grid.revive(&grid.nodes());
        grid.wait(A_WHILE);
        grid.let_go();
        grid.wait(A_WHILE);
        let copied = grid.bytes_replied::<CopyFragments>();
        grid.wait(A_WHILE);
        assert_eq!(grid.bytes_replied::<CopyFragments>() - copied, 0, "fragments are fetched that have no room");
        let status = grid.status();
        assert_eq!(status.obstacle, Some(Obstacle::Room), "{status:?}");
        assert_deleting_frees_space(&grid, &backups, 3);
    }
}

/// One supernode with one open container, and as many spare nodes as it is to lose peers.
fn grid_with_spares(seed: u64, spares: usize) -> (SimGrid, Vec<String>) {
    let mut shape = Shape { nodes: 12 + spares, disk_bytes: 8 * DISK_BYTES, ..Shape::default() };
    (shape.settings.container_bytes, shape.settings.rebuild_after) = (512 << 10, Duration::from_secs(2));
    let grid = SimGrid::new(seed, shape);
    grid.back_up("monday", &grid.data(20_000));
    grid.settle();
    let peers = grid.peers();
    let spares = Vec::from_iter(grid.nodes().into_iter().filter(|node| !peers.contains(node)));
    (grid, spares)
}

/// Once the spares have slots, leaves them only the room that is for compaction. Then lets the held fills go.
fn crowd_the_stand_ins(grid: &SimGrid, spares: &[String]) {
    grid.wait(A_WHILE);
    assert!(spares.iter().all(|spare| grid.peers().contains(spare)));
    grid.inject_disk_fault(spares, DiskFault::Crowded(8 * DISK_BYTES / 22));
    grid.wait(Duration::from_secs(5));
    grid.let_go();
    grid.wait(A_WHILE);
}

#[test]
fn r13_no_repair_takes_the_room_of_compaction_however_urgent_it_is() {
    for (seed, lost) in [(1, 2), (2, 2), (1, 3), (2, 3)] {
        let (grid, spares) = grid_with_spares(seed, lost);
        grid.hold(Leg::Request, |_, _: Fill| true);
        grid.destroy(&grid.peers()[1..=lost]);
        crowd_the_stand_ins(&grid, &spares);
        let most_repaired = || spares.iter().map(|spare| grid.bytes_of(spare, "container")).max().unwrap();
        assert!(most_repaired() < 1_000, "repair has taken {} bytes with {lost} peers lost", most_repaired());
        assert_eq!(grid.status().obstacle, Some(Obstacle::Room));
        grid.calm();
        grid.settle();
        assert!(most_repaired() > 1_000);
    }
}

#[test]
fn r13_a_disk_that_has_no_room_to_check_a_last_batch_fetches_nothing() {
    for seed in 1..=2 {
        let (grid, spares) = grid_with_spares(seed, 1);
        let (peers, blocks) = (grid.peers(), Vec::from_iter((0..20).map(|_| leaf(grid.data(90)))));
        grid.call(&peers[0], async |gateway| gateway.write(blocks, Pace::Prompt).await).unwrap();
        // No leader is left that saw its last batch acknowledged.
        grid.strike(&grid.nodes(), ProcessFault::PowerOff);
        grid.destroy(&peers[..1]);
        grid.hold(Leg::Request, |_, _: Fill| true);
        grid.revive(&grid.nodes());
        crowd_the_stand_ins(&grid, &spares);
        let refusals = || grid.times_reached("a container that has no room");
        let (refused, copied) = (refusals(), grid.bytes_replied::<CopyFragments>());
        grid.wait(2 * A_WHILE);
        assert!(refusals() > refused, "the leader was to keep asking");
        assert_eq!(grid.bytes_replied::<CopyFragments>() - copied, 0, "fragments are fetched that have no room");
        grid.calm();
        grid.settle();
    }
}

#[test]
fn r14_receipts_are_renewed_while_the_disks_are_full() {
    let mut shape = small_disks(12);
    shape.settings.epoch_every = A_WHILE;
    let grid = SimGrid::new(7, shape);
    let (node, block) = (grid.nodes().remove(0), leaf(grid.data(900)));
    let address = block.address;
    let mut receipts = grid.call(&node, async |gateway| gateway.write(vec![block], Pace::Prompt).await).unwrap();
    let is_full = || grid.status().nodes.iter().any(|node| node.full_disks > 0);
    fill(&grid, |_| false);
    while grid.epoch().0 < 8 {
        assert!(is_full());
        receipts = grid.call(&node, async |gateway| gateway.renew(receipts).await).unwrap();
        grid.wait(A_WHILE / 2);
        // Collecting what the failed backup had sent may make room.
        if !is_full() {
            fill(&grid, |status| status.nodes.iter().any(|node| node.full_disks > 0));
        }
    }
    assert!(is_full());
    assert!(grid.call(&node, async |gateway| gateway.read(vec![address], &|_| Ok(())).await).is_ok());
}

#[test]
fn r13_rewrites_on_a_slow_network_do_not_keep_taking_each_others_room() {
    for seed in 1..=3 {
        let (grid, backups) = evenly_filled_grid(seed, 12);
        backups.iter().step_by(8).for_each(|(name, _)| grid.delete(name));
        grid.congest(100);
        grid.carry_out(AdminCommand::Collect { audit: false });
        // Each refusal wastes the copies that the other owners have made.
        let refusals = grid.times_reached("a container that has no room");
        assert!(refusals <= 2 * grid.map().supernodes.len() as u64, "{refusals} containers were refused");
    }
}

#[test]
fn r13_rewrites_that_do_not_all_fit_at_once_take_turns() {
    let mut shape = small_disks(12);
    (shape.settings.slots_per_node, shape.settings.container_bytes) = (12, 512 << 10);
    let grid = SimGrid::new(7, shape);
    let backups = fill(&grid, |_| false);
    assert_deleting_frees_space(&grid, &backups, 8);
}

#[test]
fn r13_a_full_grid_splits_and_spreads_onto_new_nodes() {
    // With tiny leaves, the disks are full of metadata, which a split copies.
    for (leaf_bytes, disk_bytes) in [(16 << 10, DISK_BYTES), (512, DISK_BYTES / 2)] {
        let mut shape = Shape { leaf_bytes, disk_bytes, ..small_disks(12) };
        (shape.settings.slots_per_node, shape.settings.container_bytes) = (8, 128 << 10);
        let grid = SimGrid::new(7, shape);
        fill(&grid, |_| false);
        let supernodes = grid.map().supernodes.len();
        (0..12).for_each(|_| grid.add_node());
        grid.wait_for_map(|map| map.supernodes.len() > supernodes);
        grid.settle();
        grid.back_up("afterwards", &grid.data(20_000));
    }
}

/// Three nodes of a full grid have died, and have been replaced. It would wait an hour for an absent owner.
fn full_grid_with_three_nodes_replaced(seed: u64) -> (SimGrid, Backups) {
    let mut shape = small_disks(14);
    shape.settings.rebuild_after = Duration::from_secs(3600);
    let grid = SimGrid::new(seed, shape);
    let backups = fill(&grid, |_| false);
    let dead = &grid.nodes()[..3];
    grid.destroy(dead);
    grid.wait(Duration::from_secs(3));
    grid.forget(dead);
    // Their slots are rebuilt on the other disks, until those are full.
    grid.wait(A_WHILE);
    (0..3).for_each(|_| grid.add_node());
    grid.wait(A_WHILE);
    (grid, backups)
}

#[test]
fn r13_a_repair_that_lacks_room_goes_on_once_nodes_are_added() {
    for seed in [5, 6, 1] {
        let (grid, backups) = full_grid_with_three_nodes_replaced(seed);
        (0..6).for_each(|_| grid.add_node());
        grid.wait(2 * A_WHILE);
        assert_eq!(grid.status().health, Health::Healthy, "seed {seed}");
        grid.back_up("afterwards", &grid.data(20_000));
        backups.into_iter().for_each(|(name, content)| assert_eq!(grid.restore(&name), Ok(content)));
    }
}

#[test]
fn r13_a_full_grid_whose_dead_nodes_were_only_replaced_comes_to_rest() {
    for seed in [5, 6, 1] {
        let (grid, backups) = full_grid_with_three_nodes_replaced(seed);
        grid.wait(3 * A_WHILE);
        let before = terms(&grid);
        grid.wait(A_WHILE);
        assert_eq!(terms(&grid), before, "seed {seed}");
        assert_deleting_frees_space(&grid, &backups, 2);
    }
}

#[test]
fn r13_a_compaction_that_cannot_fit_writes_nothing_and_is_said_to_lack_room() {
    let grid = SimGrid::new(7, Shape { nodes: 12, disk_bytes: 8 << 20, ..Shape::default() });
    // At once, so that they share containers.
    let backups = ["kept", "old"].map(|name| grid.begin_back_up(name, &grid.data(20_000), Duration::ZERO));
    backups.into_iter().for_each(|backup| drop(grid.finish(backup).unwrap()));
    grid.delete("old");
    grid.inject_disk_fault(&grid.peers()[5..6], DiskFault::Crowded(200_000));
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait(A_WHILE);
    let written = || grid.status().nodes.iter().map(|node| node.usage.disk_written_bytes).sum::<u64>();
    let before = written();
    grid.wait(A_WHILE);
    assert_eq!((grid.status().obstacle, written()), (Some(Obstacle::Room), before));
    grid.calm();
    grid.collect();
}

#[test]
fn r13_a_checkpoint_that_cannot_fit_gives_its_room_back_and_waits_for_more() {
    let grid = SimGrid::new(7, Shape { nodes: 12, disk_bytes: 8 << 20, ..Shape::default() });
    grid.back_up("monday", &grid.data(20_000));
    grid.settle();
    let peers = grid.peers();
    let runs = || grid.bytes_of(&peers[0], "run");
    let before = runs();
    grid.inject_disk_fault(&peers[5..6], DiskFault::Crowded(80_000));
    grid.delete("monday");
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait(A_WHILE);
    grid.assert_reached("a checkpoint that has no room");
    let written = || grid.status().nodes.iter().map(|node| node.usage.disk_written_bytes).sum::<u64>();
    let written_before = written();
    grid.wait(A_WHILE);
    assert_eq!((runs(), written(), grid.status().obstacle), (before, written_before, Some(Obstacle::Room)));
    grid.calm();
    grid.collect();
}

#[test]
fn r13_the_overflow_leaves_the_reserve_alone_however_large_the_map_is() {
    let mut shape = Shape { disk_bytes: 256 << 10, ..small_disks(16) };
    shape.settings.slots_per_node = 8;
    let grid = SimGrid::new(7, shape);
    grid.blackout();
    grid.settle();
    let largest = grid.nodes().iter().map(|node| grid.bytes_of(node, "overflow")).max().unwrap();
    assert!((1..=(256 << 10) / 8).contains(&largest), "{largest} bytes are set aside");
}

/// Three nodes die in a full grid, and each stand-in has to repair a slot with no fragment to spare.
#[test]
fn r13_critical_repair_leaves_room_for_a_checkpoint() {
    assert_eq!(run_full_disks(1052, LevelFilter::OFF).result, Ok(()));
}

#[test]
fn r13_full_grids_that_have_restarted_can_collect() {
    for seed in [155, 1543] {
        assert_eq!(run_full_disks(seed, LevelFilter::OFF).result, Ok(()), "seed {seed}");
    }
}

#[test]
fn moves_do_not_refill_a_disk_that_was_relieved_for_being_full() {
    let grid = SimGrid::new(7, Shape { racks: 4, ..small_disks(14) });
    fill(&grid, |status| status.nodes.iter().any(|node| node.full_disks > 0));
    grid.wait(2 * A_WHILE);
    let before = terms(&grid);
    grid.wait(A_WHILE);
    assert_eq!(terms(&grid), before);
}

#[test]
fn moves_do_not_refill_a_disk_whose_file_system_another_program_shares() {
    let grid = SimGrid::new(7, small_disks(16));
    fill(&grid, |status| fullest_percent(status) >= 40);
    grid.inject_disk_fault(&grid.nodes()[..1], DiskFault::Crowded(DISK_BYTES / 10));
    grid.wait(2 * A_WHILE);
    let before = terms(&grid);
    grid.wait(A_WHILE);
    assert_eq!(terms(&grid), before);
    assert!(grid.settle().writable);
}

#[test]
fn a_drain_that_the_other_nodes_have_no_room_for_is_refused() {
    let grid = SimGrid::new(7, small_disks(13));
    fill(&grid, |_| false);
    let (node, nodes) = (grid.nodes().remove(0), grid.nodes());
    let drain = AdminCommand::Drain { node };
    let refusal = grid.call(&nodes[0], async |gateway| gateway.execute_with_ticket(drain.clone()).await).unwrap_err();
    assert!(refusal.to_string().contains("no room"), "{refusal}");
    assert!(grid.status().nodes.iter().all(|node| !node.draining));

    // With six more, each disk would still have less room than one of the widest slots takes.
    (0..12).for_each(|_| grid.add_node());
    grid.wait_for_map(|map| map.nodes.len() == 25);
    grid.settle();
    grid.carry_out(drain);
    assert!(grid.settle().nodes[0].drained);
}

#[test]
fn a_drain_that_runs_out_of_room_says_so() {
    let grid = SimGrid::new(7, Shape { nodes: 13, ..Shape::default() });
    grid.back_up("monday", &grid.data(20_000));
    let (peers, coordinators) = (grid.peers(), grid.coordinators());
    let spare = Vec::from_iter(grid.nodes().into_iter().filter(|node| !peers.contains(node)));
    grid.strike(&spare, ProcessFault::Kill);
    grid.wait(Duration::from_secs(5));
    grid.execute(AdminCommand::Drain { node: peers[3].clone() });
    grid.inject_disk_fault(&spare, DiskFault::Crowded(100 << 10));
    grid.revive(&[spare, coordinators].concat());
    grid.wait(A_WHILE);
    let status = grid.status();
    assert_eq!((status.obstacle, status.seconds_left), (Some(Obstacle::Room), None));
    grid.calm();
    assert!(grid.settle().nodes.iter().any(|node| node.drained));
}

/// A grid with so much of what it can hold, in small backups of which every container has parts. Epochs pass by themselves.
fn filled_to(percent: usize) -> (SimGrid, Vec<String>) {
    let mut shape = Shape { disk_bytes: 4 << 20, leaf_bytes: 48 << 10, ..small_disks(12) };
    (shape.settings.container_bytes, shape.settings.epoch_every) = (1 << 20, Duration::from_secs(4));
    shape.settings.slots_per_node = 2;
    let grid = SimGrid::new(7, shape);
    let names = (0..).map(|number| format!("old {number}"));
    let mut names = Vec::from_iter(names.take_while(|name| grid.try_back_up(name, &grid.data(200_000)).is_ok()));
    names.split_off(names.len() * percent / 100).iter().for_each(|name| grid.delete(name));
    grid.collect();
    (grid, names)
}

#[test]
fn r13_thin_garbage_is_compacted_ahead_of_need_only_where_room_is_scarce() {
    for (percent, is_compacted) in [(30, false), (92, true)] {
        let (grid, names) = filled_to(percent);
        names.iter().step_by(8).for_each(|name| grid.delete(name));
        grid.wait(A_WHILE);
        let (deleted, left) = (names.len() as u64 / 8 * 200_000, grid.status().collection.garbage_bytes);
        assert_eq!(left < deleted / 2, is_compacted, "at {percent}%, {left} bytes are left of {deleted}");
    }
}

#[test]
fn r13_compaction_keeps_up_with_a_night_on_a_grid_that_is_85_percent_full_whatever_the_budget() {
    // A large disk is full at 97%.
    let (grid, names) = filled_to(88);
    // Enough for garbage collection's rounds. Compaction at this pace would take an hour.
    grid.carry_out(AdminCommand::SetBudget { bytes_per_second: 1_000 });
    names.iter().step_by(6).for_each(|name| grid.delete(name));
    let epoch = grid.epoch();
    grid.wait_for_map(|map| map.collection.epoch.0 > epoch.0 + 5);
    for number in 0..names.len() / 6 {
        grid.back_up(&format!("new {number}"), &grid.data(200_000));
        grid.wait(Duration::from_millis(500));
        assert!(grid.status().writable, "after {number} backups");
    }
}

#[test]
fn r20_new_nodes_make_a_full_grid_writable_though_it_has_lost_blocks_and_no_last_copy_goes() {
    let grid = SimGrid::new(7, small_disks(12));
    grid.expect_losses(true);
    let backups = fill(&grid, |_| false);
    grid.wait(A_WHILE);
    let spoilt = &grid.nodes()[1..5];
    grid.spoil(spoilt, "container", 0);
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_WHILE);
    assert!(grid.status().lost_blocks > 0);

    (0..12).for_each(|_| grid.add_node());
    grid.wait(3 * A_WHILE);
    let backup = grid.try_back_up("afterwards", &grid.data(200_000));
    let used = Vec::from_iter(grid.status().nodes.into_iter().map(|node| (node.name, node.used_bytes)));
    assert!(backup.is_ok(), "the grid is still full: {used:?}");

    grid.unspoil(spoilt);
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_WHILE);
    assert!(backups.into_iter().all(|(name, content)| grid.restore(&name) == Ok(content)));
}

#[test]
fn r20_disks_with_rot_give_up_all_files_but_those_with_lost_blocks() {
    let mut shape = small_disks(12);
    shape.settings.rebuild_after = 2 * A_WHILE;
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    // Only the first container of each supernode is there to be spoilt.
    let (first, spoilt) = (grid.data(300_000), &grid.nodes()[1..5]);
    grid.back_up("first", &first);
    grid.blackout();
    grid.settle();
    grid.spoil(spoilt, "container", 0);
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_WHILE);
    let mut lost = Vec::new();
    for prefix in grid.map().supernodes.keys() {
        let state = grid.durable_copy(&grid.nodes()[0]).state(*prefix).unwrap().unwrap();
        lost.extend(state.index.damaged().map(|(address, ..)| address));
    }
    let backups = fill(&grid, |_| false);
    assert!(grid.status().lost_blocks > 0 && !grid.status().writable);

    (0..6).for_each(|_| grid.add_node());
    grid.wait(A_WHILE);
    assert!(grid.status().nodes.iter().filter(|node| node.full_disks > 0).count() <= 1, "stand-ins hold up the moves");
    // A disk that has filled up again may be waited for, as if other programs had filled it.
    grid.wait(3 * A_WHILE);
    let backup = grid.try_back_up("afterwards", &grid.data(200_000));
    let nodes = grid.status().nodes;
    let used = Vec::from_iter(nodes.iter().map(|node| (node.used_bytes, node.slots, node.full_disks)));
    assert!(backup.is_ok() && nodes.iter().all(|node| node.full_disks == 0), "the grid is still full: {used:?}");

    grid.unspoil(spoilt);
    let fragments = Vec::from_iter(lost.iter().map(|address| grid.slots_with_a_fragment_of(*address)));
    assert_eq!(fragments.iter().min(), Some(&12), "a last copy is gone: {fragments:?}");
    grid.execute(AdminCommand::Scrub);
    grid.wait(A_WHILE);
    assert_eq!(grid.restore("first"), Ok(first));
    assert!(backups.into_iter().all(|(name, content)| grid.restore(&name) == Ok(content)));
}

#[test]
fn r20_files_with_corrupt_fragments_move_whole_so_that_a_full_grid_grows() {
    for seed in 1..=2 {
        let grid = SimGrid::new(seed, small_disks(12));
        grid.expect_losses(true);
        fill(&grid, |_| false);
        grid.blackout();
        grid.wait(A_WHILE);
        grid.flip(&grid.nodes()[1..5], "container", 100);
        grid.execute(AdminCommand::Scrub);
        grid.wait(A_WHILE);
        assert!(grid.status().lost_blocks > 0);
        let files_on = |nodes: &[String]| {
            let files = nodes.iter().flat_map(|node| grid.contents(node, "chains"));
            BTreeSet::from_iter(files.filter(|(path, _)| path.contains("container")).map(|(_, bytes)| bytes))
        };
        let taken = || grid.nodes().iter().map(|node| grid.bytes_of(node, "container")).sum::<u64>();
        let (rotten, before) = (files_on(&grid.nodes()[1..5]), taken());

        (0..6).for_each(|_| grid.add_node());
        grid.wait(4 * A_WHILE);
        assert!(taken() <= before, "seed {seed}: {before} bytes have become {}", taken());
        let backup = grid.try_back_up("afterwards", &grid.data(200_000));
        let used = Vec::from_iter(grid.status().nodes.into_iter().map(|node| (node.used_bytes, node.slots)));
        assert!(backup.is_ok(), "seed {seed}: the grid is still full: {used:?}");
        assert_eq!(rotten.difference(&files_on(&grid.nodes())).filter(|it| it.len() > 100).count(), 0, "seed {seed}");
    }
}

#[test]
fn r13_new_nodes_make_a_full_grid_writable_though_each_node_has_one_slot() {
    grow_a_full_grid_with_one_slot_a_node(&[4, 6]);
}

#[test]
#[ignore = "known issue: the slots stay too wide for so few new nodes to relieve every disk"]
fn r13_so_do_two_new_nodes() {
    grow_a_full_grid_with_one_slot_a_node(&[2]);
}

fn grow_a_full_grid_with_one_slot_a_node(numbers_of_new_nodes: &[usize]) {
    for &added in numbers_of_new_nodes {
        let mut shape = small_disks(12);
        shape.settings.slots_per_node = 1;
        let grid = SimGrid::new(7, shape);
        let backups = fill(&grid, |_| false);
        assert!(!grid.status().writable);

        (0..added).for_each(|_| grid.add_node());
        grid.wait(3 * A_WHILE);
        let status = grid.settle();
        let used = Vec::from_iter(status.nodes.iter().map(|node| (node.used_bytes, node.slots, node.full_disks)));
        assert!(status.writable, "with {added} more nodes the grid is still full: {used:?}");
        grid.back_up("afterwards", &grid.data(20_000));
        assert!(backups.into_iter().all(|(name, content)| grid.restore(&name) == Ok(content)));
    }
}
