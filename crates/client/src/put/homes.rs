//! Chooses the homes of new leaves under grouped placement.
//!
//! Neighbouring leaves that share a home are written, and later read, in one call. But a leaf that is not at the home
//! of its own hash is hard for another client to find, and may be stored twice. So only data that seems to be this
//! client's own is grouped, and shared data goes by its own hash, where everyone looks:
//!
//! 1. A wave's new leaves are cut into *bundles*, by the rule that ends a segment.
//! 2. Each bundle's least hash, its *head*, is announced at its own home. The wave's next least hashes are *probed*:
//!    the grid is asked for them at their own homes too, since they may be the heads of other clients' bundles.
//! 3. The homes of the hits are asked for all the wave's leaves, and so are the homes that had some of the last wave.
//! 4. If nothing is found, each bundle goes to the home of its head. Otherwise the data is probably shared, and the
//!    leaves that were not found *spill*: they go by their own hash.
//!
//! So a leaf is seldom stored more than twice: once in a bundle, and once at its own home. Once many leaves in a row
//! have been bundled, the stream counts as *private* until the next hit. Only its heads are then asked for.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join;
use gridvault_api::Answer;
use gridvault_block::{Address, Home, Receipt};

use super::{
    upload::{Lookup, Pending, Upload},
    writer::NewLeaf,
};
use crate::{Chunking, Result, chunking::is_run_of_one_byte};

fn knob(n: &str, d: usize) -> usize { std::env::var(n).map_or(d, |v| v.parse().unwrap()) }
/// A bundle tries this many heads, if their supernodes are stalled.
const MAX_HEADS: usize = 4;
/// How many of the stream's own leaves are remembered, at least. That is 2 GiB of new data, in 1.5 MiB.
const RECENT_LEAVES: usize = 1 << 15;

pub(super) struct Homes<'a> {
    upload: &'a Upload<'a>,
    /// The homes of the stream's latest leaves by short hash, in two generations. A leaf that comes again goes where it
    /// went before.
    recent: [BTreeMap<u64, Home>; 2],
    /// The homes in which leaves of the last wave were found. A stored bundle often runs on into the next wave.
    followed: BTreeSet<Home>,
    /// How many leaves have been bundled since the last sign of shared data.
    bundled: usize,
    /// The home for new pointer blocks over bundles, and how many more it takes.
    for_pointers: Option<(Home, usize)>,
}

impl<'a> Homes<'a> {
    pub fn new(upload: &'a Upload<'a>) -> Self {
        Self { upload, recent: Default::default(), followed: BTreeSet::new(), bundled: 0, for_pointers: None }
    }

