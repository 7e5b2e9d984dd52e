//! Routing requests to the leaders of supernodes, while leaders fail over and supernodes split.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use gridvault_api::{Error, Result};
use gridvault_block::Address;
use gridvault_protocol::{
    health::Unnoted,
    map::{Leader, Map, NodeId, Supernode},
    prefix::Prefix,
};
use gridvault_wire::{Fault, Request};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Meter, retries::Retries};
use crate::{coordinator_link::CoordinatorLink, local_map::LocalMap, rpc::Rpc};

/// How long to wait for a leader that is alive. Giving up on a busy leader sooner would only add a retry to its load.
const TIMEOUT: Duration = Duration::from_secs(30);
/// A request that has taken this long starts to watch the map and ping its node. Most finish sooner, and cost neither.
pub const WATCH_AFTER: Duration = Duration::from_millis(100);
const LEADERS_AT_ONCE: usize = 64;

#[derive(Clone)]
pub struct Router {
    pub map: Arc<LocalMap>,
    pub coordinators: Arc<CoordinatorLink>,
    pub rpc: Arc<Rpc>,
    pub meter: Arc<Meter>,
    /// The failed reads that no leader could be told of go here.
    pub unnoted: Arc<Mutex<Unnoted>>,
    /// The requests sent to leaders that the client has not been told of yet.
    pub leader_calls: Arc<AtomicU64>,
}

impl Router {
    pub fn retries(&self) -> Retries<'_> {
        Retries::new(&self.map, &self.coordinators)
    }

    /// Whether this node already knows that a supernode can take no write: it lacks a peer, or its leader is silent.
    pub fn is_down(&self, supernode: &Supernode) -> bool {
        supernode.slots.iter().any(|slot| slot.mount.is_none())
            || self.rpc.shunned.contains(supernode.leading_slot().owner.node)
    }

    pub async fn ask_leader_of<R: Request>(
        &self,
        address: Address,
        request: impl FnOnce(Leader) -> R,
    ) -> Result<R::Reply> {
        self.ask_leader(supernode_of(&*self.map.current()?, &address)?, request).await
    }

    /// Makes one attempt. Waits for the reply only while the leader is alive and the map still names it.
    pub async fn ask_leader<R: Request>(
        &self,
        supernode: &Supernode,
        request: impl FnOnce(Leader) -> R,
    ) -> Result<R::Reply> {
        let (node, leader) =
            supernode.leader().ok_or_else(|| Error::Unavailable("a supernode has no leader".into()))?;
        self.ask_leaders(node, &[leader], &request(leader)).await
    }

    /// Returns once the leader of each address has carried the request out.
    pub async fn tell_all_leaders<R: Request<Reply = ()>>(&self, request: impl Fn(Leader) -> R + Copy) -> Result<()> {
        let map = self.map.current()?;
        let tell = |&prefix| self.retries().for_a_leader().run(move || self.tell_leaders_within(prefix, request));
        let telling: Vec<_> = map.supernodes.keys().map(tell).collect();
        stream::iter(telling).buffer_unordered(LEADERS_AT_ONCE).try_collect().await
    }

    /// Tells the supernode of `prefix`, or those into which it has since been split.
    async fn tell_leaders_within<R: Request<Reply = ()>>(
        &self,
        prefix: Prefix,
        request: impl Fn(Leader) -> R + Copy,
    ) -> Result<()> {
        let map = self.map.current()?;
        for supernode in Vec::from_iter(map.overlapping(prefix)) {
            self.ask_leader(supernode, request).await?;
        }
        Ok(())
    }

    /// Like [`Self::ask_leader`], for a request to several leaders on one node.
    pub async fn ask_leaders<R: Request>(&self, node: NodeId, leaders: &[Leader], request: &R) -> Result<R::Reply> {
        self.leader_calls.fetch_add(1, Relaxed);
        self.meter.note_leader_call();
        let is_deposed = |map: &Map| {
            leaders.iter().any(|&it| map.supernodes.get(&it.prefix).and_then(Supernode::leader) != Some((node, it)))
        };
        tokio::select! {
            biased;
            reply = self.rpc.ask(node, request, TIMEOUT) => Ok(reply?),
            fault = sleep(WATCH_AFTER).then(|()| self.rpc.until_silent(node)) => Err(fault.into()),
            _ = sleep(WATCH_AFTER).then(|()| self.map.wait_until(is_deposed)) => Err(Fault::Fenced.into()),
            Some(fault) = self.rpc.if_still_cut_off(node) => Err(fault.into()),
        }
    }
}

pub fn supernode_of<'a>(map: &'a Map, address: &Address) -> Result<&'a Supernode> {
    map.supernode_of(address).ok_or_else(|| Error::Unavailable("the grid has not been formed yet".into()))
}

/// Groups the indexes of `addresses` by the supernode that owns each address.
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
