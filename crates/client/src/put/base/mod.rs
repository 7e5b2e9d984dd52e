//! The second stage: builds a backup on a *base*: an earlier tree, usually last night's. The client reads the base's pointer blocks, unless
//! it has kept them, and asks no leader about a block that it finds there. The gateway derives that block's receipt from the receipt for the
//! base's top (R21).
//!
//! A base is only a hint. The client names every leaf itself, and a base can only tell it where a block with that hash
//! is stored. So a base that is unrelated, deleted, damaged or hostile costs time, and never a wrong byte.
//!
//! A base may be far too large for memory, so `cache` holds only the part near the *position*: the place in the base
//! that corresponds to where the stream is now. The position moves on with the stream, and jumps whenever a segment
//! matches one of the `anchors`, which are kept for all of the base that has been read. When a batch is found nowhere,
//! as after a large deletion, a *search* reads further on for more anchors.
//!
//! The grid may name several candidates for the base. The backup begins on the likeliest, and the search covers them
//! all, so the content decides.

mod anchors;
mod cache;
pub(crate) mod candidates;
mod index;
mod proof;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use gridvault_api::Root;
use gridvault_block::ContentHash;
use tokio::sync::OwnedSemaphorePermit;

pub(crate) use self::cache::Twin;
use self::{
    anchors::Anchors,
    cache::{Cache, Node, Place},
    candidates::{BaseHint, or_nothing},
    index::{Index, Position},
    proof::Proof,
};
use crate::{
    Result,
    put::{
        recall::pointers::Pointers,
        scan::{
            batcher::Batch,
            leaf::{Leaf, stream_bytes},
            scanner::Foresight,
        },
    },
    subtrees::read_lists,
    tree::{Part, split_list},
    upload::{BlockRef, Upload},
};

/// The base is read this many times as far ahead as the stream has come, up to a limit. So a short stream reads little
/// of a large base, and a long stream reads it in few calls.
const READ_AHEAD_FACTOR: u64 = 16;
/// That limit, in segments.
const MAX_READ_AHEAD: u64 = 256;
/// A batch that is found nowhere extends the search by this many times its size. After a deletion, about this fraction
/// of the deleted bytes is taken for new. With leaves of the usual size, the search costs at most 8% of the new bytes on
/// the wire.
const SEARCH_FACTOR: u64 = 128;
/// However small a hostile base makes its leaves, the stream pays for what is read of it. Each candidate may be read for
/// this many children for each leaf of the usual size in the stream, which is a tenth of its bytes on the wire. That is
/// enough for the search and the read-ahead together.
const CHILDREN_PER_LEAF: u64 = SEARCH_FACTOR + 2 * READ_AHEAD_FACTOR;
/// Each actual leaf pays for this many more, so that a stream of small leaves can follow a base that is like it.
const CHILDREN_PER_SMALL_LEAF: u64 = 4;
/// The search for a part of a backup begins this many segments before its offset, since the data before may have grown.
const LOOK_BACK: u64 = 64;

/// A batch whose leaves have the addresses at which the base has them, as far as it has.
pub(crate) struct Matched {
    /// Where in the stream the batch begins.
    pub offset: u64,
    pub segments: Vec<Segment>,
    pub share: OwnedSemaphorePermit,
    pub proofs: Vec<Proof>,
}

pub(crate) struct Segment {
    pub leaves: Vec<Leaf>,
    pub twin: Option<Twin>,
}

impl Matched {
    pub fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.segments.iter().flat_map(|segment| &segment.leaves)
    }

    pub fn leaves_mut(&mut self) -> impl Iterator<Item = &mut Leaf> {
        self.segments.iter_mut().flat_map(|segment| &mut segment.leaves)
    }
}

struct Candidate {
    top: Part,
    /// Keeps the receipt for the top renewed, and so the whole tree stored even if its version is deleted.
    top_ref: Arc<BlockRef>,
    /// It ends where its backup was interrupted, and the stream then goes on in the next candidate.
    is_unfinished: bool,
    /// The search goes on from here.
    searched_to: u64,
    /// A read has failed for good, as when the backup has been collected or is no stream. It is not read any further.
    is_broken: bool,
    /// Its lists are believed, and none has failed to be read.
    has_usable_lists: bool,
    /// The children that have been read of it. Each pointer block counts as one more.
    read_children: u64,
}

