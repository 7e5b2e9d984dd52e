//! The machines of a simulated grid: starting, stopping and destroying its nodes and coordinators.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use gridvault_api::{Gate, Gateway, Grant, Token, TokenKey};
use gridvault_block::{Domain, Epoch, Salt};
use gridvault_coordinator::{Coordinator, CoordinatorConfig, MAP_KEY, decode_map};
use gridvault_node::{Node, NodeConfig};
use gridvault_protocol::{
    limits::Limits,
    map::{Map, NodeInfo, Settings},
    spill::{Memory, Workspace},
};
use gridvault_wire::{Request, control::Form, decode_reply, leader::AskRelease, peer::Append};
use parking_lot::Mutex;

use crate::{
    caches::Caches,
    inspector,
    oracle::Oracle,
    releases::Releases,
    starts::Starts,
    transcript::Transcript,
    world::{Hardware, Process, ProcessFault, Registers, SimDisk, SimRegistry, Snapshot, World},
};

/// Every simulated grid asks for tokens, and signs them with this.
pub const TOKEN_KEY: TokenKey = TokenKey([7; 32]);

/// Every simulated grid but a second one has the default salt, so that a test can compute addresses without asking.
pub(crate) fn salt_of(domain: Domain) -> Salt {
    Salt::default().of_domain(domain)
}

#[derive(Clone, Debug)]
pub struct Shape {
    pub nodes: usize,
    /// Each node has from one disk up to this many.
    pub most_disks: usize,
    pub disk_bytes: u64,
    /// What each node is told that it may use of a disk.
    pub capacity_bytes: Option<u64>,
    /// The nodes are dealt out to so many hosts. Without it, each has its own.
    pub hosts: Option<usize>,
    pub racks: usize,
    pub coordinators: usize,
    pub settings: Settings,
    pub limits: Limits,
    /// The window of each client. A stream that is small beside its window is backed up without a base.
    pub window_bytes: usize,
    /// The mean size of a leaf. With tiny leaves, trees are tall, and most of what a disk holds is metadata.
    pub leaf_bytes: usize,
    /// The speed of each node. Without it, nodes are never busy.
    ///
    /// Off by default, since most tests are about order and not load. Set it to test overload: it showed a collapse
    /// that 50,000 seeds had not, for 2 to 10 s of CPU a run (journal 105).
    pub hardware: Option<Hardware>,
    /// Whether a client sees a slow reply arrive bit by bit, as it does over gRPC. It then also sizes its calls.
    ///
    /// Off by default, since most tests' replies are quick. Set it to test slow restores, such as the crowds of
    /// journal 215. The gain was not measured.
    pub replies_trickle: bool,
    /// Whether the release before this one forms the grid, which then has the lower level.
    pub begins_on_the_old_release: bool,
    /// See [`CoordinatorConfig::endpoints_known_after`]. A simulated grid has no S3 endpoints, unless a scenario plays one.
    pub endpoints_known_after: Duration,
}

/// The default is one supernode with tiny containers and checkpoints. It splits, collects garbage and rebuilds only
/// when asked to.
impl Default for Shape {
    fn default() -> Self {
        let settings = Settings {
            slots_per_node: 0,
            container_bytes: 4 << 10,
            checkpoint_after_bytes: 8 << 10,
            postpone_at_most: Duration::from_secs(30),
            ..Settings::default()
        };
        Self {
            nodes: 16,
            most_disks: 1,
            disk_bytes: 1 << 30,
            capacity_bytes: None,
            hosts: None,
            racks: 1,
            coordinators: 1,
            settings,
            limits: Limits { own_roll_call_bytes: 8 << 10, list_all_up_to_nodes: 0, ..Limits::default() },
            window_bytes: gridvault_client::Options::default().window_bytes,
            leaf_bytes: 256,
            hardware: None,
            replies_trickle: false,
            begins_on_the_old_release: false,
            endpoints_known_after: Duration::ZERO,
        }
    }
}

