//! The children of the pointer blocks and deltas in a leader's log, kept in memory like the memtable of an LSM tree.
//!
//! The leader has each batch at hand when it writes it, so it need not read its log to find them. A log is a small part
//! of its checkpoint, so this takes about a byte for each stored block (journal 5661).

use std::collections::BTreeMap;

use gridvault_block::Address;
use gridvault_protocol::{
    checkpoint::Children,
    manifest::{Manifest, Record},
    map::Position,
};

use super::log::Log;

/// More than a log has when its first checkpoint is due. They take 6 MiB.
const LEAST_ROOM: u64 = 1 << 17;
/// There is room for one child for so many bytes of the checkpoint: twice what a log has when the next one is due.
const CHECKPOINT_BYTES_PER_CHILD: u64 = 2048;

#[derive(Default)]
pub struct LogChildren {
    children: BTreeMap<Address, Children>,
    /// The batches after `start` and up to `through` have been added.
    start: Position,
    through: Position,
    /// How many more children fit. The batch that uses it up is the last.
    room: u64,
}

impl LogChildren {
    /// Starts again if `log` has been trimmed, or has gone on without a batch that was added.
    pub fn follow(&mut self, log: &Log) {
        let has_parted = self.through < log.last() && !log.contains(self.through);
        if self.start != log.start() || self.through == self.start || has_parted {
            let checkpoint_bytes = log.base.as_ref().map_or(0, |base| base.weight().bytes);
            let room = LEAST_ROOM.max(checkpoint_bytes / CHECKPOINT_BYTES_PER_CHILD);
            *self = Self { children: BTreeMap::new(), start: log.start(), through: log.start(), room };
        }
    }

    /// Does nothing unless this is the next batch. A block's children never change, so the batch need not be durable.
    pub fn add(&mut self, manifest: &Manifest) {
        if self.next_after() != Some(manifest.link.previous) {
            return;
        }
        self.through = manifest.link.position;
        for record in &manifest.records {
            if let Record::Block { address, shape, .. } = record
                && let Some(children) = &shape.children
                && self.children.insert(*address, children.clone()).is_none()
            {
                // An entry of the map takes as much as two children.
                self.room = self.room.saturating_sub(2 + children.len() as u64);
            }
        }
    }

    /// The position after which batches are wanted. `None` if there is no room for them.
    pub fn next_after(&self) -> Option<Position> {
        (self.room > 0).then_some(self.through)
    }

    /// Whether a block that is not here is not in `log` either.
    pub fn covers(&self, log: &Log) -> bool {
        self.start == log.start() && self.through >= log.last()
    }

    pub fn get(&self, address: &Address) -> Option<Children> {
        self.children.get(address).cloned()
    }
}
