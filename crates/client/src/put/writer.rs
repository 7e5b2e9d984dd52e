//! The last stage of a backup: takes batches from the write queue, compresses their blocks, and writes them to the
//! grid.

use std::time::Duration;

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use gridvault_api::{self as api, MAX_ADDRESSES, MAX_DECOMPRESSED_BYTES, MAX_WRITE_BYTES, NewBlock, Pace};
use gridvault_block::Compressed;
use tokio::{
    sync::{OwnedSemaphorePermit, oneshot},
    time::{Instant, sleep},
};

use super::{
    upload::Upload,
    write_queue::{Batch, DEFER_FOR, NewLeaf, NewPointer, PERMIT_BYTES, Task},
};
use crate::{Error, Result};

/// The data in one job of compression.
const JOB_BYTES: usize = 2 << 20;
/// The estimated time to send one KiB. It assumes 10 MB/s, which a stream gets when it shares a gateway with tens of
/// others.
const SEND_TIME_PER_KIB: Duration = Duration::from_micros(100);
const QUERY_EVERY: Duration = Duration::from_millis(20);

/// A compressed block that is being written, with its share of the window and the channel that reports its success.
struct OutgoingBlock {
    block: NewBlock,
    _share: Option<OwnedSemaphorePermit>,
    stored: Option<oneshot::Sender<()>>,
}

impl Upload<'_> {
    /// Runs the write queue's tasks concurrently. Returns only if the backup can no longer succeed.
    pub async fn run_writer(&self) -> Error {
        let tasks = stream::repeat(()).then(|()| self.write_queue.next_task()).map(Ok);
        let running = tasks.try_for_each_concurrent(None, |(task, under_way)| async move {
            match task {
                Task::Write(batch) => self.write_batch(batch).await?,
                Task::QueryAgain { leaves, since } => self.query_again(leaves, since).await?,
            }
            drop(under_way);
            Ok(())
        });
        running.await.expect_err("the stream of tasks never ends")
    }

    /// Polls for leaves that another client has announced, and queues for writing those that do not appear in time.
    ///
    /// Machines that were cloned from one image back up the same data in step, so each soon has nothing to do but wait
    /// for the others. The wait lasts about as long as sending the leaves would take.
    async fn query_again(&self, mut leaves: Vec<NewLeaf>, since: Instant) -> Result<()> {
        loop {
            self.query(&Vec::from_iter(leaves.iter().map(|leaf| leaf.address))).await?;
            leaves.retain(|leaf| self.receipt_table.is_claimed(&leaf.address));
            let timeout = DEFER_FOR.min(SEND_TIME_PER_KIB * (data_bytes(&leaves) >> 10) as u32);
            if since.elapsed() + QUERY_EVERY > timeout {
                leaves.into_iter().for_each(|leaf| self.write_queue.push_leaf(leaf));
                return Ok(());
            }
            sleep(QUERY_EVERY).await;
        }
    }

    pub async fn write_batch(&self, Batch { leaves, mut pointers }: Batch) -> Result<()> {
        self.progress.new.add(data_bytes(&leaves) as u64);
        // Leaves that compress by half then fill one write. The other half of the limit is ample for pointer blocks.
        let mut parts = split_evenly(leaves, MAX_DECOMPRESSED_BYTES / 2, |leaf| leaf.data.len());
        parts.resize_with(parts.len().max(1), Vec::new);
        let parts = parts.into_iter().map(|leaves| Batch { leaves, pointers: std::mem::take(&mut pointers) });
        try_join_all(parts.map(|part| self.compress_and_write(part))).await.map(drop)
    }

    async fn compress_and_write(&self, Batch { leaves, pointers }: Batch) -> Result<()> {
        let memory = self.compressed_memory.acquire_many((data_bytes(&leaves) / PERMIT_BYTES) as u32).await;
        let host = &self.session.client.host;
        let jobs = split_evenly(leaves, JOB_BYTES, |leaf| leaf.data.len()).into_iter();
        let compressed =
            join_all(jobs.map(|leaves| host.compute(|| Vec::from_iter(leaves.into_iter().map(compress_leaf))))).await;
        let compressed_bytes: usize =
            compressed.iter().flatten().map(|outgoing| outgoing.block.compressed.bytes.len()).sum();
        let _memory = memory.ok().and_then(|mut memory| memory.split(compressed_bytes / PERMIT_BYTES));

        let outgoing = |NewPointer { block, stored }| OutgoingBlock { block, _share: None, stored: Some(stored) };
        let outgoing_blocks = pointers.into_iter().map(outgoing).chain(compressed.into_iter().flatten()).collect();
        let writes = split_evenly(outgoing_blocks, MAX_WRITE_BYTES, |outgoing| outgoing.block.weight());
        try_join_all(writes.into_iter().map(|outgoing_blocks| self.write(outgoing_blocks))).await.map(drop)
    }

    async fn write(&self, mut outgoing_blocks: Vec<OutgoingBlock>) -> Result<()> {
        let pace = if self.is_small { Pace::Prompt } else { Pace::Bulk };
        while !outgoing_blocks.is_empty() {
            let writing = self.session.transfer(|gateway| {
                // Each attempt picks up renewed receipts, because retries may go on for longer than a receipt is valid.
                outgoing_blocks
                    .iter_mut()
                    .for_each(|outgoing| self.receipt_table.refresh(&mut outgoing.block.children));
                let blocks: Vec<_> = outgoing_blocks.iter().map(|outgoing| outgoing.block.clone()).collect();
                self.progress.sent.add(blocks.iter().map(NewBlock::weight).sum::<usize>() as u64);
                let addresses: Vec<_> = blocks.iter().map(|block| block.address).collect();
                async move {
                    let receipts = gateway.write(blocks, pace).await?;
                    // Other tasks wait for the receipts of exactly these blocks, and would hang if they never came.
                    match receipts.iter().map(|receipt| receipt.address).eq(addresses) {
                        true => Ok(receipts),
                        false => Err(api::Error::Unavailable("the gateway's receipts are for other blocks".into())),
                    }
                }
            });
            match writing.await {
                Ok(receipts) => {
                    self.receipt_table.record(receipts);
                    outgoing_blocks
                        .drain(..)
                        .filter_map(|outgoing| outgoing.stored)
                        .for_each(|stored| _ = stored.send(()));
                }
                // One expired receipt fails the whole write. The blocks with the oldest receipts are dropped, which
                // makes `store_pointer` query their children again. The other blocks are retried.
                Err(error) if error.is_expired() => {
                    let oldest =
                        |outgoing: &OutgoingBlock| outgoing.block.children.iter().map(|child| child.epoch).min();
                    let expired = Some(outgoing_blocks.iter().filter_map(oldest).min().ok_or(error)?);
                    for outgoing in outgoing_blocks.extract_if(.., |outgoing| oldest(outgoing) == expired) {
                        self.receipt_table.discard(&outgoing.block.children);
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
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

fn compress_leaf(NewLeaf { address, data, share }: NewLeaf) -> OutgoingBlock {
    let compressed = Compressed::new(&data);
    // The copy frees memory: the bytes are a slice of the source's buffer, or of a buffer sized for the worst case.
    let compressed = Compressed { bytes: Bytes::copy_from_slice(&compressed.bytes), ..compressed };
    let share = share.and_then(|mut share| share.split(share.num_permits().min(compressed.bytes.len() / PERMIT_BYTES)));
    OutgoingBlock { block: NewBlock { address, children: Vec::new(), compressed }, _share: share, stored: None }
}
