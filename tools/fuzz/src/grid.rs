//! The real nodes and coordinator in the simulator's world, with a hand on every wire. Each input gets a new one.

use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gridvault_api::{AdminCommand, Gateway, Grant, NewToken, QueryIntent, Role, TokenKey, Until, Version};
use gridvault_client::{Chunking, Client, Options, PutOptions};
use gridvault_coordinator::{Coordinator, CoordinatorConfig, form, rebuild};
use gridvault_node::{Node, NodeConfig};
use gridvault_platform::{Host, Job, Lane, Network, Platform, ProcessUsage, Unreachable};
use gridvault_protocol::{
    map::{NodeInfo, Settings},
    trend::Span,
};
use gridvault_sim::world::{Process, ProcessFault, SimDisk, SimRegistry, World};
use gridvault_wire::{
    ask,
    control::{Form, ProbeNodes, ReadTrend},
};
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, RngSeed},
    time::{sleep, timeout},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const COORDINATOR: &str = "coordinator";
pub const DISK_BYTES: u64 = 16 << 20;
pub const TOKEN_KEY: TokenKey = TokenKey([7; 32]);

/// Runs `script` on virtual time. The same input gives the same run.
pub fn simulate<T>(script: impl AsyncFnOnce(&Arc<World>) -> T) -> T {
    let mut builder = Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(b"fuzz")).build().unwrap();
    runtime.block_on(async {
        let world = World::new(0);
        let value = tokio::select! {
            biased;
            reason = world.failure() => panic!("{reason}"),
            value = timeout(Duration::from_secs(3600), script(&world)) => value.expect("the script hangs"),
        };
        world.wires.unplug();
        value
    })
}

/// Tiny containers and checkpoints, so that a few KiB reach all that a disk can hold.
pub fn settings() -> Settings {
    Settings {
        slots_per_node: 0,
        split_at_bytes: 3 << 10,
        container_bytes: 1 << 10,
        checkpoint_after_bytes: 1 << 10,
        rebuild_after: Duration::ZERO,
        postpone_at_most: Duration::ZERO,
        ..Settings::default()
    }
}

#[derive(Clone, Debug)]
pub struct Message {
    /// Who was called.
    pub callee: String,
    pub kind: u8,
    pub is_reply: bool,
    pub bytes: Bytes,
}

/// Sees every request and reply, and may change its bytes.
pub type Tap = Arc<dyn Fn(&mut Message) + Send + Sync>;

struct Tapped(Arc<dyn Network>, Tap);

#[async_trait]
impl Network for Tapped {
    async fn call(&self, to: &str, lane: Lane, request: gridvault_platform::Message) -> Result<Bytes, Unreachable> {
        let bytes = request.joined();
        let mut message = Message { callee: to.into(), kind: bytes[1], is_reply: false, bytes };
        self.1(&mut message);
        message = Message { is_reply: true, bytes: self.0.call(to, lane, message.bytes.into()).await?, ..message };
        self.1(&mut message);
        Ok(message.bytes)
    }
}

fn tapped(process: &Arc<Process>, tap: Tap) -> Platform {
    let Platform { host, network } = process.platform();
    Platform { host, network: Arc::new(Tapped(network, tap)) }
}

/// Draws the same numbers whatever other processes do, so that a node alone has the disk and mount that it had in a
/// grid.
struct Foreseeable(Arc<dyn Host>, String, AtomicU64);

impl Host for Foreseeable {
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn_boxed(task);
    }

    fn compute_boxed(&self, job: Job) {
        self.0.compute_boxed(job);
    }

    fn wall_clock_ms(&self) -> u64 {
        self.0.wall_clock_ms()
    }

    fn uptime_ms(&self) -> u64 {
        self.0.uptime_ms()
    }

    /// Short, so that the numbers that matter are a larger part of each message.
    fn random(&self) -> u64 {
        xxh3_64_with_seed(self.1.as_bytes(), self.2.fetch_add(1, Relaxed)) >> 43
    }

    fn usage(&self) -> ProcessUsage {
        self.0.usage()
    }
}

pub fn node_name(number: usize) -> String {
    format!("n{number}")
}

