//! Chunks and hashes a source into leaves, on several cores.
//!
//! Chunking is sequential, because each cut depends on the previous cut, but it is fast. So a job reads and chunks its
//! portion, passes the chunker to the next job, and then hashes the data while it is still in its core's cache. No
//! thread ever blocks on another. If the source is seekable, a job reads before its turn. If it is still early then, it
//! [guesses](Guesses) its cuts, which leaves next to nothing for its turn. So one file is scanned on many cores.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use gridvault_platform::{Completion, Host, completion};
use parking_lot::Mutex;

use super::{
    deltas::Note,
    scanner::{Guesses, Scanner},
    source::{Fetch, Portion, Source},
};
use crate::{Client, Options, Result, chunking::Chunker, sealer::LeafId, tree::Child};

/// Enough concurrent jobs to scan a cached file as fast as the put's own task can follow.
const MAX_JOBS: usize = 4;

/// A leaf with its data, or a subtree that is already stored, which has no data here.
#[derive(Clone)]
pub(crate) struct Leaf {
    /// `None` for a stored subtree whose address does not tell it.
    pub id: Option<LeafId>,
    pub child: Child,
    /// The data of its block, which for a plain leaf is its content.
    pub data: Option<Bytes>,
    /// The block is a packed one that may not have to be stored, and `data` is only its content, which must not be sent.
    pub is_borrowed: bool,
    /// The address is where an earlier backup has the block. Otherwise the block may move to another home.
    pub is_placed: bool,
    /// The data was freed because the base seems to have the leaf, and can be read again if it has not.
    pub is_freed: bool,
    /// The data no longer keeps a buffer of the source alive.
    pub is_copied: bool,
    pub note: Option<Box<Note>>,
}

impl Leaf {
    /// The leaf whose id is `id`, and which the block `child` holds as this `data`.
    pub fn known(id: LeafId, child: Child, data: Bytes) -> Self {
        Self {
            id: Some(id),
            child,
            data: Some(data),
            is_placed: false,
            is_freed: false,
            is_borrowed: false,
            is_copied: false,
            note: None,
        }
    }

    /// A leaf's data is at first a slice that keeps its whole buffer alive, while the window counts only the slice.
    pub fn copy_data(&mut self) {
        if !std::mem::replace(&mut self.is_copied, true) {
            self.data = self.data.as_deref().map(Bytes::copy_from_slice);
        }
    }

    pub fn stored(child: Child) -> Self {
        Self {
            id: LeafId::of(child),
            child,
            data: None,
            is_placed: true,
            is_freed: false,
            is_borrowed: false,
            is_copied: false,
            note: None,
        }
    }
}

/// If much of these leaves' data has been freed, or dropped as repeats as in a disk image that is mostly zeros, copies the rest.
pub(super) fn copy_if_sparse(leaves: &mut [Leaf]) {
    let kept: usize = leaves.iter().flat_map(|leaf| &leaf.data).map(Bytes::len).sum();
    let all: u64 =
        leaves.iter().map(|leaf| leaf.child.subtree).filter(|it| it.height.is_leaf()).map(|it| it.bytes).sum();
    if (kept as u64) < all - all / 4 {
        // A thousand leaves of zeros may be clones of one buffer.
        leaves.chunk_by_mut(|a, b| a.child == b.child && a.data.is_some()).for_each(|same| same[0].copy_data());
    }
}

/// Returns the leaves of the portion `first` and of the rest of `source`, in order.
pub(super) fn leaves<'a>(
    client: &'a Client,
    scanner: Scanner,
    first: Portion,
    source: &'a mut Source<'_>,
) -> impl Stream<Item = Result<Vec<Leaf>>> + Send + 'a {
    let queue = JobQueue { idle: Some(scanner.sealer.chunker()), next: 0, waiting: BTreeMap::new() };
    let pipeline =
        Arc::new(Pipeline { host: client.host.clone(), scanner, queue: Mutex::new(queue), has_ended: false.into() });
    let jobs =
        stream::unfold((pipeline, 0, Some(first), source), move |(pipeline, number, first, source)| async move {
            let reads_ahead = first.is_none() && matches!(source, Source::Seekable { .. });
            let fetch: Fetch = match first {
                Some(first) => Box::new(|| Ok(first)),
                None => source.next().await?,
            };
            let (finish, finished) = completion();
            match reads_ahead {
                true => pipeline.read_and_join(number, fetch, finish),
                false => pipeline.join(number, Job { fetch, guesses: Guesses::default(), finish }),
            }
            Some((finished, (pipeline, number + 1, None, source)))
        });
    jobs.buffered((client.options.window_bytes / 3 / client.options.job_bytes()).clamp(1, MAX_JOBS))
}

