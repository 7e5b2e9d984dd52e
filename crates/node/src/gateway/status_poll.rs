//! Building the grid's status by polling every node for its report.
//!
//! A node that does not answer this gateway in time may be only slow, or cut off from this gateway alone. So the
//! coordinator is asked about it, and before data is called unavailable, a few other nodes are asked too.
//! A gateway that gets no such second opinion cannot tell, and says so.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join, join_all},
    stream::FuturesUnordered,
};
use gridvault_api::{Error, Health, Result, Status};
use gridvault_platform::Host;
use gridvault_protocol::{
    map::{Map, Membership, NodeId},
    report::NodeReport,
};
use gridvault_wire::{
    Fault,
    control::{Probe, ProbeNodes, WaitingForDisks},
};
use tokio::time::{Instant, timeout_at};

use super::router::Router;
use crate::{Node, rpc::Rpc};

const TIMEOUT: Duration = Duration::from_secs(1);
/// How long to wait before reporting that data cannot be read, since an operator may then do something drastic.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(3);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The nodes that have not answered get this many times as long as the slowest answer so far.
const STRAGGLER_FACTOR: u32 = 3;
/// How many other nodes are asked to probe the nodes that have not answered.
const WITNESSES: usize = 3;

type Reports = BTreeMap<NodeId, NodeReport>;

/// The probes of one poll, and the reports that they have brought so far.
struct Probes<'a> {
    began: Instant,
    pending: FuturesUnordered<BoxFuture<'a, Option<(NodeId, NodeReport)>>>,
    reports: Reports,
    slowest: Duration,
}

impl Probes<'_> {
    /// Collects reports until all probes have ended or time is up. `time_limit` is given the slowest answer's time.
    async fn listen(&mut self, time_limit: impl Fn(Duration) -> Duration) {
        while let Ok(Some(answer)) = timeout_at(self.began + time_limit(self.slowest), self.pending.next()).await {
            if let Some((node, report)) = answer {
                self.reports.insert(node, report);
                self.slowest = self.began.elapsed();
            }
        }
    }
}

pub struct StatusPoll<'a> {
    pub host: &'a dyn Host,
    pub router: &'a Router,
}

