//! The size of a supernode's roots: in total, and under the largest key. The balancer needs both, since a split cannot
//! divide one key.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeySizes {
    total_bytes: u64,
    /// For each size above zero, the number of keys of that size.
    #[serde(deserialize_with = "super::read_map")]
    keys: OrdMap<u64, u64>,
}

impl KeySizes {
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn largest_bytes(&self) -> u64 {
        self.keys.get_max().map_or(0, |(bytes, _)| *bytes)
    }

    /// Notes that a key has gone from one size to another.
    pub(super) fn resize(&mut self, old_bytes: u64, new_bytes: u64) {
        self.total_bytes = self.total_bytes.saturating_sub(old_bytes).saturating_add(new_bytes);
        if let Some(keys @ 2..) = self.keys.remove(&old_bytes) {
            self.keys.insert(old_bytes, keys - 1);
        }
        if new_bytes > 0 {
            let keys = self.keys.entry(new_bytes).or_default();
            *keys = keys.saturating_add(1);
        }
    }
}
