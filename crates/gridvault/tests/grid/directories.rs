//! `backup`, `restore` and `files`, on a real file system.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs::{self, File, Permissions},
    future::ready,
    io::{Read, Write},
    ops::Range,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt, PermissionsExt, lchown, symlink},
        net::UnixListener,
    },
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
};

use gridvault_api::{Health, Root};
use gridvault_client::{Client, Options, PutOptions};
use gridvault_directory::{Encoded, Entry, Kind, MARK};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::fs::{AtFlags, CWD, FileType, Mode, Timespec, Timestamps, XattrFlags};

use crate::harness::{Grid, MIB, data, recipe, wait_until};

/// The record that follows the contents if nothing was left out: four empty lists, a flag, the path of `in` with its
/// length, and its own length.
fn omissions_bytes(grid: &Grid) -> u64 {
    let path_bytes = grid.path("in").canonicalize().unwrap().as_os_str().len() as u64;
    5 + path_bytes + (1 + u64::from(path_bytes >= 128)) + 8
}

/// All that a restore promises, for each path.
fn survey(top: &Path) -> BTreeMap<PathBuf, String> {
    let (mut found, mut unseen, mut firsts) = (BTreeMap::new(), vec![PathBuf::new()], BTreeMap::new());
    while let Some(name) = unseen.pop() {
        let path = top.join(&name);
        let about = path.symlink_metadata().unwrap();
        if about.is_dir() {
            let mut names: Vec<_> = path.read_dir().unwrap().map(|it| name.join(it.unwrap().file_name())).collect();
            names.sort();
            unseen.extend(names);
        }
        let contents =
            about.is_file().then(|| gridvault_block::Block::leaf(fs::read(&path).unwrap()).address(Default::default()));
        let mut attribute = [0; 16];
        let attribute =
            rustix::fs::lgetxattr(&path, "user.colour", &mut attribute).map(|length| attribute[..length].to_vec());
        let first = firsts.entry(about.ino()).or_insert(name.clone());
        let numbers = (about.mode(), about.uid(), about.gid(), about.mtime(), about.mtime_nsec(), about.rdev());
        found.insert(name, format!("{numbers:?} {contents:?} {:?} {attribute:?} {first:?}", path.read_link().ok()));
    }
    found
}

#[track_caller]
fn assert_restores(grid: &Grid, key: &str) {
    let _ = fs::remove_dir_all(grid.path("out"));
    grid.run(&format!("restore {key} out")).succeeds();
    let [restored, original] = ["out", "in"].map(|top| survey(&grid.path(top)));
    assert_eq!(restored.len(), original.len());
    restored.iter().zip(&original).for_each(|(restored, original)| assert_eq!(restored, original));
}

fn write(path: PathBuf, contents: impl AsRef<[u8]>) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, contents).unwrap();
}

