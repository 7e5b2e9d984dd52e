//! Checks that the grid holds a tree, before a root may name it or a client is told that it need not send it (R10).
//!
//! A check takes three steps. A roll call vouches for most supernodes at once, and nearly always for all. If it leaves some
//! unproven, the gateway *walks* the tree's pointer blocks, and asks the leader about each block that lies in one of those.
//! Meanwhile further roll calls may spare it the rest of the walk.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, future::join_all};
use gridvault_api::{Error, IsAwaited, MAX_ADDRESSES, Result};
use gridvault_block::{Address, Child, Subtree};
use gridvault_platform::Timed;
use gridvault_protocol::{manifest::Shape, map::Supernode, region::Region};
use gridvault_wire::leader::{Vouch, Word};
use tokio::time::sleep;

use super::{
    Gateway,
    read::Reader,
    roll_scope::Unproven,
    router::by_supernode,
    walk::{LOWEST_AT_ONCE, Met, Walk},
};
use crate::{admission::ReadClaim, fair_queue::Flow};

/// A query reads at most this many pointer blocks and deltas. A hit that needs more is withheld.
const MAX_READ_FOR_HITS: usize = 4 * MAX_ADDRESSES;

/// The blocks that must not be relied on, each with the reason: `Lost`, or else an error that says to retry.
pub(super) type Doubts = BTreeMap<Address, Error>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// A receipt may be hours old, so the evidence is gathered after the call. The trees stand or fall together, and a doubt
    /// that may pass is waited for.
    Commit,
    /// This protects nothing, since the commit is checked. But a backup that learns of a loss only then has let go of the
    /// data that would heal it. So a recent roll call will do, and each hit is judged by itself and at once.
    Hits,
}

impl Purpose {
    /// No restore reads a list. But a backup writes a lost list again only if its parent is no hit.
    fn needs(self, child: &Child) -> bool {
        self == Self::Hits || child.subtree != Subtree::LIST
    }

    /// Whether to read so many pointer blocks and deltas in all.
    fn may_read(self, blocks: usize) -> bool {
        self == Self::Commit || blocks <= MAX_READ_FOR_HITS
    }
}

impl Gateway {
    /// Returns the tops that are in doubt. For a commit, one stands for all.
    ///
    /// If a commit has none, then for each block under `tops` there was a moment after this call when nine working disks
    /// held it, and no loss of it was known.
    pub(super) async fn doubts(&self, tops: &[Child], purpose: Purpose, is_awaited: IsAwaited<'_>) -> Result<Doubts> {
        let (mut walk, mut doubts) = (Walk::default(), Doubts::new());
        let unproven = match purpose {
            _ if tops.is_empty() => return Ok(doubts),
            Purpose::Commit => {
                tops.iter().for_each(|top| walk.meet(*top, tops[0].address));
                let Unproven { region, may_pass_within } = self.unproven_for_commit(tops, &mut walk).await?;
                if let Some(wait) = may_pass_within.filter(|_| !region.is_empty()) {
                    let walking = sleep(wait).then(|()| self.walk(walk, &region, doubts, purpose, is_awaited).boxed());
                    return tokio::select! {
                        biased;
                        () = self.until_all_pass(region.clone()) => Ok(Doubts::new()),
                        doubts = walking => doubts,
                    };
                }
                region
            }
            Purpose::Hits => {
                let failed = self.roll_calls.recent(&self.router).await?.failed.clone();
                for top in tops.iter().filter(|_| !failed.is_empty()) {
                    match top.subtree.height.level() {
                        0 | 1 => walk.meet(*top, top.address),
                        _ => _ = doubts.insert(top.address, too_large()),
                    }
                }
                failed
            }
        };
        self.walk(walk, &unproven, doubts, purpose, is_awaited).await
    }

    /// Adds to `doubts` the tops of the walk's blocks in `unproven` for which no leader vouches.
    async fn walk(
        &self,
        mut walk: Walk,
        unproven: &Region,
        mut doubts: Doubts,
        purpose: Purpose,
        is_awaited: IsAwaited<'_>,
    ) -> Result<Doubts> {
        let _timed = Timed::begin(if purpose == Purpose::Commit { "walking a tree" } else { "walking hits" }, "");
        while !unproven.is_empty() {
            walk.met.retain(|met| unproven.contains(&met.block));
            let found = if walk.met.len() >= MAX_ADDRESSES || walk.is_at_the_end() && !walk.met.is_empty() {
                self.ask_about(std::mem::take(&mut walk.met), purpose).await?
            } else if walk.is_at_the_end() {
                break;
            } else if !is_awaited() {
                return Err(Error::Unavailable("the client has hung up".into()));
            } else if let Err(error) = self.descend(&mut walk, purpose).await {
                walk.next().iter().map(|parent| (parent.top, error.clone())).collect()
            } else {
                continue;
            };
            walk.give_up(|top| found.contains_key(top));
            doubts.extend(found);
        }
        Ok(doubts)
    }

    /// Fails with the reason if the trees are in doubt for a commit.
    pub(super) async fn check_trees(&self, tops: &[Child], is_awaited: IsAwaited<'_>) -> Result<()> {
        let _timed = Timed::begin("checking a tree", "");
        self.doubts(tops, Purpose::Commit, is_awaited).await?.into_values().next().map_or(Ok(()), Err)
    }

    /// Reads the walk's next blocks. After an error they are still the next.
    pub(super) async fn descend(&self, walk: &mut Walk, purpose: Purpose) -> Result<()> {
        let parents = Vec::from_iter(walk.next().iter().map(|parent| parent.block));
        if !purpose.may_read(walk.read + parents.len()) {
            return Err(too_large());
        }
        let needed = |shape: &Shape| shape.children().iter().copied().filter(|child| purpose.needs(child)).collect();
        walk.descend(self.shapes(&parents).await?.iter().map(needed).collect());
        Ok(())
    }

    /// Returns the tops of those `suspects` for which no leader vouches.
    async fn ask_about(&self, suspects: BTreeSet<Met>, purpose: Purpose) -> Result<Doubts> {
        let mut retries = self.router.retries();
        let mut doubts = self.ask_leaders(&suspects.iter().map(|met| met.block).collect()).await?;
        while purpose == Purpose::Commit
            && let Some(worst) = doubts.values().min_by_key(|error| error.is_retryable())
        {
            if let Err(error) = retries.pause(worst.clone()).await {
                doubts.values_mut().for_each(|doubt| *doubt = error.clone());
                break;
            }
            doubts = self.ask_leaders(&doubts.into_keys().collect()).await?;
        }
        Ok(suspects.iter().filter_map(|met| Some((met.top, doubts.get(&met.block)?.clone()))).collect())
    }

    /// Asks each block's leader once, and returns the blocks for which it does not vouch.
    async fn ask_leaders(&self, blocks: &BTreeSet<Address>) -> Result<Doubts> {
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
}

fn too_large() -> Error {
    Error::Unavailable("a query does not walk so far".into())
}

fn lost(why: String) -> Error {
    Error::Lost(format!("{why}, and this backup needs it; a new backup of the same data sends it again"))
}
