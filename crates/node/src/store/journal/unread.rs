//! Segments that a replay could not read to their ends. They are kept, not deleted, since the errors may pass (R11).
//!
//! The disk goes on without their commits, as one that was rolled back (R8). Other disks have the logs. But a fragment is
//! on one disk only, and no rule can tell beforehand that it will not be needed. So each mount takes back all the fragments
//! that it can find. That is safe at any later time, since a place in a container only ever has one content.
//!
//! What lies behind damage is found by a search, and may be a backup's data that only looks like a frame. It goes into a
//! side file of its container, from which a reader takes a fragment only if that has the right checksum.

use std::{collections::BTreeSet, io, ops::Range};

use bytes::Bytes;
use gridvault_protocol::{frame, limits::Limits, map::Term, prefix::Prefix};
use gridvault_wire::Fault;

use super::segment::{Entry, FRAME_OVERHEAD_BYTES, SALT_SHIFT, flush, read_frames, salt_of, unread_in_journal};
use crate::store::{ChainFile, Edit, FileName, MAX_WHOLE_BYTES, Reason, Store, Volume};

/// So many places of each damaged stretch are tried, and at most [`MAX_OBSTACLES`] are watched.
const PROBES: u64 = 8;
const MAX_OBSTACLES: usize = 32;

/// The stretches of files that have kept a mount from taking back all such fragments.
pub type Obstacles = Vec<(FileName, Range<u64>)>;

fn segments_of(volume: &Volume) -> Vec<FileName> {
    let names = volume.names_from(FileName::UnreadSegment(0));
    names.into_iter().filter(|name| matches!(name, FileName::UnreadSegment(_))).collect()
}

pub(super) fn keep(volume: &Volume, segment: FileName) -> io::Result<()> {
    let serial = match segments_of(volume).into_iter().rfind(|kept| salt_of(*kept) == salt_of(segment)) {
        Some(FileName::UnreadSegment(last)) => last.saturating_add(1),
        _ => salt_of(segment) << SALT_SHIFT,
    };
    let name = FileName::UnreadSegment(serial);
    tracing::warn!(disk = volume.label, file = %name, "a part of the journal is kept until the grid is healthy");
    gridvault_protocol::mark("a segment of the journal that is kept");
    volume.install(segment, name)
}

/// Durably takes back the fragments that the containers lack. No read error fails this.
pub fn take_back(volume: &Volume, limits: &Limits) -> io::Result<Obstacles> {
    let mut touched = BTreeSet::new();
    let apply = |edit: Edit| {
        gridvault_protocol::mark("fragments that come back from a segment that was kept");
        touched.insert(edit.name());
        edit.apply(volume)
    };
    let obstacles = Salvage { volume, apply, obstacles: Vec::new() }.run(segments_of(volume), limits)?;
    flush(volume, &touched).map(|()| obstacles)
}

/// Shows the files as a mount would leave them once it has gone on without its bad sectors, and writes nothing.
pub fn recall_unread(volume: &Volume, limits: &Limits) -> io::Result<()> {
    let apply = |edit| {
        volume.lay_over(edit);
        Ok(())
    };
    let segments = [segments_of(volume), unread_in_journal(volume, limits)?].concat();
    Salvage { volume, apply, obstacles: Vec::new() }.run(segments, limits).map(drop)
}

/// The obstacles of a mount that had no space to take anything back.
pub fn untried(volume: &Volume) -> Obstacles {
    segments_of(volume).into_iter().map(|segment| rest_of(volume, segment, 0)).collect()
}

fn rest_of(volume: &Volume, file: FileName, offset: u64) -> (FileName, Range<u64>) {
    (file, offset..volume.length(file).unwrap_or(0))
}

struct Salvage<'a, F> {
    volume: &'a Volume,
    apply: F,
    obstacles: Obstacles,
}