pub(crate) struct Base<'a> {
    upload: &'a Upload<'a>,
    candidates: Vec<Candidate>,
    cache: Cache,
    anchors: Anchors,
    /// Where the next batch is expected to begin.
    position: Position,
    /// The bytes of the stream so far.
    stream_bytes: u64,
    stream_leaves: u64,
    /// No cache gives the addresses of sealed leaves.
    needs_lists: bool,
    /// The source took most of the last batch over unread, so lists ahead of it would hardly be used.
    is_skipping: bool,
    max_bytes: u64,
}

impl<'a> Base<'a> {
    /// `is_cached` if the client's cache knows the stream's last backup, and `can_reread` if the backup can have the data of
    /// a leaf again.
    pub fn new(
        upload: &'a Upload<'a>,
        roots: &[Root],
        hint: BaseHint,
        kept: Option<Arc<Pointers>>,
        is_cached: bool,
        can_reread: bool,
    ) -> Self {
        let BaseHint { offset, max_bytes, .. } = hint;
        let index = Index { frees_early: can_reread && !upload.detour.is_needed(), ..Index::default() };
        let look_back = LOOK_BACK * upload.client().options.chunking.mean_segment_bytes();
        let candidate = |root: &Root| Candidate {
            top: Part::top(root),
            top_ref: Arc::new(upload.receipts.optional_ref(root.address)),
            is_unfinished: root.is_unfinished(),
            searched_to: offset.saturating_sub(look_back),
            is_broken: false,
            has_usable_lists: !upload.detour.is_needed() && upload.client().believes_lists_of(root),
            read_children: 0,
        };
        Self {
            upload,
            candidates: roots.iter().map(candidate).collect(),
            cache: Cache::new(upload.client().options, index, kept),
            anchors: Anchors::default(),
            position: Position { candidate: 0, offset },
            stream_bytes: 0,
            stream_leaves: 0,
            needs_lists: !is_cached,
            is_skipping: false,
            max_bytes,
        }
    }

    pub fn foresight(&self) -> Arc<dyn Foresight> {
        self.cache.index.clone()
    }

    /// Reads the part of the base in which the first batch is expected, so that the scanner knows its leaves.
    pub async fn read_start(&mut self) -> Result<()> {
        let bytes = self.upload.client().options.window_bytes as u64;
        if self.candidates.is_empty() { Ok(()) } else { self.read_around_position(bytes, bytes).await }
    }

    /// Tells whether a leaf is in the part of the base that is in memory. It is quick for leaves in the base's order.
    fn has(&self) -> impl FnMut(ContentHash) -> bool + Send {
        let mut place = None::<Place>;
        move |leaf| {
            place = place.and_then(|it| it.next_if_of(leaf)).or_else(|| self.cache.place_of(leaf, self.position));
            place.is_some()
        }
    }

    pub async fn look_up(&mut self, Batch { offset, segments, share }: Batch) -> Result<Matched> {
        let mut segments = Vec::from_iter(segments.into_iter().map(|leaves| Segment { leaves, twin: None }));
        let proofs = if self.candidates.is_empty() { Vec::new() } else { self.find(&mut segments).await? };
        Ok(Matched { offset, segments, share, proofs })
    }

