//! Disks over NBD, against QEMU's own server; sparse files and block devices; and the page cache.

use std::{
    fs::{self, File},
    io::Write,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    process::{self, Child, Stdio},
};

use gridvault_os::absent_ranges;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::fs::{Advice, fadvise};
use serde_json::Value;

use crate::harness::{Grid, MIB, Outcome, Signal, data, recipe, send, wait_until};

const URI: &str = "nbd+unix:///?socket=nbd.sock";
const SHIPPED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/hooks");
const FULL_READ: &str = "the whole disk is read";

/// A `qemu-nbd` that exports `disk.qcow2`.
struct Server(Child);

impl Server {
    fn start(grid: &Grid, flags: &str) -> Self {
        let _ = fs::remove_file(grid.path("nbd.pid"));
        // The socket's path must be absolute, and yet short.
        let line = format!("-t -f qcow2 -k /proc/self/cwd/nbd.sock --pid-file nbd.pid {flags} disk.qcow2");
        let mut command = process::Command::new("qemu-nbd");
        let server = Self(command.args(line.split_whitespace()).current_dir(grid.path("")).spawn().unwrap());
        wait_until("qemu-nbd listens", || grid.path("nbd.pid").exists());
        server
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Makes `disk.qcow2`, with so much data and then a hole.
fn create_disk(grid: &Grid, data_bytes: u64, bytes: u64) {
    fs::write(grid.path("content"), data(recipe(1, data_bytes))).unwrap();
    grid.shell(&format!("truncate -s {bytes} content && qemu-img convert -O qcow2 content disk.qcow2")).succeeds();
}

fn qemu_io(grid: &Grid, commands: impl IntoIterator<Item = String>) {
    let commands: String = commands.into_iter().map(|command| format!(" -c '{command}'")).collect();
    grid.shell(&format!("qemu-io -f qcow2 -d unmap {commands} disk.qcow2")).succeeds();
}

const HOOK: &str = "--export-with qemu disk.qcow2";

/// Leaves out the disabled ones with which the hook marks an image.
fn bitmaps(grid: &Grid) -> Vec<String> {
    let info = grid.shell("qemu-img info --output json disk.qcow2 | jq -c .").json();
    let bitmaps = info["format-specific"]["data"]["bitmaps"].as_array().cloned().unwrap_or_default();
    let names = bitmaps.iter().map(|bitmap| bitmap["name"].as_str().unwrap().to_owned());
    let (origins, names): (Vec<_>, Vec<_>) = names.partition(|name| name.ends_with("-origin"));
    assert!(origins.iter().all(|it| names.contains(&it.replace("-origin", ""))), "{origins:?} are left of {names:?}");
    names
}

/// Backs the disk up, and compares the restore. Returns the summary, and whether it warned of a full read.
#[track_caller]
fn back_up(grid: &Grid, key: &str, flags: &str) -> (Value, bool) {
    let outcome = grid.run(&format!("put {key} --json {flags} {HOOK}"));
    let is_full_read = outcome.stderr.contains(FULL_READ);
    let summary = outcome.json();
    assert_restores(grid, key);
    (summary, is_full_read)
}

/// Writes an executable script.
fn write_hook(grid: &Grid, script: &str) {
    fs::write(grid.path("hook.new"), format!("#!/bin/bash\nset -e\n{script}\n")).unwrap();
    // Another thread's child may have this file open for writing, which would keep it from being run.
    grid.shell("install hook.new hook").succeeds();
}

#[track_caller]
fn assert_restores(grid: &Grid, key: &str) {
    grid.shell(&format!("gridvault get {key} restored && qemu-img compare -f raw restored disk.qcow2")).succeeds();
}

fn number(summary: &Value, field: &str) -> u64 {
    summary[field].as_u64().unwrap()
}

#[test]
fn nights_of_random_writes_discards_and_resizes_all_restore_while_nodes_are_killed() {
    let (grid, mut dice, mut bytes) = (Grid::up(""), StdRng::seed_from_u64(1), 96 * MIB);
    create_disk(&grid, 64 * MIB, bytes);
    let (first, _) = back_up(&grid, "vm/vda-2030-01-10", "");
    assert_eq!(number(&first, "bytes"), bytes);
    assert!(number(&first, "read_bytes") <= 65 * MIB, "{first}");
    // The shipped hook, with a mark once it has exported the disk.
    write_hook(&grid, &format!("{SHIPPED}/qemu disk.qcow2 | {{ head -1; touch exported; }}; exit ${{PIPESTATUS[0]}}"));
    let mut victims = grid.peers(0).into_iter();
    for night in 1..=9 {
        let is_resized = night % 4 == 0;
        if is_resized {
            bytes = dice.random_range(60 * MIB..120 * MIB) / 512 * 512;
            grid.shell(&format!("qemu-img resize --shrink disk.qcow2 {bytes}")).succeeds();
        }
        fs::write(grid.path("new"), data(recipe(1 + night, MIB))).unwrap();
        let change = |_| {
            let length = dice.random_range(1..=256) << dice.random_range(0..13);
            let kinds = ["write -s new", "write -s new", "write -P 7", "write -z", "write -z -u", "discard"];
            format!("{} {} {length}", kinds[dice.random_range(0..kinds.len())], dice.random_range(0..bytes - length))
        };
        qemu_io(&grid, (0..20).map(change));

        let (key, last) = (format!("vm/vda-2030-01-{}", 10 + night), night - 1);
        let base = format!("vm/vda-2030-01-{}", 10 + last);
        let line = format!("put {key} --json --base {base} --export-with ./hook");
        // The node is frozen first, so that a backup which needs it is still running when it dies.
        let victim = Vec::from_iter(victims.next().filter(|_| night % 3 == 1));
        grid.signal(&victim, Signal::SIGSTOP);
        let outcome = std::thread::scope(|scope| {
            let putting = scope.spawn(|| grid.run(&line));
            // A frozen node may delay the lookup that comes before the export, but not for ever.
            wait_until("the disk is exported", || {
                fs::remove_file(grid.path("exported")).is_ok() || putting.is_finished()
            });
            grid.kill(&victim);
            putting.join().unwrap()
        });
        drop(fs::remove_file(grid.path("exported")));
        assert_eq!(outcome.stderr.contains(FULL_READ), is_resized, "night {night}: {}", outcome.stderr);
        let summary = outcome.json();
        assert!(is_resized || number(&summary, "read_bytes") < 16 * MIB, "night {night}: {summary}");
        assert_restores(&grid, &key);
        let whole = grid.run(&format!("put whole restored --json --base {key}")).json();
        assert_eq!(number(&whole, "new_bytes"), 0, "night {night} was cut as a full read is not");
    }
}

#[test]
fn a_disk_with_a_hundredth_changed_is_read_for_at_most_a_twentieth() {
    let (grid, mut dice, bytes) = (Grid::up(""), StdRng::seed_from_u64(2), 256 * MIB);
    create_disk(&grid, bytes, bytes);
    back_up(&grid, "vm", "");
    fs::write(grid.path("new"), data(recipe(2, MIB))).unwrap();
    // Each of these marks two clusters.
    qemu_io(&grid, (0..20).map(|_| format!("write -s new {} 128k", dice.random_range(0..bytes >> 17) << 17)));
    let (summary, _) = back_up(&grid, "vm", "");
    assert!(number(&summary, "read_bytes") <= bytes / 20, "{summary}");
}

#[test]
fn a_bitmap_that_cannot_be_trusted_means_a_full_read_and_a_warning() {
    let grid = Grid::up("");
    create_disk(&grid, 64 * MIB, 64 * MIB);
    let is_full_read = |key, flags| back_up(&grid, key, flags).1;
    let on_the_bitmap =
        |verb: &str| grid.shell(&format!("qemu-img bitmap {verb} disk.qcow2 {}", bitmaps(&grid)[0])).succeeds();
    let write = |pattern: u8| qemu_io(&grid, [format!("write -P {pattern} 5M 1k")]);
    assert!(is_full_read("vm/vda", ""), "there is no earlier version");
    write(1);
    assert!(!is_full_read("vm/vda", ""));
    assert!(!is_full_read("renamed", "--base vm/vda"));
    assert!(is_full_read("vm/vda", ""), "another key's backup has taken its place");

    on_the_bitmap("--remove");
    write(2);
    assert!(is_full_read("vm/vda", ""), "it is gone");
    on_the_bitmap("--disable");
    write(3);
    assert!(is_full_read("vm/vda", ""), "it is disabled");
    grid.shell("qemu-io -c 'write -P 4 5M 1k' -c flush -c 'sigraise 9' disk.qcow2 || true").succeeds();
    assert!(is_full_read("vm/vda", ""), "the machine has crashed");
    qemu_io(&grid, ["write -P 2 8M 40M".into()]);
    on_the_bitmap("--clear");
    assert!(is_full_read("vm/vda", ""), "it was cleared, and the sample shows that");

    grid.shell("qemu-img resize --shrink disk.qcow2 -128k && qemu-img resize disk.qcow2 +128k").succeeds();
    // QEMU may or may not mark what was cut off. The restore is right either way.
    is_full_read("vm/vda", "");
    grid.run("rm vm/vda").succeeds();
    assert!(is_full_read("vm/vda", ""), "its version is deleted");
    assert_eq!(bitmaps(&grid).len(), 1);
    for token in ["one", "other"] {
        grid.token(token, "--role write");
        assert!(back_up(&grid, "vm/vda", &format!("--config {token}.toml")).1, "another token has the checkpoint");
    }
}

/// The leaf across the cut is neither the last nor all in a hole, and the leaves after it have always been zeros.
#[test]
fn a_disk_that_has_shrunk_into_its_data_and_grown_again_is_backed_up_as_it_is() {
    let grid = Grid::up("");
    for lost in [4 << 10, 512] {
        create_disk(&grid, 32 * MIB + lost, 64 * MIB);
        back_up(&grid, "vm", "");
        grid.shell("qemu-img resize --shrink disk.qcow2 32M && qemu-img resize disk.qcow2 64M").succeeds();
        back_up(&grid, "vm", "");
    }
}

/// The clones differ in too little for a sample to notice.
#[test]
fn a_bitmap_never_builds_on_the_backup_of_a_clone() {
    let grid = Grid::up("");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    back_up(&grid, "template", "");
    grid.shell("cp disk.qcow2 template.qcow2").succeeds();
    qemu_io(&grid, ["write -P 1 5M 1k".into()]);
    assert!(!back_up(&grid, "vms/jan", "--base template").1);
    for (key, flags, is_full_read) in [
        ("vms/may", "", true),
        ("vms/may", "--base vms/jan", true),
        ("vms/jan", "", true),
        ("vms/may", "--base template", false),
    ] {
        grid.shell("cp template.qcow2 disk.qcow2").succeeds();
        assert_eq!(back_up(&grid, key, flags).1, is_full_read, "{key} {flags}");
    }
}

#[test]
fn a_bitmap_that_was_named_by_hand_is_never_believed() {
    let grid = Grid::up("");
    create_disk(&grid, 16 * MIB, 16 * MIB);
    grid.shell("qemu-img bitmap --add disk.qcow2 n1").succeeds();
    for pattern in [1, 2] {
        qemu_io(&grid, [format!("write -P {pattern} 5M 4k")]);
        grid.shell("qemu-img bitmap --remove --add disk.qcow2 n1").succeeds();
        let server = Server::start(&grid, "-r -A -B n1");
        grid.run(&format!("put vm --nbd {URI} --bitmap n1")).exits(2);
        grid.run(&format!("put vm --nbd {URI}")).succeeds();
        drop(server);
        assert_restores(&grid, "vm");
    }
    back_up(&grid, "vm", "");
    assert!(!back_up(&grid, "vm", "").1);
    assert!(bitmaps(&grid).contains(&"n1".to_owned()), "the hook has removed somebody else's bitmap");
}

#[test]
fn a_bitmap_that_somebody_has_cleared_fails_a_backup_within_seven_nights_and_names_the_versions() {
    let grid = Grid::up("");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    back_up(&grid, "vm", "");
    back_up(&grid, "vm", "");
    qemu_io(&grid, ["write -P 7 5M 4k".into()]);
    grid.shell(&format!("qemu-img bitmap --clear disk.qcow2 {}", bitmaps(&grid)[0])).succeeds();
    let mut nights = (3..=8).map(|version| (version, grid.run(&format!("put vm {HOOK}"))));
    let (version, outcome) = nights.find(|(_, outcome)| outcome.code != Some(0)).expect("it went unnoticed");
    let said = outcome.exits(1).stderr;
    assert!(said.contains(&format!("from vm version 2 to vm version {}", version - 1)), "{said}");
    assert_eq!(grid.versions("vm").last(), Some(&version));
    assert_restores(&grid, "vm");
    assert!(!back_up(&grid, "vm", "").1);
}

#[test]
fn a_night_that_fails_or_is_killed_costs_no_full_read_and_leaves_no_bitmap_for_long() {
    let grid = Grid::up("");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    back_up(&grid, "vm", "");
    for (pattern, ending) in (1..).zip(["echo nbd+unix:///?socket=absent", "kill -9 $PPID"]) {
        write_hook(&grid, &format!("{SHIPPED}/qemu disk.qcow2 | {{ read; {ending}; }}; touch ended"));
        qemu_io(&grid, [format!("write -P {pattern} {pattern}M 4k")]);
        assert_ne!(grid.run("put vm --replace --export-with ./hook").code, Some(0));
        wait_until("the hook has ended", || fs::remove_file(grid.path("ended")).is_ok());
        assert_eq!((grid.versions("vm"), bitmaps(&grid).len()), (vec![1], 2));
    }
    assert!(!back_up(&grid, "vm", "").1);
    assert_eq!(bitmaps(&grid).len(), 1);
}

#[test]
fn a_hook_that_fails_fails_the_backup() {
    let grid = Grid::up("");
    create_disk(&grid, MIB, MIB);
    let refusal = |flags: &str| grid.run(&format!("put vm {flags}")).exits(1).stderr;
    assert!(refusal("--export-with ./absent").contains("cannot run the hook"));
    assert!(refusal("--export-with qemu").contains("usage"));
    assert!(refusal("--export-with qemu content").contains("qcow2"));
    assert!(refusal("--export-with yes").contains("must be an NBD URI"));
    let in_use = Server::start(&grid, "");
    assert!(refusal(HOOK).contains("lock"));
    drop(in_use);
    assert!(grid.versions("vm").is_empty());
    write_hook(&grid, &format!("{SHIPPED}/qemu disk.qcow2; exit 7"));
    assert!(refusal("--export-with ./hook").contains("version 1 is stored"));
    grid.shell("cp disk.qcow2 './-a b:c,d=é.qcow2' && gridvault put vm --export-with qemu './-a b:c,d=é.qcow2'")
        .succeeds();
    assert_restores(&grid, "vm");
}

#[test]
fn an_export_is_read_twice_and_is_not_stored_if_it_changes() {
    let grid = Grid::up("");
    create_disk(&grid, 64 * MIB, 64 * MIB);
    let put = || grid.run(&format!("put vm --nbd {URI} --replace --json"));
    for flags in ["-r", ""] {
        let _server = Server::start(&grid, flags);
        assert_eq!(number(&put().json(), "read_bytes") / (64 * MIB), 2);
    }
    let server = Server::start(&grid, "--shared 2");
    let mut writer = process::Command::new("qemu-io");
    writer.args(["-f", "raw", URI]).current_dir(grid.path("")).stdin(Stdio::piped()).stdout(Stdio::null());
    let mut writer = writer.spawn().unwrap();
    let (mut commands, _writer) = (writer.stdin.take().unwrap(), Server(writer));
    // Two sectors count on, so the disk is not as it was before.
    let mut write =
        |turn: u32| writeln!(commands, "write -P {} 0 512\nwrite -P {} 512 512", turn % 256, turn / 256 % 256).unwrap();
    // These are more than the pipe holds, so the writer is at work after them.
    (0..4096).for_each(&mut write);
    let outcome = std::thread::scope(|scope| {
        let putting = scope.spawn(put);
        (4096..).take_while(|_| !putting.is_finished()).for_each(write);
        putting.join().unwrap()
    });
    assert!(outcome.exits(1).stderr.contains("changed while it was read"));
    assert_eq!(grid.versions("vm"), [2]);
    drop((_writer, server));
    back_up(&grid, "vm", "");
}

#[test]
fn a_server_that_is_absent_silent_or_failing_stores_nothing() {
    let grid = Grid::up("");
    create_disk(&grid, 8 * MIB, 8 * MIB);
    let put = |flags: &str| -> Outcome { grid.run(&format!("put vm --nbd {URI} {flags}")).exits(1) };
    assert!(put("").stderr.contains("cannot open nbd+unix"));
    let server = Server::start(&grid, "-r");
    send(server.0.id(), Signal::SIGSTOP);
    assert!(put("--timeout 1s").stderr.contains("silent"));
    drop(server);

    // The reading of one sector fails. QEMU then reports that, or hangs up.
    let image = r#"json:{"driver":"raw","file":{"driver":"blkdebug","image":{"driver":"file","filename":"content"},
        "inject-error":[{"event":"read_aio","errno":5,"sector":9000}]}}"#;
    grid.shell(&format!("rm disk.qcow2 && qemu-img create -f qcow2 -F raw -b '{image}' disk.qcow2")).succeeds();
    let _server = Server::start(&grid, "-r");
    assert!(put("").stderr.contains("cannot read the input"));
    assert!(grid.versions("vm").is_empty());
}

