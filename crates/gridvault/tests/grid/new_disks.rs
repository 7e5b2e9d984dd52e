//! Only `disk init` makes a disk. A node leaves a blank folder alone, names it, and takes it in once it is a disk.

use std::{
    fs,
    io::Read,
    net::TcpStream,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use crate::harness::{Grid, MIB, TIMEOUT, recipe, wait_until, wipe};

fn disk(grid: &Grid, node: &str, number: u8) -> PathBuf {
    grid.folder_of(node).join(format!("disk-{number}"))
}

fn is_empty(folder: &Path) -> bool {
    folder.read_dir().unwrap().next().is_none()
}

fn failed_folders(grid: &Grid) -> Vec<PathBuf> {
    grid.status().nodes.into_iter().flat_map(|node| node.failed_folders).map(|it| it.folder.into()).collect()
}

/// A rename stands for the mounting of a drive.
fn unmount(disk: &Path) {
    fs::rename(disk, disk.with_extension("unmounted")).unwrap();
}

fn mount(disk: &Path) {
    fs::rename(disk.with_extension("unmounted"), disk).unwrap();
}

#[test]
fn nodes_that_start_on_bare_mount_points_leave_them_empty_and_join_once_their_drives_are_mounted() {
    let grid = Grid::up("--nodes 12");
    let backups = grid.back_up_several("monday", 0);
    let late = &grid.names("node")[..4];
    for node in late.chunks(1) {
        grid.kill(node);
        let disk = disk(&grid, &node[0], 1);
        unmount(&disk);
        fs::create_dir(&disk).unwrap();
        assert!(grid.local(&format!("start {}", node[0])).succeeds().stderr.contains("waits for a disk"));
        let log = grid.path(&format!("grid/logs/{}.log", node[0]));
        wait_until("the node says why", || fs::read_to_string(&log).unwrap().contains("is its drive mounted?"));
    }
    wait_until("they count as down", || grid.status().nodes.iter().filter(|node| !node.up).count() == 4);
    wait_until("the status names their folders", || failed_folders(&grid).len() == 4);
    let shown = grid.run("status").text();
    for disk in late.iter().map(|node| disk(&grid, node, 1)) {
        assert!(is_empty(&disk));
        assert!(shown.contains(disk.to_str().unwrap()), "{shown}");
        mount(&disk);
    }
    grid.settle();
    grid.assert_restores(&backups);
}

#[test]
fn second_drives_that_are_mounted_after_their_nodes_have_started_are_named_and_then_opened() {
    let grid = Grid::up("--nodes 14 --disks-per-node 2");
    let (backups, nodes) = (grid.back_up_several("monday", 0), grid.names("node"));
    grid.settle();
    grid.local("down").succeeds();
    let late = Vec::from_iter(nodes.iter().map(|node| disk(&grid, node, 2)));
    late.iter().for_each(|disk| unmount(disk));
    grid.start(&[grid.names("coordinator"), nodes].concat());
    wait_until("the status names them", || failed_folders(&grid).len() == late.len());
    assert!(late.iter().all(|disk| !disk.exists()));
    late.iter().for_each(|disk| mount(disk));
    wait_until("they are open", || failed_folders(&grid).is_empty());
    grid.assert_restores(&backups);
    grid.settle();
}

#[test]
fn a_node_with_a_wiped_folder_keeps_running_until_that_is_made_a_disk() {
    let grid = Grid::up("--nodes 12");
    let (backups, node) = (grid.back_up_several("monday", 0), &grid.names("node")[..1]);
    let (disk, init) = (disk(&grid, &node[0], 1), format!("disk init --force grid/data/{}/disk-1", node[0]));
    let identity = fs::read(disk.join("identity")).unwrap();
    assert!(grid.run(&init).succeeds().text().contains("a disk already"), "while it is in use");
    grid.kill(node);
    assert!(grid.run(&init.replace("--force ", "")).succeeds().text().contains("a disk already"));
    assert_eq!(fs::read(disk.join("identity")).unwrap(), identity);

    wipe(&disk);
    grid.start(node);
    assert!(is_empty(&disk));
    for port in &grid.processes().iter().find(|it| it.name == node[0]).unwrap().endpoints[..2] {
        let mut caller = TcpStream::connect(port).unwrap();
        caller.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(caller.read(&mut [0]).unwrap(), 0, "it hangs up, and keeps nobody waiting");
    }
    assert!(grid.run(&init).succeeds().text().contains("a new disk"));
    wait_until("it is up", || grid.status().nodes.iter().all(|node| node.up));
    grid.settle();
    grid.kill(&grid.names("node")[1..4]);
    grid.assert_restores(&backups);
}

#[test]
fn a_disk_that_fails_is_named_by_its_folder_in_the_status_and_the_log() {
    let grid = Grid::up("--nodes 12 --disks-per-node 2");
    grid.back_up("monday", recipe(1, 8 * MIB));
    let disk = disk(&grid, "node-03", 2);
    wait_until("it is deleted", || fs::remove_dir_all(&disk).is_ok());
    wait_until("the status names it", || failed_folders(&grid) == [disk.clone()]);
    let folder = disk.to_str().unwrap();
    assert!(grid.run("status --timeout 5m").text().contains(folder));
    let log = fs::read_to_string(grid.path("grid/logs/node-03.log")).unwrap();
    assert!(log.lines().any(|line| line.contains("a disk has failed") && line.contains(folder)), "{log}");
}

#[test]
fn init_refuses_a_bare_mount_point_and_unfit_file_systems_and_leaves_them_empty() {
    let script = r#"mkdir etc drive small btrfs; echo "LABEL=one $PWD/drive ext4 defaults 0 2" >etc/fstab
        mount -t overlay -o lowerdir=etc:/etc none /etc
        refuses() { if gridvault disk init "${@:2}" 2>said; then echo "took $*"; else grep -q "$1" said || cat said; fi; }
        refuses 'is not mounted' --force drive; refuses 'is not mounted' --force drive/gridvault
        mount -t tmpfs -o size=8m none small; refuses '32 MiB' small
        if grep -qw btrfs /proc/filesystems; then
            truncate -s 256M image; mkfs.btrfs -q image >&2; mount -o loop image btrfs; refuses Btrfs btrfs
        fi
        bare=$(mktemp -d /bare-XXXXXX); trap 'rm -r $bare' EXIT
        refuses 'root file system' $bare; refuses 'root file system' $bare/gridvault
        find drive small btrfs $bare -mindepth 1
        mount -t tmpfs -o size=64m none drive; gridvault disk init drive/gridvault; gridvault disk init --force small"#;
    let Some(outcome) = Grid::up("--nodes 12").shell_with_mounts(script) else { return };
    let said = String::from_utf8(outcome.succeeds().stdout).unwrap();
    assert_eq!(said, "drive/gridvault is a new disk.\nsmall is a new disk.\n");
}

#[test]
fn what_root_makes_a_disk_belongs_to_the_owner_of_the_folder() {
    let grid = Grid::up("--nodes 12");
    let Some(outcome) = grid.shell_with_mounts("install -d -o 4321 -g 4322 new; gridvault disk init --force new")
    else {
        return;
    };
    outcome.succeeds();
    // As a run leaves it that is killed just before its end.
    grid.shell("chown 0:0 new/identity; gridvault disk init new").succeeds();
    assert!(grid.run("disk init --force missing").succeeds().stderr.contains("belongs to root"));
    let owners = grid.path("new").read_dir().unwrap().map(|entry| entry.unwrap().metadata().unwrap());
    assert_eq!(Vec::from_iter(owners.map(|file| (file.uid(), file.gid()))), [(4321, 4322)]);
}
