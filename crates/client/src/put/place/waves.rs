//! Gathers runs into *waves*, whose new leaves are placed and sent together.
//!
//! What a batch takes over from the base holds no data and so little of the window, and a wave of a later night spans many
//! batches.

use std::{sync::Arc, time::Duration};

use gridvault_api::Placement;
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    Options, Progress,
    put::{
        encode::{Run, has_new_deltas},
        scan::batcher::LINGER,
    },
    unfinished::is_worth_keeping,
};

/// A wave spans at most about this many segments, which is 128 MiB of the stream. Changes that are further apart have
/// little to do with each other: in one bundle, the shared ones would be hidden among the client's own.
const SEGMENTS_IN_WAVE: u64 = 32;
/// A wave with deltas has changes of the client's own anyway, and spans up to 512 MiB.
const SEGMENTS_WITH_DELTAS: u64 = 128;

/// Under grouped placement, a wave that is not full is sent only once its source has been idle for this long. Small waves
/// find less of what other clients have stored, so a source that is merely slow must not make them.
const IDLE: Duration = Duration::from_secs(5);

pub(crate) struct Waves {
    runs: UnboundedReceiver<Run>,
    options: Options,
    placement: Placement,
    /// The backup's progress, if unfinished roots keep what the waves have stored.
    resumable: Option<Arc<Progress>>,
    is_first: bool,
    /// How full the last wave was, if time cut it short. The next ends where that one would have. Otherwise all later
    /// waves would shift, and another backup of the same data would miss each bundle's part before its head's wave.
    filled: usize,
}

impl Waves {
    pub fn new(
        runs: UnboundedReceiver<Run>,
        options: Options,
        placement: Placement,
        resumable: Option<Arc<Progress>>,
    ) -> Self {
        Self { runs, options, placement, resumable, is_first: true, filled: 0 }
    }

    /// Returns the blocks of the next wave, and whether the stream ends with them.
    pub async fn next(&mut self) -> (Option<Run>, bool) {
        let Some(mut wave) = self.runs.recv().await else { return (None, true) };
        let (options, is_first) = (self.options, std::mem::take(&mut self.is_first));
        let (due, mut new, mut bytes) = (Instant::now() + LINGER, new_leaves(&wave), stream_bytes(&wave));
        let mut has_deltas = has_new_deltas(&wave.blocks);
        let longest = |has_deltas| {
            options.chunking.mean_segment_bytes() * if has_deltas { SEGMENTS_WITH_DELTAS } else { SEGMENTS_IN_WAVE }
        };
        let filled = std::mem::take(&mut self.filled);
        while filled + wave.share.num_permits() < options.wave_permits() && bytes < longest(has_deltas) {
            let next = match self.placement {
                Placement::Exact => timeout_at(due, self.runs.recv()).await,
                // A crowd of slow sources would otherwise leave the grid idle for ten seconds, and then all send at once.
                _ if is_first && new == wave.blocks.len() => timeout(LINGER, self.runs.recv()).await,
                _ if new >= options.chunking.mean_children() => timeout(IDLE, self.runs.recv()).await,
                // No unfinished root can keep deltas until they are written.
                _ if has_deltas && self.resumable.as_ref().is_some_and(|it| is_worth_keeping(it, options.chunking)) => {
                    timeout(IDLE, self.runs.recv()).await
                }
                // However long the source is idle, leaves wait until there are enough for a bundle.
                _ => Ok(self.runs.recv().await),
            };
            let Ok(next) = next else {
                self.filled = if self.placement == Placement::Grouped { filled + wave.share.num_permits() } else { 0 };
                break;
            };
            let Some(run) = next else { return (Some(wave), true) };
            new += new_leaves(&run);
            bytes += stream_bytes(&run);
            has_deltas |= has_new_deltas(&run.blocks);
            wave.blocks.extend(run.blocks);
            wave.above.extend(run.above);
            wave.share.merge(run.share);
        }
        (Some(wave), false)
    }
}

fn stream_bytes(run: &Run) -> u64 {
    run.blocks.iter().map(|block| block.child.subtree.bytes).sum()
}

fn new_leaves(run: &Run) -> usize {
    run.blocks.iter().filter(|block| block.payload.is_some()).count()
}
