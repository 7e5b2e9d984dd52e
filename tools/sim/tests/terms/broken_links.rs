//! Coordinators that miss nodes which all others reach must not stop the writes of 12 nodes that are up.

use std::time::Duration;

use gridvault_sim::{Hardware, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::control::Fence;

/// Returns the grid, its peers and its spare nodes.
fn grid(nodes: usize, coordinators: usize) -> (SimGrid, Vec<String>, Vec<String>) {
    let grid = SimGrid::new(7, Shape { nodes, coordinators, ..Shape::default() });
    grid.back_up("monday", &grid.data(20_000));
    let peers = grid.peers();
    let spares = grid.nodes().into_iter().filter(|node| !peers.contains(node)).collect();
    (grid, peers, spares)
}

#[track_caller]
fn assert_takes_backups(grid: &SimGrid, case: impl std::fmt::Debug) {
    grid.wait(Duration::from_secs(20));
    let outcome = grid.try_back_up("tuesday", &grid.data(10_000));
    assert!(outcome.is_ok(), "{case:?}: {outcome:?}");
}

#[test]
fn a_node_that_returns_out_of_the_active_coordinators_reach_rejoins() {
    let grid = SimGrid::new(7, Shape { nodes: 12, coordinators: 3, ..Shape::default() });
    grid.back_up("monday", &grid.data(20_000));
    let (peers, active) = (grid.peers(), grid.settle().coordinator.unwrap());
    grid.strike(&peers[5..6], ProcessFault::Kill);
    grid.wait(Duration::from_secs(20));
    grid.cut(&peers[5..6], &[active]);
    grid.revive(&peers[5..6]);
    assert!((0..4).any(|_| grid.try_back_up("now", &grid.data(10_000)).is_ok()), "backups failed for two minutes");
}

/// The other two must not hand the lease to each other for ever.
#[test]
fn the_only_coordinator_of_three_that_reaches_a_returning_node_gets_its_turn() {
    for (seed, reaching) in (1..=4).flat_map(|seed| [0, 1, 2].map(|reaching| (seed, reaching))) {
        let grid = SimGrid::new(seed, Shape { nodes: 12, coordinators: 3, ..Shape::default() });
        let (peers, mut others) = (grid.peers(), grid.coordinators());
        // This keeps all of them blind.
        grid.cut(&peers[4..5], &others);
        others.remove(reaching);
        grid.strike(&peers[5..6], ProcessFault::Kill);
        grid.wait(Duration::from_secs(2));
        grid.cut(&peers[5..6], &others);
        grid.revive(&peers[5..6]);
        assert_takes_backups(&grid, (seed, reaching));
    }
}

#[test]
fn a_spare_node_that_returns_out_of_the_active_coordinators_reach_stands_in() {
    let (grid, peers, spares) = grid(13, 3);
    let active = grid.settle().coordinator.unwrap();
    grid.strike(&spares, ProcessFault::Kill);
    grid.destroy(&peers[5..6]);
    grid.wait(Duration::from_secs(20));
    grid.cut(&spares, &[active]);
    grid.revive(&spares);
    assert_takes_backups(&grid, ());
}

#[test]
fn a_working_term_is_not_ended_for_a_stand_in_that_is_about_to_be_found_down() {
    let (grid, peers, spares) = grid(13, 1);
    let term = grid.supernode().term;
    grid.cut(&peers[5..6], &grid.coordinators());
    grid.wait(Duration::from_millis(400));
    grid.cut(&spares, &grid.coordinators());
    assert_takes_backups(&grid, ());
    assert_eq!(grid.supernode().term, term);
}

#[test]
fn links_to_a_peer_and_to_its_stand_in_break_one_after_the_other() {
    for (missed, gap) in [0, 5].into_iter().flat_map(|missed| (0..=3000).step_by(250).map(move |gap| (missed, gap))) {
        let (grid, peers, spares) = grid(13, 1);
        grid.cut(&peers[missed..=missed], &grid.coordinators());
        grid.wait(Duration::from_millis(gap));
        grid.cut(&spares, &grid.coordinators());
        assert_takes_backups(&grid, (missed, gap));
    }
}

#[test]
fn a_peer_that_the_coordinator_misses_stays_a_peer_when_another_fails() {
    type Failure = fn(&SimGrid, &[String]);
    let failures: [(&str, Failure); 4] = [
        ("dies", |grid, node| grid.destroy(node)),
        ("freezes", |grid, node| grid.strike(node, ProcessFault::Freeze)),
        ("is cut off", |grid, node| grid.cut(node, &grid.nodes())),
        ("restarts", |grid, node| [grid.strike(node, ProcessFault::Kill), grid.revive(node)][0]),
    ];
    for ((how, fail), failing) in failures.into_iter().flat_map(|it| [(it, 0), (it, 8)]) {
        // Two are missed, so that the one spare node is of no use until the third fails.
        let (grid, peers, _) = grid(13, 1);
        grid.cut(&peers[4..6], &grid.coordinators());
        grid.wait(Duration::from_secs(10));
        fail(&grid, &peers[failing..=failing]);
        assert_takes_backups(&grid, (failing, how));
    }
}

#[test]
fn a_peer_that_the_coordinator_misses_stays_a_peer_when_a_term_ends_as_soon_as_it_has_begun() {
    let gaps = |pair| [0, 10, 20, 50, 100, 200].map(|gap| (pair, gap));
    for (restarting, gap) in [[0, 8], [8, 9], [8, 8]].into_iter().flat_map(gaps) {
        let shape = Shape { nodes: 12, coordinators: 1, hardware: Some(Hardware::HARD_DISK), ..Shape::default() };
        let grid = SimGrid::new(7, shape);
        grid.back_up("monday", &grid.data(5_000));
        let peers = grid.peers();
        grid.cut(&peers[5..6], &grid.coordinators());
        grid.wait(Duration::from_secs(10));
        for node in restarting.map(|index| &peers[index..=index]) {
            let term = grid.supernode().term;
            grid.strike(node, ProcessFault::Kill);
            grid.revive(node);
            grid.wait_for_map(|_| grid.supernode().term != term);
            grid.wait(Duration::from_millis(gap));
        }
        assert_takes_backups(&grid, (restarting, gap));
    }
}

#[test]
fn a_peer_that_the_coordinator_misses_stays_a_peer_when_another_restarts_unseen() {
    for gap in [0, 100, 1000, 5000] {
        let (grid, peers, _) = grid(12, 2);
        let active = grid.settle().coordinator.unwrap();
        grid.cut(&peers[5..6], &grid.coordinators());
        grid.cut(&peers[8..9], &[active]);
        grid.wait(Duration::from_millis(gap));
        grid.strike(&peers[8..9], ProcessFault::Kill);
        grid.revive(&peers[8..9]);
        drop(grid.try_back_up("monday", &grid.data(100)));
        assert_takes_backups(&grid, gap);
    }
}

#[test]
fn a_leader_that_misses_a_peer_makes_way_though_the_coordinator_misses_another() {
    let (grid, peers, _) = grid(12, 1);
    grid.cut(&peers[5..6], &grid.coordinators());
    grid.wait(Duration::from_secs(10));
    grid.cut(&peers[..1], &peers[8..9]);
    assert_takes_backups(&grid, ());
}

#[test]
fn terms_stop_naming_the_mount_of_a_peer_that_has_restarted_unseen() {
    let (grid, peers, _) = grid(12, 3);
    grid.cut(&peers[5..6], &grid.coordinators());
    grid.wait(Duration::from_secs(10));
    grid.strike(&peers[5..6], ProcessFault::Kill);
    grid.revive(&peers[5..6]);
    assert!(grid.try_back_up("tuesday", &grid.data(100)).is_err());
    let (term, generation) = (grid.supernode().term, grid.map().lineage.author);
    grid.wait(Duration::from_secs(120));
    assert_eq!((grid.supernode().term, grid.map().lineage.author), (term, generation));
    assert!(grid.restore("monday").is_ok());
}

#[test]
fn a_stranger_at_a_dead_nodes_address_does_not_pass_for_it() {
    let (grid, peers, _) = grid(12, 3);
    let active = grid.settle().coordinator;
    grid.destroy(&peers[..1]);
    grid.answer_for(&peers[0], &peers[1]);
    grid.wait(Duration::from_secs(20));
    assert_ne!(grid.peers()[0], peers[0], "the dead node still leads");
    for _ in 0..30 {
        grid.wait(Duration::from_secs(1));
        assert_eq!(grid.status().coordinator, active);
    }
}

#[test]
fn the_stand_in_is_found_down_while_the_term_is_being_ended() {
    let (grid, peers, spares) = grid(13, 1);
    grid.hold(Leg::Reply, |_, _: Fence| true);
    grid.cut(&peers[5..6], &grid.coordinators());
    grid.wait(Duration::from_millis(1600));
    grid.cut(&spares, &grid.coordinators());
    grid.wait(Duration::from_millis(2800));
    grid.assert_reached("a held reply");
    grid.let_go();
    assert_takes_backups(&grid, ());
}
