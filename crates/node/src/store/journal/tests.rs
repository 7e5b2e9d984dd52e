//! Tests of the write-ahead log: crash recovery, torn writes, and flushes that must not block commits.

use std::{collections::BTreeMap, io, pin::pin};

use gridvault_os::{OsDisk, OsHost};
use gridvault_platform::{Disk, Files, Job, Reach, Space, Stretch};
use gridvault_protocol::{limits::Limits, manifest::ContainerId, map::Term, prefix::Prefix};
use parking_lot::Mutex;

use super::*;
use crate::{store::ChainFile, tasks::Tasks};

const CONTAINER: FileName =
    FileName::Chain(Prefix::ALL, ChainFile::Container(ContainerId { term: Term(1), number: 0 }, 0));

/// The contents, after recovery, of a container that a crash left as `found`. The journal has records of two direct
/// writes, "abc" and "def".
fn recovered(found: &str) -> String {
    recover(found).0
}

/// Like [`recovered`], and also returns the bytes that the recovery made durable.
fn recover(found: &str) -> (String, String) {
    let folder = tempfile::tempdir().unwrap();
    let cache = OsDisk::open(folder.path()).unwrap().files();
    let files =
        Arc::new(Watched { cache, dirty: Mutex::default(), synced: Mutex::default(), max_free_bytes: u64::MAX });
    let volume = Volume::open(files.clone(), Arc::default()).unwrap();
    let mut frames = Vec::new();
    for (offset, bytes) in [(0, "abc"), (3, "def")] {
        frames.extend(encode_group(
            &[],
            &[DirectWrite { name: CONTAINER, offset, bytes: bytes.into() }],
            0,
            &Limits::default(),
        ));
    }
    volume.write(FileName::Journal(0), 0, &frames).unwrap();
    volume.write(CONTAINER, 0, found.as_bytes()).unwrap();
    // A failed sync leaves the pages in the cache, marked as clean.
    files.dirty.lock().clear();
    replay(&volume, &Limits::default()).unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    (text(volume.read_all(CONTAINER).unwrap()), text(files.synced.lock().clone()))
}

#[test]
fn a_direct_write_that_bypassed_the_journal_is_recovered_whole_or_not_at_all() {
    assert_eq!(["abcdef", "abc", "abcde", "abcd\0f"].map(recovered), ["abcdef", "abc", "abc", "abc"]);
}

/// Records what each sync makes durable: only the bytes written through this wrapper since the last sync.
struct Watched {
    cache: Arc<dyn Files>,
    dirty: Mutex<BTreeMap<String, Vec<u8>>>,
    synced: Mutex<Vec<u8>>,
    /// What the free inodes are worth.
    max_free_bytes: u64,
}

impl Files for Watched {
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.dirty.lock().entry(name.into()).or_default().extend(bytes);
        self.cache.write(name, offset, bytes)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.synced.lock().extend(self.dirty.lock().remove(name).unwrap_or_default());
        self.cache.sync(name)
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.cache.list()
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.cache.read(name, offset, length)
    }

    fn set_length(&self, name: &str, length: u64) -> io::Result<()> {
        self.cache.set_length(name, length)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.cache.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.cache.remove(name)
    }

    fn space(&self) -> io::Result<Space> {
        let max_free_bytes = self.max_free_bytes;
        self.cache.space().map(|it| Space { free_bytes: it.free_bytes.min(max_free_bytes), max_free_bytes, ..it })
    }
}

#[test]
fn a_direct_write_that_a_failed_sync_left_only_in_the_cache_is_written_again() {
    assert_eq!(recover("abcdef").1, "def");
}

/// Hands the next job to the test instead of running it, when asked to.
struct Gated(Arc<OsDisk>, Mutex<Option<oneshot::Sender<Job>>>);

impl Disk for Gated {
    fn label(&self) -> String {
        self.0.label()
    }

    fn files(&self) -> Arc<dyn Files> {
        self.0.files()
    }

