//! Reads a file on FUSE, and never passes on zeros that the kernel has made up.
//!
//! If a server answers a read with too few bytes, the kernel fills the rest of its cache's pages with zeros. A direct read
//! has no such pages, but the kernel silently finishes a short one through the cache. That leaves the read's last page
//! there. So what a direct read gives is the server's own if that page is not cached afterwards (journal 3920).

use std::{
    fs::File,
    io::{self, ErrorKind},
};

use memmap2::MmapOptions;
use nix::sys::resource::{UsageWho, getrusage};
use parking_lot::RwLock;
use rustix::{
    fs::{Advice, OFlags, fadvise, fcntl_getfl, fcntl_setfl},
    param::page_size,
};

use crate::absent_ranges;

/// Another program's reading may also have brought the page in.
const TRIES: usize = 4;

pub(crate) struct FuseReads {
    former_flags: OFlags,
    /// Held for writing to empty the cache, which would destroy the evidence of another thread's read.
    cache: RwLock<()>,
}

impl FuseReads {
    /// The flag is set after the opening, since many servers pass it on to a file that needs aligned buffers.
    pub fn begin(file: &File) -> Option<Self> {
        let former_flags = fcntl_getfl(file).ok()?;
        fcntl_setfl(file, former_flags | OFlags::DIRECT).ok()?;
        Some(Self { former_flags, cache: RwLock::default() })
    }

    /// Another program may share the open file, as with stdin.
    pub fn end(&self, file: &File) {
        let _ = fcntl_setfl(file, self.former_flags);
    }

    /// Fills `into` by `read`, which reads `file` at `offset`. Fails if the server keeps giving less than the kernel does.
    pub fn read(
        &self,
        file: &File,
        into: &mut [u8],
        offset: u64,
        mut read: impl FnMut(&mut [u8]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let is_in_doubt = |data: &[u8]| {
            ends_a_page_with_zero(data, offset) && is_cached(file, offset + data.len() as u64 - 1) != Some(false)
        };
        let shared = self.cache.read();
        let mut bytes = match read(into) {
            // The reads go on to a file system that wants them aligned, and keeps a cache of its own.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                self.end(file);
                read(into)?
            }
            outcome => outcome?,
        };
        if !is_in_doubt(&into[..bytes]) {
            return Ok(bytes);
        }
        drop(shared);
        let (_alone, forget) = (self.cache.write(), || fadvise(file, 0, None, Advice::DontNeed));
        for _ in 0..TRIES {
            // A page that some program has mapped stays, and so does one of a backing file. Neither tells of this read.
            let stays = |_| forget().is_ok() && is_cached(file, offset + bytes as u64 - 1) == Some(true);
            if (0..TRIES).all(stays) || !fcntl_getfl(file)?.contains(OFlags::DIRECT) {
                return Ok(bytes);
            }
            forget()?;
            bytes = read(into)?;
            if !is_in_doubt(&into[..bytes]) {
                return Ok(bytes);
            }
        }
        Err(short_read())
    }
}

pub(crate) fn short_read() -> io::Error {
    io::Error::other("its file system delivers fewer bytes than it has")
}

/// Zeros that are made up reach to the end of a page, or of the data.
fn ends_a_page_with_zero(data: &[u8], offset: u64) -> bool {
    let first_end = page_size() - 1 - (offset % page_size() as u64) as usize;
    data.iter().skip(first_end).step_by(page_size()).chain(data.last()).any(|&byte| byte == 0)
}

/// Whether the cache has the byte at `offset`. `None` if the file no longer has it. Asking may bring it in.
fn is_cached(file: &File, offset: u64) -> Option<bool> {
    let start = offset - offset % page_size() as u64;
    // A file that has no cache cannot be mapped.
    if !absent_ranges(file, start, 1).is_ok_and(|absent| absent.is_empty()) {
        return Some(false);
    }
    // For a user who may only read the file, `mincore` calls every page cached. To fault in one that is not takes a read.
    let reads = || getrusage(UsageWho::RUSAGE_THREAD).map(|usage| usage.major_page_faults()).ok();
    let (page, before) = (MmapOptions::new().offset(start).len(1).map_raw_read_only(file).ok()?, reads());
    match page.advise(memmap2::Advice::Random).and_then(|()| page.advise(memmap2::Advice::PopulateRead)) {
        Ok(()) => Some(reads() == before),
        // Before Linux 5.14.
        Err(error) if error.kind() == ErrorKind::InvalidInput => Some(true),
        Err(_) => None,
    }
}
