//! Disks that are missing, half deleted or another grid's: the operator is told the truth, and is not led into harm.

use std::{fs, path::Path};

use serde_json::Value;

use crate::harness::{Grid, MIB, Outcome, copy_folder, recipe, wait_until};

fn inspect(grid: &Grid, nodes: &[String]) -> Outcome {
    let disks: Vec<_> = nodes.iter().map(|name| grid.folder_of(name).join("disk-1").display().to_string()).collect();
    grid.run(&format!("inspect {}", disks.join(" ")))
}

fn log_of(grid: &Grid, node: &str) -> String {
    fs::read_to_string(grid.path(&format!("grid/logs/{node}.log"))).unwrap()
}

fn readiness(grid: &Grid, node: &str) -> String {
    let process = grid.processes().into_iter().find(|it| it.name == node).unwrap();
    grid.shell(&format!("curl -s http://{}/readyz", process.endpoints.last().unwrap())).text()
}

#[test]
fn a_scrub_mends_containers_that_were_deleted_while_their_node_had_them_open() {
    let grid = Grid::up("");
    grid.back_up("monday", recipe(1, 8 * MIB));
    // After a restart and a scrub, the containers are open, and no journal has anything left to write to them.
    grid.local("down").succeeds();
    grid.up_again();
    grid.run("verify").succeeds();
    for node in &grid.peers(0)[..3] {
        grid.shell(&format!("find {} -name 'container-*' -delete", grid.folder_of(node).display())).succeeds();
    }
    grid.run("verify").succeeds();
    grid.settle();
    grid.local("down").succeeds();
    let fragment_count = serde_json::from_slice::<Value>(&inspect(&grid, &grid.names("node")).stdout).unwrap();
    assert!(
        fragment_count["blocks"].as_u64() > Some(0)
            && fragment_count["blocks_by_fragments"][12] == fragment_count["blocks"],
        "{fragment_count}"
    );
}

#[test]
fn inspect_counts_the_blocks_of_a_grid_that_was_stopped_while_it_took_no_writes() {
    let grid = Grid::up("--nodes 13");
    grid.back_up("monday", recipe(1, 8 * MIB));
    grid.settle();
    let (blocks, nodes) = (grid.status().blocks, grid.names("node"));
    grid.kill(&nodes[..2]);
    wait_until("no supernode takes writes", || grid.status().supernodes.iter().all(|supernode| !supernode.writable));
    grid.local("down").succeeds();

    let fragment_count = |nodes| serde_json::from_slice::<Value>(&inspect(&grid, nodes).exits(1).stdout).unwrap();
    // With the dead nodes' disks, whose slots have gone to stand-ins, any three others may be missing.
    for (nodes, is_readable) in [(&nodes[2..], true), (&nodes[..10], true), (&nodes[5..], false)] {
        let fragment_count = fragment_count(nodes);
        assert!(fragment_count["blocks"] == blocks && fragment_count["roots"] == 1, "{fragment_count}");
        assert_eq!(fragment_count["unreadable_blocks"] == 0, is_readable, "{fragment_count}");
    }
}

#[test]
fn drives_that_are_not_mounted_are_not_called_nodes_that_are_down() {
    let grid = Grid::up("--nodes 13");
    let backup = grid.back_up("monday", recipe(1, 8 * MIB));
    let nodes = &grid.names("node")[..5];
    grid.kill(nodes);
    for node in nodes {
        copy_folder(&grid.folder_of(node), &grid.path(node));
        grid.replace_disk(node);
    }
    grid.start(nodes);
    wait_until("get names the disks", || {
        grid.run("get monday --timeout 2s").exits(75).stderr.contains("5 of 13 nodes have missing or failed disks")
    });
    wait_until("the status names them", || grid.run("status --timeout 5m").text().contains("Mount them again"));

    grid.kill(nodes);
    nodes.iter().for_each(|node| copy_folder(&grid.path(node), &grid.folder_of(node)));
    grid.start(nodes);
    grid.assert_restores(&[backup]);
}

#[test]
fn a_node_with_another_grids_disk_does_not_advise_a_rebuild_of_a_sound_registry() {
    let (grid, other) = (Grid::up("--nodes 13"), Grid::up("--nodes 12"));
    other.local("down").succeeds();
    let node = &grid.names("node")[..1];
    grid.kill(node);
    copy_folder(&other.folder_of(&node[0]), &grid.folder_of(&node[0]));
    grid.start(node);
    let log = || log_of(&grid, &node[0]);
    wait_until("the node says why it is not let in", || log().contains("another grid"));
    assert!(log().contains("Check which disks") && !log().contains("governs nothing"), "{}", log());
    assert!(grid.local("rebuild").exits(1).stderr.contains(&node[0]));
    wait_until("it is not ready", || readiness(&grid, &node[0]).contains("another grid"));
}

