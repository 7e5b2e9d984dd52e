//! A leader's part in garbage collection, which is by reference counts that are updated once an epoch.
//!
//! 1. When the map shows a new epoch, [`Collector::follow_epochs`] writes an `Advance` record. Applying the record
//!    freezes the input of this epoch's round (R16), and kills the blocks that have been condemned for long enough
//!    (R17).
//! 2. The coordinator calls [`Collector::step`] on every leader, once for each level of the block trees. The leader
//!    pulls the count changes that others sent it in the level before (`exchange`), applies them, and works out the
//!    changes for those blocks' children.
//! 3. The coordinator calls [`Collector::conclude`], and the leader writes the new counts to its chain: the round
//!    result.
//!
//! Nothing is durable before step 3. A round is a pure function of frozen state, so after a failover the new leader
//! replays its part (R18). The counting itself is in `protocol/round.rs`, and the reconciler frees the disk space.

mod exchange;
mod sent;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use gridvault_block::{Address, Epoch};
use gridvault_platform::Host;
use gridvault_protocol::{
    manifest::{Record, RefCount},
    map::Position,
    region::Region,
    round::{Failure, Phase, Round, Sending},
    spill::Workspace,
    state::State,
};
use gridvault_wire::{
    Fault,
    peer::Urgency,
    round::{Conclude, Conclusion, Level, RoundId, Step},
};
use parking_lot::Mutex;
use tokio::time::timeout;

use self::{
    exchange::{Receiving, changes_per_pull},
    sent::Sent,
};
use super::{chain::Chain, sequencer::Sequencer};
use crate::{Node, budget::Budget, local_map::LocalMap, rpc::Rpc};

const ADVANCE_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// One record of a round result may take this fraction of the round's buffer limit.
const ROUND_RESULT_FRACTION: usize = 32;
/// In a large checkpoint, the children of each take a seek. In a log, all of them take a few.
const PARENTS_PER_PIECE: usize = 512;
const TIMEOUT: Duration = Duration::from_secs(5);
/// A round's working data can be as large as a checkpoint, and an epoch lasts for hours. So the data is dropped this
/// long after the round result. If a slow leader needs it after all, the coordinator has everyone run the round again.
const FORGET_AFTER: Duration = Duration::from_secs(30);

/// The working data of the current round.
#[derive(Default)]
struct Rounds {
    /// Locked while a level is computed. The round is taken out meanwhile, so if the computation fails or is cancelled
    /// half way, the round starts again.
    round: tokio::sync::Mutex<Option<Round>>,
    /// What was sent in each level so far. It is kept for a while after the round result, so that another supernode's
    /// new leader can replay its part (R18).
    sent: Mutex<(RoundId, Vec<Arc<Sent>>)>,
    /// The next level's pulls, if they have been given up half way. The coordinator asks again, and they go on from there.
    receiving: Mutex<Option<Receiving>>,
    /// Whether the audit agrees with `round`, once that is known. The comparison can outlast any request.
    audit_agrees: Mutex<Option<bool>>,
    /// Counts the coordinator's requests, to tell whether the round is still in use.
    requests: AtomicU64,
}

impl Rounds {
    fn sent(&self, round: RoundId, level: usize) -> Option<Arc<Sent>> {
        let (ours, levels) = &*self.sent.lock();
        levels.get(level).filter(|_| *ours == round).cloned()
    }

    async fn forget_unless_asked(self: Arc<Self>, requests: u64) {
        tokio::time::sleep(FORGET_AFTER).await;
        let mut round = self.round.lock().await;
        if self.requests.load(Relaxed) == requests {
            (*round, *self.sent.lock(), *self.receiving.lock()) = Default::default();
        }
    }
}

/// Runs one leader's part of the garbage collection rounds.
pub struct Collector {
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    rpc: Arc<Rpc>,
    budget: Arc<Budget>,
    chain: Arc<Chain>,
    sequencer: Arc<Sequencer>,
    rounds: Arc<Rounds>,
}

