//! R26: a grid runs on two releases until its level is raised, and never again on the old one afterwards.

use std::time::Duration;

use gridvault_api::{AdminCommand, AdminReply, Error, Level, NewToken, Program, Role};
use gridvault_coordinator::ENDPOINTS_KNOWN_AFTER;
use gridvault_protocol::{frame, manifest::Manifest, manifest::Record};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{levels::AwaitLevel, peer::Append};

const FINISH: AdminCommand = AdminCommand::RaiseLevel { level: Level::NEWEST };
const SOME_SECONDS: Duration = Duration::from_secs(10);

fn all(grid: &SimGrid) -> Vec<String> {
    [grid.coordinators(), grid.nodes()].concat()
}

/// Every machine runs the new release, and the grid has a backup.
fn rolled_forward(seed: u64, shape: Shape) -> SimGrid {
    let grid = SimGrid::new(seed, Shape { begins_on_the_old_release: true, ..shape });
    grid.back_up("before", &grid.data(20_000));
    grid.install_release(&all(&grid), true);
    grid.settle();
    grid
}

/// What the node's disk bears, and the levels of its map and of its log.
fn levels_on(grid: &SimGrid, node: &str) -> [Option<Level>; 3] {
    let disk = grid.durable_copy(node);
    let state = disk.state(grid.supernode().prefix).unwrap();
    [disk.level(), disk.saved_map().map(|map| map.level), state.map(|state| state.level)]
}

fn create_token(grid: &SimGrid, name: &str) -> u32 {
    let (request, name, role, prefix) = (1, name.to_owned(), Role::Read, String::new());
    let token =
        NewToken { request, name: name.clone(), role, prefix, domain: None, longest_lock: None, room_bytes: None };
    grid.execute(AdminCommand::CreateToken(token));
    tokens(grid).into_iter().find(|it| it.0 == name).unwrap().1
}

fn tokens(grid: &SimGrid) -> Vec<(String, u32)> {
    let listed = grid.call(&grid.peers()[0], async |gateway| gateway.execute(AdminCommand::ListTokens).await);
    let Ok(AdminReply::Tokens(tokens)) = listed else { panic!("{listed:?}") };
    Vec::from_iter(tokens.into_iter().map(|it| (it.grant.name, it.grant.serial.0)))
}

#[test]
fn r26_the_new_release_writes_only_the_old_level_and_so_can_be_rolled_back() {
    let grid = rolled_forward(1, Shape::default());
    grid.back_up("on the new release", &grid.data(60_000));
    assert_eq!(["a", "b", "c"].map(|name| create_token(&grid, name)), [1, 2, 3]);
    grid.collect();
    grid.peers().iter().for_each(|node| assert_eq!(levels_on(&grid, node), [Some(Level::OLDEST); 3]));

    let before = tokens(&grid);
    grid.install_release(&all(&grid), false);
    grid.settle();
    assert_eq!((grid.restore_all(), tokens(&grid)), (Ok(2), before));
}

/// It makes a record of level 13.
fn follow() -> AdminCommand {
    let (domain, source) = (gridvault_block::Domain(77), Some(gridvault_block::Salt([7; 16])));
    let following = gridvault_api::Following { domain, name: Some("copies".into()), source, was: None };
    AdminCommand::Sites(gridvault_api::SiteCommand::Follow(following))
}

#[test]
fn r26_a_domain_follows_another_only_from_level_13_on_and_then_for_good() {
    let grid = rolled_forward(9, Shape::default());
    assert!(grid.try_execute(follow()).unwrap_err().contains("upgrade --finish"));
    grid.carry_out(FINISH);
    grid.execute(follow());
    grid.back_up("after", &grid.data(200_000));
    grid.collect();
    grid.blackout();
    grid.settle();
    let read = AdminCommand::Sites(gridvault_api::SiteCommand::ReadTies);
    let ties = grid.call(&grid.peers()[0], async |gateway| gateway.execute(read).await);
    assert!(matches!(&ties, Ok(AdminReply::Ties(ties)) if ties.followed.len() == 1), "{ties:?}");
}

