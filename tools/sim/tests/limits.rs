//! R19: what is written can be read back. Most of these scenarios scale the size limits down, to get far beyond them.

use std::time::Duration;

use gridvault_api::AdminCommand;
use gridvault_coordinator::{decode_map, encode_map};
use gridvault_protocol::{
    limits::{Limits, MAX_MAP_BYTES},
    map::Map,
    prefix::Prefix,
};
use gridvault_sim::{Leg, Shape, SimGrid};
use gridvault_wire::peer::{CheckpointStep, Checkpointing};

const HELD_BACK: &str = "a write that is held back for a checkpoint";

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
