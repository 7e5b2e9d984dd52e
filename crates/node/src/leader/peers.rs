//! Replication: how a leader talks to the 12 peers of its term.
//!
//! A batch is acknowledged only when all 12 have it on disk (R4). A lookup needs a quorum of nine to confirm that the
//! term has not been fenced (R7). This module also notes which peers are awaited or full, for the leader's report.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use gridvault_api::Pace;
use gridvault_protocol::{
    QUORUM, SLOTS,
    detector::timeouts::{CUT_OFF, DISPUTED, PING_EVERY, STUCK},
    frame,
    manifest::{Link, Manifest},
    map::Supernode,
};
use gridvault_wire::{
    Fault, Request,
    peer::{Append, Confirm, Fragments, IsAppending, Join, Joined, Shard},
};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use crate::{Node, coordinator_link::CoordinatorLink, rpc::Rpc};

/// Twice in this time, a peer that has not answered a request is asked whether it is still at work on it.
const TIMEOUT: Duration = Duration::from_secs(8);
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);
/// A peer straggles once it has taken this many times as long as a batch usually does.
const STRAGGLER_FACTOR: u32 = 3;

pub struct Peers {
    pub coordinators: Arc<CoordinatorLink>,
    rpc: Arc<Rpc>,
    pub shards: [Shard; SLOTS],
    /// Which slots have a mounted disk. An owner that was down when the term was created can never join it.
    pub mounted: [bool; SLOTS],
    joined: watch::Sender<[bool; SLOTS]>,
    spare_bytes: [AtomicU64; SLOTS],
    broken: AtomicBool,
    refusals: AtomicU16,
    /// For each peer that has yet to join the term or to acknowledge the batch in flight: when it last made progress.
    awaited: Mutex<[Option<Instant>; SLOTS]>,
    /// A moving average of the time that batches take.
    usual_batch: Mutex<Duration>,
    confirmations_begun: AtomicU64,
    /// The number of the last confirmation that succeeded. One confirmation runs at a time, and serves all the callers
    /// that were waiting when it began.
    confirmed: tokio::sync::Mutex<u64>,
}

impl Peers {
    pub fn new(node: &Node, Supernode { prefix, term, slots, .. }: &Supernode) -> Self {
        let shard = |slot: usize| Shard { holder: slots[slot].owner, prefix: *prefix, term: *term, slot: slot as u8 };
        Self {
            coordinators: node.coordinators.clone(),
            rpc: node.rpc.clone(),
            shards: std::array::from_fn(shard),
            mounted: slots.each_ref().map(|slot| slot.mount.is_some()),
            joined: watch::Sender::default(),
            spare_bytes: [u64::MAX; SLOTS].map(AtomicU64::new),
            broken: AtomicBool::new(false),
            refusals: AtomicU16::new(0),
            awaited: Mutex::default(),
            usual_batch: Mutex::default(),
            confirmations_begun: AtomicU64::new(0),
            confirmed: tokio::sync::Mutex::new(0),
        }
    }

    /// Asks all the peers to join the term, and waits while they copy the log. One peer's failure does not stop the
    /// others, since nine are enough to answer lookups.
    pub async fn join_all(&self) -> Result<(), Fault> {
        self.begin_waiting();
        let join = async |shard: Shard| {
            let outcome = self.join(shard).await;
            let has_refused = outcome.as_ref().is_err_and(|fault| !matches!(fault, Fault::Fenced));
            self.refusals.fetch_or(u16::from(has_refused) << shard.slot, Relaxed);
            outcome
        };
        join_all(self.shards.map(join)).await.into_iter().collect()
    }

    async fn join(&self, shard: Shard) -> Result<(), Fault> {
        let slot = usize::from(shard.slot);
        if !self.mounted[slot] {
            return std::future::pending().await;
        }
        let mut copied = 0;
        while let Joined::Copying { copied_bytes } = self.ask_until_answered(shard, &Join(shard)).await? {
            if copied_bytes != std::mem::replace(&mut copied, copied_bytes) {
                self.note_progress(shard);
            }
        }
        self.awaited.lock()[slot] = None;
        self.joined.send_modify(|joined| joined[slot] = true);
        Ok(())
    }

    /// A bit for each slot whose owner has refused to join the term.
    pub fn refusals(&self) -> u16 {
        self.refusals.load(Relaxed)
    }

    pub fn who_has_joined(&self) -> [bool; SLOTS] {
        *self.joined.borrow()
    }

