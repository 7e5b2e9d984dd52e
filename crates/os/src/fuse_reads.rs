//! Reads a file on FUSE, and does not pass on zeros that the kernel has made up.
//!
//! If a server answers a read with too few bytes, the kernel fills the rest of its cache's pages with zeros. A direct read
//! has no such pages, but the kernel silently finishes a short one through the cache. That leaves the read's last page
//! there. So what a direct read gives is the server's own if that page is not cached afterwards, and nobody has emptied the
//! cache meanwhile, as each opening of the file does. A *witness* tells of that: the file's first page, which stays mapped
//! until the cache is emptied (journal 3920).

use std::{
    ffi::c_long,
    fs::File,
    io::{self, ErrorKind, Read},
    num::NonZero,
    os::{fd::AsRawFd, unix::fs::FileExt},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use memmap2::{MmapOptions, MmapRaw};
use nix::sys::resource::{UsageWho, getrusage};
use parking_lot::Mutex;
use rustix::{
    fs::{Advice, OFlags, fadvise, fcntl_getfl},
    param::page_size,
};

use crate::{absent_ranges, direct_reads::DirectReads};

/// A read fails once its page has been found in the cache this often. Another program may have brought it in.
const MAX_SIGHTINGS: usize = 4;
/// Without a witness, a read is believed once its page has been absent this often.
const LOOKS: usize = 24;

#[derive(Default)]
pub(crate) struct FuseReads {
    witness: Mutex<Witness>,
    /// A read has been passed on although its page could not be dropped, and so showed nothing.
    pub is_unproved: AtomicBool,
}

#[derive(Default)]
struct Witness {
    page: Option<MmapRaw>,
    /// How often the cache has been found emptied.
    era: u64,
}

#[derive(PartialEq)]
enum Look {
    /// The data has no zeros that could be made up, or the file has no cache.
    Needless,
    Absent,
    Cached,
    /// The file's size has been cut since the read.
    Gone,
}

impl FuseReads {
    /// For a file of `file_bytes`. Fails if the server keeps giving less than the kernel does.
    pub fn read_at(
        &self,
        direct: &DirectReads,
        file: &File,
        file_bytes: u64,
        into: &mut [u8],
        offset: u64,
    ) -> io::Result<usize> {
        let (mut end, mut sightings) = (file_bytes.min(offset + into.len() as u64), 0);
        for looks in 1..LOOKS + MAX_SIGHTINGS {
            // A page cannot be its own witness.
            let era = if offset < end && end > page_size() as u64 { self.era(file) } else { None };
            let bytes = direct.read(file, || file.read_at(into, offset))?;
            let look = || look_for(file, &into[..bytes], offset);
            match look() {
                Look::Needless => return Ok(bytes),
                Look::Absent if looks - sightings == LOOKS || era.is_some() && era == self.era(file) => {
                    return Ok(bytes);
                }
                Look::Absent => {}
                // A backing file's page stays, and a mapped one if the server keeps the cache. Neither tells of this read.
                _ if (0..MAX_SIGHTINGS).all(|_| self.empty_cache(file).is_ok() && look() == Look::Cached) => {
                    self.is_unproved.store(true, Relaxed);
                    return Ok(bytes);
                }
                _ if sightings + 1 == MAX_SIGHTINGS => break,
                _ => sightings += 1,
            }
            end = offset + bytes as u64;
        }
        Err(short_read())
    }

    /// For a file that can be read only once, and has come to `offset`.
    pub fn read_on(&self, direct: &DirectReads, mut file: &File, into: &mut [u8], offset: u64) -> io::Result<usize> {
        let bytes = direct.read(file, || file.read(into))?;
        match look_for(file, &into[..bytes], offset) {
            Look::Needless | Look::Absent => Ok(bytes),
            Look::Cached | Look::Gone => Err(short_read()),
        }
    }

    /// A number that stays the same for as long as the cache is not emptied.
    fn era(&self, file: &File) -> Option<u64> {
        let Witness { page, era } = &mut *self.witness.lock();
        *page = page.take().or_else(|| map_page(file, 0).ok());
        let faults = fault_in(page.as_ref()?);
        *era += u64::from(!matches!(faults, Ok(Faults { minor: 0, major: 0 })));
        Some(*era)
    }

    fn empty_cache(&self, file: &File) -> io::Result<()> {
        let mut witness = self.witness.lock();
        witness.page = None;
        // Only an opening takes the pages that another program has mapped.
        drop(File::open(format!("/proc/self/fd/{}", file.as_raw_fd())));
        Ok(fadvise(file, 0, None, Advice::DontNeed)?)
    }
}

fn short_read() -> io::Error {
    io::Error::other("its file system delivers fewer bytes than it has")
}

/// Zeros that are made up reach to the end of a page, or of the data.
fn ends_a_page_with_zero(data: &[u8], offset: u64) -> bool {
    let first_end = page_size() - 1 - (offset % page_size() as u64) as usize;
    data.iter().skip(first_end).step_by(page_size()).chain(data.last()).any(|&byte| byte == 0)
}

/// Looks in the cache for the last page of `data`, which has been read at `offset`.
fn look_for(file: &File, data: &[u8], offset: u64) -> Look {
    if !ends_a_page_with_zero(data, offset) || fcntl_getfl(file).is_ok_and(|flags| !flags.contains(OFlags::DIRECT)) {
        return Look::Needless;
    }
    let start = (offset + data.len() as u64 - 1) / page_size() as u64 * page_size() as u64;
    match absent_ranges(file, start, 1) {
        // A file that has no cache cannot be mapped.
        Err(_) => return Look::Needless,
        Ok(absent) if !absent.is_empty() => return Look::Absent,
        Ok(_) => {}
    }
    // For a user who may only read the file, `mincore` calls every page cached. To fault in one that is not takes a read.
    match map_page(file, start).and_then(|page| fault_in(&page)) {
        Ok(Faults { major: 0, .. }) => Look::Cached,
        Ok(_) => {
            let _ = fadvise(file, start, NonZero::new(page_size() as u64), Advice::DontNeed);
            Look::Absent
        }
        Err(_) => Look::Gone,
    }
}

fn map_page(file: &File, start: u64) -> io::Result<MmapRaw> {
    let page = MmapOptions::new().offset(start).len(1).map_raw_read_only(file)?;
    page.advise(memmap2::Advice::Random).map(|()| page)
}

struct Faults {
    minor: c_long,
    major: c_long,
}

/// Makes the kernel read the page, which fails with an error where a read by this process would raise a signal.
fn fault_in(page: &MmapRaw) -> io::Result<Faults> {
    let before = getrusage(UsageWho::RUSAGE_THREAD)?;
    // Linux has this advice since 5.14. Without it, every page seems to be mapped already.
    page.advise(memmap2::Advice::PopulateRead)
        .or_else(|it| if it.kind() == ErrorKind::InvalidInput { Ok(()) } else { Err(it) })?;
    let after = getrusage(UsageWho::RUSAGE_THREAD)?;
    let minor = after.minor_page_faults() - before.minor_page_faults();
    Ok(Faults { minor, major: after.major_page_faults() - before.major_page_faults() })
}
