//! The size limits of what a node writes, in one place, so that each writer and its reader use the same number (R19).
//!
//! Most things have no largest size, and are cut into pieces instead. [`Limits`] says where, and the simulator scales
//! it down until its small data is cut too. The constants bound the few things that cannot be cut.

/// The default of [`Limits::piece_bytes`].
pub const PIECE_BYTES: usize = 1 << 20;
/// The default of [`Limits::batch_bytes`], and the most that it may be.
pub const BATCH_BYTES: usize = 8 << 20;
/// The most that a leader puts into a batch at once: the blocks of one write, or one record.
pub const MAX_PROPOSAL_BYTES: usize = 16 << 20;
/// The longest frame in a log. A batch that is just short of complete takes one more proposal.
pub const MAX_MANIFEST_BYTES: usize = BATCH_BYTES + MAX_PROPOSAL_BYTES + 1024;
/// The longest map, encoded and uncompressed.
pub const MAX_MAP_BYTES: usize = 48 << 20;

/// The same on all nodes of a grid. Only tests use other values than the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Logs and checkpoints are copied in pieces of this size, and no frame of the journal holds more of a file.
    pub piece_bytes: usize,
    /// A leader adds nothing more to a batch of this size.
    pub batch_bytes: usize,
    /// The journal begins a new segment at this size.
    pub segment_bytes: u64,
    /// A hard disk writes each container in stretches of this size, which take it three times as long as their seeks.
    pub write_back_bytes: u64,
    /// How far a log may run ahead of its checkpoints before clients' writes are held back.
    pub log_backlog_bytes: u64,
    /// The memory in which a node keeps the lists of all its rounds and checkpoints. The rest of them go to disk.
    pub spill_after_bytes: usize,
    /// A remounted disk counts once this much of each slot's newest data has been read and verified (R8). If any of
    /// that sample is corrupt, the whole slot is verified. Otherwise the rest is left to scrubbing.
    pub sample_bytes: u64,
    /// A backup of this size or more leaves hints. A smaller one would not repay the calls that they take.
    pub hint_from_bytes: u64,
    /// An idle supernode rewrites its new blocks into stripes once they come to this size, which about fills one.
    pub stripe_from_bytes: u64,
    /// Its leader's node must have taken no backup for this long, since a shorter pause may be one within a night.
    pub stripe_after: std::time::Duration,
    /// A backup of up to this size has a roll call of its own, if it lies on few disks. A larger one shares the next.
    pub own_roll_call_bytes: u64,
    /// About how fast a tree of deltas is walked on busy hard disks.
    pub walked_bytes_per_ms: u64,
    /// Writing or deleting the root of a backup this large counts as a bulk write, and may wait for group commit.
    pub bulk_root_from_bytes: u64,
    /// In a grid of more nodes than this, a patient listing first asks the coordinator where to look.
    pub list_all_up_to_nodes: usize,
    /// The most that a node lets one token have in flight, of large writes and again of small ones.
    pub write_window_bytes: usize,
    /// The most domains. A domain with backups outlives its tokens, so domains must not fill the table of tokens.
    pub domains: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            piece_bytes: PIECE_BYTES,
            batch_bytes: BATCH_BYTES,
            segment_bytes: 64 << 20,
            write_back_bytes: 4 << 20,
            log_backlog_bytes: 64 << 20,
            spill_after_bytes: 64 << 20,
            sample_bytes: crate::survey::SAMPLE_BYTES,
            hint_from_bytes: 2 << 20,
            stripe_from_bytes: 4 << 20,
            stripe_after: std::time::Duration::from_secs(60),
            own_roll_call_bytes: 32 << 20,
            walked_bytes_per_ms: 32 << 10,
            bulk_root_from_bytes: 8 << 20,
            list_all_up_to_nodes: 32,
            write_window_bytes: 32 << 20,
            domains: 1 << 16,
        }
    }
}

impl Limits {
    /// The longest fragment of a stripe.
    pub fn stripe_length(&self) -> usize {
        self.piece_bytes.min(crate::erasure::MAX_STRIPE_LENGTH as usize)
    }

    /// Whether a write of this cost goes ahead of larger ones. By default, that is up to 1 MiB.
    pub fn is_small_write(&self, cost: usize) -> bool {
        cost <= self.write_window_bytes / 32
    }

    /// What a write takes of the window. By default each block adds 1 KiB to its bytes, and no write takes under 32
    /// KiB.
    pub fn write_cost(&self, bytes: usize, blocks: usize) -> usize {
        (bytes + blocks * self.write_window_bytes.div_ceil(32 << 10)).max(self.write_window_bytes >> 10)
    }

    /// The most that may wait in one leader's queue. Several gateways may aim their whole windows at one supernode.
    pub fn leader_queue_bytes(&self) -> usize {
        4 * self.write_window_bytes
    }
}
