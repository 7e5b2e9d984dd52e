//! `gridvault verify` has three answers for a backup: whole, broken, and "could not tell".

use std::{thread, time::Duration};

use gridvault_api::Health;

use crate::harness::{Backup, Grid, MIB, Signal, copy_folder, recipe, send, wait_until};

#[test]
fn a_backup_that_cannot_be_read_in_time_is_not_called_broken() {
    let grid = Grid::up("");
    grid.back_up("ledger", recipe(0, 8 * MIB));
    let nodes = grid.names("node");
    grid.kill(&nodes[..nodes.len() - 8]);
    wait_until("the loss is seen", || grid.status().health == Health::Unavailable);
    let outcome = grid.run("verify --timeout 5s").exits(75);
    assert!(outcome.stdout.is_empty() && outcome.stderr.contains("could not tell"), "{}", outcome.text());
}

/// Lets blocks rot on three nodes while a fourth is down. A scrub can neither mend them nor record their loss.
fn rot_out_of_reach(grid: &Grid) {
    // After a restart, no journal has anything left to write to the containers.
    grid.local("down").succeeds();
    grid.up_again();
    grid.run("verify").succeeds();
    let nodes = grid.names("node");
    grid.kill(&nodes[..1]);
    // The first of them could otherwise be mended before the others have rotted.
    grid.signal(&nodes[1..4], Signal::SIGSTOP);
    for node in &nodes[1..4] {
        let overwrite = "-exec dd if=/dev/urandom of={} bs=1k seek=8 count=8 conv=notrunc status=none ';'";
        let folder = grid.folder_of(node);
        grid.shell(&format!("find {} -name 'container-*' -size +16k {overwrite}", folder.display())).succeeds();
    }
    grid.signal(&nodes[1..4], Signal::SIGCONT);
}

#[test]
fn rot_that_only_a_node_that_is_down_could_mend_is_not_waited_for() {
    let grid = Grid::up("--nodes 12");
    grid.back_up("ledger", recipe(0, 8 * MIB));
    rot_out_of_reach(&grid);
    let outcome = grid.shell("timeout 600 gridvault verify --timeout 5s").exits(75);
    assert!(outcome.stdout.is_empty(), "{}", outcome.text());
    grid.start(&grid.names("node")[..1]);
    wait_until("the grid takes writes", || grid.status().writable);
    grid.run("verify").succeeds();
}

#[test]
fn such_rot_in_garbage_is_not_waited_for_either() {
    let grid = Grid::up("--nodes 12");
    grid.back_up("ledger", recipe(0, 8 * MIB));
    grid.run("rm ledger").succeeds();
    rot_out_of_reach(&grid);
    grid.shell("timeout 600 gridvault verify --timeout 5s").exits(75);
}

#[test]
fn such_rot_is_not_waited_for_once_that_node_is_given_up() {
    for is_garbage in [false, true] {
        let grid = Grid::up("--nodes 12");
        grid.back_up("ledger", recipe(0, 8 * MIB));
        if is_garbage {
            grid.run("rm ledger").succeeds();
        }
        rot_out_of_reach(&grid);
        let forget = format!("node forget {} --accept-data-loss", grid.names("node")[0]);
        wait_until("the node is given up", || grid.run(&forget).code == Some(0));
        let outcome = grid.shell("timeout 600 gridvault verify --timeout 10s").exits(if is_garbage { 75 } else { 1 });
        assert_eq!(String::from_utf8_lossy(&outcome.stdout).contains("ledger"), !is_garbage, "{}", outcome.text());
    }
}

