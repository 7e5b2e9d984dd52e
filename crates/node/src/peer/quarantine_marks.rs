//! Empty files that mark the containers in which a read has failed, until the map has noted that (R10).
//!
//! A new term takes a coordinator, and a report from each of its owners. So its leader knows of every mark on their disks.

use std::sync::Arc;

use gridvault_protocol::{health::Unnoted, manifest::ContainerId, prefix::Prefix};
use gridvault_wire::{Fault, peer::Shard};
use parking_lot::Mutex;

use super::{STALL_TIMEOUT, containers::container_file};
use crate::{
    Node,
    local_map::LocalMap,
    store::{ChainFile, Edit, FileName, Store},
    tasks::Tasks,
    wait::within,
};

pub struct QuarantineMarks {
    store: Arc<Store>,
    map: Arc<LocalMap>,
    unnoted: Arc<Mutex<Unnoted>>,
    tasks: Tasks,
    write_lock: tokio::sync::Mutex<()>,
}

impl QuarantineMarks {
    /// Has the node report each mark that the disk has.
    pub(super) fn load(node: &Node, store: &Arc<Store>, tasks: &Tasks) -> Arc<Self> {
        let (map, unnoted, write_lock) = (node.map.clone(), node.unnoted.clone(), Default::default());
        let marks = Arc::new(Self { store: store.clone(), map, unnoted, tasks: tasks.clone(), write_lock });
        for name in store.volume.names() {
            if let FileName::Chain(chain, ChainFile::Quarantine(container, _)) = name {
                marks.unnoted.lock().add(chain, container);
                tasks.spawn(marks.clone().remove_once_noted(name, chain, container));
            }
        }
        marks
    }

    /// Has the node report the containers, and puts a mark beside each file that the disk has of them.
    pub async fn add(self: &Arc<Self>, shard: Shard, containers: &[ContainerId]) -> Result<(), Fault> {
        containers.iter().for_each(|container| self.unnoted.lock().add(shard.prefix, *container));
        let _write_lock = within(STALL_TIMEOUT, "the disk", self.write_lock.lock()).await?;
        for &container in containers {
            let has = |chain, file| self.store.volume.length(FileName::Chain(chain, file)).is_some();
            let file = ChainFile::Quarantine(container, shard.slot);
            let beside = shard.prefix.lineage().find(|chain| has(*chain, ChainFile::Container(container, shard.slot)));
            if let Some(chain) = beside.filter(|chain| !has(*chain, file)) {
                let (name, _reservation) = (FileName::Chain(chain, file), self.store.reserve_for_log_commit(1, true)?);
                // The children of a split share the file, and so its mark.
                self.unnoted.lock().add(chain, container);
                self.store.commit(vec![Edit::SetLength { name, length: 0 }]).await?;
                self.tasks.spawn(self.clone().remove_once_noted(name, chain, container));
            }
        }
        Ok(())
    }

    /// A file that was truncated is seldom the only one, and the next mount shows them all.
    pub async fn check_lengths(&self, shard: Shard, containers: &[ContainerId]) {
        let file = |id: &ContainerId| container_file(&self.store.volume, shard.prefix, *id, shard.slot);
        self.store.check_lengths(containers.iter().filter_map(file).collect()).await;
    }

    async fn remove_once_noted(self: Arc<Self>, name: FileName, chain: Prefix, container: ContainerId) {
        let is_noted = |map: &_| {
            let mut unnoted = self.unnoted.lock();
            unnoted.follow(map);
            !unnoted.contains(chain, container)
        };
        self.map.wait_until(is_noted).await;
        let _write_lock = self.write_lock.lock().await;
        // A mark that stays costs only another check, after the next mount.
        drop(self.store.remove(name).await);
    }
}
