//! A real Prometheus and a real browser, watching a real grid.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use nix::sys::signal::Signal;

use crate::{
    harness::{Grid, MIB, copy_folder, recipe, wait_until, wipe},
    prometheus::{ALERTS, Prometheus, client},
};

#[path = "../../../monitor/tests/port/chromium.rs"]
mod chromium;

#[test]
fn prometheus_sees_the_backups_and_raises_an_alert_for_a_dead_node() {
    let grid = Grid::up("");
    let prometheus = Prometheus::watch(&grid);
    let backups = [grid.back_up("first", recipe(0, 16 * MIB)), grid.back_up("same", recipe(0, 16 * MIB))];
    let calls: u64 = backups.iter().map(|backup| backup.summary["calls"].as_u64().unwrap()).sum();
    prometheus.sees(&format!("sum(gridvault_gateway_leader_calls_total) >= {calls} > 0"));
    grid.assert_restores(&backups[..1]);

    let bytes = backups[0].recipe.length();
    prometheus.sees("sum(up) == 17");
    prometheus.sees("gridvault_grid_cannot_tell == 0");
    prometheus.sees(r#"gridvault_grid_health{state="healthy"} == 1 and on () gridvault_grid_margin{of="nodes"} == 3"#);
    prometheus.sees(&format!("gridvault_grid_logical_bytes == {}", 2 * bytes));
    prometheus.sees(&format!("sum(gridvault_gateway_written_bytes_total) >= {}", backups[0].summary["new_bytes"]));
    prometheus.sees(&format!("sum(gridvault_gateway_duplicate_bytes_total) >= {bytes}"));
    prometheus.sees(&format!("sum(gridvault_gateway_read_bytes_total) >= {bytes}"));
    prometheus
        .sees(r#"histogram_quantile(0.5, sum by (le) (gridvault_gateway_call_seconds_bucket{call="write"})) > 0"#);

    grid.signal(&["node-03".into()], Signal::SIGKILL);
    prometheus.sees(r#"ALERTS{alertname="GridvaultNodeDown", node="node-03"}"#);
    prometheus.sees(r#"gridvault_grid_margin{of="nodes"} == 2"#);

    let disk = grid.folder_of("node-05").join("disk-1");
    wait_until("it is deleted", || fs::remove_dir_all(&disk).is_ok());
    prometheus.sees(&format!(r#"ALERTS{{alertname="GridvaultDiskFailed", folder="{}"}}"#, disk.display()));
    // These metrics have series only for a tenant that has a quota, or is in trouble.
    grid.token("acme", "--role append --domain acme --expect-every 1s");
    grid.run("domain set acme --quota 1GiB").succeeds();
    for (source, code) in [("seq 9999", 0), ("seq 9", 0), ("false", 1)] {
        grid.run_as("acme", &format!("put db -- {source}")).exits(code);
    }
    // A rule on a metric that has been renamed would pass its own tests, and never fire.
    let alerts = fs::read_to_string(ALERTS).unwrap();
    let words = alerts.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    // No sync runs here. `second_site.rs` looks for its metrics.
    let words = words.filter(|word| !["gridvault_sync_lag_seconds", "gridvault_sync_waiting_changes"].contains(word));
    words.filter(|word| word.starts_with("gridvault_") && !word.ends_with('_')).for_each(|name| prometheus.sees(name));

    grid.run("token revoke prometheus").succeeds();
    prometheus.sees("sum(up) == 0");
}

#[test]
fn coordinators_are_unready_without_their_registry_and_nodes_stay_ready() {
    let grid = Grid::up("--etcd --nodes 12");
    let all_answer = |role: &str, path: &str, code: &str| {
        wait_until(&format!("every {role} answers {path} with {code}"), || {
            grid.processes().iter().filter(|process| process.role == role).all(|process| {
                let Ok(mut port) = TcpStream::connect(process.endpoints.last().unwrap()) else { return false };
                let mut reply = Vec::new();
                _ = write!(port, "GET {path} HTTP/1.1\r\n\r\n").and_then(|()| port.read_to_end(&mut reply));
                reply.starts_with(format!("HTTP/1.1 {code}").as_bytes())
            })
        })
    };
    let majority = &grid.names("etcd")[..2];
    all_answer("coordinator", "/readyz", "200");
    grid.kill(majority);
    all_answer("coordinator", "/readyz", "503");
    all_answer("coordinator", "/healthz", "200");
    all_answer("node", "/readyz", "200");
    grid.start(majority);
    all_answer("coordinator", "/readyz", "200");
}

#[test]
fn the_page_shows_the_grid_to_a_watcher_and_not_to_a_tenant() {
    let grid = Grid::up("");
    let said = grid.local("up").succeeds().text();
    let address = said.split([' ', ',']).find(|word| word.starts_with("http://")).expect("`local up` says where it is");
    let open = |view: &str, client: &toml::Table| {
        let address = format!("{address}{view}#token={}", client["token"].as_str().unwrap());
        chromium::open(&address)
    };
    let page = open("", &client(&grid, "tenant --role write --domain theirs"));
    assert!(page.contains("may not see") && !page.contains("node-01"));

    let watcher = client(&grid, "watcher --role watch");
    grid.back_up("backup", recipe(0, 16 * MIB));
    grid.kill(&["node-16".into()]);
    let expected = ["<title>Degraded", "15 of 16 up", "1 node down (node-16)", "class=\"leaf ", "class=\"area data\""];
    wait_until("the page shows all that", || {
        let page = open("?grid", &watcher);
        expected.iter().all(|part| page.contains(part))
    });

    let prometheus = Prometheus::watch(&grid);
    client(&grid, "sleeper --role append --domain theirs --expect-every 1s");
    prometheus.sees(r#"ALERTS{alertname="GridvaultBackupsOverdue",domain="theirs"}"#);
    wait_until("the page counts it, and names nobody", || {
        let page = open("", &watcher);
        page.contains("<strong>1 overdue") && !page.contains("sleeper")
    });
}

#[test]
fn the_page_turns_red_once_too_few_nodes_are_up_for_backups_and_still_shows_a_grid_that_has_lost_most() {
    let grid = Grid::up("--nodes 13 --hosts 5");
    let said = grid.local("up").succeeds().text();
    let address = said.split([' ', ',']).find(|word| word.starts_with("http://")).unwrap();
    let watcher = client(&grid, "watcher --role watch");
    client(&grid, "db1 --role append --expect-every 26h");
    let shows = |expected: &[&str]| {
        let address = format!("{address}#token={}", watcher["token"].as_str().unwrap());
        wait_until(expected[0], || {
            let page = chromium::open(&address);
            expected.iter().all(|part| page.contains(part))
        });
    };
    // The first node serves the page.
    let nodes = grid.names("node");
    grid.kill(&nodes[11..]);
    shows(&[
        "class=\"headline bad\"><strong>Too few nodes are up",
        "<title>Backups fail",
        "2 nodes down (node-12, node-13)",
    ]);
    grid.kill(&nodes[6..11]);
    shows(&["<title>Unavailable", "Some backups cannot be read</strong>", "7 nodes down (node-07, "]);
    grid.kill(&grid.names("coordinator"));
    shows(&["<title>Unknown", "7 nodes down (node-07, ", "No coordinator is active"]);
}

#[test]
fn a_coordinator_on_an_old_registry_is_shown_everywhere_until_a_rebuild() {
    let grid = Grid::up("");
    let coordinator = grid.names("coordinator");
    let (registry, snapshot) = (grid.folder_of(&coordinator[0]), grid.path("snapshot"));
    grid.kill(&coordinator);
    copy_folder(&registry, &snapshot);
    grid.start(&coordinator);
    grid.kill(&grid.peers(0)[..1]);
    let backups = grid.back_up_several("monday", 0);
    grid.up_again();
    grid.settle();
    let (prometheus, watcher) = (Prometheus::watch(&grid), client(&grid, "watcher --role watch"));
    let said = grid.local("up").succeeds().text();
    let address = said.split([' ', ',']).find(|word| word.starts_with("http://")).unwrap();

    grid.kill(&coordinator);
    wipe(&registry);
    copy_folder(&snapshot, &registry);
    grid.start(&coordinator);
    wait_until("the status says so", || grid.status().ungoverned.is_some());
    let status = grid.run("status --json").json();
    assert_eq!((&status["settled"], &status["ungoverned"]["reason"]), (&false.into(), &"outdated".into()));
    let text = grid.run("status").succeeds().text();
    assert!(text.contains("NOT GOVERNED") && text.contains("gridvault coordinator rebuild"), "{text}");
    prometheus.sees(r#"ALERTS{alertname="GridvaultRegistryNeedsRebuild"}"#);
    let address = format!("{address}#token={}", watcher["token"].as_str().unwrap());
    wait_until("the page says so", || {
        let page = chromium::open(&address);
        page.contains("governs nothing: its registry is old") && !page.contains("<title>Healthy")
    });
    grid.assert_restores(&backups);

    grid.local("rebuild").succeeds();
    grid.settle();
    grid.kill(&grid.peers(0)[..1]);
    grid.assert_restores(&[backups, grid.back_up_several("tuesday", 10)].concat());
}
