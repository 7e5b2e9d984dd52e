//! Turns the receipt for the top of a base into receipts for the blocks that a batch takes over from it (R21).

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use gridvault_api::{MAX_ADDRESSES, MAX_DERIVED};
use gridvault_block::{Address, Block, Receipt};

use super::{cache::Node, candidates::or_nothing, index::Index};
use crate::{
    Result,
    session::check_answer_count,
    upload::{BlockRef, Upload},
};

/// The pointer blocks of one candidate that lead from its top to the blocks that a batch takes over.
pub(crate) struct Proof {
    pub(super) top_ref: Arc<BlockRef>,
    /// By offset and then depth, so that each comes after its parent.
    pub(super) nodes: BTreeMap<(u64, u8), Arc<Node>>,
    pub(super) index: Arc<Index>,
}

impl Proof {
    /// Those of its blocks whose children are pointer blocks too.
    pub fn upper_pointers(&self) -> impl Iterator<Item = Address> {
        let is_upper = |node: &&Arc<Node>| node.block.children.iter().any(|child| !child.subtree.height.is_leaf());
        self.nodes.values().filter(is_upper).map(|node| node.part.child.address)
    }

    /// Returns the receipts of the children of the proof's blocks, or nothing if the gateway will not derive them.
    pub async fn derive(&self, upload: &Upload<'_>) -> Result<Vec<Receipt>> {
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
        let receipts = or_nothing(deriving.await)?.unwrap_or_default();
        self.index.is_derive_refused.store(receipts.is_empty(), Relaxed);
        Ok(receipts)
    }
}
