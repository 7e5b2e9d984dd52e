//! R19: stories in which logs grow far beyond the size limits, which are scaled down for that.

use std::time::Duration;

use gridvault_protocol::limits::Limits;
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
fn r19_no_backup_is_lost_when_the_power_fails_just_after_a_trim_has_left_a_long_log() {
    let grid = grid_with(Limits { piece_bytes: 512, ..Limits::default() });
    grid.hold(Leg::Request, |_, Checkpointing(_, step)| matches!(step, CheckpointStep::Trim(_)));
    let [monday, tuesday, wednesday] = [10_000, 40_000, 500].map(|length| grid.data(length));
    grid.back_up("monday", &monday);
    wait_for(&grid, "a held request");
    grid.back_up("tuesday", &tuesday);

    grid.let_go();
    // Each journal then keeps the trim, and the batches that follow it, until the disk has been idle for a second.
    wait_for(&grid, "a trimmed log");
    grid.assert_reached("a log that is trimmed in several pieces");
    grid.back_up("wednesday", &wednesday);
    grid.blackout();
    assert_eq!(["monday", "tuesday", "wednesday"].map(|day| grid.restore(day)), [monday, tuesday, wednesday].map(Ok));
}

#[test]
fn r19_backups_wait_while_checkpoints_are_stuck_and_deletions_and_rounds_do_not() {
    let grid = grid_with(Limits { log_backlog_bytes: 8 << 10, ..Limits::default() });
    grid.hold(Leg::Request, |_, _: Checkpointing| true);
    let refused = (0..40).find(|day| grid.try_back_up(&day.to_string(), &grid.data(4_000)).is_err());
    assert!(refused.is_some_and(|day| day > 0), "the log grows without bound");
    grid.assert_reached(HELD_BACK);

    grid.retire("0");
    let epoch = grid.epoch();
    grid.order(gridvault_api::Order::Collect { audit: false });
    grid.wait_for_map(|map| map.collection.epoch > epoch.next());

    grid.let_go();
    let ledger = grid.data(40_000);
    grid.back_up("monday", &ledger);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}
