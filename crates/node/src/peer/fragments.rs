//! The read path of a disk: reading erasure-coded fragments out of containers, for restores and repairs. All the
//! fragments of one request are read together, straight into the buffer of the reply.

use std::{cell::LazyCell, io, ops::Range, sync::Arc};

use bytes::Bytes;
use gridvault_api::Parity;
use gridvault_platform::{MAX_MESSAGE_BYTES, Stretch};
use gridvault_protocol::{
    maintenance::Load,
    manifest::Location,
    map::{Map, Term},
    prefix::Prefix,
};
use gridvault_wire::{
    Fault,
    peer::{CopyFragments, FragmentSpan, FragmentsRead, Reach, ReadFragments},
};

use super::{
    containers::container_file,
    read_queue::ReadQueue,
    read_turns::ReadTurns,
    salvaged::{Period, SalvagedFragments},
    scrub_pass,
};
use crate::{
    Node,
    budget::Budget,
    local_map::LocalMap,
    store::{ChainFile, FileName, SECTOR_BYTES, Salvaged, Store, Volume, is_resource_exhaustion},
};

/// One read of a restore can keep a hard disk busy for a second. More at once would not be faster, and would take the
/// threads that writes need.
const RESTORES_AT_ONCE: usize = 4;
/// Together they leave a quarter of the disk's threads to writes and lookups.
const SMALL_READS_AT_ONCE: usize = 8;
/// The most that copies from earlier files add to a reply. The fragments that were asked for take up to half of one.
const MAX_EARLIER_BYTES: usize = MAX_MESSAGE_BYTES / 4;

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
        // The zeros in the place of a 9+3 block's fragment would be taken for rot.
        let end = volume.marks(file, ChainFile::End).first().map_or(length, |(_, end)| u64::from(*end));
        let spans = spans.iter().filter(|(_, span)| span.parity == Parity::Four || span.range().end <= end);
        let wanted = spans.map(|(index, span)| (*index, span.range()));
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

/// A fragment that is certainly harmed fails its checksum. One that the disk fails to read for any other reason comes
/// back empty too, so that its file is looked into, but is listed as unread: it may well be there (R11).
/// A shortage of descriptors or memory says nothing of any file, so it fails the whole read.
fn read_spans(volume: &Volume, spans: &[FragmentSpan], reach: Reach) -> io::Result<FragmentsRead> {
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
    let has_errors = reads.iter().flat_map(|(_, reads)| reads).any(|read| !matches!(read.outcome, Some(Ok(_))));

    let (mut places, mut unread, mut filled) = (vec![None; spans.len()], Vec::new(), 0);
    let reads = files.iter().zip(reads).flat_map(|((file, _), (_, reads))| reads.into_iter().map(|read| (*file, read)));
    for ((stretch, group), (file, mut read)) in all_groups().zip(reads) {
        // A bad sector takes many slow reads to prove, so that is done once for all the fragments in it.
        if !matches!(read.outcome, Some(Ok(_)))
            && group.len() > 1
            && unread.is_empty()
            && let Ok(Salvaged { bytes, has_bad_sectors: true }) = volume.salvage(file, stretch.start, length(&stretch))
        {
            read.buffer[..bytes.len()].copy_from_slice(&bytes);
            read.outcome = Some(Ok(bytes.len()));
        }
        let place = |offset: u64| (filled + offset - stretch.start) as u32;
        for (index, range) in group {
            places[*index] = match read.outcome {
                Some(Ok(count)) => {
                    (range.end <= stretch.start + count as u64).then(|| place(range.start)..place(range.end))
                }
                // One bad sector fails the read of a whole group, and most of its fragments lie elsewhere.
                _ => match read_again(volume, file, range, unread.is_empty()) {
                    Ok(bytes) => {
                        read.buffer[(range.start - stretch.start) as usize..][..bytes.len()].copy_from_slice(&bytes);
                        Some(place(range.start)..place(range.start + bytes.len() as u64))
                    }
                    Err(shortage) if is_resource_exhaustion(&shortage) => return Err(shortage),
                    Err(_) => {
                        unread.push(*index as u32);
                        Some(0..0)
                    }
                },
            };
        }
        filled += stretch.end - stretch.start;
    }
    let has_errors = has_errors | add_earlier_copies(volume, &files, &mut places, &mut bytes);
    let has_failed = volume.failure().is_some();
    Ok(FragmentsRead {
        places,
        unread,
        has_errors,
        has_failed,
        has_a_queue: false,
        gateway_is_free: false,
        took_ms: 0,
        load: Load::default(),
        bytes: bytes.into(),
    })
}

