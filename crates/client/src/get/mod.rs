//! A restore, in three stages: walk the pointer blocks, fetch leaves in large batches, and decompress them in small
//! ones.
//!
//! Batches are large because each costs the grid a message to every node, and because a disk can order only the reads
//! that it sees together. Leaves stay compressed until the reader is nearly there, and are then decompressed on many
//! cores.

mod cache;
mod deltas_ahead;
pub(crate) mod fetch;
mod in_memory;
mod packed;
pub(crate) mod queue;
mod remains;
mod sharing;
mod substitutes;
mod verify;

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use gridvault_api::{self as api, Root};
use gridvault_block::Salt;
use gridvault_seal::BadSeal;
use tokio::sync::{mpsc, oneshot};

use self::{
    cache::{BlockCache, Hits},
    deltas_ahead::DeltasAhead,
    fetch::{Fetched, fetch_given, wanted},
    substitutes::Substitutes,
    verify::Visited,
};
pub use self::{
    remains::Shown,
    verify::{Substitute, Wholeness},
};
use crate::{
    Client, Error, Result,
    session::Session,
    tree::{Part, is_of_a_stream},
};

/// How many batches are being fetched or decompressed at once. They divide the window equally.
const BATCHES: usize = 3;
const MAX_LEAVES_IN_BATCH: usize = 2048;
/// How many decompression jobs a batch is divided into, and how many jobs may run ahead of the reader.
const JOBS: usize = 8;
/// A restore of at least this many windows spreads its batches over [`GATEWAYS`] gateways, because one gateway passes
/// on only about 1 GB/s for each of its threads. For a shorter restore the extra connections are not worth their cost.
const LONG_WINDOWS: u64 = 12;
const GATEWAYS: usize = 3;
/// How many neighbouring pointer blocks are read in one request.
const POINTERS_AHEAD: usize = 64;

/// The outcome of a task that is already running.
type PendingResult<T> = BoxFuture<'static, Result<T>>;

/// A byte range of a stream, delivered in order. Every byte has been verified against the root. Dropping it stops the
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
}