    /// Waits until this slot's owner has joined.
    pub async fn joined(&self, slot: u8) -> Result<Shard, Fault> {
        let slot = usize::from(slot) % SLOTS;
        self.joined.subscribe().wait_for(|joined| joined[slot]).await.map_err(|_| Fault::Fenced)?;
        Ok(self.shards[slot])
    }

    /// Returns once the batch is durable on all 12 peers (R4). There is no timeout: this fails only when some peer can
    /// never take the batch in this term.
    pub async fn append_to_all(
        &self,
        manifest: &Manifest,
        fragments: Option<[Fragments; SLOTS]>,
        pace: Pace,
    ) -> Result<(), Fault> {
        let (manifest, mut fragments) = (Bytes::from(frame::encode(manifest)), fragments.into_iter().flatten());
        let append = async |request: Append| {
            let slot = usize::from(request.shard.slot);
            self.note_spare_bytes(slot, self.ask_until_answered(request.shard, &request).await?.spare_bytes);
            self.awaited.lock()[slot] = None;
            Ok::<_, Fault>(())
        };
        self.begin_waiting();
        let requests =
            self.shards.map(|shard| Append { shard, manifest: manifest.clone(), fragments: fragments.next(), pace });
        let began = Instant::now();
        try_join_all(requests.map(append)).await?;
        let usual = &mut *self.usual_batch.lock();
        *usual = (*usual * 3 + began.elapsed()) / 4;
        Ok(())
    }

    /// Sends the empty batch that closes a term that is handed over (R5). Errors are ignored: a peer that has the batch
    /// may have joined the next term and refuse a repeat, and the other peers must still get it.
    pub async fn close(&self, link: Link) {
        let manifest = Bytes::from(frame::encode(&Manifest { link, records: Vec::new() }));
        let append = async |shard| {
            self.ask_until_answered(
                shard,
                &Append { shard, manifest: manifest.clone(), fragments: None, pace: Pace::Prompt },
            )
            .await
        };
        join_all(self.shards.map(append)).await;
    }

    /// Waits for the peer's answer, and pings it meanwhile, so that the coordinator learns of a broken link.
    async fn ask_until_answered<R: Request>(&self, shard: Shard, request: &R) -> Result<R::Reply, Fault> {
        tokio::select! {
            biased;
            reply = self.retry(shard, request) => reply,
            never = self.rpc.keep_watching(shard.holder.node) => match never {},
        }
    }

    /// Retries, with exponential backoff, until the peer answers or says that it never will in this term.
    async fn retry<R: Request>(&self, shard: Shard, request: &R) -> Result<R::Reply, Fault> {
        let mut pause = Duration::from_millis(20);
        loop {
            let reply = tokio::select! {
                biased;
                reply = self.rpc.ask(shard.holder.node, request, Duration::MAX) => reply,
                fault = self.until_lost(shard) => Err(fault),
            };
            match reply {
                Err(Fault::Unreachable(_) | Fault::NotNow(_)) => tokio::time::sleep(pause).await,
                reply => return reply.inspect_err(|fault| self.mark_broken(fault)),
            }
            pause = (pause * 2).min(Duration::from_millis(500));
        }
    }

    /// Returns once a request that is still unanswered has most likely been lost.
    async fn until_lost(&self, shard: Shard) -> Fault {
        let mut was_idle = false;
        loop {
            tokio::time::sleep(if was_idle { PING_EVERY } else { TIMEOUT / 2 }).await;
            let answer = self.rpc.ask(shard.holder.node, &IsAppending(shard), TIMEOUT / 2).await;
            was_idle = match answer {
                Ok(true) => {
                    self.note_progress(shard);
                    false
                }
                // The question travels behind the request, which may itself still be on its way.
                Err(Fault::Unreachable(_)) => false,
                // If they arrive together, the question may just overtake the request, or its answer the reply.
                Ok(false) if !was_idle => true,
                _ => return Fault::Unreachable("a request or its reply was lost".into()),
            };
        }
    }

