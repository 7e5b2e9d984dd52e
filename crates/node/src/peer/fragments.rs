//! The read path of a disk: reading erasure-coded fragments out of containers, for restores and repairs. All the
//! fragments of one request are read together, straight into the buffer of the reply.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_platform::{MAX_MESSAGE_BYTES, Stretch};
use gridvault_protocol::{manifest::Location, prefix::Prefix};
use gridvault_wire::{
    Fault,
    peer::{CopyFragments, FragmentSpan, FragmentsRead, Reach, ReadFragments},
};
use tokio::sync::Semaphore;

use super::{containers::container_file, read_queue::ReadQueue};
use crate::{
    Node,
    budget::Budget,
    store::{FileName, Volume},
    wait::within,
};

/// One read of a restore can keep a hard disk busy for a second. More at once would not be faster, and would take the
/// threads that writes need.
const RESTORES_AT_ONCE: usize = 4;
/// Waiting restores must not fill their network lane, which peers that are catching up also use.
const MAX_RESTORES_WAITING: usize = 64;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);

/// The stretches of one file that are wanted, in order, each with its place in the request.
type Stretches = Vec<(usize, Range<u64>)>;

fn by_file(volume: &Volume, spans: &[FragmentSpan]) -> Vec<(FileName, Stretches)> {
    let mut order: Vec<_> = spans.iter().enumerate().collect();
    order.sort_unstable_by_key(|(_, span)| *span);
    let file_of = |span: &FragmentSpan| (span.prefix, span.container, span.slot);
    let in_one_file = |spans: &[(usize, &FragmentSpan)]| {
        let (prefix, container, slot) = file_of(spans[0].1);
        let file = container_file(volume, prefix, container, slot)?;
        let length = volume.length(file)?;
        let wanted = spans.iter().map(|(index, span)| (*index, span.range()));
        Some((file, wanted.filter(|(_, range)| range.end <= length).collect()))
    };
    order.chunk_by(|(_, a), (_, b)| file_of(a) == file_of(b)).filter_map(in_one_file).collect()
}

/// Groups the spans that touch, and gives the stretch that each group covers.
fn groups(wanted: &Stretches) -> impl Iterator<Item = (Range<u64>, &[(usize, Range<u64>)])> {
    wanted.chunk_by(|(_, a), (_, b)| b.start <= a.end).map(|group| {
        let start = group[0].1.start;
        (start..group.iter().map(|(_, range)| range.end).fold(start, u64::max), group)
    })
}

/// A fragment that the disk fails to read comes back empty, and so fails its checksum like any other bad fragment.
fn read_spans(volume: &Volume, spans: &[FragmentSpan], reach: Reach) -> FragmentsRead {
    let files = by_file(volume, spans);
    let all_groups = || files.iter().flat_map(|(_, wanted)| groups(wanted));
    let length = |stretch: &Range<u64>| (stretch.end - stretch.start) as usize;
    let mut bytes = vec![0; all_groups().map(|(stretch, _)| length(&stretch)).sum()];
    let mut rest = &mut bytes[..];
    let mut next = |(stretch, _): (Range<u64>, _)| {
        Some(Stretch { offset: stretch.start, buffer: rest.split_off_mut(..length(&stretch))?, outcome: None })
    };
    let mut reads: Vec<(_, Vec<_>)> =
        files.iter().map(|(file, wanted)| (file.to_string(), groups(wanted).filter_map(&mut next).collect())).collect();
    volume.read_scattered(&mut reads, reach);

    let (mut places, mut filled) = (vec![None; spans.len()], 0);
    let reads = files.iter().zip(reads).flat_map(|((file, _), (_, reads))| reads.into_iter().map(|read| (*file, read)));
    for ((stretch, group), (file, read)) in all_groups().zip(reads) {
        let place = |offset: u64| (filled + offset - stretch.start) as u32;
        for (index, range) in group {
            places[*index] = match read.outcome {
                Some(Ok(count)) => {
                    (range.end <= stretch.start + count as u64).then(|| place(range.start)..place(range.end))
                }
                // One bad sector fails the read of a whole group, and most of its fragments lie elsewhere.
                _ if group.len() > 1 && read_into(volume, file, range, stretch.start, read.buffer) => {
                    Some(place(range.start)..place(range.end))
                }
                _ => Some(0..0),
            };
        }
        filled += stretch.end - stretch.start;
    }
    FragmentsRead { places, has_failed: volume.failure().is_some(), bytes: bytes.into() }
}

/// Reads `range` of a file into its place in `buffer`, which holds the file from `start` on. Returns whether the read
/// succeeded.
fn read_into(volume: &Volume, file: FileName, range: &Range<u64>, start: u64, buffer: &mut [u8]) -> bool {
    let place = &mut buffer[(range.start - start) as usize..(range.end - start) as usize];
    let bytes = volume.read(file, range.start, place.len()).ok().filter(|bytes| bytes.len() == place.len());
    bytes.map(|bytes| place.copy_from_slice(&bytes)).is_some()
}

/// Reads one slot's fragment at each location, without verifying it.
pub(crate) fn read_fragments(volume: &Volume, prefix: Prefix, slot: u8, locations: &[Location]) -> Vec<Option<Bytes>> {
    let spans: Vec<_> = locations.iter().map(|location| FragmentSpan::of(prefix, slot, location)).collect();
    read_spans(volume, &spans, Reach::Exact).into_fragments().collect()
}

fn total_bytes(spans: &[FragmentSpan]) -> usize {
    spans.iter().map(|span| span.length as usize).sum()
}

pub struct FragmentReader {
    budget: Arc<Budget>,
    reads: Arc<ReadQueue>,
    /// Bounds the queue of the large reads that restores make. All other reads bypass that queue.
    restore_places: Semaphore,
    restore_turns: Semaphore,
}

impl FragmentReader {
    pub(super) fn new(node: &Node, reads: &Arc<ReadQueue>) -> Self {
        Self {
            budget: node.budget.clone(),
            reads: reads.clone(),
            restore_places: Semaphore::new(MAX_RESTORES_WAITING),
            restore_turns: Semaphore::new(RESTORES_AT_ONCE),
        }
    }

    pub async fn read_fragments(&self, request: ReadFragments) -> Result<FragmentsRead, Fault> {
        let ReadFragments { spans, reach, .. } = request;
        if total_bytes(&spans) > MAX_MESSAGE_BYTES / 2 {
            return Err(Fault::Malformed("it asks for more fragments than a reply can hold".into()));
        }
        let read = self.reads.run(move |volume| Ok(read_spans(volume, &spans, reach)));
        if reach == Reach::Exact {
            return read.await;
        }
        let _place =
            self.restore_places.try_acquire().map_err(|_| Fault::NotNow("too many restores are waiting".into()))?;
        let _turn = within(QUEUE_TIMEOUT, "other restores", self.restore_turns.acquire()).await?;
        read.await
    }

    /// Reads fragments for a repair or a move, and charges them to the budget for background work (R13).
    pub async fn copy_fragments(&self, request: CopyFragments) -> Result<FragmentsRead, Fault> {
        let CopyFragments(request, urgency) = request;
        self.budget.spend(total_bytes(&request.spans).min(MAX_MESSAGE_BYTES), urgency).await;
        self.read_fragments(request).await
    }
}
