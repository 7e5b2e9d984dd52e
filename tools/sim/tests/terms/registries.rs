//! R8: the nodes outrank a registry that is empty, old, stray or another grid's, and one rebuild mends each.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_api::{AdminCommand, Pace, RegistryFault};
use gridvault_block::Compressed;
use gridvault_protocol::map::{GridId, Holder, Map, Supernode};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::control::{Adopt, Fence, Register};

use crate::{grid, leaf, read, rebuilding::assert_failover_works, write};

const A_WHILE: Duration = Duration::from_secs(20);

#[track_caller]
fn assert_governs_nothing(grid: &SimGrid, reason: RegistryFault) {
    grid.wait(A_WHILE);
    assert_is_ungoverned(grid, reason);
}

#[track_caller]
fn assert_is_ungoverned(grid: &SimGrid, reason: RegistryFault) {
    let status = grid.status();
    assert!(!status.settled);
    assert_eq!(status.coordinator, None);
    let ungoverned = status.ungoverned.expect("the status says so");
    assert_eq!(ungoverned.reason, reason);
    assert!(ungoverned.advice.contains("gridvault coordinator rebuild"));
}

#[track_caller]
fn assert_one_rebuild_mends(grid: &SimGrid, ledger: Bytes) {
    grid.finish(grid.begin_rebuild()).unwrap();
    assert_eq!(grid.settle().ungoverned, None);
    assert_failover_works(grid);
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}

fn back_up_in_a_new_term(grid: &SimGrid) -> Bytes {
    grid.blackout();
    let ledger = grid.data(5000);
    grid.back_up("ledger", &ledger);
    ledger
}

#[test]
fn r8_the_status_and_a_refused_command_advise_a_rebuild_though_too_many_nodes_are_silent() {
    let grid = grid();
    let old = grid.map();
    back_up_in_a_new_term(&grid);
    grid.restore_registry(&old);
    let peers = grid.peers();
    grid.strike(&peers[8..], ProcessFault::PowerOff);
    assert_governs_nothing(&grid, RegistryFault::Outdated);
    let forget = AdminCommand::Forget { node: peers[11].clone(), accept_data_loss: true };
    let refusal = grid.call(&peers[0], async |gateway| gateway.execute_with_ticket(forget).await).unwrap_err();
    assert!(refusal.to_string().contains("gridvault coordinator rebuild"), "{refusal}");
}

#[test]
fn r8_a_coordinator_on_an_empty_old_or_foreign_registry_governs_nothing_and_the_status_says_so() {
    for reason in [RegistryFault::Empty, RegistryFault::Outdated, RegistryFault::OtherGrid] {
        for is_restarted in [false, true] {
            let grid = grid();
            let old = grid.map();
            let ledger = back_up_in_a_new_term(&grid);
            if is_restarted {
                grid.strike(&grid.coordinators(), ProcessFault::Kill);
            }
            match reason {
                RegistryFault::Empty => grid.lose_registry(),
                RegistryFault::Outdated => grid.restore_registry(&old),
                _ => grid.restore_registry(&Map { grid: GridId(7), ..Map::clone(&grid.map()) }),
            }
            grid.revive(&grid.coordinators());
            assert_governs_nothing(&grid, reason);
            assert_eq!(grid.restore("ledger"), Ok(ledger.clone()));
            assert_one_rebuild_mends(&grid, ledger);
        }
    }
}

#[test]
fn r8_a_coordinator_on_a_stray_rebuilt_registry_puts_no_backup_out_of_reach() {
    let grid = grid();
    let stray = grid.finish(grid.begin_rebuild_elsewhere()).unwrap();
    let ledger = back_up_in_a_new_term(&grid);
    grid.assert_reached("a rebuild that no operator asked for");

    grid.restore_registry(&stray);
    assert_governs_nothing(&grid, RegistryFault::Outdated);
    assert_eq!(grid.restore("ledger"), Ok(ledger.clone()));
    assert_one_rebuild_mends(&grid, ledger);
}

#[test]
fn r8_a_coordinator_that_cannot_finish_an_abandoned_rebuild_says_so() {
    let grid = grid();
    let ledger = back_up_in_a_new_term(&grid);
    grid.finish(grid.begin_rebuild_elsewhere()).unwrap();
    grid.strike(&grid.peers()[..4], ProcessFault::Kill);
    assert_governs_nothing(&grid, RegistryFault::NotRebuilt);
    grid.calm();
    assert_failover_works(&grid);
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}

