//! When a stamp may be believed on Linux.
//!
//! Linux updates a file's times when a write begins, not when its bytes land, and only to the clock's tick. Through
//! `mmap`, a write begins when a clean page is first dirtied. So before a file is read, the tick of its last change
//! must be over, its pages must be clean, and no `write` may be in progress. Nothing waits for a direct write, however
//! long it takes, so a file that may be open for writing keeps no stamp. In a snapshot there are no writers
//! to ask about. But btrfs tells where the data lies, which there is made part of the stamp.

use std::{
    collections::HashMap,
    ffi::OsStr,
    hash::{DefaultHasher, Hasher},
    io,
    os::fd::{AsFd, OwnedFd},
    thread,
    time::SystemTime,
};

use gridvault_os::{FileSystem, hash_extents, is_open_for_writing, uptime, write_back_pages};
use parking_lot::Mutex;
use rustix::fs::{OFlags, SeekFrom, fstat, seek, syncfs};

use super::{TICK, is_in_tick, wait_out_ticks};
use crate::{Stamp, Time, cursor::open, metadata::describe_stamp};

pub(crate) struct Stamps {
    /// For each device, when its `syncfs` began. `None` if its pages cannot be cleaned.
    cleaned: Mutex<HashMap<u64, Option<SystemTime>>>,
    /// When the machine started. No write that began earlier is still under way.
    booted: Time,
}

impl Stamps {
    /// Waits a tick if any file has only just changed.
    pub fn after_scan(has_a_fresh_stamp: bool) -> Self {
        let now = SystemTime::now();
        if has_a_fresh_stamp {
            thread::sleep(TICK);
        }
        Self { cleaned: Mutex::default(), booted: Time::of(now - uptime().1) }
    }

    /// Whether any write that begins from now on is sure to change the stamp that the file was `scanned` with.
    pub fn shows_new_writes(&self, scanned: Stamp, file: &OwnedFd, device: u64, kind: FileSystem) -> bool {
        let cleaned = *self.cleaned.lock().entry(device).or_insert_with(|| clean_pages(file));
        // An overlay may ignore a sync, or keep its files in memory.
        let is_clean = kind != FileSystem::Overlay || write_back_pages(file).is_ok();
        wait_for_writes(file);
        is_clean && cleaned.is_some_and(|when| !is_in_tick(scanned, when))
    }

    /// Whether a write may be in flight that has already moved the file's times. A server moves them as the data lands.
    pub fn may_have_late_writes(&self, scanned: Stamp, file: &OwnedFd, kind: FileSystem) -> bool {
        kind.is_local() && is_open_for_writing(file).unwrap_or(scanned.changed >= self.booted)
    }
}

/// Whether a local file whose pages may be dirty could change just now, and keep its `stamp`.
pub(crate) fn may_change_unseen(stamp: Stamp, file: &OwnedFd, kind: FileSystem) -> bool {
    is_in_tick(stamp, SystemTime::now()) || kind == FileSystem::Overlay || is_open_for_writing(file) != Some(false)
}

/// The stamp of a file in a snapshot of btrfs. It changes even if one write has been under way since an earlier snapshot.
pub(crate) fn with_extents(stamp: Stamp, directory: &OwnedFd, name: &OsStr) -> Option<Stamp> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY;
    let file = open(directory, name, flags | OFlags::NOATIME).or_else(|_| open(directory, name, flags)).ok()?;
    let mut hasher = DefaultHasher::new();
    hash_extents(&file, &mut hasher).ok()?;
    Some(Stamp { inode: stamp.inode ^ hasher.finish(), ..stamp })
}

/// Waits until a `write` that is under way has ended, and a new one is sure to change the file's times. This moves the
/// file's offset.
pub fn wait_for_changes(file: impl AsFd) -> io::Result<()> {
    wait_out_ticks([describe_stamp(&fstat(&file)?)]);
    wait_for_writes(file);
    Ok(())
}

/// Syncs the whole file system once. An `fsync` of each file would flush the disk each time, and could consume a write
/// error that a database needed to see.
fn clean_pages(file: &OwnedFd) -> Option<SystemTime> {
    let began = SystemTime::now();
    (FileSystem::of(file).keeps_true_times() && syncfs(file).is_ok()).then_some(began)
}

/// Waits for a `write` in progress. On ext4 and btrfs a read can overtake it, but `SEEK_DATA` cannot.
pub(crate) fn wait_for_writes(file: impl AsFd) {
    let _ = seek(file, SeekFrom::Data(0));
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn no_read_overtakes_a_write_that_has_moved_the_stamp() {
        const BYTES: usize = 32 << 20;
        // Use the test binary's folder, since the temporary folder may be in memory.
        let file = tempfile::tempfile_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        file.set_len(BYTES as u64).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        let (reader, mut last) = (file.try_clone().unwrap(), [0]);
        thread::scope(|scope| {
            scope.spawn(|| file.write_all_at(&vec![1; BYTES], 0).unwrap());
            while file.metadata().unwrap().modified().unwrap() == SystemTime::UNIX_EPOCH {}
            wait_for_writes(&reader);
            file.read_exact_at(&mut last, BYTES as u64 - 1).unwrap();
        });
        assert_eq!(last, [1]);
    }
}
