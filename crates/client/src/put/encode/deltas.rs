//! Stores the changed leaves of a batch as their differences from leaves of the base (`docs/deltas.md`). A leaf keeps its
//! content until its delta has a receipt.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::future::join_all;
use gridvault_api::Answer;
use gridvault_block::{Address, Home};
use parking_lot::Mutex;

use super::{proven::Proven, trace::trace};
use crate::{
    Chunking, Result,
    put::{
        base::Matched,
        recall::recipe::Recipe,
        scan::leaf::{Block, Leaf},
    },
    sealer::{LeafId, Made, Sealer},
    upload::{BlockRef, Outgoing, Upload},
};

const LEAVES_IN_JOB: usize = 32;
/// The deltas of this many segments, which is 128 MiB, share a home. They then lie together, and are read with few seeks.
const SEGMENTS_AT_HOME: u64 = 32;
/// A series begins to have deltas once they save this many leaves in one backup.
const LEAST_SAVED_LEAVES: u64 = 4;
/// A backup writes deltas only while they save this part of all that is new in it. Each batch's deltas take a write of their
/// own, and a restore must read their bases.
const LEAST_SAVED_SHARE: u64 = 4;
/// Where much is new, it takes nearly this part. The mere edges of long runs of new data can save a quarter.
const SAVED_SHARE_OF_MUCH: u64 = 3;
/// A batch whose deltas save this many leaves has them anyway, as when many logs have grown.
const AMPLY_SAVED_LEAVES: u64 = 16;

struct Planned {
    id: LeafId,
    /// Where others would store it, who have not got its bases. `None` if it has not been sealed.
    whole: Option<Address>,
    content: Bytes,
    recipe: Recipe,
}

impl Planned {
    fn new(leaf: &Leaf, proven: &Proven) -> Option<Self> {
        let note = leaf.note.as_ref().filter(|_| !leaf.is_found())?;
        let likeness = note.likeness.as_ref().filter(|it| it.leaves.iter().all(|(old, _)| proven.has(&old.address)))?;
        let content = leaf.body.content()?.clone();
        let recipe = Recipe::choose(likeness, leaf.subtree().bytes)?;
        Some(Self { id: note.id(), whole: leaf.child().map(|whole| whole.address), content, recipe })
    }

    fn encode(self, sealer: &Sealer) -> Option<(Self, Made)> {
        let delta = sealer.delta(self.id, &self.content, &self.recipe.bases, &self.recipe.copies)?;
        Some((self, delta))
    }
}

/// What a backup's batches so far say of whether deltas pay.
struct Tally {
    chunking: Chunking,
    base_has_deltas: bool,
    /// The bytes of the new leaves.
    new: u64,
    /// Those of them that deltas could save.
    saved: u64,
    /// How many leaves in a row have been asked for in their whole form, in vain.
    missed_probes: usize,
}

impl Tally {
    /// Whether a batch that has been counted is to have deltas, if they save so many bytes. A version without any can be healed
    /// from its data, which is worth more than the few leaves at the edges of what is new.
    fn are_worth_it(&self, saved_bytes: u64) -> bool {
        let Self { new, saved, .. } = *self;
        let [least, ample] =
            [LEAST_SAVED_LEAVES, AMPLY_SAVED_LEAVES].map(|it| it * self.chunking.mean_leaf_bytes() as u64);
        let share = (new / LEAST_SAVED_SHARE).max((new / SAVED_SHARE_OF_MUCH).saturating_sub(ample));
        saved_bytes >= ample || (saved >= share && (self.base_has_deltas || saved >= least))
    }

    /// Whether the stream's changes seem to be its own, so that it is no use asking the grid for their whole forms.
    fn is_unshared(&self) -> bool {
        self.base_has_deltas || self.missed_probes >= self.chunking.mean_children()
    }
}

/// Several batches use it at once.
pub(super) struct Deltas<'a> {
    upload: &'a Upload<'a>,
    tally: Mutex<Tally>,
    /// For the scan: the next changed leaf is likely to become a delta, and nobody will ask for its whole form.
    pub are_expected: Arc<AtomicBool>,
    has_failed_to_trace: AtomicBool,
    /// The last stretch of the stream that had deltas, and their home.
    home: Mutex<Option<(u64, Home)>>,
}

impl<'a> Deltas<'a> {
    pub fn new(upload: &'a Upload<'a>, base_has_deltas: bool) -> Self {
        let chunking = upload.client().options.chunking;
        Self {
            upload,
            tally: Mutex::new(Tally { chunking, base_has_deltas, new: 0, saved: 0, missed_probes: 0 }),
            are_expected: Arc::new(base_has_deltas.into()),
            has_failed_to_trace: false.into(),
            home: Mutex::default(),
        }
    }

    /// Where the latest deltas have gone.
    pub fn home(&self) -> Option<Home> {
        self.home.lock().map(|(_, home)| home)
    }