#[test]
fn r8_a_higher_version_is_no_proof_that_a_map_descends_from_the_nodes_own() {
    let grid = grid();
    let mut stray = Map::clone(&grid.map());
    let ledger = back_up_in_a_new_term(&grid);
    // What a coordinator writes that runs on an old snapshot, out of the nodes' sight, and is restarted now and then.
    (1..10).for_each(|author| stray.advance(author));
    for node in grid.nodes() {
        assert!(grid.offer_map(&node, Arc::new(stray.clone())) < Some(stray.version));
    }
    grid.restore_registry(&stray);
    assert_governs_nothing(&grid, RegistryFault::Outdated);
    assert_one_rebuild_mends(&grid, ledger);
}

/// The nodes that were away have just come back, and refuse the rebuilt map. Returns a backup that only they know of.
fn force_a_rebuild_from_one_old_node() -> (SimGrid, Bytes) {
    let grid = grid();
    let (old, others) = (&grid.nodes()[..1], &grid.nodes()[1..]);
    let past = grid.snapshot(old);
    grid.strike(&grid.peers()[5..7], ProcessFault::Kill);
    let ledger = grid.data(5000);
    grid.back_up("ledger", &ledger);
    grid.strike(others, ProcessFault::PowerOff);
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.roll_back(past);
    grid.revive(old);
    grid.wait(Duration::from_secs(1));
    grid.finish(grid.begin_forced_rebuild()).unwrap();
    grid.revive(&grid.coordinators());
    grid.wait(A_WHILE);

    grid.calm();
    // Long enough for the nodes to be told, and too short for the coordinator to rebuild by itself.
    grid.wait(Duration::from_secs(4));
    assert_is_ungoverned(&grid, RegistryFault::Outdated);
    (grid, ledger)
}

#[test]
fn r8_a_forced_rebuild_from_one_old_node_does_not_outrank_the_nodes_that_were_away() {
    let (grid, ledger) = force_a_rebuild_from_one_old_node();
    // No coordinator is running, so only the command can have mended the registry.
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    let rebuilt = grid.finish(grid.begin_rebuild()).unwrap();
    assert!(grid.nodes().iter().all(|node| grid.offer_map(node, rebuilt.clone()) == Some(rebuilt.version)));
    grid.revive(&grid.coordinators());
    assert_eq!(grid.settle().ungoverned, None);
    assert_failover_works(&grid);
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}

#[test]
fn r8_nodes_that_a_forced_rebuild_missed_are_taken_in_without_a_second_command() {
    let (grid, ledger) = force_a_rebuild_from_one_old_node();
    assert_eq!(grid.settle().ungoverned, None);
    assert_failover_works(&grid);
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}

#[test]
fn r8_a_node_that_was_away_for_many_generations_needs_no_rebuild() {
    let grid = grid();
    grid.strike(&grid.peers()[5..6], ProcessFault::PowerOff);
    for _ in 0..3 {
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        grid.revive(&grid.coordinators());
        grid.wait(Duration::from_secs(5));
    }
    assert_eq!((grid.map().generation(), grid.map().lineage.ancestors.len()), (3, 0));
    grid.calm();
    grid.settle();
    assert_failover_works(&grid);
}

fn owners(map: &Map, supernode: &Supernode) -> Vec<String> {
    supernode.slots.iter().map(|slot| map.nodes[&slot.owner.node].info.name.clone()).collect()
}

/// Starts a second coordinator on a copy of the registry. It reaches only `theirs`, and the first only the rest.
fn split_between_two_coordinators(grid: &SimGrid, theirs: &[String]) -> impl FnOnce() + use<> {
    let ours: Vec<_> = grid.nodes().into_iter().filter(|node| !theirs.contains(node)).collect();
    grid.cut(&[theirs, &["stray".into()]].concat(), &[ours, grid.coordinators()].concat());
    let stray = grid.start_stray_coordinator("stray");
    move || stray.strike(ProcessFault::Kill)
}

