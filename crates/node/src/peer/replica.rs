//! What one disk has of one chain besides fragments: its promise, and its log.

use std::{io, sync::Arc};

use gridvault_protocol::{
    checkpoint::Checkpoint,
    frame,
    map::{Position, Term},
    prefix::Prefix,
};
use gridvault_wire::Fault;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{finder::Finder, log::Log};
use crate::store::{ChainFile, Edit, FileName, Volume};

/// The latest term that a disk has joined or been fenced for. It only ever rises (R5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Promise {
    pub term: Term,
    pub fenced: bool,
}

impl Promise {
    /// Stands for one that cannot be read, and refuses every term.
    pub const UNKNOWN: Self = Self { term: Term(u64::MAX), fenced: true };

    pub fn joined(term: Term) -> Self {
        Self { term, fenced: false }
    }

    pub fn fenced(term: Term) -> Self {
        Self { term, fenced: true }
    }
}

pub struct Replica {
    pub chain: Prefix,
    /// Held by whoever changes the files, for as long as that takes. Readers do without, and verify what they read.
    pub write_lock: Arc<tokio::sync::Mutex<()>>,
    /// Held by whoever adds runs or changes the base, which takes too long for the write lock. It is taken first.
    pub runs_lock: tokio::sync::Mutex<()>,
    /// Held while the log is checked. That may outlast many requests, and a second check would halve its budget.
    pub checking: tokio::sync::Mutex<()>,
    /// Only for use inside a job of the disk.
    pub finder: Mutex<Finder>,
    /// Follows the files: nothing is noted here before it is durable.
    pub notes: Mutex<Notes>,
}

#[derive(Default)]
pub struct Notes {
    pub promise: Promise,
    pub log: Log,
    /// The term whose batches this mount takes, having made its log end where that term starts.
    pub joined: Option<Term>,
    /// The scrub pass in which the log was last written afresh or verified, under this mount.
    pub checked: Option<u64>,
    /// A checkpoint that is durable and verified here, and not yet the log's base.
    pub sealed: Option<Checkpoint>,
    /// Under this mount. Runs are then no longer shared with an ancestor, since they may be what rotted.
    pub has_rotted: bool,
    /// Copied from other peers under this mount.
    pub copied_bytes: u64,
}

impl Replica {
    pub fn new(chain: Prefix) -> Self {
        let (write_lock, runs_lock, checking, finder, notes) = Default::default();
        Self { chain, write_lock, runs_lock, checking, finder, notes }
    }

    /// Fails on a read error that may pass.
    pub fn load(volume: &Volume, chain: Prefix) -> io::Result<Self> {
        let promise = match &volume.salvage_all(FileName::Chain(chain, ChainFile::Promise))?.bytes[..] {
            [] => Promise::default(),
            // Only on a disk that has failed. Not knowing what it has promised, it takes part in no term.
            bytes => frame::decode_either(bytes).unwrap_or(Promise::UNKNOWN),
        };
        let notes = Notes { promise, log: Log::load(volume, chain)?, ..Notes::default() };
        Ok(Self { notes: Mutex::new(notes), ..Self::new(chain) })
    }

    pub fn log(&self) -> Log {
        self.notes.lock().log.clone()
    }

    pub fn has_base(&self, volume: &Volume) -> bool {
        self.log().has_base(volume, self.chain)
    }

    pub fn last(&self) -> Position {
        self.notes.lock().log.last()
    }

    pub fn promise(&self) -> Promise {
        self.notes.lock().promise
    }

    pub fn edits_to_promise(&self, promise: Promise) -> Vec<Edit> {
        Edit::replace(FileName::Chain(self.chain, ChainFile::Promise), frame::encode_twice(&promise))
    }

    /// Succeeds while this mount takes the batches of `term`.
    pub fn check_joined(&self, term: Term) -> Result<(), Fault> {
        let notes = self.notes.lock();
        match notes.joined == Some(term) {
            _ if notes.promise > Promise::joined(term) => Err(Fault::Fenced),
            true => Ok(()),
            false => Err(Fault::Misdirected),
        }
    }
}
