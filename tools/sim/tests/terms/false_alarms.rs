//! A gateway does not take its own trouble in reaching nodes for their loss.

use std::time::Duration;

use gridvault_api::Health;
use gridvault_sim::Leg;
use gridvault_wire::control::ProbeNodes;

use crate::scrubs::grid_with_a_backup;

#[test]
fn a_gateway_that_gets_no_second_opinion_does_not_call_the_grid_unavailable() {
    let (grid, peers) = grid_with_a_backup(1, 18);
    grid.cut(&peers[11..], &peers[4..11]);
    grid.hold(Leg::Request, |_, ProbeNodes(nodes)| !nodes.is_empty());
    let health = grid.call(&peers[11], async |gateway| Ok(gateway.status().await?.health));
    assert_ne!(health, Ok(Health::Unavailable));
}

#[test]
fn a_gateway_that_hears_at_most_half_of_the_nodes_cannot_tell_unless_a_coordinator_misses_them_too() {
    let (grid, peers) = grid_with_a_backup(1, 12);
    let cannot_tell = || grid.call(&peers[0], async |gateway| gateway.view().await).unwrap().cannot_tell;
    grid.isolate(&peers[..6]);
    assert!(cannot_tell());
    grid.calm();
    grid.settle();
    grid.isolate(&peers[6..]);
    assert!(!cannot_tell() && !grid.status().cannot_tell);
}

#[test]
fn three_nodes_that_are_cut_off_with_the_coordinator_do_not_call_the_grid_unavailable() {
    let (grid, peers) = grid_with_a_backup(1, 12);
    let ledger = grid.data(3000);
    grid.back_up("ledger", &ledger);
    grid.settle();
    grid.cut(&[&peers[9..], &grid.coordinators()[..]].concat(), &peers[..9]);
    grid.wait(Duration::from_secs(10));
    assert!(grid.call(&peers[11], async |gateway| gateway.view().await).unwrap().cannot_tell);
    assert_eq!((grid.status().health, grid.restore("ledger")), (Health::Degraded, Ok(ledger)));
}
