//! The grid knows who has missed a backup, and logs refused deletions and administrators' reads, whatever dies.

use std::time::Duration;

use gridvault_api::{
    Act, AdminCommand, AdminReply, Deletion, Error, Grant, Job, JobReport, Key, LastNight, NewToken, Role, Version,
};
use gridvault_protocol::prefix::Prefix;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::jobs::ChangeJob;

use super::{
    READ_LOG, new_token, order,
    quotas::{change, put, tenant},
    revocation, spares, try_create,
};

const EVERY: Duration = Duration::from_secs(100);

fn expect(grid: &SimGrid, of: &Grant, every: Option<Duration>, was_set_ms: u64) -> Result<AdminReply, Error> {
    order(grid, &Grant::founder(), AdminCommand::Expect { name: of.name.clone(), serial: of.serial, every, was_set_ms })
}

fn report(grid: &SimGrid, by: &Grant, key: &str, failure: Option<String>) -> Result<AdminReply, Error> {
    let key: Key = key.parse().unwrap();
    grid.call_as(&spares(grid)[0], by.clone(), async |gateway| {
        let time = gateway.time(key.clone()).await?.signed;
        gateway.execute(AdminCommand::ReportJob(JobReport { key, series: None, time, elapsed_ms: 0, failure })).await
    })
}

fn jobs_at(grid: &SimGrid, node: &str, by: &Grant) -> String {
    let reply = super::order_at(grid, node, by, AdminCommand::ListJobs);
    let Ok(AdminReply::Jobs(last_night)) = reply else { panic!("{reply:?}") };
    let describe = |Job { token, key, state, overdue, .. }| {
        format!("{token} {} {state:?}{}", key.unwrap_or("-".into()), if overdue { " overdue" } else { "" })
    };
    Vec::from_iter(last_night.jobs.into_iter().map(describe)).join(", ")
}

fn jobs(grid: &SimGrid, by: &Grant) -> String {
    jobs_at(grid, &spares(grid)[0], by)
}

fn acts(grid: &SimGrid) -> Vec<Act> {
    let Ok(AdminReply::AuditEvents(log)) = order(grid, &Grant::founder(), READ_LOG) else { panic!("no log") };
    log.into_iter().map(|it| it.act).filter(|act| !matches!(act, Act::Ordered(_))).collect()
}

#[test]
fn a_stopped_job_is_overdue_although_its_leader_and_the_coordinator_are_dead() {
    let grid = SimGrid::new(7, Shape::default());
    let [acme, silent] = ["acme", "silent"].map(|name| tenant(&grid, name, Role::Append));
    [&acme, &silent].iter().for_each(|it| drop(expect(&grid, it, Some(EVERY), 0).unwrap()));
    ["etc", "db/2027-01-07"].iter().for_each(|key| drop(put(&grid, &acme, key)));
    report(&grid, &acme, "big", None).unwrap();
    assert_eq!(jobs(&grid, &Grant::founder()), "acme big Running, acme db/* Done, acme etc Done, silent - Idle");

    grid.wait(EVERY + Duration::from_secs(1));
    put(&grid, &acme, "db/2027-01-08");
    let (expected, node) =
        ("acme big Failed overdue, acme etc Done overdue, acme db/* Done, silent - Idle overdue", &spares(&grid)[0]);
    let victims = [&grid.peers()[..1], &grid.coordinators()].concat();
    grid.strike(&victims, ProcessFault::Kill);
    assert_eq!(jobs_at(&grid, node, &Grant::founder()), expected);
    grid.revive(&victims);
    grid.blackout();
    grid.calm();
    grid.settle();
    assert_eq!(jobs(&grid, &Grant::founder()), expected);
}

#[test]
fn only_an_administrator_ends_a_job_and_a_late_command_undoes_nothing() {
    let grid = SimGrid::new(7, Shape::default());
    let (admin, acme) = (Grant::founder(), tenant(&grid, "acme", Role::Write));
    let [old, _] = ["old", "removed"].map(|key| put(&grid, &acme, key));
    for (by, key) in [(&acme, "old"), (&admin, "removed")] {
        change(&grid, by, key, Deletion::Only(Version(1))).unwrap();
    }
    assert_eq!(jobs(&grid, &admin), "acme old Done");
    let dismissal =
        AdminCommand::DismissJob { serial: acme.serial, domain: acme.domain, key: old.key, through_ms: old.time_ms };
    assert!(matches!(order(&grid, &acme, dismissal.clone()), Err(Error::Denied(_))));
    order(&grid, &admin, dismissal.clone()).unwrap();
    assert_eq!(jobs(&grid, &admin), "acme - Idle");
    put(&grid, &acme, "old");
    order(&grid, &admin, dismissal).unwrap();
    (0..2).for_each(|_retry| drop(expect(&grid, &acme, Some(EVERY), 0).unwrap()));
    expect(&grid, &acme, None, 0).unwrap_err();
    grid.wait(EVERY);
    assert_eq!(jobs(&grid, &admin), "acme old Done overdue");
    order(&grid, &admin, revocation(&acme)).unwrap();
    assert_eq!(jobs(&grid, &admin), "");
}

