//! A supernode's garbage collection state: its epoch, whether the round's result is complete, and the rule for when a
//! condemned block is killed (R14 to R17).
//!
//! An unused block goes in two steps. A round *condemns* it, on finding that nothing points at it and that it was not
//! *touched* (written, or saved by a `Touch` record) in the previous epoch. If no later round counts it again, it is
//! *killed*: dropped from the index, which leaves its space for compaction to free.
//!
//! The wait between the two steps is why a running backup can reuse a block without leaving a trace:
//!
//! 1. In epoch *e* the backup gets a receipt for a block that is not condemned. At worst, round *e* is condemning the
//!    block just then, so the block can be killed at the end of *e + 2* at the earliest.
//! 2. The receipt is honoured until the end of *e + 1* (R14). By then the backup has renewed it, or has used it to
//!    write a parent or a root. Any later use is refused.
//! 3. A parent or a root written by *e + 1* is counted by round *e + 2* at the latest, and with it the block and all
//!    that is under the block. That lifts the condemnation before the kill.
//!
//! A block that is already condemned gets a receipt only with a recent touch: see [`super::State::offer`].
//!
//! Reference counts change only on entering an epoch, and a new touch is recorded only for the current epoch. So
//! everything that a round reads stays frozen for the whole epoch, without being copied.

use gridvault_block::{Address, Epoch};
use serde::{Deserialize, Serialize};

use super::{Entry, Index};
use crate::manifest::RefCount;

/// A block condemned in round *e* is killed at the end of epoch *e* plus this, at the earliest. Until then a receipt
/// for the block may still be honoured, or a parent written with such a receipt may not have been counted.
const EPOCHS_CONDEMNED: u64 = 2;

/// The current epoch and the last kill, which is all that is needed to age an entry from an earlier epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochState {
    pub epoch: Epoch,
    /// The last epoch at whose end blocks were killed.
    pub(super) last_kill: Option<Epoch>,
}

impl Default for EpochState {
    fn default() -> Self {
        Self { epoch: Epoch::FIRST, last_kill: None }
    }
}

impl EpochState {
    /// Whether an entry, unchanged since the epoch `written`, has been killed. Checking the last kill is enough,
    /// because a block that one kill would drop is dropped by every later kill too.
    pub(super) fn has_killed(&self, entry: &Entry, written: Epoch) -> bool {
        let (Some(since), Some(kill)) = (entry.next_ref_count().condemned, self.last_kill) else { return false };
        if written > kill || since.0.saturating_add(EPOCHS_CONDEMNED) > kill.0 {
            return false;
        }
        // R17: the block was touched too late for that epoch's round to see. Spare it, so the next round counts it.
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

    /// Records one part of a round's result. Every run of a round gives the same absolute values, so parts written by
    /// different leaders can be combined (R18).
    pub(super) fn add_to_round_result(
        &mut self,
        epoch: Epoch,
        ref_counts: &[(Address, RefCount)],
        last: bool,
        index: &mut Index,
    ) {
        if epoch == index.epoch_state().epoch && !self.round_result_complete {
            index.set_round_result(ref_counts);
            self.round_result_complete = last;
        }
    }

    /// Puts an empty supernode into `epoch`. It had no block when that began, so its round has nothing to add.
    pub(super) fn start_in(&mut self, epoch: Epoch, index: &mut Index) {
        if index.is_empty() {
            index.advance(EpochState { epoch, last_kill: None });
            self.round_result_complete = true;
        }
    }

    /// Enters `epoch`. Does nothing and returns false unless it is the next epoch and the round's result is complete.
    pub(super) fn advance(&mut self, epoch: Epoch, kill: bool, index: &mut Index) -> bool {
        let EpochState { epoch: ending, last_kill } = index.epoch_state();
        if epoch != ending.next() || epoch == ending || !self.round_result_complete {
            return false;
        }
        index.advance(EpochState { epoch, last_kill: if kill { Some(ending) } else { last_kill } });
        self.round_result_complete = false;
        true
    }
}
