//! Checks that the grid holds a tree, before a root may name it (R10).
//!
//! A receipt may be hours old, so the evidence is gathered after the request has come in. A roll call vouches for most
//! supernodes at once, and nearly always for all. If some have failed, the gateway *walks* the tree's pointer blocks, and
//! asks the leader about each block that lies in one of those. A small tree waits for no roll call: the gateway asks about
//! all its blocks.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use gridvault_api::{Error, IsAwaited, MAX_ADDRESSES, Result, SMALL_WRITE_BYTES};
use gridvault_block::{Address, Child, Receipt};
use gridvault_protocol::{manifest::Shape, map::Supernode, region::Region};
use gridvault_wire::leader::{Vouch, Word};

use super::{Gateway, read::Reader, read_admission::ReadClaim, router::by_supernode};
use crate::fair_queue::Flow;

/// A tree is small if it has no more than one pointer block, this many bytes and [`SMALL_BLOCKS`] distinct blocks. Each of
/// those may cost 12 disks a read.
const SMALL_BYTES: u64 = SMALL_WRITE_BYTES as u64;
pub const SMALL_BLOCKS: usize = 12;
/// How many pointer blocks a walk reads at a time, if their children are leaves.
const LOWEST_AT_ONCE: usize = 256;
/// The same for the others. Their children wait in memory, so this bounds what a hostile tree can take.
const HIGHER_AT_ONCE: usize = 8;
/// A walk remembers this many pointer blocks, so as not to read a repeated subtree again.
const MAX_REMEMBERED: usize = 1 << 14;

/// The pointer blocks of a tree that are still to be read, by height.
struct Walk {
    pending: BTreeSet<(u8, Address)>,
    seen: BTreeSet<Address>,
}

impl Walk {
    fn from(tops: &[Child]) -> Self {
        let mut walk = Self { pending: BTreeSet::new(), seen: BTreeSet::new() };
        walk.add(tops);
        walk
    }

    fn add(&mut self, children: &[Child]) {
        for Child { address, subtree } in children.iter().filter(|child| child.subtree.height > 0) {
            if self.seen.len() >= MAX_REMEMBERED {
                self.seen.clear();
            }
            if self.seen.insert(*address) {
                self.pending.insert((subtree.height, *address));
            }
        }
    }

    /// Takes some of the lowest. Empty at the end.
    fn next(&mut self) -> Vec<Address> {
        let count = if self.pending.first().is_some_and(|it| it.0 == 1) { LOWEST_AT_ONCE } else { HIGHER_AT_ONCE };
        let height = self.pending.first().map(|(height, _)| *height);
        let lowest = self.pending.extract_if(.., |it| Some(it.0) == height).take(count);
        lowest.map(|(_, address)| address).collect()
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
                suspects.extend(within(failed, shape.children()));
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
            0 => {}
            1 if subtree.bytes <= SMALL_BYTES => {
                blocks.extend(self.shapes(&[address]).await?.iter().flat_map(Shape::children).map(|leaf| leaf.address));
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
    /// then, so that no query walks far.
    pub(super) async fn unsafe_hits(&self, hits: Vec<Receipt>) -> Result<BTreeSet<Address>> {
        if hits.is_empty() {
            return Ok(BTreeSet::new());
        }
        let failed = &self.roll_calls.recent(&self.router).await?.failed;
        if failed.is_empty() {
            return Ok(BTreeSet::new());
        }
        let of_height =
            |height| Vec::from_iter(hits.iter().filter(|it| it.subtree.height == height).map(|it| it.address));
        let mut withheld = BTreeSet::from_iter(hits.iter().filter(|it| it.subtree.height > 1).map(|it| it.address));
        let own = BTreeSet::from_iter(hits.iter().map(|hit| hit.address).filter(|hit| failed.contains(hit)));
        withheld.extend(self.doubts(&own).await?.into_keys());
        for pointers in of_height(1).chunks(LOWEST_AT_ONCE) {
            let Ok(shapes) = self.shapes(pointers).await else {
                withheld.extend(pointers);
                continue;
            };
            let doubts = self.doubts(&shapes.iter().flat_map(|it| within(failed, it.children())).collect()).await?;
            let is_doubted = |shape: &Shape| shape.children().iter().any(|leaf| doubts.contains_key(&leaf.address));
            withheld.extend(pointers.iter().zip(&shapes).filter(|(_, shape)| is_doubted(shape)).map(|it| it.0));
        }
        Ok(withheld)
    }
}

fn within<'a>(region: &'a Region, children: &'a [Child]) -> impl Iterator<Item = Address> + 'a {
    children.iter().map(|child| child.address).filter(|address| region.contains(address))
}

fn lost(why: String) -> Error {
    Error::Lost(format!("{why}, and this backup needs it; a new backup of the same data sends it again"))
}
