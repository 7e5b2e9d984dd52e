//! When a batch of bulk writes is sent.
//!
//! A batch costs 24 messages and 12 syncs however little is in it, and a supernode's share of a night is only a few
//! blocks at a time. So a busy chain sends on a beat. The beat is taken from the wall clock, and so is the same for
//! all leaders: their batches for one node travel together, and reach its disk in time for one sync. A clock that is
//! wrong only loses that saving.

use std::time::Duration;

use tokio::time::Instant;

const BEAT_MS: u64 = 10;
/// More than a beat, so that a chain that has fallen in with the beat stays with it.
const BATCH_COST: Duration = Duration::from_millis(4 * BEAT_MS);
/// A chain that has rested sends this many batches at once, so a lone backup of some megabytes never waits.
const BURST: u32 = 4;

pub struct Beat {
    /// When the batches so far will have been paid for.
    rested_at: Instant,
}

impl Beat {
    pub fn new() -> Self {
        Self { rested_at: Instant::now() }
    }

    /// When the next batch is due, unless that is now.
    pub fn next(&self, wall_clock_ms: u64) -> Option<Instant> {
        let now = Instant::now();
        (self.rested_at > now + BURST * BATCH_COST)
            .then(|| now + Duration::from_millis(BEAT_MS - wall_clock_ms % BEAT_MS))
    }

    pub fn note_batch(&mut self) {
        let now = Instant::now();
        self.rested_at = self.rested_at.clamp(now, now + BURST * BATCH_COST) + BATCH_COST;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_chain_waits_for_the_beat_only_while_it_is_busy() {
        let mut beat = Beat::new();
        for _ in 0..=BURST {
            assert_eq!(beat.next(5), None);
            beat.note_batch();
        }
        (0..1000).for_each(|_| beat.note_batch());
        assert_eq!(beat.next(7 * BEAT_MS + 5), Some(Instant::now() + Duration::from_millis(BEAT_MS - 5)));
        tokio::time::advance(BATCH_COST).await;
        assert_eq!(beat.next(5), None);
    }
}
