//! Reading erasure-coded blocks from whichever nine slots answer, for a client or for repair.
//!
//! Each disk gets one request for all the fragments wanted from it, even across supernodes. If a disk fails, other
//! disks are asked instead. If it takes far longer than the rest, other disks are asked as well: a hedged read.

mod gathering;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use gridvault_block::Compressed;
use gridvault_platform::Host;
use gridvault_protocol::{
    QUORUM,
    manifest::Location,
    map::{Holder, Supernode},
};
use gridvault_wire::{
    Fault,
    leader::Suspect,
    peer::{CopyFragments, FragmentSpan, FragmentsRead, Reach, ReadFragments, Shard, Urgency},
};
use tokio::time::{Instant, timeout_at};

use self::gathering::Gathering;
use crate::{rpc::Rpc, shunned::Shunned};

/// How long to wait before hedging while most holders have not answered, so that there is no usual time to go by.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum Purpose {
    Client(Reach),
    Background(Urgency),
}

impl Purpose {
    fn is_background(self) -> bool {
        matches!(self, Self::Background(_))
    }

    /// How long a holder has before others are asked too, given how long most holders took. No fixed time would do:
    /// a millisecond is usual for a cache, and a second for a hard disk with a queue.
    fn hedge_after(self, usual: Option<Duration>) -> Duration {
        match (self, usual) {
            // In a restore this means that all the disks have long queues, so asking more disks would not help.
            (Self::Client(Reach::Around), None) => 5 * LONGEST_WAIT,
            (_, None) => LONGEST_WAIT,
            (Self::Client(_), Some(usual)) => Duration::from_millis(100) + 3 * usual,
            (Self::Background(_), Some(usual)) => LONGEST_WAIT + usual,
        }
    }
}

/// Fewer than nine good fragments were found.
#[derive(Clone, Debug)]
pub struct Shortfall {
    pub found: usize,
    /// The holders that did not answer, in slots for which nothing was found.
    pub silent: Vec<Shard>,
}

impl Shortfall {
    /// Whether there might be nine after all, if the silent holders that pass `counts` were to answer.
    pub fn might_be_met(&self, counts: impl Fn(&Shard) -> bool) -> bool {
        let slots: BTreeSet<_> = self.silent.iter().filter(|shard| counts(shard)).map(|shard| shard.slot).collect();
        self.found + slots.len() >= QUORUM
    }
}

pub struct BlockReader {
    host: Arc<dyn Host>,
    rpc: Arc<Rpc>,
    /// Nodes whose disks were lately busy, or slower than decoding around them. Kept apart from the nodes that have
    /// failed, since the leaders on these nodes may be healthy.
    slow_holders: Shunned,
}

impl BlockReader {
    pub fn new(host: Arc<dyn Host>, rpc: Arc<Rpc>) -> Self {
        Self { host, rpc, slow_holders: Shunned::default() }
    }

    /// Copies one holder's fragments of `locations`, without verifying them. If the holder fails, or is so slow that
    /// decoding would be faster, returns `None` and marks its node to be asked last.
    pub async fn copy_or_shun(
        &self,
        shard: Shard,
        locations: Vec<Location>,
        urgency: Urgency,
    ) -> Option<Vec<Option<Bytes>>> {
        let spans = locations.iter().map(|location| FragmentSpan::of(shard.prefix, shard.slot, location)).collect();
        let copy = tokio::time::timeout(LONGEST_WAIT, self.read(shard.holder, spans, Purpose::Background(urgency)));
        let spans = copy.await.ok().and_then(Result::ok);
        if spans.is_none() {
            self.rpc.shunned.add(shard.holder.node);
        }
        spans.map(|spans| spans.into_fragments().collect())
    }

    async fn read(&self, holder: Holder, spans: Vec<FragmentSpan>, purpose: Purpose) -> Result<FragmentsRead, Fault> {
        match purpose {
            Purpose::Client(reach) => {
                let timeout = Duration::from_secs(if reach == Reach::Around { 30 } else { 10 });
                self.rpc.ask(holder.node, &ReadFragments { holder, spans, reach }, timeout).await
            }
            Purpose::Background(urgency) => {
                let request = CopyFragments(ReadFragments { holder, spans, reach: Reach::Exact }, urgency);
                self.rpc.ask(holder.node, &request, Duration::from_secs(20)).await
            }
        }
    }

    /// Returns once a holder is no longer worth waiting for, because it does not even answer pings.
    async fn until_given_up(&self, holder: Holder, purpose: Purpose, is_previous_owner: bool) -> Fault {
        match purpose {
            // The client may do better at another gateway.
            Purpose::Client(_) => self.rpc.until_silent(holder.node).await,
            // A previous owner may be dead for good, and a repair that waits for it holds up other repairs.
            Purpose::Background(_) if is_previous_owner => self.rpc.until_silent(holder.node).await,
            Purpose::Background(_) => std::future::pending().await,
        }
    }

    pub async fn gather(
        &self,
        supernode: &Supernode,
        locations: &[Location],
        purpose: Purpose,
    ) -> Vec<Result<Compressed, Shortfall>> {
        self.gather_many(&[(supernode, locations.to_vec())], purpose).await
    }

