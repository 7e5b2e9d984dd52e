//! Free space: when a disk counts as full, and which writes may still use its reserve (R13).
//!
//! A write must be refused before it can fail with ENOSPC, since that fails the disk until it is mounted
//! again. Every large write therefore makes a *reservation* first, which must leave some space free. The more a kind of
//! write helps to free space, the less it has to leave. Other programs heed no reservation. When they take the last of
//! the space, the journal goes on in its [`overflow`].

use std::io;

use gridvault_protocol::survey::Room;
use gridvault_wire::Fault;

use super::{FileName, Store, Volume, journal::overflow, volume::Reservation};

/// Each kind of write must leave `1 / N` of the file system's [`scale`] free.
const LEFT_BY_BACKUPS: u64 = 8;
const LEFT_BY_REPAIRS: u64 = 12;
pub(super) const LEFT_BY_BATCHES: u64 = 16;
const LEFT_BY_GROWTH: u64 = 16;
pub(super) const LEFT_BY_CONTAINERS: u64 = 32;
const LEFT_BY_CHECKPOINTS: u64 = 64;
const LEFT_BY_LOGS: u64 = 1024;
/// Repairs that are not critical, and moves, leave backups `1 / N` of what the disk holds when full.
const KEPT_FOR_BACKUPS: u64 = 32;
/// The file system itself needs some space for any write.
pub(super) const LEFT_BY_COMMITS: u64 = 2048;
/// Enough to tell whether a file system gives out space at all.
const PROBE_BYTES: u64 = 64 << 10;

/// The size of which a disk's margins are shares. They hold things of a fixed size, such as containers, batches and
/// segments of the journal, so they grow more slowly than the disk does.
pub(super) fn scale(total_bytes: u64) -> u64 {
    total_bytes.min((total_bytes / 2).clamp(2 << 30, 8 << 30))
}

/// What backups leave of a disk's capacity. Beyond the margins, it lets a large disk take part in critical repairs.
fn reserve(capacity_bytes: u64) -> u64 {
    (scale(capacity_bytes) / LEFT_BY_BACKUPS).max(capacity_bytes / 32)
}

pub(super) fn is_lack_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// This fault ends the term. The next term begins by asking how much space is free.
pub(super) fn no_room_for_batch() -> Fault {
    Fault::Disk("it has no room for the batch".into())
}

impl Volume {
    /// Whether commits must go to the overflow, as they do from now on if the file system lacks these `bytes`.
    pub(super) fn overflows_with(&self, bytes: usize) -> bool {
        if self.free_bytes_beyond(LEFT_BY_COMMITS) <= bytes as u64 {
            self.overflow_if_possible();
        }
        self.is_overflowing()
    }

    pub(super) fn overflow_if_possible(&self) {
        if overflow::capacity(self) > 0 {
            self.set_overflowing(true);
        }
    }

    /// Whether the file system gives out space for commits. It tries that with `draft`.
    pub(super) fn takes_commits(&self, draft: FileName) -> bool {
        self.can_allocate(draft, PROBE_BYTES.min(self.space().total_bytes / LEFT_BY_COMMITS).max(1))
    }

    /// It takes far more space to end an overflow than to begin one, so that a disk does not go back and forth.
    pub(super) fn has_room_to_end_overflow(&self, draft: FileName) -> bool {
        self.measure_space();
        let needed = self.overlay().weight() + self.margin(LEFT_BY_LOGS);
        self.free_bytes_beyond(LEFT_BY_LOGS) > needed && self.can_allocate(draft, needed)
    }

    /// What is preallocated never comes back. So once a disk has an overflow, that grows no further than a repair may.
    pub(super) fn has_room_to_preallocate(&self, bytes: u64) -> bool {
        let room = match overflow::capacity(self) {
            0 => self.free_bytes_beyond(LEFT_BY_CHECKPOINTS),
            _ => self.room_for_repair(),
        };
        !self.is_overflowing() && room > bytes
    }

    /// A checkpoint may take compaction's room, so repair leaves it room of its own.
    fn room_for_repair(&self) -> u64 {
        self.free_bytes_beyond(LEFT_BY_REPAIRS).saturating_sub(self.state_bytes())
    }

    /// Allocates what the disk will need if other programs fill its file system. Only one job may do so at a time.
    pub(super) fn preallocate(&self) {
        overflow::allocate(self, false);
        self.adjust_ballast();
    }
}

impl Store {
    /// A file system may be enlarged while it is mounted, and may be smaller than its part of the node's `capacity`.
    pub(super) fn capacity_bytes(&self) -> u64 {
        self.most_bytes.unwrap_or(u64::MAX).min(self.volume.space().total_bytes)
    }

