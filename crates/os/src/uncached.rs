//! Reads a file and leaves the page cache as it was, so that a backup does not evict a server's working set.
//!
//! `mincore` notes which pages are absent, well before the kernel's read-ahead reaches them, and `fadvise` drops those
//! once they have been read. Direct I/O would be simpler, but it reads cached data from the disk again.
//!
//! `RWF_DONTCACHE`, since Linux 6.14, drops a page as it is read. That is cheaper for a small file, and works where
//! `mincore` tells nothing. But it leaves what is read ahead in vain: into a hole that is skipped, or into a range that
//! another thread has already read.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, IoSliceMut, Read},
    num::NonZero,
    ops::Range,
    os::unix::fs::FileExt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use memmap2::MmapOptions;
use parking_lot::Mutex;
use rustix::{
    fs::{Advice, FileType, Stat, fadvise, major},
    io::{Errno, ReadWriteFlags, preadv2},
};

use crate::{FileSystem, direct_reads::DirectReads, fuse_reads::FuseReads};

const RWF_DONTCACHE: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);
/// Absent pages are noted, and dropped, a window at a time. Concurrent reads are less than a window apart.
const WINDOW_BYTES: u64 = 32 << 20;
/// How many windows beyond a read are noted first. The kernel's read-ahead must not go further.
const WINDOWS_AHEAD: u64 = 3;

/// One thread reads a file of up to this size, in one piece.
const SMALL_BYTES: u64 = 2 << 20;

/// A regular file or a block device, to be read roughly from front to back, by any number of threads.
pub struct UncachedFile {
    file: File,
    bytes: u64,
    /// The file is small and has no holes, so nothing is read ahead in vain.
    is_read_at_once: bool,
    has_dontcache: AtomicBool,
    /// For each window that has been noted, the ranges that were not cached.
    absent: Mutex<BTreeMap<u64, Vec<Range<u64>>>>,
    /// If it is set, reads pass the cache by.
    direct: Option<DirectReads>,
    /// Only FUSE finishes a short direct read through the cache.
    fuse: Option<FuseReads>,
    /// FUSE then runs the driver of a local disk, such as ntfs-3g, which has no link that could break off.
    is_on_a_device: bool,
}

impl UncachedFile {
    /// `stat` and `kind` are the file's own. To ask for them again would slow a backup of small files down.
    pub fn new(file: File, stat: &Stat, kind: FileSystem) -> Self {
        let bytes = if FileType::from_raw_mode(stat.st_mode).is_file() { stat.st_size as u64 } else { u64::MAX };
        let is_read_at_once = bytes <= SMALL_BYTES.min(stat.st_blocks as u64 * 512);
        let is_a_share = matches!(kind, FileSystem::Fuse | FileSystem::Network | FileSystem::Smb);
        let direct = is_a_share.then(|| DirectReads::begin(&file)).flatten();
        let fuse = (kind == FileSystem::Fuse).then(FuseReads::default);
        let is_on_a_device = major(stat.st_dev) != 0;
        Self {
            is_on_a_device,
            file,
            bytes,
            is_read_at_once,
            has_dontcache: true.into(),
            absent: Mutex::default(),
            direct,
            fuse,
        }
    }

