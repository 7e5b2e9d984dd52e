//! Progress counters of a backup or a verification.

use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed};

use gridvault_api::Doubt;
use parking_lot::Mutex;

/// The counters of one put or verification, for others to watch while it runs.
#[derive(Debug, Default)]
pub struct Progress {
    /// What was new in the interrupted runs that this one goes on from.
    new_before: Counter,
    pub(crate) read: Counter,
    pub(crate) hashed: Counter,
    pub(crate) sealed: Counter,
    pub(crate) done: Counter,
    pub(crate) new: Counter,
    pub(crate) sent: Counter,
    /// Whether the source has yielded a [`Piece::Omission`](crate::Piece::Omission).
    pub(crate) has_omissions: AtomicBool,
    /// Whether it has yielded a [`Piece::NoFiles`](crate::Piece::NoFiles).
    pub(crate) has_no_files: AtomicBool,
    /// Whether it has yielded a [`Piece::NoMounts`](crate::Piece::NoMounts).
    pub(crate) has_no_mounts: AtomicBool,
    pub(crate) mount_above: AtomicU8,
    pub(crate) has_no_dead_bytes: AtomicBool,
    pub(crate) doubt: Mutex<Option<Doubt>>,
    pub(crate) missing_mounts: Mutex<Vec<Vec<u8>>>,
}

impl Progress {
    /// Notes that the backup goes on from this unfinished root.
    pub(crate) fn resume(&self, root: &gridvault_api::Root) {
        self.new_before.add(root.bytes / 100 * u64::from(root.facts.new_percent.unwrap_or(0)));
    }

    /// How much of so many bytes this backup and its interrupted runs have brought to the grid. It is over 100 for an
    /// unfinished root that lacks some of what has been sent.
    pub(crate) fn new_percent_of(&self, bytes: u64) -> u8 {
        (self.new_bytes().saturating_add(self.new_before.get()).saturating_mul(100) / bytes.max(1))
            .try_into()
            .unwrap_or(u8::MAX)
    }

    /// Has the version stored as distrusted, so that it takes the place of no good one. A source calls this before it
    /// ends.
    pub fn distrust(&self, why: Doubt) {
        let mut doubt = self.doubt.lock();
        *doubt = Some(why).max(*doubt);
    }

    /// Has the version stored with a hash of each. See [`gridvault_api::Facts::missing_mounts`].
    pub fn name_missing_mounts(&self, names: Vec<Vec<u8>>) {
        let are_too_many = names.len() > gridvault_api::Facts::MAX_MISSING_MOUNTS;
        *self.missing_mounts.lock() = if are_too_many { vec![names.concat()] } else { names };
    }

    /// See [`gridvault_api::Facts::mount_above`].
    pub fn expect_mount_above(&self, steps: u8) {
        self.mount_above.store(steps, Relaxed);
    }

    /// See [`gridvault_api::Facts::has_no_dead_bytes`].
    pub fn rule_out_dead_bytes(&self) {
        self.has_no_dead_bytes.store(true, Relaxed);
    }

    /// Bytes read from the source.
    pub fn read_bytes(&self) -> u64 {
        self.read.get()
    }

    /// Bytes that had to be hashed, since the cache did not know them.
    pub fn hashed_bytes(&self) -> u64 {
        self.hashed.get()
    }

    /// Bytes that had to be compressed and sealed to find their addresses.
    pub fn sealed_bytes(&self) -> u64 {
        self.sealed.get()
    }

    /// Bytes that are known to be stored, or that have been verified.
    pub fn done_bytes(&self) -> u64 {
        self.done.get()
    }

    /// Bytes of the stream that the grid did not have yet, before compression.
    pub fn new_bytes(&self) -> u64 {
        self.new.get()
    }

    /// Bytes sent in queries and writes (addresses, blocks and receipts), including retries.
    pub fn sent_bytes(&self) -> u64 {
        self.sent.get()
    }

    /// For a put that reads its source a second time. What the first attempt has sent still counts.
    pub(crate) fn start_again(&self) {
        self.done.0.store(0, Relaxed);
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