    /// Gives blocks the addresses that they have in the base, and returns what proves that they are there.
    async fn find(&mut self, segments: &mut [Segment]) -> Result<Vec<Proof>> {
        let bytes = segments.iter().map(|segment| stream_bytes(&segment.leaves)).sum();
        self.stream_bytes = self.stream_bytes.saturating_add(bytes);
        self.stream_leaves += segments.iter().map(|segment| segment.leaves.len() as u64).sum::<u64>();
        let unread = segments.iter().flat_map(|segment| &segment.leaves).filter(|leaf| leaf.id.is_none());
        self.is_skipping = unread.map(|leaf| leaf.subtree().bytes).sum::<u64>() > bytes / 2;
        self.follow(segments, bytes).await?;
        if self.is_lost(segments) {
            self.search(bytes).await?;
            self.follow(segments, bytes).await?;
        }

        let mut nodes = Vec::new();
        for Segment { leaves, twin } in &mut *segments {
            let bytes = stream_bytes(leaves);
            self.position.offset = self.position.offset.saturating_add(bytes);
            let end = self.anchors.end_of(leaves.iter().map(Leaf::hash)).unwrap_or(self.position);
            let middle = Position { offset: end.offset.saturating_sub(bytes.div_ceil(2)), ..end };
            let parents;
            (*twin, parents) = self.cache.match_segment(self.upload.salt(), leaves, middle);
            nodes.extend(parents);
            let new = leaves.iter_mut().filter(|leaf| !leaf.is_found());
            for (alike, _) in new.filter_map(|leaf| leaf.note.as_mut()?.likeness.as_mut()).flat_map(|it| &mut it.leaves)
            {
                if let Some((child, parent)) = self.cache.find(alike.address.hash(), middle) {
                    *alike = child;
                    nodes.push(parent.clone());
                }
            }
            nodes.dedup_by_key(|node| Arc::as_ptr(node));
        }
        self.identify(segments).await;
        // A derived receipt could cover a block in a supernode that is down.
        if self.upload.detour.is_needed() {
            return Ok(Vec::new());
        }
        let mut proofs = BTreeMap::<usize, Proof>::new();
        for node in nodes {
            let top_ref = &self.candidates[node.candidate].top_ref;
            let proof = proofs.entry(node.candidate);
            let proof = proof.or_insert_with(|| Proof {
                top_ref: top_ref.clone(),
                nodes: BTreeMap::new(),
                index: self.cache.index.clone(),
            });
            proof.nodes.extend(node.path().map(|node| ((node.part.offset, node.depth), node)));
        }
        // A top has no receipt at first, nor while the grid suspects a loss (R10).
        let tops = proofs.values().map(|proof| &proof.top_ref).filter(|top| top.state().receipt().is_none());
        self.upload.query(&Vec::from_iter(tops.map(|top| top.address))).await?;
        Ok(proofs.into_values().collect())
    }

    /// Reads the parts of the base in which a batch is likely to lie, and moves the position to the last of them.
    async fn follow(&mut self, segments: &[Segment], bytes: u64) -> Result<()> {
        let mut before = 0;
        for segment in segments {
            before += stream_bytes(&segment.leaves);
            if let Some(end) = self.anchors.end_of(segment.leaves.iter().map(Leaf::hash)) {
                let start = Position { offset: end.offset.saturating_sub(before), ..end };
                if start.candidate != self.position.candidate || start.offset.abs_diff(self.position.offset) > bytes {
                    self.read_around_position(bytes, bytes).await?;
                }
                self.position = start;
            }
        }
        let segment_bytes = self.upload.client().options.chunking.mean_segment_bytes();
        let ahead = self.stream_bytes.saturating_mul(READ_AHEAD_FACTOR).min(MAX_READ_AHEAD * segment_bytes);
        self.read_around_position(bytes, ahead.min(self.max_bytes.saturating_sub(self.stream_bytes))).await
    }

    /// Reads at least `bytes` before and after a batch of that size, and up to about `ahead` more.
    async fn read_around_position(&mut self, bytes: u64, ahead: u64) -> Result<()> {
        let Position { candidate, offset } = self.position;
        // Rounding the end makes it move seldom, and so by many blocks at a time.
        let step = (ahead / 2).next_power_of_two();
        let end = offset.saturating_add(bytes.saturating_mul(2)).saturating_add(step / 2) | (step - 1);
        let Candidate { top, is_unfinished, .. } = self.candidates[candidate];
        let last = candidate + usize::from(is_unfinished && end > top.range().end);
        for candidate in candidate..=last.min(self.candidates.len() - 1) {
            self.read(candidate, offset.saturating_sub(bytes)..end, self.allowance(candidate)).await?;
            if self.needs_lists && !self.is_skipping && self.candidates[candidate].has_usable_lists {
                self.read_lists(self.cache.within(candidate, offset..end)).await;
            }
        }
        Ok(())
    }

    /// Whether the cache has hardly any of the leaves. A few, such as leaves of zeros, are found anywhere.
    fn is_lost(&self, segments: &[Segment]) -> bool {
        let leaves = segments.iter().flat_map(|segment| &segment.leaves).filter(|leaf| !leaf.is_found());
        let mut leaves: Vec<_> = leaves.map(Leaf::hash).collect();
        leaves.dedup();
        let (mut has, enough) = (self.has(), leaves.len().div_ceil(8));
        leaves.into_iter().filter(|leaf| has(*leaf)).take(enough).count() < enough
    }