impl Options {
    /// A stream is small if it ends within about this many bytes.
    pub(super) fn small_stream_bytes(&self) -> usize {
        let leaf_bytes = self.chunking.mean_leaf_bytes();
        (self.window_bytes / 9).clamp(16 * leaf_bytes, 64 * leaf_bytes)
    }

    /// How much to give one core at a time. Waking a thread costs as much as hashing some hundred KiB, and the data of
    /// all jobs is in addition to the window.
    pub(super) fn job_bytes(&self) -> usize {
        self.small_stream_bytes().min(32 * self.chunking.mean_leaf_bytes())
    }

    /// A good size for the pieces of a source.
    pub fn piece_bytes(&self) -> usize {
        self.job_bytes().min(2 << 20)
    }
}

/// The jobs of one stream, which take turns to use its chunker.
struct Pipeline {
    host: Arc<dyn Host>,
    scanner: Scanner,
    queue: Mutex<JobQueue>,
    /// Once one portion has reached the end, later portions are ignored. A growing file may have data there, after a
    /// gap.
    has_ended: AtomicBool,
}

struct JobQueue {
    /// The chunker, while no job is using it.
    idle: Option<Chunker>,
    /// The number of the job whose turn is next.
    next: u64,
    waiting: BTreeMap<u64, Job>,
}

impl JobQueue {
    fn is_turn_of(&self, number: u64) -> bool {
        self.next == number && self.idle.is_some()
    }

    fn begin(&mut self) -> Option<(Job, Chunker)> {
        let chunker = self.idle.take_if(|_| self.waiting.contains_key(&self.next))?;
        let job = self.waiting.remove(&self.next)?;
        self.next += 1;
        Some((job, chunker))
    }
}

struct Job {
    fetch: Fetch,
    guesses: Guesses,
    finish: Completion<Result<Vec<Leaf>>>,
}

impl Pipeline {
    /// Queues a job for its turn with the chunker, and starts the job whose turn it is, if the chunker is idle.
    fn join(self: &Arc<Self>, number: u64, job: Job) {
        self.start(self.change(|queue| drop(queue.waiting.insert(number, job))));
    }

    /// Reads a job's portion, and then queues the job. Its turn has usually come by then, so it continues on the same
    /// core.
    fn read_and_join(self: &Arc<Self>, number: u64, fetch: Fetch, finish: Completion<Result<Vec<Leaf>>>) {
        let pipeline = self.clone();
        self.host.compute_boxed(Box::new(move || {
            let portion = fetch();
            let is_early = !pipeline.queue.lock().is_turn_of(number);
            let guesses = portion.as_ref().ok().filter(|_| is_early).map(|portion| pipeline.scanner.guess(portion));
            let job = Job { fetch: Box::new(|| portion), guesses: guesses.unwrap_or_default(), finish };
            if let Some((job, chunker)) = pipeline.change(|queue| drop(queue.waiting.insert(number, job))) {
                pipeline.take(job, chunker);
            }
        }));
    }

    /// Applies `change` to the queue, and returns the job that can start as a result, if any.
    fn change(&self, change: impl FnOnce(&mut JobQueue)) -> Option<(Job, Chunker)> {
        let mut queue = self.queue.lock();
        change(&mut queue);
        queue.begin()
    }

    fn start(self: &Arc<Self>, job: Option<(Job, Chunker)>) {
        if let Some((job, chunker)) = job {
            let pipeline = self.clone();
            self.host.compute_boxed(Box::new(move || pipeline.take(job, chunker)));
        }
    }

    /// Runs a job whose turn has come: chunks its portion, passes the chunker on, and then hashes the leaves.
    fn take(self: &Arc<Self>, Job { fetch, guesses, finish }: Job, mut chunker: Chunker) {
        if !finish.is_awaited() {
            return;
        }
        let cut = fetch().map(|portion| match self.has_ended.fetch_or(portion.is_last, Relaxed) {
            true => Vec::new(),
            false => self.scanner.cut(&mut chunker, portion, &guesses),
        });
        self.start(self.change(|queue| queue.idle = Some(chunker)));
        finish.send(cut.map(|cut| self.scanner.name(cut)));
    }
}
