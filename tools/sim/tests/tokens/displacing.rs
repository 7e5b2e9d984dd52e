//! R24: a deletion in favour of other versions does not land once those are gone, however late it comes.

use std::time::Duration;

use gridvault_api::{
    AdminCommand, Deletion, Displacement, Error, Facts, Grant, Kind, RequestId, Retention, Role, Root, RootRequest,
    Serial, Shelf, Version, WriteOrder,
};
use gridvault_block::{Epoch, Receipt};
use gridvault_sim::{Leg, Shape, SimGrid};
use gridvault_wire::leader::WriteRoot;
use tokio::time::sleep;

use super::{
    quotas::{change, put, tenant, write_leaf},
    retention::{keep, last, left, put_as},
};

/// Lets `meanwhile` happen after the grid has judged the `keys`, and before its deletion arrives. Returns what is left.
fn beside_a_policy(keys: [&str; 2], meanwhile: impl FnOnce(&SimGrid, &Grant)) -> String {
    let grid = SimGrid::new(7, Shape::default());
    let acme = tenant(&grid, "acme", Role::Write);
    for (key, uptime_ms) in keys.into_iter().zip(1..) {
        let order = Some(WriteOrder { epoch: grid.epoch(), boot: 1, uptime_ms });
        put_as(&grid, &acme, key, Facts { order, ..Facts::default() });
    }
    keep(&grid, &acme, "db", last(1), keys[0] != keys[1]);
    grid.hold(Leg::Request, |_, write: WriteRoot| write.by.serial == Serial::RETENTION);
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait(Duration::from_secs(2));
    meanwhile(&grid, &acme);
    grid.let_go();
    let left = left(&grid, &acme, Shelf::Versions);
    let stops = ["a deletion whose successor is gone", "a root request whose ticket is void"];
    assert!(stops.iter().any(|mark| grid.has_reached(mark)), "no deletion was stopped, and {left:?} is left");
    left
}

fn remove(grid: &SimGrid, by: &Grant, key: &str, version: u64) {
    change(grid, by, key, |request| request.delete = Some(Deletion::Only(Version(version)))).unwrap();
}

fn displacement(doomed: &Root, successors: &[&Root]) -> Option<Box<Displacement>> {
    Displacement::all_of(&[doomed], successors).pop().map(Box::new)
}

#[test]
fn r24_removing_a_spoilt_night_beside_a_policy_leaves_the_good_one() {
    assert_eq!(beside_a_policy(["db", "db"], |grid, by| remove(grid, by, "db", 2)), "db:1");
    assert_eq!(beside_a_policy(["db/1", "db/2"], |grid, by| remove(grid, by, "db/2", 1)), "db/1:1");
    let hide = |grid: &SimGrid, by: &Grant| put_as(grid, by, "db/2", Facts::of(Kind::DeleteMarker));
    assert_eq!(beside_a_policy(["db/1", "db/2"], hide), "db/1:1 db/2:1 db/2:2");
}

#[test]
fn removing_another_key_does_not_cost_a_policy_its_pass() {
    let grid = SimGrid::new(7, Shape::default());
    let acme = tenant(&grid, "acme", Role::Write);
    let [old, _] = ["db"; 2].map(|key| put(&grid, &acme, key));
    keep(&grid, &acme, "db", last(1), false);
    grid.hold(Leg::Request, |_, write: WriteRoot| write.by.serial == Serial::RETENTION);
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait(Duration::from_secs(2));
    let removal =
        |it: &mut RootRequest| (it.delete, it.stops_displacements_in) = (Some(Deletion::of(&old)), Some(acme.domain));
    change(&grid, &acme, "other", removal).unwrap();
    grid.let_go();
    // Less than the pause before another pass, of which an epoch has only a few.
    grid.wait(Duration::from_secs(1));
    grid.assert_reached("a root request whose ticket is void");
    let found = grid.call_as(&grid.peers()[0], acme, async |it| it.look_up(old.key, Some(old.version)).await);
    assert!(matches!(found, Err(Error::NotFound(_))));
}

#[test]
fn a_policy_that_has_been_changed_deletes_nothing_more() {
    assert_eq!(beside_a_policy(["db", "db"], |grid, by| keep(grid, by, "db", last(2), false)), "db:1 db:2");
}

