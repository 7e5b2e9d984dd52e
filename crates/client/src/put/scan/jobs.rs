//! Chunks and hashes a source into leaves, on several cores.
//!
//! Chunking is sequential, because each cut depends on the previous cut, but it is fast. So a job reads and chunks its
//! portion, passes the chunker to the next job, and then hashes the data while it is still in its core's cache. No
//! thread ever blocks on another. If the source is seekable, a job reads before its turn. If it is still early then, it
//! [guesses](Guesses) its cuts, which leaves next to nothing for its turn. So one file is scanned on many cores.
//!
//! A later night frees most of a file's data at once. Its threads then go on to the next portions by themselves, far ahead of the
//! put's own task, and wait neither for that nor for being woken.

use std::{
    collections::{BTreeMap, VecDeque},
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
/// A file may be scanned this many times further ahead than its jobs' data could be kept.
const FURTHER_AHEAD: usize = 6;

/// Returns the leaves of the portion `first` and of the rest of `source`, in order.
pub(crate) fn leaves<'a>(
    client: &'a Client,
    scanner: Scanner,
    first: Portion,
    source: &'a mut Source<'_>,
) -> impl Stream<Item = Result<Vec<Leaf>>> + Send + 'a {
    let (job_bytes, is_file) = (client.options.job_bytes(), matches!(source, Source::Seekable { .. }));
    let at_once =
        (client.options.window_bytes / 3 / job_bytes).clamp(1, if is_file { MAX_JOBS_OF_A_FILE } else { MAX_JOBS });
    let pipeline = Arc::new(Pipeline {
        host: client.host.clone(),
        queue: Mutex::new(JobQueue { idle: Some(scanner.sealer.chunker()), next: 0, waiting: BTreeMap::new() }),
        reads: Mutex::new(Reads { unread: VecDeque::new(), held_bytes: 0, most_bytes: at_once * job_bytes, job_bytes }),
        scanner,
        has_ended: false.into(),
    });
    let start = (pipeline.clone(), 0, Some(first), source);
    let jobs = stream::unfold(start, move |(pipeline, number, first, source)| async move {
        let reads_ahead = first.is_none() && is_file;
        let fetch: Fetch = match first {
            Some(first) => Box::new(|| Ok(first)),
            None => source.next().await?,
        };
        let (finish, finished) = completion();
        let job = Job { number, fetch, guesses: None, held_bytes: 0, finish };
        if reads_ahead {
            pipeline.reads.lock().unread.push_back(job);
            pipeline.read_more();
        } else {
            pipeline.start(pipeline.join(job));
        }
        Some((finished, (pipeline, number + 1, None, source)))
    });
    jobs.buffered(at_once * if is_file { FURTHER_AHEAD } else { 1 }).map(move |(leaves, held_bytes)| {
        pipeline.reads.lock().held_bytes -= held_bytes;
        pipeline.read_more();
        leaves
    })
}

/// The jobs of one stream, which take turns to use its chunker.
///
/// A function that returns a job leaves it to its caller to [read](Self::read).
struct Pipeline {
    host: Arc<dyn Host>,
    scanner: Scanner,
    queue: Mutex<JobQueue>,
    reads: Mutex<Reads>,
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

    fn begin(&mut self) -> Option<Turn> {
        let chunker = self.idle.take_if(|_| self.waiting.contains_key(&self.next))?;
        let job = self.waiting.remove(&self.next)?;
        self.next += 1;
        Some((job, chunker))
    }
}

/// The jobs of a file that wait for memory.
struct Reads {
    unread: VecDeque<Job>,
    /// The data of the jobs that have begun, until their leaves are taken.
    held_bytes: usize,
    most_bytes: usize,
    job_bytes: usize,
}

impl Reads {
    fn begin(&mut self) -> Option<Job> {
        let job = self.unread.pop_front_if(|_| self.held_bytes < self.most_bytes)?;
        self.held_bytes += self.job_bytes;
        Some(Job { held_bytes: self.job_bytes, ..job })
    }
}