pub struct Grid {
    pub world: Arc<World>,
    pub shape: Shape,
    pub registry: Arc<SimRegistry>,
    pub transcript: Transcript,
    pub(crate) caches: Caches,
    pub(crate) releases: Mutex<Releases>,
    salt: Salt,
    machines: Mutex<BTreeMap<String, Machine>>,
    known: Mutex<Known>,
    oracle: Mutex<Oracle>,
    starts: Mutex<Starts>,
    /// The spill memory of every node process that has ever run.
    spill_memories: Mutex<Vec<(String, Arc<Memory>)>>,
}

#[derive(Default)]
struct Known {
    /// The number that the grid's tokens name, whatever the registry comes to hold.
    id: u64,
    bytes: Bytes,
    map: Option<Arc<Map>>,
    epoch: Epoch,
    registries_lost: u64,
    watches_releases: bool,
}

struct Machine {
    /// Empty for a coordinator.
    disks: Vec<Arc<SimDisk>>,
    process: Arc<Process>,
    node: Option<Arc<Node>>,
    /// The machine never runs again.
    destroyed: bool,
}

impl Grid {
    pub fn start(world: &Arc<World>, shape: Shape, salt: Salt) -> Arc<Self> {
        let (machines, known, oracle, starts, spill_memories) = Default::default();
        let transcript = Transcript::new(world);
        let grid = Arc::new_cyclic(|grid: &Weak<Self>| {
            let registry = observed_registry(world, grid.clone());
            let grid = grid.clone();
            world.wires.observe(move |request, reply| grid.upgrade().iter().for_each(|it| it.overhear(request, reply)));
            Self {
                world: world.clone(),
                releases: Releases::new(shape.begins_on_the_old_release).into(),
                shape,
                registry,
                transcript,
                caches: Caches::default(),
                salt,
                machines,
                known,
                oracle,
                starts,
                spill_memories,
            }
        });
        for name in grid.coordinators() {
            grid.install(&name, Vec::new());
        }
        for _ in 0..grid.shape.nodes {
            grid.add_node();
        }
        grid
    }

    /// Does what `gridvault coordinator form` does.
    pub async fn form(&self) -> crate::Check {
        let (operator, request) = (Process::new(&self.world, "founder"), Form { nodes: None, may_create: true });
        let formed = gridvault_coordinator::form(&*operator.platform().network, "coord0", request, drop).await;
        self.known.lock().id = formed.map_err(|error| format!("the grid was not formed: {error}"))?.map.grid.0;
        Ok(())
    }

    /// A token of this grid.
    pub fn token(&self, grant: &Grant) -> Token {
        TOKEN_KEY.sign_for(self.known.lock().id, grant)
    }

    pub fn add_node(self: &Arc<Self>) -> String {
        let name = format!("node{:02}", self.machines.lock().len() - self.shape.coordinators);
        let disk = |number| SimDisk::new(&self.world, format!("{name}/{number}"), self.shape.disk_bytes);
        self.install(&name, (0..self.world.dice.within(1..=self.shape.most_disks)).map(disk).collect());
        name
    }

    /// Starts a new node on disks that hold `contents`.
    pub fn add_node_with(self: &Arc<Self>, contents: Vec<Snapshot>) {
        let name = format!("node{:02}", self.machines.lock().len() - self.shape.coordinators);
        let disk = |(number, snapshot)| {
            let disk = SimDisk::new(&self.world, format!("{name}/{number}"), self.shape.disk_bytes);
            disk.roll_back(snapshot);
            disk
        };
        self.install(&name, contents.into_iter().enumerate().map(disk).collect());
    }

    pub fn coordinators(&self) -> Vec<String> {
        (0..self.shape.coordinators).map(|number| format!("coord{number}")).collect()
    }

    /// The nodes that are up or down, but not destroyed.
    pub fn nodes(&self) -> Vec<String> {
        let machines = self.machines.lock();
        let nodes = machines.iter().filter(|(_, machine)| !machine.disks.is_empty() && !machine.destroyed);
        nodes.map(|(name, _)| name.clone()).collect()
    }

    pub fn machines(&self) -> Vec<String> {
        [self.coordinators(), self.nodes()].concat()
    }

