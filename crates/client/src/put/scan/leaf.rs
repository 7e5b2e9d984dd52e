//! A leaf on its way from the scan to the encoder: which block holds it, and what is in memory of it.

use bytes::Bytes;
use gridvault_block::{Child, ContentHash, Height, Subtree};

use crate::{
    put::recall::notebook::Note,
    sealer::{Content, LeafId, Made, Payload},
};

/// A leaf, or a subtree that the source has taken over from a stored stream.
#[derive(Clone)]
pub(crate) struct Leaf {
    /// `None` for a stored subtree whose address does not tell it.
    pub id: Option<LeafId>,
    pub block: Block,
    pub body: Body,
    pub note: Option<Box<Note>>,
}

/// What is known of the block that holds a leaf.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Block {
    /// Nothing, since the leaf is likely to become a delta, and has not been sealed.
    Unsealed { id: LeafId, bytes: u64 },
    /// Its hash. Its home is yet to be chosen.
    Named(Child),
    /// The address at which an earlier backup has it.
    Found(Child),
}

#[derive(Clone)]
pub(crate) enum Body {
    /// The data of its block.
    Payload(Payload),
    /// Only its content, since its block is a packed one that may not have to be sent.
    Content(Content),
    /// The base seems to have the leaf. If it has not, the source can give it again.
    Freed,
    /// An earlier leaf of its segment is the same.
    Repeat,
    /// The source has not read it.
    Unread,
}

impl Leaf {
    pub fn made(id: LeafId, Made { child, payload }: Made) -> Self {
        Self { id: Some(id), block: Block::Named(child), body: Body::Payload(payload), note: None }
    }

    pub fn unread(child: Child) -> Self {
        Self { id: LeafId::of(child), block: Block::Found(child), body: Body::Unread, note: None }
    }

    pub fn child(&self) -> Option<Child> {
        match self.block {
            Block::Unsealed { .. } => None,
            Block::Named(child) | Block::Found(child) => Some(child),
        }
    }

    /// Its block's hash, or its id while it has no block.
    pub fn hash(&self) -> ContentHash {
        match self.block {
            Block::Unsealed { id, .. } => id.0,
            Block::Named(child) | Block::Found(child) => child.address.hash(),
        }
    }

    pub fn subtree(&self) -> Subtree {
        match self.block {
            Block::Unsealed { bytes, .. } => Subtree { height: Height::packed(0), bytes },
            Block::Named(child) | Block::Found(child) => child.subtree,
        }
    }

    pub fn is_found(&self) -> bool {
        matches!(self.block, Block::Found(_))
    }
}

impl Body {
    /// `None` if there is no data.
    pub fn held_bytes(&self) -> Option<usize> {
        match self {
            Self::Payload(payload) => Some(payload.held_bytes()),
            Self::Content(content) => Some(content.bytes().len()),
            Self::Freed | Self::Repeat | Self::Unread => None,
        }
    }

    pub fn content(&self) -> Option<&Bytes> {
        match self {
            Self::Payload(payload) => payload.plain(),
            Self::Content(content) => Some(content.bytes()),
            Self::Freed | Self::Repeat | Self::Unread => None,
        }
    }

    pub fn payload(&self) -> Option<&Payload> {
        if let Self::Payload(payload) = self { Some(payload) } else { None }
    }

    /// See [`Content::detach`].
    pub fn detach(&mut self) {
        match self {
            Self::Payload(payload) => payload.detach(),
            Self::Content(content) => content.detach(),
            Self::Freed | Self::Repeat | Self::Unread => {}
        }
    }
}

pub(crate) fn stream_bytes(leaves: &[Leaf]) -> u64 {
    leaves.iter().map(|leaf| leaf.subtree().bytes).sum()
}

/// If much of these leaves' data has been freed, or dropped as repeats as in a disk image that is mostly zeros, copies the rest.
pub(super) fn detach_if_sparse(leaves: &mut [Leaf]) {
    let kept: usize = leaves.iter().filter_map(|leaf| leaf.body.held_bytes()).sum();
    let all: u64 = leaves.iter().map(Leaf::subtree).filter(|it| it.height.is_leaf()).map(|it| it.bytes).sum();
    if (kept as u64) < all - all / 4 {
        // A thousand leaves of zeros may be clones of one buffer.
        let is_clone = |a: &Leaf, b: &Leaf| a.block == b.block && a.body.held_bytes().is_some();
        leaves.chunk_by_mut(is_clone).for_each(|same| same[0].body.detach());
    }
}
