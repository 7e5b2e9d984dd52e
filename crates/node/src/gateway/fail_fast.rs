//! Failing a read fast when a network partition leaves this gateway without a quorum of a supernode's peers, so that
//! the client can try another gateway long before each request of the read has timed out in turn.
//!
//! Only unanswered pings count. A holder that answers pings is waited for, however long its disk takes.

use gridvault_api::Error;
use gridvault_block::Address;
use gridvault_protocol::{
    QUORUM,
    detector::timeouts::PING_EVERY,
    map::{Slot, Supernode},
};
use gridvault_wire::peer::Shard;
use tokio::time::sleep;

use super::router::{Router, by_supernode};

/// Returns once some supernode of these blocks has fewer than nine slots with a holder that answers this node.
pub async fn until_out_of_reach(router: &Router, addresses: &[Address]) -> Error {
    sleep(PING_EVERY).await;
    let map = router.map.newer_than(0).await;
    let groups = by_supernode(&map, addresses.iter().copied().enumerate()).unwrap_or_default();
    let supernodes: Vec<_> = groups.into_iter().map(|(supernode, _)| supernode).collect();
    let shards = supernodes.iter().flat_map(|supernode| Shard::all_of(supernode));
    let _watches: Vec<_> = shards.map(|shard| router.rpc.watch(shard.holder.node)).collect();

    let answers = |slot: &&Slot| slot.holders().any(|holder| !router.rpc.is_silent(holder.node));
    let has_quorum = |supernode: &&Supernode| supernode.slots.iter().filter(answers).count() >= QUORUM;
    while supernodes.iter().all(has_quorum) {
        sleep(PING_EVERY / 2).await;
    }
    Error::Unavailable(format!("fewer than {QUORUM} of a supernode's peers answer this gateway"))
}
