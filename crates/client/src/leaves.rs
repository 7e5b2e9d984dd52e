//! Turns a source into hashed leaves, on as many cores as it can feed.
//!
//! Each cut depends on the one before, but cutting is quick. So a job reads and cuts its portion, starts the next job,
//! and then hashes what is still in its core's cache. No thread ever waits for another. Reading takes longer than
//! cutting, so where a source can be read at any place, a job does that before its turn has come.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use gridvault_block::{Address, Domain, Subtree};
use gridvault_platform::Host;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Client, Error, Options, Progress, Result, chunking::Cutter, tree::Child};

/// Enough cores to hash as fast as one can read.
const MOST_JOBS: usize = 3;

/// What a source yields.
#[derive(Clone, Debug)]
pub enum Piece {
    Data(Bytes),
    /// Ends a leaf here, so that what follows is cut as if it began the stream.
    Cut,
    /// Part of a stream that the grid has, as [`Client::cover`] finds it. If it has gone, the put fails as expired.
    Stored(Child),
}

/// Towards the size of a job, a piece without data counts as this much.
const MARK_BYTES: usize = 1 << 10;

pub(crate) enum Source<'a> {
    /// Read by the put itself.
    Stream(Input<'a>),
    /// Read by each job in turn, straight into the cache of the core that cuts and hashes it. It is never pending.
    Blocking { input: Arc<Mutex<Input<'static>>>, has_ended: Arc<AtomicBool> },
    /// Read by several jobs at once.
    Seekable { file: Arc<Seekable>, offset: u64 },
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
            Self::Seekable { file, offset } => client.host.compute(file.fetch(offset)).await,
        }
    }

    /// The end of a source that jobs read is seen late, so a few empty portions may follow its last.
    async fn next(&mut self) -> Option<Fetch> {
        match self {
            Self::Stream(input) if !input.has_ended => {
                let portion = input.next().await;
                Some(Box::new(|| portion))
            }
            Self::Blocking { input, has_ended } if !has_ended.load(Relaxed) => Some(fetch_in_job(input, has_ended)),
            Self::Seekable { file, offset } if !file.has_ended.load(Relaxed) => Some(file.fetch(offset)),
            _ => None,
        }
    }
}

pub(crate) struct Seekable {
    pub read: Box<dyn Fn(u64, usize) -> io::Result<Bytes> + Send + Sync>,
    pub options: Options,
    pub progress: Arc<Progress>,
    pub has_ended: AtomicBool,
}

impl Seekable {
    /// For the portion at `offset`, which is moved on to the next.
    fn fetch(self: &Arc<Self>, offset: &mut u64) -> Fetch {
        let (file, start) = (self.clone(), *offset);
        *offset += self.options.job_bytes() as u64;
        let range = start..*offset;
        Box::new(move || file.portion(range))
    }

    fn portion(&self, range: Range<u64>) -> Result<Portion> {
        let (piece_bytes, mut pieces) = (self.options.piece_bytes(), Vec::new());
        for offset in range.clone().step_by(piece_bytes) {
            let wanted = piece_bytes.min((range.end - offset) as usize);
            let piece = (self.read)(offset, wanted).map_err(Error::Input)?;
            let is_last = piece.len() < wanted;
            self.progress.read.add(piece.len() as u64);
            pieces.push(Piece::Data(piece));
            if is_last {
                self.has_ended.store(true, Relaxed);
                pieces.push(Piece::Cut);
                return Ok(Portion { pieces, is_last });
            }
        }
        Ok(Portion { pieces, is_last: false })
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
    source: Pin<Box<dyn Stream<Item = io::Result<Piece>> + Send + 'a>>,
    /// What is left of a piece that was too large for one job.
    rest: Bytes,
    has_ended: bool,
    job_bytes: usize,
    progress: Arc<Progress>,
}

#[derive(Clone)]
pub(crate) struct Portion {
    pieces: Vec<Piece>,
    pub is_last: bool,
}

impl<'a> Input<'a> {
    pub fn new(
        source: impl Stream<Item = io::Result<Piece>> + Send + 'a,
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
                match piece.transpose().map_err(Error::Input)? {
                    Some(Piece::Data(data)) => self.rest = data,
                    Some(mark) => {
                        bytes += MARK_BYTES;
                        pieces.push(mark);
                    }
                    None => pieces.push(Piece::Cut),
                }
                self.progress.read.add(self.rest.len() as u64);
                continue;
            }
            let piece = self.rest.split_to(self.rest.len().min(self.job_bytes));
            bytes += piece.len();
            pieces.push(Piece::Data(piece));
        }
        Ok(Portion { pieces, is_last: self.has_ended })
    }
}

/// A leaf and its data, or else a subtree that is already stored.
pub(crate) struct Leaf {
    pub child: Child,
    pub data: Option<Bytes>,
}

impl Leaf {
    pub fn new(domain: Domain, data: Bytes) -> Self {
        let subtree = Subtree { height: 0, bytes: data.len() as u64 };
        Self { child: Child { address: Address::of(domain, &[], &data), subtree }, data: Some(data) }
    }
}

