//! Deduplication: asks the grid which of a wave's blocks it has, and queues only the missing blocks for writing.
//!
//! Pointer blocks are queried first. A hit on a pointer block covers its whole subtree (R1), so only the children of
//! the missing pointer blocks need a second query.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::future::try_join_all;
use gridvault_api::{Answer, MAX_ADDRESSES, NewBlock};
use gridvault_block::{Address, Compressed, Receipt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::{
    receipt_table::{BlockRef, ReceiptTable, State},
    write_queue::{Batch, InFlight, NewLeaf, NewPointer, PERMIT_BYTES, WriteQueue},
};
use crate::{
    Error, Progress, Result,
    session::{MAX_TRIES, Session, check_answer_count},
};

/// The limit on memory for compressed blocks. They, and the messages that they are copied into, are in addition to the
/// window.
const MAX_COMPRESSED_BYTES: usize = 18 << 20;

/// A block whose parent is not stored yet.
pub(super) struct Pending {
    pub block_ref: BlockRef,
    /// A leaf's data, until the grid has been queried for the leaf. `None` for other blocks.
    pub data: Option<Bytes>,
}

/// A pointer block that has been claimed in the receipt table.
pub(super) struct Parent {
    pub block_ref: BlockRef,
    pub children: Vec<Pending>,
    /// The total size of the children that are leaves.
    pub leaf_bytes: u64,
    /// The block's share of the window. Each missing leaf takes its own part of the share with it to the write queue.
    pub share: OwnedSemaphorePermit,
}

/// Pointer blocks that are queried together.
pub(super) struct Wave<'a> {
    pub parents: Vec<Parent>,
    pub in_flight: InFlight<'a>,
}

/// The state that the stages of one backup share.
pub(super) struct Upload<'a> {
    pub session: &'a Session,
    pub receipt_table: Arc<ReceiptTable>,
    pub write_queue: WriteQueue,
    pub compressed_memory: Semaphore,
    pub progress: &'a Progress,
    /// The whole stream fits in one portion. Saving a round trip then matters more than saving a few addresses.
    pub is_small: bool,
    /// Nearly all of the last wave was missing, as in a first backup. Pointer blocks and leaves then go in a single
    /// query.
    is_all_new: AtomicBool,
}

impl<'a> Upload<'a> {
    pub fn new(session: &'a Session, progress: &'a Progress, is_small: bool) -> Self {
        let write_queue = WriteQueue::new(session.client.options.window_bytes);
        Self {
            session,
            receipt_table: Arc::default(),
            write_queue,
            compressed_memory: Semaphore::new(MAX_COMPRESSED_BYTES / PERMIT_BYTES),
            progress,
            is_small,
            is_all_new: AtomicBool::new(false),
        }
    }

    /// Returns once every pointer block of the wave has a receipt.
    pub async fn store(&self, Wave { mut parents, in_flight }: Wave<'_>) -> Result<()> {
        let wave_bytes: u64 = parents.iter().map(|parent| parent.leaf_bytes).sum();
        let at_once = self.is_small || self.is_all_new.load(Relaxed);
        let mut asked: Vec<_> = parents.iter().map(|parent| parent.block_ref.address).collect();
        if at_once {
            asked.extend(unknown(parents.iter().flat_map(|parent| &parent.children)));
        }
        let mut expected = self.announce(&asked).await?;
        for stored in parents.extract_if(.., |parent| parent.block_ref.state().receipt().is_some()) {
            self.progress.done.add(stored.leaf_bytes);
        }
        if !at_once {
            expected = self.announce(&unknown(parents.iter().flat_map(|parent| &parent.children))).await?;
        }

        let missing: Vec<_> = parents.iter_mut().flat_map(Parent::claim_missing).collect();
        let is_all_new = missing.iter().map(|leaf| leaf.data.len() as u64).sum::<u64>() > wave_bytes / 8 * 7;
        self.is_all_new.store(is_all_new, Relaxed);
        for leaf in missing {
            let is_deferred = !self.is_small && expected.contains(&leaf.address);
            // Leaves that will wait are copied, so that a few of them do not pin the source's large buffers.
            let goes_at_once = self.is_small || (is_all_new && !is_deferred);
            let leaf =
                NewLeaf { data: if goes_at_once { leaf.data } else { Bytes::copy_from_slice(&leaf.data) }, ..leaf };
            if is_deferred { self.write_queue.defer(leaf) } else { self.write_queue.push_leaf(leaf) }
        }
        drop(in_flight);
        try_join_all(parents.into_iter().map(|parent| self.store_pointer(parent))).await.map(drop)
    }