    /// Has nine peers confirm the term (R7). Succeeds only if the term had not yet ended at some time after the call.
    pub async fn confirm(&self) -> Result<(), Fault> {
        let timeout = self.coordinators.stretched(CONFIRM_TIMEOUT);
        let begun_before = self.confirmations_begun.load(Relaxed);
        let confirm = async {
            let mut confirmed = self.confirmed.lock().await;
            if *confirmed > begun_before {
                return Some(());
            }
            let number = self.confirmations_begun.fetch_add(1, Relaxed) + 1;
            let ask = async |shard: Shard| self.rpc.ask(shard.holder.node, &Confirm(shard), timeout).await;
            let mut answers: FuturesUnordered<_> = self.shards.map(ask).into_iter().collect();
            let mut confirmations = 0;
            while confirmations < QUORUM {
                // The peer that a term has ended for is likely to be silent.
                if confirmations + answers.len() < QUORUM {
                    return None;
                }
                match answers.next().await? {
                    Ok(()) => confirmations += 1,
                    // A read-only term appends nothing, so only here can it learn that a coordinator began to fence it
                    // and did not finish.
                    Err(fault @ Fault::Fenced) => self.mark_broken(&fault),
                    Err(_) => {}
                }
            }
            *confirmed = number;
            Some(())
        };
        let confirmed = tokio::time::timeout(timeout, confirm).await.ok().flatten();
        confirmed.ok_or_else(|| Fault::NotNow(format!("fewer than {QUORUM} of a supernode's {SLOTS} peers answer")))
    }

    /// Notes that no batch can be acknowledged in this term any more. The leader's next report tells the coordinator,
    /// which ends the term.
    pub fn mark_broken(&self, fault: &Fault) {
        if !self.broken.swap(true, Relaxed) {
            let Shard { prefix, term, .. } = self.shards[0];
            tracing::debug!(?prefix, %term, %fault, "the term is broken");
        }
    }

    pub fn is_broken(&self) -> bool {
        self.broken.load(Relaxed)
    }

    pub fn note_spare_bytes(&self, slot: usize, spare_bytes: u64) {
        self.spare_bytes[slot].store(spare_bytes, Relaxed);
    }

    /// The space that new blocks may take on each disk, which is what the fullest disk last reported.
    pub fn spare_bytes(&self) -> u64 {
        self.spare_bytes.iter().map(|spare| spare.load(Relaxed)).min().unwrap_or(0)
    }

    pub fn any_full(&self) -> bool {
        self.spare_bytes() == 0
    }

    /// The slots that have made no progress with the batch in flight, or the term's opening, for at least `time`.
    pub fn awaited(&self, time: Duration) -> Vec<(u8, Duration)> {
        let waits = (0..).zip(*self.awaited.lock()).filter_map(|(slot, since)| Some((slot, since?.elapsed())));
        waits.filter(|(_, waited)| *waited >= time).collect()
    }

    /// Whether writes are waiting for a peer that is down, or for a few that are stuck. A busy grid is never blocked,
    /// since there all the peers are late alike.
    pub fn is_blocked(&self) -> bool {
        let is_down = |slot: usize| !self.mounted[slot] || self.rpc.is_silent(self.shards[slot].holder.node);
        self.awaited(PING_EVERY).iter().any(|(slot, _)| is_down(usize::from(*slot)))
            || (1..=SLOTS - QUORUM).contains(&self.awaited(self.coordinators.stretched(STUCK)).len())
    }

    /// Whether a few peers keep the batch in flight waiting, long after the others have taken it. On a busy grid some peer
    /// is last by a second in most batches, and clients that avoided all those supernodes would crowd the rest.
    pub fn has_a_straggler(&self) -> bool {
        let usual = *self.usual_batch.lock();
        let patience = self.coordinators.stretched(CUT_OFF).max(STRAGGLER_FACTOR * usual);
        (1..=SLOTS - QUORUM).contains(&self.awaited(patience).len())
    }

    /// Returns once this leader waits in vain for peers and hears no coordinator, and so would never learn of its
    /// successor.
    pub async fn until_cut_off(&self) {
        loop {
            tokio::time::sleep(PING_EVERY).await;
            let is_waiting = self.is_blocked() || self.awaited(DISPUTED).len() > SLOTS - QUORUM;
            if is_waiting && self.coordinators.active().is_none() {
                return;
            }
        }
    }

    pub fn hears_a_coordinator(&self) -> bool {
        self.coordinators.active().is_some()
    }

    fn note_progress(&self, shard: Shard) {
        if let Some(since) = &mut self.awaited.lock()[usize::from(shard.slot)] {
            *since = Instant::now();
        }
    }

    fn begin_waiting(&self) {
        *self.awaited.lock() = [Some(Instant::now()); SLOTS];
    }
}
