//! Gets a receipt for one pointer block: asks for it, then for its children, and sends only what is missing.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use gridvault_api::{self as api, MAX_WRITE_BYTES, NewBlock, Pace};
use gridvault_block::{Address, Origin, Packed, Receipt};
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    Error, Progress, Result,
    ledger::{Ledger, Need, State},
    session::{Session, one_each},
};

/// How often receipts may expire under one block before the backup is given up.
pub(crate) const MOST_RECOVERIES: usize = 3;
/// The data in one job of compression, and in one write. With one more leaf it is still within a write's limit.
const BATCH_BYTES: usize = MAX_WRITE_BYTES / 2;
/// The window is counted in these.
pub(crate) const PERMIT_BYTES: usize = 256;

/// A block whose parent is not stored yet.
pub(crate) struct Pending {
    pub need: Need,
    pub data: Data,
    pub origin: Origin,
}

pub(crate) enum Data {
    Raw(Bytes),
    /// Sent, and kept in case its receipt expires.
    Packed(Packed),
    /// It is not a leaf, or was not this block's to send.
    NotAtHand,
}

impl Pending {
    pub fn held_bytes(&self) -> usize {
        match &self.data {
            Data::Raw(data) => data.len(),
            Data::Packed(packed) => packed.bytes.len(),
            Data::NotAtHand => 0,
        }
    }
}

/// A pointer block that has been claimed in the ledger.
pub(crate) struct Parent {
    pub need: Need,
    pub data: Bytes,
    pub children: Vec<Pending>,
    /// Its share of the window, which it gives back as it lets go of its leaves.
    pub share: OwnedSemaphorePermit,
}

pub(crate) struct Upload<'a> {
    pub session: &'a Session,
    pub ledger: Arc<Ledger>,
    pub progress: &'a Progress,
    /// A round trip matters more to a small backup than a few addresses do.
    pub is_small: bool,
}

