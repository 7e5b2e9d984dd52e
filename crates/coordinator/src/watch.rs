//! What the active coordinator knows about the nodes: their latest reports, and the failure detector that they feed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridvault_api::RegistryFault;
use gridvault_block::Epoch;
use gridvault_protocol::{
    clock::ClockReading,
    detector::{
        Detector, Slowness,
        timeouts::{SEEK_AFTER, SLOW_HEARTBEAT},
    },
    map::{Holder, Map, Membership, NodeId, Slot, Supernode},
    placement::{Acknowledged, Ending, HealthView},
    report::NodeReport,
};
use tokio::time::Instant;

use crate::{returning::ALL_REGISTER_WITHIN, shared::TICK};

/// Long enough for a client to move from a dead gateway to another.
const POSTPONEMENT_OUTLIVES_GATEWAY: Duration = Duration::from_secs(6);

/// The grid is calm after this long without news. It outlasts an orphaned postponement and most failover timeouts.
const CALM_AFTER: Duration = Duration::from_secs(8);
/// A node that has stayed this long with one outdated map is not getting this coordinator's maps.
const MAP_IS_OVERDUE: Duration = Duration::from_secs(5);
const IDLE_AFTER: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Watch {
    /// The latest reports of the nodes that are up.
    pub reports: BTreeMap<NodeId, NodeReport>,
    pub detector: Detector,
    /// From the registry, and from all reports since. Shared with the snapshots of the watch until it changes.
    pub acknowledged: Arc<Acknowledged>,
    /// For each node, when its last answered heartbeat was sent.
    heard: BTreeMap<NodeId, Duration>,
    /// The nodes that lack this coordinator's map, and since when they have got no newer one.
    behind_since: BTreeMap<NodeId, Duration>,
    /// For gateways that have died or restarted: the oldest receipt that their clients had reported, and when the
    /// gateway was lost. These still postpone the next epoch while the clients find another gateway.
    orphaned_postponements: BTreeMap<NodeId, (Epoch, Instant)>,
    /// Why some member refuses this coordinator's maps (R8). It stays set even if that node goes down again.
    pub objection: Option<RegistryFault>,
    /// See [`crate::own_link`].
    pub has_narrow_link: bool,
    /// This coordinator's id as an author of maps.
    author: u64,
    /// The disks whose nodes are bound to this coordinator's generation.
    bound: BTreeSet<Holder>,
    /// When something last happened that may call for a new map.
    news: Instant,
    /// When a gateway last served a client.
    used: Instant,
    /// The last review, by the clock and by [`Self::now`].
    reviewed: (Instant, Duration),
    /// When this coordinator became active, or last went on after being paused or starved.
    woken: Instant,
}

impl Watch {
    pub fn new(author: u64) -> Self {
        Self {
            reports: BTreeMap::new(),
            detector: Detector::default(),
            acknowledged: Arc::default(),
            heard: BTreeMap::new(),
            behind_since: BTreeMap::new(),
            orphaned_postponements: BTreeMap::new(),
            objection: None,
            has_narrow_link: false,
            author,
            bound: BTreeSet::new(),
            news: Instant::now(),
            used: Instant::now(),
            reviewed: (Instant::now(), Duration::ZERO),
            woken: Instant::now(),
        }
    }

    /// For how long this coordinator has been running. Time in which it was paused or starved is left out, since a
    /// node's silence during that time is no evidence.
    pub fn now(&self) -> Duration {
        self.reviewed.1 + self.reviewed.0.elapsed().min(2 * TICK)
    }

    fn is_review_overdue(&self) -> bool {
        self.reviewed.0.elapsed() > 2 * TICK
    }

    /// Whether a node that has long been up may have been unable to register so far.
    pub fn has_just_woken(&self) -> bool {
        self.is_review_overdue() || self.woken.elapsed() < ALL_REGISTER_WITHIN
    }

