use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
    os::unix::fs::{MetadataExt, symlink},
    sync::Arc,
};

use futures::{FutureExt, TryStreamExt};
use gridvault_client::Piece;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{
    place::refusal,
    restore::{Pieces, write},
    *,
};
use crate::{
    BackupOptions, Browser, Choice, Exclusions, OwnStore, Pattern, Problem, Progress, Restored, Result,
    restoring::Spared,
    source::{Source, Totals},
};

const NAMES: [&str; 6] = ["a", "b", "c d", "ü", ".e", "f.tmp"];
const REFUSED: [&[u8]; 9] = [b"CON", b"nul.txt", b"com1", b"a:b", br"..\x", b"end.", b"end ", b"\xff", b"\t"];

#[derive(Clone, Debug, PartialEq)]
enum Thing {
    Directory,
    /// With its time, and its first name.
    File(Vec<u8>, i64, PathBuf),
    Link(PathBuf),
}

fn things(top: &Path) -> BTreeMap<PathBuf, Thing> {
    let (mut paths, mut to_do) = (BTreeSet::new(), vec![PathBuf::new()]);
    while let Some(directory) = to_do.pop() {
        for listed in fs::read_dir(top.join(&directory)).unwrap().map(io::Result::unwrap) {
            paths.insert(directory.join(listed.file_name()));
            to_do.extend(listed.file_type().unwrap().is_dir().then(|| directory.join(listed.file_name())));
        }
    }
    let mut firsts = BTreeMap::new();
    let describe = |path: PathBuf| {
        let (whole, about) = (top.join(&path), top.join(&path).symlink_metadata().unwrap());
        let first = firsts.entry(about.ino()).or_insert(path.clone()).clone();
        match fs::read_link(&whole) {
            Ok(target) => (path, Thing::Link(target)),
            Err(_) if about.is_dir() => (path, Thing::Directory),
            Err(_) => (path, Thing::File(fs::read(whole).unwrap(), about.mtime_nsec(), first)),
        }
    };
    paths.into_iter().map(describe).collect()
}

/// Its links lead to `outside`, or to the file `a` there.
fn grow(dice: &mut StdRng, top: &Path, names: &[&[u8]], outside: &Path) {
    fs::create_dir_all(top).unwrap();
    let (mut directories, mut files) = (vec![top.to_owned()], Vec::<PathBuf>::new());
    for _ in 0..dice.random_range(1..30) {
        let path = directories.choose(dice).unwrap().join(crate::names::os_name(names.choose(dice).unwrap()));
        if path.symlink_metadata().is_err() {
            match (dice.random_range(0..8), files.choose(dice)) {
                (0..3, _) => fs::create_dir(&path).map(|()| directories.push(path)),
                (3, _) => symlink(outside.join(["", "a"].choose(dice).unwrap()), path),
                (4, Some(first)) => fs::hard_link(first, path),
                _ => {
                    let bytes = dice.random_range(0..200_000) >> dice.random_range(0..20);
                    let pattern = Vec::from_iter((0..1001).map(|_| dice.random::<u8>()));
                    fs::write(&path, Vec::from_iter(pattern.into_iter().cycle().take(bytes))).map(|()| files.push(path))
                }
            }
            .unwrap();
        }
    }
}

fn back_up(top: &Path, options: BackupOptions) -> (Bytes, Vec<Problem>) {
    let (top, (sender, pieces)) = (Arc::new(open_top(top).unwrap()), crate::pieces::channel());
    let collect = |mut stream: Vec<u8>, piece| {
        if let Piece::Data(data) = piece {
            stream.extend(data);
        }
        std::future::ready(Ok(stream))
    };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let stream = std::thread::spawn(move || runtime.block_on(pieces.try_fold(Vec::new(), collect)));
    let inventory = scan(&top, &options).unwrap();
    let source = Source {
        path: PathBuf::new(),
        top,
        options,
        sender,
        totals: Totals::default(),
        sent_bytes: 0,
        hashes: Default::default(),
    };
    let problems = source.run(inventory, &Mutex::default(), &Default::default()).unwrap().problems;
    (stream.join().unwrap().unwrap().into(), problems)
}

