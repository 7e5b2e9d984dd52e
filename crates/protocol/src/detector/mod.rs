//! The failure detector: tells a node that is dead, partitioned or slow from one that is only busy.
//!
//! A batch needs all 12 peers, so a failed peer must be replaced within a second or two. But each replacement is more
//! work for the grid, so a detector that takes load for failure feeds itself. This one therefore does not go by how
//! long batches take. It goes by evidence about one part at a time, of kinds that a long queue does not produce:
//!
//! | Part | Evidence | Verdict |
//! |---|---|---|
//! | A process | The coordinator's heartbeats, which wait for no disk and no other request | *down* |
//! | The network | Pings. A node pings those that it waits for, and the suspects | *cut off*, or a *broken link* |
//! | A disk | Whether it completes any work, and its service time beside that of other disks | *slow* (`slow.rs`) |
//!
//! A node that is late with a heartbeat or a ping becomes a *suspect*, and heartbeats then ask up to 24 *witnesses* to
//! ping it, as in SWIM. Each witness *hears* it or *misses* it:
//!
//! | It answers heartbeats | The witnesses | Verdict | What is done |
//! |---|---|---|---|
//! | No | Miss it | Down, at once | It is replaced |
//! | No | Hear it, or do not say | Down, after a longer timeout | It is replaced, if a spare node allows it |
//! | Yes | Most miss it | Cut off | It is replaced |
//! | Yes | Most hear it | Its links to the others are broken | Leaders are chosen that reach all their peers |
//!
//! A suspect is pinged for as long as anybody misses it, so a verdict lasts exactly as long as its cause. A node that
//! is down is *disputed*, and is still pinged, until the witnesses miss it too. While some slot has long had no owner
//! that is up, all nodes that are down are *sought*: they are pinged, in case they return out of the observer's reach.
//!
//! As in Lifeguard, an observer doubts itself: it does not count time in which it did not run, and its timeouts grow
//! with the [`Latency`] of the answers that do come. Silence never makes them grow, so a dead rack is found as quickly
//! as a dead node.
//!
//! No promise rests on any of this: a wrong verdict costs time, and never data. Times are durations since the observer
//! started, and all the timeouts are in [`timeouts`].

mod meters;
mod read_meter;
mod slow;
#[cfg(test)]
mod tests;
pub mod timeouts;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use self::{
    meters::Samples,
    slow::{Allowance, Disk},
    timeouts::{CUT_OFF, DISPUTED, HEARTBEAT_AT_LEAST_EVERY, LATE, SILENT},
};
pub use self::{
    meters::{DiskMeter, Link},
    read_meter::{Job, ReadCounts, ReadMeter},
    slow::Slowness,
    timeouts::Latency,
};
use crate::{
    QUORUM, SLOTS,
    map::{Holder, NodeId},
    prefix::Prefix,
    report::{DiskReport, NodeReport, Pinged},
};

const MAX_WITNESSES: usize = 24;
/// So many witnesses must miss a node to shorten its timeout.
const MIN_WITNESSES: usize = 3;
/// The most suspects that one witness is asked to ping.
const MAX_SUSPECTS: usize = 32;

/// The coordinator's part. It is told of each heartbeat, and [`Detector::review`] draws the conclusions.
#[derive(Clone, Default)]
pub struct Detector {
    nodes: BTreeMap<NodeId, Node>,
    latency: Latency,
    suspects: BTreeSet<NodeId>,
    cut_off: BTreeSet<NodeId>,
    disputed: BTreeSet<NodeId>,
    sought: BTreeSet<NodeId>,
    /// The nodes that are disputed or sought, and whose answers most of their witnesses get in time.
    heard: BTreeSet<NodeId>,
    /// Each link is here in both directions, except those of a node that can be called and can call nobody.
    broken_links: BTreeSet<(NodeId, NodeId)>,
    /// The nodes that have long missed all those whom they ping, although most others hear both.
    cannot_call: BTreeSet<NodeId>,
    /// The nodes that get small messages, and no large ones.
    narrow: BTreeSet<NodeId>,
    disks: BTreeMap<Holder, Disk>,
    /// The disks of nodes that may be about to be found starved, and so make poor stand-ins.
    late: BTreeSet<Holder>,
    allowance: Option<Allowance>,
    /// The supernodes that wait for a disk which has been found stuck.
    stuck: BTreeSet<Prefix>,
    /// During a general stall, when the next disk may be found slow.
    next_turn: Option<Duration>,
}

