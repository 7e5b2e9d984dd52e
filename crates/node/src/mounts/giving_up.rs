//! R11: whether enough other disks work for one to go on without what it cannot read.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::join_all;
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Holder, Map, Slot, Supernode},
    report::NodeReport,
};
use gridvault_wire::control::Probe;

use super::PROBE_TIMEOUT;
use crate::{Node, peer::Peer, store::FileName};

impl Node {
    /// Asks the nodes of each supernode that the disk may hold fragments of.
    pub(super) async fn may_give_up(&self, disk: &Peer, file: FileName) -> bool {
        if !disk.store.can_do_without(file).await {
            return false;
        }
        // A container's old file is kept beside its copy, so nothing is given up.
        if file.is_container() {
            return true;
        }
        let is_nameless = file == FileName::Identity;
        // The saved map may be old, since its news lie in the journal. And only a node that has mounted a disk is sent one.
        let borrowed = self.borrow_map().await;
        let own = self.map().filter(|_| is_nameless || borrowed.is_some());
        let map = borrowed.into_iter().chain(own).max_by_key(|map| map.version);
        let Some(map) = map else { return is_nameless && !disk.store.volume.has_bad_sectors(FileName::Map) };
        let is_here =
            |holder: Holder| map.nodes.get(&holder.node).is_some_and(|it| it.info.name == self.config.info.name);
        let may_be_it = |holder: Holder| holder.disk == disk.store.id || (is_nameless && is_here(holder));
        let ours = Vec::from_iter(map.supernodes.values().filter(|it| holders(it).any(may_be_it)));
        let nodes = BTreeSet::from_iter(ours.iter().flat_map(|it| holders(it)).map(|holder| holder.node));
        let probe = async |to| gridvault_wire::ask(&*self.rpc.network, to, &Probe::default(), PROBE_TIMEOUT).await;
        let reports = join_all(nodes.into_iter().filter_map(|node| map.endpoint(node)).map(probe)).await;
        others_suffice(&map, &ours, &Vec::from_iter(reports.into_iter().flatten()), is_nameless)
    }

    /// The coordinator's map, if it has a node of this name. It is not adopted, since the node may not know its grid yet.
    async fn borrow_map(&self) -> Option<Arc<Map>> {
        let map = self.coordinators_map(PROBE_TIMEOUT).await?;
        let has_this_node = map.nodes.values().any(|member| member.info.name == self.config.info.name);
        (has_this_node && self.map.grid().is_none_or(|grid| grid == map.grid)).then_some(map)
    }
}

fn holders(supernode: &Supernode) -> impl Iterator<Item = Holder> {
    supernode.slots.iter().flat_map(Slot::holders)
}

/// Whether, in each of the `supernodes`, 9 slots have the log and have caught up. A slot counts if all its holders work, and
/// a survey has seen its owner since that was mounted: it may have given a part up too. That does not show that no fragment
/// of the disk is needed, so the disk keeps those.
fn others_suffice(map: &Map, supernodes: &[&Supernode], reports: &[NodeReport], is_nameless: bool) -> bool {
    let disks = reports.iter().flat_map(|report| &report.disks);
    let working = BTreeMap::from_iter(disks.filter(|it| !it.failed).map(|it| (it.id, it.mount)));
    supernodes.iter().all(|supernode| {
        let mut chains = reports.iter().flat_map(|report| &report.leading);
        let chain = chains.find(|chain| (chain.prefix, chain.term) == (supernode.prefix, supernode.term));
        // The map may call a slot unproven only because this disk has not been heard.
        let caught_up = chain.and_then(|chain| chain.survey.as_ref()).map_or([false; SLOTS], |it| it.caught_up);
        let counts = |(slot, caught_up): &(&Slot, bool)| {
            let is_seen = (*caught_up || !slot.unproven) && slot.mount == working.get(&slot.owner.disk).copied();
            let works =
                |holder: Holder| working.contains_key(&holder.disk) || (is_nameless && map.is_forgotten(holder));
            // A node without a name may have only an old map, and a new name destroys no fragment.
            slot.holders().all(works) && (is_seen || is_nameless)
        };
        supernode.slots.iter().zip(caught_up).filter(counts).count() >= QUORUM
    })
}
