//! A grid that an earlier release wrote opens whole. `tests/fixtures` has the grids, and what must hold of each.

use std::fs;

use crate::{expiring::faketime, harness::Grid};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

fn unpacked(release: &str) -> Grid {
    // The harness stops whatever runs in this grid's folder, so the fixture takes its place.
    let grid = Grid::up("--nodes 12");
    grid.local("down").succeeds();
    fs::remove_dir_all(grid.path("grid")).unwrap();
    grid.shell(&format!("tar --extract --file '{FIXTURES}/{release}.tar.xz'")).succeeds();
    grid
}

fn assert_opens_whole(release: &str) {
    unpacked(release).shell(&format!("/usr/bin/python3 -B '{FIXTURES}/test_fixture.py'")).succeeds();
}

#[test]
fn a_grid_of_d86f5c5_opens_whole() {
    assert_opens_whole("d86f5c5");
}

#[test]
fn a_grid_of_128ae735_opens_whole() {
    assert_opens_whole("128ae735");
}

#[test]
fn clocks_that_are_ahead_at_the_first_start_after_an_upgrade_end_no_lock() {
    let grid = unpacked("128ae735");
    grid.shell(&format!("{} FAKETIME=+210y gridvault local up --dir grid", faketime())).succeeds();
    assert!(grid.run("rm locked/at-once").exits(77).stderr.contains("clock --confirm"));
}

#[test]
fn a_node_that_is_upgraded_alone_leaves_its_disk_in_the_old_format() {
    let grid = unpacked("c8cf75b0");
    let identity = || fs::read(grid.path("grid/data/node-03/disk-1/identity")).unwrap();
    let before = identity();
    grid.shell(
        "gridvault node run --name node-03 --disk grid/data/node-03/disk-1 --insecure --coordinator 127.0.0.1:0 \
             --peer-listen 127.0.0.1:0 --gateway-listen 127.0.0.1:0 2>lone.log &
         until grep -q 'cannot register' lone.log; do kill -0 $! || { cat lone.log >&2; exit 1; }; sleep 0.1; done
         sleep 2; kill $!; wait",
    )
    .succeeds();
    assert_eq!(identity(), before);
}

#[test]
fn a_coordinator_and_a_node_that_are_upgraded_early_convert_nothing() {
    let grid = unpacked("c8cf75b0");
    let files = ["grid/data/node-03/disk-1/identity", "grid/data/coordinator-1/map.register"];
    let stored = || files.map(|file| fs::read(grid.path(file)).unwrap());
    let before = stored();
    grid.shell(
        r"gridvault coordinator run --name coordinator-1 --folder grid/data/coordinator-1 --insecure --listen 127.0.0.1:0 \
             2>early.log &
         coordinator=$!
         until grep -q 'now the active' early.log; do kill -0 $! || { cat early.log >&2; exit 1; }; sleep 0.1; done
         until address=$(grep -om1 '127.0.0.1:[1-9][0-9]*' early.log); do sleep 0.1; done
         gridvault node run --name node-03 --disk grid/data/node-03/disk-1 --insecure --coordinator $address \
             --peer-listen 127.0.0.1:0 --gateway-listen 127.0.0.1:0 2>lone.log &
         timeout 60 sh -c 'until grep -q only.1.of early.log; do sleep 0.1; done'
         waited=$?; sleep 2; kill $! $coordinator; wait; cat early.log >&2; exit $waited",
    )
    .succeeds();
    assert_eq!(stored(), before);
}

/// Disk format 10, with stripes, 8+4, secrets, deltas and the record of jobs.
#[test]
fn a_grid_of_c8cf75b0_opens_whole() {
    assert_opens_whole("c8cf75b0");
}

/// The release 0.2.0, with copies, their tombstones and their holds.
#[test]
fn a_grid_of_8b3531ea_opens_whole() {
    assert_opens_whole("8b3531ea");
}

/// Disk format 11, the last whose logs hold root requests.
#[test]
fn a_grid_of_9d180e52_opens_whole() {
    assert_opens_whole("9d180e52");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_dated_versions_of_an_old_grid_are_in_their_trail_once_it_has_settled() {
    use gridvault_api::{AdminApi, AdminCommand, AdminReply, Trail};
    let grid = unpacked("9d180e52");
    grid.shell("gridvault local up --dir grid && gridvault status --wait 4m").succeeds();
    let reply = grid.gateway().execute(AdminCommand::ReadTrail(Trail::Series("dated/*".parse().unwrap()))).await;
    let Ok(AdminReply::Steps(steps)) = reply else { panic!("{reply:?}") };
    let keys = std::collections::BTreeSet::from_iter(steps.0.iter().map(|(_, step)| step.key.as_str()));
    assert_eq!(Vec::from_iter(keys), ["dated/2020-01-01", "dated/2020-01-02", "dated/2020-01-03"]);
}
