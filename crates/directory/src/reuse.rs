//! Reuses the data of unchanged files from the previous backup, without reading it from disk or from the grid.
//!
//! Small files share leaves. A leaf is reused whole if any of its files is unchanged, so it may carry dead bytes. A
//! version that replaces the others must hold nothing of a deleted file. It gets a copy of only the live bytes instead.

use std::{ops::Range, os::fd::OwnedFd, sync::Arc};

use bytes::Bytes;
use futures::future::try_join_all;
use gridvault_api::Root;
use gridvault_client::{Client, Part, Piece};
use tokio::sync::mpsc;

use crate::{
    BackupOptions, Encoded, Entry, File, Result,
    inventory::Inventory,
    read::SMALL_FILE_BYTES,
    recheck::same_small_files,
    trust::{Belief, Trust},
};

/// Once there is more than one dead byte for this many live bytes, the files in wasteful leaves are read and packed
/// again.
const DEAD_ONE_IN: u64 = 5;
/// Fewer dead bytes than this are never worth repacking.
const MIN_DEAD_BYTES: u64 = 4 << 20;
const PARTS_AT_ONCE: usize = 64;

/// The reused data, with which the new stream begins.
#[derive(Default)]
pub(crate) struct Reused {
    /// Each part of the previous version, and the ranges of it that are taken over.
    parts: Vec<(Part, Vec<Range<u64>>)>,
    pub bytes: u64,
    /// The sorted indexes of the files whose data lies in `parts`.
    pub indexes: Vec<usize>,
    /// The sorted indexes of all files that have the same stamp as before, whether or not that is believed, and of those
    /// that kept no stamp and have the same size and time.
    pub unchanged: Vec<usize>,
}

impl Reused {
    /// Stops if the receiver has gone, whose owner then knows why.
    pub async fn send(
        &self,
        client: &Client,
        previous: &Root,
        sender: &mpsc::Sender<Option<Vec<Piece>>>,
    ) -> Result<()> {
        let pieces = async |(part, taken): &(Part, Vec<Range<u64>>)| -> Result<_> {
            if taken.first() == Some(&part.range()) {
                return Ok(vec![Piece::Stored(part.child)]);
            }
            let leaf = Bytes::from(client.get_in_memory(previous, part.range()).await?);
            let within = |range: &Range<u64>| (range.start - part.offset) as usize..(range.end - part.offset) as usize;
            Ok(taken.iter().map(|range| Piece::Data(leaf.slice(within(range)))).collect())
        };
        for parts in self.parts.chunks(PARTS_AT_ONCE) {
            let pieces = try_join_all(parts.iter().map(&pieces)).await?;
            if sender.send(Some(pieces.into_iter().flatten().collect())).await.is_err() {
                break;
            }
        }
        Ok(())
    }
}

