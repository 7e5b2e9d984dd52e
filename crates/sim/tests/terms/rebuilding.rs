//! R8: maps that a rebuild of the registry has missed, and rebuilds that stop half way, meet, or go astray.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use gridvault_api::Order;
use gridvault_block::Packed;
use gridvault_coordinator::RebuildError;
use gridvault_protocol::map::{GENERATION, Map};
use gridvault_sim::{Ailment, Blow, Leg, SimGrid};
use gridvault_wire::control::{LastLook, Probe, Reserve, SavedMap};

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

/// Only a new map lets a supernode write again after it has lost a peer.
fn assert_failover_works(grid: &SimGrid) {
    grid.revive(&grid.coordinators());
    grid.strike(&grid.peers()[3..4], Blow::Kill);
    grid.back_up("tuesday", &grid.data(100));
}

fn reserved_generations(grid: &SimGrid) -> Vec<u64> {
    grid.nodes().iter().map(|node| grid.ask(node, &Probe::default()).unwrap().reserved_generation).collect()
}

#[test]
fn r8_a_rebuild_that_is_not_needed_writes_to_no_disk() {
    let grid = grid();
    grid.strike(&grid.coordinators(), Blow::Kill);
    grid.wait(Duration::from_secs(10));
    let written = |node: &String| grid.ask(node, &Probe::default()).unwrap().usage.disk_written_bytes;
    let before: Vec<_> = grid.nodes().iter().map(written).collect();
    assert!(matches!(grid.finish(grid.begin_rebuild()), Err(RebuildError::NotNeeded)));
    assert_eq!(grid.nodes().iter().map(written).collect::<Vec<_>>(), before);
}

#[test]
fn r8_a_rebuild_goes_on_while_nodes_wait_for_one_that_never_came() {
    let grid = grid();
    grid.strike(&grid.coordinators(), Blow::Kill);
    grid.finish(grid.begin_rebuild_elsewhere()).unwrap();
    // The registry has the newest map, but the nodes would take none that follows it.
    grid.finish(grid.begin_rebuild()).unwrap();
    assert_failover_works(&grid);
}

#[test]
fn r8_a_rebuilt_map_that_the_grid_has_gone_on_without_is_not_taken_for_the_newest() {
    let grid = grid();
    let astray = grid.finish(grid.begin_rebuild_elsewhere()).unwrap();
    // That ends the pledges.
    grid.blackout();
    let newest = grid.back_up("ledger", &grid.data(100));

    grid.strike(&grid.coordinators(), Blow::Kill);
    grid.restore_registry(&astray);
    drop(grid.finish(grid.begin_rebuild()));
    grid.revive(&grid.coordinators());
    grid.wait(Duration::from_secs(5));
    assert_eq!(grid.call(&grid.peers()[0], async |gateway| gateway.look_up(key("ledger"), None).await), Ok(newest));
    assert_failover_works(&grid);
}

#[test]
fn r8_a_rebuild_leaves_a_registry_alone_that_is_in_use() {
    let grid = grid();
    // It reads the registry, and hears the nodes only when they have a newer map than that.
    grid.hold(Leg::Request, |_, probe: Probe| probe.coordinator.is_none());
    let rebuild = grid.begin_rebuild();
    grid.wait_for_map(|_| grid.has_reached("a held request"));
    grid.order(Order::Scrub);
    grid.wait(Duration::from_secs(1));
    grid.let_go();
    assert!(matches!(grid.finish(rebuild), Err(RebuildError::Overtaken)));
    assert_failover_works(&grid);
}

#[test]
fn r8_a_registry_that_changes_while_the_silent_are_waited_for_is_found_to_need_no_rebuild() {
    let grid = grid();
    grid.strike(&grid.peers()[5..6], Blow::PowerOff);
    grid.wait(Duration::from_secs(10));
    let rebuild = grid.begin_rebuild();
    grid.wait(Duration::from_secs(1));
    grid.order(Order::Scrub);
    assert!(matches!(grid.finish(rebuild), Err(RebuildError::NotNeeded)));
}

