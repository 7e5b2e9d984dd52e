//! Gets receipts for a wave of pointer blocks: asks for them, then for their children, and posts only what is missing.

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
use gridvault_block::{Address, Compressed, Origin, Receipt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::{
    ledger::{Ledger, Need, State},
    outbox::{Awaited, Load, NewLeaf, NewPointer, Outbox, PERMIT_BYTES},
};
use crate::{
    Error, Progress, Result,
    session::{MAX_TRIES, Session, one_each},
};

/// Compressed blocks, and the messages that they are copied into, take memory beside the source's buffers.
const MAX_COMPRESSED_BYTES: usize = 18 << 20;

/// A block whose parent is not stored yet.
pub(super) struct Pending {
    pub need: Need,
    /// Only of a leaf, and only until the grid has been asked for it.
    pub data: Option<Bytes>,
    pub origin: Origin,
}

/// A pointer block that has been undertaken in the ledger.
pub(super) struct Parent {
    pub need: Need,
    pub data: Bytes,
    pub children: Vec<Pending>,
    pub origin: Origin,
    /// Of those children that are leaves.
    pub leaf_bytes: u64,
    /// Its share of the window, of which each missing leaf takes its part along.
    pub share: OwnedSemaphorePermit,
}

pub(super) struct Wave<'a> {
    pub parents: Vec<Parent>,
    pub awaited: Awaited<'a>,
}

pub(super) struct Upload<'a> {
    pub session: &'a Session,
    pub ledger: Arc<Ledger>,
    pub outbox: Outbox,
    pub packing_room: Semaphore,
    pub progress: &'a Progress,
    /// A round trip matters more to a small backup than a few addresses do.
    pub is_small: bool,
    /// Nearly all of the last wave was missing, as on a first night.
    is_all_new: AtomicBool,
}

impl<'a> Upload<'a> {
    pub fn new(session: &'a Session, progress: &'a Progress, is_small: bool) -> Self {
        let outbox = Outbox::new(session.client.options.window_bytes);
        Self {
            session,
            ledger: Arc::default(),
            outbox,
            packing_room: Semaphore::new(MAX_COMPRESSED_BYTES / PERMIT_BYTES),
            progress,
            is_small,
            is_all_new: AtomicBool::new(false),
        }
    }

    pub async fn store(&self, Wave { mut parents, awaited }: Wave<'_>) -> Result<()> {
        let wave_bytes: u64 = parents.iter().map(|parent| parent.leaf_bytes).sum();
        let at_once = self.is_small || self.is_all_new.load(Relaxed);
        let mut asked: Vec<_> = parents.iter().map(|parent| parent.need.address).collect();
        if at_once {
            asked.extend(unknown(parents.iter().flat_map(|parent| &parent.children)));
        }
        let mut expected = self.announce(&asked).await?;
        for stored in parents.extract_if(.., |parent| parent.need.state().receipt().is_some()) {
            self.progress.done.add(stored.leaf_bytes);
        }
        if !at_once {
            expected = self.announce(&unknown(parents.iter().flat_map(|parent| &parent.children))).await?;
        }

        let missing: Vec<_> = parents.iter_mut().flat_map(Parent::undertake_missing).collect();
        let is_all_new = missing.iter().map(|leaf| leaf.data.len() as u64).sum::<u64>() > wave_bytes / 8 * 7;
        self.is_all_new.store(is_all_new, Relaxed);
        for leaf in missing {
            let is_put_off = !self.is_small && expected.contains(&leaf.address);
            // A few leaves must not pin the source's buffers while they wait.
            let goes_at_once = self.is_small || (is_all_new && !is_put_off);
            let leaf =
                NewLeaf { data: if goes_at_once { leaf.data } else { Bytes::copy_from_slice(&leaf.data) }, ..leaf };
            if is_put_off { self.outbox.put_off(leaf) } else { self.outbox.post_leaf(leaf) }
        }
        drop(awaited);
        try_join_all(parents.into_iter().map(|parent| self.store_pointer(parent))).await.map(drop)
    }