/// The leaves of `first` and of all that follows it in `source`, in order.
pub(crate) fn leaves<'a>(
    client: &'a Client,
    domain: Domain,
    first: Portion,
    source: &'a mut Source<'_>,
) -> impl Stream<Item = Result<Vec<Leaf>>> + Send + 'a {
    let turns = Turns { idle: Some(Cutter::new(client.options.chunking)), next: 0, waiting: BTreeMap::new() };
    let line = Arc::new(Line { host: client.host.clone(), domain, turns: Mutex::new(turns), has_ended: false.into() });
    let jobs = stream::unfold((line, 0, Some(first), source), move |(line, number, first, source)| async move {
        let reads_ahead = first.is_none() && matches!(source, Source::Seekable { .. });
        let fetch: Fetch = match first {
            Some(first) => Box::new(|| Ok(first)),
            None => source.next().await?,
        };
        let (finish, finished) = oneshot::channel();
        match reads_ahead {
            true => line.read_and_join(number, Turn { fetch, finish }),
            false => line.join(number, Turn { fetch, finish }),
        }
        let abandoned = |_| Err(Error::Input(io::Error::other("the process is ending")));
        Some((async move { finished.await.unwrap_or_else(abandoned) }, (line, number + 1, None, source)))
    });
    jobs.buffered((client.options.window_bytes / 3 / client.options.job_bytes()).clamp(1, MOST_JOBS))
}

impl Options {
    /// How much to give one core at a time. Waking a thread costs as much as hashing some hundred KiB.
    pub(crate) fn job_bytes(&self) -> usize {
        let leaf_bytes = self.chunking.mean_leaf_bytes();
        (self.window_bytes / 3 / MOST_JOBS).clamp(16 * leaf_bytes, 64 * leaf_bytes)
    }

    /// A good size for the pieces of a source.
    pub fn piece_bytes(&self) -> usize {
        self.job_bytes().min(2 << 20)
    }
}

/// The jobs of one stream, in line for its cutter.
struct Line {
    host: Arc<dyn Host>,
    domain: Domain,
    turns: Mutex<Turns>,
    /// A file that grows may have more past the place where it was seen to end, and that would leave a gap.
    has_ended: AtomicBool,
}

struct Turns {
    /// Here only while the job whose turn it is has not joined.
    idle: Option<Cutter>,
    next: u64,
    waiting: BTreeMap<u64, Turn>,
}

impl Turns {
    fn begin(&mut self) -> Option<(Turn, Cutter)> {
        let cutter = self.idle.take_if(|_| self.waiting.contains_key(&self.next))?;
        let turn = self.waiting.remove(&self.next)?;
        self.next += 1;
        Some((turn, cutter))
    }
}

struct Turn {
    fetch: Fetch,
    finish: oneshot::Sender<Result<Vec<Leaf>>>,
}

impl Line {
    fn join(self: &Arc<Self>, number: u64, turn: Turn) {
        self.start(self.change(|turns| drop(turns.waiting.insert(number, turn))));
    }

    /// Its turn has usually come by the time that it has read, and then it goes on with the same core.
    fn read_and_join(self: &Arc<Self>, number: u64, Turn { fetch, finish }: Turn) {
        let line = self.clone();
        self.host.compute_boxed(Box::new(move || {
            let portion = fetch();
            let turn = Turn { fetch: Box::new(|| portion), finish };
            if let Some((turn, cutter)) = line.change(|turns| drop(turns.waiting.insert(number, turn))) {
                line.take(turn, cutter);
            }
        }));
    }

    /// Returns the turn that can begin because of it.
    fn change(&self, change: impl FnOnce(&mut Turns)) -> Option<(Turn, Cutter)> {
        let mut turns = self.turns.lock();
        change(&mut turns);
        turns.begin()
    }

    fn start(self: &Arc<Self>, turn: Option<(Turn, Cutter)>) {
        if let Some((turn, cutter)) = turn {
            let line = self.clone();
            self.host.compute_boxed(Box::new(move || line.take(turn, cutter)));
        }
    }

    fn take(self: &Arc<Self>, Turn { fetch, finish }: Turn, mut cutter: Cutter) {
        if finish.is_closed() {
            return;
        }
        let cut = fetch().map(|portion| match self.has_ended.fetch_or(portion.is_last, Relaxed) {
            true => Vec::new(),
            false => cut(&mut cutter, portion),
        });
        self.start(self.change(|turns| turns.idle = Some(cutter)));
        drop(finish.send(cut.map(|cut| hash(self.domain, cut))));
    }
}

/// Returns pieces of which each is one leaf, or is stored.
fn cut(cutter: &mut Cutter, portion: Portion) -> Vec<Piece> {
    let (mut cut, mut leaves) = (Vec::new(), Vec::new());
    for piece in portion.pieces {
        match &piece {
            Piece::Data(data) => cutter.push(data.clone(), &mut leaves),
            Piece::Cut | Piece::Stored(_) => cutter.finish(&mut leaves),
        }
        cut.extend(leaves.drain(..).map(Piece::Data));
        cut.extend(matches!(piece, Piece::Stored(_)).then_some(piece));
    }
    cut
}

fn hash(domain: Domain, cut: Vec<Piece>) -> Vec<Leaf> {
    let mut leaves: Vec<Leaf> = Vec::with_capacity(cut.len());
    for piece in cut {
        leaves.push(match (piece, leaves.last()) {
            // Comparing is far cheaper than hashing, and a run of one byte gives the same leaf again and again.
            (Piece::Data(data), Some(last)) if last.data.as_ref() == Some(&data) => {
                Leaf { child: last.child, data: Some(data) }
            }
            (Piece::Data(data), _) => Leaf::new(domain, data),
            (Piece::Stored(child), _) => Leaf { child, data: None },
            (Piece::Cut, _) => continue,
        });
    }
    leaves
}
