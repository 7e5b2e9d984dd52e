//! Cuts a disk into the leaves that a full read would give, while reading as little of it as possible.
//!
//! Where a leaf ends depends only on the bytes from its start to a little beyond its end, its *lookahead*. So at each
//! cut, the next leaf is known without reading if the previous version has a leaf there whose lookahead is unmarked, or
//! if a long hole follows. Otherwise the disk is read and chunked, until a cut falls where a leaf is known again. That
//! happens a leaf or two after a change, as at the seams of a splice.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
};

use bytes::{Bytes, BytesMut};
use gridvault_api::Root;
use gridvault_block::{Address, ContentHash, Salt};

use super::{
    Disk, FullRead,
    reader::{Ranges, Reader},
};
use crate::{
    Chunking, Part, Piece,
    chunking::Chunker,
    get::fetch::{read, wanted},
    sealer::{Content, LeafId, Sealer},
    session::Session,
    subtrees::{ids_in, leaves_in},
};

/// Extents and old leaves are loaded for this many mean leaves at a time (512 MiB), which bounds their memory.
const STEP_LEAVES: u64 = 8192;
/// At most one unmarked leaf in this many is read and compared.
const LEAVES_PER_SAMPLE: u64 = 256;
/// Enough samples to notice, all but once in 30,000 times, a bitmap that misses a hundredth of the leaves.
const MAX_SAMPLES: u64 = 1024;

/// Which of the unmarked leaves are read, and compared with the previous version.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sample {
    Some,
    All,
}

pub(super) struct Cutter<'a> {
    session: Session,
    chunking: Chunking,
    /// Has the salt of the previous version.
    sealer: Sealer,
    disk: &'a dyn Disk,
    reader: Reader<'a>,
    previous: Option<Root>,
    sample: Sample,
    /// Where the next leaf begins.
    position: u64,
    /// `dirty`, `old_leaves` and the reader's holes describe the disk from the position to this offset.
    loaded_to: u64,
    dirty: Ranges,
    old_leaves: VecDeque<Part>,
    /// The ids of those that are sealed, if all are to be compared. That saves sealing the whole disk.
    old_ids: BTreeMap<Address, LeafId>,
    /// Has been given the disk from the position to `chunked_to`, and has cut `new_leaves` from that.
    chunker: Chunker,
    chunked_to: u64,
    new_leaves: VecDeque<Bytes>,
    /// The first unmarked leaf that ends after this offset is compared with the disk.
    next_sample: u64,
    /// The last unmarked leaves that may hold data, which are compared at the end. A disk that has shrunk and grown
    /// again has lost the last of its data, and its bitmap does not show that. The later of the two may be only zeros.
    last_data: [Option<Part>; 2],
    /// The hash in the address of the longest leaf of zeros.
    hash_of_zeros: ContentHash,
}

impl<'a> Cutter<'a> {
    pub fn new(session: Session, disk: &'a dyn Disk, previous: Option<(Root, Sample)>) -> Self {
        let (previous, sample) = previous.map_or((None, Sample::All), |(root, sample)| (Some(root), sample));
        let options = session.client.options;
        let reader = Reader::new(disk, options);
        let sealer = session.client.sealer(previous.as_ref().map_or(Salt::default(), |root| root.salt));
        let hash_of_zeros = sealer.leaf(Content::new(reader.zeros.clone())).child.address.hash();
        Self {
            session,
            chunking: options.chunking,
            disk,
            reader,
            previous,
            sample,
            position: 0,
            loaded_to: 0,
            dirty: Ranges::default(),
            old_leaves: VecDeque::new(),
            old_ids: BTreeMap::new(),
            chunker: sealer.chunker(),
            chunked_to: 0,
            new_leaves: VecDeque::new(),
            next_sample: 0,
            last_data: [None; 2],
            hash_of_zeros,
            sealer,
        }
    }

