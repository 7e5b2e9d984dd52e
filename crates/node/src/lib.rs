//! A node: a peer on each of its disks, the leader of some supernodes, and a gateway to all of them.
//!
//! Everything outside the process is reached through `gridvault_platform`, so this same code runs in the simulator.
//! A node never changes the map, and never talks to the registry.

mod beat;
mod budget;
mod contact;
mod context;
mod expected;
mod fragment_count;
mod gateway;
mod gather;
mod hearing;
pub mod inspect;
mod leader;
mod meter;
mod mounts;
mod peer;
mod relay;
mod serve;
mod shunned;
mod store;
mod tasks;
mod write_throttle;

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use gridvault_api::{Gate, Grant, TokenKey, Usage};
use gridvault_platform::{Disk, Endpoint, Platform};
use gridvault_protocol::{
    limits::Limits,
    map::{Holder, Map, NodeInfo},
    report::{Governance, NodeReport},
    spill::Memory,
    trend::{Sample, Span},
};
use gridvault_wire::{Fault, control::ReadTrend};
use parking_lot::RwLock;

pub use crate::fragment_count::FragmentCount;
use crate::{
    context::Context,
    gateway::{Gateway, NodeGate, Postponements},
    leader::Roster,
    peer::Peer,
    relay::Relay,
    store::Counters,
};

const RECALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub info: NodeInfo,
    pub coordinators: Vec<Endpoint>,
    /// How much of each disk may be used, if not all of it.
    pub disk_capacity_bytes: Option<u64>,
    /// In a grid of so many nodes or more, its gateway reaches leaders through neighbours.
    pub relay_from_nodes: usize,
    pub limits: Limits,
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
        let context =
            Arc::new(Context::new(config.info.name.clone(), platform, config.coordinators.clone(), config.limits));
        let (counters, peers, roster, postponements) = Default::default();
        let relay = Relay::new(context.clone(), config.info.name.clone(), config.relay_from_nodes);
        let node = Arc::new(Self { config, context, relay, counters, peers, roster, postponements });

        let too_full = node.mount_all(&disks).await?;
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
        let (context, relay, postponements) = (self.context.clone(), self.relay.clone(), self.postponements.clone());
        Gateway { context, relay, postponements, grant: grant.into(), token_key }
    }

    /// `None` until it has joined a grid.
    pub fn map(&self) -> Option<Arc<Map>> {
        self.context.map().ok()
    }

    /// What its rounds and checkpoints hold in memory.
    pub fn spill_memory(&self) -> Arc<Memory> {
        self.context.spill_memory.clone()
    }

    /// The grid's recent past, if a coordinator is active.
    pub async fn recall(&self, span: Span) -> Option<Vec<Sample>> {
        self.context.ask_the_active_coordinator(&ReadTrend(span), RECALL_TIMEOUT).await.ok()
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

    pub fn report(&self) -> NodeReport {
        let (peers, process) = (self.peers(), self.context.host.usage());
        let acceptor = self.context.acceptor();
        let is_bound = peers.iter().any(|peer| peer.has_saved_a_map_by(acceptor.map.author));
        NodeReport {
            info: self.config.info.clone(),
            map: self.context.map().ok().map(|map| (map.grid, map.version)),
            governance: Governance { acceptor, is_bound, ungoverned: self.context.ungoverned.lock().clone() },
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