#[test]
fn r8_a_rebuild_keeps_what_was_written_on_both_sides_under_two_registries() {
    let mut shape = Shape { nodes: 48, ..Shape::default() };
    shape.settings.slots_per_node = 1;
    let grid = SimGrid::new(7, shape);
    let map = grid.map();
    let supernodes: Vec<_> = map.supernodes.values().collect();
    let sides = [&supernodes[..2], &supernodes[2..]].map(|side| side.iter().flat_map(|it| owners(&map, it)));
    let sides = sides.map(Vec::from_iter);
    assert!(sides[0].iter().all(|node| !sides[1].contains(node)));
    let stop_the_stray = split_between_two_coordinators(&grid, &sides[1]);

    // On each side a supernode loses a peer, begins a new term, and takes a block in it.
    let blocks = [supernodes[0], supernodes[2]].map(|supernode| {
        let peers = owners(&map, supernode);
        grid.strike(&peers[5..6], ProcessFault::Kill);
        grid.wait(A_WHILE);
        let mut leaves = (0..100).map(|_| grid.data(500)).map(|data| leaf(&data, Compressed::raw(data.clone())));
        let block = leaves.find(|block| supernode.prefix.contains(&block.address)).unwrap();
        grid.call(&peers[0], async |gateway| gateway.write(vec![block.clone()], Pace::Prompt).await).unwrap();
        block.address
    });
    stop_the_stray();
    grid.calm();
    assert_governs_nothing(&grid, RegistryFault::Outdated);

    grid.finish(grid.begin_rebuild()).unwrap();
    grid.assert_reached("a rebuild that merged two branches");
    assert_eq!(grid.settle().blocks, 2);
    assert!(blocks.iter().all(|block| read(&grid, &sides[0][0], *block).is_ok()));
}

#[test]
fn r8_two_coordinators_on_two_registries_never_give_out_the_same_term() {
    let grid = grid();
    let (ledger, peers) = (grid.data(5000), grid.peers());
    grid.back_up("ledger", &ledger);
    // Both begin the same generation, hear all the nodes, and end the term before any has had a map from either.
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.hold_maps(|_, _| true);
    grid.strike(&peers[5..6], ProcessFault::Kill);
    grid.cut(&["stray".into()], &peers[..1]);
    let stray = grid.start_stray_coordinator("stray");
    grid.revive(&grid.coordinators());
    grid.wait(Duration::from_secs(10));
    grid.calm();
    grid.wait(A_WHILE);
    stray.strike(ProcessFault::Kill);
    assert_one_rebuild_mends(&grid, ledger);
}

#[test]
fn r8_no_disk_is_fenced_for_a_term_that_its_map_has_left_out() {
    let grid = grid();
    let (Supernode { prefix, term, slots, .. }, map) = (grid.supernode(), grid.map());
    let spare = map.nodes.iter().find(|(node, _)| slots.iter().all(|slot| slot.owner.node != **node)).unwrap();
    grid.strike(&grid.peers()[5..6], ProcessFault::Kill);
    grid.revive(&grid.peers()[5..6]);
    grid.settle();
    let holder = Holder { node: *spare.0, disk: *spare.1.disks.keys().next().unwrap() };
    assert!(grid.ask(&spare.1.info.name, &Fence { holder, prefix, term }).is_err());
}

#[test]
fn r8_a_long_power_cut_that_spares_the_coordinators_needs_no_rebuild() {
    let grid = SimGrid::new(7, Shape { coordinators: 2, ..Shape::default() });
    let (ledger, peers) = (grid.data(5000), grid.peers());
    grid.back_up("ledger", &ledger);
    // Neither coordinator sees most nodes, so they pass the lease back and forth. Some batteries last a minute.
    grid.strike(&peers[..7], ProcessFault::PowerOff);
    grid.wait(Duration::from_secs(60));
    grid.strike(&peers[7..], ProcessFault::PowerOff);
    (0..60).for_each(|_| grid.wait(Duration::from_secs(60)));
    grid.calm();
    grid.wait(A_WHILE);
    assert_eq!(grid.status().ungoverned, None);
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}

fn restart_the_coordinators(grid: &SimGrid, times: usize) {
    for _ in 0..times {
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        grid.revive(&grid.coordinators());
        grid.wait(Duration::from_secs(3));
    }
}

#[test]
fn r8_one_forced_rebuild_takes_in_a_node_whose_generation_is_no_longer_listed() {
    let grid = grid();
    let peers = grid.peers();
    grid.strike(&peers[..4], ProcessFault::PowerOff);
    restart_the_coordinators(&grid, 2);
    grid.strike(&peers[4..5], ProcessFault::PowerOff);
    restart_the_coordinators(&grid, 300);
    grid.revive(&peers[4..5]);
    assert_governs_nothing(&grid, RegistryFault::Outdated);

    grid.finish(grid.begin_forced_rebuild()).unwrap();
    grid.wait(A_WHILE);
    assert_eq!(grid.status().ungoverned, None);
}

