//! Metrics: the count, size and latency of the calls that a gateway serves. A call carries many blocks, so taking one
//! lock for each call costs little.

use std::sync::atomic::AtomicU64;

use gridvault_protocol::served::{Calls, Served};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::crowd::Crowd;

#[derive(Default)]
pub struct Meter {
    served: Mutex<Served>,
    /// Those that the node's leaders have committed.
    pub batches: AtomicU64,
    pub crowd: Crowd,
}

/// A call in progress. It counts as failed if it is dropped without [`Self::succeeded`].
pub struct Timing<'a> {
    meter: &'a Meter,
    kind: fn(&mut Served) -> &mut Calls,
    began: Instant,
    bytes: Option<u64>,
}

impl Meter {
    pub fn begin(&self, kind: fn(&mut Served) -> &mut Calls) -> Timing<'_> {
        Timing { meter: self, kind, began: Instant::now(), bytes: None }
    }

    pub fn note_leader_call(&self) {
        self.served.lock().leader_calls += 1;
    }

    pub fn served(&self) -> Served {
        *self.served.lock()
    }
}

impl Timing<'_> {
    /// `sizes` are the uncompressed sizes of the data that the call handled.
    pub fn succeeded(mut self, sizes: impl IntoIterator<Item = u64>) {
        self.bytes = Some(sizes.into_iter().fold(0, u64::wrapping_add));
    }
}

impl Drop for Timing<'_> {
    fn drop(&mut self) {
        let mut served = self.meter.served.lock();
        let calls = (self.kind)(&mut served);
        match self.bytes {
            Some(bytes) => calls.note_success(bytes, self.began.elapsed()),
            None => calls.failed += 1,
        }
    }
}
