//! Builds a backup on a *base*: an earlier tree, usually last night's. The client reads the base's pointer blocks, and
//! asks no leader about a block that it finds there. The gateway derives that block's receipt from the receipt for the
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
mod lists;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use gridvault_api::{Key, MAX_ADDRESSES, MAX_BASES, MAX_DERIVED, Root, Version};
use gridvault_block::{Address, Block, MAX_DATA_BYTES, Receipt, Salt};

pub(super) use self::cache::Places;
use self::{
    anchors::Anchors,
    cache::{Cache, Node, Place},
};
use super::{
    deltas::Settled,
    homes::own_changes,
    leaves::Leaf,
    receipt_table::BlockRef,
    segments::{Batch, PERMIT_BYTES, Segment},
    upload::{Lookup, Pending, Run, Upload},
};
use crate::{
    Chunking, Error, Result,
    roots::{look_up, newest_own},
    session::{Session, check_answer_count},
    tree::Part,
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

/// Where to look for a base.
#[derive(Clone, Copy)]
pub(crate) struct BaseHint<'a> {
    /// The key that is being written.
    pub key: &'a Key,
    /// A key that the caller names as the base. Its newest version is tried first.
    pub named: Option<&'a Key>,
    /// A version of the named key, or else of `key`, which is then the only candidate.
    pub version: Option<Version>,
    /// About where in the base the stream begins, if it is only a part of a backup.
    pub offset: u64,
    /// The length of such a part, beyond which the base is not read ahead.
    pub max_bytes: u64,
    /// The version that the stream is to heal, if that is all it is for.
    pub heal: Option<&'a Root>,
    /// The client's cache knows the stream's last backup.
    pub is_cached: bool,
    /// What an interrupted backup has left may be a candidate. It is then the first.
    pub resumes: bool,
}

impl<'a> BaseHint<'a> {
    /// For a whole backup.
    pub fn of(key: &'a Key) -> Self {
        Self {
            key,
            named: None,
            version: None,
            offset: 0,
            max_bytes: u64::MAX,
            heal: None,
            is_cached: false,
            resumes: false,
        }
    }
}

/// A place in one of the candidates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    candidate: usize,
    offset: u64,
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

pub(super) struct Base<'a> {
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

/// The pointer blocks of one candidate that lead from its top to the blocks that a batch takes over.
pub(super) struct Proof {
    top_ref: Arc<BlockRef>,
    /// By offset and then depth, so that each comes after its parent.
    nodes: BTreeMap<(u64, u8), Arc<Node>>,
}

/// Asks the grid for the backups that a stream may build on, the likeliest first.
async fn offered(session: &Session, hint: BaseHint<'_>) -> Result<Vec<Root>> {
    let mut roots = Vec::new();
    if hint.version.is_some() {
        roots.push(look_up(session, hint.named.unwrap_or(hint.key), hint.version).await?);
    } else {
        if let Some(key) = hint.named {
            roots.extend(or_nothing(newest_own(session, key).await)?);
        }
        let similar = session.call(|gateway| async move { gateway.bases(hint.key.clone()).await }).await;
        roots.extend(or_nothing(similar)?);
        roots.retain(|root| hint.resumes || !root.is_unfinished());
        roots.sort_by_key(|root| !root.is_unfinished());
    }
    Ok(roots)
}

/// A base has more bytes than this. The top of a smaller backup may be a leaf. Reading that takes nine fragments, which may be
/// out of reach for days, while a pointer block takes none.
pub(super) fn least_bytes(chunking: Chunking) -> u64 {
    chunking.mean_segment_bytes().min(MAX_DATA_BYTES as u64)
}

/// Those of the [`offered`] backups that a stream with this salt can use.
pub(super) async fn find_candidates(session: &Session, salt: Salt, hint: BaseHint<'_>) -> Result<Vec<Root>> {
    let (roots, mut tops) = (offered(session, hint).await?, BTreeSet::new());
    let min_bytes = least_bytes(session.client.options.chunking);
    let is_usable = |root: &Root| root.salt == salt && root.bytes > min_bytes && session.client.may_share_leaves(root);
    Ok(roots.into_iter().filter(|root| is_usable(root) && tops.insert(root.address)).take(MAX_BASES).collect())
}

/// The salt for a new tree: that of its likeliest base, with which it could otherwise share no block.
pub(super) async fn choose_salt(session: &Session, hint: BaseHint<'_>) -> Result<Salt> {
    let own = session.salt().await?;
    let salts = session.client.gateways.salts();
    if salts == [own] {
        return Ok(own);
    }
    Ok(offered(session, hint).await?.iter().map(|root| root.salt).find(|salt| salts.contains(salt)).unwrap_or(own))
}

/// A backup goes on without what it cannot get of a base, unless the grid does not answer at all.
pub(super) fn or_nothing<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(error) if !matches!(error, Error::TimedOut(_)) => {
            tracing::debug!(%error, "going on without a part of the base");
            Ok(T::default())
        }
        outcome => outcome,
    }
}

