//! The coordinator (control plane): detects failures, drives failover, rebalancing and garbage collection, and is the
//! only writer of the cluster map. It is off the data path: reads and writes go on without it.
//!
//! The decisions are made in [`gridvault_protocol::detector`] and [`gridvault_protocol::placement`]. This crate keeps
//! the time and makes the calls. Start at `active.rs`, the main loop. `terms/` does failover, and `schedule.rs` and
//! `round.rs` do garbage collection. Rule numbers such as R5 refer to docs/design.md.
//!
//! One coordinator holds a lease and is active, while the others stand by. Safety does not depend on the lease: every
//! change is a compare-and-swap of the whole map, and only committed maps are sent out. Nor does safety depend on there
//! being only one registry: see [`gridvault_protocol::lineage`].

// A simulated run must depend only on its seed, so the bans in clippy.toml apply here.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod abandon;
mod acknowledged;
mod active;
mod admin_commands;
mod audit_log;
mod balancer;
mod delivery;
mod device_check;
mod form;
mod heartbeat;
mod history;
mod lease;
mod lost_jobs;
mod names;
mod own_link;
mod rebuild;
mod registrations;
mod relay;
mod returning;
mod roll_call;
mod round;
mod schedule;
mod shared;
mod store;
mod terms;
mod upgrade;
mod usage;
mod watch;

use std::{
    collections::BTreeMap,
    collections::BTreeSet,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
pub use form::form;
use gridvault_api::{AdminReply, DomainFigures, Program, RegistryFault, Status, Ungoverned, UnspokenLevel};
use gridvault_block::Salt;
use gridvault_platform::{Message, Platform, Registry, RegistryError, Service};
use gridvault_protocol::{
    lineage::MapId,
    map::{GridId, Map, Membership, Settings},
    report::NodeReport,
    trend::{Sample, Span},
};
pub use gridvault_wire::control::{Form, Formed};
use gridvault_wire::{
    Fault, Incoming, Request,
    control::{ConfirmLoss, LastAcknowledged, ProbeNodes, ReadTrend, Register, SavedMap, Submit, WaitingForDisks},
    jobs::AskFigures,
    levels::{AskDaemons, NoteEndpoint},
    names::FindKeys,
    roll_call::TakeRoll,
    usage::{AskUsage, AskVerdicts},
};
use parking_lot::Mutex;
pub use rebuild::{RebuildError, rebuild};
pub use schedule::SHORTEST_POSTPONEMENT;
pub use store::{MAP_KEY, StoreError, decode_map, encode_map};
use tokio::{
    sync::{SetOnce, mpsc, oneshot},
    time::{Instant, sleep},
};
pub use upgrade::{ANNOUNCE_EVERY, ENDPOINTS_KNOWN_AFTER, check_level};

use crate::{
    active::{Active, Event},
    lease::{Lease, Tenure},
    registrations::Registrations,
    shared::Shared,
    store::Store,
};

const WARN_EVERY: Duration = Duration::from_secs(30);
/// How long a registry error keeps the coordinator unready. Longer than one call to the registry may take.
const FAILURE_LASTS: Duration = store::TIMEOUT.saturating_add(Duration::from_secs(1));

#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    /// Unique among the grid's coordinators.
    pub name: String,
    pub program: Program,
    /// How many nodes [`form`] waits for, unless it is told. No grid is formed with fewer than 12.
    pub form_at: usize,
    /// The salt of the grid, if this coordinator forms one. Draw it at random.
    pub salt: Salt,
    /// These replace the map's when this coordinator becomes active, except for the budget, which is set live.
    pub settings: Settings,
    /// It raises no level before it has run for this long: [`ENDPOINTS_KNOWN_AFTER`], or zero where no S3 endpoint can run.
    pub endpoints_known_after: Duration,
}

pub struct Coordinator {
    config: CoordinatorConfig,
    platform: Platform,
    store: Store,
    /// Collected on standby too, so that this coordinator can take over at once.
    registrations: Registrations,
    /// Like `active`, a weak handle that is dead unless this coordinator is active.
    events: Mutex<mpsc::WeakSender<Event>>,
    active: Mutex<Weak<Shared>>,
    tenure: Tenure,
    warned: Mutex<BTreeMap<String, Instant>>,
    started: Instant,
    last_read: acknowledged::LastRead,
    registry_answered: AtomicBool,
    registry_failed: Mutex<Option<Instant>>,
    /// The first map, if this process has made it, and has yet to carry on as its author.
    formed: Mutex<Option<MapId>>,
    /// Why this coordinator cannot govern the grid although it has the lease.
    fault: Mutex<Option<RegistryFault>>,
    endpoints: upgrade::Endpoints,
    unspoken: SetOnce<UnspokenLevel>,
}