fn all_of(stream: &Bytes) -> Choice {
    let (bytes, stream) = (stream.len() as u64, stream.clone());
    let read =
        move |it: Range<u64>| std::future::ready(Ok(stream[it.start as usize..it.end as usize].to_vec())).boxed();
    let choosing = async { Browser::new(Box::new(read), bytes).await?.choose(&[PathBuf::new()]).await };
    choosing.now_or_never().unwrap().unwrap()
}

/// No download gives more than `most_pieces`.
fn restore(
    stream: &Bytes,
    target: &Path,
    spared: Option<&Spared>,
    most_pieces: usize,
    before: impl Fn() + Sync,
) -> Result<Restored> {
    let fetch = |ranges: Vec<Range<u64>>| -> Pieces {
        before();
        let all = Vec::from_iter(ranges.into_iter().flat_map(|it| stream.slice(it.start as usize..it.end as usize)));
        let mut pieces = Vec::from_iter(all.chunks(7777).take(most_pieces).map(Bytes::copy_from_slice)).into_iter();
        Box::new(move || Ok(pieces.next()))
    };
    write(all_of(stream), target, &fetch, spared, &Progress::default())
}

/// A scan calls it for each directory that it has listed.
struct Meddler<F>(Mutex<F>);

impl<F> fmt::Debug for Meddler<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Meddler")
    }
}

impl<F: FnMut() + Send> OwnStore for Meddler<F> {
    fn is_at(&self, _: &Path, _: &[Box<[u8]>]) -> bool {
        self.0.lock()();
        false
    }
}

