//! Checks that the grid holds a tree, before a root may name it (R10).
//!
//! A receipt may be hours old, so the evidence is gathered after the request has come in. A roll call vouches for most
//! supernodes at once, and nearly always for all. If some have failed, the gateway *walks* the tree's pointer blocks, and
//! asks the leader about each block that lies in one of those. A small tree waits for no roll call: the gateway asks about
//! all its blocks. One that lies on few disks has [a roll call of its own](super::own_roll_call).

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use gridvault_api::{Error, IsAwaited, MAX_ADDRESSES, Result, SMALL_WRITE_BYTES};
use gridvault_block::{Address, Child, Height, Receipt, Subtree};
use gridvault_protocol::{manifest::Shape, map::Supernode, region::Region};
use gridvault_wire::leader::{Vouch, Word};

use super::{Gateway, read::Reader, router::by_supernode};
use crate::{admission::ReadClaim, fair_queue::Flow};

/// A tree is small if it has no more than one pointer block, this many bytes and [`SMALL_BLOCKS`] distinct blocks. Each of
/// those may cost 12 disks a read.
const SMALL_BYTES: u64 = SMALL_WRITE_BYTES as u64;
pub const SMALL_BLOCKS: usize = 12;
/// How many pointer blocks a walk reads at a time, if their children are leaves.
const LOWEST_AT_ONCE: usize = 256;
/// The same for the others. Their children wait in memory, so this bounds what a hostile tree can take.
const HIGHER_AT_ONCE: usize = 8;
/// The same for those whose children are deltas.
const OVER_DELTAS_AT_ONCE: usize = 32;
/// A query reads at most this many pointer blocks and deltas. A hit that needs more is withheld.
const MAX_READ_FOR_HITS: usize = 4 * MAX_ADDRESSES;
/// A walk remembers this many pointer blocks, so as not to read a repeated subtree again.
const MAX_REMEMBERED: usize = 1 << 14;

/// The pointer blocks and deltas of a tree that are still to be read, by level and height.
pub(super) struct Walk {
    pending: BTreeSet<(u8, u8, Address)>,
    seen: BTreeSet<Address>,
}

impl Walk {
    pub fn from(tops: &[Child]) -> Self {
        let mut walk = Self { pending: BTreeSet::new(), seen: BTreeSet::new() };
        walk.add(tops);
        walk
    }

    pub fn add(&mut self, children: &[Child]) {
        for Child { address, subtree } in children.iter().filter(|child| child.subtree.height.has_children()) {
            if self.seen.len() >= MAX_REMEMBERED {
                self.seen.clear();
            }
            if self.seen.insert(*address) {
                self.pending.insert((subtree.height.level(), subtree.height.0, *address));
            }
        }
    }

    /// Takes some of the lowest. Empty at the end.
    pub fn next(&mut self) -> Vec<Address> {
        let kind = |(level, height, _): &(u8, u8, Address)| (*level, Height(*height).has_deltas());
        let lowest = self.pending.first().map(kind);
        let count = match lowest {
            Some((0, _) | (1, false)) => LOWEST_AT_ONCE,
            Some((1, true)) => OVER_DELTAS_AT_ONCE,
            _ => HIGHER_AT_ONCE,
        };
        self.pending.extract_if(.., |it| Some(kind(it)) == lowest).take(count).map(|(.., address)| address).collect()
    }
}

impl Gateway {
    /// Succeeds if, for each block under `tops`, there was a moment after this call when nine working disks held it and no
    /// loss of it was known. Fails as `Lost` if one is lost, and with an error that says to retry if that is not known.
    pub(super) async fn check_trees(&self, tops: &[Child], is_awaited: IsAwaited<'_>) -> Result<()> {
        if let [top] = tops
            && let Some(blocks) = self.blocks_if_small(*top).await?
        {
            return self.check_blocks(blocks).await;
        }
        if self.passes_own_roll_call(tops).await {
            return Ok(());
        }
        let failed = &self.roll_calls.next(&self.router).await?.failed;
        if failed.is_empty() {
            return Ok(());
        }
        gridvault_protocol::mark("a tree that is walked");
        let mut walk = Walk::from(tops);
        let mut suspects = BTreeSet::from_iter(within(failed, tops));
        while let pointers @ [_, ..] = &walk.next()[..] {
            if !is_awaited() {
                return Err(Error::Unavailable("the client has hung up".into()));
            }
            for shape in self.shapes(pointers).await? {
                walk.add(shape.children());
                suspects.extend(needed(&shape).filter(|child| failed.contains(child)));
                if suspects.len() >= MAX_ADDRESSES {
                    self.check_blocks(std::mem::take(&mut suspects)).await?;
                }
            }
        }
        self.check_blocks(suspects).await
    }

    async fn blocks_if_small(&self, Child { address, subtree }: Child) -> Result<Option<BTreeSet<Address>>> {
        let mut blocks = BTreeSet::from([address]);
        match subtree.height {
            height if !height.has_children() => {}
            Height(1) if subtree.bytes <= SMALL_BYTES => {
                blocks.extend(self.shapes(&[address]).await?.iter().flat_map(needed));
            }
            _ => return Ok(None),
        }
        Ok(Some(blocks).filter(|blocks| blocks.len() <= SMALL_BLOCKS))
    }

