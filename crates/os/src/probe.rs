//! Reads that must be answered by the device, since they are the evidence that it works.
//!
//! Direct I/O alone does not ensure that. Linux may accept it and read from the page cache all the same: ext4 does with
//! `data=journal`, and Btrfs does for compressed data and for the small files that it keeps among its metadata. So a
//! read counts only if the kernel has charged it to the thread. Otherwise the [`Canary`] is read too.

use std::{
    fs::File,
    io::{self, ErrorKind},
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, OpenOptionsExt},
    },
};

use memmap2::MmapMut;
use nix::{
    fcntl::{PosixFadviseAdvice, posix_fadvise},
    libc::{EIO, O_DIRECT},
};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, openat};

use crate::reading::sectors_read;

const PAGE_BYTES: usize = 4096;

/// Reads the start of a file, past the cache if it can. Returns whether the device is known to have answered.
pub(crate) fn read_first_page(file: &File) -> io::Result<bool> {
    let direct = File::options().read(true).custom_flags(O_DIRECT).open(format!("/proc/self/fd/{}", file.as_raw_fd()));
    // The buffer must be a whole page. Btrfs reads from the cache into one that has never been touched.
    let mut page = MmapMut::map_anon(PAGE_BYTES)?;
    page.fill(1);
    let before = sectors_read();
    match direct.as_ref().unwrap_or(file).read_at(&mut page, 0) {
        Err(error) if error.kind() == ErrorKind::InvalidInput => file.read_at(&mut page, 0)?,
        outcome => outcome?,
    };
    Ok(sectors_read() != before)
}

/// Drops a file's pages from the cache, but for those that have yet to be written to the device.
pub(crate) fn evict(file: &File) {
    // It fails only for what is no regular file.
    let _ = posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
}

/// Like [`evict`], for bytes that have been appended. The cache keeps its last, partial piece for the next append, so the
/// range is widened to take in the piece that the append before has left.
pub(crate) fn release(file: &File, bytes: Range<u64>) {
    const LARGEST_PIECE_BYTES: u64 = 2 << 20;
    let whole = |offset: u64, unit: u64| (offset / unit * unit) as i64;
    let (start, end) = (whole(bytes.start, LARGEST_PIECE_BYTES), whole(bytes.end, PAGE_BYTES as u64));
    if start < end {
        let _ = posix_fadvise(file, start, end - start, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
    }
}

/// A file without a name, which is too long to lie among the metadata, never changes, and is of no use to anybody else.
/// So it can be evicted before each read. The disk's own files must not be: on a device that has failed, the cache has
/// all that can still be read of them.
pub(crate) struct Canary(Mutex<Option<File>>);

impl Canary {
    /// Makes the file at once if it can, since the file system may be full by the time that it is needed.
    pub fn new(folder: &File) -> Self {
        Self(Mutex::new(create(folder).ok()))
    }

    /// Fails if the device answers no read. Where there can be no such file, nothing is known against the device.
    pub fn read(&self, folder: &File) -> io::Result<()> {
        let mut canary = self.0.lock();
        let file = match &mut *canary {
            Some(file) => file,
            None => match create(folder) {
                Ok(file) => canary.insert(file),
                Err(error) if error.raw_os_error() == Some(EIO) => return Err(error),
                Err(_) => return Ok(()),
            },
        };
        evict(file);
        file.read_exact_at(&mut [0], 0)
    }
}

fn create(folder: &File) -> io::Result<File> {
    let file = File::from(openat(folder, ".", OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC, Mode::RUSR)?);
    // Random, so that no file system can compress it into its metadata.
    file.write_all_at(&rand::random::<[u8; 2 * PAGE_BYTES]>(), 0)?;
    file.sync_data().map(|()| file)
}