#[test]
fn a_sparse_file_is_stored_as_its_bytes_and_comes_back_sparse() {
    let grid = Grid::up("");
    let file = File::create(grid.path("sparse")).unwrap();
    for (client, offset) in [(1, 3 * MIB + 5), (2, 4 * MIB + 200_000), (3, 400 * MIB)] {
        file.write_all_at(&data(recipe(client, MIB)), offset).unwrap();
    }
    file.set_len(600 * MIB + 7).unwrap();
    let address = |line| grid.shell(line).json()["address"].clone();
    assert_eq!(address("gridvault put a sparse --json"), address("cat sparse | gridvault put a --json"));
    grid.shell("gridvault get a restored && cmp sparse restored").succeeds();
    assert!(fs::metadata(grid.path("restored")).unwrap().blocks() * 512 < 4 * MIB);
}

#[test]
fn a_restore_to_a_block_device_overwrites_its_old_data_with_zeros_too() {
    let grid = Grid::up("");
    let image = [data(recipe(1, MIB)), vec![0; 5_000_000], data(recipe(2, MIB)), vec![0; 3_000_001]].concat();
    fs::write(grid.path("image"), &image).unwrap();
    fs::write(grid.path("backing"), vec![7; 16 * MIB as usize]).unwrap();
    grid.shell("gridvault put image image && head -c 17M /dev/urandom | gridvault put large").succeeds();
    let attached = grid.shell("PATH=$PATH:/usr/sbin losetup --find --show backing");
    if attached.code != Some(0) {
        return eprintln!("skipped, since a loop device takes root: {}", attached.stderr);
    }
    let device = String::from_utf8(attached.stdout).unwrap();
    let outcomes = ["image", "large"].map(|key| grid.run(&format!("get {key} {device}")));
    let again = grid.run(&format!("put device {device}"));
    grid.shell(&format!("PATH=$PATH:/usr/sbin losetup --detach {device}")).succeeds();
    assert_eq!(outcomes.map(|outcome| outcome.code), [Some(0), Some(1)]);
    let expected = [&image[..], &vec![7; 16 * MIB as usize - image.len()]].concat();
    assert!(fs::read(grid.path("backing")).unwrap() == expected);
    again.succeeds();
    assert!(grid.run("get device").succeeds().stdout == expected);
}

