//! The free space that can really be used: no more than there are inodes for, and on Btrfs close to the truth.
//!
//! Btrfs counts what has been written or deleted only at its next transaction, half a minute later, however often the
//! files are synced. By then a compaction would have overrun any reserve, or waited in vain for the space that it freed.

use std::{
    fs::File,
    io,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use gridvault_platform::Space;
use nix::sys::{
    statfs::{BTRFS_SUPER_MAGIC, fstatfs},
    statvfs::fstatvfs,
};
use parking_lot::Mutex;

/// The free space may be off by `1 / N` of itself, or by [`LEAST_BYTES`]. So a roomy disk hardly ever waits for it.
const SHARE_OF_FREE: u64 = 16;
/// So many free blocks are not reported, or a 64th of a tiny file system.
const SPARE_BLOCKS: u64 = 32;
const LEAST_BYTES: u64 = 64 << 10;
/// So many free inodes are worth all of a small file system, and 8 GiB of a large one.
const AMPLE_INODES: u64 = 4096;

pub(crate) struct Settling {
    lags: bool,
    /// The bytes that have been written or deleted since the last transaction that was asked for.
    unsettled_bytes: AtomicU64,
    under_way: Mutex<()>,
}

impl Settling {
    pub fn new(folder: &File) -> Self {
        let lags = fstatfs(folder).is_ok_and(|it| it.filesystem_type() == BTRFS_SUPER_MAGIC);
        Self { lags, unsettled_bytes: AtomicU64::new(0), under_way: Mutex::new(()) }
    }

    pub fn note(&self, bytes: u64) {
        self.unsettled_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn space(&self, folder: &File) -> io::Result<Space> {
        let space = reported_space(folder)?;
        let tolerated = LEAST_BYTES.max(space.free_bytes / SHARE_OF_FREE);
        if !self.lags || self.unsettled_bytes.load(Relaxed) < tolerated {
            return Ok(space);
        }
        let _alone = self.under_way.lock();
        let bytes = self.unsettled_bytes.load(Relaxed);
        if bytes >= tolerated {
            // A write that has failed is reported by the sync of its own file.
            _ = rustix::fs::syncfs(folder);
            self.unsettled_bytes.fetch_sub(bytes, Relaxed);
        }
        reported_space(folder)
    }
}

fn reported_space(folder: &File) -> io::Result<Space> {
    let counts = fstatvfs(folder)?;
    let unit = counts.fragment_size();
    // Writes are reserved in bytes, but each file and folder takes whole blocks.
    let free_blocks = counts.blocks_available().saturating_sub(SPARE_BLOCKS.min(counts.blocks() / 64));
    let (total_bytes, free_bytes) = (counts.blocks() * unit, free_blocks * unit);
    let worth_of_inodes = worth_of_inodes(counts.files_available(), counts.files(), total_bytes);
    Ok(Space { total_bytes, free_bytes: free_bytes.min(worth_of_inodes), max_free_bytes: worth_of_inodes })
}

/// Space is of no use without inodes, and compaction needs a reserve of both. So each free inode stands for its share
/// of the bytes, or for more if the file system has so many that a reserve of a few hundred will do.
fn worth_of_inodes(free: u64, total: u64, total_bytes: u64) -> u64 {
    // A file system that makes inodes as it needs them may report none at all.
    let Some(share) = total_bytes.checked_div(total) else { return u64::MAX };
    free.saturating_mul(share.max(total_bytes.min(8 << 30) / AMPLE_INODES))
}
