//! One journal in front of all the files of a disk, so that one sync serves every supernode that is waiting.
//!
//! A commit is written to the journal and synced, and only then applied to its files, unsynced. Now and then a new
//! segment is begun, and the files that the last one touched are synced in the background before it is deleted.
//! After a crash, whatever segments there are are applied again, in order.
//!
//! That writes every byte twice. So on a disk that syncs quickly, a *slab* of fragments bypasses the journal, which
//! notes only its checksum, and its file is synced as part of the commit.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use gridvault_api::Pace;
use gridvault_protocol::frame;
use gridvault_wire::Fault;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{FileName, Store, Volume, sync_times::SyncTimes};

/// The most that one sync waits to have written.
const MAX_GROUP_BYTES: usize = 16 << 20;
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
/// An idle disk empties its journal, and looks at its free space, this often.
const IDLE: Duration = Duration::from_secs(1);
/// Batches that were sent on the same beat arrive within about this long.
const GATHER: Duration = Duration::from_millis(2);

/// Applying the same edits again, in the same order, leaves the same files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    Write { name: FileName, offset: u64, bytes: Bytes },
    SetLength { name: FileName, length: u64 },
}

impl Edit {
    /// Gives a file these bytes and no others.
    pub fn replace(name: FileName, bytes: impl Into<Bytes>) -> Vec<Self> {
        Self::replace_from(name, 0, bytes)
    }

    /// The same for the part of a file from `offset` on.
    pub fn replace_from(name: FileName, offset: u64, bytes: impl Into<Bytes>) -> Vec<Self> {
        let bytes = bytes.into();
        let length = offset + bytes.len() as u64;
        vec![Self::Write { name, offset, bytes }, Self::SetLength { name, length }]
    }

    fn name(&self) -> FileName {
        let (Self::Write { name, .. } | Self::SetLength { name, .. }) = self;
        *name
    }

    fn weight(&self) -> usize {
        64 + if let Self::Write { bytes, .. } = self { bytes.len() } else { 0 }
    }

    fn apply(&self, volume: &Volume) -> io::Result<()> {
        match self {
            Self::Write { name, offset, bytes } => volume.write(*name, *offset, bytes),
            Self::SetLength { name, length } => volume.set_length(*name, *length),
        }
    }
}

/// Fragments for the end of a container, enough of them to be worth a sync of their own.
pub struct Slab {
    pub name: FileName,
    pub offset: u64,
    pub bytes: Bytes,
}

/// One frame of the journal: all the commits that shared a sync.
#[derive(Serialize, Deserialize)]
struct Group {
    edits: Vec<Edit>,
    bypassed: Vec<Bypassed>,
}

#[derive(Serialize, Deserialize)]
struct Bypassed {
    name: FileName,
    offset: u64,
    length: u32,
    checksum: u64,
}

impl Bypassed {
    fn of(Slab { name, offset, bytes }: &Slab) -> Self {
        Self { name: *name, offset: *offset, length: bytes.len() as u32, checksum: xxh3_64(bytes) }
    }

    /// A file's length is what says that a disk holds fragments, so a slab that was torn must not count in it.
    fn cut_off_if_torn(&self, volume: &Volume) -> io::Result<()> {
        let Some(length) = volume.length(self.name).filter(|length| *length > self.offset) else { return Ok(()) };
        let there = volume.read(self.name, self.offset, (length - self.offset).min(self.length.into()) as usize);
        if let Some(bytes) = there.ok().filter(|bytes| xxh3_64(bytes) == self.checksum) {
            // After a failed sync they may be only in the cache, marked as clean, where no later sync would find them.
            return volume.write(self.name, self.offset, &bytes);
        }
        gridvault_protocol::mark("a torn slab that had bypassed the journal");
        volume.set_length(self.name, self.offset)
    }
}

type Flush = Shared<BoxFuture<'static, Result<(), Fault>>>;

pub(super) enum Request {
    Commit(Vec<Edit>, Option<Slab>, Pace, oneshot::Sender<Result<(), Fault>>),
    /// Asks for a flush after which the journal will never touch this file again, if one is needed.
    Settle(FileName, oneshot::Sender<Option<Flush>>),
}

/// Applies what a crash left in the journal, and empties it.
pub fn replay(volume: &Volume) -> io::Result<()> {
    let segments: Vec<_> = volume.names().into_iter().filter(|name| matches!(name, FileName::Journal(_))).collect();
    let (mut touched, mut last_bypassed) = (BTreeSet::new(), Vec::new());
    for &segment in &segments {
        // A process that was killed may have left frames unsynced. Were the power to fail now, half of one could stay.
        volume.sync(segment)?;
        let bytes = volume.read_all(segment)?;
        let mut rest = &bytes[..];
        // A bad frame is the torn end of the segment. If it is rot instead, this is a disk that has been rolled back.
        while let Ok(Group { edits, bypassed }) = frame::take(&mut rest) {
            last_bypassed = bypassed;
            touched.extend(edits.iter().map(Edit::name));
            edits.iter().try_for_each(|edit| edit.apply(volume))?;
        }
        // Edits past the rot may still be in the machine's cache, where they would pass for durable.
        if !rest.is_empty() {
            touched.extend(volume.names());
        }
    }
    // Those of earlier groups were synced before the next was written.
    last_bypassed.iter().try_for_each(|slab| slab.cut_off_if_torn(volume))?;
    touched.extend(last_bypassed.iter().map(|slab| slab.name).filter(|name| volume.length(*name).is_some()));
    flush(volume, &touched, &segments)
}

