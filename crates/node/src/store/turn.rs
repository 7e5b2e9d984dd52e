//! Who has a hard disk's arm: commits go first, and all other work takes turns in small pieces.

#![allow(dead_code, reason = "its callers are being moved onto it")]

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use super::Store;

/// A disk that has committed this lately is likely to be asked for more commits.
const CONTENDED_FOR: Duration = Duration::from_secs(1);

/// What a piece of work is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// A client waits for it.
    Read,
    /// The journal's flush.
    Flush,
    /// Checkpoints, compaction, repair and scrubs.
    Background,
}

#[derive(Default)]
pub(super) struct Turns {
    /// The journal's last word. It has none before its first commit.
    pub is_hard_disk: AtomicBool,
}

impl Store {
    /// Whether a seek costs this disk milliseconds, as far as its commits have shown.
    pub fn is_hard_disk(&self) -> bool {
        self.turns.is_hard_disk.load(Relaxed)
    }

    /// Whether other work on this disk keeps commits waiting.
    pub fn is_contended(&self) -> bool {
        self.is_hard_disk() && self.idle_for() < CONTENDED_FOR
    }

    /// Does one `piece` of work, which should take about a seek and a MiB or two, and wait for nothing but this disk.
    pub async fn in_turn<T>(&self, _work: Work, piece: impl Future<Output = T>) -> T {
        piece.await
    }
}
