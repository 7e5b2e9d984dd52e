//! Keeps a small backup's new blocks back for the call that commits it.
//!
//! The grid checks a tree once its root is asked for (R10). A block that is written by that very call needs no check, so
//! carrying it saves the disks a read, and the backup two round trips.

use gridvault_api::{MAX_CARRIED, NewBlock};
use gridvault_block::Receipt;

use crate::{
    put::{place::placed::Placed, tree::Parent},
    upload::{NewLeaf, Outgoing, Upload},
};

/// Blocks that have been claimed, and are left for the commit to write.
pub(super) struct Held {
    pub leaves: Vec<NewLeaf>,
    pub parents: Vec<Parent>,
}

/// The same, ready to be sent.
pub(crate) struct Carried {
    leaves: Vec<Outgoing>,
    parents: Vec<Parent>,
}

/// Whether one small call can carry the rest of a tree.
///
/// The gateway writes one level after another, so a higher tree could outlast the call's timeout in a saturated grid.
pub(super) fn fits_in_a_commit(upload: &Upload<'_>, leaves: &[NewLeaf], parents: &[Parent]) -> bool {
    let (client, bytes) = (upload.client(), leaves.iter().map(|leaf| leaf.payload.held_bytes()).sum::<usize>());
    bytes <= client.writes.limit(client).min(client.options.write_bytes / 4)
        && leaves.len() < MAX_CARRIED
        && leaves.iter().all(|leaf| leaf.bases.is_empty())
        && parents.len() <= 1
}

impl Held {
    /// `None` if nothing is held.
    pub async fn compress(self, upload: &Upload<'_>) -> Option<Carried> {
        let Self { leaves, parents } = self;
        if leaves.is_empty() && parents.is_empty() {
            return None;
        }
        upload.progress.count_new(leaves.iter().map(|leaf| (leaf.address, leaf.payload.stream_bytes())));
        let compress = |leaf: NewLeaf| Outgoing::leaf(leaf.address, leaf.payload);
        let leaves = upload.client().host.compute(move || leaves.into_iter().map(compress).collect()).await;
        let carried = Carried { leaves, parents };
        upload.progress.sent.add(carried.blocks(upload).iter().map(NewBlock::weight).sum::<usize>() as u64);
        Some(carried)
    }
}

impl Carried {
    /// Call this for each attempt, so that it picks up renewed receipts.
    pub fn blocks(&self, upload: &Upload<'_>) -> Vec<NewBlock> {
        let pointer = |Parent { block_ref, children, .. }: &Parent| {
            Outgoing::pointer(block_ref.address, children.iter().map(|it| receipt_or_blank(upload, it)).collect())
        };
        self.leaves.iter().cloned().chain(self.parents.iter().map(pointer)).map(Outgoing::into_block).collect()
    }
}

/// The block's receipt, or else what stands for it in a call that carries the block.
pub(super) fn receipt_or_blank(upload: &Upload<'_>, block: &Placed) -> Receipt {
    block.block_ref.state().receipt().unwrap_or(Receipt::blank(block.child, upload.client().gateways.epoch()))
}
