//! Getting requests to the right leaders, while leaders change and supernodes split.

use std::{collections::BTreeMap, time::Duration};

use futures::{FutureExt, future::join_all};
use gridvault_api::{Error, Result, TRANSFER_PATIENCE};
use gridvault_block::Address;
use gridvault_protocol::map::{Leader, Map, Supernode};
use gridvault_wire::{Fault, Request};
use tokio::time::{Instant, sleep};

use super::Gateway;
use crate::context::Context;

/// For a leader that is alive. Giving up on a busy one sooner would only add a retry to its load.
const PATIENCE: Duration = Duration::from_secs(30);
/// After this the fault may be this gateway's own, and the client had better try another.
const RETRY_FOR: Duration = Duration::from_millis(1700);
/// After this its caller may be long gone, and what was sent again would only be garbage.
const FOLLOW_FOR: Duration = Duration::from_secs(5);
/// Most requests are answered long before this, and so cost no subscription to the map.
pub const WATCH_AFTER: Duration = Duration::from_millis(100);
/// A call for no more supernodes than this is seldom relayed. It is few packets, and someone may be in a hurry for it.
const MAX_DIRECT: usize = 8;

pub struct Retries<'a> {
    context: &'a Context,
    began: Instant,
    pause: Duration,
    map_version: u64,
}

impl<'a> Retries<'a> {
    pub fn new(context: &'a Context) -> Self {
        let map_version = context.map().map_or(0, |map| map.version);
        Self { context, began: Instant::now(), pause: Duration::from_millis(10), map_version }
    }

    /// Waits a little, or for a new map, unless it is time to hand `error` to the client.
    pub async fn pause(&mut self, error: Error) -> Result<()> {
        if !matches!(error, Error::Unavailable(_)) || self.began.elapsed() >= self.context.stretched(RETRY_FOR) {
            return Err(error);
        }
        if let Ok(map) = tokio::time::timeout(self.pause, self.context.map_after(self.map_version)).await {
            self.map_version = map.version;
        }
        self.pause = (self.pause * 2).min(Duration::from_millis(200));
        Ok(())
    }

    pub async fn run<T, F: Future<Output = Result<T>>>(mut self, attempt: impl Fn() -> F) -> Result<T> {
        loop {
            match attempt().await {
                Err(error) => self.pause(error).await?,
                done => return done,
            }
        }
    }
}

pub fn supernode_of<'a>(map: &'a Map, address: &Address) -> Result<&'a Supernode> {
    map.supernode_of(address).ok_or_else(|| Error::Unavailable("the grid has not been formed yet".into()))
}

/// The indexes of `addresses`, by the supernode that each belongs to.
pub fn by_supernode(
    map: &Map,
    addresses: impl Iterator<Item = (usize, Address)>,
) -> Result<Vec<(&Supernode, Vec<usize>)>> {
    let mut groups = BTreeMap::new();
    for (index, address) in addresses {
        let supernode = supernode_of(map, &address)?;
        groups.entry(supernode.prefix).or_insert_with(|| (supernode, Vec::new())).1.push(index);
    }
    Ok(groups.into_values().collect())
}

