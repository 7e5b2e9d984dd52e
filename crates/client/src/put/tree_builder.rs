//! Gathers a stream's blocks into waves, has their homes chosen, and builds the Merkle tree over them.
//!
//! A *wave* is a group of pointer blocks that are stored together, with the new leaves under them. What a batch takes
//! over from the base holds no data and so little of the window, and a wave of a later night spans many batches.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::Placement;
use gridvault_block::Address;
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender},
    time::{Instant, timeout, timeout_at},
};

use super::{
    homes::Homes,
    leaves::Leaf,
    segments::LINGER,
    upload::{Lookup, Parent, Pending, Run, Upload, Wave},
};
use crate::{
    Result,
    tree::{Builder, Closing, Pointer},
};

/// A wave spans at most about this many segments, which is 128 MiB of the stream. Changes that are further apart have
/// little to do with each other: in one bundle, the shared ones would be hidden among the client's own.
const SEGMENTS_IN_WAVE: u64 = 32;

/// Under grouped placement, a wave that is not full is sent only once its source has been idle for this long. Small waves
/// find less of what other clients have stored, so a source that is merely slow must not make them.
const IDLE: Duration = Duration::from_secs(5);

pub(super) struct TreeBuilder<'a> {
    upload: &'a Upload<'a>,
    /// `None` under exact placement.
    homes: Option<Homes<'a>>,
    builder: Builder<Pending>,
    /// The pointer blocks of the next wave.
    parents: Vec<Parent>,
    /// How full the last wave was, if time cut it short. The next ends where that one would have. Otherwise all later
    /// waves would shift, and another backup of the same data would miss each bundle's part before its head's wave.
    filled: usize,
}

impl<'a> TreeBuilder<'a> {
    pub fn new(upload: &'a Upload<'a>, placement: Placement) -> Self {
        Self {
            upload,
            homes: (placement == Placement::Grouped).then(|| Homes::new(upload)),
            builder: Builder::new(upload.session.client.options.chunking, upload.salt),
            parents: Vec::new(),
            filled: 0,
        }
    }

    /// Returns the top block, once every block under it has been passed on in a wave.
    pub async fn run(mut self, mut runs: UnboundedReceiver<Run>, waves: UnboundedSender<Wave>) -> Result<Pending> {
        let mut is_first = true;
        loop {
            let (run, is_last) = self.gather(&mut runs, is_first).await;
            let is_whole_tree = std::mem::take(&mut is_first) && is_last;
            let (mut blocks, share) = run.map_or((Vec::new(), None), |run| (run.blocks, Some(run.share)));
            if let Some(homes) = &mut self.homes {
                homes.place(&mut blocks, is_last).await?;
            }
            blocks.into_iter().for_each(|block| self.push(block));
            let top = is_last.then(|| self.close());
            // The receiver is dropped only when the whole backup ends.
            drop(waves.send(Wave { parents: std::mem::take(&mut self.parents), share, is_whole_tree }));
            if let Some(top) = top {
                return Ok(top);
            }
        }
    }

    /// Returns the blocks of the next wave, and whether the stream ends with them.
    async fn gather(&mut self, runs: &mut UnboundedReceiver<Run>, is_first: bool) -> (Option<Run>, bool) {
        let Some(mut wave) = runs.recv().await else { return (None, true) };
        let options = self.upload.session.client.options;
        let (due, mut new_leaves, mut bytes) = (Instant::now() + LINGER, wave.new_leaves(), wave.bytes());
        let longest = SEGMENTS_IN_WAVE * options.chunking.mean_segment_bytes();
        let filled = std::mem::take(&mut self.filled);
        while filled + wave.share.num_permits() < options.wave_permits() && bytes < longest {
            let next = match self.homes {
                None => timeout_at(due, runs.recv()).await,
                // A crowd of slow sources would otherwise leave the grid idle for ten seconds, and then all send at once.
                Some(_) if is_first && new_leaves == wave.blocks.len() => timeout(LINGER, runs.recv()).await,
                Some(_) if new_leaves >= options.chunking.mean_children() => timeout(IDLE, runs.recv()).await,
                Some(_) if self.hides_deltas(&wave) => timeout(IDLE, runs.recv()).await,
                // However long the source is idle, leaves wait until there are enough for a bundle.
                Some(_) => Ok(runs.recv().await),
            };
            let Ok(next) = next else {
                self.filled = if self.homes.is_some() { filled + wave.share.num_permits() } else { 0 };
                break;
            };
            let Some(run) = next else { return (Some(wave), true) };
            new_leaves += run.new_leaves();
            bytes += run.bytes();
            wave.blocks.extend(run.blocks);
            wave.share.merge(run.share);
        }
        (Some(wave), false)
    }

