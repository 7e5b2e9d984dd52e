//! Reads versions' streams in chunks, keeps the last that were used, and reads ahead of whoever reads in order.
//!
//! The order is that of the stream, and not of one file, so a tree's small files are read ahead too. A read in a
//! part that nobody has been near fetches only its own leaves, since it is most likely a random one.

use std::{
    num::NonZero,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, future::Shared};
use gridvault_api::Root;
use gridvault_block::Address;
use gridvault_client::{Client, Download, Error, TreeReader};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::oneshot;

const CHUNK_BYTES: u64 = 128 << 10;
/// 256 MiB.
const CACHED_CHUNKS: NonZero<usize> = NonZero::new(2048).unwrap();
const MOST_AHEAD: u64 = 768;
/// The reads of one stream can arrive this many chunks out of order. Only a long streak is carried over such a gap, or random
/// reads would add up to one.
const DISORDER: u64 = 32;
const SURELY_IN_ORDER: u64 = 12;
const LONE_READS: NonZero<usize> = NonZero::new(64).unwrap();
const OPEN_TREES: NonZero<usize> = NonZero::new(8).unwrap();

/// The kernel asks a second time at once for what has failed, and must not wait out another timeout.
const TIMEOUT_STANDS_FOR: Duration = Duration::from_secs(1);

type Outcome = Result<Bytes, Failure>;

#[derive(Clone)]
struct Failure {
    why: Arc<str>,
    timed_out_at: Option<Instant>,
}

impl Failure {
    fn new(why: &str) -> Self {
        Self { why: why.into(), timed_out_at: None }
    }

    fn stands(&self) -> bool {
        self.timed_out_at.is_some_and(|at| at.elapsed() < TIMEOUT_STANDS_FOR)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { why: error.to_string().into(), timed_out_at: matches!(error, Error::TimedOut(_)).then(Instant::now) }
    }
}

struct Chunk {
    content: Shared<oneshot::Receiver<Outcome>>,
    /// How many chunks had been read in a row when this one was, itself included. Zero until then.
    streak: u64,
}

pub struct Chunks {
    chunks: Mutex<LruCache<(Address, u64), Chunk>>,
    /// The chunks in which the last reads ended that fetched no chunk, each with its failure.
    lone_reads: Mutex<LruCache<(Address, u64), Option<Failure>>>,
    readers: Mutex<LruCache<Address, TreeReader>>,
    client: Client,
}

impl Chunks {
    pub fn new(client: Client) -> Self {
        let (chunks, lone_reads) = (LruCache::new(CACHED_CHUNKS).into(), LruCache::new(LONE_READS).into());
        Self { chunks, lone_reads, readers: LruCache::new(OPEN_TREES).into(), client }
    }

    pub fn reader(&self, root: &Root) -> TreeReader {
        self.readers.lock().get_or_insert(root.address, || self.client.open(root)).clone()
    }

    /// `None` if the chunk in which `range` begins, or the one before it, has been read lately.
    async fn read_alone(&self, root: &Root, range: Range<u64>) -> Option<Result<Bytes, Failure>> {
        let key = |place: u64| (root.address, place / CHUNK_BYTES);
        let (near, last) = ([range.start, range.start.saturating_sub(CHUNK_BYTES)].map(key), key(range.end - 1));
        {
            let (chunks, lone_reads) = (self.chunks.lock(), &mut *self.lone_reads.lock());
            if let Some(failure) = lone_reads.peek(&near[0]).and_then(Option::as_ref).filter(|it| it.stands()) {
                return Some(Err(failure.clone()));
            } else if near.iter().any(|key| chunks.contains(key) || lone_reads.contains(key)) {
                return None;
            }
            lone_reads.put(last, None);
        }
        let outcome = self.reader(root).get(range).read_to_end().await.map(Bytes::from).map_err(Failure::from);
        Some(outcome.inspect_err(|failure| _ = self.lone_reads.lock().put(near[0], Some(failure.clone()))))
    }

