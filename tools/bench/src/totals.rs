//! What clients have done and spent.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub elapsed: Duration,
    pub completed: Vec<Completion>,
    pub failed: u64,
    /// Restores that returned something other than what was backed up.
    pub wrong: u64,
    pub new_bytes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// Requests that gateways have sent to supernodes.
    pub calls: u64,
    pub longest_stall: Duration,
    /// The times of the probes that run beside an overload.
    pub lookups: Vec<Duration>,
    pub small_backups: Vec<Duration>,
    /// Of the whole process, `data_cpu` included.
    pub cpu: Duration,
    /// Spent on making streams, and on comparing with them.
    pub data_cpu: Duration,
    pub peak_memory_bytes: u64,
}

/// A backup that was acknowledged, or a restore that was right.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Completion {
    pub bytes: u64,
    pub took: Duration,
}

impl Totals {
    /// Adds work that was done at the same time.
    pub fn add_beside(&mut self, other: Self) {
        self.elapsed = self.elapsed.max(other.elapsed);
        self.peak_memory_bytes += other.peak_memory_bytes;
        self.add(other);
    }

    /// Adds work that was done later.
    pub fn add_after(&mut self, other: Self) {
        self.elapsed += other.elapsed;
        self.peak_memory_bytes = self.peak_memory_bytes.max(other.peak_memory_bytes);
        self.add(other);
    }

    fn add(&mut self, other: Self) {
        self.completed.extend(other.completed);
        self.lookups.extend(other.lookups);
        self.small_backups.extend(other.small_backups);
        self.failed += other.failed;
        self.wrong += other.wrong;
        self.new_bytes += other.new_bytes;
        self.sent_bytes += other.sent_bytes;
        self.received_bytes += other.received_bytes;
        self.calls += other.calls;
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        self.cpu += other.cpu;
        self.data_cpu += other.data_cpu;
    }
}
