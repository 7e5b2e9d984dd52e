//! A grid that an earlier release wrote opens whole. `tests/fixtures` has the grids, and what must hold of each.

use std::fs;

use gridvault_node::inspect::Inspector;
use gridvault_os::OsDisk;
use gridvault_platform::Disk;
use serde_json::Value;

use crate::{
    expiring::faketime,
    harness::{Grid, wait_until},
};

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
fn a_directory_of_an_earlier_release_deletes_nothing() {
    let grid = unpacked("c8cf75b0");
    grid.shell("gridvault local up --dir grid").succeeds();
    let refused = grid.run("restore acme/home out --delete").exits(1);
    assert!(refused.stderr.contains("does not record what its backup left out"), "{}", refused.stderr);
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

/// Level 12, at which the grid stays.
#[test]
fn a_grid_of_1870718e_opens_whole() {
    assert_opens_whole("1870718e");
}

#[test]
fn a_grid_of_1870718e_is_whole_once_its_upgrade_is_finished() {
    let grid = unpacked("1870718e");
    grid.shell("gridvault local up --dir grid && gridvault status --wait 4m").succeeds();
    let level = || grid.run("upgrade --json").json()["level"].clone();
    assert_eq!(level(), 12);
    wait_until("the upgrade is finished", || grid.run("upgrade --finish").code == Some(0));
    assert_eq!(level(), 13);
    grid.local("down").succeeds();
    grid.shell(&format!("/usr/bin/python3 -B '{FIXTURES}/test_fixture.py'")).succeeds();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_dated_versions_of_an_old_grid_are_in_their_trail_once_it_has_settled() {
    use gridvault_api::{AdminApi, AdminCommand, AdminReply, Trail};
    let grid = unpacked("9d180e52");
    grid.shell("gridvault local up --dir grid && gridvault status --wait 4m").succeeds();
    let reply = grid.gateway().execute(AdminCommand::ReadTrail(Trail::Series("dated/*".parse().unwrap()))).await;
    let Ok(AdminReply::Steps(steps)) = reply else { panic!("{reply:?}") };
    // The map's record of the time is older than these versions, and the grid goes on from that.
    let steps =
        Vec::from_iter(steps.0.iter().map(|(time_ms, step)| (step.key.as_str(), gridvault_api::rfc3339(*time_ms))));
    let keys = ["dated/2020-01-03", "dated/2020-01-02", "dated/2020-01-01"];
    assert_eq!(steps, keys.map(|key| (key, "2027-01-10T03:25:24Z".to_owned())));
}

/// `interrupt COMMAND` starts the grid, and runs the command on its processes as soon as a new checkpoint is being written.
const INTERRUPT: &str = r#"
    interrupt() {
        touch started
        gridvault local up --dir grid &
        until [ -n "$(find grid/data -name 'run-*' -newer started -print -quit)" ]; do sleep 0.01; done
        pids=$(gridvault local ls --dir grid --json | jq '.[].pid // empty')
        kill -STOP $pids
        "$@"
        kill -KILL $pids
        kill $! || true
        wait
        gridvault local down --dir grid
    }
"#;
const READ_ALL: &str = "locks_and_holds_stand";

/// The nodes that have a root of an old format on a disk. A running node locks its disks, so copies are read, and `None` says
/// that files changed meanwhile.
fn nodes_with_old_roots(grid: &Grid) -> Option<Vec<String>> {
    let copy = "rm -rf copy; mkdir copy; tar -C grid/data -cf copy.tar --exclude=ballast --exclude=overflow . && tar -C copy -xf copy.tar";
    (grid.shell(copy).code == Some(0)).then_some(())?;
    let mut nodes = Vec::new();
    for node in (1..=13).map(|number| format!("node-{number:02}")) {
        for disk in ["disk-1", "disk-2"].map(|disk| grid.path(&format!("copy/{node}/{disk}"))) {
            let disk = Inspector::open(OsDisk::open(&disk).unwrap().files()).unwrap();
            for chain in disk.chains() {
                nodes.extend(disk.has_old_roots(chain).ok()?.then(|| node.clone()));
            }
        }
    }
    nodes.dedup();
    Some(nodes)
}

/// `node-01` was down when the fixture's last backups were made, so its logs are shorter than the others.
#[test]
fn a_conversion_that_is_killed_leaves_nothing_old_in_the_end_even_on_a_disk_that_returns_later() {
    let grid = unpacked("9d180e52");
    assert_eq!(nodes_with_old_roots(&grid).unwrap().len(), 13);
    let edit_members = |edit: &mut dyn FnMut(&mut Vec<Value>)| {
        let mut record: Value = serde_json::from_slice(&fs::read(grid.path("grid/grid.json")).unwrap()).unwrap();
        edit(record["members"].as_array_mut().unwrap());
        fs::write(grid.path("grid/grid.json"), record.to_string()).unwrap();
    };
    let mut away = Vec::new();
    edit_members(&mut |members| away.extend(members.extract_if(.., |member| member["name"] == "node-01")));
    grid.shell(&format!("set -e; {INTERRUPT} interrupt true")).succeeds();

    grid.local("up").succeeds();
    wait_until("the grid is converted", || nodes_with_old_roots(&grid).is_some_and(|nodes| nodes == ["node-01"]));
    grid.local("down").succeeds();
    edit_members(&mut |members| members.append(&mut away));
    grid.shell(&format!("/usr/bin/python3 -B '{FIXTURES}/test_fixture.py' {READ_ALL}")).succeeds();
    wait_until("the old disk is converted", || nodes_with_old_roots(&grid).is_some_and(|nodes| nodes.is_empty()));
}

#[test]
fn a_power_cut_during_the_conversion_loses_nothing() {
    let script = format!(
        r#"{INTERRUPT}
        truncate -s 4G image; mkfs.ext4 -q image
        mv grid/data data; mkdir grid/data; mount -o loop image grid/data; cp -a data/. grid/data; sync -f grid/data
        interrupt python3 -c '
import fcntl, os, struct
EXT4_IOC_SHUTDOWN, NOLOGFLUSH = 0x8004587D, 2
fcntl.ioctl(os.open("grid/data", os.O_RDONLY), EXT4_IOC_SHUTDOWN, struct.pack("I", NOLOGFLUSH))'
        until umount grid/data; do sleep 0.1; done
        mount -o loop image grid/data
        /usr/bin/python3 -B '{FIXTURES}/test_fixture.py' {READ_ALL}"#
    );
    unpacked("c8cf75b0").shell_with_mounts(&script).map(|outcome| outcome.succeeds());
}
