//! A peer: one mounted disk, as a member of its supernodes. It stores their logs and fragments, and does as their
//! leaders say.
//!
//! For each chain the disk keeps a [`replica`], which is a fencing promise and a [`log`] with its checkpoint, and
//! [`containers`] of fragments. A peer need not understand a batch to store it: it knows only positions, files and
//! checksums, and does not hold the chain's state in memory.
//!
//! [`Peer`] only mounts the disk and connects the parts that do the work. Its fields say which requests each part
//! answers.

mod catch_up;
mod checkpoints;
mod checks;
mod children;
mod claims;
pub mod containers;
mod cuts;
mod deputy;
mod device_check;
mod extent;
mod failovers;
mod fill;
pub mod fragments;
mod inventory;
pub mod log;
mod log_children;
mod log_dropper;
mod log_reader;
mod log_scrubber;
mod lookup;
mod popular;
mod quarantine_marks;
mod read_queue;
mod read_turns;
pub mod replica;
mod replicas;
mod salvaged;
mod saved_map;
mod self_survey;
mod state_reader;
mod sweep;
mod take_over;
mod terms;
mod trim;

use std::{io, sync::Arc, time::Duration};

use futures::FutureExt;
use gridvault_platform::{Disk, Files};
use gridvault_protocol::map::{DiskId, GridId, Map, Supernode};
use gridvault_wire::{Fault, peer::Shard};

use self::{
    checkpoints::Checkpoints, children::ChildrenReader, claims::Claims, cuts::Cuts, deputy::Deputy, fill::Filler,
    fragments::FragmentReader, inventory::InventoryReader, log_reader::LogReader, log_scrubber::LogScrubber,
    quarantine_marks::QuarantineMarks, read_queue::ReadQueue, replica::Promise, replicas::Replicas,
    saved_map::SavedMap, state_reader::StateReader, sweep::Sweeper, terms::Terms,
};
use crate::{
    Node,
    coordinator_link::CoordinatorLink,
    local_map::LocalMap,
    store::{FileName, Store},
    tasks::Tasks,
};

/// How long a request waits for this node to get the map that its sender already has.
const MAP_TIMEOUT: Duration = Duration::from_millis(400);
/// How long a request waits for its turn at the disk. Its sender can try again, or elsewhere.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long this peer waits for another peer's answer about a log or a checkpoint.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Peer {
    /// The disk's files, behind a write-ahead log.
    pub store: Arc<Store>,
    pub saved_map: Arc<SavedMap>,
    /// Replication and failover. Answers `Join`, `Append` and `Confirm` from leaders, and `Fence` and `Adopt` from the
    /// coordinator.
    pub terms: Arc<Terms>,
    /// Stores checkpoints and trims logs. Answers `Checkpointing`.
    pub checkpoints: Arc<Checkpoints>,
    /// Finds bit rot in logs and checkpoints. Answers `CheckLog`.
    pub log_scrubber: Arc<LogScrubber>,
    /// Serves logs and checkpoints to other nodes. Answers `Compare`, `ReadLog`, `AskBases`, `ReadRun` and `Find`.
    pub log_reader: LogReader,
    /// Serves logs and checkpoints to the leaders on this disk, which call it directly.
    pub state_reader: StateReader,
    /// Finds the children of pointer blocks for those leaders.
    pub children: ChildrenReader,
    /// Stands in for a leader that is gone. Answers `Testify`, `TellEnd`, `AtPeer` and `Salvage`.
    pub deputy: Arc<Deputy>,
    /// Serves restores and other disks' repairs. Answers `ReadFragments` and `CopyFragments`.
    pub fragment_reader: FragmentReader,
    /// Tells leaders what the disk has. Answers `TakeInventory` and `CheckDisk`.
    pub inventory: InventoryReader,
    /// Keeps failed reads until the map has them. Answers `MarkFailedReads`.
    pub quarantine_marks: Arc<QuarantineMarks>,
    /// Repairs and rewrites containers. Answers `Fill`.
    pub filler: Filler,
    /// Deletes the files that leaders have released. Answers `Sweep`.
    pub sweeper: Arc<Sweeper>,
    replicas: Arc<Replicas>,
    self_surveys: self_survey::Outcomes,
    tasks: Tasks,
}

