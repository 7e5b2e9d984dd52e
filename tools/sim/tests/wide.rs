//! R19: scenarios of clients whose metadata outweighs their data. The rig checks what every round holds in memory.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use gridvault_api::AdminCommand;
use gridvault_protocol::limits::Limits;
use gridvault_sim::{DiskFault, Hardware, Leg, ProcessFault, Shape, SimGrid, WideTree};
use gridvault_wire::round::{Conclude, Phase, Pull, Step};

/// 384 KB of children, and 3 KB of data.
const SAME_CHILDREN: WideTree = WideTree {
    leaves: 300,
    parents: 40,
    fan_out: 300,
    height: 2,
    aimed_leaves: false,
    aimed_parents: false,
    rooted: true,
};

fn grid_with(change: impl FnOnce(&mut Shape)) -> SimGrid {
    let mut shape = Shape { nodes: 13, ..Shape::default() };
    shape.limits.spill_after_bytes = 1 << 10;
    change(&mut shape);
    SimGrid::new(7, shape)
}

#[test]
fn r19_rounds_and_audits_count_and_collect_any_tree_in_bounded_memory() {
    for tree in [
        WideTree { aimed_parents: true, ..SAME_CHILDREN },
        WideTree { leaves: 3_000, fan_out: 200, aimed_parents: true, ..SAME_CHILDREN },
        WideTree { leaves: 1_000, fan_out: 500, aimed_leaves: true, ..SAME_CHILDREN },
        WideTree { height: 32, ..SAME_CHILDREN },
    ] {
        let grid = grid_with(|shape| shape.settings.slots_per_node = 6);
        grid.write_tree(tree).unwrap();
        grid.collect();
        grid.delete("wide");
        grid.collect();
        assert_eq!(grid.settle().blocks, 0);
        ["a spilled page", "a pull in several parts"].into_iter().for_each(|mark| grid.assert_reached(mark));
    }
}

#[test]
fn r19_children_for_which_a_leader_has_no_memory_are_read_from_its_log() {
    let grid = grid_with(|shape| {
        (shape.settings.slots_per_node, shape.settings.checkpoint_after_bytes) = (0, 1 << 30);
        shape.limits = Limits::default();
    });
    for rooted in [false, false, true] {
        grid.write_tree(WideTree { leaves: 1_000, parents: 70, fan_out: 1_000, rooted, ..SAME_CHILDREN }).unwrap();
    }
    grid.collect();
    grid.assert_reached("children that are read from the log");
    assert_eq!(grid.settle().blocks, 1_071);
    grid.delete("wide");
    grid.collect();
    assert_eq!(grid.settle().blocks, 0);
}

#[test]
fn r18_a_pull_goes_on_where_it_was_when_its_sender_has_a_new_leader() {
    let grid = grid_with(|shape| shape.settings.slots_per_node = 2);
    grid.write_tree(SAME_CHILDREN).unwrap();
    grid.hold(Leg::Request, |_, pull: Pull| pull.leaders[0].1 != *pull.prefix.addresses().start());
    grid.execute(AdminCommand::Collect { audit: true });
    while !grid.has_reached("a held request") {
        grid.wait(Duration::from_millis(10));
    }
    grid.strike(&grid.peers()[..1], ProcessFault::Kill);
    grid.let_go();
    grid.wait(Duration::from_secs(5));
    grid.calm();
    grid.collect();
    grid.assert_reached("a replayed part of a round");
}

#[test]
fn r18_while_a_new_leader_is_slow_to_replay_its_part_the_others_pull_nothing_twice_and_ask_it_seldom() {
    let grid = grid_with(|shape| (shape.settings.slots_per_node, shape.limits) = (6, Limits::default()));
    grid.write_tree(SAME_CHILDREN).unwrap();
    grid.settle();
    let (epoch, dead, first) =
        (grid.epoch(), grid.peers()[..1].to_vec(), *grid.map().supernodes.keys().next().unwrap());
    grid.hold(Leg::Request, |_, _: Pull| true);
    grid.execute(AdminCommand::Collect { audit: false });
    while !grid.has_reached("a held request") {
        grid.wait(Duration::from_millis(10));
    }
    grid.strike(&dead, ProcessFault::Kill);
    grid.let_go();
    grid.hold(Leg::Request, move |_, step: Step| step.leader.prefix == first);
    grid.wait(Duration::from_secs(8));
    let pulls = Arc::new(Mutex::new(BTreeMap::<_, usize>::new()));
    let counted = pulls.clone();
    grid.hold(Leg::Request, move |_, pull: Pull| {
        let is_awaited = pull.leaders.iter().any(|(leader, _)| leader.prefix == first);
        *counted.lock().unwrap().entry((pull.prefix, is_awaited)).or_default() += 1;
        false
    });
    grid.wait(Duration::from_secs(10));
    let pulls = pulls.lock().unwrap().clone();
    assert!(!pulls.is_empty() && pulls.iter().all(|((_, is_awaited), count)| *is_awaited && *count < 40), "{pulls:?}");
    grid.let_go();
    grid.wait_for_map(|map| map.collection.epoch > epoch.next());
    grid.calm();
    grid.collect();
}

