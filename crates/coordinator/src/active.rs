//! The active coordinator's main loop. Each step reads the nodes' reports, drafts the next map, commits it to the
//! registry, and starts the failovers and garbage collection rounds that are due.
//!
//! Only this loop writes the map, and all changes that are due go into one compare-and-swap. The loop waits for nothing
//! but the registry. Probing, planning, fencing a term and running a round are separate tasks, which report back with
//! an [`Event`] or wake the loop.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use gridvault_api::{AdminCommand, RegistryFault};
use gridvault_protocol::{
    health::FailedReads,
    map::{Map, NodeId, Settings, Supernode},
    placement::{self, Acknowledged, HealthView, Losses},
    status::{Bulletin, Outage},
};
use gridvault_wire::{control::Submit, round::RoundId};
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, sleep},
};

use crate::{
    Coordinator, acknowledged,
    admin_commands::{self, Answered, PendingCommands, Reply},
    audit_log,
    balancer::Balancer,
    delivery, heartbeat, lost_jobs, names, rebuild,
    round::{self, Outcome},
    schedule::Schedule,
    shared::{Shared, TICK},
    store::{StoreError, Stored},
    terms::{self, Terms},
    usage,
};

/// A step scans every slot. So in a large grid, the steps for which no event has asked are more than a [`TICK`] apart.
const TICK_PER_SUPERNODE: Duration = Duration::from_micros(20);
/// In a calm grid they are so many times further apart. They could find only that a timer has expired or a size has been
/// reached.
const CALM_TICKS: u32 = 10;
/// The pause after committing a map, per node. Each map goes to every node, and this keeps that below one core.
const PAUSE_PER_NODE: Duration = Duration::from_micros(150);
const REREAD_EVERY: Duration = Duration::from_secs(2);
const MAX_EVENTS: usize = 1024;

pub enum Event {
    /// An attempt to end a term has finished.
    Ended(Box<Supernode>, Result<terms::End, terms::NotEnded>),
    /// A garbage collection round has finished.
    Concluded(RoundId, Outcome),
    /// An admin command has arrived.
    Command(Submit, Reply),
}

pub struct Active {
    shared: Arc<Shared>,
    events: mpsc::Sender<Event>,
    stored: Stored,
    /// When the map was last read, or `None` if it may have changed since.
    read_at: Option<Instant>,
    /// A map whose compare-and-swap may or may not have succeeded. It is retried unchanged, since two different maps
    /// must never get the same version.
    in_doubt: Option<Map>,
    probed: BTreeSet<NodeId>,
    /// Every node has been probed once.
    informed: bool,
    commands: PendingCommands,
    terms: Terms,
    balancer: Balancer,
    schedule: Schedule,
    losses: Losses,
}

/// The registry no longer holds this loop's map: it is empty, has been rolled back, or has had another writer. The loop
/// must restart and learn everything again.
struct RegistryChanged;

impl Active {
    /// Writes one generation of maps, as `author`. Returns only if the registry has been changed by anything else.
    pub async fn run(coordinator: Arc<Coordinator>, stored: Stored, acknowledged: Acknowledged, author: u64) {
        let (events, mut inbox) = mpsc::channel(MAX_EVENTS);
        *coordinator.events.lock() = events.downgrade();
        let shared = Arc::new(Shared::new(coordinator, stored.map.clone(), author));
        shared.watch.lock().acknowledged = Arc::new(acknowledged.clone());
        let _end_tasks = shared.over.clone().drop_guard();
        *shared.coordinator.active.lock() = Arc::downgrade(&shared);
        shared.spawn(pulse(shared.clone(), Instant::now()));
        shared.spawn(rebuild::rebuild_if_refused(shared.clone()));
        shared.spawn(acknowledged::keep_storing(shared.clone(), acknowledged));
        shared.spawn(usage::keep_books(shared.clone()));
        shared.spawn(crate::own_link::keep_testing(shared.clone()));
        shared.spawn(crate::own_link::keep_testing_nodes(shared.clone()));
        shared.spawn(names::keep_names(shared.clone()));
        shared.spawn(audit_log::keep_storing(shared.clone()));
        shared.spawn(lost_jobs::keep_handing_over(shared.clone()));
        let mut active = Self {
            shared: shared.clone(),
            events,
            read_at: Some(Instant::now()),
            in_doubt: None,
            probed: BTreeSet::new(),
            informed: false,
            commands: PendingCommands::default(),
            terms: Terms::default(),
            balancer: Balancer::new(),
            schedule: Schedule::new(&stored.map),
            losses: Losses::new(&stored.map),
            stored,
        };
        loop {
            let (began, version) = (Instant::now(), active.stored.map.version);
            if active.step().await.is_err() {
                return;
            }
            // Pause, so that the events of the meantime are batched into one step and one map.
            let told = if active.stored.map.version == version { 0 } else { active.stored.map.nodes.len() as u32 };
            sleep((PAUSE_PER_NODE * told).max(began.elapsed().min(TICK))).await;
            tokio::select! {
                biased;
                Some(event) = inbox.recv() => active.note(event),
                () = shared.wake.notified() => {}
                () = active.next_tick() => {}
            }
            while let Ok(event) = inbox.try_recv() {
                active.note(event);
            }
        }
    }

