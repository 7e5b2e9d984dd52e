//! What a provider needs of domains: their usage, quotas, retention, and a way to remove one.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::harness::{Grid, MIB, Outcome, recipe, wait_until};

fn listed(grid: &Grid, domain: &str) -> Value {
    let mut found = None;
    wait_until("the usage is known", || {
        found = grid.run("domain list --json").json_lines().into_iter().find(|line| line["domain"] == domain);
        found.as_ref().is_none_or(|line| line["keys"].is_u64())
    });
    found.unwrap_or_default()
}

fn put_noise(grid: &Grid, token: &str, key_and_flags: &str, size: &str) -> Outcome {
    grid.run_as(token, &format!("put {key_and_flags} -- head -c {size} /dev/urandom"))
}

#[test]
fn a_secret_is_not_said_to_be_required_while_a_node_is_down() {
    let grid = Grid::up("--nodes 13");
    grid.token("acme", "--role write --domain acme");
    let victim = grid.peers(0).remove(0);
    grid.kill(std::slice::from_ref(&victim));
    grid.run("domain set acme --lock-for 1s --quota 1GiB").succeeds();
    let said = grid.run("domain set acme --require-secret --timeout 10s").exits(75).stderr;
    assert!(said.contains(&victim) && said.contains("node forget"), "{said}");
    put_noise(&grid, "acme", "db", "1M").exits(77);
    grid.run(&format!("node forget {victim}")).succeeds();
    grid.run("domain set acme --require-secret").succeeds();
}

#[test]
fn a_quota_stops_one_tenant_while_others_go_on_and_a_node_dies() {
    let grid = Grid::up("");
    grid.token("acme", "--role write --domain acme");
    let announces = |flags| grid.run(&format!("token create {flags}")).succeeds().stderr.contains("new domain");
    assert!(!announces("second --role read --domain acme") && announces("typo --role read --domain acne"));
    grid.run_as("acme", "domain set acme --quota 1TiB").exits(77);
    grid.run("domain set acme --quota 20MiB").succeeds();
    let victim = &grid.peers(0)[..1];
    grid.under_load(|load| {
        put_noise(&grid, "acme", "db", "16M").succeeds();
        grid.kill(victim);
        load.goes_on();
        assert_eq!(listed(&grid, "acme")["logical_bytes"], 16 * MIB);
        assert!(put_noise(&grid, "acme", "junk", "200M").exits(77).stderr.contains("--quota"));
    });
    assert!((19 * MIB..30 * MIB).contains(&listed(&grid, "acme")["stored_bytes"].as_u64().unwrap()));
    assert_eq!(grid.run_as("acme", "get db").succeeds().stdout.len() as u64, 16 * MIB);
    grid.run_as("acme", "rm db").succeeds();
    grid.run_as("acme", "rm junk --unfinished");
    grid.start(victim);
    grid.run("gc").succeeds();
    put_noise(&grid, "acme", "db", "19M").succeeds();

    grid.settle();
    let lines = ["default", "acme"].map(|domain| listed(&grid, domain));
    assert_eq!(grid.run_as("acme", "domain list --json").json_lines(), lines[1..]);
    grid.local("down").succeeds();
    let counted: Value =
        serde_json::from_slice(&grid.shell("gridvault inspect grid/data/node-*/disk-1").stdout).unwrap();
    for (line, field) in
        lines.iter().flat_map(|it| ["keys", "versions", "logical_bytes", "stored_bytes"].map(|field| (it, field)))
    {
        assert_eq!(line[field], counted["domains"][line["number"].to_string()][field], "{line}");
    }
}