#[test]
fn a_restore_to_a_device_that_is_mounted_is_refused() {
    let script = r#"
        truncate -s 16M image; mkfs.ext4 -q image; mkdir mounted; mount -o loop image mounted
        echo precious >mounted/file
        device=$(findmnt -no SOURCE mounted)
        gridvault put disk -- head -c 8M /dev/urandom
        code=0; gridvault get disk $device || code=$?
        test $code = 1
        umount mounted; mount -o loop image mounted; grep precious mounted/file
    "#;
    Grid::up("--nodes 12").shell_with_mounts(script).map(|outcome| outcome.succeeds());
}

#[test]
fn put_and_backup_leave_the_page_cache_as_they_found_it() {
    let grid = Grid::up("");
    // The grid's folder, and /tmp, may lie in memory.
    let folder = tempfile::tempdir_in("/var/tmp").unwrap();
    std::os::unix::fs::symlink(folder.path(), grid.path("in")).unwrap();
    for (name, data_bytes, bytes) in
        [("in/small", 9000, 9000), ("in/dense", 80 * MIB, 80 * MIB), ("in/holes", 80 * MIB, 200 * MIB)]
    {
        let file = File::options().create_new(true).read(true).write(true).open(grid.path(name)).unwrap();
        file.write_all_at(&data(recipe(1, data_bytes))[..data_bytes as usize], 0).unwrap();
        file.set_len(bytes).and_then(|()| file.sync_all()).unwrap();
        fadvise(&file, 0, None, Advice::DontNeed).and_then(|()| fadvise(&file, 0, None, Advice::Random)).unwrap();
        let absent = || -> Vec<Range<u64>> { absent_ranges(&file, 0, bytes as usize).unwrap() };
        if absent().is_empty() {
            return eprintln!("skipped, since this file system lies in memory");
        }
        for (offset, length) in [(MIB, 4096), (10 * MIB, 7 * MIB), (70 * MIB + 8192, 65536)] {
            file.read_at(&mut vec![0; length as usize], offset).unwrap();
        }
        let before = absent();
        for line in [format!("put file {name}"), "backup dir in/ --read-all".into()] {
            grid.run(&line).succeeds();
            let after = absent();
            let is_still_absent = |old: &Range<u64>| after.iter().any(|it| it.start <= old.start && old.end <= it.end);
            let total = |ranges: &[Range<u64>]| ranges.iter().map(|range| range.end - range.start).sum::<u64>();
            // Nothing may be left. But the kernel is free to reclaim a cached page at any time, and now and then does.
            let is_as_found = before.iter().all(is_still_absent) && total(&after) <= total(&before) + 4 * 4096;
            assert!(is_as_found, "after {line}, {name} lacks {after:?} and not {before:?}");
        }
    }
}

