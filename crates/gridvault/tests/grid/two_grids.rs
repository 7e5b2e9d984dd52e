//! Only `coordinator form` makes a grid, and a second grid of the same authority never answers for the first.

use std::{
    fs,
    io::{self, Read, Write},
    net::TcpStream,
    sync::Arc,
};

use gridvault_api::{BlockApi, Error, Grant, Token};
use gridvault_grpc::{ClientConfig, Remote};
use gridvault_tls::Authority;

use crate::harness::{Grid, wait_until, wipe};

fn config(grid: &Grid, path: &str) -> ClientConfig {
    ClientConfig::read(&grid.path(path)).unwrap()
}

/// Writes `NAME.toml`, which has the token of `config` and knows only these gateways.
fn write_config(grid: &Grid, name: &str, config: &ClientConfig, gateways: &[String]) {
    let text = ClientConfig { gateways: gateways.into(), ..config.clone() }.text().unwrap();
    fs::write(grid.path(&format!("{name}.toml")), text).unwrap();
}

const FORM: &str = "coordinator form grid/config/coordinator-1.toml";

/// The registry is lost, and 12 new nodes start while all the old ones are down. `local add` waits for a grid.
fn lose_registry_and_add_nodes(grid: &Grid, meanwhile: impl FnOnce()) {
    grid.kill_all();
    wipe(&grid.folder_of("coordinator-1"));
    grid.start(&grid.names("coordinator"));
    let adding = grid.command("local add 12 --dir grid").spawn();
    let too_many = format!("{FORM} --form-at 13 --out second.toml --timeout 1s");
    wait_until("12 nodes wait", || grid.run(&too_many).exits(75).stderr.contains("12 of 13 nodes"));
    meanwhile();
    assert!(grid.run(&format!("{FORM} --out second.toml")).succeeds().stderr.contains("Formed a grid of 12 nodes"));
    assert!(adding.wait_with_output().unwrap().status.success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_grid_forms_by_itself_and_a_second_tells_no_client_that_its_backup_does_not_exist() {
    let grid = Grid::up("--nodes 12");
    grid.token("db1", "--role append");
    grid.run_as("db1", "put monday --allow-empty").succeeds();
    let (founder, db1, old) = (config(&grid, "grid/client.toml"), config(&grid, "db1.toml"), grid.names("node"));
    lose_registry_and_add_nodes(&grid, || {
        let is_told = || grid.run("get monday --timeout 2s").exits(75).stderr.contains("coordinator form");
        wait_until("a gateway has answered in time", is_told);
        // As a script would that forms the grid at every boot.
        assert!(grid.run(&format!("{FORM} --out grid/client.toml")).exits(1).stderr.contains("coordinator rebuild"));
        assert!(!grid.folder_of("coordinator-1").join("map.register").exists());
    });
    let (new, second) = (grid.names("node").split_off(12), config(&grid, "second.toml").gateways);
    grid.run_as("second", "get monday").exits(3);
    grid.run(&format!("{FORM} --out grid/client.toml")).exits(1);
    assert_eq!(config(&grid, "grid/client.toml").token, founder.token);

    // No token is served that names the first grid, or none, as some of earlier releases do.
    let key = Authority::open(&grid.path("grid/authority")).unwrap().token_key().clone();
    let nameless = ClientConfig { token: Some(key.sign(&Grant::founder())), ..founder.clone() };
    let get = |config: &str| grid.run_as(config, "get monday --timeout 2s");
    for config in [&db1, &founder, &nameless] {
        write_config(&grid, "at-second", config, &second);
        assert!(get("at-second").exits(75).stderr.contains("another grid"));
    }
    grid.start(&old);
    write_config(&grid, "db1-at-both", &db1, &[&second[..], &founder.gateways].concat());
    assert_eq!(grid.run_as("db1-at-both", "get monday").succeeds().stdout, b"some bytes");

    // Only the authority's own token fits both. Its process stays with the grid that it has met first.
    let credentials =
        ClientConfig { token: Some(key.sign(&Grant::authority())), ..founder.clone() }.credentials().unwrap();
    let [at_second, at_first] =
        [&second[0], &founder.gateways[0]].map(|to| Remote::new(to, &credentials, Arc::default()).unwrap());
    at_second.hello().await.unwrap();
    assert!(matches!(at_first.hello().await, Err(Error::Unavailable(_))));

    // A rebuild says which grid is meant.
    grid.kill(&new);
    grid.local("rebuild").succeeds();
    grid.start(&new);
    grid.run_as("db1", "put tuesday --allow-empty").succeeds();
}

#[test]
fn form_changes_nothing_in_a_grid_that_exists_and_makes_none_of_its_nodes() {
    let grid = Grid::up("--nodes 12");
    grid.run("put monday --allow-empty").succeeds();
    let first = fs::read_to_string(grid.path("grid/client.toml")).unwrap();
    assert!(grid.run(&format!("{FORM} --out grid/client.toml")).succeeds().stderr.contains("exists already"));
    assert_eq!(fs::read_to_string(grid.path("grid/client.toml")).unwrap(), first);

    // A configuration is completed or made, but no other file is replaced.
    let tokenless = ClientConfig { token: None, discover: false, ..config(&grid, "grid/client.toml") };
    write_config(&grid, "tokenless", &tokenless, &tokenless.gateways[..4]);
    for name in ["tokenless", "absent"] {
        grid.run(&format!("{FORM} --out {name}.toml")).succeeds();
        grid.run_as(name, "get monday").succeeds();
    }
    assert_eq!(config(&grid, "tokenless.toml").gateways, tokenless.gateways[..4]);
    grid.run("authority create other").succeeds();
    for path in ["other/client.toml", "grid/grid.json"] {
        let before = fs::read(grid.path(path)).unwrap();
        assert!(grid.run(&format!("{FORM} --out {path}")).exits(1).stderr.contains("--out"));
        assert_eq!(fs::read(grid.path(path)).unwrap(), before);
    }

    grid.kill(&grid.names("coordinator"));
    grid.run(&format!("{FORM} --out new.toml --timeout 1s")).exits(75);
    wipe(&grid.folder_of("coordinator-1"));
    grid.start(&grid.names("coordinator"));
    assert!(grid.run(&format!("{FORM} --out new.toml")).exits(1).stderr.contains("coordinator rebuild"));
    assert!(!grid.path("new.toml").exists());
}

/// The whole reply of a daemon's monitoring port, which is empty if there is none.
fn scrape(grid: &Grid, daemon: &str, path: &str, token: &Token) -> String {
    let port = grid.processes().into_iter().find(|process| process.name == daemon).unwrap().endpoints.pop().unwrap();
    let exchange = || {
        let (mut socket, mut reply) = (TcpStream::connect(port)?, String::new());
        let request = format!("GET {path} HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", token.text().expose());
        socket.write_all(request.as_bytes())?;
        socket.read_to_string(&mut reply).map(|_| reply)
    };
    exchange().unwrap_or_else(|_: io::Error| String::new())
}

#[track_caller]
fn wait_for_reply(grid: &Grid, daemon: &str, path: &str, token: &Token, part: &str) {
    wait_until(&format!("{path} of {daemon} says {part}"), || scrape(grid, daemon, path, token).contains(part));
}

#[test]
fn a_monitoring_port_shows_its_grid_to_no_token_of_another_but_still_raises_the_alarm() {
    let grid = Grid::up("--nodes 12");
    grid.token("watcher", "--role watch");
    let (watcher, old) = (config(&grid, "watcher.toml").token.unwrap(), grid.names("node"));
    lose_registry_and_add_nodes(&grid, || {});
    for daemon in ["coordinator-1", "node-13"] {
        for path in ["/metrics", "/api/status", "/api/trend/minutes"] {
            wait_for_reply(&grid, daemon, path, &watcher, "another grid than");
        }
    }

    // The first grid's nodes are as many as the second's.
    grid.start(&old);
    wait_for_reply(&grid, "coordinator-1", "/metrics", &watcher, "\ngridvault_coordinator_needs_rebuild 1");
    wait_for_reply(&grid, "coordinator-1", "/api/trend/minutes", &watcher, "HTTP/1.1 503");
    wait_for_reply(&grid, "coordinator-1", "/metrics", &grid.token_of_another_grid(), "another grid than");
    wait_for_reply(&grid, &old[0], "/metrics", &watcher, "HTTP/1.1 200");
}

#[test]
fn a_coordinator_that_stands_by_takes_neither_a_revoked_token_nor_another_grids() {
    let grid = Grid::up("--etcd");
    grid.token("watcher", "--role watch");
    let watcher = config(&grid, "watcher.toml").token.unwrap();
    for daemon in grid.names("coordinator") {
        wait_for_reply(&grid, &daemon, "/metrics", &watcher, "HTTP/1.1 200");
        wait_for_reply(&grid, &daemon, "/metrics", &grid.token_of_another_grid(), "another grid than");
    }
    grid.run("token revoke watcher").succeeds();
    grid.names("coordinator").iter().for_each(|daemon| wait_for_reply(&grid, daemon, "/metrics", &watcher, "revoked"));
}
