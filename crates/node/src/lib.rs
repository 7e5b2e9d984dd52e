//! A node: a peer on each of its disks, the leader of some supernodes, and a gateway to all of them.
//!
//! Everything outside the process is reached through `gridvault_platform`, so this same code runs in the simulator.
//! A node never changes the map, and never talks to the registry.

mod beat;
mod budget;
mod census;
mod context;
mod expected;
mod gateway;
mod gather;
mod hearing;
pub mod inspect;
mod leader;
mod meter;
mod peer;
mod pings;
mod relay;
mod serve;
mod shunned;
mod store;
mod tasks;
mod turnstile;

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use gridvault_api::{Gate, Grant, TokenKey, Usage};
use gridvault_platform::{Disk, Endpoint, Platform};
use gridvault_protocol::{
    map::{Card, Holder, Map, NodeId},
    report::NodeReport,
    trend::{Sample, Span},
};
use gridvault_wire::{
    Fault,
    access::KnowsRevoked,
    control::{Probe, Recall, Register, SavedMap},
};
use parking_lot::RwLock;
use tokio::time::Instant;

pub use crate::census::Census;
use crate::{
    context::{Context, FORSAKEN_AFTER},
    gateway::{Gateway, NodeGate, Postponements},
    leader::Roster,
    peer::Peer,
    relay::Relay,
    store::Counters,
};

const REGISTER_EVERY: Duration = Duration::from_millis(250);
const RECALL_PATIENCE: Duration = Duration::from_secs(2);
const WARN_EVERY: Duration = Duration::from_secs(30);
const GOSSIP_WITH: usize = 2;
const REMOUNT_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub card: Card,
    pub coordinators: Vec<Endpoint>,
    /// How much of each disk may be used, if not all of it.
    pub disk_capacity_bytes: Option<u64>,
    /// In a grid of so many nodes or more, its gateway reaches leaders through neighbours.
    pub relay_from_nodes: usize,
}

pub struct Node {
    config: NodeConfig,
    context: Arc<Context>,
    counters: Arc<Counters>,
    peers: RwLock<Vec<Arc<Peer>>>,
    roster: Roster,
    relay: Arc<Relay>,
    postponements: Arc<Postponements>,
}

impl Node {
    /// Recovers the disks and joins the grid. A disk that cannot be opened is left out, unless it is the only one.
    pub async fn start(config: NodeConfig, platform: Platform, disks: Vec<Arc<dyn Disk>>) -> io::Result<Arc<Self>> {
        let context = Arc::new(Context::new(platform));
        let (counters, peers, roster, postponements) = Default::default();
        let relay = Relay::new(context.clone(), config.card.name.clone(), config.relay_from_nodes);
        let node = Arc::new(Self { config, context, relay, counters, peers, roster, postponements });

        let mut failure = io::Error::other("a node needs at least one disk");
        let mut too_full = Vec::new();
        for (disk, mounted) in disks.iter().zip(join_all(disks.iter().map(|disk| node.mount(disk.clone()))).await) {
            match mounted {
                Ok(peer) if node.peers().iter().any(|other| other.store.id == peer.store.id) => {
                    return Err(io::Error::other(format!("{} is a copy of another disk", peer.store.disk.label())));
                }
                Ok(peer) => node.peers.write().push(peer),
                Err(error) => {
                    too_full.extend((error.kind() == io::ErrorKind::StorageFull).then(|| disk.clone()));
                    failure = error;
                }
            }
        }
        if node.peers().is_empty() {
            return Err(failure);
        }
        node.context.host.spawn(node.clone().follow_map());
        node.context.host.spawn(node.clone().stay_registered());
        node.context.host.spawn(node.clone().gossip());
        node.context.host.spawn(node.clone().remount_when_there_is_room(too_full));
        Ok(node)
    }

    /// The way in for clients. With no key, it asks for no tokens.
    pub fn gate(self: &Arc<Self>, key: Option<TokenKey>) -> Arc<dyn Gate> {
        Arc::new(NodeGate { node: self.clone(), key })
    }

    /// With an administrator's rights.
    pub fn gateway(&self) -> Arc<dyn gridvault_api::Gateway> {
        Arc::new(self.gateway_for(Grant::founder(), None))
    }

    fn gateway_for(&self, grant: Grant, token_key: Option<TokenKey>) -> Gateway {
        let (context, postponements, coordinators) =
            (self.context.clone(), self.postponements.clone(), self.config.coordinators.clone());
        Gateway { context, relay: self.relay.clone(), postponements, coordinators, grant: grant.into(), token_key }
    }

    /// `None` until it has joined a grid.
    pub fn map(&self) -> Option<Arc<Map>> {
        self.context.map().ok()
    }

    /// The grid's recent past, if a coordinator is active.
    pub async fn recall(&self, span: Span) -> Option<Vec<Sample>> {
        let (network, recall) = (&*self.context.network, Recall(span));
        let ask = |coordinator| gridvault_wire::ask(network, coordinator, &recall, RECALL_PATIENCE);
        let mut answers: FuturesUnordered<_> = self.config.coordinators.iter().map(String::as_str).map(ask).collect();
        while let Some(answer) = answers.next().await {
            if let Ok(samples) = answer {
                return Some(samples);
            }
        }
        None
    }

    async fn mount(&self, disk: Arc<dyn Disk>) -> io::Result<Arc<Peer>> {
        let label = disk.label();
        let mounted =
            Peer::mount(self.context.clone(), disk, self.config.disk_capacity_bytes, self.counters.clone()).await;
        let named =
            mounted.map_err(|error| io::Error::new(error.kind(), format!("cannot use the disk at {label}: {error}")));
        named.inspect_err(|error| tracing::error!("{error}"))
    }

