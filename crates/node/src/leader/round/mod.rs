//! A leader's part in collection: entering epochs, and working through the levels of a round.

mod exchange;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use gridvault_block::{Address, Epoch};
use gridvault_protocol::{
    manifest::Record,
    prefix::Prefix,
    region::Region,
    round::{Changes, Phase, Round, Sending, add_children, sum},
    state::State,
};
use gridvault_wire::{
    Fault,
    peer::Urgency,
    round::{Conclude, Conclusion, Level, Step},
};
use parking_lot::Mutex;

use super::Leader;
use crate::context::within;

const ADVANCE_AGAIN_AFTER: Duration = Duration::from_millis(200);
const CHANGES_PER_MESSAGE: usize = 1 << 15;
const PARENTS_AT_ONCE: usize = 2048;
const PATIENCE: Duration = Duration::from_secs(5);
/// A round can take as much memory as the index, and its epoch lasts for hours. So it is forgotten this long after its
/// verdict. Should a straggler need it after all, the coordinator has everyone run it again.
const FORGET_AFTER: Duration = Duration::from_secs(30);

type Sent = Arc<Changes>;

#[derive(Default)]
pub struct Rounds {
    /// Held while a level is worked out.
    round: tokio::sync::Mutex<Round>,
    /// What this supernode has sent in each level so far, in the order of the addresses. It is kept for a while
    /// after the verdict, so that another's new leader can replay its part (R18).
    sent: Mutex<(Epoch, Vec<Sent>)>,
    requests: AtomicU64,
}

impl Rounds {
    fn sent(&self, epoch: Epoch, level: usize) -> Option<Sent> {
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
            let map = self.context.map_where(|map| map.collection.epoch >= epoch).await;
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
        let last = last.ok_or_else(|| Fault::NotNow("the round has moved on".into()))?;
        Ok(self.context.host.compute(move || Region::around(last.iter().map(|(address, _)| Prefix::of(address)))).await)
    }

    pub async fn conclude(
        self: Arc<Self>,
        Conclude(Step { epoch, levels, .. }): Conclude,
    ) -> Result<Conclusion, Fault> {
        let mut round = self.work_through(epoch, &levels).await?;
        let state = self.frozen(epoch).await?;
        if state.collection.has_verdict() {
            gridvault_protocol::mark("a rerun round");
        } else {
            let mut verdict = round.verdict().peekable();
            let mut last = false;
            while !last {
                let tallies = verdict.by_ref().take(CHANGES_PER_MESSAGE).collect();
                last = verdict.peek().is_none();
                self.record(Record::Verdict { epoch, tallies, last }).await?;
            }
        }

        let state = self.frozen(epoch).await?;
        // An earlier coordinator may have begun an audit that this one does not finish, and half a recount is no count.
        let audited = levels.last().is_some_and(|level| level.phase == Phase::Audit);
        let disputed = self.compute_with(&mut round, move |round| audited.then(|| round.disputed(&state))?).await;
        if let Some(block) = disputed {
            tracing::error!(%block, %epoch, "the audit disagrees with a block's count, so killing stops");
        }
        // It may outlive this term.
        self.context.host.spawn(self.rounds.clone().forget_unless_asked(self.rounds.requests.load(Relaxed)));
        Ok(Conclusion { audit_agrees: disputed.is_none() })
    }

    async fn work_through(&self, epoch: Epoch, levels: &[Level]) -> Result<tokio::sync::MutexGuard<'_, Round>, Fault> {
        let mut round = within(PATIENCE, "the level before", self.rounds.round.lock()).await?;
        self.rounds.requests.fetch_add(1, Relaxed);
        let state = self.frozen(epoch).await?;
        if self.rounds.sent.lock().0 != epoch || !round.has_begun() {
            (*round, *self.rounds.sent.lock()) = (Round::default(), (epoch, Vec::new()));
        }
        let done = self.rounds.sent.lock().1.len();
        if levels.len() > done + 1 {
            gridvault_protocol::mark("a replayed part of a round");
        }
        for (number, Level { phase, senders }) in levels.iter().enumerate().skip(done) {
            let received = self.receive(epoch, number.saturating_sub(1) as u32, senders).await?;
            self.context.budget.spend(size_of::<Address>() * received.len(), Urgency::High).await;
            let (state, phase) = (state.clone(), *phase);
            match self.compute_with(&mut round, move |round| round.level(&state, phase, received)).await {
                Ok(sending) => {
                    // If this fails or is dropped, the round is a level ahead of what it has sent, and begins anew.
                    let ahead = std::mem::take(&mut *round);
                    let sent = self.add_children(sending).await?;
                    *round = ahead;
                    self.rounds.sent.lock().1.push(sent.into());
                }
                Err(abort) => {
                    tracing::error!(%abort, %epoch, "the round is aborted, and nothing more will be collected");
                    *self.rounds.sent.lock() = Default::default();
                    return Err(Fault::Aborted(abort.to_string()));
                }
            }
        }
        Ok(round)
    }

    async fn add_children(&self, Sending { mut changes, parents }: Sending) -> Result<Changes, Fault> {
        for parents in parents.chunks(PARENTS_AT_ONCE) {
            let children: Option<Vec<_>> = self.children(parents).await?.into_iter().collect();
            let children = children.ok_or_else(|| Fault::NotNow("the round has moved on".into()))?;
            self.context.budget.spend(children.iter().map(|it| size_of_val(&**it)).sum(), Urgency::High).await;
            let add = move || {
                children.iter().for_each(|children| add_children(&mut changes, children));
                changes
            };
            changes = self.context.host.compute(add).await;
        }
        Ok(self.context.host.compute(|| sum(changes)).await)
    }

    async fn compute_with<T: Send + 'static>(
        &self,
        round: &mut Round,
        work: impl FnOnce(&mut Round) -> T + Send + 'static,
    ) -> T {
        let mut lent = std::mem::take(round);
        let result;
        (result, *round) = self.context.host.compute(move || (work(&mut lent), lent)).await;
        result
    }
}
