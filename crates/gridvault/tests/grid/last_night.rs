//! What a provider is told in the morning: who has missed, failed or changed suddenly, and who has tried what.

use serde_json::Value;

use crate::harness::{Grid, wait_until};

fn job(grid: &Grid, key: &str) -> Value {
    let lines = String::from_utf8(grid.run("overdue --all --json").stdout).unwrap();
    lines.lines().map(|line| line.parse::<Value>().unwrap()).find(|job| job["key"] == key).unwrap_or_default()
}

#[test]
fn missed_failed_running_and_odd_backups_are_listed_while_a_node_is_dead() {
    let grid = Grid::up("");
    grid.run("token create reader --role read --expect-every 1d").exits(1);
    grid.token("db1", "--role append --prefix db1/ --domain acme --expect-every 26h");
    grid.token("db2", "--role append --prefix db2/ --domain acme --expect-every 26h");
    let put = |line: &str| grid.run_as("db1", &format!("put db1/{line}"));
    for line in ["ransomed -- seq 400000", "shrunk -- seq 400000"].repeat(2) {
        put(line).succeeds();
    }
    assert!(grid.run("overdue --problems").succeeds().stdout.is_empty());

    grid.kill(&grid.peers(0)[..1]);
    put("ransomed -- head -c 3M /dev/urandom").succeeds();
    put("shrunk -- seq 9").succeeds();
    put("dump -- false").exits(1);
    assert_eq!([&job(&grid, "db1/ransomed")["flag"], &job(&grid, "db1/shrunk")["flag"]], ["all_new", "far_smaller"]);
    assert!(job(&grid, "db1/dump")["failure"].as_str().unwrap().contains("false failed"));
    grid.run("overdue").succeeds();
    grid.run("overdue --problems").exits(1);
    grid.run_as("db2", "overdue --problems").succeeds();
    put("dump -- seq 9").succeeds();
    assert_eq!(job(&grid, "db1/dump")["state"], "done");

    grid.shell("mkfifo slow").succeeds();
    let mut slow = grid.command("put slow -- cat slow").spawn();
    wait_until("it is running", || job(&grid, "slow")["state"] == "running");
    std::fs::write(grid.path("slow"), "at last").unwrap();
    assert!(slow.wait().unwrap().success());
    assert_eq!(job(&grid, "slow")["state"], "done");

    grid.run("token set db2 --expect-every 1s").succeeds();
    grid.kill(&grid.names("coordinator"));
    wait_until("db2 is overdue", || !grid.run("overdue").stdout.is_empty());
    let missed: Value = serde_json::from_slice(&grid.run("overdue --json").exits(1).stdout).unwrap();
    assert!(missed["token"] == "db2" && missed["key"].is_null() && missed["last"].is_null());
    grid.run("token set db2 --expect-every never").succeeds();
    grid.run("overdue --dismiss db1 db1/typo").exits(3);
    grid.run("overdue --dismiss db1 db1/shrunk").succeeds();
    assert_eq!(job(&grid, "db1/shrunk"), Value::Null);

    for attempt in ["rm db1/dump", "put db1/shrunk --replace -- seq 9", "expire db1/ --keep-last 1"] {
        grid.run_as("db1", attempt).exits(77);
    }
    grid.run_as("db1", "get db1/shrunk").succeeds();
    grid.run("get db1/dump").succeeds();
    let log = String::from_utf8(grid.run("log --domain acme").succeeds().stdout).unwrap();
    let expected = ["delete db1/dump", "delete db1/shrunk", "delete db1/*", "read db1/dump version 1", "dismissed"];
    assert!(expected.iter().all(|entry| log.contains(entry)) && log.lines().count() == expected.len(), "{log}");
}

#[test]
fn the_morning_check_fails_while_backups_that_are_done_cannot_be_read() {
    let grid = Grid::up("");
    grid.token("db1", "--role append --domain acme --expect-every 26h");
    grid.run_as("db1", "put db --lock-for 1d -- head -c 16M /dev/urandom").succeeds();
    assert!(grid.run("domain rm acme --dry-run").succeeds().stderr.contains("delete 0 versions and leave 1 locked"));
    let victims = &grid.peers_of_the_fullest_supernode()[..4];
    grid.kill(victims);
    victims.iter().for_each(|node| drop(grid.run(&format!("node forget {node} --accept-data-loss")).succeeds()));
    wait_until("the check fails", || {
        let outcome = grid.run("overdue --problems");
        outcome.code == Some(1) && outcome.stderr.contains("1 done") && outcome.stderr.contains("gridvault verify")
    });
}

#[test]
fn a_job_keeps_its_flag_when_last_nights_key_expires_and_ends_with_its_last_key() {
    let grid = Grid::up("--nodes 12");
    grid.token("db", "--role write --domain acme --expect-every 26h");
    for (day, lines) in [(1, 90_000), (2, 90_000), (3, 90_000), (4, 9)] {
        grid.run_as("db", &format!("put db/2027-01-0{day} -- seq {lines}")).succeeds();
    }
    grid.run("expire db/ --domain acme --together --keep-last 1").succeeds();
    assert_eq!(grid.run("ls --json").json()["key"], "db/2027-01-04");
    assert_eq!(job(&grid, "db/*")["flag"], "far_smaller");
    grid.run("rm db/2027-01-04 --domain acme").succeeds();
    assert_eq!(job(&grid, "db/*"), Value::Null);
}

#[test]
fn what_a_short_run_has_sent_before_it_failed_is_new_once() {
    let grid = Grid::up("--nodes 12");
    grid.shell("head -c 40M /dev/urandom >data; gridvault put db -- cat data; gridvault put db -- cat data").succeeds();
    let new_after_failures = |overwritten_mib: u32| {
        grid.shell(&format!("dd if=/dev/urandom of=data bs=1M count={overwritten_mib} conv=notrunc iflag=fullblock"))
            .succeeds();
        for _ in 0..3 {
            // The pause only lets the grid get the data, without which the last run would send it anyway.
            grid.shell("gridvault put db -- sh -c 'cat data; sleep 1; false'").exits(1);
        }
        grid.run("put db -- cat data").succeeds();
        grid.run("ls db --json").json()["new_percent"].as_u64().unwrap()
    };
    assert!((25..35).contains(&new_after_failures(12)));
    assert!(job(&grid, "db")["flag"].is_null());
    assert!(new_after_failures(40) >= 99);
    assert_eq!(job(&grid, "db")["flag"], "all_new");
    assert_eq!(new_after_failures(0), 0);
}
