//! Tracks a leader's wait for its 12 peers, to acknowledge one batch or to join the term, and tells which peers are
//! holding it up. A peer is measured against the ninth to answer, since nine are a quorum.

use std::time::Duration;

use gridvault_protocol::{QUORUM, SLOTS};
use tokio::time::Instant;

pub struct PeerWait {
    began: Instant,
    ninth_answer: Option<Instant>,
    /// When each peer that is still awaited was last seen to make progress.
    awaited: [Option<Instant>; SLOTS],
}

impl PeerWait {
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

    /// The slots that have made no progress since the ninth answer for longer than `lag`, and for longer than twice the
    /// time that the ninth answer took.
    pub fn laggards(&self, lag: Duration) -> Vec<u8> {
        let Some(ninth) = self.ninth_answer else { return Vec::new() };
        let allowance = lag.max(2 * (ninth - self.began));
        let lags =
            |slot: &u8| self.awaited[usize::from(*slot)].is_some_and(|seen| seen.max(ninth).elapsed() > allowance);
        (0..SLOTS as u8).filter(lags).collect()
    }

    /// Whether fewer than nine peers have either answered or made progress within `timeout`.
    pub fn lacks_quorum(&self, timeout: Duration) -> bool {
        let moving = self.awaited.iter().filter(|seen| seen.is_none_or(|seen| seen.elapsed() < timeout));
        self.ninth_answer.is_none() && moving.count() < QUORUM
    }
}