    async fn store_pointer(&self, parent: Parent) -> Result<()> {
        let compressed = Compressed::new(&parent.data);
        for _ in 0..MAX_TRIES {
            let children = self.receipts(&parent.children).await?;
            let block = NewBlock {
                address: parent.need.address,
                children,
                compressed: compressed.clone(),
                origin: parent.origin,
            };
            let (stored, outcome) = oneshot::channel();
            self.outbox.post_pointer(NewPointer { block, stored });
            if outcome.await.is_ok() {
                self.progress.done.add(parent.leaf_bytes);
                return Ok(());
            }
        }
        Err(Error::EXPIRED)
    }

    /// Waits for the blocks that are on their way, and asks again for those whose receipts have expired.
    async fn receipts(&self, blocks: &[Pending]) -> Result<Vec<Receipt>> {
        loop {
            for block in blocks {
                block.need.while_undertaken().await;
            }
            if let Some(receipts) = blocks.iter().map(|block| block.need.state().receipt()).collect() {
                return Ok(receipts);
            }
            let expired = unknown(blocks);
            if self.query(&expired).await? < expired.len() {
                return Err(Error::EXPIRED);
            }
        }
    }

    /// The receipt for a block that will have no parent.
    pub async fn settle(&self, top: &Pending) -> Result<Receipt> {
        self.query(&unknown([top])).await?;
        if let Some(data) = top.data.clone()
            && top.need.undertake()
        {
            let leaf = NewLeaf { address: top.need.address, data, origin: top.origin, share: None };
            self.deliver(Load { leaves: vec![leaf], pointers: Vec::new() }).await?;
        }
        top.need.state().receipt().ok_or(Error::EXPIRED)
    }

    /// Returns those that somebody else is about to write.
    async fn announce(&self, addresses: &[Address]) -> Result<BTreeSet<Address>> {
        let mut expected = BTreeSet::new();
        for addresses in addresses.chunks(MAX_ADDRESSES) {
            let answers = self.session.call(|gateway| async move {
                self.progress.sent.add(size_of_val(addresses) as u64);
                one_each(addresses.len(), gateway.announce(addresses.to_vec()).await?)
            });
            let answers = answers.await?;
            self.ledger.record(answers.iter().filter_map(Answer::receipt).copied());
            let answers = addresses.iter().zip(answers);
            expected.extend(answers.filter(|(_, answer)| *answer == Answer::Expected).map(|(address, _)| address));
        }
        Ok(expected)
    }

    /// Returns how many were hits.
    pub async fn query(&self, addresses: &[Address]) -> Result<usize> {
        let mut hits = 0;
        for addresses in addresses.chunks(MAX_ADDRESSES) {
            let answers = self.session.call(|gateway| async move {
                self.progress.sent.add(size_of_val(addresses) as u64);
                one_each(addresses.len(), gateway.query(addresses.to_vec()).await?)
            });
            self.ledger.record(answers.await?.into_iter().flatten().inspect(|_| hits += 1));
        }
        Ok(hits)
    }
}

impl Parent {
    /// Undertakes the leaves that a query has just left unknown, and lets go of the others.
    fn undertake_missing(&mut self) -> Vec<NewLeaf> {
        // What it keeps of its share bounds the number of blocks in the ledger.
        let spare = self.share.num_permits().saturating_sub(self.children.len());
        let mut spare = self.share.split(spare);
        let undertake = |child: &mut Pending| {
            let data = child.data.take().filter(|_| child.need.undertake())?;
            let share =
                spare.as_mut().and_then(|spare| spare.split(spare.num_permits().min(data.len() / PERMIT_BYTES)));
            Some(NewLeaf { address: child.need.address, data, origin: child.origin, share })
        };
        self.children.iter_mut().filter_map(undertake).collect()
    }
}

fn unknown<'a>(blocks: impl IntoIterator<Item = &'a Pending>) -> Vec<Address> {
    let unknown = blocks.into_iter().filter(|block| block.need.state() == State::Unknown);
    let mut addresses: Vec<_> = unknown.map(|block| block.need.address).collect();
    addresses.sort_unstable();
    addresses.dedup();
    addresses
}
