//! R24: a deletion in favour of other versions does not land once those are gone, however late it comes.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use gridvault_api::{
    Act, AdminCommand, AdminReply, Deletion, Displacement, Error, Facts, Grant, Kind, NewBlock, RequestId, Retention,
    Role, Root, RootRequest, RootTicket, Serial, Shelf, Version, WriteOrder,
};
use gridvault_block::{Child, Epoch, Receipt};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::leader::{Rely, TakeTicket, TicketUse, VoidTickets, WriteRoot};
use tokio::time::sleep;

use super::{
    quotas::{block, change, put, tenant, write, write_leaf},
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
    change(grid, by, key, Deletion::Only(Version(version))).unwrap();
}

fn displacement(doomed: &Root, successors: &[&Root]) -> Displacement {
    Displacement::all_of(&[doomed], successors).remove(0)
}

#[test]
fn r24_removing_a_spoilt_night_beside_a_policy_leaves_the_good_one() {
    assert_eq!(beside_a_policy(["db", "db"], |grid, by| remove(grid, by, "db", 2)), "db:1");
    assert_eq!(beside_a_policy(["db/1", "db/2"], |grid, by| remove(grid, by, "db/2", 1)), "db/1:1");
    let hide = |grid: &SimGrid, by: &Grant| put_as(grid, by, "db/2", Facts::of(Kind::DeleteMarker));
    assert_eq!(beside_a_policy(["db/1", "db/2"], hide), "db/1:1 db/2:1 db/2:2");
}

