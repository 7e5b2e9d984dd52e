//! P1: scenarios in which a disk keeps all its bytes, and a mistake about it could have them deleted.

use std::time::Duration;

use gridvault_api::{AdminCommand, AdminReply, Error, Health, NewBlock, Pace};
use gridvault_block::{Block, Compressed, Salt};
use gridvault_protocol::state::State;
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    control::{Fence, Prepare, Probe},
    peer::{AskBases, CheckLog, Fill, Join, Shard},
};

const A_WHILE: Duration = Duration::from_secs(30);

#[test]
fn a_disk_that_is_moved_to_another_node_deletes_nothing_that_is_counted_on() {
    let mut shape = Shape { nodes: 14, ..Shape::default() };
    (shape.settings.slots_per_node, shape.settings.rebuild_after) = (4, Duration::from_secs(1));
    let grid = SimGrid::new(7, shape);
    let (nodes, ledger) = (grid.nodes(), grid.data(40_000));
    grid.back_up("monday", &ledger);
    grid.salvage(&nodes[0], &nodes[13]);
    grid.wait(A_WHILE);
    grid.watch_fragments(A_WHILE / 3);

    grid.forget(&nodes[..1]);
    grid.wait_for_map(|map| map.nodes.values().any(|member| member.disks.len() == 2));
    grid.settle();
    grid.watch_fragments(A_WHILE / 10);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn a_file_that_cannot_be_read_for_a_while_is_not_replaced_by_holes() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (peers, ledger) = (grid.peers(), grid.data(500));
    grid.back_up("monday", &ledger);
    grid.settle();
    grid.inject_disk_fault(&peers[1..5], DiskFault::Unreadable(1.0));
    assert!(grid.restore("monday").is_err());
    grid.wait(A_WHILE);
    grid.calm();
    grid.wait(A_WHILE);
    assert_eq!(grid.restore("monday"), Ok(ledger));
    grid.settle();
}

#[test]
fn reads_that_fail_on_every_disk_leave_enough_checkpoints_for_three_more_failures() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.slots_per_node = 4;
    let grid = SimGrid::new(3, shape);
    let ledger = grid.data(300_000);
    grid.back_up("monday", &ledger);
    grid.wait(A_WHILE);
    grid.inject_disk_fault(&grid.nodes(), DiskFault::RunsUnreadable(0.7));
    for _ in 0..12 {
        grid.execute(AdminCommand::Scrub);
        grid.wait(2 * A_WHILE);
    }
    grid.assert_reached("a checkpoint that is too scarce to drop");
    for prefix in grid.map().supernodes.keys() {
        let has_state =
            |node: &&String| grid.durable_copy(node).state(*prefix).is_ok_and(|it| it.is_some_and(has_blocks));
        assert!(grid.nodes().iter().filter(has_state).count() > 3);
    }
    grid.calm();
    grid.settle();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

/// Each check of a log waits for the budget for so long that the leader gives it up, and asks the next peer. When the
/// budget is raised, all twelve read at once, and fail.
fn all_checks_of_a_log_fail_at_once(has_checkpoint: bool) {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.checkpoint_after_bytes = if has_checkpoint { 1 << 10 } else { 1 << 20 };
    let grid = SimGrid::new(7, shape);
    let ledger = grid.data(50_000);
    grid.back_up("monday", &ledger);
    grid.wait(A_WHILE);
    assert_eq!(grid.has_reached("a checkpoint"), has_checkpoint);
    grid.execute(AdminCommand::SetBudget { bytes_per_second: 1 });
    grid.execute(AdminCommand::Scrub);
    grid.wait(Duration::from_secs(100));
    grid.execute(AdminCommand::Scrub);
    (0..6).for_each(|_| grid.wait(Duration::from_secs(100)));
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Unreadable(1.0));
    grid.execute(AdminCommand::SetBudget { bytes_per_second: 1 << 30 });
    grid.wait(A_WHILE);
    grid.calm();
    let has_state = |node: &&String| {
        grid.durable_copy(node).state(grid.supernode().prefix).is_ok_and(|it| it.is_some_and(has_blocks))
    };
    let left = grid.nodes().iter().filter(has_state).count();
    assert!(left >= 7, "only {left} disks have kept the supernode's state");
    grid.settle();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r3_disks_that_all_fail_to_read_their_logs_do_not_all_drop_them() {
    all_checks_of_a_log_fail_at_once(false);
}

