//! Offline inspection: reading a disk's files without a running node, for checks that do not trust the grid's status.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, OnceLock},
};

use gridvault_api::Level;
use gridvault_block::Address;
use gridvault_platform::{Files, Space};
use gridvault_protocol::{
    checkpoint::Children,
    frame,
    limits::Limits,
    manifest::{ContainerId, Location, Record},
    map::{DiskId, Map, Position, Term},
    prefix::Prefix,
    state::State,
};

use crate::{
    peer::{
        fragments::has_fragments,
        log::{Log, log_file, run_reader},
        replica::{Promise, Replica},
    },
    store::{
        ChainFile, FileName, Volume, copy_of, is_resource_exhaustion, read_identity, recall, recall_unread, replay,
    },
};

/// A read-only view of one disk. What cannot be read looks as if it were missing, so ask for the [`ReadErrors`] too.
pub struct Inspector {
    volume: Volume,
    errors: Arc<ReadErrors>,
}

/// The first error of each kind that an inspection has met on a disk.
#[derive(Default)]
pub struct ReadErrors {
    /// An error that says nothing about the file, such as a lack of descriptors or of permission.
    pub inconclusive: OnceLock<io::Error>,
    /// An error that a node would meet too.
    pub damage: OnceLock<io::Error>,
}

impl ReadErrors {
    fn note(&self, error: &io::Error) {
        let is_inconclusive = is_resource_exhaustion(error) || error.kind() == io::ErrorKind::PermissionDenied;
        if is_inconclusive { &self.inconclusive } else { &self.damage }.get_or_init(|| copy_of(error));
    }
}

impl Inspector {
    /// Lays the edits of the journal (the write-ahead log) over the files in memory, and writes nothing.
    pub fn open(files: Arc<dyn Files>) -> io::Result<Self> {
        let errors = Arc::<ReadErrors>::default();
        let volume = Volume::open(Arc::new(ReadOnly { files, errors: errors.clone() }), Arc::default())?;
        match read_identity(&volume) {
            // A disk in another format would be misread.
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            Err(error) => errors.note(&error),
            Ok(_) => {}
        }
        if let Err(error) = recall(&volume, &Limits::default()).and_then(|_| recall_unread(&volume, &Limits::default()))
        {
            errors.note(&error);
        }
        Ok(Self { volume, errors })
    }

    /// Replays the journal first, as a node would. Replay writes to the disk, so use this on a copy.
    pub fn recover(files: Arc<dyn Files>) -> io::Result<Self> {
        Self::recover_with(files, &Limits::default())
    }

    /// Like [`Self::recover`], for a node with these limits.
    pub fn recover_with(files: Arc<dyn Files>, limits: &Limits) -> io::Result<Self> {
        let volume = Volume::open(files, Arc::default())?;
        replay(&volume, limits).map(|()| Self { volume, errors: Arc::default() })
    }

    /// The errors so far, of an inspector that came from [`Self::open`].
    pub fn read_errors(&self) -> &ReadErrors {
        &self.errors
    }

    pub fn id(&self) -> Option<DiskId> {
        read_identity(&self.volume).ok()?
    }

    /// The level that the disk bears, or the format from before levels that it has.
    pub fn level(&self) -> Option<Level> {
        frame::decode_either::<u32>(&self.volume.read_all(FileName::Identity).ok()?).ok()?.try_into().ok().map(Level)
    }

    pub fn has_log(&self, chain: Prefix) -> bool {
        self.volume.length(log_file(chain)).is_some()
    }

    pub fn saved_map(&self) -> Option<Map> {
        Map::from_saved(&self.volume.read_all(FileName::Map).ok()?).ok()
    }

    /// Whether the disk has a log, a checkpoint or a promise of the chain.
    pub fn has_more_than_containers(&self, chain: Prefix) -> bool {
        let is_more = |file| matches!(file, ChainFile::Promise | ChainFile::Log | ChainFile::Run(_));
        self.volume.files_of(chain).into_iter().any(|(file, _)| is_more(file))
    }

    /// The chains that the disk has any file of.
    pub fn chains(&self) -> Vec<Prefix> {
        self.volume.chains()
    }