#[derive(Clone, Default)]
struct Node {
    /// When the first heartbeat since the last answer was sent.
    awaited_since: Option<Duration>,
    /// When the last answer came that made a sample.
    sampled: Option<Duration>,
    refusals: u32,
    /// Some other process has answered the last heartbeat. Pings do not say who answers, so they prove nothing then.
    is_supplanted: bool,
    down_since: Option<Duration>,
    /// When the node last returned while it was sought. What witnesses say of its silence before then is no news.
    found: Option<Duration>,
    round_trips: Samples,
    /// The round trips, less the CPU time that the node used meanwhile: the delay that its own work does not explain.
    idle_delays: Samples,
    cpu_ms: u64,
    pinged: Vec<Pinged>,
}

impl Node {
    fn silence(&self, now: Duration) -> Duration {
        self.awaited_since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }
}

/// How many of a suspect's witnesses hear it, and how many miss it.
#[derive(Clone, Copy, Default)]
struct Votes {
    hear: usize,
    miss: usize,
}

impl Detector {
    /// Notes that a heartbeat is sent to `node`. Returns the suspects that it should ask the node to ping.
    pub fn send_heartbeat(&mut self, node: NodeId, now: Duration) -> Vec<NodeId> {
        self.nodes.entry(node).or_default().awaited_since.get_or_insert(now);
        let misses = |suspect| self.nodes[&node].pinged.iter().any(|it| it.node == suspect && self.is_late(it.silence));
        let suspects = self.suspects.iter().copied().filter(|&it| self.is_witness(node, it) || misses(it));
        let sought = self.sought.difference(&self.suspects).copied().filter(|&it| self.is_witness(node, it));
        suspects.chain(sought).take(MAX_SUSPECTS).collect()
    }

    /// Notes the answer to the heartbeat that was `sent`. Returns whether one of the node's disks has a new mount.
    pub fn note_answer(&mut self, id: NodeId, sent: Duration, report: &NodeReport, now: Duration) -> bool {
        if self.sought.remove(&id) {
            self.nodes.values_mut().for_each(|witness| witness.pinged.retain(|pinged| pinged.node != id));
            self.nodes.entry(id).or_default().found = Some(now);
        }
        let since_found = |pinged: &Pinged| {
            let found = self.nodes.get(&pinged.node).and_then(|node| node.found);
            Pinged { silence: found.map_or(pinged.silence, |at| pinged.silence.min(now.saturating_sub(at))), ..*pinged }
        };
        let pinged = report.pinged.iter().map(since_found).collect();
        let node = self.nodes.entry(id).or_default();
        // One pause delays all the heartbeats that are sent during it, and makes one sample.
        if node.sampled.is_none_or(|sampled| sampled <= sent) {
            let worked = Duration::from_millis(report.usage.cpu_ms.saturating_sub(node.cpu_ms));
            node.round_trips.push(now.saturating_sub(sent));
            node.idle_delays.push(now.saturating_sub(sent).saturating_sub(worked));
            (node.sampled, node.cpu_ms) = (Some(now), report.usage.cpu_ms);
        }
        let has_returned = node.down_since.take().is_some();
        (node.awaited_since, node.refusals) = (None, 0);
        node.is_supplanted = false;
        node.pinged = pinged;
        let is_remounted = |disk: &&DiskReport| {
            self.disks.entry(Holder { node: id, disk: disk.id }).or_default().note_mount(disk.mount, has_returned, now)
        };
        report.disks.iter().filter(is_remounted).count() > 0
    }

    /// Notes that the heartbeat that was `sent` has failed. Returns whether to try again at once, since one broken
    /// connection does not make a node dead. A second refusal does.
    pub fn note_failure(&mut self, node: NodeId, sent: Duration, now: Duration) -> bool {
        let (node, is_refusal) = (self.nodes.entry(node).or_default(), now < sent + HEARTBEAT_AT_LEAST_EVERY);
        node.refusals = node.refusals.saturating_add(is_refusal.into());
        is_refusal && node.refusals == 1 && node.down_since.is_none()
    }

    /// Notes whether a heartbeat that failed has been answered by some other process than the node's.
    pub fn note_supplanted(&mut self, node: NodeId, is_supplanted: bool) {
        self.nodes.entry(node).or_default().is_supplanted = is_supplanted;
    }

    /// Notes the nodes whose links lose full-size packets, in place of those that were named before.
    pub fn note_narrow_links(&mut self, nodes: BTreeSet<NodeId>) {
        self.narrow = nodes;
    }

    /// Has these nodes pinged while they are down, in place of those that were named before.
    pub fn seek(&mut self, nodes: impl Iterator<Item = NodeId>) {
        self.sought = nodes.filter(|node| self.is_missed(*node)).collect();
    }

