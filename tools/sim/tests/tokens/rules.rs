//! A domain's rules are in force once they are acknowledged, and leave a way out.

use std::time::Duration;

use gridvault_api::{
    AdminCommand, AdminReply, BUCKET_KEYS, Deletion, Displacement, DomainChange, Error, Facts, Grant, Key, Kind,
    ListRequest, RESERVED_KEYS, RequestId, Retention, Role, RootRequest, Version,
};
use gridvault_protocol::state::ADMIN_ADDRESS;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{leader::WriteRoot, peer::Append};

use super::{
    order,
    quotas::{block, change, change_at, put, set, tenant, write, write_leaf},
    revocation, spares,
};

fn setting(tenant: &Grant, change: DomainChange) -> AdminCommand {
    AdminCommand::SetDomain { domain: tenant.name.clone(), number: None, changes: vec![change] }
}

/// Keeps all new maps from `node`, and cuts it off from the gateway that [`order`] uses.
fn keep_uninformed(grid: &SimGrid, node: &str) {
    let uninformed = node.to_owned();
    grid.hold_maps(move |to, _| to == uninformed);
    grid.cut(&spares(grid)[..1], &[node.to_owned()]);
}

fn waits_for(node: &str, answer: Result<AdminReply, Error>) -> bool {
    matches!(answer, Err(Error::Unavailable(why)) if why.contains(node))
}

#[test]
fn a_secret_is_required_only_once_every_node_knows_of_it() {
    let grid = SimGrid::new(7, Shape::default());
    let (acme, node) = (tenant(&grid, "acme", Role::Append), &spares(&grid)[1]);
    let demand_a_secret = || order(&grid, &Grant::founder(), setting(&acme, DomainChange::RequiresSecret(true)));
    keep_uninformed(&grid, node);
    assert!(waits_for(node, demand_a_secret()));
    assert!(write_leaf(&grid, node, &acme).is_err(), "the leader knows of the rule");
    grid.let_go();
    grid.calm();
    demand_a_secret().unwrap();
    assert_eq!(write_leaf(&grid, node, &acme), Err(Error::needs_secret()));
}

#[test]
fn no_rule_is_acknowledged_while_a_leader_may_not_know_of_it() {
    let grid = SimGrid::new(7, Shape::default());
    let (acme, leader) = (tenant(&grid, "acme", Role::Write), &grid.peers()[0]);
    let lock = setting(&acme, DomainChange::LockFor(Some(Duration::from_secs(60))));
    keep_uninformed(&grid, leader);
    for command in [lock, setting(&acme, DomainChange::QuotaBytes(Some(0))), revocation(&acme)] {
        assert!(waits_for(leader, order(&grid, &Grant::founder(), command.clone())), "{command:?}");
    }
}

#[test]
fn a_dead_node_holds_up_no_lock_quota_or_revocation() {
    let grid = SimGrid::new(7, Shape::default());
    let acme = tenant(&grid, "acme", Role::Write);
    grid.strike(&grid.peers()[..1], ProcessFault::Kill);
    set(&grid, &acme, DomainChange::LockFor(Some(Duration::from_secs(60))));
    set(&grid, &acme, DomainChange::QuotaBytes(Some(0)));
    grid.execute(revocation(&acme));
}

#[test]
fn a_gateway_that_has_not_heard_of_a_quota_or_a_policy_cannot_go_by_the_old_one() {
    let grid = SimGrid::new(7, Shape::default());
    let (acme, node) = (tenant(&grid, "acme", Role::Write), &spares(&grid)[1]);
    let [old, new] = ["db/1", "db/2"].map(|key| put(&grid, &acme, key));
    keep_uninformed(&grid, node);
    order(&grid, &Grant::founder(), setting(&acme, DomainChange::QuotaBytes(Some(0)))).unwrap();
    assert!(write_leaf(&grid, node, &acme).is_err());
    let displace = Displacement::all_of(&[&old], &[&new]).remove(0);
    assert!(change_at(&grid, node, &acme, "db/1", displace).is_err());
}

/// Empties the tenant's domain but for a block, and returns an administrator's request to make a version of that.
fn late_request(grid: &SimGrid, tenant: &Grant) -> (Grant, RootRequest) {
    let retain = Retention::of(write_leaf(grid, &grid.peers()[0], tenant).unwrap());
    grid.execute(revocation(tenant));
    let request = RootRequest::new(RequestId([1; 16]), grid.epoch(), "db".parse().unwrap(), retain);
    (Grant::founder().within(tenant.domain).unwrap(), request)
}