#[test]
fn r3_disks_that_fail_to_read_their_checkpoints_at_once_do_not_count_on_each_other() {
    all_checks_of_a_log_fail_at_once(true);
}

/// Stand-ins stay in the map until the owners that they stood in for have caught up. Their logs lack the latest backup.
#[test]
fn r3_a_disk_that_fails_to_read_its_log_does_not_count_on_stale_logs() {
    let mut shape = Shape { nodes: 21, ..Shape::default() };
    shape.settings.checkpoint_after_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    let (peers, ledger) = (grid.peers(), grid.data(500));
    grid.hold(Leg::Request, |_, _: Fill| true);
    for absent in peers[1..].chunks(3).take(3) {
        grid.strike(absent, ProcessFault::Kill);
        grid.back_up("monday", &grid.data(500));
        grid.revive(absent);
        grid.wait_for_map(|map| map.slots().all(|slot| slot.absent_owner.is_none()));
    }
    grid.back_up("friday", &ledger);
    let (map, supernode) = (grid.map(), grid.supernode());
    assert!(supernode.slots.iter().flat_map(|slot| &slot.previous_owners).count() >= 7);

    grid.inject_disk_fault(&peers, DiskFault::Unreadable(1.0));
    for shard in Shard::all_of(&supernode).filter(|shard| shard.is_owners(&supernode)) {
        assert!(grid.ask(&map.nodes[&shard.holder.node].info.name, &CheckLog(shard)).is_err());
    }
    let has_log =
        |node: &&String| grid.durable_copy(node).state(supernode.prefix).is_ok_and(|it| it.is_some_and(has_blocks));
    let left = peers.iter().filter(has_log).count();
    assert!(left >= 7, "only {left} disks have kept the whole log");
    grid.let_go();
    grid.calm();
    grid.settle();
    assert_eq!(grid.restore("friday"), Ok(ledger));
}

/// A new leader fails to read its log, and its disk stalls as it drops the log. So the leader is deposed in mid-drop.
#[test]
fn r3_a_leader_that_is_deposed_while_it_drops_its_log_does_not_go_on_offering_it() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.checkpoint_after_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    grid.back_up("monday", &grid.data(5_000));
    grid.settle();
    let (peers, before) = (grid.peers(), grid.supernode());
    grid.hold(Leg::Reply, |_, _: Join| true);
    grid.strike(&peers[..1], ProcessFault::Kill);
    grid.wait_for_map(|map| map.supernodes[&before.prefix].term > before.term);
    let (leader, term) = (&grid.peers()[..1], grid.supernode().term);
    grid.inject_disk_fault(leader, DiskFault::Unreadable(1.0));
    grid.let_go();
    grid.hold(Leg::Reply, |_, _: AskBases| true);
    grid.wait(Duration::from_millis(300));
    grid.inject_disk_fault(leader, DiskFault::Stalled);
    grid.let_go();
    grid.wait(Duration::from_millis(300));
    grid.assert_reached("a rotten log");
    grid.isolate(leader);
    grid.wait_for_map(|map| map.supernodes[&before.prefix].term > term);
    grid.calm();
    grid.inject_disk_fault(leader, DiskFault::Stalled);
    grid.wait(A_WHILE / 6);
    grid.calm();
    grid.settle();

    let has_log =
        |node: &&String| grid.durable_copy(node).state(before.prefix).is_ok_and(|it| it.is_some_and(has_blocks));
    assert_eq!(grid.peers().iter().filter(has_log).count(), 12);
}

/// With no spare node, a death changes no map, so nothing is written that would show the drives to be dead.
#[test]
fn r8_drives_that_die_while_idle_do_not_let_a_node_be_forgotten() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let peers = grid.peers();
    grid.back_up("monday", &grid.data(5_000));
    grid.settle();
    grid.wait(A_WHILE);
    grid.inject_disk_fault(&peers[1..4], DiskFault::Dead);
    grid.wait(3 * A_WHILE);
    let margin = grid.status().margin.nodes;

    grid.strike(&peers[4..5], ProcessFault::Kill);
    grid.wait(A_WHILE / 6);
    let forget = AdminCommand::Forget { node: peers[4].clone(), accept_data_loss: false };
    let refusal =
        grid.call(&peers[0], async |gateway| gateway.execute_with_ticket(forget).await).err().map(|it| it.to_string());
    assert!(margin == 0 && refusal.as_ref().is_some_and(|it| it.contains("could lose data")), "{margin}, {refusal:?}");
}

