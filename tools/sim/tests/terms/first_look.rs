//! Writers wait until a new leader has heard what all 12 peers hold, and for nothing else that it has to do.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use gridvault_sim::{Leg, ProcessFault};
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