#[test]
fn r8_a_rebuild_that_nodes_wait_for_gets_through_on_a_busy_grid_with_a_silent_node() {
    let grid = grid();
    grid.nodes().iter().for_each(|node| _ = grid.ask(node, &Reserve(1)).unwrap());
    grid.strike(&grid.peers()[5..6], Blow::PowerOff);
    grid.wait(Duration::from_secs(10));
    let rebuild = grid.begin_rebuild();
    grid.wait(Duration::from_secs(1));
    grid.order(Order::SetBudget { bytes_per_second: 12_345 });
    let rebuilt = grid.finish(rebuild).unwrap();
    assert_eq!((rebuilt.generation(), rebuilt.settings.budget_bytes_per_second), (2, 12_345));
}

#[test]
fn r8_two_rebuilds_at_once_do_not_share_a_generation() {
    let grid = grid();
    grid.strike(&grid.coordinators(), Blow::Kill);
    // Each node gets both reservations while its disk is still writing the first.
    grid.ail(&grid.nodes(), Ailment::Stalled);
    let rebuilds = [grid.begin_rebuild_elsewhere(), grid.begin_rebuild_elsewhere()];
    grid.wait(Duration::from_secs(1));
    grid.ail(&grid.nodes(), Ailment::Quick);
    let outcomes = rebuilds.map(|rebuild| grid.finish(rebuild));
    assert!(outcomes.iter().any(|outcome| matches!(outcome, Err(RebuildError::Overtaken))));
    assert!(reserved_generations(&grid).iter().all(|generation| *generation == 1));
}

#[test]
fn r8_of_two_rebuilds_at_once_the_one_that_has_no_generation_does_not_defeat_the_other() {
    let grid = grid();
    grid.strike(&grid.coordinators(), Blow::Kill);
    grid.lose_registry();
    grid.ail(&grid.nodes(), Ailment::Stalled);
    let first = grid.begin_rebuild();
    grid.wait(Duration::from_millis(500));
    let second = grid.begin_rebuild();
    grid.wait(Duration::from_millis(500));
    grid.ail(&grid.nodes(), Ailment::Quick);
    assert!(grid.finish(first).is_ok() && matches!(grid.finish(second), Err(RebuildError::Overtaken)));
}

#[test]
fn r8_an_order_is_not_acknowledged_while_a_rebuild_would_forget_it() {
    let grid = grid();
    for node in grid.nodes() {
        grid.ask(&node, &Reserve(1)).unwrap();
        grid.ask(&node, &LastLook { rebuilt: GENERATION }).unwrap();
    }
    let order = Order::SetBudget { bytes_per_second: 12_345 };
    assert!(grid.call(&grid.nodes()[0], async |gateway| gateway.order(order.clone()).await).is_err());
    grid.finish(grid.begin_rebuild()).unwrap();

    grid.order(order);
    grid.lose_and_rebuild_registry();
    assert_eq!(grid.map().settings.budget_bytes_per_second, 12_345);
}

#[test]
fn r8_a_reservation_only_rises_and_outlasts_a_power_cut() {
    let grid = grid();
    let node = &grid.nodes()[0];
    assert_eq!([2, 1, 2].map(|generation| grid.ask(node, &Reserve(generation))), [Ok(0), Ok(2), Ok(2)]);
    grid.blackout();
    grid.settle();
    assert_eq!(reserved_generations(&grid)[..2], [2, 0]);
}

#[test]
fn r8_a_late_last_look_of_an_earlier_rebuild_weakens_no_pledge() {
    let grid = grid();
    grid.strike(&grid.coordinators(), Blow::Kill);
    let node = &grid.nodes()[0];
    let shown = [2, 1].map(|generation| grid.ask(node, &LastLook { rebuilt: generation * GENERATION }).unwrap());
    let offer = |version| grid.offer_map(node, Arc::new(Map { version, ..Map::clone(&grid.map()) }));
    assert_eq!(offer(GENERATION), Some(shown[0]));
    assert_eq!(offer(2 * GENERATION), Some(2 * GENERATION));
}

#[test]
fn r8_a_node_that_has_reserved_the_last_generation_blocks_no_rebuild() {
    let grid = grid();
    grid.ask(&grid.nodes()[0], &Reserve(u64::MAX)).unwrap();
    grid.lose_and_rebuild_registry();
    assert_eq!(grid.map().generation(), 1);
    assert_failover_works(&grid);
}
