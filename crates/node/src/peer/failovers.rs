//! Lets a failover go ahead of a disk's bulk writes.
//!
//! From its fence to its first batch, a failover is five commits in a row, and each waits for the slowest of nine or
//! twelve disks. On a hard disk, every one of them would wait behind the bulk writes of the supernodes that still work.

use std::{collections::BTreeMap, time::Duration};

use gridvault_protocol::prefix::Prefix;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// A failover has the disk to itself for no longer than this, since the next term may be read-only, or without the disk.
const PRECEDENCE_LASTS: Duration = Duration::from_secs(1);

/// For each supernode that is between terms on this disk, when its precedence ends.
#[derive(Default)]
pub struct Failovers(watch::Sender<BTreeMap<Prefix, Instant>>);

impl Failovers {
    pub fn note_fence(&self, prefix: Prefix) {
        self.0.send_modify(|ends| {
            ends.retain(|_, end| *end > Instant::now());
            ends.insert(prefix, Instant::now() + PRECEDENCE_LASTS);
        });
    }

    pub fn note_batch(&self, prefix: Prefix) {
        self.0.send_if_modified(|ends| ends.remove(&prefix).is_some());
    }

    pub fn are_under_way(&self) -> bool {
        !are_over(&self.0.borrow())
    }

    /// Waits for the failovers that are under way. Those that begin meanwhile do not lengthen the wait.
    pub async fn give_way(&self) {
        let Some(end) = self.0.borrow().values().copied().max() else { return };
        let mut ends = self.0.subscribe();
        drop(timeout_at(end, ends.wait_for(are_over)).await);
    }
}

fn are_over(ends: &BTreeMap<Prefix, Instant>) -> bool {
    ends.values().all(|end| *end <= Instant::now())
}
