//! R19: what is written can be read back. Most of these scenarios scale the size limits down, to get far beyond them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use gridvault_api::{AdminCommand, Amendment, RequestId, Root, RootRequest, Version};
use gridvault_coordinator::{decode_map, encode_map};
use gridvault_protocol::{
    limits::{Limits, MAX_MAP_BYTES},
    map::Map,
    prefix::Prefix,
};
use gridvault_sim::{Leg, Shape, SimGrid};
use gridvault_wire::peer::{CheckpointStep, Checkpointing, Fill};

const HELD_BACK: &str = "a write that is held back for a checkpoint";
const PAGE_LOST: &str = "a spilled page that cannot be read";

fn grid_with(limits: Limits) -> SimGrid {
    let mut shape = Shape { nodes: 12, limits, ..Shape::default() };
    shape.settings.checkpoint_after_bytes = 1 << 10;
    SimGrid::new(7, shape)
}

fn wait_for(grid: &SimGrid, mark: &str) {
    for _ in 0..60_000 {
        if !grid.has_reached(mark) {
            grid.wait(Duration::from_millis(1));
        }
    }
    grid.assert_reached(mark);
}

#[test]
fn r19_a_power_cut_at_any_moment_of_a_long_trim_costs_no_disk_its_log() {
    let grid = grid_with(Limits { piece_bytes: 512, ..Limits::default() });
    grid.hold(Leg::Request, |_, Checkpointing(_, step)| matches!(step, CheckpointStep::Trim(_)));
    let [monday, tuesday] = [10_000, 40_000].map(|length| grid.data(length));
    grid.back_up("monday", &monday);
    wait_for(&grid, "a held request");
    grid.back_up("tuesday", &tuesday);
    let acknowledged = grid.durable_copy(&grid.peers()[0]).last(Prefix::ALL);

    grid.let_go();
    wait_for(&grid, "a trim that leaves a long log");
    // The other disks are each at some other step of the same trim.
    for _ in 0..50 {
        grid.wait(Duration::from_millis(1));
        assert!(grid.nodes().iter().all(|node| grid.durable_copy(node).last(Prefix::ALL) >= acknowledged));
    }
    grid.blackout();
    grid.settle();
    assert_eq!(["monday", "tuesday"].map(|day| grid.restore(day)), [monday, tuesday].map(Ok));
}