    pub(super) async fn measure_space(&self) {
        self.measure_space_for(0).await;
    }

    /// Also gives up the ballast that these `bytes` and the tails need, to learn whether that really frees space.
    async fn measure_space_for(&self, bytes: u64) {
        let measure = move |volume: &Volume| {
            if bytes > 0 || volume.has_tails() {
                volume.make_room(bytes);
            }
            volume.measure_space();
            Ok(())
        };
        drop(self.run(measure).await);
    }

    /// Whether only the reserve is left. The reserve is for records, checkpoints and compaction, so that a full grid
    /// can still free space (R13).
    pub fn is_full(&self) -> bool {
        self.bytes_until_full().is_none()
    }

    /// See [`gridvault_protocol::survey::Inventory::free_percent`].
    pub fn free_percent(&self) -> u8 {
        // Compaction's copies and the journal come and go, and must not fill the disk meanwhile.
        let passing = (reserve(self.capacity_bytes()) / 2).min(4 << 30);
        let free = u128::from(self.bytes_until_full().unwrap_or(0).saturating_sub(passing));
        (100 * free / (free + u128::from(self.volume.used_bytes())).max(1)) as u8
    }

    /// What the disk's files may grow to, so that it is not full even with two segments of the journal. Moves are
    /// planned by this.
    pub(super) fn limit_bytes(&self) -> u64 {
        self.counted_bytes() + self.bytes_until_full().unwrap_or(0).saturating_sub(self.journal_bytes())
    }

    /// Two segments of a disk that is nearly full.
    fn journal_bytes(&self) -> u64 {
        2 * (self.capacity_bytes() / 64).min(self.limits.segment_bytes)
    }

    /// What counts against the capacity. The reserve holds the journal, or a disk would be full only while it takes backups.
    fn counted_bytes(&self) -> u64 {
        // Repairs must still have room on a disk that is just full.
        let held = self.journal_bytes().min(reserve(self.capacity_bytes()) / 4);
        self.volume.used_bytes().saturating_sub(self.volume.passing_bytes().min(held))
    }

    /// For round results that name every block, which all chains get at once, and for one chain's new checkpoint beside its
    /// old one. A checkpoint that finds no room gives back what it took, and waits. With small blocks, this can be half the disk.
    fn headroom_for_state(&self) -> u64 {
        self.volume.state_bytes() + self.volume.largest_state_bytes()
    }

    /// In the file system, compaction's copies share that room. They may exceed the capacity.
    pub(super) fn headroom_bytes(&self) -> u64 {
        (self.headroom_for_state() + self.volume.margin(LEFT_BY_CONTAINERS)).min(2 * self.volume.state_bytes())
    }

    fn bytes_until_full(&self) -> Option<u64> {
        let reserve = reserve(self.capacity_bytes());
        let (headroom, space) = (self.headroom_bytes(), self.volume.space());
        let kept = reserve.max(reserve / 2 + self.headroom_for_state());
        let of_capacity = self.capacity_bytes().checked_sub(self.counted_bytes() + kept);
        let of_file_system = space.free_bytes.checked_sub(self.volume.margin(LEFT_BY_BACKUPS) + headroom);
        of_capacity.min(of_file_system).filter(|_| !self.volume.is_overflowing())
    }

    /// Only work that leaves the disk no fuller may exceed its capacity.
    pub fn room(&self) -> Room {
        let (room, left) = (self.room_in_file_system(), self.capacity_bytes().saturating_sub(self.volume.used_bytes()));
        let beyond = |share| left.saturating_sub(self.volume.margin(share).min(scale(self.capacity_bytes()) / share));
        // A repair that cannot be finished must not stop backups. On a disk that is full anyway, it has none to stop.
        let beside_backups =
            self.bytes_until_full().map(|left| left.saturating_sub(self.limit_bytes() / KEPT_FOR_BACKUPS));
        Room {
            repair: room.repair.min(beyond(LEFT_BY_REPAIRS)).min(beside_backups.unwrap_or(u64::MAX)),
            growth: room.growth.min(beyond(LEFT_BY_GROWTH)),
            ..room
        }
    }

    pub fn room_in_file_system(&self) -> Room {
        let beyond = |share| self.volume.free_bytes_beyond(share);
        // Without room for a checkpoint no log is trimmed, and no round of garbage collection could ever free space.
        let growth = beyond(LEFT_BY_GROWTH).min(beyond(LEFT_BY_CHECKPOINTS).saturating_sub(self.volume.state_bytes()));
        Room { repair: self.volume.room_for_repair(), growth, compaction: beyond(LEFT_BY_CONTAINERS) }
    }