impl<'a> Base<'a> {
    pub fn new(
        upload: &'a Upload<'a>,
        roots: &[Root],
        BaseHint { offset, max_bytes, is_cached, .. }: BaseHint,
    ) -> Self {
        let look_back = LOOK_BACK * upload.session.client.options.chunking.mean_segment_bytes();
        let candidate = |root: &Root| Candidate {
            top: Part::top(root),
            top_ref: Arc::new(upload.receipt_table.optional_ref(root.address)),
            is_unfinished: root.is_unfinished(),
            searched_to: offset.saturating_sub(look_back),
            is_broken: false,
            has_usable_lists: !upload.detour.is_needed() && upload.session.client.believes_lists_of(root),
            read_children: 0,
        };
        Self {
            upload,
            candidates: roots.iter().map(candidate).collect(),
            cache: Cache::new(
                upload.session.client.options.window_bytes,
                upload.sealer.listed.clone(),
                upload.in_base.clone(),
            ),
            anchors: Anchors::default(),
            position: Position { candidate: 0, offset },
            stream_bytes: 0,
            stream_leaves: 0,
            needs_lists: !is_cached,
            is_skipping: false,
            max_bytes,
        }
    }

    /// Reads the part of the base in which the first batch is expected, so that the scanner knows its leaves.
    pub async fn read_start(&mut self) -> Result<()> {
        let bytes = self.upload.session.client.options.window_bytes as u64;
        if self.candidates.is_empty() { Ok(()) } else { self.read_around_position(bytes, bytes).await }
    }

    /// Tells whether a leaf is in the part of the base that is in memory. It is quick for leaves in the base's order.
    fn has(&self) -> impl FnMut(Address) -> bool + Send {
        let mut place = None::<Place>;
        move |leaf| {
            place = place.and_then(|it| it.next_if_of(leaf)).or_else(|| self.cache.place_of(leaf, self.position));
            place.is_some()
        }
    }

