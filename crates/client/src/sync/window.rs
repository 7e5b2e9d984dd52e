//! Bounds what all trees of a sync have in memory, and on the links to the two grids.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_block::{Child, MAX_DATA_BYTES};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::pacing::CALLS_AT_ONCE;

/// Blocks are read and written in groups, of which this many fill the memory.
const GROUPS: usize = 18;
/// This many do if they turn out to be small, which bounds the number of calls in flight.
const SMALL_GROUPS: usize = 8 * GROUPS;
/// The calls on a link share it evenly, and so tend to end together. Other groups must be ready by then, or it falls idle.
const GROUPS_ON_A_LINK: usize = GROUPS / 3;
const POINTERS_PER_GROUP: usize = 32;
/// The least that a leaf counts as.
const MIN_LEAF_BYTES: usize = 2 << 10;
const LINK_PERMITS: usize = 1 << 12;

type Memory = Option<OwnedSemaphorePermit>;

#[derive(Debug)]
pub(super) struct Window {
    memory_bytes: usize,
    /// A block stays in memory until its children are stored. So each height has its own memory, or parents could take all
    /// of it and wait for ever.
    memory: Mutex<BTreeMap<u8, Arc<Semaphore>>>,
    reads: Link,
    writes: Link,
    /// How many bytes of content a stored byte has lately stood for. A parent tells only the former.
    compression: Mutex<f64>,
}

impl Window {
    /// With a limit, reading is as slow as writing. Half a second's bytes are then read at once, so that writing soon begins.
    pub fn new(memory_bytes: usize, bytes_per_second: Option<u64>) -> Self {
        let link_bytes = memory_bytes / GROUPS * GROUPS_ON_A_LINK;
        let reads = Link::new(bytes_per_second.map_or(link_bytes, |rate| link_bytes.min(rate as usize / 2)));
        Self { memory_bytes, memory: Mutex::default(), reads, writes: Link::new(link_bytes), compression: 1.0.into() }
    }

    /// Divides blocks into groups of one height, and keeps neighbours together.
    pub fn groups(&self, mut blocks: Vec<Child>) -> Vec<Vec<Child>> {
        blocks.sort_by_key(|block| block.subtree.height.0);
        let by_link = ((self.reads.bytes / GROUPS_ON_A_LINK) as f64 * *self.compression.lock()) as usize;
        let (mut groups, mut filled) = (Vec::<Vec<Child>>::new(), 0);
        for block in blocks {
            filled += self.room(&block);
            let height = block.subtree.height;
            let fits = filled <= self.memory_bytes / GROUPS && (filled <= by_link || !height.is_leaf());
            match groups.last_mut() {
                Some(group) if fits && group[0].subtree.height == height => group.push(block),
                _ => {
                    groups.push(vec![block]);
                    filled = self.room(&block);
                }
            }
        }
        groups
    }

    fn room(&self, block: &Child) -> usize {
        match block.subtree.height.is_leaf() {
            true => MIN_LEAF_BYTES.max(data_bytes(block) as usize),
            false => self.memory_bytes / GROUPS / POINTERS_PER_GROUP,
        }
    }

    pub async fn reserve(&self, group: &[Child]) -> Memory {
        let new = || Semaphore::new(self.memory_bytes).into();
        let memory = self.memory.lock().entry(group[0].subtree.height.0).or_insert_with(new).clone();
        memory.acquire_many_owned(self.charge(group.iter().map(|block| self.room(block)).sum()) as u32).await.ok()
    }

    /// Gives back what a group of leaves turns out not to need.
    pub fn shrink(&self, memory: Memory, group: &[Child], stored_bytes: usize) -> Memory {
        let needed = if group[0].subtree.height.is_leaf() { self.charge(stored_bytes) } else { usize::MAX };
        memory.and_then(|mut memory| memory.split(needed.min(memory.num_permits())))
    }

    fn charge(&self, bytes: usize) -> usize {
        bytes.clamp(self.memory_bytes / SMALL_GROUPS, self.memory_bytes)
    }

    pub async fn turn_to_read(
        &self,
        call_bytes: impl Fn() -> usize,
        content_bytes: usize,
    ) -> Option<SemaphorePermit<'_>> {
        let likely_bytes = (content_bytes as f64 / *self.compression.lock()) as usize;
        self.reads.turn(call_bytes, likely_bytes).await
    }

    pub fn note_read(&self, content_bytes: usize, stored_bytes: usize) {
        if content_bytes > 0 && stored_bytes > 0 {
            // A harmonic mean, which falls quickly when the data stops compressing.
            let mut compression = self.compression.lock();
            *compression = (2.0 / (compression.recip() + stored_bytes as f64 / content_bytes as f64)).max(1.0);
        }
    }

    pub async fn turn_to_write(&self, call_bytes: impl Fn() -> usize, bytes: usize) -> Option<SemaphorePermit<'_>> {
        self.writes.turn(call_bytes, bytes).await
    }
}

/// The calls to one grid.
#[derive(Debug)]
struct Link {
    bytes: usize,
    /// Only the first in line works out its share, since the pacing may change while it waits.
    line: tokio::sync::Mutex<()>,
    shares: Semaphore,
}

impl Link {
    fn new(bytes: usize) -> Self {
        Self { bytes: bytes.max(1), line: Default::default(), shares: Semaphore::new(LINK_PERMITS) }
    }

    /// A link carries no more at once than a backup's few calls would, which are paced to `call_bytes` each. Pointer blocks
    /// have no bytes, and do not wait: they lead to the next leaves.
    async fn turn(&self, call_bytes: impl Fn() -> usize, bytes: usize) -> Option<SemaphorePermit<'_>> {
        if bytes == 0 {
            return None;
        }
        let _first = self.line.lock().await;
        let room = call_bytes().saturating_mul(CALLS_AT_ONCE).min(self.bytes);
        self.shares.acquire_many((bytes.min(call_bytes()).min(room) * LINK_PERMITS / room) as u32).await.ok()
    }
}

/// About how much data the block itself has at most, if its tree is a stream.
pub(super) fn data_bytes(block: &Child) -> u64 {
    if block.subtree.height.is_leaf() { block.subtree.bytes.min(MAX_DATA_BYTES as u64) } else { 0 }
}