    /// Returns the next piece. The error wraps a [`FullRead`] if the bitmap is found to be wrong.
    pub async fn next(&mut self) -> io::Result<Option<Piece>> {
        while self.position < self.disk.bytes() {
            self.advance().await?;
            if let Some(leaf) = self.new_leaves.pop_front() {
                self.position += leaf.len() as u64;
                return Ok(Some(Piece::Leaf(leaf)));
            }
            let longest = self.position..self.position.saturating_add(self.chunking.longest_leaf() as u64);
            if self.previous.is_none() {
                return self.uncut_piece(longest).await.map(Some);
            } else if let Some(leaf) = self.unchanged_leaf() {
                self.check(leaf).await?;
                self.skip_to(leaf.range().end);
                return Ok(Some(Piece::Stored(leaf.child)));
            } else if self.reader.holes.cover(&longest) {
                self.skip_to(longest.end);
                return Ok(Some(Piece::Leaf(self.reader.zeros.clone())));
            }
            self.chunk_more().await?;
        }
        for leaf in std::mem::take(&mut self.last_data).into_iter().flatten() {
            let actual = self.disk.read(leaf.range()).await?;
            self.compare(leaf, actual).await?;
        }
        Ok(None)
    }

    /// With no leaves to take over, the cutting is left to the put, which has the cache and other cores for it.
    async fn uncut_piece(&mut self, longest: Range<u64>) -> io::Result<Piece> {
        let data = self.reader.read(longest.start..longest.end.min(self.disk.bytes())).await?;
        self.position += data.len() as u64;
        Ok(if self.reader.holes.cover(&longest) { Piece::Zeros(data) } else { Piece::Data(data) })
    }

    /// Forgets what lies before the position, and makes sure that half a step beyond it is described.
    async fn advance(&mut self) -> io::Result<()> {
        self.dirty.forget_before(self.position);
        while self.old_leaves.pop_front_if(|leaf| leaf.range().end <= self.position).is_some() {}
        let step_bytes = STEP_LEAVES * self.mean_leaf_bytes();
        if self.loaded_to < self.disk.bytes() && self.loaded_to - self.position < step_bytes / 2 {
            self.load(self.loaded_to..self.disk.bytes().min(self.loaded_to.saturating_add(step_bytes))).await?;
        }
        self.reader.advance_to(self.position);
        Ok(())
    }

    /// Loads the extents and the old leaves of `step`, and tells the reader what will be needed of it.
    async fn load(&mut self, step: Range<u64>) -> io::Result<()> {
        let extents = self.disk.extents(step.clone()).await?;
        extents.holes.into_iter().for_each(|hole| self.reader.holes.push(hole));
        self.loaded_to = step.end;
        if self.sample == Sample::All {
            self.reader.expect(step.clone());
        }
        let Some(previous) = &self.previous else { return Ok(()) };
        let leaves = leaves_in(&self.session, previous, step.clone(), 4 * STEP_LEAVES as usize).await;
        self.old_leaves.extend(leaves.map_err(io::Error::other)?.into_iter().filter(|leaf| leaf.offset >= step.start));
        if self.sample == Sample::All && self.session.client.believes_lists_of(previous) {
            let mut ids = ids_in(&self.session.client, previous, step.clone()).await.unwrap_or_default();
            ids.extend(self.old_leaves.iter().filter_map(|leaf| self.old_ids.remove_entry(&leaf.child.address)));
            self.old_ids = ids;
        }
        for dirty in extents.dirty {
            let first = self.old_leaves.partition_point(|leaf| self.lookahead(leaf).end <= dirty.start);
            let start = self.old_leaves.get(first).map_or(dirty.start, |leaf| leaf.offset.min(dirty.start));
            // How far the seam after a change goes is known only once it is cut. It seldom ends sooner than this.
            self.reader.expect(start..step.end.min(dirty.end.saturating_add(self.mean_leaf_bytes())));
            self.dirty.push(dirty);
        }
        Ok(())
    }