    /// Whether the node is down, and it may be this observer's link that is at fault.
    fn is_missed(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.down_since.is_some() && !node.is_supplanted)
    }

    /// Draws the conclusions from the heartbeats and the pings. Returns the nodes that have just been found down.
    pub fn review(&mut self, now: Duration) -> Vec<NodeId> {
        // The slowest 3 nodes, or a tenth, are left out: so few are a fault, and must not delay their own detection.
        let mut round_trips: Vec<_> = self.up().map(|(_, node)| node.round_trips.max()).collect();
        round_trips.sort_unstable();
        let few = (SLOTS - QUORUM).max(round_trips.len() / 10);
        self.latency = Latency(round_trips.into_iter().nth_back(few).unwrap_or_default());

        let mut votes = BTreeMap::<NodeId, Votes>::new();
        for (_, pinged) in self.pings().filter(|(witness, pinged)| self.is_witness(*witness, pinged.node)) {
            let votes = votes.entry(pinged.node).or_default();
            *if self.is_late(pinged.silence) { &mut votes.miss } else { &mut votes.hear } += 1;
        }
        let down = self.find_down(&votes, now);
        for node in &down {
            self.nodes.entry(*node).or_default().down_since = Some(now);
        }
        self.review_links(&votes, now);
        self.review_disputes(&down, now);
        down
    }

    fn review_disputes(&mut self, just_down: &[NodeId], now: Duration) {
        let votes = |id: NodeId, timeout: Duration| {
            let witnesses = self.up().filter(|(witness, _)| self.is_witness(*witness, id));
            let mut votes = Votes::default();
            for pinged in witnesses.flat_map(|(_, witness)| &witness.pinged).filter(|pinged| pinged.node == id) {
                *if pinged.silence >= self.latency.pad(timeout) { &mut votes.miss } else { &mut votes.hear } += 1;
            }
            votes
        };
        let is_disputed = |id: &NodeId| {
            let Votes { hear, miss } = votes(*id, CUT_OFF);
            let awaits_votes = miss < MIN_WITNESSES && !self.witnesses_have_had_time(*id, now);
            self.is_missed(*id) && (hear > miss || awaits_votes)
        };
        let is_heard = |id: &NodeId| {
            let Votes { hear, miss } = votes(*id, LATE);
            self.is_missed(*id) && hear > miss
        };
        let disputed: BTreeSet<_> = self.disputed.iter().chain(just_down).copied().filter(is_disputed).collect();
        (self.heard, self.disputed) = (disputed.union(&self.sought).copied().filter(is_heard).collect(), disputed);
        self.suspects.extend(&self.disputed);
    }

    fn witnesses_have_had_time(&self, node: NodeId, now: Duration) -> bool {
        self.down_since(node).is_some_and(|since| now.saturating_sub(since) >= self.latency.stretch(DISPUTED))
    }

    /// Whether the node is down, and yet the witnesses have gone on hearing it, or hear it again. The fault is then with
    /// this observer's link.
    pub fn is_heard_by_others(&self, node: NodeId, now: Duration) -> bool {
        (self.disputed.contains(&node) || self.heard.contains(&node)) && self.witnesses_have_had_time(node, now)
    }

    fn find_down(&self, votes: &BTreeMap<NodeId, Votes>, now: Duration) -> Vec<NodeId> {
        let misses_most = self.up().filter(|(id, _)| !self.is_prompt(*id, now)).count() * 2 > self.up().count();
        let timeout = |id| match votes.get(&id).copied().unwrap_or_default() {
            Votes { hear, miss } if miss >= MIN_WITNESSES && miss > hear => self.latency.pad(SILENT),
            Votes { hear, .. } if hear > 0 || misses_most => self.latency.stretch(SILENT).max(DISPUTED),
            _ => self.latency.stretch(SILENT),
        };
        let down = self.up().filter(|(id, node)| node.refusals > 1 || node.silence(now) >= timeout(*id));
        down.map(|(id, _)| id).collect()
    }

    fn review_links(&mut self, votes: &BTreeMap<NodeId, Votes>, now: Duration) {
        let with_majority = |count: fn(&Votes) -> usize| -> BTreeSet<NodeId> {
            let witnesses = |suspect| self.up().filter(|(witness, _)| self.is_witness(*witness, suspect)).count();
            votes.iter().filter(|(id, votes)| count(votes) * 2 > witnesses(**id)).map(|(id, _)| *id).collect()
        };
        let (heard, missed) = (with_majority(|votes| votes.hear), with_majority(|votes| votes.miss));
        let late: Vec<_> = self.pings().filter(|(_, pinged)| self.is_late(pinged.silence)).collect();

        // If most hear the node that was pinged, the fault may be with the node that pinged it.
        let blamed = |&(from, Pinged { node, .. }): &(NodeId, Pinged)| if heard.contains(&node) { from } else { node };
        // A node that has paused has been late with its heartbeats too, which then explains the silence.
        let is_cut_off = |id: &NodeId, silence: Duration| {
            let own = self.nodes.get(id).map_or(Duration::ZERO, |node| node.round_trips.max().max(node.silence(now)));
            missed.contains(id) && silence >= self.latency.pad(CUT_OFF).max(own + CUT_OFF)
        };
        let cut_off: BTreeSet<_> = late.iter().filter(|it| is_cut_off(&blamed(it), it.1.silence)).map(blamed).collect();

        let is_partial = |(from, Pinged { node, silence }): &&(NodeId, Pinged)| {
            heard.contains(from) && heard.contains(node) && *silence >= self.latency.stretch(DISPUTED)
        };
        let is_broken = |it: &&(NodeId, Pinged)| is_partial(it) || cut_off.contains(&it.1.node);
        // A node that can call nobody says nothing of the calls that it gets, and no other leader would suit it better.
        let cannot_call = |id: NodeId| heard.contains(&id) && self.misses_all(id, LATE) >= MIN_WITNESSES;
        let links =
            |&(from, it): &(NodeId, Pinged)| [Some((from, it.node)), (!cannot_call(from)).then_some((it.node, from))];
        let broken_links = late.iter().filter(is_broken).flat_map(links).flatten();
        let barred = late.iter().filter(is_partial).map(|(from, _)| *from).filter(|it| cannot_call(*it)).collect();

        // A node that is cut off misses everybody, so its word makes no suspects.
        let credible = late.iter().filter(|(from, _)| !cut_off.contains(from));
        let overdue = self.up().map(|(id, _)| id).filter(|id| !self.is_prompt(*id, now));
        let suspects = credible.flat_map(|it| [it.1.node, blamed(it)]).chain(overdue).chain(cut_off.iter().copied());
        (self.suspects, self.broken_links, self.cut_off) = (suspects.collect(), broken_links.collect(), cut_off);
        self.cannot_call = barred;
    }

    fn up(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().filter(|(_, node)| node.down_since.is_none()).map(|(id, node)| (*id, node))
    }

    /// What the nodes that are up say of one another.
    fn pings(&self) -> impl Iterator<Item = (NodeId, Pinged)> {
        let all = self.up().flat_map(|(id, node)| node.pinged.iter().map(move |pinged| (id, *pinged)));
        all.filter(|(id, pinged)| *id != pinged.node && self.down_since(pinged.node).is_none())
    }

    /// How many nodes this one pings, if it has missed them all for `timeout`. Otherwise none.
    fn misses_all(&self, node: NodeId, timeout: Duration) -> usize {
        let pinged = self.nodes.get(&node).into_iter().flat_map(|it| &it.pinged);
        let pinged = pinged.filter(|it| it.node != node && self.down_since(it.node).is_none());
        let is_missed = |it: &Pinged| it.silence >= self.latency.pad(timeout);
        if pinged.clone().all(is_missed) { pinged.count() } else { 0 }
    }

    fn is_witness(&self, witness: NodeId, suspect: NodeId) -> bool {
        let one_in = self.nodes.len().div_ceil(MAX_WITNESSES);
        witness != suspect && (witness.0 as usize + suspect.0 as usize).is_multiple_of(one_in)
    }

    fn is_late(&self, silence: Duration) -> bool {
        silence >= self.latency.pad(LATE)
    }

    pub fn has_suspects(&self) -> bool {
        !self.suspects.is_empty()
    }

    pub fn cut_off(&self) -> &BTreeSet<NodeId> {
        &self.cut_off
    }

    pub fn latency(&self) -> Latency {
        self.latency
    }

    pub fn down_since(&self, node: NodeId) -> Option<Duration> {
        self.nodes.get(&node)?.down_since
    }

    /// Whether the node has answered no heartbeat for so long that only its witnesses keep it from being found down.
    pub fn is_silent(&self, node: NodeId, now: Duration) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.silence(now) >= self.latency.stretch(SILENT))
    }

    /// Whether no heartbeat to the node is late. If the coordinator itself is cut off, this turns false for all nodes
    /// before the first is found down.
    pub fn is_prompt(&self, node: NodeId, now: Duration) -> bool {
        self.nodes.get(&node).is_some_and(|node| !self.is_late(node.silence(now)))
    }
}