#[test]
fn r8_a_node_that_went_down_with_the_old_registry_does_not_stop_the_new_one() {
    let grid = grid();
    let (nodes, ledger) = (grid.nodes(), back_up_in_a_new_term(&grid));
    // The rack with the registry, the coordinator and one node is cut off, and then loses power.
    grid.cut(&[&nodes[..1], &grid.coordinators()].concat(), &nodes[1..]);
    restart_the_coordinators(&grid, 3);
    grid.strike(&[&nodes[..1], &grid.coordinators()].concat(), ProcessFault::PowerOff);
    grid.lose_and_rebuild_registry();
    grid.calm();
    grid.wait(A_WHILE);
    assert_eq!(grid.status().ungoverned, None);
    grid.settle();
    assert_failover_works(&grid);
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}

#[test]
fn r8_a_term_that_is_recorded_late_does_not_go_on_under_both_of_two_registries() {
    let grid = SimGrid::new(7, Shape { nodes: 30, ..Shape::default() });
    let peers = grid.peers();
    let spares: Vec<_> = grid.nodes().into_iter().filter(|node| !peers.contains(node)).collect();
    // A term ends while the registry is out of reach.
    grid.hold(Leg::Request, |_, _: Adopt| true);
    grid.strike(&peers[1..2], ProcessFault::Kill);
    grid.revive(&peers[1..2]);
    grid.wait_for_map(|_| grid.has_reached("a held request"));
    grid.freeze_registry();
    grid.wait(Duration::from_millis(2200));
    grid.let_go();
    grid.wait(Duration::from_millis(200));
    // Before that is recorded, 9 of its peers fall to a second coordinator.
    let stop_the_stray = split_between_two_coordinators(&grid, &[&peers[3..], &spares[..3]].concat());
    grid.wait(Duration::from_secs(3));
    grid.resume_registry();
    grid.wait(A_WHILE);

    let blocks = [&peers[0], &peers[3]].map(|gateway| {
        let data = grid.data(500);
        let block = leaf(&data, Compressed::raw(data.clone()));
        write(&grid, gateway, &block).ok().map(|()| block.address)
    });
    assert!(blocks[1].is_some());
    stop_the_stray();
    grid.calm();
    grid.finish(grid.begin_rebuild()).unwrap();
    grid.settle();
    for block in blocks.into_iter().flatten() {
        assert_eq!(read(&grid, &peers[0], block).map(drop), Ok(()));
    }
}

#[test]
fn r8_a_rebuild_does_not_wait_for_nodes_that_hold_no_slot() {
    let grid = SimGrid::new(7, Shape { nodes: 18, ..Shape::default() });
    let (ledger, peers) = (back_up_in_a_new_term(&grid), grid.peers());
    let spares: Vec<_> = grid.nodes().into_iter().filter(|node| !peers.contains(node)).collect();
    grid.strike(&spares[..4], ProcessFault::PowerOff);
    grid.lose_registry();
    grid.finish(grid.begin_rebuild()).unwrap();
    assert_failover_works(&grid);
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}

#[test]
fn r8_a_grid_whose_nodes_have_promised_themselves_to_a_stray_rebuild_is_not_settled() {
    let grid = grid();
    // So that no coordinator notices, and tells the nodes.
    grid.strike(&grid.coordinators(), ProcessFault::Freeze);
    grid.finish(grid.begin_rebuild_elsewhere()).unwrap();
    assert!(!grid.status().settled);
}

#[test]
fn r8_a_coordinator_that_has_lost_its_registry_forms_no_second_grid_from_new_nodes() {
    let grid = grid();
    let (ledger, members) = (grid.data(5000), grid.nodes());
    grid.back_up("ledger", &ledger);

    // The members answer heartbeats, but only the new nodes get to register.
    let old = members.clone();
    grid.hold(Leg::Request, move |_, Register(report)| old.contains(&report.info.name));
    grid.wait(Duration::from_secs(5));
    grid.lose_registry();
    grid.wait(Duration::from_secs(5));
    members.iter().for_each(|_| grid.add_node());
    grid.wait(A_WHILE);

    grid.let_go();
    assert_governs_nothing(&grid, RegistryFault::Empty);
    assert_one_rebuild_mends(&grid, ledger);
}
