//! Offline inspection: reading a disk's files without a running node, for checks that do not trust the grid's status.

use std::{collections::BTreeMap, io, sync::Arc};

use gridvault_block::Address;
use gridvault_platform::Files;
use gridvault_protocol::{
    checkpoint::Children,
    limits::Limits,
    manifest::{ContainerId, Location},
    map::{DiskId, Map, Position, Term},
    prefix::Prefix,
    state::State,
};

use crate::{
    peer::{
        fragments::read_fragments,
        log::{Log, run_reader},
        replica::{Promise, Replica},
    },
    store::{ChainFile, FileName, Volume, read_identity, recall, replay},
};

/// A read-only view of one disk.
pub struct Inspector(Volume);

impl Inspector {
    /// Lays the edits of the journal (the write-ahead log) over the files in memory, and writes nothing.
    pub fn open(files: Arc<dyn Files>) -> io::Result<Self> {
        let volume = Volume::open(files, Arc::default())?;
        if let Err(error) = recall(&volume, &Limits::default()) {
            tracing::warn!(%error, "cannot read a disk's journal");
        }
        Ok(Self(volume))
    }

    /// Replays the journal first, as a node would. Replay writes to the disk, so use this on a copy.
    pub fn recover(files: Arc<dyn Files>) -> io::Result<Self> {
        Self::recover_with(files, &Limits::default())
    }

    /// Like [`Self::recover`], for a node with these limits.
    pub fn recover_with(files: Arc<dyn Files>, limits: &Limits) -> io::Result<Self> {
        let volume = Volume::open(files, Arc::default())?;
        replay(&volume, limits).map(|()| Self(volume))
    }

    pub fn id(&self) -> Option<DiskId> {
        read_identity(&self.0).ok()?
    }

    pub fn has_log(&self, chain: Prefix) -> bool {
        self.0.length(FileName::Chain(chain, ChainFile::Log)).is_some()
    }

    pub fn saved_map(&self) -> Option<Map> {
        Map::from_saved(&self.0.read_all(FileName::Map).ok()?).ok()
    }

    /// The chains that the disk has any file of.
    pub fn chains(&self) -> Vec<Prefix> {
        self.0.chains()
    }

    /// The latest term of `chain` that the disk has joined or been fenced for.
    pub fn promised(&self, chain: Prefix) -> Term {
        let file = self.0.salvage_all(FileName::Chain(chain, ChainFile::Promise));
        file.map_or(Promise::UNKNOWN, |file| Promise::decode(&file.bytes)).term
    }

    /// Where the disk's log of `chain` ends.
    pub fn last(&self, chain: Prefix) -> Position {
        Log::load(&self.0, chain).unwrap_or_default().last()
    }

    /// The state at the end of the disk's log of `chain`. `None` if the disk has no such log.
    pub fn state(&self, chain: Prefix) -> io::Result<Option<State>> {
        let log = Log::load(&self.0, chain)?;
        let base = log.base.as_ref().map(|base| base.load(&run_reader(&self.0, chain))).transpose()?;
        log.exists().then(|| log.replay(&self.0, chain, base.unwrap_or_default())).transpose()
    }

    /// The children of every pointer block in `state`, which must have come from this disk's log of `chain`.
    pub fn children(&self, chain: Prefix, state: &State) -> io::Result<BTreeMap<Address, Children>> {
        let pointers = state.index.range(..).filter(|(_, entry)| !entry.shape.is_leaf());
        let pointers: Vec<_> = pointers.map(|(address, _)| address).collect();
        let children = Replica::load(&self.0, chain, &[])?.children(&self.0, &pointers)?;
        let missing = |address| io::Error::other(format!("the children of block {address} are missing"));
        pointers
            .into_iter()
            .zip(children)
            .map(|(it, children)| Ok((it, children.ok_or_else(|| missing(it))?)))
            .collect()
    }

    /// Each container that is kept under `chain`, with its slot.
    pub fn containers(&self, chain: Prefix) -> Vec<(ContainerId, u8)> {
        self.0.containers_of(chain)
    }

    /// For each of a supernode's `locations`, whether the disk has a good fragment of it for this slot.
    pub fn has_fragments(&self, supernode: Prefix, slot: u8, locations: &[Location]) -> Vec<bool> {
        let fragments =
            locations.chunks(1024).flat_map(|some| read_fragments(&self.0, supernode, slot, some)).zip(locations);
        fragments.map(|(bytes, at)| bytes.is_some_and(|bytes| at.payload.verifies(slot.into(), &bytes))).collect()
    }
}
