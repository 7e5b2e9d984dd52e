//! Segments that a replay could not read to their ends. They are set aside, not deleted, since the errors may pass (R11).
//!
//! The disk goes on without their commits, as one that was rolled back (R8). Other disks have the logs. But a fragment is
//! on one disk only, and no rule can tell beforehand that it will not be needed. So each mount copies the fragments that
//! it can read into their containers. That is safe at any later time, since a place in a container only ever has one
//! content.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
};

use gridvault_protocol::{frame, limits::Limits, prefix::Prefix};
use gridvault_wire::Fault;

use super::segment::{Entry, FRAME_OVERHEAD_BYTES, flush, read_frames};
use crate::store::{ChainFile, Edit, FileName, Store, Volume};

/// The files that have kept a mount from copying all such fragments, each with the offset at which its reads stopped.
pub type Obstacles = BTreeMap<FileName, u64>;

fn segments_of(volume: &Volume) -> Vec<FileName> {
    let names = volume.names_from(FileName::UnreadSegment(0));
    names.into_iter().filter(|name| matches!(name, FileName::UnreadSegment(_))).collect()
}

pub(super) fn set_aside(volume: &Volume, segment: FileName) -> io::Result<()> {
    let serial = match segments_of(volume).last() {
        Some(FileName::UnreadSegment(last)) => last.saturating_add(1),
        _ => 0,
    };
    let name = FileName::UnreadSegment(serial);
    tracing::warn!(disk = volume.label, file = %name, "a part of the journal is set aside until the grid is healthy");
    gridvault_protocol::mark("a segment of the journal that is set aside");
    volume.install(segment, name)
}

/// Copies the segments' fragments into the containers that lack them. No read error fails this.
pub fn take_back(volume: &Volume, limits: &Limits) -> io::Result<Obstacles> {
    let (mut obstacles, mut touched) = (Obstacles::new(), BTreeSet::new());
    for segment in segments_of(volume) {
        let chains = volume.chains();
        let mut frames = read_frames(volume, segment, volume.length(segment).unwrap_or(0), limits);
        let has_failed = loop {
            let (name, offset, bytes) = match frames.take() {
                Ok(Some(Entry::Edit(Edit::Write { name, offset, bytes }))) => (name, offset, bytes),
                Ok(Some(_)) => continue,
                end => break end.is_err(),
            };
            for file in files_for(volume, &chains, name, offset) {
                match lacks(volume, file, offset, &bytes) {
                    Ok(false) => continue,
                    Ok(true) => volume.write(file, offset, &bytes)?,
                    Err(_) => {
                        obstacles.entry(file).or_insert(offset.saturating_sub(1));
                        continue;
                    }
                }
                gridvault_protocol::mark("fragments that come back from a segment that was set aside");
                touched.insert(file);
            }
        };
        if has_failed || volume.has_bad_sectors(segment) {
            obstacles.insert(segment, frames.offset());
        }
    }
    flush(volume, &touched, &[]).map(|()| obstacles)
}

/// The obstacles of a mount that had no space to take anything back.
pub fn untried(volume: &Volume) -> Obstacles {
    segments_of(volume).into_iter().map(|segment| (segment, 0)).collect()
}

/// The files that take a write to the container `name`: its own, and those that the children of a split have since made
/// of it. A file's length vouches for its fragments, so one that ends before `offset` is left out.
fn files_for(volume: &Volume, chains: &[Prefix], name: FileName, offset: u64) -> Vec<FileName> {
    let FileName::Chain(chain, container @ ChainFile::Container(..)) = name else { return Vec::new() };
    let heirs = chains.iter().filter(|other| **other != chain && chain.covers(**other));
    let heirs = heirs.map(|heir| FileName::Chain(*heir, container)).filter(|file| volume.length(*file).is_some());
    heirs.chain([name]).filter(|file| volume.length(*file).unwrap_or(0) >= offset).collect()
}

/// The byte before `offset` is read too, since a write fails in a page that cannot be read.
fn lacks(volume: &Volume, file: FileName, offset: u64, bytes: &[u8]) -> io::Result<bool> {
    if volume.length(file).is_none() {
        return Ok(true);
    }
    let before = offset.min(1) as usize;
    Ok(volume.read(file, offset - before as u64, before + bytes.len())?.get(before..) != Some(bytes))
}

/// In a segment, one more frame is enough: a sector further on may stay bad for good.
fn can_get_further(volume: &Volume, file: FileName, rest: Range<u64>, piece_bytes: usize) -> bool {
    let read = |offset, length| volume.read(file, offset, length);
    let mut frames = frame::Reader::new(read, rest.clone(), 0, piece_bytes + FRAME_OVERHEAD_BYTES);
    (matches!(file, FileName::UnreadSegment(_)) && matches!(frames.take::<Entry>(), Ok(Some(_))))
        || rest.step_by(piece_bytes).all(|offset| read(offset, piece_bytes).is_ok())
}

impl Store {
    pub fn has_unread_segments(&self) -> bool {
        !segments_of(&self.volume).is_empty()
    }

    /// Whether a new mount would get past one of this mount's [`Obstacles`]. If so, the disk takes no more writes.
    pub async fn stop_if_more_can_be_read(&self) -> bool {
        let (obstacles, piece_bytes) = (self.obstacles.clone(), self.limits.piece_bytes);
        let look = move |volume: &Volume| {
            let is_readable = |(&file, &from): (&FileName, &u64)| {
                volume.length(file).is_some_and(|length| can_get_further(volume, file, from..length, piece_bytes))
            };
            let has_passed = !volume.is_overflowing() && obstacles.iter().any(is_readable);
            if has_passed {
                volume.fail(io::Error::other("it can read more of its old journal now, and is mounted again for that"));
            }
            Ok(has_passed)
        };
        self.run(look).await == Ok(true)
    }

    /// Only for when every block is known to have all its fragments without them.
    pub async fn free_unread_segments(&self) -> Result<(), Fault> {
        gridvault_protocol::mark("a segment that was set aside and is freed");
        self.run(|volume| segments_of(volume).into_iter().try_for_each(|segment| volume.remove(segment))).await
    }
}