/// A failed restore finds only the first of the lost blocks. The others would give hits to the backup that is to heal them.
#[test]
fn after_a_failed_restore_verify_finds_all_the_rot_and_one_backup_heals_it() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1");
    let backup = grid.back_up("ledger", recipe(0, 8 * MIB));
    grid.local("down").succeeds();
    grid.up_again();
    grid.run("verify").succeeds();
    for node in &grid.names("node")[..4] {
        let overwrite = "dd if=/dev/urandom of=$f bs=4k seek=1 count=$(($(stat -c %s $f) / 4096 - 2)) conv=notrunc";
        let containers = format!("find {} -name 'container-*' -size +16k", grid.folder_of(node).display());
        grid.shell(&format!("set -e; for f in $({containers}); do {overwrite}; done")).succeeds();
    }
    grid.run("get ledger restored").exits(1);
    wait_until("some of the loss is known", || grid.status().lost_blocks > 0);
    let scrubbed = grid.status().scrubbed;
    assert!(grid.run("verify").exits(1).stdout.starts_with(b"ledger"));
    wait_until("the status shows the scrub", || grid.status().scrubbed > scrubbed);
    grid.assert_restores(&[grid.back_up("ledger", recipe(0, 8 * MIB)), backup]);
}

/// The power fails right after an acknowledgement, and four disks lose their last writes. If the machine is so busy that
/// the cut comes late, the blocks count as lost rather than as unconfirmed, and the answer must be the same.
#[test]
fn a_backup_that_needs_an_unconfirmed_block_is_not_called_whole() {
    let grid = Grid::up("--nodes 12");
    let four = &grid.names("node")[..4];
    for key in ["monday", "tuesday", "wednesday"] {
        grid.settle();
        thread::sleep(Duration::from_secs(2));
        grid.signal(four, Signal::SIGSTOP);
        four.iter().for_each(|node| copy_folder(&grid.folder_of(node), &grid.path(node)));
        grid.signal(four, Signal::SIGCONT);
        grid.settle();
        let pids: Vec<_> = grid.processes().into_iter().filter_map(|process| process.pid).collect();
        grid.command(&format!("put {key}")).feed(key.as_bytes()).succeeds();
        pids.into_iter().for_each(|pid| send(pid, Signal::SIGKILL));
        wait_until("all are dead", || grid.processes().iter().all(|process| process.pid.is_none()));
        four.iter().for_each(|node| copy_folder(&grid.path(node), &grid.folder_of(node)));
        grid.start(&[grid.names("coordinator"), grid.names("node")].concat());
        wait_until("the grid takes writes", || grid.status().writable);

        // The root may be lost too, and then there is no backup to name.
        if grid.run(&format!("get {key} --timeout 1m")).code == Some(1) {
            assert!(String::from_utf8_lossy(&grid.run("verify").exits(1).stdout).contains(key));
        }
        grid.command(&format!("put {key}")).feed(key.as_bytes()).succeeds();
    }
}

#[test]
fn a_backup_whose_drives_have_come_back_is_not_called_broken() {
    let grid = Grid::up("--nodes 16 --slots-per-node 1");
    grid.back_up("ledger", recipe(0, 8 * MIB));
    let (four, coordinators) = (&grid.peers_of_the_fullest_supernode()[..4], grid.names("coordinator"));
    grid.kill(four);
    for node in four {
        let forget = format!("node forget {node} --accept-data-loss");
        wait_until("the node is given up", || grid.run(&forget).code == Some(0));
    }
    wait_until("the loss is known", || grid.status().lost_blocks > 0 && grid.status().writable);
    assert!(grid.run("verify").exits(1).stdout.starts_with(b"ledger"));

    grid.kill(&coordinators);
    grid.start(four);
    let cannot_tell = || {
        let outcome = grid.run("verify --timeout 20s").exits(75);
        assert!(outcome.stdout.is_empty(), "{}", outcome.text());
    };
    std::thread::scope(|scope| {
        // This one begins while a coordinator still seems to be at work.
        scope.spawn(cannot_tell);
        wait_until("the coordinators are missed", || grid.status().coordinator.is_none());
        cannot_tell();
    });
}

#[test]
fn verify_of_a_key_waits_for_drives_that_have_come_back() {
    let grid = Grid::up("--nodes 16 --slots-per-node 1");
    grid.back_up("ledger", recipe(0, 8 * MIB));
    let (four, coordinators) = (&grid.peers_of_the_fullest_supernode()[..4], grid.names("coordinator"));
    grid.kill(four);
    for node in four {
        let forget = format!("node forget {node} --accept-data-loss");
        wait_until("the node is given up", || grid.run(&forget).code == Some(0));
    }
    wait_until("the loss is known", || grid.status().lost_blocks > 0 && grid.status().writable);
    assert!(grid.run("verify ledger").exits(1).stdout.starts_with(b"ledger"));

    grid.signal(&coordinators, Signal::SIGSTOP);
    grid.start(four);
    assert!(grid.run("verify ledger --timeout 3s").exits(75).stdout.is_empty());
    thread::scope(|scope| {
        scope.spawn(|| grid.run("verify ledger").succeeds());
        grid.signal(&coordinators, Signal::SIGCONT);
    });
}

