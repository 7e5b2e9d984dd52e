//! Finding a gateway when nodes are down, and saying so when there is none.

use std::{
    fs,
    io::{BufRead, BufReader},
};

use gridvault_grpc::ClientConfig;

use crate::harness::{Grid, MIB, data, recipe, wait_until};

#[test]
fn a_new_token_restores_though_all_gateways_of_its_maker_are_dead() {
    let grid = Grid::up("");
    let mut config = ClientConfig::read(&grid.path("grid/client.toml")).unwrap();
    config.gateways.truncate(3);
    fs::write(grid.path("three.toml"), config.text().unwrap()).unwrap();
    grid.run("--config three.toml token create db1 --role append --prefix db1/ --domain default --out db1.toml")
        .succeeds();
    let backup = grid.back_up("db1/monday", recipe(1, 4 * MIB));
    let warning = grid.run("--config three.toml status --timeout 5m").succeeds().stderr;

    grid.kill(&grid.names("node")[..3]);
    assert!(grid.run("--config db1.toml get db1/monday").succeeds().stdout == data(backup.recipe));

    // Whoever has written so few down by hand is warned beforehand, and told the cure afterwards.
    assert!(warning.contains("names only 3 nodes"), "{warning}");
    let error = grid.run("--config three.toml get db1/monday --timeout 5s").exits(75).stderr;
    assert!(error.contains("no gateway answers, of the 3 known") && error.contains("`gateways`"), "{error}");
    let warning = grid.run("authority create other --gateway 127.0.0.1:1,127.0.0.1:2").succeeds().stderr;
    assert!(warning.contains("names only 2 nodes"), "{warning}");
}

/// The first line on stderr of a command that would go on trying for an hour.
fn first_complaint(grid: &Grid, line: &str) -> String {
    let mut command = grid.command(&format!("{line} --timeout 1h")).spawn();
    let mut said = String::new();
    BufReader::new(command.stderr.as_mut().unwrap()).read_line(&mut said).unwrap();
    assert!(command.try_wait().unwrap().is_none(), "{line} gave up: {said}");
    command.kill().unwrap();
    command.wait().unwrap();
    said
}

#[test]
fn with_the_grid_down_status_gives_up_and_other_commands_say_what_they_wait_for() {
    let grid = Grid::up("");
    grid.kill_all();
    // Unlike a command that waits out its five minutes, it has not waited long enough to say so many times.
    let error = grid.run("status --json").exits(75).stderr;
    assert!(error.contains("no gateway answers, of the 16 known") && error.lines().count() < 6, "{error}");
    std::thread::scope(|scope| {
        for line in ["ls", "get monday", "put monday grid/client.toml", "gc", "status", "status --wait 1h"] {
            let grid = &grid;
            scope.spawn(move || {
                let said = first_complaint(grid, line);
                assert!(said.starts_with("Waiting for the grid") && said.contains("gateway"), "{line}: {said}");
            });
        }
    });
}

#[test]
fn with_five_nodes_down_put_and_status_say_so() {
    let grid = Grid::up("");
    grid.back_up("monday", recipe(1, 4 * MIB));
    grid.kill(&grid.peers(0)[..5]);
    wait_until("put names the outage", || {
        let put = grid.command("put tuesday --timeout 5s").feed(recipe(2, 4 * MIB).stream());
        put.exits(75).stderr.contains("5 of 16 nodes are down, and writing needs 12 that are up; start")
    });
    let status = grid.run("status --timeout 5m").succeeds().text();
    assert!(status.contains("cannot finish") && !status.contains("at least"), "{status}");
}
