//! A block that has its address.

use gridvault_block::{Child, Home};

use crate::{
    put::{
        base::Twin,
        encode::{Author, Encoded, Standing},
    },
    sealer::{LeafId, Payload},
    upload::{BlockRef, Upload},
};

/// A block whose parent is not stored yet.
pub(crate) struct Placed {
    /// For its parent's list.
    pub id: Option<LeafId>,
    pub child: Child,
    pub block_ref: BlockRef,
    /// A leaf's data, until it is known whether the grid has the leaf. `None` for other blocks.
    pub payload: Option<Payload>,
    /// Those of a new delta.
    pub bases: Vec<BlockRef>,
    pub lookup: Lookup,
    /// It is a pointer block that no other client is likely to have.
    pub is_own: bool,
    pub author: Author,
    /// See [`Encoded::twin`].
    pub twin: Option<Twin>,
}

/// What is known about whether the grid has a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lookup {
    /// The block is to be queried at its address, unless it has a receipt by then.
    Due,
    /// The base has the block, and its receipt has been derived.
    InBase,
    /// A probe has just found the block missing.
    Missing,
    /// The block is a new delta or in a new bundle, and is taken to be missing.
    Bundled,
}

impl Placed {
    /// For a block that is no leaf of the stream, or no new one.
    pub fn new(upload: &Upload<'_>, child: Child, payload: Option<Payload>, lookup: Lookup) -> Self {
        let block_ref = upload.receipts.block_ref(child.address);
        Self {
            id: None,
            child,
            block_ref,
            payload,
            bases: Vec::new(),
            lookup,
            is_own: false,
            author: Author::Unknown,
            twin: None,
        }
    }

    /// Leaves the block at its address.
    pub(super) fn staying(Encoded { id, child, block_ref, payload, bases, standing, author, twin }: Encoded) -> Self {
        let lookup = match standing {
            Standing::Proven => Lookup::InBase,
            Standing::Delta => Lookup::Bundled,
            Standing::Fixed | Standing::Movable => Lookup::Due,
        };
        Self { id, child, block_ref, payload, bases, lookup, is_own: false, author, twin }
    }

    pub(super) fn moved(mut block: Encoded, home: Home, lookup: Lookup) -> Self {
        move_to(&mut block, home);
        Self { lookup, ..Self::staying(block) }
    }
}

pub(super) fn move_to(block: &mut Encoded, home: Home) {
    if block.child.address.home() != home {
        block.child.address = block.child.address.at(home);
        block.block_ref = block.block_ref.for_another(block.child.address);
    }
}
