//! Leaves a failed read with a supernode's 12 owners, so that it outlasts the node that met it (R10).

use std::{sync::Arc, time::Duration};

use futures::future::{OptionFuture, join_all, join3};
use gridvault_protocol::{
    health::FailedRead,
    manifest::ContainerId,
    map::{DiskId, Map, Supernode},
};
use gridvault_wire::{
    Fault,
    leader::{Suspect, Unreadable},
    peer::{MarkFailedReads, Shard},
};

use crate::{Node, rpc::Rpc};

/// For a leader or an owner to take the report of a failed read.
pub const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns once each owner has marked the containers, or has had its time. The owners pass `untold` on to the leader.
/// The `rotten` holders distrust their other files at once, since repair may be long in coming.
pub async fn tell_owners(
    rpc: &Rpc,
    supernode: &Supernode,
    containers: &[ContainerId],
    untold: &[FailedRead],
    rotten: &[Shard],
) {
    let leader = supernode.leader().filter(|_| !untold.is_empty());
    let tell = async |shard: Shard| {
        let for_leader = leader.map(|(node, leader)| (node, Unreadable { leader, reads: untold.to_vec() }));
        let request =
            MarkFailedReads { shard, containers: containers.to_vec(), for_leader, was_rotten: rotten.contains(&shard) };
        drop(rpc.ask(shard.holder.node, &request, REPORT_TIMEOUT).await);
    };
    let holders =
        Vec::from_iter(Shard::all_of(supernode).filter(|shard| shard.is_owners(supernode) || rotten.contains(shard)));
    join_all(holders.into_iter().map(tell)).await;
}

/// Has the leaders of all of a disk's supernodes survey at once. The map would tell them too, but it needs a coordinator.
pub async fn prompt_surveys(rpc: Arc<Rpc>, map: Arc<Map>, disk: DiskId) {
    let ours = map.supernodes.values().filter(|supernode| supernode.slots.iter().any(|slot| slot.names(disk)));
    let leaders = Vec::from_iter(ours.filter_map(Supernode::leader));
    let prompt = async |(node, leader)| {
        drop(rpc.ask(node, &Suspect { leader, files: Vec::new() }, REPORT_TIMEOUT).await);
    };
    join_all(leaders.into_iter().map(prompt)).await;
}

impl Node {
    pub(crate) async fn mark_failed_reads(&self, request: MarkFailedReads) -> Result<(), Fault> {
        let MarkFailedReads { shard, containers, for_leader, was_rotten } = request;
        let relay = for_leader.as_ref().map(|(node, unreadable)| self.rpc.ask(*node, unreadable, REPORT_TIMEOUT));
        let peer = self.peer(shard.holder)?;
        let distrust =
            OptionFuture::from(was_rotten.then(|| peer.filler.distrust_after_failed_read(&shard, &containers)));
        let marked = join3(peer.quarantine_marks.add(shard, &containers), OptionFuture::from(relay), distrust).await.0;
        peer.quarantine_marks.check_lengths(shard, &containers).await;
        marked
    }
}
