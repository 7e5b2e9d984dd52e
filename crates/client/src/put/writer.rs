//! The last stage of a backup: compresses the missing leaves, and writes blocks to the grid.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use gridvault_api::{self as api, MAX_ADDRESSES, MAX_DECOMPRESSED_BYTES, MAX_WRITE_BYTES, NewBlock, Pace, WriteIntent};
use gridvault_block::{Address, Codec, Home, Receipt};
use tokio::sync::OwnedSemaphorePermit;

use super::{ReceiptTable, segments::PERMIT_BYTES, upload::Upload};
use crate::{Result, pacing::Pacing, progress::Counter, sealer::Sealer, session::Session};

/// The data in one job of compression.
const JOB_BYTES: usize = 2 << 20;

/// A missing leaf, which has been claimed in the receipt table.
pub(super) struct NewLeaf {
    pub address: Address,
    pub data: Bytes,
    pub share: Option<OwnedSemaphorePermit>,
}

impl Upload<'_> {
    /// Writes each bundle by itself, so that it waits for no other supernode, and the other leaves together.
    pub async fn write_leaves(&self, leaves: Vec<NewLeaf>) -> Result<()> {
        self.progress.new.add(leaves.iter().map(|leaf| self.sealer.content_bytes(leaf.address, &leaf.data)).sum());
        self.deltas.get().inspect(|deltas| deltas.note_written(leaves.iter().map(|leaf| leaf.address)));
        let mut at_home = BTreeMap::<Home, usize>::new();
        leaves.iter().for_each(|leaf| *at_home.entry(leaf.address.home()).or_default() += 1);
        let mut bundles = BTreeMap::<Option<Home>, Vec<NewLeaf>>::new();
        for leaf in leaves {
            // Two leaves of a wave often share a home by chance, and three hardly ever.
            bundles.entry(Some(leaf.address.home()).filter(|home| at_home[home] > 2)).or_default().push(leaf);
        }
        // Leaves that compress by half then fill one write.
        let split = |leaves| split_evenly(leaves, MAX_DECOMPRESSED_BYTES / 2, |leaf: &NewLeaf| leaf.data.len());
        try_join_all(bundles.into_values().flat_map(split).map(|part| self.compress_and_write(part))).await.map(drop)
    }

    async fn compress_and_write(&self, leaves: Vec<NewLeaf>) -> Result<()> {
        let uncompressed_bytes = data_bytes(&leaves) as u64;
        let memory = self.compressed_memory.acquire_many((data_bytes(&leaves) / PERMIT_BYTES) as u32).await;
        let host = &self.session.client.host;
        let jobs = split_evenly(leaves, JOB_BYTES, |leaf| leaf.data.len()).into_iter();
        let compress = |leaves: Vec<NewLeaf>| {
            let sealer = self.sealer.clone();
            host.compute(move || Vec::from_iter(leaves.into_iter().map(|leaf| compress_leaf(&sealer, leaf))))
        };
        let compressed = join_all(jobs.map(compress)).await;
        let (blocks, _shares): (Vec<_>, Vec<_>) = compressed.into_iter().flatten().unzip();
        let compressed_bytes: usize = blocks.iter().map(|block| block.compressed.bytes.len()).sum();
        // A little less, since a bundle that just misses would take two writes.
        let room = (self.session.client.options.write_bytes.min(MAX_WRITE_BYTES) / 16 * 15) as u64;
        self.data_in_a_write.store(room * uncompressed_bytes / compressed_bytes.max(1) as u64, Relaxed);
        let _memory = memory.ok().and_then(|mut memory| memory.split(compressed_bytes / PERMIT_BYTES));
        self.write_blocks(blocks).await
    }

    /// Writes blocks and records their receipts. If a child's receipt has expired, it is discarded and this fails.
    pub async fn write_blocks(&self, blocks: Vec<NewBlock>) -> Result<()> {
        let writes =
            split_evenly(blocks, self.session.client.options.write_bytes.clamp(1, MAX_WRITE_BYTES), NewBlock::weight);
        try_join_all(writes.into_iter().map(|blocks| self.write(blocks))).await.map(drop)
    }

    /// Writes blocks in one call, or in one after another if the link is too slow for that.
    async fn write(&self, mut blocks: Vec<NewBlock>) -> Result<()> {
        let (client, mut turn) = (&self.session.client, None);
        // Pointer blocks take no turn: they are small, and their children's receipts must be renewed while they wait.
        let has_leaves = blocks.iter().any(|block| block.children.is_empty() || block.compressed.data_bytes > 0);
        let must_take_turns = || has_leaves && client.writes.limit(client) < MAX_WRITE_BYTES;
        while !blocks.is_empty() {
            if turn.is_none() && must_take_turns() {
                turn = self.link_turns.acquire().await.ok();
            }
            turn = turn.filter(|_| must_take_turns());
            let (count, _) = Pacing::fitting(client.writes.limit(client), blocks.iter().map(NewBlock::weight));
            let written = self.write_some(&mut blocks[..count]).await?;
            self.written_bytes.add(blocks.drain(..written).map(|block| block.weight() as u64).sum());
        }
        Ok(())
    }

    /// Returns how many of the blocks have been written, which is fewer if the link has turned out slower.
    async fn write_some(&self, blocks: &mut [NewBlock]) -> Result<usize> {
        let pace = if self.is_small { Pace::Prompt } else { Pace::Bulk };
        Ok(self.receipt_table.write_some(self.session, blocks, pace, &self.progress.sent).await?.len())
    }
}

