//! Compresses and writes what the outbox has gathered.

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
    outbox::{Errand, Load, NewLeaf, NewPointer, PERMIT_BYTES, PUT_OFF_FOR},
    upload::Upload,
};
use crate::{Error, Result};

/// The data in one job of compression.
const JOB_BYTES: usize = 2 << 20;
/// What a stream gets when it shares its gateway with some tens of others: 10 MB/s.
const TIMEOUT_FOR_A_KIB: Duration = Duration::from_micros(100);
const ASK_EVERY: Duration = Duration::from_millis(20);

/// A block on its way, and what is let go when it has arrived.
struct Parcel {
    block: NewBlock,
    _share: Option<OwnedSemaphorePermit>,
    stored: Option<oneshot::Sender<()>>,
}

impl Upload<'_> {
    /// Returns only if the backup can no longer succeed.
    pub async fn keep_delivering(&self) -> Error {
        let errands = stream::repeat(()).then(|()| self.outbox.next_errand()).map(Ok);
        let running = errands.try_for_each_concurrent(None, |(errand, under_way)| async move {
            match errand {
                Errand::Deliver(load) => self.deliver(load).await?,
                Errand::AskAgain { leaves, since } => self.ask_again(leaves, since).await?,
            }
            drop(under_way);
            Ok(())
        });
        running.await.expect_err("the errands never end")
    }

    /// Machines that were made from one image go through it in step, and each soon has nothing left but to wait for the
    /// others. It does so for about as long as it would take to send the leaves itself.
    async fn ask_again(&self, mut leaves: Vec<NewLeaf>, since: Instant) -> Result<()> {
        loop {
            self.query(&Vec::from_iter(leaves.iter().map(|leaf| leaf.address))).await?;
            leaves.retain(|leaf| self.ledger.is_undertaken(&leaf.address));
            let timeout = PUT_OFF_FOR.min(TIMEOUT_FOR_A_KIB * (data_bytes(&leaves) >> 10) as u32);
            if since.elapsed() + ASK_EVERY > timeout {
                leaves.into_iter().for_each(|leaf| self.outbox.post_leaf(leaf));
                return Ok(());
            }
            sleep(ASK_EVERY).await;
        }
    }

    pub async fn deliver(&self, Load { leaves, mut pointers }: Load) -> Result<()> {
        self.progress.new.add(data_bytes(&leaves) as u64);
        // Leaves that compress by half then fill one write. The other half of the limit is ample for pointer blocks.
        let mut parts = evenly(leaves, MAX_DECOMPRESSED_BYTES / 2, |leaf| leaf.data.len());
        parts.resize_with(parts.len().max(1), Vec::new);
        let parts = parts.into_iter().map(|leaves| Load { leaves, pointers: std::mem::take(&mut pointers) });
        try_join_all(parts.map(|part| self.pack_and_write(part))).await.map(drop)
    }

    async fn pack_and_write(&self, Load { leaves, pointers }: Load) -> Result<()> {
        let room = self.packing_room.acquire_many((data_bytes(&leaves) / PERMIT_BYTES) as u32).await;
        let host = &self.session.client.host;
        let jobs = evenly(leaves, JOB_BYTES, |leaf| leaf.data.len()).into_iter();
        let compressed =
            join_all(jobs.map(|leaves| host.compute(|| Vec::from_iter(leaves.into_iter().map(pack))))).await;
        let compressed_bytes: usize =
            compressed.iter().flatten().map(|parcel| parcel.block.compressed.bytes.len()).sum();
        let _room = room.ok().and_then(|mut room| room.split(compressed_bytes / PERMIT_BYTES));

        let parcel = |NewPointer { block, stored }| Parcel { block, _share: None, stored: Some(stored) };
        let parcels = pointers.into_iter().map(parcel).chain(compressed.into_iter().flatten()).collect();
        let writes = evenly(parcels, MAX_WRITE_BYTES, |parcel| parcel.block.weight());
        try_join_all(writes.into_iter().map(|parcels| self.write(parcels))).await.map(drop)
    }

    async fn write(&self, mut parcels: Vec<Parcel>) -> Result<()> {
        let pace = if self.is_small { Pace::Prompt } else { Pace::Bulk };
        while !parcels.is_empty() {
            let writing = self.session.transfer(|gateway| {
                // A write may be retried for longer than a receipt lasts.
                parcels.iter_mut().for_each(|parcel| self.ledger.freshen(&mut parcel.block.children));
                let blocks: Vec<_> = parcels.iter().map(|parcel| parcel.block.clone()).collect();
                self.progress.sent.add(blocks.iter().map(NewBlock::weight).sum::<usize>() as u64);
                let addresses: Vec<_> = blocks.iter().map(|block| block.address).collect();
                async move {
                    let receipts = gateway.write(blocks, pace).await?;
                    // Others wait for the receipts of these very blocks, and would for ever.
                    match receipts.iter().map(|receipt| receipt.address).eq(addresses) {
                        true => Ok(receipts),
                        false => Err(api::Error::Unavailable("the gateway's receipts are for other blocks".into())),
                    }
                }
            });
            match writing.await {
                Ok(receipts) => {
                    self.ledger.record(receipts);
                    parcels.drain(..).filter_map(|parcel| parcel.stored).for_each(|stored| _ = stored.send(()));
                }
                // One expired receipt fails the whole write. The oldest are to blame, and the other blocks go again.
                Err(error) if error.is_expired() => {
                    let oldest = |parcel: &Parcel| parcel.block.children.iter().map(|child| child.epoch).min();
                    let expired = Some(parcels.iter().filter_map(oldest).min().ok_or(error)?);
                    for parcel in parcels.extract_if(.., |parcel| oldest(parcel) == expired) {
                        self.ledger.discard(&parcel.block.children);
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
fn evenly<T>(items: Vec<T>, limit: usize, weight: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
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

fn pack(NewLeaf { address, data, origin, share }: NewLeaf) -> Parcel {
    let compressed = Compressed::new(&data);
    // As it stands it is a view of the source's buffer, or of one with room for the worst case.
    let compressed = Compressed { bytes: Bytes::copy_from_slice(&compressed.bytes), ..compressed };
    let share = share.and_then(|mut share| share.split(share.num_permits().min(compressed.bytes.len() / PERMIT_BYTES)));
    Parcel { block: NewBlock { address, children: Vec::new(), compressed, origin }, _share: share, stored: None }
}
