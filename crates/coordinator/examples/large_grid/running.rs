//! A real coordinator, on the real clock and two threads. Its nodes are imitated on other threads of the same process, so
//! the figures leave out the cost of sockets and TLS.

use std::{
    collections::BTreeMap,
    future::{pending, ready},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gridvault_coordinator::{Coordinator, CoordinatorConfig, MAP_KEY, encode_map};
use gridvault_platform::*;
use gridvault_protocol::{map::*, report::*, roll_call::Presence, state::State, usage::Sums};
use gridvault_wire::{
    Fault, Incoming, Request, control::*, decode_reply, encode_request, names::ReadNames, roll_call::*, usage::*,
};
use parking_lot::Mutex;
use rustix::time::ClockId;
use tokio::{
    runtime::{Builder, Handle},
    time::{Instant, sleep},
};

use crate::{aged::chain_report, cpu_time};

const IDLE_AFTER: Duration = Duration::from_secs(21);
const PHASE: Duration = Duration::from_secs(10);

type Leaders = BTreeMap<NodeId, Vec<ChainReport>>;

struct World {
    coordinator_threads: Handle,
    node_thread: Handle,
    /// By their endpoints. A node has no report while it is answering, or once it has died.
    nodes: BTreeMap<String, (NodeId, Mutex<Option<NodeReport>>)>,
    frozen: OnceLock<NodeId>,
    /// The newest map that any node has been sent, and the reports of each node's leaders under it.
    map: Mutex<(Arc<Map>, Leaders)>,
    registry: Mutex<BTreeMap<String, (Revision, Bytes)>>,
    /// Every supernode writes between any two heartbeats.
    is_night: AtomicBool,
    calls: AtomicU64,
    network_bytes: AtomicU64,
    registry_bytes: AtomicU64,
}

/// The `newcomers` join in the last phase, in this order.
pub fn measure(map: &Map, reports: &BTreeMap<NodeId, NodeReport>, newcomers: &[NodeReport]) {
    let runtime =
        |threads| Builder::new_multi_thread().worker_threads(threads).enable_all().build().expect("it starts");
    let (coordinator_threads, node_thread) = (runtime(2), runtime(1));
    let by_endpoint =
        |(id, it): (u32, &NodeReport)| (it.info.peer_endpoint.clone(), (NodeId(id), Some(it.clone()).into()));
    let stored = (Revision(0), encode_map(map).expect("it can be stored").into());
    let world = Arc::new(World {
        coordinator_threads: coordinator_threads.handle().clone(),
        node_thread: node_thread.handle().clone(),
        nodes: (0..).zip(reports.values().chain(newcomers)).map(by_endpoint).collect(),
        frozen: OnceLock::new(),
        map: Mutex::new(with_leaders(map.clone().into())),
        registry: Mutex::new([(MAP_KEY.into(), stored)].into()),
        is_night: false.into(),
        calls: 0.into(),
        network_bytes: 0.into(),
        registry_bytes: 0.into(),
    });
    world.nodes.values().for_each(|(id, report)| _ = world.follow_map(*id, report.lock().as_mut().expect("it lives")));
    let config = CoordinatorConfig {
        endpoints_known_after: Default::default(),
        name: "c".into(),
        program: Default::default(),
        form_at: 0,
        salt: Default::default(),
        settings: map.settings.clone(),
    };
    coordinator_threads.block_on(async {
        let platform = Platform { host: world.clone(), network: Arc::new(Wires(world.clone())) };
        world.go_through_a_night(Coordinator::start(config, platform, world.clone()), newcomers).await;
    });
}

fn with_leaders(map: Arc<Map>) -> (Arc<Map>, Leaders) {
    let mut leaders = BTreeMap::<_, Vec<_>>::new();
    for supernode in map.supernodes.values() {
        leaders.entry(supernode.leading_slot().owner.node).or_default().push(chain_report(supernode));
    }
    (map, leaders)
}

impl World {
    async fn go_through_a_night(&self, coordinator: Arc<Coordinator>, newcomers: &[NodeReport]) {
        let until_idle = async {
            let mut version = None;
            while version.replace(self.map.lock().0.version) != version {
                sleep(IDLE_AFTER).await;
            }
        };
        self.phase("starting", until_idle).await;
        self.phase("idle", sleep(PHASE)).await;

        self.is_night.store(true, Relaxed);
        let commit = async || {
            let (began, request) = (Instant::now(), encode_request(&TakeRoll(GridId(1))).expect("it is short"));
            let roll = decode_reply::<TakeRoll>(&coordinator.clone().handle(request.joined()).await.joined());
            assert!(roll.expect("it governs").failed.is_empty(), "a healthy supernode has failed a roll call");
            began.elapsed()
        };
        let night = async {
            let (began, mut longest) = (Instant::now(), Duration::ZERO);
            while began.elapsed() < PHASE {
                longest = longest.max(commit().await);
            }
            println!("the longest wait for a roll call: {longest:.2?}");
        };
        self.phase("a night", night).await;

        let (dead, report) = self.nodes.values().next().expect("there are nodes");
        while report.lock().take().is_none() {}
        self.phase("from a node's death until the map has all its stand-ins", self.until_replaced(*dead)).await;
        self.phase("while that node is away", sleep(PHASE)).await;

        let frozen = *self.frozen.get_or_init(|| NodeId(dead.0 + 1));
        self.phase("from another's freeze until the map has all its stand-ins", self.until_replaced(frozen)).await;
        self.phase("while both are away", sleep(PHASE)).await;

        let growth = async {
            for report in newcomers {
                let request = encode_request(&Register(report.clone())).expect("it is short");
                coordinator.clone().handle(request.joined()).await;
            }
            sleep(PHASE).await;
        };
        let before = self.map.lock().0.clone();
        self.phase("while a sixth more nodes join", growth).await;
        let after = self.map.lock().0.clone();
        let changed = after.supernodes.values().filter(|it| before.supernodes.get(&it.prefix) != Some(it)).count();
        let moved = after.slots().filter(|slot| !before.nodes.contains_key(&slot.owner.node)).count();
        println!(
            "by then, {moved} slots had moved, in {changed} supernodes and {} maps",
            after.version - before.version
        );
    }

    async fn until_replaced(&self, node: NodeId) {
        let map = self.map.lock().0.clone();
        let has_it = |supernode: &Supernode| supernode.slots.iter().any(|slot| slot.owner.node == node);
        for prefix in map.supernodes.keys() {
            while self.map.lock().0.supernodes.get(prefix).is_some_and(has_it) {
                sleep(Duration::from_millis(10)).await;
            }
        }
    }

    async fn phase(&self, name: &str, work: impl Future<Output = ()>) {
        let totals = async || {
            let nodes = self.node_thread.spawn(async { cpu_time(ClockId::ThreadCPUTime) }).await.expect("it runs");
            let counts = [&self.calls, &self.network_bytes, &self.registry_bytes].map(|it| it.load(Relaxed) as f64);
            [(cpu_time(ClockId::ProcessCPUTime) - nodes).as_secs_f64(), counts[0], counts[1] / 1e6, counts[2] / 1e6]
        };
        let (before, began) = (totals().await, Instant::now());
        work.await;
        let (seconds, after) = (began.elapsed().as_secs_f64(), totals().await);
        let [cores, calls, network, registry] = std::array::from_fn(|at| (after[at] - before[at]) / seconds);
        println!(
            "{name}: {seconds:.2} s at {cores:.2} cores, {calls:.0} calls/s, {network:.1} MB/s with the nodes and \
             {registry:.2} to the registry"
        );
    }

    fn follow_map(&self, node: NodeId, report: &mut NodeReport) -> u64 {
        let (map, leaders) = &*self.map.lock();
        report.map = Some((map.grid, map.version));
        (report.governance.acceptor.map, report.governance.saved) = (map.id(), map.id());
        let go_on = |new: &ChainReport| {
            report.leading.iter().find(|old| (old.prefix, old.term) == (new.prefix, new.term)).unwrap_or(new).clone()
        };
        report.leading = leaders.get(&node).into_iter().flatten().map(go_on).collect();
        map.version
    }

    fn apply(&self, Deltas(deltas): Deltas) {
        let mut newest = self.map.lock();
        let unknown = Vec::from_iter(deltas.iter().map(Arc::as_ref).filter(|it| it.base() >= newest.0.version));
        if !unknown.is_empty() {
            *newest = with_leaders(Map::clone(&newest.0).with_deltas(unknown).expect("they follow").into());
        }
    }

    fn heartbeat(&self, report: &mut NodeReport) -> NodeReport {
        for chain in report.leading.iter_mut().filter(|_| self.is_night.load(Relaxed)) {
            chain.acknowledged.number += 1;
            // In a grid of this size, some compaction is always beginning or ending.
            if self.random().is_multiple_of(1000) {
                chain.survey.iter_mut().for_each(|survey| survey.rewriting = !survey.rewriting);
            }
        }
        report.clone()
    }

    async fn answer(&self, to: &str, request: Bytes) -> Option<Bytes> {
        let ((node, stored), request) = (&self.nodes[to], Incoming::parse(request, &Default::default()).ok()?);
        if self.frozen.get() == Some(node) {
            return pending().await;
        }
        let mut report = stored.lock().take()?;
        let presence = |report: &NodeReport| Presence {
            disks: report.disks.iter().map(|disk| (disk.id, disk.mount)).collect(),
            whole: report.leading.iter().map(|chain| ((chain.prefix, chain.term), Some(Vec::new()))).collect(),
            ..Presence::default()
        };
        let log_end = |Fence { term, .. }| {
            let last = Position { term, number: u32::MAX.into() };
            ready(Ok(LogEnd { last, taken: last, may_be_longer: false }))
        };
        let usage = |report: &NodeReport, leader: Leader| {
            let position = report.leading.iter().find(|chain| chain.prefix == leader.prefix)?.acknowledged;
            let news = Sums::of(&State { position, ..State::default() }).news(Sums::default(), Position::default());
            Some(UsageNews { news, tenants: Default::default() })
        };
        let reply = match request.kind {
            Probe::KIND => request.serve(|_: Probe| ready(Ok(self.heartbeat(&mut report)))).await,
            Deltas::KIND => {
                let follow = |deltas| {
                    self.apply(deltas);
                    ready(Ok(self.follow_map(*node, &mut report)))
                };
                request.serve::<Deltas, _>(follow).await
            }
            RollCall::KIND => request.serve(|_: RollCall| ready(Ok(presence(&report)))).await,
            ReadUsage::KIND => {
                request.serve(|ReadUsage(asked)| ready(Ok(asked.iter().map(|it| usage(&report, it.0)).collect()))).await
            }
            ReadNames::KIND => {
                let term = |leader: Leader| self.map.lock().0.supernodes.get(&leader.prefix).map(|it| it.term);
                let names = |it: ReadNames| Ok(((term(it.leader).ok_or(Fault::Misdirected)?, 0), Default::default()));
                request.serve(|it| ready(names(it))).await
            }
            Fence::KIND => request.serve(log_end).await,
            Adopt::KIND => request.serve(|_: Adopt| ready(Ok(()))).await,
            _ => request.unknown(),
        };
        *stored.lock() = Some(report);
        Some(reply.joined())
    }
}

struct Wires(Arc<World>);

#[async_trait]
impl Network for Wires {
    async fn call(&self, to: &str, _: Lane, request: Message) -> Result<Bytes, Unreachable> {
        let request = request.joined();
        let (world, endpoint, sent_bytes) = (self.0.clone(), to.to_owned(), request.len());
        let reply = self.0.node_thread.spawn(async move { world.answer(&endpoint, request).await }).await;
        let reply = reply.ok().flatten().ok_or_else(|| Unreachable { to: to.into(), why: "refused".into() })?;
        self.0.calls.fetch_add(1, Relaxed);
        self.0.network_bytes.fetch_add((sent_bytes + reply.len()) as u64, Relaxed);
        Ok(reply)
    }
}

impl Host for World {
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        self.coordinator_threads.spawn(task);
    }

    fn compute_boxed(&self, job: Job) {
        self.coordinator_threads.spawn_blocking(job);
    }

    /// The wall clock stands still, so that no epoch is due.
    fn wall_clock_ms(&self) -> u64 {
        0
    }

    fn uptime_ms(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        static DRAWS: AtomicU64 = AtomicU64::new(0);
        crate::aged::noise(DRAWS.fetch_add(1, Relaxed))
    }

    fn usage(&self) -> ProcessUsage {
        ProcessUsage::default()
    }
}

#[async_trait]
impl Registry for World {
    async fn get(&self, key: &str) -> Result<Option<(Revision, Bytes)>, RegistryError> {
        Ok(self.registry.lock().get(key).cloned())
    }

    async fn swap(
        &self,
        key: &str,
        expected: Option<Revision>,
        value: Bytes,
    ) -> Result<Option<Revision>, RegistryError> {
        let mut registry = self.registry.lock();
        if registry.get(key).map(|(revision, _)| *revision) != expected {
            return Ok(None);
        }
        self.registry_bytes.fetch_add(value.len() as u64, Relaxed);
        let revision = Revision(self.random());
        registry.insert(key.into(), (revision, value));
        Ok(Some(revision))
    }
}