#[test]
fn the_bitmap_of_a_backing_file_is_not_believed_for_a_new_overlay() {
    let grid = Grid::up("");
    create_disk(&grid, 64 * MIB, 64 * MIB);
    back_up(&grid, "vm", "");
    grid.shell("mv disk.qcow2 base.qcow2; qemu-img create -f qcow2 -F qcow2 -b base.qcow2 disk.qcow2").succeeds();
    qemu_io(&grid, ["write -P 7 5M 4k".into()]);
    assert!(back_up(&grid, "vm", "").1);
    qemu_io(&grid, ["write -P 8 9M 4k".into()]);
    assert!(!back_up(&grid, "vm", "").1);
}

/// libvirt gives a snapshot's overlay an empty bitmap for each that is enabled.
#[test]
fn an_overlay_that_is_flattened_and_copied_over_its_image_is_backed_up_as_it_is() {
    let grid = Grid::up("--nodes 12");
    for flatten in
        ["convert --bitmaps -O qcow2 top.qcow2 flat.qcow2", "rebase -b '' top.qcow2; mv top.qcow2 flat.qcow2"]
    {
        create_disk(&grid, 64 * MIB, 64 * MIB);
        back_up(&grid, "vm", "");
        qemu_io(&grid, ["write -P 7 5M 4k".into(), "write -P 0 20M 64k".into()]);
        let name = &bitmaps(&grid)[0];
        let snapshot = "qemu-img create -f qcow2 -F qcow2 -b disk.qcow2 top.qcow2; qemu-img bitmap --add top.qcow2";
        grid.shell(&format!("{snapshot} {name}; qemu-img {flatten}; cp flat.qcow2 disk.qcow2")).succeeds();
        assert!(back_up(&grid, "vm", "").1, "{flatten}");
        assert!(!back_up(&grid, "vm", "").1, "{flatten}");
    }
}

