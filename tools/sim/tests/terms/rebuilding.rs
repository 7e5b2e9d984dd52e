//! R8: maps that a rebuild of the registry has missed, and rebuilds that stop half way, meet, or go astray.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use gridvault_api::{AdminCommand, DEFAULT_DOMAIN, Placement};
use gridvault_block::Compressed;
use gridvault_coordinator::RebuildError;
use gridvault_protocol::{
    lineage::Acceptor,
    map::{GENERATION, Map, Supernode},
};
use gridvault_sim::{DiskFault, Leg, ProcessFault, SimGrid};
use gridvault_wire::{
    control::{Prepare, Probe, SavedMap},
    peer::{Join, Joined, Shard},
};

use crate::{draft_next_term, grid, key, leaf, read, write};

type Rebuild = tokio::task::JoinHandle<Result<Arc<Map>, RebuildError>>;

/// After a first rebuild and a `change`, the `hidden` maps reach only the leader, which the second rebuild misses.
/// Returns that leader, still frozen. The coordinators are stopped.
fn rebuild_twice(grid: &SimGrid, hidden: fn(&Map) -> bool, change: impl FnOnce()) -> String {
    grid.back_up("ledger", &grid.data(100));
    let (leader, is_hidden) = (grid.peers()[0].clone(), Arc::new(AtomicBool::new(true)));
    let (hides_maps, hides_gossip, spared) = (is_hidden.clone(), is_hidden.clone(), leader.clone());
    grid.hold_maps(move |to, map| hides_maps.load(SeqCst) && hidden(map) && to != spared);
    grid.hold(Leg::Request, move |_, request: SavedMap| {
        request.asker != Acceptor::default() && hides_gossip.load(SeqCst)
    });
    grid.lose_and_rebuild_registry();
    grid.wait(Duration::from_secs(5));
    change();
    grid.wait(Duration::from_millis(300));

    grid.strike(std::slice::from_ref(&leader), ProcessFault::Freeze);
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.lose_and_rebuild_registry();
    is_hidden.store(false, SeqCst);
    leader
}

/// The maps before these have to get round, or the coordinator could name no term.
fn has_a_new_term(map: &Map) -> bool {
    map.supernodes.values().any(|supernode| supernode.term.0 >= GENERATION)
}

fn begin_a_term(grid: &SimGrid) {
    let (peer, term) = (&grid.peers()[5..6], grid.supernode().term);
    grid.strike(peer, ProcessFault::Kill);
    grid.revive(peer);
    grid.wait_for_map(|_| grid.supernode().term > term);
}

#[test]
fn r8_a_term_of_a_forgotten_rebuild_is_not_taken_for_one_of_the_next() {
    let grid = grid();
    let leader = [rebuild_twice(&grid, has_a_new_term, || begin_a_term(&grid))];
    grid.revive(&grid.coordinators());
    let newest = grid.back_up("ledger", &grid.data(100));
    grid.cut(&leader, &grid.coordinators());
    grid.hold(Leg::Request, |_, _: SavedMap| true);
    grid.revive(&leader);
    grid.wait(Duration::from_secs(2));

    let found = grid.call(&leader[0], async |gateway| gateway.look_up(key("ledger"), None).await);
    assert!(found.is_err() || found == Ok(newest));
    let data = grid.data(500);
    let block = leaf(&data, Compressed::raw(data.clone()));
    assert!(write(&grid, &leader[0], &block).is_err() || read(&grid, &grid.peers()[0], block.address).is_ok());
}

#[test]
fn r8_a_map_of_a_forgotten_rebuild_does_not_outrank_the_next() {
    let grid = grid();
    let change_it_often = || {
        for _ in 0..8 {
            grid.execute(AdminCommand::Scrub);
            grid.wait(Duration::from_millis(300));
        }
    };
    let leader = rebuild_twice(&grid, |_| true, change_it_often);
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
    let leader = rebuild_twice(&grid, has_a_new_term, || begin_a_term(&grid));
    grid.revive(&[leader]);
    grid.wait(Duration::from_secs(20));
    grid.revive(&grid.coordinators());
    grid.back_up("tuesday", &grid.data(100));
}

#[test]
fn r8_a_map_that_arrives_after_a_rebuild_brings_back_no_term() {
    let grid = grid();
    let old = grid.back_up("ledger", &grid.data(100));
    grid.hold_maps(|_, _| true);
    begin_a_term(&grid);
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.lose_and_rebuild_registry();
    grid.let_go();
    grid.wait(Duration::from_secs(2));
    grid.revive(&grid.coordinators());
    grid.back_up("tuesday", &grid.data(100));
    assert_eq!(grid.call(&grid.peers()[0], async |gateway| gateway.look_up(key("ledger"), None).await), Ok(old));
}

