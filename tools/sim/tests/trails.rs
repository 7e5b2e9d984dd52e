//! Trails and the marks of tokens that seal: no guard's memory depends on one supernode, or lags behind a root.

use std::time::Duration;

use gridvault_api::{
    AdminCommand, AdminReply, Error, Grant, Homes, MAX_STEPS, Result, Role, Sealer, Serial, Steps, Trail,
};
use gridvault_block::{Address, Domain};
use gridvault_client::PutOptions;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::trails::{AddStep, HasSealed, MarkSealer, ReadTrail};

fn token(serial: u32) -> Grant {
    Grant { serial: Serial(serial), role: Role::Append, ..Grant::founder() }
}

fn put(grid: &SimGrid, by: &Grant, seals: bool, key: &str) {
    grid.put_until(by, seals, key, grid.data(100), None, PutOptions::default());
}

fn order(grid: &SimGrid, by: &Grant, command: AdminCommand) -> Result<AdminReply> {
    grid.call_as(&grid.nodes()[0], by.clone(), async |gateway| gateway.execute(command).await)
}

fn has_sealed(grid: &SimGrid, by: &Grant) -> Result<bool> {
    sealer_before(grid, by, "plain").map(|sealer| sealer == Some(Sealer::ThisToken))
}

fn sealer_before(grid: &SimGrid, by: &Grant, key: &str) -> Result<Option<Sealer>> {
    let command = AdminCommand::BeginPlain { key: key.parse().unwrap(), is_meant: false };
    let AdminReply::HasSealed(sealer) = order(grid, by, command)? else { panic!() };
    Ok(sealer)
}

fn series(name: &str) -> Trail {
    Trail::Series(name.parse().unwrap())
}

fn steps(grid: &SimGrid, by: &Grant, name: &str) -> Result<Vec<(String, bool)>> {
    let AdminReply::Steps(Steps(steps)) = order(grid, by, AdminCommand::ReadTrail(series(name)))? else { panic!() };
    Ok(steps.into_iter().map(|(_, step)| (step.key.to_string(), step.is_sealed)).collect())
}

/// Until [`SimGrid::let_go`], no request about a trail or a mark reaches these homes.
fn cut_off(grid: &SimGrid, homes: &[Address]) {
    let [a, b, c, d] = [(); 4].map(|()| homes.to_vec());
    grid.hold(Leg::Request, move |_, it: AddStep| a.contains(&it.home));
    grid.hold(Leg::Request, move |_, it: ReadTrail| b.contains(&it.home));
    grid.hold(Leg::Request, move |_, it: MarkSealer| c.contains(&it.home));
    grid.hold(Leg::Request, move |_, it: HasSealed| d.contains(&it.home));
}

#[test]
fn a_reader_that_lacks_one_home_meets_a_writer_that_lacked_another() {
    let grid = SimGrid::new(7, Shape::default());
    for (number, (unwritten, unread)) in (0..3).flat_map(|one| (0..3).map(move |other| (one, other))).enumerate() {
        let (by, name) = (token(100 + number as u32), format!("db{number}/*"));
        let homes = [Homes::of_token(by.serial), series(&name).homes(Domain::SHARED)];
        // The writer's requests to its third home stay held, so they cannot arrive late.
        let [lost, other] = homes.map(|homes| homes.0[unwritten]);
        grid.hold(Leg::Request, move |_, it: MarkSealer| it.home == lost);
        grid.hold(Leg::Request, move |_, it: AddStep| it.home == other);
        assert_eq!(has_sealed(&grid, &by), Ok(false));
        put(&grid, &by, true, &format!("db{number}/2027-01-03"));
        cut_off(&grid, &homes.map(|homes| homes.0[unread]));
        assert_eq!(has_sealed(&grid, &by), Ok(true));
        assert_eq!(steps(&grid, &token(99), &name), Ok(vec![(format!("db{number}/2027-01-03"), true)]));
    }
    grid.assert_reached("a held request");
}

#[test]
fn without_two_homes_there_is_no_answer_and_no_first_sealed_version() {
    let (grid, by) = (SimGrid::new(7, Shape::default()), token(100));
    let marks = Homes::of_token(by.serial);
    cut_off(&grid, &[&marks.0[..2], &series("db/*").homes(Domain::SHARED).0[1..]].concat());
    assert!(matches!(has_sealed(&grid, &by), Err(Error::Unavailable(_))));
    assert!(matches!(steps(&grid, &by, "db/*"), Err(Error::Unavailable(_))));
    // A backup that raises no guard needs neither.
    put(&grid, &by, false, "db/2027-01-02");

    // A token that is marked already goes on, and its step is owed. A new one's first sealed backup waits.
    let first = grid.begin_sealed_back_up(&by, "unmarked");
    put(&grid, &token(101), true, "db/2027-01-03");
    grid.assert_reached("a step that is owed");
    cut_off(
        &grid,
        &[&Homes::of_token(Serial(101)).0[..], &Homes::of_marked_token(Serial(101), Domain::SHARED).0[..2]].concat(),
    );
    put(&grid, &token(101), true, "again");
    grid.wait(Duration::from_secs(10));
    assert_eq!((grid.restore_all(), grid.status().settled), (Ok(3), false));
    grid.let_go();
    grid.finish(first).unwrap();
    grid.settle();
    assert_eq!(has_sealed(&grid, &by), Ok(true));
    assert!(steps(&grid, &by, "db/*").unwrap().contains(&("db/2027-01-03".into(), true)));
}

