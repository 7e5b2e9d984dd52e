//! Reading an open file, through the kernel's cache.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt};

use nix::{
    fcntl::{PosixFadviseAdvice, posix_fadvise},
    sys::resource::{UsageWho, getrusage},
};

/// The kernel ignores what goes beyond one request to the device, which is seldom less than this.
const MOST_ADVISED_BYTES: u64 = 1 << 20;

/// Fills less than all of `buffer` only at the end of the file.
pub(crate) fn fill(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
    let mut filled = 0;
    while filled < buffer.len() {
        match file.read_at(&mut buffer[filled..], offset + filled as u64) {
            Ok(0) => break,
            Ok(count) => filled += count,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(filled)
}

/// Does not wait, so the device sees all the stretches at once and can order them. Returns how many went to it.
pub(crate) fn prefetch(file: &File, stretches: &[Range<u64>]) -> usize {
    let sectors_read = || getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |usage| usage.block_reads());
    let mut sectors = sectors_read();
    let went_to_the_device = |stretch: &&Range<u64>| {
        for start in (stretch.start..stretch.end).step_by(MOST_ADVISED_BYTES as usize) {
            let length = MOST_ADVISED_BYTES.min(stretch.end - start);
            // Only advice: the read that follows meets any failure.
            let _ = posix_fadvise(file, start as i64, length as i64, PosixFadviseAdvice::POSIX_FADV_WILLNEED);
        }
        std::mem::replace(&mut sectors, sectors_read()) != sectors
    };
    stretches.iter().filter(went_to_the_device).count()
}