fn flush(volume: &Volume, touched: &BTreeSet<FileName>, segments: &[FileName]) -> io::Result<()> {
    touched.iter().try_for_each(|name| volume.sync(*name))?;
    segments.iter().try_for_each(|segment| volume.remove(*segment))
}

pub(super) struct Journal {
    store: Arc<Store>,
    segment: u64,
    length: u64,
    touched: BTreeSet<FileName>,
    /// Of the segment before, with the files that it touched.
    last_flush: Option<(Flush, BTreeSet<FileName>)>,
    settles: Vec<(FileName, oneshot::Sender<Option<Flush>>)>,
    sync_times: SyncTimes,
}

impl Journal {
    pub fn new(store: Arc<Store>) -> Self {
        let (touched, last_flush, settles) = Default::default();
        Self { store, segment: 0, length: 0, touched, last_flush, settles, sync_times: SyncTimes::new() }
    }

    pub async fn run(mut self, mut requests: mpsc::Receiver<Request>) {
        loop {
            let first = tokio::select! {
                biased;
                () = self.flushed(), if !self.settles.is_empty() => {
                    self.settle().await;
                    continue;
                }
                first = tokio::time::timeout(IDLE, requests.recv()) => first,
            };
            let Ok(first) = first else {
                self.rotate_unless_flushing().await;
                self.store.measure_space().await;
                continue;
            };
            let (mut edits, mut slabs, mut replies, mut weight) = (Vec::new(), Vec::new(), Vec::new(), 0);
            let Some(first) = first else { return };
            let (mut next, mut gather_until) = (Some(first), Some(Instant::now() + GATHER));
            while let Some(request) = next {
                gather_until = gather_until.filter(|_| matches!(request, Request::Commit(_, _, Pace::Bulk, _)));
                match request {
                    Request::Settle(name, reply) => self.settles.push((name, reply)),
                    Request::Commit(more, slab, _, reply) => {
                        weight += more.iter().map(Edit::weight).sum::<usize>();
                        weight += slab.as_ref().map_or(0, |slab| slab.bytes.len());
                        edits.extend(more);
                        slabs.extend(slab);
                        replies.push(reply);
                    }
                }
                next = match gather_until {
                    _ if weight >= MAX_GROUP_BYTES => None,
                    Some(until) => tokio::time::timeout_at(until, requests.recv()).await.ok().flatten(),
                    None => requests.try_recv().ok(),
                };
            }

            if !replies.is_empty() {
                let outcome = self.commit(edits, slabs).await;
                replies.into_iter().for_each(|reply| drop(reply.send(outcome.clone())));
            }
            if self.length >= MAX_SEGMENT_BYTES.min(self.store.capacity_bytes / 64) {
                self.rotate().await;
            }
            self.settle().await;
        }
    }

    /// Answers those that it can, and keeps the rest until the flush before theirs is over.
    async fn settle(&mut self) {
        if self.settles.iter().any(|(name, _)| self.touched.contains(name)) {
            self.rotate_unless_flushing().await;
        }
        for (name, reply) in self.settles.extract_if(.., |(name, _)| !self.touched.contains(name)) {
            let flush = self.last_flush.as_ref().filter(|(_, touched)| touched.contains(&name));
            drop(reply.send(flush.map(|(flush, _)| flush.clone())));
        }
    }

    async fn flushed(&self) {
        if let Some((flush, _)) = &self.last_flush {
            drop(flush.clone().await);
        }
    }

    /// A flush syncs a file or two of every slot. Commits wait for that only when the journal is full.
    async fn rotate_unless_flushing(&mut self) {
        if self.flushed().now_or_never().is_some() {
            self.rotate().await;
        }
    }

    async fn commit(&mut self, mut edits: Vec<Edit>, mut slabs: Vec<Slab>) -> Result<(), Fault> {
        let too_short = slabs.extract_if(.., |slab| !self.sync_times.is_worth_a_sync(slab.bytes.len()));
        edits.extend(too_short.map(|Slab { name, offset, bytes }| Edit::Write { name, offset, bytes }));
        let syncs = 1 + slabs.len() as u32;
        self.touched.extend(edits.iter().map(Edit::name).chain(slabs.iter().map(|slab| slab.name)));
        let (segment, offset, began) = (FileName::Journal(self.segment), self.length, Instant::now());
        let write = move |volume: &Volume| {
            let mut frame = Vec::with_capacity(edits.iter().map(Edit::weight).sum::<usize>() + 64 * (1 + slabs.len()));
            let group = Group { edits, bypassed: slabs.iter().map(Bypassed::of).collect() };
            frame::append(&mut frame, &group);
            volume.write(segment, offset, &frame)?;
            volume.sync(segment)?;
            group.edits.iter().try_for_each(|edit| edit.apply(volume))?;
            for slab in &slabs {
                volume.write(slab.name, slab.offset, &slab.bytes)?;
                volume.sync(slab.name)?;
            }
            volume.measure_space();
            Ok(frame.len() as u64)
        };
        self.length += self.store.run(write).await?;
        self.sync_times.note(began.elapsed() / syncs);
        Ok(())
    }

