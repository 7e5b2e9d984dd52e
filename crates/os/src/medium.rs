//! Lets a reader see what a drive holds, and not what the page cache says.
//!
//! The two differ after a write-back that has failed, whose pages count as clean, and when a device has been written to by
//! another way, as through a partition or from another host.

use std::{fs::File, ops::Range};

use rustix::{
    fs::{Advice, fadvise},
    io::Errno,
};

use crate::{FileSystem, absent_ranges, stalls::step};

const WINDOW_BYTES: u64 = 1 << 30;

/// Drops the cache of a file or a device, and returns the parts of `range` for which that has failed, in order. Those are
/// mapped, or dirty, so sync first. `range` begins at a multiple of the page size.
pub fn drop_cache(file: &File, is_device: bool, range: Range<u64>) -> Vec<Range<u64>> {
    if !is_device && FileSystem::of(file) == FileSystem::Memory {
        return Vec::new();
    }
    let _ = fadvise(file, 0, None, Advice::DontNeed);
    let mut cached = Vec::new();
    for start in range.clone().step_by(WINDOW_BYTES as usize) {
        step();
        let end = range.end.min(start + WINDOW_BYTES);
        let absent = match absent_ranges(file, start, (end - start) as usize) {
            // What cannot be mapped is read past the cache.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::NODEV) => continue,
            absent => absent.unwrap_or_default(),
        };
        let starts = [start].into_iter().chain(absent.iter().map(|absent| absent.end));
        let parts = starts.zip(absent.iter().map(|absent| absent.start).chain([end]));
        cached.extend(parts.map(|(start, end)| start..end).filter(|part| !part.is_empty()));
    }
    cached
}
