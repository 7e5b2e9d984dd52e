//! Compares restores over randomly edited copies with plain ones.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::{self, File, Permissions},
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, lchown, symlink},
    path::{Path, PathBuf},
};

use rand::{Rng, RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustix::fs::{CWD, Mode, XattrFlags, lgetxattr, lsetxattr, mkfifoat};
use xxhash_rust::xxh3::xxh3_128;

use crate::harness::Grid;

const SEEDS: u64 = 16;
const NAMES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "ü x", "left-out"];

/// All under `top`, in order. No link is followed.
fn paths(top: &Path) -> Vec<PathBuf> {
    let names = BTreeSet::from_iter(fs::read_dir(top).unwrap().map(|entry| entry.unwrap().path()));
    let with_its_own =
        |path: PathBuf| [vec![path.clone()], if is_folder(&path) { paths(&path) } else { Vec::new() }].concat();
    names.into_iter().flat_map(with_its_own).collect()
}

fn is_folder(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|about| about.is_dir())
}

fn is_file(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|about| about.is_file())
}

/// All that a restore keeps of each thing under `top`.
fn look(top: &Path) -> BTreeMap<PathBuf, String> {
    let mut firsts = HashMap::new();
    let describe = |path: PathBuf| {
        let (about, mut value) = (path.symlink_metadata().unwrap(), [0; 8]);
        let name = path.strip_prefix(top).unwrap().to_owned();
        let content = (about.is_file().then(|| xxh3_128(&fs::read(&path).unwrap())), fs::read_link(&path).ok());
        let links =
            (!about.is_dir()).then(|| (firsts.entry(about.ino()).or_insert(name.clone()).clone(), about.nlink()));
        let attribute = lgetxattr(&path, "user.note", &mut value[..]).ok().map(|_| value);
        let marks = (about.mode(), about.uid(), about.modified().unwrap(), attribute);
        (name, format!("{content:?} {links:?} {marks:?}"))
    };
    paths(top).into_iter().map(describe).collect()
}

fn edit_content(path: &Path, dice: &mut StdRng) {
    let file = File::options().write(true).open(path).unwrap();
    let (bytes, time) = (file.metadata().unwrap().len(), file.metadata().unwrap().modified().unwrap());
    let most = *[1, 100, 20_000, 100_000, 1_500_000].choose(dice).unwrap();
    let mut data = vec![0; dice.random_range(1..=most)];
    if dice.random_bool(0.8) {
        dice.fill_bytes(&mut data);
    }
    match dice.random_range(0..6) {
        0 => file.set_len(dice.random_range(0..=bytes + most as u64)),
        1 => file.write_all_at(&data, bytes + dice.random_range(0..=most as u64)),
        2 => file.write_all_at(&data, bytes),
        _ => {
            let at = dice.random_range(0..=bytes);
            file.write_all_at(&data[..data.len().min((bytes - at) as usize)], at)
        }
    }
    .and_then(|()| file.set_modified(time))
    .unwrap();
}

/// An edit that the file system refuses is skipped.
fn edit_tree(top: &Path, outside: &Path, edits: usize, dice: &mut StdRng) {
    for _ in 0..edits {
        let all = paths(top);
        let folders = Vec::from_iter(all.iter().map(PathBuf::as_path).filter(|it| is_folder(it)).chain([top]));
        let new = folders.choose(dice).unwrap().join(NAMES.choose(dice).unwrap());
        let old = all.choose(dice).unwrap_or(&new);
        let remove = |path: &Path| drop(fs::remove_dir_all(path).or_else(|_| fs::remove_file(path)));
        match dice.random_range(0..20) {
            0..6 if File::create_new(&new).is_ok() => (0..3).for_each(|_| edit_content(&new, dice)),
            0..10 if is_file(old) => edit_content(old, dice),
            10 | 11 => drop(fs::create_dir(new)),
            12 => drop(fs::hard_link(old, &new)),
            13 => drop(symlink(if dice.random() { outside } else { "a".as_ref() }, new)),
            14 => drop(fs::rename(old, &new)),
            15 if !old.is_symlink() => {
                drop(fs::set_permissions(old, Permissions::from_mode(0o700 | dice.random_range(0..64))))
            }
            16 if dice.random() => drop(lchown(old, Some(1234), None)),
            16 => _ = lsetxattr(old, "user.note", &[dice.random()], XattrFlags::empty()),
            17 => {
                remove(old);
                drop(if dice.random() { fs::create_dir(old) } else { symlink(outside, old) });
                drop(is_folder(old).then(|| fs::write(old.join("a"), "in the way")));
            }
            18 => remove(old),
            19 => _ = mkfifoat(CWD, new, Mode::RWXU),
            _ => {}
        }
    }
}

fn grid_with_a_secret() -> Grid {
    let grid = Grid::up("--nodes 12");
    grid.run("secret create key").succeeds();
    grid
}

/// A token that has sealed a backup makes no more plain ones.
fn secret(seed: u64) -> &'static str {
    if seed < SEEDS / 2 { "" } else { "--secret key" }
}

