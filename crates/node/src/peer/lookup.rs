//! Looking blocks up in a replica's log and checkpoint, with a read or two for each block and no full index in memory.
//!
//! Any node may ask where a block lies, which lets reads go on without a leader (R7). The leader on this disk also asks
//! for the children of pointer blocks.

use std::{io, sync::Arc};

use gridvault_block::Address;
use gridvault_protocol::{
    checkpoint::{Checkpoint, Children, Reader},
    locate::{Mentions, Search},
    map::Position,
};

use super::{
    log::{Log, run_reader},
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
}

impl Replica {
    /// Brings the cache up to date. Returns the log, a reader of its checkpoint, and the batches that `choose` picks.
    fn consult<T>(&self, volume: &Volume, choose: impl FnOnce(&Mentions) -> T) -> io::Result<(Log, Arc<Reader>, T)> {
        let (cache, log) = (&mut *self.lookup_cache.lock(), self.log());
        cache.follow(&log);
        if let Some(base) = log.base.as_ref().filter(|_| cache.reader.is_none() && log.has_base(volume, self.chain)) {
            cache.reader = Some(Arc::new(base.open(&run_reader(volume, self.chain))?));
        }
        log.scan(volume, self.chain, cache.scanned.unwrap_or(log.start()), log.last(), |manifest| {
            cache.mentions.scan(log.index_of(manifest.link.position).unwrap_or(0) as u32, manifest);
            cache.scanned = Some(manifest.link.position);
        })?;
        Ok((log, cache.reader.clone().unwrap_or_default(), choose(&cache.mentions)))
    }

    pub fn children(&self, volume: &Volume, addresses: &[Address]) -> io::Result<Vec<Option<Children>>> {
        let (log, reader, batches) = self.consult(volume, |mentions| mentions.of_children(addresses))?;
        let mut search = Search::new(addresses.iter().map(|address| (*address, None)));
        batches.into_iter().try_for_each(|batch| log.scan_one(volume, self.chain, batch, |it| search.scan(it)))?;
        let older: Vec<_> = addresses.iter().copied().filter(|address| search.children(address).is_none()).collect();
        let mut older = reader.children(&run_reader(volume, self.chain), &older)?.into_iter();
        Ok(addresses.iter().map(|address| search.children(address).or_else(|| older.next()?)).collect())
    }

    pub(super) fn search(&self, volume: &Volume, addresses: &[Address]) -> io::Result<Search> {
        let (log, reader, batches) = self.consult(volume, |mentions| mentions.of_copies(addresses))?;
        let found = reader.locate(&run_reader(volume, self.chain), addresses)?;
        let mut search = Search::new(addresses.iter().copied().zip(found));
        batches.into_iter().try_for_each(|batch| log.scan_one(volume, self.chain, batch, |it| search.scan(it)))?;
        Ok(search)
    }

    /// Frees the cache of a log that has been replaced, unless a lookup is using it.
    pub(super) fn clear_lookup_cache(&self) {
        if let Some(mut cache) = self.lookup_cache.try_lock() {
            *cache = LookupCache::default();
        }
    }
}