/// Completes the entries of the files that have not changed since `previous`.
pub(crate) async fn reuse(
    client: &Client,
    (previous, trust, old): (&Root, &Trust, &Encoded),
    scanned: &mut Inventory,
    top: &Arc<OwnedFd>,
    options: &BackupOptions,
) -> Result<Reused> {
    let (stamped_alike, unchanged) = unchanged(old, &mut scanned.catalog.entries)?;
    let (belief, mut indexes, mut doubted) = (trust.believer(options.frozen_snapshot), Vec::new(), Vec::new());
    for index in stamped_alike {
        match belief(scanned, index) {
            Belief::Unchanged => indexes.push(index),
            Belief::NeedsASecondReading => doubted.push(index),
            Belief::Unknown => {}
        }
    }
    indexes.extend(same_small_files(client, previous, top, &scanned.catalog, doubted).await?);
    indexes.sort();
    let entries = &mut scanned.catalog.entries;
    let mut live = merged(entries, &indexes);
    let mut parts = client.subtrees_for_ranges(previous, &live).await?;

    let live_bytes: u64 = live.iter().map(length).sum();
    let dead_bytes = parts.iter().map(|part| length(&part.range())).sum::<u64>() - live_bytes;
    if dead_bytes > MIN_DEAD_BYTES.max(live_bytes / DEAD_ONE_IN) {
        let is_wasteful = |leaf: &Range<u64>| {
            let alive: u64 = overlaps(&live, leaf).map(|it| length(&it)).sum();
            length(leaf) - alive > alive / (2 * DEAD_ONE_IN)
        };
        let wasteful: Vec<_> = parts.iter().map(Part::range).filter(is_wasteful).collect();
        let stays =
            |data: Range<u64>| length(&data) >= SMALL_FILE_BYTES || overlaps(&wasteful, &data).all(|it| it.is_empty());
        indexes.retain(|&index| entries[index].file().map(File::range).is_some_and(stays));
        live = merged(entries, &indexes);
        parts = client.subtrees_for_ranges(previous, &live).await?;
    }

    let taken =
        |part: &Part| if options.put.replace { overlaps(&live, &part.range()).collect() } else { vec![part.range()] };
    let parts = Vec::from_iter(parts.into_iter().map(|part| (part, taken(&part))));
    // For each range that is taken, its old end and how much is dropped before it.
    let (mut shifts, mut bytes) = (Vec::new(), 0);
    for range in parts.iter().flat_map(|(_, taken)| taken) {
        bytes += length(range);
        shifts.push((range.end, range.end - bytes));
    }
    for &index in &indexes {
        if let Some(file) = entries[index].file_mut().filter(|file| file.data_bytes() > 0) {
            file.place -= shifts[shifts.partition_point(|&(end, _)| end <= file.place)].1;
        }
    }
    Ok(Reused { parts, bytes, indexes, unchanged })
}

/// Returns the indexes of the files whose stamps are the same, and [`Reused::unchanged`]. Walks both catalogs together,
/// as they have the same order.
fn unchanged(old: &Encoded, entries: &mut [Entry]) -> Result<(Vec<usize>, Vec<usize>)> {
    // The old entry's path also exists in the new catalog down to `shared_depth`.
    let (mut shared_depth, mut next, mut indexes, mut read_before) = (0, 0, Vec::new(), Vec::new());
    for old in old.entries() {
        let old = old?;
        if old.depth > shared_depth + 1 {
            continue;
        }
        let is_earlier = |new: &Entry| new.depth > old.depth || (new.depth == old.depth && new.name < old.name);
        next += entries[next..].iter().take_while(|new| is_earlier(new)).count();
        let Some(new) = entries.get_mut(next).filter(|new| new.depth == old.depth && new.name == old.name) else {
            shared_depth = old.depth.saturating_sub(1);
            continue;
        };
        shared_depth = old.depth;
        let marks = |entry: &Entry| entry.file().and_then(|file| Some((file.stamp?, file.bytes, entry.modified)));
        let size_and_time = |entry: &Entry| entry.file().map(|file| (file.bytes, entry.modified));
        if marks(&old).is_some() && marks(&old) == marks(new) {
            (new.kind, new.attributes) = (old.kind, old.attributes);
            indexes.push(next);
            read_before.push(next);
        } else if marks(&old).is_none() && size_and_time(&old) == size_and_time(new) {
            read_before.push(next);
        }
        next += 1;
    }
    Ok((indexes, read_before))
}

/// The stream ranges of these files, sorted and merged.
fn merged(entries: &[Entry], indexes: &[usize]) -> Vec<Range<u64>> {
    let ranges = indexes.iter().filter_map(|&index| entries[index].file()).map(File::range);
    let mut ranges: Vec<_> = ranges.filter(|range| !range.is_empty()).collect();
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    ranges
}

/// The overlap of `range` with each range of `sorted` that it meets.
fn overlaps(sorted: &[Range<u64>], range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let after = sorted[sorted.partition_point(|other| other.end <= range.start)..].iter();
    after
        .take_while(|other| other.start < range.end)
        .map(|other| other.start.max(range.start)..other.end.min(range.end))
}

fn length(range: &Range<u64>) -> u64 {
    range.end - range.start
}
