//! A test harness: real coordinators on virtual time, among fake nodes that only answer the control messages.
//!
//! Whole grids run in the simulator. This harness is for what is hard to arrange there, such as an audit that
//! disagrees.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gridvault_api::{AdminCommand, AdminReply};
use gridvault_block::Epoch;
use gridvault_coordinator::{Coordinator, CoordinatorConfig, form};
use gridvault_platform::*;
use gridvault_protocol::{clock::ClockReading, lineage::Acceptor, map::*, prefix::Prefix, region::Region, report::*};
use gridvault_wire::{Fault, Incoming, Request, ask, control::*, round::*};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

const LONG: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Script {
    pub nodes: BTreeMap<String, Actor>,
    /// Pairs of sender and receiver between which calls go unanswered. `*` stands for any.
    pub cuts: BTreeSet<(String, String)>,
    pub registry: BTreeMap<String, (Revision, Bytes)>,
    pub registry_down: bool,
    /// The registry answers reads, and refuses writes.
    pub registry_full: bool,
    pub audit_disagrees: bool,
    pub round_aborts: bool,
    pub steps: usize,
    /// How long a plan takes.
    pub computing: Duration,
    pub fences: usize,
    /// Of each disk, which holds 1 TiB.
    pub used_bytes: u64,
    coordinators: BTreeMap<String, (Arc<Coordinator>, CancellationToken)>,
    draws: u64,
    began: Option<Instant>,
}

#[derive(Default)]
pub struct Actor {
    pub map: Option<Arc<Map>>,
    pub promised: u64,
    pub mount: u64,
    pub dead: bool,
    /// Every leader reports it as stuck.
    pub slow: bool,
    /// Its disk reports a long service time.
    pub straggles: bool,
    /// How long calls take to reach it, beyond the usual.
    pub delay: Duration,
    pub oldest_receipt: Option<Epoch>,
    pub coordinator: Option<String>,
    number: u64,
}

impl Actor {
    fn acceptor(&self) -> Acceptor {
        Acceptor { map: self.map.as_ref().map(|map| map.id()).unwrap_or_default(), promised: self.promised }
    }
}

#[derive(Clone, Default)]
pub struct Stage(pub Arc<Mutex<Script>>);

impl Stage {
    pub fn is_ready(&self, coordinator: &str) -> bool {
        self.0.lock().coordinators[coordinator].0.is_ready()
    }

    pub async fn formed(nodes: u64, coordinators: &[&str]) -> Self {
        let stage = Self::default();
        stage.0.lock().began = Some(Instant::now());
        stage.0.lock().nodes =
            (0..nodes).map(|number| (format!("n{number}"), Actor { number, ..Actor::default() })).collect();
        coordinators.iter().for_each(|name| stage.start(name));
        let registering = stage.clone();
        tokio::spawn(async move {
            loop {
                registering.register().await;
                sleep(Duration::from_secs(1)).await;
            }
        });
        let request = Form { nodes: None, may_create: true };
        form(&*stage.platform("operator").network, coordinators[0], request, drop).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        stage
    }

    pub fn add_node(&self) {
        let nodes = &mut self.0.lock().nodes;
        let number = nodes.len() as u64;
        nodes.insert(format!("n{number}"), Actor { number, ..Actor::default() });
    }

    async fn register(&self) {
        let (reports, coordinators): (Vec<_>, Vec<_>) = {
            let script = self.0.lock();
            let live = script.nodes.iter().filter(|(_, node)| !node.dead);
            (live.map(|(name, _)| script.report(name)).collect(), script.coordinators.keys().cloned().collect())
        };
        let network = self.platform("operator").network;
        for report in reports {
            for to in &coordinators {
                _ = ask(&*network, to, &Register(report.clone()), Duration::from_secs(1)).await;
            }
        }
    }

    pub fn platform(&self, name: &str) -> Platform {
        self.process(name, CancellationToken::new())
    }

    fn process(&self, name: &str, life: CancellationToken) -> Platform {
        let process = Arc::new(Process { stage: self.clone(), name: name.into(), life });
        Platform { host: process.clone(), network: process }
    }

    pub fn start(&self, name: &str) {
        let (life, form_at) = (CancellationToken::new(), self.0.lock().nodes.len());
        let config = CoordinatorConfig {
            endpoints_known_after: Default::default(),
            name: name.into(),
            program: Default::default(),
            form_at,
            salt: Default::default(),
            settings: Settings::default(),
        };
        let coordinator = Coordinator::start(config, self.process(name, life.clone()), Arc::new(self.clone()));
        self.0.lock().coordinators.insert(name.into(), (coordinator, life));
    }

    pub fn stop(&self, coordinator: &str) {
        self.0.lock().coordinators.remove(coordinator).unwrap().1.cancel();
    }