    pub fn of(file: File) -> io::Result<Self> {
        let (stat, kind) = (rustix::fs::fstat(&file)?, FileSystem::of(&file));
        Ok(Self::new(file, &stat, kind))
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    /// Like [`FileExt::read_at`].
    pub fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        match (&self.direct, &self.fuse) {
            (Some(direct), Some(fuse)) => return fuse.read_at(direct, &self.file, self.bytes, into, offset),
            (Some(direct), None) => return direct.read(&self.file, || self.file.read_at(into, offset)),
            (None, _) => {}
        }
        let has_dontcache = self.has_dontcache.load(Relaxed);
        let will_evict = !(self.is_read_at_once && has_dontcache) && self.move_to(offset / WINDOW_BYTES);
        if will_evict || !has_dontcache {
            return self.file.read_at(into, offset);
        }
        match preadv2(&self.file, &mut [IoSliceMut::new(into)], offset, RWF_DONTCACHE) {
            Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL) => {
                self.has_dontcache.store(false, Relaxed);
                self.read_at(into, offset)
            }
            outcome => Ok(outcome?),
        }
    }

    /// Whether all that has been read is known to be the file's own, and no zeros that the kernel has made up.
    pub fn is_proved(&self) -> bool {
        self.fuse.as_ref().is_none_or(|fuse| self.is_on_a_device || !fuse.is_unproved.load(Relaxed))
    }

    /// For an input that can be read only from front to back.
    pub fn into_stream(self) -> impl Read + Send {
        Stream { input: self, offset: 0 }
    }

    /// Notes the windows ahead of this one, and drops what was brought into those behind it. Returns whether any page
    /// nearby is known to have been absent.
    fn move_to(&self, window: u64) -> bool {
        let mut absent = self.absent.lock();
        for ahead in window..=window + WINDOWS_AHEAD {
            let start = ahead.saturating_mul(WINDOW_BYTES);
            if start < self.bytes {
                let bytes = WINDOW_BYTES.min(self.bytes - start) as usize;
                absent.entry(ahead).or_insert_with(|| absent_ranges(&self.file, start, bytes).unwrap_or_default());
            }
        }
        let passed: Vec<_> = absent.extract_if(..window.saturating_sub(1), |_, _| true).collect();
        let has_absent = absent.values().any(|ranges| !ranges.is_empty());
        drop(absent);
        self.evict(passed.iter().flat_map(|(_, ranges)| ranges));
        has_absent
    }

    fn evict<'a>(&self, ranges: impl Iterator<Item = &'a Range<u64>>) {
        for range in ranges {
            // This is only advice, so its failure does not fail a backup.
            let _ = fadvise(&self.file, range.start, NonZero::new(range.end - range.start), Advice::DontNeed);
        }
    }
}

impl Drop for UncachedFile {
    fn drop(&mut self) {
        self.evict(self.absent.lock().values().flatten());
        self.direct.iter().for_each(|direct| direct.end(&self.file));
    }
}

struct Stream {
    input: UncachedFile,
    offset: u64,
}

impl Read for Stream {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let mut file = &self.input.file;
        match (&self.input.direct, &self.input.fuse) {
            (Some(direct), Some(fuse)) => fuse.read_on(direct, file, into, self.offset),
            (Some(direct), None) => direct.read(file, || file.read(into)),
            (None, _) => file.read(into),
        }
        .inspect(|bytes| self.offset += *bytes as u64)
    }
}

/// Which of the `bytes` from `start` on are not in the page cache. `start` must be a multiple of the page size.
///
/// The kernel calls every page cached unless the caller owns the file or may write to it.
#[allow(unsafe_code)]
pub fn absent_ranges(file: &File, start: u64, bytes: usize) -> io::Result<Vec<Range<u64>>> {
    let page_bytes = rustix::param::page_size();
    let mapping = MmapOptions::new().offset(start).len(bytes).map_raw_read_only(file)?;
    let mut pages = vec![0u8; bytes.div_ceil(page_bytes)];
    // SAFETY: the mapping is `bytes` long and is never read, and `pages` has a byte for each of its pages.
    if unsafe { nix::libc::mincore(mapping.as_mut_ptr().cast(), bytes, pages.as_mut_ptr()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let mut end = start;
    let runs = pages.chunk_by(|a, b| a & 1 == b & 1).filter_map(|run| {
        let range = end..end + (run.len() * page_bytes) as u64;
        end = range.end;
        (run[0] & 1 == 0).then_some(range)
    });
    Ok(runs.collect())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rustix::fs::{OFlags, fcntl_getfl, fstat};

    use super::*;

    /// A local file stands in for the share's. It also refuses reads that are not aligned, as some shares do.
    #[test]
    fn nfs_and_smb_are_read_past_the_cache_and_at_any_offset() {
        for kind in [FileSystem::Network, FileSystem::Smb] {
            // The temporary folder may be in memory.
            let mut file = tempfile::tempfile_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
            file.write_all(b"a ledger").unwrap();
            let is_direct = || fcntl_getfl(&file).unwrap().contains(OFlags::DIRECT);
            let input = UncachedFile::new(file.try_clone().unwrap(), &fstat(&file).unwrap(), kind);
            assert!(is_direct());
            assert_eq!(crate::piece_at(&input, 2, 100).unwrap(), &b"ledger"[..]);
            drop(input);
            assert!(!is_direct());
        }
    }
}
