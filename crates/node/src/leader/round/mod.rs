//! A leader's part in collection: entering epochs, and working through the levels of a round.

mod exchange;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use gridvault_block::{Address, Epoch};
use gridvault_protocol::{
    manifest::{Record, RefCount},
    prefix::Prefix,
    region::Region,
    round::{Failure, Phase, Round, Sending},
    spill::{SortedList, Workspace},
    state::State,
};
use gridvault_wire::{
    Fault,
    peer::Urgency,
    round::{Conclude, Conclusion, Level, Step},
};
use parking_lot::Mutex;

use super::Leader;
use crate::wait::within;

const ADVANCE_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// The fraction of a round's buffer limit that is taken by one record of its round result.
const ROUND_RESULT_FRACTION: usize = 32;
const ROWS_PER_REGION_STEP: usize = 4096;
const TIMEOUT: Duration = Duration::from_secs(5);
/// A round can take as much room as a checkpoint, and its epoch lasts for hours. So it is forgotten this long after its
/// round result. Should a straggler need it after all, the coordinator has everyone run it again.
const FORGET_AFTER: Duration = Duration::from_secs(30);

/// What a supernode has sent in one level.
struct Sent {
    workspace: Workspace,
    changes: SortedList<u64>,
    is_spilled: bool,
    /// It has all their addresses.
    region: Region,
}

impl Sent {
    fn new(workspace: Workspace, sending: Sending) -> io::Result<Self> {
        let changes = sending.finish()?;
        let (mut rows, mut region) = (changes.rows_from(*Prefix::ALL.addresses().start())?, Region::default());
        while rows.peek()?.is_some() {
            let some = std::iter::from_fn(|| rows.next_row().transpose()).take(ROWS_PER_REGION_STEP);
            let some: Vec<_> = some.map(|row| Ok(Prefix::of(&row?.0))).collect::<io::Result<_>>()?;
            region = Region::around(region.prefixes().chain(some));
        }
        Ok(Self { workspace, is_spilled: changes.is_spilled(), changes, region })
    }
}

#[derive(Default)]
pub struct Rounds {
    /// Held while a level is worked out. The round is taken out meanwhile, so one that fails or is dropped half way
    /// through a level begins anew.
    round: tokio::sync::Mutex<Option<Round>>,
    /// For each level so far. It is kept for a while after the round result, so that another's new leader can replay
    /// its part (R18).
    sent: Mutex<(Epoch, Vec<Arc<Sent>>)>,
    requests: AtomicU64,
}

impl Rounds {
    fn sent(&self, epoch: Epoch, level: usize) -> Option<Arc<Sent>> {
        let (ours, levels) = &*self.sent.lock();
        levels.get(level).filter(|_| *ours == epoch).cloned()
    }

    async fn forget_unless_asked(self: Arc<Self>, requests: u64) {
        tokio::time::sleep(FORGET_AFTER).await;
        let mut round = self.round.lock().await;
        if self.requests.load(Relaxed) == requests {
            (*round, *self.sent.lock()) = Default::default();
        }
    }
}

impl Leader {
    pub(super) async fn follow_epochs(self: Arc<Self>) {
        loop {
            let epoch = self.chain_where(|chain| chain.open).await.state.epoch().next();
            let map = self.map.wait_until(|map| map.collection.epoch >= epoch).await;
            drop(self.record(Record::Advance { epoch, kill: !map.collection.audit_failed }).await);
            if self.frozen(epoch).await.is_ok() {
                self.reconciler.wake();
            } else {
                tokio::time::sleep(ADVANCE_AGAIN_AFTER).await;
            }
        }
    }

    /// Any state within an epoch has what was frozen at its start.
    async fn frozen(&self, epoch: Epoch) -> Result<Arc<State>, Fault> {
        let state = self.state().await?;
        if state.epoch() == epoch {
            Ok(state)
        } else {
            Err(Fault::NotNow(format!("the supernode is not in epoch {epoch}")))
        }
    }

