//! Finds the holes of a stream: its leaves of zeros, which its pointer blocks show.

use std::{num::NonZero, ops::Range, sync::Arc};

use gridvault_api::Root;
use gridvault_block::Address;
use gridvault_client::{Result, TreeReader};
use lru::LruCache;
use parking_lot::Mutex;

/// So much of a stream is looked through at a time. Its pointer blocks have under 1 MB.
const SECTION_BYTES: u64 = 1 << 30;
/// A section has at most 2,048 holes, which take 32 KiB.
const CACHED_SECTIONS: NonZero<usize> = NonZero::new(4096).unwrap();

/// In order, and within their section.
type InSection = Arc<[Range<u64>]>;

pub struct Holes(Mutex<LruCache<(Address, u64), InSection>>);

impl Holes {
    pub fn new() -> Self {
        Self(LruCache::new(CACHED_SECTIONS).into())
    }

    /// The first offset from `offset` on that lies in a hole, or that does not. The stream's length if there is none.
    pub async fn next(&self, reader: &TreeReader, root: &Root, mut offset: u64, is_hole: bool) -> Result<u64> {
        while offset < root.bytes {
            let start = offset - offset % SECTION_BYTES;
            let end = root.bytes.min(start.saturating_add(SECTION_BYTES));
            let holes = self.within(reader, root, start..end).await?;
            let hole = holes.get(holes.partition_point(|hole| hole.end <= offset)).cloned().unwrap_or(end..end);
            offset = match is_hole {
                true => offset.max(hole.start),
                false if hole.contains(&offset) => hole.end,
                false => offset,
            };
            if offset < end {
                break;
            }
        }
        Ok(offset)
    }

    async fn within(&self, reader: &TreeReader, root: &Root, section: Range<u64>) -> Result<InSection> {
        let key = (root.address, section.start);
        if let Some(known) = self.0.lock().get(&key) {
            return Ok(known.clone());
        }
        let (mut walk, mut holes) = (reader.leaves(vec![section.clone()]), Vec::<Range<u64>>::new());
        while let Some(leaves) = walk.next().await? {
            for Range { start, end } in leaves.iter().filter(|leaf| leaf.is_zeros()).map(|leaf| leaf.part.range()) {
                match holes.last_mut().filter(|last| last.end == start) {
                    Some(last) => last.end = end.min(section.end),
                    None => holes.push(start.max(section.start)..end.min(section.end)),
                }
            }
        }
        Ok(self.0.lock().get_or_insert(key, || holes.into()).clone())
    }
}
