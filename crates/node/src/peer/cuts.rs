//! Keeps the grid from destroying batches that it has gone on without (R20).
//!
//! A disk that was given up may return with acknowledged batches that lie beyond a [`Cut`]. No leader knows of them, so
//! it would release their containers, and have the log overwritten. So before the disk acts on a map with a cut that is
//! new to it, it sets its files aside for the recovery tool. It then serves like any other disk, and heals what it can.

use std::sync::Arc;

use gridvault_platform::Host;
use gridvault_protocol::map::{Cut, Map, Position};
use parking_lot::Mutex;

use super::{replica::Replica, replicas::Replicas};
use crate::{Node, store::Store};

pub(super) struct Cuts {
    host: Arc<dyn Host>,
    store: Arc<Store>,
    replicas: Arc<Replicas>,
    /// The cuts that the disk has been checked against. The saved map keeps them through a restart.
    heeded: Mutex<Vec<Cut>>,
    checking: Arc<tokio::sync::Mutex<()>>,
}

impl Cuts {
    pub(super) fn new(node: &Node, store: &Arc<Store>, replicas: &Arc<Replicas>, saved: Option<&Map>) -> Self {
        let heeded = Mutex::new(saved.map(|map| map.cuts.clone()).unwrap_or_default());
        let (host, store, replicas) = (node.host.clone(), store.clone(), replicas.clone());
        Self { host, store, replicas, heeded, checking: Arc::default() }
    }

    /// Returns once the disk may save `map`, and delete or replace files as its leaders say. A disk that cannot set its
    /// files aside fails, and so changes nothing.
    pub(super) async fn heed(self: &Arc<Self>, map: &Map) {
        if self.new_in(map).is_empty() {
            return;
        }
        let checking = self.checking.clone().lock_owned().await;
        let (this, cuts) = (self.clone(), self.new_in(map));
        // Detached, since this may outlast many requests.
        let check = async move {
            let _checking = checking;
            if this.replicas.all().iter().any(|replica| this.is_beyond(replica, &cuts)) {
                this.store.set_aside().await;
            }
            this.heeded.lock().extend(cuts);
        };
        self.host.detach(check).await
    }

    fn new_in(&self, map: &Map) -> Vec<Cut> {
        let heeded = self.heeded.lock();
        map.cuts.iter().filter(|cut| !heeded.contains(cut)).copied().collect()
    }

    /// A previous owner may have containers of a chain, and no log.
    fn is_beyond(&self, replica: &Replica, cuts: &[Cut]) -> bool {
        let containers = self.store.volume.containers_of(replica.chain).into_iter();
        let last = containers.map(|(id, _)| Position { term: id.term, number: 0 }).fold(replica.last(), Position::max);
        cuts.iter().any(|cut| cut.may_drop(replica.chain, last))
    }
}