impl Collector {
    /// `before` is the collector of the previous term, if this node led that term too.
    pub fn new(node: &Node, chain: Arc<Chain>, sequencer: Arc<Sequencer>, before: Option<&Self>) -> Self {
        // The same addresses, frozen by an advance that was acknowledged, give the same round (R18). So a round that is
        // under way need not be replayed, as long as its temporary file is on the disk that this term is led from.
        let can_continue = |before: &&Self| {
            before.chain.supernode.prefix == chain.supernode.prefix
                && before.chain.snapshot().is_some_and(|snapshot| snapshot.open)
                && Arc::ptr_eq(&before.chain.disk, &chain.disk)
        };
        let rounds = before.filter(can_continue).map(|before| before.rounds.clone()).unwrap_or_default();
        Self {
            host: node.host.clone(),
            map: node.map.clone(),
            rpc: node.rpc.clone(),
            budget: node.budget.clone(),
            chain,
            sequencer,
            rounds,
        }
    }

    /// Enters each new epoch that the map shows, and then calls `on_new_epoch`. Never returns.
    pub async fn follow_epochs(&self, on_new_epoch: impl Fn()) {
        loop {
            let ending = self.chain.snapshot_where(|snapshot| snapshot.open).await.state.epoch();
            let epoch = ending.next();
            let map = self.map.wait_until(|map| map.collection.epoch >= epoch).await;
            let kill = !map.collection.audit_failed && !map.abandonments.spare_all_in(ending);
            drop(self.sequencer.record(Record::Advance { epoch, kill }).await);
            if self.frozen(epoch).await.is_ok() {
                on_new_epoch();
            } else {
                tokio::time::sleep(ADVANCE_AGAIN_AFTER).await;
            }
        }
    }

    /// The current state, provided that it is in `epoch`. Every state within an epoch has what was frozen at its start.
    async fn frozen(&self, epoch: Epoch) -> Result<Arc<State>, Fault> {
        let state = self.chain.state().await?;
        if state.epoch() == epoch {
            Ok(state)
        } else {
            Err(Fault::NotNow(format!("the supernode is not in epoch {epoch}")))
        }
    }

    /// Works through the levels so far, and returns the region to which the last level sent changes.
    pub async fn step(&self, step: Step) -> Result<Region, Fault> {
        let _held = self.work_through(&step).await?;
        let last = step.levels.len().checked_sub(1).and_then(|last| self.rounds.sent(step.round(), last));
        Ok(last.ok_or_else(moved_on)?.region.clone())
    }

    /// Works through all the levels, and makes the round result durable. If the round was audited, says whether the
    /// audit's recount agrees.
    pub async fn conclude(&self, Conclude(step): Conclude) -> Result<Conclusion, Fault> {
        let held = self.work_through(&step).await?;
        let round = held.clone().ok_or_else(moved_on)?;
        let (Step { epoch, levels, .. }, misses_blocks) = (step, round.misses_blocks());
        // Hold no state while writing: a round result may replace every page of the index, and the old pages would stay
        // in memory beside the new.
        if self.frozen(epoch).await?.collection.has_round_result() {
            // An abandoned supernode has its result from its first batch, which is applied before it is durable (R22).
            if self.chain.supernode.start == Position::default() && !self.chain.snapshot().is_some_and(|it| it.open) {
                return Err(Fault::NotNow("the supernode's first batch is not durable yet".into()));
            }
            gridvault_protocol::mark("a rerun round");
        } else {
            let most = round.workspace().buffer_items(ROUND_RESULT_FRACTION, size_of::<(Address, RefCount)>());
            let (mut round_result, mut last) = (round.round_result(), false);
            while !last {
                let ref_counts;
                ((ref_counts, last), round_result) =
                    self.run_job(move || Ok((round_result.next_part(most)?, round_result))).await?;
                let _metered = round.workspace().meter(size_of_val(&*ref_counts));
                self.sequencer.record(Record::RoundResult { epoch, ref_counts, last }).await?;
            }
        }

        let state = self.frozen(epoch).await?;
        // Only a finished audit counts. An earlier coordinator may have begun an audit that this one has left out.
        let audited = levels.last().is_some_and(|level| level.phase == Phase::Audit);
        if audited && self.rounds.audit_agrees.lock().is_none() {
            let disputed = self.run_job(move || round.disputed(&state)).await?;
            if let Some(block) = disputed {
                tracing::error!(%block, %epoch, "the audit disagrees with a block's count, so killing stops");
            }
            *self.rounds.audit_agrees.lock() = Some(disputed.is_none());
        }
        // Not a task of this term, since the next term may inherit the round.
        self.host.spawn(self.rounds.clone().forget_unless_asked(self.rounds.requests.load(Relaxed)));
        Ok(Conclusion { audit_agrees: !audited || *self.rounds.audit_agrees.lock() == Some(true), misses_blocks })
    }