    /// The leaf at the position, if the previous version has it and the bitmap says that it would be cut the same.
    fn unchanged_leaf(&self) -> Option<Part> {
        let (old, next) = (self.old_leaves.front()?, self.old_leaves.get(1));
        // A change inside a long run of one byte shifts all later cuts in that run, but gives the same leaves.
        let is_in_a_run = old.child.subtree.bytes == self.chunking.longest_leaf() as u64
            && next.is_some_and(|next| next.child.address.hash() == old.child.address.hash());
        let leaf = Part { offset: self.position, ..*old };
        ((old.offset == self.position || is_in_a_run) && !self.dirty.overlap(&self.lookahead(&leaf))).then_some(leaf)
    }

    /// Compares an unmarked leaf with the disk if it is in a hole or in the sample, and keeps `last_data` up to date.
    async fn check(&mut self, leaf: Part) -> io::Result<()> {
        let (range, longest) = (leaf.range(), self.reader.zeros.len());
        let is_longest_zeros = self.hash_of_zeros == leaf.child.address.hash();
        if self.reader.holes.cover(&range) {
            return match is_longest_zeros {
                true => Ok(()),
                false => {
                    self.compare(leaf, self.reader.zeros.slice(..longest.min(leaf.child.subtree.bytes as usize))).await
                }
            };
        }
        if self.sample == Sample::All {
            let mut actual = BytesMut::new();
            while (actual.len() as u64) < leaf.child.subtree.bytes {
                let rest = range.start + actual.len() as u64..range.end;
                let piece = self.reader.read(rest.clone()).await?;
                actual.extend_from_slice(&piece[..piece.len().min((rest.end - rest.start) as usize)]);
            }
            return self.compare(leaf, actual.freeze()).await;
        }
        if !is_longest_zeros {
            self.last_data = [self.last_data[1], Some(leaf)];
        }
        if range.end > self.next_sample {
            let mean_gap = (LEAVES_PER_SAMPLE * self.mean_leaf_bytes()).max(self.disk.bytes() / MAX_SAMPLES);
            self.next_sample = range.end.saturating_add(self.session.client.host.random() % (2 * mean_gap));
            let actual = self.disk.read(range).await?;
            self.compare(leaf, actual).await?;
        }
        Ok(())
    }

    async fn compare(&mut self, leaf: Part, actual: Bytes) -> io::Result<()> {
        let is_same = match LeafId::of(leaf.child).or(self.old_ids.get(&leaf.child.address).copied()) {
            Some(id) => self.sealer.id(&actual) == id,
            None if self.sealer.remake(leaf.child, actual.clone()).is_some() => true,
            // It may be a delta, which its content does not give.
            None => {
                let salt = self.previous.as_ref().map_or(Salt::default(), |root| root.salt);
                read(&self.session, salt, &wanted([&leaf])).await.map_err(io::Error::other)?[0].data == actual
            }
        };
        if is_same { Ok(()) } else { Err(io::Error::other(FullRead::Unmarked(leaf.offset))) }
    }

    fn skip_to(&mut self, position: u64) {
        (self.position, self.chunked_to, self.chunker) = (position, position, self.sealer.chunker());
    }

    /// Gives the chunker the next piece of the disk.
    async fn chunk_more(&mut self) -> io::Result<()> {
        // The chunker decides once it has the shortest lookahead, unless it is in a run of one byte.
        let needed_to = match self.position.saturating_add(self.chunking.lookahead_bytes(0)) {
            end if end > self.chunked_to => end,
            _ => self.chunked_to.saturating_add(self.mean_leaf_bytes()),
        };
        let piece = self.reader.read(self.chunked_to..needed_to.min(self.disk.bytes())).await?;
        self.chunked_to += piece.len() as u64;
        let mut leaves = Vec::new();
        self.chunker.push(piece, &mut leaves);
        if self.chunked_to == self.disk.bytes() {
            self.chunker.finish(&mut leaves);
        }
        self.new_leaves.extend(leaves);
        Ok(())
    }

    fn lookahead(&self, leaf: &Part) -> Range<u64> {
        leaf.offset..leaf.offset.saturating_add(self.chunking.lookahead_bytes(leaf.child.subtree.bytes))
    }

    fn mean_leaf_bytes(&self) -> u64 {
        self.chunking.mean_leaf_bytes() as u64
    }
}
