//! Groups a stream's leaves into segments, and the segments into batches. This is where a backup waits for room in its
//! window.
//!
//! A *segment* is the children of one of the lowest pointer blocks. The rule that ends it looks only at the leaves'
//! hashes, so segments are known before any leaf has a home.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream::BoxStream};
use gridvault_block::{Child, Home};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout_at},
};

use super::leaves::{Leaf, copy_if_sparse};
use crate::{Chunking, Options, Result, sealer::Sealer};

/// The window is a semaphore, in which each permit stands for this many bytes of data, or for one block that is waiting
/// for its parent.
pub(super) const PERMIT_BYTES: usize = 256;
/// A batch spans at most about this many segments. Blocks without data take little of the window, and a batch of them
/// could otherwise span more of the base than its cache holds.
const MAX_SEGMENTS_IN_BATCH: u64 = 64;
/// A freed leaf fills a batch this many times less than its data did. Such a batch must stay much shorter than a wave.
const FREED_IN_BATCH: usize = 2;
/// And it takes this many times less of the window. It needs no memory, but the batches that await receipts must be few.
const FREED_IN_WINDOW: usize = 16;
/// The longest that a batch or a wave waits for a slow source to fill it.
pub(super) const LINGER: Duration = Duration::from_millis(250);

impl Options {
    /// A third of the window. A batch and a wave are passed on once they hold this much, and no segment takes more. So
    /// an unfinished batch and an unfinished wave always leave room for the next segment.
    pub(super) fn wave_permits(&self) -> usize {
        (self.window_bytes / 3 / PERMIT_BYTES).clamp(1, 1 << 22)
    }
}

pub(super) struct Segment {
    /// The leaves, or else one subtree that the source has taken over from a stored stream.
    pub children: Vec<Leaf>,
    /// The base's pointer block over exactly these leaves, if it has one.
    pub in_base: Option<Child>,
    /// The home of that block's list, if it has one.
    pub list_home: Option<Home>,
}

impl Segment {
    pub fn bytes(&self) -> u64 {
        self.children.iter().map(|leaf| leaf.child.subtree.bytes).sum()
    }

    fn permits(&self, freed_discount: usize) -> usize {
        let counted_bytes = |leaf: &Leaf| match leaf.is_freed {
            true => leaf.child.subtree.bytes as usize / freed_discount,
            false => leaf.data.as_ref().map_or(0, Bytes::len),
        };
        self.children.iter().map(|leaf| 1 + counted_bytes(leaf) / PERMIT_BYTES).sum()
    }
}

/// Consecutive segments, which are looked up in the base together.
pub(super) struct Batch {
    /// Where in the stream the batch begins.
    pub offset: u64,
    pub segments: Vec<Segment>,
    pub share: OwnedSemaphorePermit,
}

pub(super) struct Batcher<'a> {
    leaves: BoxStream<'a, Result<Vec<Leaf>>>,
    /// Leaves that have been hashed, and are in no segment yet.
    hashed: std::vec::IntoIter<Leaf>,
    /// The leaves of the unfinished segment. They are outside the window.
    open: Vec<Leaf>,
    /// The bytes of the stream in earlier batches.
    offset: u64,
    /// How full the last batch was, if time cut it short. The next ends where that one would have.
    filled: usize,
    chunking: Chunking,
    sealer: &'a Sealer,
    window: Arc<Semaphore>,
    wave_permits: usize,
}

impl<'a> Batcher<'a> {
    pub fn new(
        options: Options,
        sealer: &'a Sealer,
        leaves: impl Stream<Item = Result<Vec<Leaf>>> + Send + 'a,
    ) -> Self {
        Self {
            leaves: leaves.fuse().boxed(),
            hashed: Vec::new().into_iter(),
            open: Vec::new(),
            offset: 0,
            filled: 0,
            chunking: options.chunking,
            sealer,
            window: Arc::new(Semaphore::new(3 * options.wave_permits())),
            wave_permits: options.wave_permits(),
        }
    }

    /// Returns the next batch, or `None` at the end of the stream.
    pub async fn next(&mut self) -> Result<Option<Batch>> {
        let Some(first) = self.next_segment().await? else { return Ok(None) };
        let mut batch = Batch { offset: self.offset, share: self.take_share(&first).await, segments: vec![first] };
        let due = Instant::now() + LINGER;
        let (mut bytes, mut filled) = (batch.segments[0].bytes(), batch.segments[0].permits(FREED_IN_BATCH));
        filled += std::mem::take(&mut self.filled);
        while filled < self.wave_permits && bytes < MAX_SEGMENTS_IN_BATCH * self.chunking.mean_segment_bytes() {
            let Ok(next) = timeout_at(due, self.next_segment()).await else {
                self.filled = filled;
                break;
            };
            let Some(segment) = next? else { break };
            batch.share.merge(self.take_share(&segment).await);
            bytes = bytes.saturating_add(segment.bytes());
            filled += segment.permits(FREED_IN_BATCH);
            batch.segments.push(segment);
        }
        self.offset = self.offset.saturating_add(bytes);
        Ok(Some(batch))
    }

    /// Takes room in the window, and waits if it is full. This is the backpressure on reading.
    async fn take_share(&mut self, segment: &Segment) -> OwnedSemaphorePermit {
        let permits = segment.permits(FREED_IN_WINDOW).min(self.wave_permits) as u32;
        self.window.clone().acquire_many_owned(permits).await.expect("the window is never closed")
    }

    /// Cancelling this loses no leaf.
    async fn next_segment(&mut self) -> Result<Option<Segment>> {
        loop {
            while let Some(next) = self.hashed.as_slice().first() {
                let Child { address, subtree } = next.child;
                let hash = self.sealer.hash_for_grouping(next.child, next.id);
                if !subtree.height.is_leaf() && !self.open.is_empty() {
                    return Ok(self.close());
                }
                // Of a segment's identical leaves, only the first keeps its data.
                let is_first = |leaf: &Leaf| {
                    leaf.child.address == address && leaf.id == next.id && (leaf.data.is_some() || leaf.is_freed)
                };
                let is_repeat = self.open.iter().any(is_first);
                let trim = |leaf: Leaf| if is_repeat { Leaf { data: None, is_freed: false, ..leaf } } else { leaf };
                self.open.extend(self.hashed.next().map(trim));
                if !subtree.height.is_leaf() || self.chunking.ends_pointer(self.open.len(), hash) {
                    return Ok(self.close());
                }
            }
            copy_if_sparse(&mut self.open);
            match self.leaves.next().await {
                Some(hashed) => self.hashed = hashed?.into_iter(),
                None => return Ok(self.close()),
            }
        }
    }

    fn close(&mut self) -> Option<Segment> {
        copy_if_sparse(&mut self.open);
        let children = std::mem::take(&mut self.open);
        (!children.is_empty()).then_some(Segment { children, in_base: None, list_home: None })
    }
}
