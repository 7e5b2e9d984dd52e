//! The task behind a download, in four stages: walk the tree, plan, fetch leaves in large batches, and open them in small ones.
//!
//! Batches are large because each costs the grid a message to every node, and because a disk can order only the reads that it
//! sees together. Leaves stay compressed until the reader is nearly there, and are then decompressed on many cores.

use std::{future::ready, mem::take, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use gridvault_api as api;
use gridvault_block::{Block, Salt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::{
    cache::{BlockCache, Hits},
    fetch::{Fetched, MAX_GROWTH_BY_BASES, fetch, wanted},
    packed::Blocks,
    plan::{Group, Grouper, Plan},
    substitutes::Substitutes,
    visited::Visited,
    walk::{Step, TreeWalk, Visit, ranges_over},
};
use crate::{Error, Result, session::Session, tree::Part};

/// At least so many batches are being fetched or decompressed at once. They divide the window equally.
pub(super) const BATCHES: usize = 3;
/// A wider window has more batches, since a reply could not hold a larger one.
const MAX_BATCH_BYTES: usize = 12 << 20;
/// A round of at most this size is one batch, if its bases allow.
pub const ROUND_BYTES: u64 = 2 * MAX_BATCH_BYTES as u64;
/// How many decompression jobs a batch is divided into, and how many jobs may run ahead of the reader.
pub(super) const JOBS: usize = 8;
/// A restore of at least this many batches spreads them over [`GATEWAYS`] gateways, because one gateway passes
/// on only about 1 GB/s for each of its threads. For a shorter restore the extra connections are not worth their cost.
const LONG_BATCHES: u64 = 36;
const GATEWAYS: usize = 3;

/// The outcome of a task that is already running.
pub(super) type PendingResult<T> = BoxFuture<'static, Result<T>>;
pub(super) type Jobs = mpsc::Sender<PendingResult<Vec<Bytes>>>;

pub(super) fn cut_short() -> Error {
    Error::TimedOut(api::Error::Unavailable("the download was cut short".into()))
}

#[derive(Clone)]
pub(super) struct Restore {
    pub session: Arc<Session>,
    pub salt: Salt,
    pub cache: Arc<BlockCache>,
    pub substitutes: Option<Arc<Substitutes>>,
    /// They are read one after the other. The ranges of each are sorted, not empty, and have gaps between them.
    pub rounds: Arc<[Vec<Range<u64>>]>,
    /// Given this, the subtrees that it has come to before are left out.
    pub visited: Option<Arc<Visited>>,
}

/// Leaves in order, with their blocks from the cache and from a gateway.
struct Batch {
    leaves: Vec<Part>,
    hits: Arc<Hits>,
    fetched: Fetched,
    session: Arc<Session>,
    /// The leaves that were left out, since they needed more than was planned.
    rest: Vec<Part>,
}

/// A batch that is being fetched, the number of its round, and its share of the memory for whole blocks.
type Started = (PendingResult<Batch>, usize, Option<OwnedSemaphorePermit>);
/// With the number of its round.
type Grouped = (PendingResult<Group>, usize);

impl Restore {
    /// An error is queued behind the data, so that the reader still gets all that comes before it.
    pub async fn run(&self, new_walk: impl Fn() -> TreeWalk, jobs: &Jobs) -> Result<()> {
        if self.rounds.is_empty() {
            return Ok(());
        }
        // The first call also discovers the grid's other gateways.
        self.session.salt().await?;
        let mut walk = new_walk();
        let visits = walk.next(&self.session, |part| self.choose(0, part)).await?.unwrap_or_default();
        if let [Visit { part, block: Some(only) }] = &visits[..]
            && part.is_leaf()
        {
            for ranges in self.rounds.iter() {
                drop(jobs.send(ready(pieces(ranges, &[*part], std::slice::from_ref(only))).boxed()).await);
            }
            return Ok(());
        }
        let at_once = (self.session.client.options.window_bytes / MAX_BATCH_BYTES).max(BATCHES);
        let ((groups, grouped), (batches, fetched)) =
            (mpsc::channel(at_once.div_ceil(3) + 1), mpsc::channel(at_once - 1));
        let grouping = async move {
            if let Err(error) = self.group(visits, walk, new_walk, &groups).await {
                drop(groups.send((ready(Err(error)).boxed(), 0)).await);
            }
            Ok(())
        };
        futures::try_join!(grouping, self.plan(grouped, batches).map(Ok), self.open(fetched, jobs)).map(drop)
    }

    fn choose(&self, round: usize, part: &Part) -> Step {
        let is_first = || self.visited.as_ref().is_none_or(|visited| visited.is_first(part.child));
        Step::to_leaves(part, !ranges_over(&self.rounds[round], part).is_empty() && is_first())
    }

    fn bytes(&self) -> u64 {
        self.rounds.iter().map(|ranges| bytes_in(ranges)).sum()
    }

    /// The leaves of a short round share their bases, which only one batch fetches and opens once.
    fn content_of_a_batch(&self, round: usize, paced_bytes: u64) -> u64 {
        let is_short = self.rounds.len() > 1 && bytes_in(&self.rounds[round]) <= ROUND_BYTES;
        if is_short { paced_bytes.saturating_mul(MAX_GROWTH_BY_BASES) } else { paced_bytes }
    }

    fn batch_bytes(&self) -> u64 {
        (self.session.client.options.window_bytes / BATCHES).min(MAX_BATCH_BYTES) as u64
    }

    /// On a slow link, large batches would all end together, and keep the reader waiting for minutes.
    fn paced_batch_bytes(&self) -> u64 {
        let client = &self.session.client;
        self.batch_bytes().min(client.reads.limit(client) as u64)
    }

    /// The sessions that fetch the batches in rotation, each from a different gateway.
    fn sessions(&self) -> Vec<Arc<Session>> {
        let is_long = self.bytes() >= LONG_BATCHES * self.batch_bytes();
        let others = (1..GATEWAYS).filter(|_| is_long).filter_map(|steps| self.session.rotated(steps));
        [self.session.clone()].into_iter().chain(others.map(Arc::new)).collect()
    }

    /// Walks on from the first `visits`, and starts to fetch the deltas of each group.
    async fn group(
        &self,
        visits: Vec<Visit>,
        mut walk: TreeWalk,
        new_walk: impl Fn() -> TreeWalk,
        groups: &mpsc::Sender<Grouped>,
    ) -> Result<()> {
        let leaves_among = |visits: Vec<Visit>| Vec::from_iter(visits.iter().map(|it| it.part).filter(Part::is_leaf));
        let (grouper, mut leaves, mut round) = (Grouper::new(self.batch_bytes()), leaves_among(visits), 0);
        while let Ok(permit) = groups.reserve().await {
            while leaves.is_empty() {
                match walk.next(&self.session, |part| self.choose(round, part)).await? {
                    Some(visits) => leaves = leaves_among(visits),
                    None if round + 1 < self.rounds.len() => (round, walk) = (round + 1, new_walk()),
                    None => return Ok(()),
                }
            }
            permit.send((self.start(grouper.take_group(&self.session, &mut leaves, self.paced_batch_bytes())), round));
        }
        Ok(())
    }

    /// Cuts the groups into batches, and starts to fetch each.
    async fn plan(&self, mut groups: mpsc::Receiver<Grouped>, batches: mpsc::Sender<Started>) {
        let (mut sessions, mut may_probe) = (self.sessions(), self.bytes() > self.batch_bytes());
        let (mut plan, mut round, mut batch_bytes, mut content_bytes) = (Plan::default(), 0, 0, 0);
        // However wide the window is, the batches with the most bases are fetched only so many at a time.
        let room_bytes = (self.batch_bytes() * MAX_GROWTH_BY_BASES).max(1) as u32;
        let room = Arc::new(Semaphore::new(BATCHES * room_bytes as usize));
        let mut start = async |Plan { leaves, deltas, whole_bytes, .. }, round| {
            // In a long restore, one small batch is enough to show how fast the link is. Disks do not read ahead for it.
            let is_probe = take(&mut may_probe) && self.paced_batch_bytes() < self.batch_bytes();
            let Ok(permit) = batches.reserve().await else { return };
            let share = room.clone().acquire_many_owned(whole_bytes.min(room_bytes.into()) as u32).await.ok();
            let fetching = self.start(self.clone().fetch_batch(sessions[0].clone(), leaves, deltas));
            sessions.rotate_left(1);
            permit.send((if is_probe { ready(fetching.await).boxed() } else { fetching }, round, share));
        };
        let failure = loop {
            let Some((group, its_round)) = groups.recv().await else { break None };
            let Group { leaves, deltas } = match group.await {
                Ok(group) => group,
                Err(error) => break Some(error),
            };
            if its_round != round && !plan.leaves.is_empty() {
                start(take(&mut plan), round).await;
            }
            round = its_round;
            for leaf in leaves {
                if plan.leaves.is_empty() {
                    batch_bytes = self.paced_batch_bytes();
                    content_bytes = self.content_of_a_batch(round, batch_bytes);
                }
                plan.add(leaf, &deltas);
                if plan.is_full(content_bytes, batch_bytes) {
                    start(take(&mut plan), round).await;
                }
            }
        };
        if !plan.leaves.is_empty() {
            start(plan, round).await;
        }
        if let Some(error) = failure {
            drop(batches.send((ready(Err(error)).boxed(), round, None)).await);
        }
    }

    async fn fetch_batch(self, session: Arc<Session>, mut leaves: Vec<Part>, deltas: Blocks) -> Result<Batch> {
        let (all, most_bytes) = (wanted(&leaves), self.batch_bytes());
        let mut hits = self.cache.hits(&all);
        let mut fetched = fetch(&session, &hits.misses(&all), deltas, most_bytes).await;
        if let (Err(Error::Broken(_)), Some(substitutes)) = (&fetched, self.substitutes) {
            hits.add(substitutes.read_deltas(&session, &leaves).boxed().await?);
            fetched = fetch(&session, &hits.misses(&all), Blocks::new(), most_bytes).await;
        }
        let fetched = fetched?;
        let first_left_out = (0..all.len()).filter(|place| !hits.has(all[*place].0)).nth(fetched.count);
        let rest = leaves.split_off(first_left_out.unwrap_or(all.len()));
        Ok(Batch { leaves, hits: hits.into(), fetched, session, rest })
    }

    async fn open(&self, mut batches: mpsc::Receiver<Started>, jobs: &Jobs) -> Result<()> {
        while let Some((batch, round, _share)) = batches.recv().await {
            let mut batch = batch.await?;
            while self.open_batch(&batch, round, jobs).await && !batch.rest.is_empty() {
                let (session, rest) = (batch.session.clone(), take(&mut batch.rest));
                drop(batch);
                batch = self.clone().fetch_batch(session, rest, Blocks::new()).await?;
            }
        }
        Ok(())
    }

    /// Returns whether the reader is still there.
    async fn open_batch(
        &self,
        Batch { leaves, hits, fetched, session, .. }: &Batch,
        round: usize,
        jobs: &Jobs,
    ) -> bool {
        let mut leaves = leaves.iter().copied().peekable();
        while leaves.peek().is_some() {
            let Ok(permit) = jobs.reserve().await else { return false };
            let (mut job, mut bytes) = (Vec::new(), 0);
            while let Some(leaf) = leaves.next_if(|_| bytes <= self.batch_bytes() / JOBS as u64) {
                bytes += leaf.child.subtree.bytes;
                job.push(leaf);
            }
            let (session, rounds, wanted, salt) = (session.clone(), self.rounds.clone(), wanted(&job), self.salt);
            let (cache, hits, misses) = (self.cache.clone(), hits.clone(), hits.misses(&wanted));
            let checking = fetched.check(&session, salt, &misses);
            permit.send(Box::pin(async move {
                let missed = checking.or_read_again(&session, salt, &misses).await?;
                cache.offer(&misses, &missed);
                pieces(&rounds[round], &job, &hits.merge(&wanted, missed))
            }));
        }
        true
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

pub(super) fn bytes_in(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

/// The bytes of these leaves that lie in the ranges.
fn pieces(ranges: &[Range<u64>], leaves: &[Part], blocks: &[Block]) -> Result<Vec<Bytes>> {
    let of_leaves = leaves.iter().zip(blocks);
    of_leaves.flat_map(|(leaf, block)| ranges_over(ranges, leaf).iter().map(|it| leaf.data_within(block, it))).collect()
}
