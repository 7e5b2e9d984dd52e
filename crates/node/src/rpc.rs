//! Calls to other nodes, and this node's part in failure detection: what the calls show of who is alive.
//!
//! A busy node is told from a dead node by pinging it. All the requests that wait on one node share a single ping.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridvault_platform::Network;
use gridvault_protocol::map::NodeId;
use gridvault_wire::{Fault, Request, peer::Ping};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{coordinator_link::CoordinatorLink, hearing::Hearing, local_map::LocalMap, shunned::Shunned};

pub const PING_EVERY: Duration = Duration::from_millis(600);
const PING_TIMEOUT: Duration = Duration::from_millis(1200);
/// The timeout for a node that has not answered since its last failed ping. A call to such a node may be retried, and
/// its client must not wait the full timeout twice.
const PING_TIMEOUT_AGAIN: Duration = Duration::from_millis(500);

pub struct Rpc {
    pub network: Arc<dyn Network>,
    map: Arc<LocalMap>,
    coordinators: Arc<CoordinatorLink>,
    pub hearing: Hearing,
    pub shunned: Shunned,
    pings: Pings,
    readers_pings: Pings,
}

impl Rpc {
    pub fn new(network: Arc<dyn Network>, map: Arc<LocalMap>, coordinators: Arc<CoordinatorLink>) -> Self {
        let (hearing, shunned, pings, readers_pings) = Default::default();
        Self { network, map, coordinators, hearing, shunned, pings, readers_pings }
    }

    pub async fn ask<R: Request>(&self, node: NodeId, request: &R, timeout: Duration) -> Result<R::Reply, Fault> {
        let map = self.map.current()?;
        let endpoint = map.endpoint(node).ok_or_else(|| Fault::Unreachable("the node has left the grid".into()))?;
        self.hearing.listen(node, gridvault_wire::ask(&*self.network, endpoint, request, timeout)).await
    }

    /// Returns once the node answers neither pings nor anything else. While a ping is late, the node is reported to the
    /// coordinator as [`Self::unreached`].
    pub async fn until_silent(&self, node: NodeId) -> Fault {
        self.ping_until_silent(node, &self.pings, || self.hearing.note_ping(node)).await
    }

    /// Like [`Self::until_silent`], but does not report the node. Reads touch every peer, so a few gateways that are
    /// cut off would otherwise put the whole grid under suspicion.
    pub async fn until_silent_to_readers(&self, node: NodeId) -> Fault {
        self.ping_until_silent(node, &self.readers_pings, || ()).await
    }

    async fn ping_until_silent(&self, node: NodeId, pings: &Pings, before_each: impl Fn()) -> Fault {
        let is_heard = |time| self.hearing.has_heard_within(node, time);
        let ping = async || {
            let began = Instant::now();
            if is_heard(PING_EVERY / 2) {
                return Ok(());
            }
            before_each();
            let timeout = if self.hearing.is_given_up(node) { PING_TIMEOUT_AGAIN } else { PING_TIMEOUT };
            let pinged = self.ask(node, &Ping, self.coordinators.stretched(timeout)).await;
            if is_heard(began.elapsed()) { Ok(()) } else { pinged }
        };
        let first_pause = if self.hearing.is_given_up(node) { Duration::ZERO } else { PING_EVERY };
        let fault = pings.until_silent(node, first_pause, ping).await;
        self.hearing.give_up(node);
        self.shunned.add(node);
        fault
    }

    /// The nodes whose pings are late. They are reported well before the pings time out, so that a leader can be
    /// replaced before its clients give up on this gateway.
    pub fn unreached(&self) -> Vec<NodeId> {
        self.hearing.pinged_in_vain(self.coordinators.stretched(PING_TIMEOUT / 3))
    }
}

/// When the last ping of a node ended, and its result. The sender of the next ping holds the lock until that ends.
type LastPing = tokio::sync::Mutex<Option<(Instant, Result<(), Fault>)>>;

#[derive(Default)]
struct Pings(Mutex<BTreeMap<NodeId, Arc<LastPing>>>);

impl Pings {
    /// Returns once a ping fails, whichever caller sent it. This caller's first `ping` is sent after `pause`.
    async fn until_silent<F: Future<Output = Result<(), Fault>>>(
        &self,
        node: NodeId,
        mut pause: Duration,
        ping: impl Fn() -> F,
    ) -> Fault {
        let last = self.0.lock().entry(node).or_default().clone();
        loop {
            let since = Instant::now();
            tokio::time::sleep(std::mem::replace(&mut pause, PING_EVERY)).await;
            let mut last = last.lock().await;
            if last.as_ref().is_none_or(|(ended, _)| *ended <= since) {
                let outcome = ping().await;
                *last = Some((Instant::now(), outcome));
            }
            if let Some((_, Err(fault))) = &*last {
                return fault.clone();
            }
        }
    }
}
