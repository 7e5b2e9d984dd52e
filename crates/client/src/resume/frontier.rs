//! Tells which parts of a stream are stored so far, as the fewest subtrees.

use std::sync::Arc;

use gridvault_block::{Address, Child};

use crate::{
    put::tree::Origin,
    upload::{BlockRef, State},
};

/// The blocks of a backup's tree that no stored block is known to cover, each after its children.
#[derive(Default)]
pub(super) struct Frontier {
    blocks: Vec<Span>,
    /// How many were left after the last pruning.
    pruned_to: usize,
    stream_bytes: u64,
}

#[derive(Clone)]
pub(super) struct Span {
    pub offset: u64,
    pub bytes: u64,
    pub block_ref: Arc<BlockRef>,
    is_taken_over: bool,
}

impl Frontier {
    pub fn add(&mut self, Child { subtree, .. }: Child, block_ref: BlockRef, origin: Origin) {
        if origin != Origin::Built {
            self.stream_bytes = self.stream_bytes.saturating_add(subtree.bytes);
        }
        let is_taken_over = origin == Origin::TakenOver;
        let offset = self.stream_bytes.saturating_sub(subtree.bytes);
        self.blocks.push(Span { offset, bytes: subtree.bytes, block_ref: Arc::new(block_ref), is_taken_over });
        if self.blocks.len() > 2 * self.pruned_to {
            self.prune();
        }
    }

    /// The blocks of earlier backups that have no receipt yet. The backup asks for those only once their parent is complete,
    /// which for a large subtree is at the very end.
    pub fn unproven(&mut self) -> Vec<Address> {
        self.prune();
        let unproven = self.blocks.iter().filter(|it| it.is_taken_over && it.block_ref.state() == State::Unknown);
        unproven.map(|block| block.block_ref.address).collect()
    }

    /// The stored blocks that have no stored parent, in the stream's order. Writes overtake one another, so there may be
    /// gaps between the last of them.
    pub fn orphans(&mut self) -> Vec<Span> {
        let mut orphans = self.prune();
        orphans.reverse();
        orphans
    }

    fn prune(&mut self) -> Vec<Span> {
        let mut stored = Vec::<Span>::new();
        for block in std::mem::take(&mut self.blocks).into_iter().rev() {
            if stored.last().is_none_or(|later| block.offset < later.offset) {
                stored.extend(block.block_ref.state().receipt().map(|_| block.clone()));
                self.blocks.push(block);
            }
        }
        self.blocks.reverse();
        self.pruned_to = self.blocks.len();
        stored
    }
}