    /// Gives the batch's blocks the addresses that they have in the base, and returns what proves that they are there.
    pub async fn look_up(&mut self, segments: &mut [Segment]) -> Result<Vec<Proof>> {
        if self.candidates.is_empty() {
            return Ok(Vec::new());
        }
        let bytes = segments.iter().map(Segment::bytes).sum();
        self.stream_bytes = self.stream_bytes.saturating_add(bytes);
        self.stream_leaves += segments.iter().map(|segment| segment.children.len() as u64).sum::<u64>();
        let unread = segments.iter().flat_map(|segment| &segment.children).filter(|leaf| leaf.id.is_none());
        self.is_skipping = unread.map(|leaf| leaf.child.subtree.bytes).sum::<u64>() > bytes / 2;
        self.follow(segments, bytes).await?;
        if self.is_lost(segments) {
            self.search(bytes).await?;
            self.follow(segments, bytes).await?;
        }

        let mut nodes = Vec::new();
        for segment in &mut *segments {
            self.position.offset = self.position.offset.saturating_add(segment.bytes());
            let end = self.anchors.end_of(segment.children.iter().map(|leaf| leaf.child)).unwrap_or(self.position);
            let middle = Position { offset: end.offset.saturating_sub(segment.bytes().div_ceil(2)), ..end };
            nodes.extend(self.cache.match_segment(self.upload.salt, segment, middle));
            let new = segment.children.iter_mut().filter(|leaf| !leaf.is_placed);
            for alike in new.flat_map(|leaf| &mut leaf.note).flat_map(|note| note.alike()) {
                if let Some((child, parent)) = self.cache.find(alike.address, middle) {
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
            let proof = proof.or_insert_with(|| Proof { top_ref: top_ref.clone(), nodes: BTreeMap::new() });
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
            before += segment.bytes();
            if let Some(end) = self.anchors.end_of(segment.children.iter().map(|leaf| leaf.child)) {
                let start = Position { offset: end.offset.saturating_sub(before), ..end };
                if start.candidate != self.position.candidate || start.offset.abs_diff(self.position.offset) > bytes {
                    self.read_around_position(bytes, bytes).await?;
                }
                self.position = start;
            }
        }
        let segment_bytes = self.upload.session.client.options.chunking.mean_segment_bytes();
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
        let leaves = segments.iter().flat_map(|segment| &segment.children).filter(|leaf| !leaf.is_placed);
        let mut leaves: Vec<_> = leaves.map(|leaf| leaf.child.address).collect();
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
        let usual_leaves = self.stream_bytes / self.upload.session.client.options.chunking.mean_leaf_bytes() as u64;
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
            anchors.note(node.block.children.iter().copied(), Position { candidate, offset: node.part.range().end });
        };
        let reached =
            or_nothing(self.cache.read(self.upload, candidate, *top, range, allowance, note).await.map(Some))?;
        self.candidates[candidate].is_broken = reached.is_none();
        Ok(reached.unwrap_or(end))
    }
}

/// Gets receipts for the blocks that a batch takes over from the base, and frees their data.
///
/// A stream's data is kept until now because the gateway derives nothing while a block may be lost (R10). The leaves are
/// then queried at their addresses in the base, and the missing ones are written there, which also heals older versions.
pub(super) async fn take_over(
    upload: &Upload<'_>,
    mut batch: Batch,
    proofs: Vec<Proof>,
) -> Result<(Run, Vec<Settled>)> {
    let mut derived = BTreeMap::new();
    for proof in proofs {
        let receipts = proof.derive(upload).await?;
        upload.is_derive_refused.store(receipts.is_empty(), Relaxed);
        derived.extend(receipts.into_iter().map(|receipt| (receipt.address, receipt)));
    }
    let _renewed = upload.write_deltas(&mut batch, &mut derived).await?;
    upload.query_deltas(&mut batch.segments, &mut derived).await?;
    upload.seal_borrowed(&mut batch.segments, |block| derived.contains_key(block)).await;
    let own = own_changes(batch.segments.iter().flat_map(|segment| &segment.children));
    let leaves = batch.segments.iter_mut().flat_map(|segment| &mut segment.children);
    let settled = Vec::from_iter(leaves.filter_map(|leaf| upload.deltas.get()?.settle(leaf)));
    let (mut blocks, mut freed, mut offset) = (Vec::new(), Vec::new(), batch.offset);
    for mut segment in batch.segments {
        if let Some(pointer) = segment.in_base.filter(|pointer| derived.contains_key(&pointer.address)) {
            offset = offset.saturating_add(segment.bytes());
            blocks.push(upload.pending(pointer, None, Lookup::InBase));
            continue;
        }
        segment.children.iter_mut().for_each(|leaf| leaf.child.address = upload.detour.around(leaf.child.address));
        // A leaf that a splice has taken from a part has no data, so it must stay where it is stored.
        let is_new = |leaf: &&Leaf| !leaf.is_placed && leaf.data.is_some();
        let movable = BTreeSet::from_iter(segment.children.iter().filter(is_new).map(|leaf| leaf.child.address));
        // A few new leaves must not keep the source's large buffers alive while they wait for more.
        let is_kept = |leaf: &&mut Leaf| leaf.data.is_some() && !derived.contains_key(&leaf.child.address);
        segment.children.iter_mut().filter(|_| !derived.is_empty()).filter(is_kept).for_each(Leaf::copy_data);
        for leaf in segment.children {
            let pending = match (derived.contains_key(&leaf.child.address), movable.contains(&leaf.child.address)) {
                (true, _) => upload.pending(leaf.child, None, Lookup::InBase),
                (false, false) => {
                    freed.extend(leaf.is_freed.then_some((blocks.len(), offset)));
                    upload.pending(leaf.child, leaf.data, Lookup::Due)
                }
                (false, true) => upload.pending(leaf.child, leaf.data, Lookup::Unplaced),
            };
            blocks.push(Pending { id: leaf.id, is_own: own.contains(&leaf.child.address), ..pending });
            offset = offset.saturating_add(leaf.child.subtree.bytes);
        }
        if let Some(last) = blocks.last_mut() {
            last.parent_home = segment.in_base.map(|pointer| pointer.address.home());
            last.list_home = segment.list_home;
        }
    }
    let receipts = Vec::from_iter(blocks.iter().filter_map(|block| derived.get(&block.child.address)).copied());
    upload.progress.done.add(receipts.iter().map(|receipt: &Receipt| receipt.subtree.bytes).sum());
    upload.receipt_table.record(receipts);
    upload.store_freed(&Vec::from_iter(freed.into_iter().map(|(index, offset)| (&blocks[index], offset)))).await?;
    let needed: usize = blocks.iter().map(|block| 1 + block.data_bytes() / PERMIT_BYTES).sum();
    let mut share = batch.share;
    drop(share.split(share.num_permits().saturating_sub(needed)));
    Ok((Run { blocks, share }, settled))
}

impl Proof {
    /// Returns the receipts of the children of the proof's blocks, or nothing if the gateway will not derive them.
    async fn derive(&self, upload: &Upload<'_>) -> Result<Vec<Receipt>> {
        // Whatever is beyond the limits of one call is queried instead.
        let mut children = 0;
        let blocks = self.nodes.values().map(|node| &node.block).take(MAX_ADDRESSES).take_while(|block| {
            children += block.children.len();
            children <= MAX_DERIVED
        });
        let blocks: Vec<Block> = blocks.cloned().collect();
        let addresses: Vec<Address> = blocks.iter().flat_map(|it| &it.children).map(|child| child.address).collect();
        let deriving = upload.session.call(|gateway| {
            // Each attempt picks up a renewed receipt.
            let (top, blocks, count) = (self.top_ref.state().receipt(), blocks.clone(), addresses.len());
            async move {
                let Some(top) = top else { return Ok(None) };
                upload.progress.sent.add((count * size_of::<Address>()) as u64);
                gateway.derive(top, blocks).await?.map(|receipts| check_answer_count(count, receipts)).transpose()
            }
        });
        Ok(or_nothing(deriving.await)?.unwrap_or_default())
    }
}