/// Only a new map lets a supernode write again after it has lost a peer.
pub fn assert_failover_works(grid: &SimGrid) {
    grid.revive(&grid.coordinators());
    grid.strike(&grid.peers()[3..4], ProcessFault::Kill);
    grid.back_up("tuesday", &grid.data(100));
}

fn promises(grid: &SimGrid) -> Vec<u64> {
    grid.nodes().iter().map(|node| grid.ask(node, &Probe::default()).unwrap().governance.acceptor.promised).collect()
}

#[test]
fn r8_a_rebuild_goes_on_while_nodes_wait_for_one_that_never_came() {
    let grid = grid();
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.finish(grid.begin_rebuild_elsewhere()).unwrap();
    // The registry has the newest map, but the nodes would take none that follows it.
    grid.finish(grid.begin_rebuild()).unwrap();
    assert_failover_works(&grid);
}

#[test]
fn r8_a_rebuild_of_a_registry_that_is_in_use_loses_nothing() {
    let grid = grid();
    // It begins, and hears the nodes only when they have a newer map.
    grid.hold(Leg::Request, |_, probe: Probe| probe.coordinator.is_none());
    let rebuild = grid.begin_rebuild();
    grid.wait_for_map(|_| grid.has_reached("a held request"));
    grid.execute(AdminCommand::SetBudget { bytes_per_second: 12_345_678 });
    grid.wait(Duration::from_secs(1));
    grid.let_go();
    assert_eq!(grid.finish(rebuild).unwrap().settings.budget_bytes_per_second, 12_345_678);
    assert_failover_works(&grid);
}

#[test]
fn r8_a_domains_placement_survives_the_loss_of_the_registry() {
    let grid = grid();
    let placement = Placement::ALL.into_iter().find(|it| *it != grid.map().settings.placement).unwrap();
    grid.execute(AdminCommand::SetPlacement { domain: DEFAULT_DOMAIN.into(), number: None, placement });
    grid.lose_and_rebuild_registry();
    assert_failover_works(&grid);
    assert_eq!(grid.call(&grid.peers()[0], async |gateway| gateway.hello().await).unwrap().placement, placement);
}

#[test]
fn r8_a_rebuild_gets_through_on_a_busy_grid_with_a_silent_node() {
    let grid = grid();
    grid.strike(&grid.peers()[5..6], ProcessFault::PowerOff);
    grid.wait(Duration::from_secs(10));
    let rebuild = grid.begin_rebuild();
    grid.wait(Duration::from_secs(1));
    grid.execute(AdminCommand::SetBudget { bytes_per_second: 12_345 });
    assert_eq!(grid.finish(rebuild).unwrap().settings.budget_bytes_per_second, 12_345);
}

/// Each node gets the second request while its disk is still saving the first promise.
fn rebuild_twice_at_once(grid: &SimGrid, begin: impl Fn() -> Rebuild) -> [Arc<Map>; 2] {
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Stalled);
    let rebuilds = [begin(), begin()];
    grid.wait(Duration::from_secs(1));
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Quick);
    rebuilds.map(|rebuild| grid.finish(rebuild).unwrap())
}

#[test]
fn r8_two_rebuilds_at_once_do_not_share_a_generation() {
    let grid = grid();
    let [one, other] = rebuild_twice_at_once(&grid, || grid.begin_rebuild_elsewhere());
    assert_ne!(one.generation(), other.generation());
}

#[test]
fn r8_two_rebuilds_at_once_into_one_registry_mend_it() {
    let grid = grid();
    grid.lose_registry();
    rebuild_twice_at_once(&grid, || grid.begin_rebuild());
    assert_failover_works(&grid);
}

#[test]
fn r8_a_rebuild_that_begins_while_another_is_at_work_does_not_defeat_it() {
    let grid = grid();
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.lose_registry();
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Stalled);
    let rebuilds = [(); 2].map(|()| {
        let rebuild = grid.begin_rebuild();
        grid.wait(Duration::from_millis(500));
        rebuild
    });
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Quick);
    assert!(rebuilds.into_iter().all(|rebuild| grid.finish(rebuild).is_ok()));
    assert_failover_works(&grid);
}

#[test]
fn r8_a_rebuild_that_reached_only_a_few_nodes_needs_no_operator() {
    for generation in [1, 1 << 23] {
        let grid = grid();
        for node in &grid.nodes()[..3] {
            grid.ask(node, &Prepare { generation }).unwrap();
        }
        assert_failover_works(&grid);
        assert_eq!(grid.status().ungoverned, None);
    }
}

