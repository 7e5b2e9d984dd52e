//! Disks over NBD, against QEMU's own server; sparse files and block devices; and the page cache.

use std::{
    fs::{self, File},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    process::{self, Child},
};

use gridvault_os::absent_ranges;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::fs::{Advice, fadvise};
use serde_json::Value;

use crate::harness::{Grid, MIB, Outcome, Signal, data, recipe, send, wait_until};

const URI: &str = "nbd+unix:///?socket=nbd.sock";
const FULL_READ: &str = "the whole disk is read";

/// A `qemu-nbd` that exports `disk.qcow2`.
struct Server(Child);

impl Server {
    fn start(grid: &Grid, flags: &str) -> Self {
        Self::without_depths(grid, &format!("-A {flags}"))
    }

    fn without_depths(grid: &Grid, flags: &str) -> Self {
        let _ = fs::remove_file(grid.path("nbd.pid"));
        // The socket's path must be absolute, and yet short.
        let line = format!("-r -t -f qcow2 -k /proc/self/cwd/nbd.sock --pid-file nbd.pid {flags} disk.qcow2");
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

fn add_bitmap(grid: &Grid, name: &str) {
    grid.shell(&format!("qemu-img bitmap --add disk.qcow2 {name}")).succeeds();
}

/// Backs the disk up, and compares the restore. Returns the summary, and whether it warned of a full read.
#[track_caller]
fn back_up(grid: &Grid, server_flags: &str, key: &str, flags: &str) -> (Value, bool) {
    let server = Server::start(grid, server_flags);
    let outcome = grid.run(&format!("put {key} --nbd {URI} --json {flags}"));
    drop(server);
    let is_full_read = outcome.stderr.contains(FULL_READ);
    let summary = outcome.json();
    assert_restores(grid, key);
    (summary, is_full_read)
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
    add_bitmap(&grid, "c0");
    let (first, _) = back_up(&grid, "", "vm/vda-2030-01-10", "--checkpoint c0");
    assert_eq!(number(&first, "bytes"), bytes);
    assert!(number(&first, "read_bytes") <= 65 * MIB, "{first}");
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
        add_bitmap(&grid, &format!("c{night}"));

        let (key, last) = (format!("vm/vda-2030-01-{}", 10 + night), night - 1);
        let server = Server::start(&grid, &format!("-B c{last}"));
        let base = format!("vm/vda-2030-01-{}", 10 + last);
        let line = format!("put {key} --nbd {URI} --json --checkpoint c{night} --bitmap c{last} --base {base}");
        // The node is frozen first, so that a backup which needs it is still running when it dies.
        let victim = Vec::from_iter(victims.next().filter(|_| night % 3 == 1));
        grid.signal(&victim, Signal::SIGSTOP);
        let outcome = std::thread::scope(|scope| {
            let open_files = || fs::read_dir(format!("/proc/{}/fd", server.0.id())).unwrap().count();
            let (idle, putting) = (open_files(), scope.spawn(|| grid.run(&line)));
            wait_until("the backup has connected", || open_files() > idle || putting.is_finished());
            grid.kill(&victim);
            putting.join().unwrap()
        });
        drop(server);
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
    add_bitmap(&grid, "monday");
    back_up(&grid, "", "vm", "--checkpoint monday");
    fs::write(grid.path("new"), data(recipe(2, MIB))).unwrap();
    // Each of these marks two clusters.
    qemu_io(&grid, (0..20).map(|_| format!("write -s new {} 128k", dice.random_range(0..bytes >> 17) << 17)));
    let (summary, _) = back_up(&grid, "-B monday", "vm", "--bitmap monday");
    assert!(number(&summary, "read_bytes") <= bytes / 20, "{summary}");
}

#[test]
fn a_bitmap_that_cannot_be_trusted_means_a_full_read_and_a_warning() {
    let grid = Grid::up("");
    create_disk(&grid, 64 * MIB, 64 * MIB);
    let begin = |name: &str| {
        add_bitmap(&grid, name);
        back_up(&grid, "", "vm/vda", &format!("--checkpoint {name}"));
    };
    let is_full_read = |name: &str| back_up(&grid, &format!("-B {name}"), "vm/vda", &format!("--bitmap {name}")).1;
    begin("a");
    qemu_io(&grid, ["write -P 1 5M 1k".into()]);
    assert!(back_up(&grid, "", "vm/vda", "--bitmap a").1, "the server does not export it");
    assert!(!is_full_read("a"), "an older version has the checkpoint");
    assert!(back_up(&grid, "-B a", "vm/vdb", "--bitmap a").1, "another disk has the checkpoint");
    assert!(!back_up(&grid, "-B a", "renamed", "--bitmap a --base vm/vda").1);
    fs::write(grid.path("other.toml"), grid.run("token create other --role write").succeeds().stdout).unwrap();
    assert!(back_up(&grid, "-B a", "vm/vda", "--bitmap a --config other.toml").1, "another token has the checkpoint");

    qemu_io(&grid, ["write -P 2 8M 40M".into()]);
    grid.shell("qemu-img bitmap --remove --add disk.qcow2 a").succeeds();
    assert!(is_full_read("a"), "it was made anew");

    begin("b");
    grid.shell("qemu-img resize --shrink disk.qcow2 -128k && qemu-img resize disk.qcow2 +128k").succeeds();
    // QEMU may or may not mark what was cut off. The restore is right either way.
    is_full_read("b");

    begin("c");
    grid.run("rm vm/vda").succeeds();
    assert!(is_full_read("c"), "its version is deleted");
}

/// The leaf across the cut is neither the last nor all in a hole, and the leaves after it have always been zeros.
#[test]
fn a_disk_that_has_shrunk_into_its_data_and_grown_again_is_backed_up_as_it_is() {
    let grid = Grid::up("");
    for lost in [4 << 10, 512] {
        create_disk(&grid, 32 * MIB + lost, 64 * MIB);
        let name = format!("c{lost}");
        add_bitmap(&grid, &name);
        back_up(&grid, "", "vm", &format!("--checkpoint {name}"));
        grid.shell("qemu-img resize --shrink disk.qcow2 32M && qemu-img resize disk.qcow2 64M").succeeds();
        back_up(&grid, &format!("-B {name}"), "vm", &format!("--bitmap {name}"));
    }
}

/// Clones of one template are backed up in the same second, so their checkpoints have the same name. They differ in too
/// little for a sample to notice.
#[test]
fn a_bitmap_never_builds_on_a_clone_whose_name_looks_like_a_time() {
    let grid = Grid::up("");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    add_bitmap(&grid, "c");
    grid.shell("cp disk.qcow2 template.qcow2").succeeds();
    for (own, clone, has_own_backup) in [
        ("vms/jan/vda", "vms/may/vda", true),
        ("hosts/mon", "hosts/sat", false),
        ("customer-1700000001", "customer-1700000002", false),
        ("clone-2030-01-10", "clone-2030-01-11", true),
        ("born-2030-01-10", "born-2030-01-11", false),
    ] {
        if has_own_backup {
            back_up(&grid, "", own, "--checkpoint c");
        }
        qemu_io(&grid, ["write -P 1 5M 1k".into()]);
        back_up(&grid, "", clone, "--checkpoint c");
        grid.shell("cp template.qcow2 disk.qcow2").succeeds();
        assert_eq!(back_up(&grid, "-B c", own, "--bitmap c").1, !has_own_backup, "{own}");
    }
}

#[test]
fn a_bitmap_never_builds_on_a_clone_whose_number_follows_the_time() {
    let grid = Grid::up("");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    add_bitmap(&grid, "c");
    grid.shell("cp disk.qcow2 template.qcow2").succeeds();
    for (series, clone, own) in
        [("a", "T0300-101", "T0300-102"), ("b", "T0300.0", "T0300.1"), ("c", "-100101", "-100102")]
    {
        qemu_io(&grid, ["write -P 1 5M 1k".into()]);
        back_up(&grid, "", &format!("{series}/20300110{clone}"), "--checkpoint c");
        grid.shell("cp template.qcow2 disk.qcow2").succeeds();
        assert!(back_up(&grid, "-B c", &format!("{series}/20300110{own}"), "--bitmap c").1, "{own}");
        // It builds on the backup that `--base` names, though the clone's is the latest.
        back_up(&grid, "", &format!("{series}/20300111{own}"), "--checkpoint c");
        back_up(&grid, "", &format!("{series}/20300112{clone}"), "");
        let flags = format!("--bitmap c --base {series}/20300111{own}");
        assert!(!back_up(&grid, "-B c", &format!("{series}/20300112{own}"), &flags).1, "{own}");
    }
}

#[test]
fn a_bitmap_is_not_believed_past_a_night_that_may_have_made_it_anew() {
    let grid = Grid::up("");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    add_bitmap(&grid, "c");
    for (series, usual, late) in [("a/203001", "-030000", "-030001"), ("b/2030-01-", "_0300", "_0301")] {
        let key = |day: u32, time: &str| format!("{series}{day}{time}");
        let on_top_of = |day| format!("--bitmap c --base {}", key(day, usual));
        back_up(&grid, "", &key(10, usual), "--checkpoint c");
        assert!(!back_up(&grid, "-B c", &key(11, usual), &on_top_of(10)).1, "{series}");
        back_up(&grid, "", &key(11, late), "--checkpoint c");
        assert!(back_up(&grid, "-B c", &key(12, usual), "--bitmap c").1, "{series}");
        assert!(back_up(&grid, "-B c", &key(12, usual), &on_top_of(10)).1, "{series}");
        // The name is still known to have been used twice.
        back_up(&grid, "", &key(13, usual), "--checkpoint c");
        assert!(back_up(&grid, "-B c", &key(14, usual), "--bitmap c").1, "{series}");
        assert!(back_up(&grid, "-B c", &key(14, usual), &on_top_of(13)).1, "{series}");
    }
}

/// Writes too little for the sample to notice, and makes the bitmap anew, so that it does not mark that.
fn write_and_forget(grid: &Grid, bitmap: &str, pattern: u8) {
    qemu_io(grid, [format!("write -P {pattern} 5M 4k")]);
    grid.shell(&format!("qemu-img bitmap --remove --add disk.qcow2 {bitmap}")).succeeds();
}

#[test]
fn a_name_that_was_used_again_under_any_other_key_is_not_believed() {
    let grid = Grid::up("");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    for (pattern, [first, second, third]) in (1..).zip([
        ["vm/mon", "vm/sun", "vm/mon"],
        ["daily/vm", "before-the-upgrade", "daily/vm"],
        ["2030-01-10_03h00", "2030-01-12_03h01", "2030-01-13_03h00"],
    ]) {
        let name = format!("c{pattern}");
        add_bitmap(&grid, &name);
        back_up(&grid, "", first, &format!("--checkpoint {name}"));
        write_and_forget(&grid, &name, pattern);
        back_up(&grid, "", second, &format!("--checkpoint {name}"));
        let is_full_read = |base| back_up(&grid, &format!("-B {name}"), third, &format!("--bitmap {name} {base}")).1;
        assert!(is_full_read(String::new()) && is_full_read(format!("--base {first}")), "{third}");
        assert!(!is_full_read(format!("--base {second}")), "{third}");
    }
}

#[test]
fn a_name_that_was_used_again_is_not_believed_once_that_version_is_deleted() {
    let grid = Grid::up("");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    let token = grid.run("token create host --role append --prefix vm").succeeds().stdout;
    fs::write(grid.path("host.toml"), token).unwrap();
    add_bitmap(&grid, "a");
    back_up(&grid, "", "vm", "--checkpoint a --config host.toml");
    assert!(!back_up(&grid, "-B a", "vm", "--bitmap a --config host.toml").1);
    write_and_forget(&grid, "a", 1);
    let (second, _) = back_up(&grid, "", "vm", "--checkpoint a --config host.toml");
    grid.run(&format!("rm vm --version {}", second["version"])).succeeds();
    assert!(back_up(&grid, "-B a", "vm", "--bitmap a --config host.toml").1);
}

#[test]
fn a_name_that_a_dated_series_or_a_base_has_had_before_is_not_believed() {
    let grid = Grid::up("");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    for (pattern, [first, second, third, base]) in
        (1..).zip([["vm/2030-01-06", "vm/2030-01-13", "vm/2030-01-21", ""], ["one", "two", "three", "--base one"]])
    {
        let name = format!("c{pattern}");
        add_bitmap(&grid, &name);
        back_up(&grid, "", first, &format!("--checkpoint {name}"));
        back_up(&grid, "", second, &format!("--checkpoint {name} {base}"));
        // The bitmap is made anew for a backup that fails.
        write_and_forget(&grid, &name, pattern);
        assert!(back_up(&grid, &format!("-B {name}"), third, &format!("--bitmap {name} --base {second}")).1, "{third}");
    }
}

#[test]
fn a_name_that_was_used_again_is_not_believed_though_that_export_could_not_be_opened() {
    let grid = Grid::up("");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    add_bitmap(&grid, "a");
    back_up(&grid, "", "vm", "--checkpoint a");
    write_and_forget(&grid, "a", 1);
    grid.run(&format!("put vm --nbd {URI} --checkpoint a")).exits(1);
    assert!(back_up(&grid, "-B a", "vm", "--bitmap a").1);
}

#[test]
fn a_name_that_was_used_again_is_not_believed_once_that_version_has_expired() {
    let grid = Grid::up("");
    create_disk(&grid, 32 * MIB, 32 * MIB);
    add_bitmap(&grid, "a");
    back_up(&grid, "", "vm", "--checkpoint a --lock-for 1d");
    write_and_forget(&grid, "a", 1);
    back_up(&grid, "", "vm", "--checkpoint a");
    back_up(&grid, "", "vm", "--checkpoint b");
    grid.run("expire vm --together --trust-dates --keep-last 1").succeeds();
    assert!(back_up(&grid, "-B a", "vm", "--bitmap a").1);
}

#[test]
fn a_server_that_is_absent_silent_or_failing_stores_nothing() {
    let grid = Grid::up("");
    create_disk(&grid, 8 * MIB, 8 * MIB);
    let put = |flags: &str| -> Outcome { grid.run(&format!("put vm --nbd {URI} {flags}")).exits(1) };
    assert!(put("").stderr.contains("cannot open nbd+unix"));
    let server = Server::start(&grid, "");
    send(server.0.id(), Signal::SIGSTOP);
    assert!(put("--timeout 1s").stderr.contains("silent"));
    drop(server);

    // The reading of one sector fails. QEMU then reports that, or hangs up.
    let image = r#"json:{"driver":"raw","file":{"driver":"blkdebug","image":{"driver":"file","filename":"content"},
        "inject-error":[{"event":"read_aio","errno":5,"sector":9000}]}}"#;
    grid.shell(&format!("rm disk.qcow2 && qemu-img create -f qcow2 -F raw -b '{image}' disk.qcow2")).succeeds();
    let _server = Server::start(&grid, "");
    assert!(put("").stderr.contains("cannot read the input"));
    assert!(grid.versions("vm").is_empty());
    grid.run("put vm content --bitmap a").exits(2);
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
    add_bitmap(&grid, "a");
    back_up(&grid, "-A", "vm", "--checkpoint a");
    grid.shell("mv disk.qcow2 base.qcow2; qemu-img create -f qcow2 -F qcow2 -b base.qcow2 disk.qcow2").succeeds();
    qemu_io(&grid, ["write -P 7 5M 4k".into()]);
    add_bitmap(&grid, "b");
    assert!(back_up(&grid, "-A -B a", "vm", "--checkpoint b --bitmap a").1);
    qemu_io(&grid, ["write -P 8 9M 4k".into()]);
    assert!(!back_up(&grid, "-A -B b", "vm", "--bitmap b").1);
}

