//! Nodes come and go, and supernodes split, while backups run.

use crate::harness::{Grid, MIB, recipe, wait_until};

#[test]
fn added_nodes_take_their_share() {
    let grid = Grid::up("");
    let mut backups = vec![grid.back_up("large", recipe(0, 128 * MIB))];
    backups.extend(grid.under_load(|_| {
        grid.local("add 8").succeeds();
        wait_until("they have slots", || grid.status().nodes.iter().filter(|node| node.slots > 0).count() == 24);
    }));
    grid.settle();
    let nodes = grid.status().nodes;
    let mean = nodes.iter().map(|node| node.used_bytes).sum::<u64>() / 24;
    assert!(nodes.iter().all(|node| (mean / 2..mean * 3 / 2).contains(&node.used_bytes)), "{nodes:?}");
    grid.kill(&grid.peers(0)[..3]);
    grid.assert_restores(&backups[..4]);
}

#[test]
fn nothing_depends_on_a_drained_node() {
    let grid = Grid::up("");
    let backups = grid.back_up_several("night", 0);
    let peers = grid.peers(0);
    grid.under_load(|_| drop(grid.run(&format!("node drain {}", peers[0])).succeeds()));
    grid.settle();
    assert!(grid.status().supernodes.iter().all(|supernode| !supernode.peers.contains(&peers[0])));
    grid.kill(&peers[..4]);
    grid.assert_restores(&backups);
}

#[test]
fn supernodes_split_as_they_grow_even_while_nodes_die() {
    let grid = Grid::up("--split-at 2MiB --rebuild-after 1s");
    let supernodes = grid.status().supernodes.len();
    let mut large = None;
    grid.under_load(|_| {
        large = Some(grid.back_up("large", recipe(0, 128 * MIB)));
        wait_until("some have split", || grid.status().supernodes.len() > supernodes);
        grid.kill(&grid.peers(0)[..3]);
    });
    grid.settle();
    let large = large.unwrap();
    assert_eq!(grid.back_up("again", large.recipe).summary["new_bytes"], 0);
    grid.run("gc --audit").succeeds();
    grid.assert_restores(&[large]);
}

#[test]
fn a_rolling_restart_fails_no_backup_and_ends_with_the_grid_whole() {
    let grid = Grid::up("");
    let (backups, names) = (grid.back_up_several("night", 0), grid.peers(0)[..5].join(" "));
    let (program, dir) = (env!("CARGO_BIN_EXE_gridvault"), grid.path("grid"));
    let before: Vec<_> = grid.processes().into_iter().map(|process| process.pid).collect();
    grid.under_load(|_| {
        let roll = format!("node roll {names} -- {program} local restart {{}} --dir {}", dir.display());
        grid.run(&roll).succeeds();
    });
    let after = grid.processes().into_iter().map(|process| process.pid);
    assert_eq!(after.zip(before).filter(|(after, before)| after != before).count(), 5);
    grid.kill(&grid.peers(0)[..3]);
    grid.assert_restores(&backups);
}

#[test]
fn after_growth_the_disks_hold_twelve_fragments_of_every_block_and_nothing_else() {
    let grid = Grid::up("--split-at 2MiB --rebuild-after 1s");
    grid.back_up("large", recipe(0, 64 * MIB));
    let dead = grid.peers(0)[..2].to_vec();
    grid.under_load(|_| {
        grid.local("add 6").succeeds();
        grid.kill(&dead);
    });
    grid.settle();
    grid.local("down").succeeds();
    let live = grid.names("node").into_iter().filter(|name| !dead.contains(name));
    let disks: Vec<_> = live.map(|name| grid.folder_of(&name).join("disk-1").display().to_string()).collect();
    let fragment_count = grid.run(&format!("inspect {}", disks.join(" "))).succeeds().json();
    assert!(
        fragment_count["blocks"].as_u64() > Some(1000) && fragment_count["supernodes"].as_u64() > Some(16),
        "{fragment_count}"
    );
    grid.run(&format!("inspect {}", disks[1..].join(" "))).exits(1);
}