/// A drive that is spared its bad sectors may have got over them, so a client's read that meets one is made again.
fn read_spans_for_a_client(volume: &Volume, spans: &[FragmentSpan], reach: Reach) -> io::Result<FragmentsRead> {
    let (was_sparing, read) = (volume.is_sparing(), read_spans(volume, spans, reach)?);
    if !read.has_errors || !(was_sparing || volume.is_sparing()) {
        return Ok(read);
    }
    gridvault_protocol::mark("a client's read of sectors that are spared");
    volume.unspared(|| read_spans(volume, spans, reach))
}

/// A fill leaves zeros for the sectors that it could not read, and keeps the earlier file ([`Volume::side_files`]). So each
/// fragment with such zeros gets its copies from those files too. They may be the last ones, and a disk that no longer
/// owns the slot gets no fill that would bring them back (R20).
///
/// Returns whether some read has failed.
fn add_earlier_copies(
    volume: &Volume,
    files: &[(FileName, Stretches)],
    places: &mut [Option<Range<u32>>],
    bytes: &mut Vec<u8>,
) -> bool {
    let (limit, mut has_errors) = (bytes.len() + MAX_EARLIER_BYTES, false);
    for (file, wanted) in files {
        let earlier_files = LazyCell::new(|| volume.side_files(*file));
        for (index, range) in wanted {
            let Some(place) = &mut places[*index] else { continue };
            let fragment = &bytes[place.start as usize..place.end as usize];
            if !has_blank_sector(range.start, fragment) || earlier_files.is_empty() {
                continue;
            }
            let mut copies = fragment.to_vec();
            for earlier in earlier_files.iter() {
                match volume.read(*earlier, range.start, fragment.len()) {
                    Ok(copy) if copy.len() == fragment.len() && copy != fragment => copies.extend(copy),
                    read => has_errors |= read.is_err(),
                }
            }
            if copies.len() > fragment.len() && bytes.len() + copies.len() <= limit {
                *place = bytes.len() as u32..(bytes.len() + copies.len()) as u32;
                bytes.extend(copies);
            }
        }
    }
    has_errors
}

/// Whether all that the fragment at `offset` has in some sector is zeros.
fn has_blank_sector(offset: u64, fragment: &[u8]) -> bool {
    let (head, rest) = fragment.split_at(fragment.len().min(SECTOR_BYTES - offset as usize % SECTOR_BYTES));
    head.chunks(SECTOR_BYTES).chain(rest.chunks(SECTOR_BYTES)).any(|part| part.iter().all(|byte| *byte == 0))
}

/// Reads one fragment after an error. Bad sectors read as zeros, and a file that has vanished from a working disk as
/// empty. It takes many reads to prove either, so that is tried only while the disk `may_be_sound`.
fn read_again(volume: &Volume, file: FileName, range: &Range<u64>, may_be_sound: bool) -> io::Result<Vec<u8>> {
    let length = (range.end - range.start) as usize;
    if !may_be_sound {
        return volume.read(file, range.start, length);
    }
    match volume.salvage(file, range.start, length) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && volume.answers_reads() => Ok(Vec::new()),
        salvaged => salvaged.map(|salvaged| salvaged.bytes),
    }
}

/// Reads one slot's fragment at each location, without verifying it.
pub(crate) fn read_fragments(volume: &Volume, prefix: Prefix, slot: u8, locations: &[Location]) -> Vec<Option<Bytes>> {
    let spans: Vec<_> = locations.iter().map(|location| FragmentSpan::of(prefix, slot, location)).collect();
    read_spans(volume, &spans, Reach::Exact)
        .map_or_else(|_| vec![None; spans.len()], |it| it.into_fragments().collect())
}

fn total_bytes(spans: &[FragmentSpan]) -> usize {
    spans.iter().map(|span| span.length as usize).sum()
}

pub struct FragmentReader {
    budget: Arc<Budget>,
    map: Arc<LocalMap>,
    store: Arc<Store>,
    reads: Arc<ReadQueue>,
    salvaged: Arc<SalvagedFragments>,
    /// For the large reads that restores make, and for clients' other reads. Background work needs no turn, since its
    /// budget bounds it.
    restores: ReadTurns,
    small_reads: ReadTurns,
}