#[test]
fn no_write_to_an_overlay_is_missed_for_the_bitmap_of_its_backing_file() {
    let grid = Grid::up("");
    create_disk(&grid, 64 * MIB, 64 * MIB);
    let put = |flags: &str| drop(grid.run(&format!("put vm --nbd {URI} {flags}")).succeeds());
    let new_overlay = || grid.shell("qemu-img create -f qcow2 -F qcow2 -b base.qcow2 disk.qcow2").succeeds();
    add_bitmap(&grid, "a");
    let server = Server::without_depths(&grid, "");
    put("--checkpoint a");
    drop(server);
    grid.shell("mv disk.qcow2 base.qcow2").succeeds();
    new_overlay();
    qemu_io(&grid, ["write -P 7 5M 4k".into()]);
    let server = Server::without_depths(&grid, "-B a");
    put("--bitmap a");
    drop(server);
    assert_restores(&grid, "vm");

    // The chain is as deep as before, if one overlay is committed and another made.
    grid.shell("qemu-img bitmap --add base.qcow2 b").succeeds();
    back_up(&grid, "", "vm", "--checkpoint b");
    grid.shell("qemu-img commit disk.qcow2").succeeds();
    new_overlay();
    qemu_io(&grid, ["write -P 8 9M 4k".into()]);
    let (summary, _) = back_up(&grid, "-B b", "vm", "--bitmap b");
    assert!(number(&summary, "read_bytes") < 16 * MIB, "{summary}");
}

#[test]
fn a_name_that_is_given_to_two_checkpoints_is_never_believed() {
    let grid = Grid::up("");
    create_disk(&grid, 64 * MIB, 64 * MIB);
    add_bitmap(&grid, "a");
    back_up(&grid, "", "vm", "--checkpoint a");
    for (night, flags) in (1..).zip(["--checkpoint a --replace", "--checkpoint a --replace", "--checkpoint b"]) {
        // The bitmap is made anew for a backup that fails.
        qemu_io(&grid, [format!("write -P {night} 5M 4k")]);
        grid.shell("qemu-img bitmap --remove --add disk.qcow2 a").succeeds();
        assert!(back_up(&grid, "-B a", "vm", &format!("--bitmap a {flags}")).1);
    }
}
