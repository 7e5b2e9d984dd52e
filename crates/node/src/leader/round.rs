//! A leader's part in collection: entering epochs, and working through the levels of a round.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream};
use gridvault_block::{Address, Epoch};
use gridvault_protocol::{
    manifest::Record,
    map::{self, NodeId},
    prefix::Prefix,
    region::Region,
    round::{Changes, Phase, Round, Sending, add_children, sum},
    state::State,
};
use gridvault_wire::{
    Fault,
    peer::Urgency,
    round::{Conclude, Conclusion, Level, Pull, Pulled, Step},
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Leader, Roster};
use crate::context::within;

const CHANGES_PER_MESSAGE: usize = 1 << 15;
const PARENTS_AT_ONCE: usize = 2048;
const PULLS_AT_ONCE: usize = 16;
const PULL_AGAIN_AFTER: Duration = Duration::from_millis(50);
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
                tokio::time::sleep(Duration::from_millis(200)).await;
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
                    return Err(Fault::NotNow(abort.to_string()));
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

    /// All that `senders` sent to this supernode in `level`.
    ///
    /// In a growing grid some sender always has a new leader, so what has come is kept while that one replays its part.
    async fn receive(&self, epoch: Epoch, level: u32, senders: &Region) -> Result<Changes, Fault> {
        let (began, prefix, mut received) = (Instant::now(), self.supernode.prefix, Changes::new());
        let mut unheard: Vec<_> = senders.supernodes(&*self.context.map()?).iter().map(|it| it.prefix).collect();
        loop {
            let pulls = self.leaders_by_node(&std::mem::take(&mut unheard))?;
            let pull = async |(node, leaders): (NodeId, Vec<map::Leader>)| {
                let mut pull = Pull { leaders, epoch, level, prefix, skip: 0 };
                (self.pull_from(node, &mut pull).await, pull.leaders)
            };
            let mut pulls = stream::iter(pulls).map(pull).buffer_unordered(PULLS_AT_ONCE);
            while let Some((pulled, leaders)) = pulls.next().await {
                match pulled {
                    Ok(changes) => received.extend(changes),
                    Err(fault) if began.elapsed() > PATIENCE / 2 => return Err(fault),
                    Err(_) => unheard.extend(leaders.iter().map(|leader| leader.prefix)),
                }
            }
            if unheard.is_empty() {
                return Ok(received);
            }
            tokio::time::sleep(PULL_AGAIN_AFTER).await;
        }
    }

    /// The leaders of these supernodes, or of what they have split into.
    fn leaders_by_node(&self, supernodes: &[Prefix]) -> Result<Vec<(NodeId, Vec<map::Leader>)>, Fault> {
        let (map, mut by_node) = (self.context.map()?, BTreeMap::<_, Vec<_>>::new());
        // A rebuilt map has undone a split, and the parent's changes would be counted in part twice.
        if supernodes.iter().any(|prefix| map.heirs(*prefix).next().is_none()) {
            return Err(Fault::Misdirected);
        }
        for heir in supernodes.iter().flat_map(|prefix| map.heirs(*prefix)) {
            let (node, leader) = heir.leader().ok_or(Fault::Misdirected)?;
            by_node.entry(node).or_default().push(leader);
        }
        let mut by_node: Vec<_> = by_node.into_iter().collect();
        // Or every leader in the grid would begin with the same few nodes.
        let first = self.context.host.random() as usize % by_node.len().max(1);
        by_node.rotate_left(first);
        Ok(by_node)
    }

    async fn pull_from(&self, node: NodeId, pull: &mut Pull) -> Result<Vec<(Address, u64)>, Fault> {
        let mut changes = Vec::new();
        loop {
            let pulled = self.context.ask(node, &*pull, PATIENCE).await?;
            if pulled.more && pulled.changes.is_empty() {
                return Err(Fault::Malformed("it promises more changes, and has none".into()));
            }
            changes.extend(pulled.changes);
            if !pulled.more {
                return Ok(changes);
            }
            pull.skip = changes.len() as u64;
        }
    }
}

impl Roster {
    pub fn pull(&self, Pull { leaders, epoch, level, prefix, skip }: Pull) -> Result<Pulled, Fault> {
        let sent_by = |leader| {
            let sent = self.get(leader)?.rounds.sent(epoch, level as usize);
            sent.ok_or_else(|| Fault::NotNow("a new leader has yet to replay its part of the round".into()))
        };
        let sent = leaders.into_iter().map(sent_by).collect::<Result<Vec<_>, _>>()?;
        let mut skip = skip as usize;
        let shares = sent.iter().flat_map(|sent| {
            let rest = &sent[sent.partition_point(|(address, _)| address < prefix.addresses().start())..];
            let share = &rest[..rest.partition_point(|(address, _)| prefix.contains(address))];
            let skipped = skip.min(share.len());
            skip -= skipped;
            &share[skipped..]
        });
        let mut theirs = shares.copied();
        Ok(Pulled { changes: theirs.by_ref().take(CHANGES_PER_MESSAGE).collect(), more: theirs.next().is_some() })
    }
}