/// Both grids have numbered their terms and batches alike, and the other one has got further.
#[test]
fn r8_a_spare_from_another_grid_is_refused_though_it_has_lost_its_map() {
    let (grid, other) = (Grid::up("--nodes 12 --slots-per-node 1"), Grid::up("--nodes 12 --slots-per-node 1"));
    let backup = grid.back_up("monday", recipe(1, MIB));
    (2..6).for_each(|seed| drop(other.back_up("theirs", recipe(seed, MIB))));
    other.local("down").succeeds();
    for (node, has_note) in grid.peers(0).chunks(1).zip([true, false]) {
        let (own, spare) = (grid.path("own"), grid.folder_of(&node[0]).join("disk-1"));
        grid.kill(node);
        copy_folder(&spare, &own);
        copy_folder(&other.folder_of(&node[0]).join("disk-1"), &spare);
        lose_map(&grid, &spare, has_note);
        let chains =
            || grid.shell(&format!("find {}/chains -type f -exec cksum {{}} + | sort", spare.display())).text();
        let before = chains();
        let log = fs::File::create(grid.path("log")).unwrap();
        let mut process = grid.command(&format!("node run grid/config/{}.toml", node[0])).logging_to(log).spawn();
        wait_until("the node says why", || fs::read_to_string(grid.path("log")).unwrap().contains("another grid"));
        process.kill().and_then(|()| process.wait()).unwrap();
        assert_eq!(chains(), before);

        // The same damage does not keep the node's own disk out.
        copy_folder(&own, &spare);
        lose_map(&grid, &spare, has_note);
        grid.start(node);
        wait_until("the disk has its map and its note again", || {
            ["map", "grid"].iter().all(|it| spare.join(it).exists())
        });
        grid.settle();
    }
    grid.assert_restores(&[backup]);
}

/// A journal would bring the map back. Earlier releases wrote no note of a disk's grid.
fn lose_map(grid: &Grid, disk: &Path, keeps_note: bool) {
    grid.shell(&format!("cd {} && rm -rf map journal {}", disk.display(), if keeps_note { "" } else { "grid" }))
        .succeeds();
}

#[test]
fn r8_a_new_disk_does_not_join_the_grid_of_a_spare_beside_it() {
    let (grid, other) = (Grid::up("--nodes 13 --disks-per-node 2"), Grid::up("--nodes 12"));
    other.local("down").succeeds();
    let node = &grid.names("node")[..1];
    let [new, spare] = ["disk-1", "disk-2"].map(|disk| grid.folder_of(&node[0]).join(disk));
    grid.kill(node);
    grid.replace_disk(&node[0]);
    let written = || new.join("identity").metadata().and_then(|file| file.modified()).unwrap();
    let made = written();
    fs::rename(&spare, grid.path("own")).unwrap();
    copy_folder(&other.folder_of(&node[0]).join("disk-1"), &spare);
    grid.start(node);
    wait_until("the node has gone by the spare", || log_of(&grid, &node[0]).contains("Check which disks"));
    // A disk does that once its node has a map, which it would have saved first.
    wait_until("the new disk has rewritten its identity", || written() != made);
    grid.kill(node);
    copy_folder(&grid.path("own"), &spare);
    grid.start(node);
    let shown = || grid.status().nodes.into_iter().find(|it| it.name == node[0]).unwrap();
    wait_until("the node is up with both disks", || shown().up && shown().failed_folders.is_empty());
}

#[test]
fn a_folder_of_somebody_elses_files_is_refused_as_a_disk_and_left_as_it_is() {
    let grid = Grid::up("");
    let long = "A text that is somebody's work, and longer than the identity of any disk.";
    for names in [&["map", "journal/1"][..], &["identity"], &["drafts/1"], &["notes/monday"]] {
        let folder = tempfile::tempdir().unwrap();
        let paths: Vec<_> = names.iter().map(|name| folder.path().join(name)).collect();
        for path in &paths {
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, long)).unwrap();
        }
        let ports = "--peer-listen 127.0.0.1:0 --gateway-listen 127.0.0.1:0";
        let line = format!("timeout 20 gridvault node run --insecure {ports} --disk {}", folder.path().display());
        assert!(grid.shell(&line).exits(1).stderr.contains("not a Gridvault disk"), "{names:?}");
        let init = grid.run(&format!("disk init --force {}", folder.path().display()));
        assert!(init.exits(1).stderr.contains("not a Gridvault disk"), "{names:?}");
        assert!(paths.iter().all(|path| fs::read_to_string(path).unwrap() == long));
        assert_eq!(folder.path().read_dir().unwrap().count(), names.len());
    }

    // A disk that has only lost its identity is still a disk, whatever else lies on it.
    let (backup, node) = (grid.back_up("monday", recipe(1, MIB)), &grid.peers(0)[..1]);
    grid.kill(node);
    let disk = grid.folder_of(&node[0]).join("disk-1");
    fs::rename(disk.join("identity"), disk.join("notes")).unwrap();
    grid.start(node);
    wait_until("the disk has a new identity", || disk.join("identity").exists());
    grid.assert_restores(&[backup]);
}