    /// Turns leaves into stored deltas, and adds their receipts to those that are `proven`. All of those are renewed for as
    /// long as the result is kept.
    ///
    /// The gateway derives nothing while a block may be lost (R10), so no delta is written then.
    pub async fn write(&self, batch: &mut Matched, proven: &mut Proven) -> Result<Vec<BlockRef>> {
        let mut planned = self.plan(batch, proven).await;
        if planned.is_empty() {
            return Ok(Vec::new());
        }
        let table = &self.upload.receipts;
        let bases = planned.iter().flat_map(|it| &it.recipe.bases).map(|base| base.address);
        let ancestors = BTreeSet::from_iter(bases.filter(|base| !proven.has(base)));
        let needed = proven.receipts().map(|receipt| receipt.address).chain(ancestors.iter().copied());
        let mut held = Vec::from_iter(needed.map(|block| table.optional_ref(block)));
        table.record(proven.receipts());
        self.probe(&mut planned, ancestors).await?;
        let Some(first) = planned.first() else { return Ok(held) };

        let home = self.home_for(batch.offset, first.recipe.bases[0].address.home());
        let (mut blocks, mut deltas) = (Vec::new(), BTreeMap::new());
        for (Planned { id, recipe, .. }, Made { child: mut delta, payload }) in self.encode(planned).await {
            let Some(bases) = recipe.bases.iter().map(|base| table.receipt(&base.address)).collect() else { continue };
            delta.address = delta.address.at(home);
            held.push(table.optional_ref(delta.address));
            blocks.push(Outgoing::leaf(delta.address, bases, payload));
            deltas.insert(id, (delta, recipe.lineage));
        }
        match self.upload.writer.write_blocks(blocks).await {
            Err(error) if error.is_expired() => {}
            outcome => outcome?,
        }

        let receipts = Vec::from_iter(deltas.values().filter_map(|(delta, _)| table.receipt(&delta.address)));
        self.upload.progress.new.add(receipts.iter().map(|receipt| receipt.subtree.bytes).sum());
        proven.add(receipts);
        for leaf in batch.leaves_mut().filter(|leaf| !leaf.is_found()) {
            if let Some((delta, lineage)) = leaf.id.and_then(|id| deltas.get(&id))
                && proven.has(&delta.address)
            {
                leaf.block = Block::Found(*delta);
                leaf.note.iter_mut().for_each(|note| note.set_delta(*delta, lineage.clone()));
            }
        }
        Ok(held)
    }

    /// Empty unless the batch's deltas are worth it.
    async fn plan(&self, batch: &mut Matched, proven: &Proven) -> Vec<Planned> {
        if !self.has_failed_to_trace.load(Relaxed)
            && let Err(error) = trace(self.upload, batch, proven).await
        {
            tracing::debug!(%error, "going on without the lineages of old deltas");
            self.has_failed_to_trace.store(true, Relaxed);
        }
        let mut seen = BTreeSet::new();
        let planned = batch.leaves().filter_map(|leaf| Planned::new(leaf, proven));
        let planned = Vec::from_iter(planned.filter(|it| seen.insert(it.id)));
        let new = batch.leaves().filter(|leaf| !leaf.is_found() && leaf.note.is_some());
        let new: u64 = new.map(|leaf| leaf.subtree().bytes).sum();
        let saved = planned.iter().flat_map(|it| &it.recipe.copies).map(|copy| u64::from(copy.bytes)).sum();
        self.count(|tally| (tally.new, tally.saved) = (tally.new + new, tally.saved + saved));
        if self.tally.lock().are_worth_it(saved) { planned } else { Vec::new() }
    }

    /// Gets receipts for the `ancestors`, and drops the leaves that another client has stored whole.
    async fn probe(&self, planned: &mut Vec<Planned>, ancestors: BTreeSet<Address>) -> Result<()> {
        let is_unshared = self.tally.lock().is_unshared();
        let wholes = Vec::from_iter(planned.iter().filter_map(|it| it.whole).filter(|_| !is_unshared));
        let answers = self.upload.probe(&Vec::from_iter(wholes.iter().copied().chain(ancestors))).await?;
        self.upload.receipts.record(answers.values().filter_map(Answer::receipt).copied());
        let in_a_row = |misses, whole| if answers[whole] == Answer::Missing { misses + 1 } else { 0 };
        self.count(|tally| tally.missed_probes = wholes.iter().fold(tally.missed_probes, in_a_row));
        planned.retain(|it| it.whole.and_then(|whole| answers.get(&whole)).is_none_or(|it| *it == Answer::Missing));
        Ok(())
    }

    fn count(&self, change: impl FnOnce(&mut Tally)) {
        let mut tally = self.tally.lock();
        change(&mut tally);
        self.are_expected.store(tally.is_unshared() && tally.are_worth_it(0), Relaxed);
    }

    /// The home for the deltas at `offset`. The first of each stretch go to the one that is `offered`.
    fn home_for(&self, offset: u64, offered: Home) -> Home {
        let stretch = offset / (SEGMENTS_AT_HOME * self.upload.client().options.chunking.mean_segment_bytes());
        let mut last = self.home.lock();
        last.take_if(|(last, _)| *last < stretch);
        last.get_or_insert((stretch, offered)).1
    }

    async fn encode(&self, mut planned: Vec<Planned>) -> Vec<(Planned, Made)> {
        let mut jobs = Vec::new();
        while !planned.is_empty() {
            let (job, sealer) =
                (Vec::from_iter(planned.drain(..planned.len().min(LEAVES_IN_JOB))), self.upload.sealer.clone());
            let encode = move || Vec::from_iter(job.into_iter().filter_map(|it| it.encode(&sealer)));
            jobs.push(self.upload.client().host.compute(encode));
        }
        join_all(jobs).await.into_iter().flatten().collect()
    }
}