#[test]
fn r19_backups_wait_while_checkpoints_are_stuck_and_deletions_and_rounds_do_not() {
    let grid = grid_with(Limits { log_backlog_bytes: 8 << 10, ..Limits::default() });
    grid.hold(Leg::Request, |_, _: Checkpointing| true);
    let refused = (0..40).find(|day| grid.try_back_up(&day.to_string(), &grid.data(4_000)).is_err());
    assert!(refused.is_some_and(|day| day > 0), "the log grows without bound");
    grid.assert_reached(HELD_BACK);

    grid.delete("0");
    let epoch = grid.epoch();
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait_for_map(|map| map.collection.epoch > epoch.next());

    grid.let_go();
    let ledger = grid.data(40_000);
    grid.back_up("monday", &ledger);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r2_a_root_that_is_held_back_for_longer_than_its_epoch_lasts_is_written_once() {
    let mut shape = Shape { limits: Limits { log_backlog_bytes: 8 << 10, ..Limits::default() }, ..Shape::default() };
    (shape.settings.checkpoint_after_bytes, shape.settings.postpone_at_most) = (1 << 10, Duration::from_secs(3));
    let grid = SimGrid::new(7, shape);
    let ledger = grid.data(1_000);
    grid.back_up("sunday", &ledger);
    grid.hold(Leg::Request, |_, _: Checkpointing| true);
    assert!((0..40).any(|day| grid.try_back_up(&day.to_string(), &grid.data(4_000)).is_err()));

    let (epoch, backup) = (grid.epoch(), grid.begin_back_up("monday", &ledger, Duration::ZERO));
    grid.wait(Duration::from_secs(3));
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait_for_map(|map| map.collection.epoch > epoch.next().next());
    grid.let_go();
    assert_eq!(grid.finish(backup).unwrap().version, Version(1));
}

#[test]
fn r19_no_map_is_stored_that_could_not_be_read_back() {
    let map = grid_with(Limits::default()).map();
    let stored_with_rack_of = |bytes| {
        let (mut map, node) = (Map::clone(&map), map.nodes.keys().next().unwrap());
        map.nodes[node].info.rack = "r".repeat(bytes);
        encode_map(&map)
    };
    assert!(decode_map(&stored_with_rack_of(MAX_MAP_BYTES - (64 << 10)).unwrap()).is_ok());
    assert!(stored_with_rack_of(MAX_MAP_BYTES).is_err());
}

#[test]
fn r19_a_hold_can_be_lifted_for_as_long_as_a_version_can_be_deleted() {
    let grid = grid_with(Limits { log_backlog_bytes: 8 << 10, ..Limits::default() });
    grid.hold(Leg::Request, |_, _: Checkpointing| true);
    let root = grid.back_up("held", &grid.data(100));
    let hold = |id, root: &Root, until_ms| {
        let request =
            RootRequest::new(RequestId([id; 16]), grid.epoch(), root.key.clone(), Amendment::hold(root, until_ms));
        grid.call(&grid.peers()[0], async |gateway| gateway.commit(Vec::new(), request, &|| true).await)
    };
    let held = hold(1, &root, u64::MAX).unwrap().unwrap();
    assert!((0..40).any(|day| grid.try_back_up(&day.to_string(), &grid.data(4_000)).is_err()));
    grid.assert_reached(HELD_BACK);

    assert!(hold(2, &held, u64::MAX - 1).is_err(), "any other change waits");
    hold(3, &held, 0).unwrap();
    grid.delete("held");
}

#[test]
fn a_checkpoint_that_cannot_read_its_temporary_file_starts_again_and_the_log_is_kept() {
    let grid = grid_with(Limits { piece_bytes: 512, spill_after_bytes: 1 << 10, ..Limits::default() });
    // A trim writes the new log as a temporary file too, and that one must not rot.
    grid.hold(Leg::Request, |_, Checkpointing(_, step)| matches!(step, CheckpointStep::Trim(_)));
    let (ledger, leader) = (grid.data(200_000), &grid.peers()[..1]);
    let backup = grid.begin_back_up("monday", &ledger, Duration::ZERO);
    for _ in 0..20_000 {
        if !grid.has_reached(PAGE_LOST) {
            grid.rot_drafts(leader);
            grid.wait(Duration::from_millis(1));
        }
    }
    grid.assert_reached(PAGE_LOST);
    grid.let_go();
    grid.finish(backup).unwrap();
    wait_for(&grid, "a checkpoint");
    grid.settle();
    assert!(!grid.has_reached("a rotten log"));
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r19_a_request_that_is_lost_without_a_trace_does_not_hold_backups_up() {
    for loses_fills in [false, true] {
        let grid = grid_with(Limits { log_backlog_bytes: 8 << 10, ..Limits::default() });
        grid.back_up("sunday", &grid.data(4_000));
        let is_lost = Arc::new(AtomicBool::new(true));
        let (fills, checkpoints) = (is_lost.clone(), is_lost.clone());
        grid.hold(Leg::Request, move |_, _: Fill| loses_fills && fills.load(SeqCst));
        grid.hold(Leg::Request, move |_, _: Checkpointing| !loses_fills && checkpoints.load(SeqCst));
        grid.execute(AdminCommand::Scrub);
        grid.back_up("monday", &grid.data(4_000));
        wait_for(&grid, "a held request");
        // Later requests get through. Those that are held stay so.
        is_lost.store(false, SeqCst);
        (0..40).for_each(|day| drop(grid.back_up(&day.to_string(), &grid.data(4_000))));
    }
}
