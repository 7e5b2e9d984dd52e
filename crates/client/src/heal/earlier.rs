//! Heals earlier versions: writes their lost leaves again, at the addresses where they look for them (R6).
//!
//! A leaf's home is its writer's choice, so the same data need not come to the same address again. While the grid
//! suspects a loss, a backup therefore compares each batch with the same part of all earlier versions of its key. A leaf
//! of theirs that has the hash of one in the batch is queried, and written if it is missing.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    future::ready,
    ops::Range,
    time::Duration,
};

use futures::{
    StreamExt,
    future::{join, join_all},
};
use gridvault_api::{Key, ListRequest, Root};
use gridvault_block::{Address, Child, ContentHash};

use super::lists::heal_lists;
use crate::{
    Error, Result,
    put::{
        base::{Matched, candidates::BaseHint},
        encode::{Encoder, seal},
        scan::leaf::{Block, Leaf},
    },
    sealer::Payload,
    subtrees::leaves_within,
    upload::{NewLeaf, Upload},
};

/// A backup heals at most this many versions: its own key's first, and of those the newest.
const MAX_VERSIONS: usize = 1024;
/// It looks for them among this many roots of a listing.
const MAX_LISTED: usize = 1 << 16;
const VERSIONS_AT_ONCE: usize = 16;
/// A part of a version with more leaves than this was cut by another program, and has none that a batch has.
pub(super) const MAX_LEAVES: usize = 1 << 16;
/// Nor has one with more pointer blocks than this. A planted tree can have dozens of them for each leaf.
const MAX_POINTERS: usize = MAX_LEAVES / 16;

pub(crate) struct Healer<'a> {
    upload: &'a Upload<'a>,
    hint: BaseHint<'a>,
    /// `None` until they have been listed.
    versions: Option<Vec<Root>>,
    /// Those that have been left out, since they have lost a pointer block.
    broken: Vec<Root>,
}

impl<'a> Healer<'a> {
    /// Heals `only` that version, or else all earlier ones. `None` if there is nothing to heal.
    pub fn new(upload: &'a Upload<'a>, hint: BaseHint<'a>, only: Option<&Root>) -> Option<Self> {
        let versions = only.map(|root| vec![root.clone()]);
        let may_be_lost = upload.client().gateways.faults(Duration::MAX).is_some_and(|it| it.loss_suspected);
        (versions.is_some() || may_be_lost).then_some(Self { upload, hint, versions, broken: Vec::new() })
    }

    /// Heals what the batch has the data for, and gives its new leaves the homes that they have in those versions.
    ///
    /// The backup does not depend on those. If one cannot be reached, or takes no write, it heals nothing more.
    pub async fn heal(&mut self, batch: &mut Matched, encoder: &Encoder<'_>) {
        if !self.versions.as_ref().is_some_and(Vec::is_empty)
            && let Err(error) = self.try_to_heal(batch, encoder).await
        {
            tracing::warn!(%error, "going on without healing earlier versions");
            self.versions = Some(Vec::new());
        }
    }

    /// Heals the versions' lists, once the stream has given all the leaves that it can. Returns the versions that have lost
    /// pointer blocks.
    pub async fn finish(self) -> Vec<Root> {
        let mut seen = BTreeSet::new();
        for root in self.versions.iter().flatten() {
            if let Err(error @ Error::TimedOut(_)) = heal_lists(self.upload, root, &mut seen).await {
                tracing::warn!(%error, "going on without healing the lists of earlier versions");
                return Vec::new();
            }
        }
        self.broken
    }