/// A disk that has been read, and has yet to tell its node anything.
pub struct Recovered {
    tasks: Tasks,
    store: Arc<Store>,
    saved_map: Arc<SavedMap>,
    replicas: Arc<Replicas>,
    is_older: bool,
}

impl Recovered {
    /// See [`Store::open`] for `give_up`.
    pub async fn read(node: &Node, disk: Arc<dyn Disk>, give_up: Option<FileName>) -> io::Result<Self> {
        let tasks = Tasks::new(node.host.clone());
        let (store, promises) = Store::open(
            &tasks,
            disk,
            node.config.disk_capacity_bytes,
            node.config.limits,
            node.counters.clone(),
            give_up,
            node.config.program.clone(),
        )
        .await?;
        let (volume, program) = (store.volume.clone(), node.config.program.clone());
        let load = move |_: &dyn Files| {
            let (saved_map, replicas) = (SavedMap::load(&volume, &program)?, Replicas::load(&volume, &promises)?);
            io::Result::Ok((Arc::new(saved_map), Arc::new(replicas), volume.has_an_older_format()))
        };
        let (saved_map, replicas, is_older) = store.disk.run(load).await.inspect_err(|_| tasks.end())?;
        Ok(Self { tasks, store, saved_map, replicas, is_older })
    }

    /// See [`Store::alias`].
    pub fn alias_of(node: &Node, Peer { store, saved_map, replicas, .. }: &Peer) -> Self {
        let (tasks, store) = (Tasks::new(node.host.clone()), store.alias().into());
        Self { tasks, store, saved_map: saved_map.clone(), replicas: replicas.clone(), is_older: false }
    }

    /// The grids that the disk's files say it belongs to: none or one, unless one disk has been copied over another.
    pub fn grids(&self) -> Vec<GridId> {
        let mut grids = self.store.volume.noted_grids();
        grids.extend(self.saved_map.latest().map(|map| map.grid).filter(|grid| !grids.contains(grid)));
        grids
    }

    /// The disk's id, if it has files of supernodes.
    pub fn id_if_used(&self) -> Option<DiskId> {
        (!self.store.volume.chains().is_empty()).then_some(self.store.id)
    }

    /// Ends the tasks of a disk that is not to be mounted.
    pub fn discard(self) {
        self.tasks.end();
    }
}

