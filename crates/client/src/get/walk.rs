//! The one walk over a stored stream's tree: depth first and in the stream's order, with many pointer blocks in each read.
//!
//! The tree may be hostile. Each block is checked against its parent's description, and the walk holds only so many blocks for
//! each level of the tree. A tree can repeat its subtrees, so whoever walks all of it should skip those that it has seen.

use std::{ops::Range, sync::Arc};

use gridvault_api::Root;
use gridvault_block::{Block, Child, Compressed, Salt, Subtree};

use super::{
    cache::BlockCache,
    fetch::{read, wanted},
};
use crate::{
    Error, Result,
    session::Session,
    tree::{Part, is_of_a_stream, not_as_described},
};

const BLOCKS_AT_ONCE: usize = 256;
/// A read also takes the unread blocks among so many of the next parts, so that scattered ranges share their round trips.
const LOOKAHEAD_PARTS: usize = 4096;

/// What to do with a part that the walk has found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Step {
    Skip,
    /// Visit it without its block.
    Take,
    /// Visit it with its block and, unless it is a leaf, go on to its children.
    Enter,
}

impl Step {
    /// For a walk to the leaves, which does not read them.
    pub fn to_leaves(part: &Part, is_wanted: bool) -> Self {
        match is_wanted {
            true if part.is_leaf() => Self::Take,
            true => Self::Enter,
            false => Self::Skip,
        }
    }

    /// For a walk over the pointer blocks alone.
    pub fn to_pointers(part: &Part, is_wanted: impl FnOnce() -> bool) -> Self {
        if !part.is_leaf() && is_wanted() { Self::Enter } else { Self::Skip }
    }
}

/// A parent is visited before its children.
pub(crate) struct Visit {
    pub part: Part,
    /// Set if the part was entered. The top always is, since only its block tells whether it is a leaf.
    pub block: Option<Block>,
}

enum Ahead {
    Unread(Part),
    Ready(Visit),
}

pub(crate) struct TreeWalk {
    top: Part,
    salt: Salt,
    cache: Option<Arc<BlockCache>>,
    blocks_at_once: usize,
    /// The next is last.
    ahead: Vec<Ahead>,
}

impl TreeWalk {
    pub fn of(root: &Root) -> Self {
        Self::new(Part::top(root), root.salt)
    }

    pub(super) fn new(top: Part, salt: Salt) -> Self {
        Self { top, salt, cache: None, blocks_at_once: BLOCKS_AT_ONCE, ahead: vec![Ahead::Unread(top)] }
    }

    pub(super) fn through(self, cache: &Arc<BlockCache>, blocks_at_once: usize) -> Self {
        Self { cache: Some(cache.clone()), blocks_at_once, ..self }
    }

    /// The next visits, for at most one read, or `None` at the end. `choose` is asked about each child of an entered block when
    /// that is read, which may be well before their visits.
    pub async fn next(&mut self, session: &Session, choose: impl FnMut(&Part) -> Step) -> Result<Option<Vec<Visit>>> {
        if matches!(self.ahead.last(), Some(Ahead::Unread(_))) {
            self.read_ahead(session, choose).await?;
        }
        let mut visits = Vec::new();
        while let Some(Ahead::Ready(visit)) = self.ahead.pop_if(|next| matches!(next, Ahead::Ready(_))) {
            visits.push(visit);
        }
        Ok(Some(visits).filter(|visits| !visits.is_empty()))
    }

    async fn read_ahead(&mut self, session: &Session, mut choose: impl FnMut(&Part) -> Step) -> Result<()> {
        let near = self.ahead.iter().enumerate().rev().take(LOOKAHEAD_PARTS);
        let unread =
            near.filter_map(|(place, it)| if let Ahead::Unread(part) = it { Some((place, part)) } else { None });
        let (places, parts): (Vec<_>, Vec<_>) = unread.take(self.blocks_at_once).unzip();
        let wanted = wanted(parts);
        let mut blocks = match &self.cache {
            Some(cache) => cache.read(session, self.salt, &wanted).await?.into_iter(),
            None => read(session, self.salt, &wanted).await?.into_iter(),
        };
        let mut opened = Vec::new();
        for next in self.ahead.split_off(places.last().copied().unwrap_or(0)).into_iter().rev() {
            let Ahead::Unread(part) = next else {
                opened.push(next);
                continue;
            };
            let block = blocks.next().ok_or_else(|| not_as_described(part.child.address))?;
            let part = if part == self.top { self.described_top(session, &block)? } else { part };
            let children = if part.is_leaf() { Vec::new() } else { part.children(&block)? };
            opened.push(Ahead::Ready(Visit { part, block: Some(block) }));
            opened.extend(children.into_iter().filter_map(|part| match choose(&part) {
                Step::Skip => None,
                Step::Take => Some(Ahead::Ready(Visit { part, block: None })),
                Step::Enter => Some(Ahead::Unread(part)),
            }));
        }
        self.ahead.extend(opened.into_iter().rev());
        Ok(())
    }

    /// A session that opens packed leaves describes one as if it were plain.
    fn described_top(&self, session: &Session, block: &Block) -> Result<Part> {
        let Child { address, subtree: Subtree { bytes, .. } } = self.top.child;
        // It has been verified, so if not as a plain block then as a packed leaf.
        let subtree = if session.leaves_packed && block.address(self.salt).hash() != address.hash() {
            let subtree = Subtree::of_block(&Compressed::packed(block.data.clone()), &block.children);
            subtree.ok().filter(|it| it.bytes == bytes).ok_or(Error::NotAStream)?
        } else if !is_of_a_stream(block) {
            return Err(Error::NotAStream);
        } else if !block.children.is_empty() {
            return Ok(self.top);
        } else if block.data.len() as u64 == bytes {
            Subtree::leaf(bytes)
        } else {
            return Err(not_as_described(address));
        };
        Ok(Part { child: Child { address, subtree }, ..self.top })
    }
}

/// Those of some sorted and disjoint `ranges` that overlap `part`.
pub(crate) fn ranges_over<'a>(ranges: &'a [Range<u64>], part: &Part) -> &'a [Range<u64>] {
    let later = &ranges[ranges.partition_point(|range| range.end <= part.offset)..];
    &later[..later.partition_point(|range| range.start < part.range().end)]
}
