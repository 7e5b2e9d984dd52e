//! Straggler detection: finds peers that are so often late that they should be replaced.
//!
//! A disk that takes half a second over every batch never hits a timeout, and yet sets the pace of every backup. So
//! each peer has a leaky bucket: lateness adds up from batch to batch, and drains with time. One long wait is never
//! enough to make a straggler.

use std::time::Duration;

use gridvault_protocol::{QUORUM, SLOTS};
use tokio::time::Instant;

/// A peer is late if it takes this much longer than three times what the ninth peer took. That allows for a hard disk
/// among SSDs.
const GRACE: Duration = Duration::from_millis(50);
/// The most lateness that one batch can add.
const MAX_PER_BATCH: Duration = Duration::from_millis(400);
/// A second of lateness drains in this many seconds. A peer may thus waste a fifth of the chain's time.
const DRAIN_FACTOR: u32 = 5;
/// A peer with more lateness than this is a straggler.
const MAX_LATENESS: Duration = Duration::from_millis(800);

pub struct StragglerDetector {
    /// When each slot's lateness will have drained.
    drained_at: [Instant; SLOTS],
}

impl StragglerDetector {
    pub fn new() -> Self {
        Self { drained_at: [Instant::now(); SLOTS] }
    }

    /// `times` says how long each slot took to acknowledge one batch.
    pub fn note_batch(&mut self, times: &[Duration]) {
        let (mut sorted, now) = (times.to_vec(), Instant::now());
        sorted.sort();
        let Some(&ninth) = sorted.get(QUORUM - 1) else { return };
        for (drained_at, &time) in self.drained_at.iter_mut().zip(times) {
            if time > 3 * ninth + GRACE {
                let later = (*drained_at).max(now) + DRAIN_FACTOR * (time - ninth).min(MAX_PER_BATCH);
                // The bucket is capped, so that a peer that could not be replaced is not blamed long after it recovers.
                *drained_at = later.min(now + 2 * DRAIN_FACTOR * MAX_LATENESS);
            }
        }
    }

    pub fn stragglers(&self) -> Vec<u8> {
        let limit = Instant::now() + DRAIN_FACTOR * MAX_LATENESS;
        (0..).zip(self.drained_at).filter(|(_, drained_at)| *drained_at > limit).map(|(slot, _)| slot).collect()
    }
}
