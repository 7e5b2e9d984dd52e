//! Calls to other nodes, and the pings with which this node feeds the [failure detector](gridvault_protocol::detector).
//!
//! A node is pinged while it is *watched*: while some call has long been waiting for it, or the coordinator suspects
//! it. All its watchers share the same pings.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::join};
use gridvault_api::TRANSFER_TIMEOUT;
use gridvault_platform::{Host, Lane, Network, Platform};
use gridvault_protocol::{
    detector::{
        Link,
        timeouts::{GIVE_UP, LATE, PING_EVERY, SILENT},
    },
    map::{Map, NodeId},
    report::Pinged,
};
use gridvault_wire::{Fault, Request, encode_request, peer::Ping};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{coordinator_link::CoordinatorLink, local_map::LocalMap, shunned::Shunned};

pub struct Rpc {
    pub network: Arc<dyn Network>,
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    coordinators: Arc<CoordinatorLink>,
    pub shunned: Shunned,
    pub calls: AtomicU64,
    started: Instant,
    links: Mutex<BTreeMap<NodeId, (Link, Weak<Watch>)>>,
    suspects: Mutex<BTreeMap<NodeId, Arc<Watch>>>,
}

/// A node is pinged for as long as its watch exists.
pub struct Watch;

impl Rpc {
    pub fn new(Platform { host, network }: Platform, map: Arc<LocalMap>, coordinators: Arc<CoordinatorLink>) -> Self {
        let (shunned, calls, links, suspects) = Default::default();
        Self { network, host, map, coordinators, shunned, calls, started: Instant::now(), links, suspects }
    }

    pub async fn ask<R: Request>(&self, node: NodeId, request: &R, timeout: Duration) -> Result<R::Reply, Fault> {
        let map = self.map.current()?;
        self.ask_at(node, endpoint_of(&map, node)?, request, timeout).await
    }