    async fn rotate(&mut self) {
        if self.touched.is_empty() {
            return;
        }
        // At most two segments exist, and they are deleted in order. A failure is remembered by the volume.
        if let Some((flush, _)) = self.last_flush.take() {
            drop(flush.await);
        }
        let (store, segment) = (self.store.clone(), FileName::Journal(self.segment));
        let touched = self.touched.clone();
        let flush = async move { store.run(move |volume| flush(volume, &touched, &[segment])).await };
        self.last_flush = Some((self.store.host.detach(flush).boxed().shared(), std::mem::take(&mut self.touched)));
        (self.segment, self.length) = (self.segment + 1, 0);
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, pin::pin};

    use gridvault_os::{OsDisk, OsHost};
    use gridvault_platform::{Disk, Files, Job, Space};
    use gridvault_protocol::{manifest::ContainerId, map::Term, prefix::Prefix};
    use parking_lot::Mutex;

    use super::*;
    use crate::{store::ChainFile, tasks::Tasks};

    const CONTAINER: FileName =
        FileName::Chain(Prefix::ALL, ChainFile::Container(ContainerId { term: Term(1), number: 0 }, 0));

    /// What is left of a container that a crash left as `found`, after two slabs of "abc" and "def" were noted.
    fn recovered(found: &str) -> String {
        recover(found).0
    }

    /// The same, and the bytes that the recovery has taken to the platter.
    fn recover(found: &str) -> (String, String) {
        let folder = tempfile::tempdir().unwrap();
        let cache = OsDisk::open(folder.path()).unwrap().files();
        let files = Arc::new(Watched { cache, dirty: Mutex::default(), synced: Mutex::default() });
        let volume = Volume::open(files.clone(), Arc::default()).unwrap();
        let mut frames = Vec::new();
        for (offset, bytes) in [(0, "abc"), (3, "def")] {
            let bypassed = vec![Bypassed::of(&Slab { name: CONTAINER, offset, bytes: bytes.into() })];
            frame::append(&mut frames, &Group { edits: Vec::new(), bypassed });
        }
        volume.write(FileName::Journal(0), 0, &frames).unwrap();
        volume.write(CONTAINER, 0, found.as_bytes()).unwrap();
        // As a failed sync leaves them.
        files.dirty.lock().clear();
        replay(&volume).unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        (text(volume.read_all(CONTAINER).unwrap()), text(files.synced.lock().clone()))
    }

    #[test]
    fn a_slab_that_bypassed_the_journal_is_recovered_whole_or_not_at_all() {
        assert_eq!(["abcdef", "abc", "abcde", "abcd\0f"].map(recovered), ["abcdef", "abc", "abc", "abc"]);
    }

    /// Notes what each sync takes to the platter: only what has been written through this since the last.
    struct Watched {
        cache: Arc<dyn Files>,
        dirty: Mutex<BTreeMap<String, Vec<u8>>>,
        synced: Mutex<Vec<u8>>,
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
            self.cache.space()
        }
    }

    #[test]
    fn a_slab_that_a_failed_sync_left_only_in_the_cache_is_written_again() {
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
    async fn commits_do_not_wait_for_a_flush_because_files_are_being_deleted() {
        let (folder, tasks) = (tempfile::tempdir().unwrap(), Tasks::new(OsHost::current()));
        let disk = Arc::new(Gated(OsDisk::open(folder.path()).unwrap(), Mutex::default()));
        let store = Store::open(&tasks, disk.clone(), None, Arc::default()).await.unwrap();
        let commit = |name| store.commit(Edit::replace(name, "abc"));
        commit(CONTAINER).await.unwrap();
        let (place, flush) = oneshot::channel();
        *disk.1.lock() = Some(place);
        let mut first = pin!(store.remove(CONTAINER));
        assert!(first.as_mut().now_or_never().is_none());
        let flush = flush.await.unwrap();

        commit(FileName::Map).await.unwrap();
        let mut second = pin!(store.remove(FileName::Map));
        assert!(second.as_mut().now_or_never().is_none());
        for _ in 0..2 {
            let commit = commit(FileName::Chain(Prefix::ALL, ChainFile::Log));
            tokio::time::timeout(Duration::from_secs(60), commit).await.unwrap().unwrap();
        }
        assert!(second.as_mut().now_or_never().is_none());
        disk.submit(flush);
        assert_eq!((first.await, second.await), (Ok(()), Ok(())));
    }

    #[test]
    fn rot_in_an_earlier_slab_costs_no_later_one() {
        assert_eq!(recovered("a?cdef"), "a?cdef");
    }
}