impl Gateway {
    /// Sends each leader its share of `items`, and puts their answers back in order. Only what fails is sent again.
    pub(super) async fn scatter<T: Clone, A, R: Request<Reply = Vec<A>>>(
        &self,
        items: &[T],
        address: impl Fn(&T) -> Address,
        request: impl Fn(Leader, Vec<T>) -> R,
    ) -> Result<Vec<A>> {
        let mut answers: Vec<Option<A>> = items.iter().map(|_| None).collect();
        let (mut retries, began) = (Retries::new(&self.context), Instant::now());
        loop {
            let map = self.context.map()?;
            let open = (0..items.len()).filter(|&index| answers[index].is_none());
            let groups = by_supernode(&map, open.map(|index| (index, address(&items[index]))))?;
            if groups.is_empty() {
                return Ok(answers.into_iter().flatten().collect());
            }
            let may_relay = groups.len() > MAX_DIRECT || self.relay.is_strained();
            let mut asks = Vec::new();
            for (supernode, indexes) in &groups {
                let share = indexes.iter().map(|&index| items[index].clone()).collect();
                asks.push(self.reach_leader(supernode, may_relay, |leader| request(leader, share)));
            }
            let (replies, mut worst) = (join_all(asks).await, None);
            let newest = self.context.map()?;
            // A leader that has stayed, and that this gateway cannot reach, would only be waited for all over again.
            let is_out_of_reach = |it: &Supernode| self.context.shunned.contains(it.leading_slot().owner.node);
            let has_ended = |old: &Supernode| {
                newest.supernodes.get(&old.prefix).is_none_or(|it| it.term != old.term && !is_out_of_reach(it))
            };
            // In a saturated grid one pass outlasts all patience. If most of it got through and no leader is out of
            // reach, the rest is worth another try, or the client would send everything again. Not if no coordinator
            // is heard: the leader that fails may be this very node, long since replaced.
            let failed = || groups.iter().zip(&replies).filter(|(_, reply)| reply.is_err()).map(|((it, _), _)| *it);
            if failed().count() * 2 < groups.len()
                && !failed().any(is_out_of_reach)
                && self.context.coordinator().is_some()
                && began.elapsed() < TRANSFER_PATIENCE
            {
                retries.began = Instant::now();
            }
            for ((supernode, indexes), reply) in groups.iter().zip(replies) {
                match reply {
                    // No fault of this gateway's. In a growing grid some term is always ending, and a client that began
                    // again elsewhere would only meet the next.
                    Err(Error::Unavailable(_)) if has_ended(supernode) && retries.began.elapsed() < FOLLOW_FOR => {}
                    Ok(reply) if reply.len() != indexes.len() => {
                        return Err(Fault::Malformed("it does not answer each question".into()).into());
                    }
                    Ok(reply) => indexes.iter().zip(reply).for_each(|(&index, answer)| answers[index] = Some(answer)),
                    Err(error) if error.is_retryable() => {
                        worst = worst.filter(|worst| *worst == Error::Full).or(Some(error))
                    }
                    Err(error) => return Err(error),
                }
            }
            if let Some(error) = worst {
                retries.pause(error).await?;
            }
        }
    }

    pub(super) async fn ask_leader_of<R: Request>(
        &self,
        address: Address,
        request: impl FnOnce(Leader) -> R,
    ) -> Result<R::Reply> {
        self.ask_leader(supernode_of(&*self.context.map()?, &address)?, request).await
    }

    pub(super) async fn ask_leader<R: Request>(
        &self,
        supernode: &Supernode,
        request: impl FnOnce(Leader) -> R,
    ) -> Result<R::Reply> {
        self.reach_leader(supernode, false, request).await
    }

    /// Waits for as long as the leader is alive and the map still names it.
    async fn reach_leader<R: Request>(
        &self,
        supernode: &Supernode,
        may_relay: bool,
        request: impl FnOnce(Leader) -> R,
    ) -> Result<R::Reply> {
        let (node, leader) =
            supernode.leader().ok_or_else(|| Error::Unavailable("a supernode has no leader".into()))?;
        let request = request(leader);
        let reply = async {
            if may_relay && let Some(reply) = self.relay.ask(node, &request).await {
                return reply;
            }
            tokio::select! {
                biased;
                reply = self.context.ask(node, &request, PATIENCE) => reply,
                fault = sleep(WATCH_AFTER).then(|()| self.context.until_silent(node)) => Err(fault),
            }
        };
        let is_deposed =
            |map: &Map| map.supernodes.get(&leader.prefix).and_then(Supernode::leader) != Some((node, leader));
        tokio::select! {
            biased;
            reply = reply => Ok(reply?),
            _ = sleep(WATCH_AFTER).then(|()| self.context.map_where(is_deposed)) => Err(Fault::Fenced.into()),
        }
    }
}
