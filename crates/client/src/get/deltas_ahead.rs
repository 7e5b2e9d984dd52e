//! Fetches the deltas of many batches together, before those batches.
//!
//! Only a delta names its bases. So a batch by itself would take a read for each link of its chains, each with a message to most
//! nodes and a seek on most disks. Given its deltas it takes one, in which the whole bases lie beside their old neighbours.

use std::{
    collections::VecDeque,
    ops::Range,
    slice,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use futures::{
    FutureExt,
    future::{Shared, try_join_all},
};
use tokio::sync::oneshot;

use super::{
    MAX_LEAVES_IN_BATCH, PendingResult, Restore, Unvisited, cut_short,
    fetch::{fetch_deltas, wanted},
    packed::Blocks,
};
use crate::{Error, pacing::Pacing, tree::Part};

/// A group's deltas have the content of one batch, or of up to so many if those of the last group were small.
const MAX_BATCHES_IN_GROUP: usize = 4;

#[derive(Default)]
pub(super) struct DeltasAhead {
    /// In the order of the stream.
    groups: VecDeque<Group>,
    /// How many times its own size the content of the last group was.
    savings: Arc<AtomicUsize>,
}

/// The deltas in a range of the stream, and the deltas among their bases.
struct Group {
    range: Range<u64>,
    /// The first batch that needs the group takes this, and so gets any error.
    fetching: Option<PendingResult<Arc<Blocks>>>,
    fetched: Shared<oneshot::Receiver<Arc<Blocks>>>,
}

impl DeltasAhead {
    /// The groups that `batch` needs. Also starts to fetch the next, from the leaves on the `stack`.
    pub fn for_batch(
        &mut self,
        restore: &Restore,
        batch: &[Part],
        stack: &[Unvisited],
    ) -> PendingResult<Vec<Arc<Blocks>>> {
        let (start, end) = (batch[0].offset, batch[batch.len() - 1].range().end);
        self.groups.retain(|group| group.range.end > start);
        // A walk that leaves out subtrees does not know which leaves follow.
        while restore.visited.is_none() && self.groups.back().is_none_or(|last| last.range.start < end) {
            let planned = self.groups.back().map_or(start, |last| last.range.end);
            let following =
                stack.iter().rev().flat_map(|it| it.children.as_deref().unwrap_or(slice::from_ref(&it.part)));
            let leaves = batch.iter().chain(following).take_while(|it| it.is_leaf() && it.offset < restore.range.end);
            let deltas = leaves.filter(|leaf| leaf.range().end > planned && leaf.child.subtree.height.has_deltas());
            let Some(group) = self.start(restore, deltas.take(MAX_LEAVES_IN_BATCH).collect()) else { break };
            self.groups.push_back(group);
        }
        let needed = self.groups.iter_mut().filter(|group| group.range.start < end).map(|group| {
            let shared = || group.fetched.clone().map(|blocks| blocks.map_err(|_| cut_short())).boxed();
            group.fetching.take().unwrap_or_else(shared)
        });
        try_join_all(Vec::from_iter(needed)).boxed()
    }

    /// Starts to fetch the first of `deltas`.
    fn start(&self, restore: &Restore, mut deltas: Vec<&Part>) -> Option<Group> {
        let batches = (self.savings.load(Relaxed) / 2).clamp(1, MAX_BATCHES_IN_GROUP);
        let sizes = deltas.iter().map(|delta| delta.child.subtree.bytes as usize);
        let (count, content_bytes) =
            Pacing::fitting(batches.saturating_mul(restore.paced_batch_bytes() as usize), sizes);
        deltas.truncate(count);
        let range = deltas.first()?.offset..deltas.last()?.range().end;

        let (share, shared) = oneshot::channel();
        let (session, savings, deltas) = (restore.session.clone(), self.savings.clone(), wanted(deltas));
        let fetching = restore.start(async move {
            let blocks = match fetch_deltas(&session, &deltas).await {
                // The batch that needs a lost block fails by itself, and the reader gets those before it.
                Err(Error::Broken(_)) => Arc::default(),
                blocks => Arc::new(blocks?),
            };
            let bytes = blocks.values().map(|block| block.compressed.bytes.len()).sum();
            savings.store(content_bytes.checked_div(bytes).unwrap_or(0), Relaxed);
            drop(share.send(blocks.clone()));
            Ok(blocks)
        });
        Some(Group { range, fetching: Some(fetching), fetched: shared.shared() })
    }
}
