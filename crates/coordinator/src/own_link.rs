//! Tests that this coordinator's own link, and each node's, carries full-size packets. Heartbeats are small and would pass
//! without that, where maps, writes and the requests of a failover do not.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_protocol::{QUORUM, SLOTS, map::NodeId};
use gridvault_wire::{ask, control::Echo};

use crate::shared::Shared;

/// More than a jumbo frame holds.
const ECHO_BYTES: usize = 10 << 10;
const TEST_EVERY: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_secs(3);
/// A link that is merely full gets a large message through in this time.
const SECOND_TIMEOUT: Duration = Duration::from_secs(20);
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

/// A write that never reaches its leader begins no batch, so no leader would report a peer as stuck. A node is therefore called
/// slow while it echoes a small message and no large one, twice in a row, and nearly all others echo both.
pub async fn keep_testing_nodes(shared: Arc<Shared>) {
    let (mut failed_before, mut first) = (BTreeSet::new(), 0);
    loop {
        tokio::time::sleep(TEST_EVERY).await;
        let (mut nodes, is_idle) = {
            let watch = shared.watch.lock();
            (Vec::from_iter(watch.reports.keys().copied().filter(|it| !failed_before.contains(it))), watch.is_idle())
        };
        first %= nodes.len().max(1);
        nodes.rotate_left(first);
        nodes.truncate(if is_idle && failed_before.is_empty() { 1 } else { MOST_ASKED });
        first += nodes.len();
        let mut failed = BTreeSet::new();
        for &node in failed_before.iter().chain(&nodes) {
            let timeout = if failed_before.contains(&node) { SECOND_TIMEOUT } else { TIMEOUT };
            let echoes = |bytes| echoes(&shared, node, bytes, timeout);
            if failed.len() <= SLOTS - QUORUM && echoes(0).await && !echoes(ECHO_BYTES).await {
                failed.insert(node);
            }
        }
        let narrow = if failed.len() <= SLOTS - QUORUM { &failed & &failed_before } else { BTreeSet::new() };
        let map = shared.map();
        for endpoint in narrow.iter().filter_map(|node| map.endpoint(*node)) {
            gridvault_protocol::mark("a node that echoes no large message");
            shared.coordinator.warn(format!("large messages do not reach {endpoint}; check that machine's MTU"));
        }
        shared.watch.lock().detector.note_narrow_links(narrow);
        failed_before = failed;
    }
}

/// Nodes that have died meanwhile do not count.
async fn failures_among(shared: &Shared, nodes: &[NodeId]) -> usize {
    let began = shared.watch.lock().now();
    let echoed = join_all(nodes.iter().map(|node| echoes(shared, *node, ECHO_BYTES, TIMEOUT))).await;
    let watch = shared.watch.lock();
    nodes.iter().zip(echoed).filter(|(node, echoed)| !echoed && watch.report_since(**node, began).is_some()).count()
}

async fn echoes(shared: &Shared, node: NodeId, bytes: usize, timeout: Duration) -> bool {
    let (map, timeout) = (shared.map(), shared.watch.lock().detector.latency().stretch(timeout));
    let Some(endpoint) = map.endpoint(node) else { return true };
    shared.unless_down(node, ask(shared.network(), endpoint, &Echo(vec![0; bytes].into()), timeout)).await.is_ok()
}
