//! Reading erasure-coded blocks from whichever nine slots answer, for a client or for repair.
//!
//! Each disk is asked at once for all the fragments wanted from it, even across supernodes. If a disk fails, other
//! disks are asked instead. If it takes far longer than the rest, other disks are asked as well: a hedged read.
//!
//! A busy holder is not a missing one. A client's read waits for it as long as its queue moves or its bytes arrive.

mod blocks;
mod gathering;
mod hedge;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use gridvault_api::Serial;
use gridvault_platform::Host;
use gridvault_protocol::{
    erasure::Remains,
    maintenance::Load,
    manifest::Location,
    map::{Holder, Supernode},
};
use gridvault_wire::{
    Fault,
    leader::Suspect,
    peer::{CopyFragments, FragmentSpan, FragmentsRead, Reach, ReadFragments, Shard, Urgency},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use self::{
    gathering::{Gathering, Part},
    hedge::{Avoid, Event, Hedge, Next},
};
use crate::{budget::rest, rpc::Rpc, shunned::Shunned};

/// A disk that takes longer over a request counts as having a queue: the read would be no quicker at another gateway.
const QUEUED_AFTER: Duration = Duration::from_secs(1);
/// How long to wait before hedging while most holders have not answered, so that there is no usual time to go by.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A client's read gives up a holder that answers pings, but shows no progress for this long.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(30);
/// How long background work waits for one holder's fragments. The holder drops the request then too.
pub const COPY_TIMEOUT: Duration = Duration::from_secs(20);
/// The most runs of neighbouring fragments in one request for a client, so that even a busy hard disk finishes one every few
/// seconds.
const MAX_RUNS: usize = 64;
const MAX_GAP_IN_RUN_BYTES: u64 = 4 << 10;
/// A holder that is busy or has failed is asked again at most this often.
const ASK_EVERY: Duration = Duration::from_millis(250);

/// When a read last got fragments or bytes of them, or moved up in a disk's queue.
#[derive(Default)]
pub struct Progress {
    last: Mutex<Option<Instant>>,
    /// When a holder last said that reads queue at its disk: this one, or others.
    queued: Mutex<Option<Instant>>,
    /// The replies from nodes whose own gateways are free, less those from the others.
    free_gateways: Mutex<isize>,
    /// The longest that a disk has taken over one of the read's requests, its queue included.
    at_a_disk: Mutex<Duration>,
    /// The load of the disk that has the least time left for background work.
    load: Mutex<Load>,
}

impl Progress {
    pub fn note(&self) {
        *self.last.lock() = Some(Instant::now());
    }

    pub fn last(&self) -> Option<Instant> {
        *self.last.lock()
    }

    pub fn note_queue(&self) {
        *self.queued.lock() = Some(Instant::now());
    }

    pub fn note_gateway(&self, is_free: bool) {
        *self.free_gateways.lock() += if is_free { 1 } else { -1 };
    }

    pub fn note_time_at_a_disk(&self, time: Duration) {
        if time > QUEUED_AFTER {
            self.note_queue();
        }
        let mut longest = self.at_a_disk.lock();
        *longest = time.max(*longest);
    }

    fn note_load(&self, load: Load) {
        let mut worst = self.load.lock();
        *worst = worst.worse(load);
    }

    pub fn load(&self) -> Load {
        *self.load.lock()
    }

    pub fn time_at_a_disk(&self) -> Duration {
        *self.at_a_disk.lock()
    }

    pub fn found_most_gateways_free(&self) -> bool {
        *self.free_gateways.lock() > 0
    }

    pub fn last_queued(&self) -> Option<Instant> {
        *self.queued.lock()
    }
}

#[derive(Clone, Copy)]
pub enum Purpose {
    /// For the holder of this token.
    Client(Reach, Serial),
    Background(Urgency),
}

impl Purpose {
    fn is_background(self) -> bool {
        matches!(self, Self::Background(_))
    }

    fn runs_in_a_request(self) -> usize {
        if self.is_background() { usize::MAX } else { MAX_RUNS }
    }
}

/// Too few good fragments were found.
#[derive(Clone, Debug)]
pub struct Shortfall {
    pub found: usize,
    pub needed: usize,
    /// The holders that did not answer, in slots for which nothing was found.
    pub silent: Vec<Shard>,
    /// Whether some slot's fragment is corrupt, unreadable or gone, so that silence is not the only cause.
    pub has_bad_slot: bool,
    /// Whether one of those was there, and was corrupt or unreadable.
    pub met_rot: bool,
    /// The holders that sent a corrupt fragment.
    pub rotten: Vec<Shard>,
    remains: Option<Box<Remains>>,
}

impl Shortfall {
    /// Whether there might be enough after all, if the silent holders that pass `counts` were to answer.
    pub fn might_be_met(&self, counts: impl Fn(&Shard) -> bool) -> bool {
        let slots: BTreeSet<_> = self.silent.iter().filter(|shard| counts(shard)).map(|shard| shard.slot).collect();
        self.found + slots.len() >= self.needed
    }
}

pub struct BlockReader {
    host: Arc<dyn Host>,
    rpc: Arc<Rpc>,
    /// See [`Avoid`].
    slow_holders: Shunned,
    stuck_holders: Shunned,
    /// See [`Event::Late`].
    crowded: Mutex<Option<Instant>>,
}

impl BlockReader {
    pub fn new(host: Arc<dyn Host>, rpc: Arc<Rpc>) -> Self {
        Self {
            host,
            rpc,
            slow_holders: Shunned::default(),
            stuck_holders: Shunned::default(),
            crowded: Mutex::default(),
        }
    }

    /// Copies one holder's fragments of `locations`, without verifying them. If the holder fails, or is so slow that
    /// decoding would be faster, returns `None` and marks its node to be asked last. Also returns `None` if it could
    /// not read them all just now, since it has then not shown that it lacks any.
    pub async fn copy_or_shun(
        &self,
        shard: Shard,
        locations: Vec<Location>,
        urgency: Urgency,
    ) -> Option<Vec<Option<Bytes>>> {
        let spans = locations.iter().map(|location| FragmentSpan::of(shard.prefix, shard.slot, location)).collect();
        let copy = tokio::time::timeout(LONGEST_WAIT, self.copy(shard.holder, spans, urgency));
        let spans = copy.await.ok().and_then(Result::ok);
        match &spans {
            Some(spans) => rest(spans.load, urgency).await,
            None => self.rpc.shunned.add(shard.holder.node),
        }
        spans.filter(|spans| spans.unread.is_empty()).map(|spans| spans.into_fragments().collect())
    }

    /// Like [`Self::copy_or_shun`], for fragments that cannot be decoded, and so are worth waiting for.
    pub async fn copy_patiently(
        &self,
        shard: Shard,
        locations: Vec<Location>,
        urgency: Urgency,
    ) -> Option<Vec<Option<Bytes>>> {
        let spans = locations.iter().map(|location| FragmentSpan::of(shard.prefix, shard.slot, location)).collect();
        Some(self.copy_spans_patiently(shard.holder, spans, urgency).await?.into_fragments().collect())
    }

    /// Exactly what a stretch of a holder's file has. `None` if any of it cannot be read.
    pub async fn copy_verbatim(&self, holder: Holder, span: FragmentSpan, urgency: Urgency) -> Option<Bytes> {
        let read = self.copy_spans_patiently(holder, vec![span], urgency).await;
        let bytes = read.filter(|read| !read.has_errors && !read.has_failed)?.into_fragments().next()??;
        (bytes.len() == span.length as usize).then_some(bytes)
    }

    async fn copy_spans_patiently(
        &self,
        holder: Holder,
        spans: Vec<FragmentSpan>,
        urgency: Urgency,
    ) -> Option<FragmentsRead> {
        tokio::select! {
            biased;
            spans = self.copy(holder, spans, urgency) => spans.ok().filter(|spans| spans.unread.is_empty()),
            _ = self.rpc.until_silent(holder.node) => None,
        }
    }

    async fn copy(&self, holder: Holder, spans: Vec<FragmentSpan>, urgency: Urgency) -> Result<FragmentsRead, Fault> {
        let request = ReadFragments { holder, spans, reach: Reach::Exact, waited: Duration::ZERO, token: None };
        self.rpc.ask(holder.node, &CopyFragments(request, urgency), COPY_TIMEOUT).await
    }

    /// Asks for a client's fragments until their turn comes, or the holder stands still.
    async fn read(&self, mut request: ReadFragments, progress: &Progress) -> Result<FragmentsRead, Fault> {
        let (node, mut moved) = (request.holder.node, Instant::now());
        let began = moved;
        loop {
            let asked = Instant::now();
            let answer = self.rpc.download_patiently(node, &request, LONGEST_STANDSTILL, || progress.note()).await;
            if matches!(answer, Err(Fault::Queued { .. }) | Ok(FragmentsRead { has_a_queue: true, .. })) {
                progress.note_queue();
            }
            if let Ok(read) = &answer {
                progress.note_gateway(read.gateway_is_free && !read.has_a_queue);
                progress.note_time_at_a_disk(asked - began + Duration::from_millis(read.took_ms.into()));
            }
            match answer {
                Err(Fault::Queued { has_moved: true }) => {
                    moved = Instant::now();
                    progress.note();
                }
                Err(Fault::Queued { .. }) if moved.elapsed() < LONGEST_STANDSTILL => {}
                reply => return reply,
            }
            sleep_until(asked + ASK_EVERY).await;
            request.waited += asked.elapsed();
        }
    }

    /// Returns once a holder is no longer worth waiting for, because it does not even answer pings.
    async fn until_given_up(&self, holder: Holder, purpose: Purpose, is_peer: bool) -> Fault {
        match purpose {
            // The client may do better at another gateway.
            Purpose::Client(..) => self.rpc.until_silent(holder.node).await,
            // A holder that is no peer may be dead for good, and a repair that waits for it holds up other repairs.
            Purpose::Background(_) if !is_peer => self.rpc.until_silent(holder.node).await,
            Purpose::Background(_) => std::future::pending().await,
        }
    }

    /// Takes a step of `hedge`, and notes which nodes to avoid.
    fn decide(&self, hedge: &mut Hedge, event: Event, progress: &Progress) -> Next {
        let decision = hedge.step(event, progress.last(), Instant::now());
        for (holder, why) in decision.avoid {
            match why {
                Avoid::Slow => self.slow_holders.add(holder.node),
                Avoid::Stuck => self.stuck_holders.add(holder.node),
                Avoid::Failed => self.rpc.shunned.add(holder.node),
            }
        }
        decision.next
    }

    /// Reads parts of several supernodes. The iterator decodes them lazily, in the order given, on any thread.
    async fn gather_parts(
        &self,
        shares: Vec<(&Supernode, Vec<Part>)>,
        purpose: Purpose,
        progress: &Progress,
    ) -> impl Iterator<Item = Result<Bytes, Shortfall>> + Send + use<> {
        let is_avoided = |node| self.rpc.is_avoided(node) || self.slow_holders.contains(node);
        let is_stuck = |node| self.rpc.is_avoided(node) || self.stuck_holders.contains(node);
        let begin =
            |(supernode, parts)| Gathering::new(supernode, parts, is_avoided, is_stuck, !purpose.is_background());
        let mut gatherings: Vec<_> = shares.into_iter().map(begin).collect();
        let (mut calls, began) = (FuturesUnordered::new(), Instant::now());
        let hedge = &mut Hedge::new(purpose, began);
        while !gatherings.iter().all(Gathering::is_complete) {
            let requests = next_requests(&mut gatherings, purpose.runs_in_a_request());
            self.decide(hedge, Event::Asked(&Vec::from_iter(requests.iter().map(|(holder, _)| *holder))), progress);
            for (holder, asked) in requests {
                let spans = asked.iter().map(|it| it.span).collect();
                let is_peer = asked.iter().any(|it| gatherings[it.share].is_peer(it.source));
                calls.push(async move {
                    let read = async {
                        match purpose {
                            Purpose::Client(reach, token) => {
                                let (waited, token) = (began.elapsed(), Some(token));
                                self.read(ReadFragments { holder, spans, reach, waited, token }, progress).await
                            }
                            Purpose::Background(urgency) => self.copy(holder, spans, urgency).await,
                        }
                    };
                    let reply = tokio::select! {
                        biased;
                        reply = read => reply,
                        fault = self.until_given_up(holder, purpose, is_peer) => Err(fault),
                    };
                    (holder, asked, reply)
                });
            }
            let next = match timeout_at(hedge.deadline(), calls.next()).await {
                Ok(Some((holder, asked, Ok(spans)))) if spans.places.len() == asked.len() => {
                    progress.note();
                    progress.note_load(spans.load);
                    take_reply(&mut gatherings, &asked, spans);
                    self.decide(hedge, Event::Answered(holder), progress)
                }
                Ok(Some((holder, asked, failure))) => {
                    asked.iter().for_each(|it| gatherings[it.share].fail(it.source, it.block));
                    let is_only_busy = matches!(failure, Err(Fault::NotNow(_) | Fault::Queued { .. }));
                    self.decide(hedge, Event::Failed { holder, is_only_busy }, progress)
                }
                Ok(None) => self.decide(hedge, Event::NobodyIsLeft, progress),
                Err(_) => {
                    let awaits_a_piece = gatherings.iter().any(Gathering::awaits_a_piece);
                    self.decide(hedge, Event::Late { awaits_a_piece, crowded: &mut self.crowded.lock() }, progress)
                }
            };
            match next {
                Next::GoOn => {}
                Next::AskOthers => {
                    gridvault_protocol::mark("a hedged read");
                    gatherings.iter_mut().for_each(Gathering::mark_overdue);
                }
                Next::AskAgain if ask_again(&mut gatherings) => sleep(ASK_EVERY).await,
                Next::AskAgain | Next::GiveUp => break,
            }
        }
        drop(calls);
        self.decide(hedge, Event::Ended, progress);
        join_all(gatherings.iter().map(|it| self.report_corruption(it, purpose))).await;
        gatherings.into_iter().map(Gathering::finish).collect::<Vec<_>>().into_iter().flatten()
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
#[derive(Clone, Copy)]
struct Fragment {
    share: usize,
    source: usize,
    block: usize,
    span: FragmentSpan,
}

fn next_requests(gatherings: &mut [Gathering], most_runs: usize) -> Vec<(Holder, Vec<Fragment>)> {
    let mut requests = BTreeMap::<_, Vec<_>>::new();
    for (share, gathering) in gatherings.iter_mut().enumerate() {
        for (source, blocks) in gathering.next_requests() {
            let asked =
                blocks.into_iter().map(|block| Fragment { share, source, block, span: gathering.span(source, block) });
            requests.entry(gathering.sources[source].holder).or_default().extend(asked);
        }
    }
    let mut divided = Vec::new();
    for (holder, mut all) in requests {
        all.sort_unstable_by_key(|fragment| fragment.span);
        let runs = Vec::from_iter(all.chunk_by(|first, next| are_neighbours(first.span, next.span)));
        divided.extend(runs.chunks(most_runs).map(|runs| (holder, runs.concat())));
    }
    divided
}

fn are_neighbours(first: FragmentSpan, next: FragmentSpan) -> bool {
    (first.prefix, first.container, first.slot) == (next.prefix, next.container, next.slot)
        && next.range().start <= first.range().end + MAX_GAP_IN_RUN_BYTES
}

fn ask_again(gatherings: &mut [Gathering]) -> bool {
    gatherings.iter_mut().map(Gathering::ask_again).fold(false, |any, this| any | this)
}

fn take_reply(gatherings: &mut [Gathering], asked: &[Fragment], mut spans: FragmentsRead) {
    // A failed disk's good fragments are of use, but its lack of one proves no loss.
    let in_doubt: Vec<_> = match spans.has_failed {
        true => asked.iter().collect(),
        false => spans.unread.drain(..).filter_map(|index| asked.get(index as usize)).collect(),
    };
    let fragments = asked.iter().zip(spans.into_fragments());
    fragments.for_each(|(it, fragment)| gatherings[it.share].take(it.source, it.block, fragment));
    in_doubt.iter().for_each(|it| gatherings[it.share].fail_to_read(it.source, it.block));
}
