//! Group commit: when a leader sends a batch of bulk writes.
//!
//! A batch costs 24 messages and 12 syncs however little is in it, and a backup that is mostly duplicates sends each
//! supernode only a few blocks at a time. So leaders send on a *beat*, a regular tick. The beat is taken from the wall
//! clock, and so is the same for all leaders: their batches for one node travel together, and reach its disk in time
//! for one sync. A clock that is wrong only loses that saving.
//!
//! The more streams are writing, the longer the beat. A single stream has no beat, since it has nobody to share a batch
//! with. Each length of beat is a multiple of the shorter lengths, so nodes with different lengths still tick together.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The lengths of the beat, longest first: the fewest streams for which each is used, and its milliseconds.
const BEATS: [(usize, u64); 2] = [(12, 20), (2, 10)];
const MAX_STREAMS: usize = BEATS[0].0;
/// A stream counts for this long after a write.
const LATELY: Duration = Duration::from_millis(200);

/// The beat that all the leaders of a node share.
#[derive(Default)]
pub struct Beat {
    /// The gateways that wrote last, with when they did. The latest is at the back. A client uses one gateway at a
    /// time, so each gateway stands for a stream.
    streams: Mutex<VecDeque<(u32, Instant)>>,
}

impl Beat {
    pub fn note_write(&self, gateway: u32) {
        let mut streams = self.streams.lock();
        streams.retain(|(other, _)| *other != gateway);
        if streams.len() == MAX_STREAMS {
            streams.pop_front();
        }
        streams.push_back((gateway, Instant::now()));
    }

    /// When the next batch is due, unless that is now.
    pub fn next(&self, wall_clock_ms: u64) -> Option<Instant> {
        let now = Instant::now();
        let streams = self.streams.lock().iter().filter(|(_, wrote)| now - *wrote < LATELY).count();
        let (_, beat_ms) = BEATS.into_iter().find(|(fewest, _)| streams >= *fewest)?;
        Some(now + Duration::from_millis(beat_ms - wall_clock_ms % beat_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_beat_is_long_in_a_crowd_and_a_lone_stream_has_none() {
        let beat = Beat::default();
        let wait_ms = || beat.next(1_000_003).map(|due| (due - Instant::now()).as_millis());
        (0..1000).for_each(|_| beat.note_write(0));
        assert_eq!(wait_ms(), None);
        beat.note_write(1);
        assert_eq!(wait_ms(), Some(7));
        (2..100).for_each(|stream| beat.note_write(stream));
        assert_eq!(wait_ms(), Some(17));
        tokio::time::advance(LATELY).await;
        assert_eq!(wait_ms(), None);
    }
}
