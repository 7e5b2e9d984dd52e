//! Reading a range of an untrusted stream into memory.
//!
//! A few blocks can describe billions of tiny leaves. Here each subtree is read once, and its repetitions are copied in
//! memory. So the reads are bounded by what the stream's writer had to store, and no stream has to be refused.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
};

use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::Root;
use gridvault_block::Address;

use super::{
    TreeReader,
    fetch::wanted,
    restore::BATCHES,
    walk::{Step, Visit},
};
use crate::{Client, Error, Result, session::Session, tree::Part};

const BLOCKS_IN_BATCH: usize = 128;

impl Client {
    /// For one range. See [`TreeReader::get_in_memory`].
    pub async fn get_in_memory(&self, root: &Root, range: Range<u64>) -> Result<Vec<u8>> {
        self.open(root).get_in_memory(range).await
    }
}

impl TreeReader {
    /// Returns `range` of the stream, clipped to its length. The caller must bound the range.
    pub async fn get_in_memory(&self, range: Range<u64>) -> Result<Vec<u8>> {
        match self.read_each_subtree_once(range.clone()).await {
            Err(Error::Broken(_)) if self.substitutes.is_some() => self.get(range).read_to_end().await,
            read => read,
        }
    }

    async fn read_each_subtree_once(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let Self { client, top, salt, cache, .. } = self;
        let client = client.as_ref().map_err(Clone::clone)?;
        let range = range.start.min(top.range().end)..range.end.min(top.range().end);
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let session = &Session::new(client);
        // The first call also discovers the grid's other gateways.
        session.salt().await?;
        let (mut walk, mut plan) = (self.walk(), Plan { range: range.clone(), ..Plan::default() });
        let mut bytes = vec![0; (range.end - range.start) as usize];
        while let Some(visits) = walk.next(session, |part| plan.choose(part)).await? {
            if let [Visit { part, block: Some(only) }] = &visits[..]
                && part.is_leaf()
            {
                return Ok(part.data_within(only, &range)?.into());
            }
            let leaves = Vec::from_iter(visits.into_iter().map(|visit| visit.part).filter(Part::is_leaf));
            let read_batch = |parts: Vec<Part>| async move {
                cache.read(session, *salt, &wanted(&parts)).await.map(|blocks| parts.into_iter().zip(blocks))
            };
            let batches = Vec::from_iter(leaves.chunks(BLOCKS_IN_BATCH).map(<[Part]>::to_vec));
            let mut batches = stream::iter(batches).map(read_batch).buffered(BATCHES);
            while let Some(batch) = batches.try_next().await? {
                for (part, block) in batch {
                    let data = part.data_within(&block, &range)?;
                    bytes[part.offset.saturating_sub(range.start) as usize..][..data.len()].copy_from_slice(&data);
                }
            }
        }
        // A subtree is complete once the repetitions inside it, which are all lower, have been copied.
        plan.repeats.sort_unstable_by_key(|repeat| repeat.height);
        plan.repeats.into_iter().for_each(|repeat| bytes.copy_within(repeat.original, repeat.place));
        Ok(bytes)
    }
}

/// What is to be read, and what is to be copied. Places count from the start of the range.
#[derive(Default)]
struct Plan {
    range: Range<u64>,
    /// The place at which each subtree is read. It is noted with its description, so that each description is checked.
    originals: BTreeMap<(Address, u8, u64), usize>,
    repeats: Vec<Repeat>,
}

struct Repeat {
    height: u8,
    original: Range<usize>,
    place: usize,
}

impl Plan {
    fn choose(&mut self, part: &Part) -> Step {
        let (height, bytes) = (part.child.subtree.height, part.child.subtree.bytes);
        if part.offset >= self.range.start && part.range().end <= self.range.end {
            let place = (part.offset - self.range.start) as usize;
            match self.originals.entry((part.child.address, height.0, bytes)) {
                Entry::Vacant(original) => _ = original.insert(place),
                Entry::Occupied(original) => {
                    let original = *original.get()..original.get() + bytes as usize;
                    self.repeats.push(Repeat { height: height.level(), original, place });
                    return Step::Skip;
                }
            }
        }
        Step::to_leaves(part, part.overlaps(&self.range))
    }
}
