//! The ballast: a file that holds part of the disk's reserve, so that other programs cannot take it (R13).
//!
//! It counts as free space, and shrinks just before a write needs what it holds. So a grid can delete, collect and
//! compact after another program has filled its file systems, unless that program takes what is freed too.

use super::{
    FileName, Volume,
    space::{LEFT_BY_BATCHES, LEFT_BY_COMMITS, LEFT_BY_CONTAINERS},
};

/// A file system with so much free space is not about to fill, and needs no ballast.
const ROOMY_BYTES: u64 = 8 << 30;
/// Besides room for a checkpoint, the ballast is at most `1 / N` of the disk's data, since many disks may share one file
/// system.
const SHARE_OF_DATA: u64 = 5;

impl Volume {
    pub(super) fn ballast_bytes(&self) -> u64 {
        self.length(FileName::Ballast).unwrap_or(0)
    }

    /// Brings the ballast to its size, if it is far off and there is space.
    pub(super) fn adjust_ballast(&self) {
        let _alone = self.changing_ballast.lock();
        let (bytes, free_bytes) = (self.ballast_bytes(), self.space().free_bytes);
        let for_containers = self.margin(LEFT_BY_BATCHES).min(self.used_bytes() / SHARE_OF_DATA);
        // A collection ends with a whole new checkpoint beside the old one.
        let wanted = for_containers + self.state_bytes().min(free_bytes / 2);
        if free_bytes < ROOMY_BYTES && wanted > bytes + bytes / 8 {
            // Less than a rewrite must leave free would be of no use.
            if self.free_bytes_beyond(LEFT_BY_CONTAINERS) > wanted && !self.is_overflowing() {
                self.allocate(FileName::Ballast, wanted);
            }
        } else if for_containers + self.state_bytes() < bytes / 2 {
            self.shrink_ballast_to(wanted);
        }
    }

    /// Gives up ballast until the file system has space for these `bytes` and for all other writes that are under way.
    pub(super) fn make_room(&self, bytes: u64) {
        if self.ballast_bytes() == 0 {
            return;
        }
        let _alone = self.changing_ballast.lock();
        self.measure_space();
        let margin = self.margin(LEFT_BY_COMMITS);
        let mut step = margin.max(1);
        while self.failure().is_none() && self.ballast_bytes() > 0 {
            let needed = bytes.max(self.reserved_bytes()) + margin + self.ballast_bytes();
            let Some(lacking) = needed.checked_sub(self.space().free_bytes) else { return };
            self.shrink_ballast_to(self.ballast_bytes().saturating_sub(lacking + step));
            // Another program may be taking it as fast as it is freed.
            step *= 2;
        }
    }

    /// A failure is remembered by the volume.
    fn shrink_ballast_to(&self, bytes: u64) {
        gridvault_protocol::mark("ballast that is given up");
        // Some file systems hand out freed blocks only after a sync.
        drop(self.set_length(FileName::Ballast, bytes).and_then(|()| self.sync(FileName::Ballast)));
        self.measure_space();
    }
}
