//! Tests that this coordinator's own link carries full-size packets. Heartbeats are small and would pass without that,
//! where maps and the requests of a failover do not.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_protocol::{QUORUM, SLOTS, map::NodeId};
use gridvault_wire::{ask, control::Echo};

use crate::{heartbeat::ECHO_BYTES, shared::Shared};

const TEST_EVERY: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_secs(3);

/// One node after another echoes a large message. If one does not, so many more are asked that they cannot all be at fault.
pub async fn keep_testing(shared: Arc<Shared>) {
    for turn in 0.. {
        tokio::time::sleep(TEST_EVERY).await;
        let mut nodes = Vec::from_iter(shared.watch.lock().reports.keys().copied());
        let first = turn % nodes.len().max(1);
        nodes.rotate_left(first);
        let is_narrow = match nodes.get(..SLOTS - QUORUM + 2) {
            Some([one, more @ ..]) if !echoes(&shared, *one).await => {
                !join_all(more.iter().map(|node| echoes(&shared, *node))).await.contains(&true)
            }
            _ => false,
        };
        if is_narrow {
            shared.coordinator.warn("large messages do not reach the nodes; check this machine's MTU".into());
        }
        shared.watch.lock().has_narrow_link = is_narrow;
    }
}

async fn echoes(shared: &Shared, node: NodeId) -> bool {
    let (map, timeout) = (shared.map(), shared.watch.lock().detector.latency().stretch(TIMEOUT));
    let Some(endpoint) = map.endpoint(node) else { return true };
    ask(shared.network(), endpoint, &Echo(vec![0; ECHO_BYTES].into()), timeout).await.is_ok()
}