#[test]
fn r26_the_level_stays_while_any_daemon_is_old_or_silent_and_those_are_named() {
    let grid = rolled_forward(2, Shape { coordinators: 3, ..Shape::default() });
    let (nodes, coordinators) = (grid.nodes(), grid.coordinators());
    let refused_for = |name: &String| {
        grid.wait(SOME_SECONDS);
        let refusal = grid.try_execute(FINISH).unwrap_err();
        assert!(refusal.ends_with(&format!(": {name}")) && grid.map().level == Level::OLDEST, "{refusal}");
    };
    for machine in [&nodes[3..4], &coordinators[..1], &coordinators[2..]] {
        grid.install_release(machine, false);
        refused_for(&machine[0]);
        grid.install_release(machine, true);
        grid.strike(machine, ProcessFault::Kill);
        refused_for(&machine[0]);
        grid.revive(machine);
    }
    grid.settle();
    assert_eq!(grid.carry_out(FINISH).level, Some(Level::NEWEST));
}

#[test]
fn r26_a_log_is_replayed_by_the_rules_of_the_level_that_it_had_at_each_record() {
    let grid = rolled_forward(3, Shape::default());
    let early = ["a", "b"].map(|name| create_token(&grid, name));
    grid.carry_out(FINISH);
    grid.assert_reached("a supernode that takes a new level");
    assert_eq!((early, ["c", "d"].map(|name| create_token(&grid, name))), ([1, 2], [3, 4]));
    let before = tokens(&grid);
    grid.blackout();
    grid.settle();
    assert_eq!(tokens(&grid), before);

    // A checkpoint keeps the level.
    grid.back_up("after", &grid.data(200_000));
    grid.collect();
    let all_bear_it = || grid.peers().iter().all(|node| levels_on(&grid, node) == [Some(Level::NEWEST); 3]);
    assert!(all_bear_it());
    grid.blackout();
    grid.settle();
    assert_eq!((all_bear_it(), tokens(&grid), grid.restore_all()), (true, before, Ok(2)));
}

#[test]
fn r26_no_log_takes_the_level_before_all_its_disks_bear_it() {
    let grid = rolled_forward(4, Shape { nodes: 12, ..Shape::default() });
    let (peers, late) = (grid.peers(), grid.peers()[5].clone());
    grid.hold_maps(move |to, map| to == late && map.level == Level::NEWEST);
    drop(grid.call(&peers[0], async |gateway| gateway.execute_with_ticket(FINISH).await).unwrap());
    grid.back_up("meanwhile", &grid.data(5000));
    grid.wait(SOME_SECONDS);
    assert!(grid.call(&peers[0], async |gateway| gateway.execute(follow()).await).is_err());
    assert_eq!(levels_on(&grid, &peers[5]), [Some(Level::OLDEST); 3]);
    assert_eq!(levels_on(&grid, &peers[0]), [Level::NEWEST, Level::NEWEST, Level::OLDEST].map(Some));

    grid.let_go();
    grid.settle();
    peers.iter().for_each(|node| assert_eq!(levels_on(&grid, node), [Some(Level::NEWEST); 3]));
}

#[test]
fn r26_a_leader_that_dies_while_its_peers_take_the_level_is_followed_by_one_that_finishes() {
    let is_the_level = |append: Append| {
        let manifest: Manifest = frame::decode(&append.manifest).unwrap();
        append.shard.slot.is_multiple_of(2) && manifest.records.iter().any(|record| matches!(record, Record::Level(_)))
    };
    for (seed, holds_the_batch) in [(5, true), (6, false)] {
        let grid = rolled_forward(seed, Shape::default());
        match holds_the_batch {
            true => grid.hold(Leg::Request, move |_, append: Append| is_the_level(append)),
            false => grid.hold(Leg::Reply, |_, _: AwaitLevel| true),
        }
        grid.execute(FINISH);
        grid.wait(Duration::from_millis(200));
        grid.strike(&grid.peers()[..1], ProcessFault::PowerOff);
        grid.let_go();
        grid.wait_for_status(|status| status.supernodes[0].level == Some(Level::NEWEST));
        assert_eq!(grid.restore_all(), Ok(1));
    }
}

