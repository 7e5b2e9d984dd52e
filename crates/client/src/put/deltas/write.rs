//! Encodes and writes the deltas of one batch. A leaf keeps its content until its delta has a receipt.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::join_all;
use gridvault_api::{Answer, NewBlock};
use gridvault_block::{Address, Child, Compressed, Height, Receipt, Subtree};
use gridvault_seal::Packer;

use super::recipe::Recipe;
use crate::{
    Result,
    put::{BlockRef, leaves::Leaf, segments::Batch, upload::Upload},
    sealer::LeafId,
};

const LEAVES_IN_JOB: usize = 32;
/// The deltas of this many segments, which is 128 MiB, share a home. They then lie together, and are read with few seeks.
const SEGMENTS_AT_HOME: u64 = 32;

struct Planned {
    id: LeafId,
    /// Where others would store it, who have not got its bases. `None` if it has not been sealed.
    whole: Option<Address>,
    content: Bytes,
    recipe: Recipe,
}

impl Planned {
    fn new(leaf: &Leaf, derived: &BTreeMap<Address, Receipt>) -> Option<Self> {
        let note = leaf.note.as_ref().filter(|_| !leaf.is_placed)?;
        let likeness = note.likeness.as_ref()?;
        let has_content = leaf.is_borrowed || !leaf.child.subtree.height.is_packed();
        if !has_content || !likeness.leaves.iter().all(|(old, _)| derived.contains_key(&old.address)) {
            return None;
        }
        let recipe = Recipe::choose(likeness, leaf.child.subtree.bytes)?;
        let whole = Some(leaf.child.address).filter(|_| !leaf.has_a_placeholder());
        Some(Self { id: note.id(), whole, content: leaf.data.clone()?, recipe })
    }

    fn encode(self, packer: &Packer) -> Option<(Self, Child, Bytes)> {
        let data = packer.delta(self.id.0, &self.content, &self.recipe.bases, &self.recipe.copies)?;
        let address = Address::of_packed(packer.salt, &self.recipe.bases, &data);
        let subtree = Subtree { height: Height::packed(self.recipe.depth()), bytes: self.content.len() as u64 };
        Some((self, Child { address, subtree }, data))
    }
}

impl Upload<'_> {
    /// Turns leaves into stored deltas, and adds their receipts to those that were `derived` from the base. All of those are
    /// renewed for as long as the result is kept.
    ///
    /// The gateway derives nothing while a block may be lost (R10), so no delta is written then.
    pub async fn write_deltas(
        &self,
        batch: &mut Batch,
        derived: &mut BTreeMap<Address, Receipt>,
    ) -> Result<Vec<BlockRef>> {
        let Some(series) = self.deltas.get() else { return Ok(Vec::new()) };
        series.trace(self, batch, derived).await;
        let leaves = batch.segments.iter().flat_map(|segment| &segment.children);
        let mut seen = BTreeSet::new();
        let mut planned =
            Vec::from_iter(leaves.filter_map(|leaf| Planned::new(leaf, derived)).filter(|it| seen.insert(it.id)));
        let new = batch
            .segments
            .iter()
            .flat_map(|segment| &segment.children)
            .filter(|leaf| !leaf.is_placed && leaf.note.is_some());
        let new_bytes = new.map(|leaf| leaf.child.subtree.bytes).sum();
        let saved_bytes = planned.iter().flat_map(|it| &it.recipe.copies).map(|copy| u64::from(copy.bytes)).sum();
        if !series.are_worth_it(new_bytes, saved_bytes) || planned.is_empty() {
            return Ok(Vec::new());
        }
        let table = &self.receipt_table;
        let bases = planned.iter().flat_map(|it| &it.recipe.bases).map(|base| base.address);
        let ancestors = BTreeSet::from_iter(bases.filter(|base| !derived.contains_key(base)));
        let mut held = Vec::from_iter(derived.keys().chain(&ancestors).map(|block| table.optional_ref(*block)));
        table.record(derived.values().copied());
        let wholes = Vec::from_iter(planned.iter().filter_map(|it| it.whole).filter(|_| !series.is_unshared()));
        let answers = self.probe(&Vec::from_iter(wholes.iter().copied().chain(ancestors))).await?;
        table.record(answers.values().filter_map(Answer::receipt).copied());
        series.note_probes(wholes.iter().map(|whole| answers[whole] == Answer::Missing));
        planned.retain(|it| it.whole.and_then(|whole| answers.get(&whole)).is_none_or(|it| *it == Answer::Missing));
        let Some(first) = planned.first() else { return Ok(held) };

        let client = &self.session.client;
        let stretch = batch.offset / (SEGMENTS_AT_HOME * client.options.chunking.mean_segment_bytes());
        let home = {
            let mut last = self.home_of_deltas.lock();
            last.take_if(|(last, _)| *last < stretch);
            last.get_or_insert((stretch, first.recipe.bases[0].address.home())).1
        };
        let mut jobs = Vec::new();
        while !planned.is_empty() {
            let (job, packer) =
                (Vec::from_iter(planned.drain(..planned.len().min(LEAVES_IN_JOB))), client.packer(self.salt));
            jobs.push(client.host.compute(move || Vec::from_iter(job.into_iter().filter_map(|it| it.encode(&packer)))));
        }
        let (mut blocks, mut deltas) = (Vec::new(), BTreeMap::new());
        for (Planned { id, recipe, .. }, mut delta, data) in join_all(jobs).await.into_iter().flatten() {
            let Some(children) = recipe.bases.iter().map(|base| table.receipt(&base.address)).collect() else {
                continue;
            };
            delta.address = delta.address.at(home);
            held.push(table.optional_ref(delta.address));
            blocks.push(NewBlock { address: delta.address, children, compressed: Compressed::packed(data) });
            deltas.insert(id, (delta, recipe.lineage));
        }
        match self.write_blocks(blocks).await {
            Err(error) if error.is_expired() => {}
            outcome => outcome?,
        }

        let receipts = Vec::from_iter(deltas.values().filter_map(|(delta, _)| table.receipt(&delta.address)));
        self.progress.new.add(receipts.iter().map(|receipt| receipt.subtree.bytes).sum());
        derived.extend(receipts.into_iter().map(|receipt| (receipt.address, receipt)));
        for leaf in batch.segments.iter_mut().flat_map(|segment| &mut segment.children).filter(|leaf| !leaf.is_placed) {
            if let Some((delta, lineage)) = leaf.id.and_then(|id| deltas.get(&id))
                && derived.contains_key(&delta.address)
            {
                (leaf.child, leaf.is_placed) = (*delta, true);
                leaf.note
                    .iter_mut()
                    .for_each(|note| note.entry = Some(note.entry_for(*delta, Some(lineage.clone()), true)));
            }
        }
        Ok(held)
    }
}