impl FragmentReader {
    pub(super) fn new(node: &Node, store: &Arc<Store>, reads: &Arc<ReadQueue>) -> Self {
        Self {
            budget: node.budget.clone(),
            map: node.map.clone(),
            store: store.clone(),
            reads: reads.clone(),
            salvaged: Arc::default(),
            restores: ReadTurns::new(RESTORES_AT_ONCE),
            small_reads: ReadTurns::new(SMALL_READS_AT_ONCE),
        }
    }

    pub async fn read_fragments(&self, request: ReadFragments) -> Result<FragmentsRead, Fault> {
        if request.token.is_some_and(|token| self.map.current().is_ok_and(|map| map.access.revoked.contains(&token))) {
            return Err(Fault::NotNow("the reader's token has been revoked".into()));
        }
        let turns = if request.reach == Reach::Around { &self.restores } else { &self.small_reads };
        let _client = self.store.serve_a_client();
        let _turn = turns.take(request.waited).await?;
        let read = self.read(request, read_spans_for_a_client, None).await?;
        Ok(FragmentsRead { has_a_queue: turns.has_a_queue(), ..read })
    }

    /// Reads fragments for a repair or a move, and charges them to the budget for background work (R13).
    pub async fn copy_fragments(&self, request: CopyFragments) -> Result<FragmentsRead, Fault> {
        let CopyFragments(request, urgency) = request;
        self.budget.spend(total_bytes(&request.spans).min(MAX_MESSAGE_BYTES), urgency).await;
        let term = self.map.current().ok().and_then(|map| term_without_ownership(&map, &request));
        let period = term.map(|term| Period { term, scrub_pass: scrub_pass(&self.map) });
        let read = match period.and_then(|period| self.salvaged.recall(period, &request.spans)) {
            Some(known) => known,
            None => self.store.in_background(urgency, self.read(request, read_spans, period)).await?,
        };
        Ok(FragmentsRead { load: self.store.load(urgency), ..read })
    }

    /// What has to be salvaged is remembered for that period.
    async fn read(
        &self,
        ReadFragments { spans, reach, .. }: ReadFragments,
        read_spans: fn(&Volume, &[FragmentSpan], Reach) -> io::Result<FragmentsRead>,
        period: Option<Period>,
    ) -> Result<FragmentsRead, Fault> {
        if total_bytes(&spans) > MAX_MESSAGE_BYTES / 2 {
            return Err(Fault::Malformed("it asks for more fragments than a reply can hold".into()));
        }
        let salvaged = self.salvaged.clone();
        let read = move |volume: &Volume| {
            let read = read_spans(volume, &spans, reach);
            if let (Some(period), Ok(read @ FragmentsRead { has_errors: true, has_failed: false, .. })) =
                (period, &read)
                && read.unread.is_empty()
            {
                salvaged.note(period, &spans, read.clone());
            }
            Ok(read)
        };
        let not_now = |shortage| Fault::NotNow(format!("the node cannot read a file just now: {shortage}"));
        self.reads.run(read).await?.map_err(not_now)
    }
}

/// The present term of the fragments' supernode, if this disk does not own their slots, and so changes none of them.
fn term_without_ownership(map: &Map, ReadFragments { holder, spans, .. }: &ReadFragments) -> Option<Term> {
    let supernode = map.supernodes.get(&spans.first()?.prefix)?;
    let is_anothers = |span: &FragmentSpan| {
        let slot = supernode.slots.get(usize::from(span.slot));
        span.prefix == supernode.prefix && slot.is_some_and(|slot| slot.owner != *holder)
    };
    spans.iter().all(is_anothers).then_some(supernode.term)
}

/// For each of `locations`, whether the disk has a fragment that verifies.
pub fn has_fragments(volume: &Volume, prefix: Prefix, slot: u8, locations: &[Location]) -> Vec<bool> {
    let mut order = Vec::from_iter(0..locations.len());
    order.sort_by_key(|index| (locations[*index].container, locations[*index].offset));
    let sharers = Vec::from_iter(order.chunk_by(|a, b| locations[*a].shares_fragments_with(&locations[*b])));
    let mut has = vec![false; locations.len()];
    for some in sharers.chunks(256) {
        let firsts = Vec::from_iter(some.iter().map(|indexes| locations[indexes[0]]));
        let fragments = read_fragments(volume, prefix, slot, &firsts);
        for ((bytes, at), indexes) in fragments.into_iter().zip(firsts).zip(some) {
            let is_good = bytes.and_then(|it| at.payload.good_copy(slot.into(), &it)).is_some();
            indexes.iter().for_each(|index| has[*index] = is_good);
        }
    }
    has
}
