//! Failure detection by heartbeat: the loop that probes one node.
//!
//! Maps are sent in separate calls, so that a large map on a busy network is not mistaken for a dead node.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::FutureExt;
use gridvault_protocol::{
    map::{Map, Membership, NodeId},
    report::NodeReport,
};
use gridvault_wire::{Fault, ask, control::Probe};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    doubts::{OVERDUE, SILENCE},
    shared::Shared,
    slack,
};

const PROBE_EVERY: Duration = Duration::from_millis(200);
/// The interval while the grid is idle. It is still short enough that neither a node nor [`crate::watch`] is alarmed.
const PROBE_IDLY_EVERY: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub async fn probe(shared: &Arc<Shared>, node: NodeId, outdated: &Notify) {
    let mut was_up = false;
    loop {
        let (map, sent) = (shared.map(), Instant::now());
        let mut late = Box::pin(heartbeat(shared.clone(), node, was_up));
        let (answer, is_overdue) = tokio::select! {
            biased;
            answer = &mut late => (answer, false),
            fault = silence(shared, node, was_up) => (Err(fault), true),
        };
        shared.watch.lock().doubts.settle(node);
        if is_overdue && was_up {
            // Keep waiting for the late answer. If all answers have become this slow, only it can reveal the overload.
            shared.spawn(late.map(drop));
        }
        let is_up = answer.is_ok();
        match answer {
            Ok(report) => {
                let version = version(&report);
                let now = shared.map();
                shared.watch.lock().heard(node, sent, report, &now);
                if version < map.version {
                    outdated.notify_one();
                }
            }
            Err(_) if shared.watch.lock().pulse().was_paused_since(sent) => continue,
            // One broken connection does not make a node dead, so probe again at once. A second failure does.
            Err(_) if was_up && sent.elapsed() < PROBE_EVERY => {}
            Err(fault) => {
                if shared.watch.lock().lost(node) {
                    let name = map.nodes.get(&node).map(|member| member.info.name.as_str());
                    tracing::warn!(node = name, "a node is down: {fault}");
                    shared.wake.notify_one();
                }
            }
        }
        if std::mem::replace(&mut was_up, is_up) == is_up {
            let is_idle = shared.watch.lock().is_idle();
            sleep(if is_idle { PROBE_IDLY_EVERY } else { PROBE_EVERY }).await;
        }
    }
}

/// Sends one probe, and records how long the answer took and what it says about other nodes.
async fn heartbeat(shared: Arc<Shared>, node: NodeId, is_up: bool) -> Result<NodeReport, Fault> {
    // Name this coordinator only to a node that it governs. A node that thinks it is being probed never registers, and
    // both a new node at a dead node's address and a node that refuses this coordinator must register.
    let coordinator = (is_up && shared.governs()).then(|| shared.coordinator.config.name.clone());
    let (slack, sent) = (shared.watch.lock().slack.factor(), Instant::now());
    let (doubted, bulletin) = (shared.watch.lock().doubts.to_ask_about(), *shared.bulletin.lock());
    let probe = Probe { coordinator, map: None, slack, doubted, bulletin };
    let report = call(&shared, &shared.map(), node, probe, SILENCE * slack::MAX.into()).await?;
    let mut watch = shared.watch.lock();
    watch.doubts.hear(node, sent, &report);
    if is_up && !watch.was_paused_since(sent) {
        watch.slack.answered(node, sent.elapsed());
    }
    Ok(report)
}

/// Returns when a probe has gone unanswered for too long, by what is known at that moment.
async fn silence(shared: &Shared, node: NodeId, is_up: bool) -> Fault {
    let probed = Instant::now();
    sleep(OVERDUE).await;
    if is_up {
        shared.watch.lock().doubts.raise(node, probed);
    }
    sleep_until(probed + SILENCE).await;
    loop {
        let slack = shared.watch.lock().slack.factor();
        if probed.elapsed() >= shared.watch.lock().doubts.timeout(node, slack) {
            return Fault::Unreachable(format!("it did not answer within {:.1?}", probed.elapsed()));
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Fresh reports of `nodes`, for a gateway that is computing a status and could not reach them itself.
pub async fn ask_after(shared: &Shared, mut nodes: Vec<NodeId>) -> BTreeMap<NodeId, NodeReport> {
    let (map, asked, mut reports) = (shared.map(), Instant::now(), BTreeMap::new());
    nodes.retain(|node| map.nodes.contains_key(node));
    while asked.elapsed() < SILENCE * slack::MAX.into() {
        nodes.retain(|&node| {
            let watch = shared.watch.lock();
            reports.extend(watch.report_since(node, asked).map(|report| (node, report.clone())));
            !reports.contains_key(&node) && !watch.is_down(node)
        });
        if nodes.is_empty() {
            break;
        }
        sleep(LOOK_EVERY).await;
    }
    reports
}

pub async fn call(
    shared: &Shared,
    map: &Map,
    node: NodeId,
    probe: Probe,
    timeout: Duration,
) -> Result<NodeReport, Fault> {
    let member = map.nodes.get(&node).filter(|member| member.membership != Membership::Forgotten);
    let info = &member.ok_or_else(|| Fault::Unreachable("it is forgotten".into()))?.info;
    let report = ask(shared.network(), &info.peer_endpoint, &probe, timeout).await?;
    if report.info.name != info.name || report.map.is_some_and(|(grid, _)| grid != map.grid) {
        return Err(Fault::Unreachable(format!("a stranger answers at {}", info.peer_endpoint)));
    }
    Ok(report)
}

pub fn version(report: &NodeReport) -> u64 {
    report.map.map_or(0, |(_, version)| version)
}
