//! The packaged alerts fire for their real causes, and for nothing else.
//!
//! Two causes are missing: only a bug fails an audit, and mixed versions take two releases with one protocol.

use std::{fs, process::Child};

use crate::{
    harness::{Grid, MIB, logged_address, recipe, wipe},
    prometheus::{ALERTS, Prometheus},
    second_site::two_grids,
};

/// A coordinator waits 3 s for jobs that cannot be listed.
const INTERVAL: &str = "5s";

/// The packaged rules, with seconds for their minutes, hours and days.
fn hasty_rules() -> String {
    let rules = fs::read_to_string(ALERTS).unwrap();
    let lines = rules.lines().map(|line| if line.trim().starts_with("for:") { "        for: 2s" } else { line });
    let spans = [("[30m]", "[10s]"), ("[5m]", "[60s]"), ("offset 1d", "offset 15s"), ("12 * 3600", "15")];
    spans.into_iter().fold(Vec::from_iter(lines).join("\n"), |rules, (long, short)| rules.replace(long, short))
}

#[track_caller]
fn assert_fire(prometheus: &Prometheus, names: &str) {
    for name in names.split(' ') {
        prometheus.sees(&format!(r#"ALERTS{{alertname="Gridvault{name}", alertstate="firing", job!=""}}"#));
    }
}

/// A process that ends with the test.
pub struct Running(pub Child);

fn follow(first: &Grid) -> (Running, String) {
    let follow = "sync --to second.toml --follow --every 1s --monitor-listen 127.0.0.1:0";
    let process = first.command(follow).logging_to(fs::File::create(first.path("sync.log")).unwrap()).spawn();
    (Running(process), logged_address(&first.path("sync.log"), "serving"))
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn no_alert_is_even_pending_on_two_healthy_grids_and_their_sync() {
    let (first, second) = two_grids();
    let (_follower, address) = follow(&first);
    let prometheus =
        Prometheus::start(&[&first, &second], Some(&address), &fs::read_to_string(ALERTS).unwrap(), INTERVAL);
    first.token("acme", "--role append --domain acme --expect-every 26h");
    first.run("domain set acme --quota 1GiB").succeeds();
    first.run_as("acme", "put db -- seq 99999").succeeds();
    prometheus.sees(r#"sum(gridvault_domain_versions{domain="acme"}) == 2 and sum(up) == 27 and absent(ALERTS)"#);
    prometheus.sees(r#"absent_over_time(ALERTS{alertstate="firing"}[1h])"#);
}

#[test]
fn alerts_fire_for_a_sync_that_falls_behind_or_stops() {
    let (first, second) = two_grids();
    let (follower, address) = follow(&first);
    let prometheus = Prometheus::start(&[&first, &second], Some(&address), &hasty_rules(), INTERVAL);
    second.kill_all();
    assert_fire(&prometheus, "NotScraped SyncBehind");
    drop(follower);
    assert_fire(&prometheus, "SyncNotScraped");
}

#[test]
fn alerts_fire_as_more_and_more_nodes_fail() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1 --rebuild-after 1s --epoch-every 3s");
    let (prometheus, nodes) = (Prometheus::start(&[&grid], None, &hasty_rules(), INTERVAL), grid.names("node"));
    grid.back_up("db", recipe(0, 4 * MIB));
    grid.kill(&nodes[..2]);
    assert_fire(
        &prometheus,
        "NodeDown TargetNotScraped Degraded MarginLow NotWritable RepairStalled CollectionStalled",
    );
    grid.kill(&nodes[2..7]);
    assert_fire(&prometheus, "DataUnavailable BackupsUnknown");
}

#[test]
fn an_alert_fires_while_a_failure_has_put_four_fragments_on_one_host() {
    let grid = Grid::up("--nodes 16 --hosts 4 --slots-per-node 1 --rebuild-after 1s");
    let (prometheus, nodes) = (Prometheus::start(&[&grid], None, &hasty_rules(), INTERVAL), grid.status().nodes);
    let dead = Vec::from_iter(nodes.iter().filter(|it| it.host == nodes[0].host).map(|it| it.name.clone()).take(2));
    grid.kill(&dead);
    assert_fire(&prometheus, "Overcrowded");
    assert!(grid.run("status").text().contains("one host has over three slots") && !grid.status().settled);
    grid.start(&dead);
    grid.settle();
    assert_eq!(grid.status().margin.hosts, 1);
}

#[test]
fn alerts_fire_for_a_disk_that_is_not_mounted_and_a_coordinator_that_is_lost() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1 --disks-per-node 2");
    let (prometheus, node) = (Prometheus::start(&[&grid], None, &hasty_rules(), INTERVAL), ["node-05".to_owned()]);
    grid.kill(&node);
    wipe(&grid.folder_of(&node[0]).join("disk-2"));
    // `local` would make the blank folder a disk.
    let _node =
        Running(grid.command("node run grid/config/node-05.toml").logging_to(std::process::Stdio::null()).spawn());
    assert_fire(&prometheus, "DiskFailed DiskMissing");

    let coordinator = grid.names("coordinator");
    grid.kill(&coordinator);
    assert_fire(&prometheus, "NoCoordinator");
    wipe(&grid.folder_of(&coordinator[0]));
    grid.start(&coordinator);
    assert_fire(&prometheus, "RegistryNeedsRebuild NotReady");
}

#[test]
fn alerts_fire_for_a_tenant_in_trouble_and_a_grid_that_fills() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1 --node-capacity 24MiB");
    let prometheus = Prometheus::start(&[&grid], None, &hasty_rules(), INTERVAL);
    grid.token("acme", "--role append --domain acme --expect-every 1s");
    for (source, code) in [("head -c 1M /dev/urandom", 0), ("seq 9", 0), ("false", 1)] {
        grid.run_as("acme", &format!("put db -- {source}")).exits(code);
    }
    grid.run("domain set acme --quota 1MiB").succeeds();
    assert_fire(&prometheus, "BackupsOverdue BackupsFailed BackupsFlagged QuotaNearlyUsed");
    grid.shell("while gridvault put filler --timeout 20s -- head -c 8M /dev/urandom; do :; done").succeeds();
    assert_fire(&prometheus, "NearlyFull NotWritable");
    let _writer = Running(grid.command("put more -- head -c 1K /dev/urandom").spawn());
    assert_fire(&prometheus, "WritesFailing");
}