    pub async fn step(self: Arc<Self>, Step { epoch, levels, .. }: Step) -> Result<Region, Fault> {
        drop(self.work_through(epoch, &levels).await?);
        let last = levels.len().checked_sub(1).and_then(|last| self.rounds.sent(epoch, last));
        Ok(last.ok_or_else(moved_on)?.region.clone())
    }

    pub async fn conclude(
        self: Arc<Self>,
        Conclude(Step { epoch, levels, .. }): Conclude,
    ) -> Result<Conclusion, Fault> {
        let held = self.work_through(epoch, &levels).await?;
        let round = held.clone().ok_or_else(moved_on)?;
        // The state is not held meanwhile: a round result may replace every page of the index, and both would be kept.
        if self.frozen(epoch).await?.collection.has_round_result() {
            gridvault_protocol::mark("a rerun round");
        } else {
            let most = round.workspace().buffer_items(ROUND_RESULT_FRACTION, size_of::<(Address, RefCount)>());
            let (mut round_result, mut last) = (round.round_result(), false);
            while !last {
                let ref_counts;
                ((ref_counts, last), round_result) =
                    self.run_job(move || Ok((round_result.next_part(most)?, round_result))).await?;
                let _metered = round.workspace().meter(size_of_val(&*ref_counts));
                self.record(Record::RoundResult { epoch, ref_counts, last }).await?;
            }
        }

        let state = self.frozen(epoch).await?;
        // An earlier coordinator may have begun an audit that this one does not finish, and half a recount is no count.
        let audited = levels.last().is_some_and(|level| level.phase == Phase::Audit);
        let disputed = if audited { self.run_job(move || round.disputed(&state)).await? } else { None };
        if let Some(block) = disputed {
            tracing::error!(%block, %epoch, "the audit disagrees with a block's count, so killing stops");
        }
        // It may outlive this term.
        self.host.spawn(self.rounds.clone().forget_unless_asked(self.rounds.requests.load(Relaxed)));
        Ok(Conclusion { audit_agrees: disputed.is_none() })
    }

    async fn work_through(
        &self,
        epoch: Epoch,
        levels: &[Level],
    ) -> Result<tokio::sync::MutexGuard<'_, Option<Round>>, Fault> {
        let mut held = within(TIMEOUT, "the level before", self.rounds.round.lock()).await?;
        self.rounds.requests.fetch_add(1, Relaxed);
        let state = self.frozen(epoch).await?;
        let usable =
            held.as_ref().filter(|round| self.rounds.sent.lock().0 == epoch && !round.workspace().has_lost_a_page());
        let workspace = match usable {
            Some(round) => round.workspace().clone(),
            None => {
                let workspace = self.disk.state_reader.workspace();
                (*held, *self.rounds.sent.lock()) = (Some(Round::new(workspace.clone())), (epoch, Vec::new()));
                workspace
            }
        };
        let done = self.rounds.sent.lock().1.len();
        if levels.len() > done + 1 {
            gridvault_protocol::mark("a replayed part of a round");
        }
        for (number, Level { phase, senders }) in levels.iter().enumerate().skip(done) {
            let received = self.receive(&workspace, epoch, number.saturating_sub(1) as u32, senders).await?;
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

    async fn add_children(&self, workspace: Workspace, mut sending: Sending) -> Result<Sent, Fault> {
        while !sending.parents().is_empty() {
            let children: Option<Vec<_>> = self.children(sending.parents()).await?.into_iter().collect();
            let children = children.ok_or_else(moved_on)?;
            self.budget.spend(children.iter().map(|it| size_of_val(&**it)).sum(), Urgency::High).await;
            sending = self.run_job(move || sending.add_children(&children).map(|()| sending)).await?;
        }
        self.run_job(|| Sent::new(workspace, sending)).await
    }

    /// Runs a part of the round that may be long, and may read or write its temporary file.
    async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        let done = self.disk.store.run_long(job).await;
        done.map_err(|fault| Fault::NotNow(format!("the round cannot use its temporary file: {fault}")))
    }
}

fn moved_on() -> Fault {
    Fault::NotNow("the round has moved on".into())
}
