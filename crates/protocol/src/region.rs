//! A compact description of part of the address space, which may include more than was asked for. Garbage collection
//! rounds use it to say which supernodes exchange count changes, and roll calls to say which have failed.

use gridvault_block::Address;
use serde::{Deserialize, Serialize};

use crate::{
    map::{Map, Supernode},
    prefix::Prefix,
};

const MAX_PREFIXES: usize = 256;

/// Prefixes in their order, none of them under another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region(Vec<Prefix>);

impl Region {
    /// A region that covers `prefixes`. It covers nothing else, unless there are too many of them.
    pub fn around(prefixes: impl IntoIterator<Item = Prefix>) -> Self {
        let mut prefixes: Vec<_> = prefixes.into_iter().collect();
        prefixes.sort_unstable();
        let longest = prefixes.iter().map(|prefix| prefix.length()).max().unwrap_or(0);
        for length in (0..=longest).rev() {
            prefixes = merged(prefixes.into_iter().map(|prefix| prefix.shortened(length.min(prefix.length()))));
            if prefixes.len() <= MAX_PREFIXES {
                break;
            }
        }
        Self(prefixes)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_all(&self) -> bool {
        self.0 == [Prefix::ALL]
    }

    pub fn contains(&self, address: &Address) -> bool {
        let after = self.0.partition_point(|prefix| *prefix <= Prefix::of(address));
        self.0[..after].last().is_some_and(|prefix| prefix.contains(address))
    }

    pub fn overlaps(&self, other: Prefix) -> bool {
        self.prefixes().any(|prefix| prefix.overlaps(other))
    }

    pub fn prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.0.iter().copied()
    }

    /// The supernodes that have some address in the region, each once.
    pub fn supernodes<'a>(&self, map: &'a Map) -> Vec<&'a Supernode> {
        let mut supernodes: Vec<_> = self.prefixes().flat_map(|prefix| map.overlapping(prefix)).collect();
        supernodes.dedup_by_key(|supernode| supernode.prefix);
        supernodes
    }
}

/// Drops what an earlier prefix covers, and puts a parent in the place of its two children.
fn merged(sorted: impl Iterator<Item = Prefix>) -> Vec<Prefix> {
    let mut merged: Vec<Prefix> = Vec::new();
    for mut prefix in sorted {
        if merged.last().is_some_and(|last| last.covers(prefix)) {
            continue;
        }
        while let Some(parent) = prefix.lineage().nth(1)
            && merged.pop_if(|last| parent.children() == Some([*last, prefix])).is_some()
        {
            prefix = parent;
        }
        merged.push(prefix);
    }
    merged
}

#[cfg(test)]
mod tests {
    use super::*;

    fn region(prefixes: &[&str]) -> Vec<String> {
        let region = Region::around(prefixes.iter().map(|bits| bits.parse().unwrap()));
        region.prefixes().map(|prefix| prefix.to_string()).collect()
    }

    #[test]
    fn a_few_prefixes_are_covered_exactly() {
        assert_eq!(region(&["11", "001", "01", "000", "0011"]), ["0", "11"]);
        assert_eq!(region(&["01", "10"]), ["01", "10"]);
        assert_eq!(region(&["1", "0"]), [""]);
        assert!(region(&[]).is_empty());
    }

    #[test]
    fn many_are_all_covered_by_few() {
        for count in [257u32, 400, 100_000] {
            let address = |number: u32| {
                let mut address = Address([0; 32]);
                address.0[..8].copy_from_slice(&xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()).to_le_bytes());
                address
            };
            let prefixes: Vec<_> = (0..count).map(|number| Prefix::of(&address(number))).collect();
            let region = Region::around(prefixes.iter().copied());
            assert!(region.0.len() <= MAX_PREFIXES);
            assert!(prefixes.iter().all(|prefix| region.prefixes().filter(|own| own.covers(*prefix)).count() == 1));
        }
    }
}
