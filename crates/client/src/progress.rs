use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// The counters of one put or verification, for others to watch while it runs.
#[derive(Debug, Default)]
pub struct Progress {
    pub(crate) read: Counter,
    pub(crate) done: Counter,
    pub(crate) new: Counter,
    pub(crate) sent: Counter,
    /// Whether the source has yielded a [`Piece::Omission`](crate::Piece::Omission).
    pub(crate) has_omissions: AtomicBool,
}

impl Progress {
    /// Taken from the source.
    pub fn read_bytes(&self) -> u64 {
        self.read.get()
    }

    /// Known to be stored, or checked.
    pub fn done_bytes(&self) -> u64 {
        self.done.get()
    }

    /// Of the stream's data, what the grid did not have, before compression.
    pub fn new_bytes(&self) -> u64 {
        self.new.get()
    }

    /// The addresses, blocks and receipts in queries and writes, retries included.
    pub fn sent_bytes(&self) -> u64 {
        self.sent.get()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    pub fn raise_to(&self, value: u64) {
        self.0.fetch_max(value, Relaxed);
    }
}
