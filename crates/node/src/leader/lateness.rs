//! Which peers are late so regularly that a stand-in would be better.
//!
//! A disk that takes half a second over every batch never misses a deadline, and yet sets the pace of every backup. So
//! lateness adds up from batch to batch, and each batch in time forgives an eighth. One long wait is never enough.

use std::time::Duration;

use gridvault_protocol::{QUORUM, SLOTS};

/// A peer is late if it takes this much longer than three times what the ninth took. A hard disk among SSDs is not.
const GRACE: Duration = Duration::from_millis(50);
/// The most that one batch adds.
const MOST_AT_ONCE: Duration = Duration::from_millis(400);
const STRAGGLING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Lateness([Duration; SLOTS]);

impl Lateness {
    /// Takes how long each slot took over one batch.
    pub fn note_batch(&mut self, times: &[Duration]) {
        let mut sorted = times.to_vec();
        sorted.sort();
        let Some(&ninth) = sorted.get(QUORUM - 1) else { return };
        for (sum, &time) in self.0.iter_mut().zip(times) {
            let is_late = time > 3 * ninth + GRACE;
            *sum = if is_late { *sum + (time - ninth).min(MOST_AT_ONCE) } else { *sum * 7 / 8 };
        }
    }

    pub fn stragglers(&self) -> Vec<u8> {
        (0..).zip(self.0).filter(|(_, sum)| *sum > STRAGGLING).map(|(slot, _)| slot).collect()
    }
}
