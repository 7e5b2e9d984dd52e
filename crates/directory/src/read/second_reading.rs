//! Readings that store nothing. The main one finds out whether what was read of a file that may have changed is a state that the file once had.
//!
//! The first reading goes on to the file's end, however that has moved. If a second one finds the same bytes, they are
//! what the file held at the moment when the first reached the end. What has been appended since does not matter.

use std::{io, ops::Range};

use gridvault_os::{UncachedFile, holes, piece_at, stalls::step};
use xxhash_rust::xxh3::Xxh3Default;

use crate::File;

const PIECE_BYTES: u64 = 2 << 20;

/// Whether `source` still has zeros in the holes of `file`, and data with this hash in its extents.
pub(crate) fn agrees(source: &UncachedFile, file: &File, first_hash: u128) -> io::Result<bool> {
    let mut hasher = Xxh3Default::new();
    for piece in file.extents().flat_map(pieces) {
        hasher.update(&read(source, piece)?);
    }
    // Space that is reserved and unwritten counts as data once it is cached.
    for hole in file.holes.iter() {
        let still = holes(source, hole.clone()).unwrap_or_default();
        let starts = [hole.start].into_iter().chain(still.iter().map(|still| still.end));
        let filled = starts.zip(still.iter().map(|still| still.start).chain([hole.end]));
        for piece in filled.flat_map(|(start, end)| pieces(start..end)) {
            let data = read(source, piece)?;
            if data.is_empty() || data.iter().any(|&byte| byte != 0) {
                return Ok(false);
            }
        }
    }
    Ok(hasher.digest128() == first_hash)
}

/// A hash of all that `source` holds, given its size. `None` if it holds less or more.
pub(crate) fn hash_of(source: &UncachedFile, bytes: u64) -> io::Result<Option<u128>> {
    let file = File { bytes, holes: holes(source, 0..bytes).unwrap_or_default().into(), ..File::default() };
    let mut hasher = Xxh3Default::new();
    for piece in file.extents().flat_map(pieces) {
        let data = read(source, piece.clone())?;
        if (data.len() as u64) < piece.end - piece.start {
            return Ok(None);
        }
        [&piece.start.to_le_bytes()[..], &piece.end.to_le_bytes(), &data]
            .into_iter()
            .for_each(|part| hasher.update(part));
    }
    Ok(read(source, bytes..bytes + 1)?.is_empty().then(|| hasher.digest128()))
}

fn pieces(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    range.clone().step_by(PIECE_BYTES as usize).map(move |start| start..range.end.min(start + PIECE_BYTES))
}

fn read(source: &UncachedFile, piece: Range<u64>) -> io::Result<bytes::Bytes> {
    step();
    piece_at(source, piece.start, (piece.end - piece.start) as usize)
}
