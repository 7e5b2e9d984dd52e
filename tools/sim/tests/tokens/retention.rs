//! The grid applies a domain's policies by itself, and errs on the side of keeping.

use std::time::Duration;

use gridvault_api::{
    AdminCommand, Completeness, DomainChange, Facts, Grant, KeptPolicy, Kind, ListRequest, Retention, Role, Shelf,
    Until, expiry::Policy,
};
use gridvault_sim::{ProcessFault, Shape, SimGrid};

use super::quotas::{change, put, set, tenant, write_leaf};

const DAY: Duration = Duration::from_secs(24 * 3600);

pub fn keep(grid: &SimGrid, tenant: &Grant, prefix: &str, keep: Policy, together: bool) {
    let policy = Some(KeptPolicy { keep, timezone: "UTC".into(), together });
    set(grid, tenant, DomainChange::Policy { prefix: prefix.into(), policy });
}

pub fn last(last: usize) -> Policy {
    Policy { last, ..Policy::default() }
}

pub fn put_as(grid: &SimGrid, by: &Grant, key: &str, facts: Facts) {
    let retention = Retention { facts, ..Retention::of(write_leaf(grid, &grid.peers()[0], by).unwrap()) };
    change(grid, by, key, retention).unwrap();
}

/// What is left after the next collection.
pub fn left(grid: &SimGrid, by: &Grant, shelf: Shelf) -> String {
    grid.carry_out(AdminCommand::Collect { audit: true });
    let request = ListRequest { all_versions: true, shelf, ..ListRequest::default() };
    let listing = grid.call_as(&grid.peers()[0], by.clone(), async |gateway| gateway.list(request).await).unwrap();
    Vec::from_iter(listing.roots.iter().map(|root| format!("{}:{}", root.key, root.version))).join(" ")
}

/// Sets all clocks ahead, and returns the time by them.
fn set_ahead(grid: &SimGrid, by: Duration) -> u64 {
    grid.set_clock_error(&[grid.nodes(), grid.coordinators()].concat(), by.as_millis() as i64);
    grid.status().clock.unwrap().wall_ms
}

#[test]
fn each_version_goes_by_the_policy_of_its_own_domain_and_longest_prefix() {
    let grid = SimGrid::new(7, Shape::default());
    let [acme, globex] = ["acme", "globex"].map(|name| tenant(&grid, name, Role::Write));
    for night in 1..=3 {
        put(&grid, &globex, "etc");
        ["etc", "db", "db2", "db/archive", "locked", &format!("dated/{night}")]
            .iter()
            .for_each(|key| drop(put(&grid, &acme, key)));
        put_as(&grid, &acme, "bucket/object", Facts::of(Kind::Object));
        put_as(&grid, &acme, "maybe-empty", Facts::of(Kind::Directory));
        let completeness = if night == 1 { Completeness::Complete } else { Completeness::Incomplete };
        put_as(&grid, &acme, "failing", Facts { completeness, ..Facts::default() });
    }
    let lock = gridvault_api::Action::Lock { version: gridvault_api::Version(2), until: Until::After(DAY) };
    change(&grid, &acme, "locked", lock).unwrap();
    for (prefix, count, together) in [("db/archive", 0, false), ("db", 2, false), ("dated", 1, true), ("", 1, false)] {
        keep(&grid, &acme, prefix, last(count), together);
    }
    // The dated keys record no order of writing, so only their dates say which is the newest.
    assert_eq!(
        left(&grid, &acme, Shelf::Versions),
        "bucket/object:1 bucket/object:2 bucket/object:3 dated/1:1 dated/2:1 dated/3:1 db:2 db:3 db/archive:1 \
         db/archive:2 db/archive:3 db2:3 etc:6 failing:1 failing:3 locked:2 locked:3 maybe-empty:1 maybe-empty:2 \
         maybe-empty:3"
    );
    assert_eq!(left(&grid, &globex, Shelf::Versions), "etc:1 etc:3 etc:5");
}