#[test]
fn a_restore_makes_each_thing_or_names_it_and_touches_nothing_else() {
    let (plain, mut failures) = (NAMES.map(str::as_bytes), 0);
    for seed in 0..60 {
        let (dice, folder) = (&mut StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let [source, target, outside] = ["source", "target", "outside"].map(|name| folder.path().join(name));
        grow(dice, &outside, &plain, "/nowhere".as_ref());
        grow(dice, &source, &[&plain[..], if seed % 3 == 2 { &REFUSED } else { &[] }].concat(), &outside);
        (seed % 3 == 1).then(|| grow(dice, &target, &plain, &outside));
        let (old, untouched) = (if target.exists() { things(&target) } else { [].into() }, things(&outside));

        let (stream, problems) = back_up(&source, BackupOptions::default());
        assert_eq!(problems, [], "seed {seed}");
        let problems = restore(&stream, &target, None, usize::MAX, || {}).unwrap().problems;
        let errors = Vec::from_iter(problems.iter().filter(|it| it.is_missing()));
        let (wanted, made) = (things(&source), things(&target));
        assert!(things(&outside) == untouched, "seed {seed}");
        assert!(seed % 3 != 0 || errors.is_empty() && made == wanted, "seed {seed}: {errors:?}");
        let content = |thing: Option<&Thing>| match thing.cloned() {
            Some(Thing::File(data, time, _)) => Some(Thing::File(data, time, PathBuf::new())),
            other => other,
        };
        for path in BTreeSet::from_iter([&wanted, &made, &old].into_iter().flat_map(BTreeMap::keys)) {
            let has_failed = errors.iter().any(|error| Path::new(".").join(path).starts_with(&error.path));
            let expected = wanted.get(path).filter(|_| !has_failed).or(old.get(path));
            assert!(content(made.get(path)) == content(expected), "seed {seed}: {path:?}, {errors:?}");
        }
        failures += errors.len();
    }
    assert!(failures > 50, "{failures}");
}

#[test]
fn a_roll_back_deletes_only_what_the_backup_would_have_stored() {
    let plain = NAMES.map(str::as_bytes);
    for seed in 0..40 {
        let (dice, folder) = (&mut StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let [source, target, outside] = ["source", "target", "outside"].map(|name| folder.path().join(name));
        [&outside, &source, &target].into_iter().for_each(|top| grow(dice, top, &plain, &outside));
        let (old, untouched) = (things(&target), things(&outside));
        let exclusions = Exclusions::new(&source, [Pattern::typed("*.tmp")]).unwrap();
        let (stream, _) = back_up(&source, BackupOptions { exclusions: exclusions.clone(), ..Default::default() });
        let spared = Spared {
            exclusions,
            reach: Default::default(),
            needed: Vec::new(),
            own_store: Arc::new(Meddler(Mutex::new(|| {}))),
        };
        let problems = restore(&stream, &target, Some(&spared), usize::MAX, || {}).unwrap().problems;

        let (wanted, made) = (things(&source), things(&target));
        let is_excluded = |path: &Path| path.iter().any(|name| name == "f.tmp");
        let stays = |path: &Path| old.keys().any(|it| is_excluded(it) && it.starts_with(path));
        assert!(
            things(&outside) == untouched && old.keys().all(|it| !stays(it) || made.contains_key(it)),
            "seed {seed}"
        );
        if !problems.iter().any(Problem::is_missing) {
            let expected = wanted.keys().filter(|it| !is_excluded(it)).chain(old.keys().filter(|it| stays(it)));
            assert_eq!(BTreeSet::from_iter(made.keys()), BTreeSet::from_iter(expected), "seed {seed}");
        }
    }
}

#[test]
fn a_file_that_moves_during_a_backup_is_stored_or_the_version_is_incomplete() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..24 {
        let (mut dice, folder) = (StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let (top, target) = (folder.path().join("source"), folder.path().join("target"));
        let mut places = Vec::from_iter((0..4).map(|number| top.join(format!("{}/{number}", NAMES[number]))));
        for (number, place) in places.iter().enumerate() {
            fs::create_dir_all(place).and_then(|()| fs::write(place.join("file"), [number as u8])).unwrap();
        }
        let (mut moves_left, own_top) =
            (if seed % 4 == 0 { usize::MAX } else { dice.random_range(1..12) }, top.clone());
        let shuffle = move || {
            if let Some(fewer) = moves_left.checked_sub(1) {
                let (number, parent) = (dice.random_range(0..4), NAMES[dice.random_range(0..4)]);
                let new = own_top.join(format!("{parent}/{number}"));
                fs::rename(std::mem::replace(&mut places[number], new.clone()), new).unwrap();
                moves_left = fewer;
            }
        };
        let own_store = Some(Arc::new(Meddler(Mutex::new(shuffle))) as _);
        let (stream, problems) = back_up(&top, BackupOptions { own_store, ..Default::default() });
        restore(&stream, &target, None, usize::MAX, || {}).unwrap();
        let is_complete = !problems.iter().any(Problem::is_missing);
        assert!(is_complete || seed % 4 == 0, "seed {seed}: {problems:?}");
        let files = things(&target)
            .into_values()
            .filter_map(|it| if let Thing::File(data, ..) = it { Some(data[0]) } else { None });
        let mut files = Vec::from_iter(files);
        files.sort();
        assert!(!is_complete || files == [0, 1, 2, 3], "seed {seed}: {files:?}");
        outcomes.insert(is_complete);
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn neither_a_download_that_breaks_off_nor_a_name_that_has_been_taken_costs_a_file() {
    let folder = tempfile::tempdir().unwrap();
    let [source, target] = ["source", "target"].map(|name| folder.path().join(name));
    for (top, bytes) in [(&source, 100_000), (&target, 1)] {
        fs::create_dir(top).and_then(|()| fs::write(top.join("a"), vec![7; bytes])).unwrap();
    }
    let (stream, old) = (back_up(&source, BackupOptions::default()).0, things(&target));
    assert!(restore(&stream, &target, None, 3, || {}).is_err());
    assert_eq!(things(&target), old);

    // That is how a name looks which the file system takes for another.
    fs::remove_file(target.join("a")).unwrap();
    let restored =
        restore(&stream, &target, None, usize::MAX, || fs::write(target.join("a"), "other").unwrap()).unwrap();
    assert!(matches!(&restored.problems[..], [problem] if problem.is_missing() && problem.path == Path::new("./a")));
    assert_eq!((fs::read(target.join("a")).unwrap(), things(&target).len()), (b"other".into(), 1));
}

#[test]
fn only_the_names_that_windows_cannot_have_are_refused() {
    for name in REFUSED.into_iter().chain([&b"Aux .tar.gz"[..], "LPT²".as_bytes(), b"a?", b"conout$"]) {
        assert!(refusal(name).is_some(), "{name:?}");
    }
    for name in NAMES.map(str::as_bytes).into_iter().chain([&b"CONTROL"[..], b"com", b"com10", b"..x", b"\xed\xa0\x80"])
    {
        assert_eq!(refusal(name), None, "{name:?}");
    }
}
