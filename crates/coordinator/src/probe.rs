//! The heartbeat of one node.
//!
//! Maps go in calls of their own, so that a large map on a busy network is not mistaken for a dead node.

use std::time::Duration;

use gridvault_protocol::{
    map::{Map, NodeId, Standing},
    report::NodeReport,
};
use gridvault_wire::{Fault, ask, control::Probe};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{shared::Shared, slack};

const PROBE_EVERY: Duration = Duration::from_millis(200);
/// While no backup could be kept waiting. It is still within what a node, and [`crate::watch`], take for prompt.
const PROBE_IDLY_EVERY: Duration = Duration::from_millis(500);
const SILENCE: Duration = Duration::from_secs(1);

pub async fn probe(shared: &Shared, node: NodeId, outdated: &Notify) {
    let mut was_up = false;
    loop {
        let (map, sent) = (shared.map(), Instant::now());
        // A stranger at a dead node's address must not think itself probed, or it would never register.
        let coordinator = was_up.then(|| shared.coordinator.config.name.clone());
        let probe = Probe { coordinator, map: None, slack: shared.watch.lock().slack.factor() };
        let answer = tokio::select! {
            biased;
            answer = call(shared, &map, node, probe, SILENCE * slack::MOST.into()) => answer,
            fault = silence(shared) => Err(fault),
        };
        let is_up = answer.is_ok();
        match answer {
            Ok(report) => {
                let version = version(&report);
                let mut watch = shared.watch.lock();
                if was_up && !watch.has_stumbled_since(sent) {
                    watch.slack.answered(node, sent.elapsed());
                }
                watch.heard(node, report);
                if version < map.version {
                    outdated.notify_one();
                }
            }
            Err(_) if shared.watch.lock().stumbled_since(sent) => continue,
            // One broken connection is not yet a dead node. A refused one after it is.
            Err(_) if was_up && sent.elapsed() < PROBE_EVERY => {}
            Err(fault) => {
                if shared.watch.lock().lost(node) {
                    let name = map.nodes.get(&node).map(|member| member.card.name.as_str());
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

/// Returns when a probe has gone unanswered for too long, by the slack of that moment.
async fn silence(shared: &Shared) -> Fault {
    let mut waited = 0;
    while waited < shared.watch.lock().slack.factor() {
        sleep(SILENCE).await;
        waited += 1;
    }
    Fault::Unreachable(format!("it did not answer within {:?}", SILENCE * waited.into()))
}

pub async fn call(
    shared: &Shared,
    map: &Map,
    node: NodeId,
    probe: Probe,
    patience: Duration,
) -> Result<NodeReport, Fault> {
    let member = map.nodes.get(&node).filter(|member| member.standing != Standing::Forgotten);
    let card = &member.ok_or_else(|| Fault::Unreachable("it is forgotten".into()))?.card;
    let report = ask(shared.network(), &card.peer_endpoint, &probe, patience).await?;
    if report.card.name != card.name || report.map.is_some_and(|(grid, _)| grid != map.grid) {
        return Err(Fault::Unreachable(format!("a stranger answers at {}", card.peer_endpoint)));
    }
    Ok(report)
}

pub fn version(report: &NodeReport) -> u64 {
    report.map.map_or(0, |(_, version)| version)
}
