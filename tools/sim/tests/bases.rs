//! Finding a base: a backup with a new key finds last night's through the hints that large backups leave.

use std::time::Duration;

use gridvault_api::{Error, Grant, Role, Serial};
use gridvault_block::Domain;
use gridvault_protocol::{limits::Limits, state::Hint};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::leader::{AddHint, FindHints};

const LARGE: usize = 2000;

fn grid_with(change: impl FnOnce(&mut Shape)) -> SimGrid {
    let mut shape = Shape { limits: Limits { hint_from_bytes: LARGE as u64, ..Limits::default() }, ..Shape::default() };
    change(&mut shape);
    SimGrid::new(7, shape)
}

fn back_up(grid: &SimGrid, key: &str) {
    grid.back_up(key, &grid.data(LARGE));
}

fn bases_for(grid: &SimGrid, grant: &Grant, key: &str) -> Vec<String> {
    grid.bases(grant, key).unwrap().iter().map(|root| root.key.to_string()).collect()
}

fn bases(grid: &SimGrid, key: &str) -> Vec<String> {
    bases_for(grid, &Grant::founder(), key)
}

#[test]
fn each_host_finds_its_own_last_night_in_as_few_calls_on_a_grid_of_any_size() {
    for slots_per_node in [0, 24] {
        let grid = grid_with(|shape| shape.settings.slots_per_node = slots_per_node);
        let key = |host: u32, date: &str| format!("host-{host:05}/db-{date}.sql");
        (0..8).for_each(|host| back_up(&grid, &key(host, "2026-12-30")));
        for [last_night, tonight] in [["2026-12-30", "2026-12-31"], ["2026-12-31", "2027-01-01"]] {
            for host in 0..8 {
                let calls = grid.leader_calls();
                assert_eq!(bases(&grid, &key(host, tonight)), [key(host, last_night)]);
                assert_eq!(
                    grid.leader_calls() - calls,
                    4,
                    "its own key, the hints for versions and for unfinished roots, and the key that the hint names"
                );
                back_up(&grid, &key(host, tonight));
                grid.delete(&key(host, last_night));
            }
        }
        // A new clone starts from another.
        assert_eq!(bases(&grid, &key(8, "2027-01-01")), [key(7, "2027-01-01")]);
    }
}

#[test]
fn the_likeliest_base_comes_first() {
    let grid = grid_with(|_| {});
    for key in ["db/monday", "db/sunday", "a-1/night-9", "a-2/night-9", "a-2/night-10", "web-1", "web-2"] {
        back_up(&grid, key);
    }
    assert_eq!(bases(&grid, "db/monday"), ["db/sunday", "db/monday"]);
    assert_eq!(bases(&grid, "db/sunday"), ["db/sunday", "db/monday"]);
    assert_eq!(bases(&grid, "a-1/night-10"), ["a-1/night-9", "a-2/night-10"]);
    assert_eq!(bases(&grid, "web-1"), ["web-1"]);
}

#[test]
fn failed_small_and_deleted_backups_do_not_hide_the_last_good_one() {
    let grid = grid_with(|_| {});
    back_up(&grid, "db/2027-01-01");
    for day in 2..6 {
        // One asks and then fails, and the other is cut short.
        assert_eq!(bases(&grid, &format!("db/2027-01-0{day}")), ["db/2027-01-01"]);
        grid.back_up(&format!("db/2027-01-0{day}T12"), &grid.data(LARGE - 1));
    }
    back_up(&grid, "db/2027-01-06");
    grid.delete("db/2027-01-06");
    assert_eq!(bases(&grid, "db/2027-01-07"), ["db/2027-01-01"]);
    grid.delete("db/2027-01-01");
    assert_eq!(bases(&grid, "db/2027-01-07"), [""; 0]);
}

#[test]
fn a_token_is_offered_only_what_it_may_read() {
    let grid = grid_with(|_| {});
    back_up(&grid, "host-1/2027-01-03");
    let token = |prefix: &str, domain| Grant {
        serial: Serial(9),
        role: Role::Append,
        prefix: prefix.into(),
        domain,
        ..Grant::founder()
    };
    assert_eq!(bases_for(&grid, &token("host-1", Domain::SHARED), "host-1/2027-01-04"), ["host-1/2027-01-03"]);
    assert_eq!(bases_for(&grid, &token("host-2", Domain::SHARED), "host-2/2027-01-04"), [""; 0]);
    assert!(matches!(grid.bases(&token("host-2", Domain::SHARED), "host-1/2027-01-04"), Err(Error::Denied(_))));
    for role in [Role::Append, Role::Admin] {
        for key in ["host-1/2027-01-03", "host-1/2027-01-04"] {
            assert_eq!(bases_for(&grid, &Grant { role, ..token("", Domain(1)) }, key), [""; 0]);
        }
    }
}

#[test]
fn hints_survive_checkpoints_splits_failovers_and_a_blackout() {
    let grid = grid_with(|shape| shape.settings.split_at_bytes = 60_000);
    let names: Vec<_> = ('a'..='l').collect();
    names.iter().for_each(|name| back_up(&grid, &format!("{name}/2027-01-03")));
    assert_eq!(grid.map().supernodes.len(), 1);
    grid.back_up("filler", &grid.data(100_000));
    grid.wait_for_map(|map| map.supernodes.len() > 1);
    grid.collect();
    grid.strike(&grid.peers()[..1], ProcessFault::Kill);
    grid.wait(Duration::from_secs(10));
    grid.assert_reached("a checkpoint");
    grid.blackout();
    grid.settle();
    for name in names {
        assert_eq!(bases(&grid, &format!("{name}/2027-01-04")), [format!("{name}/2027-01-03")]);
    }
    let map = grid.map();
    for supernode in map.supernodes.values() {
        let leader = &map.nodes[&supernode.leading_slot().owner.node].info.name;
        let mut state = grid.durable_copy(leader).state(supernode.prefix).unwrap().unwrap();
        assert!(state.roots.hints.take().all(|Hint { stem, .. }| supernode.prefix.contains(&stem)));
    }
}

#[test]
fn a_fleet_with_like_names_does_not_send_every_commit_through_one_leader() {
    let grid = grid_with(|shape| shape.nodes = 12);
    let hints_of = |hosts: std::ops::Range<u32>| {
        let before = grid.bytes_replied::<AddHint>();
        hosts.for_each(|host| back_up(&grid, &format!("host-{host}")));
        grid.bytes_replied::<AddHint>() - before
    };
    let first = hints_of(0..30);
    // Clients choose gateways at random, and each of the 12 must have had its burst of 32.
    hints_of(1000..1750);
    assert!(hints_of(470..500) < first / 2);

    grid.wait(Duration::from_secs(10));
    back_up(&grid, "host-500");
    assert_eq!(bases(&grid, "host-501"), ["host-500"]);
}

#[test]
fn a_backup_goes_through_while_hints_are_out_of_reach() {
    let grid = grid_with(|_| {});
    back_up(&grid, "db/monday");
    grid.hold(Leg::Request, |_, _: AddHint| true);
    grid.hold(Leg::Request, |_, _: FindHints| true);
    assert_eq!(bases(&grid, "db/monday"), ["db/monday"]);
    back_up(&grid, "db/tuesday");
    grid.assert_reached("a held request");
}
