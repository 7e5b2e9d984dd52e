//! When a batch of bulk writes is sent.
//!
//! A batch costs 24 messages and 12 syncs however little is in it, and a supernode's share of a night is only a few
//! blocks at a time. So a busy chain sends on a beat. The beat is taken from the wall clock, and so is the same for
//! all leaders: their batches for one node travel together, and reach its disk in time for one sync. A clock that is
//! wrong only loses that saving.

use std::time::Duration;

use tokio::time::Instant;

fn beat_ms() -> u64 {
    gridvault_platform::switch!("XB", 10)
}
/// More than a beat, so that a chain that has fallen in with the beat stays with it.
fn batch_cost() -> Duration {
    Duration::from_millis(4 * beat_ms())
}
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
        (self.rested_at > now + BURST * batch_cost())
            .then(|| now + Duration::from_millis(beat_ms() - wall_clock_ms % beat_ms()))
    }

    pub fn note_batch(&mut self) {
        let now = Instant::now();
        self.rested_at = self.rested_at.clamp(now, now + BURST * batch_cost()) + batch_cost();
    }
}

