//! Finds blocks in a peer's own checkpoint and log. This serves reads when there is no leader to ask (R7), and supplies
//! the children of pointer blocks, which are not kept in memory.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_block::{Address, Domain};
use serde::{Deserialize, Serialize};

use crate::{
    checkpoint::Children,
    manifest::{Location, Manifest, Record, Shape, rewritten},
    state::Entry,
};

/// Where a block can be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockLocation {
    pub shape: Shape,
    /// The copies to try, the likeliest last. A leader names exactly one.
    pub copies: Vec<Location>,
}

impl BlockLocation {
    /// Combines index entries with `children`, which has an item for each address that [`pointers_among`] returned. A
    /// pointer block whose children were not found gives `None`.
    pub fn of_all(entries: &[Option<Entry>], children: Vec<Option<Children>>) -> Vec<Option<Self>> {
        let mut children = children.into_iter();
        let of = |entry: &Option<Entry>| {
            let Entry { shape, location, .. } = (*entry)?;
            let children = if shape.has_children() { Some(children.next()??) } else { None };
            Some(Self {
                shape: Shape { domain: shape.domain, subtree: shape.subtree, children },
                copies: vec![location],
            })
        };
        entries.iter().map(of).collect()
    }
}

/// A reply that locates blocks lists at most this many children for each block that was asked for. A gateway has charged
/// its client for about as much, and a stream's pointer blocks have no more.
const CHILDREN_PER_BLOCK: usize = 256;

/// How many blocks, from the first, one reply may locate, given how many children each has. At least one, if there is any.
pub fn how_many_fit(children: impl ExactSizeIterator<Item = usize>) -> usize {
    let (most, mut sum) = (CHILDREN_PER_BLOCK * children.len(), 0);
    let fits = |(index, count): &(usize, usize)| {
        sum += count;
        *index == 0 || sum <= most
    };
    children.enumerate().take_while(fits).count()
}

pub fn pointers_among(addresses: &[Address], entries: &[Option<Entry>]) -> Vec<Address> {
    let pointers = addresses.iter().zip(entries).filter(|(_, entry)| entry.is_some_and(|it| it.shape.has_children()));
    pointers.map(|(address, _)| *address).collect()
}

/// An index of which batches in a log may mention a block's location, so that a search need not read the others.
#[derive(Default)]
pub struct Mentions {
    /// Half of an address's fingerprint, and the batch's place in the log.
    all: BTreeSet<(u32, u32)>,
    /// The same for the batches that store pointer blocks.
    pointers: BTreeSet<(u32, u32)>,
}

impl Mentions {
    pub fn scan(&mut self, batch: u32, manifest: &Manifest) {
        for record in &manifest.records {
            match record {
                Record::Block { address, shape, .. } => {
                    self.all.insert((tag(address), batch));
                    self.pointers.extend((shape.has_children()).then_some((tag(address), batch)));
                }
                Record::Healed { address, .. } => drop(self.all.insert((tag(address), batch))),
                Record::Rewrite { copies, .. } => self.all.extend(copies.iter().map(|(it, _)| (tag(it), batch))),
                Record::Moved(moves) => self.all.extend(moves.iter().map(|(it, ..)| (tag(it), batch))),
                _ => {}
            }
        }
    }

    pub fn of_copies(&self, addresses: &[Address]) -> BTreeSet<u32> {
        batches(&self.all, addresses)
    }

    pub fn of_children(&self, addresses: &[Address]) -> BTreeSet<u32> {
        batches(&self.pointers, addresses)
    }
}

fn tag(address: &Address) -> u32 {
    address.fingerprint() as u32
}

fn batches(mentions: &BTreeSet<(u32, u32)>, addresses: &[Address]) -> BTreeSet<u32> {
    let tags = addresses.iter().map(tag);
    tags.flat_map(|tag| mentions.range((tag, 0)..=(tag, u32::MAX))).map(|(_, batch)| *batch).collect()
}

/// Collects every copy of some blocks that a checkpoint and the log after it mention.
///
/// The search need not know which copy is in use, or whether the block has been killed since: a copy either verifies
/// against the address, or cannot be read.
pub struct Search {
    found: BTreeMap<Address, Option<BlockLocation>>,
}

impl Search {
    /// Starts from what the checkpoint has for each address.
    pub fn new(found: impl Iterator<Item = (Address, Option<BlockLocation>)>) -> Self {
        Self { found: found.collect() }
    }

    pub fn scan(&mut self, manifest: &Manifest) {
        for record in &manifest.records {
            match record {
                Record::Block { address, shape, location, .. } => {
                    if let Some(found) = self.found.get_mut(address) {
                        found.get_or_insert_with(|| BlockLocation { shape: shape.clone(), copies: Vec::new() });
                    }
                    self.add(address, *location);
                }
                Record::Healed { address, location } => self.add(address, *location),
                Record::Rewrite { into, copies } => {
                    rewritten(*into, copies).for_each(|(address, _, to)| self.add(&address, to));
                }
                Record::Moved(moves) => moves.iter().for_each(|(address, _, to)| self.add(address, *to)),
                _ => {}
            }
        }
    }

    fn add(&mut self, address: &Address, copy: Location) {
        if let Some(Some(found)) = self.found.get_mut(address) {
            found.copies.push(copy);
        }
    }

    pub fn children(&self, address: &Address) -> Option<Children> {
        self.found.get(address)?.as_ref()?.shape.children.clone()
    }

    pub fn result(&self, domain: Domain, address: &Address) -> Option<BlockLocation> {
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
            let known = |address| BlockLocation::of_all(&[checkpoint.index.get(&address)], Vec::new()).remove(0);
            let addresses: Vec<_> = (0..4).map(address).collect();
            let mut search = Search::new(addresses.iter().map(|it| (*it, known(*it))));
            let mut mentions = Mentions::default();
            (trimmed..chain.log.len()).for_each(|batch| mentions.scan(batch as u32, &chain.log[batch]));
            mentions.of_copies(&addresses).into_iter().for_each(|batch| search.scan(&chain.log[batch as usize]));
            for (address, entry) in chain.state.index.range(..) {
                let found = search.result(Domain::SHARED, &address).unwrap();
                assert!(entry.shape == (&found.shape).into() && found.copies.contains(&entry.location));
                assert_eq!(search.result(Domain(1), &address), None);
            }
            assert_eq!(search.result(Domain::SHARED, &address(1)).unwrap().copies.last(), Some(&at(into, 0)));
            assert_eq!(search.result(Domain::SHARED, &address(3)), None);
            checkpoint.apply(manifest);
        }
    }
}
