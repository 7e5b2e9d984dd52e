//! A supernode's part in collection: its epoch, what has been touched, and the verdict that is waiting (R14 to R17).
//!
//! Tallies change only at an advance, and a touch only goes into the present epoch's set. So all that a round reads
//! stays frozen, with no copy, for as long as the epoch lasts.

use gridvault_block::{Address, Epoch};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::{Index, filtered};
use crate::{manifest::Tally, prefix::Prefix};

/// A block is killed by the round this many epochs after the one that condemned it. Until then a receipt for it may
/// still be honoured, or a parent written with one may not have been counted.
const EPOCHS_CONDEMNED: u64 = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Collection {
    pub epoch: Epoch,
    /// In this epoch, in the one before, and in the one before that.
    touched: [OrdSet<Address>; 3],
    /// Repeats the tallies, so that an advance need not look at every block.
    #[serde(deserialize_with = "super::read_map")]
    condemned: OrdMap<Address, Epoch>,
    #[serde(deserialize_with = "super::read_map")]
    verdict: OrdMap<Address, Tally>,
    verdict_complete: bool,
}

impl Default for Collection {
    fn default() -> Self {
        let (touched, condemned, verdict) = Default::default();
        Self { epoch: Epoch::FIRST, touched, condemned, verdict, verdict_complete: false }
    }
}

impl Collection {
    /// The blocks that were touched so many epochs ago: 0, 1 or 2.
    pub fn touched(&self, epochs_ago: usize) -> &OrdSet<Address> {
        &self.touched[epochs_ago]
    }

    pub fn touched_lately(&self, address: &Address) -> bool {
        self.touched[0].contains(address) || self.touched[1].contains(address)
    }

    pub fn has_verdict(&self) -> bool {
        self.verdict_complete
    }

    /// The tally that the waiting verdict gives a block, if it changes.
    pub fn verdict_on(&self, address: &Address) -> Option<Tally> {
        self.verdict.get(address).copied()
    }

    pub(super) fn is_being_condemned(&self, address: &Address) -> bool {
        self.verdict_on(address).is_some_and(|tally| tally.condemned.is_some())
    }

    pub(super) fn touch(&mut self, address: Address) {
        self.touched[0].insert(address);
    }

    /// Every run of a round gives the same absolute values, so parts from different leaders simply add up (R18).
    pub(super) fn add_to_verdict(&mut self, epoch: Epoch, tallies: &[(Address, Tally)], last: bool) {
        if epoch == self.epoch && !self.verdict_complete {
            self.verdict.extend(tallies.iter().copied());
            self.verdict_complete = last;
        }
    }

    /// Returns false, and does nothing, unless `epoch` is the next and the present one has its verdict.
    pub(super) fn advance(&mut self, epoch: Epoch, kill: bool, index: &mut Index) -> bool {
        if epoch != self.epoch.next() || !self.verdict_complete {
            return false;
        }
        for (address, tally) in std::mem::take(&mut self.verdict) {
            index.set_tally(address, tally);
            match tally.condemned {
                Some(since) => self.condemned.insert(address, since),
                None => self.condemned.remove(&address),
            };
        }
        if kill {
            self.kill(index);
        }
        self.touched.rotate_right(1);
        self.touched[0].clear();
        (self.epoch, self.verdict_complete) = (epoch, false);
        true
    }

    fn kill(&mut self, index: &mut Index) {
        for (address, since) in self.condemned.clone() {
            if since.0.saturating_add(EPOCHS_CONDEMNED) > self.epoch.0 {
                continue;
            }
            // R17: the round did not see this touch, and the next will.
            if self.touched[0].contains(&address) {
                crate::mark("a spared block");
                continue;
            }
            self.condemned.remove(&address);
            index.kill(&address);
        }
    }

    pub(super) fn narrow(&mut self, prefix: Prefix) {
        if !self.verdict.is_empty() {
            crate::mark("a split that meets a verdict");
        }
        self.touched = self.touched.each_ref().map(|touched| touched.range(prefix.addresses()).copied().collect());
        self.condemned = filtered(&self.condemned, |address, _| prefix.contains(address));
        self.verdict = filtered(&self.verdict, |address, _| prefix.contains(address));
    }
}
