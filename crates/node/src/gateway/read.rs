//! Reading blocks: find where they lie, from the leader or else from any peer, and gather nine fragments of each.

use std::time::Duration;

use futures::future::try_join_all;
use gridvault_api::{Error, MAX_READ_BYTES, Reserve, Result, StoredBlock};
use gridvault_block::{Address, Compressed};
use gridvault_protocol::{
    QUORUM, SLOTS,
    locate::Whereabouts,
    map::{Map, Supernode},
};
use gridvault_wire::{
    Fault,
    leader::{Locate, Located},
    peer::{Find, Ping, Reach, Shard},
};

use super::{
    Gateway,
    retries::Retries,
    route::{by_supernode, supernode_of},
};
use crate::gather::{Purpose, Shortfall};

/// Blocks are located this many at a time, which bounds a reply whatever their children.
const WINDOW: usize = 512;
/// A read of this many blocks is taken for part of a restore.
const RESTORE_BLOCKS: usize = 32;
/// A leader has this long to answer, and then as long again for a ping.
const FROZEN_AFTER: Duration = Duration::from_millis(200);
const FIND_TIMEOUT: Duration = Duration::from_secs(1);

impl Gateway {
    pub(super) async fn read_blocks(&self, addresses: &[Address], reserve: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        while blocks.len() < addresses.len() && bytes <= MAX_READ_BYTES {
            let window = &addresses[blocks.len()..addresses.len().min(blocks.len() + WINDOW)];
            let read = tokio::select! {
                biased;
                read = Retries::new(self).run(|| self.read_window(window, bytes, reserve)) => read?,
                error = self.until_out_of_reach(window) => return Err(error),
            };
            bytes += read.iter().map(|block| weight(block.compressed.bytes.len(), &block.children)).sum::<usize>();
            blocks.extend(read);
        }
        Ok(blocks)
    }

    /// Reads up to and including the block that takes a reply which has `bytes` so far past [`MAX_READ_BYTES`].
    async fn read_window(
        &self,
        addresses: &[Address],
        mut bytes: usize,
        reserve: Reserve<'_>,
    ) -> Result<Vec<StoredBlock>> {
        let map = self.map.current()?;
        let mut places = self.locate_all(&map, addresses).await?;
        let mut wanted = 0;
        while let Some(place) = places.get(wanted).filter(|_| bytes <= MAX_READ_BYTES) {
            let compressed_bytes = place.copies.iter().map(|copy| copy.payload.compressed_bytes).max().unwrap_or(0);
            bytes += weight(compressed_bytes as usize, place.shape.children());
            wanted += 1;
        }
        places.truncate(wanted);
        reserve(bytes)?;

        let compressed = self.fetch(&map, addresses, &places).await?;
        let block = |(place, compressed): (&Whereabouts, _)| StoredBlock {
            children: place.shape.children().to_vec(),
            compressed,
        };
        Ok(places.iter().zip(compressed).map(block).collect())
    }

    async fn locate_all(&self, map: &Map, addresses: &[Address]) -> Result<Vec<Whereabouts>> {
        let groups = by_supernode(map, addresses.iter().copied().enumerate())?;
        let mut shares = Vec::new();
        for (supernode, indexes) in &groups {
            shares.push(self.locate(supernode, indexes.iter().map(|&index| addresses[index]).collect()));
        }
        let places = try_join_all(shares).await?.into_iter().flatten();
        let mut places: Vec<_> = groups.into_iter().flat_map(|(_, indexes)| indexes).zip(places).collect();
        if places.len() != addresses.len() {
            return Err(Fault::Malformed("it does not answer each question".into()).into());
        }
        places.sort_unstable_by_key(|(index, _)| *index);
        Ok(places.into_iter().map(|(_, place)| place).collect())
    }

    async fn locate(&self, supernode: &Supernode, addresses: Vec<Address>) -> Result<Vec<Whereabouts>> {
        let shunned = supernode.leader().is_none_or(|(node, _)| self.rpc.shunned.contains(node));
        if shunned && let Some(found) = self.find(supernode, &addresses).await {
            return Ok(found);
        }
        let located = tokio::select! {
            biased;
            located = self.locate_at_leader(supernode, &addresses, false) => located,
            Some(found) = self.find_if_frozen(supernode, &addresses), if !shunned => return Ok(found),
        };
        match located {
            Ok(located) => Ok(located.into_iter().map(|located| located.whereabouts).collect()),
            Err(error @ Error::Unavailable(_)) if !shunned => self.find(supernode, &addresses).await.ok_or(error),
            Err(error) => Err(error),
        }
    }

    async fn locate_at_leader(
        &self,
        supernode: &Supernode,
        addresses: &[Address],
        confirm: bool,
    ) -> Result<Vec<Located>> {
        let locate = |leader| Locate { leader, domain: self.grant.readable(), addresses: addresses.to_vec(), confirm };
        let located = self.ask_leader(supernode, locate).await?;
        let found = |(located, address): (Option<_>, _)| {
            located.ok_or_else(|| Error::NotFound(format!("there is no block {address}")))
        };
        located.into_iter().zip(addresses).map(found).collect()
    }

