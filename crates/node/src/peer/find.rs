//! Looking blocks up in a log and its checkpoint, with a read or two for each and no index in memory.
//!
//! Anyone may ask where a block lies (R7). The leader on this disk also asks for the children of pointer blocks.

use std::{io, sync::Arc};

use gridvault_block::Address;
use gridvault_protocol::{
    checkpoint::{Children, Reader},
    locate::{Mentions, Search, Whereabouts},
};
use gridvault_wire::{
    Fault,
    peer::{Find, Shard},
};

use super::{
    Peer,
    finder::Finder,
    log::{Log, run_reader},
    replica::Replica,
};
use crate::store::Volume;

impl Replica {
    /// The log as it is now, with a reader of its checkpoint, and those of its batches that `choose` picks.
    fn consult<T>(&self, volume: &Volume, choose: impl FnOnce(&Mentions) -> T) -> io::Result<(Log, Arc<Reader>, T)> {
        let (finder, log) = (&mut *self.finder.lock(), self.log());
        finder.follow(&log);
        if let Some(base) = log.base.as_ref().filter(|_| finder.reader.is_none() && log.has_base(volume, self.chain)) {
            finder.reader = Some(Arc::new(base.open(&run_reader(volume, self.chain))?));
        }
        log.scan(volume, self.chain, finder.scanned.unwrap_or(log.start()), log.last(), |manifest| {
            finder.mentions.scan(log.index_of(manifest.link.position).unwrap_or(0) as u32, manifest);
            finder.scanned = Some(manifest.link.position);
        })?;
        Ok((log, finder.reader.clone().unwrap_or_default(), choose(&finder.mentions)))
    }

    pub fn children(&self, volume: &Volume, addresses: &[Address]) -> io::Result<Vec<Option<Children>>> {
        let (log, reader, batches) = self.consult(volume, |mentions| mentions.of_children(addresses))?;
        let mut search = Search::new(addresses.iter().map(|address| (*address, None)));
        batches.into_iter().try_for_each(|batch| log.scan_one(volume, self.chain, batch, |it| search.scan(it)))?;
        let older: Vec<_> = addresses.iter().copied().filter(|address| search.children(address).is_none()).collect();
        let mut older = reader.children(&run_reader(volume, self.chain), &older)?.into_iter();
        Ok(addresses.iter().map(|address| search.children(address).or_else(|| older.next()?)).collect())
    }

    fn search(&self, volume: &Volume, addresses: &[Address]) -> io::Result<Search> {
        let (log, reader, batches) = self.consult(volume, |mentions| mentions.of_copies(addresses))?;
        let found = reader.whereabouts(&run_reader(volume, self.chain), addresses)?;
        let mut search = Search::new(addresses.iter().copied().zip(found));
        batches.into_iter().try_for_each(|batch| log.scan_one(volume, self.chain, batch, |it| search.scan(it)))?;
        Ok(search)
    }

    /// Gives back the memory that describes a log which has been replaced, unless somebody is busy with it.
    pub(super) fn forget_finds(&self) {
        if let Some(mut finder) = self.finder.try_lock() {
            *finder = Finder::default();
        }
    }
}

impl Peer {
    /// R7: locates blocks with no leader. A disk that is still fetching its checkpoint knows only those in the log.
    pub async fn find(self: Arc<Self>, request: Find) -> Result<Vec<Option<Whereabouts>>, Fault> {
        let Find { prefix, domain, addresses, .. } = request;
        let usefulness = |replica: &Arc<Replica>| (replica.has_base(&self.store.volume), replica.last());
        let replicas = self.lineage(prefix).into_iter().filter(|replica| replica.log().exists());
        let replica = replicas.max_by_key(usefulness).ok_or(Fault::Misdirected)?;
        let find = move |volume: &Volume| {
            let search = replica.search(volume, &addresses)?;
            Ok(addresses.iter().map(|address| search.result(domain, address)).collect())
        };
        self.read(find).await
    }

    /// For the leader on this disk. A block that has been killed may have none.
    pub async fn children(&self, shard: Shard, addresses: Arc<[Address]>) -> Result<Vec<Option<Children>>, Fault> {
        let replica = self.known_replica(shard.prefix)?;
        loop {
            let (log, reading, addresses) = (replica.log(), replica.clone(), addresses.clone());
            let found = self.read(move |volume| Ok(reading.children(volume, &addresses))).await?;
            // A trim has pulled the files away, and will not again soon.
            if found.is_ok() || replica.log().base == log.base {
                return self.unless_rotten(&replica, shard, &log, found).await;
            }
        }
    }
}
