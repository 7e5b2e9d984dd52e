//! Turns a source into hashed leaves, on as many cores as it can feed.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use gridvault_block::{Address, Domain};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Client, Error, Progress, Result, chunking::Cutter};

/// Enough cores to hash as fast as one can read.
const MOST_JOBS: usize = 6;

pub(crate) enum Source<'a> {
    /// Read by the put itself.
    Stream(Input<'a>),
    /// Read by each job in turn, straight into the cache of the core that cuts and hashes it. It is never pending.
    Blocking { input: Arc<Mutex<Input<'static>>>, has_ended: Arc<AtomicBool> },
}

/// Gives a job its portion.
type Fetch = Box<dyn FnOnce() -> Result<Portion> + Send>;

impl Source<'_> {
    pub fn blocking(input: Input<'static>) -> Self {
        Self::Blocking { input: Arc::new(Mutex::new(input)), has_ended: Arc::default() }
    }

    pub async fn first(&mut self, client: &Client) -> Result<Portion> {
        match self {
            Self::Stream(input) => input.next().await,
            Self::Blocking { input, has_ended } => client.host.compute(fetch_in_job(input, has_ended)).await,
        }
    }

    /// The end of a blocking source is seen late, so a few empty portions may follow its last.
    async fn next(&mut self) -> Option<Fetch> {
        match self {
            Self::Stream(input) if !input.has_ended => {
                let portion = input.next().await;
                Some(Box::new(|| portion))
            }
            Self::Blocking { input, has_ended } if !has_ended.load(Relaxed) => Some(fetch_in_job(input, has_ended)),
            _ => None,
        }
    }
}

fn fetch_in_job(input: &Arc<Mutex<Input<'static>>>, has_ended: &Arc<AtomicBool>) -> Fetch {
    let (input, has_ended) = (input.clone(), has_ended.clone());
    Box::new(move || {
        let mut input = input.lock();
        let portion = input.next().now_or_never();
        has_ended.store(input.has_ended, Relaxed);
        portion.unwrap_or_else(|| Err(Error::Input(io::ErrorKind::WouldBlock.into())))
    })
}

/// Pieces of any size, taken one job's worth at a time.
pub(crate) struct Input<'a> {
    source: Pin<Box<dyn Stream<Item = io::Result<Bytes>> + Send + 'a>>,
    /// What is left of a piece that was too large for one job.
    rest: Bytes,
    has_ended: bool,
    job_bytes: usize,
    progress: Arc<Progress>,
}

#[derive(Clone)]
pub(crate) struct Portion {
    pieces: Vec<Bytes>,
    pub is_last: bool,
}

impl<'a> Input<'a> {
    pub fn new(
        source: impl Stream<Item = io::Result<Bytes>> + Send + 'a,
        job_bytes: usize,
        progress: Arc<Progress>,
    ) -> Self {
        Self { source: Box::pin(source), rest: Bytes::new(), has_ended: false, job_bytes, progress }
    }

    async fn next(&mut self) -> Result<Portion> {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while bytes < self.job_bytes && !self.has_ended {
            if self.rest.is_empty() {
                let piece = self.source.next().await;
                self.has_ended = !matches!(piece, Some(Ok(_)));
                self.rest = piece.transpose().map_err(Error::Input)?.unwrap_or_default();
                self.progress.read.add(self.rest.len() as u64);
                continue;
            }
            let piece = self.rest.split_to(self.rest.len().min(self.job_bytes));
            bytes += piece.len();
            pieces.push(piece);
        }
        Ok(Portion { pieces, is_last: self.has_ended })
    }
}

pub(crate) struct Leaf {
    pub address: Address,
    pub data: Bytes,
}

/// The leaves of `first` and of all that follows it in `source`, in order.
pub(crate) fn leaves<'a>(
    client: &'a Client,
    domain: Domain,
    first: Portion,
    source: &'a mut Source<'_>,
) -> impl Stream<Item = Result<Vec<Leaf>>> + Send + 'a {
    let (chunking, window_bytes) = (client.options.chunking, client.options.window_bytes);
    let line = Arc::new(Line { cutter: Mutex::new(Cutter::new(chunking)), turns: Mutex::default() });
    let jobs = stream::unfold((line, Some(first), source), move |(line, first, source)| async move {
        let fetch: Fetch = match first {
            Some(first) => Box::new(|| Ok(first)),
            None => source.next().await?,
        };
        let (finish, finished) = oneshot::channel();
        line.turns.lock().push_back((fetch, finish));
        let job = line.clone();
        client.host.compute_boxed(Box::new(move || job.take_a_turn(domain)));
        let abandoned = |_| Err(Error::Input(io::Error::other("the process is ending")));
        Some((async move { finished.await.unwrap_or_else(abandoned) }, (line, None, source)))
    });
    jobs.buffered((window_bytes / 4 / chunking.job_bytes()).clamp(1, MOST_JOBS))
}

/// Each cut depends on the one before, but cutting is quick. So jobs take turns with the cutter, and then each hashes
/// what is now in its core's cache while the next one cuts.
struct Line {
    cutter: Mutex<Cutter>,
    /// One for each job that has yet to run. Jobs may start in any order, so each takes whichever is first.
    turns: Mutex<VecDeque<(Fetch, Finish)>>,
}

type Finish = oneshot::Sender<Result<Vec<Leaf>>>;

impl Line {
    fn take_a_turn(&self, domain: Domain) {
        let mut cutter = self.cutter.lock();
        let Some((fetch, finish)) = self.turns.lock().pop_front().filter(|(_, finish)| !finish.is_closed()) else {
            return;
        };
        let cut = fetch().map(|portion| {
            let mut cut = Vec::new();
            portion.pieces.into_iter().for_each(|piece| cutter.push(piece, &mut cut));
            if portion.is_last {
                cutter.finish(&mut cut);
            }
            cut
        });
        drop(cutter);
        drop(finish.send(cut.map(|cut| hash(domain, cut))));
    }
}

fn hash(domain: Domain, cut: Vec<Bytes>) -> Vec<Leaf> {
    let mut leaves: Vec<Leaf> = Vec::with_capacity(cut.len());
    for data in cut {
        let address = match leaves.last() {
            // Comparing is far cheaper than hashing, and a run of one byte gives the same leaf again and again.
            Some(last) if last.data == data => last.address,
            _ => Address::of(domain, &[], &data),
        };
        leaves.push(Leaf { address, data });
    }
    leaves
}
