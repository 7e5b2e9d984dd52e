//! R13: scenarios in which background work is short of budget or of room. Their time is virtual, so it is exact.

use std::time::Duration;

use gridvault_api::{AdminCommand, Health, Parity, Status};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{
    Append, Checkpointing, Compare, CopyFragments, FragmentSpan, Reach, ReadFragments, Urgency,
};

/// Each node holds over 20,000 bytes of the backup, and may work through a quarter of that in this time.
const A_WHILE: Duration = Duration::from_secs(20);

fn on_a_small_budget() -> SimGrid {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    // So that it is the containers that take the time, each of them whole.
    shape.settings.checkpoint_after_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    (0..20).for_each(|number| drop(grid.back_up(&format!("page {number}"), &grid.data(10_000))));
    grid.settle();
    grid.carry_out(AdminCommand::SetBudget { bytes_per_second: 250 });
    grid
}

fn status(grid: &SimGrid) -> Status {
    grid.call(&grid.peers()[0], async |gateway| gateway.status().await).unwrap()
}

#[test]
fn r13_a_repair_goes_no_faster_than_the_budget_and_speeds_up_when_that_is_raised() {
    let grid = on_a_small_budget();
    grid.wipe(&grid.peers()[5..6]);
    grid.calm();
    grid.wait(A_WHILE);
    assert!(status(&grid).pending_bytes > 15_000, "{:?}", status(&grid));

    grid.carry_out(AdminCommand::SetBudget { bytes_per_second: 1 << 20 });
    grid.wait(A_WHILE);
    assert_eq!((status(&grid).pending_bytes, status(&grid).health), (0, Health::Healthy));
}

#[test]
fn r13_copies_that_their_callers_have_given_up_take_no_budget() {
    let grid = on_a_small_budget();
    let (node, supernode) = (grid.peers().remove(0), grid.supernode());
    let (prefix, holder) = (supernode.prefix, supernode.leading_slot().owner);
    // Each takes the budget of four seconds.
    let span =
        FragmentSpan { prefix, container: Default::default(), slot: 0, offset: 0, length: 1000, parity: Parity::Three };
    let read = ReadFragments { holder, spans: vec![span], reach: Reach::Exact, waited: Duration::ZERO, token: None };
    let copy = CopyFragments(read, Urgency::Normal);
    assert!(grid.ask_at_once(&node, &copy, 100, A_WHILE) < 10);
    grid.wait(Duration::from_secs(10));
    assert_eq!(grid.ask_at_once(&node, &copy, 3, A_WHILE), 3);
}

#[test]
fn r13_a_backup_in_flight_when_three_peers_die_waits_for_no_repair() {
    for (seed, apart) in [(1, 0), (2, 1500), (3, 4000)] {
        let mut shape = Shape::default();
        (shape.settings.container_bytes, shape.settings.rebuild_after) = (64 << 10, Duration::ZERO);
        let grid = SimGrid::new(seed, shape);
        grid.back_up("ledger", &grid.data(300_000));
        grid.settle();
        grid.carry_out(AdminCommand::SetBudget { bytes_per_second: 10 });
        let peers = grid.peers();
        for peer in &peers[1..3] {
            grid.strike(std::slice::from_ref(peer), ProcessFault::Kill);
            grid.wait(Duration::from_millis(apart));
        }
        grid.back_up("before", &grid.data(20_000));
        grid.hold(Leg::Reply, |_, append: Append| append.fragments.is_some());
        let backup = grid.begin_timed_back_up("in flight");
        grid.wait(Duration::from_millis(300));
        grid.strike(&grid.peers()[..1], ProcessFault::Kill);
        grid.let_go();
        let took = grid.finish(backup);
        grid.assert_reached("an unconfirmed batch");
        grid.wait(Duration::from_secs(2));
        let status = grid.status();
        assert!(took < Duration::from_secs(5) && status.pending_bytes > 0, "seed {seed}: {took:?}, {status:?}");
    }
}

#[test]
fn r19_backups_wait_for_no_checkpoint_however_low_the_budget_even_if_new_peers_lack_the_last() {
    let mut shape = Shape::default();
    (shape.limits.log_backlog_bytes, shape.settings.checkpoint_after_bytes) = (32 << 10, 1 << 10);
    let grid = SimGrid::new(7, shape);
    grid.back_up("ledger", &grid.data(100_000));
    grid.settle();
    grid.carry_out(AdminCommand::SetBudget { bytes_per_second: 1 });
    grid.strike(&grid.peers()[..3], ProcessFault::Kill);
    grid.wait(A_WHILE);
    let checkpoints = grid.times_reached("a checkpoint");
    (0..6).for_each(|night| drop(grid.back_up(&format!("night {night}"), &grid.data(100_000))));
    assert!(grid.times_reached("a checkpoint") > checkpoints + 1);
    assert!(grid.status().pending_bytes > 0, "repairs keep to the budget");
}

#[test]
fn r13_a_checkpoint_that_finds_no_room_waits_and_fails_no_disk() {
    let grid = SimGrid::new(7, Shape { nodes: 12, disk_bytes: 8 << 20, ..Shape::default() });
    let ledger = grid.data(200_000);
    grid.hold(Leg::Request, |_, _: Checkpointing| true);
    grid.back_up("ledger", &ledger);
    grid.wait(Duration::from_secs(5));
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Crowded(2_000));
    grid.wait(Duration::from_secs(2));
    grid.let_go();
    grid.wait(Duration::from_secs(5));
    assert!(status(&grid).nodes.iter().all(|node| node.failed_disks == 0));
    grid.assert_reached("a checkpoint that has no room");

    grid.calm();
    grid.wait(A_WHILE);
    grid.assert_reached("a checkpoint");
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}

#[test]
fn r13_a_copy_of_a_log_that_finds_no_room_waits_and_fails_no_disk() {
    let mut shape = Shape { nodes: 13, disk_bytes: 8 << 20, ..Shape::default() };
    shape.settings.checkpoint_after_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    let (ledger, peers) = (grid.data(200_000), grid.peers());
    grid.back_up("ledger", &ledger);
    let spare: Vec<_> = grid.nodes().into_iter().filter(|node| !peers.contains(node)).collect();
    // Its room goes after it has been chosen, and before it copies.
    grid.hold(Leg::Request, |_, _: Compare| true);
    grid.strike(&peers[11..], ProcessFault::Kill);
    grid.wait_for_map(|_| grid.peers().contains(&spare[0]));
    grid.inject_disk_fault(&spare, DiskFault::Crowded(30_000));
    grid.wait(Duration::from_millis(1100));
    grid.let_go();
    grid.wait(Duration::from_secs(5));
    assert!(status(&grid).nodes.iter().all(|node| node.failed_disks == 0));
    grid.assert_reached("a log that has no room");

    grid.calm();
    grid.settle();
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}
