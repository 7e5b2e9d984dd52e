//! Reading blocks from whichever nine slots answer, for a client or for repair.
//!
//! Each disk gets one request for all that is wanted of it, whatever the supernodes. Others are asked in its place if
//! it fails, or takes far longer than the rest.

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
use tokio::time::{Instant, sleep, timeout_at};

use self::gathering::Gathering;
use crate::{
    rpc::{PING_EVERY, Rpc},
    shunned::Shunned,
};

/// While most holders are silent, nobody is called slow before this.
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

    /// How long a holder has before others are asked as well, given how long most have taken. No fixed time would do:
    /// a millisecond is usual for a cache, and a second for a hard disk with a queue.
    fn allowance(self, usual: Option<Duration>) -> Duration {
        match (self, usual) {
            // The disks are all behind with their queues, and asking more of them would not help.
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

    /// One holder's fragments of `locations`, unchecked, unless it is so slow that decoding them would be better.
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

    /// Returns if a holder that has been asked is not worth waiting for, since it answers not even pings.
    async fn until_given_up(&self, holder: Holder, purpose: Purpose, is_previous_owner: bool) -> Fault {
        match purpose {
            // The client may do better at another gateway. The pause spares most reads the pings.
            Purpose::Client(_) => {
                sleep(PING_EVERY).await;
                self.rpc.until_silent_to_readers(holder.node).await
            }
            // A previous owner may be dead for good, and a repair that waits for it keeps others from their turns.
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

    /// The blocks of several supernodes, in the order given.
    pub async fn gather_many(
        &self,
        shares: &[(&Supernode, Vec<Location>)],
        purpose: Purpose,
    ) -> Vec<Result<Compressed, Shortfall>> {
        let is_avoided = |node| self.rpc.shunned.contains(node) || self.slow_holders.contains(node);
        let begin = |&(supernode, ref locations): &(_, Vec<_>)| Gathering::new(supernode, locations, is_avoided);
        let mut gatherings: Vec<_> = shares.iter().map(begin).collect();
        let (mut calls, mut watch) = (FuturesUnordered::new(), Watch::new());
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
                watch.asked(holder);
            }
            match timeout_at(watch.since + purpose.allowance(watch.usual), calls.next()).await {
                Ok(Some((holder, asked, Ok(spans)))) if spans.places.len() == asked.len() => {
                    watch.heard(holder);
                    let fragments = asked.iter().zip(spans.into_fragments());
                    fragments.for_each(|(it, fragment)| gatherings[it.share].take(it.source, it.block, fragment));
                }
                Ok(Some((holder, asked, failure))) => {
                    watch.forget(holder);
                    let is_only_busy = matches!((purpose, failure), (Purpose::Client(_), Err(Fault::NotNow(_))));
                    if is_only_busy { &self.slow_holders } else { &self.rpc.shunned }.add(holder.node);
                    asked.iter().for_each(|it| gatherings[it.share].fail(it.source, it.block));
                }
                Ok(None) => break,
                Err(_) => {
                    gridvault_protocol::mark("a hedged read");
                    if purpose.is_background() {
                        watch.awaited.iter().for_each(|holder| self.rpc.shunned.add(holder.node));
                    }
                    watch.give_up();
                    gatherings.iter_mut().for_each(Gathering::stop_counting_on_the_slow);
                }
            }
        }
        drop(calls);
        watch.overdue.iter().for_each(|holder| self.slow_holders.add(holder.node));
        join_all(gatherings.iter().filter(|it| !it.rotten.is_empty()).map(|it| self.report_rot(it))).await;
        let blocks = gatherings.into_iter().map(Gathering::finish).collect::<Vec<_>>().into_iter().flatten();
        match purpose {
            // Megabytes, and it is the gateway's thread that bounds one restore.
            Purpose::Client(Reach::Around) => self.host.compute(|| blocks.collect()).await,
            _ => blocks.collect(),
        }
    }

    /// Only a hint: if it is lost, the next read or scrub finds the same rot.
    async fn report_rot(&self, gathering: &Gathering<'_>) {
        if let Some((node, leader)) = gathering.supernode.leader() {
            let suspect = Suspect { leader, files: gathering.rotten.iter().copied().collect() };
            drop(self.rpc.ask(node, &suspect, Duration::from_millis(200)).await);
        }
    }
}

/// One fragment of a request, by its indexes.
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

/// Who has yet to answer, and how long the others took.
struct Watch {
    began: Instant,
    /// The last request, or the last time that timeout ran out.
    since: Instant,
    awaited: BTreeSet<Holder>,
    overdue: BTreeSet<Holder>,
    answers: usize,
    /// What it took two thirds to answer, which is all that nine can do if three are frozen.
    usual: Option<Duration>,
}

impl Watch {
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

    fn give_up(&mut self) {
        self.overdue.append(&mut self.awaited);
        self.since = Instant::now();
    }
}
