//! How much room a disk has, and for what (R13).
//!
//! A write must be refused before it fails, since a failed disk deletes nothing and so never has room again. Each is
//! therefore *reserved* first, against a floor that is lower the more that kind of write helps to free space.

use std::io;

use gridvault_wire::Fault;

use super::{Store, Volume, volume::Reservation};

/// Each kind of write leaves one part in so many of the file system free.
const LEFT_BY_BATCHES: u64 = 16;
pub(super) const LEFT_BY_CONTAINERS: u64 = 32;
const LEFT_BY_CHECKPOINTS: u64 = 64;
const LEFT_BY_LOGS: u64 = 1024;

impl Store {
    pub(super) async fn measure_space(&self) {
        let measure = |volume: &Volume| {
            volume.measure_space();
            Ok(())
        };
        drop(self.run(measure).await);
    }

    /// R13: the reserve is for records, checkpoints and rewrites, so that a full grid can still free space.
    pub fn is_full(&self) -> bool {
        const GIB: u64 = 1 << 30;
        let reserve = (self.capacity_bytes / 8).min((self.capacity_bytes / 32).max(8 * GIB));
        // With small blocks, this is most of the disk: a new checkpoint beside the old, and a round result on every
        // block.
        let (headroom, space) = (2 * self.volume.state_bytes(), self.volume.space());
        self.volume.used_bytes() + reserve.max(reserve / 2 + headroom) > self.capacity_bytes
            || space.free_bytes < GIB.min(space.total_bytes / 8) + headroom
    }

    /// What a batch may take and still leave the headroom for a checkpoint. It is 0 just when the disk is full.
    pub fn spare_bytes(&self) -> u64 {
        let spare = self.volume.room(LEFT_BY_BATCHES).saturating_sub(2 * self.volume.state_bytes());
        if self.is_full() { 0 } else { spare.max(1) }
    }

    /// Leaders hear that a disk is full only after their next batch, and all of them may send one at once.
    pub fn reserve_for_batch(&self, bytes: usize) -> Result<Reservation, Fault> {
        let no_room = || Fault::Disk("it has no room for the batch".into());
        // It may pass through the journal.
        match self.volume.reserve(2 * bytes as u64, LEFT_BY_BATCHES) {
            Ok(reservation) => Ok(reservation),
            // That ends the term, and the next begins by hearing how much room there is.
            Err(_) if self.is_full() => Err(no_room()),
            // No wait would help. It may take more of the reserve, but never more than there is.
            Err(reservation) if reservation.is_alone => {
                drop(reservation);
                self.volume.reserve(2 * bytes as u64, LEFT_BY_CONTAINERS).map_err(|_| no_room())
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

    /// Without its log a grid deletes nothing, so this leaves only enough for promises and maps.
    pub fn reserve_for_log(&self, bytes: usize) -> Result<Reservation, Fault> {
        self.volume.reserve(2 * bytes as u64, LEFT_BY_LOGS).map_err(|_| {
            gridvault_protocol::mark("a log that has no room");
            Fault::NotNow("the disk has no room for a log".into())
        })
    }

    /// Whether it failed only for want of space, and has some again. Any other failure lasts until a restart.
    pub fn may_recover(&self) -> bool {
        let for_space = self.volume.failure().is_some_and(|error| error.kind() == io::ErrorKind::StorageFull);
        let space = self.volume.space();
        // A new mount begins by deleting these.
        let drafted = || self.volume.drafts().filter_map(|draft| self.volume.length(draft)).sum::<u64>();
        for_space && space.free_bytes + drafted() > (256 << 20).min(space.total_bytes / 64)
    }
}
