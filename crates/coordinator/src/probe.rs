//! The heartbeat of one node, and the delivery of maps to it.
//!
//! The two are separate calls, so that a large map on a busy network is not mistaken for a dead node.

use std::{sync::Arc, time::Duration};

use gridvault_protocol::{
    map::{Map, NodeId, Standing},
    report::NodeReport,
};
use gridvault_wire::{Fault, ask, control::Probe};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::active::Shared;

const PROBE_EVERY: Duration = Duration::from_millis(200);
const SILENCE: Duration = Duration::from_secs(1);
const DELIVERY_PATIENCE: Duration = Duration::from_secs(10);

pub async fn tend(shared: Arc<Shared>, node: NodeId) {
    let outdated = Notify::new();
    futures::future::join(probe(&shared, node, &outdated), deliver(&shared, node, &outdated)).await;
}

async fn probe(shared: &Shared, node: NodeId, outdated: &Notify) {
    let mut was_up = false;
    loop {
        let (map, sent) = (shared.map(), Instant::now());
        // A stranger at a dead node's address must not think itself probed, or it would never register.
        let coordinator = was_up.then(|| shared.coordinator.config.name.clone());
        let answer = call(shared, &map, node, Probe { coordinator, map: None }, SILENCE).await;
        let is_up = answer.is_ok();
        match answer {
            Ok(report) => {
                let version = version(&report);
                shared.watch.lock().heard(node, report);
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
            sleep(PROBE_EVERY).await;
        }
    }
}

async fn deliver(shared: &Shared, node: NodeId, outdated: &Notify) {
    let mut maps = shared.maps.subscribe();
    loop {
        tokio::select! {
            biased;
            _ = maps.changed() => {}
            () = outdated.notified() => {}
        }
        let _turn = shared.deliveries.acquire().await;
        let map = maps.borrow_and_update().clone();
        if shared.watch.lock().reports.get(&node).is_some_and(|report| version(report) < map.version) {
            let probe = Probe { coordinator: Some(shared.coordinator.config.name.clone()), map: Some(map.clone()) };
            // If it fails, the next heartbeat shows it.
            _ = shared.unless_down(node, call(shared, &map, node, probe, DELIVERY_PATIENCE)).await;
        }
    }
}

async fn call(shared: &Shared, map: &Map, node: NodeId, probe: Probe, patience: Duration) -> Result<NodeReport, Fault> {
    let member = map.nodes.get(&node).filter(|member| member.standing != Standing::Forgotten);
    let card = &member.ok_or_else(|| Fault::Unreachable("it is forgotten".into()))?.card;
    let report = ask(shared.network(), &card.peer_endpoint, &probe, patience).await?;
    if report.card.name != card.name || report.map.is_some_and(|(grid, _)| grid != map.grid) {
        return Err(Fault::Unreachable(format!("a stranger answers at {}", card.peer_endpoint)));
    }
    Ok(report)
}

fn version(report: &NodeReport) -> u64 {
    report.map.map_or(0, |(_, version)| version)
}