    fn submit(&self, job: Job) {
        match self.1.lock().take() {
            Some(place) => drop(place.send(job)),
            None => self.0.submit(job),
        }
    }
}

#[tokio::test]
async fn neither_commits_nor_removals_wait_for_a_flush_and_a_replay_brings_no_removed_file_back() {
    let (folder, tasks) = (tempfile::tempdir().unwrap(), Tasks::new(OsHost::current()));
    let disk = Arc::new(Gated(disk_in(&folder), Mutex::default()));
    let (store, _) =
        Store::open(&tasks, disk.clone(), None, Limits::default(), Arc::default(), None, Default::default())
            .await
            .unwrap();
    let commit = |name| store.commit_batch(Edit::replace(name, "abc"), None, Pace::Prompt, Duration::ZERO);
    commit(CONTAINER).await.unwrap();
    let (place, flush) = oneshot::channel();
    *disk.1.lock() = Some(place);
    let mut flushed = pin!(store.flush_journal());
    assert!(flushed.as_mut().now_or_never().is_none());
    let flush = flush.await.unwrap();

    let other_log = FileName::Chain("0".parse().unwrap(), ChainFile::Log);
    let meanwhile = async {
        commit(other_log).await?;
        store.remove(CONTAINER).await?;
        store.remove(other_log).await?;
        commit(FileName::Chain(Prefix::ALL, ChainFile::Log)).await
    };
    tokio::time::timeout(Duration::from_secs(60), meanwhile).await.unwrap().unwrap();
    let crashed = tempfile::tempdir().unwrap();
    let copy = volume_in(&crashed);
    for name in store.volume.names() {
        copy.write(name, 0, &store.volume.read_all(name).unwrap()).unwrap();
    }
    replay(&copy, &store.limits).unwrap();
    assert_eq!([CONTAINER, other_log].map(|name| copy.length(name)), [None; 2]);
    disk.submit(flush);
    assert_eq!(flushed.await, Ok(()));
}

#[test]
fn a_run_that_is_deleted_just_before_its_sync_does_not_fail_the_disk() {
    let folder = tempfile::tempdir().unwrap();
    let volume = Volume::open(OsDisk::open(folder.path()).unwrap().files(), Arc::default()).unwrap();
    let run = FileName::Chain(Prefix::ALL, ChainFile::Run(7));
    volume.write(run, 0, b"abc").and_then(|()| volume.remove(run)).unwrap();
    assert!(volume.sync_if_there(run).is_ok() && volume.failure().is_none());
    assert!(volume.sync(run).is_err() && volume.failure().is_some());
}

#[test]
fn rot_in_an_earlier_direct_write_costs_no_later_one() {
    assert_eq!(recovered("a?cdef"), "a?cdef");
}

fn volume_in(folder: &tempfile::TempDir) -> Volume {
    Volume::open(OsDisk::open(folder.path()).unwrap().files(), Arc::default()).unwrap()
}

#[test]
fn a_commit_of_many_frames_is_replayed_whole_or_not_at_all() {
    let (limits, text) = (Limits { piece_bytes: 100, ..Limits::default() }, "0123456789abc".repeat(30));
    let first = encode_group(&Edit::replace(CONTAINER, "old"), &[], 0, &limits);
    let both = [&first[..], &encode_group(&Edit::replace(CONTAINER, text.clone()), &[], 0, &limits)].concat();
    for length in (first.len()..=both.len()).rev().step_by(17) {
        let folder = tempfile::tempdir().unwrap();
        let volume = volume_in(&folder);
        volume.write(FileName::Journal(0), 0, &both[..length]).unwrap();
        replay(&volume, &limits).unwrap();
        assert_eq!(volume.read_all(CONTAINER).unwrap(), if length == both.len() { &text } else { "old" }.as_bytes());
    }
}