    fn spawn_for_event(&self, task: impl Future<Output = Event> + Send + 'static) {
        let events = self.events.clone();
        self.shared.spawn(async move { _ = events.send(task.await).await });
    }

    async fn next_tick(&self) {
        let is_calm = || self.shared.watch.lock().is_calm() && self.shared.coordinator.registrations.is_empty();
        let (began, tick) = (Instant::now(), TICK.max(TICK_PER_SUPERNODE * self.stored.map.supernodes.len() as u32));
        sleep(tick).await;
        while self.commands.is_empty() && began.elapsed() < CALM_TICKS * tick && is_calm() {
            sleep(TICK).await;
        }
    }

    fn note(&mut self, event: Event) {
        match event {
            Event::Ended(supernode, end) => self.terms.attempted(&supernode, end),
            Event::Concluded(round, outcome) => self.schedule.concluded(round, outcome),
            Event::Command(Submit { command: AdminCommand::Preview { add, drain }, audit_event }, reply) => {
                if let Some(Err(revoked)) = audit_event.map(|it| self.stored.map.access.admits_author_of(&it)) {
                    _ = reply.send(Err(revoked));
                } else if self.informed {
                    admin_commands::preview(&self.shared, add, drain, reply);
                }
            }
            Event::Command(command, reply) => self.commands.push(command, reply),
        }
    }

    async fn step(&mut self) -> Result<(), RegistryChanged> {
        let shared = self.shared.clone();
        for &node in self.stored.map.nodes.keys() {
            if self.probed.insert(node) {
                shared.spawn(probe_and_deliver(shared.clone(), node));
            }
        }
        if !self.may_govern().await? {
            self.commands = PendingCommands::default();
            shared.withdraw_bulletin();
            return Ok(());
        }
        self.informed |= shared.watch.lock().knows_all(&self.stored.map);
        if !self.informed {
            return Ok(());
        }
        shared.coordinator.note_fault(None);
        // Nodes of an earlier release give no answer, and their coordinators could not read this one's first map.
        let is_alone = shared.watch.lock().reports.is_empty() && shared.coordinator.registrations.is_empty();
        if is_alone && self.commands.is_empty() && self.stored.map.lineage.author != shared.author {
            shared.coordinator.tenure.blind.store(true, Ordering::Relaxed);
            return Ok(());
        }

        let (draft, answers) = self.in_doubt.take().map_or_else(|| self.draft(), |map| (map, Vec::new()));
        if draft.version != self.stored.map.version {
            match shared.coordinator.store.swap(Some(self.stored.revision), draft.clone()).await {
                Ok(Some(stored)) => self.adopt(stored),
                outcome => {
                    outcome.err().into_iter().for_each(|error| self.warn_of_registry(error));
                    (self.in_doubt, self.read_at) = (Some(draft), None);
                    shared.withdraw_bulletin();
                    return Ok(());
                }
            }
        }
        if !answers.is_empty() {
            shared.spawn(admin_commands::answer_once_spread(shared.clone(), self.stored.map.clone(), answers));
        }
        self.begin_work().await
    }

    /// Whether the map in hand is still the registry's, and the nodes would accept the next (R8).
    async fn may_govern(&mut self) -> Result<bool, RegistryChanged> {
        // The registry is read after the objection, which may only mean that another coordinator has taken over.
        let objection = self.objection();
        let due = self.read_at.is_none_or(|at| at.elapsed() > REREAD_EVERY);
        if (due || objection.is_some()) && !self.reread().await? {
            return Ok(false);
        }
        if objection.is_some() {
            self.shared.coordinator.note_fault(objection);
        }
        Ok(objection.is_none() && self.shared.governs())
    }

