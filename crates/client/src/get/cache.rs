//! The verified blocks of one tree that its reader is likely to need again: pointer blocks, and leaves that repeat.

use std::collections::BTreeMap;

use bytes::Bytes;
use gridvault_block::{Address, Block, Child, Salt};
use parking_lot::Mutex;

use super::fetch::{Wanted, read};
use crate::{Result, session::Session};

/// The cache holds twice this at most, which is the pointer blocks of some 4 GB.
const GENERATION_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(super) struct BlockCache(Mutex<Generations>);

/// A block that is used joins the young generation. When that is full it becomes the old one, which is dropped.
#[derive(Default)]
struct Generations {
    young: BTreeMap<Address, Block>,
    young_bytes: usize,
    old: BTreeMap<Address, Block>,
}

impl Generations {
    fn get(&mut self, address: Address) -> Option<Block> {
        self.young.get(&address).cloned().or_else(|| self.old.remove(&address).inspect(|it| self.insert(address, it)))
    }

    fn insert(&mut self, address: Address, block: &Block) {
        let bytes = size_of::<(Address, Block)>() + block.data.len() + block.children.len() * size_of::<Child>();
        if self.young_bytes + bytes > GENERATION_BYTES {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        // The data is copied, since a slice would keep a whole reply alive.
        let copy = Block { data: Bytes::copy_from_slice(&block.data), children: block.children.clone() };
        self.young_bytes += if self.young.insert(address, copy).is_none() { bytes } else { 0 };
    }
}

/// Blocks that have been taken from the cache, and so cannot be dropped before they are used.
#[derive(Default)]
pub(super) struct Hits(BTreeMap<Address, Block>);

impl BlockCache {
    pub fn hits(&self, wanted: &[Wanted]) -> Hits {
        let (generations, mut hits) = (&mut *self.0.lock(), Hits::default());
        for &(address, _) in wanted {
            if !hits.0.contains_key(&address) {
                hits.0.extend(generations.get(address).map(|block| (address, block)));
            }
        }
        hits
    }

    /// Keeps those of some verified blocks that have children, or that are among them more than once.
    pub fn offer(&self, wanted: &[Wanted], blocks: &[Block]) {
        let (generations, mut counts) = (&mut *self.0.lock(), BTreeMap::new());
        for (&(address, _), block) in wanted.iter().zip(blocks) {
            let count = counts.entry(address).and_modify(|count| *count += 1).or_insert(1);
            if *count == if block.children.is_empty() { 2 } else { 1 } {
                generations.insert(address, block);
            }
        }
    }

    /// Like [`read`], but fetches only what the cache lacks.
    pub async fn read(&self, session: &Session, salt: Salt, wanted: &[Wanted]) -> Result<Vec<Block>> {
        let hits = self.hits(wanted);
        let misses = hits.misses(wanted);
        let blocks = if misses.is_empty() { Vec::new() } else { read(session, salt, &misses).await? };
        self.offer(&misses, &blocks);
        Ok(hits.merge(wanted, blocks))
    }
}

impl Hits {
    pub fn add(&mut self, blocks: Vec<(Address, Block)>) {
        self.0.extend(blocks);
    }

    pub fn has(&self, address: Address) -> bool {
        self.0.contains_key(&address)
    }

    pub fn misses(&self, wanted: &[Wanted]) -> Vec<Wanted> {
        wanted.iter().copied().filter(|(address, _)| !self.0.contains_key(address)).collect()
    }

    /// All the `wanted` blocks in order, given those of [`Self::misses`].
    pub fn merge(&self, wanted: &[Wanted], missed: Vec<Block>) -> Vec<Block> {
        let mut missed = missed.into_iter();
        let block = |(address, _): &Wanted| self.0.get(address).cloned().or_else(|| missed.next());
        wanted.iter().map(block).collect::<Option<_>>().expect("a read returns a block for each that is wanted")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_is_bounded_and_keeps_what_is_in_use() {
        let cache = BlockCache::default();
        let twice = |number: u8| [(Address([number; 32]), None); 2];
        for number in 0..200 {
            cache.offer(&twice(number), &[0; 2].map(|_| Block::leaf(vec![number; 100_000])));
            assert_eq!(cache.hits(&twice(0)).merge(&twice(0), Vec::new())[1].data, vec![0; 100_000]);
        }
        let generations = cache.0.lock();
        assert!((generations.young.len() + generations.old.len()) * 100_000 <= 2 * GENERATION_BYTES);
    }
}