    /// The most that one segment of the journal may take. Two such take a quarter of the free space, or fit into the
    /// reserve.
    pub(super) fn room_for_segment(&self) -> u64 {
        let free = self.capacity_bytes().saturating_sub(self.volume.used_bytes()).min(self.volume.space().free_bytes);
        (self.capacity_bytes() / 64).max(free / 8)
    }

    /// Whether a checkpoint of so many `bytes` should be written anew, and not get another run. What that run supersedes
    /// would count three times against a disk that is nearly full, and could keep it full for good.
    pub fn must_merge_runs(&self, bytes: u64) -> bool {
        self.bytes_until_full() < Some(2 * bytes) && self.volume.free_bytes_beyond(LEFT_BY_CHECKPOINTS) > 2 * bytes
    }

    /// How many bytes batches may take and still leave the headroom for a checkpoint. It is 0 only if the disk is full.
    pub fn spare_bytes(&self) -> u64 {
        let spare = self.volume.free_bytes_beyond(LEFT_BY_BATCHES).saturating_sub(self.headroom_bytes());
        if self.is_full() { 0 } else { spare.max(1) }
    }

    /// Reserves space for a batch of fragments. This is needed because leaders learn that a disk is full only from the
    /// reply to their next batch, and all of them may send a batch at once.
    pub fn reserve_for_batch(&self, bytes: usize) -> Result<Reservation, Fault> {
        // Twice the size, since the batch may be written to the journal as well as to its files.
        match self.volume.reserve(2 * bytes as u64, LEFT_BY_BATCHES) {
            Ok(reservation) => Ok(reservation),
            Err(_) if self.is_full() => Err(no_room_for_batch()),
            // No other write holds a reservation, so waiting would not help. The batch may dig deeper into the reserve.
            Err(reservation) if reservation.is_alone => {
                drop(reservation);
                self.volume.reserve(2 * bytes as u64, LEFT_BY_CONTAINERS).map_err(|_| no_room_for_batch())
            }
            Err(_) => Err(Fault::NotNow("other batches may take the disk's last room".into())),
        }
    }

    /// `share` picks the part of the disk's [`Room`] that the container may use.
    pub async fn reserve_for_container(&self, bytes: usize, share: impl Fn(Room) -> u64) -> Result<Reservation, Fault> {
        self.measure_space_for(bytes as u64).await;
        self.volume.reserve_within(bytes as u64, || share(self.room())).map_err(|_| {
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

    pub async fn check_room_for_checkpoint(&self, bytes: u64) -> Result<(), Fault> {
        self.measure_space().await;
        let fits = bytes <= self.volume.free_bytes_beyond(LEFT_BY_CHECKPOINTS);
        fits.then_some(()).ok_or_else(|| Fault::NotNow("the disk has no room for a checkpoint".into()))
    }

    /// Nothing can be deleted without writing to the log, so a log may take all but what promises and maps need.
    pub fn reserve_for_log(&self, bytes: usize) -> Result<Reservation, Fault> {
        self.volume.reserve(2 * bytes as u64, LEFT_BY_LOGS).map_err(|_| {
            gridvault_protocol::mark("a log that has no room");
            Fault::NotNow("the disk has no room for a log".into())
        })
    }

    /// Like [`Self::reserve_for_log`], for a commit, which may go to the overflow and then needs no reservation. One
    /// that `is_needed_for_reads` begins an overflow rather than wait for space.
    pub fn reserve_for_log_commit(
        &self,
        bytes: usize,
        is_needed_for_reads: bool,
    ) -> Result<Option<Reservation>, Fault> {
        if self.volume.overflows_with(0) {
            return Ok(None);
        }
        match self.reserve_for_log(bytes) {
            Err(_) if is_needed_for_reads && (bytes as u64) < overflow::capacity(&self.volume) / 2 => {
                self.volume.overflow_if_possible();
                Ok(None)
            }
            reserved => reserved.map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn r13_a_larger_disk_has_no_smaller_reserve_and_no_larger_share_in_it() {
        let sizes = Vec::from_iter((1..2000u64).map(|step| step.pow(3) << 12));
        for pair in sizes.windows(2) {
            let share = |size: u64| reserve(size) as f64 / size as f64;
            assert!(reserve(pair[0]) <= reserve(pair[1]) && share(pair[0]) >= share(pair[1]), "{pair:?}");
        }
        assert_eq!([1 << 30, 4 << 30, 16 << 30, 1 << 40].map(reserve), [128 << 20, 256 << 20, 1 << 30, 32 << 30]);
    }
}
