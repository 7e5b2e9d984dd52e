//! The *beat* to which hard disks sync while many clients write (journal 5690).
//!
//! A sync costs a hard disk a seek, however many batches share it. Waiting for more pays only if they come from other
//! clients. One that is alone sends its next batch when the last is acknowledged, so a wait would only slow it. A disk
//! cannot tell the two cases apart, but leaders and gateways see the tokens.
//!
//! A batch waits for the last of twelve disks, and holds up its supernode's next batch meanwhile. So all keep the same
//! time: leaders send on the beat, and disks sync a quarter of a beat later. The beat is taken from the wall clock, which
//! decides only when to act. A wrong clock costs a batch one more beat at most.

use std::{collections::VecDeque, time::Duration};

use gridvault_api::Serial;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A token counts for this long after its last write.
const MEMORY: Duration = Duration::from_secs(10);
/// The milliseconds between beats, from so many tokens on. Each divides the next, so nodes that see different crowds still
/// meet. A commit takes about six beats. Twice the longest would spare a busy arm 6% of its time.
const BEATS: [(usize, u64); 2] = [(9, 32), (MANY, 64)];
const MANY: usize = 12;

/// The tokens that have written last, and when, the oldest first.
#[derive(Default)]
pub struct Crowd(Mutex<VecDeque<(Serial, Instant)>>);

impl Crowd {
    pub fn note(&self, token: Serial) {
        let mut writers = self.0.lock();
        writers.retain(|(writer, _)| *writer != token);
        if writers.len() == MANY {
            writers.pop_front();
        }
        writers.push_back((token, Instant::now()));
    }

    pub fn is_writing(&self) -> bool {
        self.beat_ms().is_some()
    }

    /// How long a leader holds back its next batch. One that has only just missed the beat can still make the sync.
    pub fn until_sending(&self, wall_clock_ms: u64) -> Duration {
        let late_ms = |beat_ms| Some(wall_clock_ms % beat_ms).filter(|late_ms| *late_ms > beat_ms / 8);
        Duration::from_millis(self.beat_ms().and_then(|beat_ms| Some(beat_ms - late_ms(beat_ms)?)).unwrap_or(0))
    }

    /// How long a hard disk that gets a batch waits for others.
    pub fn until_syncing(&self, wall_clock_ms: u64) -> Duration {
        let wait_ms = |beat_ms| (beat_ms + beat_ms / 4 - wall_clock_ms % beat_ms) % beat_ms;
        Duration::from_millis(self.beat_ms().map_or(0, wait_ms))
    }

    fn beat_ms(&self) -> Option<u64> {
        let writers = self.0.lock().iter().filter(|(_, wrote_at)| wrote_at.elapsed() < MEMORY).count();
        BEATS.into_iter().rfind(|(tokens, _)| writers >= *tokens).map(|(_, beat_ms)| beat_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn crowd_of(tokens: u32) -> Crowd {
        let crowd = Crowd::default();
        (0..1000).for_each(|write| crowd.note(Serial(write % tokens)));
        crowd
    }

    #[tokio::test(start_paused = true)]
    async fn only_many_tokens_set_a_beat_and_only_while_they_write() {
        let crowds = [8, 9, 12, 1000].map(crowd_of);
        assert_eq!(crowds.each_ref().map(Crowd::beat_ms), [None, Some(32), Some(64), Some(64)]);
        tokio::time::sleep(MEMORY).await;
        assert_eq!(crowds.each_ref().map(Crowd::beat_ms), [None; 4]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_waits_little_at_its_disks_and_under_two_beats_whatever_the_clocks_say() {
        let crowd = crowd_of(1000);
        for now_ms in (0..300).chain(u64::MAX - 600..u64::MAX - 300) {
            let held = crowd.until_sending(now_ms);
            let at_the_disk = crowd.until_syncing(now_ms + held.as_millis() as u64);
            assert!((8..=16).contains(&at_the_disk.as_millis()), "{now_ms}: {at_the_disk:?}");
            assert!(held.max(crowd.until_syncing(now_ms)).as_millis() < 64);
        }
    }
}
