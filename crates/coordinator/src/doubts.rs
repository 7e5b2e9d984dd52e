//! Telling a node that is silent from one that is only behind, when its answer to a probe is overdue.
//!
//! A saturated node is late with each answer, but is always answering somebody. So the other nodes are asked, with
//! their own probes. If several are waiting for it and none has heard from it, there is no call to wait any longer,
//! however late the answers are elsewhere.
//!
//! The other way round, a node may answer its probes and no other node. That is settled by asking them all as well,
//! since those who complain may be the ones that are cut off. Or a *partial partition* may part a few nodes from a few
//! others, while the rest reach both. Nobody is at fault then, and it is enough that no leader stands beside it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridvault_protocol::{
    QUORUM, SLOTS,
    map::NodeId,
    report::{NodeReport, Testimony},
};
use tokio::time::Instant;

/// Once a node has left a probe unanswered for this long, the other nodes are asked about it.
pub const OVERDUE: Duration = Duration::from_millis(300);
pub const SILENCE: Duration = Duration::from_secs(1);
/// The minimum probe timeout for a node that other nodes still hear, since an overload begins before its late answers
/// arrive. Keep it short: the node may be partly partitioned.
const SILENCE_IF_HEARD_OF: Duration = Duration::from_secs(2);
const WITNESSES: usize = 3;
const ACCUSERS: usize = 2;
/// Long enough for a lone client to move to another gateway, and be kept waiting there too.
const ACCUSATION_STANDS: Duration = Duration::from_secs(4);
/// A cut shows only while calls cross it, and once it has been routed around few do.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
const PINGED_WITHIN: Duration = Duration::from_millis(600);
const MAX_ASKED_ABOUT: usize = 64;

#[derive(Clone, Default)]
pub struct Doubts {
    overdue: BTreeMap<NodeId, Doubt>,
    accused: BTreeMap<NodeId, Accusation>,
    /// The nodes that have lately been cut off, each with when that was last seen.
    lately_cut_off: BTreeMap<NodeId, Instant>,
    /// The nodes on either side of a recent partial partition, each with when that was last seen.
    beside_partial_partitions: BTreeMap<NodeId, Instant>,
}

#[derive(Clone)]
struct Accusation {
    since: Instant,
    /// The nodes that say that they cannot reach the accused node, each with when it last said so.
    accusers: BTreeMap<NodeId, Instant>,
    /// The nodes that have heard from the accused node since the accusation began, or just before.
    defenders: BTreeSet<NodeId>,
}

#[derive(Clone)]
struct Doubt {
    probed: Instant,
    /// The doubted node is known to have answered some node at this time or later.
    alive: Option<Instant>,
    /// The nodes that had waited for the doubted node in vain, and when they were last asked.
    waiting: BTreeMap<NodeId, Instant>,
}

impl Doubts {
    pub fn raise(&mut self, node: NodeId, probed: Instant) {
        self.overdue.insert(node, Doubt { probed, alive: None, waiting: BTreeMap::new() });
    }

    pub fn settle(&mut self, node: NodeId) {
        self.overdue.remove(&node);
    }

    /// The overdue and the accused nodes, which the next probes ask about. If very many are overdue, those that have
    /// been silent longest are chosen.
    pub fn to_ask_about(&self) -> Vec<NodeId> {
        let mut doubted: Vec<_> = self.overdue.iter().map(|(node, doubt)| (doubt.alive, doubt.probed, *node)).collect();
        doubted.sort_unstable_by_key(|(alive, probed, _)| alive.unwrap_or(*probed).max(*probed));
        let doubted = doubted.into_iter().take(MAX_ASKED_ABOUT).map(|(.., node)| node);
        doubted.chain(self.accused.keys().copied().take(MAX_ASKED_ABOUT)).collect()
    }

    /// Records what the node `witness` reports about other nodes. Its testimony is dated by when it was `asked` for, so
    /// a witness that is itself late cannot keep a dead node alive.
    pub fn hear(&mut self, witness: NodeId, asked: Instant, report: &NodeReport) {
        let now = Instant::now();
        for &node in &report.unreached {
            let new = || Accusation { since: now, accusers: BTreeMap::new(), defenders: BTreeSet::new() };
            let accusation = self.accused.entry(node).or_insert_with(new);
            accusation.defenders.remove(&witness);
            accusation.accusers.insert(witness, now);
        }
        for &Testimony { of, heard_ms_ago, awaited_ms } in report.testimony.iter().filter(|it| it.of != witness) {
            let heard = heard_ms_ago.and_then(|ago| asked.checked_sub(Duration::from_millis(ago.into())));
            if let Some(doubt) = self.overdue.get_mut(&of) {
                doubt.alive = doubt.alive.max(heard);
                doubt.waiting.extend((u128::from(awaited_ms) >= SILENCE.as_millis()).then_some((witness, asked)));
            }
            // A witness pings the accused node only at intervals, so an answer from just before the accusation counts.
            let defends = |it: &&mut Accusation| heard.is_some_and(|heard| heard + PINGED_WITHIN >= it.since);
            if let Some(accusation) =
                self.accused.get_mut(&of).filter(defends).filter(|_| !report.unreached.contains(&of))
            {
                accusation.accusers.remove(&witness);
                accusation.defenders.insert(witness);
            }
        }
    }

