//! Reading a range of an untrusted stream into memory.
//!
//! A few blocks can describe billions of tiny leaves. Here each subtree is read once, and its repetitions are copied in
//! memory. So the reads are bounded by what the stream's writer had to store, and no stream has to be refused.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    mem::take,
    ops::Range,
};

use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::Root;
use gridvault_block::Address;

use super::{BATCHES, TreeReader, fetch::wanted};
use crate::{
    Client, Error, Result,
    session::Session,
    tree::{Part, is_of_a_stream},
};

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
        match self.read_level_by_level(range.clone()).await {
            Err(Error::Broken(_)) if self.substitutes.is_some() => self.get(range).read_to_end().await,
            read => read,
        }
    }

    async fn read_level_by_level(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let Self { client, top, salt, cache, .. } = self;
        let client = client.as_ref().map_err(Clone::clone)?;
        let range = range.start.min(top.range().end)..range.end.min(top.range().end);
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let session = &Session::new(client);
        // The first call also discovers the grid's other gateways.
        session.salt().await?;
        let block = cache.read(session, *salt, &wanted([top])).await?.swap_remove(0);
        if !is_of_a_stream(&block) {
            return Err(Error::NotAStream);
        }
        if block.children.is_empty() {
            return Ok(top.data_within(&block, &range)?.into());
        }

        let mut plan = Plan { range: range.clone(), ..Plan::default() };
        plan.add(top.children(&block)?);
        let mut bytes = vec![0; (range.end - range.start) as usize];
        while !plan.unread.is_empty() {
            let level: Vec<_> = take(&mut plan.unread).chunks(BLOCKS_IN_BATCH).map(<[Part]>::to_vec).collect();
            let read_batch = |parts: Vec<Part>| async move {
                cache.read(session, *salt, &wanted(&parts)).await.map(|blocks| parts.into_iter().zip(blocks))
            };
            let mut batches = stream::iter(level).map(read_batch).buffered(BATCHES);
            while let Some(batch) = batches.try_next().await? {
                for (part, block) in batch {
                    if part.is_leaf() {
                        let data = part.data_within(&block, &range)?;
                        bytes[part.offset.saturating_sub(range.start) as usize..][..data.len()].copy_from_slice(&data);
                    } else {
                        plan.add(part.children(&block)?);
                    }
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
    unread: Vec<Part>,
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
    fn add(&mut self, parts: Vec<Part>) {
        for part in parts.into_iter().filter(|part| part.overlaps(&self.range)) {
            let (height, bytes) = (part.child.subtree.height, part.child.subtree.bytes);
            if part.offset >= self.range.start && part.range().end <= self.range.end {
                let place = (part.offset - self.range.start) as usize;
                match self.originals.entry((part.child.address, height.0, bytes)) {
                    Entry::Vacant(original) => _ = original.insert(place),
                    Entry::Occupied(original) => {
                        let original = *original.get()..original.get() + bytes as usize;
                        self.repeats.push(Repeat { height: height.level(), original, place });
                        continue;
                    }
                }
            }
            self.unread.push(part);
        }
    }
}
