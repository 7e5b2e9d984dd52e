//! Looking blocks up in a replica's log and checkpoint, with a read or two for each block and no full index in memory.
//!
//! Any node may ask where a block lies, which lets reads go on without a leader (R7). The leader on this disk also asks
//! for the children of pointer blocks.

use std::{io, sync::Arc};

use gridvault_block::Address;
use gridvault_protocol::{
    checkpoint::{Checkpoint, Children, Reader},
    locate::{Mentions, Search},
    manifest::Manifest,
    map::Position,
    prefix::Prefix,
};
use parking_lot::MutexGuard;

use super::{
    delta_bases::{DeltaBases, Deltas},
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

    /// Adds the log's newest batches, and hands them to `visit` too.
    fn catch_up(
        &mut self,
        volume: &Volume,
        chain: Prefix,
        log: &Log,
        mut visit: impl FnMut(&Manifest),
    ) -> io::Result<()> {
        log.scan(volume, chain, self.scanned.unwrap_or(log.start()), log.last(), |manifest| {
            self.mentions.scan(log.index_of(manifest.link.position).unwrap_or(0) as u32, manifest);
            self.scanned = Some(manifest.link.position);
            visit(manifest);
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

    pub fn children(
        &self,
        volume: &Volume,
        addresses: &[Address],
        recent: &DeltaBases,
    ) -> io::Result<Vec<Option<Children>>> {
        let (known, mut seen) = (recent.of(addresses), Deltas::default());
        let unknown = Vec::from_iter(addresses.iter().zip(&known).filter(|(_, it)| it.is_none()).map(|(it, _)| *it));
        let mut found = self.read_children(volume, &unknown, &mut seen)?.into_iter();
        recent.offer(&unknown, seen);
        Ok(known.into_iter().map(|known| known.or_else(|| found.next()?)).collect())
    }

    /// A block's children never change, so the search ends as soon as it has found them all.
    fn read_children(
        &self,
        volume: &Volume,
        addresses: &[Address],
        seen: &mut Deltas,
    ) -> io::Result<Vec<Option<Children>>> {
        let mut scan = |search: &mut Search, manifest: &Manifest| {
            search.scan(manifest);
            seen.scan(manifest);
        };
        let mut search = Search::new(addresses.iter().map(|address| (*address, None)));
        let lacking =
            |search: &Search| Vec::from_iter(addresses.iter().copied().filter(|it| search.children(it).is_none()));
        let (log, _, cache) = self.consult(volume)?;
        let batches = cache.mentions.of_children(addresses);
        drop(cache);
        log.scan_some(volume, self.chain, batches, |it| scan(&mut search, it))?;
        let unfound = lacking(&search);
        if unfound.is_empty() {
            return Ok(addresses.iter().map(|address| search.children(address)).collect());
        }
        // Another lookup may have added batches to the cache meanwhile.
        let (log, reader, mut cache) = self.consult(volume)?;
        let batches = cache.mentions.of_children(&unfound);
        cache.catch_up(volume, self.chain, &log, |it| scan(&mut search, it))?;
        drop(cache);
        log.scan_some(volume, self.chain, batches, |it| scan(&mut search, it))?;
        let mut older = reader.children(&run_reader(volume, self.chain), &lacking(&search))?.into_iter();
        Ok(addresses.iter().map(|address| search.children(address).or_else(|| older.next()?)).collect())
    }

    pub(super) fn search(&self, volume: &Volume, addresses: &[Address]) -> io::Result<Search> {
        let (log, reader, mut cache) = self.consult(volume)?;
        cache.catch_up(volume, self.chain, &log, |_| ())?;
        let batches = cache.mentions.of_copies(addresses);
        drop(cache);
        let found = reader.locate(&run_reader(volume, self.chain), addresses)?;
        let mut search = Search::new(addresses.iter().copied().zip(found));
        log.scan_some(volume, self.chain, batches, |it| search.scan(it))?;
        Ok(search)
    }

    /// Frees the cache of a log that has been replaced, unless a lookup is using it.
    pub(super) fn clear_lookup_cache(&self) {
        if let Some(mut cache) = self.lookup_cache.try_lock() {
            *cache = LookupCache::default();
        }
    }
}
