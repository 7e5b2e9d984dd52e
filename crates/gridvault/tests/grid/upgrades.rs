//! R26: a running grid goes from the last release to this one, and back, until its upgrade is finished.

use gridvault_api::{DaemonKind, Level, Upgrade};
use gridvault_node::inspect::Inspector;
use gridvault_os::OsDisk;
use gridvault_platform::Disk;

use crate::harness::{Grid, MIB, recipe, wait_until};

const OLD: &str = "${GRIDVAULT_RELEASED_BIN:?}";
const NEW: &str = "gridvault";

fn roll(grid: &Grid, release: &str, nodes: &[String]) -> String {
    let roll = format!("gridvault node roll --by host {} --", nodes.join(" "));
    grid.shell(&format!("{roll} {release} local restart {{}} --dir grid")).succeeds().stderr
}

fn restart(grid: &Grid, release: &str, names: &[String]) {
    grid.shell(&format!("{release} local restart {} --dir grid", names.join(" "))).succeeds();
}

/// A busy daemon may be late with its answer, and a coordinator that has restarted has yet to hear of the endpoint.
fn upgrade(grid: &Grid) -> Upgrade {
    let mut read = None;
    wait_until("all daemons answer", || {
        let upgrade: Upgrade = serde_json::from_value(grid.run("upgrade --json").json()).unwrap();
        let is_whole = upgrade.daemons.iter().all(|it| it.program.is_some())
            && upgrade.daemons.iter().any(|it| it.kind == DaemonKind::Endpoint);
        read = Some(upgrade).filter(|_| is_whole);
        read.is_some()
    });
    read.unwrap()
}

fn upgraded(grid: &Grid) -> Vec<String> {
    let daemons = upgrade(grid).daemons.into_iter();
    daemons.filter(|it| it.program.as_ref().unwrap().speaks(Level::NEWEST)).map(|it| it.name).collect()
}

/// The highest level of anything on the disk of a node that is stopped.
fn level_on(grid: &Grid, node: &str) -> Level {
    let disk = Inspector::open(OsDisk::open(&grid.folder_of(node).join("disk-1")).unwrap().files()).unwrap();
    // A stand-in may lack the checkpoint that its log follows.
    let logs = disk.chains().into_iter().filter_map(|chain| Some(disk.state(chain).ok()??.level));
    logs.chain(disk.saved_map().map(|map| map.level)).chain(disk.level()).max().unwrap()
}

#[test]
#[ignore = "needs the released program, which scripts/check/upgrade builds"]
fn r26_no_backup_fails_while_a_grid_is_rolled_half_way_and_back_and_then_upgraded_for_good() {
    // The harness stops whatever runs in this grid's folder, so the old release's grid takes its place.
    let grid = Grid::up("--nodes 12");
    grid.local("down").succeeds();
    let settings = "--nodes 14 --hosts 7 --slots-per-node 0 --split-at 64MiB --checkpoint-after 64KiB";
    grid.shell(&format!("rm -r grid && {OLD} local up --dir grid {settings}")).succeeds();
    let (nodes, coordinator, endpoint) = (grid.names("node"), grid.names("coordinator"), ["s3-1".to_owned()]);
    let half = [&nodes[..3], &nodes[7..11]].concat();
    let mut backups = vec![grid.back_up("before", recipe(0, 4 * MIB))];
    grid.under_load(|load| {
        restart(&grid, NEW, &coordinator);
        // On a busy machine, the grid may be without some node just then.
        let said = roll(&grid, NEW, &half);
        assert!(said.contains("Restarting node-01, node-08 ") || said.contains("node-01 goes alone"), "{said}");
        assert_eq!(upgraded(&grid), [&coordinator[..], &half].concat());
        assert!(grid.run("upgrade --finish").exits(1).stderr.contains("node-04"));

        grid.kill(&nodes[2..4]);
        load.goes_on();
        assert_eq!(level_on(&grid, &nodes[2]), Level::OLDEST);
        restart(&grid, NEW, &nodes[2..3]);
        restart(&grid, OLD, &nodes[3..4]);
        grid.back_up("garbage", recipe(1, 4 * MIB));
        grid.run("rm garbage").succeeds();
        grid.run("gc").succeeds();
        let supernodes = grid.status().supernodes.len();
        wait_until("a supernode has split", || {
            backups.push(grid.back_up("mixed", recipe(1 + backups.len() as u64, 16 * MIB)));
            grid.status().supernodes.len() > supernodes
        });

        roll(&grid, OLD, &half);
        restart(&grid, OLD, &coordinator);
        assert_eq!(upgraded(&grid), [""; 0]);
        grid.assert_restores(&backups);

        restart(&grid, NEW, &coordinator);
        roll(&grid, NEW, &nodes);
        let old_endpoint = upgrade(&grid).daemons.pop().unwrap().name;
        restart(&grid, NEW, &endpoint);
        wait_until("the endpoint is known to be new", || upgraded(&grid).contains(&old_endpoint));
        wait_until("all daemons answer at once", || {
            let finished = grid.run("upgrade --finish");
            assert!(finished.code == Some(0) || finished.stderr.contains("do not answer"), "{}", finished.stderr);
            finished.code == Some(0)
        });
    });
    assert_eq!(upgrade(&grid).level, Level::NEWEST);

    let old_client = format!("seq 99999 >sent && {OLD} put old-client sent && {OLD} get old-client | cmp - sent");
    grid.shell(&old_client).succeeds();

    let peer = grid.peers(0)[..1].to_vec();
    grid.kill(&[&peer[..], &coordinator].concat());
    assert_eq!(level_on(&grid, &peer[0]), Level::NEWEST);
    let files = format!("find grid/data/{} grid/data/{} -type f -exec cksum {{}} + | sort", peer[0], coordinator[0]);
    let before = grid.shell(&files).succeeds().text();
    for name in [&peer[0], &coordinator[0], &endpoint[0]] {
        // A daemon may have opened its port before it finds out.
        grid.shell(&format!("{OLD} local restart {name} --dir grid"));
        let log = grid.path(&format!("grid/logs/{name}.log"));
        let refusals = ["the grid is at level 13, which this program does not speak", "format is version 13"];
        wait_until("it refuses", || refusals.iter().any(|it| std::fs::read_to_string(&log).unwrap().contains(it)));
    }
    assert_eq!(grid.shell(&files).succeeds().text(), before);
    grid.assert_restores(&backups);
    restart(&grid, NEW, &[peer, coordinator].concat());
    grid.settle();
    grid.assert_restores(&backups);
}