impl Peer {
    /// Starts the background tasks of a disk that belongs to the node's grid, or to none.
    pub async fn mount(node: &Node, recovered: Recovered) -> Arc<Self> {
        let promised = recovered.store.promised_generation().await;
        let Recovered { tasks, store, saved_map, replicas, is_older } = recovered;
        let map = saved_map.latest();
        node.map.recover(map.clone(), promised);

        let cuts = Arc::new(Cuts::new(node, &store, &replicas, map.as_deref()));
        let claims = Arc::new(Claims::new(node, &cuts));
        let (reads, checks) = (Arc::new(ReadQueue::new(&store)), Arc::default());
        let sweeper = Arc::new(Sweeper::new(node, &store, &replicas, &saved_map, &claims, &checks));
        let checkpoints = Arc::new(Checkpoints::new(node, &store, &replicas));
        let log_scrubber = Arc::new(LogScrubber::new(node, &store, &replicas, &checkpoints));
        let deputy = Arc::new(Deputy::new(node, &store, &replicas, &reads));
        tasks.spawn(deputy.clone().keep_forgetting());
        let converted = convert(store.clone(), node.coordinators.clone(), is_older).boxed().shared();
        let saving = saved_map.clone().keep_up_to_date(store.clone(), node.map.clone(), cuts);
        tasks.spawn(converted.clone().then(|()| saving));
        tasks.spawn_aside(sweeper.clone().run());
        let rewriting = rewrite_own_files(store.clone(), replicas.clone(), node.map.clone());
        tasks.spawn(converted.clone().then(|()| rewriting));
        let noting = saved_map.clone().keep_notes(store.clone());
        tasks.spawn(converted.then(|()| noting));
        Arc::new(Self {
            terms: Arc::new(Terms::new(node, &store, &replicas, &saved_map, &checks, &sweeper)),
            log_reader: LogReader::new(node, &store, &replicas, &reads),
            state_reader: StateReader::new(node, &store, &replicas, &checkpoints, &log_scrubber),
            children: ChildrenReader::new(node, &replicas, &reads, &log_scrubber),
            fragment_reader: FragmentReader::new(node, &store, &reads),
            inventory: InventoryReader::new(node, &store, &replicas, &reads, &claims, &checks, &sweeper),
            quarantine_marks: QuarantineMarks::load(node, &store, &tasks),
            filler: Filler::new(node, &store, &claims, &checks, &sweeper),
            store,
            saved_map,
            checkpoints,
            log_scrubber,
            sweeper,
            deputy,
            replicas,
            self_surveys: Default::default(),
            tasks,
        })
    }

    /// Ends the mount of a disk that has failed.
    pub async fn unmount(&self) {
        self.tasks.end();
        self.store.quiesce().await;
    }
}

/// Brings an older disk to this release's format, once a coordinator runs that too. A node that was upgraded alone can
/// still go back. The disk joins no term before it has saved a newer map, which waits for this.
async fn convert(store: Arc<Store>, coordinators: Arc<CoordinatorLink>, is_older: bool) {
    if is_older {
        coordinators.until_governed().await;
        // A failure is remembered by the volume.
        drop(store.refresh().await);
    }
}

/// Once in each scrub pass, rewrites from memory the files that no other disk could repair: the promises and the
/// identity. Otherwise bit rot would build up in them unseen, and after one power cut many disks could lose their ids.
async fn rewrite_own_files(store: Arc<Store>, replicas: Arc<Replicas>, map: Arc<LocalMap>) {
    let mut pass = None;
    loop {
        pass = Some(map.wait_until(|map| Some(map.scrub.pass) != pass).await.scrub.pass);
        for replica in replicas.all() {
            let _write_lock = replica.write_lock.lock().await;
            let promise = replica.promise();
            if promise != Promise::default() && promise != Promise::UNKNOWN {
                // A failure is remembered by the volume.
                drop(store.commit(replica.edits_to_promise(promise)).await);
            }
        }
        drop(store.refresh().await);
    }
}

/// The number of the grid's current scrub pass.
fn scrub_pass(map: &LocalMap) -> u64 {
    map.current().map_or(0, |map| map.scrub.pass)
}

/// Whether `map` has the shard's term, or a later term.
fn has_reached(map: &Map, shard: &Shard) -> bool {
    map.descendants(shard.prefix).next().is_some_and(|descendant| descendant.term >= shard.term)
}

/// The owners of the supernode's other slots, while the shard's term lasts.
fn other_owners(map: &LocalMap, shard: Shard) -> Vec<Shard> {
    let Ok(map) = map.current() else { return Vec::new() };
    let Ok(supernode) = supernode_of(&map, &shard) else { return Vec::new() };
    Shard::all_of(supernode).filter(|other| other.is_owners(supernode) && other.holder != shard.holder).collect()
}

/// The shard's supernode, if the shard's term is its current term in `map`.
fn supernode_of<'a>(map: &'a Map, shard: &Shard) -> Result<&'a Supernode, Fault> {
    map.supernodes.get(&shard.prefix).filter(|supernode| supernode.term == shard.term).ok_or(Fault::Fenced)
}