    /// Like [`Self::check_trees`], for these blocks alone.
    pub(super) async fn check_blocks(&self, mut blocks: BTreeSet<Address>) -> Result<()> {
        let mut retries = self.router.retries();
        loop {
            let doubts = self.doubts(&blocks).await?;
            let Some(worst) = doubts.values().min_by_key(|error| error.is_retryable()) else { return Ok(()) };
            retries.pause(worst.clone()).await?;
            blocks = doubts.into_keys().collect();
        }
    }

    /// Asks each block's leader once, and returns the blocks for which it does not vouch.
    async fn doubts(&self, blocks: &BTreeSet<Address>) -> Result<BTreeMap<Address, Error>> {
        let (map, blocks) = (self.router.map.current()?, Vec::from_iter(blocks.iter().copied()));
        let ask = async |(supernode, indexes): (&Supernode, Vec<usize>)| {
            let addresses = Vec::from_iter(indexes.into_iter().map(|index| blocks[index]));
            let words =
                self.router.ask_leader(supernode, |leader| Vouch { leader, addresses: addresses.clone() }).await;
            let doubt = |(index, address): (usize, Address)| {
                let error = match words.as_ref().map(|words| words.get(index)) {
                    Ok(Some(Word::Held)) => return None,
                    Ok(Some(Word::Lost)) => lost(format!("block {address} is lost")),
                    Ok(_) => Error::Unavailable(format!("block {address} of this backup cannot be read just now")),
                    Err(error) => Error::Unavailable(format!("a block of this backup is out of reach: {error}")),
                };
                Some((address, error))
            };
            Vec::from_iter(addresses.into_iter().enumerate().filter_map(doubt))
        };
        let asks = Vec::from_iter(by_supernode(&map, blocks.iter().copied().enumerate())?.into_iter().map(ask));
        Ok(join_all(asks).await.into_iter().flatten().collect())
    }

    /// Reads the blocks' sizes and children from the logs. That takes its turn with the caller's other reads.
    pub(super) async fn shapes(&self, addresses: &[Address]) -> Result<Vec<Shape>> {
        let mut shapes = Vec::new();
        while let rest @ [first, ..] = &addresses[shapes.len()..] {
            let rest = &rest[..rest.len().min(LOWEST_AT_ONCE)];
            let flow = Flow { token: Some(self.grant.serial), stream: first.fingerprint() };
            let permit = self.read_admission.begin(ReadClaim { flow, first: None, blocks: rest.len() }).await?;
            let reader = self.reader(&permit.progress);
            let located = self.router.retries().run(|| Reader::shapes(&reader, rest)).await;
            permit.finish(located.as_ref().err());
            shapes.extend(located.map_err(|error| if let Error::NotFound(why) = error { lost(why) } else { error })?);
        }
        Ok(shapes)
    }

    /// Those of the hits that the caller must not rely on. This protects nothing, since the commit is checked. But a
    /// backup that learns of a loss only then has let go of the data that would heal it.
    ///
    /// While a supernode has failed, a hit is checked as a commit is. A pointer block over other pointer blocks is no hit
    /// then, so that no query walks far. Nor is one that has lost its list, so that the backup writes that again.
    pub(super) async fn unsafe_hits(&self, hits: Vec<Receipt>) -> Result<BTreeSet<Address>> {
        if hits.is_empty() {
            return Ok(BTreeSet::new());
        }
        let failed = &self.roll_calls.recent(&self.router).await?.failed;
        if failed.is_empty() {
            return Ok(BTreeSet::new());
        }
        let (high, low): (Vec<_>, Vec<_>) =
            hits.iter().map(Receipt::child).partition(|it| it.subtree.height.level() > 1);
        let mut withheld = BTreeSet::from_iter(high.iter().map(|it| it.address));
        withheld.extend(self.doubts(&within(failed, &low).collect()).await?.into_keys());
        let (mut walk, mut read, mut deltas) = (Walk::from(&low), 0, Vec::new());
        while let parents @ [_, ..] = &walk.next()[..] {
            read += parents.len();
            let shapes = if read <= MAX_READ_FOR_HITS { self.shapes(parents).await.ok() } else { None };
            let Some(shapes) = shapes else {
                withheld.extend(parents);
                continue;
            };
            let doubts = self.doubts(&shapes.iter().flat_map(|it| within(failed, it.children())).collect()).await?;
            for (parent, shape) in parents.iter().zip(&shapes) {
                if deltas.len() > MAX_READ_FOR_HITS
                    || shape.children().iter().any(|it| doubts.contains_key(&it.address))
                {
                    withheld.insert(*parent);
                    continue;
                }
                walk.add(shape.children());
                let below = shape.children().iter().filter(|child| child.subtree.height.has_children());
                deltas.extend(below.map(|delta| (delta.subtree.height.depth(), delta.address, *parent)));
            }
        }
        // A doubt rises from the shallowest deltas to all that are built on them.
        deltas.sort_unstable();
        for (_, delta, parent) in deltas {
            if withheld.contains(&delta) {
                withheld.insert(parent);
            }
        }
        Ok(withheld)
    }
}

/// The children without which a restore fails. It reads no list.
fn needed(shape: &Shape) -> impl Iterator<Item = Address> {
    shape.children().iter().filter(|child| child.subtree != Subtree::LIST).map(|child| child.address)
}

fn within<'a>(region: &'a Region, children: &'a [Child]) -> impl Iterator<Item = Address> + 'a {
    children.iter().map(|child| child.address).filter(|address| region.contains(address))
}

fn lost(why: String) -> Error {
    Error::Lost(format!("{why}, and this backup needs it; a new backup of the same data sends it again"))
}
