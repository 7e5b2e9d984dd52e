//! The input of a backup. A stream, a blocking reader or a seekable file is read in portions, one for each chunking
//! job.

use std::{
    io,
    ops::Range,
    pin::Pin,
    ptr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;

use super::findings::Findings;
use crate::{Client, Error, Options, Progress, Result, session::MAX_TRIES, tree::Child};

/// What a source yields.
#[derive(Clone, Debug)]
pub enum Piece {
    Data(Bytes),
    /// As many zeros as the longest leaf has. Clones of one buffer that follow each other are hardly looked at.
    Zeros(Bytes),
    /// Ends a leaf here, so that what follows is cut as if it began the stream.
    Cut,
    /// One whole leaf, from a source that has done the chunking itself. Clones of one buffer that follow each other
    /// are hashed only once.
    Leaf(Bytes),
    /// A stored subtree to reuse, as [`Client::subtrees_for_ranges`] finds it. If the grid no longer has it, the put
    /// fails as expired.
    Stored(Child),
    /// Adds no bytes.
    Findings(Box<Findings>),
}

/// A piece without data counts as this many bytes towards the size of a job.
const MARK_BYTES: usize = 1 << 10;

impl Options {
    /// A stream is small if it ends within about this many bytes.
    fn small_stream_bytes(&self) -> usize {
        let leaf_bytes = self.chunking.mean_leaf_bytes();
        (self.window_bytes / 9).clamp(16 * leaf_bytes, 64 * leaf_bytes)
    }

    /// How much to give one core at a time. Waking a thread costs as much as hashing some hundred KiB, and the data of
    /// all jobs is in addition to the window.
    pub(crate) fn job_bytes(&self) -> usize {
        self.small_stream_bytes().min(32 * self.chunking.mean_leaf_bytes())
    }

    /// A good size for the pieces of a source.
    pub fn piece_bytes(&self) -> usize {
        self.job_bytes().min(2 << 20)
    }
}

pub(crate) enum Source<'a> {
    /// An asynchronous stream, which the put's own task reads.
    Stream(Input<'a>),
    /// A blocking reader. Each job reads it in turn, into the cache of the core that chunks and hashes the data. Its
    /// stream never returns `Pending`.
    Blocking { input: Arc<Mutex<Input<'static>>>, has_ended: Arc<AtomicBool> },
    /// A file, which several jobs read at once.
    Seekable { file: Arc<Seekable>, offset: u64 },
}

/// Takes an offset and a length, and may return fewer bytes only at the end of the file.
pub(crate) type ReadAt = Arc<dyn Fn(u64, usize) -> io::Result<Bytes> + Send + Sync>;

/// Reads a range of a source a second time.
pub(crate) type Reread<'a> = &'a (dyn Fn(Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> + Sync);

/// A function that a job calls to get its portion.
pub(crate) type Fetch = Box<dyn FnOnce() -> Result<Portion> + Send>;

impl<'a> Source<'a> {
    pub fn stream(
        client: &Client,
        pieces: impl Stream<Item = io::Result<Piece>> + Send + 'a,
        progress: Arc<Progress>,
    ) -> Self {
        Self::Stream(Input::new(pieces, client.options.job_bytes(), progress))
    }

    pub fn blocking(
        client: &Client,
        data: impl Iterator<Item = io::Result<Bytes>> + Send + 'static,
        progress: Arc<Progress>,
    ) -> Self {
        let input =
            Input::new(stream::iter(data.map(|data| data.map(Piece::Data))), client.options.job_bytes(), progress);
        Self::Blocking { input: Arc::new(Mutex::new(input)), has_ended: Arc::default() }
    }

    pub fn seekable(client: &Client, read: ReadAt, progress: Arc<Progress>) -> Self {
        let file = Seekable { read, options: client.options, progress, has_ended: false.into() };
        Self::Seekable { file: Arc::new(file), offset: 0 }
    }

    /// The first portion, which is long enough to hold all of a small stream.
    pub async fn first(&mut self, client: &Client) -> Result<Portion> {
        let mut first = self.read_portion(client).await?;
        if !first.is_last && client.options.job_bytes() < client.options.small_stream_bytes() {
            let second = self.read_portion(client).await?;
            first.pieces.extend(second.pieces);
            first.is_last = second.is_last;
        }
        Ok(first)
    }

    /// Call this once the source has ended, since only then has it told all.
    pub fn findings(&self) -> Findings {
        match self {
            Self::Stream(input) => input.findings.clone(),
            Self::Blocking { .. } | Self::Seekable { .. } => Findings::default(),
        }
    }

    async fn read_portion(&mut self, client: &Client) -> Result<Portion> {
        match self {
            Self::Stream(input) => input.next().await,
            Self::Blocking { input, has_ended } => client.host.compute(fetch_in_job(input, has_ended)).await,
            Self::Seekable { file, offset } => client.host.compute(file.fetch(offset)).await,
        }
    }

    /// If jobs do the reading, the end of the source is noticed late, so a few empty portions may follow the last.
    pub async fn next(&mut self) -> Option<Fetch> {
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
    read: ReadAt,
    options: Options,
    progress: Arc<Progress>,
    has_ended: AtomicBool,
}

impl Seekable {
    /// Returns a function that reads the portion at `offset`, and advances `offset` to the next portion.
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

/// Regroups a stream of pieces of any size into portions of about one job's size.
pub(crate) struct Input<'a> {
    source: Pin<Box<dyn Stream<Item = io::Result<Piece>> + Send + 'a>>,
    /// What is left of a piece that was too large for one job.
    rest: Bytes,
    has_ended: bool,
    job_bytes: usize,
    progress: Arc<Progress>,
    findings: Findings,
}

/// The input of one chunking job.
#[derive(Clone)]
pub(crate) struct Portion {
    pub pieces: Vec<Piece>,
    pub is_last: bool,
}

impl Portion {
    /// Whether this first portion is all of a small stream. One that takes over stored subtrees may be of any size.
    pub fn is_small_stream(&self) -> bool {
        self.is_last && !self.pieces.iter().any(|piece| matches!(piece, Piece::Stored(_)))
    }

    /// This first portion, once for each attempt. A stream that is all in memory can start again if its receipts expire.
    pub fn for_attempts(self) -> impl Iterator<Item = Self> {
        let attempts = if self.is_last { MAX_TRIES } else { 1 };
        std::iter::repeat_n(self, attempts)
    }

    pub fn data_bytes(&self) -> u64 {
        let bytes = |piece: &Piece| match piece {
            Piece::Data(data) | Piece::Zeros(data) | Piece::Leaf(data) => data.len() as u64,
            _ => 0,
        };
        self.pieces.iter().map(bytes).sum()
    }
}

impl<'a> Input<'a> {
    fn new(
        source: impl Stream<Item = io::Result<Piece>> + Send + 'a,
        job_bytes: usize,
        progress: Arc<Progress>,
    ) -> Self {
        Self {
            source: Box::pin(source),
            rest: Bytes::new(),
            has_ended: false,
            job_bytes,
            progress,
            findings: Findings::default(),
        }
    }

    async fn next(&mut self) -> Result<Portion> {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while bytes < self.job_bytes && !self.has_ended {
            if self.rest.is_empty() {
                let piece = self.source.next().await;
                self.has_ended = !matches!(piece, Some(Ok(_)));
                match piece.transpose().map_err(Error::Input)? {
                    Some(Piece::Data(data)) => self.rest = data,
                    Some(Piece::Findings(more)) => self.findings.add(*more),
                    Some(Piece::Leaf(data)) => {
                        let is_repeat = matches!(pieces.last(), Some(Piece::Leaf(last)) if ptr::eq(&**last, &*data));
                        bytes += if is_repeat { MARK_BYTES } else { data.len().max(MARK_BYTES) };
                        self.progress.read.add(data.len() as u64);
                        pieces.extend((!data.is_empty()).then_some(Piece::Leaf(data)));
                    }
                    Some(Piece::Zeros(zeros)) => {
                        bytes += if matches!(pieces.last(), Some(Piece::Zeros(_))) { MARK_BYTES } else { zeros.len() };
                        self.progress.read.add(zeros.len() as u64);
                        pieces.push(Piece::Zeros(zeros));
                    }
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
