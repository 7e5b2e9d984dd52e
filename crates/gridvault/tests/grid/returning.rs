//! A node that returns with less than it had catches up before it counts (R8).

use crate::harness::{Backup, Grid, copy_folder, rot};

/// With three other peers dead, every read of their supernode needs the first three.
fn assert_caught_up(grid: &Grid, peers: &[String], backups: &[Backup]) {
    grid.settle();
    grid.kill(&peers[3..6]);
    grid.assert_restores(backups);
}

#[test]
fn nodes_that_missed_a_night_catch_up() {
    let grid = Grid::up("");
    let peers = grid.peers(0);
    let mut backups = grid.back_up_several("monday", 0);
    grid.kill(&peers[..3]);
    backups.extend(grid.back_up_several("tuesday", 10));
    grid.start(&peers[..3]);
    assert_caught_up(&grid, &peers, &backups);
}

#[test]
fn nodes_with_empty_disks_catch_up() {
    let grid = Grid::up("");
    let peers = grid.peers(0);
    let backups = grid.back_up_several("monday", 0);
    grid.kill(&peers[..3]);
    peers[..3].iter().for_each(|node| grid.replace_disk(node));
    grid.start(&peers[..3]);
    grid.assert_restores(&backups);
    assert_caught_up(&grid, &peers, &backups);
}

#[test]
fn disks_that_have_changed_nodes_are_used_where_they_are() {
    let grid = Grid::up("--nodes 12");
    let backups = grid.back_up_several("monday", 0);
    grid.settle();
    // So many disks move that nothing can be read or rebuilt without them.
    let nodes = grid.names("node");
    grid.kill(&nodes[..6]);
    for pair in nodes[..6].chunks(2) {
        let (one, other, aside) = (grid.folder_of(&pair[0]), grid.folder_of(&pair[1]), grid.path("aside"));
        for (from, to) in [(&one, &aside), (&other, &one), (&aside, &other)] {
            std::fs::rename(from, to).unwrap();
        }
    }
    grid.start(&nodes[..6]);
    let backups = [backups, grid.back_up_several("tuesday", 10)].concat();
    grid.settle();
    grid.kill(&nodes[9..]);
    grid.assert_restores(&backups);
}

#[test]
fn nodes_with_rolled_back_disks_catch_up_and_bring_back_no_old_root() {
    let grid = Grid::up("");
    let peers = grid.peers(0);
    let old = &peers[..3];
    let monday = grid.back_up_several("db", 0);
    grid.kill(old);
    old.iter().for_each(|node| copy_folder(&grid.folder_of(node), &grid.path(node)));
    grid.start(old);
    grid.settle();

    let tuesday = grid.back_up_several("db", 10);
    for backup in &monday {
        grid.run(&format!("rm {} --version {}", backup.key, backup.version)).succeeds();
    }
    let roots = grid.run("ls --versions --json").json_lines();
    grid.kill_all();
    old.iter().for_each(|node| copy_folder(&grid.path(node), &grid.folder_of(node)));
    grid.up_again();
    assert_eq!(grid.run("ls --versions --json").json_lines(), roots);
    assert_caught_up(&grid, &peers, &tuesday);
}

#[test]
fn nodes_with_rotten_disks_are_mended_by_a_scrub() {
    let grid = Grid::up("");
    let peers = grid.peers(0);
    let backups = grid.back_up_several("monday", 0);
    grid.kill(&peers[..3]);
    // From a few bits deep in the larger files, to bits all over every file.
    for (node, first, every) in [(&peers[0], 50_000, 50_000), (&peers[1], 3000, 3001), (&peers[2], 10, 503)] {
        rot(&grid.folder_of(node), first, every);
    }
    grid.start(&peers[..3]);
    grid.run("verify").succeeds();
    assert_caught_up(&grid, &peers, &backups);
}
