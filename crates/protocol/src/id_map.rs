//! A hash table for the ids of nodes and disks.
//!
//! The coordinator looks up the owner of every slot many times in each step, and a large grid has 200,000 slots. A
//! `BTreeMap` is too slow for that, and a `HashMap` would iterate in a random order.

use std::hash::{BuildHasherDefault, Hasher};

use indexmap::IndexMap;

/// Iterates in the order of insertion.
pub(crate) type IdMap<K, V> = IndexMap<K, V, BuildHasherDefault<IdHasher>>;

/// A multiplicative hash. No client chooses an id, so it need not resist an attack.
#[derive(Default)]
pub(crate) struct IdHasher(u64);

impl Hasher for IdHasher {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u64(byte.into()));
    }

    fn write_u32(&mut self, id: u32) {
        self.write_u64(id.into());
    }

    fn write_u64(&mut self, id: u64) {
        self.0 = (self.0 ^ id).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(26);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
