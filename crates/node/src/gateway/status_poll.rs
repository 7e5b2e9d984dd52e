//! Making a status. That a node has not answered this gateway in time does not yet show that it is down.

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
use gridvault_protocol::{
    map::{Map, Membership, NodeId},
    report::NodeReport,
};
use gridvault_wire::{
    Fault,
    control::{Probe, ProbeNodes},
};
use tokio::time::{Instant, timeout_at};

use super::Gateway;
use crate::{Node, rpc::Rpc};

const TIMEOUT: Duration = Duration::from_secs(1);
/// Before saying that data cannot be read, on which an operator may do something drastic.
const GRAVE_TIMEOUT: Duration = Duration::from_secs(3);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(10);
/// While answers are still coming, the rest get this many times as long as the last one took.
const STRAGGLING: u32 = 3;
const WITNESSES: usize = 3;

type Reports = BTreeMap<NodeId, NodeReport>;

struct StatusPoll<'a> {
    began: Instant,
    probes: FuturesUnordered<BoxFuture<'a, Option<(NodeId, NodeReport)>>>,
    reports: Reports,
    slowest: Duration,
}

impl StatusPoll<'_> {
    /// Takes answers until no more can come, or the time that `time_limit` gives for the slowest so far is up.
    async fn listen(&mut self, time_limit: impl Fn(Duration) -> Duration) {
        while let Ok(Some(answer)) = timeout_at(self.began + time_limit(self.slowest), self.probes.next()).await {
            if let Some((node, report)) = answer {
                self.reports.insert(node, report);
                self.slowest = self.began.elapsed();
            }
        }
    }
}

impl Gateway {
    pub(super) async fn call_the_roll(&self) -> Result<Status> {
        let asked = self.map.current()?;
        let members =
            || asked.nodes.iter().filter(|(_, it)| it.membership != Membership::Forgotten).map(|(node, _)| *node);
        let probes = members().map(|node| probe(&self.rpc, &asked, node, LONGEST_TIMEOUT).boxed()).collect();
        let mut call = StatusPoll { began: Instant::now(), probes, reports: BTreeMap::new(), slowest: Duration::ZERO };
        let at_least =
            |timeout| move |slowest: Duration| self.coordinators.stretched(timeout).max(STRAGGLING * slowest);

        call.listen(|_| TIMEOUT).await;
        let unheard: Vec<_> = members().filter(|node| !call.reports.contains_key(node)).collect();
        if !unheard.is_empty() {
            match self.ask_after(unheard).await {
                Some(reports) => {
                    call.listen(|_| Duration::ZERO).await;
                    call.reports.extend(reports);
                }
                None => call.listen(at_least(TIMEOUT)).await,
            }
        }
        let status = self.judge(&asked, call.reports.clone()).await?;
        let (heard, unheard): (Vec<_>, Vec<_>) = members().partition(|node| call.reports.contains_key(node));
        if status.health != Health::Unavailable || unheard.is_empty() {
            return Ok(status);
        }
        let (hearsay, ()) = join(self.ask_witnesses(heard, unheard), call.listen(at_least(GRAVE_TIMEOUT))).await;
        call.reports.extend(hearsay);
        self.judge(&asked, call.reports).await
    }

    /// What a few of the nodes that have answered can hear of the rest. No coordinator may be left to ask.
    async fn ask_witnesses(&self, mut heard: Vec<NodeId>, unheard: Vec<NodeId>) -> Reports {
        let (request, timeout) = (ProbeNodes(unheard), self.coordinators.stretched(GRAVE_TIMEOUT).min(LONGEST_TIMEOUT));
        let count = WITNESSES.min(heard.len());
        let pick = |_| heard.swap_remove(self.host.random() as usize % heard.len());
        let witnesses: Vec<_> = (0..count).map(pick).collect();
        let answers = join_all(witnesses.into_iter().map(|node| self.rpc.ask(node, &request, timeout))).await;
        answers.into_iter().flatten().flatten().collect()
    }

    /// The coordinator knows which of them are only late, or cut off from this node alone. `None` without one.
    async fn ask_after(&self, nodes: Vec<NodeId>) -> Option<Reports> {
        let request = ProbeNodes(nodes);
        tokio::select! {
            biased;
            () = self.coordinators.until_lost() => None,
            answer = self.coordinators.ask_active(&request, LONGEST_TIMEOUT) => answer.ok(),
        }
    }

    async fn judge(&self, asked: &Arc<Map>, reports: Reports) -> Result<Status> {
        // Reports are judged by the map that they were made under, or a newer one.
        let newest = reports.values().filter_map(|report| report.map).map(|(_, version)| version).max().unwrap_or(0);
        // Nodes that have followed two registries never come to one map, and the status must still say what to do.
        let is_ungoverned = reports.values().any(|report| report.governance.ungoverned.is_some());
        let newest = if is_ungoverned { 0 } else { newest };
        let newer = tokio::time::timeout(
            self.coordinators.stretched(TIMEOUT),
            self.map.wait_until(|map| map.version >= newest),
        );
        // One that came while a silent node was awaited would make all the others seem to lag. It counts only if it has
        // changed a supernode, since that may have given a slot to the silent one.
        let stands = asked.version >= newest && self.map.current()?.supernodes == asked.supernodes;
        let map = if stands { Some(asked.clone()) } else { newer.await.ok() };
        let map = map.filter(|map| map.nodes.keys().eq(asked.nodes.keys()));
        let map = map.ok_or_else(|| Error::Unavailable("this node's map is out of date".into()))?;
        let rebuild_in = self.coordinators.bulletin().rebuild_in;
        Ok(self.host.compute(move || gridvault_protocol::status::status(&map, &reports, rebuild_in)).await)
    }
}

/// For another node's status poll.
pub async fn bear_witness(witness: &Node, ProbeNodes(nodes): ProbeNodes) -> Result<Reports, Fault> {
    let (map, timeout) = (witness.map.current()?, witness.coordinators.stretched(TIMEOUT));
    let nodes: BTreeSet<_> = nodes.into_iter().filter(|node| map.nodes.contains_key(node)).collect();
    let reports = join_all(nodes.into_iter().map(|node| probe(&witness.rpc, &map, node, timeout))).await;
    Ok(reports.into_iter().flatten().collect())
}

async fn probe(rpc: &Rpc, map: &Map, node: NodeId, timeout: Duration) -> Option<(NodeId, NodeReport)> {
    let report = rpc.ask(node, &Probe::default(), timeout).await.ok()?;
    report.is_from(node, map).then_some((node, report))
}