    pub fn direct(&self, node: &str, direction: impl FnOnce(&mut Actor)) {
        direction(self.0.lock().nodes.get_mut(node).unwrap());
    }

    pub fn cut(&self, from: &str, to: &str) {
        self.0.lock().cuts.insert((from.into(), to.into()));
    }

    pub async fn execute(&self, command: AdminCommand) -> Result<AdminReply, Fault> {
        ask(&*self.platform("operator").network, "a", &Submit { command, audit_event: None }, Duration::from_secs(5))
            .await
    }

    /// The newest map that any node has.
    pub fn map(&self) -> Option<Arc<Map>> {
        self.0.lock().nodes.values().filter_map(|node| node.map.clone()).max_by_key(|map| map.version)
    }

    /// Waits until `holds` is true of the map, and returns the virtual time that took.
    pub async fn until(&self, holds: impl Fn(&Map) -> bool) -> Duration {
        let began = Instant::now();
        while !self.map().is_some_and(|map| holds(&map)) {
            assert!(began.elapsed() < Duration::from_secs(1000), "it never happened");
            sleep(Duration::from_millis(10)).await;
        }
        began.elapsed()
    }
}

impl Script {
    fn report(&self, name: &str) -> NodeReport {
        let (node, text) = (&self.nodes[name], String::from);
        let (id, mount) = (DiskId(node.number), Mount(node.mount));
        let sync = Duration::from_millis(if node.straggles { 50 } else { 5 });
        let timing = Timing { typical: sync, mean: sync, commit: sync, ..Timing::default() };
        let lead = |map: &Map, supernode: &Supernode| {
            let actor = |slot: &Slot| &self.nodes[&map.nodes[&slot.owner.node].info.name];
            let slots = supernode.slots.each_ref();
            let spreads = vec![slots.map(|slot| Some((slot.owner, slot.mount?)))];
            ChainReport {
                name_changes: 0,
                retained: Default::default(),
                owes_steps: false,
                level: Some(map.level),
                prefix: supernode.prefix,
                term: supernode.term,
                condition: Condition::Open,
                acknowledged: Default::default(),
                awaited: (0..12).filter(|at| actor(slots[usize::from(*at)]).slow).map(|at| (at, LONG)).collect(),
                contents: Some(Contents { epoch: map.collection.epoch, ..Contents::default() }),
                survey: Some(Survey {
                    spreads,
                    caught_up: slots.map(|slot| slot.absent_owner.is_none()),
                    ..Survey::default()
                }),
            }
        };
        let leading = node.map.iter().flat_map(|map| {
            let led = map.supernodes.values().filter(|supernode| supernode.leading_slot().owner.disk == id);
            led.map(|supernode| lead(map, supernode))
        });
        NodeReport {
            unclosable: Vec::new(),
            program: Default::default(),
            info: NodeInfo {
                name: text(name),
                peer_endpoint: text(name),
                gateway_endpoint: text(""),
                host: text(name),
                rack: text(""),
            },
            map: node.map.as_ref().map(|map| (map.grid, map.version)),
            governance: Governance { acceptor: node.acceptor(), saved: node.acceptor().map, ..Governance::default() },
            disks: vec![DiskReport {
                id,
                mount,
                capacity_bytes: 1 << 40,
                used_bytes: self.used_bytes,
                headroom_bytes: 0,
                limit_bytes: 1 << 40,
                full: false,
                failed: false,
                remounting: false,
                is_alias: false,
                timing,
            }],
            failed_folders: Vec::new(),
            leading: leading.collect(),
            oldest_receipt: node.oldest_receipt,
            coordinator: None,
            clock: ClockReading {
                guarded_ms: self.began.map_or(0, |it| it.elapsed().as_millis() as u64),
                ..Default::default()
            },
            sweep_due: false,
            usage: Default::default(),
            served: Default::default(),
            pinged: Vec::new(),
            unnoted: Default::default(),
            slow_folders: Vec::new(),
            kept_files: Vec::new(),
            unswept: Vec::new(),
        }
    }

    fn with_deltas(&mut self, name: &str, Deltas(deltas): Deltas) -> u64 {
        let map =
            self.nodes[name].map.as_deref().cloned().and_then(|map| map.with_deltas(deltas.iter().map(Arc::as_ref)));
        self.probed(name, Probe { map: map.map(Arc::new), ..Probe::default() }).map.map_or(0, |(_, version)| version)
    }

    fn prepared(&mut self, name: &str, Prepare { generation }: Prepare) -> Acceptor {
        let node = self.nodes.get_mut(name).unwrap();
        let before = node.acceptor();
        node.promised = generation.max(node.promised);
        before
    }

