//! A leader's wait for its twelve peers, for one batch or for their joining, and who is to blame if it is long.

use std::time::Duration;

use gridvault_protocol::{QUORUM, SLOTS};
use tokio::time::Instant;

pub struct Wait {
    began: Instant,
    ninth_answer: Option<Instant>,
    /// When each peer that is still awaited was last seen to make progress.
    awaited: [Option<Instant>; SLOTS],
}

impl Wait {
    pub fn new() -> Self {
        let began = Instant::now();
        Self { began, ninth_answer: None, awaited: [Some(began); SLOTS] }
    }

    pub fn note_progress(&mut self, slot: usize) {
        self.awaited[slot] = Some(Instant::now());
    }

    pub fn note_answer(&mut self, slot: usize) {
        self.awaited[slot] = None;
        if self.awaited.iter().filter(|awaited| awaited.is_none()).count() >= QUORUM {
            self.ninth_answer.get_or_insert_with(Instant::now);
        }
    }

    /// The slots that are behind the ninth to answer by `lag`, and by twice as long as that one took.
    pub fn laggards(&self, lag: Duration) -> Vec<u8> {
        let Some(ninth) = self.ninth_answer else { return Vec::new() };
        let allowance = lag.max(2 * (ninth - self.began));
        let lags =
            |slot: &u8| self.awaited[usize::from(*slot)].is_some_and(|seen| seen.max(ninth).elapsed() > allowance);
        (0..SLOTS as u8).filter(lags).collect()
    }

    /// Whether fewer than nine have answered, or have made progress within `timeout`.
    pub fn lacks_nine(&self, timeout: Duration) -> bool {
        let moving = self.awaited.iter().filter(|seen| seen.is_none_or(|seen| seen.elapsed() < timeout));
        self.ninth_answer.is_none() && moving.count() < QUORUM
    }
}