#[tokio::test]
async fn a_replay_brings_back_nothing_of_a_file_that_a_draft_has_replaced() {
    let (folder, tasks) = (tempfile::tempdir().unwrap(), Tasks::new(OsHost::current()));
    let disk = disk_in(&folder);
    let (store, _) =
        Store::open(&tasks, disk, None, Limits::default(), Arc::default(), None, Default::default()).await.unwrap();
    store.commit_batch(Edit::replace(CONTAINER, "a long old file"), None, Pace::Prompt, Duration::ZERO).await.unwrap();
    let draft = store.draft();
    store.volume.write(draft, 0, b"new").unwrap();
    store.install(draft, CONTAINER).await.unwrap();
    store.commit_batch(Edit::replace_from(CONTAINER, 3, "er"), None, Pace::Prompt, Duration::ZERO).await.unwrap();
    tasks.end();
    store.quiesce().await;
    replay(&store.volume, &store.limits).unwrap();
    assert_eq!(store.volume.read_all(CONTAINER).unwrap(), b"newer");
}

fn disk_in(folder: &tempfile::TempDir) -> Arc<OsDisk> {
    let disk = OsDisk::open(folder.path()).unwrap();
    crate::init_disk(disk.files(), gridvault_protocol::map::DiskId(1), || Ok(())).unwrap();
    disk
}

/// A store on which every append to an existing file waits in memory.
async fn store_with_tails(folder: &tempfile::TempDir, tasks: &Tasks) -> Arc<Store> {
    let limits = Limits { segment_bytes: 1 << 20, ..Limits::default() };
    let store =
        Store::open(tasks, disk_in(folder), None, limits, Arc::default(), None, Default::default()).await.unwrap().0;
    for (offset, bytes) in [(0, "abc"), (3, "def"), (6, "ghi")] {
        store
            .commit_batch(
                vec![Edit::Write { name: CONTAINER, offset, bytes: bytes.into() }],
                None,
                Pace::Prompt,
                Duration::ZERO,
            )
            .await
            .unwrap();
    }
    store
}

#[tokio::test]
async fn appends_that_wait_in_memory_can_be_read_even_once_the_disk_has_failed() {
    let (folder, tasks) = (tempfile::tempdir().unwrap(), Tasks::new(OsHost::current()));
    let volume = store_with_tails(&folder, &tasks).await.volume.clone();
    assert!(volume.sync(FileName::Draft(1)).is_err() && volume.sync(CONTAINER).is_err());
    for (start, end) in (0..11).flat_map(|start| (start..11).map(move |end| (start, end))) {
        let (expected, mut buffer) = (&b"abcdefghi"[start.min(9)..end.min(9)], vec![0; end - start]);
        assert_eq!(volume.read(CONTAINER, start as u64, end - start).unwrap(), expected);
        let stretch = Stretch { offset: start as u64, buffer: &mut buffer, outcome: None };
        let mut reads = [(CONTAINER.to_string(), vec![stretch])];
        volume.read_scattered(&mut reads, Reach::Exact);
        let filled = reads[0].1[0].outcome.take().unwrap().unwrap();
        assert_eq!(&buffer[..filled], expected);
    }
}

#[tokio::test]
async fn appends_that_wait_in_memory_outlast_the_process_whether_or_not_the_journal_was_flushed() {
    for is_flushed in [false, true] {
        let (folder, tasks) = (tempfile::tempdir().unwrap(), Tasks::new(OsHost::current()));
        let store = store_with_tails(&folder, &tasks).await;
        if is_flushed {
            store.flush_journal().await.unwrap();
        }
        tasks.end();
        store.quiesce().await;
        let volume = Volume::open(store.disk.files(), Arc::default()).unwrap();
        replay(&volume, &store.limits).unwrap();
        assert_eq!(volume.read_all(CONTAINER).unwrap(), b"abcdefghi");
    }
}

