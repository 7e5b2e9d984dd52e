//! What the active coordinator has heard of the nodes, and how far it trusts their disks.

use std::{collections::BTreeMap, time::Duration};

use gridvault_block::Epoch;
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Holder, Map, Mount, NodeId, Slot, Standing, Supernode},
    report::NodeReport,
    steering::Outlook,
};
use tokio::time::Instant;

use crate::{doubts::Doubts, slack::Slack};

/// A node that has been quiet this long is not yet down, but nothing new is staked on it.
const DOUBTED_AFTER: Duration = Duration::from_millis(700);
/// A longer gap between two pulses means that this process was paused.
const STUMBLE: Duration = Duration::from_millis(400);
/// After a restart. Each offence under the same mount doubles it.
const PROBATION: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u32 = 6;
const STRAGGLING_OFFENCES: u32 = 5;
/// Offences are forgiven after this long without another.
const FORGIVEN_AFTER: Duration = Duration::from_secs(120);
/// Long enough for a client to move from a dead gateway to another.
const POSTPONEMENT_OUTLIVES_GATEWAY: Duration = Duration::from_secs(6);

/// Longer than that, and than most of the patience with which terms are ended.
const CALM_AFTER: Duration = Duration::from_secs(8);
const IDLE_AFTER: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Watch {
    /// Of the nodes that are up.
    pub reports: BTreeMap<NodeId, NodeReport>,
    pub slack: Slack,
    pub doubts: Doubts,
    /// When the last probe that each has answered was sent, and when the answer came.
    heard: BTreeMap<NodeId, (Instant, Instant)>,
    down_since: BTreeMap<NodeId, Instant>,
    records: BTreeMap<Holder, Record>,
    /// The holds of gateways that have died or restarted, and when they did.
    orphaned_postponements: BTreeMap<NodeId, (Epoch, Instant)>,
    /// The highest version of this grid's map that any node has shown.
    pub newest_version: u64,
    /// When something last happened that may call for a new map.
    news: Instant,
    /// When a gateway last served a client.
    used: Instant,
    pulse: Instant,
    stumbled: Option<Instant>,
}

#[derive(Clone)]
struct Record {
    mount: Mount,
    offences: u32,
    probation_ends: Instant,
}

impl Watch {
    pub fn new() -> Self {
        Self {
            reports: BTreeMap::new(),
            slack: Slack::default(),
            doubts: Doubts::default(),
            heard: BTreeMap::new(),
            down_since: BTreeMap::new(),
            records: BTreeMap::new(),
            orphaned_postponements: BTreeMap::new(),
            newest_version: 0,
            news: Instant::now(),
            used: Instant::now(),
            pulse: Instant::now(),
            stumbled: None,
        }
    }

    pub fn heard(&mut self, node: NodeId, probed: Instant, report: NodeReport) {
        let now = Instant::now();
        let returned = self.down_since.remove(&node).is_some();
        if returned {
            tracing::info!(node = report.card.name, "a node is up");
        }
        for disk in &report.disks {
            let holder = Holder { node, disk: disk.id };
            match self.records.get(&holder) {
                Some(record) if record.mount != disk.mount => {
                    self.orphan_hold(node);
                    self.records
                        .insert(holder, Record { mount: disk.mount, offences: 0, probation_ends: now + PROBATION });
                }
                // It was frozen or cut off, which is likelier to happen again than a restart is.
                Some(_) if returned => self.offend(holder),
                Some(_) => {}
                None => _ = self.records.insert(holder, Record { mount: disk.mount, offences: 0, probation_ends: now }),
            }
        }
        self.newest_version = self.newest_version.max(report.map.map_or(0, |(_, version)| version));
        match self.reports.get(&node) {
            Some(before) if !report.is_news_since(before) && report.served == before.served => {}
            Some(before) if !report.is_news_since(before) => self.used = now,
            _ => self.news = now,
        }
        self.heard.insert(node, (probed, now));
        self.reports.insert(node, report);
    }

    /// Returns whether that is news.
    pub fn lost(&mut self, node: NodeId) -> bool {
        if self.is_down(node) {
            return false;
        }
        if !self.heard.contains_key(&node) {
            // It may have been holding anything for the coordinator before.
            self.orphaned_postponements.insert(node, (Epoch::default(), Instant::now()));
        }
        self.orphan_hold(node);
        self.news = Instant::now();
        self.reports.remove(&node);
        self.down_since.insert(node, Instant::now());
        true
    }