#[test]
fn a_client_sees_and_reports_only_its_own_jobs() {
    let grid = SimGrid::new(7, Shape::default());
    let [acme, globex] = ["acme", "globex"].map(|name| tenant(&grid, name, Role::Append));
    let confined = NewToken { prefix: "web/".into(), domain: Some("acme".into()), ..new_token("web", Role::Append) };
    let web = try_create(&grid, confined).unwrap();
    [&acme, &globex, &web].iter().for_each(|by| drop(put(&grid, by, "web/etc")));
    assert!(matches!(report(&grid, &web, "db", None), Err(Error::Denied(_))));
    assert!(matches!(report(&grid, &web, "web/etc", Some("!".repeat(513))), Err(Error::Invalid(_))));
    report(&grid, &web, "web/etc", Some("!".repeat(512))).unwrap();
    assert_eq!(jobs(&grid, &web), "web web/etc Failed");
    assert_eq!(jobs(&grid, &acme), "acme web/etc Done, web web/etc Failed");
}

#[test]
fn an_administrator_s_read_by_address_goes_on_while_nothing_can_be_written_and_is_logged_afterwards() {
    let grid = SimGrid::new(7, Shape::default());
    let (acme, node) = (tenant(&grid, "acme", Role::Append), &spares(&grid)[0]);
    let top = put(&grid, &acme, "ledger").address;
    let victims = [&grid.peers()[5..6], &grid.coordinators()].concat();
    grid.strike(&victims, ProcessFault::Kill);
    for by in [&acme, &Grant::founder(), &Grant::founder()] {
        grid.call_as(node, by.clone(), async move |gateway| gateway.read(vec![top], &|_| Ok(())).await).unwrap();
    }
    grid.revive(&victims);
    grid.settle();
    grid.wait(Duration::from_secs(3));
    assert_eq!(acts(&grid), [Act::Read { domain: acme.domain, key: None, version: None }]);
}

#[test]
fn a_flood_of_refused_deletions_is_logged_up_to_a_limit() {
    let grid = SimGrid::new(7, Shape::default());
    let acme = tenant(&grid, "acme", Role::Append);
    for number in 0..300 {
        let refusal = change(&grid, &acme, &format!("k{}", number / 2), Deletion::Only(Version(1)));
        assert!(matches!(refusal, Err(Error::Denied(_))));
    }
    let refused = |number| Act::Refused { key: format!("k{number}").parse().unwrap(), domain: acme.domain };
    assert_eq!(acts(&grid), Vec::from_iter((0..100).map(refused)));
}

#[test]
fn a_job_and_its_schedule_outlast_the_abandonment_of_their_supernode() {
    let grid = SimGrid::new(7, Shape { nodes: 19, ..Shape::default() });
    let acme = tenant(&grid, "acme", Role::Append);
    expect(&grid, &acme, Some(EVERY), 0).unwrap();
    ["dump", "etc"].iter().for_each(|key| drop(put(&grid, &acme, key)));
    grid.destroy(&grid.peers()[..6]);
    grid.wait(EVERY);
    grid.abandon(Prefix::ALL).unwrap();
    grid.wait(EVERY);
    put(&grid, &acme, "etc");
    assert_eq!(jobs_at(&grid, &grid.peers()[0], &Grant::founder()), "acme dump Failed overdue, acme etc Done");
}

/// A grid with more jobs than its map has room for, whose supernode has lost six disks.
fn stopped_with_240_jobs() -> SimGrid {
    let grid = SimGrid::new(7, Shape { nodes: 19, ..Shape::default() });
    for number in 0..8 {
        let client = tenant(&grid, &format!("client-{number}"), Role::Append);
        (1500..1530).for_each(|length| drop(put(&grid, &client, &"k".repeat(length))));
    }
    grid.destroy(&grid.peers()[..6]);
    grid.wait(EVERY);
    grid
}

fn last_night(grid: &SimGrid) -> LastNight {
    let reply = super::order_at(grid, &grid.peers()[0], &Grant::founder(), AdminCommand::ListJobs);
    let Ok(AdminReply::Jobs(last_night)) = reply else { panic!("{reply:?}") };
    last_night
}

#[test]
fn more_jobs_than_the_map_has_room_for_outlast_an_abandonment() {
    let grid = stopped_with_240_jobs();
    grid.abandon(Prefix::ALL).unwrap();
    grid.wait(EVERY);
    assert_eq!(jobs_at(&grid, &grid.peers()[0], &Grant::founder()).matches("k Failed").count(), 240);
}

#[test]
fn jobs_are_unknown_until_the_next_coordinator_has_handed_them_over_or_else_until_they_are_dismissed() {
    for loses_the_registry in [false, true] {
        let grid = stopped_with_240_jobs();
        grid.hold(Leg::Request, |_, _: ChangeJob| true);
        grid.abandon(Prefix::ALL).unwrap();
        grid.wait(Duration::from_secs(5));
        let early = last_night(&grid);
        assert!(early.lacks_jobs && early.jobs.len() < 240);
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        if loses_the_registry {
            grid.lose_and_rebuild_registry();
        }
        grid.let_go();
        grid.revive(&grid.coordinators());
        grid.wait(EVERY);
        let late = last_night(&grid);
        assert_eq!(late.jobs.len() == 240, !loses_the_registry);
        assert_eq!(late.lacks_jobs, loses_the_registry);
        grid.execute(AdminCommand::DismissLostJobs);
        grid.wait(Duration::from_secs(1));
        assert!(!last_night(&grid).lacks_jobs);
    }
}