    pub fn disks(&self, name: &str) -> Vec<Arc<SimDisk>> {
        self.machines.lock()[name].disks.clone()
    }

    pub fn process(&self, name: &str) -> Arc<Process> {
        self.machines.lock()[name].process.clone()
    }

    /// `None` while the node is starting.
    pub fn node(&self, name: &str) -> Option<(Arc<Process>, Arc<Node>)> {
        let machines = self.machines.lock();
        machines.get(name).and_then(|machine| Some((machine.process.clone(), machine.node.clone()?)))
    }

    /// The way into a node for clients, who have to show a token.
    pub fn gate(&self, name: &str) -> Option<(Arc<Process>, Arc<dyn Gate>)> {
        self.node(name).map(|(process, node)| (process, node.gate(Some(TOKEN_KEY))))
    }

    /// A node's gateway, for the first administrator.
    pub fn gateway(&self, name: &str) -> Option<(Arc<Process>, Arc<dyn Gateway>)> {
        self.gate(name).map(|(process, gate)| (process, gate.gateway(Grant::founder())))
    }

    /// The map that is in the registry, or was until the registry was lost.
    pub fn map(&self) -> Option<Arc<Map>> {
        let mut known = self.known.lock();
        if let Some(bytes) = self.registry.peek(MAP_KEY).filter(|bytes| *bytes != known.bytes) {
            let map = decode_map(&bytes).ok()?;
            (known.epoch, known.bytes, known.map) = (known.epoch.max(map.collection.epoch), bytes, Some(map));
        }
        known.map.clone()
    }

    /// The last epoch that has been opened, which a rebuilt map may not know.
    pub fn epoch(&self) -> Epoch {
        self.map();
        self.known.lock().epoch
    }

    /// How often the registry has been lost. An admin command that no node had heard of is lost with it.
    pub fn registries_lost(&self) -> u64 {
        self.known.lock().registries_lost
    }

    pub fn lose_registry(&self) {
        self.restore_registry(Registers::new());
    }

    pub fn restore_registry(&self, snapshot: Registers) {
        tracing::info!(is_empty = snapshot.is_empty(), "Replace the registry");
        self.note_that_orders_may_be_lost();
        self.map();
        self.registry.restore(snapshot);
    }

    /// For a grid that is put back with all its disks and its registry. The checks forget its past, as it does itself.
    pub fn start_checks_anew(&self) {
        (*self.oracle.lock(), *self.starts.lock()) = Default::default();
    }

    pub fn note_that_orders_may_be_lost(&self) {
        self.known.lock().registries_lost += 1;
    }

    /// While this is set, each release is checked against what the disks hold (R20). No disk may be failing at that
    /// very moment, since no leader could know of it.
    pub fn watch_releases(&self, watches: bool) {
        self.known.lock().watches_releases = watches;
    }

    /// A registry that the grid's own coordinators do not use.
    pub fn stray_registry(self: &Arc<Self>, snapshot: Registers) -> Arc<SimRegistry> {
        let registry = observed_registry(&self.world, Arc::downgrade(self));
        registry.restore(snapshot);
        registry
    }

    /// Starts a coordinator that no node has been told of. It runs until its process is struck.
    pub fn start_stray_coordinator(self: &Arc<Self>, name: &str, registry: Arc<SimRegistry>) -> Arc<Process> {
        tracing::info!("Start {name}, on a registry of its own");
        let process = Process::new(&self.world, name);
        process.spawn(self.clone().run_coordinator(process.clone(), registry));
        process
    }

    pub fn strike(&self, name: &str, fault: ProcessFault) {
        self.process(name).strike(fault);
        if fault == ProcessFault::PowerOff {
            self.disks(name).iter().for_each(|disk| disk.lose_power());
        }
    }

    pub fn destroy(&self, name: &str) {
        self.strike(name, ProcessFault::PowerOff);
        tracing::info!("Destroy {name}");
        self.machines.lock().entry(name.to_owned()).and_modify(|machine| machine.destroyed = true);
    }

    /// Destroys the node `from`, and restarts `into` with the disks of both.
    pub fn salvage(self: &Arc<Self>, from: &str, into: &str) {
        self.destroy(from);
        self.strike(into, ProcessFault::Kill);
        self.install(into, [self.disks(into), self.disks(from)].concat());
    }

