//! How many clients are writing through this node, and so how long its hard disks rest between syncs (journal 5690).
//!
//! A sync costs a hard disk a seek, however many batches share it. Waiting for more pays only if they come from other
//! clients. One that is alone sends its next batch when the last is acknowledged, so a rest would only slow it. A disk
//! cannot tell the two cases apart, but leaders and gateways see the tokens.

use std::{collections::VecDeque, time::Duration};

use gridvault_api::Serial;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A token counts for this long after its last write.
const MEMORY: Duration = Duration::from_secs(10);
/// So many tokens are no crowd.
const FEW: usize = 8;
/// Each further token adds this to the rest.
const REST_PER_TOKEN: Duration = Duration::from_millis(15);
/// More tokens add nothing. A roll call waits for each disk's next sync, and a commit for that and a few batches.
const MANY: usize = 16;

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

    /// How long after its last sync a hard disk should begin the next.
    pub fn rest(&self) -> Duration {
        let writers = self.0.lock().iter().filter(|(_, wrote_at)| wrote_at.elapsed() < MEMORY).count();
        REST_PER_TOKEN * writers.saturating_sub(FEW) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_many_tokens_make_a_disk_rest_and_only_while_they_write() {
        let crowd = Crowd::default();
        (0..1000).for_each(|write| crowd.note(Serial(write % FEW as u32)));
        assert_eq!(crowd.rest(), Duration::ZERO);
        (0..1000).for_each(|token| crowd.note(Serial(token)));
        assert_eq!(crowd.rest(), Duration::from_millis(120));
        tokio::time::sleep(MEMORY).await;
        crowd.note(Serial(1));
        assert_eq!(crowd.rest(), Duration::ZERO);
    }
}