    /// The latest term of `chain` that the disk has joined or been fenced for.
    pub fn promised(&self, chain: Prefix) -> Term {
        let file = self.volume.salvage_all(FileName::Chain(chain, ChainFile::Promise));
        file.map_or(Promise::UNKNOWN, |file| Promise::decode(&file.bytes)).term
    }

    /// Where the disk's log of `chain` ends.
    pub fn last(&self, chain: Prefix) -> Position {
        Log::load(&self.volume, chain).unwrap_or_default().last()
    }

    /// Whether the disk's log of `chain` goes on after its last good frame.
    pub fn is_log_corrupt(&self, chain: Prefix) -> bool {
        Log::load(&self.volume, chain).is_ok_and(|log| log.bytes() < self.volume.length(log_file(chain)).unwrap_or(0))
    }

    /// The state at the end of the disk's log of `chain`. `None` if the disk has no such log.
    pub fn state(&self, chain: Prefix) -> io::Result<Option<State>> {
        let log = Log::load(&self.volume, chain)?;
        let base = log.base.as_ref().map(|base| base.load(&run_reader(&self.volume, chain))).transpose()?;
        log.exists().then(|| log.replay(&self.volume, chain, base.unwrap_or_default())).transpose()
    }

    /// Whether the disk's log of `chain`, or the checkpoint that it follows, has a root in a format before 12.
    pub fn has_old_roots(&self, chain: Prefix) -> io::Result<bool> {
        let (log, read) = (Log::load(&self.volume, chain)?, run_reader(&self.volume, chain));
        let base = log.base.as_ref().map(|base| base.rest(&base.open(&read)?, &read)).transpose()?;
        let mut has_any = base.is_some_and(|state| state.converts_through > state.position);
        let is_old = |record: &Record| matches!(record, Record::UntypedRoot(_) | Record::Root10(_) | Record::Root11(_));
        log.scan(&self.volume, chain, log.start(), log.last(), |batch| has_any |= batch.records.iter().any(is_old))?;
        Ok(has_any)
    }

    /// The children of every pointer block in `state`, which must have come from this disk's log of `chain`.
    pub fn children(&self, chain: Prefix, state: &State) -> io::Result<BTreeMap<Address, Children>> {
        let pointers = state.index.range(..).filter(|(_, entry)| entry.shape.has_children());
        let pointers: Vec<_> = pointers.map(|(address, _)| address).collect();
        let children = Replica::load(&self.volume, chain, &[])?.children(&self.volume, &pointers)?;
        let missing = |address| io::Error::other(format!("the children of block {address} are missing"));
        pointers
            .into_iter()
            .zip(children)
            .map(|(it, children)| Ok((it, children.ok_or_else(|| missing(it))?)))
            .collect()
    }

    /// Each container that is kept under `chain`, with its slot.
    pub fn containers(&self, chain: Prefix) -> Vec<(ContainerId, u8)> {
        self.volume.containers_of(chain)
    }

    /// For each of a supernode's `locations`, whether the disk has a good fragment of it for this slot.
    pub fn has_fragments(&self, supernode: Prefix, slot: u8, locations: &[Location]) -> Vec<bool> {
        has_fragments(&self.volume, supernode, slot, locations)
    }
}

/// Files that refuse all changes, and note the errors of reads. None stays open, since a grid may have thousands of
/// disks.
struct ReadOnly {
    files: Arc<dyn Files>,
    errors: Arc<ReadErrors>,
}

impl Files for ReadOnly {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.files.list()
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let read = self.files.read(name, offset, length);
        self.files.reopen();
        // A file may exist only in the journal.
        read.inspect_err(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                self.errors.note(error);
            }
        })
    }

    fn write(&self, _: &str, _: u64, _: &[u8]) -> io::Result<()> {
        refuse()
    }

    fn set_length(&self, _: &str, _: u64) -> io::Result<()> {
        refuse()
    }

    fn sync(&self, _: &str) -> io::Result<()> {
        refuse()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        refuse()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        refuse()
    }

    fn space(&self) -> io::Result<Space> {
        self.files.space()
    }
}

fn refuse() -> io::Result<()> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}