    /// Waits for the receipts of a pointer block's children, and then writes the pointer block with them (R1).
    async fn store_pointer(&self, parent: Parent) -> Result<()> {
        for _ in 0..MAX_TRIES {
            let children = self.receipts(&parent.children).await?;
            let block =
                NewBlock { address: parent.block_ref.address, children, compressed: Compressed::raw(Bytes::new()) };
            let (stored, outcome) = oneshot::channel();
            self.write_queue.push_pointer(NewPointer { block, stored });
            if outcome.await.is_ok() {
                self.progress.done.add(parent.leaf_bytes);
                return Ok(());
            }
        }
        Err(Error::EXPIRED)
    }

    /// Returns the receipts of `blocks`. Waits for blocks that are being written, and queries again if a receipt has
    /// expired.
    async fn receipts(&self, blocks: &[Pending]) -> Result<Vec<Receipt>> {
        loop {
            for block in blocks {
                block.block_ref.wait_while_claimed().await;
            }
            if let Some(receipts) = blocks.iter().map(|block| block.block_ref.state().receipt()).collect() {
                return Ok(receipts);
            }
            let expired = unknown(blocks);
            if self.query(&expired).await? < expired.len() {
                return Err(Error::EXPIRED);
            }
        }
    }

    /// Returns the receipt for the top block of a tree. If that is a leaf which the grid lacks, it is written first.
    pub async fn top_receipt(&self, top: &Pending) -> Result<Receipt> {
        self.query(&unknown([top])).await?;
        if let Some(data) = top.data.clone()
            && top.block_ref.claim()
        {
            let leaf = NewLeaf { address: top.block_ref.address, data, share: None };
            self.write_batch(Batch { leaves: vec![leaf], pointers: Vec::new() }).await?;
        }
        top.block_ref.state().receipt().ok_or(Error::EXPIRED)
    }

    /// Announces blocks and records the receipts of the hits. Returns the blocks that another client is about to write.
    async fn announce(&self, addresses: &[Address]) -> Result<BTreeSet<Address>> {
        let mut expected = BTreeSet::new();
        for addresses in addresses.chunks(MAX_ADDRESSES) {
            let answers = self.session.call(|gateway| async move {
                self.progress.sent.add(size_of_val(addresses) as u64);
                check_answer_count(addresses.len(), gateway.announce(addresses.to_vec()).await?)
            });
            let answers = answers.await?;
            self.receipt_table.record(answers.iter().filter_map(Answer::receipt).copied());
            let answers = addresses.iter().zip(answers);
            expected.extend(answers.filter(|(_, answer)| *answer == Answer::Expected).map(|(address, _)| address));
        }
        Ok(expected)
    }

    /// Queries blocks and records the receipts of the hits. Returns the number of hits.
    pub async fn query(&self, addresses: &[Address]) -> Result<usize> {
        let mut hits = 0;
        for addresses in addresses.chunks(MAX_ADDRESSES) {
            let answers = self.session.call(|gateway| async move {
                self.progress.sent.add(size_of_val(addresses) as u64);
                check_answer_count(addresses.len(), gateway.query(addresses.to_vec()).await?)
            });
            self.receipt_table.record(answers.await?.into_iter().flatten().inspect(|_| hits += 1));
        }
        Ok(hits)
    }
}

impl Parent {
    /// Claims and returns the leaves that the query found missing, and frees the data of the others.
    fn claim_missing(&mut self) -> Vec<NewLeaf> {
        // The parent keeps one permit for each child, so that the window also bounds the size of the receipt table.
        let spare = self.share.num_permits().saturating_sub(self.children.len());
        let mut spare = self.share.split(spare);
        let claim = |child: &mut Pending| {
            let data = child.data.take().filter(|_| child.block_ref.claim())?;
            let share =
                spare.as_mut().and_then(|spare| spare.split(spare.num_permits().min(data.len() / PERMIT_BYTES)));
            Some(NewLeaf { address: child.block_ref.address, data, share })
        };
        self.children.iter_mut().filter_map(claim).collect()
    }
}

/// The distinct addresses of those `blocks` that have no valid receipt, and for which no task is getting one.
fn unknown<'a>(blocks: impl IntoIterator<Item = &'a Pending>) -> Vec<Address> {
    let unknown = blocks.into_iter().filter(|block| block.block_ref.state() == State::Unknown);
    let mut addresses: Vec<_> = unknown.map(|block| block.block_ref.address).collect();
    addresses.sort_unstable();
    addresses.dedup();
    addresses
}
