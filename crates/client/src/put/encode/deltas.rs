//! Turns the changed leaves of a batch into their differences from leaves of the base (`docs/deltas.md`). They are written
//! with their wave.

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
use gridvault_block::Address;
use parking_lot::Mutex;

use super::{proven::Proven, trace::trace};
use crate::{
    Chunking, Result,
    put::{
        base::Matched,
        recall::recipe::Recipe,
        scan::leaf::{Block, Leaf},
    },
    sealer::{LeafId, Made, Payload, Sealer},
    upload::{BlockRef, Upload},
};

const LEAVES_IN_JOB: usize = 32;
/// A series begins to have deltas once they save this many leaves in one backup.
const LEAST_SAVED_LEAVES: u64 = 4;
/// A backup writes deltas only while they save this part of all that is new in it, since a restore must read their
/// bases.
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

/// A delta that has yet to be written.
pub(super) struct Delta {
    pub payload: Payload,
    /// They have receipts, which are renewed from here on.
    pub bases: Vec<BlockRef>,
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
}

impl<'a> Deltas<'a> {
    pub fn new(upload: &'a Upload<'a>, base_has_deltas: bool) -> Self {
        let chunking = upload.client().options.chunking;
        Self {
            upload,
            tally: Mutex::new(Tally { chunking, base_has_deltas, new: 0, saved: 0, missed_probes: 0 }),
            are_expected: Arc::new(base_has_deltas.into()),
            has_failed_to_trace: false.into(),
        }
    }

    /// Turns leaves into deltas, and returns those. Each is at the home of its first base, until its wave has one.
    ///
    /// The gateway derives nothing while a block may be lost (R10), so no delta is made then.
    pub async fn make(&self, batch: &mut Matched, proven: &Proven) -> Result<BTreeMap<Address, Delta>> {
        let (mut planned, mut deltas) = (self.plan(batch, proven).await, BTreeMap::new());
        if planned.is_empty() {
            return Ok(deltas);
        }
        let table = &self.upload.receipts;
        let bases = BTreeSet::from_iter(planned.iter().flat_map(|it| &it.recipe.bases).map(|base| base.address));
        let _renewed = Vec::from_iter(bases.iter().map(|base| table.optional_ref(*base)));
        table.record(bases.iter().filter_map(|base| proven.get(base)));
        self.probe(&mut planned, bases.into_iter().filter(|base| !proven.has(base)).collect()).await?;
        planned.retain(|it| it.recipe.bases.iter().all(|base| table.receipt(&base.address).is_some()));

        let mut made = BTreeMap::new();
        for (Planned { id, recipe, .. }, Made { child: mut delta, payload }) in self.encode(planned).await {
            delta.address = delta.address.at(recipe.bases[0].address.home());
            let bases = recipe.bases.iter().map(|base| table.block_ref(base.address)).collect();
            deltas.insert(delta.address, Delta { payload, bases });
            made.insert(id, (delta, recipe.lineage));
        }
        for leaf in batch.leaves_mut().filter(|leaf| !leaf.is_found()) {
            if let Some((delta, lineage)) = leaf.id.and_then(|id| made.get(&id)) {
                leaf.block = Block::Found(*delta);
                leaf.note.iter_mut().for_each(|note| note.set_delta(*delta, lineage.clone()));
            }
        }
        Ok(deltas)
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
