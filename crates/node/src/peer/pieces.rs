//! Reading fragments out of containers, with few seeks and few copies.
//!
//! The two are kept apart. A hard disk passes over a megabyte in the time of one seek, so it is asked for long
//! stretches, all at once, and the kernel's cache keeps them. Only the bytes that are wanted are copied out of that.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_platform::MAX_MESSAGE_BYTES;
use gridvault_protocol::{manifest::Location, prefix::Prefix};
use gridvault_wire::{
    Fault,
    peer::{CopyFragments, Piece, Pieces, Reach, ReadFragments},
};
use tokio::sync::Semaphore;

use super::{Peer, containers::container_file};
use crate::{
    context::within,
    store::{FileName, Volume},
};

/// Pieces this close together are one request to the disk.
const MAX_GAP_BYTES: u64 = 256 << 10;
/// A restore reads whole extents of this size, which takes a hard disk a sixth longer than one fragment.
const EXTENT_BYTES: u64 = 256 << 10;

/// Each can keep a hard disk busy for a second. More would not be faster, and would take the threads that writes need.
const RESTORES_AT_ONCE: usize = 4;
/// Few enough that they cannot fill their lane, which catching up shares.
const MOST_RESTORES_WAITING: usize = 64;
const QUEUE_PATIENCE: Duration = Duration::from_secs(20);

/// The queue of the large reads that restores make. All other reads pass it by.
pub(super) struct Restores {
    places: Semaphore,
    turns: Semaphore,
}

impl Default for Restores {
    fn default() -> Self {
        Self { places: Semaphore::new(MOST_RESTORES_WAITING), turns: Semaphore::new(RESTORES_AT_ONCE) }
    }
}

/// The stretches of one file that are wanted, in order, each with its place in the request.
type Wanted = Vec<(usize, Range<u64>)>;

fn by_file(volume: &Volume, pieces: &[Piece]) -> Vec<(FileName, Wanted)> {
    let mut order: Vec<_> = pieces.iter().enumerate().collect();
    order.sort_unstable_by_key(|(_, piece)| *piece);
    let file_of = |piece: &Piece| (piece.prefix, piece.container, piece.slot);
    let in_one_file = |pieces: &[(usize, &Piece)]| {
        let (prefix, container, slot) = file_of(pieces[0].1);
        let file = container_file(volume, prefix, container, slot)?;
        let length = volume.length(file)?;
        let wanted = pieces.iter().map(|(index, piece)| (*index, piece.range()));
        Some((file, wanted.filter(|(_, range)| range.end <= length).collect()))
    };
    order.chunk_by(|(_, a), (_, b)| file_of(a) == file_of(b)).filter_map(in_one_file).collect()
}

/// Groups neighbours that are no more than `gap` apart, and gives the stretch that each group covers.
fn groups(wanted: &Wanted, gap: u64) -> impl Iterator<Item = (Range<u64>, &[(usize, Range<u64>)])> {
    wanted.chunk_by(move |(_, a), (_, b)| b.start <= a.end + gap).map(|group| {
        let start = group[0].1.start;
        (start..group.iter().map(|(_, range)| range.end).fold(start, u64::max), group)
    })
}

/// What the disk fails to read comes back empty, like any other bad fragment.
fn read_pieces(volume: &Volume, pieces: &[Piece], reach: Reach) -> Pieces {
    let files = by_file(volume, pieces);
    let unit = if reach == Reach::Around { EXTENT_BYTES } else { 1 };
    for (file, wanted) in &files {
        let widen = |(Range { start, end }, _)| start / unit * unit..u64::next_multiple_of(end, unit);
        volume.prefetch(*file, groups(wanted, MAX_GAP_BYTES).map(widen));
    }

    let stretches = files.iter().flat_map(|(_, wanted)| groups(wanted, 0));
    let mut bytes = vec![0; stretches.map(|(stretch, _)| (stretch.end - stretch.start) as usize).sum()];
    let (mut places, mut filled) = (vec![None; pieces.len()], 0);
    for (file, wanted) in &files {
        let read = volume.reader(*file);
        for (stretch, group) in groups(wanted, 0) {
            let place = |offset: u64| (filled as u64 + offset - stretch.start) as u32;
            let end = place(stretch.end) as usize;
            let outcome = read(stretch.start, &mut bytes[filled..end]);
            for (index, range) in group {
                places[*index] = match outcome {
                    Ok(count) => {
                        (range.end <= stretch.start + count as u64).then(|| place(range.start)..place(range.end))
                    }
                    Err(_) => Some(0..0),
                };
            }
            filled = end;
        }
    }
    Pieces { places, bytes: bytes.into() }
}

/// One slot's bytes at each location, unchecked.
pub(crate) fn read_fragments(volume: &Volume, prefix: Prefix, slot: u8, locations: &[Location]) -> Vec<Option<Bytes>> {
    let pieces: Vec<_> = locations.iter().map(|location| Piece::of(prefix, slot, location)).collect();
    read_pieces(volume, &pieces, Reach::Exact).into_fragments().collect()
}

fn total_bytes(pieces: &[Piece]) -> usize {
    pieces.iter().map(|piece| piece.length as usize).sum()
}

impl Peer {
    pub async fn read_fragments(self: Arc<Self>, request: ReadFragments) -> Result<Pieces, Fault> {
        let ReadFragments { pieces, reach, .. } = request;
        if total_bytes(&pieces) > MAX_MESSAGE_BYTES / 2 {
            return Err(Fault::Malformed("it asks for more fragments than a reply can hold".into()));
        }
        let read = self.read(move |volume| Ok(read_pieces(volume, &pieces, reach)));
        if reach == Reach::Exact {
            return read.await;
        }
        self.context.budget.note_a_reader();
        let Restores { places, turns } = &self.restores;
        let _place = places.try_acquire().map_err(|_| Fault::NotNow("too many restores are waiting".into()))?;
        let _turn = within(QUEUE_PATIENCE, "other restores", turns.acquire()).await?;
        read.await
    }

    pub async fn copy_fragments(self: Arc<Self>, request: CopyFragments) -> Result<Pieces, Fault> {
        let CopyFragments(request, urgency) = request;
        self.context.budget.spend(total_bytes(&request.pieces).min(MAX_MESSAGE_BYTES), urgency).await;
        self.read_fragments(request).await
    }
}
