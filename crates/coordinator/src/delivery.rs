//! Map distribution: sends each new map to every node, as deltas if possible and otherwise whole.

use std::{sync::Arc, time::Duration};

use gridvault_protocol::map::{Map, NodeId};
use gridvault_wire::{
    Fault, Request, ask_encoded,
    control::{Deltas, Probe},
};
use tokio::sync::Notify;

use crate::{
    heartbeat::{call, version},
    shared::Shared,
};

/// Short, because the next map waits behind a delivery that was lost, as happens when a node restarts.
const DELTA_TIMEOUT: Duration = Duration::from_millis(700);
const TIMEOUT: Duration = Duration::from_secs(10);

/// `outdated` is notified when a heartbeat shows an old map, so a delivery that fails needs no retry of its own.
pub async fn keep_current(shared: &Shared, node: NodeId, outdated: &Notify) {
    let (mut maps, mut delivered) = (shared.maps.subscribe(), 0);
    loop {
        tokio::select! {
            biased;
            _ = maps.changed() => {}
            () = outdated.notified() => delivered = 0,
        }
        let map = maps.borrow_and_update().clone();
        // Send only this run's own maps. One that was merely found in the registry has not been checked against the
        // nodes'.
        if map.lineage.author != shared.author || !shared.governs() {
            continue;
        }
        let reported = shared.watch.lock().reports.get(&node).map(version);
        if let Some(has) = reported.map(|reported| reported.max(delivered)).filter(|has| *has < map.version) {
            delivered = shared.unless_down(node, deliver(shared, node, has, &map)).await.unwrap_or(0);
        }
    }
}

/// Returns the version that the node then has.
async fn deliver(shared: &Shared, node: NodeId, has: u64, map: &Arc<Map>) -> Result<u64, Fault> {
    let latency = shared.watch.lock().detector.latency();
    // Send even an empty list of deltas: the reply gives the node's version, which may be newer than its heartbeat's.
    let (deltas, endpoint) = (shared.history.lock().since(has)?, map.endpoint(node).ok_or(Fault::Misdirected)?);
    let now =
        ask_encoded::<Deltas>(shared.network(), endpoint, Deltas::LANE, deltas, latency.stretch(DELTA_TIMEOUT)).await?;
    if now >= map.version {
        return Ok(now);
    }
    let _turn = shared.deliveries.acquire().await;
    let probe = Probe { map: Some(shared.map()), ..Probe::default() };
    Ok(version(&call(shared, map, node, probe, TIMEOUT).await?))
}