#[test]
fn r26_an_old_program_refuses_a_grid_that_has_finished_and_changes_nothing() {
    let grid = rolled_forward(7, Shape { coordinators: 2, ..Shape::default() });
    grid.carry_out(FINISH);
    grid.settle();
    let old = [grid.peers()[0].clone(), grid.coordinators()[0].clone()];
    grid.strike(&old, ProcessFault::Kill);
    let before = grid.contents(&old[0], "");
    grid.install_release(&old, false);
    grid.revive(&old);
    grid.wait(SOME_SECONDS);
    assert!(old.iter().all(|machine| !grid.is_running(machine)) && grid.contents(&old[0], "") == before);
    assert!(grid.finish(grid.begin_rebuild_by_the_old_release()).unwrap_err().to_string().contains("level 13"));
    grid.back_up("after", &grid.data(5000));
}

#[test]
fn r26_an_old_program_is_not_let_in_on_a_disk_that_has_not_heard_of_the_level() {
    let grid = rolled_forward(8, Shape::default());
    let node = [grid.peers()[2].clone()];
    let past = grid.snapshot(&node);
    grid.carry_out(FINISH);
    grid.roll_back(past);
    grid.install_release(&node, false);
    grid.revive(&node);
    grid.wait(SOME_SECONDS);
    assert!(!grid.is_running(&node[0]) && !grid.peers().contains(&node[0]));
    assert_eq!(levels_on(&grid, &node[0]), [Some(Level::OLDEST); 3]);

    grid.install_release(&node, true);
    grid.revive(&node);
    grid.settle();
    assert_eq!((levels_on(&grid, &node[0]), grid.restore_all()), ([Some(Level::NEWEST); 3], Ok(1)));
}

#[test]
fn r26_the_level_outlasts_a_lost_registry_a_rotten_identity_and_a_full_file_system() {
    let grid = rolled_forward(9, Shape::default());
    let peers = grid.peers();
    grid.inject_disk_fault(&peers[2..3], DiskFault::KeptFull);
    grid.carry_out(FINISH);
    grid.calm();
    grid.settle();
    grid.lose_and_rebuild_registry();
    assert_eq!(grid.settle().level, Some(Level::NEWEST));

    grid.wait(SOME_SECONDS);
    grid.strike(&peers[1..3], ProcessFault::Kill);
    grid.cut_files(&peers[1..2], "identity", 3);
    grid.install_release(&peers[1..3], false);
    grid.revive(&peers[1..3]);
    grid.wait(SOME_SECONDS);
    assert!(peers[1..3].iter().all(|node| !grid.is_running(node)));
}

#[test]
fn r26_a_coordinator_that_has_restarted_raises_no_level_before_the_endpoints_have_announced_themselves() {
    let grid = rolled_forward(10, Shape { endpoints_known_after: ENDPOINTS_KNOWN_AFTER, ..Shape::default() });
    let program = Program { newest: Level::OLDEST, ..Program::default() };
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.revive(&grid.coordinators());
    let finish = || grid.call(&grid.nodes()[0], async |gateway| gateway.execute_with_ticket(FINISH).await.map(drop));
    // The endpoint has announced itself just before the restart, and then misses its turn once.
    for _ in 0..36 {
        assert!(matches!(finish(), Err(Error::Unavailable(_))));
        grid.wait(Duration::from_millis(500));
    }
    grid.execute(AdminCommand::AnnounceEndpoint { name: "s3-1".into(), program });
    assert!(grid.try_execute(FINISH).unwrap_err().ends_with("s3-1"));
    assert_eq!(grid.map().level, Level::OLDEST);
    grid.execute(AdminCommand::AnnounceEndpoint { name: "s3-1".into(), program: Program::default() });
    grid.wait(SOME_SECONDS);
    assert_eq!(grid.carry_out(FINISH).level, Some(Level::NEWEST));
}
