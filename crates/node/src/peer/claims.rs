//! Keeps a disk from deleting a file that a newer term has come to count on (R11).
//!
//! A leader *releases* a file in one term, and the leader of a later term may need that file again. So the sweeper
//! deletes a container only under this lock, and only while the map still has the term that released it. Any request
//! that lets a term count on the disk's files first *claims* them: it waits until the map has that term, which voids
//! all earlier releases, and then for any deletion that is under way.

use std::sync::Arc;

use gridvault_protocol::{
    map::{Map, Supernode},
    prefix::Prefix,
};
use gridvault_wire::{Fault, peer::Shard};
use tokio::sync::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::{MAP_TIMEOUT, cuts::Cuts, has_reached, supernode_of};
use crate::{Node, local_map::LocalMap, wait::within};

pub(super) struct Claims {
    map: Arc<LocalMap>,
    cuts: Arc<Cuts>,
    deletions: RwLock<()>,
    /// Held by the one deletion that may queue for `deletions`. All of a disk's chains are swept at once, and a claim
    /// would otherwise wait for a sync in each, which is longer than a leader waits for an inventory.
    next_deletion: Mutex<()>,
}

impl Claims {
    pub(super) fn new(node: &Node, cuts: &Arc<Cuts>) -> Self {
        Self {
            map: node.map.clone(),
            cuts: cuts.clone(),
            deletions: RwLock::default(),
            next_deletion: Mutex::default(),
        }
    }

    /// Returns the shard's supernode, once this node's map has caught up with the shard's term. From then on, no
    /// release from an earlier term is acted on.
    pub async fn claim(&self, shard: &Shard) -> Result<Supernode, Fault> {
        let map = within(MAP_TIMEOUT, "the map", self.map.wait_until(|map| has_reached(map, shard))).await?;
        self.heed_cuts(&map).await?;
        drop(self.deletions.read().await);
        supernode_of(&map, shard).cloned()
    }

    /// Succeeds once the leaders that `map` names may have this disk's files deleted or replaced (R20).
    pub async fn heed_cuts(&self, map: &Map) -> Result<(), Fault> {
        within(MAP_TIMEOUT, "the disk to set its files aside", self.cuts.heed(map)).await
    }

    /// Makes deletions wait until the guard is dropped. Its holder must not claim meanwhile.
    pub async fn hold_off_deletions(&self) -> RwLockReadGuard<'_, ()> {
        self.deletions.read().await
    }

    /// Makes claims wait until the guard is dropped.
    pub async fn lock_for_deletion(&self) -> (RwLockWriteGuard<'_, ()>, MutexGuard<'_, ()>) {
        let turn = self.next_deletion.lock().await;
        (self.deletions.write().await, turn)
    }

    /// Fails if a term of the chain has changed since a release was given, because the new term may count on this disk.
    pub fn check_unclaimed(&self, released_under: &Map, chain: Prefix) -> Result<(), Fault> {
        let terms = |map: &Map| {
            map.descendants(chain).map(|descendant| (descendant.prefix, descendant.term)).collect::<Vec<_>>()
        };
        if terms(&*self.map.current()?) != terms(released_under) {
            gridvault_protocol::mark("a void release");
            return Err(Fault::Fenced);
        }
        Ok(())
    }
}