    /// Records a node's answer to the heartbeat that was `sent`. `map` must be no older than the report.
    pub fn heard(&mut self, node: NodeId, sent: Duration, report: NodeReport, map: &Map) {
        if self.heard.get(&node).is_some_and(|newest| *newest > sent) {
            return;
        }
        let now = Instant::now();
        if self.is_down(node) {
            tracing::info!(node = report.info.name, "a node is up");
        }
        if self.detector.note_answer(node, sent, &report, self.now()) {
            self.orphan_postponement(node);
        }
        if self.now() > sent + SLOW_HEARTBEAT {
            let heartbeats = self.detector.heartbeats(node);
            tracing::debug!(target: "late", node = report.info.name, ?heartbeats, "a late heartbeat");
        }
        // `NotRebuilt` can clear by itself, so any other objection takes precedence.
        let graver = self.objection.filter(|objection| *objection != RegistryFault::NotRebuilt);
        self.objection = graver.or(report.objection(map)).or(self.objection);
        if [report.governance.saved, report.governance.acceptor.map].iter().all(|map| map.author == self.author) {
            self.bound.extend(report.disks.iter().map(|disk| Holder { node, disk: disk.id }));
        }
        match self.reports.get(&node) {
            Some(before) if !report.is_news_since(before) && report.served == before.served => {}
            Some(before) if !report.is_news_since(before) => self.used = now,
            _ => self.news = now,
        }
        let is_behind = map.lineage.author == self.author && crate::heartbeat::version(&report) < map.version;
        match is_behind && self.reports.get(&node).is_some_and(|before| before.map == report.map) {
            true => _ = self.behind_since.entry(node).or_insert(sent),
            false => _ = self.behind_since.remove(&node),
        }
        Arc::make_mut(&mut self.acknowledged).note(&report);
        self.heard.insert(node, sent);
        self.reports.insert(node, report);
    }

    /// To be called every [`TICK`]. Returns the nodes that have just been found down.
    pub fn review(&mut self) -> Vec<NodeId> {
        if self.is_review_overdue() {
            self.woken = Instant::now();
        }
        self.reviewed = (Instant::now(), self.now());
        let down = self.detector.review(self.now());
        for &node in &down {
            if !self.heard.contains_key(&node) {
                // The previous coordinator may have been postponing any epoch for this node's clients.
                self.orphaned_postponements.insert(node, (Epoch::default(), Instant::now()));
            }
            self.orphan_postponement(node);
            self.news = Instant::now();
            self.reports.remove(&node);
        }
        down
    }

    /// Brings the verdicts on slow disks up to date, in `health_view` too.
    pub fn review_slowness(&mut self, slowness: Slowness, health_view: &mut HealthView) {
        let before = std::mem::take(&mut health_view.slow);
        self.detector.review_slowness(slowness, self.now());
        self.detector.annotate(health_view, self.now());
        for holder in health_view.slow.difference(&before).filter(|it| !health_view.sidelined.contains_key(it)) {
            let Some(report) = self.reports.get(&holder.node) else { continue };
            let timing = health_view.disk(*holder).map(|disk| disk.timing);
            let heartbeats = self.detector.heartbeats(holder.node);
            tracing::warn!(node = report.info.name, ?timing, ?heartbeats, "a disk or its node is slow");
        }
    }

    /// Has the witnesses look for the nodes that are down, for as long as some slot could use one of them.
    pub fn seek_absent_nodes(&mut self, map: &Map) {
        let is_lacking = self.lacks_an_owner(map);
        let members = map.nodes.iter().filter(|(_, member)| is_lacking && member.membership != Membership::Forgotten);
        self.detector.seek(members.map(|(node, _)| *node));
    }

    /// Whether some slot's owner has been down for longer than a failover takes.
    fn lacks_an_owner(&self, map: &Map) -> bool {
        let away = BTreeSet::from_iter(map.nodes.keys().copied().filter(|node| self.down_for(*node) >= SEEK_AFTER));
        !away.is_empty() && map.slots().any(|slot| away.contains(&slot.owner.node))
    }

