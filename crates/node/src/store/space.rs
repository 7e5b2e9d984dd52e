//! Free space: when a disk counts as full, and which writes may still use its reserve (R13).
//!
//! A write must be refused before it can fail with ENOSPC, since a failed disk deletes nothing and so never regains
//! space. Every large write therefore makes a *reservation* first, which must leave some space free. The more a kind of
//! write helps to free space, the less it has to leave.

use std::io;

use gridvault_wire::Fault;

use super::{Store, Volume, is_resource_exhaustion, volume::Reservation};

/// Each kind of write must leave `1 / N` of the file system free. See [`Volume::free_bytes_beyond`].
const LEFT_BY_BATCHES: u64 = 16;
pub(super) const LEFT_BY_CONTAINERS: u64 = 32;
const LEFT_BY_CHECKPOINTS: u64 = 64;
const LEFT_BY_LOGS: u64 = 1024;

/// Whether an error tells of a shortage of space, descriptors or memory, and so says nothing against the device.
pub fn may_pass(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) || is_resource_exhaustion(error)
}

impl Store {
    pub(super) async fn measure_space(&self) {
        let measure = |volume: &Volume| {
            volume.measure_space();
            Ok(())
        };
        drop(self.run(measure).await);
    }

    /// Whether only the reserve is left. The reserve is for records, checkpoints and compaction, so that a full grid
    /// can still free space (R13).
    pub fn is_full(&self) -> bool {
        const GIB: u64 = 1 << 30;
        let reserve = (self.capacity_bytes / 8).min((self.capacity_bytes / 32).max(8 * GIB));
        // The headroom is for a new checkpoint beside the old one, and a round result that names every block. With
        // small blocks, it can be most of the disk.
        let (headroom, space) = (2 * self.volume.state_bytes(), self.volume.space());
        self.volume.used_bytes() + reserve.max(reserve / 2 + headroom) > self.capacity_bytes
            || space.free_bytes < GIB.min(space.total_bytes / 8) + headroom
    }

    /// The most that one segment of the journal may take. Two such take a quarter of the free space, or fit into the
    /// reserve.
    pub(super) fn room_for_segment(&self) -> u64 {
        let free = self.capacity_bytes.saturating_sub(self.volume.used_bytes()).min(self.volume.space().free_bytes);
        (self.capacity_bytes / 64).max(free / 8)
    }

    /// How many bytes batches may take and still leave the headroom for a checkpoint. It is 0 only if the disk is full.
    pub fn spare_bytes(&self) -> u64 {
        let spare = self.volume.free_bytes_beyond(LEFT_BY_BATCHES).saturating_sub(2 * self.volume.state_bytes());
        if self.is_full() { 0 } else { spare.max(1) }
    }

    /// Reserves space for a batch of fragments. This is needed because leaders learn that a disk is full only from the
    /// reply to their next batch, and all of them may send a batch at once.
    pub fn reserve_for_batch(&self, bytes: usize) -> Result<Reservation, Fault> {
        let no_space = || Fault::Disk("it has no room for the batch".into());
        // Twice the size, since the batch may be written to the journal as well as to its files.
        match self.volume.reserve(2 * bytes as u64, LEFT_BY_BATCHES) {
            Ok(reservation) => Ok(reservation),
            // This fault ends the term. The next term begins by asking how much space is free.
            Err(_) if self.is_full() => Err(no_space()),
            // No other write holds a reservation, so waiting would not help. The batch may dig deeper into the reserve.
            Err(reservation) if reservation.is_alone => {
                drop(reservation);
                self.volume.reserve(2 * bytes as u64, LEFT_BY_CONTAINERS).map_err(|_| no_space())
            }
            Err(_) => Err(Fault::NotNow("other batches may take the disk's last room".into())),
        }
    }

    /// A container may take more of the reserve than a batch, since compaction is what frees space.
    pub async fn reserve_for_container(&self, bytes: usize) -> Result<Reservation, Fault> {
        self.measure_space().await;
        self.volume.reserve(bytes as u64, LEFT_BY_CONTAINERS).map_err(|_| {
            gridvault_protocol::mark("a container that has no room");
            Fault::NotNow("the disk has no room for a container".into())
        })
    }

    pub fn reserve_for_checkpoint(&self, bytes: usize) -> Result<Reservation, Fault> {
        self.volume.reserve(bytes as u64, LEFT_BY_CHECKPOINTS).map_err(|_| {
            gridvault_protocol::mark("a checkpoint that has no room");
            Fault::NotNow("the disk has no room for a checkpoint".into())
        })
    }

    /// Nothing can be deleted without writing to the log, so a log may take all but what promises and maps need.
    pub fn reserve_for_log(&self, bytes: usize) -> Result<Reservation, Fault> {
        self.volume.reserve(2 * bytes as u64, LEFT_BY_LOGS).map_err(|_| {
            gridvault_protocol::mark("a log that has no room");
            Fault::NotNow("the disk has no room for a log".into())
        })
    }

    /// Whether the disk has failed for a reason that may have passed, so that a remount is worth trying. A failure of
    /// the device lasts until the node restarts.
    pub async fn may_recover(&self) -> bool {
        let Some(failure) = self.volume.failure().filter(|error| may_pass(error)) else { return false };
        if failure.kind() != io::ErrorKind::StorageFull {
            return true;
        }
        // The journal measures only after a commit that succeeds or while it is idle, and it may now be neither.
        self.measure_space().await;
        let space = self.volume.space();
        // Drafts count as free space, since a new mount begins by deleting them.
        let drafted = || self.volume.drafts().filter_map(|draft| self.volume.length(draft)).sum::<u64>();
        space.free_bytes + drafted() > (256 << 20).min(space.total_bytes / 64)
    }
}
