//! The congestion window: how many bytes of writes a node may have in flight.
//!
//! The only signal is how long writes take, which covers every core, link and disk on their way. The window moves
//! towards the size at which `window × delay` is a constant. So a small window tolerates a long delay, which a slow
//! disk has even when it is idle, and a large window only a short one. Unlike TCP Vegas or BBR, this needs no estimate
//! of the delay without load, which a grid that is busy all night never shows. And nodes that see the same delay
//! arrive at the same window, with no messages between them.
//!
//! That constant is for each of the node's disks. The rate falls with the square of the delay, and a node of twelve disks leads
//! twelve times the writes.

use std::time::Duration;

/// The delay that the largest window tolerates, for each disk. Half the window tolerates twice the delay.
const DELAY_AT_LARGEST: Duration = Duration::from_millis(125);
/// The smallest window is this fraction of the largest. By default that is one full write.
const SMALLEST_PART: usize = 8;
/// A write is overdue once it has taken this many times the usual delay, and at least [`SOONEST_OVERDUE`].
const OVERDUE_FACTOR: u32 = 3;
const SOONEST_OVERDUE: Duration = Duration::from_secs(1);

pub struct Window {
    pub bytes: usize,
    pub disks: usize,
    largest: usize,
}

impl Window {
    pub fn new(largest: usize) -> Self {
        Self { bytes: largest.div_ceil(SMALLEST_PART), disks: 1, largest }
    }

    /// Notes that a write of `cost` took `delay`, and ended with `in_flight` bytes in flight, its own included.
    ///
    /// As in TCP's slow start, the window at most doubles in one round of writes. It never exceeds twice what is in
    /// use, so a crowd that arrives at an idle node meets a small window.
    pub fn adjust(&mut self, cost: usize, delay: Duration, in_flight: usize) {
        let is_quick = delay.as_micros() * self.bytes as u128
            <= DELAY_AT_LARGEST.as_micros() * (self.largest * self.disks) as u128;
        let moved = if is_quick { self.bytes + cost } else { self.bytes.saturating_sub(cost) };
        self.bytes = moved.min(2 * in_flight).clamp(self.largest.div_ceil(SMALLEST_PART), self.largest);
    }
}

/// A moving average of the delays of one class of writes. Small writes are many and quick, so beside them every large
/// write would seem overdue.
#[derive(Clone, Copy, Default)]
pub struct UsualDelay(Duration);

impl UsualDelay {
    pub fn note(&mut self, delay: Duration) {
        self.0 = (self.0 * 7 + delay.min(self.overdue_after())) / 8;
    }

    pub fn overdue_after(&self) -> Duration {
        SOONEST_OVERDUE.max(OVERDUE_FACTOR * self.0)
    }
}
