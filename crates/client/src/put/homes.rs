//! Chooses the homes of new leaves under grouped placement.
//!
//! Neighbouring leaves that share a home are written, and later read, in one call. But a leaf that is not at the home
//! of its own hash is hard for another client to find, and may be stored twice. So only data that seems to be this
//! client's own is grouped, and shared data goes by its own hash, where everyone looks:
//!
//! 1. A wave's new leaves are cut into *bundles*, by the rule that ends a segment.
//! 2. The least hashes of each bundle are *probed*: the grid is asked for them at their own homes.
//! 3. The homes of the hits are asked for all the wave's leaves, and so are the homes that had some of the last wave.
//! 4. Data that lies near a leaf that was found is probably shared too. Its leaves *spill*: they go by their own hash.
//! 5. The other leaves are cut into bundles again, and each goes to the home of its least hash. That leaf is then at its
//!    own home, where it will be the hit of another client's probe. If that home is stalled, the next least hash takes
//!    its place.
//!
//! So a leaf is seldom stored more than twice: once in a bundle, and once at its own home.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{try_join, try_join_all};
use gridvault_api::Answer;
use gridvault_block::{Address, Home, Receipt};

use super::upload::{Lookup, Pending, Upload};
use crate::{Chunking, Result, chunking::is_run_of_one_byte};

const PROBES_PER_BUNDLE: usize = 4;
/// A leaf spills if one that was found is within this many segments of it in the stream, which is 12 MiB.
const SPILL_DISTANCE: u64 = 3;
/// How many of the stream's own leaves are remembered, at least. That is 2 GiB of new data, in 1.5 MiB.
const RECENT_LEAVES: usize = 1 << 15;

pub(super) struct Homes<'a> {
    upload: &'a Upload<'a>,
    /// The homes of the stream's latest leaves by short hash, in two generations. A leaf that comes again goes where it
    /// went before.
    recent: [BTreeMap<u64, Home>; 2],
    /// The homes in which leaves of the last wave were found. A stored bundle often runs on into the next wave.
    followed: BTreeSet<Home>,
    /// The home for new pointer blocks over bundles, and how many more it takes.
    for_pointers: Option<(Home, usize)>,
}

impl<'a> Homes<'a> {
    pub fn new(upload: &'a Upload<'a>) -> Self {
        Self { upload, recent: Default::default(), followed: BTreeSet::new(), for_pointers: None }
    }

    /// Chooses a home for each of a wave's leaves that has none.
    pub async fn place(&mut self, blocks: &mut [Pending]) -> Result<()> {
        let (mut chosen, mut new, mut offsets, mut offset) = (BTreeMap::new(), Vec::new(), Vec::new(), 0u64);
        for Pending { child, data, lookup, .. } in blocks.iter() {
            if *lookup == Lookup::Unplaced
                && data.as_ref().is_some_and(|data| !is_run_of_one_byte(data))
                && self.recent_home(child.address).is_none()
                && chosen.insert(child.address.hash(), (child.address.home(), Lookup::Due)).is_none()
            {
                new.push(child.address);
                offsets.push(offset);
            }
            offset = offset.saturating_add(child.subtree.bytes);
        }
        let mut hits = Vec::new();
        // Too few leaves for a bundle are most likely a small change that other machines have too.
        if new.len() >= self.chunking().mean_children() {
            let answers;
            (answers, hits) = self.look_for(&new).await?;
            for (leaf, _) in answers.iter().filter(|(_, answer)| **answer == Answer::Missing) {
                chosen.insert(leaf.hash(), (leaf.home(), Lookup::Missing));
            }
            for bundle in cut_into_bundles(self.chunking(), &unshared(self.chunking(), &new, &offsets, &hits)) {
                let candidates = least(bundle);
                let usable = candidates.iter().find(|it| answers.get(*it) != Some(&Answer::Stalled));
                let home = usable.unwrap_or(&candidates[0]).home();
                chosen.extend(bundle.iter().map(|leaf| (leaf.hash(), (home, Lookup::Bundled))));
            }
            chosen.extend(hits.iter().map(|hit| (hit.address.hash(), (hit.address.home(), Lookup::Due))));
        }

        for leaf in blocks.iter_mut().filter(|leaf| leaf.lookup == Lookup::Unplaced) {
            let own = leaf.child.address;
            let repeated = || (self.recent_home(own).unwrap_or(own.home()), Lookup::Due);
            let (home, lookup) = chosen.get(&own.hash()).copied().unwrap_or_else(repeated);
            leaf.move_to(home, lookup);
        }
        self.upload.receipt_table.record(hits);
        if self.recent[0].len() >= RECENT_LEAVES {
            self.recent = [BTreeMap::new(), std::mem::take(&mut self.recent[0])];
        }
        self.recent[0].extend(chosen.iter().map(|(hash, (home, _))| (hash.short(), *home)));
        Ok(())
    }

