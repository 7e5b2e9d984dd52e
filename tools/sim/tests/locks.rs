//! A lock lasts as long as it was set for, whatever a few clocks say, and whoever leads.

use std::time::Duration;

use gridvault_api::{
    AdminCommand, Deletion, Error, NewToken, QueryIntent, RequestId, Retention, Role, Root, RootRequest, Serial, Until,
};
use gridvault_sim::{ProcessFault, Shape, SimGrid};

const LENGTH: Duration = Duration::from_secs(120);
const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;

fn send(grid: &SimGrid, request: &RootRequest) -> Result<Option<Root>, Error> {
    grid.call(&grid.peers()[0], async |gateway| gateway.commit(Vec::new(), request.clone(), &|| true).await)
}

/// Retains a tree under a lock. This and the deletions go past the ledger, which does not know of locks.
fn lock(grid: &SimGrid, name: &str) -> Root {
    let tree = grid.back_up(&format!("source of {name}"), &grid.data(1000));
    let answer = grid
        .call(&grid.peers()[0], async |gateway| gateway.query(vec![tree.address], QueryIntent::Find).await)
        .unwrap()[0];
    let retention = Retention { lock: Some(Until::After(LENGTH)), ..Retention::of(*answer.receipt().unwrap()) };
    send(grid, &RootRequest::new(RequestId([0; 16]), grid.epoch(), name.parse().unwrap(), retention)).unwrap().unwrap()
}

fn is_kept(grid: &SimGrid, root: &Root) -> bool {
    grid.call(&grid.peers()[0], async |gateway| gateway.look_up(root.key.clone(), None).await).as_ref() == Ok(root)
}

fn deletion(grid: &SimGrid, root: &Root, id: u8) -> RootRequest {
    RootRequest::new(RequestId([id; 16]), grid.epoch(), root.key.clone(), Deletion::Through(root.version))
}

fn restart_all(grid: &SimGrid, clock_error_ms: i64) {
    let everybody = [grid.nodes(), grid.coordinators()].concat();
    grid.strike(&everybody, ProcessFault::Kill);
    grid.set_clock_error(&everybody, clock_error_ms);
    grid.revive(&everybody);
    grid.settle();
}

#[test]
fn four_wrong_clocks_neither_shorten_a_lock_nor_make_it_last_for_ever() {
    for (when_locking, afterwards) in [(-YEAR_MS, 0), (0, YEAR_MS), (-YEAR_MS, YEAR_MS), (YEAR_MS, -YEAR_MS)] {
        let grid = SimGrid::new(7, Shape::default());
        // The leader, which is also the gateway, three more peers, and every coordinator.
        let wrong = [&grid.peers()[..4], &grid.coordinators()].concat();
        grid.set_clock_error(&wrong, when_locking);
        let root = lock(&grid, "ledger");
        grid.set_clock_error(&wrong, afterwards);
        grid.wait(LENGTH - Duration::from_secs(5));
        assert!(matches!(send(&grid, &deletion(&grid, &root, 1)), Err(Error::Denied(_))));
        assert!(is_kept(&grid, &root));
        grid.wait(Duration::from_secs(10));
        assert_eq!(send(&grid, &deletion(&grid, &root, 2)), Ok(None));
    }
}

#[test]
fn a_wrong_time_server_neither_ends_a_lock_nor_shortens_a_new_one() {
    for (when_locking, afterwards) in [(0, YEAR_MS), (-YEAR_MS, 0), (-YEAR_MS, YEAR_MS)] {
        let grid = SimGrid::new(7, Shape::default());
        let everybody = [grid.nodes(), grid.coordinators()].concat();
        grid.set_clock_error(&everybody, when_locking);
        let root = lock(&grid, "ledger");
        grid.set_clock_error(&everybody, afterwards);
        // Nodes that restart believe their clocks, but four are too few.
        let restarted = grid.peers()[..4].to_vec();
        for node in restarted.chunks(1) {
            grid.strike(node, ProcessFault::Kill);
            grid.revive(node);
            grid.settle();
        }
        let Err(Error::Denied(why)) = send(&grid, &deletion(&grid, &root, 1)) else { panic!("the lock has ended") };
        assert_eq!(why.contains("set ahead"), afterwards > 0, "{why}");
        assert!(is_kept(&grid, &root));
        grid.wait(LENGTH);
        assert_eq!(send(&grid, &deletion(&grid, &root, 2)), Ok(None));
    }
}

#[test]
fn nodes_that_all_start_with_wrong_clocks_neither_end_a_lock_nor_shorten_a_new_one() {
    for (when_locking, afterwards) in [(0, YEAR_MS), (0, 7_200_000), (-YEAR_MS, 0)] {
        let grid = SimGrid::new(7, Shape::default());
        restart_all(&grid, when_locking);
        let root = lock(&grid, "ledger");
        // A second start must not take the first for proof.
        for id in [1, 2] {
            restart_all(&grid, afterwards);
            assert!(matches!(send(&grid, &deletion(&grid, &root, id)), Err(Error::Denied(_))), "{afterwards}");
        }
        assert_eq!(grid.status().clock.unwrap().doubt().is_some(), afterwards > 0);
        grid.wait(2 * LENGTH);
        assert_eq!(send(&grid, &deletion(&grid, &root, 3)), Ok(None));
    }
}

