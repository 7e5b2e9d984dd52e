//! A replica: what one disk keeps of one chain besides its fragments, namely its fencing promise and its log.

use std::{io, sync::Arc};

use gridvault_protocol::{
    checkpoint::Checkpoint,
    frame::{self, Corrupt},
    invariant,
    map::{Position, Term},
    prefix::Prefix,
};
use gridvault_wire::Fault;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    log::{Log, log_file},
    log_children::LogChildren,
    lookup::LookupCache,
    scrub_pass,
};
use crate::{
    local_map::LocalMap,
    store::{ChainFile, Edit, FileName, Salvaged, Store, Volume},
};

/// The latest term that a disk has joined or been fenced for. A disk that is fenced for a term refuses its batches. The
/// promise only ever rises (R5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Promise {
    pub term: Term,
    pub fenced: bool,
}

impl Promise {
    /// Stands for a promise that cannot be read. It refuses every term.
    pub const UNKNOWN: Self = Self { term: Term(u64::MAX), fenced: true };

    /// Only a disk that has failed is mounted with a corrupt promise. It then takes part in no term of the chain.
    pub fn decode(file: &[u8]) -> Self {
        if file.is_empty() { Self::default() } else { frame::decode_either(file).unwrap_or(Self::UNKNOWN) }
    }

    pub fn joined(term: Term) -> Self {
        Self { term, fenced: false }
    }

    pub fn fenced(term: Term) -> Self {
        Self { term, fenced: true }
    }
}

pub struct Replica {
    pub chain: Prefix,
    /// Held for the whole of any change to the log or the promise. Readers take no lock, and verify what they read.
    pub write_lock: Arc<tokio::sync::Mutex<()>>,
    /// Held while runs are added or the base is changed, which takes too long to do under `write_lock`. Whoever needs
    /// both locks takes this lock first.
    pub runs_lock: tokio::sync::Mutex<()>,
    /// Held while the log is scrubbed or read again. A scrub may outlast many requests, and a second scrub would take
    /// half its budget.
    pub checking: tokio::sync::Mutex<()>,
    /// Each task that has failed to read the log holds a clone, while it decides whether to drop the log.
    doubts: Arc<()>,
    /// Locked during blocking reads, and so only to be waited for on the disk's own threads.
    pub lookup_cache: Mutex<LookupCache>,
    /// Never locked during a read.
    pub(super) log_children: Mutex<LogChildren>,
    /// What is in the files, cached in memory. A change is recorded here only once it is durable.
    pub status: Mutex<ReplicaStatus>,
}

#[derive(Default)]
pub struct ReplicaStatus {
    pub promise: Promise,
    pub log: Log,
    /// The term whose batches this mount takes. Joining it made the log end at the term's start.
    pub joined: Option<Term>,
    /// The last batch that this mount has reported to a leader as durable, whatever has become of the log since.
    pub taken: Position,
    /// The last batch that a leader on this very mount has acknowledged.
    pub acknowledged: Position,
    /// The scrub pass in which the log was last written afresh or verified, under this mount.
    pub checked: Option<u64>,
    /// A checkpoint that is durable and verified here, and not yet the log's base.
    pub sealed: Option<Checkpoint>,
    /// Whether a log was dropped as corrupt under this mount. Runs are then no longer hard-linked from an ancestor,
    /// since the corruption may be in them.
    pub has_rotted: bool,
    /// How many bytes of log have been copied from other peers under this mount.
    pub copied_bytes: u64,
}

/// Why a batch does not read back.
pub(super) struct Rot {
    has_bad_sectors: bool,
}

impl Replica {
    pub fn new(chain: Prefix) -> Self {
        let (write_lock, runs_lock, checking, doubts, lookup_cache, log_children, status) = Default::default();
        Self { chain, write_lock, runs_lock, checking, doubts, lookup_cache, log_children, status }
    }

    /// Until the result is dropped, no other disk is told that it can count on this copy of the log.
    pub(super) fn doubt(&self) -> Arc<()> {
        self.doubts.clone()
    }

    pub(super) fn is_doubted(&self) -> bool {
        Arc::strong_count(&self.doubts) > 1
    }

    /// Reads the log. Fails on a read error that may be transient. `promise` is the contents of the promise file.
    pub fn load(volume: &Volume, chain: Prefix, promise: &[u8]) -> io::Result<Self> {
        let (promise, log) = (Promise::decode(promise), Log::load(volume, chain)?);
        let status = ReplicaStatus { promise, log, ..ReplicaStatus::default() };
        Ok(Self { status: Mutex::new(status), ..Self::new(chain) })
    }

    /// Tries once more to read what lay in bad sectors. That can take long, so the write lock is not held meanwhile.
    pub(super) async fn read_rest_of_log(self: Arc<Self>, store: Arc<Store>) {
        let Ok(_alone) = self.checking.try_lock() else { return };
        let (old, chain) = (self.log(), self.chain);
        let Ok(new) = store.run(move |volume| Log::load(volume, chain)).await else { return };
        let _write_lock = self.write_lock.lock().await;
        if old.has_unread_rest && self.log() == old && (!new.has_unread_rest || new.last() > old.last()) {
            self.status.lock().log = new;
            self.clear_lookup_cache();
        }
    }

    pub fn has_unread_rest(&self) -> bool {
        self.status.lock().log.has_unread_rest
    }

    pub fn log(&self) -> Log {
        self.status.lock().log.clone()
    }

    pub fn has_base(&self, volume: &Volume) -> bool {
        self.log().has_base(volume, self.chain)
    }