#[test]
fn tails_are_recalled_from_the_journal_but_for_what_was_cut_off() {
    let write = |offset, bytes: &'static str| Edit::Write { name: CONTAINER, offset, bytes: bytes.into() };
    let cut = Edit::SetLength { name: CONTAINER, length: 3 };
    let edits = [write(0, "abc"), write(3, "void"), cut, write(3, "de"), write(5, "f")];
    for found in ["a", "abc", "abcd", "abcdef"] {
        let folder = tempfile::tempdir().unwrap();
        let volume = volume_in(&folder);
        volume.write(FileName::Journal(0), 0, &encode_group(&edits, &[], 0, &Limits::default())).unwrap();
        volume.write(CONTAINER, 0, found.as_bytes()).unwrap();
        recall(&volume, &Limits::default()).unwrap();
        assert_eq!(volume.read_all(CONTAINER).unwrap(), b"abcdef");
        assert_eq!(std::fs::read(folder.path().join(CONTAINER.to_string())).unwrap(), found.as_bytes());
    }
}

#[tokio::test]
async fn a_disk_of_the_previous_format_keeps_its_id_and_gets_an_overflow() {
    let (folder, tasks) = (tempfile::tempdir().unwrap(), Tasks::new(OsHost::current()));
    let disk = OsDisk::open(folder.path()).unwrap();
    disk.files().write("identity", 0, &gridvault_protocol::frame::encode_twice(&(5u32, 77u64))).unwrap();
    let (store, _) =
        Store::open(&tasks, disk, None, Limits::default(), Arc::default(), None, Default::default()).await.unwrap();
    assert_eq!(store.id.0, 77);
    assert!(overflow::capacity(&store.volume) > 0);
}

#[test]
fn either_copy_of_the_overflow_will_do_and_a_replay_empties_both() {
    for rotten in [0, 1].map(FileName::Overflow) {
        let folder = tempfile::tempdir().unwrap();
        let (volume, mut saved) = (volume_in(&folder), Overflow::default());
        overflow::allocate(&volume, true);
        saved.add(&volume, &Edit::replace(FileName::Map, "old"), false).unwrap();
        saved.save(&volume).unwrap();
        volume.write(rotten, 17, b"?").unwrap();
        replay(&volume, &Limits::default()).unwrap();
        assert_eq!(volume.read_all(FileName::Map).unwrap(), b"old");

        volume.write(FileName::Map, 0, b"new").unwrap();
        volume.write(FileName::Overflow(0), 0, b"?").unwrap();
        replay(&volume, &Limits::default()).unwrap();
        assert_eq!(volume.read_all(FileName::Map).unwrap(), b"new");
    }
}

#[test]
fn an_overflow_that_a_killed_process_left_unsynced_is_made_durable_before_it_is_replayed() {
    let folder = tempfile::tempdir().unwrap();
    let cache = OsDisk::open(folder.path()).unwrap().files();
    let files =
        Arc::new(Watched { cache, dirty: Mutex::default(), synced: Mutex::default(), max_free_bytes: u64::MAX });
    let volume = Volume::open(files.clone(), Arc::default()).unwrap();
    overflow::allocate(&volume, true);
    let frame = gridvault_protocol::frame::encode(&Edit::replace(FileName::Map, "new"));
    volume.write(FileName::Overflow(0), 0, &frame).unwrap();
    replay(&volume, &Limits::default()).unwrap();
    assert!(files.synced.lock().starts_with(&frame[..4]) && volume.read_all(FileName::Map).unwrap() == b"new");
}

#[tokio::test]
async fn a_new_id_that_is_only_in_the_overflow_counts_from_the_next_mount() {
    let (folder, tasks) = (tempfile::tempdir().unwrap(), Tasks::new(OsHost::current()));
    let identity = |disk: u64| gridvault_protocol::frame::encode_twice(&(6u32, disk));
    let (volume, mut saved) = (volume_in(&folder), Overflow::default());
    volume.write(FileName::Identity, 0, &identity(77)).unwrap();
    overflow::allocate(&volume, true);
    saved.add(&volume, &Edit::replace(FileName::Identity, identity(78)), false).unwrap();
    saved.save(&volume).unwrap();
    drop(volume);
    let disk = OsDisk::open(folder.path()).unwrap();
    let (store, _) =
        Store::open(&tasks, disk, None, Limits::default(), Arc::default(), None, Default::default()).await.unwrap();
    assert_eq!(store.id.0, 78);
}

