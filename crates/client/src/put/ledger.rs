//! The receipts that one backup holds, and the blocks that it is about to get receipts for.
//!
//! A block is in the ledger from when it is cut until its parent is stored. So the ledger stays small, it is exactly
//! what must be renewed (R14), and a block that repeats is either found here or is by then a hit.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_block::{Address, Epoch, Receipt};
use parking_lot::Mutex;
use tokio::sync::{Notify, futures::Notified};

#[derive(Default)]
pub(super) struct Ledger {
    entries: Mutex<BTreeMap<Address, Entry>>,
    recorded: Notify,
}

struct Entry {
    needs: usize,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Unknown,
    /// Some part of the backup has taken it upon itself to get the receipt.
    Undertaken,
    Stored(Receipt),
}

/// Keeps a block in the ledger.
pub(super) struct Need {
    ledger: Arc<Ledger>,
    pub address: Address,
}

impl Ledger {
    pub fn need(self: &Arc<Self>, address: Address) -> Need {
        self.entries.lock().entry(address).or_insert(Entry { needs: 0, state: State::Unknown }).needs += 1;
        Need { ledger: self.clone(), address }
    }

    /// Keeps those that are needed and newer than what it has.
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

    /// Completes at the next [`Ledger::record`], even if that comes before it is awaited.
    pub fn next_record(&self) -> Notified<'_> {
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

    /// Replaces those that have been renewed.
    pub fn freshen(&self, receipts: &mut [Receipt]) {
        let entries = self.entries.lock();
        for receipt in receipts {
            *receipt = entries.get(&receipt.address).and_then(|entry| entry.state.receipt()).unwrap_or(*receipt);
        }
    }

    pub fn is_undertaken(&self, address: &Address) -> bool {
        self.entries.lock().get(address).is_some_and(|entry| entry.state == State::Undertaken)
    }

    pub fn oldest(&self) -> Option<Epoch> {
        self.entries.lock().values().filter_map(|entry| Some(entry.state.receipt()?.epoch)).min()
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
            Self::Unknown | Self::Undertaken => None,
        }
    }
}

impl Need {
    pub fn state(&self) -> State {
        self.ledger.entries.lock().get(&self.address).map_or(State::Unknown, |entry| entry.state)
    }

    pub async fn while_undertaken(&self) {
        loop {
            let recorded = self.ledger.next_record();
            if self.state() != State::Undertaken {
                return;
            }
            recorded.await;
        }
    }

    /// If this is true, the caller must get the block's receipt or fail the backup: others will wait for it.
    pub fn undertake(&self) -> bool {
        let mut entries = self.ledger.entries.lock();
        let unknown = entries.get_mut(&self.address).filter(|entry| entry.state == State::Unknown);
        unknown.map(|entry| entry.state = State::Undertaken).is_some()
    }
}

impl Drop for Need {
    fn drop(&mut self) {
        let mut entries = self.ledger.entries.lock();
        if let Some(entry) = entries.get_mut(&self.address) {
            entry.needs -= 1;
            if entry.needs == 0 {
                entries.remove(&self.address);
            }
        }
    }
}