#[test]
fn r25_a_judge_that_ignores_proof_deletes_nothing_for_an_unproved_version() {
    for keys in [["db", "db"], ["db/1", "db/2"]] {
        for (is_unproved, ignores_proof) in [(true, true), (true, false), (false, true)] {
            let grid = SimGrid::new(7, Shape::default());
            let acme = tenant(&grid, "acme", Role::Write);
            let whole = put(&grid, &acme, keys[0]);
            let leaf = write_leaf(&grid, &grid.peers()[0], &acme).unwrap();
            let retention = Retention { facts: Facts { is_unproved, ..Facts::default() }, ..Retention::of(leaf) };
            let next = change(&grid, &acme, keys[1], retention).unwrap().unwrap();
            let outcome =
                change(&grid, &acme, keys[0], Displacement { ignores_proof, ..displacement(&whole, &[&next]) });
            let must_stay = is_unproved && ignores_proof;
            assert_eq!(matches!(outcome, Err(Error::Denied(_))), must_stay, "{outcome:?}");
            assert_eq!(left(&grid, &acme, Shelf::Versions).contains(&format!("{}:1", keys[0])), must_stay);
        }
    }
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
    change(&grid, &acme, "other", Deletion::of(&old)).unwrap();
    grid.let_go();
    // Less than the pause before another pass, of which an epoch has only a few.
    grid.wait(Duration::from_secs(1));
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
    let displace = |by, successors: &[&Root]| change(&grid, by, "db/1", displacement(&old, successors));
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

/// A grid whose leader knows of all that displacements rely on, since its term is no longer new.
fn grid_with_an_old_term() -> (SimGrid, Grant) {
    seeded_grid_with_an_old_term(7)
}

fn seeded_grid_with_an_old_term(seed: u64) -> (SimGrid, Grant) {
    let grid = SimGrid::new(seed, Shape::default());
    let acme = tenant(&grid, "acme", Role::Write);
    grid.wait(Duration::from_secs(5));
    (grid, acme)
}

fn request_on(grid: &SimGrid, root: &Root, action: impl Into<gridvault_api::Action>) -> RootRequest {
    RootRequest::new(RequestId(root.id.0), grid.epoch(), root.key.clone(), action)
}

/// Lets `removal` land after the successors of `expiry` have been checked, and before it arrives.
fn overtake(grid: &SimGrid, by: &Grant, expiry: RootRequest, removal: RootRequest) {
    grid.hold(Leg::Request, |_, write: WriteRoot| write.request.displacement().is_some());
    let outcomes = grid.call_as(&grid.peers()[1], by.clone(), async |gateway| {
        let removing = async {
            sleep(Duration::from_millis(300)).await;
            gateway.commit(Vec::new(), removal, &|| true).await.map(|_| grid.let_go())
        };
        Ok(tokio::join!(biased; gateway.commit(Vec::new(), expiry, &|| true), removing))
    });
    assert_eq!(outcomes, Ok((Err(Error::Conflict), Ok(()))));
    grid.assert_reached("a root request whose ticket is void");
}

#[test]
fn r24_a_removal_by_name_stops_a_deletion_whose_gateway_has_already_seen_the_successor() {
    // As `rm`, `--replace` and S3's `DeleteObject` send it.
    let ways = [
        (true, None, "db/1:1"),
        (true, Some(Kind::Stream), "db/1:1 db/2:2"),
        (false, Some(Kind::DeleteMarker), "db/1:1 db/2:1 db/2:2"),
    ];
    for (deletes, kind, expected) in ways {
        let (grid, acme) = grid_with_an_old_term();
        let [good, spoilt] = ["db/1", "db/2"].map(|key| put(&grid, &acme, key));
        let expiry = request_on(&grid, &good, displacement(&good, &[&spoilt]));
        let leaf = write_leaf(&grid, &grid.peers()[0], &acme).unwrap();
        let replaces = deletes.then(|| Deletion::of(&spoilt));
        let removal = match kind {
            Some(kind) => {
                request_on(&grid, &spoilt, Retention { facts: Facts::of(kind), replaces, ..Retention::of(leaf) })
            }
            None => request_on(&grid, &spoilt, Deletion::of(&spoilt)),
        };
        overtake(&grid, &acme, expiry, removal);
        assert_eq!(left(&grid, &acme, Shelf::Versions), expected);
    }
}

#[test]
fn r24_a_removal_of_the_oldest_of_over_a_thousand_successors_stops_a_deletion_too() {
    let (grid, acme) = grid_with_an_old_term();
    let [good, spoilt, newest] = ["db/1", "db/2", "db/3"].map(|key| put(&grid, &acme, key));
    let successors = [vec![&spoilt], vec![&newest; 1500]].concat();
    let expiry = request_on(&grid, &good, displacement(&good, &successors));
    overtake(&grid, &acme, expiry, request_on(&grid, &spoilt, Deletion::of(&spoilt)));
}

#[test]
fn r24_a_ticket_lapses_before_anybody_stops_waiting_for_its_leader() {
    let (grid, acme) = grid_with_an_old_term();
    let [old, new] = ["db/1", "db/2"].map(|key| put(&grid, &acme, key));
    let (node, leader) = (&grid.peers()[0], grid.supernode().leader().unwrap().1);
    for (pause_ms, is_valid) in [(3000, false), (2000, true)] {
        let ticket =
            grid.ask(node, &TakeTicket { leader, of: (acme.domain, TicketUse::Displacement), map_version: None }).ok();
        grid.wait(Duration::from_millis(pause_ms));
        let request = request_on(&grid, &old, displacement(&old, &[&new]));
        assert_eq!(
            grid.ask(node, &WriteRoot { leader, by: acme.clone().into(), request: RootRequest { ticket, ..request } })
                .is_ok(),
            is_valid
        );
    }
}

#[test]
fn r24_only_a_new_leader_voids_the_tickets_for_a_version_that_nothing_is_known_to_rely_on() {
    for is_new in [false, true] {
        let (grid, acme) = grid_with_an_old_term();
        if is_new {
            let term = grid.supernode().term;
            grid.strike(&grid.peers()[..1], ProcessFault::Kill);
            let mut steps = (0..600).map(|_| grid.wait(Duration::from_millis(100)));
            assert!(steps.any(|()| grid.supernode().term != term));
            grid.wait(Duration::from_secs(1));
        }
        let (supernode, peers) = (grid.supernode(), grid.peers());
        let (node, leader) = (&peers[0], supernode.leader().unwrap().1);
        let old = put(&grid, &acme, "db/1");
        put(&grid, &acme, "other");
        let ticket = Some(
            grid.ask(node, &TakeTicket { leader, of: (acme.domain, TicketUse::Displacement), map_version: None })
                .unwrap(),
        );
        remove(&grid, &acme, "other", 1);
        let request = request_on(&grid, &old, displacement(&old, &[]));
        assert_eq!(
            grid.ask(node, &WriteRoot { leader, by: acme.into(), request: RootRequest { ticket, ..request } }).is_err(),
            is_new
        );
    }
}

#[test]
fn r24_a_removal_waits_for_every_leaders_word_however_old_the_reliance_is() {
    for epochs_pass in [false, true] {
        let (grid, acme) = grid_with_an_old_term();
        let [old, new] = ["db/1", "db/2"].map(|key| put(&grid, &acme, key));
        change(&grid, &acme, "db/1", displacement(&old, &[&new])).unwrap();
        (0..2).filter(|_| epochs_pass).for_each(|_| drop(grid.carry_out(AdminCommand::Collect { audit: false })));
        grid.wait(Duration::from_secs(600));
        grid.hold(Leg::Request, |_, _: VoidTickets| true);
        let removing = grid.begin_root_as(&grid.peers()[0], acme.clone(), request_on(&grid, &new, Deletion::of(&new)));
        grid.wait(Duration::from_secs(4));
        let found = grid.call_as(&grid.peers()[0], acme, async |it| it.look_up(new.key.clone(), None).await);
        assert_eq!((removing.is_finished(), found.is_err()), (epochs_pass, epochs_pass));
        grid.let_go();
        assert_eq!(grid.finish(removing), Ok(None));
    }
}

#[test]
fn r2_a_clients_ticket_stops_a_displacement_too_and_lapses_only_if_it_asks_for_that() {
    let (grid, acme) = grid_with_an_old_term();
    let (node, key) = (&grid.peers()[0], || "db".parse().unwrap());
    let [a, b, c, newest] = ["db"; 4].map(|key| put(&grid, &acme, key));
    let take = || grid.call_as(node, acme.clone(), async |it| it.ticket(key()).await).unwrap();
    let send = |ticket: RootTicket, action: gridvault_api::Action| {
        let id = RequestId(grid.data(16)[..].try_into().unwrap());
        let request = RootRequest { ticket: Some(ticket), ..RootRequest::new(id, grid.epoch(), key(), action) };
        grid.begin_root_as(node, acme.clone(), request)
    };
    let (void, old) = (|| grid.call_as(node, acme.clone(), async |it| it.void_tickets().await).unwrap(), take());
    grid.wait(RootTicket::LASTS);
    assert_eq!(grid.finish(send(old.lapsing(), Deletion::of(&a).into())), Err(Error::Conflict));
    assert_eq!(grid.finish(send(take().lapsing(), Deletion::of(&a).into())), Ok(None));
    assert_eq!(grid.finish(send(old, displacement(&b, &[&newest]).into())), Ok(None));

    grid.hold(Leg::Request, |_, write: WriteRoot| write.request.displacement().is_some());
    let under_way = send(old, displacement(&c, &[&newest]).into());
    grid.wait(Duration::from_millis(300));
    void();
    grid.let_go();
    assert_eq!(grid.finish(under_way), Err(Error::Conflict));
    assert_eq!(left(&grid, &acme, Shelf::Versions), "db:3 db:4");
}

#[test]
fn r2_a_commit_that_a_later_one_has_overtaken_lands_only_if_its_client_still_waits() {
    static SECONDS: AtomicU64 = AtomicU64::new(0);
    let uptime = || (1, Duration::from_secs(SECONDS.fetch_add(5, Relaxed)));
    for gives_up in [true, false] {
        let grid = SimGrid::new(7, Shape::default());
        let first_ms = SECONDS.load(Relaxed) * 1000;
        grid.hold(Leg::Request, move |_, write: WriteRoot| {
            write.request.retention().and_then(|it| it.facts.order).is_some_and(|it| it.uptime_ms == first_ms)
        });
        let slow = grid.begin_dated_back_up("db", uptime);
        grid.wait(Duration::from_secs(5));
        let quick = grid.finish(grid.begin_dated_back_up("db", uptime)).unwrap();
        gives_up.then(|| slow.abort());
        grid.let_go();
        grid.wait(Duration::from_secs(5));
        grid.assert_reached("a commit that a later one has overtaken");
        let newest = grid.call(&grid.peers()[0], async |it| it.look_up(quick.key.clone(), None).await).unwrap();
        assert_eq!(newest.version == quick.version, gives_up);
        if !gives_up {
            assert_eq!(grid.finish(slow).unwrap().version, newest.version);
            assert!(newest.began_ms < quick.began_ms, "it is dated by its end");
        }
    }
}

#[test]
fn r24_two_versions_do_not_each_go_in_favour_of_the_other() {
    let (grid, acme) = grid_with_an_old_term();
    let [a, b] = ["db/a", "db/b"].map(|key| put(&grid, &acme, key));
    let [one, other] =
        [(&a, &b), (&b, &a)].map(|(doomed, kept)| request_on(&grid, doomed, displacement(doomed, &[kept])));
    let outcomes = grid.call_as(&grid.peers()[1], acme.clone(), async |gateway| {
        Ok(<[_; 2]>::from(tokio::join!(biased; gateway.commit(Vec::new(), one, &|| true), gateway.commit(Vec::new(), other, &|| true))))
    });
    let outcomes = outcomes.unwrap();
    assert!(outcomes.contains(&Ok(None)) && outcomes.contains(&Err(Error::Conflict)), "{outcomes:?}");
    assert!(["db/a:1", "db/b:1"].contains(&&*left(&grid, &acme, Shelf::Versions)));
}

#[test]
fn r24_a_deletion_within_one_key_first_stops_those_that_rely_on_its_version() {
    // With some seeds, all of it happens within one tick of the clock.
    for seed in 0..32 {
        let (grid, acme) = seeded_grid_with_an_old_term(seed);
        let [old, new] = ["db"; 2].map(|key| put(&grid, &acme, key));
        let (node, leader) = (&grid.peers()[0], grid.supernode().leader().unwrap().1);
        let successors = vec![(old.key.clone(), vec![old.name()])];
        assert_eq!(grid.ask(node, &Rely { leader, domain: acme.domain, successors, ignores_proof: false }), Ok(true));
        let request = request_on(&grid, &old, displacement(&old, &[&new]));
        let write = WriteRoot { leader, by: acme.into(), request };
        assert_eq!([(); 2].map(|()| grid.ask(node, &write).is_ok()), [false, true], "seed {seed}");
    }
}

#[test]
fn r24_one_request_thins_many_keys_if_its_token_may_delete_them_all() {
    let (grid, acme) = grid_with_an_old_term();
    let [first, foreign, kept] = ["db/1", "web", "db/2"].map(|key| put(&grid, &acme, key));
    let displace = Displacement::all_of(&[&first, &foreign], &[&kept]).remove(0);
    let thin = |by| change(&grid, by, "db/1", displace.clone());
    let confined = Grant { prefix: "db/".into(), ..acme.clone() };
    assert!(matches!(thin(&confined), Err(Error::Denied(_))));
    assert_eq!(thin(&acme), Ok(None));
    assert_eq!(left(&grid, &acme, Shelf::Versions), "db/2:1");
}

#[test]
fn the_audit_log_names_exactly_the_versions_that_were_displaced() {
    let (grid, acme) = grid_with_an_old_term();
    let all = ["db"; 5].map(|key| put(&grid, &acme, key));
    let displace = Displacement::all_of(&[&all[0], &all[1], &all[3]], &[&all[4]]).remove(0);
    change(&grid, &acme, "db", displace).unwrap();
    let read = AdminCommand::ReadLog { after: Default::default() };
    let log = grid.call_as(&grid.peers()[0], Grant::founder(), async |gateway| gateway.execute(read).await);
    let Ok(AdminReply::AuditEvents(events)) = log else { panic!("{log:?}") };
    let deleted = events.iter().filter_map(|event| match event.act {
        Act::Deleted { first, last, .. } => Some(first.0..=last.0),
        _ => None,
    });
    assert_eq!(Vec::from_iter(deleted.flatten()), [1, 2, 4]);
}

#[test]
fn r2_an_administrators_deletion_of_a_version_that_has_gone_falls_on_no_other_domain() {
    let grid = SimGrid::new(7, Shape::default());
    let (founder, acme) = (Grant::founder(), tenant(&grid, "acme", Role::Write));
    let [_, theirs] = [&founder, &acme].map(|by| put(&grid, by, "db"));
    for _ in 0..2 {
        change(&grid, &founder, "db", Deletion::Through(theirs.version)).unwrap();
    }
    assert_eq!(left(&grid, &founder, Shelf::Versions), "db:1");
}

#[test]
fn r2_a_commit_that_was_refused_for_an_expired_receipt_gets_the_same_answer_with_a_fresh_one() {
    let (grid, founder) = (SimGrid::new(7, Shape::default()), Grant::founder());
    let (node, leaf) = (&grid.peers()[0], block(&grid, &founder, 100, Vec::new()));
    let stale = write(&grid, node, &founder, &leaf).unwrap();
    grid.collect();
    let (fresh, top) = (write(&grid, node, &founder, &leaf).unwrap(), block(&grid, &founder, 0, vec![stale]));
    let child = Child { address: top.address, ..fresh.child() };
    let request = RootRequest::new(
        RequestId([1; 16]),
        grid.epoch(),
        "db".parse().unwrap(),
        Retention::of(Receipt::blank(child, grid.epoch())),
    );
    for receipt in [stale, fresh] {
        let (blocks, request) = (vec![NewBlock { children: vec![receipt], ..top.clone() }], request.clone());
        let answer = grid.call_as(node, founder.clone(), async |it| it.commit(blocks, request, &|| true).await);
        assert_eq!(answer, Err(Error::NeverApplied));
    }
}

#[test]
fn r2_a_request_that_is_doomed_with_a_stale_receipt_is_not_applied_with_a_fresh_one() {
    let (grid, founder) = (SimGrid::new(7, Shape::default()), Grant::founder());
    grid.collect();
    let fresh = write_leaf(&grid, &grid.peers()[0], &founder).unwrap();
    let [mut refused, late] = [Receipt { epoch: Epoch(0), ..fresh }, fresh].map(|receipt| {
        RootRequest::new(RequestId([1; 16]), grid.epoch(), "db".parse().unwrap(), Retention::of(receipt))
    });
    let why = Error::Denied("the domain is full".into());
    refused.doom(why.clone());
    for request in [refused, late] {
        let (supernode, by) = (grid.supernode(), founder.clone().into());
        let write = WriteRoot { leader: supernode.leader().unwrap().1, by, request };
        assert_eq!(grid.ask(&grid.peers()[0], &write), Err(why.clone().into()));
    }
    assert_eq!(left(&grid, &founder, Shelf::Versions), "");
}

fn retain_at_random(has_a_calendar: bool) {
    let seeds = std::env::var("GRIDVAULT_SITES_SEEDS").map_or(4, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        gridvault_sim::Sites::retain_at_random(seed, has_a_calendar);
    }
}

#[test]
fn r24_in_random_runs_no_version_goes_that_every_rule_in_force_keeps() {
    retain_at_random(false);
}

#[test]
fn r24_in_random_years_no_version_goes_that_a_rule_of_dates_keeps() {
    retain_at_random(true);
}