    /// Reads the blocks of several supernodes, and returns them in the order given.
    pub async fn gather_many(
        &self,
        shares: &[(&Supernode, Vec<Location>)],
        purpose: Purpose,
    ) -> Vec<Result<Compressed, Shortfall>> {
        let is_avoided = |node| self.rpc.shunned.contains(node) || self.slow_holders.contains(node);
        let begin = |&(supernode, ref locations): &(_, Vec<_>)| Gathering::new(supernode, locations, is_avoided);
        let mut gatherings: Vec<_> = shares.iter().map(begin).collect();
        let (mut calls, mut timer) = (FuturesUnordered::new(), HedgeTimer::new());
        while !gatherings.iter().all(Gathering::is_complete) {
            for (holder, asked) in next_requests(&mut gatherings) {
                let spans = asked.iter().map(|it| gatherings[it.share].span(it.source, it.block)).collect();
                let is_previous_owner = asked.iter().all(|it| gatherings[it.share].is_previous_owner(it.source));
                calls.push(async move {
                    let reply = tokio::select! {
                        biased;
                        reply = self.read(holder, spans, purpose) => reply,
                        fault = self.until_given_up(holder, purpose, is_previous_owner) => Err(fault),
                    };
                    (holder, asked, reply)
                });
                timer.asked(holder);
            }
            match timeout_at(timer.since + purpose.hedge_after(timer.usual), calls.next()).await {
                Ok(Some((holder, asked, Ok(spans)))) if spans.places.len() == asked.len() => {
                    timer.heard(holder);
                    let (has_failed, fragments) = (spans.has_failed, asked.iter().zip(spans.into_fragments()));
                    fragments.for_each(|(it, fragment)| gatherings[it.share].take(it.source, it.block, fragment));
                    // A failed disk's good fragments are of use, but its lack of one proves no loss.
                    if has_failed {
                        asked.iter().for_each(|it| gatherings[it.share].fail(it.source, it.block));
                    }
                }
                Ok(Some((holder, asked, failure))) => {
                    timer.forget(holder);
                    let is_only_busy = matches!((purpose, failure), (Purpose::Client(_), Err(Fault::NotNow(_))));
                    if is_only_busy { &self.slow_holders } else { &self.rpc.shunned }.add(holder.node);
                    asked.iter().for_each(|it| gatherings[it.share].fail(it.source, it.block));
                }
                Ok(None) => break,
                Err(_) => {
                    gridvault_protocol::mark("a hedged read");
                    if purpose.is_background() {
                        timer.awaited.iter().for_each(|holder| self.rpc.shunned.add(holder.node));
                    }
                    timer.expire();
                    gatherings.iter_mut().for_each(Gathering::mark_overdue);
                }
            }
        }
        drop(calls);
        timer.overdue.iter().for_each(|holder| self.slow_holders.add(holder.node));
        join_all(gatherings.iter().map(|it| self.report_corruption(it, purpose))).await;
        let blocks = gatherings.into_iter().map(Gathering::finish).collect::<Vec<_>>().into_iter().flatten();
        match purpose {
            // A restore decodes megabytes at a time, and is limited by the gateway's thread, so decode on another.
            Purpose::Client(Reach::Around) => self.host.compute(|| blocks.collect()).await,
            Purpose::Background(_) => self.host.compute_bulk(|| blocks.collect()).await,
            Purpose::Client(_) => blocks.collect(),
        }
    }

    /// Tells the leader of corrupt fragments. If the message is lost, the next read or scrub finds them again.
    ///
    /// A repair says nothing of a block that it cannot decode, since its own answer tells the leader. No fill could mend
    /// such a block's other fragments, and each would report the rest in turn, without end.
    async fn report_corruption(&self, gathering: &Gathering<'_>, purpose: Purpose) {
        let files = gathering.corrupt_files(purpose.is_background());
        if let Some((node, leader)) = gathering.supernode.leader().filter(|_| !files.is_empty()) {
            let suspect = Suspect { leader, files: files.into_iter().collect() };
            drop(self.rpc.ask(node, &suspect, Duration::from_millis(200)).await);
        }
    }
}

/// One requested fragment, as indexes: of its supernode's gathering, and of its source and block within that.
struct Fragment {
    share: usize,
    source: usize,
    block: usize,
}

fn next_requests(gatherings: &mut [Gathering]) -> BTreeMap<Holder, Vec<Fragment>> {
    let mut requests = BTreeMap::<_, Vec<_>>::new();
    for (share, gathering) in gatherings.iter_mut().enumerate() {
        for (source, blocks) in gathering.next_requests() {
            let asked = blocks.into_iter().map(|block| Fragment { share, source, block });
            requests.entry(gathering.sources[source].holder).or_default().extend(asked);
        }
    }
    requests
}

/// Times the holders, to decide when to hedge: which have yet to answer, and how long the others took.
struct HedgeTimer {
    began: Instant,
    /// When the last request was sent, or the timer last expired.
    since: Instant,
    awaited: BTreeSet<Holder>,
    overdue: BTreeSet<Holder>,
    answers: usize,
    /// How long two thirds of the holders took to answer. If three of nine are frozen, no more than that will answer.
    usual: Option<Duration>,
}

impl HedgeTimer {
    fn new() -> Self {
        let (now, none) = (Instant::now(), BTreeSet::new());
        Self { began: now, since: now, awaited: none.clone(), overdue: none, answers: 0, usual: None }
    }

    fn asked(&mut self, holder: Holder) {
        self.awaited.insert(holder);
        self.since = Instant::now();
    }

    fn forget(&mut self, holder: Holder) {
        self.awaited.remove(&holder);
        self.overdue.remove(&holder);
    }

    fn heard(&mut self, holder: Holder) {
        self.forget(holder);
        self.answers += 1;
        if self.answers >= 2 * self.awaited.len() {
            self.usual.get_or_insert(self.began.elapsed());
        }
    }

    fn expire(&mut self) {
        self.overdue.append(&mut self.awaited);
        self.since = Instant::now();
    }
}
