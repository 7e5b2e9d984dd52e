//! A restore, in three stages: walk the pointer blocks, fetch leaves in large batches, and decompress them in small
//! ones.
//!
//! Batches are large because each costs the grid a message to every node, and because a disk can order only the reads
//! that it sees together. Leaves stay compressed until the reader is nearly there, and are then decompressed on many
//! cores.

pub(crate) mod fetch;
mod verify;

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use gridvault_api::{self as api, Root};
use gridvault_block::Domain;
use tokio::sync::{mpsc, oneshot};

use self::fetch::{Fetched, fetch, read, wanted};
use crate::{
    Client, Error, Result,
    session::Session,
    tree::{Part, is_of_a_stream},
};

/// Batches that are on their way, or being decompressed. Each has this share of the window, and is compressed.
const BATCHES: usize = 3;
const MAX_LEAVES_IN_BATCH: usize = 2048;
/// The jobs of decompressing that a batch is cut into, and how many of them run ahead of the reader.
const JOBS: usize = 8;
/// One gateway passes on a GB a second for each of its threads, so a long restore takes turns at several. It is long if
/// it is this many windows, beside which their connections cost little.
const LONG_WINDOWS: u64 = 12;
const GATEWAYS: usize = 3;
/// Neighbouring pointer blocks that are read together.
const POINTERS_AHEAD: usize = 64;

/// The outcome of a task that is already running.
type Coming<T> = BoxFuture<'static, Result<T>>;

/// Part of a stream, in order. Every byte has been checked against the root. Dropping it stops the read-ahead.
pub struct Download {
    jobs: mpsc::Receiver<Coming<Vec<Bytes>>>,
    awaited: Option<Coming<Vec<Bytes>>>,
    ready: std::vec::IntoIter<Bytes>,
    left_bytes: u64,
}

impl Client {
    /// Starts to read those bytes of `range` that the stream has.
    pub fn get(&self, root: &Root, range: Range<u64>) -> Download {
        let range = range.start.min(root.bytes)..range.end.min(root.bytes);
        let left_bytes = range.end.saturating_sub(range.start);
        let (jobs, receiver) = mpsc::channel(JOBS);
        let (top, domain) = (Part::top(root), root.domain);
        let restore = Restore { session: Arc::new(Session::new(self)), range };
        self.host.spawn(async move {
            tokio::select! {
                biased;
                () = jobs.closed() => {}
                restored = restore.run(domain, top, &jobs) => if let Err(error) = restored {
                    drop(jobs.send(async { Err(error) }.boxed()).await);
                }
            }
        });
        Download { jobs: receiver, awaited: None, ready: Vec::new().into_iter(), left_bytes }
    }

    /// The whole stream, in memory.
    pub async fn get_bytes(&self, root: &Root) -> Result<Vec<u8>> {
        self.get(root, 0..root.bytes).read_to_end().await
    }
}