    /// Two nodes restart, each with the other's disks.
    pub fn swap_disks(self: &Arc<Self>, one: &str, other: &str) {
        let (ones, others) = (self.disks(one), self.disks(other));
        [one, other].iter().for_each(|node| self.strike(node, ProcessFault::PowerOff));
        self.install(one, others);
        self.install(other, ones);
    }

    /// Resumes or restarts a machine's process, if it needs that.
    pub fn revive(self: &Arc<Self>, name: &str) {
        let process = self.process(name);
        if process.is_dead() && !self.machines.lock()[name].destroyed {
            self.install(name, self.disks(name));
        }
        process.resume();
    }

    /// Ends every temporary fault. Destroyed data stays destroyed.
    pub fn calm(self: &Arc<Self>) {
        self.world.wires.calm();
        self.registry.process.resume();
        self.registry.set_sync_time(Duration::ZERO);
        for name in self.machines() {
            self.disks(&name).iter().for_each(|disk| disk.set_fault(None));
            self.process(&name).starve(0);
            self.revive(&name);
        }
    }

    /// Kills all machines. This breaks a reference cycle: nodes hold the world, whose tasks hold the grid.
    pub fn dismantle(&self) {
        let machines = std::mem::take(&mut *self.machines.lock());
        machines.values().for_each(|machine| machine.process.strike(ProcessFault::Kill));
    }

    fn observe(&self, key: &str, value: &Bytes) {
        if key == MAP_KEY
            && let Ok(map) = decode_map(value)
        {
            let mut known = self.known.lock();
            known.epoch = known.epoch.max(map.collection.epoch);
            drop(known);
            self.releases.lock().note_map(&map);
            self.transcript.note_abandonments(map.abandonments.all());
            self.starts.lock().note_map(&map).unwrap_or_else(|reason| self.world.fail(reason));
            let review = self.oracle.lock().review(&self.world, &|node| self.disks(node), map);
            review.and_then(|()| self.check_memory()).unwrap_or_else(|reason| self.world.fail(reason));
        }
    }

    fn overhear(&self, request: &Bytes, reply: &Bytes) {
        self.check_level_of_request(request).unwrap_or_else(|reason| self.world.fail(reason));
        if let Some(append) = request_of::<Append>(request)
            && decode_reply::<Append>(reply).is_ok()
        {
            self.check_level_of_batch(&append).unwrap_or_else(|reason| self.world.fail(reason));
            self.starts.lock().note_batch(&append).unwrap_or_else(|reason| self.world.fail(reason));
        }
        if let Some(asked) = request_of::<AskRelease>(request).filter(|_| self.known.lock().watches_releases)
            && let Ok(release) = decode_reply::<AskRelease>(reply)
        {
            inspector::check_release(self, &asked, &release).unwrap_or_else(|reason| self.world.fail(reason));
        }
    }

    /// No round or checkpoint has ever held more than its limits allow, whatever clients wrote.
    fn check_memory(&self) -> crate::Check {
        let limit = self.shape.limits.spill_after_bytes;
        let buffer_limit = Workspace::buffer_limit(limit);
        for (node, memory) in self.spill_memories.lock().iter() {
            let (pages, buffers) = (memory.peak_page_bytes(), memory.peak_buffer_bytes());
            if pages > limit {
                return Err(format!("R19: {node} held {pages} bytes of pages, over the limit of {limit}"));
            }
            if buffers > buffer_limit {
                return Err(format!("R19: a job on {node} held {buffers} bytes of buffers, over {buffer_limit}"));
            }
        }
        Ok(())
    }