#[test]
fn what_a_backing_file_has_left_in_the_holes_of_a_flattened_image_is_backed_up() {
    let grid = Grid::up("--nodes 12");
    create_disk(&grid, 64 * MIB, 64 * MIB);
    let with_a_hole = "dd if=/dev/zero of=content bs=64k seek=320 count=1 conv=notrunc";
    grid.shell(&format!("{with_a_hole} && qemu-img convert -O qcow2 content disk.qcow2")).succeeds();
    back_up(&grid, "vm", "");
    let script = "
        qemu-img create -f qcow2 base.qcow2 64M; qemu-io -c 'write -P 7 20M 4k' base.qcow2
        qemu-img rebase -u -F qcow2 -b base.qcow2 disk.qcow2
        qemu-img convert --bitmaps -O qcow2 disk.qcow2 flat.qcow2; cp flat.qcow2 disk.qcow2";
    grid.shell(script).succeeds();
    assert!(!back_up(&grid, "vm", "").1, "the bitmap marks the hole");
}

#[test]
fn a_backing_file_that_is_written_or_swapped_means_a_full_read() {
    let grid = Grid::up("");
    create_disk(&grid, 64 * MIB, 64 * MIB);
    grid.shell("mv disk.qcow2 base.qcow2; qemu-img create -f qcow2 -F qcow2 -b base.qcow2 disk.qcow2").succeeds();
    back_up(&grid, "vm", "");
    for change in [
        "qemu-io -c 'write -P 2 20M 4k' base.qcow2",
        "cp base.qcow2 new.qcow2; qemu-io -c 'write -P 3 20M 4k' new.qcow2; qemu-img rebase -u -F qcow2 -b new.qcow2 disk.qcow2",
    ] {
        grid.shell(change).succeeds();
        assert!(back_up(&grid, "vm", "--replace").1, "{change}");
        assert!(!back_up(&grid, "vm", "").1, "{change}");
    }
}