impl Coordinator {
    /// Starts its tasks, which run until the process ends.
    pub fn start(config: CoordinatorConfig, platform: Platform, registry: Arc<dyn Registry>) -> Arc<Self> {
        let lease = Lease::new(registry.clone(), &config.name, platform.host.random());
        let coordinator = Arc::new(Self {
            store: Store::new(registry, config.program.clone()),
            config,
            platform,
            registrations: Registrations::default(),
            events: Mutex::new(mpsc::channel(1).0.downgrade()),
            active: Mutex::default(),
            tenure: Tenure::default(),
            warned: Mutex::default(),
            started: Instant::now(),
            last_read: Default::default(),
            registry_answered: AtomicBool::new(false),
            registry_failed: Mutex::default(),
            formed: Mutex::default(),
            fault: Mutex::default(),
            endpoints: Default::default(),
            unspoken: SetOnce::new(),
        });
        coordinator.platform.host.spawn(coordinator.clone().run(lease));
        coordinator
    }

    /// Returns once the registry has shown a level that this program does not speak. The coordinator has then left the
    /// lease to others, and must end.
    pub async fn until_left_behind(&self) -> UnspokenLevel {
        *self.unspoken.wait().await
    }

    /// Whether the registry answers and takes writes, and holds a map that this coordinator could use.
    pub fn is_ready(&self) -> bool {
        self.registry_answered.load(Ordering::Relaxed)
            && self.fault.lock().is_none()
            && self.registry_failed.lock().is_none_or(|at| at.elapsed() > FAILURE_LASTS)
    }

    /// `Some` while this coordinator has the lease, but cannot govern the grid from its registry (R8).
    pub fn ungoverned(&self) -> Option<Ungoverned> {
        self.fault.lock().map(|fault| Ungoverned::new(&self.config.name, fault))
    }

    /// `None` unless this coordinator is active.
    pub fn map(&self) -> Option<Arc<Map>> {
        Some(self.active.lock().upgrade()?.map())
    }

    /// The map that is in the registry, whichever coordinator is active.
    pub async fn stored_map(&self) -> Result<Option<Arc<Map>>, StoreError> {
        Ok(self.store.read(None).await?.map(|stored| stored.map))
    }

    /// Whether a node of this grid has just asked to be governed by this coordinator.
    pub fn hears_from(&self, grid: GridId) -> bool {
        self.registrations.has_one_of(grid)
    }

    /// The grid as the last probes showed it. `None` unless this coordinator governs, and has probed every node.
    pub async fn status(&self) -> Option<Status> {
        let shared = self.active.lock().upgrade().filter(|shared| shared.governs() && self.ungoverned().is_none())?;
        let map = shared.map();
        let reports = Some(shared.watch.lock()).filter(|watch| watch.knows_all(&map))?.reports.clone();
        let bulletin = shared.bulletin.lock().clone();
        Some(self.platform.host.compute(move || gridvault_protocol::status::status(&map, &reports, bulletin)).await)
    }

    /// What each domain holds. Empty unless this coordinator is active, and has heard from every supernode.
    pub async fn domain_figures(&self) -> Vec<DomainFigures> {
        let Some(shared) = self.active.lock().upgrade() else { return Vec::new() };
        usage::figures(&shared).await
    }

    /// The recent samples of the grid's activity. `None` unless this coordinator is active.
    pub fn recall(&self, span: Span) -> Option<Vec<Sample>> {
        Some(self.active.lock().upgrade()?.trend.lock().samples(span))
    }

    async fn run(self: Arc<Self>, mut lease: Lease) {
        let complain = |error: &RegistryError| self.warn_of_registry(error.to_string());
        loop {
            lease.acquire(&self.registry_answered, complain).await;
            tracing::info!("this coordinator is now the active one");
            tokio::select! {
                biased;
                () = lease.keep(&self.tenure, complain) => tracing::info!("this coordinator now stands by"),
                unspoken = self.govern() => return drop(self.unspoken.set(unspoken)),
            }
            self.note_fault(None);
        }
    }

