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

use futures::{Stream, StreamExt, stream};
use gridvault_platform::{Completion, Host, completion};
use parking_lot::Mutex;

use super::{
    leaf::Leaf,
    scanner::{Guesses, Scanner},
    source::{Fetch, Portion, Source},
};
use crate::{Client, Result, chunking::Chunker};

/// Enough concurrent jobs to scan a cached file as fast as the put's own task can follow.
const MAX_JOBS_OF_A_FILE: usize = 8;
/// Any other source is read by one job at a time.
const MAX_JOBS: usize = 4;

/// Returns the leaves of the portion `first` and of the rest of `source`, in order.
pub(crate) fn leaves<'a>(
    client: &'a Client,
    scanner: Scanner,
    first: Portion,
    source: &'a mut Source<'_>,
) -> impl Stream<Item = Result<Vec<Leaf>>> + Send + 'a {
    let queue = JobQueue { idle: Some(scanner.sealer.chunker()), next: 0, waiting: BTreeMap::new() };
    let pipeline =
        Arc::new(Pipeline { host: client.host.clone(), scanner, queue: Mutex::new(queue), has_ended: false.into() });
    let most = if matches!(source, Source::Seekable { .. }) { MAX_JOBS_OF_A_FILE } else { MAX_JOBS };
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
                false => pipeline.join(number, Job { fetch, guesses: None, finish }),
            }
            Some((finished, (pipeline, number + 1, None, source)))
        });
    jobs.buffered((client.options.window_bytes / 3 / client.options.job_bytes()).clamp(1, most))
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
    guesses: Option<Guesses>,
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
            let job = Job { fetch: Box::new(|| portion), guesses, finish };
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
    fn take(self: &Arc<Self>, job: Job, mut chunker: Chunker) {
        let Some(naming) = self.cut(job, &mut chunker) else { return };
        let mut next = self.change(|queue| queue.idle = Some(chunker));
        // A job that has guessed its cuts needs less time for its turn than a thread takes to wake, so it gets that here.
        while let Some((job, mut chunker)) = next.take_if(|(job, _)| job.guesses.is_some()) {
            let Some(naming) = self.cut(job, &mut chunker) else { break };
            self.host.compute_boxed(Box::new(naming));
            next = self.change(|queue| queue.idle = Some(chunker));
        }
        self.start(next);
        naming();
    }

    /// Returns the rest of the job, unless the backup has ended.
    fn cut(self: &Arc<Self>, job: Job, chunker: &mut Chunker) -> Option<impl FnOnce() + Send + use<>> {
        let (Job { fetch, guesses, finish }, pipeline) = (job, self.clone());
        if !finish.is_awaited() {
            return None;
        }
        let cut = fetch().map(|portion| match self.has_ended.fetch_or(portion.is_last, Relaxed) {
            true => Vec::new(),
            false => self.scanner.cut(chunker, portion, &guesses.unwrap_or_default()),
        });
        Some(move || finish.send(cut.map(|cut| pipeline.scanner.name(cut))))
    }
}