impl Download {
    /// `None` only once the whole range has been returned. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        self.wait().await?;
        Ok(self.ready.next().inspect(|bytes| self.left_bytes = self.left_bytes.saturating_sub(bytes.len() as u64)))
    }

    /// The same for a megabyte or so at a time, which is one system call for a reader who writes it out.
    pub async fn next_pieces(&mut self) -> Result<Option<Vec<Bytes>>> {
        self.wait().await?;
        let pieces: Vec<_> = std::mem::take(&mut self.ready).collect();
        self.left_bytes = self.left_bytes.saturating_sub(pieces.iter().map(|piece| piece.len() as u64).sum());
        Ok(Some(pieces).filter(|pieces| !pieces.is_empty()))
    }

    /// All that is left, in memory.
    pub async fn read_to_end(mut self) -> Result<Vec<u8>> {
        let mut all = Vec::new();
        while let Some(bytes) = self.next().await? {
            all.extend_from_slice(&bytes);
        }
        Ok(all)
    }

    /// Until something is ready, or nothing is left.
    async fn wait(&mut self) -> Result<()> {
        while self.left_bytes > 0 && self.ready.len() == 0 {
            if self.awaited.is_none() {
                self.awaited = self.jobs.recv().await;
            }
            let outcome = self.awaited.as_mut().ok_or_else(cut_short)?.await;
            self.awaited = None;
            // What follows a failure must not be mistaken for what failed.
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
    range: Range<u64>,
}

/// Leaves in order, what a gateway has sent for them, and the session in which it did.
type Batch = (Vec<Part>, Fetched, Arc<Session>);

/// A block that the walk has yet to come to.
struct Ahead {
    part: Part,
    /// If it is a pointer block that has been read.
    children: Option<Vec<Part>>,
}

impl Restore {
    async fn run(&self, domain: Domain, top: Part, jobs: &mpsc::Sender<Coming<Vec<Bytes>>>) -> Result<()> {
        if self.range.is_empty() {
            return Ok(());
        }
        // For the gateways that it names.
        self.session.domain().await?;
        let block = read(&self.session, domain, &wanted([&top])).await?.swap_remove(0);
        if !is_of_a_stream(&block) {
            return Err(Error::NotAStream);
        }
        if block.children.is_empty() {
            let only = top.data_within(&block, &self.range)?;
            drop(jobs.send(async { Ok(vec![only]) }.boxed()).await);
            return Ok(());
        }

        let top = Ahead { part: top, children: Some(top.children(&block)?) };
        let (batches, fetched) = mpsc::channel(BATCHES - 1);
        let walking = async move {
            if let Err(error) = self.walk(domain, top, &batches).await {
                // In its turn, so that the reader still gets all that lies before it.
                drop(batches.send(async { Err(error) }.boxed()).await);
            }
            Ok(())
        };
        futures::future::try_join(walking, self.decompress(domain, fetched, jobs)).await.map(drop)
    }

    fn batch_bytes(&self) -> u64 {
        (self.session.client.options.window_bytes / BATCHES) as u64
    }

    /// Those that take turns at the batches.
    fn sessions(&self) -> Vec<Arc<Session>> {
        let is_long =
            self.range.end - self.range.start >= LONG_WINDOWS * self.session.client.options.window_bytes as u64;
        let others = (1..GATEWAYS).filter(|_| is_long).filter_map(|steps| self.session.beside(steps));
        [self.session.clone()].into_iter().chain(others.map(Arc::new)).collect()
    }

    async fn walk(&self, domain: Domain, top: Ahead, batches: &mpsc::Sender<Coming<Batch>>) -> Result<()> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let mut sessions = self.sessions();
        // What is still to be visited, the next on top.
        let mut stack = vec![top];
        while let Some(next) = stack.pop() {
            if let Some(children) = next.children {
                let within = children.into_iter().filter(|child| child.overlaps(&self.range));
                stack.extend(within.rev().map(|part| Ahead { part, children: None }));
            } else if !next.part.is_leaf() {
                stack.push(next);
                self.read_pointers(domain, &mut stack).await?;
            } else {
                bytes += next.part.child.subtree.bytes;
                batch.push(next.part);
                if bytes >= self.batch_bytes() || batch.len() == MAX_LEAVES_IN_BATCH || stack.is_empty() {
                    let Ok(room) = batches.reserve().await else { break };
                    let (session, leaves) = (sessions[0].clone(), std::mem::take(&mut batch));
                    sessions.rotate_left(1);
                    room.send(self.start(async move {
                        let fetched = fetch(&session, &wanted(&leaves)).await?;
                        Ok((leaves, fetched, session))
                    }));
                    bytes = 0;
                }
            }
        }
        Ok(())
    }

    /// Reads the pointer block on top of the stack, and those that come right after it.
    async fn read_pointers(&self, domain: Domain, stack: &mut [Ahead]) -> Result<()> {
        let unread = stack.iter_mut().rev().take_while(|next| !next.part.is_leaf() && next.children.is_none());
        let pointers: Vec<_> = unread.take(POINTERS_AHEAD).collect();
        let wanted = wanted(pointers.iter().map(|pointer| &pointer.part));
        for (pointer, block) in pointers.into_iter().zip(read(&self.session, domain, &wanted).await?) {
            pointer.children = Some(pointer.part.children(&block)?);
        }
        Ok(())
    }

    async fn decompress(
        &self,
        domain: Domain,
        mut batches: mpsc::Receiver<Coming<Batch>>,
        jobs: &mpsc::Sender<Coming<Vec<Bytes>>>,
    ) -> Result<()> {
        while let Some(batch) = batches.recv().await {
            let (leaves, fetched, session) = batch.await?;
            let mut leaves = leaves.into_iter().peekable();
            while leaves.peek().is_some() {
                let Ok(room) = jobs.reserve().await else { return Ok(()) };
                let (mut job, mut bytes) = (Vec::new(), 0);
                while let Some(leaf) = leaves.next_if(|_| bytes <= self.batch_bytes() / JOBS as u64) {
                    bytes += leaf.child.subtree.bytes;
                    job.push(leaf);
                }
                let (session, range, wanted) = (session.clone(), self.range.clone(), wanted(&job));
                let checking = fetched.check(&session, domain, &wanted);
                room.send(Box::pin(async move {
                    let blocks = checking.or_read_again(&session, domain, &wanted).await?;
                    job.iter().zip(&blocks).map(|(leaf, block)| leaf.data_within(block, &range)).collect()
                }));
            }
        }
        Ok(())
    }

    /// Runs `work` in a task of its own, for as long as its outcome is wanted.
    fn start<T: Send + 'static>(&self, work: impl Future<Output = Result<T>> + Send + 'static) -> Coming<T> {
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