    /// `range` lies within the stream. The room for reading ahead is shared among `open_files`.
    pub async fn read(&self, root: &Root, range: Range<u64>, open_files: usize) -> Result<Vec<Bytes>, Arc<str>> {
        if let Some(outcome) = self.read_alone(root, range.clone()).await {
            return outcome.map(|data| vec![data]).map_err(|failure| failure.why);
        }
        let most_ahead = (CACHED_CHUNKS.get() as u64 / 3 / open_files.max(1) as u64).clamp(4, MOST_AHEAD);
        let numbers = range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES);
        let mut pieces = Vec::new();
        for number in numbers.clone() {
            let chunk = match self.get(root, number..numbers.end, most_ahead).await {
                // It may have failed long ago, or for the sake of another chunk that was fetched with it.
                Err(failure) if !failure.stands() => self.get(root, number..number + 1, 0).await,
                outcome => outcome,
            };
            let chunk = chunk.map_err(|failure| failure.why)?;
            let start = number * CHUNK_BYTES;
            pieces.push(
                chunk.slice(range.start.saturating_sub(start) as usize..(range.end - start).min(CHUNK_BYTES) as usize),
            );
        }
        Ok(pieces)
    }

    /// Returns the first of the `needed` chunks.
    async fn get(&self, root: &Root, needed: Range<u64>, most_ahead: u64) -> Outcome {
        let (number, key) = (needed.start, |number| (root.address, number));
        let content = {
            let chunks = &mut *self.chunks.lock();
            let streak = |back| chunks.peek(&key(number.wrapping_sub(back))).map_or(0, |chunk| chunk.streak);
            let before = (1..=DISORDER).map(streak).find(|&streak| streak >= SURELY_IN_ORDER).unwrap_or(streak(1));
            let ahead = (4 * before).min(most_ahead);
            let end = (number + 1 + ahead).clamp(needed.end, root.bytes.div_ceil(CHUNK_BYTES));
            // Fetches are few and large if a third of the lead is used up between them.
            if [number, (number + ahead * 2 / 3).min(end - 1)].iter().any(|&it| !chunks.contains(&key(it))) {
                let absent = Vec::from_iter((number..end).filter(|&it| chunks.get(&key(it)).is_none()));
                for run in absent.chunk_by(|a, b| a + 1 == *b) {
                    let insert = |&number: &u64| {
                        let (sender, content) = oneshot::channel();
                        chunks.put(key(number), Chunk { content: content.shared(), streak: 0 });
                        sender
                    };
                    self.fetch(root, run[0], run.iter().map(insert).collect());
                }
            }
            let chunk = chunks.get_mut(&key(number)).expect("a fetch takes less than the cache");
            chunk.streak = before + 1;
            chunk.content.clone()
        };
        let outcome = content.await.unwrap_or_else(|_| Err(Failure::new("the download was cut short")));
        if outcome.as_ref().is_err_and(|failure| !failure.stands()) {
            self.chunks.lock().pop(&key(number));
        }
        outcome
    }

    fn fetch(&self, root: &Root, first: u64, senders: Vec<oneshot::Sender<Outcome>>) {
        let start = first * CHUNK_BYTES;
        let end = start.saturating_add(senders.len() as u64 * CHUNK_BYTES).min(root.bytes);
        let mut download = self.reader(root).get(start..end);
        tokio::spawn(async move {
            let (mut rest, mut outcome) = (Bytes::new(), Ok(Bytes::new()));
            for (start, sender) in (start..end).step_by(CHUNK_BYTES as usize).zip(senders) {
                if outcome.is_ok() {
                    outcome = take(&mut download, &mut rest, (end - start).min(CHUNK_BYTES) as usize).await;
                }
                drop(sender.send(outcome.clone()));
            }
        });
    }
}

/// Copies the next `bytes`, since a slice would keep a whole reply alive.
async fn take(download: &mut Download, rest: &mut Bytes, bytes: usize) -> Outcome {
    let mut chunk = BytesMut::with_capacity(bytes);
    while chunk.len() < bytes {
        if rest.is_empty() {
            *rest = download.next().await?.ok_or_else(|| Failure::new("the stream ends early"))?;
        }
        chunk.extend_from_slice(&rest.split_to(rest.len().min(bytes - chunk.len())));
    }
    Ok(chunk.freeze())
}