#[test]
fn r18_a_round_whose_temporary_file_rots_is_run_again() {
    let grid = grid_with(|_| ());
    grid.write_tree(SAME_CHILDREN).unwrap();
    grid.hold(Leg::Request, |_, _: Pull| true);
    grid.execute(AdminCommand::Collect { audit: true });
    while !grid.has_reached("a held request") {
        grid.wait(Duration::from_millis(10));
    }
    (0..200).for_each(|_| grid.rot_drafts(&grid.peers()[..1]));
    grid.let_go();
    grid.collect();
    grid.assert_reached("a spilled page that cannot be read");
}

fn grid_with_queues() -> SimGrid {
    let hardware = Hardware {
        cores: 4,
        message_time: Duration::from_micros(20),
        copy_bytes_per_second: 1 << 30,
        coding_bytes_per_second: 1 << 30,
        link_bytes_per_second: 1 << 30,
        disk_iops: 1_000,
        disk_bytes_per_second: 1 << 30,
        has_exact_disk_times: false,
    };
    grid_with(|shape| shape.hardware = Some(hardware))
}

#[test]
fn r18_a_round_ends_though_a_sender_takes_long_over_each_pull() {
    let grid = grid_with_queues();
    grid.write_tree(WideTree { leaves: 100, parents: 1, fan_out: 100, ..SAME_CHILDREN }).unwrap();
    grid.inject_disk_fault(&grid.peers()[..1], DiskFault::SlowDrafts(7_000));
    let epoch = grid.epoch();
    grid.execute(AdminCommand::Collect { audit: false });
    let has_ended_a_minute_later = |_| {
        grid.wait(Duration::from_secs(60));
        grid.epoch() > epoch.next()
    };
    assert!((0..60).any(has_ended_a_minute_later));
}

#[test]
fn r18_a_round_ends_though_no_pull_is_answered_in_its_first_timeout() {
    let grid = SimGrid::new(7, Shape::default());
    grid.back_up("monday", &grid.data(5_000));
    let (hold, epoch) = (|| grid.hold(Leg::Request, |_, _: Pull| true), grid.epoch());
    hold();
    grid.execute(AdminCommand::Collect { audit: false });
    // Pulls are let go only when all have waited for so long, so no retry is ever lucky.
    let has_ended_later = |_| {
        let held = grid.times_reached("a held request");
        grid.wait(Duration::from_secs(7));
        if grid.times_reached("a held request") == held {
            grid.let_go();
            grid.wait(Duration::from_millis(1));
            hold();
        }
        grid.epoch() > epoch.next()
    };
    assert!((0..200).any(has_ended_later));
    grid.assert_reached("a held request");
}

/// An idle disk is asked for its free space each second, but this one still tells that.
#[test]
fn r18_a_disk_whose_writes_hang_is_found_while_a_round_commits_nothing() {
    let grid = grid_with_queues();
    grid.write_tree(SAME_CHILDREN).unwrap();
    grid.settle();
    let (leader, epoch) = (&grid.peers()[..1], grid.epoch());
    grid.hold(Leg::Request, |_, _: Pull| true);
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait(Duration::from_secs(12));
    grid.assert_reached("a held request");
    assert_eq!(grid.peers()[0], leader[0]);
    grid.inject_disk_fault(leader, DiskFault::Slower(1_000_000));
    grid.wait(Duration::from_secs(30));
    assert!(!grid.peers().contains(&leader[0]));
    grid.let_go();
    grid.wait_for_map(|map| map.collection.epoch > epoch.next());
}