    /// Asks for a reply that may be large. If the `timeout` has passed, this waits on, up to [`TRANSFER_TIMEOUT`], for
    /// a reply that may be on its way: many nodes may share the sender's link, and a repeat would lengthen its queue.
    pub async fn download<R: Request>(
        self: &Arc<Self>,
        node: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply, Fault> {
        let endpoint = endpoint_of(&*self.map.current()?, node)?.to_owned();
        self.download_from(node, &endpoint, request, timeout).await
    }

    pub async fn download_from<R: Request>(
        self: &Arc<Self>,
        node: NodeId,
        endpoint: &str,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply, Fault> {
        tokio::select! {
            biased;
            reply = self.ask_at(node, endpoint, request, timeout.max(TRANSFER_TIMEOUT)) => reply,
            ((), fault) = join(sleep(timeout), self.until_silent(node)) => Err(fault),
            () = sleep(timeout).then(|()| self.until_drained(endpoint, R::LANE)) => {
                Err(Fault::Unreachable(format!("{endpoint} did not answer within {timeout:?}")))
            }
        }
    }

    /// Like [`Self::download`], with no bound while bytes keep arriving on the reply's connection. Calls `note_arrival`
    /// now and then meanwhile.
    pub async fn download_patiently<R: Request>(
        &self,
        node: NodeId,
        request: &R,
        timeout: Duration,
        note_arrival: impl Fn(),
    ) -> Result<R::Reply, Fault> {
        let endpoint = endpoint_of(&*self.map.current()?, node)?.to_owned();
        let until_nothing_arrives = async {
            let mut arrived = Instant::now();
            while arrived.elapsed() < timeout {
                sleep(SILENT).await;
                if self.network.reply_in_transit(&endpoint, R::LANE).is_some_and(|ago| ago <= SILENT) {
                    arrived = Instant::now();
                    note_arrival();
                }
            }
        };
        tokio::select! {
            biased;
            reply = self.ask_at(node, &endpoint, request, Duration::MAX) => return reply,
            () = until_nothing_arrives => {}
            () = sleep(timeout).then(|()| self.until_drained(&endpoint, R::LANE)) => {}
        }
        Err(Fault::Unreachable(format!("{endpoint} did not answer within {timeout:?}")))
    }

    /// Returns once all that the node had sent on this lane has arrived. The answer to a ping travels behind it. It
    /// takes two answers, since the network may reorder messages that are close together.
    async fn until_drained(&self, endpoint: &str, lane: Lane) {
        let Ok(ping) = encode_request(&Ping) else { return };
        for _ in 0..2 {
            while timeout(GIVE_UP, self.network.call(endpoint, lane, ping.clone())).await.is_err() {}
        }
    }

    async fn ask_at<R: Request>(
        &self,
        node: NodeId,
        endpoint: &str,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply, Fault> {
        self.calls.fetch_add(1, Relaxed);
        tracing::trace!(request = std::any::type_name::<R>(), endpoint, "calling a node");
        let reply = gridvault_wire::ask(&*self.network, endpoint, request, timeout).await;
        if !matches!(reply, Err(Fault::Unreachable(_))) {
            self.with_link(node, |link| link.note_answer(self.started.elapsed()));
        }
        reply
    }

    pub fn watch(self: &Arc<Self>, node: NodeId) -> Arc<Watch> {
        let mut links = self.links.lock();
        let (link, shared) = links.entry(node).or_default();
        shared.upgrade().unwrap_or_else(|| {
            let watch = Arc::new(Watch);
            *shared = Arc::downgrade(&watch);
            link.begin_watching();
            self.host.spawn(self.clone().keep_pinging(node, shared.clone()));
            watch
        })
    }

    async fn keep_pinging(self: Arc<Self>, node: NodeId, watch: Weak<Watch>) {
        while watch.strong_count() > 0 {
            let (rpc, latency) = (self.clone(), self.coordinators.latency());
            if self.with_link(node, |link| link.tick(latency, self.started.elapsed())) {
                self.host.spawn(async move { rpc.ask(node, &Ping, latency.stretch(GIVE_UP)).await }.map(drop));
            }
            sleep(PING_EVERY).await;
        }
    }

    /// Runs beside a call, and watches its node once the call is late. Most calls finish sooner, and cost no ping.
    pub async fn keep_watching(self: &Arc<Self>, node: NodeId) -> Infallible {
        sleep(PING_EVERY).await;
        let _watch = self.watch(node);
        std::future::pending().await
    }

    /// Like [`Self::keep_watching`], but returns once the node has long answered neither pings nor anything else.
    pub async fn until_silent(self: &Arc<Self>, node: NodeId) -> Fault {
        sleep(PING_EVERY).await;
        let _watch = self.watch(node);
        while !self.is_silent(node) {
            sleep(PING_EVERY / 4).await;
        }
        self.shunned.add(node);
        Fault::Unreachable("a node answers no pings".into())
    }

    /// Runs beside a call. Once this node has found itself cut off, it allows `node` the time of one ping. To find each
    /// node silent afresh would keep every client here for seconds, though another gateway could serve it.
    pub async fn if_still_cut_off(self: &Arc<Self>, node: NodeId) -> Option<Fault> {
        let is_hopeless = || self.is_cut_off() && !self.has_answered_within(node, GIVE_UP);
        let _watch = is_hopeless().then(|| self.watch(node))?;
        sleep(self.coordinators.stretched(LATE)).await;
        is_hopeless().then(|| {
            gridvault_protocol::mark("a call that a cut-off gateway gives up at once");
            self.shunned.add(node);
            Fault::Unreachable("a node answers no pings".into())
        })
    }

    /// Runs beside calls to all nodes, and returns once this node has found itself cut off. They have the time of one ping to
    /// show otherwise.
    pub async fn until_cut_off(&self) -> Fault {
        loop {
            sleep(self.coordinators.stretched(LATE)).await;
            if self.is_cut_off() {
                return Fault::Unreachable("no other node answers".into());
            }
        }
    }

    /// Whether some node has lately been given up, no coordinator is heard, and no node answers but this one itself.
    fn is_cut_off(&self) -> bool {
        let answers = |(link, _): &&(Link, _)| link.has_answered_within(GIVE_UP, self.started.elapsed());
        self.coordinators.active().is_none()
            && !self.shunned.is_empty()
            && self.links.lock().values().filter(answers).count() <= 1
    }

    /// Whether the node is being watched, and is no longer worth waiting for. Its answers to pings may be lost on a
    /// link that is full of the fragments that it is sending.
    pub fn is_silent(&self, node: NodeId) -> bool {
        let latency = self.coordinators.latency();
        let is_given_up = |(link, watch): &(Link, Weak<Watch>)| watch.strong_count() > 0 && link.is_given_up(latency);
        let last_arrival = || self.network.reply_in_transit(self.map.current().ok()?.endpoint(node)?, Lane::Read);
        self.links.lock().get(&node).is_some_and(is_given_up) && last_arrival().is_none_or(|ago| ago >= GIVE_UP)
    }

    /// Whether to read from other nodes, even if that takes decoding.
    pub fn is_avoided(&self, node: NodeId) -> bool {
        self.shunned.contains(node) || self.map.current().is_ok_and(|map| map.starved_nodes().any(|it| it == node))
    }

    pub fn has_answered_within(&self, node: NodeId, time: Duration) -> bool {
        self.with_link(node, |link| link.has_answered_within(time, self.started.elapsed()))
    }

    /// Watches these nodes for the coordinator, in place of those that it named before.
    pub fn set_suspects(self: &Arc<Self>, suspects: &[NodeId]) {
        let is_member = |node: &&NodeId| self.map.current().is_ok_and(|map| map.nodes.contains_key(*node));
        let watches = suspects.iter().filter(is_member).map(|&node| (node, self.watch(node))).collect();
        *self.suspects.lock() = watches;
    }

    pub fn report(&self) -> Vec<Pinged> {
        let (latency, now) = (self.coordinators.latency(), self.started.elapsed());
        let (suspects, links) = (self.suspects.lock(), self.links.lock());
        let watched = links.iter().filter(|(_, (_, watch))| watch.strong_count() > 0);
        watched.filter_map(|(node, (link, _))| link.report(*node, suspects.contains_key(node), latency, now)).collect()
    }

    fn with_link<T>(&self, node: NodeId, work: impl FnOnce(&mut Link) -> T) -> T {
        work(&mut self.links.lock().entry(node).or_default().0)
    }
}

fn endpoint_of(map: &Map, node: NodeId) -> Result<&str, Fault> {
    map.endpoint(node).ok_or_else(|| Fault::Unreachable("the node has left the grid".into()))
}
