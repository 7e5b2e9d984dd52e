//! The receipts that one batch has before its new blocks are placed.

use std::collections::BTreeMap;

use gridvault_block::{Address, Child, Receipt};

use crate::put::base::Segment;

/// They are derived from the base's, or are those of its deltas.
#[derive(Default)]
pub(crate) struct Proven(BTreeMap<Address, Receipt>);

impl Proven {
    pub fn add(&mut self, receipts: impl IntoIterator<Item = Receipt>) {
        self.0.extend(receipts.into_iter().map(|receipt| (receipt.address, receipt)));
    }

    pub fn has(&self, block: &Address) -> bool {
        self.0.contains_key(block)
    }

    pub fn get(&self, block: &Address) -> Option<Receipt> {
        self.0.get(block).copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The pointer block that stands for all of the `segment`, if it has a receipt.
    pub fn twin_of(&self, segment: &Segment) -> Option<Child> {
        segment.twin.map(|twin| twin.pointer).filter(|pointer| self.has(&pointer.address))
    }
}