fn a_tree_of_oddities(top: &Path) {
    let at = |name: &str| top.join(name);
    write(at("a/b/large"), data(recipe(1, 5 * MIB)));
    write(at("a/empty"), "");
    write(at("a/set-id"), "#!/bin/sh");
    fs::create_dir(at("hollow")).unwrap();
    for name in
        [&b"not \xff\xfe utf-8"[..], b"new\nline", b"-rf", b"back\\slash", b"...", &[b'x'; 255], "żółć".as_bytes()]
    {
        write(top.join(OsStr::from_bytes(name)), name);
    }
    symlink("a/b", at("link")).unwrap();
    symlink("/nowhere", at("dangling")).unwrap();
    fs::hard_link(at("a/b/large"), at("twin")).unwrap();
    fs::hard_link(at("dangling"), at("a/dangling")).unwrap();
    rustix::fs::mknodat(CWD, at("fifo"), FileType::Fifo, Mode::RUSR, 0).unwrap();
    let sparse = File::create(at("sparse")).unwrap();
    sparse.write_all_at(b"island", 9 * MIB).unwrap();
    sparse.set_len(20 * MIB).unwrap();
    // Not every system and not every user can have these.
    let _ = UnixListener::bind(at("socket"));
    let _ = rustix::fs::mknodat(CWD, at("null"), FileType::CharacterDevice, Mode::RUSR, rustix::fs::makedev(1, 3));
    for name in ["a/set-id", "a/b", "link"] {
        let _ = lchown(at(name), Some(1234), Some(5678));
        let _ = rustix::fs::lsetxattr(at(name), "user.colour", b"blue\0", XattrFlags::empty());
    }
    fs::set_permissions(at("a/set-id"), Permissions::from_mode(0o6551)).unwrap();
    fs::set_permissions(at("hollow"), Permissions::from_mode(0o1555)).unwrap();
    for (name, tv_sec) in [("a/empty", -1_000_000), ("link", 1_000_000_000), ("a", 4_000_000_000), ("fifo", 7)] {
        let time = Timespec { tv_sec, tv_nsec: 123_456_789 };
        let times = Timestamps { last_access: time, last_modification: time };
        rustix::fs::utimensat(CWD, at(name), &times, AtFlags::SYMLINK_NOFOLLOW).unwrap();
    }
}

#[test]
fn a_directory_comes_back_as_it_was() {
    let grid = Grid::up("");
    a_tree_of_oddities(&grid.path("in"));
    let summary = grid.run("backup odd in --json").json();
    assert!(summary["bytes"].as_u64().unwrap() < 6 * MIB, "holes and further links take no room");
    assert_restores(&grid, "odd");
    assert!(grid.path("out/sparse").metadata().unwrap().blocks() * 512 < MIB);
    grid.run("restore odd out").succeeds();
    assert_eq!(survey(&grid.path("out")), survey(&grid.path("in")));

    // One link alone is the whole file.
    grid.run("restore odd part twin").succeeds();
    grid.run("restore odd part a/empty").succeeds();
    assert!(fs::read(grid.path("part/twin")).unwrap() == data(recipe(1, 5 * MIB)));
    assert_eq!(Vec::from_iter(survey(&grid.path("part")).into_keys()), ["", "a", "a/empty", "twin"].map(PathBuf::from));
    grid.run("restore odd part a/missing").exits(3);

    let paths = |line: &str| Vec::from_iter(grid.run(line).json_lines().iter().map(|file| file["path"].clone()));
    assert_eq!(paths("files odd a/b --json"), ["a/b", "a/b/large"]);
    assert_eq!(grid.run("files odd").succeeds().text().lines().count() as u64, summary["files"]);
    grid.run("backup odd in --replace --exclude /* --exclude !/a --exclude b/ --exclude *ing").succeeds();
    assert_eq!(paths("files odd --json"), ["a", "a/empty", "a/set-id"]);
    assert_eq!(grid.run("ls --versions --json").json()["version"], 2);

    grid.run("verify odd").succeeds();
    assert!(grid.run("get odd").exits(1).stderr.contains("gridvault restore"));
    grid.run("put stream --allow-empty").succeeds();
    assert!(grid.run("restore stream out").exits(1).stderr.contains("gridvault get"));
    grid.run("backup odd in/a/empty").exits(1);
    grid.run("backup stream in/hollow --allow-empty --lock-for 1h").succeeds();
    grid.run("restore stream hollow").succeeds();
    grid.run("rm stream").exits(77);

    // Deeper than a path may be long.
    let deep = "for n in $(seq 60); do d=$(printf %0100d $n); mkdir $d; cd -P $d; done; echo bottom > file";
    fs::create_dir(grid.path("deep")).unwrap();
    assert!(Command::new("bash").args(["-ec", deep]).current_dir(grid.path("deep")).status().unwrap().success());
    grid.run("backup deep deep").succeeds();
    grid.run("restore deep deep-again").succeeds();
    assert_eq!(grid.run("backup deep deep-again --json").json()["read_bytes"], 7);
}

