//! Reading files through the page cache, with read-ahead for hard disks.
//!
//! A hard disk transfers a megabyte in the time of one seek. So long extents are requested, all at once, and stay in
//! the page cache. Only the wanted bytes are copied out of it.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt};

use gridvault_platform::{Reach, Stretch};
use nix::{
    fcntl::{PosixFadviseAdvice, posix_fadvise},
    sys::resource::{UsageWho, getrusage},
};

/// The most to prefetch in one call. The kernel ignores whatever exceeds one device request, which is seldom smaller
/// than this.
const MAX_ADVISED_BYTES: u64 = 1 << 20;
/// Ranges that are this close together are merged into one request to the disk.
const MAX_GAP_BYTES: u64 = 256 << 10;
/// A restore reads whole extents of this size, which is about one disk's share of a bundle. That takes a hard disk a
/// sixth longer than one fragment, and the restore is likely to come back for the rest.
const EXTENT_BYTES: u64 = 256 << 10;

/// Copying this much costs about as much as a system call.
const SHORT_BYTES: u64 = 4 << 10;
const MAX_SHORT_STRETCHES_IN_READ: usize = 256;

/// Reads into `buffer`, and returns the count. It is less than the buffer's length only at the end of the file.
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

/// Fills the sorted stretches. Short ones that lie close together, as the fragments of deltas do, share a system call.
pub(crate) fn fill_all(file: &File, stretches: &mut [Stretch]) {
    let are_close = |first: &Stretch, next: &Stretch| {
        first.range().end <= next.offset && next.range().end - first.offset <= SHORT_BYTES
    };
    for group in stretches.chunk_by_mut(are_close).flat_map(|close| close.chunks_mut(MAX_SHORT_STRETCHES_IN_READ)) {
        // After an error, or at the end of the file, each stretch must have its own outcome.
        if group.len() == 1 || fill_together(file, group).is_err() {
            group.iter_mut().for_each(|it| it.outcome = Some(fill(file, it.offset, it.buffer)));
        }
    }
}

fn fill_together(file: &File, group: &mut [Stretch]) -> io::Result<()> {
    let start = group[0].offset;
    let mut all = vec![0; (group[group.len() - 1].range().end - start) as usize];
    file.read_exact_at(&mut all, start)?;
    for Stretch { offset, buffer, outcome } in group {
        buffer.copy_from_slice(&all[(*offset - start) as usize..][..buffer.len()]);
        *outcome = Some(Ok(buffer.len()));
    }
    Ok(())
}

/// Starts to prefetch the stretches into the page cache. Returns how many requests went to the device.
pub(crate) fn prefetch(file: &File, stretches: &[Stretch], reach: Reach) -> usize {
    let wanted: Vec<_> = stretches.iter().map(Stretch::range).collect();
    let mut sectors = sectors_read();
    let went_to_the_device = |request: &Range<u64>| {
        advise(file, request.clone());
        std::mem::replace(&mut sectors, sectors_read()) != sectors
    };
    requests(&wanted, reach).into_iter().filter(went_to_the_device).count()
}

/// A running count of what this thread has asked of block devices.
pub(crate) fn sectors_read() -> i64 {
    getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |usage| usage.block_reads())
}

/// Requests a prefetch without waiting, so that the device sees all the requests at once and can reorder them.
fn advise(file: &File, request: Range<u64>) {
    for start in request.clone().step_by(MAX_ADVISED_BYTES as usize) {
        let length = MAX_ADVISED_BYTES.min(request.end - start);
        // Errors are ignored, since the read that follows reports any failure.
        let _ = posix_fadvise(file, start as i64, length as i64, PosixFadviseAdvice::POSIX_FADV_WILLNEED);
    }
}

/// Rounds the sorted ranges out as far as `reach` says, and merges those that are close into requests for the disk.
fn requests(wanted: &[Range<u64>], reach: Reach) -> Vec<Range<u64>> {
    let unit = if reach == Reach::Around { EXTENT_BYTES } else { 1 };
    let mut requests = Vec::<Range<u64>>::new();
    for range in wanted {
        let range = range.start / unit * unit..range.end.next_multiple_of(unit);
        match requests.last_mut() {
            Some(last) if range.start < last.end + MAX_GAP_BYTES => last.end = last.end.max(range.end),
            _ => requests.push(range),
        }
    }
    requests
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_stretch_gets_its_own_bytes_and_count_however_they_are_grouped() {
        let (file, data) = (tempfile::tempfile().unwrap(), Vec::from_iter((0..99_000u32).map(|it| (it % 251) as u8)));
        file.write_all_at(&data, 0).unwrap();
        for (length, step) in [(40, 41), (40, 900), (700, 300), (3000, 3500)] {
            let mut buffers = vec![vec![0; length]; 110_000 / step];
            let starts = (0..).step_by(step).zip(&mut buffers);
            let mut stretches =
                Vec::from_iter(starts.map(|(offset, buffer)| Stretch { offset, buffer, outcome: None }));
            fill_all(&file, &mut stretches);
            for Stretch { offset, buffer, outcome } in stretches {
                let rest = data.get(offset as usize..).unwrap_or_default();
                assert_eq!(buffer[..outcome.unwrap().unwrap()], rest[..length.min(rest.len())]);
            }
        }
    }

    #[test]
    fn neighbours_are_read_in_one_request_and_a_restore_reads_whole_extents() {
        let asked = |starts: &[u64], reach| {
            let wanted: Vec<_> = starts.iter().map(|start| start << 10..(start + 4) << 10).collect();
            requests(&wanted, reach).iter().map(|it| (it.start >> 10, it.end >> 10)).collect::<Vec<_>>()
        };
        assert_eq!(asked(&[300, 400, 3000], Reach::Exact), [(300, 404), (3000, 3004)]);
        assert_eq!(asked(&[300], Reach::Around), [(256, 512)]);
        assert_eq!(asked(&[300, 400, 3000], Reach::Around), [(256, 512), (2816, 3072)]);
    }
}
