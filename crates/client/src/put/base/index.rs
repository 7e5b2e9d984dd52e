//! The index of those pointer blocks of a base that are in memory. The scan's jobs read it too.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use gridvault_block::{Child, ContentHash};
use parking_lot::{Mutex, RwLock};

use crate::{put::scan::scanner::Foresight, sealer::LeafId};

/// A place in one of the candidates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub candidate: usize,
    pub offset: u64,
}

/// A pointer block's candidate, offset and depth.
pub(super) type NodeKey = (u8, u64, u8);

#[derive(Default)]
pub(super) struct Index {
    /// For the short hash of each child of each pointer block: the child's place in that block.
    pub places: RwLock<BTreeMap<(u64, NodeKey), u16>>,
    /// The leaves that the blocks' lists name.
    pub listed: Mutex<BTreeMap<LeafId, Child>>,
    /// The backup can do without the data of the leaves that it takes over.
    pub frees_early: bool,
    /// The gateway did not derive the receipts that it was last asked for.
    pub is_derive_refused: AtomicBool,
}

impl Foresight for Index {
    fn packed(&self, id: LeafId) -> Option<Child> {
        self.listed.lock().get(&id).copied().filter(|it| it.subtree.height.is_packed())
    }

    fn may_free(&self, hash: ContentHash) -> bool {
        let (hash, first) = (hash.short(), (0, 0, 0));
        self.frees_early
            && !self.is_derive_refused.load(Relaxed)
            && self.places.read().range((hash, first)..).next().is_some_and(|((other, _), _)| *other == hash)
    }
}