    /// Computes the levels that are not done yet: normally only the last, but all of them in a new leader (R18).
    async fn work_through(&self, step: &Step) -> Result<tokio::sync::MutexGuard<'_, Option<Round>>, Fault> {
        let (id, epoch, levels) = (step.round(), step.epoch, &step.levels);
        let mut held =
            timeout(TIMEOUT, self.rounds.round.lock()).await.map_err(|_| Fault::Queued { has_moved: false })?;
        self.rounds.requests.fetch_add(1, Relaxed);
        let state = self.frozen(epoch).await?;
        let usable =
            held.as_ref().filter(|round| self.rounds.sent.lock().0 == id && !round.workspace().has_lost_a_page());
        let workspace = match usable {
            Some(round) => round.workspace().clone(),
            None => {
                let workspace = self.chain.disk.state_reader.workspace();
                let round = Round::new(workspace.clone()).with(step.recounting.clone());
                (*held, *self.rounds.sent.lock(), *self.rounds.receiving.lock()) =
                    (Some(round), (id, Vec::new()), None);
                workspace
            }
        };
        let done = self.rounds.sent.lock().1.len();
        if levels.len() > done + 1 {
            gridvault_protocol::mark("a replayed part of a round");
        }
        for (number, Level { phase, senders }) in levels.iter().enumerate().skip(done) {
            *self.rounds.audit_agrees.lock() = None;
            let received = self.receive(&workspace, id, number, senders).await?;
            let (mut round, state, phase) = (held.take().ok_or_else(moved_on)?, state.clone(), *phase);
            let level = move || match round.level(&state, phase, received) {
                Ok(sending) => Ok(Ok((round, sending))),
                Err(Failure::Abort(abort)) => Ok(Err(abort)),
                Err(Failure::Spill(error)) => Err(error),
            };
            match self.run_job(level).await? {
                Ok((round, sending)) => {
                    let sent = self.add_children(workspace.clone(), sending).await?;
                    *held = Some(round);
                    self.rounds.sent.lock().1.push(sent.into());
                }
                Err(abort) => {
                    tracing::error!(%abort, %epoch, "the round is aborted, and nothing more will be collected");
                    *self.rounds.sent.lock() = Default::default();
                    return Err(Fault::Aborted(abort.to_string()));
                }
            }
        }
        Ok(held)
    }

    /// Finishes a level: reads from disk the children of the blocks that were counted or condemned, since the changes
    /// go to those children.
    async fn add_children(&self, workspace: Workspace, mut sending: Sending) -> Result<Sent, Fault> {
        while !sending.parents().is_empty() {
            let (store, mut children) = (&self.chain.disk.store, Vec::new());
            for parents in sending.parents().chunks(PARENTS_PER_PIECE) {
                store.rest(Urgency::High).await;
                children.extend(store.in_background(Urgency::High, self.chain.children(parents)).await?);
            }
            let children: Vec<_> = children.into_iter().collect::<Option<_>>().ok_or_else(moved_on)?;
            self.budget.spend(children.iter().map(|it| size_of_val(&**it)).sum(), Urgency::High).await;
            sending = self.run_job(move || sending.add_children(&children).map(|()| sending)).await?;
        }
        self.run_job(move || Sent::new(sending.finish()?, changes_per_pull(&workspace))).await
    }

    /// Runs, on a thread for long jobs, a part of the round that may read or write the round's temporary file.
    async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        let done = self.chain.disk.store.run_long(job).await;
        done.map_err(|fault| Fault::NotNow(format!("the round cannot use its temporary file: {fault}")))
    }
}

fn moved_on() -> Fault {
    Fault::NotNow("the round has moved on".into())
}