#[test]
fn r18_an_audit_ends_however_long_its_comparison_takes() {
    let grid = grid_with_queues();
    grid.write_tree(SAME_CHILDREN).unwrap();
    grid.collect();
    let is_audited = |Conclude(step)| step.levels.last().is_some_and(|level| level.phase == Phase::Audit);
    grid.hold(Leg::Request, move |_, conclude| is_audited(conclude));
    grid.execute(AdminCommand::Collect { audit: true });
    while !grid.has_reached("a held request") {
        grid.wait(Duration::from_millis(10));
    }
    let (audit, minute) = (grid.epoch(), Duration::from_secs(60));
    grid.inject_disk_fault(&grid.peers()[..1], DiskFault::SlowDrafts(2_000));
    grid.let_go();
    grid.wait(minute);
    assert_eq!(grid.epoch(), audit, "the comparison was to take longer than the coordinator waits for a request");
    (0..10).for_each(|_| grid.wait(minute));
    let collection = grid.status().collection;
    assert!(collection.audited == audit && !collection.audit_failed && grid.epoch() > audit, "{collection:?}");
}

#[test]
fn r13_a_round_that_has_no_room_to_spill_goes_on_in_memory() {
    let grid = grid_with(|shape| shape.disk_bytes = 16 << 20);
    grid.write_tree(SAME_CHILDREN).unwrap();
    grid.settle();
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Crowded(400_000));
    let epoch = grid.epoch();
    grid.execute(AdminCommand::Collect { audit: true });
    grid.wait_for_map(|map| map.collection.epoch > epoch.next());
    grid.assert_reached("a page that has no room to spill");
    assert!(grid.status().nodes.iter().all(|node| node.failed_disks == 0));
}

#[test]
fn r13_a_grid_that_is_full_of_metadata_audits_and_collects_it_and_takes_backups_again() {
    for (disk_bytes, tree) in [
        (4 << 20, WideTree { parents: 10, rooted: false, ..SAME_CHILDREN }),
        (1 << 20, WideTree { leaves: 200, parents: 2, fan_out: 200, rooted: false, ..SAME_CHILDREN }),
    ] {
        let grid = grid_with(|shape| (shape.nodes, shape.disk_bytes) = (12, disk_bytes));
        let ledger = grid.data(5_000);
        grid.back_up("ledger", &ledger);
        assert!((0..100).any(|_| grid.write_tree(tree).is_err()), "the grid has filled");
        grid.collect();
        grid.back_up("tuesday", &grid.data(60_000));
        assert!(grid.settle().nodes.iter().all(|node| node.failed_disks == 0));
        assert_eq!(grid.restore("ledger"), Ok(ledger));
    }
}

#[test]
fn children_and_entries_split_a_supernode_whose_data_is_small() {
    for tree in [SAME_CHILDREN, WideTree { leaves: 3_000, parents: 1, ..SAME_CHILDREN }] {
        let grid = grid_with(|shape| shape.settings.split_at_bytes = 100 << 10);
        grid.write_tree(tree).unwrap();
        grid.wait_for_map(|map| map.supernodes.len() > 1);
        grid.collect();
    }
}

#[test]
fn roots_split_a_supernode_unless_they_are_all_under_one_key() {
    let grid = grid_with(|shape| shape.settings.split_at_bytes = 8 << 10);
    let ledger = grid.data(100);
    (0..60).for_each(|_| drop(grid.back_up("ledger", &ledger)));
    grid.wait(Duration::from_secs(10));
    assert_eq!(grid.settle().supernodes.len(), 1);
    (0..60).for_each(|copy| drop(grid.back_up(&format!("ledger {copy}"), &ledger)));
    grid.wait_for_map(|map| map.supernodes.len() > 1);
    assert!(grid.settle().supernodes.len() < 8);
}

#[test]
fn backups_go_on_while_a_crowded_home_splits_again_and_again_on_slow_disks() {
    split_a_crowded_home_on_slow_disks();
}

#[test]
#[ignore = "known issue: a disk that takes seconds for a piece of a checkpoint is called slow, though all disks are like it"]
fn none_of_those_disks_is_called_slow() {
    assert!(!split_a_crowded_home_on_slow_disks().has_reached("a sidelined disk"));
}

fn split_a_crowded_home_on_slow_disks() -> SimGrid {
    let grid = grid_with(|shape| {
        shape.hardware = Some(Hardware { disk_bytes_per_second: 100 << 10, ..Hardware::HARD_DISK });
        (shape.settings.split_at_bytes, shape.limits) = (128 << 10, Limits::default());
    });
    grid.write_tree(WideTree { aimed_parents: true, ..SAME_CHILDREN }).unwrap();
    grid.back_up("monday", &grid.data(4 << 10));
    assert!(grid.settle().supernodes.len() > 16);
    grid
}
