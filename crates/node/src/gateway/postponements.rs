//! Postponing garbage collection for backups in progress, by tracking the epochs of the receipts that this gateway's
//! clients may still hold.
//!
//! The coordinator waits a bounded time for those receipts to be renewed. That only spares clients from sending blocks
//! again: no guarantee depends on it.

use std::{collections::BTreeMap, time::Duration};

use gridvault_block::Epoch;
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long an epoch is remembered. Long enough for a client that loses this gateway to fail over to another.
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
