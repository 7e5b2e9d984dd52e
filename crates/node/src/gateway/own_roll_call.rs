//! A roll call of only those disks on which one tree lies (R10).
//!
//! The grid's roll calls are rationed, and a backup of a few MiB would spend most of its time waiting for one. This takes
//! the same evidence at once, at a cost that is bounded for each backup.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_block::Child;
use gridvault_protocol::{
    SLOTS,
    manifest::Shape,
    map::{Map, Supernode},
};
use gridvault_wire::roll_call::all_pass;

use super::{Gateway, check::Walk, roll_calls::ask_node};

/// The disks of four homes.
const MAX_DISKS: usize = 4 * SLOTS;
/// No more pointer blocks are read to find a tree's homes.
const MAX_POINTERS: usize = 16;

impl Gateway {
    /// True is as good as a success of [`Self::check_trees`]. False says nothing.
    pub(super) async fn passes_own_roll_call(&self, tops: &[Child]) -> bool {
        let bytes = tops.iter().fold(0u64, |sum, top| sum.saturating_add(top.subtree.bytes));
        if bytes <= self.limits.own_roll_call_bytes
            && let Some(_turn) = self.roll_calls.own_turn(&self.router)
            && let Ok(map) = self.router.map.current()
            && let Some(supernodes) = self.supernodes_if_few(&map, tops).await
        {
            gridvault_protocol::mark("a roll call for one backup");
            return all_pass(&map, &supernodes, |node, call| ask_node(&self.router, node, call)).await;
        }
        false
    }

    /// Supernodes that have every block under `tops` between them, unless they have too many disks.
    async fn supernodes_if_few<'m>(&self, map: &'m Map, tops: &[Child]) -> Option<Vec<&'m Supernode>> {
        if have_few_disks(map.supernodes.values()) {
            return Some(map.supernodes.values().collect());
        }
        let (mut walk, mut found, mut blocks, mut pointers_read) =
            (Walk::from(tops), BTreeMap::new(), tops.to_vec(), 0);
        loop {
            for block in &blocks {
                let supernode = map.supernode_of(&block.address)?;
                found.insert(supernode.prefix, supernode);
            }
            let pointers = walk.next();
            pointers_read += pointers.len();
            if pointers_read > MAX_POINTERS || !have_few_disks(found.values().copied()) {
                return None;
            }
            if pointers.is_empty() {
                return Some(found.into_values().collect());
            }
            blocks = self.shapes(&pointers).await.ok()?.iter().flat_map(Shape::children).copied().collect();
            walk.add(&blocks);
        }
    }
}

fn have_few_disks<'m>(supernodes: impl Iterator<Item = &'m Supernode>) -> bool {
    let mut disks = BTreeSet::new();
    supernodes.flat_map(Supernode::holders).all(|(_, holder)| {
        disks.insert(holder);
        disks.len() <= MAX_DISKS
    })
}
