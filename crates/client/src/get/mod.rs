//! Reads stored streams. A download is `walk`, `plan`, `fetch` and `packed`, which `restore` runs as a line.

mod cache;
pub(crate) mod fetch;
mod in_memory;
pub(crate) mod leaves;
mod packed;
mod plan;
pub(crate) mod queue;
mod remains;
mod restore;
mod sharing;
mod substitutes;
mod verify;
mod visited;
pub(crate) mod walk;

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::FutureExt;
use gridvault_api::{self as api, Root};
use gridvault_block::Salt;
use gridvault_seal::BadSeal;
use tokio::sync::mpsc;

use self::{
    cache::BlockCache,
    leaves::Names,
    restore::{JOBS, PendingResult, Restore, bytes_in, cut_short},
    substitutes::Substitutes,
    visited::Visited,
    walk::TreeWalk,
};
pub use self::{
    leaves::{Leaf, Leaves},
    remains::Shown,
    restore::ROUND_BYTES,
    verify::{Substitute, Wholeness},
};
use crate::{Client, Error, Result, session::Session, tree::Part};

/// A `get` then stays under 128 MiB, unless its deltas have many bases.
const LONE_WINDOW_BYTES: usize = 72 << 20;

/// Byte ranges of a stream, delivered in order. Every byte has been verified against the root. Dropping it stops the
/// read-ahead.
pub struct Download {
    jobs: mpsc::Receiver<PendingResult<Vec<Bytes>>>,
    awaited: Option<PendingResult<Vec<Bytes>>>,
    ready: std::vec::IntoIter<Bytes>,
    left_bytes: u64,
}

/// Reads ranges of one version's stream. It remembers a few MiB of the blocks that it has verified, so a later range
/// does not walk down from the top again, and a hole's blocks are fetched once.
#[derive(Clone)]
pub struct TreeReader {
    /// Has the version's secret, or says why the version may not be read.
    client: Result<Client, BadSeal>,
    top: Part,
    salt: Salt,
    cache: Arc<BlockCache>,
    substitutes: Option<Arc<Substitutes>>,
    names: Arc<OnceLock<Arc<Names>>>,
}

impl Client {
    /// A client that reads far ahead, for a process that does nothing else. Hard disks, and busy ones most, answer slowly but in
    /// parallel.
    pub fn for_a_lone_restore(&self) -> Self {
        self.with_options(crate::Options { window_bytes: LONE_WINDOW_BYTES, ..self.options })
    }

    pub fn open(&self, root: &Root) -> TreeReader {
        let substitutes = Substitutes::for_version(root).map(Arc::new);
        TreeReader {
            client: self.like_writer_of(root),
            top: Part::top(root),
            salt: root.salt,
            cache: Arc::default(),
            substitutes,
            names: Arc::default(),
        }
    }

    /// For one range. See [`TreeReader::get`].
    pub fn get(&self, root: &Root, range: Range<u64>) -> Download {
        self.open(root).get(range)
    }

    /// The whole stream, in memory.
    pub async fn get_bytes(&self, root: &Root) -> Result<Vec<u8>> {
        self.get(root, 0..root.bytes).read_to_end().await
    }
}

impl TreeReader {
    /// Starts to read `range` of the stream. The range is clipped to the stream's length.
    pub fn get(&self, range: Range<u64>) -> Download {
        self.get_ranges(vec![range])
    }

    /// Like [`Self::get`], for the bytes of many ranges, one after the other. They must be sorted, and not overlap. They share
    /// one walk of the tree, and a leaf that several lie in is fetched once.
    pub fn get_ranges(&self, ranges: Vec<Range<u64>>) -> Download {
        self.get_rounds(vec![ranges])
    }

    /// Like [`Self::get_ranges`] for each of the `rounds`, with no pause between them. A round of at most [`ROUND_BYTES`] fetches
    /// and opens each base once, so ranges whose deltas have the same bases belong into one.
    pub fn get_rounds(&self, rounds: Vec<Vec<Range<u64>>>) -> Download {
        self.download(rounds, None)
    }

    /// A reader of a tree that this client has just stored, and that has no seal yet.
    pub(crate) fn over(self, stored: &Root) -> Self {
        Self { top: Part::top(stored), ..self }
    }

    /// A reader that fails unless the version itself has all that is read.
    pub(crate) fn strict(self) -> Self {
        Self { substitutes: None, ..self }
    }