    fn peers(&self) -> Vec<Arc<Peer>> {
        self.peers.read().clone()
    }

    fn peer(&self, holder: Holder) -> Result<Arc<Peer>, Fault> {
        self.peers.read().iter().find(|peer| peer.store.id == holder.disk).cloned().ok_or(Fault::Misdirected)
    }

    async fn follow_map(self: Arc<Self>) {
        let mut version = 0;
        loop {
            let map = self.context.map_after(version).await;
            self.roster.follow(&self.context, &map, &self.peers());
            version = map.version;
        }
    }

    async fn stay_registered(self: Arc<Self>) {
        let mut warned_at: Option<Instant> = None;
        loop {
            self.context.until_forsaken().await;
            let (network, register) = (&*self.context.network, Register(self.report()));
            let tell = |coordinator| gridvault_wire::ask(network, coordinator, &register, FORSAKEN_AFTER);
            let answers = join_all(self.config.coordinators.iter().map(String::as_str).map(tell)).await;
            // A wrong address, certificate or version would otherwise show nowhere.
            if answers.iter().all(Result::is_err) && warned_at.is_none_or(|at| at.elapsed() > WARN_EVERY) {
                warned_at = Some(Instant::now());
                for (coordinator, fault) in
                    self.config.coordinators.iter().zip(answers.into_iter().flat_map(Result::err))
                {
                    tracing::warn!(coordinator, "cannot register: {fault}");
                }
            }
            tokio::time::sleep(REGISTER_EVERY).await;
        }
    }

    /// Without a coordinator, nodes ask each other for the newest map. The last one may have died when it had told only
    /// some of them of a new term, and the supernode would wait for the rest.
    async fn gossip(self: Arc<Self>) {
        loop {
            self.context.map_after(0).await;
            self.context.until_forsaken().await;
            let map = self.context.map_after(0).await;
            let pick = |_| map.nodes.keys().nth(self.context.host.random() as usize % map.nodes.len().max(1));
            let request = SavedMap { after: map.version };
            let ask = async |node: &NodeId| {
                if let Ok(Some(newer)) = self.context.ask(*node, &request, FORSAKEN_AFTER).await {
                    gridvault_protocol::mark("a map that came from another node");
                    self.context.offer_map(newer);
                }
            };
            let asked: Vec<_> = (0..GOSSIP_WITH).filter_map(pick).map(ask).collect();
            futures::future::join(join_all(asked), tokio::time::sleep(REGISTER_EVERY)).await;
        }
    }

    /// A disk that ran out of space recovers as it would after a crash, under a new mount.
    async fn remount_when_there_is_room(self: Arc<Self>, mut left_out: Vec<Arc<dyn Disk>>) {
        loop {
            tokio::time::sleep(REMOUNT_EVERY).await;
            for disk in std::mem::take(&mut left_out) {
                match self.mount(disk.clone()).await {
                    Ok(peer) if self.peers().iter().all(|other| other.store.id != peer.store.id) => {
                        self.peers.write().push(peer);
                    }
                    Ok(copy) => copy.unmount().await,
                    Err(error) if error.kind() == io::ErrorKind::StorageFull => left_out.push(disk),
                    Err(_) => {}
                }
            }
            for (index, failed) in self.peers().into_iter().enumerate().filter(|(_, peer)| peer.store.may_recover()) {
                failed.unmount().await;
                if let Ok(peer) = self.mount(failed.store.disk.clone()).await {
                    self.peers.write()[index] = peer;
                }
            }
        }
    }

    fn probed(&self, Probe { coordinator, map, slack, doubted }: Probe) -> NodeReport {
        map.into_iter().for_each(|map| self.context.offer_map(map));
        if let Some(name) = coordinator {
            self.context.note_probe(name, slack);
        }
        let testimony = doubted.into_iter().map(|node| self.context.hearing.testimony(node)).collect();
        NodeReport { testimony, ..self.report() }
    }

    async fn until_revoked(&self, KnowsRevoked(serial): KnowsRevoked) -> Result<(), Fault> {
        let map = self.context.map_where(|map| map.access.revoked.contains(&serial));
        context::within(Duration::from_secs(3), "the map", map).await.map(drop)
    }

    pub fn report(&self) -> NodeReport {
        let (peers, process) = (self.peers(), self.context.host.usage());
        NodeReport {
            card: self.config.card.clone(),
            map: self.context.map().ok().map(|map| (map.grid, map.version)),
            reserved_generation: peers.iter().map(|peer| peer.store.reserved_generation()).max().unwrap_or(0),
            disks: peers.iter().map(|peer| peer.store.report()).collect(),
            leading: self.roster.reports(),
            oldest_receipt: self.postponements.oldest(),
            coordinator: self.context.coordinator().map(|(name, _)| name),
            sweep_due: peers.iter().any(|peer| peer.sweep_due()),
            served: self.context.meter.served(),
            unreached: self.context.unreached(),
            testimony: Vec::new(),
            usage: Usage {
                cpu_ms: process.cpu_ms,
                peak_memory_bytes: process.peak_memory_bytes,
                disk_reads: self.counters.reads.load(Relaxed),
                disk_syncs: self.counters.syncs.load(Relaxed),
                disk_written_bytes: self.counters.written_bytes.load(Relaxed),
            },
        }
    }
}
