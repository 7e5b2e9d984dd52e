//! Backups that are killed go on from what they had sent.

use std::fs;

use crate::harness::{Grid, MIB, data, recipe, wait_until};

/// Kills the command once its unfinished root has `bytes`, and collects garbage.
fn kill_at(grid: &Grid, line: &str, bytes: u64) {
    let mut backup = grid.command(line).spawn();
    wait_until("enough is kept", || {
        assert_eq!(backup.try_wait().unwrap(), None, "it has ended too soon");
        grid.run("ls --unfinished --json").json_lines().iter().any(|root| root["bytes"].as_u64() >= Some(bytes))
    });
    backup.kill().unwrap();
    backup.wait().unwrap();
    grid.run("gc").succeeds();
}

#[test]
fn a_sealed_backup_that_is_killed_goes_on_the_next_night_without_reading_its_finished_files() {
    let grid = Grid::up("--nodes 12");
    grid.run("secret create secret").succeeds();
    grid.run("token create web --role append --prefix web/ --domain default --out web.toml").succeeds();
    for (number, part) in data(recipe(1, 100 * MIB)).chunks(4 * MIB as usize).enumerate() {
        let folder = grid.path(&format!("tree/{number:02}"));
        fs::create_dir_all(&folder).unwrap();
        let (small, large) = part.split_at(300_000);
        small
            .chunks(10_000)
            .zip(0u8..)
            .for_each(|(file, name)| fs::write(folder.join(name.to_string()), file).unwrap());
        fs::write(folder.join("large"), large).unwrap();
    }
    grid.shell("ln tree/00/large tree/24/link").succeeds();
    // The first night cannot get through this.
    grid.shell("mkdir tree/rest; head -c 200M /dev/urandom >tree/rest/huge").succeeds();
    let backup = |day| format!("--config web.toml --secret secret --threads 2 backup web/2027-01-0{day} tree --json");

    kill_at(&grid, &(backup(1) + " --limit 25MiB"), 80 * MIB);
    grid.run("--secret secret files web/2027-01-01").exits(3);
    grid.shell("rm -r tree/rest tree/01/3; echo changed | tee tree/02/5 >>tree/03/large").succeeds();
    let summary = grid.run(&backup(2)).json();
    let [read_bytes, sent_bytes] = ["read_bytes", "sent_bytes"].map(|field| summary[field].as_u64().unwrap());
    assert!(read_bytes < 50 * MIB && sent_bytes < 30 * MIB, "{summary}");
    assert!(grid.run("ls --unfinished --json").json_lines().is_empty());
    grid.run("gc").succeeds();
    grid.shell(
        "gridvault --secret secret restore web/2027-01-02 out && diff -r tree out && test out/00/large -ef out/24/link",
    )
    .succeeds();
}

#[test]
fn what_a_failed_command_has_written_is_kept_until_its_token_frees_it_and_is_named_if_it_is_lost() {
    let grid = Grid::up("--nodes 16 --slots-per-node 2");
    grid.run("token create db --role append --prefix db/ --domain default --out db.toml").succeeds();
    grid.shell("head -c 130M /dev/urandom >dump").succeeds();
    grid.shell("gridvault --config db.toml put db/shop -- sh -c 'cat dump; exit 1'").exits(1);
    grid.run("gc").succeeds();
    assert!(grid.run("ls --unfinished --json").json()["bytes"].as_u64() >= Some(64 * MIB));
    grid.run("get db/shop").exits(3);
    assert!(grid.status().blocks > 1000);

    let four = &grid.peers_of_the_fullest_supernode()[..4];
    grid.kill(four);
    wait_until("they are missed", || grid.status().nodes.iter().filter(|node| !node.up).count() == 4);
    four.iter().for_each(|node| _ = grid.run(&format!("node forget {node} --accept-data-loss")).succeeds());
    wait_until("the loss is known", || grid.status().lost_blocks > 0);
    let said = grid.run("verify").succeeds().text();
    assert!(said.contains("db/shop") && said.contains("unfinished backup has lost blocks"), "{said}");
    grid.run("--config db.toml rm db/shop --unfinished").succeeds();
    grid.run("gc").succeeds();
    assert_eq!(grid.status().blocks, 0);
}

#[test]
fn an_unfinished_backup_does_not_keep_a_deleted_version_from_being_erased() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1");
    grid.token("acme", "--role write --domain acme");
    let neighbour = [grid.back_up("cards", recipe(1, MIB))];
    grid.shell("for _ in $(seq 20); do head -c 100k /dev/urandom; echo CARD-4111; done >cards").succeeds();
    grid.run_as("acme", "put cards cards").succeeds();
    grid.run_as("acme", "put cards -- head -qc 100M cards /dev/urandom missing").exits(1);
    grid.run_as("acme", "rm cards").succeeds();
    let holders = || grid.shell("grep -rl CARD-4111 grid/data").text();
    assert!(!holders().is_empty() && grid.run("ls --unfinished --json").json_lines().len() == 1);

    let erased = grid.run("gc --erase").succeeds();
    assert_eq!(holders(), "");
    assert!(erased.stderr.contains("Freed 1 unfinished backup"), "{}", erased.stderr);
    grid.assert_restores(&neighbour);
}

#[test]
fn an_unfinished_backup_that_fills_the_quota_is_given_up_without_an_administrator() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1 --epoch-every 3s");
    grid.run("domain set default --quota 130MiB").succeeds();
    let kept = grid.back_up("kept", recipe(1, MIB));
    let dump = "head -c 110M /dev/urandom; until gridvault ls --unfinished | grep -q huge; do sleep 0.2; done; \
                head -c 100M /dev/urandom";
    let said = grid.shell(&format!("timeout 300 gridvault put huge -- sh -c '{dump}'")).exits(77).stderr;
    assert!(said.contains("unfinished") && said.contains("gridvault gc"), "{said}");
    wait_until("it is given up", || grid.run("ls --unfinished --json").json_lines().is_empty());
    wait_until("its space is free", || grid.run("put small -- head -c 5M /dev/urandom").code == Some(0));
    grid.assert_restores(&[kept]);
}

#[test]
fn what_an_interrupted_run_has_sent_counts_as_new() {
    let grid = Grid::up("--nodes 12");
    grid.shell("head -c 130M /dev/urandom >dump; gridvault put db -- sh -c 'cat dump; exit 1'").exits(1);
    assert!(grid.run("put db dump --json").json()["new_bytes"].as_u64() < Some(70 * MIB));
    assert!(grid.run("ls --json").json()["new_percent"].as_u64() >= Some(80), "enough for the flag");
}

#[test]
fn a_neighbour_whose_number_looks_like_a_time_frees_no_unfinished_backup() {
    let grid = Grid::up("");
    grid.shell("gridvault put vm/2027-01-03/1001 -- sh -c 'head -c 130M /dev/urandom; exit 1'").exits(1);
    for day in [3, 4] {
        grid.shell(&format!("gridvault put vm/2027-01-0{day}/1002 -- head -c 30M /dev/urandom")).succeeds();
        assert_eq!(grid.run("ls --unfinished --json").json()["key"], "vm/2027-01-03/1001");
    }
}
