//! Remembers the subtrees that a walk has come to, so that it can skip their repetitions.

use std::collections::BTreeSet;

use gridvault_block::{Address, Child};
use parking_lot::Mutex;

/// About 5 MiB. Of more leaves the largest are remembered, since those cost most to read again.
const MAX_REMEMBERED_LEAVES: usize = 1 << 16;

/// The blocks that a walk has come to. A few that share their children can form more paths than could ever be walked.
#[derive(Default)]
pub(super) struct Visited(Mutex<Seen>);

/// A block is noted with its description, so that each description of it is checked.
#[derive(Default)]
struct Seen {
    pointers: BTreeSet<(u64, u8, Address)>,
    leaves: BTreeSet<(u64, Address)>,
    repeated_bytes: u64,
}

impl Visited {
    /// Notes a block, and returns whether it has yet to be read.
    pub fn is_first(&self, Child { address, subtree }: Child) -> bool {
        let seen = &mut *self.0.lock();
        let is_first = match subtree.height {
            height if height.is_leaf() => seen.leaves.insert((subtree.bytes, address)),
            height => seen.pointers.insert((subtree.bytes, height.0, address)),
        };
        if seen.leaves.len() > MAX_REMEMBERED_LEAVES {
            seen.leaves.pop_first();
        }
        seen.repeated_bytes = seen.repeated_bytes.saturating_add(if is_first { 0 } else { subtree.bytes });
        is_first
    }

    /// The bytes under the blocks that have been left out since the last call.
    pub fn take_repeated_bytes(&self) -> u64 {
        std::mem::take(&mut self.0.lock().repeated_bytes)
    }
}