    /// Chooses a home for each of a wave's leaves that has none.
    pub async fn place(&mut self, blocks: &mut [Pending]) -> Result<()> {
        let (mut chosen, mut new, mut offsets, mut offset) = (BTreeMap::new(), Vec::new(), BTreeMap::new(), 0u64);
        for Pending { child, data, lookup, .. } in blocks.iter() {
            if *lookup == Lookup::Unplaced
                && data.as_ref().is_some_and(|data| !is_run_of_one_byte(data))
                && self.recent_home(child.address).is_none()
                && chosen.insert(child.address.hash(), (child.address.home(), Lookup::Due)).is_none()
            {
                new.push(child.address);
                offsets.insert(child.address.hash(), offset);
            }
            offset = offset.saturating_add(child.subtree.bytes);
        }
        let mut hits = Vec::new();
        // Too few leaves for a bundle are most likely a small change that other machines have too.
        let min = if self.bundled >= knob("TAIL", 192) { 1 } else { ((offset * knob("MIN",64) as u64 >> 27) as usize).clamp(knob("FLOOR",16), knob("MIN",64)) };
        if new.len() >= min {
            let bundles = cut_into_bundles(self.chunking(), &new, self.bundled >= knob("WHOLE", 1<<30), knob("MERGE", 0) == 1 || (knob("MERGE",0) == 2 && self.is_private()));
            let ((heads, announced), mut answers) = try_join(self.choose_heads(&bundles), self.probe(&bundles)).await?;
            answers.extend(announced);
            hits = self.follow(&new, answers.values().filter_map(Answer::receipt).copied().collect()).await?;
            let expected = unfound(&answers, Answer::Expected, &hits);
            if !expected.is_empty() {
                // The other client may in turn be waiting for these heads, so they must not wait for it.
                let missing = unfound(&answers, Answer::Missing, &hits);
                self.write_now(blocks, |leaf| heads.contains(leaf) && missing.contains(leaf)).await?;
                let arrived = self.upload.wait_for_others(&expected).await?;
                hits.extend(self.follow(&new, arrived).await?);
            }
            self.followed = hits.iter().map(|hit| hit.address).filter(|it| !new.contains(it)).map(|it| it.home()).collect();

            let shared = hits.iter().map(|hit| hit.address).chain(expected);
            let shared: BTreeSet<_> = shared.filter_map(|leaf| offsets.get(&leaf.hash()).copied()).collect();
            let distance = knob("SPILL",3) as u64 * self.chunking().mean_segment_bytes();
            let is_far = |leaf: &&Address| { let at = offsets[&leaf.hash()]; shared.range(at.saturating_sub(distance)..=at.saturating_add(distance)).next().is_none() };
            let missing = unfound(&answers, Answer::Missing, &hits);
            chosen.extend(missing.iter().map(|leaf| (leaf.hash(), (leaf.home(), Lookup::Missing))));
            if shared.is_empty() || new.iter().filter(is_far).count() >= if knob("FAR",0)==1 { min.max(16) } else { 64 } {
                for (bundle, head) in bundles.iter().zip(heads) {
                    chosen.extend(bundle.iter().filter(is_far).map(|leaf| (leaf.hash(), (head.home(), Lookup::Bundled))));
                }
            }
            self.bundled = if shared.is_empty() { self.bundled + new.len() } else { 0 };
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

    fn is_private(&self) -> bool {
        self.bundled >= knob("BACK", 128)
    }

    /// Announces a head for each bundle: its least hash whose home is not stalled. Returns the heads, and all answers.
    async fn choose_heads(&self, bundles: &[&[Address]]) -> Result<(Vec<Address>, Answers)> {
        let candidates: Vec<_> = bundles.iter().map(|bundle| by_hash(bundle.iter().copied())).collect();
        let mut answers = Answers::new();
        let usable = |answers: &Answers, candidates: &[Address]| {
            candidates.iter().take(MAX_HEADS).find(|it| answers.get(*it) != Some(&Answer::Stalled)).copied()
        };
        loop {
            let heads = Vec::from_iter(candidates.iter().map(|it| usable(&answers, it).unwrap_or(it[0])));
            let unasked = Vec::from_iter(heads.iter().filter(|head| !answers.contains_key(head)).copied());
            if unasked.is_empty() {
                return Ok((heads, answers));
            }
            answers.extend(self.upload.announce(&unasked).await?);
        }
    }

    /// Asks for the least hashes besides each bundle's own. They are not announced, since they may go to other homes.
    async fn probe(&self, bundles: &[&[Address]]) -> Result<Answers> {
        let mut probes = by_hash(bundles.iter().flat_map(|bundle| by_hash(bundle.iter().copied()).split_off(1)));
        probes.truncate(if self.is_private() { 0 } else { knob("EXTRA", 16).min(probes.len() / knob("DIV",1)) });
        self.upload.probe(&probes).await
    }

    /// Asks the homes of `hits`, and those followed from the last wave, for the other `leaves`. Returns all the hits.
    async fn follow(&mut self, leaves: &[Address], mut hits: Vec<Receipt>) -> Result<Vec<Receipt>> {
        let found: BTreeSet<_> = hits.iter().map(|hit| hit.address).collect();
        let homes: BTreeSet<_> = found.iter().map(Address::home).chain(std::mem::take(&mut self.followed)).collect();
        let others = || leaves.iter().filter(|leaf| !found.contains(leaf));
        let guesses: Vec<_> = homes.iter().flat_map(|home| others().map(|leaf| leaf.at(*home))).collect();
        hits.extend(self.upload.query(&guesses).await?);
        Ok(hits)
    }

    /// Writes some of the wave's leaves at their own homes, ahead of the rest.
    async fn write_now(&self, blocks: &[Pending], is_chosen: impl Fn(&Address) -> bool) -> Result<()> {
        let claim = |leaf: &Pending| {
            let data = leaf.data.clone().filter(|_| is_chosen(&leaf.child.address) && leaf.block_ref.claim())?;
            Some(NewLeaf { address: leaf.child.address, data, share: None })
        };
        self.upload.write_leaves(blocks.iter().filter_map(claim).collect()).await
    }
}

type Answers = BTreeMap<Address, Answer>;

/// The leaves that got this `answer` at their own homes, and are among the `hits` at no other.
fn unfound(answers: &Answers, answer: Answer, hits: &[Receipt]) -> Vec<Address> {
    let found: BTreeSet<_> = hits.iter().map(|hit| hit.address.hash()).collect();
    answers.iter().filter(|(leaf, it)| **it == answer && !found.contains(&leaf.hash())).map(|it| *it.0).collect()
}

fn cut_into_bundles(chunking: Chunking, leaves: &[Address], whole: bool, merge: bool) -> Vec<&[Address]> {
    let (mut ends, mut start) = (Vec::new(), 0);
    for (end, leaf) in (1..).zip(leaves) {
        if !whole && chunking.ends_pointer(end - start, *leaf) {
            ends.push(end);
            start = end;
        }
    }
    if start < leaves.len() { if merge { ends.pop(); } ends.push(leaves.len()); }
    let mut start = 0;
    ends.into_iter().map(|end| &leaves[std::mem::replace(&mut start, end)..end]).collect()
}

/// Sorts leaves, the least hash first. A hash leaves out the bytes that give the home, so the first leaves' homes are as
/// uniform as any.
fn by_hash(leaves: impl Iterator<Item = Address>) -> Vec<Address> {
    let mut sorted = Vec::from_iter(leaves);
    sorted.sort_unstable_by_key(Address::hash);
    sorted
}
