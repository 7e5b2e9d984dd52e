//! Keeps a small backup's new blocks back for the call that commits it.
//!
//! The grid checks a tree once its root is asked for (R10). A block that is written by that very call needs no check, so
//! carrying it saves the disks a read, and the backup two round trips.

use bytes::Bytes;
use gridvault_api::{MAX_CARRIED, NewBlock};
use gridvault_block::{Address, Compressed, Receipt};

use super::{
    upload::{Parent, Pending, Upload, unknown},
    writer::NewLeaf,
};
use crate::Result;

/// A tree that is ready for its root. Both fields go into one [`crate::Change`].
pub struct Staged {
    /// Blank if `blocks` has the top block.
    pub receipt: Receipt,
    pub blocks: Vec<NewBlock>,
}

/// Blocks that have been claimed, and are left for the commit to write.
#[derive(Default)]
pub(super) struct Held {
    leaves: Vec<(Address, Bytes)>,
    parents: Vec<Parent>,
}

/// The same, ready to be sent.
pub(super) struct Carried {
    leaves: Vec<NewBlock>,
    parents: Vec<Parent>,
}

impl Upload<'_> {
    /// Takes the rest of a tree, if one small call can carry it. Returns whether it has.
    ///
    /// The gateway writes one level after another, so a higher tree could outlast the call's timeout in a saturated grid.
    pub fn hold_back(&self, leaves: &[NewLeaf], parents: &mut Vec<Parent>) -> bool {
        let (client, bytes) = (&self.session.client, leaves.iter().map(|leaf| leaf.data.len()).sum::<usize>());
        let fits = bytes <= client.writes.limit(client).min(client.options.write_bytes / 2)
            && leaves.len() < MAX_CARRIED
            && parents.len() <= 1;
        let mut held = self.held.lock();
        let Some(held) = held.as_mut().filter(|_| fits) else { return false };
        held.leaves.extend(leaves.iter().map(|leaf| (leaf.address, leaf.data.clone())));
        held.parents.append(parents);
        self.progress.new.add(leaves.iter().map(|leaf| self.sealer.content_bytes(leaf.address, &leaf.data)).sum());
        true
    }

    /// The blocks that the commit of the tree under `top` must carry, if any.
    pub async fn carried(&self, top: &Pending) -> Result<Option<Carried>> {
        if let Some(data) = top.data.clone().filter(|_| self.held.lock().is_some()) {
            self.query(&unknown([top])).await?;
            let leaf = [NewLeaf { address: top.block_ref.address, data, share: None }];
            if top.block_ref.claim() && !self.hold_back(&leaf, &mut Vec::new()) {
                self.write_leaves(leaf.into()).await?;
            }
        }
        let Held { leaves, parents } = self.held.lock().take().unwrap_or_default();
        if leaves.is_empty() && parents.is_empty() {
            return Ok(None);
        }
        let sealer = self.sealer.clone();
        let compress = move |(address, data)| sealer.block(address, &data);
        let leaves = self.session.client.host.compute(move || leaves.into_iter().map(compress).collect()).await;
        let carried = Carried { leaves, parents };
        self.progress.sent.add(carried.blocks(self).iter().map(NewBlock::weight).sum::<usize>() as u64);
        Ok(Some(carried))
    }

    /// The block's receipt, or else what stands for it in a call that carries the block.
    pub fn receipt_or_blank(&self, block: &Pending) -> Receipt {
        block.block_ref.state().receipt().unwrap_or(Receipt::blank(block.child, self.session.client.gateways.epoch()))
    }
}

impl Carried {
    /// Call this for each attempt, so that it picks up renewed receipts.
    pub fn blocks(&self, upload: &Upload<'_>) -> Vec<NewBlock> {
        let pointer = |Parent { block_ref, children }: &Parent| NewBlock {
            address: block_ref.address,
            children: children.iter().map(|child| upload.receipt_or_blank(child)).collect(),
            compressed: Compressed::new(&Bytes::new()),
        };
        self.leaves.iter().cloned().chain(self.parents.iter().map(pointer)).collect()
    }
}