fn versions(grid: &SimGrid) -> usize {
    grid.call(&grid.peers()[0], async |gateway| gateway.list(ListRequest::default()).await).unwrap().roots.len()
}

#[test]
fn a_backup_that_is_held_up_throughout_a_removal_does_not_land_until_the_domain_is_named_again() {
    let grid = SimGrid::new(7, Shape::default());
    let acme = tenant(&grid, "acme", Role::Append);
    let (guest, request) = late_request(&grid, &acme);
    grid.hold(Leg::Request, |_, _: WriteRoot| true);
    let backup = grid.begin_root_as(&spares(&grid)[1], guest.clone(), request.clone());
    grid.wait(Duration::from_secs(1));
    grid.execute(AdminCommand::RemoveDomain { domain: acme.name.clone(), number: acme.domain });
    grid.let_go();
    assert!(matches!(grid.finish(backup), Err(Error::Denied(why)) if why.contains("removed")));
    assert_eq!(versions(&grid), 0);

    grid.execute(AdminCommand::NameDomain { domain: acme.name.clone(), number: acme.domain });
    put(&grid, &guest, "db");
}

#[test]
fn a_domain_is_not_removed_while_a_version_of_it_is_on_its_way_to_the_disks() {
    let mut shape = Shape::default();
    shape.settings.slots_per_node = 2;
    let grid = SimGrid::new(7, shape);
    let acme = tenant(&grid, "acme", Role::Append);
    let (guest, mut request) = late_request(&grid, &acme);
    // In the supernode of the names, the command would wait behind the batch anyway.
    let home = |address| grid.map().supernode_of(&address).unwrap().prefix;
    let mut keys = (0..100).map(|number| format!("db{number}").parse::<Key>().unwrap());
    request.key = keys.find(|key| home(key.address()) != home(ADMIN_ADDRESS)).unwrap();
    let held = home(request.key.address());
    let removal = AdminCommand::RemoveDomain { domain: acme.name.clone(), number: acme.domain };
    // The batches that follow the revocation must not be the ones that are held.
    grid.wait(Duration::from_secs(2));
    grid.hold(Leg::Reply, move |_, append: Append| append.shard.prefix == held);
    let backup = grid.begin_root_as(&spares(&grid)[1], guest, request);
    grid.wait(Duration::from_millis(300));
    let removal = grid.begin_command_at(&spares(&grid)[0], removal);
    grid.wait(Duration::from_millis(300));
    assert!(grid.map().access.removed.contains(&acme.domain) && !backup.is_finished());
    grid.let_go();
    grid.finish(backup).unwrap();
    assert!(matches!(grid.finish(removal), Err(Error::Invalid(_))));
    let Ok(AdminReply::Domains(named)) = order(&grid, &Grant::founder(), AdminCommand::ListDomains) else { panic!() };
    assert!(named.contains_key("acme"), "the removal cannot be repeated");
}

#[test]
fn a_setting_waits_for_every_node_in_reach_and_leaders_enforce_it() {
    let grid = SimGrid::new(7, Shape::default());
    let (acme, uninformed) = (tenant(&grid, "acme", Role::Append), spares(&grid)[0].clone());
    let retain = Retention::of(write_leaf(&grid, &uninformed, &acme).unwrap());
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
    assert_eq!(change_at(&grid, &uninformed, &acme, "db", retain), Err(Error::needs_secret()));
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
        let marker = |receipt| Retention { facts: Facts::of(Kind::DeleteMarker), ..Retention::of(receipt) };
        change(&grid, &acme, "dumps/db", marker(empty)).unwrap();
        let endpoint = Grant { prefix: RESERVED_KEYS.into(), ..acme.clone() };
        let replacement = Retention { replaces: Some(Deletion::Through(Version(1))), ..Retention::of(empty) };
        change(&grid, &endpoint, &format!("{BUCKET_KEYS}dumps"), replacement).unwrap();
        if rule == DomainChange::RequiresSecret(true) {
            for retain in [marker(leaf), Retention::of(empty)] {
                assert!(change(&grid, &acme, "dumps/db", retain).is_err());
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
    (0..140).for_each(|_| drop(change(&grid, &acme, "dumps/db", wordy.clone()).unwrap()));
    set(&grid, &acme, DomainChange::QuotaBytes(Some(1)));
    let marker = Retention { facts: Facts::of(Kind::DeleteMarker), ..Retention::of(empty) };
    let hides = |key| change(&grid, &acme, key, marker.clone()).is_ok();
    assert_eq!(["dumps/absent", "dumps/db", "dumps/db"].map(hides), [false, true, false]);
}