    /// Long before a leader is given up, its peers can be asked as well. That costs them reads, so one that is only
    /// busy is waited for.
    async fn find_if_frozen(&self, supernode: &Supernode, addresses: &[Address]) -> Option<Vec<Whereabouts>> {
        let ((node, _), timeout) = (supernode.leader()?, self.coordinators.stretched(FROZEN_AFTER));
        tokio::time::sleep(timeout).await;
        self.rpc.ask(node, &Ping, timeout).await.err()?;
        gridvault_protocol::mark("a hedged search");
        self.rpc.shunned.add(node);
        self.find(supernode, addresses).await
    }

    /// R7: with no leader, from the disks of its peers. One that is behind may not know a block, so others are tried.
    async fn find(&self, supernode: &Supernode, addresses: &[Address]) -> Option<Vec<Whereabouts>> {
        let mut shards: Vec<_> = Shard::all_of(supernode).collect();
        let first = self.host.random() as usize % shards.len();
        shards.rotate_left(first);
        shards.sort_by_cached_key(|shard| (self.rpc.shunned.contains(shard.holder.node), !shard.is_owners(supernode)));
        let mut denials = 0;
        for shard @ Shard { holder, prefix, .. } in shards {
            let find = Find { holder, prefix, domain: self.grant.readable(), addresses: addresses.to_vec() };
            match self.rpc.ask(holder.node, &find, FIND_TIMEOUT).await {
                Ok(found) if found.iter().all(Option::is_some) => return found.into_iter().collect(),
                Ok(_) => denials += usize::from(shard.is_owners(supernode)),
                // Its node is well, and only lacks that disk.
                Err(Fault::Misdirected) => {}
                Err(_) => self.rpc.shunned.add(holder.node),
            }
            // At most three owners are behind, so the block is most likely not there at all.
            if denials > SLOTS - QUORUM {
                break;
            }
        }
        None
    }

    /// One for each place. A block that has several copies is read from the likeliest first.
    async fn fetch(&self, map: &Map, addresses: &[Address], places: &[Whereabouts]) -> Result<Vec<Compressed>> {
        let reach = if addresses.len() >= RESTORE_BLOCKS { Reach::Around } else { Reach::Exact };
        let mut read: Vec<Option<Compressed>> = vec![None; places.len()];
        for attempt in 0.. {
            let copy = |index: usize| places[index].copies.iter().nth_back(attempt).copied();
            let open = (0..places.len()).filter(|&index| read[index].is_none() && copy(index).is_some());
            let groups = by_supernode(map, open.map(|index| (index, addresses[index])))?;
            if groups.is_empty() {
                break;
            }
            let copies = |indexes: &[usize]| indexes.iter().copied().filter_map(copy).collect();
            let shares: Vec<_> = groups.iter().map(|(supernode, indexes)| (*supernode, copies(indexes))).collect();
            let gathered = self.block_reader.gather_many(&shares, Purpose::Client(reach)).await;
            let indexes: Vec<_> = groups.into_iter().flat_map(|(_, indexes)| indexes).collect();
            for (index, gathered) in indexes.into_iter().zip(gathered) {
                match gathered {
                    Ok(compressed) => read[index] = Some(compressed),
                    Err(_) if attempt + 1 < places[index].copies.len() => {}
                    Err(shortfall) => {
                        let supernode = supernode_of(map, &addresses[index])?;
                        return Err(self.explain(map, supernode, addresses[index], &places[index], &shortfall).await);
                    }
                }
            }
        }
        read.into_iter().collect::<Option<_>>().ok_or_else(|| Error::Unavailable("a block has no copy".into()))
    }

    /// A block is called lost only if it has not moved meanwhile, and no holder that might have it was silent.
    async fn explain(
        &self,
        map: &Map,
        supernode: &Supernode,
        address: Address,
        place: &Whereabouts,
        shortfall: &Shortfall,
    ) -> Error {
        let why = format!("block {address} has only {} of the {QUORUM} fragments that it needs", shortfall.found);
        let in_doubt = |shortfall: &Shortfall| shortfall.might_be_met(|shard| !map.is_forgotten(shard.holder));
        if !in_doubt(shortfall) {
            // A second look, since fragments that were being handed over could have slipped between two questions.
            let again = self.block_reader.gather(supernode, &place.copies, Purpose::Client(Reach::Exact)).await;
            if again.iter().all(|gathered| gathered.as_ref().is_err_and(|shortfall| !in_doubt(shortfall))) {
                match self.locate_at_leader(supernode, &[address], true).await {
                    Ok(now) if now == [Located { term: supernode.term, whereabouts: place.clone() }] => {
                        return Error::Lost(why);
                    }
                    Err(collected @ Error::NotFound(_)) => return collected,
                    _ => {}
                }
            }
        }
        Error::Unavailable(format!("{why} in reach"))
    }
}

fn weight(compressed_bytes: usize, children: &[Address]) -> usize {
    compressed_bytes + 40 * (1 + children.len())
}