/// Unlike the shipped hook, this one puts its bitmaps into the backing file, and does not look whose it exports.
#[test]
fn no_write_to_an_overlay_is_missed_for_the_bitmap_of_its_backing_file() {
    let grid = Grid::up("");
    create_disk(&grid, 64 * MIB, 64 * MIB);
    write_hook(
        &grid,
        &format!(
            "qemu-img bitmap --add base.qcow2 $GRIDVAULT_NEW_BITMAP; rm -f nbd.pid
             qemu-nbd -rt -k /proc/self/cwd/nbd.sock --pid-file nbd.pid ${{1:+-A}} ${{GRIDVAULT_OLD_BITMAP:+-B $GRIDVAULT_OLD_BITMAP}} disk.qcow2 &
             until test -s nbd.pid; do kill -0 $!; sleep 0.02; done
             echo '{URI}'; read || true; kill $!; wait"
        ),
    );
    let night = |flags: &str| {
        let summary = grid.run(&format!("put vm --json --export-with ./hook {flags}")).json();
        assert_restores(&grid, "vm");
        number(&summary, "read_bytes")
    };
    let new_overlay = || grid.shell("qemu-img create -f qcow2 -F qcow2 -b base.qcow2 disk.qcow2").succeeds();
    grid.shell("mv disk.qcow2 base.qcow2").succeeds();
    new_overlay();
    night("");
    qemu_io(&grid, ["write -P 7 5M 4k".into()]);
    assert!(night("") >= 64 * MIB, "the server does not tell the depth");

    // The chain is as deep as before, if one overlay is committed and another made.
    night("with-depths");
    grid.shell("qemu-img commit disk.qcow2").succeeds();
    new_overlay();
    qemu_io(&grid, ["write -P 8 9M 4k".into()]);
    night("with-depths");

    // An overlay that holds all of the disk's data looks like a disk without a backing file.
    grid.shell("qemu-io --copy-on-read -c 'read 0 64M' disk.qcow2").succeeds();
    night("with-depths");
    qemu_io(&grid, ["write -P 9 30M 4k".into()]);
    night("with-depths");
}