    /// Why the nodes reject this coordinator's maps, if they do. One member's refusal is enough. Refusals in
    /// registrations count only if they outnumber the members that answer probes. A tie counts too, unless a rebuild has
    /// said which grid is meant.
    fn objection(&self) -> Option<RegistryFault> {
        let strangers = self.shared.coordinator.registrations.objections(&self.stored.map);
        let watch = self.shared.watch.lock();
        let members = watch.reports.len() + usize::from(self.stored.map.lineage.rebuilt > 0);
        let are_many = watch.knows_all(&self.stored.map) && strangers.len() >= members;
        watch.objection.or(strangers.first().copied().filter(|_| are_many))
    }

    /// Checks that the registry still holds this loop's map. Returns whether the registry answered.
    async fn reread(&mut self) -> Result<bool, RegistryChanged> {
        self.read_at = None;
        match self.shared.coordinator.store.read(Some(&self.stored)).await {
            Ok(Some(stored)) if stored.revision == self.stored.revision || stored.map == self.stored.map => {
                self.adopt(stored)
            }
            Ok(Some(stored)) if self.in_doubt.take_if(|map| *map == *stored.map).is_some() => self.adopt(stored),
            Ok(_) | Err(StoreError::Format(_) | StoreError::Level(_)) => return Err(RegistryChanged),
            Err(error) => self.warn_of_registry(error),
        }
        Ok(self.read_at.is_some())
    }

    fn adopt(&mut self, stored: Stored) {
        if stored.map.nodes != self.stored.map.nodes {
            self.balancer.members_changed();
        }
        if stored.map.version != self.stored.map.version {
            self.shared.history.lock().note(&self.stored.map, &stored.map);
            self.shared.maps.send_replace(stored.map.clone());
        }
        (self.stored, self.read_at) = (stored, Some(Instant::now()));
    }

    fn warn_of_registry(&self, error: impl ToString) {
        self.shared.coordinator.warn_of_registry(error.to_string());
    }

    /// Returns the map as it should now be, and the answers to admin commands that are due once it is committed.
    fn draft(&mut self) -> (Map, Vec<Answered>) {
        let shared = self.shared.clone();
        let (coordinator, watch) = (&shared.coordinator, shared.snapshot());
        let now_ms = coordinator.platform.host.wall_clock_ms();
        let mut map = Map::clone(&self.stored.map);
        let budget_bytes_per_second = map.settings.budget_bytes_per_second;
        map.settings = Settings { budget_bytes_per_second, ..coordinator.config.settings.clone() };

        for refusal in placement::refresh(&mut map, &watch.reports) {
            coordinator.warn(refusal.to_string());
        }
        let registered = coordinator.registrations.take(&map);
        let admitted = placement::admit_all(&mut map, &registered, |node| !watch.is_down(node));
        admitted.into_iter().filter_map(Result::err).for_each(|refusal| coordinator.warn(refusal.to_string()));

        map.time = map.recorded_time();
        map.time.refresh(watch.reports.values());
        audit_log::draft(&shared, &mut map);
        lost_jobs::draft(&shared, &mut map);
        let answers = self.commands.draft(&shared, &mut map, &watch, now_ms);

        let health_view = watch.health_view(&map);
        self.schedule.draft(&mut map, &health_view, &watch, now_ms);
        placement::drop_salvaged(&mut map, &health_view);
        // Review losses twice: before changing terms, while their surveys still count, and after, for the new slots.
        self.losses.review(&map, &health_view);
        self.terms.draft(&mut map, &health_view, &watch);
        map.loss_suspected = self.losses.review(&map, &health_view);
        let unnoted = watch.reports.values().map(|report| &report.unnoted);
        map.failed_reads = FailedReads::next(&map, |supernode| health_view.survey(supernode), unnoted);
        let is_blind = is_blind(&map, &health_view);
        // Another coordinator may reach the owners that this one has been unable to replace.
        let misses_alone = watch.misses_alone(&map);
        coordinator.tenure.blind.store(is_blind || misses_alone || watch.is_unheeded(), Ordering::Relaxed);
        coordinator.tenure.owes_a_command.fetch_or(self.commands.has_a_ticket_out(), Ordering::Relaxed);
        let is_blind =
            is_blind || (!health_view.disputed.is_empty() && map.slots().any(|slot| watch.is_down(slot.owner.node)));

        if !map.is_confirmed() && map.supernodes.values().all(|supernode| watch.has_quorum(&map, supernode)) {
            map.confirm();
        }
        // A coordinator writes its first map even if nothing has changed, since no term can end until the nodes are
        // bound to its generation. A blind coordinator puts that off until it is needed. Blind coordinators pass the
        // lease around throughout an outage, and their generations would push those of the absent nodes out of the
        // lineage.
        let held: Vec<_> = watch.reports.values().map(|report| report.governance.acceptor.map).collect();
        let needs_generation = !is_blind
            || self.commands.would_abandon()
            || self.terms.has_unrecorded_change()
            || held.iter().any(|id| *id != map.id());
        if map != *self.stored.map || (map.lineage.author != shared.author && needs_generation) {
            map.advance(shared.author);
            map.lineage.trim(&held);
            map.assert_may_follow(&self.stored.map);
        }
        (map, answers)
    }

