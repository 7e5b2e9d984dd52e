//! Looking blocks up in a replica's log and checkpoint, with a read or two for each block and no full index in memory.
//!
//! Any node may ask where a block lies, which lets reads go on without a leader (R7). The leader on this disk also asks
//! for the children of pointer blocks.

use std::{collections::BTreeSet, io, sync::Arc};

use gridvault_block::Address;
use gridvault_protocol::{
    checkpoint::{Checkpoint, Children, Reader},
    locate::{Mentions, Search},
    map::Position,
    prefix::Prefix,
};
use parking_lot::MutexGuard;

use super::{
    log::{Log, run_reader},
    log_children::LogChildren,
    replica::Replica,
};
use crate::store::Volume;

/// What earlier lookups have learnt about a log. It stays empty on a disk that is never asked.
#[derive(Default)]
pub struct LookupCache {
    base: Option<Checkpoint>,
    /// `None` until the disk has every run of the base.
    reader: Option<Arc<Reader>>,
    /// Which of the log's batches mention which addresses.
    mentions: Mentions,
    /// The last batch that `mentions` covers.
    scanned: Option<Position>,
}

impl LookupCache {
    /// Empties the cache if the log has been trimmed or cut short since it was filled.
    fn follow(&mut self, log: &Log) {
        if self.base != log.base || self.scanned.is_some_and(|scanned| !log.contains(scanned)) {
            *self = Self { base: log.base.clone(), ..Self::default() };
        }
    }

    /// Adds the log's newest batches.
    fn catch_up(&mut self, volume: &Volume, chain: Prefix, log: &Log) -> io::Result<()> {
        log.scan(volume, chain, self.scanned.unwrap_or(log.start()), log.last(), |manifest| {
            self.mentions.scan(log.index_of(manifest.link.position).unwrap_or(0) as u32, manifest);
            self.scanned = Some(manifest.link.position);
        })
    }
}

impl Replica {
    /// Returns the log, a reader of its checkpoint, and the cache, which may lack the log's newest batches.
    fn consult(&self, volume: &Volume) -> io::Result<(Log, Arc<Reader>, MutexGuard<'_, LookupCache>)> {
        let (mut cache, log) = (self.lookup_cache.lock(), self.log());
        cache.follow(&log);
        if let Some(base) = log.base.as_ref().filter(|_| cache.reader.is_none() && log.has_base(volume, self.chain)) {
            cache.reader = Some(Arc::new(base.open(&run_reader(volume, self.chain))?));
        }
        Ok((log, cache.reader.clone().unwrap_or_default(), cache))
    }

    /// What is in memory of the present log.
    pub(super) fn log_children(&self) -> MutexGuard<'_, LogChildren> {
        let mut known = self.log_children.lock();
        known.follow(&self.status.lock().log);
        known
    }

    /// The checkpoint, if it is open and has all children that are not in memory.
    pub(super) fn checkpoint_with_the_rest(&self) -> Option<Arc<Reader>> {
        let (cache, log) = (self.lookup_cache.try_lock()?, self.log());
        cache.reader.clone().filter(|_| cache.base == log.base && self.log_children.lock().covers(&log))
    }

    pub fn children(&self, volume: &Volume, addresses: &[Address]) -> io::Result<Vec<Option<Children>>> {
        let (log, reader, mut cache) = self.consult(volume)?;
        // The leader adds its own batches, so this reads only after a trim or a change of leader.
        let next_after = self.log_children().next_after().filter(|after| log.contains(*after) && *after < log.last());
        if let Some(after) = next_after {
            log.scan(volume, self.chain, after, log.last(), |manifest| self.log_children.lock().add(manifest))?;
        }
        let known = self.log_children.lock();
        let (mut found, is_covered) = (Vec::from_iter(addresses.iter().map(|it| known.get(it))), known.covers(&log));
        drop(known);
        let lacking = |found: &[Option<Children>]| {
            Vec::from_iter(addresses.iter().zip(found).filter(|(_, found)| found.is_none()).map(|(it, _)| *it))
        };
        let mut batches = BTreeSet::new();
        if !is_covered && found.contains(&None) {
            gridvault_protocol::mark("children that are read from the log");
            cache.catch_up(volume, self.chain, &log)?;
            batches = cache.mentions.of_children(&lacking(&found));
        }
        drop(cache);
        let mut search = Search::new(lacking(&found).into_iter().map(|address| (address, None)));
        log.scan_some(volume, self.chain, batches, |it| search.scan(it))?;
        found.iter_mut().zip(addresses).for_each(|(found, it)| *found = found.take().or_else(|| search.children(it)));
        let mut older = reader.children(&run_reader(volume, self.chain), &lacking(&found))?.into_iter();
        Ok(found.into_iter().map(|found| found.or_else(|| older.next()?)).collect())
    }

    pub(super) fn search(&self, volume: &Volume, addresses: &[Address]) -> io::Result<Search> {
        let (log, reader, mut cache) = self.consult(volume)?;
        cache.catch_up(volume, self.chain, &log)?;
        let batches = cache.mentions.of_copies(addresses);
        drop(cache);
        let found = reader.locate(&run_reader(volume, self.chain), addresses)?;
        let mut search = Search::new(addresses.iter().copied().zip(found));
        log.scan_some(volume, self.chain, batches, |it| search.scan(it))?;
        Ok(search)
    }

    /// Frees the cache of a log that has been replaced, unless a lookup is using it.
    pub(super) fn clear_lookup_cache(&self) {
        *self.log_children.lock() = LogChildren::default();
        if let Some(mut cache) = self.lookup_cache.try_lock() {
            *cache = LookupCache::default();
        }
    }
}
