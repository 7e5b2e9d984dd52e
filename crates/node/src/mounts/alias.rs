//! R20: a drive that can only be read mends lost blocks too.
//!
//! The map takes in no failed disk, and a copy of this one may be using its id. It cannot store a new id either. So while
//! blocks are lost, its node shows its files a second time under an *alias*, which no slot has ever had as its owner.
//! Leaders then make that a previous owner, as they do any stray.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_protocol::map::{DiskId, Holder, Map};
use gridvault_wire::leader::AskRelease;
use tokio::time::sleep;

use crate::{
    Node,
    peer::{Peer, Recovered},
    store::Store,
};

const OFFER_EVERY: Duration = Duration::from_secs(5);

impl Node {
    /// Never returns. `disk` has failed for good.
    pub(super) async fn offer_whenever_needed(&self, disk: &Peer) {
        loop {
            self.map.wait_until(|map| map.loss_suspected && self.own_holder(map, disk.store.id).is_none()).await;
            if self.gateway().status().await.is_ok_and(|status| status.lost_blocks + status.weak_blocks > 0)
                && let Ok(true) = disk.store.run(|volume| Ok(volume.answers_reads())).await
            {
                let alias = Peer::mount(self, Recovered::alias_of(self, disk)).await;
                gridvault_protocol::mark("a read-only disk that offers its fragments");
                self.peers.write().push(alias.clone());
                self.offer_while_needed(&alias.store).await;
                self.peers.write().retain(|peer| !Arc::ptr_eq(peer, &alias));
                alias.unmount().await;
            }
            sleep(OFFER_EVERY).await;
        }
    }

    async fn offer_while_needed(&self, store: &Store) {
        let is_needed = |map: &Arc<Map>| map.loss_suspected || map.slots().any(|slot| slot.names(store.id));
        while let Some(map) = self.map().filter(is_needed) {
            if let Some(holder) = self.own_holder(&map, store.id) {
                self.offer(&map, holder, store).await;
            }
            sleep(OFFER_EVERY).await;
        }
    }

    /// A leader learns of a stray when that asks what it may delete. This one deletes nothing, whatever the answer.
    async fn offer(&self, map: &Map, holder: Holder, store: &Store) {
        for chain in store.volume.chains() {
            let requests = map.descendants(chain).filter_map(|supernode| {
                let ((node, leader), files) = (supernode.leader()?, store.volume.containers_of(chain));
                let (term, map_version, mount) = (supernode.term, map.version, store.mount);
                Some((node, AskRelease { leader, term, map_version, holder, mount, chain, files }))
            });
            let ask = |(node, request)| async move { self.rpc.ask(node, &request, OFFER_EVERY).await };
            join_all(Vec::from_iter(requests.map(ask))).await;
        }
    }

    fn own_holder(&self, map: &Map, disk: DiskId) -> Option<Holder> {
        map.holder_of(disk).filter(|holder| map.nodes[&holder.node].info.name == self.config.info.name)
    }
}