    fn orphan_hold(&mut self, node: NodeId) {
        if let Some(epoch) = self.reports.get(&node).and_then(|report| report.oldest_receipt) {
            self.orphaned_postponements.insert(node, (epoch, Instant::now()));
        }
    }

    pub fn offend(&mut self, holder: Holder) {
        let Some(record) = self.records.get_mut(&holder) else { return };
        let now = Instant::now();
        if now > record.probation_ends + FORGIVEN_AFTER {
            record.offences = 0;
        }
        // One stall is reported by all of a disk's supernodes, and is one offence.
        if now >= record.probation_ends {
            record.offences = (record.offences + 1).min(MAX_DOUBLINGS);
        }
        record.probation_ends = now + PROBATION * (1 << record.offences);
    }

    /// A slow disk stays slow for longer than a frozen one stays frozen, and each trial of it holds up every backup.
    pub fn straggled(&mut self, holder: Holder) {
        self.offend(holder);
        let Some(record) = self.records.get_mut(&holder) else { return };
        record.offences = record.offences.max(STRAGGLING_OFFENCES);
        record.probation_ends = Instant::now() + PROBATION * (1 << record.offences);
    }

    pub fn outlook(&self, map: &Map) -> Outlook {
        let mut outlook = Outlook::new(map, &self.reports);
        let now = Instant::now();
        let doubtful = self.records.iter().filter(|(_, record)| now < record.probation_ends);
        outlook.on_probation = doubtful.map(|(holder, _)| *holder).collect();
        outlook.cut_off = self.doubts.cut_off(self.slack.factor());
        outlook
    }

    /// The same, as far as it concerns one supernode.
    pub fn outlook_on(&self, map: &Map, supernode: &Supernode) -> Outlook {
        let holders = supernode.slots.iter().flat_map(Slot::holders);
        Outlook::new(map, holders.filter_map(|holder| self.reports.get_key_value(&holder.node)))
    }

    /// Nothing has happened for a while that could call for a new map.
    pub fn is_calm(&self) -> bool {
        self.news.elapsed() > CALM_AFTER
    }

    /// Nor has any client used the grid.
    pub fn is_idle(&self) -> bool {
        self.news.max(self.used).elapsed() > IDLE_AFTER
    }

    /// Whether every node has either answered or been found down.
    pub fn knows_all(&self, map: &Map) -> bool {
        let mut members = map.nodes.iter().filter(|(_, member)| member.standing != Standing::Forgotten);
        members.all(|(node, _)| self.reports.contains_key(node) || self.is_down(*node))
    }

    /// Whether nodes may have pledged to take no more maps like this one. A rebuild asks that of them only once nearly
    /// all have reserved its generation.
    pub fn awaits_rebuild(&self, map: &Map) -> bool {
        self.reports.values().filter(|report| report.reserved_generation > map.generation()).count() > SLOTS - QUORUM
    }

    /// Only if it was made after `then`.
    pub fn report_since(&self, node: NodeId, then: Instant) -> Option<&NodeReport> {
        self.reports.get(&node).filter(|_| self.heard.get(&node).is_some_and(|(probed, _)| *probed > then))
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.down_since.contains_key(&node)
    }

    pub fn down_for(&self, node: NodeId) -> Duration {
        self.down_since.get(&node).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// When the coordinator itself is cut off, all nodes are in doubt before the first is found down.
    pub fn is_prompt(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|(_, at)| at.elapsed() < DOUBTED_AFTER * self.slack.factor().into())
    }

    /// The oldest epoch of any receipt that an open backup may hold.
    pub fn oldest_receipt(&self) -> Option<Epoch> {
        let orphaned =
            self.orphaned_postponements.values().filter(|(_, at)| at.elapsed() < POSTPONEMENT_OUTLIVES_GATEWAY);
        self.reports.values().filter_map(|report| report.oldest_receipt).chain(orphaned.map(|(epoch, _)| *epoch)).min()
    }

    /// To be called several times within [`STUMBLE`].
    pub fn pulse(&mut self) {
        self.slack.review(self.reports.len());
        self.doubts.review();
        if self.pulse.elapsed() > STUMBLE {
            self.stumbled = Some(Instant::now());
        }
        self.pulse = Instant::now();
    }

    /// Whether this process has been paused since `then`, so that a silence may have been its own.
    pub fn stumbled_since(&mut self, then: Instant) -> bool {
        self.pulse();
        self.has_stumbled_since(then)
    }

    /// The same, without a pulse.
    pub fn has_stumbled_since(&self, then: Instant) -> bool {
        self.pulse.elapsed() > STUMBLE || self.stumbled.is_some_and(|at| at > then)
    }
}