#[test]
fn r8_an_order_is_not_acknowledged_while_a_rebuild_would_forget_it() {
    let grid = grid();
    for node in grid.nodes() {
        grid.ask(&node, &Prepare { generation: 1 }).unwrap();
    }
    let command = AdminCommand::SetBudget { bytes_per_second: 12_345 };
    assert!(grid.call(&grid.nodes()[0], async |gateway| gateway.execute_with_ticket(command.clone()).await).is_err());
    grid.finish(grid.begin_rebuild()).unwrap();

    grid.execute(command);
    grid.lose_and_rebuild_registry();
    assert_eq!(grid.map().settings.budget_bytes_per_second, 12_345);
}

#[test]
fn r8_a_promise_only_rises_and_outlasts_a_power_cut() {
    let grid = grid();
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    let (node, map) = (&grid.nodes()[0], grid.map());
    let before = [2, 1, 2].map(|generation| grid.ask(node, &Prepare { generation }).unwrap().promised);
    assert_eq!(before, [0, 2, 2]);
    grid.strike(&grid.nodes(), ProcessFault::PowerOff);
    grid.revive(&grid.nodes());
    grid.wait(Duration::from_secs(5));
    assert_eq!(promises(&grid)[..2], [2, 0]);

    let offer = |generation| {
        let mut rebuilt = Map::clone(&map);
        rebuilt.begin_generation(generation, generation, &[]);
        rebuilt.confirm();
        grid.offer_map(node, Arc::new(rebuilt)) > Some(map.version)
    };
    assert_eq!([1, 2].map(offer), [false, true]);
}

#[test]
fn r8_a_request_for_the_last_generation_blocks_no_rebuild() {
    let grid = grid();
    assert!(grid.ask(&grid.nodes()[0], &Prepare { generation: u64::MAX }).is_err());
    grid.lose_and_rebuild_registry();
    assert_eq!(grid.map().generation(), 1);
    assert_failover_works(&grid);
}

#[test]
fn r8_a_disk_that_joined_a_term_which_a_rebuild_left_out_still_helps_to_end_the_one_before() {
    let grid = grid();
    let (peers, ledger) = (grid.peers(), grid.data(5000));
    grid.back_up("ledger", &ledger);
    let (node, shard, map) = draft_next_term(&grid);
    grid.offer_map(&node, map);
    assert_eq!(grid.ask(&node, &Join(shard)), Ok(Joined::Done));
    grid.strike(std::slice::from_ref(&node), ProcessFault::PowerOff);
    grid.lose_and_rebuild_registry();

    // The term cannot end without that disk.
    grid.destroy(&peers[9..]);
    grid.calm();
    grid.back_up("tuesday", &grid.data(100));
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}

#[test]
fn r8_the_log_of_a_split_that_a_rebuild_left_out_is_deleted() {
    let grid = grid();
    grid.back_up("ledger", &grid.data(5000));
    let (node, shard, map) = draft_next_term(&grid);
    let (mut map, children) = (Map::clone(&map), shard.prefix.children().unwrap());
    let parent = map.supernodes.remove(&shard.prefix).unwrap();
    map.supernodes.extend(children.map(|prefix| (prefix, Supernode { prefix, ..parent.clone() })));
    grid.offer_map(&node, Arc::new(map));
    assert_eq!(grid.ask(&node, &Join(Shard { prefix: children[0], ..shard })), Ok(Joined::Done));
    grid.strike(std::slice::from_ref(&node), ProcessFault::PowerOff);
    grid.lose_and_rebuild_registry();
    grid.calm();
    grid.collect();
}

#[test]
fn r8_a_slow_rebuild_does_not_overwrite_the_map_of_a_later_one() {
    let grid = grid();
    let (nodes, is_first) = (grid.nodes(), |prepare: Prepare| prepare.generation == 1);
    grid.lose_registry();
    let late = nodes[0].clone();
    grid.hold(Leg::Reply, move |to, prepare| to == late && is_first(prepare));
    let slow = grid.begin_rebuild();
    grid.wait(Duration::from_millis(500));
    let later = grid.finish(grid.begin_rebuild()).unwrap();
    grid.wait(Duration::from_secs(2));

    // The slow rebuild goes on when no node can tell it of the later one.
    grid.strike(&nodes, ProcessFault::PowerOff);
    drop(grid.finish(slow));
    assert!(grid.map().generation() >= later.generation());
    grid.calm();
    assert_failover_works(&grid);
}