#[test]
fn one_collection_frees_what_has_expired_although_its_leader_and_coordinator_die() {
    for delay_ms in [0, 100, 300, 1000] {
        let grid = SimGrid::new(7, Shape::default());
        let acme = tenant(&grid, "acme", Role::Write);
        (0..120).for_each(|number| drop(put(&grid, &acme, &format!("key{}", number % 40))));
        keep(&grid, &acme, "", last(1), false);
        grid.execute(AdminCommand::Collect { audit: true });
        grid.wait(Duration::from_millis(delay_ms));
        grid.strike(&[&grid.peers()[..1], &grid.coordinators()].concat(), ProcessFault::Kill);
        grid.revive(&grid.coordinators());
        grid.wait_for_map(|map| map.collection.compacted >= map.collection.requested);
        assert_eq!(grid.status().blocks, 40, "{delay_ms}");
    }
}

#[test]
fn clocks_that_are_set_ahead_age_nothing_until_they_are_confirmed() {
    let grid = SimGrid::new(7, Shape::default());
    let (appender, writer) = (tenant(&grid, "acme", Role::Append), tenant(&grid, "globex", Role::Write));
    [&appender, &appender, &writer].into_iter().for_each(|by| drop(put(&grid, by, "etc")));
    put_as(&grid, &appender, "big", Facts { completeness: Completeness::Unfinished, ..Facts::default() });
    keep(&grid, &appender, "", last(1), false);
    keep(&grid, &writer, "", Policy { within: Some(30 * DAY), ..Policy::default() }, false);
    let time_ms = set_ahead(&grid, 365 * DAY);
    put(&grid, &writer, "etc");
    let all = || [&appender, &writer].map(|by| left(&grid, by, Shelf::Versions));
    assert_eq!(all(), ["etc:1 etc:2", "etc:3 etc:4"]);
    assert!(left(&grid, &appender, Shelf::Unfinished).starts_with("big"));

    grid.execute(AdminCommand::ConfirmClocks { time_ms });
    assert_eq!(all(), ["etc:2", "etc:4"]);
    assert_eq!(left(&grid, &appender, Shelf::Unfinished), "");
}

#[test]
fn a_token_that_is_revoked_during_its_versions_probation_never_displaces_an_older_one() {
    let grid = SimGrid::new(7, Shape::default());
    let (victim, founder) = (tenant(&grid, "acme", Role::Append), Grant::founder());
    let on_day = |day: u32| {
        let time_ms = set_ahead(&grid, day * DAY);
        grid.execute(AdminCommand::ConfirmClocks { time_ms });
        grid.wait(Duration::from_secs(5));
    };
    ["etc"; 2].iter().for_each(|key| drop(put(&grid, &victim, key)));
    on_day(8);
    ["etc"; 2].iter().for_each(|key| drop(put(&grid, &victim, key)));
    grid.execute(AdminCommand::RevokeToken { name: victim.name.clone(), serial: Some(victim.serial) });
    keep(&grid, &victim, "", last(1), false);
    grid.lose_and_rebuild_registry();
    on_day(30);
    assert_eq!(left(&grid, &founder, Shelf::Versions), "etc:2 etc:3 etc:4");
}

#[test]
fn the_last_version_that_can_be_read_is_spared() {
    let grid = SimGrid::new(7, Shape::default());
    let founder = Grant { name: "default".into(), ..Grant::founder() };
    let contents = [(); 3].map(|()| grid.data(1000));
    contents.iter().for_each(|content| drop(grid.back_up("etc", content)));
    grid.expect_losses(true);
    let victims = grid.peers()[..4].to_vec();
    (0..4).for_each(|_| grid.add_node());
    grid.destroy(&victims);
    grid.forget_accepting_loss(&victims);
    // The same data under another key heals the second version.
    grid.back_up("healer", &contents[1]);
    keep(&grid, &founder, "", last(1), false);
    assert_eq!(left(&grid, &founder, Shelf::Versions), "etc:2 etc:3 healer:1");
}

#[test]
fn a_full_domain_loses_its_unfinished_backups_and_no_version() {
    let grid = SimGrid::new(7, Shape::default());
    let acme = tenant(&grid, "acme", Role::Append);
    put(&grid, &acme, "etc");
    put_as(&grid, &acme, "big", Facts { completeness: Completeness::Unfinished, ..Facts::default() });
    for (quota_bytes, is_kept) in [(3000, true), (2000, false)] {
        set(&grid, &acme, DomainChange::QuotaBytes(Some(quota_bytes)));
        assert_eq!(left(&grid, &acme, Shelf::Unfinished).starts_with("big"), is_kept);
    }
    assert_eq!(left(&grid, &acme, Shelf::Versions), "etc:1");
}
