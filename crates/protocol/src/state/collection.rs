//! A supernode's part in collection: its epoch, the round result that is waiting, and who dies when (R14 to R17).
//!
//! Reference counts change only at an advance, and a touch only counts for the present epoch. So all that a round reads
//! stays frozen, with no copy, for as long as the epoch lasts.

use gridvault_block::{Address, Epoch};
use serde::{Deserialize, Serialize};

use super::{Entry, Index};
use crate::manifest::RefCount;

/// A block is killed by the round this many epochs after the one that condemned it. Until then a receipt for it may
/// still be honoured, or a parent written with one may not have been counted.
const EPOCHS_CONDEMNED: u64 = 2;

/// All that it takes to tell what has become of an entry since it was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar {
    pub epoch: Epoch,
    /// The last epoch at whose end blocks were killed.
    pub(super) last_kill: Option<Epoch>,
}

impl Default for Calendar {
    fn default() -> Self {
        Self { epoch: Epoch::FIRST, last_kill: None }
    }
}

impl Calendar {
    /// Whether an entry that has stayed as it was `written` is dead. Whatever one kill takes, every later one would.
    pub(super) fn has_killed(&self, entry: &Entry, written: Epoch) -> bool {
        let (Some(since), Some(kill)) = (entry.judged().condemned, self.last_kill) else { return false };
        if written > kill || since.0.saturating_add(EPOCHS_CONDEMNED) > kill.0 {
            return false;
        }
        // R17: the round did not see this touch, and the next will.
        if written == kill && entry.touched.now {
            crate::mark("a spared block");
            return false;
        }
        true
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Collection {
    round_result_complete: bool,
}

impl Collection {
    pub fn has_round_result(&self) -> bool {
        self.round_result_complete
    }

    /// Every run of a round gives the same absolute values, so parts from different leaders simply add up (R18).
    pub(super) fn add_to_round_result(
        &mut self,
        epoch: Epoch,
        ref_counts: &[(Address, RefCount)],
        last: bool,
        index: &mut Index,
    ) {
        if epoch == index.calendar().epoch && !self.round_result_complete {
            index.judge(ref_counts);
            self.round_result_complete = last;
        }
    }

    /// Returns false, and does nothing, unless `epoch` is the next and the present one has its round result.
    pub(super) fn advance(&mut self, epoch: Epoch, kill: bool, index: &mut Index) -> bool {
        let Calendar { epoch: ending, last_kill } = index.calendar();
        if epoch != ending.next() || epoch == ending || !self.round_result_complete {
            return false;
        }
        index.advance(Calendar { epoch, last_kill: if kill { Some(ending) } else { last_kill } });
        self.round_result_complete = false;
        true
    }
}