/// A grid that has lost four peers of a stripe of small backups. It rescues those within the `budget`, if one is given.
fn grid_with_a_lost_stripe(budget: Option<&str>) -> (Grid, Vec<Backup>) {
    let grid = Grid::up("--nodes 16 --slots-per-node 1");
    // Every supernode must get garbage, so that compaction makes a stripe of its small backups.
    grid.run("domain set default --placement exact").succeeds();
    grid.back_up("garbage", recipe(0, 2 * MIB));
    grid.run("domain set default --placement grouped").succeeds();
    let backups = Vec::from_iter((10..34).map(|n| grid.back_up(&format!("small/{n}"), recipe(n, 12_000))));
    grid.run("rm garbage").succeeds();
    grid.run("gc").succeeds();
    if let Some(budget) = budget {
        grid.run(&format!("budget {budget}")).succeeds();
    }
    let four = &grid.peers_of_the_fullest_supernode()[8..];
    grid.kill(four);
    for node in four {
        let forget = format!("node forget {node} --accept-data-loss");
        wait_until("the node is given up", || grid.run(&forget).code == Some(0));
    }
    wait_until("the loss is known", || grid.status().lost_blocks > 0 && grid.status().writable);

    (grid, backups)
}

#[test]
fn a_backup_that_can_still_be_read_from_a_lost_stripe_is_named_until_it_is_rescued() {
    let (grid, backups) = grid_with_a_lost_stripe(Some("1"));
    let verify = |backup: &Backup| grid.run(&format!("verify {}", backup.key));
    let readable = backups.iter().find(|it| verify(it).text().contains("can still be read")).expect("none is named");
    verify(readable).exits(1);
    grid.assert_restores(std::slice::from_ref(readable));
    grid.run("budget 100MiB").succeeds();
    wait_until("the rescue has made it whole", || verify(readable).code == Some(0));
}

#[test]
fn a_backup_that_can_still_be_read_from_a_lost_stripe_is_rescued_or_named() {
    let (grid, backups) = grid_with_a_lost_stripe(None);
    let named = String::from_utf8(grid.run("verify").exits(1).stdout).unwrap();
    for backup in &backups {
        match named.lines().find(|line| line.starts_with(&backup.key)) {
            Some(line) if !line.contains("can still be read") => {
                assert!(grid.run(&format!("verify {}", backup.key)).exits(1).text().contains(&backup.key));
            }
            _ => grid.assert_restores(std::slice::from_ref(backup)),
        }
    }

    for backup in backups.iter().filter(|it| named.contains(&it.key)) {
        grid.back_up(&backup.key, backup.recipe);
    }
    wait_until("healing what was named ends the loss", || grid.status().lost_blocks == 0);
    grid.run("verify").succeeds();
    grid.assert_restores(&backups);
}

/// Formats 8 and 9 kept a failed read as an empty file beside the container.
#[test]
fn a_container_that_an_old_disk_has_marked_is_checked_and_the_mark_goes() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1");
    let backup = grid.back_up("ledger", recipe(0, MIB));
    grid.local("down").succeeds();
    let folder = grid.folder_of(&grid.names("node")[0]).display().to_string();
    let mark = "| sed 's/container-/quarantine-/' | xargs touch";
    grid.shell(&format!("find {folder} -name 'container-*' {mark}")).succeeds();
    let has_marks = || !grid.shell(&format!("find {folder} -name 'quarantine-*'")).succeeds().stdout.is_empty();
    assert!(has_marks());

    grid.up_again();
    wait_until("the map has taken the marks over", || !has_marks());
    grid.settle();
    assert!(grid.status().loss_ruled_out);
    grid.assert_restores(&[backup]);
}