#[test]
fn a_later_plain_backup_does_not_ask_the_homes_that_all_keys_of_its_shape_share() {
    let (grid, by, key) = (SimGrid::new(7, Shape::default()), token(100), "night/client-7/data");
    assert_eq!(sealer_before(&grid, &by, key), Ok(None));
    put(&grid, &by, false, key);
    cut_off(&grid, &Trail::of_shape(&key.parse().unwrap()).unwrap().homes(Domain::SHARED).0);
    assert_eq!(sealer_before(&grid, &by, key), Ok(None));
}

#[test]
fn a_step_that_is_owed_outlasts_a_blackout() {
    let (grid, by) = (SimGrid::new(7, Shape::default()), token(100));
    // Only the gateway's own requests are held, and they die with it.
    grid.hold(Leg::Request, |_, it: AddStep| it.step.time_ms.is_none());
    put(&grid, &by, true, "db/2027-01-03");
    grid.blackout();
    grid.settle();
    assert_eq!(steps(&grid, &by, "db/*"), Ok(vec![("db/2027-01-03".into(), true)]));
}

#[test]
fn a_trail_begins_with_a_guard_keeps_its_last_keys_and_shows_them_only_to_who_may_read_them() {
    let (grid, by) = (SimGrid::new(7, Shape::default()), token(100));
    put(&grid, &by, false, "db/2027-01-01");
    assert_eq!(steps(&grid, &by, "db/*"), Ok(Vec::new()));
    (2..20).for_each(|day| put(&grid, &token(100 + day % 2), day < 19, &format!("db/2027-01-{day:02}")));
    let last = (2..20).rev().take(MAX_STEPS).map(|day| (format!("db/2027-01-{day:02}"), day < 19));
    assert_eq!(steps(&grid, &by, "db/*"), Ok(last.collect()));
    for stranger in [Grant { prefix: "web/".into(), ..token(7) }, Grant { domain: Domain(1), ..token(8) }] {
        assert_eq!(steps(&grid, &stranger, "db/*"), Ok(Vec::new()));
    }
}

#[test]
fn a_step_that_wrong_clocks_have_dated_ahead_hides_no_later_one() {
    let (grid, by) = (SimGrid::new(7, Shape::default()), token(100));
    grid.set_clock_error(&grid.nodes(), 86_400_000);
    put(&grid, &by, true, "db/2027-01-01");
    put(&grid, &by, false, "db/2027-01-02");
    grid.set_clock_error(&grid.nodes(), 0);
    grid.wait(Duration::from_secs(10));
    put(&grid, &by, true, "db/2027-01-03");
    assert_eq!(steps(&grid, &by, "db/*").unwrap()[0], ("db/2027-01-03".into(), true));
}

#[test]
fn no_trail_ages_by_clocks_that_have_jumped() {
    const YEARS_MS: i64 = 730 * 86_400_000;
    let (grid, by) = (SimGrid::new(7, Shape::default()), token(100));
    for (name, error_ms) in [("right", 0), ("ahead", YEARS_MS), ("behind", -YEARS_MS), ("mended", 0)] {
        grid.set_clock_error(&grid.nodes(), error_ms);
        put(&grid, &by, true, &format!("{name}/2027-01-01"));
        grid.collect();
    }
    for name in ["right", "ahead", "behind"] {
        assert_eq!(steps(&grid, &by, &format!("{name}/*")), Ok(vec![(format!("{name}/2027-01-01"), true)]));
    }
}

#[test]
fn trails_and_marks_survive_checkpoints_splits_failovers_and_a_blackout() {
    let mut shape = Shape::default();
    shape.settings.split_at_bytes = 60_000;
    let grid = SimGrid::new(7, shape);
    (100..108).for_each(|host| put(&grid, &token(host), true, &format!("host-{host}/2027-01-03")));
    assert_eq!(grid.map().supernodes.len(), 1);
    grid.back_up("filler", &grid.data(100_000));
    grid.wait_for_map(|map| map.supernodes.len() > 1);
    grid.collect();
    grid.strike(&grid.peers()[..1], ProcessFault::Kill);
    grid.wait(Duration::from_secs(10));
    grid.assert_reached("a checkpoint");
    grid.blackout();
    grid.settle();
    for host in 100..108 {
        assert_eq!(has_sealed(&grid, &token(host)), Ok(true));
        let found = steps(&grid, &token(host), &format!("host-{host}/*"));
        assert_eq!(found, Ok(vec![(format!("host-{host}/2027-01-03"), true)]));
    }
    assert_eq!(has_sealed(&grid, &token(108)), Ok(false));
}

#[test]
fn a_new_token_learns_of_a_sealer_over_its_key_whichever_home_is_lacking_and_an_old_one_goes_on() {
    let (grid, old) = (SimGrid::new(7, Shape::default()), token(100));
    assert_eq!(sealer_before(&grid, &old, "web/night-1"), Ok(None));
    put(&grid, &old, false, "web/night-1");
    put(&grid, &Grant { prefix: "web/".into(), ..token(101) }, true, "web/night-2");
    grid.blackout();
    grid.settle();
    assert_eq!(sealer_before(&grid, &old, "web/night-3"), Ok(None));
    assert_eq!(sealer_before(&grid, &token(102), "mail/night-3"), Ok(None));
    let homes = Homes::of_prefix(Domain::SHARED, "web/").0;
    for home in homes {
        cut_off(&grid, &[home]);
        assert_eq!(sealer_before(&grid, &token(103), "web/night-3"), Ok(Some(Sealer::OtherToken)));
        grid.let_go();
    }
    cut_off(&grid, &homes);
    assert!(matches!(sealer_before(&grid, &token(103), "web/night-3"), Err(Error::Unavailable(_))));
}
