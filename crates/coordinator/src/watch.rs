//! What the active coordinator knows about the nodes: their latest reports, and which of them are down.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridvault_api::RegistryFault;
use gridvault_block::Epoch;
use gridvault_protocol::{
    map::{Holder, Map, Membership, NodeId, Slot, Supernode},
    placement::{Ending, HealthView},
    report::NodeReport,
};
use tokio::time::Instant;

use crate::{doubts::Doubts, probation::Probation, slack::Slack};

/// A node that has been silent this long is not yet down, but is not counted on to end a term.
const DOUBTED_AFTER: Duration = Duration::from_millis(700);
/// A longer gap between two pulses means that this process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(400);
/// Long enough for a client to move from a dead gateway to another.
const POSTPONEMENT_OUTLIVES_GATEWAY: Duration = Duration::from_secs(6);

/// The grid is calm after this long without news. It outlasts an orphaned postponement and most failover timeouts.
const CALM_AFTER: Duration = Duration::from_secs(8);
const IDLE_AFTER: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Watch {
    /// The latest reports of the nodes that are up.
    pub reports: BTreeMap<NodeId, NodeReport>,
    pub slack: Slack,
    pub doubts: Doubts,
    pub probation: Probation,
    /// For each node, when its last answered probe was sent, and when the answer came.
    heard: BTreeMap<NodeId, (Instant, Instant)>,
    down_since: BTreeMap<NodeId, Instant>,
    /// For gateways that have died or restarted: the oldest receipt that their clients had reported, and when the
    /// gateway was lost. These still postpone the next epoch while the clients find another gateway.
    orphaned_postponements: BTreeMap<NodeId, (Epoch, Instant)>,
    /// Why some member refuses this coordinator's maps (R8). It stays set even if that node goes down again.
    pub objection: Option<RegistryFault>,
    /// This coordinator's id as an author of maps.
    author: u64,
    /// The disks whose nodes are bound to this coordinator's generation.
    bound: BTreeSet<Holder>,
    /// When something last happened that may call for a new map.
    news: Instant,
    /// When a gateway last served a client.
    used: Instant,
    pulse: Instant,
    paused_at: Option<Instant>,
}

impl Watch {
    pub fn new(author: u64) -> Self {
        Self {
            reports: BTreeMap::new(),
            slack: Slack::default(),
            doubts: Doubts::default(),
            probation: Probation::default(),
            heard: BTreeMap::new(),
            down_since: BTreeMap::new(),
            orphaned_postponements: BTreeMap::new(),
            objection: None,
            author,
            bound: BTreeSet::new(),
            news: Instant::now(),
            used: Instant::now(),
            pulse: Instant::now(),
            paused_at: None,
        }
    }

    /// Records a node's answer to a probe. `map` must be no older than the report.
    pub fn heard(&mut self, node: NodeId, probed: Instant, report: NodeReport, map: &Map) {
        let now = Instant::now();
        let returned = self.down_since.remove(&node).is_some();
        if returned {
            tracing::info!(node = report.info.name, "a node is up");
        }
        for disk in &report.disks {
            if self.probation.see(Holder { node, disk: disk.id }, disk.mount, returned) {
                self.orphan_postponement(node);
            }
        }
        // `NotRebuilt` can clear by itself, so any other objection takes precedence.
        let graver = self.objection.filter(|objection| *objection != RegistryFault::NotRebuilt);
        self.objection = graver.or(report.objection(map)).or(self.objection);
        if report.governance.is_bound && report.governance.acceptor.map.author == self.author {
            self.bound.extend(report.disks.iter().map(|disk| Holder { node, disk: disk.id }));
        }
        match self.reports.get(&node) {
            Some(before) if !report.is_news_since(before) && report.served == before.served => {}
            Some(before) if !report.is_news_since(before) => self.used = now,
            _ => self.news = now,
        }
        self.heard.insert(node, (probed, now));
        self.reports.insert(node, report);
    }

    /// Marks a node as down. Returns false if it was already.
    pub fn lost(&mut self, node: NodeId) -> bool {
        if self.is_down(node) {
            return false;
        }
        if !self.heard.contains_key(&node) {
            // The previous coordinator may have been postponing any epoch for this node's clients.
            self.orphaned_postponements.insert(node, (Epoch::default(), Instant::now()));
        }
        self.orphan_postponement(node);
        self.news = Instant::now();
        self.reports.remove(&node);
        self.down_since.insert(node, Instant::now());
        true
    }

    fn orphan_postponement(&mut self, node: NodeId) {
        if let Some(epoch) = self.reports.get(&node).and_then(|report| report.oldest_receipt) {
            self.orphaned_postponements.insert(node, (epoch, Instant::now()));
        }
    }

    pub fn health_view(&self, map: &Map) -> HealthView {
        let mut health_view = HealthView::new(map, &self.reports);
        health_view.on_probation = self.probation.disks();
        health_view.cut_off = self.doubts.cut_off(self.slack.factor());
        health_view.accused = self.doubts.accused();
        health_view.beside_partial_partitions = self.doubts.beside_partial_partitions();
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

    /// The node's report, if it answers a probe that was sent after `then`.
    pub fn report_since(&self, node: NodeId, then: Instant) -> Option<&NodeReport> {
        self.reports.get(&node).filter(|_| self.heard.get(&node).is_some_and(|(probed, _)| *probed > then))
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.down_since.contains_key(&node)
    }

    pub fn down_for(&self, node: NodeId) -> Duration {
        self.down_since.get(&node).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Whether the node has answered recently. If the coordinator itself is cut off, this turns false for all nodes
    /// before the first is declared down, which prevents needless failovers.
    pub fn is_prompt(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|(_, at)| at.elapsed() < DOUBTED_AFTER * self.slack.factor().into())
    }

    /// The oldest epoch of any receipt that an open backup may hold.
    pub fn oldest_receipt(&self) -> Option<Epoch> {
        let orphaned =
            self.orphaned_postponements.values().filter(|(_, at)| at.elapsed() < POSTPONEMENT_OUTLIVES_GATEWAY);
        self.reports.values().filter_map(|report| report.oldest_receipt).chain(orphaned.map(|(epoch, _)| *epoch)).min()
    }

    /// To be called several times within [`PAUSE_THRESHOLD`].
    pub fn pulse(&mut self) -> &Self {
        self.slack.review(self.reports.len());
        self.doubts.review(self.slack.factor());
        if self.pulse.elapsed() > PAUSE_THRESHOLD {
            self.paused_at = Some(Instant::now());
        }
        self.pulse = Instant::now();
        self
    }

    /// Whether this process has been paused since `then`, in which case a node's silence may be this process's fault.
    pub fn was_paused_since(&self, then: Instant) -> bool {
        self.pulse.elapsed() > PAUSE_THRESHOLD || self.paused_at.is_some_and(|at| at > then)
    }
}
