//! Answering a leader's survey: which containers and log this disk has for a slot, when each was last verified, and
//! whether the disk still works.

use std::{sync::Arc, time::Duration};

use gridvault_protocol::{manifest::ContainerId, map::Mount, survey::DiskState};
use gridvault_wire::{
    Fault,
    peer::{CheckDisk, Held, Inventory, TakeInventory},
    roll_call::{Paced, READ_EVERY},
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use super::{
    claims::Claims,
    containers::{Checks, Known},
    read_queue::ReadQueue,
    replicas::Replicas,
    sweep::Sweeper,
};
use crate::{
    store::{ChainFile, FileName, Store, Volume},
    wait::SharedCheck,
};

/// A stalled disk holds only this many requests for a check of its device, and turns the rest away.
const DEVICE_CHECKS_AT_ONCE: usize = 256;
/// How long a failed disk has to show that it still answers reads.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A roll call has a disk read once this long has passed since its last sync. Until then it waits for the next.
const SYNC_WAIT: Duration = Duration::from_millis(50);
/// A disk that has rested may read so many times for roll calls before it has earned that.
const SPARE_READS: u32 = 1;
/// A sync does not show that a disk answers reads, or that its files are still there.
const BUSY_DISK_READS_EVERY: Duration = Duration::from_secs(5);

pub struct InventoryReader {
    store: Arc<Store>,
    replicas: Arc<Replicas>,
    reads: Arc<ReadQueue>,
    claims: Arc<Claims>,
    checks: Arc<Checks>,
    sweeper: Arc<Sweeper>,
    device_check: SharedCheck,
    device_check_places: Semaphore,
    roll_call_check: Paced<bool>,
    /// When the last of those reads showed the disk to work. `None` if it did not.
    last_read: Mutex<Option<Instant>>,
}

impl InventoryReader {
    pub(super) fn new(
        store: &Arc<Store>,
        replicas: &Arc<Replicas>,
        reads: &Arc<ReadQueue>,
        claims: &Arc<Claims>,
        checks: &Arc<Checks>,
        sweeper: &Arc<Sweeper>,
    ) -> Self {
        Self {
            store: store.clone(),
            replicas: replicas.clone(),
            reads: reads.clone(),
            claims: claims.clone(),
            checks: checks.clone(),
            sweeper: sweeper.clone(),
            device_check: SharedCheck::default(),
            device_check_places: Semaphore::new(DEVICE_CHECKS_AT_ONCE),
            roll_call_check: Paced::default(),
            last_read: Mutex::default(),
        }
    }

    pub async fn take_inventory(&self, TakeInventory(shard): TakeInventory) -> Result<Inventory, Fault> {
        self.claims.claim(&shard).await?;
        let (mount, spare_bytes) = (self.store.mount, self.store.spare_bytes());
        let disk = self.disk_state().await;
        let (free_percent, room) = (self.store.free_percent(), self.store.room());
        let mut inventory = Inventory { disk, spare_bytes, free_percent, room, ..Inventory::empty(mount) };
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
                    let Known { checked, has_holes } = known.get(&id).copied().unwrap_or_default();
                    let is_kept_for_others = self.sweeper.keeps_for_others(FileName::Chain(chain, file), shard.prefix);
                    let has_side_files =
                        !marks.is_empty() && !self.store.volume.side_files(FileName::Chain(chain, file)).is_empty();
                    let held =
                        Held { length, checked, shared, is_kept_for_others, has_holes, has_gap: false, has_side_files };
                    inventory.containers.entry(id).or_insert_with(|| up_to_gap(held, marks, id, slot));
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
        self.check_device().await.map(|()| self.store.mount)
    }

    /// Succeeds if the disk has not failed, and answers a read that begins after the call. Writers wait for this, so it
    /// does not queue behind restores.
    pub async fn check_device(&self) -> Result<(), Fault> {
        let _place = self.device_check_places.try_acquire().map_err(|_| Fault::NotNow("the disk is stalled".into()))?;
        let works = |volume: &Volume| Ok(volume.works());
        let works = self.device_check.run(|_| async { self.store.run(works).await == Ok(true) }).await;
        works.then_some(()).ok_or_else(|| Fault::NotNow("the disk has failed, or answers no read".into()))
    }

    /// Like [`Self::check_device`], for a roll call. However many there are, the disk reads for them at a bounded rate.
    /// A busy disk shows by its next sync that it works, and reads only now and then.
    pub async fn check_device_in_turn(&self) -> bool {
        let Ok(_place) = self.device_check_places.try_acquire() else { return false };
        let may_sync = self.last_read.lock().is_some_and(|at| at.elapsed() < BUSY_DISK_READS_EVERY);
        let check = async |_| {
            let works = self.check_device().await.is_ok();
            *self.last_read.lock() = works.then(Instant::now);
            works
        };
        let read = async {
            if may_sync {
                sleep(SYNC_WAIT.saturating_sub(self.store.idle_for())).await;
            }
            self.roll_call_check.run(READ_EVERY, SPARE_READS, check).await
        };
        tokio::select! {
            biased;
            () = self.store.next_sync(), if may_sync => self.store.volume.failure().is_none(),
            works = read => works,
        }
    }
}

/// A file counts only as far as its first gap. `files` has its chain's marks of gaps, in order.
fn up_to_gap(held: Held, files: &[(ChainFile, u64)], container: ContainerId, slot: u8) -> Held {
    match files.get(files.partition_point(|(file, _)| *file < ChainFile::Gap(container, slot, 0))) {
        Some(&(ChainFile::Gap(id, of, offset), _)) if (id, of) == (container, slot) && offset < held.length => {
            Held { length: offset, has_gap: true, ..held }
        }
        _ => held,
    }
}
