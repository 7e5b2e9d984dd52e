//! Chooses the homes of new leaves under grouped placement.
//!
//! Neighbouring leaves that share a home are written, and later read, in one call. But a leaf that is not at the home
//! of its own hash is hard for another client to find, and may be stored twice. So only data that seems to be this
//! client's own is grouped, and shared data goes by its own hash, where everyone looks:
//!
//! 1. A wave's new leaves are cut into *bundles*, by the rule that ends a segment.
//! 2. The least hashes of each bundle are *probed*: the grid is asked for them at their own homes.
//! 3. If no probe is a hit, each bundle goes to the home of its least hash. That leaf is then at its own home, where it
//!    will be the hit of another client's probe.
//! 4. Otherwise the homes of the hits are asked for all the leaves. What they lack goes by its own hash.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::Answer;
use gridvault_block::{Address, Home};

use super::upload::{Lookup, Pending, Upload};
use crate::{Result, chunking::is_run_of_one_byte};

const PROBES_PER_BUNDLE: usize = 4;
/// How many of the stream's own leaves are remembered, at least. That is 2 GiB of new data, in 1.5 MiB.
const RECENT_LEAVES: usize = 1 << 15;

pub(super) struct Homes<'a> {
    upload: &'a Upload<'a>,
    /// The homes of the stream's latest leaves by short hash, in two generations. A leaf that comes again goes where it
    /// went before.
    recent: [BTreeMap<u64, Home>; 2],
    /// The home for new pointer blocks over bundles, and how many more it takes.
    for_pointers: Option<(Home, usize)>,
}

impl<'a> Homes<'a> {
    pub fn new(upload: &'a Upload<'a>) -> Self {
        Self { upload, recent: Default::default(), for_pointers: None }
    }

    /// Chooses a home for each of a wave's leaves that has none.
    pub async fn place(&mut self, blocks: &mut [Pending]) -> Result<()> {
        let mut distinct = BTreeSet::new();
        let is_new = |leaf: &&Pending| {
            leaf.lookup == Lookup::Unplaced
                && leaf.data.as_ref().is_some_and(|data| !is_run_of_one_byte(data))
                && self.recent_home(leaf.child.address).is_none()
                && distinct.insert(leaf.child.address)
        };
        let new: Vec<_> = blocks.iter().filter(is_new).map(|leaf| leaf.child.address).collect();
        let chosen = self.choose(&new).await?;

        for leaf in blocks.iter_mut().filter(|leaf| leaf.lookup == Lookup::Unplaced) {
            let own = leaf.child.address;
            let (home, lookup) = match chosen.homes.get(&own) {
                Some(chosen) => *chosen,
                None => (self.recent_home(own).unwrap_or(own.home()), Lookup::Due),
            };
            leaf.move_to(home, lookup);
        }
        self.upload.receipt_table.record(chosen.receipts);
        if self.recent[0].len() >= RECENT_LEAVES {
            self.recent = [BTreeMap::new(), std::mem::take(&mut self.recent[0])];
        }
        let home_of = |own: &Address| chosen.homes.get(own).map_or(own.home(), |(home, _)| *home);
        self.recent[0].extend(new.iter().map(|own| (own.hash().short(), home_of(own))));
        Ok(())
    }

    /// The home of a new pointer block, if it is not to go by its own hash. One over a bundle is this client's own,
    /// and joins its neighbours, so that the next backup reads them in one call.
    pub fn for_pointer(&mut self, children: &[Pending]) -> Option<Home> {
        let bundled = children.iter().find(|child| child.lookup == Lookup::Bundled)?;
        let fresh = (bundled.child.address.home(), self.upload.session.client.options.chunking.mean_children());
        let (home, room) = self.for_pointers.filter(|(_, room)| *room > 0).unwrap_or(fresh);
        self.for_pointers = Some((home, room - 1));
        Some(home)
    }

    fn recent_home(&self, address: Address) -> Option<Home> {
        self.recent.iter().find_map(|generation| generation.get(&address.hash().short())).copied()
    }

    /// Steps 1 to 4, for distinct leaves that are given by their own addresses.
    async fn choose(&self, leaves: &[Address]) -> Result<Chosen> {
        let chunking = self.upload.session.client.options.chunking;
        let mut chosen = Chosen::default();
        if leaves.len() < chunking.mean_children() {
            return Ok(chosen);
        }
        let mut count = 0;
        let bundles: Vec<_> = leaves
            .split_inclusive(|leaf| {
                count += 1;
                chunking.ends_pointer(count, *leaf) && std::mem::take(&mut count) > 0
            })
            .collect();
        let probes: Vec<_> = bundles.iter().flat_map(|bundle| least(bundle)).collect();
        let mut answers = self.upload.announce(&probes).await?;
        // Another client is about to write the same data. Once it has, the probes will find where.
        let expected: Vec<_> = probes.iter().copied().filter(|probe| answers[probe] == Answer::Expected).collect();
        let appeared = self.upload.wait_for_others(&expected, |hits| hits > 0).await?;
        answers.extend(appeared.into_iter().map(|receipt| (receipt.address, Answer::Stored(receipt))));

        let hits: BTreeSet<_> = answers.values().filter_map(Answer::receipt).map(|hit| hit.address.home()).collect();
        if hits.is_empty() {
            for bundle in bundles {
                let home = least(bundle)[0].home();
                chosen.homes.extend(bundle.iter().map(|leaf| (*leaf, (home, Lookup::Bundled))));
            }
            return Ok(chosen);
        }

        for (probe, answer) in answers {
            let lookup = if answer == Answer::Missing { Lookup::Missing } else { Lookup::Due };
            chosen.homes.insert(probe, (probe.home(), lookup));
            chosen.receipts.extend(answer.receipt());
        }
        let stored: BTreeSet<_> = chosen.receipts.iter().map(|receipt| receipt.address).collect();
        let others = || leaves.iter().filter(|leaf| !stored.contains(leaf));
        let owns: BTreeMap<_, _> = others().map(|leaf| (leaf.hash(), *leaf)).collect();
        let guesses: Vec<_> = hits.iter().flat_map(|home| others().map(|leaf| leaf.at(*home))).collect();
        for receipt in self.upload.query(&guesses).await? {
            if let Some(own) = owns.get(&receipt.address.hash()) {
                chosen.homes.insert(*own, (receipt.address.home(), Lookup::Due));
                chosen.receipts.push(receipt);
            }
        }
        Ok(chosen)
    }
}

#[derive(Default)]
struct Chosen {
    /// By each leaf's own address. A leaf that is not here goes by its own hash.
    homes: BTreeMap<Address, (Home, Lookup)>,
    receipts: Vec<gridvault_block::Receipt>,
}

/// The leaves of a bundle that have the least hashes, the least first. A hash leaves out the bytes that give the home,
/// so these homes are as uniform as any.
fn least(bundle: &[Address]) -> Vec<Address> {
    let mut sorted = bundle.to_vec();
    sorted.sort_unstable_by_key(Address::hash);
    sorted.truncate(PROBES_PER_BUNDLE);
    sorted
}
