//! The coordinator's heartbeats, which feed the [failure detector](gridvault_protocol::detector).
//!
//! Maps are sent in separate calls, so that a large map on a busy network is not mistaken for a dead node.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_protocol::{
    detector::timeouts::{HEARTBEAT_AT_LEAST_EVERY, HEARTBEAT_EVERY, HEARTBEAT_SOON},
    map::{Map, Membership, NodeId},
    report::NodeReport,
};
use gridvault_wire::{Fault, ask, control::Probe};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

use crate::shared::{Shared, TICK};

/// How long an answer is still of use. The detector does not wait for this.
const TIMEOUT: Duration = Duration::from_secs(8);

/// Sends heartbeats to one node. A late one does not hold back the next, so a node that is far behind is still heard.
pub async fn keep_sending(shared: &Shared, node: NodeId, outdated: &Notify) {
    let (mut pending, mut due) = (FuturesUnordered::new(), Instant::now());
    loop {
        tokio::select! {
            biased;
            Some(pause) = pending.next() => due = due.min(Instant::now() + pause),
            () = shared.suspected.notified() => due = Instant::now(),
            () = sleep_until(due) => {
                pending.push(heartbeat(shared, node, outdated));
                due = Instant::now() + HEARTBEAT_AT_LEAST_EVERY;
            }
        }
    }
}

/// Sends one heartbeat and records its outcome. Returns the pause before the next.
async fn heartbeat(shared: &Shared, node: NodeId, outdated: &Notify) -> Duration {
    let governs = shared.governs();
    let (map, bulletin) = (shared.map(), shared.bulletin.lock().clone());
    let roll = shared.roll_calls.to_announce();
    let (sent, probe) = {
        let mut watch = shared.watch.lock();
        // Name this coordinator only to a node that it governs. A node that thinks it is being probed never registers,
        // and both a new node at a dead node's address and a node that refuses this coordinator must register.
        let coordinator =
            (governs && watch.reports.contains_key(&node)).then(|| shared.coordinator.config.name.clone());
        let (sent, detector) = (watch.now(), &mut watch.detector);
        let slow_disks = detector.slow_disks(node, sent).collect();
        let (latency, mut suspects) = (detector.latency(), detector.send_heartbeat(node, sent));
        suspects.extend(detector.test_calls(node, sent));
        (sent, Probe { coordinator, map: None, latency, suspects, slow_disks, bulletin, roll })
    };
    let is_introduced = probe.coordinator.is_some() || !governs;
    let answer = call(shared, &map, node, probe, TIMEOUT).await;
    let (newest, mut watch) = (shared.map(), shared.watch.lock());
    let is_answered = answer.is_ok();
    let is_urgent = match answer {
        Ok(report) => {
            if version(&report) < map.version {
                outdated.notify_one();
            }
            watch.heard(node, sent, report, &newest);
            !is_introduced
        }
        Err(fault) => {
            let now = watch.now();
            if !watch.is_down(node) {
                tracing::info!(node = name(&map, node), "a heartbeat has failed: {fault}");
            }
            watch.detector.note_supplanted(node, !matches!(fault, Fault::Unreachable(_)));
            watch.detector.note_failure(node, sent, now)
        }
    };
    match watch.is_idle() {
        _ if is_urgent => Duration::ZERO,
        _ if is_answered && watch.detector.asks_again_soon(node, watch.now()) => HEARTBEAT_SOON,
        true => HEARTBEAT_AT_LEAST_EVERY,
        false => HEARTBEAT_EVERY,
    }
}

/// Has the detector draw its conclusions, and wakes whoever must act on them.
pub fn review(shared: &Shared) {
    let (map, mut watch) = (shared.map(), shared.watch.lock());
    let (had_suspects, was_cut_off) = (watch.detector.has_suspects(), watch.detector.cut_off().clone());
    for node in watch.review() {
        tracing::warn!(node = name(&map, node), "a node is down");
        shared.wake.notify_one();
    }
    for &node in watch.detector.cut_off().difference(&was_cut_off) {
        tracing::warn!(node = name(&map, node), "a node is cut off from most other nodes");
        shared.wake.notify_one();
    }
    if watch.detector.has_suspects() && !had_suspects {
        shared.suspected.notify_waiters();
    }
}

fn name(map: &Map, node: NodeId) -> Option<&str> {
    map.nodes.get(&node).map(|member| member.info.name.as_str())
}

/// Fresh reports of `nodes`, for a gateway that is computing a status and could not reach them itself.
pub async fn ask_after(shared: &Shared, mut nodes: Vec<NodeId>) -> BTreeMap<NodeId, NodeReport> {
    let (map, asked, mut reports) = (shared.map(), shared.watch.lock().now(), BTreeMap::new());
    nodes.retain(|node| map.nodes.contains_key(node));
    let deadline = Instant::now() + TIMEOUT;
    while Instant::now() < deadline {
        nodes.retain(|&node| {
            let watch = shared.watch.lock();
            reports.extend(watch.report_since(node, asked).map(|report| (node, report.clone())));
            !reports.contains_key(&node) && !watch.is_down(node)
        });
        if nodes.is_empty() {
            break;
        }
        sleep(TICK / 2).await;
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
        return Err(Fault::NotNow(format!("a stranger answers at {}", info.peer_endpoint)));
    }
    report.program.check_speaks(map.level)?;
    Ok(report)
}

pub fn version(report: &NodeReport) -> u64 {
    report.map.map_or(0, |(_, version)| version)
}
