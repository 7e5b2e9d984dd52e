//! Linux calls that speed up restores and have no safe wrappers: io_uring, `O_DIRECT` and `cachestat`. If any of them
//! fails, reads are only slower.

#![allow(unsafe_code)]

use std::{
    cell::RefCell,
    fs::File,
    io,
    mem::ManuallyDrop,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
};

use io_uring::{IoUring, opcode, types::Fd};
use memmap2::MmapMut;
use nix::libc;

pub(crate) const MAX_READS: usize = 32;

thread_local! {
    static RING: RefCell<Option<IoUring>> = const { RefCell::new(None) };
}

/// A direct read. Its offset and its range in memory must be aligned to pages.
pub(crate) struct Read<'a> {
    pub file: &'a File,
    pub offset: u64,
    pub into: Range<usize>,
}

/// Makes up to [`MAX_READS`] with one system call, for a sixth of the CPU that they would take one by one.
/// Returns the memory, and how many bytes each read got, which for one that failed is none.
pub(crate) fn read_all(memory: MmapMut, reads: &[Read]) -> io::Result<(MmapMut, Vec<usize>)> {
    let mut ring = RING.take().map_or_else(new_ring, Ok)?;
    // From here on it is leaked, unless every read is seen to end.
    let mut memory = ManuallyDrop::new(memory);
    for (read, number) in reads.iter().zip(0..) {
        let into = &mut memory[read.into.clone()];
        let entry = opcode::Read::new(Fd(read.file.as_raw_fd()), into.as_mut_ptr(), into.len() as u32);
        // SAFETY: the range was checked just above. Nothing is submitted before the last push, and from then on the
        // memory is neither touched nor unmapped until every read has ended. A ring that fails is not used again, so
        // no later call can start or reap a read of this one.
        unsafe { ring.submission().push(&entry.offset(read.offset).build().user_data(number)) }
            .map_err(io::Error::other)?;
    }
    let (mut counts, mut left) = (vec![0; reads.len()], reads.len());
    while left > 0 {
        match ring.submit_and_wait(left) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        for ended in ring.completion() {
            counts[ended.user_data() as usize] = ended.result().max(0) as usize;
            left -= 1;
        }
    }
    RING.set(Some(ring));
    Ok((ManuallyDrop::into_inner(memory), counts))
}

/// A ring that belongs to one thread wakes it once for all its reads, and not for each. That came with Linux 6.1.
fn new_ring() -> io::Result<IoUring> {
    let entries = MAX_READS as u32;
    IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(entries).or_else(|_| IoUring::new(entries))
}

/// Reopens a file with `O_DIRECT`, even if it has been renamed or deleted.
pub(crate) fn open_direct(file: &File) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_DIRECT).open(format!("/proc/self/fd/{}", file.as_raw_fd()))
}

/// Whether the page at `offset` is in the page cache. Before Linux 6.5 the kernel cannot say, which counts as no.
pub(crate) fn is_cached(file: &File, offset: u64) -> bool {
    const CACHESTAT: libc::c_long = 451;
    let (range, mut pages) = ([offset, 1], [0u64; 5]);
    // SAFETY: these are the layouts of `cachestat_range` and `cachestat`, and the kernel keeps neither pointer.
    unsafe { libc::syscall(CACHESTAT, file.as_raw_fd(), range.as_ptr(), pages.as_mut_ptr(), 0) == 0 && pages[0] > 0 }
}