    fn install(self: &Arc<Self>, name: &str, disks: Vec<Arc<SimDisk>>) {
        tracing::info!("Start {name}");
        let process = Process::on(&self.world, name, self.shape.hardware.filter(|_| !disks.is_empty()));
        // A wrong clock outlasts a restart.
        process.set_clock_error(self.machines.lock().get(name).map_or(0, |old| old.process.clock_error_ms()));
        let machine = Machine { disks: disks.clone(), process: process.clone(), node: None, destroyed: false };
        let before = self.machines.lock().insert(name.to_owned(), machine);
        drop(before);
        if disks.is_empty() {
            process.spawn(self.clone().run_coordinator(process.clone(), self.registry.clone()));
        } else {
            process.spawn(self.clone().run_node(process.clone(), disks));
        }
    }

    async fn run_coordinator(self: Arc<Self>, process: Arc<Process>, registry: Arc<SimRegistry>) {
        let Shape { nodes, settings, endpoints_known_after, .. } = self.shape.clone();
        let program = self.releases.lock().program_of(&process.name);
        let config = CoordinatorConfig {
            name: process.name.clone(),
            program,
            form_at: nodes,
            salt: self.salt,
            settings,
            endpoints_known_after,
        };
        let coordinator = Coordinator::start(config, process.platform(), registry.connect(&process));
        if self.coordinators().contains(&process.name) {
            self.world.wires.listen(&process, coordinator.clone());
        }
        coordinator.until_left_behind().await;
        self.note_refusal(&process.name);
        process.strike(ProcessFault::Kill);
    }

    async fn run_node(self: Arc<Self>, process: Arc<Process>, disks: Vec<Arc<SimDisk>>) {
        let name = &process.name;
        let host = self
            .shape
            .hosts
            .zip(name.trim_start_matches("node").parse().ok())
            .map(|(hosts, number): (_, usize)| number % hosts);
        let host = host.map_or_else(|| name.clone(), |number| format!("host{number}"));
        let info = NodeInfo {
            name: name.clone(),
            peer_endpoint: name.clone(),
            gateway_endpoint: name.clone(),
            rack: format!("rack{}", host.bytes().map(usize::from).sum::<usize>() % self.shape.racks),
            host,
        };
        let config = NodeConfig {
            info,
            program: self.releases.lock().program_of(name),
            coordinators: self.coordinators(),
            disk_capacity_bytes: self.shape.capacity_bytes,
            limits: self.shape.limits,
            // So that a scenario can sign receipts with the map's key.
            secret: None,
        };
        disks.iter().for_each(|disk| disk.init_if_empty(|| self.world.dice.any()));
        let drives = disks.iter().map(|disk| disk.drive(&process)).collect();
        let recovered = Node::recover(config, process.platform(), drives).await;
        if let Ok(node) = &recovered {
            node.join().await;
        }
        match recovered {
            Ok(_) if process.is_dead() => {}
            Ok(node) => {
                self.spill_memories.lock().push((name.clone(), node.spill_memory()));
                self.machines.lock().entry(name.clone()).and_modify(|machine| machine.node = Some(node.clone()));
                self.world.wires.listen(&process, node.clone());
                node.until_left_behind().await;
                self.note_refusal(name);
                process.strike(ProcessFault::Kill);
            }
            Err(error) => {
                tracing::warn!("cannot start: {error}");
                let newest = format!("version {}", gridvault_api::Level::NEWEST);
                if error.kind() == std::io::ErrorKind::Unsupported && error.to_string().contains(&newest) {
                    self.note_refusal(name);
                }
                process.strike(ProcessFault::Kill);
            }
        }
    }
}

fn observed_registry(world: &Arc<World>, grid: Weak<Grid>) -> Arc<SimRegistry> {
    SimRegistry::new(world, move |key, value| grid.upgrade().iter().for_each(|grid| grid.observe(key, value)))
}

/// Decodes a request on the wire, if it is of this kind.
pub fn request_of<R: Request>(bytes: &[u8]) -> Option<R> {
    match bytes {
        [_version, kind, body @ ..] if *kind == R::KIND => postcard::from_bytes(body).ok(),
        _ => None,
    }
}

/// Gives `work` a bounded virtual time.
pub async fn within<T>(limit: Duration, what: &str, work: impl Future<Output = crate::Check<T>>) -> crate::Check<T> {
    tokio::time::timeout(limit, work).await.unwrap_or_else(|_| Err(format!("{what} took more than {limit:?}")))
}