    /// A reader of `root` that takes substitutes only from `spare`.
    pub(crate) fn with_spare(self, root: &Root, spare: Root) -> Self {
        Self { substitutes: Some(Substitutes::only_from(root, spare).into()), ..self }
    }

    /// The first byte waits for its first reads, so each takes only about as many pointer blocks as one parent has.
    fn walk(&self) -> TreeWalk {
        let at_once = self.client.as_ref().map_or(1, |client| client.options.chunking.mean_children());
        TreeWalk::new(self.top, self.salt).through(&self.cache, at_once)
    }

    /// Clips the ranges to the stream, drops the empty ones, and joins those that touch.
    fn clipped(&self, mut ranges: Vec<Range<u64>>) -> api::Result<Vec<Range<u64>>> {
        ranges.iter_mut().for_each(|range| range.end = range.end.min(self.top.range().end));
        ranges.retain(|range| !range.is_empty());
        if !ranges.is_sorted_by(|first, next| first.end <= next.start) {
            return Err(api::Error::Invalid("the ranges to read overlap, or are not sorted".into()));
        }
        ranges.dedup_by(|next, first| {
            let touches = first.end == next.start;
            first.end = if touches { next.end } else { first.end };
            touches
        });
        Ok(ranges)
    }

    /// Given `visited`, leaves out the subtrees that it has come to before.
    fn download(&self, rounds: Vec<Vec<Range<u64>>>, visited: Option<Arc<Visited>>) -> Download {
        let (Self { client, salt, cache, substitutes, .. }, reader) = (self.clone(), self.clone());
        let rounds: api::Result<Vec<_>> = rounds.into_iter().map(|ranges| self.clipped(ranges)).collect();
        let (jobs, receiver) = mpsc::channel(JOBS);
        let (client, mut rounds) =
            match client.map_err(Error::from).and_then(|it| Ok((it, rounds.map_err(Error::Refused)?))) {
                Ok(both) => both,
                Err(error) => {
                    // Even an empty range must fail, or a forged version could pass for an empty one.
                    let awaited = Some(async { Err(error) }.boxed());
                    return Download { jobs: receiver, awaited, ready: Vec::new().into_iter(), left_bytes: u64::MAX };
                }
            };
        rounds.retain(|ranges| !ranges.is_empty());
        let (left_bytes, session) = (rounds.iter().map(|ranges| bytes_in(ranges)).sum(), Session::new(&client).into());
        let restore = Restore { session, salt, cache, substitutes, rounds: rounds.into(), visited };
        client.host.spawn(async move {
            tokio::select! {
                biased;
                () = jobs.closed() => {}
                restored = restore.run(|| reader.walk(), &jobs) => if let Err(error) = restored {
                    drop(jobs.send(async { Err(error) }.boxed()).await);
                }
            }
        });
        Download { jobs: receiver, awaited: None, ready: Vec::new().into_iter(), left_bytes }
    }
}

impl Download {
    /// Returns the next bytes, or `None` once the whole range has been returned. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        self.wait().await?;
        Ok(self.ready.next().inspect(|bytes| self.left_bytes = self.left_bytes.saturating_sub(bytes.len() as u64)))
    }

    /// Like [`Self::next`], but returns about a megabyte at a time, which the caller can write with one system call.
    pub async fn next_pieces(&mut self) -> Result<Option<Vec<Bytes>>> {
        self.wait().await?;
        let pieces: Vec<_> = std::mem::take(&mut self.ready).collect();
        self.left_bytes = self.left_bytes.saturating_sub(pieces.iter().map(|piece| piece.len() as u64).sum());
        Ok(Some(pieces).filter(|pieces| !pieces.is_empty()))
    }

    /// Reads the rest of the range into memory.
    pub async fn read_to_end(mut self) -> Result<Vec<u8>> {
        let mut all = Vec::new();
        while let Some(bytes) = self.next().await? {
            all.extend_from_slice(&bytes);
        }
        Ok(all)
    }

    /// Waits until some bytes are ready, or the range is finished.
    async fn wait(&mut self) -> Result<()> {
        while self.left_bytes > 0 && self.ready.len() == 0 {
            if self.awaited.is_none() {
                self.awaited = self.jobs.recv().await;
            }
            let outcome = self.awaited.as_mut().ok_or_else(cut_short)?.await;
            self.awaited = None;
            // After an error the channel is closed, so that later bytes cannot be returned in place of the missing
            // ones.
            self.ready = outcome.inspect_err(|_| self.jobs = mpsc::channel(1).1)?.into_iter();
        }
        Ok(())
    }
}
