//! A domain's rules are in force once they are acknowledged, and leave a way out.

use gridvault_api::{
    AdminCommand, AdminReply, BUCKET_KEYS, Deletion, DomainChange, Error, Facts, Grant, Kind, RESERVED_KEYS, Retention,
    Role, Version,
};
use gridvault_sim::{Shape, SimGrid};

use super::{
    quotas::{block, change, change_at, set, tenant, write, write_leaf},
    spares,
};

#[test]
fn a_setting_waits_for_every_node_in_reach_and_leaders_enforce_it() {
    let grid = SimGrid::new(7, Shape::default());
    let (acme, uninformed) = (tenant(&grid, "acme", Role::Append), spares(&grid)[0].clone());
    let retain = Some(Retention::of(write_leaf(&grid, &uninformed, &acme).unwrap()));
    let changes = vec![DomainChange::RequiresSecret(true)];
    let setting = AdminCommand::SetDomain { domain: acme.name.clone(), number: None, changes }.setting().unwrap();
    let send = |ticket| {
        let command = AdminCommand::Set { setting: setting.clone(), ticket };
        grid.call(&grid.peers()[0], async |gateway| gateway.execute(command).await)
    };
    let demand_a_secret = || match send(None) {
        Ok(AdminReply::Ticket(ticket)) => send(Some(ticket)).map(drop),
        _ => panic!("no ticket"),
    };
    let held_from = uninformed.clone();
    grid.hold_maps(move |to, _| to == held_from);
    assert!(demand_a_secret().is_err_and(|error| error.is_retryable()));
    assert_eq!(change_at(&grid, &uninformed, &acme, "db", |it| it.retain = retain), Err(Error::needs_secret()));
    grid.let_go();
    assert_eq!(demand_a_secret(), Ok(()));
}

#[test]
fn no_rule_keeps_s3_from_hiding_a_key_or_changing_a_bucket() {
    for rule in [DomainChange::RequiresSecret(true), DomainChange::QuotaBytes(Some(0))] {
        let grid = SimGrid::new(7, Shape::default());
        let (acme, node) = (tenant(&grid, "acme", Role::Write), &grid.peers()[0]);
        let leaf = write_leaf(&grid, node, &acme).unwrap();
        set(&grid, &acme, rule.clone());
        let empty = write(&grid, node, &acme, &block(&grid, &acme, 0, Vec::new())).unwrap();
        let marker = |receipt| Some(Retention { facts: Facts::of(Kind::DeleteMarker), ..Retention::of(receipt) });
        change(&grid, &acme, "dumps/db", |it| it.retain = marker(empty)).unwrap();
        let endpoint = Grant { prefix: RESERVED_KEYS.into(), ..acme.clone() };
        let replacement = (Some(Retention::of(empty)), Some(Deletion::Through(Version(1))));
        change(&grid, &endpoint, &format!("{BUCKET_KEYS}dumps"), |it| (it.retain, it.delete) = replacement).unwrap();
        if rule == DomainChange::RequiresSecret(true) {
            for retain in [marker(leaf), Some(Retention::of(empty))] {
                assert!(change(&grid, &acme, "dumps/db", |it| it.retain = retain).is_err());
            }
        }
    }
}

#[test]
fn beyond_the_limit_on_roots_only_a_marker_that_hides_something_passes() {
    let grid = SimGrid::new(7, Shape::default());
    let (acme, node) = (tenant(&grid, "acme", Role::Write), &grid.peers()[0]);
    let empty = write(&grid, node, &acme, &block(&grid, &acme, 0, Vec::new())).unwrap();
    let wordy = Retention { metadata: vec![7; 8000].into(), ..Retention::of(empty) };
    (0..140).for_each(|_| drop(change(&grid, &acme, "dumps/db", |it| it.retain = Some(wordy.clone())).unwrap()));
    set(&grid, &acme, DomainChange::QuotaBytes(Some(1)));
    let marker = Retention { facts: Facts::of(Kind::DeleteMarker), ..Retention::of(empty) };
    let hides = |key| change(&grid, &acme, key, |it| it.retain = Some(marker.clone())).is_ok();
    assert_eq!(["dumps/absent", "dumps/db", "dumps/db"].map(hides), [false, true, false]);
}
