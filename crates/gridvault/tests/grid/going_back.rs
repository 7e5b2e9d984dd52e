//! A grid never goes back in time, and does not take back a node that it has retired.

use std::fs;

use gridvault_api::Health;

use crate::harness::{Grid, wait_until};

#[test]
fn old_copies_of_all_disks_deny_no_backup_and_the_originals_bring_it_back() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1");
    let (nodes, coordinators) = (grid.names("node"), grid.names("coordinator"));
    grid.run("put early --allow-empty").succeeds();
    grid.run("status --wait 2m").succeeds();
    // A file may vanish while it is copied.
    grid.shell("mkdir copies originals; cp -a grid/data/node-* copies; ls copies/node-12").succeeds();
    // The registry's record lags by a heartbeat and a write, so its third change is of a batch that the copies lack.
    let record = || fs::read(grid.folder_of("coordinator-1").join("acknowledged.register")).ok();
    for _ in 0..3 {
        let before = record();
        grid.run("put late -- echo late").succeeds();
        wait_until("the registry has heard of a backup", || record() != before);
    }
    grid.kill_all();
    grid.shell("mv grid/data/node-* originals && mv copies/* grid/data").succeeds();
    grid.start(&coordinators);
    grid.start(&nodes);

    wait_until("a restore is told why", || grid.run("get late --timeout 3s").exits(75).stderr.contains("old copies"));
    grid.run("put other --allow-empty --timeout 3s").exits(75);
    wait_until("the status says why", || grid.status().standstill.is_some());
    assert_eq!(grid.status().health, Health::Unavailable);

    grid.kill(&nodes[..9]);
    grid.shell("rm -r grid/data/node-0? && mv originals/node-0? grid/data").succeeds();
    grid.start(&nodes[..9]);
    assert_eq!(grid.run("get late --version 3").succeeds().stdout, b"late\n");
    grid.run("status --wait 2m").succeeds();
    grid.run("verify").succeeds();
}

#[test]
fn a_sixth_disk_is_not_given_up_and_the_grid_goes_on_when_they_return() {
    let grid = Grid::up("--nodes 12");
    let lost = &grid.names("node")[..6];
    grid.run("put monday -- echo monday").succeeds();
    grid.kill(lost);
    let forget = |node: &String| grid.run(&format!("node forget {node} --accept-data-loss"));
    lost[..5].iter().for_each(|node| drop(forget(node).succeeds()));
    assert!(forget(&lost[5]).exits(1).stderr.contains("under 7 of its 12 disks"));
    grid.run("get monday --timeout 2s").exits(75);

    grid.start(lost);
    assert_eq!(grid.run("get monday").succeeds().stdout, b"monday\n");
    grid.run("put tuesday --allow-empty").succeeds();
}

#[test]
fn a_node_that_was_drained_and_forgotten_is_not_let_in_again() {
    let grid = Grid::up("--nodes 13");
    let node = &grid.names("node")[12..];
    grid.run("node drain node-13").succeeds();
    grid.kill(node);
    grid.run("node forget node-13").succeeds();
    grid.start(node);
    let log = || fs::read_to_string(grid.path("grid/logs/coordinator-1.log")).unwrap();
    wait_until("it is refused", || log().contains("node-13 was drained and forgotten"));
    assert_eq!(grid.status().nodes.len(), 12);
}
