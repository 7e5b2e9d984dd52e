//! The state of a read from one supernode: which holder has been asked for which block's fragment, and what came back.
//! It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridvault_protocol::{
    SLOTS,
    erasure::{Piece, Remains, likeliest_copy},
    manifest::{ContainerId, Location},
    map::{NodeId, Supernode},
};
use gridvault_wire::peer::{FragmentSpan, Shard};

use super::Shortfall;

/// What is wanted of a location: all that its fragments were cut from, or one piece of a striped block.
#[derive(Clone, Copy)]
pub struct Part {
    pub location: Location,
    pub piece: Option<Piece>,
}

pub struct Gathering<'a> {
    pub supernode: &'a Supernode,
    /// The supernode's holders, in the order in which they are asked.
    pub sources: Vec<Shard>,
    /// For each source, whether it is unlikely to answer at all.
    is_stuck: Vec<bool>,
    blocks: Vec<Block>,
    /// Set at the start, and whenever a requested fragment turns out to be missing, corrupt or overdue.
    needs_requests: bool,
}

/// The progress of one [`Part`].
struct Block {
    location: Location,
    piece: Option<Piece>,
    /// For a piece, only its stretch of each, which is not verified.
    fragments: [Option<Bytes>; SLOTS],
    found: usize,
    /// Set once a whole fragment of a stripe has been corrupt.
    remains: Option<Box<Remains>>,
    /// The slots whose holders have sent a bad fragment.
    corrupt: Vec<u8>,
    /// The slots in which any holder has sent a bad fragment, or could not read its own.
    flawed: [bool; SLOTS],
    /// See [`Shortfall::rotten`].
    rotten: Vec<Shard>,
    /// An entry for each source.
    asked: Vec<Asked>,
}

impl Block {
    fn is_complete(&self) -> bool {
        self.found >= self.location.payload.fragments_needed()
            || self.piece.is_some_and(|piece| self.fragments[usize::from(piece.slot)].is_some())
    }

    /// Whether this holder's answer would be enough by itself.
    fn lies_at(&self, shard: &Shard) -> bool {
        self.piece.is_some_and(|piece| piece.slot == shard.slot)
    }

