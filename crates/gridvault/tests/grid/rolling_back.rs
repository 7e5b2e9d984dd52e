//! Restores over what is there: they fetch and write only what differs, resume, and delete only what they may.

mod at_random;
mod disks;
mod reach;
mod refusals;
mod sparse;

use std::sync::atomic::Ordering::Relaxed;

use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    harness::{Grid, MIB},
    odd_files::{assert_prints, through_fuse},
};

/// A grid, and a function that runs a line over a link to it, and gives the percentage of `bytes` that has crossed that.
fn grid_with_a_meter(bytes: u64) -> (Grid, impl Fn(&Grid, &str) -> f64) {
    let grid = Grid::up("--nodes 12");
    grid.run("secret create key").succeeds();
    let carried = grid.slow_link(200_000_000);
    let meter = move |grid: &Grid, line: &str| {
        let before = carried.load(Relaxed);
        grid.run(&format!("{line} --config grid/far.toml")).succeeds();
        (carried.load(Relaxed) - before) as f64 * 100.0 / bytes as f64
    };
    (grid, meter)
}

fn write_noise(grid: &Grid, name: &str, bytes: u64, dice: &mut StdRng) {
    let mut data = vec![0; bytes as usize];
    dice.fill_bytes(&mut data);
    std::fs::create_dir_all(grid.path(name).parent().unwrap()).unwrap();
    std::fs::write(grid.path(name), data).unwrap();
}

/// Overwrites `count` stretches of 128 KiB, 10 MiB apart, and keeps the file's time.
const SCRIBBLE: &str = r#"scribble() { touch -r $1 time; for at in $(seq $2); do
    dd if=/dev/urandom of=$1 bs=128K seek=$((at * 80 - 70)) count=1 conv=notrunc status=none; done; touch -r time $1; }"#;

/// The second night changes a few bytes of many leaves, which become deltas.
const NUDGE: &str = r#"nudge() { for at in $(seq 0 50 9000); do
    printf night | dd of=$1 bs=4K seek=$at conv=notrunc status=none; done; }"#;

#[test]
fn a_disk_of_which_a_hundredth_differs_is_mended_for_three_hundredths() {
    let (grid, meter) = grid_with_a_meter(64 * MIB);
    for (key, secret) in [("plain", ""), ("sealed", "--secret key")] {
        write_noise(&grid, "disk", 64 * MIB, &mut StdRng::seed_from_u64(1));
        let put = format!("gridvault put {key} disk {secret}");
        grid.shell(&format!("set -e; {NUDGE}; {SCRIBBLE}; {put}; nudge disk; {put}; cp disk live; scribble live 5"))
            .succeeds();
        let percent = meter(&grid, &format!("get {key} live --in-place {secret}"));
        assert!((0.9..3.0).contains(&percent), "{key}: {percent}");
        grid.shell("cmp disk live").succeeds();
    }
}

#[test]
fn a_tree_of_which_a_hundredth_differs_is_mended_for_three_hundredths() {
    let (grid, meter) = grid_with_a_meter(64 * MIB);
    let dice = &mut StdRng::seed_from_u64(2);
    for (key, secret) in [("plain", ""), ("sealed", "--secret key")] {
        write_noise(&grid, "in/database", 40 * MIB, dice);
        (0..100).for_each(|number| write_noise(&grid, &format!("in/photos/{number}"), 200_000, dice));
        (0..1000).for_each(|number| write_noise(&grid, &format!("in/notes/{number:03}"), 5000, dice));
        let backup = format!("gridvault backup {key} in {secret}");
        let script = format!(
            "set -e; {NUDGE}; {SCRIBBLE}; {backup}; nudge in/database; {backup}; rm -rf live; cp -a in live
            scribble live/database 3; rm live/photos/7 live/notes/10?; tr a b <in/notes/500 >live/notes/500
            touch -r in/notes/500 live/notes/500; touch start"
        );
        grid.shell(&script).succeeds();
        let percent = meter(&grid, &format!("restore {key} live {secret}"));
        assert!((0.9..3.0).contains(&percent), "{key}: {percent}");
        let written = grid.shell("diff -r in live && find live -type f -cnewer start | wc -l").succeeds();
        assert_eq!(written.text().trim(), "13");
    }
}

