//! Failing a read fast when a network partition leaves this gateway without a quorum of a supernode's peers, so that
//! the client can try another gateway long before each request of the read has timed out in turn.
//!
//! Only unanswered pings count. A holder that answers pings is waited for, however long its disk takes.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use gridvault_api::Error;
use gridvault_block::Address;
use gridvault_protocol::{
    QUORUM,
    map::{NodeId, Slot, Supernode},
};
use gridvault_wire::peer::Shard;
use tokio::time::sleep;

use super::router::{Router, WATCH_AFTER, by_supernode};
use crate::rpc::PING_EVERY;

/// A node that failed a ping before the read began has this long to show that it is back.
const MIN_TIMEOUT: Duration = Duration::from_millis(1200);
const CHECK_EVERY: Duration = Duration::from_millis(100);

/// Returns once some supernode of these blocks has fewer than nine slots with a holder that answers this node.
pub async fn until_out_of_reach(router: &Router, addresses: &[Address]) -> Error {
    sleep(WATCH_AFTER).await;
    let map = router.map.newer_than(0).await;
    let groups = by_supernode(&map, addresses.iter().copied().enumerate()).unwrap_or_default();
    let supernodes: Vec<_> = groups.into_iter().map(|(supernode, _)| supernode).collect();
    let nodes: BTreeSet<_> =
        supernodes.iter().flat_map(|it| Shard::all_of(it)).map(|shard| shard.holder.node).collect();

    let keep_pinging = async |node: &NodeId| {
        loop {
            router.rpc.until_silent_to_readers(*node).await;
            sleep(PING_EVERY).await;
        }
    };
    let too_few_answer = async {
        sleep(router.coordinators.stretched(MIN_TIMEOUT)).await;
        loop {
            let silent = nodes.iter().copied().filter(|node| router.rpc.hearing.is_given_up(*node)).collect();
            if supernodes.iter().any(|supernode| slots_in_reach(supernode, &silent) < QUORUM) {
                return;
            }
            sleep(CHECK_EVERY).await;
        }
    };
    tokio::select! {
        biased;
        () = too_few_answer => {}
        _ = join_all(nodes.iter().map(keep_pinging)), if !nodes.is_empty() => {}
    }
    Error::Unavailable(format!("fewer than {QUORUM} of a supernode's peers answer this gateway"))
}

fn slots_in_reach(supernode: &Supernode, silent: &BTreeSet<NodeId>) -> usize {
    let answers = |slot: &&Slot| slot.holders().any(|holder| !silent.contains(&holder.node));
    supernode.slots.iter().filter(answers).count()
}