#[test]
fn r24_a_successor_in_another_key_must_be_there_unhidden_and_the_callers_own() {
    let grid = SimGrid::new(7, Shape::default());
    let [acme, globex] = ["acme", "globex"].map(|name| tenant(&grid, name, Role::Write));
    let [old, removed, hidden] = ["db/1", "db/2", "db/3"].map(|key| put(&grid, &acme, key));
    let foreign = put(&grid, &globex, "db/4");
    remove(&grid, &acme, "db/2", 1);
    put_as(&grid, &acme, "db/3", Facts::of(Kind::DeleteMarker));
    let displace =
        |by, successors: &[&Root]| change(&grid, by, "db/1", |it| it.displace = displacement(&old, successors));
    for gone in [&removed, &hidden, &foreign] {
        assert_eq!(displace(&acme, &[gone]), Err(Error::Conflict), "{}", gone.key);
    }
    grid.assert_reached("a deletion whose successor in another key is gone");
    let own = put(&grid, &acme, "db/1");
    remove(&grid, &acme, "db/1", own.version.0);
    assert_eq!(displace(&acme, &[&own]), Err(Error::Conflict));
    grid.assert_reached("a deletion whose successor is gone");
    assert!(matches!(displace(&acme, &[&old]), Err(Error::Invalid(_))));
    let lesser = [Grant { prefix: "db/1".into(), ..acme.clone() }, Grant { role: Role::Append, ..acme.clone() }];
    assert!(lesser.iter().all(|by| matches!(displace(by, &[&hidden]), Err(Error::Denied(_)))));
    let marker = grid.call_as(&grid.peers()[0], acme.clone(), async |it| it.look_up(hidden.key.clone(), None).await);
    assert_eq!(displace(&acme, &[&hidden, &marker.unwrap()]), Ok(None));
    assert_eq!(left(&grid, &acme, Shelf::Versions), "db/3:1 db/3:2");
}

#[test]
fn r24_a_removal_by_name_stops_a_deletion_whose_gateway_has_already_seen_the_successor() {
    let grid = SimGrid::new(7, Shape::default());
    let acme = tenant(&grid, "acme", Role::Write);
    let [good, spoilt] = ["db/1", "db/2"].map(|key| put(&grid, &acme, key));
    let blank = |root: &Root| RootRequest::blank(RequestId(root.id.0), grid.epoch(), root.key.clone());
    let expiry = RootRequest { displace: displacement(&good, &[&spoilt]), ..blank(&good) };
    let removal = RootRequest {
        delete: Some(Deletion::of(&spoilt)),
        stops_displacements_in: Some(acme.domain),
        ..blank(&spoilt)
    };
    grid.hold(Leg::Request, |_, write: WriteRoot| write.request.displace.is_some());
    let outcomes = grid.call_as(&grid.peers()[1], acme.clone(), async |gateway| {
        let removing = async {
            sleep(Duration::from_millis(300)).await;
            gateway.write_root(removal).await.map(|_| grid.let_go())
        };
        Ok(tokio::join!(biased; gateway.write_root(expiry), removing))
    });
    assert_eq!(outcomes, Ok((Err(Error::Conflict), Ok(()))));
    grid.assert_reached("a root request whose ticket is void");
    assert_eq!(left(&grid, &acme, Shelf::Versions), "db/1:1");
}

#[test]
fn r2_an_administrators_deletion_of_a_version_that_has_gone_falls_on_no_other_domain() {
    let grid = SimGrid::new(7, Shape::default());
    let (founder, acme) = (Grant::founder(), tenant(&grid, "acme", Role::Write));
    let [_, theirs] = [&founder, &acme].map(|by| put(&grid, by, "db"));
    for _ in 0..2 {
        change(&grid, &founder, "db", |request| request.delete = Some(Deletion::Through(theirs.version))).unwrap();
    }
    assert_eq!(left(&grid, &founder, Shelf::Versions), "db:1");
}

#[test]
fn r2_a_request_that_is_doomed_with_a_stale_receipt_is_not_applied_with_a_fresh_one() {
    let (grid, founder) = (SimGrid::new(7, Shape::default()), Grant::founder());
    grid.collect();
    let fresh = write_leaf(&grid, &grid.peers()[0], &founder).unwrap();
    let [mut refused, late] = [Receipt { epoch: Epoch(0), ..fresh }, fresh].map(|receipt| RootRequest {
        retain: Some(Retention::of(receipt)),
        ..RootRequest::blank(RequestId([1; 16]), grid.epoch(), "db".parse().unwrap())
    });
    let why = Error::Denied("the domain is full".into());
    refused.doom(why.clone());
    for request in [refused, late] {
        let (supernode, by) = (grid.supernode(), founder.clone().into());
        let write = WriteRoot { leader: supernode.leader().unwrap().1, by, request, ticket: None };
        assert_eq!(grid.ask(&grid.peers()[0], &write), Err(why.clone().into()));
    }
    assert_eq!(left(&grid, &founder, Shelf::Versions), "");
}

#[test]
fn r24_in_random_runs_no_version_goes_that_every_rule_in_force_keeps() {
    let seeds = std::env::var("GRIDVAULT_SITES_SEEDS").map_or(4, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        gridvault_sim::Sites::retain_at_random(seed);
    }
}