    /// The home of a new pointer block, if it is not to go by its own hash. One over a bundle is this client's own,
    /// and joins its neighbours, so that the next backup reads them in one call.
    pub fn for_pointer(&mut self, children: &[Pending]) -> Option<Home> {
        let bundled = children.iter().find(|child| child.lookup == Lookup::Bundled)?;
        let fresh = (bundled.child.address.home(), self.chunking().mean_children());
        let (home, room) = self.for_pointers.filter(|(_, room)| *room > 0).unwrap_or(fresh);
        self.for_pointers = Some((home, room - 1));
        Some(home)
    }

    fn recent_home(&self, address: Address) -> Option<Home> {
        self.recent.iter().find_map(|generation| generation.get(&address.hash().short())).copied()
    }

    fn chunking(&self) -> Chunking {
        self.upload.session.client.options.chunking
    }

    /// Steps 1 to 3, for distinct leaves that are given by their own addresses. Returns the answers to the probes, and
    /// the receipts of all the leaves that were found.
    async fn look_for(&mut self, leaves: &[Address]) -> Result<(BTreeMap<Address, Answer>, Vec<Receipt>)> {
        let bundles = cut_into_bundles(self.chunking(), leaves);
        // Only a bundle's least hash is sure to be written at its own home, so no other client may wait for the rest.
        // Two clients that have each announced one bundle of a wave still wait for each other, until they give up.
        let firsts: Vec<_> = bundles.iter().map(|bundle| least(bundle)[0]).collect();
        let rest: Vec<_> = bundles.iter().flat_map(|bundle| least(bundle).split_off(1)).collect();
        let (mut answers, more) = try_join(self.upload.announce(&firsts), self.upload.probe(&rest)).await?;
        answers.extend(more);
        let mut hits: Vec<_> = answers.values().filter_map(Answer::receipt).copied().collect();
        // Another client is about to write the same data. Once it has, a probe of each bundle will find where.
        let waits = bundles.iter().map(|bundle| {
            let probes = least(bundle);
            let is_found = probes.iter().any(|probe| answers[probe].receipt().is_some());
            let expected = Vec::from_iter(probes.into_iter().filter(|it| !is_found && answers[it] == Answer::Expected));
            let upload = self.upload;
            async move { upload.wait_for_others(&expected, |hits| hits > 0).await }
        });
        hits.extend(try_join_all(waits).await?.concat());

        let probed: BTreeSet<_> = hits.iter().map(|hit| hit.address).collect();
        let homes: BTreeSet<_> = probed.iter().map(Address::home).chain(std::mem::take(&mut self.followed)).collect();
        let others = || leaves.iter().filter(|leaf| !probed.contains(leaf));
        let guesses: Vec<_> = homes.iter().flat_map(|home| others().map(|leaf| leaf.at(*home))).collect();
        let neighbours = self.upload.query(&guesses).await?;
        self.followed.extend(neighbours.iter().map(|hit| hit.address.home()));
        hits.extend(neighbours);
        Ok((answers, hits))
    }
}

/// Step 4: the leaves that lie far from every hit, or none if they are too few for a bundle.
fn unshared(chunking: Chunking, leaves: &[Address], offsets: &[u64], hits: &[Receipt]) -> Vec<Address> {
    let found: BTreeSet<_> = hits.iter().map(|hit| hit.address.hash()).collect();
    let placed = || leaves.iter().zip(offsets.iter().copied());
    let found_at: BTreeSet<_> = placed().filter(|(leaf, _)| found.contains(&leaf.hash())).map(|it| it.1).collect();
    let distance = SPILL_DISTANCE * chunking.mean_segment_bytes();
    let is_far = |at: u64| found_at.range(at.saturating_sub(distance)..=at.saturating_add(distance)).next().is_none();
    let far: Vec<_> = placed().filter(|(_, offset)| is_far(*offset)).map(|(leaf, _)| *leaf).collect();
    if far.len() >= chunking.mean_children() { far } else { Vec::new() }
}

fn cut_into_bundles(chunking: Chunking, leaves: &[Address]) -> Vec<&[Address]> {
    let (mut bundles, mut start) = (Vec::new(), 0);
    for (end, leaf) in (1..).zip(leaves) {
        if end == leaves.len() || chunking.ends_pointer(end - start, *leaf) {
            bundles.push(&leaves[start..end]);
            start = end;
        }
    }
    bundles
}

/// The leaves of a bundle that have the least hashes, the least first. A hash leaves out the bytes that give the home,
/// so these homes are as uniform as any.
fn least(bundle: &[Address]) -> Vec<Address> {
    let mut sorted = bundle.to_vec();
    sorted.sort_unstable_by_key(Address::hash);
    sorted.truncate(PROBES_PER_BUNDLE);
    sorted
}
