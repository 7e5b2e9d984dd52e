//! R8: maps that a rebuild of the registry has missed, because they were on their way or on a node that was away.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use gridvault_api::Order;
use gridvault_block::Packed;
use gridvault_sim::{Blow, Leg, SimGrid};
use gridvault_wire::control::SavedMap;

use crate::{grid, key, leaf, read, write};

/// The first rebuilt map, and what `change` makes of it, reach only the leader, which the second rebuild misses.
/// Returns that leader, still frozen. The coordinators are stopped.
fn rebuild_twice(grid: &SimGrid, change: impl FnOnce()) -> String {
    grid.back_up("ledger", &grid.data(100));
    let (leader, is_hidden) = (grid.peers()[0].clone(), Arc::new(AtomicBool::new(true)));
    let (hides_maps, hides_gossip, spared) = (is_hidden.clone(), is_hidden.clone(), leader.clone());
    grid.hold_maps(move |to, _| hides_maps.load(SeqCst) && to != spared);
    grid.hold(Leg::Request, move |_, request: SavedMap| request.after > 0 && hides_gossip.load(SeqCst));
    grid.lose_and_rebuild_registry();
    grid.wait(Duration::from_secs(5));
    change();
    grid.wait(Duration::from_millis(300));

    grid.strike(std::slice::from_ref(&leader), Blow::Freeze);
    grid.strike(&grid.coordinators(), Blow::Kill);
    grid.lose_and_rebuild_registry();
    is_hidden.store(false, SeqCst);
    leader
}

fn begin_a_term(grid: &SimGrid) {
    let (peer, term) = (&grid.peers()[5..6], grid.supernode().term);
    grid.strike(peer, Blow::Kill);
    grid.revive(peer);
    grid.wait_for_map(|_| grid.supernode().term > term);
}

#[test]
fn r8_a_term_of_a_forgotten_rebuild_is_not_taken_for_one_of_the_next() {
    let grid = grid();
    let leader = [rebuild_twice(&grid, || begin_a_term(&grid))];
    grid.revive(&grid.coordinators());
    let newest = grid.back_up("ledger", &grid.data(100));
    grid.cut(&leader, &grid.coordinators());
    grid.hold(Leg::Request, |_, _: SavedMap| true);
    grid.revive(&leader);
    grid.wait(Duration::from_secs(2));

    let found = grid.call(&leader[0], async |gateway| gateway.look_up(key("ledger"), None).await);
    assert!(found.is_err() || found == Ok(newest));
    let data = grid.data(500);
    let block = leaf(&data, Packed::raw(data.clone()));
    assert!(write(&grid, &leader[0], &block).is_err() || read(&grid, &grid.peers()[0], block.address).is_ok());
}

#[test]
fn r8_a_map_of_a_forgotten_rebuild_does_not_outrank_the_next() {
    let grid = grid();
    let change_it_often = || {
        for _ in 0..8 {
            grid.order(Order::Scrub);
            grid.wait(Duration::from_millis(300));
        }
    };
    let leader = rebuild_twice(&grid, change_it_often);
    grid.revive(&grid.coordinators());
    let newest = grid.back_up("ledger", &grid.data(100));
    grid.revive(std::slice::from_ref(&leader));
    grid.wait(Duration::from_secs(5));
    grid.lose_and_rebuild_registry();
    grid.back_up("tuesday", &grid.data(100));
    assert_eq!(grid.call(&leader, async |gateway| gateway.look_up(key("ledger"), None).await), Ok(newest));
}

#[test]
fn r8_a_map_of_a_forgotten_rebuild_does_not_spread_before_the_coordinators_are_back() {
    let grid = grid();
    let leader = rebuild_twice(&grid, || begin_a_term(&grid));
    grid.revive(&[leader]);
    grid.wait(Duration::from_secs(20));
    grid.revive(&grid.coordinators());
    grid.back_up("tuesday", &grid.data(100));
}

#[test]
fn r8_a_map_that_arrives_after_the_last_look_brings_back_no_term() {
    let grid = grid();
    let old = grid.back_up("ledger", &grid.data(100));
    grid.hold_maps(|_, _| true);
    begin_a_term(&grid);
    grid.strike(&grid.coordinators(), Blow::Kill);
    grid.lose_and_rebuild_registry();
    grid.let_go();
    grid.wait(Duration::from_secs(2));
    grid.revive(&grid.coordinators());
    grid.back_up("tuesday", &grid.data(100));
    assert_eq!(grid.call(&grid.peers()[0], async |gateway| gateway.look_up(key("ledger"), None).await), Ok(old));
}
