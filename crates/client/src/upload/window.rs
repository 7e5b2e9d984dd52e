//! The window, which bounds the data that one backup has in flight (`Options::window_bytes`).
//!
//! It is a semaphore. A block takes its *share* when it joins a batch, and gives that back bit by bit: as its data is
//! dropped or compressed, and at last when its parent is stored.

use crate::Options;

/// Each permit stands for this many bytes of data, or for one block that is waiting for its parent.
pub(crate) const PERMIT_BYTES: usize = 256;
/// A wider window holds more waves, and no larger ones. So clients bundle the same data alike.
const MAX_WAVE_BYTES: usize = 12 << 20;

impl Options {
    pub(crate) fn window_permits(&self) -> usize {
        3 * (self.window_bytes / 3 / PERMIT_BYTES).clamp(1, 1 << 22)
    }

    /// At most a third of the window. A batch and a wave are passed on once they hold this much, and no segment takes more. So
    /// an unfinished batch and an unfinished wave always leave room for the next segment.
    pub(crate) fn wave_permits(&self) -> usize {
        (self.window_permits() / 3).min(MAX_WAVE_BYTES / PERMIT_BYTES)
    }
}
