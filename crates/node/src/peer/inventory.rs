//! Answering a leader's survey: which containers and log this disk has for a slot, when each was last verified, and
//! whether the disk still works.

use std::{sync::Arc, time::Duration};

use gridvault_protocol::{manifest::ContainerId, map::Mount, survey::DiskState};
use gridvault_wire::{
    Fault,
    peer::{CheckDisk, Held, Inventory, TakeInventory},
};
use tokio::time::timeout;

use super::{
    checks::{Checks, Known},
    claims::Claims,
    device_check::DeviceCheck,
    extent::Extent,
    read_queue::ReadQueue,
    replicas::Replicas,
    scrub_pass,
    sweep::Sweeper,
};
use crate::{
    Node,
    local_map::LocalMap,
    store::{ChainFile, FileName, Store},
};

/// How long a failed disk has to show that it still answers reads.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct InventoryReader {
    map: Arc<LocalMap>,
    store: Arc<Store>,
    replicas: Arc<Replicas>,
    reads: Arc<ReadQueue>,
    claims: Arc<Claims>,
    checks: Arc<Checks>,
    sweeper: Arc<Sweeper>,
    pub device: DeviceCheck,
}

impl InventoryReader {
    pub(super) fn new(
        node: &Node,
        store: &Arc<Store>,
        replicas: &Arc<Replicas>,
        reads: &Arc<ReadQueue>,
        claims: &Arc<Claims>,
        checks: &Arc<Checks>,
        sweeper: &Arc<Sweeper>,
    ) -> Self {
        Self {
            map: node.map.clone(),
            store: store.clone(),
            replicas: replicas.clone(),
            reads: reads.clone(),
            claims: claims.clone(),
            checks: checks.clone(),
            sweeper: sweeper.clone(),
            device: DeviceCheck::new(store),
        }
    }

    pub async fn take_inventory(&self, TakeInventory(shard): TakeInventory) -> Result<Inventory, Fault> {
        self.claims.claim(&shard).await?;
        let (mount, spare_bytes) = (self.store.mount, self.store.spare_bytes());
        let disk = self.disk_state().await;
        let (free_percent, room) = (self.store.free_percent(), self.store.room());
        let mut inventory = Inventory { disk, spare_bytes, free_percent, room, ..Inventory::empty(mount) };
        inventory.is_distrusted = self.store.is_distrusted(scrub_pass(&self.map));
        let known = self.checks.of(&shard);
        for chain in shard.prefix.lineage() {
            let files = self.store.volume.files_of(chain);
            // These follow the containers, and there are seldom any.
            let marks =
                &files[files.partition_point(|(file, _)| *file < ChainFile::Gap(ContainerId::default(), 0, 0))..];
            for &(file, length) in &files {
                if let ChainFile::Container(id, slot) = file
                    && slot == shard.slot
                {
                    let (length, shared) = (length.try_into().unwrap_or(u32::MAX), chain != shard.prefix);
                    let Known { checked, has_holes, has_rot, awaits_room } =
                        known.get(&id).copied().unwrap_or_default();
                    let is_kept_for_others = self.sweeper.keeps_for_others(FileName::Chain(chain, file), shard.prefix);
                    let (has_side_files, has_mark_of_rot) = match marks {
                        [] => (false, false),
                        _ => self.kinds_of_side_files(FileName::Chain(chain, file)),
                    };
                    let held = Held {
                        length,
                        parity_four: 0,
                        checked,
                        shared,
                        is_kept_for_others,
                        is_kept_for_damage: shared && self.sweeper.keeps_for_damage(chain, id),
                        has_holes,
                        has_gap: false,
                        has_side_files,
                        has_rot: has_rot || (has_mark_of_rot && checked.is_none()),
                        awaits_room,
                    };
                    inventory.containers.entry(id).or_insert_with(|| match marks {
                        [] => held,
                        _ => within(held, Extent::of(&self.store.volume, FileName::Chain(chain, file))),
                    });
                }
            }
        }
        if let Ok(replica) = self.replicas.get(shard.prefix) {
            inventory.joined = replica.check_joined(shard.term).is_ok();
            let log = replica.log();
            let checked = replica.status.lock().checked;
            inventory.log_checked = checked.filter(|_| log.has_base(&self.store.volume, shard.prefix));
            inventory.log_bytes = log.bytes();
            inventory.checkpoint = log.base.map(|base| base.weight()).unwrap_or_default();
        }
        Ok(inventory)
    }

    /// Whether the file has one with fragments, and whether it has an empty one, which marks rot.
    fn kinds_of_side_files(&self, file: FileName) -> (bool, bool) {
        let volume = &self.store.volume;
        let (empty, others): (Vec<_>, _) =
            volume.side_files(file).into_iter().partition(|it| volume.length(*it) == Some(0));
        (!others.is_empty(), !empty.is_empty())
    }

    async fn disk_state(&self) -> DiskState {
        if self.store.volume.failure().is_none() {
            return DiskState::Working;
        }
        // A failed device may hang, and the leader's survey must not wait for it.
        match timeout(PROBE_TIMEOUT, self.reads.run(|volume| Ok(volume.answers_reads()))).await {
            Ok(Ok(true)) => DiskState::Readable,
            _ => DiskState::Dead,
        }
    }

    /// Succeeds if the disk still answers reads. A leader asks this before it releases another disk's copies (R11).
    pub async fn check_disk(&self, CheckDisk(shard): CheckDisk) -> Result<Mount, Fault> {
        if shard.is_owners(&self.claims.claim(&shard).await?) {
            self.replicas.get(shard.prefix)?.check_joined(shard.term)?;
        }
        // Shared, since a drain has all leaders ask at once, and a read for each would outlast their patience for good.
        self.device.by_read_in_turn().await.map(|()| self.store.mount)
    }
}

/// A file counts only as far as its marks say.
fn within(held: Held, extent: Extent) -> Held {
    let length = extent.for_all();
    Held { length, parity_four: extent.parity_four, has_gap: length < extent.end, ..held }
}