#[test]
fn a_tree_is_kept_to_a_depth_of_2048_and_a_deeper_one_is_incomplete() {
    let grid = Grid::up("--nodes 12");
    let descend = |top: &str, then: &str| {
        let steps = "[(os.makedirs('d', exist_ok=True), os.chdir('d')) for _ in range(2047)]";
        grid.shell(&format!(r#"mkdir -p {top}; cd {top}; python3 -c "import os; {steps}; {then}""#)).succeeds().stdout
    };
    descend("in", "open('file', 'w').write('bottom')");
    grid.run("backup deep in").succeeds();
    grid.run("restore deep out").succeeds();
    assert_eq!(descend("out", "print(open('file').read())"), b"bottom\n");
    descend("in", "os.makedirs('one/more')");
    assert!(grid.run("backup deep in").exits(1).stderr.contains("2048 directories deep"));
    grid.shell("rm -rf in out").succeeds();
}

#[test]
fn later_nights_read_and_store_only_what_has_changed() {
    let grid = Grid::up("");
    let file = |number: u64| grid.path(&format!("in/{}/{number}", number % 37));
    let bytes = |number: u64| if number.is_multiple_of(500) { MIB } else { number % 9000 };
    (0..3000).for_each(|number| write(file(number), data(recipe(number, bytes(number) + 3000))));
    let back_up = || {
        let summary = grid.run("backup many in --json").json();
        grid.run("expire many --keep-last 1").succeeds();
        summary
    };
    let first = back_up();
    assert!(grid.status().blocks < 600, "small files share their blocks");
    let same = back_up();
    assert_eq!([&same["read_files"], &same["new_bytes"]], [0, 0]);
    assert_eq!(same["address"], first["address"]);

    for night in 1..4 {
        // Even a change that leaves the size and the time as they were.
        let sly = File::options().write(true).open(file(night)).unwrap();
        let modified = sly.metadata().unwrap().modified().unwrap();
        sly.write_all_at(b"sly", 0).and_then(|()| sly.set_modified(modified)).unwrap();
        drop(sly);
        (0..20).for_each(|n| write(file(n * 97 + night + 10), format!("night {night}")));
        fs::remove_file(file(night * 500)).unwrap();
        write(file(night * 500).join("now a directory"), "new");
        let summary = back_up();
        assert_eq!(summary["read_files"], 22);
        assert!(summary["new_bytes"].as_u64().unwrap() < 200_000, "{summary}");
        let again = back_up();
        assert!(again["read_files"] == 0 && again["new_bytes"] == 0, "{again}");
        grid.run("gc").succeeds();
        assert_restores(&grid, "many");
    }

    // What is left of leaves that are mostly dead is packed again.
    (0..3000).filter(|number| number % 5 > 0).for_each(|number| fs::remove_file(file(number)).unwrap());
    let live: u64 = grid.run("backup fresh in --json").json()["bytes"].as_u64().unwrap();
    assert!(back_up()["bytes"].as_u64().unwrap() < live / 4 * 5);
    assert_restores(&grid, "many");

    // What another token has written may be forged, and is not built on.
    grid.run("token create heir --role append --out heir.toml").succeeds();
    let read_files = || grid.run("--config heir.toml backup many in --json").json()["read_files"].clone();
    assert_eq!([read_files(), read_files(), read_files()], [600, 0, 0]);
}

/// Files are deleted and changed at random, on nights with and without `--replace`.
#[test]
fn a_version_that_replaces_the_others_holds_no_byte_of_a_deleted_file() {
    let (grid, random) = (Grid::up("--nodes 12"), &mut StdRng::seed_from_u64(1));
    let file = |number: u64| grid.path(&format!("in/{}/{number}", number % 7));
    let fill = |random: &mut StdRng, number| {
        let most = if random.random_ratio(1, 50) { 200_000 } else { 5000 };
        write(file(number), data(recipe(random.random(), random.random_range(1..most))));
    };
    (0..1000).for_each(|number| fill(random, number));
    for flags in ["", "", "--replace", "", "", "--replace", "--replace", "", "--read-all"] {
        (0..10).for_each(|_| drop(fs::remove_file(file(random.random_range(..1000)))));
        for number in [(); 10].map(|()| random.random_range(..1000)) {
            fill(random, number);
        }
        let summary = grid.run(&format!("backup home in --json {flags}")).json();
        assert_restores(&grid, "home");
        let (runtime, client, root) = look_up_home(&grid);
        let stored = runtime.block_on(Encoded::fetch(&client, &root)).unwrap().contents_bytes - omissions_bytes(&grid);
        let live: u64 = (0..1000).filter_map(|number| file(number).metadata().ok()).map(|about| about.len()).sum();
        // The files come back right, so any more bytes would be dead ones.
        assert!(flags.is_empty() || stored == live, "{stored} bytes for {live} with {flags}");
        assert!(flags != "--replace" || summary["read_files"].as_u64().unwrap() < 100, "{summary}");
    }
}

#[test]
fn a_dated_key_builds_on_last_night_and_believes_no_other_hosts_catalog() {
    let grid = Grid::up("--placement grouped --slots-per-node 48");
    let file = |number: u64| grid.path(&format!("in/{}/{number}", number % 37));
    (0..1000).for_each(|number| write(file(number), data(recipe(number, 20_000))));
    write(grid.path("in/table"), data(recipe(0, 64 * MIB)));
    let back_up = |key: &str| {
        let summary = grid.run(&format!("backup {key} in --json")).json();
        ["read_files", "new_bytes", "calls"].map(|field| summary[field].as_u64().unwrap())
    };
    back_up("host-1/2026-12-31");
    back_up("host-1/2026-12-31");
    write(file(7), "changed");
    File::options().write(true).open(grid.path("in/table")).unwrap().write_all_at(b"changed", 40 * MIB).unwrap();
    let [read_files, new_bytes, calls] = back_up("host-1/2027-01-01");
    assert!(read_files == 2 && new_bytes < MIB && calls < 60, "{read_files}, {new_bytes}, {calls}");
    grid.run("rm host-1/2026-12-31").succeeds();
    grid.run("gc").succeeds();
    assert_restores(&grid, "host-1/2027-01-01");
    assert_eq!(back_up("host-2/2027-01-01")[0], 1001);
    assert_eq!(["jan", "jan", "jan", "may"].map(|host| back_up(&format!("hosts/{host}"))[0]), [1001, 0, 0, 1001]);
}

#[test]
fn a_second_write_to_a_mapped_page_is_backed_up() {
    const SCRIBE: &str = "import mmap, sys
with open(sys.argv[1], 'r+b') as file, mmap.mmap(file.fileno(), 0) as page:
    for word in sys.stdin.buffer:
        page[:4] = word[:4]
        print(flush=True)";
    let grid = Grid::up("");
    let in_memory = tempfile::tempdir_in("/dev/shm").unwrap();
    for top in [&grid.path("in"), in_memory.path()] {
        write(top.join("table"), "zero");
        let mut python = Command::new("/usr/bin/python3");
        python.args(["-c", SCRIBE]).arg(top.join("table")).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut scribe = python.spawn().unwrap();
        for word in ["once", "more"] {
            writeln!(scribe.stdin.as_mut().unwrap(), "{word}").unwrap();
            scribe.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            for _ in 0..if word == "once" { 2 } else { 1 } {
                grid.run(&format!("backup mapped {}", top.display())).succeeds();
            }
            grid.run("restore mapped out").succeeds();
            assert_eq!(fs::read_to_string(grid.path("out/table")).unwrap(), word, "in {top:?}");
        }
        scribe.wait().unwrap();
    }
}

fn look_up_home(grid: &Grid) -> (tokio::runtime::Runtime, Client, Root) {
    let (runtime, gateway) = (tokio::runtime::Runtime::new().unwrap(), Arc::new(grid.gateway()));
    let host = runtime.block_on(async { gridvault_os::OsHost::current() });
    let client = Client::new(host, vec![grid.endpoint()], move |_| Ok(gateway.clone()), Options::default());
    let root = runtime.block_on(client.look_up(&"home".parse().unwrap(), None)).unwrap();
    (runtime, client, root)
}

fn lose_four_peers(grid: &Grid) {
    // The client of `look_up_home` knows only the first node's gateway.
    let first = grid.names("node").remove(0);
    let lost = &Vec::from_iter(grid.peers(0).into_iter().filter(|peer| *peer != first).take(4));
    grid.kill(lost);
    wait_until("the loss is seen", || grid.status().health == Health::Unavailable);
    lost.iter().for_each(|node| drop(grid.run(&format!("node forget {node} --accept-data-loss")).succeeds()));
    wait_until("the grid has moved on without them", || grid.status().writable);
}

/// Version 3 of `home` is incremental, and has lost leaves of the files that are in `in`.
fn with_a_broken_version() -> Grid {
    // Its few bundles could all miss the supernode that is struck. Its hundreds of leaves cannot.
    let grid = Grid::up("--placement exact");
    // Each night's files lie between those of the other, so a full read packs other leaves.
    for night in [0, 0, 1] {
        for number in (night..2000).step_by(2) {
            let path = grid.path(&format!("in/{number:04}"));
            if !path.exists() {
                write(path, data(recipe(number, 10_000)));
            }
        }
        grid.run("backup home in").succeeds();
    }
    // The catalog is to outlast the loss.
    let (runtime, client, root) = look_up_home(&grid);
    let start = runtime.block_on(Encoded::fetch(&client, &root)).unwrap().contents_bytes - omissions_bytes(&grid);
    let catalog = runtime.block_on(client.get(&root, start..root.bytes).read_to_end()).unwrap();
    let in_catalog = |range: Range<u64>| {
        let from = range.start.checked_sub(start);
        ready(from.map(|from| catalog[from as usize..(range.end - start) as usize].to_vec().into()))
    };

    lose_four_peers(&grid);
    assert!(runtime.block_on(client.mend(&root, in_catalog)).unwrap().is_broken);
    grid
}

#[test]
fn an_incremental_version_is_healed_from_its_files_by_its_catalog() {
    let grid = with_a_broken_version();
    grid.run("backup home in --base-version 3").succeeds();
    assert_restores(&grid, "home");
    assert_eq!(grid.versions("home"), [1, 2, 3]);
}

#[test]
fn a_directorys_version_is_healed_from_its_recovered_stream() {
    let grid = Grid::up("--placement exact");
    // Each of these has leaves of its own, which `put` would not cut.
    (0..300).for_each(|number| write(grid.path(&format!("in/{number}")), data(recipe(number, 100_000))));
    grid.run("backup home in").succeeds();
    let (runtime, client, root) = look_up_home(&grid);
    write(grid.path("stream"), runtime.block_on(client.get(&root, 0..root.bytes).read_to_end()).unwrap());
    lose_four_peers(&grid);
    grid.run("put home stream --base-version 1").succeeds();
    assert_restores(&grid, "home");
}

#[test]
fn a_version_that_is_whole_needs_no_healing_but_other_files_do_not_pass_for_it() {
    let grid = with_a_broken_version();
    for _ in 0..2 {
        grid.run("backup home in --base-version 3").succeeds();
    }
    write(grid.path("in/0007"), "tonight's");
    assert!(grid.run("backup home in --base-version 3").exits(1).stderr.contains("No version is added"));
}

#[test]
fn the_next_backup_of_the_same_directory_heals_an_incremental_version() {
    let grid = with_a_broken_version();
    grid.run("backup home in").succeeds();
    grid.shell("gridvault restore home old --version 3 && diff -r in old").succeeds();
}

#[test]
fn a_restore_that_is_killed_leaves_no_part_of_a_file() {
    let grid = Grid::up("");
    write(grid.path("in/large"), vec![7; 8 * MIB as usize]);
    grid.run("backup monday in").succeeds();
    write(grid.path("old/large"), "as it was");
    // The kernel kills it when the file reaches the limit.
    let line = "for out in old new; do (ulimit -c 0; ulimit -f 1024; gridvault restore monday $out) \
                || ls -A $out; done; cat old/*";
    assert_eq!(String::from_utf8_lossy(&grid.shell(line).succeeds().stdout), "large\nas it was");
}

#[test]
fn a_restore_writes_nothing_outside_its_directory() {
    let grid = Grid::up("");
    write(grid.path("outside/victim"), "untouched");
    let before = survey(&grid.path("outside"));

    // Traps that lie in wait in the directory.
    ["in/folder/victim", "in/soft", "in/hard"].into_iter().for_each(|name| write(grid.path(name), "from the backup"));
    grid.run("backup honest in").succeeds();
    for (path, code, content) in [("folder/victim", 1, "untouched"), ("", 0, "from the backup")] {
        let _ = fs::remove_dir_all(grid.path("out"));
        fs::create_dir(grid.path("out")).unwrap();
        symlink("../outside", grid.path("out/folder")).unwrap();
        symlink("../outside/victim", grid.path("out/soft")).unwrap();
        fs::hard_link(grid.path("outside/victim"), grid.path("out/hard")).unwrap();
        grid.run(&format!("restore honest out {path}")).exits(code);
        assert_eq!(fs::read_to_string(grid.path("out/folder/victim")).unwrap(), content);
    }

    // Catalogs that no backup would write.
    let entry =
        |depth, name: &str, kind| Entry { depth, name: name.as_bytes().into(), mode: 0o777, kind, ..Entry::default() };
    let (link, file) = (|to: &str| Kind::Symlink(to.as_bytes().into()), || Kind::File(Default::default()));
    let linked = |entry| Entry { link: Some(Box::new((1, 1))), ..entry };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let gateway = Arc::new(grid.gateway());
    let host = runtime.block_on(async { gridvault_os::OsHost::current() });
    let client = Client::new(host, vec![grid.endpoint()], move |_| Ok(gateway.clone()), Options::default());
    for (code, entries) in [
        (1, vec![entry(1, "../outside/victim", file())]),
        (1, vec![entry(1, "a", link("../outside")), entry(2, "victim", file())]),
        (1, vec![entry(1, "a", link("../outside")), entry(1, "a", Kind::Directory), entry(2, "victim", file())]),
        (0, vec![linked(entry(1, "a", link("../outside/victim"))), linked(entry(1, "b", file()))]),
        (0, vec![entry(1, "a", Kind::Fifo), entry(1, "b", file())]),
    ] {
        let pieces =
            Encoded::new([&entry(0, "", Kind::Directory)].into_iter().chain(&entries), 0).into_pieces().unwrap();
        let options =
            PutOptions { kind: gridvault_api::Kind::Directory, metadata: MARK.into(), ..PutOptions::default() };
        let pieces = futures::stream::iter(pieces.into_iter().map(Ok));
        runtime.block_on(client.put_pieces(&"hostile".parse().unwrap(), pieces, options)).unwrap();
        grid.run("restore hostile out").exits(code);
        grid.run("verify hostile").exits(code);
    }
    assert_eq!(survey(&grid.path("outside")), before);

    // Nor does a catalog that cannot be built on stop the next backup.
    let options = PutOptions { kind: gridvault_api::Kind::Directory, metadata: MARK.into(), ..PutOptions::default() };
    runtime.block_on(client.put_bytes(&"hostile".parse().unwrap(), "no catalog at all", options)).unwrap();
    grid.run("backup hostile in").succeeds();
    assert_restores(&grid, "hostile");
}
