//! The epochs of the receipts that this gateway's clients may still hold.
//!
//! The coordinator waits for them to be renewed, for a bounded time. That is courtesy only: no promise rests on it.

use std::{collections::BTreeMap, time::Duration};

use gridvault_block::Epoch;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Long enough for a client to notice that this gateway is out of its reach, and to speak to another.
const LINGER: Duration = Duration::from_millis(3500);

#[derive(Default)]
pub struct Postponements(Mutex<BTreeMap<Epoch, Instant>>);

impl Postponements {
    pub fn note(&self, epoch: Epoch) {
        self.0.lock().insert(epoch, Instant::now());
    }

    pub fn oldest(&self) -> Option<Epoch> {
        let mut postponements = self.0.lock();
        postponements.retain(|_, noted| noted.elapsed() < LINGER);
        postponements.keys().next().copied()
    }
}
