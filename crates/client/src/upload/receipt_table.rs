//! The receipts that one backup holds, and the blocks that it is still getting receipts for.
//!
//! A block is in this table from when it is cut until its parent is stored. So the table stays small, and holds exactly
//! the receipts that must be renewed (R14). It also deduplicates within the stream: a repeated block is either still in
//! the table, or already stored in the grid.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use gridvault_block::{Address, Epoch, Receipt};
use parking_lot::Mutex;
use tokio::sync::{Notify, futures::Notified};

#[derive(Default)]
pub(crate) struct ReceiptTable {
    entries: Mutex<BTreeMap<Address, Entry>>,
    recorded: Notify,
    /// See [`ReceiptTable::note_sent`].
    sent: Mutex<Vec<Weak<Epoch>>>,
}

struct Entry {
    /// The number of [`BlockRef`]s to the block. The entry is removed when the last is dropped.
    references: usize,
    /// The backup can do without the block, which is the top of a base.
    is_optional: bool,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    /// The block has no valid receipt, and no task is getting one.
    Unknown,
    /// Some task of the backup is responsible for getting the receipt. See [`BlockRef::claim`].
    Claimed,
    Stored(Receipt),
}

/// A counted reference that keeps a block in the table.
pub(crate) struct BlockRef {
    receipt_table: Arc<ReceiptTable>,
    pub address: Address,
}

impl ReceiptTable {
    pub fn block_ref(self: &Arc<Self>, address: Address) -> BlockRef {
        self.add_reference(address, false)
    }

    /// A reference to a block whose loss does not fail the backup.
    pub fn optional_ref(self: &Arc<Self>, address: Address) -> BlockRef {
        self.add_reference(address, true)
    }

    fn add_reference(self: &Arc<Self>, address: Address, is_optional: bool) -> BlockRef {
        let mut entries = self.entries.lock();
        let entry = entries.entry(address).or_insert(Entry { references: 0, is_optional, state: State::Unknown });
        entry.references += 1;
        entry.is_optional &= is_optional;
        BlockRef { receipt_table: self.clone(), address }
    }

    pub fn is_optional(&self, address: &Address) -> bool {
        self.entries.lock().get(address).is_none_or(|entry| entry.is_optional)
    }

    /// Stores each receipt whose block is in the table, unless the table has one that is at least as new.
    pub fn record(&self, receipts: impl IntoIterator<Item = Receipt>) {
        let mut entries = self.entries.lock();
        for receipt in receipts {
            if let Some(entry) = entries.get_mut(&receipt.address)
                && !matches!(entry.state, State::Stored(held) if held.epoch >= receipt.epoch)
            {
                entry.state = State::Stored(receipt);
            }
        }
        drop(entries);
        self.recorded.notify_waiters();
    }

    /// Completes at the next [`ReceiptTable::record`], even if that happens before the future is awaited.
    fn next_record(&self) -> Notified<'_> {
        self.recorded.notified()
    }

    /// Forgets these receipts, unless they have been renewed since.
    pub fn discard(&self, receipts: &[Receipt]) {
        let mut entries = self.entries.lock();
        for receipt in receipts {
            if let Some(entry) = entries.get_mut(&receipt.address)
                && entry.state == State::Stored(*receipt)
            {
                entry.state = State::Unknown;
            }
        }
    }

    /// Replaces each of `receipts` with the table's current receipt for the same block, if it has one.
    pub fn refresh(&self, receipts: &mut [Receipt]) {
        let entries = self.entries.lock();
        for receipt in receipts {
            *receipt = entries.get(&receipt.address).and_then(|entry| entry.state.receipt()).unwrap_or(*receipt);
        }
    }

    pub fn receipt(&self, address: &Address) -> Option<Receipt> {
        self.entries.lock().get(address)?.state.receipt()
    }

    /// Gives up the claims on those of the blocks that have no receipt, and wakes the tasks that wait for them.
    pub fn release(&self, addresses: &[Address]) {
        let mut entries = self.entries.lock();
        for address in addresses {
            if let Some(entry) = entries.get_mut(address).filter(|entry| entry.state == State::Claimed) {
                entry.state = State::Unknown;
            }
        }
        drop(entries);
        self.recorded.notify_waiters();
    }

    pub fn is_claimed(&self, address: &Address) -> bool {
        self.entries.lock().get(address).is_some_and(|entry| entry.state == State::Claimed)
    }

    /// The receipts in a request cannot be renewed on their way, so they count in [`Self::oldest`] for as long as the
    /// result is kept.
    pub fn note_sent<'a>(&self, receipts: impl IntoIterator<Item = &'a Receipt>) -> Option<Arc<Epoch>> {
        let oldest = Arc::new(receipts.into_iter().map(|receipt| receipt.epoch).min()?);
        let mut sent = self.sent.lock();
        sent.retain(|epoch| epoch.strong_count() > 0);
        sent.push(Arc::downgrade(&oldest));
        Some(oldest)
    }

    pub fn oldest(&self) -> Option<Epoch> {
        let sent = self.sent.lock().iter().filter_map(Weak::upgrade).map(|epoch| *epoch).min();
        let held = self.entries.lock().values().filter_map(|entry| Some(entry.state.receipt()?.epoch)).min();
        // A request whose receipts have expired can no longer be helped, and must not hide those that can.
        sent.filter(|sent| held.is_none_or(|held| held.honours(*sent))).into_iter().chain(held).min()
    }

    pub fn older_than(&self, epoch: Epoch) -> Vec<Receipt> {
        let entries = self.entries.lock();
        entries.values().filter_map(|entry| entry.state.receipt()).filter(|receipt| receipt.epoch < epoch).collect()
    }
}

impl State {
    pub fn receipt(self) -> Option<Receipt> {
        match self {
            Self::Stored(receipt) => Some(receipt),
            Self::Unknown | Self::Claimed => None,
        }
    }
}

impl BlockRef {
    pub fn state(&self) -> State {
        self.receipt_table.entries.lock().get(&self.address).map_or(State::Unknown, |entry| entry.state)
    }

    /// A reference to another block in the same table.
    pub fn for_another(&self, address: Address) -> Self {
        self.receipt_table.block_ref(address)
    }

    pub async fn wait_while_claimed(&self) {
        loop {
            let recorded = self.receipt_table.next_record();
            if self.state() != State::Claimed {
                return;
            }
            recorded.await;
        }
    }

    /// Claims a block whose state is unknown. If this returns true, the caller must get the block's receipt or fail the
    /// backup, because other tasks will wait for it.
    pub fn claim(&self) -> bool {
        let mut entries = self.receipt_table.entries.lock();
        let unknown = entries.get_mut(&self.address).filter(|entry| entry.state == State::Unknown);
        unknown.map(|entry| entry.state = State::Claimed).is_some()
    }
}

impl Drop for BlockRef {
    fn drop(&mut self) {
        let mut entries = self.receipt_table.entries.lock();
        if let Some(entry) = entries.get_mut(&self.address) {
            entry.references -= 1;
            if entry.references == 0 {
                entries.remove(&self.address);
            }
        }
    }
}

/// The distinct addresses of those `blocks` that have no valid receipt, and for which no task is getting one.
pub(crate) fn unknown<'a>(blocks: impl IntoIterator<Item = &'a BlockRef>) -> Vec<Address> {
    let unknown = blocks.into_iter().filter(|block| block.state() == State::Unknown);
    let mut addresses: Vec<_> = unknown.map(|block| block.address).collect();
    addresses.sort_unstable();
    addresses.dedup();
    addresses
}
