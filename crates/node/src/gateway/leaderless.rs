//! Lookups and listings that outlive their leader (R7). If it does not answer, the gateway polls the term's peers,
//! [decides](gridvault_protocol::leaderless) which batch is the newest, and has one of them answer as of that batch.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use gridvault_api::{Error, Grant, Result};
use gridvault_block::Address;
use gridvault_protocol::{
    QUORUM,
    detector::timeouts::SILENT,
    leaderless::{Newest, Poll, Testimony},
    map::{Holder, Leader, Map, Mount, NodeId, Slot, Supernode},
    prefix::Prefix,
};
use gridvault_wire::{
    Fault, Request,
    control::LastAcknowledged,
    peer::{AtPeer, Shard, TellEnd, Testified, Testify},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::router::{Router, supernode_of};

/// A peer that takes longer goes on reading its roots, and has them ready for a later attempt.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// The newest batch, and the peers that have testified.
type Polled = Option<(Newest, Vec<(NodeId, Testified)>)>;

/// Asks for one call of one caller.
pub struct Asker<'a> {
    router: &'a Router,
    grant: &'a Arc<Grant>,
    /// The supernodes whose polls have timed out. This gateway may be cut off, and must not keep its caller from another.
    out_of_reach: Mutex<BTreeSet<Prefix>>,
}

impl<'a> Asker<'a> {
    pub fn new(router: &'a Router, grant: &'a Arc<Grant>) -> Self {
        Self { router, grant, out_of_reach: Mutex::default() }
    }

    /// Asks the supernode of `address`, and retries for as long as a failover takes.
    pub async fn ask_about<Q>(&self, address: Address, question: impl Fn(Leader) -> Q) -> Result<Q::Reply>
    where
        Q: Request<Reply: Clone + Sync>,
        AtPeer<Q>: Request<Reply = Q::Reply>,
    {
        let attempt = || async {
            let map = self.router.map.current()?;
            self.ask(&map, supernode_of(&map, &address)?, &question).await
        };
        self.router.retries().run(attempt).await
    }

    /// Makes one attempt. The peers answer if the leader does not, or has lately been silent.
    pub async fn ask<Q>(&self, map: &Map, supernode: &Supernode, question: impl Fn(Leader) -> Q) -> Result<Q::Reply>
    where
        Q: Request<Reply: Clone + Sync>,
        AtPeer<Q>: Request<Reply = Q::Reply>,
    {
        let poll = self.poll(map, supernode).shared();
        let of_peers = async { self.ask_peers(supernode, poll.clone().await, &question).await }.shared();
        let meanwhile = async {
            if supernode.leader().is_none_or(|(node, _)| self.router.rpc.shunned.contains(node)) {
                return of_peers.clone().await.filter(|answer| !matches!(answer, Err(Error::Unavailable(_))));
            }
            // A poll reads no disk. It begins while the leader is late, so that no gateway has to wait twice.
            sleep(self.router.coordinators.stretched(SILENT / 2)).await;
            drop(poll.clone().await);
            None
        };
        let of_leader = tokio::select! {
            biased;
            answer = self.router.ask_leader(supernode, &question) => answer,
            Some(answer) = meanwhile => return answer,
        };
        match of_leader {
            Err(error @ Error::Unavailable(_)) => of_peers.await.unwrap_or(Err(error)),
            answer => answer,
        }
    }

    /// Like [`Self::ask`]. If there is no proof of an answer, the longest log in reach gives one, which may be stale or void.
    pub async fn ask_last_known<Q>(
        &self,
        map: &Map,
        supernode: &Supernode,
        question: impl Fn(Leader) -> Q,
    ) -> Result<Q::Reply>
    where
        Q: Request<Reply: Clone + Sync>,
        AtPeer<Q>: Request<Reply = Q::Reply>,
    {
        let unproven = match self.ask(map, supernode, &question).await {
            Err(error @ Error::Unavailable(_)) => error,
            answer => return answer,
        };
        let (poll, timeout) = (Poll::of(supernode), self.router.coordinators.stretched(SILENT));
        let before = supernode.predecessor.iter().flat_map(|before| &before.slots);
        let holders = BTreeSet::from_iter(supernode.slots.iter().chain(before).flat_map(Slot::holders));
        let ask = async |holder: Holder| {
            let request = TellEnd { holder, prefix: supernode.prefix, by: self.grant.clone() };
            (holder.node, self.router.rpc.ask(holder.node, &request, timeout).await)
        };
        let mut logs = Vec::new();
        for (node, answer) in join_all(holders.into_iter().map(ask)).await {
            match answer {
                Ok((last, mount)) => logs.extend(poll.last_known(last).map(|position| (position, node, mount))),
                Err(Fault::Refused(denied @ Error::Denied(_))) => return Err(denied),
                Err(_) => {}
            }
        }
        gridvault_protocol::mark("a lookup of what was last known");
        logs.sort_by_key(|(position, node, _)| (Reverse(*position), *node));
        let logs = logs.into_iter().map(|(position, node, mount)| (Newest { position, is_final: true }, node, mount));
        self.ask_in_turn(supernode, logs.collect(), question).await.unwrap_or(Err(unproven))
    }

