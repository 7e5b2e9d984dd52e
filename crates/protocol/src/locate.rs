//! Finding blocks from a peer's own files, when there is no leader to ask (R7).

use std::collections::BTreeMap;

use gridvault_block::{Address, Domain};
use serde::{Deserialize, Serialize};

use crate::{
    manifest::{Location, Manifest, Record, Shape, rewritten},
    state::Entry,
};

/// Where a block can be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub shape: Shape,
    /// The likeliest last. A leader names exactly one.
    pub copies: Vec<Location>,
}

impl From<&Entry> for Whereabouts {
    fn from(entry: &Entry) -> Self {
        Self { shape: entry.shape.clone(), copies: vec![entry.location] }
    }
}

/// Gathers every copy that a checkpoint and the log after it mention.
///
/// It does not judge which of them is in use, or whether the block has been killed since. It need not: a copy either
/// verifies, and then it is the block, or cannot be read.
pub struct Search {
    found: BTreeMap<Address, Option<Whereabouts>>,
}

impl Search {
    /// Starts from what the checkpoint has for each address.
    pub fn new(entries: impl Iterator<Item = (Address, Option<Entry>)>) -> Self {
        Self { found: entries.map(|(address, entry)| (address, entry.as_ref().map(Whereabouts::from))).collect() }
    }

    pub fn scan(&mut self, manifest: &Manifest) {
        for record in &manifest.records {
            match record {
                Record::Block { address, shape, location, .. } => {
                    if let Some(found) = self.found.get_mut(address) {
                        found.get_or_insert_with(|| Whereabouts { shape: shape.clone(), copies: Vec::new() });
                    }
                    self.add(address, *location);
                }
                Record::Healed { address, location } => self.add(address, *location),
                Record::Rewrite { into, copies } => {
                    rewritten(*into, copies).for_each(|(address, _, to)| self.add(&address, to));
                }
                _ => {}
            }
        }
    }

    fn add(&mut self, address: &Address, copy: Location) {
        if let Some(Some(found)) = self.found.get_mut(address) {
            found.copies.push(copy);
        }
    }

    pub fn result(&self, domain: Domain, address: &Address) -> Option<Whereabouts> {
        self.found.get(address)?.clone().filter(|found| domain.sees(found.shape.domain))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        prefix::Prefix,
        state::tests::{Chain, address, at, container, leaf},
    };

    #[test]
    fn the_copy_in_use_is_among_those_found_wherever_the_checkpoint_was_taken() {
        let (first, second, into) = (container(1, 0), container(2, 0), container(2, 1));
        let mut chain = Chain::new();
        chain.append([leaf(0, at(first, 0)), leaf(1, at(first, 1))]);
        chain.append([leaf(2, at(first, 2))]);
        chain.open(Prefix::ALL, false);
        chain.append([leaf(2, at(second, 0)), leaf(0, at(second, 1))]);
        chain.append([Record::Healed { address: address(2), location: at(second, 0) }]);
        chain.append([Record::Rewrite { into, copies: vec![(address(1), at(first, 1))] }]);

        let mut checkpoint = crate::state::State::default();
        for (trimmed, manifest) in chain.log.iter().enumerate() {
            let mut search = Search::new((0..4).map(address).map(|it| (it, checkpoint.index.get(&it).cloned())));
            chain.log[trimmed..].iter().for_each(|manifest| search.scan(manifest));
            for (address, entry) in chain.state.index.range(..) {
                let found = search.result(Domain::SHARED, address).unwrap();
                assert!(found.shape == entry.shape && found.copies.contains(&entry.location));
                assert_eq!(search.result(Domain(1), address), None);
            }
            assert_eq!(search.result(Domain::SHARED, &address(1)).unwrap().copies.last(), Some(&at(into, 0)));
            assert_eq!(search.result(Domain::SHARED, &address(3)), None);
            checkpoint.apply(manifest);
        }
    }
}
