//! Collection frees all that no root reaches, and nothing else (P3, P4).

use std::{collections::BTreeSet, io::Write, process::Output};

use gridvault_api::{BlockApi, ListRequest};
use gridvault_bench::Recipe;

use crate::harness::{Grid, MIB, Signal, data, recipe, send, wait_until};

/// Counted by reading every tree, so it trusts none of the grid's own counts.
async fn reachable_blocks(grid: &Grid) -> u64 {
    let gateway = grid.gateway();
    let roots = gateway.list(ListRequest { all_versions: true, ..ListRequest::default() }).await.unwrap().roots;
    let mut reached: BTreeSet<_> = roots.iter().map(|root| root.address).collect();
    let mut unread = Vec::from_iter(reached.clone());
    while !unread.is_empty() {
        let blocks = gateway.read(unread.iter().take(64).copied().collect(), &|_| Ok(())).await.unwrap();
        unread.drain(..blocks.len());
        let children = blocks.into_iter().flat_map(|block| block.children).map(|child| child.address);
        unread.extend(children.filter(|child| reached.insert(*child)));
    }
    reached.len() as u64
}

#[tokio::test]
async fn gc_leaves_exactly_the_reachable_blocks_and_at_last_none() {
    let grid = Grid::up("");
    grid.run("bench night --seed 1 --clients 4 --size 128MiB --nights 60 --keep 3").succeeds();
    let before = grid.status();
    grid.run("gc --audit").succeeds();
    let after = grid.status();
    assert_eq!(after.blocks, reachable_blocks(&grid).await);
    assert!(after.blocks < before.blocks / 2 && after.stored_bytes < before.stored_bytes / 2);
    grid.run("bench check --seed 1 --expect 12").succeeds();

    for root in grid.run("ls --json").json_lines() {
        grid.run(&format!("rm {}", root["key"].as_str().unwrap())).succeeds();
    }
    grid.run("gc --audit").succeeds();
    let end = grid.status();
    assert_eq!((end.blocks, end.compressed_bytes, end.logical_bytes), (0, 0, 0));
    assert!(end.stored_bytes < after.stored_bytes / 10, "{} bytes are left", end.stored_bytes);
}

#[test]
fn after_gc_the_disks_hold_at_most_1_42_times_the_live_compressed_bytes() {
    let grid = Grid::up("");
    grid.run("bench night --seed 1 --clients 4 --size 512MiB --nights 12 --keep 2").succeeds();
    grid.run("gc").succeeds();
    let status = grid.status();
    let ratio = status.stored_bytes as f64 / status.compressed_bytes as f64;
    assert!((1.33..=1.42).contains(&ratio), "{ratio}");
}

#[test]
fn blocks_that_are_reused_while_they_are_collected_survive() {
    let grid = Grid::up("--epoch-every 1s");
    grid.under_load(|_| {
        // The same data is deleted and backed up again, each time at a later stage of its collection.
        for epochs_dead in 0..5 {
            grid.assert_restores(&[grid.back_up("again", Recipe { night: epochs_dead, ..recipe(0, 16 * MIB) })]);
            grid.run("rm again").succeeds();
            let epoch = grid.status().epoch.0 + u64::from(epochs_dead);
            wait_until("epochs have passed", || grid.status().epoch.0 >= epoch);
        }
    });
    grid.run("gc --audit").succeeds();
    grid.run("verify").succeeds();
}

#[test]
fn a_backup_whose_input_is_idle_for_many_epochs_succeeds() {
    let grid = Grid::up("");
    let bytes = data(recipe(0, 96 * MIB));
    let mut client = grid.command("put slow").spawn();
    client.stdin.as_mut().unwrap().write_all(&bytes[..80 << 20]).unwrap();
    wait_until("some blocks are stored", || grid.status().blocks > 0);
    grid.run("gc").succeeds();
    grid.run("gc").succeeds();
    client.stdin.take().unwrap().write_all(&bytes[80 << 20..]).unwrap();
    assert!(client.wait().unwrap().success());
    assert!(grid.run("get slow").succeeds().stdout == bytes);
}

/// Stops a `put` that has been given all of `content`, for as long as `gc` takes.
fn put_frozen(grid: &Grid, content: &[u8]) -> Output {
    let mut client = grid.command("put frozen").spawn();
    client.stdin.as_mut().unwrap().write_all(content).unwrap();
    send(client.id(), Signal::SIGSTOP);
    let gc = grid.run("gc");
    send(client.id(), Signal::SIGCONT);
    let output = client.wait_with_output().unwrap();
    gc.succeeds();
    output
}

fn assert_has_expired(grid: &Grid, output: &Output) {
    assert_eq!(output.status.code(), Some(75));
    assert!(String::from_utf8_lossy(&output.stderr).contains("expired"));
    grid.run("get frozen").exits(3);
}

#[test]
fn a_backup_that_is_frozen_past_its_receipts_gets_an_error_and_no_root() {
    let grid = Grid::up("");
    // It sends too little for an unfinished root.
    assert_has_expired(&grid, &put_frozen(&grid, &data(recipe(0, 120 * MIB))));
}

#[test]
fn a_frozen_backup_succeeds_only_if_its_unfinished_root_has_kept_it_whole() {
    let (grid, content) = (Grid::up(""), data(recipe(0, 200 * MIB)));
    let output = put_frozen(&grid, &content);
    if !output.status.success() {
        return assert_has_expired(&grid, &output);
    }
    grid.run("gc --audit").succeeds();
    assert!(grid.run("get frozen").succeeds().stdout == content);
}

#[test]
fn a_full_grid_loses_nothing_and_takes_writes_again_after_rm_and_gc() {
    let grid = Grid::up("--node-capacity 32MiB");
    let mut backups = grid.back_up_several("kept", 0);
    grid.back_up("old", recipe(10, 256 * MIB));
    let refused = grid.command("put too-much --timeout 10s").feed(recipe(11, 2048 * MIB).stream()).exits(75);
    assert!(refused.stderr.contains("full"), "{}", refused.stderr);
    grid.run("get too-much").exits(3);
    grid.assert_restores(&backups);

    grid.run("rm old").succeeds();
    grid.run("gc").succeeds();
    backups.push(grid.back_up("new", recipe(12, 256 * MIB)));
    grid.assert_restores(&backups);
    assert!(grid.status().nodes.iter().all(|node| node.used_bytes <= node.capacity_bytes));
}

/// A simulated link takes as much room as a copy, so only real disks can show this.
#[test]
fn r22_full_disks_set_the_files_of_an_abandoned_supernode_aside_and_do_not_fail() {
    let grid = Grid::up("--nodes 24 --slots-per-node 1 --node-capacity 32MiB");
    grid.run("domain set default --placement exact").succeeds();
    let refused = grid.command("put too-much --timeout 10s").feed(recipe(11, 2048 * MIB).stream()).exits(75);
    assert!(refused.stderr.contains("full"), "{}", refused.stderr);
    let peers = grid.peers(0);
    let (lost, left) = peers.split_at(6);
    grid.kill(lost);
    wait_until("it is abandoned", || {
        grid.run("supernode abandon 0 --accept-data-loss --timeout 5s");
        !grid.status().abandoned.is_empty()
    });
    let has_set_aside = |node: &String| {
        !grid
            .shell(&format!("find {} -path '*/set-aside/*/identity'", grid.folder_of(node).display()))
            .stdout
            .is_empty()
    };
    wait_until("the other six have set their files aside", || left.iter().all(has_set_aside));
    assert!(grid.status().nodes.iter().all(|node| node.failed_folders.is_empty()));
}
