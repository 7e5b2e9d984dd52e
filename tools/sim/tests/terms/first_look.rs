//! Writers wait until a new leader has heard what all 12 peers hold, and for nothing else that it has to do.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use gridvault_api::AdminCommand;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{Fill, TakeInventory};

use crate::grid;

#[test]
fn a_repair_that_began_before_all_peers_had_answered_holds_up_no_writer() {
    let grid = grid();
    grid.back_up("ledger", &grid.data(20_000));
    let (peers, is_late) = (grid.peers(), Arc::new(AtomicBool::new(true)));
    let (late, still_late) = (peers[7].clone(), is_late.clone());
    grid.hold(Leg::Request, move |to, _: TakeInventory| to == late && still_late.load(SeqCst));
    grid.hold(Leg::Request, |_, _: Fill| true);
    let term = grid.supernode().term;
    grid.strike(&peers[3..5], ProcessFault::Kill);
    grid.wait_for_map(|_| grid.supernode().term > term);
    grid.wait(Duration::from_secs(3));
    is_late.store(false, SeqCst);
    assert!(grid.finish(grid.begin_timed_back_up("tuesday")) < Duration::from_secs(3));
}

#[test]
fn an_owner_that_dies_before_its_first_inventory_holds_up_no_repair() {
    let mut shape = Shape { nodes: 13, ..Shape::default() };
    shape.settings.rebuild_after = Duration::from_secs(1);
    let grid = SimGrid::new(7, shape);
    let leaf = grid.first_leaf(&grid.back_up("ledger", &grid.data(2_000)));
    grid.settle();
    let (peers, term) = (grid.peers(), grid.supernode().term);
    grid.hold(Leg::Request, |_, _: TakeInventory| true);
    grid.destroy(&peers[3..4]);
    grid.wait_for_map(|_| grid.supernode().term > term);
    grid.wait(Duration::from_secs(1));
    // No node is left to take this one's place, so the term goes on.
    grid.destroy(&peers[7..8]);
    grid.wait(Duration::from_secs(10));
    grid.let_go();
    grid.wait(Duration::from_secs(30));
    assert_eq!(grid.slots_with_a_fragment_of(leaf), 11);
}

#[test]
fn a_commit_waits_for_no_repair_whichever_of_its_batches_three_deaths_interrupt() {
    for seed in 0..8 {
        let grid = SimGrid::new(seed, Shape::default());
        grid.back_up("monday", &grid.data(200_000));
        grid.execute(AdminCommand::SetBudget { bytes_per_second: 100 });
        let backup = grid.begin_back_up("tuesday", &grid.data(200_000), Duration::ZERO);
        grid.wait(Duration::from_millis(50 + 30 * seed));
        grid.strike(&grid.peers()[..3], ProcessFault::Kill);
        grid.finish(backup).unwrap();
    }
}
