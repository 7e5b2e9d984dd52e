//! Reads a delta that has lost a base, from another version that has a leaf with the same content: a *substitute*.
//!
//! No backup can write the base again, since some of its bytes have been overwritten. But a delta names its content by a
//! hash, and the first backup after a loss stores that content whole, as does a version's [spare](Root::spare_key). Neither
//! need be trusted.

use std::{
    collections::BTreeSet,
    future::ready,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{ListRequest, Root, Shelf};
use gridvault_block::{Address, Block};
use tokio::sync::OnceCell;

use super::fetch::{read, wanted};
use crate::{Error, Result, session::Session, subtrees::leaves_within, tree::Part};

const MAX_LISTED: usize = 1 << 16;
/// How far from the delta's own offset, in mean leaves, and in how many versions. All are searched nearby before any is
/// further off.
const DISTANCES: [(usize, usize); 3] = [(4, MAX_LISTED), (256, 1024), (16_384, 16)];
/// Only a leaf of the delta's size is read, and of those in one search the nearest so many.
const MAX_CANDIDATES: usize = 4;
const DELTAS_AT_ONCE: usize = 16;

pub(super) struct Substitutes {
    root: Root,
    others: OnceCell<Vec<Root>>,
    /// The place of the one that had the last substitute, and most likely has the next.
    favourite: AtomicUsize,
}

impl Substitutes {
    pub fn for_version(root: &Root) -> Option<Self> {
        root.facts.has_deltas.then(|| Self { root: root.clone(), others: OnceCell::new(), favourite: 0.into() })
    }

    pub fn only_from(root: &Root, other: Root) -> Self {
        Self { root: root.clone(), others: vec![other].into(), favourite: 0.into() }
    }

    /// The content of each delta among `leaves`. Fails if one can be read neither from its bases nor from a substitute.
    pub async fn read_deltas(&self, session: &Session, leaves: &[Part]) -> Result<Vec<(Address, Block)>> {
        let deltas = Vec::from_iter(leaves.iter().copied().filter(|leaf| leaf.child.subtree.height.has_deltas()));
        stream::iter(deltas).map(|delta| self.read_delta(session, delta)).buffered(DELTAS_AT_ONCE).try_collect().await
    }

    async fn read_delta(&self, session: &Session, delta: Part) -> Result<(Address, Block)> {
        let block = match read(session, self.root.salt, &wanted([&delta])).await {
            Err(broken @ Error::Broken(_)) => self.find(session, delta).await?.ok_or(broken)?,
            read => read?.swap_remove(0),
        };
        Ok((delta.child.address, block))
    }

    async fn find(&self, session: &Session, delta: Part) -> Result<Option<Block>> {
        let (client, salt) = (&session.client, self.root.salt);
        let packed = read(&Session::leaving_packed(client), salt, &wanted([&delta])).await?.swap_remove(0);
        let (others, mut tried) =
            (self.others.get_or_init(|| self.list(session)).await, BTreeSet::from([delta.child.address]));
        for (leaves, versions) in DISTANCES {
            let distance = (leaves * client.options.chunking.mean_leaf_bytes()) as u64;
            let (all, favourite) = (others.iter().enumerate(), self.favourite.load(Relaxed));
            let mut order = Vec::from_iter(all.filter(|(place, _)| *place < versions || *place == favourite));
            order.sort_by_key(|(place, _)| *place != favourite);
            for (place, other) in order {
                let centre = delta.offset.min(other.bytes);
                let near = centre.saturating_sub(distance)..centre.saturating_add(distance).min(other.bytes);
                let found = leaves_within(session, other, near, 8 * leaves + 64, leaves + 64).await;
                let mut candidates = unless_timed_out(found)?;
                candidates.retain(|it| {
                    it.child.subtree.bytes == delta.child.subtree.bytes && !tried.contains(&it.child.address)
                });
                candidates.sort_by_key(|it| it.offset.abs_diff(delta.offset));
                candidates.truncate(MAX_CANDIDATES);
                for candidate in candidates {
                    tried.insert(candidate.child.address);
                    if let Some(block) = unless_timed_out(read(session, salt, &wanted([&candidate])).await)?.pop()
                        && client.packer(salt).is_content_of(&packed.data, &packed.children, &block.data)
                    {
                        self.favourite.store(place, Relaxed);
                        return Ok(Some(Block::leaf(block.data)));
                    }
                }
            }
        }
        Ok(None)
    }

    /// The version's spares, the versions that a new backup of the key would build on, and all of its series: first those
    /// that have followed it, in their order.
    async fn list(&self, session: &Session) -> Vec<Root> {
        let (client, own) = (&session.client, &self.root);
        let list = |prefix: String, for_one_key: bool, shelf| {
            let partial = !for_one_key;
            let request = ListRequest { prefix, all_versions: true, for_one_key, partial, shelf, ..Default::default() };
            let listed = client.pages(request).take(MAX_LISTED).take_while(|root| ready(root.is_ok()));
            listed.filter_map(|root| ready(root.ok())).boxed().collect::<Vec<_>>()
        };
        let spares = match own.spare_key() {
            Ok(key) => list(key.to_string(), false, Shelf::Unfinished).await,
            Err(_) => Vec::new(),
        };
        let mut roots = match own.key.before_moment() {
            Some(prefix) => list(prefix.into(), false, Shelf::Versions).await,
            None => list(own.key.to_string(), true, Shelf::Versions).await,
        };
        roots.retain(|root| root.key == own.key || root.key.differs_only_in_moment(&own.key));
        roots.sort_by_key(|root| (root.time_ms < own.time_ms, root.time_ms.abs_diff(own.time_ms)));
        let bases = client.bases(&own.key).await.unwrap_or_default();
        let mut tops = BTreeSet::from([own.address]);
        let is_of_use =
            |it: &Root| it.salt == own.salt && it.bytes > 0 && client.may_share_leaves(it) && tops.insert(it.address);
        spares.into_iter().chain(bases).chain(roots).filter(is_of_use).collect()
    }
}

/// Another version may be broken too, or be no stream. It then has no substitute.
fn unless_timed_out<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(error @ Error::TimedOut(_)) => Err(error),
        outcome => Ok(outcome.unwrap_or_default()),
    }
}