impl StatusPoll<'_> {
    pub async fn run(&self) -> Result<Status> {
        let (mut status, coordinators) = (self.poll().await?, &self.router.coordinators);
        if status.nodes.iter().any(|node| !node.up) && coordinators.active().is_some() {
            for report in coordinators.ask_active(&WaitingForDisks, TIMEOUT).await.unwrap_or_default() {
                if let Some(node) = status.nodes.iter_mut().find(|node| !node.up && node.name == report.info.name) {
                    node.failed_folders = report.failed_folders;
                }
            }
        }
        Ok(status)
    }

    async fn poll(&self) -> Result<Status> {
        let asked = self.router.map.current()?;
        let members =
            || asked.nodes.iter().filter(|(_, it)| it.membership != Membership::Forgotten).map(|(node, _)| *node);
        let pending = members().map(|node| probe(&self.router.rpc, &asked, node, LONGEST_TIMEOUT).boxed()).collect();
        let mut probes = Probes { began: Instant::now(), pending, reports: BTreeMap::new(), slowest: Duration::ZERO };
        let at_least = |timeout| {
            move |slowest: Duration| self.router.coordinators.stretched(timeout).max(STRAGGLER_FACTOR * slowest)
        };

        probes.listen(|_| TIMEOUT).await;
        let unheard: Vec<_> = members().filter(|node| !probes.reports.contains_key(node)).collect();
        let mut has_heard_coordinator = false;
        if !unheard.is_empty() {
            match self.ask_coordinator(unheard).await {
                Some(reports) => {
                    probes.listen(|_| Duration::ZERO).await;
                    probes.reports.extend(reports);
                    has_heard_coordinator = true;
                }
                None => probes.listen(at_least(TIMEOUT)).await,
            }
        }
        let status = self.summarize(&asked, probes.reports.clone()).await?;
        let (heard, unheard): (Vec<_>, Vec<_>) = members().partition(|node| probes.reports.contains_key(node));
        if status.health != Health::Unavailable || unheard.is_empty() {
            return Ok(status);
        }
        let ((indirect, is_witnessed), ()) =
            join(self.ask_witnesses(heard, unheard), probes.listen(at_least(UNAVAILABLE_TIMEOUT))).await;
        probes.reports.extend(indirect);
        let mut last = self.summarize(&asked, probes.reports).await?;
        // Probes that failed while this gateway was cut off say nothing of their nodes.
        if status.may_be_cut_off() && !last.may_be_cut_off() && last.health == Health::Unavailable {
            return Err(Error::Unavailable("this node has only just regained contact with the others".into()));
        }
        if last.may_be_cut_off() {
            // The witnesses may be on the same side of a partition.
            last.cannot_tell |= !has_heard_coordinator;
        } else if last.health == Health::Unavailable && !is_witnessed {
            let why = "this node misses some nodes, and cannot tell whether they are down or its own link is bad";
            return Err(Error::Unavailable(why.into()));
        }
        Ok(last)
    }

    /// Indirect probes: asks a few of the nodes that have answered to probe the rest. This works without a coordinator.
    /// Also returns whether most of them did, since one may be this node itself.
    async fn ask_witnesses(&self, mut heard: Vec<NodeId>, unheard: Vec<NodeId>) -> (Reports, bool) {
        let (request, timeout) =
            (ProbeNodes(unheard), self.router.coordinators.stretched(UNAVAILABLE_TIMEOUT).min(LONGEST_TIMEOUT));
        let count = WITNESSES.min(heard.len());
        let pick = |_| heard.swap_remove(self.host.random() as usize % heard.len());
        let witnesses: Vec<_> = (0..count).map(pick).collect();
        let answers = join_all(witnesses.into_iter().map(|node| self.router.rpc.ask(node, &request, timeout))).await;
        let is_witnessed = 2 * answers.iter().flatten().count() > WITNESSES;
        (answers.into_iter().flatten().flatten().collect(), is_witnessed)
    }

    /// The coordinator knows which nodes are only late, or cut off from this node alone. `None` if no coordinator
    /// answers.
    async fn ask_coordinator(&self, nodes: Vec<NodeId>) -> Option<Reports> {
        let request = ProbeNodes(nodes);
        tokio::select! {
            biased;
            () = self.router.coordinators.until_lost() => None,
            answer = self.router.coordinators.ask_active(&request, LONGEST_TIMEOUT) => answer.ok(),
        }
    }

    async fn summarize(&self, asked: &Arc<Map>, reports: Reports) -> Result<Status> {
        // Reports are judged by the map that they were made under, or a newer one.
        let newest = reports.values().filter_map(|report| report.map).map(|(_, version)| version).max().unwrap_or(0);
        // Nodes that follow two different registries never agree on a map, and the status must still say what to do.
        let is_ungoverned = reports.values().any(|report| report.governance.ungoverned.is_some());
        let newest = if is_ungoverned { 0 } else { newest };
        let newer = tokio::time::timeout(
            self.router.coordinators.stretched(TIMEOUT),
            self.router.map.wait_until(|map| map.version >= newest),
        );
        // A map that arrived while the poll waited for a silent node would make all the other nodes seem to lag. Such a
        // map is used only if it changed a supernode, since it may have given a slot to the silent node.
        let is_asked_current = asked.version >= newest && self.router.map.current()?.supernodes == asked.supernodes;
        let map = if is_asked_current { Some(asked.clone()) } else { newer.await.ok() };
        let map = map.filter(|map| map.nodes.keys().eq(asked.nodes.keys()));
        let map = map.ok_or_else(|| Error::Unavailable("this node's map is out of date".into()))?;
        let bulletin = self.router.coordinators.bulletin();
        Ok(self.host.compute(move || gridvault_protocol::status::status(&map, &reports, bulletin)).await)
    }
}

/// Probes `nodes` on behalf of another node's status poll.
pub async fn probe_as_witness(witness: &Node, ProbeNodes(nodes): ProbeNodes) -> Result<Reports, Fault> {
    let (map, timeout) = (witness.map.current()?, witness.coordinators.stretched(TIMEOUT));
    let nodes: BTreeSet<_> = nodes.into_iter().filter(|node| map.nodes.contains_key(node)).collect();
    let reports = join_all(nodes.into_iter().map(|node| probe(&witness.rpc, &map, node, timeout))).await;
    Ok(reports.into_iter().flatten().collect())
}

async fn probe(rpc: &Rpc, map: &Map, node: NodeId, timeout: Duration) -> Option<(NodeId, NodeReport)> {
    let report = rpc.ask(node, &Probe::default(), timeout).await.ok()?;
    report.is_from(node, map).then_some((node, report))
}