impl Client {
    pub fn open(&self, root: &Root) -> TreeReader {
        let substitutes = Substitutes::for_version(root).map(Arc::new);
        TreeReader {
            client: self.like_writer_of(root),
            top: Part::top(root),
            salt: root.salt,
            cache: Arc::default(),
            substitutes,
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
        self.download(range, None)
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

    /// Given `visited`, leaves out the subtrees that it has come to before.
    fn download(&self, range: Range<u64>, visited: Option<Arc<Visited>>) -> Download {
        let Self { client, top, salt, cache, substitutes } = self.clone();
        let range = range.start.min(top.range().end)..range.end.min(top.range().end);
        let left_bytes = range.end.saturating_sub(range.start);
        let (jobs, receiver) = mpsc::channel(JOBS);
        let client = match client {
            Ok(client) => client,
            Err(bad) => {
                // Even an empty range must fail, or a forged version could pass for an empty one.
                let awaited = Some(async { Err(bad.into()) }.boxed());
                return Download { jobs: receiver, awaited, ready: Vec::new().into_iter(), left_bytes: u64::MAX };
            }
        };
        let restore = Restore { session: Arc::new(Session::new(&client)), cache, substitutes, range, visited };
        client.host.spawn(async move {
            tokio::select! {
                biased;
                () = jobs.closed() => {}
                restored = restore.run(salt, top, &jobs) => if let Err(error) = restored {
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

fn cut_short() -> Error {
    Error::TimedOut(api::Error::Unavailable("the download was cut short".into()))
}

struct Restore {
    session: Arc<Session>,
    cache: Arc<BlockCache>,
    substitutes: Option<Arc<Substitutes>>,
    range: Range<u64>,
    visited: Option<Arc<Visited>>,
}

/// A batch's leaves in order, their blocks from the cache and from a gateway, and the session that fetched those.
type Batch = (Vec<Part>, Arc<Hits>, Fetched, Arc<Session>);

/// A block that the tree walk has yet to visit.
struct Unvisited {
    part: Part,
    /// Set if the block is a pointer block that has already been read.
    children: Option<Vec<Part>>,
}

impl Restore {
    async fn run(&self, salt: Salt, top: Part, jobs: &mpsc::Sender<PendingResult<Vec<Bytes>>>) -> Result<()> {
        if self.range.is_empty() {
            return Ok(());
        }
        // The first call also discovers the grid's other gateways.
        self.session.salt().await?;
        let block = self.cache.read(&self.session, salt, &wanted([&top])).await?.swap_remove(0);
        if !is_of_a_stream(&block) {
            return Err(Error::NotAStream);
        }
        if block.children.is_empty() {
            let only = top.data_within(&block, &self.range)?;
            drop(jobs.send(async { Ok(vec![only]) }.boxed()).await);
            return Ok(());
        }

        let top = Unvisited { part: top, children: Some(top.children(&block)?) };
        let (batches, fetched) = mpsc::channel(BATCHES - 1);
        let walking = async move {
            if let Err(error) = self.walk(salt, top, &batches).await {
                // The error is queued like a batch, so that the reader still gets all the data before it.
                drop(batches.send(async { Err(error) }.boxed()).await);
            }
            Ok(())
        };
        futures::future::try_join(walking, self.decompress(salt, fetched, jobs)).await.map(drop)
    }

    fn batch_bytes(&self) -> u64 {
        (self.session.client.options.window_bytes / BATCHES) as u64
    }

    /// On a slow link, large batches would all end together, and keep the reader waiting for minutes.
    fn paced_batch_bytes(&self) -> u64 {
        let client = &self.session.client;
        self.batch_bytes().min(client.reads.limit(client) as u64)
    }

    /// The sessions that fetch the batches in rotation, each from a different gateway.
    fn sessions(&self) -> Vec<Arc<Session>> {
        let is_long =
            self.range.end - self.range.start >= LONG_WINDOWS * self.session.client.options.window_bytes as u64;
        let others = (1..GATEWAYS).filter(|_| is_long).filter_map(|steps| self.session.rotated(steps));
        [self.session.clone()].into_iter().chain(others.map(Arc::new)).collect()
    }

    /// Walks the tree depth first, and starts a fetch for each batch of leaves.
    async fn walk(&self, salt: Salt, top: Unvisited, batches: &mpsc::Sender<PendingResult<Batch>>) -> Result<()> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let (mut sessions, mut ahead) = (self.sessions(), DeltasAhead::default());
        let mut may_probe = self.range.end - self.range.start > self.batch_bytes();
        // The blocks still to be visited. The next is on top.
        let mut stack = vec![top];
        while let Some(next) = stack.pop() {
            if let Some(children) = next.children {
                let within = children.into_iter().filter(|child| child.overlaps(&self.range));
                let is_due = |part: &Part| self.visited.as_ref().is_none_or(|visited| visited.is_first(part.child));
                stack.extend(within.rev().filter(is_due).map(|part| Unvisited { part, children: None }));
            } else if !next.part.is_leaf() {
                stack.push(next);
                self.read_pointers(salt, &mut stack).await?;
            } else {
                bytes += next.part.child.subtree.bytes;
                batch.push(next.part);
            }
            let is_full = || bytes >= self.paced_batch_bytes();
            if !batch.is_empty() && (is_full() || batch.len() == MAX_LEAVES_IN_BATCH || stack.is_empty()) {
                // In a long restore, one small batch is enough to show how fast the link is. Disks do not read ahead for it.
                let is_probe = std::mem::take(&mut may_probe) && self.paced_batch_bytes() < self.batch_bytes();
                let deltas = ahead.for_batch(self, &batch, if is_probe { &[] } else { &stack });
                let Ok(permit) = batches.reserve().await else { break };
                let (session, leaves) = (sessions[0].clone(), std::mem::take(&mut batch));
                sessions.rotate_left(1);
                let (mut hits, substitutes) = (self.cache.hits(&wanted(&leaves)), self.substitutes.clone());
                let mut fetching = self.start(async move {
                    let deltas = deltas.await?;
                    let mut fetched = fetch_given(&session, &hits.misses(&wanted(&leaves)), &deltas).await;
                    if let (Err(Error::Broken(_)), Some(substitutes)) = (&fetched, substitutes) {
                        hits.add(substitutes.read_deltas(&session, &leaves).boxed().await?);
                        fetched = fetch_given(&session, &hits.misses(&wanted(&leaves)), &[]).await;
                    }
                    Ok((leaves, Arc::new(hits), fetched?, session))
                });
                if is_probe {
                    fetching = std::future::ready(fetching.await).boxed();
                }
                permit.send(fetching);
                bytes = 0;
            }
        }
        Ok(())
    }

    /// Reads the pointer block on top of the stack, and those that come right after it.
    async fn read_pointers(&self, salt: Salt, stack: &mut [Unvisited]) -> Result<()> {
        let unread = stack.iter_mut().rev().take_while(|next| !next.part.is_leaf() && next.children.is_none());
        let pointers: Vec<_> = unread.take(POINTERS_AHEAD).collect();
        let wanted = wanted(pointers.iter().map(|pointer| &pointer.part));
        for (pointer, block) in pointers.into_iter().zip(self.cache.read(&self.session, salt, &wanted).await?) {
            pointer.children = Some(pointer.part.children(&block)?);
        }
        Ok(())
    }

    async fn decompress(
        &self,
        salt: Salt,
        mut batches: mpsc::Receiver<PendingResult<Batch>>,
        jobs: &mpsc::Sender<PendingResult<Vec<Bytes>>>,
    ) -> Result<()> {
        while let Some(batch) = batches.recv().await {
            let (leaves, hits, fetched, session) = batch.await?;
            let mut leaves = leaves.into_iter().peekable();
            while leaves.peek().is_some() {
                let Ok(permit) = jobs.reserve().await else { return Ok(()) };
                let (mut job, mut bytes) = (Vec::new(), 0);
                while let Some(leaf) = leaves.next_if(|_| bytes <= self.batch_bytes() / JOBS as u64) {
                    bytes += leaf.child.subtree.bytes;
                    job.push(leaf);
                }
                let (session, range, wanted) = (session.clone(), self.range.clone(), wanted(&job));
                let (cache, hits, misses) = (self.cache.clone(), hits.clone(), hits.misses(&wanted));
                let checking = fetched.check(&session, salt, &misses);
                permit.send(Box::pin(async move {
                    let missed = checking.or_read_again(&session, salt, &misses).await?;
                    cache.offer(&misses, &missed);
                    let blocks = hits.merge(&wanted, missed);
                    job.iter().zip(&blocks).map(|(leaf, block)| leaf.data_within(block, &range)).collect()
                }));
            }
        }
        Ok(())
    }

    /// Runs `work` in a task of its own, which is cancelled if the returned future is dropped.
    fn start<T: Send + 'static>(&self, work: impl Future<Output = Result<T>> + Send + 'static) -> PendingResult<T> {
        let (mut finish, finished) = oneshot::channel();
        self.session.client.host.spawn(async move {
            tokio::select! {
                biased;
                () = finish.closed() => {}
                outcome = work => drop(finish.send(outcome)),
            }
        });
        async { finished.await.map_err(|_| cut_short())? }.boxed()
    }
}
