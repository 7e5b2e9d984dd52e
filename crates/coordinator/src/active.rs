//! The active coordinator's loop: look at the nodes, draft the next map, commit it, and begin what it calls for.
//!
//! Only this loop writes the map, and all that is due goes into one swap. It waits for nothing but the registry: probes,
//! plans, the ending of each term and rounds are tasks of their own, which report back with an [`Event`].

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use gridvault_api::Order;
use gridvault_block::Epoch;
use gridvault_protocol::{
    map::{Map, NodeId, Position, Settings, Supernode},
    status::{Bulletin, Outage},
    steering::{self, Losses, Outlook},
};
use gridvault_wire::control::Submit;
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, sleep},
};

use crate::{
    Coordinator, REBUILD_ADVICE,
    balancer::Balancer,
    delivery,
    orders::{self, Answer, Orders, Reply},
    probe,
    round::{self, Outcome},
    schedule::Schedule,
    shared::{Shared, TICK},
    store::Stored,
    terms::{self, Terms},
};

/// A step looks at every slot, and in a calm grid it can find only that some time has come, or some size is reached.
const CALM_TICK: Duration = Duration::from_secs(1);
/// Each new map is sent to every node. With this much time between two for each node, that takes a part of a core.
const REST_PER_NODE: Duration = Duration::from_micros(150);
const REREAD_EVERY: Duration = Duration::from_secs(2);
const MAX_EVENTS: usize = 1024;
const REBUILD_UNFINISHED: &str = "a rebuild has stopped half way, or went into another registry, and nodes may refuse \
    this one's maps; run `gridvault coordinator rebuild` with this registry";

pub enum Event {
    /// An attempt to end a term is over, with the end if it succeeded.
    Ended(Box<Supernode>, Option<Position>),
    Concluded(Epoch, Outcome),
    Ordered(Submit, Reply),
}

pub struct Active {
    shared: Arc<Shared>,
    events: mpsc::Sender<Event>,
    stored: Stored,
    /// When the map was last read, or `None` if it may have changed since.
    read_at: Option<Instant>,
    probed: BTreeSet<NodeId>,
    /// Every node has been probed once.
    informed: bool,
    orders: Orders,
    terms: Terms,
    balancer: Balancer,
    schedule: Schedule,
    losses: Losses,
}

/// The registry is empty, or has gone back in time. All that was known is to be learnt again.
struct RegistryLost;

