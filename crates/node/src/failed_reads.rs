//! Leaves a failed read with a supernode's 12 owners, so that it outlasts the node that met it (R10).

use std::time::Duration;

use futures::future::{OptionFuture, join, join_all};
use gridvault_protocol::{health::FailedRead, manifest::ContainerId, map::Supernode};
use gridvault_wire::{
    Fault,
    leader::Unreadable,
    peer::{MarkFailedReads, Shard},
};

use crate::{Node, rpc::Rpc};

/// For a leader or an owner to take the report of a failed read.
pub const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns once each owner has marked the containers, or has had its time. The owners pass `untold` on to the leader.
pub async fn tell_owners(rpc: &Rpc, supernode: &Supernode, containers: &[ContainerId], untold: &[FailedRead]) {
    let leader = supernode.leader().filter(|_| !untold.is_empty());
    let tell = async |shard: Shard| {
        let for_leader = leader.map(|(node, leader)| (node, Unreadable { leader, reads: untold.to_vec() }));
        let request = MarkFailedReads { shard, containers: containers.to_vec(), for_leader };
        drop(rpc.ask(shard.holder.node, &request, REPORT_TIMEOUT).await);
    };
    let owners = Vec::from_iter(Shard::all_of(supernode).filter(|shard| shard.is_owners(supernode)));
    join_all(owners.into_iter().map(tell)).await;
}

impl Node {
    pub(crate) async fn mark_failed_reads(&self, request: MarkFailedReads) -> Result<(), Fault> {
        let MarkFailedReads { shard, containers, for_leader } = request;
        let relay = for_leader.as_ref().map(|(node, unreadable)| self.rpc.ask(*node, unreadable, REPORT_TIMEOUT));
        let peer = self.peer(shard.holder)?;
        join(peer.quarantine_marks.add(shard, &containers), OptionFuture::from(relay)).await.0
    }
}
