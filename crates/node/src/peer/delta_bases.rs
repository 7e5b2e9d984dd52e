//! The bases of the deltas in those batches of a disk's logs that a restore has lately had read.
//!
//! Each of a restore's reads wants a few deltas of every night. Without this, each would read and decode all the nights' batches
//! again. A block's children never change, so nothing here goes stale.

use std::collections::BTreeMap;

use gridvault_block::Address;
use gridvault_protocol::{
    checkpoint::Children,
    manifest::{Manifest, Record},
};
use parking_lot::Mutex;

/// A disk holds twice this at most, which takes about 12 MiB.
const BASES_IN_GENERATION: usize = 1 << 16;

#[derive(Default)]
pub struct DeltaBases(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    young: Deltas,
    old: Deltas,
}

/// Deltas with their bases, up to the size of a generation.
#[derive(Default)]
pub struct Deltas {
    deltas: BTreeMap<Address, Children>,
    bases: usize,
}

impl Deltas {
    pub fn scan(&mut self, manifest: &Manifest) {
        for record in &manifest.records {
            if let Record::Block { address, shape, .. } = record
                && shape.subtree.height.is_leaf()
                && let Some(bases) = &shape.children
            {
                self.add(*address, bases.clone());
            }
        }
    }

    fn add(&mut self, delta: Address, bases: Children) {
        let count = bases.len();
        if self.bases < BASES_IN_GENERATION && self.deltas.insert(delta, bases).is_none() {
            self.bases += count;
        }
    }
}

impl DeltaBases {
    pub fn of(&self, addresses: &[Address]) -> Vec<Option<Children>> {
        let Generations { young, old } = &*self.0.lock();
        addresses.iter().map(|it| young.deltas.get(it).or_else(|| old.deltas.get(it)).cloned()).collect()
    }

    /// Keeps what a search for the `wanted` blocks has `seen`, unless it was for pointer blocks alone, as a backup's is.
    pub fn offer(&self, wanted: &[Address], seen: Deltas) {
        if wanted.iter().any(|address| seen.deltas.contains_key(address)) {
            let Generations { young, old } = &mut *self.0.lock();
            if young.bases + seen.bases > BASES_IN_GENERATION {
                *old = std::mem::take(young);
            }
            seen.deltas.into_iter().for_each(|(delta, bases)| young.add(delta, bases));
        }
    }
}

#[cfg(test)]
mod tests {
    use gridvault_block::{Child, Subtree};

    use super::*;

    fn delta(number: u32) -> (Address, Children) {
        let address = Address::of(Default::default(), &[], &number.to_le_bytes());
        (address, vec![Child { address, subtree: Subtree::leaf(number.into()) }; 16].into())
    }

    #[test]
    fn only_a_search_for_deltas_leaves_their_neighbours_and_only_the_latest_stay() {
        let cache = DeltaBases::default();
        let offer = |wanted: u32, numbers: std::ops::Range<u32>| {
            let mut seen = Deltas::default();
            numbers.map(delta).for_each(|(address, bases)| seen.add(address, bases));
            cache.offer(&[delta(wanted).0], seen);
        };
        let has = |number| cache.of(&[delta(number).0]) == [Some(delta(number).1)];
        offer(100, 0..10);
        assert!(!has(5));
        (0..10).for_each(|turn| offer(turn * 3000, turn * 3000..(turn + 1) * 3000));
        assert!(!has(5) && has(25_000) && has(29_999));
    }
}