impl<F: FnMut(Edit) -> io::Result<()>> Salvage<'_, F> {
    fn run(mut self, segments: Vec<FileName>, limits: &Limits) -> io::Result<Obstacles> {
        let journal_bytes = segments.iter().filter_map(|segment| self.volume.length(*segment)).sum();
        segments.into_iter().try_for_each(|segment| self.search(segment, journal_bytes, limits))?;
        Ok(self.obstacles)
    }

    fn search(&mut self, segment: FileName, journal_bytes: u64, limits: &Limits) -> io::Result<()> {
        let (volume, length) = (self.volume, self.volume.length(segment).unwrap_or(0));
        let (chains, mut frames) = (volume.chains(), read_frames(volume, segment, length, limits));
        // Each run of frames behind damage has side files of its own, so that a false frame hides no true one.
        let mut side_files: Option<Vec<FileName>> = None;
        loop {
            let end_of_last = frames.offset();
            let Ok(found) = frames.search() else {
                self.note(rest_of(volume, segment, end_of_last));
                return Ok(());
            };
            let start = found.as_ref().map_or(length, |(start, _)| *start);
            if start > end_of_last {
                self.note_bad_sectors(segment, end_of_last..start);
                side_files = Some(Vec::new());
            }
            let Some((_, entry)) = found else { return Ok(()) };
            let Entry::Edit(Edit::Write { name, offset, bytes }) = entry else { continue };
            for file in files_for(volume, &chains, name) {
                if side_files.is_some() && !is_plausible(volume, file, offset, journal_bytes) {
                    continue;
                }
                match lacks(volume, file, offset, &bytes) {
                    Ok(false) => {}
                    Ok(true) => self.put_back(file, offset, &bytes, side_files.as_mut())?,
                    Err(_) if self.obstacles.iter().any(|(other, _)| *other == file) => {}
                    Err(_) => self.note(rest_of(volume, file, offset.saturating_sub(1))),
                }
            }
        }
    }

    /// Without `side_files`, the write is known to be the disk's own.
    fn put_back(
        &mut self,
        file: FileName,
        offset: u64,
        bytes: &Bytes,
        side_files: Option<&mut Vec<FileName>>,
    ) -> io::Result<()> {
        let (volume, end) = (self.volume, offset.saturating_add(bytes.len() as u64));
        let length = volume.length(file).unwrap_or(0);
        if side_files.is_none() && length >= offset {
            return (self.apply)(Edit::Write { name: file, offset, bytes: bytes.clone() });
        }
        if end > MAX_WHOLE_BYTES {
            return Ok(());
        }
        let existing = volume.side_files(file);
        if existing.iter().all(|side| lacks(volume, *side, offset, bytes).unwrap_or(true)) {
            let mut own = Vec::new();
            let own = side_files.unwrap_or(&mut own);
            let name = existing.into_iter().find(|it| own.contains(it)).unwrap_or_else(|| volume.next_side_file(file));
            own.extend((!own.contains(&name)).then_some(name));
            gridvault_protocol::mark("fragments that are found behind damage in a segment");
            (self.apply)(Edit::Write { name, offset, bytes: bytes.clone() })?;
        }
        // Repair looks only as far as a container's file goes. It verifies one that has side files, and mends the zeros.
        if length < end { (self.apply)(Edit::SetLength { name: file, length: end }) } else { Ok(()) }
    }

    /// Notes some places in `damage` that cannot be read. A torn or rotten stretch has none, and will never read better.
    fn note_bad_sectors(&mut self, segment: FileName, damage: Range<u64>) {
        let places = (0..PROBES).map(|probe| damage.start + (damage.end - 1 - damage.start) * probe / (PROBES - 1));
        let known = self.volume.first_bad_sector(segment, damage.clone());
        for at in known.into_iter().chain(places) {
            if self.volume.read(segment, at, 1).is_err() {
                self.note((segment, at..at + 1));
            }
        }
    }

    fn note(&mut self, obstacle: (FileName, Range<u64>)) {
        self.obstacles.extend((self.obstacles.len() < MAX_OBSTACLES).then_some(obstacle));
    }
}

/// The files that take a write to the container `name`: its own, and those that the children of a split have since made
/// of it.
fn files_for(volume: &Volume, chains: &[Prefix], name: FileName) -> Vec<FileName> {
    let FileName::Chain(chain, container @ ChainFile::Container(..)) = name else { return Vec::new() };
    let heirs = chains.iter().filter(|other| **other != chain && chain.covers(**other));
    let heirs = heirs.map(|heir| FileName::Chain(*heir, container)).filter(|file| volume.length(*file).is_some());
    heirs.chain([name]).collect()
}

/// Whether this disk can have made a write that a search has found. No sweep would free a file of a term that is yet to
/// come, and what a container lacks before the write can only have been in the journal.
fn is_plausible(volume: &Volume, file: FileName, offset: u64, journal_bytes: u64) -> bool {
    let FileName::Chain(chain, ChainFile::Container(container, _)) = file else { return false };
    let promise = || volume.salvage_all(FileName::Chain(chain, ChainFile::Promise)).ok();
    let promised = || frame::decode_either::<Term>(&promise()?.bytes).ok();
    (volume.length(file).is_some() || promised() >= Some(container.term))
        && offset <= volume.length(file).unwrap_or(0) + journal_bytes
}

/// The byte before `offset` is read too, since a write fails in a page that cannot be read.
pub(super) fn lacks(volume: &Volume, file: FileName, offset: u64, bytes: &[u8]) -> io::Result<bool> {
    if volume.length(file) < Some(offset) {
        return Ok(true);
    }
    let before = offset.min(1) as usize;
    Ok(volume.read(file, offset - before as u64, before + bytes.len())?.get(before..) != Some(bytes))
}

/// In a segment, one more frame is enough: a sector further on may stay bad for good.
fn can_get_further(volume: &Volume, file: FileName, rest: Range<u64>, piece_bytes: usize) -> bool {
    let read = |offset, length| volume.read(file, offset, length);
    let mut frames =
        frame::Reader::new(read, rest.clone(), 0, piece_bytes + FRAME_OVERHEAD_BYTES).salted(salt_of(file));
    (matches!(file, FileName::UnreadSegment(_)) && matches!(frames.take::<Entry>(), Ok(Some(_))))
        || rest.clone().step_by(piece_bytes).all(|at| read(at, piece_bytes.min((rest.end - at) as usize)).is_ok())
}

impl Store {
    pub fn has_unread_segments(&self) -> bool {
        !segments_of(&self.volume).is_empty()
    }

    /// Stops the disk if a new mount would get past one of this mount's [`Obstacles`].
    pub async fn stop_if_more_can_be_read(&self) {
        let (obstacles, piece_bytes) = (self.obstacles.clone(), self.limits.piece_bytes);
        let look = move |volume: &Volume| {
            let is_readable = |(file, stretch): &(FileName, Range<u64>)| {
                volume.length(*file).is_some() && can_get_further(volume, *file, stretch.clone(), piece_bytes)
            };
            if !volume.is_overflowing() && obstacles.iter().any(is_readable) {
                let why = "it can read more of its old journal now, and is mounted again for that";
                volume.stop(Reason::Passing, io::Error::other(why));
            }
            Ok(())
        };
        drop(self.run(look).await);
    }

    /// Only for when every block is known to have all its fragments without them.
    pub async fn free_unread_segments(&self) -> Result<(), Fault> {
        gridvault_protocol::mark("a segment that was kept and is freed");
        self.run(|volume| segments_of(volume).into_iter().try_for_each(|segment| volume.remove(segment))).await
    }
}
