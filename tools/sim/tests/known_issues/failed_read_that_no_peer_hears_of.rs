//! A read fails on a lost block at a gateway that can tell neither the leader nor the other peers. A new backup relies on
//! that block until another read or repair comes upon it. See journal 890.

use std::time::Duration;

use gridvault_sim::{Leg, Shape, SimGrid};
use gridvault_wire::{
    leader::Unreadable,
    peer::{Fill, Quarantine},
};

#[test]
#[ignore = "a known issue"]
fn no_backup_relies_on_a_block_whose_failed_read_no_peer_has_heard_of() {
    let grid = SimGrid::new(7, Shape { nodes: 14, ..Shape::default() });
    grid.expect_losses(true);
    let (peers, ledger) = (grid.peers(), grid.data(3000));
    grid.back_up("monday", &ledger);
    grid.settle();
    grid.wait(Duration::from_secs(5));
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.hold(Leg::Request, |_, _: Unreadable| true);
    grid.hold(Leg::Request, |_, _: Quarantine| true);
    grid.spoil(&peers[1..5], "container", 0);
    assert!(grid.restore("monday").is_err());

    grid.back_up("tuesday", &ledger);
    assert!(grid.restore("tuesday") == Ok(ledger), "the new backup is broken too");
}