impl ReceiptTable {
    /// Writes as many of the blocks as the link takes in one call, and records and returns their receipts. If a child's
    /// receipt has expired, it is discarded and this fails.
    pub async fn write_some(
        &self,
        session: &Session,
        blocks: &mut [NewBlock],
        pace: Pace,
        sent_bytes: &Counter,
    ) -> Result<Vec<Receipt>> {
        let pacing = &session.client.writes;
        let writing = session.write(WriteIntent::of(&*blocks), |gateway| {
            // Each attempt picks up renewed receipts, because retries may go on for longer than a receipt is valid.
            blocks.iter_mut().for_each(|block| self.refresh(&mut block.children));
            let (count, bytes) = pacing.next_call(&*gateway, blocks.iter().map(NewBlock::weight));
            let blocks = blocks[..count].to_vec();
            sent_bytes.add(bytes as u64);
            let addresses: Vec<_> = blocks.iter().map(|block| block.address).collect();
            let sent = self.note_sent(blocks.iter().flat_map(|block| &block.children));
            async move {
                let _sent = sent;
                let receipts = pacing.measure(&*gateway, bytes, gateway.write(blocks, pace)).await?;
                // Other tasks wait for the receipts of exactly these blocks, and would hang if they never came.
                match receipts.iter().map(|receipt| receipt.address).eq(addresses) {
                    true => Ok(receipts),
                    false => Err(api::Error::Unavailable("the gateway's receipts are for other blocks".into())),
                }
            }
        });
        let written = writing.await.inspect(|receipts| self.record(receipts.iter().copied()));
        if written.as_ref().is_err_and(|error| error.is_expired()) {
            // The grid does not say which receipt has expired, but those of the oldest epoch surely have.
            let mut children: Vec<_> = blocks.iter().flat_map(|block| &block.children).copied().collect();
            let oldest = children.iter().map(|child| child.epoch).min();
            children.retain(|child| Some(child.epoch) == oldest);
            self.discard(&children);
        }
        written
    }
}

fn data_bytes(leaves: &[NewLeaf]) -> usize {
    leaves.iter().map(|leaf| leaf.data.len()).sum()
}

/// Divides `items` into few groups of about the same weight, none over `limit` unless one item is.
fn split_evenly<T>(items: Vec<T>, limit: usize, weight: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let total: usize = items.iter().map(&weight).sum();
    let enough = total.div_ceil(total.div_ceil(limit).max(1));
    let (mut groups, mut filled) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let more = weight(&item);
        match groups.last_mut() {
            Some(group) if filled < enough && filled + more <= limit && group.len() < MAX_ADDRESSES => {
                group.push(item);
                filled += more;
            }
            _ => {
                groups.push(vec![item]);
                filled = more;
            }
        }
    }
    groups
}

/// Returns the leaf as it is sent, and as much of its share of the window as it still needs.
fn compress_leaf(
    sealer: &Sealer,
    NewLeaf { address, data, share }: NewLeaf,
) -> (NewBlock, Option<OwnedSemaphorePermit>) {
    let mut block = sealer.block(address, &data);
    let compressed = &mut block.compressed;
    if compressed.codec == Codec::Raw {
        // The bytes may be a slice that keeps the source's buffer alive.
        compressed.bytes = Bytes::copy_from_slice(&compressed.bytes);
    }
    let share = share.and_then(|mut share| share.split(share.num_permits().min(compressed.bytes.len() / PERMIT_BYTES)));
    (block, share)
}
