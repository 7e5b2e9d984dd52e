//! Unfinished roots, which keep what a backup or a sync has stored from garbage collection, in case it is interrupted.
//!
//! Now and then the stored subtrees that have no parent yet, the *orphans*, are given one, and that a root.

use bytes::Bytes;
use gridvault_api::{NewBlock, Pace};
use gridvault_block::{Address, Compressed, MAX_CHILDREN, Receipt, Salt};

use crate::{
    Chunking, Error, Progress, Result,
    progress::Counter,
    session::Session,
    upload::{Detour, ReceiptTable, write_some},
};

/// A root is written only once this part of a leaf, which is 4 KiB, has been sent for each orphan. Naming one takes about
/// 75 bytes, so these roots add 2% at most.
const ORPHANS_PER_LEAF: usize = 16;

/// A backup's first root is due once this many segments' worth has been sent, which is 64 MiB.
const FIRST_AFTER_SEGMENTS: u64 = 16;

/// Whether a backup has sent enough for an unfinished root. One that goes on from such a root needs only a segment's worth.
pub(crate) fn is_worth_keeping(progress: &Progress, chunking: Chunking) -> bool {
    let segments = if progress.is_resumed() { 1 } else { FIRST_AFTER_SEGMENTS };
    progress.sent_bytes() >= segments * chunking.mean_segment_bytes()
}

/// Whether it pays to name so many orphans, if `sent_bytes` have been sent since the last root.
pub(crate) fn pays_for(orphans: usize, sent_bytes: u64, chunking: Chunking) -> bool {
    sent_bytes >= (orphans * chunking.mean_leaf_bytes() / ORPHANS_PER_LEAF) as u64
}

/// Writes the pointer blocks over orphans.
pub(crate) struct Adopter<'a> {
    pub session: &'a Session,
    pub salt: Salt,
    pub receipts: &'a ReceiptTable,
    pub sent_bytes: &'a Counter,
    pub detour: &'a Detour,
}

impl Adopter<'_> {
    /// Returns the top of a tree whose stream is that of the `orphans`, in their order. If they are too many for one
    /// block, the lowest are grouped first, so that the tree gets no higher than it must.
    pub async fn tree_over(&self, mut orphans: Vec<Receipt>) -> Result<Receipt> {
        let mut level = 0;
        while orphans.len() > MAX_CHILDREN {
            let is_low = |orphan: &Receipt| orphan.subtree.height.level() <= level;
            let groups = orphans.chunk_by(|a, b| is_low(a) && is_low(b)).flat_map(|low| low.chunks(MAX_CHILDREN));
            let mut fewer = Vec::new();
            for group in Vec::from_iter(groups) {
                fewer.push(self.parent_of(group).await?);
            }
            (orphans, level) = (fewer, level + 1);
        }
        self.parent_of(&orphans).await
    }

    async fn parent_of(&self, children: &[Receipt]) -> Result<Receipt> {
        if let [] | [_] = children {
            return children.first().copied().ok_or(Error::EXPIRED);
        }
        let address = Address::of(self.salt, &Vec::from_iter(children.iter().map(Receipt::child)), &[]);
        let (address, compressed) = (self.detour.around(address), Compressed::raw(Bytes::new()));
        let parent = &mut [NewBlock { address, children: children.to_vec(), compressed }];
        write_some(self.session, self.receipts, parent, Pace::Prompt, self.sent_bytes)
            .await?
            .pop()
            .ok_or(Error::EXPIRED)
    }
}