pub fn client(world: &Arc<World>, gateway: Arc<dyn Gateway>) -> Client {
    let (timeout, chunking) = (Duration::from_secs(3), Chunking::new(256, 4));
    let options = Options { timeout, discover: false, chunking, ..Options::default() };
    let host = Process::new(world, "client").platform().host;
    Client::new(host, vec!["gateway".into()], move |_| Ok(gateway.clone()), options)
}

pub struct Machine {
    pub process: Arc<Process>,
    pub disk: Arc<SimDisk>,
    pub node: Arc<Node>,
}

impl Machine {
    /// `life` counts the times that it has been started before.
    pub async fn start(world: &Arc<World>, name: &str, disk: Arc<SimDisk>, life: u64, tap: Tap) -> Option<Self> {
        let process = Process::new(world, name);
        let Platform { host, network } = tapped(&process, tap);
        let host = Arc::new(Foreseeable(host, name.into(), AtomicU64::new(life << 32)));
        let [name, peer_endpoint, gateway_endpoint, host_name] = [name; 4].map(String::from);
        let info = NodeInfo { name, peer_endpoint, gateway_endpoint, host: host_name, rack: String::new() };
        let config = NodeConfig {
            info,
            program: Default::default(),
            coordinators: vec![COORDINATOR.into()],
            disk_capacity_bytes: None,
            limits: Default::default(),
            secret: None,
        };
        disk.init_if_empty(|| host.random());
        let node = Node::recover(config, Platform { host, network }, vec![disk.drive(&process)]).await;
        let node = node.ok().filter(|node| node.has_a_disk())?;
        node.join().await;
        world.wires.listen(&process, node.clone());
        Some(Self { process, disk, node })
    }

    pub async fn empty(world: &Arc<World>, name: &str, tap: Tap) -> Self {
        Self::start(world, name, SimDisk::new(world, name.into(), DISK_BYTES), 0, tap).await.unwrap()
    }

    /// As the bearer of a token has it.
    pub fn gateway(&self, grant: Grant) -> Arc<dyn Gateway> {
        self.node.gate(Some(TOKEN_KEY)).gateway(grant)
    }

    /// What a reader of the disk would see just now.
    pub fn files(&self) -> Image {
        let files = self.disk.mount(&Process::new(&self.process.world, "reader")).files();
        let read = |(name, length): (String, u64)| (name.clone(), files.read(&name, 0, length as usize).unwrap());
        files.list().unwrap().into_iter().map(read).collect()
    }
}

pub type Image = Vec<(String, Vec<u8>)>;

pub fn start_coordinator(process: &Arc<Process>, registry: &Arc<SimRegistry>, settings: Settings, tap: Tap) {
    let config = CoordinatorConfig {
        endpoints_known_after: Default::default(),
        name: COORDINATOR.into(),
        program: Default::default(),
        form_at: 12,
        salt: Default::default(),
        settings,
    };
    process.world.wires.listen(process, Coordinator::start(config, tapped(process, tap), registry.connect(process)));
}

pub struct Grid {
    pub machines: Vec<Machine>,
    pub client: Client,
    tap: Tap,
}

impl Grid {
    pub async fn start(world: &Arc<World>, nodes: usize, settings: Settings, tap: Tap) -> Self {
        start_coordinator(
            &Process::new(world, COORDINATOR),
            &SimRegistry::new(world, |_, _| {}),
            settings,
            tap.clone(),
        );
        let names: Vec<_> = (0..nodes).map(node_name).collect();
        let machines =
            futures::future::join_all(names.iter().map(|name| Machine::empty(world, name, tap.clone()))).await;
        let (operator, request) = (Process::new(world, "operator"), Form { nodes: None, may_create: true });
        form(&*tapped(&operator, tap.clone()).network, COORDINATOR, request, drop).await.unwrap();
        Self { client: client(world, machines[0].node.gateway()), machines, tap }
    }

    pub async fn back_up(&self, key: &str, length: u64) -> gridvault_client::Result<Vec<u8>> {
        let data: Vec<_> = (0..length).map(|at| xxh3_64_with_seed(key.as_bytes(), at) as u8).collect();
        self.client.put_bytes(&key.parse().unwrap(), data.clone(), PutOptions::default()).await.map(|_| data)
    }