struct Job {
    number: u64,
    fetch: Fetch,
    guesses: Option<Guesses>,
    /// Its part of [`Reads::held_bytes`]. What is left of that comes with its leaves.
    held_bytes: usize,
    finish: Completion<(Result<Vec<Leaf>>, usize)>,
}

type Turn = (Job, Chunker);

impl Pipeline {
    /// Queues a job for its turn with the chunker. Returns the turn that has come, if the chunker is idle.
    fn join(&self, job: Job) -> Option<Turn> {
        let mut queue = self.queue.lock();
        queue.waiting.insert(job.number, job);
        queue.begin()
    }

    fn pass_on(&self, chunker: Chunker) -> Option<Turn> {
        let mut queue = self.queue.lock();
        queue.idle = Some(chunker);
        queue.begin()
    }

    /// Runs `work` on another thread, and then as many of a file's jobs as follow from it.
    fn compute(self: &Arc<Self>, work: impl FnOnce(&Arc<Self>) -> Option<Job> + Send + 'static) {
        let pipeline = self.clone();
        self.host.compute_boxed(Box::new(move || {
            let mut next = work(&pipeline);
            while let Some(job) = next {
                next = pipeline.read(job);
            }
        }));
    }

    fn start(self: &Arc<Self>, turn: Option<Turn>) {
        turn.into_iter().for_each(|turn| self.compute(|pipeline| pipeline.take(turn)));
    }

    fn read_more(self: &Arc<Self>) {
        std::iter::from_fn(|| self.reads.lock().begin()).for_each(|job| self.compute(|pipeline| pipeline.read(job)));
    }

    /// Reads a job's portion, and then queues the job. If its turn has come by then, it continues on the same core.
    fn read(self: &Arc<Self>, job: Job) -> Option<Job> {
        let is_needed = job.finish.is_awaited() && !self.has_ended.load(Relaxed);
        let portion = if is_needed { (job.fetch)() } else { Ok(Portion { pieces: Vec::new(), is_last: true }) };
        let is_early = !self.queue.lock().is_turn_of(job.number);
        let guesses = portion.as_ref().ok().filter(|_| is_early).map(|portion| self.scanner.guess(portion));
        self.take(self.join(Job { fetch: Box::new(|| portion), guesses, ..job })?)
    }

    /// Runs a job whose turn has come: chunks its portion, passes the chunker on, and then hashes the leaves.
    fn take(self: &Arc<Self>, (job, mut chunker): Turn) -> Option<Job> {
        let naming = self.cut(job, &mut chunker)?;
        let mut next = self.pass_on(chunker);
        // A job that has guessed its cuts needs less time for its turn than a thread takes to wake, so it gets that here.
        while let Some((job, mut chunker)) = next.take_if(|(job, _)| job.guesses.is_some()) {
            self.compute(self.cut(job, &mut chunker)?);
            next = self.pass_on(chunker);
        }
        self.start(next);
        naming(self)
    }

    /// Returns the rest of the job, unless the backup has ended.
    fn cut(&self, job: Job, chunker: &mut Chunker) -> Option<impl FnOnce(&Arc<Self>) -> Option<Job> + Send + use<>> {
        let Job { fetch, guesses, held_bytes, finish, .. } = job;
        if !finish.is_awaited() {
            return None;
        }
        let cut = fetch().map(|portion| match self.has_ended.fetch_or(portion.is_last, Relaxed) {
            true => Vec::new(),
            false => self.scanner.cut(chunker, portion, &guesses.unwrap_or_default()),
        });
        Some(move |pipeline: &Arc<Self>| {
            let leaves = cut.map(|cut| pipeline.scanner.name(cut));
            let kept = leaves.iter().flatten().filter_map(|leaf| leaf.body.held_bytes()).sum();
            let kept = held_bytes.min(kept);
            let mut reads = pipeline.reads.lock();
            reads.held_bytes -= held_bytes - kept;
            let next = reads.begin();
            drop(reads);
            finish.send((leaves, kept));
            next
        })
    }
}