    async fn govern(self: &Arc<Self>) -> UnspokenLevel {
        loop {
            if let Err(error) = self.govern_one_generation().await {
                self.warn_of_registry(error.to_string());
                match error {
                    StoreError::Format(_) => self.note_fault(Some(RegistryFault::Unreadable)),
                    StoreError::Level(unspoken) => return unspoken,
                    StoreError::Registry(_) | StoreError::TooLong(_) => {}
                }
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Governing converts the registry and the nodes' disks, for good. Nodes of an earlier release cannot register.
    async fn until_most_nodes_are_upgraded(&self, map: &Map) {
        let members = map.nodes.values().filter(|it| it.membership != Membership::Forgotten).count();
        let mut upgraded = BTreeSet::new();
        // A coordinator of the earlier release must be able to take over.
        self.tenure.blind.store(true, Ordering::Relaxed);
        while upgraded.len() * 2 <= members && members > 0 {
            self.warn(format!(
                "only {} of the grid's {members} nodes run this release so far; nothing is converted until most do",
                upgraded.len()
            ));
            sleep(Duration::from_millis(100)).await;
            upgraded.extend(self.registrations.recent().into_iter().map(|report| report.info.name));
        }
        self.tenure.blind.store(false, Ordering::Relaxed);
    }

    async fn govern_one_generation(self: &Arc<Self>) -> Result<(), StoreError> {
        let Some(stored) = self.store.read(None).await? else {
            let is_lost = self.registrations.recent().iter().any(|node| node.map.is_some());
            self.note_fault(is_lost.then_some(RegistryFault::Empty));
            if !is_lost {
                self.warn("the registry has no grid; `gridvault coordinator form` makes a new one".into());
            }
            return Ok(());
        };
        if stored.is_in_an_earlier_format {
            self.until_most_nodes_are_upgraded(&stored.map).await;
        }
        let (_, acknowledged) = self.store.read_acknowledged(stored.map.grid).await?;
        let own = self.formed.lock().take().filter(|first| *first == stored.map.id());
        let author = own.map_or_else(|| self.platform.host.random(), |first| first.author);
        Active::run(self.clone(), stored, acknowledged, author).await;
        Ok(())
    }

    /// The node must hear of this, or it would seem to be ready while it is never let in.
    fn refuse_for_good(&self, report: &NodeReport) -> Result<(), Fault> {
        let (Some(active), info) = (self.active.lock().upgrade(), &report.info) else { return Ok(()) };
        if report.objection(&active.map()).is_none() {
            report.program.check_speaks(active.map().level)?;
        }
        let is_its_twin = |it: &NodeReport| it.info.name == info.name && it.info.peer_endpoint != info.peer_endpoint;
        if report.objection(&active.map()).is_some() || !active.watch.lock().reports.values().any(is_its_twin) {
            return Ok(());
        }
        let refusal = gridvault_protocol::placement::Refusal::NameInUse(info.name.clone()).to_string();
        self.warn(refusal.clone());
        Err(Fault::Refused(gridvault_api::Error::Invalid(refusal)))
    }

    /// Returns why this coordinator cannot govern the node, if its registry is the reason.
    fn register(&self, report: NodeReport) -> Option<Ungoverned> {
        if report.disks.is_empty() {
            self.registrations.note_without_disks(report);
            return None;
        }
        let (fault, objection) = (*self.fault.lock(), self.map().and_then(|map| report.objection(&map)));
        if let (None, Some(objection)) = (fault, objection) {
            let name = &report.info.name;
            self.warn(format!("{name} is not let in: it refuses this coordinator, because {objection}"));
        }
        self.registrations.note(report);
        let active = self.active.lock().upgrade();
        let has_nodes = active.is_some_and(|shared| !shared.watch.lock().reports.is_empty());
        if has_nodes && (fault, objection) == (None, Some(RegistryFault::OtherGrid)) {
            return Some(Ungoverned::stranger(&self.config.name));
        }
        // A coordinator that has just been replaced has an outdated map too, and its registry is in good order.
        let fault = fault.or(objection.filter(|objection| *objection == RegistryFault::OtherGrid));
        fault.map(|fault| Ungoverned::new(&self.config.name, fault))
    }

    async fn submit(&self, command: Submit) -> Result<AdminReply, Fault> {
        let not_now = |why: &str| Fault::NotNow(format!("coordinator {} {why}", self.config.name));
        let events = self.events.lock().upgrade().ok_or_else(|| not_now("stands by"))?;
        let (reply, admin_reply) = oneshot::channel();
        events.try_send(Event::Command(command, reply)).map_err(|_| not_now("is busy"))?;
        drop(events);
        Ok(admin_reply.await.map_err(|_| not_now("cannot change the map just now"))??)
    }

    fn note_fault(&self, fault: Option<RegistryFault>) {
        *self.fault.lock() = fault;
        self.ungoverned().into_iter().for_each(|ungoverned| self.warn(ungoverned.advice));
    }

    fn warn_of_registry(&self, message: String) {
        *self.registry_failed.lock() = Some(Instant::now());
        self.warn(message);
    }

    /// Logs a warning at a limited rate, since a lasting problem would otherwise be logged several times a second.
    fn warn(&self, message: String) {
        let mut warned = self.warned.lock();
        warned.retain(|_, at| at.elapsed() < WARN_EVERY);
        warned.entry(message).or_insert_with_key(|message| {
            tracing::warn!("{message}");
            Instant::now()
        });
    }
}

#[async_trait::async_trait]
impl Service for Coordinator {
    async fn handle(self: Arc<Self>, request: Bytes) -> Message {
        let request = match Incoming::parse(request, &self.config.program) {
            Ok(request) => request,
            Err(fault) => return gridvault_wire::reject(fault),
        };
        let stands_by = || Fault::NotNow(format!("coordinator {} stands by", self.config.name));
        match request.kind {
            Register::KIND => {
                request
                    .serve(async |Register(report)| self.refuse_for_good(&report).map(|()| self.register(report)))
                    .await
            }
            WaitingForDisks::KIND => {
                request.serve(async |WaitingForDisks| Ok(self.registrations.without_disks())).await
            }
            AskDaemons::KIND => request.serve(async |AskDaemons| Ok(self.daemons())).await,
            NoteEndpoint::KIND => {
                request
                    .serve(async |endpoint| {
                        self.endpoints.note(endpoint);
                        Ok(())
                    })
                    .await
            }
            Form::KIND => request.serve(|form| self.form(form)).await,
            Submit::KIND => request.serve(|command| self.submit(command)).await,
            ReadTrend::KIND => request.serve(async |ReadTrend(span)| self.recall(span).ok_or_else(stands_by)).await,
            SavedMap::KIND => {
                let map = self.active.lock().upgrade().map(|active| active.map()).ok_or_else(stands_by);
                request.serve(async |SavedMap { asker }| Ok(Some(map?).filter(|map| asker.takes(map)))).await
            }
            ConfirmLoss::KIND => {
                let active = self.active.lock().upgrade().ok_or_else(stands_by);
                request.serve(async |loss| returning::confirm_loss(&*active?, loss).await).await
            }
            LastAcknowledged::KIND => request.serve(|asked| self.last_acknowledged(asked)).await,
            ProbeNodes::KIND => {
                let active = self.active.lock().upgrade().ok_or_else(stands_by);
                request.serve(async |ProbeNodes(nodes)| Ok(heartbeat::ask_after(&*active?, nodes).await)).await
            }
            AskUsage::KIND => {
                let active = self.active.lock().upgrade().ok_or_else(stands_by);
                request.serve(async |request| Ok(usage::answer(&active?, request).await)).await
            }
            AskFigures::KIND => {
                let active = self.active.lock().upgrade().ok_or_else(stands_by);
                request.serve(async |AskFigures| Ok(usage::figures(&*active?).await)).await
            }
            AskVerdicts::KIND => {
                let verdicts = self.active.lock().upgrade().and_then(|active| active.books.verdicts());
                request.serve(async |AskVerdicts| verdicts.ok_or_else(stands_by)).await
            }
            FindKeys::KIND => {
                let active = self.active.lock().upgrade().ok_or_else(stands_by);
                request.serve(async |request| names::find_keys(&*active?, request).await).await
            }
            TakeRoll::KIND => {
                let active = self.active.lock().upgrade().ok_or_else(stands_by);
                request.serve(async |request| roll_call::take_roll(&*active?, request).await).await
            }
            _ => request.unknown(),
        }
    }
}