    /// Starts the garbage collection round and the term changes that are due under the committed map.
    async fn begin_work(&mut self) -> Result<(), RegistryChanged> {
        let (shared, map) = (self.shared.clone(), self.stored.map.clone());
        let watch = shared.snapshot();
        let mut health_view = watch.health_view(&map);
        let slowness = watch.detector.find_slowness(&map, &health_view, watch.now());
        shared.watch.lock().review_slowness(slowness, &mut health_view);
        shared.watch.lock().seek_absent_nodes(&map);
        self.terms.old_copies.look(&shared, &map, &health_view);
        let down = Bulletin::down(&map, &health_view);
        let is_news = shared.bulletin.lock().down != down;
        *shared.bulletin.lock() = Bulletin {
            rebuild_in: Terms::rebuild_in(&map, &watch),
            outage: Outage::of(&map, &health_view, self.terms.has_old_copies()),
            down,
            late: shared.watch.lock().detector.late_nodes(watch.now()),
            suspected: self.losses.suspected(),
            lacks_lists: Bulletin::lacks_lists(&map, &health_view),
            verdicts: shared.books.verdicts().map(|(number, _)| number),
            crowding: shared.books.crowding(),
        };
        if is_news {
            shared.suspected.notify_waiters();
        }
        if let Some(audit) = self.schedule.round_due(&map, &health_view) {
            let (id, driver) = (round::id_in(&map), shared.clone());
            self.spawn_for_event(async move { Event::Concluded(id, round::run(&driver, id, audit).await) });
        }

        let planned_changes = self.balancer.planned_changes(&shared, &map, &health_view);
        let due = self.terms.due(&map, &health_view, &watch, planned_changes);
        // Fencing stops writes until the registry has recorded the next term, so first check that the registry is up.
        if due.is_empty() || !self.reread().await? || self.stored.map.version != map.version {
            return Ok(());
        }
        for ending in due {
            let Some((supernode, cause)) = self.terms.begin(ending, &mut shared.watch.lock()) else {
                shared.wake.notify_one();
                continue;
            };
            let task_shared = shared.clone();
            self.spawn_for_event(async move {
                let end = terms::end(&task_shared, &supernode, &cause.slow).await;
                Event::Ended(Box::new(supernode), end)
            });
        }
        Ok(())
    }
}

async fn pulse(shared: Arc<Shared>, began: Instant) {
    loop {
        heartbeat::review(&shared);
        shared.trend.lock().observe(began.elapsed().as_millis() as u64, &shared.watch.lock().reports);
        sleep(TICK).await;
    }
}

/// Probes one node and keeps its map up to date.
async fn probe_and_deliver(shared: Arc<Shared>, node: NodeId) {
    let outdated = Notify::new();
    futures::future::join(
        heartbeat::keep_sending(&shared, node, &outdated),
        delivery::keep_current(&shared, node, &outdated),
    )
    .await;
}

/// Whether the owners of most slots are unreachable from here. Slots are counted rather than nodes, so that nodes which
/// died long ago do not matter.
fn is_blind(map: &Map, health_view: &HealthView) -> bool {
    map.slots().filter(|slot| health_view.is_up(slot.owner.node)).count() * 2 < map.slots().count()
}