    pub fn review(&mut self, slack: u8) {
        self.accused.retain(|_, accusation| {
            accusation.accusers.retain(|_, at| at.elapsed() < ACCUSATION_STANDS);
            !accusation.accusers.is_empty()
        });
        self.lately_cut_off.retain(|_, seen| seen.elapsed() < REMEMBERED_FOR);
        self.lately_cut_off.extend(self.cut_off(slack).into_iter().map(|node| (node, Instant::now())));
        self.beside_partial_partitions.retain(|_, seen| seen.elapsed() < REMEMBERED_FOR);
        // With two large sides it is more likely an overload.
        let partial_partitions = self.partial_partitions(slack);
        if has_a_small_side(partial_partitions.clone()) {
            self.beside_partial_partitions
                .extend(partial_partitions.into_iter().flatten().map(|node| (node, Instant::now())));
        }
    }

    /// The nodes that others cannot reach. An accusation counts only once all nodes have had time to dispute it.
    pub fn cut_off(&self, slack: u8) -> BTreeSet<NodeId> {
        let stands = |node: &NodeId, Accusation { since, accusers, defenders }: &Accusation| {
            let is_outvoted = accusers.len() >= ACCUSERS.max(defenders.len() + 1);
            // Once it has lost its slots few call it, and those that are cut off with it would outvote them.
            let has_relapsed = self.lately_cut_off.contains_key(node) && defenders.len() < SLOTS - QUORUM;
            since.elapsed() >= OVERDUE * slack.into() && (is_outvoted || has_relapsed)
        };
        self.accused.iter().take(MAX_ASKED_ABOUT).filter(|(node, it)| stands(node, it)).map(|(node, _)| *node).collect()
    }

    pub fn accused(&self) -> BTreeSet<NodeId> {
        self.accused.keys().copied().collect()
    }

    /// The nodes that have lately been on either side of a partial partition.
    pub fn beside_partial_partitions(&self) -> BTreeSet<NodeId> {
        self.beside_partial_partitions.keys().copied().collect()
    }

    /// The pairs of nodes of which each has for some time said that it cannot reach the other.
    fn partial_partitions(&self, slack: u8) -> Vec<[NodeId; 2]> {
        let accuses = |accuser: &NodeId, node: &NodeId| {
            let accusation = self.accused.get(node).filter(|it| it.since.elapsed() >= OVERDUE * slack.into());
            accusation.is_some_and(|it| it.accusers.contains_key(accuser))
        };
        let accused = || self.accused.keys().take(MAX_ASKED_ABOUT);
        let pairs = accused().flat_map(|one| accused().map(|other| [*one, *other]));
        pairs.filter(|[one, other]| one < other && accuses(one, other) && accuses(other, one)).collect()
    }

    /// How long a probe of `node` may go unanswered.
    pub fn timeout(&self, node: NodeId, slack: u8) -> Duration {
        let stretched = SILENCE * slack.into();
        let Some(Doubt { probed, alive, waiting }) = self.overdue.get(&node) else { return stretched };
        let in_vain = waiting.values().filter(|asked| alive.is_none_or(|alive| **asked >= alive + SILENCE));
        match alive {
            _ if in_vain.count() >= WITNESSES => SILENCE,
            Some(alive) if *alive >= *probed + OVERDUE => SILENCE_IF_HEARD_OF.max(stretched),
            _ => stretched,
        }
    }
}

/// Whether there would be no partial partition without some three nodes, as far as taking the worst first can tell.
fn has_a_small_side(mut partial_partitions: Vec<[NodeId; 2]>) -> bool {
    for _ in 0..SLOTS - QUORUM {
        let mut counts = BTreeMap::<NodeId, usize>::new();
        partial_partitions.iter().flatten().for_each(|node| *counts.entry(*node).or_default() += 1);
        let worst = counts.into_iter().max_by_key(|(_, count)| *count);
        partial_partitions.retain(|partial_partition| worst.is_none_or(|(node, _)| !partial_partition.contains(&node)));
    }
    partial_partitions.is_empty()
}
