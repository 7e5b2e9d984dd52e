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
        self.found.get(address)?.clone().filter(|found| found.shape.domain == domain)
    }
}