    fn probed(&mut self, name: &str, Probe { coordinator, map, .. }: Probe) -> NodeReport {
        let node = self.nodes.get_mut(name).unwrap();
        node.coordinator = coordinator.or(node.coordinator.take());
        node.map = map.filter(|map| node.acceptor().takes(map)).or(node.map.take());
        self.report(name)
    }
}

struct Process {
    stage: Stage,
    name: String,
    life: CancellationToken,
}

#[async_trait]
impl Network for Process {
    async fn call(&self, to: &str, _: Lane, request: Message) -> Result<Bytes, Unreachable> {
        let request = request.joined();
        let script = &self.stage.0;
        let is = |pattern: &str, name: &str| pattern == "*" || pattern == name;
        if script.lock().cuts.iter().any(|(sender, receiver)| is(sender, &self.name) && is(receiver, to)) {
            std::future::pending::<()>().await;
        }
        let coordinator = script.lock().coordinators.get(to).map(|(coordinator, _)| coordinator.clone());
        if let Some(coordinator) = coordinator {
            return Ok(coordinator.handle(request).await.joined());
        }
        let delay = script.lock().nodes.get(to).map_or(Duration::ZERO, |node| node.delay);
        sleep(Duration::from_millis(2) + delay).await;
        if script.lock().nodes.get(to).is_none_or(|node| node.dead) {
            return Err(Unreachable { to: to.into(), why: "refused".into() });
        }
        let request = Incoming::parse(request, &Default::default()).unwrap();
        script.lock().fences += usize::from(request.kind == Fence::KIND);
        script.lock().steps += usize::from(request.kind == Step::KIND);
        let round_aborts = script.lock().round_aborts;
        let conclusion = |Conclude(step)| {
            let audited = step.levels.iter().any(|level| level.phase == Phase::Audit);
            ready(Ok(Conclusion { audit_agrees: !(audited && script.lock().audit_disagrees), misses_blocks: false }))
        };
        let reply = match request.kind {
            Probe::KIND => request.serve(|probe: Probe| ready(Ok(script.lock().probed(to, probe)))).await,
            Deltas::KIND => request.serve(|deltas: Deltas| ready(Ok(script.lock().with_deltas(to, deltas)))).await,
            SavedMap::KIND => request.serve(|_: SavedMap| ready(Ok(script.lock().nodes[to].map.clone()))).await,
            Prepare::KIND => request.serve(|prepare| ready(Ok(script.lock().prepared(to, prepare)))).await,
            Fence::KIND => request.serve(|_: Fence| ready(Ok(Default::default()))).await,
            Echo::KIND => request.serve(|Echo(bytes)| ready(Ok(bytes))).await,
            Adopt::KIND => request.serve(|_: Adopt| ready(Ok(()))).await,
            Step::KIND if round_aborts => gridvault_wire::reject(Fault::Aborted("a count is wrong".into())),
            Step::KIND => {
                request
                    .serve(|step: Step| {
                        ready(Ok(Region::around((!step.levels.len().is_multiple_of(3)).then_some(Prefix::ALL))))
                    })
                    .await
            }
            Conclude::KIND => request.serve(conclusion).await,
            _ => request.unknown(),
        };
        Ok(reply.joined())
    }
}

impl Host for Process {
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(self.life.clone().run_until_cancelled_owned(task));
    }

    fn compute_boxed(&self, job: Job) {
        let time = self.stage.0.lock().computing;
        self.spawn_boxed(Box::pin(async move {
            sleep(time).await;
            job();
        }));
    }

    /// The wall clock stands still.
    fn wall_clock_ms(&self) -> u64 {
        0
    }

    fn uptime_ms(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        let mut script = self.stage.0.lock();
        script.draws += 1;
        script.draws
    }

    fn usage(&self) -> ProcessUsage {
        ProcessUsage::default()
    }
}

#[async_trait]
impl Registry for Stage {
    async fn get(&self, key: &str) -> Result<Option<(Revision, Bytes)>, RegistryError> {
        let script = self.0.lock();
        if script.registry_down {
            Err(RegistryError("no quorum".into()))
        } else {
            Ok(script.registry.get(key).cloned())
        }
    }

    async fn swap(
        &self,
        key: &str,
        expected: Option<Revision>,
        value: Bytes,
    ) -> Result<Option<Revision>, RegistryError> {
        if self.get(key).await?.map(|(revision, _)| revision) != expected {
            return Ok(None);
        }
        let mut script = self.0.lock();
        if script.registry_full {
            return Err(RegistryError("database space exceeded".into()));
        }
        script.draws += 1;
        let revision = Revision(script.draws);
        script.registry.insert(key.into(), (revision, value));
        Ok(Some(revision))
    }
}