/// A node that starts on a full file system writes the end of its journal again, which must take no new space.
#[test]
fn on_btrfs_the_journal_is_overwritten_in_place() {
    let script = r#"grep -qw btrfs /proc/filesystems || { echo C; exit; }
        truncate -s 64G image; mkfs.btrfs -q image >&2; mkdir drive; mount -o loop image drive
        trap 'gridvault local down --dir drive/grid >&2' EXIT; gridvault local up --dir drive/grid --nodes 12 >&2
        echo monday | gridvault --config drive/grid/client.toml put monday
        gridvault local down --dir drive/grid >&2
        find drive -type f -path '*/journal*' -size +0 -exec lsattr {} + | cut -d' ' -f1 | tr -cd 'C\n' | sort -u"#;
    let Some(outcome) = Grid::up("--nodes 12").shell_with_mounts(script) else { return };
    assert_eq!(String::from_utf8_lossy(&outcome.succeeds().stdout), "C\n");
}

#[test]
fn a_spare_from_another_grid_is_refused_and_the_nodes_own_disk_is_not() {
    let (grid, other) = (Grid::up("--nodes 13 --disks-per-node 2"), Grid::up("--nodes 12"));
    other.local("down").succeeds();
    let backup = grid.back_up("monday", recipe(1, 8 * MIB));
    for (node, disk) in grid.names("node").chunks(1).zip(["disk-1", "disk-2", "disk-1"]) {
        let spare = grid.folder_of(&node[0]).join(disk);
        grid.kill(node);
        copy_folder(&other.folder_of(&node[0]).join("disk-1"), &spare);
        grid.start(node);
        wait_until("the node is up without the spare", || {
            let shown = grid.status().nodes.into_iter().find(|it| it.name == node[0]).unwrap();
            shown.up && shown.failed_folders.iter().map(|it| &*it.folder).eq(spare.to_str())
        });
    }
    grid.assert_restores(&[backup]);
}

#[test]
fn a_spare_from_another_grid_keeps_no_node_down_if_its_own_drive_or_the_coordinator_is_late() {
    let (grid, other) = (Grid::up("--nodes 13 --disks-per-node 2"), Grid::up("--nodes 12"));
    other.local("down").succeeds();
    let (node, coordinators) = (&grid.names("node")[..1], grid.names("coordinator"));
    let [own, spare, aside] = ["disk-1", "disk-2", "aside"].map(|disk| grid.folder_of(&node[0]).join(disk));
    grid.kill(node);
    copy_folder(&other.folder_of(&node[0]).join("disk-1"), &spare);
    for is_drive_late in [true, false] {
        grid.kill(&coordinators);
        if is_drive_late {
            fs::rename(&own, &aside).unwrap();
        }
        let log = fs::File::create(grid.path("log")).unwrap();
        let mut process = grid.command("node run grid/config/node-01.toml").logging_to(log).spawn();
        let mut await_line = |part| {
            wait_until(part, || {
                let log = fs::read_to_string(grid.path("log")).unwrap();
                assert!(process.try_wait().unwrap().is_none(), "the node has ended: {log}");
                log.contains(part)
            });
        };
        if is_drive_late {
            await_line("the node is listening");
            fs::rename(&aside, &own).unwrap();
        }
        await_line("another grid");
        grid.start(&coordinators);
        wait_until("the node is up without the spare", || {
            let shown = grid.status().nodes.into_iter().find(|it| it.name == node[0]).unwrap();
            shown.up && shown.failed_folders.iter().map(|it| &*it.folder).eq(spare.to_str())
        });
        process.kill().and_then(|()| process.wait()).unwrap();
    }
}

#[test]
fn a_node_that_is_kept_out_for_its_name_says_so_and_is_not_ready() {
    let grid = Grid::up("--nodes 13");
    let twin = grid.processes().into_iter().find(|it| it.name == "node-13").unwrap();
    grid.kill(&[twin.name]);
    grid.shell(r#"sed '/^name/s/13/01/; /^peer_listen/s/1:/2:/' grid/config/node-13.toml >twin.toml"#).succeeds();
    let mut process =
        grid.command("node run twin.toml").logging_to(fs::File::create(grid.path("log")).unwrap()).spawn();
    wait_until("it says why", || fs::read_to_string(grid.path("log")).unwrap().contains("is already running"));
    let answer = grid.shell(&format!("curl -s http://{}/readyz", twin.endpoints.last().unwrap())).text();
    process.kill().and_then(|()| process.wait()).unwrap();
    assert!(answer.contains("another name"), "{answer}");
}