fn idle_grid_of_twelve() -> SimGrid {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    grid.back_up("monday", &grid.data(5_000));
    grid.settle();
    grid.wait(A_WHILE / 3);
    grid
}

/// No drive has yet had a reason to notice, and one that only fails its reads never will.
#[test]
fn r20_a_node_is_forgotten_only_on_the_word_of_drives_that_answer_now() {
    for fault in [Some(DiskFault::Dead), Some(DiskFault::Stalled), Some(DiskFault::OnlyCached), None] {
        let grid = idle_grid_of_twelve();
        let peers = grid.peers();
        let forget = AdminCommand::Forget { node: peers[4].clone(), accept_data_loss: false };
        let forget = || grid.call(&peers[0], async |gateway| gateway.execute_with_ticket(forget.clone()).await);
        grid.strike(&peers[4..5], ProcessFault::Kill);
        grid.wait(A_WHILE / 6);
        match fault {
            Some(fault) => grid.inject_disk_fault(&peers[1..4], fault),
            None => grid.empty_disks(&peers[1..4]),
        }
        let refusal = forget().err().map(|it| it.to_string()).unwrap_or_default();
        assert!(refusal.contains("only 8 of"), "{fault:?}: {refusal}");

        // Disks that were emptied have failed by now.
        if fault.is_some() {
            assert!(peers[1..4].iter().all(|name| refusal.contains(name)), "{fault:?}: {refusal}");
            grid.inject_disk_fault(&peers[1..2], DiskFault::Quick);
            assert!(matches!(forget(), Ok(AdminReply::Forgotten(cost)) if cost.fewest_fragments == 9), "{fault:?}");
        }
    }
}

#[track_caller]
fn assert_three_disks_leave_the_margin(grid: &SimGrid) {
    grid.wait(4 * A_WHILE);
    let status = grid.status();
    let failed_disks: u32 = status.nodes.iter().map(|node| node.failed_disks).sum();
    assert_eq!((status.health, status.margin.nodes, failed_disks), (Health::Degraded, 0, 3));
}

#[test]
fn r8_idle_drives_that_hang_leave_the_margin_until_they_answer() {
    for is_full in [false, true] {
        let grid = idle_grid_of_twelve();
        let drives = &grid.peers()[1..4];
        if is_full {
            make_overflow(&grid, drives);
        }
        grid.inject_disk_fault(drives, DiskFault::Stalled);
        assert_three_disks_leave_the_margin(&grid);
        grid.calm();
        assert_eq!(grid.settle().margin.nodes, 3);
    }
}

/// They may only be frozen for a snapshot, and go on serving reads.
#[test]
fn four_stalled_disks_leave_no_margin_but_are_not_called_unavailable() {
    let grid = idle_grid_of_twelve();
    grid.inject_disk_fault(&grid.peers()[1..5], DiskFault::Stalled);
    grid.wait(4 * A_WHILE);
    let status = grid.status();
    assert_eq!((status.health, status.margin.nodes, status.obstacle), (Health::Degraded, 0, None));
}

#[test]
fn r8_idle_drives_that_die_while_they_are_full_leave_the_margin() {
    let grid = idle_grid_of_twelve();
    let drives = &grid.peers()[1..4];
    make_overflow(&grid, drives);
    grid.inject_disk_fault(drives, DiskFault::Dead);
    assert_three_disks_leave_the_margin(&grid);
}

fn make_overflow(grid: &SimGrid, nodes: &[String]) {
    grid.inject_disk_fault(nodes, DiskFault::KeptFull);
    grid.execute(AdminCommand::SetBudget { bytes_per_second: 1 << 30 });
    grid.wait(A_WHILE / 3);
    grid.assert_reached("a commit to the overflow");
}