impl Active {
    /// Returns only if the registry has lost the map.
    pub async fn run(coordinator: Arc<Coordinator>, stored: Stored) {
        let (events, mut inbox) = mpsc::channel(MAX_EVENTS);
        *coordinator.events.lock() = events.downgrade();
        let shared = Arc::new(Shared::new(coordinator, stored.map.clone()));
        let _end_tasks = shared.over.clone().drop_guard();
        *shared.coordinator.active.lock() = Arc::downgrade(&shared);
        shared.spawn(pulse(shared.clone(), Instant::now()));
        let mut active = Self {
            shared: shared.clone(),
            events,
            read_at: Some(Instant::now()),
            probed: BTreeSet::new(),
            informed: false,
            orders: Orders::default(),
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
            // What happens meanwhile goes into one step, and one map.
            let told = if active.stored.map.version == version { 0 } else { active.stored.map.nodes.len() as u32 };
            sleep((REST_PER_NODE * told).max(began.elapsed().min(TICK))).await;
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
        let began = Instant::now();
        sleep(TICK).await;
        while self.orders.is_empty() && began.elapsed() < CALM_TICK && is_calm() {
            sleep(TICK).await;
        }
    }

    fn note(&mut self, event: Event) {
        match event {
            Event::Ended(supernode, end) => self.terms.attempted(&supernode, end),
            Event::Concluded(epoch, outcome) => self.schedule.concluded(epoch, outcome),
            Event::Ordered(Submit { order: Order::Preview { add, drain }, .. }, reply) => {
                if self.informed {
                    orders::preview(&self.shared, add, drain, reply);
                }
            }
            Event::Ordered(order, reply) => self.orders.push(order, reply),
        }
    }

    async fn step(&mut self) -> Result<(), RegistryLost> {
        let shared = self.shared.clone();
        for &node in self.stored.map.nodes.keys() {
            if self.probed.insert(node) {
                shared.spawn(tend(shared.clone(), node));
            }
        }
        if !self.is_current().await? {
            self.orders = Orders::default();
            return Ok(());
        }
        self.informed |= shared.watch.lock().knows_all(&self.stored.map);
        if !self.informed {
            return Ok(());
        }

        let (mut draft, answers) = self.draft();
        if draft != *self.stored.map {
            (draft.version, draft.stamp) = (draft.version.saturating_add(1), shared.coordinator.platform.host.random());
            match shared.coordinator.store.swap(Some(self.stored.revision), draft).await {
                Ok(Some(stored)) => self.adopt(stored),
                outcome => {
                    outcome.err().into_iter().for_each(|error| self.complain(error));
                    self.read_at = None;
                    return Ok(());
                }
            }
        }
        if !answers.is_empty() {
            shared.spawn(orders::answer_once_spread(shared.clone(), self.stored.map.clone(), answers));
        }
        self.begin_work().await
    }

    /// Whether the map in hand is the registry's, and no node has a newer one.
    async fn is_current(&mut self) -> Result<bool, RegistryLost> {
        let shown = self.shared.watch.lock().newest_version;
        let due = self.read_at.is_none_or(|at| at.elapsed() > REREAD_EVERY);
        if (due || shown > self.stored.map.version) && !self.reread().await? {
            return Ok(false);
        }
        if shown > self.stored.map.version {
            self.complain(format!("a node has a newer map than the registry; {REBUILD_ADVICE}"));
        } else if self.shared.watch.lock().awaits_rebuild(&self.stored.map) {
            self.complain(REBUILD_UNFINISHED);
        }
        Ok(self.shared.watch.lock().newest_version <= self.stored.map.version)
    }

    /// Returns whether the registry answered.
    async fn reread(&mut self) -> Result<bool, RegistryLost> {
        self.read_at = None;
        let known = &self.stored.map;
        match self.shared.coordinator.store.read(Some(&self.stored)).await {
            Ok(Some(stored)) if stored.map.grid == known.grid && stored.map.version >= known.version => {
                if stored.map.loss_suspected && !known.loss_suspected {
                    self.losses = Losses::new(&stored.map);
                }
                self.adopt(stored);
            }
            Ok(_) => return Err(RegistryLost),
            Err(error) => self.complain(error),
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

    fn complain(&self, of_registry: impl ToString) {
        self.shared.coordinator.warn_of_registry(of_registry.to_string());
    }

    /// The map as it should be now, and the answers to give once it is.
    fn draft(&mut self) -> (Map, Vec<(Reply, Answer)>) {
        let shared = self.shared.clone();
        let (coordinator, watch) = (&shared.coordinator, shared.snapshot());
        let now_ms = coordinator.platform.host.wall_clock_ms();
        let mut map = Map::clone(&self.stored.map);
        let budget_bytes_per_second = map.settings.budget_bytes_per_second;
        map.settings = Settings { budget_bytes_per_second, ..coordinator.config.settings.clone() };

        for refusal in steering::refresh(&mut map, &watch.reports) {
            coordinator.warn(refusal.to_string());
        }
        for report in coordinator.registrations.take() {
            if let Err(refusal) = steering::admit(&mut map, &report, |node| !watch.is_down(node)) {
                coordinator.warn(refusal.to_string());
            }
        }

        let answers = self.orders.draft(&mut map, &watch, now_ms);

        let outlook = watch.outlook(&map);
        self.schedule.draft(&mut map, &outlook, watch.oldest_receipt(), now_ms);
        // Before, for what the surveys of the ending terms say; after, for what the new terms lack.
        self.losses.review(&map, &outlook);
        self.terms.draft(&mut map, &outlook, &watch);
        map.loss_suspected = self.losses.review(&map, &outlook);
        coordinator.blind.store(is_blind(&map, &outlook), Ordering::Relaxed);
        (map, answers)
    }

    async fn begin_work(&mut self) -> Result<(), RegistryLost> {
        let (shared, map) = (self.shared.clone(), self.stored.map.clone());
        let watch = shared.snapshot();
        let outlook = watch.outlook(&map);
        *shared.bulletin.lock() =
            Bulletin { rebuild_in: self.terms.rebuild_in(&map, &watch), outage: Outage::of(&map, &outlook) };
        if let Some(audit) = self.schedule.round_due(&map, &outlook) {
            let (epoch, driver) = (map.collection.epoch, shared.clone());
            self.spawn_for_event(async move { Event::Concluded(epoch, round::run(&driver, epoch, audit).await) });
        }

        let wishes = self.balancer.wishes(&shared, &map, &outlook);
        let due = self.terms.due(&map, &outlook, &watch, wishes);
        // A fence stops writes until the registry takes the next term, so first see that it is there.
        if due.is_empty() || !self.reread().await? || self.stored.map.version != map.version {
            return Ok(());
        }
        for ending in due {
            let Some((supernode, cause)) = self.terms.begin(ending, &mut shared.watch.lock().probation) else {
                shared.wake.notify_one();
                continue;
            };
            let candidate = shared.clone();
            self.spawn_for_event(async move {
                let end = terms::end(&candidate, &supernode, &cause.slow).await;
                Event::Ended(Box::new(supernode), end)
            });
        }
        Ok(())
    }
}

async fn pulse(shared: Arc<Shared>, began: Instant) {
    loop {
        shared.watch.lock().pulse();
        shared.trend.lock().observe(began.elapsed().as_millis() as u64, &shared.watch.lock().reports);
        sleep(TICK).await;
    }
}

async fn tend(shared: Arc<Shared>, node: NodeId) {
    let outdated = Notify::new();
    futures::future::join(probe::probe(&shared, node, &outdated), delivery::keep_current(&shared, node, &outdated))
        .await;
}

/// Whether most slots' owners are out of sight. Nodes that are long dead own none.
fn is_blind(map: &Map, outlook: &Outlook) -> bool {
    map.slots().filter(|slot| outlook.is_up(slot.owner.node)).count() * 2 < map.slots().count()
}