#[test]
fn a_domain_without_a_quota_cannot_lock_more_than_half_of_a_shared_grid_for_long() {
    let grid = Grid::up("--nodes 12 --node-capacity 24MiB");
    grid.token("a", "--role append --domain a");
    grid.token("b", "--role append --domain b");
    let lock = |length: &str| put_noise(&grid, "a", &format!("junk --lock-for {length}"), "16M");
    let refusal = (0..20).map(|_| lock("400d")).find(|outcome| outcome.stderr.contains("--quota")).unwrap();
    refusal.exits(77);
    wait_until("the status warns", || grid.run("status").text().contains("domain set a --quota"));
    let version = grid.run_as("a", "put small --allow-empty --lock-for 30d --json").json()["version"].clone();
    grid.run_as("a", &format!("lock small --version {version} --for 31d")).exits(77);
    put_noise(&grid, "b", "night --lock-for 400d", "8M").succeeds();
    grid.run("domain set a --quota 1GiB").succeeds();
    grid.run_as("a", "lock small --for 400d").succeeds();
}

#[test]
fn a_domain_can_demand_a_lock_on_every_new_version() {
    let grid = Grid::up("--nodes 13");
    grid.token("acme", "--role write --domain acme --longest-lock 3d");
    grid.run_as("acme", "put before --allow-empty").succeeds();
    grid.run("domain set acme --lock-for 14d").succeeds();
    grid.kill(&grid.peers(0)[..1]);
    for (key, flags) in [("plain", ""), ("short", " --lock-for 1ms")] {
        grid.run_as("acme", &format!("put {key}{flags} --allow-empty")).succeeds();
        assert!(grid.run(&format!("rm {key}")).exits(77).stderr.contains("locked"));
    }
    grid.run_as("acme", "put long --allow-empty --lock-for 15d").exits(77);
    grid.run("domain set acme --lock-for none").succeeds();
    grid.run_as("acme", "put after --allow-empty").succeeds();
    ["before", "after"].into_iter().for_each(|key| drop(grid.run_as("acme", &format!("rm {key}")).succeeds()));
}

#[test]
fn the_grid_deletes_what_its_preview_said_while_a_node_dies() {
    let grid = Grid::up("");
    grid.token("acme", "--role write --domain acme");
    for key in ["etc", "db/mon", "etc", "db/tue", "etc", "db/wed", "law", "law"] {
        grid.run_as("acme", &format!("put {key} --allow-empty")).succeeds();
    }
    for (flags, code) in
        [("", 1), (" --keep-last 0", 1), (" --keep-last 1 --together", 2), (" --keep-daily 1 --timezone Mars", 2)]
    {
        grid.run(&format!("domain set acme{flags}")).exits(code);
    }
    assert_eq!(grid.run("domain set acme --keep-last 1 --dry-run").succeeds().text().matches("delete  ").count(), 3);
    grid.run("gc").succeeds();
    for mistyped in ["law/*", "/law", "law "] {
        let refusal = grid.command("domain set acme --keep-all --prefix").argument(mistyped).run().exits(1);
        assert!(refusal.stderr.contains("no key begins with"), "{}", refusal.stderr);
    }
    grid.run("domain set acme --prefix law --keep-all").succeeds();
    grid.run("domain set acme --keep-last 2 --timezone europe/berlin").succeeds();
    let said = grid.run("domain set acme --keep-yearly 1").succeeds().stderr;
    assert!(said.contains("--keep-last 2 --keep-yearly 1 --timezone Europe/Berlin"), "{said}");
    grid.run("domain set acme --prefix db --together --keep-last 1").succeeds();

    let names = |lines: Vec<Value>| {
        let kept = lines.iter().filter(|line| line["keep"] != false && line["key"] != "law");
        BTreeSet::from_iter(kept.map(|line| format!("{}:{}", line["key"].as_str().unwrap(), line["version"])))
    };
    let foreseen = names(grid.run("domain preview acme --json").json_lines());
    assert_eq!(Vec::from_iter(&foreseen), ["db/wed:1", "etc:2", "etc:3"]);
    grid.under_load(|_| {
        let collection = grid.command("gc").spawn();
        grid.kill(&grid.peers(0)[..1]);
        assert!(collection.wait_with_output().unwrap().status.success());
    });
    assert_eq!(names(grid.run_as("acme", "ls --versions --json").json_lines()), foreseen);
    assert_eq!(grid.versions("law"), [1, 2]);
    assert_eq!(grid.run("log --by (retention)").succeeds().text().lines().count(), 3);
}