    async fn try_to_heal(&mut self, batch: &mut Matched, encoder: &Encoder<'_>) -> Result<()> {
        // An earlier version may have the whole form of a delta. A copy gives that, so that the backup can keep the delta.
        let mut copies = Vec::from_iter(batch.leaves().filter(|leaf| encoder.is_an_unchanged_delta(leaf)).cloned());
        let deltas = BTreeSet::from_iter(copies.iter().filter_map(Leaf::child).map(|delta| delta.address));
        let others = encoder.seal_all(batch.segments.iter_mut().collect(), |block| deltas.contains(block));
        join(others, seal(self.upload, copies.iter_mut().collect())).await;
        let leaves = batch.leaves().chain(&copies);
        let data = BTreeMap::from_iter(leaves.filter_map(|leaf| Some((leaf.hash(), leaf.body.payload()?.clone()))));
        if self.versions.is_none() {
            self.versions = Some(self.list_versions().await?);
        }
        if data.is_empty() {
            return Ok(());
        }

        let bytes: u64 = batch.leaves().map(|leaf| leaf.subtree().bytes).sum();
        let start = self.hint.offset.saturating_add(batch.offset);
        let near = start.saturating_sub(bytes)..start.saturating_add(bytes.saturating_mul(2));
        let is_shared = |leaf: &Address| data.contains_key(&leaf.hash()) && !self.upload.detour.avoids(leaf);
        let (mut shared, mut unreadable) = (BTreeSet::new(), Vec::new());
        for versions in self.versions.as_deref().unwrap_or_default().chunks(VERSIONS_AT_ONCE) {
            let found = join_all(versions.iter().map(|root| self.leaves_of(root, near.clone(), &data))).await;
            for (root, leaves) in versions.iter().zip(found) {
                match leaves {
                    Ok(leaves) => shared.extend(leaves.into_iter().filter(is_shared)),
                    Err(error @ Error::TimedOut(_)) => return Err(error),
                    Err(error) => {
                        unreadable.push(root.address);
                        self.broken.extend(matches!(error, Error::Broken(_)).then(|| root.clone()));
                    }
                }
            }
        }
        self.versions.iter_mut().for_each(|versions| versions.retain(|root| !unreadable.contains(&root.address)));
        let lost = self.upload.missing(shared.clone()).await?;
        let new_leaf = |address: Address| NewLeaf::at(address, data[&address.hash()].clone());
        self.upload.writer.write_leaves(lost.into_iter().map(new_leaf).collect()).await?;

        let stored = BTreeMap::from_iter(shared.into_iter().map(|address| (address.hash(), address)));
        for leaf in batch.leaves_mut() {
            if let Block::Named(child) = leaf.block
                && let Some(&address) = stored.get(&child.address.hash())
            {
                leaf.block = Block::Found(Child { address, ..child });
            }
        }
        Ok(())
    }

    async fn leaves_of(
        &self,
        root: &Root,
        range: Range<u64>,
        data: &BTreeMap<ContentHash, Payload>,
    ) -> Result<Vec<Address>> {
        // The top may be a leaf, which cannot be read if it is lost. No shorter stream is cut.
        let shortest_cut = self.upload.client().options.chunking.mean_leaf_bytes() as u64 * 3 / 2;
        if root.bytes < shortest_cut || data.contains_key(&root.address.hash()) {
            return Ok(vec![root.address]);
        }
        if range.start >= root.bytes {
            return Ok(Vec::new());
        }
        let leaves = leaves_within(self.upload.session, root, range, MAX_LEAVES, MAX_POINTERS).await?;
        Ok(leaves.into_iter().map(|leaf| leaf.child.address).collect())
    }

    /// The versions of the key, and of the keys that differ from it in a time.
    async fn list_versions(&self) -> Result<Vec<Root>> {
        let (client, key) = (self.upload.client(), self.hint.key);
        let mut roots = client.bases(key).await?;
        let series = roots.iter().filter(|root| root.key.differs_only_in_time(key));
        if let Some(prefix) = series.map(|root| before_the_time(key, &root.key)).min_by_key(|prefix| prefix.len()) {
            let request =
                ListRequest { prefix: prefix.into(), all_versions: true, partial: true, ..Default::default() };
            // A token that may not list still heals the bases.
            let listed = client.pages(request).take(MAX_LISTED).filter_map(|root| ready(root.ok()));
            let listed = listed.filter(|root| ready(root.key.differs_only_in_time(key)));
            roots.extend(listed.collect::<Vec<_>>().await);
        }
        roots.sort_by_key(|root| (root.key != *key, Reverse(root.time_ms)));
        let mut tops = BTreeSet::new();
        roots.retain(|root| {
            root.salt == self.upload.salt() && client.may_share_leaves(root) && tops.insert(root.address)
        });
        roots.truncate(MAX_VERSIONS);
        Ok(roots)
    }
}

/// For a backup that has no leaves to heal. It would take a pointer block over from its base with or without the list.
pub(crate) async fn heal_only_lists<'a>(upload: &'a Upload<'a>, hint: BaseHint<'a>, candidates: &[Root]) {
    let lacks_lists = upload.client().gateways.faults(Duration::MAX).is_some_and(|it| it.lacks_lists);
    if lacks_lists && candidates.iter().any(|root| root.facts.seal.is_some() || root.facts.has_deltas) {
        let healer = Healer { upload, hint, versions: None, broken: Vec::new() };
        match healer.list_versions().await {
            Ok(versions) => drop(Healer { versions: Some(versions), ..healer }.finish().await),
            Err(error) => tracing::warn!(%error, "going on without healing the lists of earlier versions"),
        }
    }
}

/// The start of `key`, up to the date or time in which it differs from `other`. All of it, if it does not differ.
fn before_the_time<'a>(key: &'a Key, other: &Key) -> &'a str {
    let mut pairs = key.as_str().char_indices().zip(other.as_str().chars());
    let Some(((end, _), _)) = pairs.find(|((_, own), other)| own != other) else { return key.as_str() };
    key.as_str()[..end].trim_end_matches(|it: char| it.is_ascii_digit() || "-_.:T".contains(it))
}