    /// `None` if too few peers answer.
    async fn ask_peers<Q>(
        &self,
        supernode: &Supernode,
        polled: Result<Polled>,
        question: impl Fn(Leader) -> Q,
    ) -> Option<Result<Q::Reply>>
    where
        Q: Request<Reply: Clone + Sync>,
        AtPeer<Q>: Request<Reply = Q::Reply>,
    {
        let rpc = &self.router.rpc;
        let (newest, mut deputies) = match polled {
            Ok(polled) => polled?,
            Err(denied) => return Some(Err(denied)),
        };
        deputies.retain(|(_, testified)| testified.last >= newest.position);
        // Always in the same order, so that few peers have to read their roots.
        deputies.sort_by_cached_key(|(node, _)| (rpc.shunned.contains(*node), *node));
        let logs = deputies.into_iter().map(|(node, testified)| (newest, node, testified.mount));
        self.ask_in_turn(supernode, logs.collect(), question).await
    }

    /// The answer of the first disk that gives one, as of its batch.
    async fn ask_in_turn<Q>(
        &self,
        supernode: &Supernode,
        logs: Vec<(Newest, NodeId, Mount)>,
        question: impl Fn(Leader) -> Q,
    ) -> Option<Result<Q::Reply>>
    where
        Q: Request<Reply: Clone + Sync>,
        AtPeer<Q>: Request<Reply = Q::Reply>,
    {
        let rpc = &self.router.rpc;
        for (newest, node, mount) in logs {
            let request = AtPeer { newest, question: question(supernode.at(mount)) };
            match rpc.ask(node, &request, self.router.coordinators.stretched(ANSWER_TIMEOUT)).await {
                Ok(answer) => {
                    gridvault_protocol::mark("a lookup without a leader");
                    return Some(Ok(answer));
                }
                Err(Fault::Refused(error)) => return Some(Err(error)),
                Err(Fault::Unreachable(_)) => rpc.shunned.add(node),
                Err(_) => {}
            }
        }
        None
    }

    /// Gathers testimonies until they are enough. Fails if some peer knows that the caller's token has been revoked.
    async fn poll(&self, map: &Map, supernode: &Supernode) -> Result<Polled> {
        if self.out_of_reach.lock().contains(&supernode.prefix) {
            return Ok(None);
        }
        let (began, timeout) = (Instant::now(), self.router.coordinators.stretched(SILENT));
        let ask = async |shard: Shard| {
            let testify = Testify { shard, start: supernode.start, by: self.grant.clone() };
            (shard, self.router.rpc.ask(shard.holder.node, &testify, timeout).await)
        };
        // A term can be ended without the disks that have been given up, so their word is worth nothing (R5).
        let counts = |shard: &Shard| shard.is_owners(supernode) && !map.is_forgotten(shard.holder);
        let mut answers: FuturesUnordered<_> = Shard::all_of(supernode).filter(counts).map(ask).collect();
        let (mut testimonies, mut deputies) = (Vec::new(), Vec::new());
        while testimonies.len() + answers.len() >= QUORUM
            && let Some((shard, answer)) = answers.next().await
        {
            let testified @ Testified { last, standing, mount } = match answer {
                Ok(testified) => testified,
                Err(Fault::Refused(denied)) => return Err(denied),
                Err(_) => continue,
            };
            let same_mount = supernode.slots[usize::from(shard.slot)].mount == Some(mount);
            testimonies.push(Testimony { last, standing, same_mount });
            deputies.push((shard.holder.node, testified));
            if let Some(newest) = Poll::of(supernode).newest(&testimonies) {
                let is_stale = self.may_be_old_copies(map, supernode, &testimonies, newest).await;
                return Ok((!is_stale).then_some((newest, deputies)));
            }
        }
        self.out_of_reach.lock().extend((began.elapsed() >= timeout).then_some(supernode.prefix));
        Ok(None)
    }

    /// A poll outnumbers three old copies of disks. If more peers than that have restarted, only a coordinator can know.
    async fn may_be_old_copies(&self, map: &Map, supernode: &Supernode, polled: &[Testimony], newest: Newest) -> bool {
        if polled.iter().filter(|it| !it.same_mount).count() <= Poll::of(supernode).rolled_back {
            return false;
        }
        let (coordinators, request) =
            (&self.router.coordinators, LastAcknowledged { grid: map.grid, prefix: supernode.prefix });
        let answer = coordinators.ask_active(&request, coordinators.stretched(SILENT)).await;
        answer.is_ok_and(|last| last.is_none_or(|last| last > newest.position))
    }
}
