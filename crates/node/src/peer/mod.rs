//! One disk as a peer of its supernodes: it keeps their logs and fragments, and does as their leaders say.
//!
//! To take a batch, a peer need not understand it: it knows positions, files and checksums, and keeps no state in
//! memory.
//!
//! Of each chain it keeps a `replica`: a promise and a `log`. `terms` changes those as batches come, `catch_up` and
//! `checkpoints` copy them, `trim` shortens them, `find` and `states` read them, and `rot` drops them. Beside those lie
//! its `containers`, which `fragments` reads and `fill` mends. `sweep` deletes both kinds.

mod catch_up;
mod checkpoints;
pub mod containers;
mod fill;
mod find;
mod finder;
pub mod fragments;
pub mod log;
pub mod replica;
mod rot;
mod saved_map;
mod states;
mod sweep;
mod terms;
mod trim;

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use gridvault_platform::{Disk, Host};
use gridvault_protocol::{
    limits::Limits,
    map::{Map, Supernode},
    prefix::Prefix,
    spill::Memory,
};
use gridvault_wire::{Fault, peer::Shard};
use parking_lot::Mutex;
use tokio::sync::{RwLock, Semaphore, watch};

use self::{
    containers::Checks,
    fill::Fills,
    fragments::Restores,
    replica::{Promise, Replica},
    sweep::Sweeper,
};
use crate::{
    Node,
    budget::Budget,
    gather::BlockReader,
    local_map::LocalMap,
    rpc::Rpc,
    store::{FileName, Store, Volume},
    tasks::Tasks,
    wait::within,
};

/// How long a request waits for the map that its sender already has.
const MAP_TIMEOUT: Duration = Duration::from_millis(400);

/// How long a request waits for its turn at the disk. Its sender can try again, or elsewhere.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const READS_AT_ONCE: usize = 48;

pub struct Peer {
    pub store: Arc<Store>,
    node_name: String,
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    rpc: Arc<Rpc>,
    block_reader: Arc<BlockReader>,
    budget: Arc<Budget>,
    spill_memory: Arc<Memory>,
    limits: Limits,
    tasks: Tasks,
    replicas: Mutex<BTreeMap<Prefix, Arc<Replica>>>,
    /// The newest map that is durable on this disk.
    saved_map: watch::Sender<Option<Arc<Map>>>,
    /// R11: a file is deleted under this lock, and only while the map has the term that released it. Whatever lets a
    /// later term count on this disk passes through the lock once that term is in the map, which voids the release.
    claims: RwLock<()>,
    reads: Semaphore,
    restores: Restores,
    checks: Checks,
    fills: Fills,
    sweeper: Sweeper,
}

impl Peer {
    pub async fn mount(node: &Node, disk: Arc<dyn Disk>) -> io::Result<Arc<Self>> {
        let tasks = Tasks::new(node.host.clone());
        let store =
            Store::open(&tasks, disk, node.config.disk_capacity_bytes, node.config.limits, node.counters.clone())
                .await?;
        let load = |volume: &Volume| {
            let replica = |chain| Ok((chain, Arc::new(Replica::load(volume, chain)?)));
            let map = Map::from_saved(&volume.salvage_or_empty(FileName::Map)?).ok().map(Arc::new);
            Ok((volume.chains().into_iter().map(replica).collect::<io::Result<_>>()?, map))
        };
        let (replicas, map) = store.run(load).await.inspect_err(|_| tasks.end()).map_err(io::Error::other)?;
        if node.map.current().is_ok_and(|known| map.as_ref().is_some_and(|map: &Arc<Map>| known.grid != map.grid)) {
            tasks.end();
            return Err(io::Error::other("it belongs to another grid than this node's other disks"));
        }
        node.map.recover(map.clone(), store.promised_generation().await);

        let (claims, checks, fills, sweeper) = Default::default();
        let (replicas, saved_map) = (Mutex::new(replicas), watch::Sender::new(map));
        let reads = Semaphore::new(READS_AT_ONCE);
        let peer = Arc::new(Self {
            store,
            node_name: node.config.info.name.clone(),
            host: node.host.clone(),
            map: node.map.clone(),
            rpc: node.rpc.clone(),
            block_reader: node.block_reader.clone(),
            budget: node.budget.clone(),
            spill_memory: node.spill_memory.clone(),
            limits: node.config.limits,
            tasks,
            replicas,
            saved_map,
            claims,
            reads,
            restores: Restores::default(),
            checks,
            fills,
            sweeper,
        });
        peer.tasks.spawn(peer.clone().keep_map_saved());
        peer.tasks.spawn(peer.clone().keep_swept());
        peer.tasks.spawn(peer.clone().keep_own_files_fresh());
        Ok(peer)
    }

    /// Ends the mount of a disk that has failed.
    pub async fn unmount(&self) {
        self.tasks.end();
        self.store.quiesce().await;
    }

    /// Each scrub writes again, from memory, the files that no other disk could mend. Otherwise rot would gather in
    /// them unseen, and one power cut could rob many disks of their names at once.
    async fn keep_own_files_fresh(self: Arc<Self>) {
        let mut pass = None;
        loop {
            pass = Some(self.map.wait_until(|map| Some(map.scrub.pass) != pass).await.scrub.pass);
            let replicas: Vec<_> = self.replicas.lock().values().cloned().collect();
            for replica in replicas {
                let _write_lock = replica.write_lock.lock().await;
                let promise = replica.promise();
                if promise != Promise::default() && promise != Promise::UNKNOWN {
                    // A failure is remembered by the volume.
                    drop(self.store.commit(replica.edits_to_promise(promise)).await);
                }
            }
            drop(self.store.refresh().await);
        }
    }

    fn replica(&self, chain: Prefix) -> Arc<Replica> {
        self.replicas.lock().entry(chain).or_insert_with(|| Arc::new(Replica::new(chain))).clone()
    }

    fn known_replica(&self, chain: Prefix) -> Result<Arc<Replica>, Fault> {
        self.replicas.lock().get(&chain).cloned().ok_or(Fault::Misdirected)
    }

    /// The replicas of `prefix` and of its ancestors, nearest first.
    fn lineage(&self, prefix: Prefix) -> Vec<Arc<Replica>> {
        prefix.lineage().filter_map(|chain| self.known_replica(chain).ok()).collect()
    }

    /// The sender's supernode, once this node's map has caught up with its term. From then on, no release from an
    /// earlier term is acted on.
    async fn claim(&self, shard: &Shard) -> Result<Supernode, Fault> {
        let map = within(MAP_TIMEOUT, "the map", self.map.wait_until(|map| has_reached(map, shard))).await?;
        drop(self.claims.read().await);
        supernode_of(&map, shard).cloned()
    }

    /// Reads for another node. A stalled disk holds only so many of these, and turns the rest away.
    async fn read<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Volume) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        let _turn = within(STALL_TIMEOUT, "the disk", self.reads.acquire()).await?;
        self.store.run(job).await
    }

    fn scrub_pass(&self) -> u64 {
        self.map.current().map_or(0, |map| map.scrub.pass)
    }
}

/// Whether `map` has the shard's term, or a later one.
fn has_reached(map: &Map, shard: &Shard) -> bool {
    map.descendants(shard.prefix).next().is_some_and(|heir| heir.term >= shard.term)
}

fn supernode_of<'a>(map: &'a Map, shard: &Shard) -> Result<&'a Supernode, Fault> {
    map.supernodes.get(&shard.prefix).filter(|supernode| supernode.term == shard.term).ok_or(Fault::Fenced)
}