    async fn search(&mut self, lost_bytes: u64) -> Result<()> {
        for candidate in 0..self.candidates.len() {
            let from = self.candidates[candidate].searched_to;
            let range = from..from.saturating_add(lost_bytes.saturating_mul(SEARCH_FACTOR));
            // The search leaves enough to read around a position that it finds.
            let allowance = self.allowance(candidate).saturating_sub(self.cache.max_children as u64);
            self.candidates[candidate].searched_to = self.read(candidate, range, allowance).await?;
        }
        Ok(())
    }

    /// How many more children may be read of a candidate for now. A backup starts with enough to fill the cache twice.
    fn allowance(&self, candidate: usize) -> u64 {
        let usual_leaves = self.stream_bytes / self.upload.client().options.chunking.mean_leaf_bytes() as u64;
        let earned =
            usual_leaves.saturating_mul(CHILDREN_PER_LEAF).saturating_add(self.stream_leaves * CHILDREN_PER_SMALL_LEAF);
        earned
            .saturating_add(2 * self.cache.max_children as u64)
            .saturating_sub(self.candidates[candidate].read_children)
    }

    /// Brings the pointer blocks over `range` into the cache, and notes their anchors. Returns how far it got.
    async fn read(&mut self, candidate: usize, range: Range<u64>, allowance: u64) -> Result<u64> {
        let end = range.end;
        if self.candidates[candidate].is_broken {
            return Ok(end);
        }
        let (Candidate { top, read_children, .. }, anchors) = (&mut self.candidates[candidate], &mut self.anchors);
        let note = |node: &Node| {
            *read_children += node.weight();
            let hashes = node.block.children.iter().map(|child| child.address.hash());
            anchors.note(hashes, Position { candidate, offset: node.part.range().end });
        };
        let reached =
            or_nothing(self.cache.read(self.upload, candidate, *top, range, allowance, note).await.map(Some))?;
        self.candidates[candidate].is_broken = reached.is_none();
        Ok(reached.unwrap_or(end))
    }

    /// Gives the nodes their ids, as far as they have lists that are believed.
    ///
    /// With those, a backup that has no cache knows the address of an unchanged leaf without compressing and sealing it.
    /// They are only a shortcut, since sealing gives that address too. So a backup never waits long for one.
    async fn read_lists(&mut self, mut nodes: Vec<Arc<Node>>) {
        nodes.retain(|node| self.candidates[node.candidate].has_usable_lists && node.ids.get().is_none());
        let with_list = |node: Arc<Node>| Some((split_list(&node.block.children).1?, node));
        let (lists, nodes): (Vec<_>, Vec<_>) = nodes.into_iter().filter_map(with_list).unzip();
        if lists.is_empty() {
            return;
        }
        match read_lists(&self.upload.hasty_session(), self.upload.salt(), &lists).await {
            Ok(lists) => nodes.iter().zip(lists).for_each(|(node, ids)| self.cache.set_ids(node, ids)),
            Err(error) => {
                tracing::debug!(%error, "going on without the base's lists");
                nodes.iter().for_each(|node| self.candidates[node.candidate].has_usable_lists = false);
            }
        }
    }

    /// Finds the ids of the leaves that the source has taken over unread, for the lists of their new parents.
    async fn identify(&mut self, segments: &mut [Segment]) {
        let changed = segments.iter_mut().filter(|segment| segment.twin.is_none()).flat_map(|it| &mut it.leaves);
        let unknown = changed.filter(|leaf| leaf.id.is_none() && leaf.subtree().height.is_packed());
        let parent = |hash| Some(self.cache.find(hash, self.position)?.1.clone());
        let unknown = Vec::from_iter(unknown.filter_map(|leaf| Some((parent(leaf.hash())?, leaf))));
        let mut parents = Vec::from_iter(unknown.iter().map(|(parent, _)| parent.clone()));
        parents.dedup_by_key(|node| Arc::as_ptr(node));
        self.read_lists(parents).await;
        for (parent, leaf) in unknown {
            leaf.id = parent.leaves().find(|(_, child)| child.address.hash() == leaf.hash()).map(|it| it.0);
        }
    }
}