#[test]
fn a_restore_with_delete_over_any_edits_gives_what_a_plain_one_does() {
    let grid = grid_with_a_secret();
    let [source, plain, live, outside] = ["in", "plain", "live", "outside"].map(|name| grid.path(name));
    let (mut deleted, mut spared, mut kept) = (0, 0, 0);
    for seed in 0..SEEDS {
        let (dice, key) =
            (&mut StdRng::seed_from_u64(seed), format!("tree-{} {}", (b'a' + seed as u8) as char, secret(seed)));
        grid.shell("rm -rf in plain live outside; mkdir in outside; echo 1 >outside/a").succeeds();
        for edits in [120, 10] {
            edit_tree(&source, &outside, edits, dice);
            fs::write(source.join("file"), "1").unwrap();
            grid.run(&format!("backup {key} in --exclude left-out")).succeeds();
        }
        grid.shell(&format!("gridvault restore {key} plain && cp -a plain live")).succeeds();
        edit_tree(&live, &outside, 40, dice);
        paths(&live).iter().filter(|it| is_file(it)).step_by(9).zip(0..).for_each(|(path, number)| {
            fs::hard_link(path, outside.join(format!("{number}"))).unwrap();
        });
        let (expected, is_left_out) = (look(&plain), |path: &Path| path.iter().any(|name| name == "left-out"));
        // What is left out cannot be spared in a folder that has to give way to a file.
        for (path, _) in look(&live).iter().rev().filter(|(path, _)| path.ends_with("left-out")) {
            if path.ancestors().any(|above| expected.contains_key(above) && !is_folder(&plain.join(above))) {
                fs::remove_dir_all(live.join(path)).or_else(|_| fs::remove_file(live.join(path))).unwrap();
            }
        }
        let without_links = |top: &Path| {
            let things = paths(top).into_iter().map(|path| (path.symlink_metadata().unwrap(), path));
            BTreeMap::from_iter(
                things.map(|(it, path)| (path, (it.ino(), it.mode(), it.uid(), it.modified().unwrap()))),
            )
        };
        let (before, outside_before, live_before) = (look(&live), without_links(&outside), without_links(&live));

        let listed = grid.run(&format!("restore {key} live --delete --dry-run")).succeeds().stdout;
        let listed = String::from_utf8(listed).unwrap();
        let in_the_way =
            Vec::from_iter(before.keys().filter(|it| is_folder(&plain.join(it)) && !is_folder(&live.join(it))));
        assert_eq!(look(&live), before, "seed {seed}");
        grid.run(&format!("restore {key} live --delete")).succeeds();
        let (mut after, live_after) = (look(&live), without_links(&live));
        let gone = before.keys().filter(|it| !after.contains_key(*it) || in_the_way.contains(it));
        let gone = BTreeSet::from_iter(gone.map(|it| it.to_str().unwrap()));
        assert_eq!(BTreeSet::from_iter(listed.lines()), gone, "seed {seed}");
        for path in before.keys().filter(|path| is_left_out(path)) {
            assert_eq!(live_after.get(&live.join(path)), live_before.get(&live.join(path)), "seed {seed}: {path:?}");
            path.ancestors().filter(|it| !expected.contains_key(*it)).for_each(|it| drop(after.remove(it)));
            spared += 1;
        }
        assert_eq!((after, without_links(&outside)), (expected, outside_before), "seed {seed}");
        deleted += gone.len();
        kept += live_before.iter().filter(|(path, it)| is_file(path) && live_after.get(*path) == Some(it)).count();

        grid.run(&format!("restore {key} live --delete")).succeeds();
        assert_eq!(without_links(&live), live_after, "seed {seed}");
    }
    assert!(deleted > 50 && spared > 10 && kept > 50, "{deleted} {spared} {kept}");
}

#[test]
fn a_get_in_place_over_any_edits_gives_what_a_plain_one_does() {
    let grid = grid_with_a_secret();
    for seed in 0..SEEDS {
        let (dice, secret) = (&mut StdRng::seed_from_u64(seed), secret(seed));
        let key = format!("disk-{}{}", (b'a' + seed as u8 / 8) as char, (b'a' + seed as u8 % 8) as char);
        File::create(grid.path("disk")).unwrap();
        for edits in [seed % 8 * 4, 3] {
            (0..edits).for_each(|_| edit_content(&grid.path("disk"), dice));
            grid.run(&format!("put {key} disk --allow-empty {secret}")).succeeds();
        }
        grid.shell(&format!("gridvault get {key} plain {secret} && cp plain live")).succeeds();
        for edits in [1, 6] {
            (0..edits).for_each(|_| edit_content(&grid.path("live"), dice));
            grid.run(&format!("get {key} live --in-place {secret}")).succeeds();
            assert!(fs::read(grid.path("live")).unwrap() == fs::read(grid.path("plain")).unwrap(), "seed {seed}");
        }
    }
}