#[test]
fn space_that_is_only_preallocated_does_not_show_that_the_device_answers_reads() {
    let folder = tempfile::tempdir().unwrap();
    let volume = volume_in(&folder);
    overflow::allocate(&volume, true);
    volume.allocate(FileName::Ballast, 4096);
    assert!(!volume.answers_reads());
    volume.write(FileName::Map, 0, b"abc").unwrap();
    assert!(volume.answers_reads());
}

#[test]
fn ballast_does_not_make_up_for_a_lack_of_inodes() {
    let folder = tempfile::tempdir().unwrap();
    let cache = OsDisk::open(folder.path()).unwrap().files();
    let files = Watched { cache, dirty: Mutex::default(), synced: Mutex::default(), max_free_bytes: 4096 };
    let volume = Volume::open(Arc::new(files), Arc::default()).unwrap();
    volume.write(FileName::Ballast, 0, &[0; 1 << 16]).unwrap();
    assert_eq!(volume.space().free_bytes, 4096);
}

#[tokio::test]
async fn a_disk_stays_stalled_when_those_who_wait_for_its_commit_give_up() {
    let (folder, tasks) = (tempfile::tempdir().unwrap(), Tasks::new(OsHost::current()));
    let disk = Arc::new(Gated(disk_in(&folder), Mutex::default()));
    let (store, _) =
        Store::open(&tasks, disk.clone(), None, Limits::default(), Arc::default(), None, Default::default())
            .await
            .unwrap();
    let (place, job) = oneshot::channel();
    *disk.1.lock() = Some(place);
    assert!(store.commit(Edit::replace(FileName::Map, "abc")).now_or_never().is_none());
    let _hanging = job.await.unwrap();
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert!(store.report().timing.stalled_for > Duration::ZERO);
}

#[test]
fn a_frame_that_a_backup_has_planted_changes_no_file_and_hides_no_fragment() {
    let write = |name, offset, bytes: &[u8]| Edit::Write { name, offset, bytes: bytes.to_vec().into() };
    let group = |edits: &[Edit]| encode_group(edits, &[], 0, &Limits::default());
    let (log, term) = (FileName::Chain(Prefix::ALL, ChainFile::Log), Term(9));
    let future = FileName::Chain(Prefix::ALL, ChainFile::Container(ContainerId { term, number: 0 }, 0));
    let lies = [(CONTAINER, 0), (CONTAINER, 500), (CONTAINER, 1 << 27), (log, 0), (future, 0)];
    let planted = group(&lies.map(|(name, offset)| write(name, offset, b"lie")));
    let mut torn = group(&[write(CONTAINER, 3, &[&planted[..], b"and more"].concat())]);
    torn[..16].fill(0);
    let segment = [group(&[write(CONTAINER, 0, b"abc")]), torn.clone(), group(&[write(CONTAINER, 500, b"xyz")]), torn];

    let folder = tempfile::tempdir().unwrap();
    let files = OsDisk::open(folder.path()).unwrap().files();
    files.write("journal/unread-0", 0, &segment.concat()).unwrap();
    let check = |volume: &Volume| {
        assert_eq!(volume.read_all(CONTAINER).unwrap(), [&b"abc"[..], &[0; 500]].concat());
        assert!(volume.side_files(CONTAINER).iter().any(|side| volume.read(*side, 500, 3).unwrap() == b"xyz"));
        assert_eq!([log, future].map(|name| volume.length(name)), [None, None]);
        volume.names()
    };
    let open = || Volume::open(files.clone(), Arc::default()).unwrap();
    let inspected = open();
    unread::recall_unread(&inspected, &Limits::default()).unwrap();
    assert_eq!(files.list().unwrap().len(), 1);
    let mounts = [(); 2].map(|()| {
        let volume = open();
        assert_eq!(unread::take_back(&volume, &Limits::default()).unwrap(), []);
        check(&volume)
    });
    assert_eq!(mounts, [check(&inspected), check(&inspected)]);
}
