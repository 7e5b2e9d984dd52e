//! The grid's processes: one coordinator, the nodes, and a new client for each command.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use gridvault_api::{Gateway, Grant, Role, Serial};
use gridvault_block::{Domain, Salt};
use gridvault_client::{Client, Sealing};
use gridvault_coordinator::{Coordinator, CoordinatorConfig, MAP_KEY, decode_map};
use gridvault_node::{Node, NodeConfig};
use gridvault_platform::{Disk, Drive, Platform, Service};
use gridvault_protocol::map::{DiskId, Map, NodeInfo};
use gridvault_seal::Secret;
use gridvault_sim::world::{Hardware, Process, SimRegistry, World};
use gridvault_wire::control::Form;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    args::{Args, Step},
    backup::Tally,
    counts::Counts,
    disk::{Mounted, Pages, Platter},
    link::{Link, Nodes, TOKEN_KEY},
    observe::{Inheriting, Observed},
    scale::Scale,
    sources::{self, Source},
};

const COORDINATOR: &str = "coord0";

pub struct Grid {
    pub args: Args,
    pub scale: Scale,
    pub world: Arc<World>,
    pub registry: Arc<SimRegistry>,
    /// Those of nodes that join later come last.
    pub disks: Mutex<Vec<Arc<Platter>>>,
    pub nodes: Nodes,
    pub sources: Vec<Source>,
    pub counts: Counts,
    pub tally: Mutex<Tally>,
    pages: Pages,
    id: OnceLock<u64>,
}

pub fn node_name(number: usize) -> String {
    format!("node{number:03}")
}

impl Grid {
    pub fn new(args: Args, world: Arc<World>) -> Arc<Self> {
        let (disks, nodes, counts, tally, pages, id) = Default::default();
        let (scale, sources) = (Scale { fan_out: args.shape.fan_out }, sources::all(&args.shape));
        let registry = SimRegistry::new(&world, |_, _| {});
        let grid = Self { args, scale, world, registry, disks, nodes, sources, counts, tally, pages, id };
        (0..grid.args.shape.nodes).for_each(|number| drop(grid.add_disks(number)));
        Arc::new(grid)
    }

    /// Makes the empty disks of one node.
    pub fn add_disks(&self, node: usize) -> Vec<Arc<Platter>> {
        let disk = |at| Platter::new(format!("{}/{at}", node_name(node)), self.scale, self.pages.clone());
        let new = Vec::from_iter((0..self.args.shape.disks_per_node).map(disk));
        self.disks.lock().extend_from_slice(&new);
        new
    }

    pub fn map(&self) -> Arc<Map> {
        decode_map(&self.registry.peek(MAP_KEY).expect("the grid has formed")).expect("its map is sound")
    }

    pub fn existing_sources(&self) -> impl Iterator<Item = &Source> {
        self.sources.iter().filter(|it| it.exists(&self.args.shape))
    }

    /// Starts the daemons, forms the grid if it is new, and returns once it has settled.
    pub async fn start(self: &Arc<Self>) {
        let (process, shape, grid) = (Process::new(&self.world, COORDINATOR), &self.args.shape, self.clone());
        let config = CoordinatorConfig {
            endpoints_known_after: Default::default(),
            name: COORDINATOR.into(),
            program: Default::default(),
            form_at: shape.nodes,
            salt: Salt::default(),
            settings: self.scale.settings(shape.disks_per_node),
        };
        process.clone().spawn(async move {
            let coordinator = Coordinator::start(config, process.platform(), grid.registry.connect(&process));
            grid.listen(&process, coordinator.clone());
            coordinator.until_left_behind().await;
        });
        for (number, platters) in self.disks.lock().chunks(shape.disks_per_node).enumerate() {
            self.start_node(number, platters);
        }
        let network = Process::new(&self.world, "founder").platform().network;
        let formed = gridvault_coordinator::form(&*network, COORDINATOR, Form { nodes: None, may_create: true }, drop);
        self.id.set(formed.await.expect("the grid forms").map.grid.0).expect("it starts once");
        self.settle().await;
    }