    /// Whether the other nodes hear one that this coordinator misses, and that owns a slot or could stand in for one.
    pub fn misses_alone(&self, map: &Map) -> bool {
        let is_heard = |node: NodeId| self.detector.is_heard_by_others(node, self.now());
        map.nodes.keys().copied().any(is_heard)
            && (self.lacks_an_owner(map) || map.slots().any(|slot| is_heard(slot.owner.node)))
    }

    /// Whether most of the nodes that answer this coordinator do not get its maps, or cannot bring it commands.
    pub fn is_unheeded(&self) -> bool {
        let timeout = self.detector.latency().stretch(MAP_IS_OVERDUE);
        let lacks_map = |node| self.behind_since.get(node).is_some_and(|since| self.now() >= *since + timeout);
        let unheeding = self.reports.iter().filter(|(node, report)| report.governance.cannot_call || lacks_map(*node));
        self.has_narrow_link || 2 * unheeding.count() > self.reports.len()
    }

    /// The grid's guarded time, by which the waits in the map are counted. `None` while too few nodes are up.
    pub fn guarded_ms(&self) -> Option<u64> {
        ClockReading::of_grid(self.reports.values()).map(|reading| reading.guarded_ms)
    }

    fn orphan_postponement(&mut self, node: NodeId) {
        if let Some(epoch) = self.reports.get(&node).and_then(|report| report.oldest_receipt) {
            self.orphaned_postponements.insert(node, (epoch, Instant::now()));
        }
    }

    pub fn health_view(&self, map: &Map) -> HealthView {
        let mut health_view = HealthView::new(map, &self.reports);
        self.detector.annotate(&mut health_view, self.now());
        health_view
    }

    /// A health view of only the nodes that hold one supernode.
    pub fn health_view_on(&self, map: &Map, supernode: &Supernode) -> HealthView {
        let holders = supernode.slots.iter().flat_map(Slot::holders);
        HealthView::new(map, holders.filter_map(|holder| self.reports.get_key_value(&holder.node)))
    }

    /// Nothing has happened for a while that could call for a new map.
    pub fn is_calm(&self) -> bool {
        self.news.elapsed() > CALM_AFTER
    }

    /// The grid has been calm for a while, and no client has used it.
    pub fn is_idle(&self) -> bool {
        self.news.max(self.used).elapsed() > IDLE_AFTER
    }

    /// Whether every node has either answered or been found down.
    pub fn knows_all(&self, map: &Map) -> bool {
        let mut members = map.nodes.iter().filter(|(_, member)| member.membership != Membership::Forgotten);
        members.all(|(node, _)| self.reports.contains_key(node) || self.is_down(*node))
    }

    /// Whether a quorum of the supernode's peers is bound to this coordinator, so that a rival with another registry
    /// cannot end the term. Only then may this coordinator name a successor (R8).
    pub fn has_quorum(&self, map: &Map, supernode: &Supernode) -> bool {
        let is_bound = |slot: &&Slot| self.bound.contains(&slot.owner) && !map.is_forgotten(slot.owner);
        Ending::of(map, supernode).is_possible_with(supernode.slots.iter().filter(is_bound).count())
    }

    /// The node's report, if it answers a heartbeat that was sent after `then`.
    pub fn report_since(&self, node: NodeId, then: Duration) -> Option<&NodeReport> {
        self.reports.get(&node).filter(|_| self.heard.get(&node).is_some_and(|sent| *sent > then))
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.detector.down_since(node).is_some()
    }

    pub fn down_for(&self, node: NodeId) -> Duration {
        self.detector.down_since(node).map_or(Duration::ZERO, |since| self.now().saturating_sub(since))
    }

    /// The oldest epoch of any receipt that an open backup may hold.
    pub fn oldest_receipt(&self) -> Option<Epoch> {
        let orphaned =
            self.orphaned_postponements.values().filter(|(_, at)| at.elapsed() < POSTPONEMENT_OUTLIVES_GATEWAY);
        self.reports.values().filter_map(|report| report.oldest_receipt).chain(orphaned.map(|(epoch, _)| *epoch)).min()
    }
}
