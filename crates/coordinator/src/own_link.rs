//! Tests that this coordinator's own link carries full-size packets. Heartbeats are small and would pass without that,
//! where maps and the requests of a failover do not.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_protocol::{QUORUM, SLOTS, map::NodeId};
use gridvault_wire::{ask, control::Echo};

use crate::shared::Shared;

/// More than a jumbo frame holds.
const ECHO_BYTES: usize = 10 << 10;
const TEST_EVERY: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_secs(3);
const MOST_ASKED: usize = 32;

/// One node after another echoes a large message, and many do if it fails or some term cannot write. The fault may be
/// the nodes' own, so the link counts as narrow only if all fail, or more than three while a term waits.
pub async fn keep_testing(shared: Arc<Shared>) {
    for turn in 0.. {
        tokio::time::sleep(TEST_EVERY).await;
        let (map, watch) = (shared.map(), shared.snapshot());
        let health_view = watch.health_view(&map);
        let waiting = map.supernodes.values().find(|it| !health_view.is_open(it) || !health_view.all_serve(&it.slots));
        let mut nodes = Vec::from_iter(watch.reports.keys().copied());
        let first = turn % nodes.len().max(1);
        nodes.rotate_left(first);
        nodes.sort_by_key(|node| waiting.is_some_and(|it| it.slots.iter().all(|slot| slot.owner.node != *node)));
        nodes.truncate(MOST_ASKED);
        let mut failures = 0;
        if waiting.is_some() || failures_among(&shared, &nodes[..nodes.len().min(1)]).await > 0 {
            failures = failures_among(&shared, &nodes).await;
        }
        let is_narrow = failures > SLOTS - QUORUM && (waiting.is_some() || failures == nodes.len());
        if is_narrow {
            shared.coordinator.warn("large messages do not reach the nodes; check this machine's MTU".into());
        }
        shared.watch.lock().has_narrow_link = is_narrow;
    }
}

/// Nodes that have died meanwhile do not count.
async fn failures_among(shared: &Shared, nodes: &[NodeId]) -> usize {
    let began = shared.watch.lock().now();
    let echoed = join_all(nodes.iter().map(|node| echoes(shared, *node))).await;
    let watch = shared.watch.lock();
    nodes.iter().zip(echoed).filter(|(node, echoed)| !echoed && watch.report_since(**node, began).is_some()).count()
}

async fn echoes(shared: &Shared, node: NodeId) -> bool {
    let (map, timeout) = (shared.map(), shared.watch.lock().detector.latency().stretch(TIMEOUT));
    let Some(endpoint) = map.endpoint(node) else { return true };
    ask(shared.network(), endpoint, &Echo(vec![0; ECHO_BYTES].into()), timeout).await.is_ok()
}
