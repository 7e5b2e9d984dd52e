//! Which peers are late so much of the time that a stand-in would be better.
//!
//! A disk that takes half a second over every batch never misses a deadline, and yet sets the pace of every backup. So
//! lateness adds up from batch to batch, and time forgives it. One long wait is never enough.

use std::time::Duration;

use gridvault_protocol::{QUORUM, SLOTS};
use tokio::time::Instant;

/// A peer is late if it takes this much longer than three times what the ninth took. A hard disk among SSDs is not.
const GRACE: Duration = Duration::from_millis(50);
/// The most that one batch adds.
const MAX_AT_ONCE: Duration = Duration::from_millis(400);
/// A second of lateness is forgiven in so many seconds. A peer may thus waste a fifth of the chain's time.
const FORGIVING: u32 = 5;
const STRAGGLING: Duration = Duration::from_millis(800);

pub struct Lateness {
    forgiven_at: [Instant; SLOTS],
}

impl Lateness {
    pub fn new() -> Self {
        Self { forgiven_at: [Instant::now(); SLOTS] }
    }

    /// Takes how long each slot took over one batch.
    pub fn note_batch(&mut self, times: &[Duration]) {
        let (mut sorted, now) = (times.to_vec(), Instant::now());
        sorted.sort();
        let Some(&ninth) = sorted.get(QUORUM - 1) else { return };
        for (forgiven_at, &time) in self.forgiven_at.iter_mut().zip(times) {
            if time > 3 * ninth + GRACE {
                let later = (*forgiven_at).max(now) + FORGIVING * (time - ninth).min(MAX_AT_ONCE);
                // One that had no stand-in must not be blamed long after it has recovered.
                *forgiven_at = later.min(now + 2 * FORGIVING * STRAGGLING);
            }
        }
    }

    pub fn stragglers(&self) -> Vec<u8> {
        let limit = Instant::now() + FORGIVING * STRAGGLING;
        (0..).zip(self.forgiven_at).filter(|(_, forgiven_at)| *forgiven_at > limit).map(|(slot, _)| slot).collect()
    }
}
