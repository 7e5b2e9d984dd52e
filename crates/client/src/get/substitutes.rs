//! Reads a delta that has lost a base, from another version that has a leaf with the same content: a *substitute*.
//!
//! No backup can write the base again, since some of its bytes have been overwritten. But a delta names its content by a
//! hash, and the first backup after a loss stores that content whole. The other version need not be trusted.

use std::{cmp::Reverse, collections::BTreeSet, future::ready};

use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::Root;
use gridvault_block::{Address, Block};
use tokio::sync::OnceCell;

use super::fetch::{read, wanted};
use crate::{Error, Result, session::Session, subtrees::leaves_within, tree::Part};

/// So many of the newest versions are searched, of so many that are listed.
const MAX_VERSIONS: usize = 16;
const MAX_LISTED: usize = 1 << 16;
/// How far from the delta's own offset, in mean leaves. All versions are searched nearby before any is further off.
const DISTANCES: [usize; 3] = [4, 256, 16_384];
/// Only a leaf of the delta's size is read, and of those in one search the nearest so many.
const MAX_CANDIDATES: usize = 4;
const DELTAS_AT_ONCE: usize = 16;

pub(super) struct Substitutes {
    root: Root,
    others: OnceCell<Vec<Root>>,
}

impl Substitutes {
    pub fn for_version(root: &Root) -> Option<Self> {
        root.facts.has_deltas.then(|| Self { root: root.clone(), others: OnceCell::new() })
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
        for leaves in DISTANCES {
            let distance = (leaves * client.options.chunking.mean_leaf_bytes()) as u64;
            for other in others {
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
                        return Ok(Some(Block::leaf(block.data)));
                    }
                }
            }
        }
        Ok(None)
    }

    /// The versions that a new backup of the key would build on, and those of the key itself.
    async fn list(&self, session: &Session) -> Vec<Root> {
        let (client, own) = (&session.client, &self.root);
        let listed = client.list(own.key.as_str(), true).take(MAX_LISTED);
        let listed = listed.take_while(|it| ready(it.as_ref().is_ok_and(|root| root.key == own.key)));
        let mut roots: Vec<_> = listed.filter_map(|root| ready(root.ok())).collect().await;
        roots.sort_by_key(|root| Reverse(root.order()));
        let bases = client.bases(&own.key).await.unwrap_or_default();
        let mut tops = BTreeSet::from([own.address]);
        let is_of_use =
            |it: &Root| it.salt == own.salt && it.bytes > 0 && client.may_share_leaves(it) && tops.insert(it.address);
        bases.into_iter().chain(roots).filter(is_of_use).take(MAX_VERSIONS).collect()
    }
}

/// Another version may be broken too, or be no stream. It then has no substitute.
fn unless_timed_out<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(error @ Error::TimedOut(_)) => Err(error),
        outcome => Ok(outcome.unwrap_or_default()),
    }
}