#[test]
fn a_tenant_leaves_as_far_as_locks_allow_and_no_byte_of_it_stays() {
    let grid = Grid::up("--nodes 13 --slots-per-node 1");
    grid.token("leaver", "--role append --domain leaver");
    // Its few bundles could all miss the supernode that gets the garbage.
    grid.run("domain set default --placement exact").succeeds();
    let neighbour = [grid.back_up("cards", recipe(1, 32 * MIB))];
    grid.run("domain set default --placement grouped").succeeds();
    let noise = "head -c 4k /dev/urandom";
    grid.shell(&format!("for _ in 1 2 3 4 5; do {noise}; echo CARD-4111; done >cards")).succeeds();
    grid.run_as("leaver", "put cards cards").succeeds();
    grid.run("domain rm leaver --dry-run").succeeds();
    grid.run("domain rm default").exits(1);
    grid.run_as("leaver", "domain rm leaver").exits(77);
    grid.run_as("leaver", "put audit --allow-empty --lock-for 8s").succeeds();
    assert!(grid.run("domain rm leaver").exits(77).stderr.contains("the last lock ends at"));
    grid.run_as("leaver", "ls").exits(77);
    grid.run("gc").succeeds();
    let holders = || grid.shell("grep -rl CARD-4111 grid/data").text();
    assert!(!holders().is_empty(), "so little garbage is not worth compacting");

    let victim = &grid.peers(0)[..1];
    grid.under_load(|_| {
        grid.kill(victim);
        wait_until("the lock has ended", || grid.run("domain rm leaver").stderr.contains("Removed"));
        assert!(grid.run("gc --erase --timeout 1m").exits(1).stderr.contains(&victim[0]));
        assert!(holders().lines().all(|file| file.contains(&victim[0])), "{}", holders());
    });
    grid.start(victim);
    grid.settle();
    grid.run("gc --erase").succeeds();
    assert_eq!((holders(), listed(&grid, "leaver")), (String::new(), Value::Null));
    grid.assert_restores(&neighbour);
}

#[test]
fn a_domain_that_is_converted_to_eight_and_four_under_load_outlasts_four_nodes() {
    let grid = Grid::up("--nodes 16");
    let script = "mkdir in; seq 300000 >in/file; gridvault backup home in; seq 900000 | gridvault put ledger";
    grid.shell(&format!("set -e; {script}")).succeeds();
    assert!(grid.run("domain set default --parity 5").exits(2).stderr.contains("3 (9+3) or 4 (8+4)"));
    let backups = grid.under_load(|load| {
        load.goes_on();
        grid.run("domain set default --parity 8+4").succeeds();
        load.goes_on();
    });
    grid.settle();
    let domain = listed(&grid, "default");
    assert_eq!((&domain["parity"], &domain["unconverted_bytes"]), (&4.into(), &0.into()));
    assert_eq!(grid.status().margin.nodes, 4);

    let lost = &grid.peers_of_the_fullest_supernode()[..4];
    grid.kill(lost);
    let script = "gridvault restore home out --last-known; diff -r in out
        gridvault get ledger --last-known >got; seq 900000 | cmp - got";
    grid.shell(&format!("set -e; {script}")).succeeds();
    assert_eq!(grid.status().lost_blocks, 0);
    lost.iter().for_each(|node| drop(grid.run(&format!("node forget {node}")).succeeds()));
    grid.settle();
    assert_eq!(grid.status().margin.nodes, 4);
    grid.run("verify").succeeds();
    grid.assert_restores(&backups);
}