#[test]
fn r8_idle_drives_whose_files_are_deleted_leave_the_margin() {
    let grid = idle_grid_of_twelve();
    grid.empty_disks(&grid.peers()[1..4]);
    assert_three_disks_leave_the_margin(&grid);
}

#[test]
fn idle_disks_that_cannot_be_read_for_a_while_have_not_failed() {
    for fault in [DiskFault::Unreadable(1.0), DiskFault::NoDescriptors, DiskFault::OutOfMemory("")] {
        let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
        grid.back_up("monday", &grid.data(5_000));
        grid.settle();
        grid.wait(A_WHILE);
        let before = grid.supernode();
        grid.inject_disk_fault(&grid.nodes(), fault);
        grid.wait(3 * A_WHILE);
        grid.calm();
        assert_eq!((grid.settle().margin.nodes, grid.supernode()), (3, before), "{fault:?}");
    }
}

#[test]
fn r11_a_read_error_that_passes_does_not_make_a_direct_write_look_torn() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (nodes, data) = (grid.nodes(), grid.data(5_000));
    grid.inject_disk_fault(&nodes, DiskFault::Quick);
    grid.back_up("monday", &grid.data(5_000));
    let address = Block::leaf(data.clone()).address(Salt::default());
    let block = NewBlock { address, children: Vec::new(), compressed: Compressed::raw(data) };
    grid.call(&nodes[0], async |gateway| gateway.write(vec![block], Pace::Prompt).await).unwrap();
    grid.strike(&nodes, ProcessFault::Kill);
    grid.inject_disk_fault(&nodes[..4], DiskFault::OutOfMemory("container"));
    grid.revive(&nodes);
    grid.wait(A_WHILE);
    grid.calm();
    grid.settle();
    assert_eq!(grid.holders_of(address).len(), 12);
}

fn has_blocks(state: State) -> bool {
    !state.index.is_empty()
}

#[test]
fn disks_that_change_places_in_a_grid_of_twelve_keep_their_slots() {
    for swaps in [1, 6] {
        let mut shape = Shape { nodes: 12, ..Shape::default() };
        shape.settings.slots_per_node = 4;
        let grid = SimGrid::new(7, shape);
        let (nodes, ledger) = (grid.nodes(), grid.data(40_000));
        grid.back_up("monday", &ledger);
        nodes.chunks(2).take(swaps).for_each(|pair| grid.swap_disks(&pair[0], &pair[1]));
        grid.back_up("tuesday", &grid.data(4_000));
        grid.settle();
        grid.watch_fragments(A_WHILE / 10);
        assert_eq!(grid.restore("monday"), Ok(ledger));
    }
}

#[test]
fn r12_a_node_that_gets_the_disk_of_another_peer_does_not_serve_two_slots() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (nodes, ledger) = (grid.nodes(), grid.data(40_000));
    grid.back_up("monday", &ledger);
    grid.salvage(&nodes[0], &nodes[1]);
    grid.wait(A_WHILE / 10);
    grid.execute(AdminCommand::Forget { node: nodes[0].clone(), accept_data_loss: false });
    grid.wait_for_map(|map| map.nodes.values().any(|member| member.disks.len() == 2));
    grid.wait(A_WHILE);
    assert!(grid.try_back_up("tuesday", &grid.data(4_000)).is_err(), "R4: there are only 11 nodes");
    assert_eq!(grid.restore("monday"), Ok(ledger));

    grid.add_node();
    grid.back_up("wednesday", &grid.data(4_000));
    grid.settle();
    grid.watch_fragments(A_WHILE / 10);
}

#[test]
fn a_disk_that_ran_out_of_space_finds_that_it_has_some_again_though_requests_keep_it_busy() {
    let grid = SimGrid::new(7, Shape::default());
    let (node, supernode) = (&grid.peers()[..1], grid.supernode());
    let fence = Fence { holder: supernode.leading_slot().owner, prefix: supernode.prefix, term: supernode.term };
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.inject_disk_fault(node, DiskFault::Crowded(0));
    assert!(grid.ask(&node[0], &fence).is_ok());
    grid.wait(A_WHILE / 10);

    grid.calm();
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    let has_space = |generation| {
        grid.ask(&node[0], &Prepare { generation }).unwrap();
        grid.wait(Duration::from_millis(300));
        grid.ask(&node[0], &Probe::default()).unwrap().disks.iter().all(|disk| !disk.full && !disk.failed)
    };
    assert!((100..130).any(has_space));
}