    pub fn start_node(self: &Arc<Self>, number: usize, platters: &[Arc<Platter>]) {
        const FAST: u64 = 1 << 30;
        let hardware = Hardware {
            cores: platters.len().div_ceil(2),
            message_time: Duration::from_micros(50),
            copy_bytes_per_second: FAST,
            coding_bytes_per_second: FAST,
            link_bytes_per_second: FAST,
            ..Hardware::EXACT_HARD_DISK
        };
        let (name, grid, is_hard) = (node_name(number), self.clone(), self.args.step == Step::Night);
        let process = Process::on(&self.world, &name, is_hard.then_some(hardware));
        let mount = |platter: &Arc<Platter>| {
            let (platter, process, counts) = (platter.clone(), process.clone(), self.counts.clone());
            let mounted = Mounted { platter, process, counts, is_hard };
            gridvault_node::init_disk(mounted.files(), DiskId(self.world.dice.any()), || Ok(()))
                .expect("no disk fails");
            Arc::new(mounted) as Arc<dyn Drive>
        };
        let drives = platters.iter().map(mount).collect();
        let [peer_endpoint, gateway_endpoint, host] = [(); 3].map(|()| name.clone());
        let config = NodeConfig {
            info: NodeInfo { name: name.clone(), peer_endpoint, gateway_endpoint, host, rack: "rack".into() },
            program: Default::default(),
            coordinators: vec![COORDINATOR.into()],
            disk_capacity_bytes: None,
            limits: self.scale.limits(),
            secret: None,
        };
        process.clone().spawn(async move {
            let Platform { host, network } = process.platform();
            let platform = Platform { host: Arc::new(Inheriting(host)), network };
            let node = Node::recover(config, platform, drives).await.expect("no disk fails");
            node.join().await;
            grid.listen(&process, node.clone());
            grid.nodes.lock().insert(name, (process, node.clone()));
            node.until_left_behind().await;
        });
    }

    fn listen(&self, process: &Arc<Process>, service: Arc<dyn Service>) {
        self.world.wires.listen(process, Arc::new(Observed { service, counts: self.counts.clone() }));
    }

    pub async fn settle(&self) {
        while !self.client(&Grant::founder()).status().await.is_ok_and(|it| it.settled) {
            sleep(Duration::from_secs(1)).await;
        }
        sleep(Duration::from_secs(3)).await;
    }

    /// A new process.
    pub fn client(&self, grant: &Grant) -> Client {
        let (nodes, process, counts) = (self.nodes.clone(), Process::new(&self.world, "client"), self.counts.clone());
        let token = Arc::new(TOKEN_KEY.sign_for(*self.id.get().expect("the grid has formed"), grant));
        let (host, gateways) = (process.platform().host, (0..self.args.shape.nodes).map(node_name).collect());
        let connect = move |node: &str| {
            let (nodes, client, token, counts) = (nodes.clone(), process.clone(), token.clone(), counts.clone());
            let link = Link { nodes, client, node: node.into(), token, grant: Arc::default(), counts };
            Ok(Arc::new(link) as Arc<dyn Gateway>)
        };
        Client::new(host, gateways, connect, self.scale.options()).with_own_token(Some(grant.serial))
    }

    pub fn client_of(&self, source: &Source) -> Client {
        let (serial, seals) = (Serial(1000 + source.number as u32), source.seals(&self.args.shape));
        let domain = if seals { Domain(1 + source.number as u32) } else { Domain::SHARED };
        let name = format!("client-{}", source.number);
        let mut key = [1; 32];
        key[..8].copy_from_slice(&(source.number as u64).to_le_bytes());
        let sealing = || Sealing { secret: Secret::new(key, true).into(), token: Some(serial), reads_unsealed: false };
        let grant = Grant { serial, name, role: Role::Write, domain, ..Grant::founder() };
        self.client(&grant).with_sealing(seals.then(sealing))
    }
}