    /// Deltas are stored before their wave is passed on, and no unfinished root can keep them until then.
    fn hides_deltas(&self, wave: &Run) -> bool {
        let mut heights = wave.blocks.iter().map(|block| block.child.subtree.height);
        self.upload.frontier.lock().is_some()
            && self.upload.home_of_deltas.lock().is_some()
            && heights.any(|height| height.is_leaf() && height.has_deltas())
    }

    fn push(&mut self, block: Pending) {
        while let Some(pointer) = self.builder.close_below(block.child.subtree.height.level()) {
            self.add_parents(Some(pointer));
        }
        if !block.child.subtree.height.is_leaf() && block.lookup != Lookup::InBase {
            self.upload.progress.done.add(block.child.subtree.bytes);
        }
        if let Some(frontier) = &mut *self.upload.frontier.lock() {
            frontier.advance(&block, self.upload.receipt_table.optional_ref(block.child.address));
        }
        let hash = self.upload.sealer.hash_for_grouping(block.child, block.id);
        let completed = self.builder.push(block.child, hash, block);
        self.add_parents(completed);
    }

    /// Finishes the tree, and returns its top block.
    fn close(&mut self) -> Pending {
        loop {
            match self.builder.close() {
                Closing::Pointer(pointer) => self.add_parents(Some(pointer)),
                Closing::Top(top) => return top,
                Closing::Empty => {
                    let Leaf { mut child, data, .. } = self.upload.sealer.leaf(Bytes::new());
                    child.address = self.upload.detour.around(child.address);
                    self.push(self.upload.pending(child, data, Lookup::Due));
                }
            }
        }
    }

    /// The list of the ids of packed leaves. A small stream has none, since sealing it again costs little.
    ///
    /// A list over this client's own leaves goes where those are being written, and so takes no write of its own. Any other
    /// goes where the base has it, or else with its last leaf, where every client looks.
    fn list_for(&self, leaves: &[Pending]) -> Option<Pending> {
        let is_of_use = leaves.iter().any(|leaf| leaf.child.subtree.height.is_packed());
        // A list with gaps could not be made again if it were lost.
        let is_whole = leaves.iter().all(|leaf| leaf.id.is_some());
        let last = leaves.last().filter(|_| is_of_use && is_whole && !self.upload.is_small)?;
        let (mut list, data) = self.upload.sealer.list(leaves.iter().map(|leaf| leaf.id));
        let bundle = leaves.iter().rfind(|leaf| leaf.lookup == Lookup::Bundled).map(|leaf| leaf.child.address.home());
        let has_deltas = leaves.iter().any(|leaf| leaf.child.subtree.height.has_deltas());
        let deltas = self.upload.home_of_deltas.lock().filter(|_| has_deltas).map(|(_, home)| home);
        let (home, lookup) =
            match (last.list_home, bundle.or(deltas).or_else(|| self.homes.as_ref()?.for_regrouped(leaves))) {
                (None, Some(own)) => (own, Lookup::Bundled),
                (in_base, _) => (in_base.unwrap_or(last.child.address.home()), Lookup::Due),
            };
        list.address = self.upload.detour.around(list.address.at(home));
        Some(self.upload.pending(list, Some(data), lookup))
    }

    /// Adds a completed pointer block to the wave, and then any ancestors that it completes in turn.
    fn add_parents(&mut self, mut completed: Option<Pointer<Pending>>) {
        while let Some(Pointer { mut itself, mut children }) = completed {
            let in_base = children.last().and_then(|last| last.parent_home);
            if let Some(list) = self.list_for(&children) {
                children.push(list);
                itself.address =
                    Address::of(self.upload.salt, &Vec::from_iter(children.iter().map(|it| it.child)), &[]);
            }
            if let Some(home) = in_base.or_else(|| self.homes.as_mut()?.for_pointer(&children)) {
                itself.address = itself.address.at(home);
            }
            itself.address = self.upload.detour.around(itself.address);
            let parent = Parent { block_ref: self.upload.receipt_table.block_ref(itself.address), children };
            let pending = self.upload.pending(itself, None, Lookup::Due);
            if parent.block_ref.claim() {
                self.parents.push(parent);
            } else {
                self.upload.progress.done.add(parent.leaf_bytes());
            }
            if let Some(frontier) = &mut *self.upload.frontier.lock() {
                frontier.add_parent(itself, self.upload.receipt_table.optional_ref(itself.address));
            }
            completed = self.builder.push(itself, itself.address.hash(), pending);
        }
    }
}