/// `--replace` gathers the hashes into a new list.
#[test]
fn small_files_beside_dead_bytes_are_known_to_be_right_and_their_former_contents_are_not() {
    let (grid, meter) = grid_with_a_meter(600 * 60_000);
    let dice = &mut StdRng::seed_from_u64(4);
    (0..600).for_each(|number| write_noise(&grid, &format!("in/{number}"), 60_000, dice));
    for (key, secret) in [("plain", ""), ("sealed", "--secret key")] {
        grid.shell(&format!("gridvault backup {key} in {secret} && rm -rf live && cp -a in live")).succeeds();
        for night in 1..=4 {
            let edited = rand::seq::index::sample(dice, 600, 40);
            edited.iter().for_each(|number| write_noise(&grid, &format!("in/{number}"), 60_000, dice));
            let replace = if night == 3 { "--replace" } else { "" };
            let script =
                format!("gridvault backup {key} in {secret} {replace} && gridvault restore {key} live {secret}");
            grid.shell(&format!("{script} && diff -r in live")).succeeds();
            if night % 2 == 0 {
                let percent = meter(&grid, &format!("restore {key} live {secret}"));
                assert!(percent < 3.0, "{key}, night {night}: {percent}");
            }
        }
    }
}

/// The limit on a file's size ends the program as a kill would, at a known place.
#[test]
fn what_is_killed_at_nine_tenths_goes_on_for_under_fifteen_hundredths() {
    let (grid, meter) = grid_with_a_meter(60 * MIB);
    write_noise(&grid, "in/disk", 60 * MIB, &mut StdRng::seed_from_u64(3));
    grid.shell("gridvault backup tree in && gridvault put disk in/disk && mkdir single").succeeds();
    for (line, folder) in [("restore tree out", "out"), ("get disk single/disk --in-place", "single")] {
        let killed = grid.shell(&format!("prlimit --core=0 --fsize={} gridvault {line}; kill -l $?", 54 * MIB));
        assert_eq!(killed.stdout, b"XFSZ\n");
        let percent = meter(&grid, line);
        assert!((9.0..15.0).contains(&percent), "{line}: {percent}");
        grid.shell(&format!("diff -r in {folder}")).succeeds();
    }
}

#[test]
fn what_is_right_takes_no_room() {
    let script = r#"
        mkdir in; head -c 4M /dev/urandom >in/large; ln in/large in/link; ln -s large in/pointer; seq 99 | split -l1 - in/x
        gridvault backup tree in; new_ext4 small; gridvault restore tree small/out
        chmod 640 small/out/large small/out/xaa; cat /dev/zero >small/filler || :
        gridvault restore tree small/out; diff -r in small/out; stat -c '%a %h' small/out/large small/out/xaa"#;
    assert_prints(script, "644 2 644 1");
}

