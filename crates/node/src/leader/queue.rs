//! The proposals that wait for a batch, and each token's fair share of that queue and of the log.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_api::{Error, Pace, Serial};
use gridvault_protocol::{limits::Limits, state::Outcome};
use gridvault_wire::Fault;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::batch::Item;
use crate::fair_queue::{FairQueue, Flow};

/// Items that must go into one batch together.
pub struct Proposal {
    pub items: Vec<Item>,
    pub weight: usize,
    /// `None` for the grid's own records.
    pub token: Option<Serial>,
    pub pace: Pace,
    pub reply: oneshot::Sender<Result<Vec<Outcome>, Fault>>,
}

/// Divides a limit among tokens, by the *dynamic threshold* of shared-memory switches: a token may take more while it
/// has at most three times what is still free. One token alone thus gets three quarters, and however many are greedy,
/// there is room for a token that has little.
#[derive(Default)]
pub struct Shares(BTreeMap<Option<Serial>, u64>);

impl Shares {
    pub fn has_room(&self, token: Option<Serial>, used: u64, limit: u64) -> bool {
        limit.checked_sub(used).is_some_and(|free| self.of(token).min(used) / 3 <= free)
    }

    pub fn add(&mut self, token: Option<Serial>, bytes: u64) {
        *self.0.entry(token).or_default() += bytes;
    }

    /// Shrinks all shares in proportion, when what is used has fallen from `before` to `after`.
    pub fn shrink(&mut self, before: u64, after: u64) {
        self.0.retain(|_, share| {
            *share = (u128::from(*share) * u128::from(after) / u128::from(before.max(1))) as u64;
            *share > 0
        });
    }

    fn of(&self, token: Option<Serial>) -> u64 {
        self.0.get(&token).copied().unwrap_or(0)
    }

    fn remove(&mut self, token: Option<Serial>, bytes: u64) {
        let left = self.0.remove(&token).unwrap_or(0).saturating_sub(bytes);
        self.0.extend((left > 0).then_some((token, left)));
    }
}

/// Tokens take turns, and so does the grid's own work. Small proposals, such as roots and the touches of a query, have
/// a queue of their own, and so do not wait behind bulk writes.
pub struct Queue {
    limits: Limits,
    /// Indexed by [`Limits::is_small_write`]. `None` once the [`Receiver`] has been dropped.
    classes: Mutex<Option<[Class; 2]>>,
    filled: Notify,
}

#[derive(Default)]
struct Class {
    proposals: FairQueue<Proposal>,
    shares: Shares,
    bytes: u64,
}

/// Dropping this fails the waiting proposals, and all later ones.
pub struct Receiver {
    queue: Arc<Queue>,
    /// A proposal that did not fit into the last batch, and so begins the next.
    pub left_over: Option<Proposal>,
}

impl Queue {
    pub fn new(limits: Limits) -> (Arc<Self>, Receiver) {
        let queue = Arc::new(Self { limits, classes: Mutex::new(Some(Default::default())), filled: Notify::new() });
        (queue.clone(), Receiver { queue, left_over: None })
    }

    /// Refuses a proposal beyond its token's share. Waiting for room instead would tie up the lane that the node's
    /// other leaders need.
    pub fn push(&self, proposal: Proposal) -> Result<(), Fault> {
        let (Proposal { token, weight, .. }, mut classes) = (&proposal, self.classes.lock());
        let class = &mut classes.as_mut().ok_or(Fault::Fenced)?[usize::from(self.limits.is_small_write(*weight))];
        // No tokens, however many, can keep the grid's own work out.
        let used = if token.is_some() { class.bytes } else { class.shares.of(None) };
        if !class.shares.has_room(*token, used, self.limits.leader_queue_bytes() as u64) {
            gridvault_protocol::mark("a proposal beyond its token's share of the queue");
            return Err(Error::Overloaded.into());
        }
        class.bytes += *weight as u64;
        class.shares.add(*token, *weight as u64);
        class.proposals.flow(Flow { token: *token, stream: 0 }).push_back(proposal);
        self.filled.notify_one();
        Ok(())
    }
}

impl Receiver {
    /// The next proposal for a batch that has `weight` so far. Small proposals go first until they have half of it.
    pub fn try_next(&mut self, weight: usize) -> Option<Proposal> {
        self.left_over.take().or_else(|| {
            let mut classes = self.queue.classes.lock();
            let [large, small] = classes.as_mut()?;
            let (first, second) =
                if weight < self.queue.limits.batch_bytes / 2 { (small, large) } else { (large, small) };
            first.pop().or_else(|| second.pop())
        })
    }

    /// The weight of all waiting proposals.
    pub fn weight(&self) -> usize {
        self.queue.classes.lock().iter().flatten().map(|class| class.bytes as usize).sum()
    }

    pub async fn next(&mut self) -> Proposal {
        loop {
            match self.try_next(0) {
                Some(proposal) => return proposal,
                None => self.queue.filled.notified().await,
            }
        }
    }
}

impl Class {
    fn pop(&mut self) -> Option<Proposal> {
        let proposal = self.proposals.pop()?;
        self.bytes -= proposal.weight as u64;
        self.shares.remove(proposal.token, proposal.weight as u64);
        Some(proposal)
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        *self.queue.classes.lock() = None;
    }
}