impl Upload<'_> {
    pub async fn store(&self, parent: Parent) -> Result<()> {
        let Parent { need, data, mut children, mut share } = parent;
        let origin = children.first().map(|child| child.origin).unwrap_or_default();
        let mut asked = vec![need.address];
        if self.is_small {
            asked.extend(unknown(&children));
        }
        self.query(&asked).await?;
        if need.state().receipt().is_some() {
            return Ok(());
        }
        if !self.is_small {
            self.query(&unknown(&children)).await?;
        }
        let packed = Packed::new(&data);
        for _ in 0..=MOST_RECOVERIES {
            let mut receipts = self.send_missing(&mut children, Some(&mut share)).await?;
            let written = self.write(|| {
                // A write may be retried for longer than a receipt lasts.
                for (receipt, child) in receipts.iter_mut().zip(&children) {
                    *receipt = child.need.state().receipt().unwrap_or(*receipt);
                }
                vec![NewBlock { address: need.address, children: receipts.clone(), packed: packed.clone(), origin }]
            });
            match written.await {
                Err(error) if error.is_expired() => self.ledger.discard(&receipts),
                outcome => return outcome,
            }
            self.query(&unknown(&children)).await?;
        }
        Err(Error::EXPIRED)
    }

    /// The receipt for a block that will have no parent.
    pub async fn settle(&self, top: &mut Pending) -> Result<Receipt> {
        let top = std::slice::from_mut(top);
        self.query(&unknown(top)).await?;
        self.send_missing(top, None).await?.pop().ok_or(Error::EXPIRED)
    }

    /// Sends the blocks that a query has just left unknown, waits for those that others are sending, and returns a
    /// receipt for each.
    async fn send_missing(
        &self,
        blocks: &mut [Pending],
        mut share: Option<&mut OwnedSemaphorePermit>,
    ) -> Result<Vec<Receipt>> {
        loop {
            let batches = self.pack_missing(blocks).await?;
            if let Some(share) = &mut share {
                let kept = blocks.iter().map(Pending::held_bytes).sum::<usize>().div_ceil(PERMIT_BYTES);
                // A small part is never given back, which bounds the number of blocks in flight too.
                let spare = share.num_permits().saturating_sub(kept.max(share.num_permits().div_ceil(16)));
                drop(share.split(spare));
            }
            try_join_all(batches.iter().map(|batch| self.write(|| batch.clone()))).await?;
            loop {
                let recorded = self.ledger.next_record();
                if blocks.iter().all(|block| block.need.state() != State::Claimed) {
                    break;
                }
                recorded.await;
            }
            match blocks.iter().map(|block| block.need.state().receipt()).collect() {
                Some(receipts) => return Ok(receipts),
                // Some have expired in the meantime.
                None => self.query(&unknown(blocks)).await?,
            }
        }
    }

    /// Claims and compresses what is missing, and lets go of all the raw data, which pins the source's buffers.
    async fn pack_missing(&self, blocks: &mut [Pending]) -> Result<Vec<Vec<NewBlock>>> {
        let mut batches: Vec<Vec<(usize, Data)>> = Vec::new();
        let mut room = 0;
        for (index, block) in blocks.iter_mut().enumerate() {
            if block.need.claim() {
                if room == 0 {
                    batches.push(Vec::new());
                    room = BATCH_BYTES;
                }
                room = room.saturating_sub(block.held_bytes());
                let last = batches.len() - 1;
                batches[last].push((index, std::mem::replace(&mut block.data, Data::NotAtHand)));
            } else if let Data::Raw(_) = block.data {
                block.data = Data::NotAtHand;
            }
        }
        let raw = batches.iter().flatten().map(|(_, data)| if let Data::Raw(data) = data { data.len() } else { 0 });
        self.progress.new.add(raw.sum::<usize>() as u64);

        let host = &self.session.client.host;
        let jobs = batches.into_iter().map(|batch| {
            host.compute(|| {
                batch.into_iter().map(|(index, data)| Some((index, pack(data)?))).collect::<Option<Vec<_>>>()
            })
        });
        let mut writes = Vec::new();
        for batch in join_all(jobs).await {
            let mut write = Vec::new();
            for (index, packed) in batch.ok_or(Error::EXPIRED)? {
                blocks[index].data = Data::Packed(packed.clone());
                write.push(NewBlock {
                    address: blocks[index].need.address,
                    children: Vec::new(),
                    packed,
                    origin: blocks[index].origin,
                });
            }
            writes.push(write);
        }
        Ok(writes)
    }

    async fn query(&self, addresses: &[Address]) -> Result<()> {
        if addresses.is_empty() {
            return Ok(());
        }
        let answers = self.session.call(|gateway| async move {
            self.progress.sent.add(size_of_val(addresses) as u64);
            one_each(addresses.len(), gateway.query(addresses.to_vec()).await?)
        });
        self.ledger.record(answers.await?.into_iter().flatten());
        Ok(())
    }

    async fn write(&self, mut blocks: impl FnMut() -> Vec<NewBlock>) -> Result<()> {
        let receipts = self.session.call(|gateway| {
            let blocks = blocks();
            self.progress.sent.add(blocks.iter().map(NewBlock::weight).sum::<usize>() as u64);
            let addresses: Vec<_> = blocks.iter().map(|block| block.address).collect();
            async move {
                let receipts = gateway.write(blocks, if self.is_small { Pace::Prompt } else { Pace::Bulk }).await?;
                // Others wait for the receipts of these very blocks, and would for ever.
                match receipts.iter().map(|receipt| receipt.address).eq(addresses) {
                    true => Ok(receipts),
                    false => Err(api::Error::Unavailable("the gateway's receipts are for other blocks".into())),
                }
            }
        });
        self.ledger.record(receipts.await?);
        Ok(())
    }
}

fn unknown(blocks: &[Pending]) -> Vec<Address> {
    let unknown = blocks.iter().filter(|block| block.need.state() == State::Unknown);
    let mut addresses: Vec<_> = unknown.map(|block| block.need.address).collect();
    addresses.sort_unstable();
    addresses.dedup();
    addresses
}

fn pack(data: Data) -> Option<Packed> {
    match data {
        Data::Raw(data) => {
            let packed = Packed::new(&data);
            // As it stands it is a view of the source's buffer, or of one with room for the worst case.
            Some(Packed { bytes: Bytes::copy_from_slice(&packed.bytes), ..packed })
        }
        Data::Packed(packed) => Some(packed),
        Data::NotAtHand => None,
    }
}