#[test]
fn a_file_that_others_can_reach_is_not_kept_but_copied() {
    let script = r#"
        mkdir in; for name in linked owned open; do head -c 99K /dev/urandom >in/$name; done; chmod 600 in/*
        gridvault backup tree in; cp -a in out; chmod 644 out/linked; ln out/linked outside
        chown 1234 out/owned; chmod 666 out/open; exec 3<>out/owned 4<>out/open
        gridvault restore tree out 2>log; echo late >&3; echo late >&4
        diff -r in out; stat -c '%a %u %h' outside out/*; grep -o 'of which 297.0 KiB' log"#;
    assert_prints(script, "644 0 1 600 0 1 600 0 1 600 0 1 of which 297.0 KiB");
}

/// The share gives other bytes once it has given each of the file's.
#[test]
fn a_file_that_changes_after_it_was_compared_lends_no_bytes() {
    let quirks = r#"
    given = 0
    def open(self, path, flags):
        if self.given >= 3000000 and path.endswith("data"): open(path, "r+b").write(bytes(3000000)); open("changed", "w")
        return os.open(path, flags)
    def getattr(self, path, fh=None): return super().getattr(path) | {"st_ctime": 1, "st_mtime": 1}
    def read(self, path, size, offset, fh):
        data = os.pread(fh, size, offset); self.given += len(data); return data"#;
    let script = r#"
        mkdir in; head -c 4000000 /dev/urandom >in/data; gridvault backup tree in; head -c 3000000 in/data >real/data
        gridvault restore tree view; cmp in/data real/data; ls changed"#;
    assert_prints(&(through_fuse(quirks) + script), "changed");
}

#[test]
fn a_draft_that_is_not_what_it_seems_gives_nothing_away() {
    let script = r#"
        mkdir in; truncate -s 1M in/data; head -c 16M /dev/urandom >>in/data; gridvault backup tree in
        for spoil in 'dd if=/dev/urandom bs=9 count=1 conv=notrunc of=$draft' 'ln $draft outside' 'chown 1234 $draft'; do
            rm -rf out; prlimit --core=0 --fsize=5000000 gridvault restore tree out || draft=$(echo out/.gridvault-*.partial)
            eval "$spoil"; exec 3<$draft; gridvault restore tree out; diff -r in out; test out/data -ef /dev/fd/3 || echo new
        done; stat -c %s outside"#;
    assert_prints(script, "new new new 5000000");
}

#[test]
fn in_place_mends_a_device_and_leaves_its_end() {
    let script = r#"
        head -c 3M /dev/urandom >disk; truncate -s 6M disk; gridvault put vm disk
        head -c 8M /dev/urandom >image; dd if=disk of=image bs=1M count=2 conv=notrunc status=none; tail -c 2M image >end
        device=$(losetup -f --show image); trap "losetup -d $device" EXIT
        gridvault get vm $device --in-place 2>log; cat disk end | cmp - $device; grep -c 'of which [12].. MiB' log
        head -c 9M /dev/zero | gridvault put large; gridvault get large $device --in-place || echo $?"#;
    assert_prints(script, "1 1");
}

/// Thin storage runs full, and is mended. The first run's pages are then clean in the cache, and not on the drive.
#[test]
fn what_a_failed_drive_never_got_is_not_taken_for_right() {
    let script = r#"
        mkdir in thin out; for name in 1 2 3 4 5 6; do head -c 5M /dev/urandom >in/$name; done; cat in/* >image
        gridvault backup tree in; gridvault put disk image; mount -t tmpfs -o size=100m none thin
        twice() { cat /dev/zero >thin/other || :; gridvault "$@" || echo failed; rm thin/other; gridvault "$@"; }
        for line in 'restore tree out/in' 'get disk out/image --in-place'; do
            truncate -s 80M thin/drive; mkfs.ext4 -q -b4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 thin/drive
            fallocate -l 16M thin/drive; fallocate -o 32M -l 12M thin/drive; mount -o loop thin/drive out
            twice $line; umount out; mount -o loop thin/drive out; made=$(cd out; echo i*); diff -r $made out/$made
            umount out; rm thin/drive
        done
        truncate -s 80M thin/drive; device=$(losetup -f --show thin/drive); exec 7<$device; losetup -d $device
        twice get disk $device --in-place; cmp -n 30M image thin/drive"#;
    assert_prints(script, "failed failed failed");
}

/// The device keeps its cache while it is open, and its first pages are mapped besides.
#[test]
fn a_device_that_was_written_behind_its_cache_is_rolled_back() {
    let script = r#"
        head -c 20M /dev/urandom | tee image >drive; gridvault put disk image
        device=$(losetup -f --show drive); exec 7<$device; losetup -d $device; cmp image $device
        python3 -c 'import mmap, os, sys
pages = mmap.mmap(7, 1 << 20, prot=mmap.PROT_READ); pages.read()
sys.exit(os.system(sys.argv[1]) != 0)' "head -c 5M /dev/urandom | dd of=drive conv=notrunc && gridvault get disk $device --in-place"
        cmp image drive && echo same"#;
    assert_prints(script, "same");
}

#[test]
fn in_place_says_what_it_has_left_and_refuses_what_it_cannot_mend() {
    let script = r#"
        head -c 9M /dev/urandom >disk; gridvault put vm disk; new_ext4 small; mkfifo pipe; ln -s nowhere link; echo old >busy
        gridvault get vm small/disk --in-place 2>&1 | grep -o 'small/disk is half restored'
        for target in pipe link - . busy; do gridvault get vm $target --in-place 3>>busy || echo $?; done; cat busy
        gridvault get vm --in-place || echo $?; test -e nowhere || echo none"#;
    assert_prints(script, "small/disk is half restored 1 1 1 1 1 old 2 none");
}

#[test]
fn delete_spares_what_was_left_out_and_what_lies_elsewhere() {
    let script = r#"
        mkdir -p in/{kept,cache,skipped} elsewhere; mount -t tmpfs none in/skipped; touch in/{kept/file,cache/keep} elsewhere/file
        gridvault backup tree in --one-file-system --exclude '*.tmp' --exclude cache/ --exclude '!cache/keep'
        gridvault restore tree out; cd out; mkdir -p new/{deep,bound,mounted,pure/deep} lost+found
        mount --bind ../elsewhere new/bound; mount -t tmpfs none new/mounted; ln -s ../elsewhere link
        touch {.,kept,cache,skipped,new/deep,new/mounted,new/pure/deep}/extra new/deep/a.tmp pinned
        mount --bind ../elsewhere/file pinned; cd ..; find out >before
        gridvault restore tree out --delete --dry-run | sort; find out | cmp - before; echo /
        gridvault restore tree out --delete; cd out; find . ../elsewhere -name lost+found -o -type f | LC_ALL=C sort; ls -d lost*"#;
    let doomed = "extra kept/extra link new/deep/extra new/pure new/pure/deep new/pure/deep/extra";
    let left = "../elsewhere/file ./cache/extra ./cache/keep ./kept/file ./lost+found ./new/bound/file ./new/deep/a.tmp \
                ./new/mounted/extra ./pinned ./skipped/extra lost+found";
    assert_prints(script, &format!("{doomed} / {left}"));
}

#[test]
fn delete_keeps_to_the_named_paths_and_out_of_what_is_or_was_mounted() {
    let script = r#"
        mkdir -p in/{a,b,was,is}; mount -t tmpfs none in/was; touch in/{a,b,was,is}/file; gridvault backup tree in
        mkdir -p out/{a,b,was,is}; mount -t tmpfs -o mode=755 none out/is; touch out/{.,a,b,was,is}/extra
        gridvault restore tree out a is was --delete --into-mounts; find out -name extra | sort"#;
    assert_prints(script, "out/b/extra out/extra out/is/extra out/was/extra");
}

#[test]
fn delete_spares_the_grid_and_the_cache() {
    let script = r#"
        mkdir in; touch in/file; gridvault backup tree in; mkdir gridvault-fingerprints
        gridvault restore tree . --delete --allow-unrelated --dry-run | grep -e ^grid -e ^in"#;
    assert_prints(script, "in/file in");
}

#[test]
fn delete_refuses_a_version_whose_lacks_prove_nothing() {
    let script = r#"
        mkdir -p in/closed empty out; touch in/file out/extra; chmod 700 in/closed; chmod a+r grid/client.toml; chmod a+x grid
        as_user gridvault backup incomplete in || :; gridvault backup hollow empty --allow-empty
        for key in incomplete hollow; do for flag in '' --dry-run; do
            gridvault restore $key out --delete $flag 2>&1 | grep -c 'nothing is restored or deleted'
        done; done
        gridvault restore hollow out --dry-run || echo $?; ls out"#;
    assert_prints(script, "1 1 1 1 2 extra");
}

#[test]
fn nothing_is_deleted_unless_all_is_restored() {
    let script = r#"
        mkdir in; head -c 9M /dev/urandom >in/thesis; gridvault backup tree in
        new_ext4 small; mkdir small/out; echo only >small/out/thesis.renamed
        gridvault restore tree small/out --delete --allow-unrelated || echo $?; ls -A small/out"#;
    assert_prints(script, "1 thesis.renamed");
}

#[test]
fn delete_does_not_take_another_spelling_for_another_file() {
    let quirks = r#"
    def find(self, path):
        return real + "/" + next((name for name in os.listdir(real) if name.lower() == path[1:].lower()), path[1:])"#;
    let script = r#"
        mkdir in; echo 1 >in/readme; gridvault backup tree in; echo 2 >real/README
        gridvault restore tree view --delete --allow-unrelated || echo $?; cat real/*"#;
    assert_prints(&(through_fuse(quirks) + script), "1 1");
}

#[test]
fn an_ordinary_user_deletes_read_only_folders_and_mends_read_only_files() {
    let script = r#"
        mkdir -p in/fixed home; echo 1 >in/fixed/file; chmod 444 in/fixed/file; chmod 555 in/fixed; gridvault backup tree in
        chown 1234 home; chmod a+r grid/client.toml; chmod a+x grid; as_user gridvault restore tree home/out
        mkdir -p home/out/fixed/new/deep; touch home/out/fixed/{file,new/deep/extra}; chown -R 1234 home; chmod -R a-w home/out/fixed
        as_user gridvault restore tree home/out --delete; diff -r in home/out; stat -c %a home/out/fixed{,/file}"#;
    assert_prints(script, "555 444");
}