    pub fn last(&self) -> Position {
        self.status.lock().log.last()
    }

    pub fn promise(&self) -> Promise {
        self.status.lock().promise
    }

    pub fn edits_to_promise(&self, promise: Promise) -> Vec<Edit> {
        let before = self.promise();
        invariant!(
            "R5",
            promise >= before,
            "the promise for {:?} would fall from {before:?} to {promise:?}",
            self.chain
        );
        Edit::replace(FileName::Chain(self.chain, ChainFile::Promise), frame::encode_twice(&promise))
    }

    /// Succeeds while this mount takes the batches of `term`.
    pub fn check_joined(&self, term: Term) -> Result<(), Fault> {
        let status = self.status.lock();
        match status.joined == Some(term) {
            _ if status.promise > Promise::joined(term) => Err(Fault::Fenced),
            true => Ok(()),
            false => Err(Fault::Misdirected),
        }
    }

    pub(super) async fn empty_log(&self, store: &Store, map: &LocalMap) -> Result<(), Fault> {
        let (log, bytes) = Log::after(None);
        self.write_log(store, map, log, bytes).await
    }

    /// Turns the log into `log`, by writing the `tail` of its file. If that is the whole file, the log starts afresh
    /// from its base, whose runs need not be on this disk yet.
    pub(super) async fn write_log(&self, store: &Store, map: &LocalMap, log: Log, tail: Vec<u8>) -> Result<(), Fault> {
        let offset = log.bytes() - tail.len() as u64;
        let kept = self.status.lock().log.bytes();
        invariant!("R3", offset <= kept, "a log of {kept} bytes would go on at {offset}, where no reader gets to");
        store.commit(Edit::replace_from(log_file(self.chain), offset, tail)).await?;
        if offset == 0 {
            return self.start_afresh(store, map, log).await;
        }
        self.status.lock().log = log;
        Ok(())
    }

    /// Takes note that the whole file has been replaced by that of `log`.
    pub(super) async fn start_afresh(&self, store: &Store, map: &LocalMap, log: Log) -> Result<(), Fault> {
        let checked = log.base.is_none().then(|| scrub_pass(map));
        {
            let mut status = self.status.lock();
            (status.log, status.joined, status.sealed, status.checked) = (log, None, None, checked);
        }
        self.clear_lookup_cache();
        self.remove_other_runs(store, None).await
    }

    /// Deletes the chain's runs, except those of the log's base, those of a sealed checkpoint, and the run being
    /// `written`.
    pub(super) async fn remove_other_runs(&self, store: &Store, written: Option<u64>) -> Result<(), Fault> {
        for (file, _) in store.volume.files_of(self.chain) {
            let ChainFile::Run(id) = file else { continue };
            if !self.needs_run(id) && written != Some(id) {
                store.remove(FileName::Chain(self.chain, file)).await?;
            }
        }
        Ok(())
    }

    /// Whether a run belongs to the log's base, or to a sealed checkpoint.
    pub(super) fn needs_run(&self, id: u64) -> bool {
        let status = self.status.lock();
        status.log.base.iter().chain(&status.sealed).flat_map(|it| &it.runs).any(|run| run.id == id)
    }

    /// Empties a corrupt log, which also leaves the term. Returns the fault to answer with.
    pub(super) async fn drop_rotten_log(&self, store: &Store, map: &LocalMap) -> Fault {
        tracing::warn!(chain = ?self.chain, disk = store.disk.label(), "dropping a log that has rotted");
        gridvault_protocol::mark("a rotten log");
        self.status.lock().has_rotted = true;
        self.empty_log(store, map).await.err().unwrap_or_else(|| Fault::Disk(Corrupt.to_string()))
    }

    /// Cuts off the log's last batch if it is at `end` and is corrupt. If no other disk had that batch, the term could
    /// never be ended there (R5). A batch in a bad sector is only left out of the index, since it may yet be read.
    pub(super) async fn drop_rotten_end(&self, store: &Store, end: Position) -> Result<(), Fault> {
        let (log, chain) = (self.log(), self.chain);
        let Some(before) = log.latest().nth(1).filter(|_| log.last() == end) else { return Ok(()) };
        if let Ok(Some(Rot { has_bad_sectors })) = self.rot_at_end(store).await
            && let Some(mut log) = log.through(before)
        {
            gridvault_protocol::mark("a rotten last batch");
            log.has_unread_rest = has_bad_sectors || self.has_unread_rest();
            if !log.has_unread_rest {
                store.commit(vec![Edit::SetLength { name: log_file(chain), length: log.bytes() }]).await?;
            }
            self.clear_lookup_cache();
            let mut status = self.status.lock();
            (status.log, status.sealed) = (log, None);
        }
        Ok(())
    }

    /// Whether the log's last batch reads back wrong, or lies in a bad sector. Fails if the disk cannot tell.
    pub(super) async fn rot_at_end(&self, store: &Store) -> Result<Option<Rot>, Fault> {
        let (log, file) = (self.log(), log_file(self.chain));
        let span = log.latest().nth(1).and_then(|before| log.span(before, log.last(), u64::MAX));
        let Some(span) = span else { return Ok(None) };
        let read = move |volume: &Volume| {
            let Salvaged { bytes, has_bad_sectors } =
                volume.salvage(file, span.start, (span.end - span.start) as usize)?;
            Ok(frame::take_body(&mut &bytes[..]).is_err().then_some(Rot { has_bad_sectors }))
        };
        store.run(read).await
    }
}
