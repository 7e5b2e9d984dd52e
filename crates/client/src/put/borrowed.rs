//! Seals the leaves that have been given an address without being sealed, once it turns out that they may have to be sent.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use gridvault_api::Answer;
use gridvault_block::{Address, Receipt};

use super::{leaves::Leaf, segments::Segment, upload::Upload};
use crate::Result;

impl Upload<'_> {
    /// Whether the base has the leaf as a delta. Sealing it would give its whole form, which the grid does not have.
    pub fn is_an_unchanged_delta(&self, leaf: &Leaf) -> bool {
        // The cache knows that too, which helps if the base's pointer block is out of reach.
        let is_in_base = leaf.is_placed || self.deltas.get().is_some_and(|deltas| deltas.is_current);
        leaf.is_borrowed && leaf.child.subtree.height.has_deltas() && is_in_base
    }

    /// Asks for the unchanged deltas that have no `derived` receipt, as while a supernode fails roll calls. The gateway then
    /// gives a hit only on a delta whose bases it has checked too (R10).
    pub async fn query_deltas(&self, segments: &mut [Segment], derived: &mut BTreeMap<Address, Receipt>) -> Result<()> {
        let unproven =
            segments.iter().filter(|it| it.in_base.is_none_or(|parent| !derived.contains_key(&parent.address)));
        let deltas = unproven.flat_map(|segment| &segment.children).filter(|leaf| self.is_an_unchanged_delta(leaf));
        let mut asked = BTreeSet::from_iter(deltas.map(|leaf| leaf.child.address));
        asked.retain(|delta| !derived.contains_key(delta) && !self.detour.avoids(delta));
        let answers = self.probe(&Vec::from_iter(asked)).await?;
        derived.extend(answers.values().filter_map(Answer::receipt).map(|hit| (hit.address, *hit)));
        for leaf in segments.iter_mut().flat_map(|segment| &mut segment.children) {
            leaf.is_placed |= matches!(answers.get(&leaf.child.address), Some(Answer::Stored(_)));
        }
        Ok(())
    }

    /// Afterwards no leaf holds content in the place of its block's data, unless it or its parent `is_proven` to be stored.
    pub async fn seal_borrowed(&self, segments: &mut [Segment], is_proven: impl Fn(&Address) -> bool + Sync) {
        let unproven = segments.iter_mut().filter(|it| it.in_base.is_none_or(|parent| !is_proven(&parent.address)));
        let is_due = |leaf: &&mut Leaf| leaf.is_borrowed && !is_proven(&leaf.child.address);
        let due = unproven.map(|segment| Vec::from_iter(segment.children.iter_mut().filter(is_due)));
        let sealing = Vec::from_iter(due.map(|leaves| self.seal(leaves)));
        join_all(sealing).await;
    }

    pub async fn seal(&self, leaves: Vec<&mut Leaf>) {
        let contents = Vec::from_iter(leaves.iter().filter_map(|leaf| leaf.id.zip(leaf.data.clone())));
        if contents.is_empty() {
            return;
        }
        self.progress.sealed.add(contents.iter().map(|(_, content)| content.len() as u64).sum());
        let sealer = self.sealer.clone();
        let seal = move || BTreeMap::from_iter(contents.into_iter().map(|(id, content)| (id, sealer.leaf(content))));
        let sealed = self.session.client.host.compute(seal).await;
        for leaf in leaves {
            let Some(made) = leaf.id.and_then(|id| sealed.get(&id)) else { continue };
            // The content does not give a block that is a delta, or that another zstd has compressed.
            if !leaf.is_placed || made.child.address.hash() != leaf.child.address.hash() {
                (leaf.child, leaf.is_placed) = (made.child, false);
            }
            (leaf.data, leaf.is_borrowed) = (leaf.data.take().and(made.data.clone()), false);
        }
    }
}