#[test]
fn after_a_year_without_power_locks_end_once_the_clocks_are_confirmed() {
    let grid = SimGrid::new(7, Shape::default());
    let root = lock(&grid, "ledger");
    restart_all(&grid, YEAR_MS);
    grid.lose_and_rebuild_registry();
    grid.settle();
    assert!(grid.try_execute(AdminCommand::ConfirmClocks { time_ms: root.time_ms }).is_err());
    let Err(Error::Denied(why)) = send(&grid, &deletion(&grid, &root, 1)) else { panic!("the lock has ended") };
    assert!(why.contains("clock --confirm"), "{why}");

    grid.execute(AdminCommand::ConfirmClocks { time_ms: root.time_ms + YEAR_MS as u64 });
    assert_eq!(grid.settle().clock.unwrap().doubt(), None);
    restart_all(&grid, YEAR_MS);
    assert_eq!(send(&grid, &deletion(&grid, &root, 2)), Ok(None));
}

#[test]
fn four_wrong_clocks_do_not_move_the_time_that_a_gateway_tells() {
    let grid = SimGrid::new(7, Shape::default());
    let root = grid.back_up("ledger", &grid.data(100));
    for error in [YEAR_MS, -YEAR_MS] {
        grid.set_clock_error(&grid.peers()[..4], error);
        let time_ms =
            grid.call(&grid.peers()[0], async |gateway| gateway.time(root.key.clone()).await).unwrap().signed.time_ms;
        assert!(time_ms.abs_diff(root.time_ms) < 60_000, "{error}");
    }
}

#[test]
fn a_lock_outlives_its_leader_and_a_moment_in_which_every_clock_was_wrong() {
    let grid = SimGrid::new(7, Shape::default());
    let root = lock(&grid, "ledger");
    // The chain keeps no clock of its own that could be pushed ahead for good.
    grid.set_clock_error(&grid.nodes(), YEAR_MS);
    lock(&grid, "other");
    grid.set_clock_error(&grid.nodes(), 0);

    let leader = grid.peers()[..1].to_vec();
    grid.strike(&leader, ProcessFault::Kill);
    grid.revive(&leader);
    grid.settle();
    grid.carry_out(AdminCommand::Collect { audit: true });
    assert!(matches!(send(&grid, &deletion(&grid, &root, 1)), Err(Error::Denied(_))));
    assert!(is_kept(&grid, &root));
}

#[test]
fn a_late_copy_of_a_refused_deletion_does_nothing() {
    let grid = SimGrid::new(7, Shape::default());
    let root = lock(&grid, "ledger");
    grid.wait(LENGTH - Duration::from_secs(1));
    let refused = deletion(&grid, &root, 1);
    assert!(matches!(send(&grid, &refused), Err(Error::Denied(_))));
    grid.wait(Duration::from_secs(2));
    assert!(send(&grid, &refused).is_err());
    assert!(is_kept(&grid, &root));
}

/// `expire --together` keeps the newest of several keys, and has only their times to go by.
#[test]
fn four_wrong_clocks_do_not_put_backups_out_of_order() {
    let grid = SimGrid::new(7, Shape::default());
    let wrong = &grid.peers()[..4];
    let times = [0, -YEAR_MS, YEAR_MS, 0].map(|error| {
        grid.set_clock_error(wrong, error);
        grid.wait(Duration::from_secs(1));
        grid.back_up(&format!("night {error}"), &grid.data(100)).time_ms
    });
    assert!(times.is_sorted(), "{times:?}");
}

#[test]
fn a_revocation_is_not_acknowledged_while_a_node_that_is_up_has_not_learnt_of_it() {
    let grid = SimGrid::new(7, Shape::default());
    let (prefix, domain, longest_lock, room_bytes) = Default::default();
    let token =
        NewToken { request: 1, name: "stolen".into(), role: Role::Read, prefix, domain, longest_lock, room_bytes };
    grid.execute(AdminCommand::CreateToken(token));
    let (nodes, command) = (grid.nodes(), AdminCommand::RevokeToken { name: "stolen".into(), serial: Some(Serial(1)) });
    let revoke = || grid.call(&nodes[0], async |gateway| gateway.execute(command.clone()).await).map(drop);
    let uninformed = nodes[1].clone();
    grid.hold_maps(move |to, _| to == uninformed);
    assert!(revoke().is_err_and(|error| error.is_retryable()));
    grid.let_go();
    assert_eq!(revoke(), Ok(()));
}

#[test]
fn a_new_grid_whose_clocks_are_set_ahead_says_what_it_has_misdated() {
    let grid = SimGrid::new(7, Shape::default());
    let root = lock(&grid, "ledger");
    grid.wait(Duration::from_secs(5));
    grid.set_clock_error(&grid.nodes(), YEAR_MS);
    let (from_ms, until_ms) = grid.status().clock.unwrap().misdated_ms.unwrap();
    assert!((from_ms..=until_ms).contains(&root.arrived_ms));
}