#[test]
fn a_block_is_not_called_lost_while_its_fragments_are_in_journals_that_cannot_be_replayed() {
    let grid = SimGrid::new(7, Shape::default());
    let ledger = grid.data(2_000);
    let leaf = grid.first_leaf(&grid.back_up("monday", &ledger));
    let (peers, term) = (grid.peers(), grid.supernode().term);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.lose_all_unsynced(&peers[1..4]);
    grid.inject_disk_fault(&peers[1..4], DiskFault::Crowded(0));
    grid.revive(&peers[1..4]);
    grid.wait_for_map(|_| grid.supernode().term > term);
    grid.wait(Duration::from_secs(3));
    grid.destroy(&peers[4..5]);
    grid.wait(Duration::from_secs(3));
    grid.forget_accepting_loss(&peers[4..5]);
    grid.wait(Duration::from_secs(3));

    let read = grid.call(&peers[0], async |gateway| gateway.read(vec![leaf], &|_| Ok(())).await.map(drop));
    assert_eq!(read, Ok(()));
    grid.calm();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn a_block_is_not_called_lost_on_the_word_of_disks_that_have_failed() {
    let grid = SimGrid::new(7, Shape::default());
    let (peers, term) = (grid.peers(), grid.supernode().term);
    let past = grid.snapshot(&peers[1..4]);
    let leaf = grid.first_leaf(&grid.back_up("monday", &grid.data(2_000)));
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.roll_back(past);
    grid.inject_disk_fault(&peers[1..4], DiskFault::Failing(1.0));
    grid.revive(&peers[1..4]);
    grid.wait_for_map(|_| grid.supernode().term > term);
    grid.wait(Duration::from_secs(3));
    grid.destroy(&peers[4..5]);
    grid.wait(Duration::from_secs(3));
    grid.forget_accepting_loss(&peers[4..5]);
    grid.wait(Duration::from_secs(3));

    let read = grid.call(&peers[0], async |gateway| gateway.read(vec![leaf], &|_| Ok(())).await.map(drop));
    assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
}

#[test]
fn r11_a_disk_that_cannot_read_what_it_has_just_written_has_failed_until_it_can() {
    for fault in [DiskFault::OnlyCached, DiskFault::Unreadable(1.0)] {
        let grid = SimGrid::new(1, Shape::default());
        let (peers, ledger) = (grid.peers(), grid.data(30_000));
        grid.back_up("monday", &ledger);
        grid.wait(A_WHILE / 6);
        grid.inject_disk_fault(&peers[1..4], fault);
        grid.execute(AdminCommand::Scrub);
        grid.wait(2 * A_WHILE);
        let failed_disks = || grid.status().nodes.iter().map(|node| node.failed_disks).sum::<u32>();
        assert_eq!(failed_disks(), 3, "{fault:?}");
        grid.assert_reached("a disk that cannot read what it has written");
        grid.wait_until_healthy();
        grid.strike(&peers[4..7], ProcessFault::PowerOff);
        assert_eq!(grid.restore("monday"), Ok(ledger));

        grid.calm();
        grid.wait(A_WHILE);
        assert_eq!(failed_disks(), 0, "{fault:?}");
    }
}

#[test]
fn a_scrub_mends_rot_that_the_cache_hides() {
    for files in ["container", "/log", "/run"] {
        let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
        let (peers, ledger) = (grid.peers(), grid.data(100_000));
        grid.back_up("monday", &ledger);
        grid.carry_out(AdminCommand::Scrub);
        grid.wait(A_WHILE);
        grid.rot_under_cache(&peers[1..4], files);
        grid.carry_out(AdminCommand::Scrub);
        grid.settle();
        grid.assert_reached(if files == "container" { "a rotten fragment" } else { "a rotten log" });
        grid.strike(&peers[1..7], ProcessFault::PowerOff);
        grid.revive(&peers[1..4]);
        assert_eq!(grid.restore("monday"), Ok(ledger), "after rot in {files}");
    }
}