    pub async fn restore(&self, key: &str) -> gridvault_client::Result<Vec<u8>> {
        self.client.get_bytes(&self.client.look_up(&key.parse().unwrap(), None).await?).await
    }

    /// Tokens, a lock, and the audit events that they leave in the log.
    async fn administer(&self) {
        let (name, admin) = (String::from("t"), self.machines[0].gateway(Grant::founder()));
        let (prefix, domain, longest_lock) = ("p".into(), Some("d".into()), Some(Duration::from_secs(1)));
        let token = NewToken {
            request: 1,
            name: name.clone(),
            role: Role::Write,
            prefix,
            domain,
            longest_lock,
            room_bytes: None,
        };
        _ = admin.execute(AdminCommand::CreateToken(token)).await;
        _ = self.client.lock(&"b".parse().unwrap(), Version(1), Until::After(Duration::from_secs(60))).await;
        _ = self.client.remove(&"b".parse().unwrap(), None).await;
        _ = admin.execute(AdminCommand::RevokeToken { name, serial: None }).await;
        _ = admin.execute(AdminCommand::ReadLog { after: Default::default() }).await;
    }

    /// A few seconds in which every kind of message is sent. Any step may fail. `pause` is called between them.
    pub async fn live_a_little(&mut self, mut pause: impl FnMut(&Self)) {
        let world = self.machines[0].process.world.clone();
        let rest = |millis| sleep(Duration::from_millis(millis));
        _ = self.back_up("a", 600).await;
        pause(self);
        _ = self.back_up("b", 4000).await;
        _ = self.client.remove(&"a".parse().unwrap(), None).await;
        self.administer().await;
        _ = self.client.execute(AdminCommand::Collect { audit: true }).await;
        rest(1000).await;
        pause(self);

        let supernodes = self.client.status().await.map(|status| status.supernodes).unwrap_or_default();
        let leads = |at: &usize| supernodes.iter().any(|supernode| supernode.leader == node_name(*at));
        let Machine { process, disk, .. } = self.machines.remove((1..self.machines.len()).rfind(leads).unwrap_or(1));
        process.strike(ProcessFault::Kill);
        self.machines[1].disk.rot(8);
        _ = self.restore("b").await;
        _ = self.back_up("c", 300).await;
        rest(500).await;
        pause(self);
        self.machines.extend(Machine::start(&world, &process.name, disk, 1, self.tap.clone()).await);
        _ = self.client.execute(AdminCommand::Scrub).await;
        rest(1000).await;
        _ = self.client.list_all("", true).await;
        let gateway = self.machines[0].node.gateway();
        if let Ok(root) = self.client.look_up(&"c".parse().unwrap(), None).await
            && let Ok(answers) = gateway.query(vec![root.address], QueryIntent::Find).await
        {
            _ = gateway.renew(answers.iter().filter_map(|it| it.receipt().copied()).collect()).await;
        }
        let operator = Process::new(&world, "operator");
        let network = tapped(&operator, self.tap.clone()).network;
        _ = ask(&*network, COORDINATOR, &ReadTrend(Span::Minutes), Duration::from_secs(1)).await;
        let first = gridvault_protocol::map::NodeId(0);
        _ = ask(&*network, COORDINATOR, &ProbeNodes(vec![first]), Duration::from_secs(1)).await;
        let registry = SimRegistry::new(&world, |_, _| {}).connect(&operator);
        _ = rebuild(tapped(&operator, self.tap.clone()), registry, vec![node_name(0)], false, Default::default()).await;
        pause(self);
    }
}

/// What a sound grid sent and stored, from which seeds are made.
pub struct Recording {
    pub messages: Vec<Message>,
    pub images: Vec<Image>,
}

pub static RECORDING: LazyLock<Recording> = LazyLock::new(|| {
    let (messages, mut images) = (Arc::new(Mutex::new(Vec::new())), Vec::new());
    let heard = messages.clone();
    simulate(async |world| {
        let mut grid =
            Grid::start(world, 13, settings(), Arc::new(move |message| heard.lock().push(message.clone()))).await;
        grid.live_a_little(|grid| images.extend(grid.machines[2..5].iter().map(Machine::files))).await;
        grid.restore("c").await.expect("a grid that is left alone works");
    });
    Recording { messages: std::mem::take(&mut messages.lock()), images }
});
