//! Progress counters of a backup or a verification.

use std::{
    collections::BTreeMap,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use gridvault_block::{Address, Child};
use parking_lot::Mutex;

/// The counters of one put or verification, for others to watch while it runs.
#[derive(Debug, Default)]
pub struct Progress {
    /// What was new in the interrupted runs that this one goes on from.
    new_before: Counter,
    is_resumed: AtomicBool,
    trace: OnceLock<Mutex<Trace>>,
    pub(crate) read: Counter,
    pub(crate) hashed: Counter,
    pub(crate) sealed: Counter,
    pub(crate) done: Counter,
    new: Counter,
    pub(crate) sent: Counter,
}

/// The leaves that runs of one backup have sent, by the short forms of their hashes.
#[derive(Debug)]
struct Trace {
    /// Those of earlier runs that this one has not sent again, each with its bytes once it has come into the tree.
    earlier: BTreeMap<u64, u64>,
    /// Those that only this run has sent, and that nobody has taken yet.
    untaken: Vec<u64>,
    /// How many more of them are wanted.
    room: usize,
}

impl Progress {
    /// Has the leaves that `earlier` runs have sent count as new, and collects up to `room` more for [`Self::take_traced`]. Call it
    /// once, before the put.
    pub fn trace(&self, earlier: &[u64], room: usize) {
        let earlier = earlier.iter().map(|hash| (*hash, 0)).collect();
        self.trace.get_or_init(|| Mutex::new(Trace { earlier, untaken: Vec::new(), room }));
    }

    /// The leaves that have been sent since the last call.
    pub fn take_traced(&self) -> Vec<u64> {
        self.trace.get().map_or(Vec::new(), |trace| std::mem::take(&mut trace.lock().untaken))
    }

    /// Counts leaves that are about to be sent, each with its bytes of the stream.
    pub(crate) fn count_new(&self, leaves: impl Iterator<Item = (Address, u64)>) {
        let mut trace = self.trace.get().map(Mutex::lock);
        for (address, bytes) in leaves {
            self.new.add(bytes);
            let hash = address.hash().short();
            if let Some(trace) = &mut trace
                && trace.earlier.remove(&hash).is_none()
                && trace.room > 0
            {
                trace.room -= 1;
                trace.untaken.push(hash);
            }
        }
    }

    /// Call this for each block of the backup's tree.
    pub(crate) fn meet(&self, block: Child) {
        if let Some(trace) = self.trace.get() {
            trace.lock().earlier.entry(block.address.hash().short()).and_modify(|it| *it = block.subtree.bytes);
        }
    }

    /// Notes that the backup goes on from this unfinished root.
    pub(crate) fn resume(&self, root: &gridvault_api::Root) {
        self.new_before.add(root.bytes / 100 * u64::from(root.facts.new_percent.unwrap_or(0)));
        self.is_resumed.store(true, Relaxed);
    }

    pub(crate) fn is_resumed(&self) -> bool {
        self.is_resumed.load(Relaxed)
    }

    /// How much of so many bytes this backup and its interrupted runs have brought to the grid. It is over 100 for an
    /// unfinished root that lacks some of what has been sent.
    pub(crate) fn new_percent_of(&self, bytes: u64) -> u8 {
        // The unfinished root and the trace tell of the same runs.
        let traced = self.trace.get().map_or(0, |trace| trace.lock().earlier.values().sum());
        (self.new_bytes().saturating_add(self.new_before.get().max(traced)).saturating_mul(100) / bytes.max(1))
            .try_into()
            .unwrap_or(u8::MAX)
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