    fn usable_copy(&mut self, slot: u8, copies: &Bytes) -> Option<Bytes> {
        if let Some(piece) = self.piece {
            return likeliest_copy(copies, piece.length);
        }
        let payload = self.location.payload;
        let good = payload.good_copy(slot.into(), copies);
        if good.is_none()
            && payload.stripe.is_some()
            && let Some(corrupt) = likeliest_copy(copies, payload.fragment_bytes())
        {
            self.remains.get_or_insert_default().add_corrupt(slot.into(), corrupt);
        }
        good
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Asked {
    No,
    Waiting,
    /// Overdue, or failed.
    Silent,
    Answered,
}

impl<'a> Gathering<'a> {
    pub fn new(
        supernode: &'a Supernode,
        parts: Vec<Part>,
        is_avoided: impl Fn(NodeId) -> bool,
        is_stuck: impl Fn(NodeId) -> bool,
        is_for_a_client: bool,
    ) -> Self {
        let mut sources: Vec<_> = Shard::all_of(supernode).collect();
        // The sort is stable, so the nine data slots, which need no Reed-Solomon decoding, come first. A slot that has
        // changed owner goes later, since it is not known which of its holders has the fragment.
        let slot = |shard: &Shard| &supernode.slots[usize::from(shard.slot)];
        let is_late = |shard: &Shard| is_avoided(shard.holder.node) || slot(shard).mount.is_none();
        // A client reads a whole stripe only after a wrong piece, and then the slot that sent it must show its checksum.
        let seeks_rot =
            is_for_a_client && parts.iter().any(|it| it.piece.is_none() && it.location.payload.stripe.is_some());
        sources.sort_by_cached_key(|shard| (is_late(shard), !seeks_rot && !slot(shard).previous_owners.is_empty()));
        let is_stuck = sources.iter().map(|shard| is_stuck(shard.holder.node) || slot(shard).mount.is_none()).collect();
        let asked = vec![Asked::No; sources.len()];
        let block = |Part { location, piece }| Block {
            location,
            piece,
            fragments: Default::default(),
            found: 0,
            remains: None,
            corrupt: Vec::new(),
            flawed: [false; SLOTS],
            rotten: Vec::new(),
            asked: asked.clone(),
        };
        let blocks = parts.into_iter().map(block).collect();
        Self { supernode, sources, is_stuck, blocks, needs_requests: true }
    }

    pub fn is_complete(&self) -> bool {
        self.blocks.iter().all(Block::is_complete)
    }

    /// Which blocks to ask of each source, so that each block has enough slots either found or awaited.
    pub fn next_requests(&mut self) -> BTreeMap<usize, Vec<usize>> {
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        if !std::mem::take(&mut self.needs_requests) {
            return requests;
        }
        let answering = self.is_stuck.iter().filter(|is_stuck| !**is_stuck).count();
        for (index, block) in self.blocks.iter_mut().enumerate().filter(|(_, block)| !block.is_complete()) {
            let needed = block.location.payload.fragments_needed();
            // Decoding reads nine times as much. It is worth that only if it can do without the holders that are stuck.
            let is_due = |&source: &usize| {
                block.lies_at(&self.sources[source])
                    && matches!(block.asked[source], Asked::No | Asked::Waiting)
                    && (!self.is_stuck[source] || answering < needed)
            };
            if let Some(source) = (0..self.sources.len()).find(is_due) {
                if std::mem::replace(&mut block.asked[source], Asked::Waiting) == Asked::No {
                    requests.entry(source).or_default().push(index);
                }
                continue;
            }
            if block.piece.is_some() {
                gridvault_protocol::mark("a piece that is decoded from other slots");
            }
            let mut covered = block.fragments.each_ref().map(Option::is_some);
            for (shard, _) in self.sources.iter().zip(&block.asked).filter(|(_, asked)| **asked == Asked::Waiting) {
                covered[usize::from(shard.slot)] = true;
            }
            let mut short = needed.saturating_sub(covered.iter().filter(|covered| **covered).count());
            for (source, shard) in self.sources.iter().enumerate() {
                if short > 0 && block.asked[source] == Asked::No && !covered[usize::from(shard.slot)] {
                    (block.asked[source], covered[usize::from(shard.slot)], short) = (Asked::Waiting, true, short - 1);
                    requests.entry(source).or_default().push(index);
                }
            }
        }
        requests
    }

    /// Whether a hedge would have a piece decoded.
    pub fn awaits_a_piece(&self) -> bool {
        self.blocks.iter().filter(|block| !block.is_complete()).any(|block| {
            self.sources.iter().zip(&block.asked).any(|(shard, asked)| *asked == Asked::Waiting && block.lies_at(shard))
        })
    }

    pub fn is_peer(&self, source: usize) -> bool {
        self.sources[source].is_peers(self.supernode)
    }

    pub fn span(&self, source: usize, block: usize) -> FragmentSpan {
        let Block { location, piece, .. } = &self.blocks[block];
        let whole = FragmentSpan::of(self.supernode.prefix, self.sources[source].slot, location);
        piece.map_or(whole, |it| FragmentSpan {
            offset: whole.offset.saturating_add(it.offset),
            length: it.length,
            ..whole
        })
    }

    pub fn take(&mut self, source: usize, block: usize, fragment: Option<Bytes>) {
        let (shard, block) = (self.sources[source], &mut self.blocks[block]);
        block.asked[source] = Asked::Answered;
        let was_sent = fragment.is_some();
        match fragment.map(|copies| block.usable_copy(shard.slot, &copies)) {
            Some(Some(good)) => {
                block.found += usize::from(block.fragments[usize::from(shard.slot)].replace(good).is_none());
                return;
            }
            Some(None) => block.corrupt.push(shard.slot),
            None => {}
        }
        block.flawed[usize::from(shard.slot)] |= was_sent;
        block.rotten.extend(was_sent.then_some(shard));
        self.needs_requests = true;
    }

    pub fn fail(&mut self, source: usize, block: usize) {
        self.blocks[block].asked[source] = Asked::Silent;
        self.needs_requests = true;
    }

    /// Like [`Self::fail`], for a source that has answered with an error of its disk.
    pub fn fail_to_read(&mut self, source: usize, block: usize) {
        self.blocks[block].flawed[usize::from(self.sources[source].slot)] = true;
        self.fail(source, block);
    }

    /// Stops counting on the requests in flight, so that other sources are asked. Late fragments are still accepted.
    pub fn mark_overdue(&mut self) {
        let all = self.blocks.iter_mut().flat_map(|block| &mut block.asked);
        all.filter(|asked| **asked == Asked::Waiting).for_each(|asked| *asked = Asked::Silent);
        self.needs_requests = true;
    }

    /// The files in which a bad fragment was found, of any block or only of those that can be decoded.
    pub fn corrupt_files(&self, only_if_decodable: bool) -> BTreeSet<(ContainerId, u8)> {
        let counts = |block: &&Block| !only_if_decodable || block.is_complete();
        let blocks = self.blocks.iter().filter(counts);
        blocks.flat_map(|block| block.corrupt.iter().map(|slot| (block.location.container, *slot))).collect()
    }

    /// Has the silent sources asked again for what is still lacking. Returns whether that could complete some block.
    pub fn ask_again(&mut self) -> bool {
        for block in self.blocks.iter_mut().filter(|block| !block.is_complete()) {
            let mut silent = self.sources.iter().zip(&block.asked).filter(|(_, asked)| **asked == Asked::Silent);
            if block.found + silent.clone().count() >= block.location.payload.fragments_needed()
                || silent.any(|(shard, _)| block.lies_at(shard))
            {
                block.asked.iter_mut().filter(|asked| **asked == Asked::Silent).for_each(|asked| *asked = Asked::No);
                self.needs_requests = true;
            }
        }
        self.needs_requests
    }

    /// Returns an iterator that decodes the blocks lazily, so that the caller can run it on any thread.
    pub fn finish(self) -> impl Iterator<Item = Result<Bytes, Shortfall>> + Send + use<> {
        let Self { sources, blocks, .. } = self;
        blocks.into_iter().map(move |block| {
            let decoded = match block.piece {
                Some(piece) => piece.decode(block.location.payload.parity, &block.fragments),
                None => block.location.payload.decode_content(&block.fragments),
            };
            decoded.ok_or_else(|| {
                let silent = sources.iter().zip(&block.asked).filter(|(_, asked)| **asked != Asked::Answered);
                let silent =
                    silent.map(|(shard, _)| *shard).filter(|shard| block.fragments[usize::from(shard.slot)].is_none());
                let silent: Vec<_> = silent.collect();
                let is_silent = |slot| silent.iter().any(|shard| usize::from(shard.slot) == slot);
                let is_bad = |slot: usize| block.fragments[slot].is_none() && (block.flawed[slot] || !is_silent(slot));
                let met_rot = (0..SLOTS).any(|slot| is_bad(slot) && block.flawed[slot]);
                let needed = block.location.payload.fragments_needed();
                let mut remains = block.remains.clone();
                remains.iter_mut().for_each(|remains| remains.good = block.fragments.clone());
                Shortfall {
                    found: block.found,
                    needed,
                    has_bad_slot: (0..SLOTS).any(is_bad),
                    met_rot,
                    rotten: block.rotten.clone(),
                    silent,
                    remains,
                }
            })
        })
    }
}