#[test]
fn a_disk_whose_size_is_no_multiple_of_its_least_block_is_stored_or_its_refusal_explained() {
    let grid = Grid::up("--nodes 12");
    fs::write(grid.path("content"), data(recipe(1, 4 * MIB + 512))).unwrap();
    let put = |policy: &str| {
        let blocks = format!("blocksize-minimum=4096 blocksize-preferred=4096 blocksize-error-policy={policy}");
        let run = r#"--run 'gridvault put disk --nbd "$uri"'"#;
        grid.shell(&format!("nbdkit -r -U - --filter=blocksize-policy file content {blocks} {run}"))
    };
    put("allow").succeeds();
    grid.shell("gridvault get disk | cmp - content").succeeds();
    let said = put("error").exits(1).stderr;
    assert!(said.contains("no multiple of its least block of 4096"), "{said}");
}

#[test]
fn a_write_to_a_raw_data_file_behind_the_images_back_is_not_missed() {
    let grid = Grid::up("--nodes 12");
    fs::write(grid.path("content"), data(recipe(1, 64 * MIB))).unwrap();
    grid.shell("qemu-img convert -O qcow2 -o data_file=$PWD/raw,data_file_raw=on content disk.qcow2").succeeds();
    back_up(&grid, "vm", "");
    grid.shell("echo changed | dd of=raw bs=1M seek=30 conv=notrunc").succeeds();
    back_up(&grid, "vm", "");
}

#[test]
fn a_backup_without_deltas_still_names_the_versions_that_a_bitmap_has_spoilt() {
    let grid = Grid::up("--nodes 12");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    back_up(&grid, "vm", "");
    for night in 1..=3 {
        qemu_io(&grid, (1..100).map(|place| format!("write -P {night} {} 512", place * 300 * 1024)));
        back_up(&grid, "vm", "");
    }
    qemu_io(&grid, ["write -P 7 5M 4k".into()]);
    grid.shell(&format!("qemu-img bitmap --clear disk.qcow2 {}", bitmaps(&grid)[0])).succeeds();
    let said = grid.run(&format!("put vm --read-all {HOOK}")).exits(1).stderr;
    assert!(said.contains("from vm version 2 to vm version 4"), "{said}");
    assert_restores(&grid, "vm");
}
