//! Reuses the data of unchanged files from the previous backup, without reading it from disk or from the grid.
//!
//! Small files share leaves. A leaf is reused whole if any of its files is unchanged, so it may carry dead bytes. A
//! version that replaces the others must hold nothing of a deleted file. It gets a copy of only the live bytes instead.

use std::{mem::take, ops::Range, path::Path};

use bytes::Bytes;
use futures::future::try_join_all;
use gridvault_api::Root;
use gridvault_client::{Client, Part, Piece};
use tokio::runtime::Handle;

use crate::{
    BackupOptions, Entry, File, Result,
    hashes::Hashes,
    inventory::{Inventory, State},
    items::{Item, Items},
    live::Live,
    pieces::Sender,
    read::SMALL_FILE_BYTES,
    recheck::{Doubted, if_small, same_small_files},
    spooled::Spooled,
    stamps::is_from_a_clock,
    system::Top,
    trust::{Belief, Trust},
};

/// Once there is more than one dead byte for this many live bytes, the files in wasteful leaves are read and packed
/// again.
const DEAD_ONE_IN: u64 = 5;
/// Fewer dead bytes than this are never worth repacking.
const MIN_DEAD_BYTES: u64 = 4 << 20;
const PARTS_AT_ONCE: usize = 64;
/// So many items wait in memory for the second reading of those among them that need one.
const MAX_WAITING: usize = 1 << 15;

/// The reused data, with which the new stream begins.
#[derive(Default)]
pub(crate) struct Reused {
    /// Each part of the previous version, and the ranges of it that are taken over.
    parts: Vec<(Part, Vec<Range<u64>>)>,
    pub bytes: u64,
    pub hashes: Hashes,
}

impl Reused {
    /// Stops if the receiver has gone, whose owner then knows why.
    pub async fn send(&self, client: &Client, previous: &Root, sender: &Sender) -> Result<()> {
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
            if sender.send(pieces.into_iter().flatten().collect()).await.is_err() {
                break;
            }
        }
        Ok(())
    }
}

/// The backup whose catalog is believed when it says that a file is unchanged.
pub(crate) struct Previous {
    pub root: Root,
    pub trust: Trust,
    pub catalog: Spooled,
}

/// Completes the items of the files that have not changed since `previous`. This blocks.
pub(crate) fn reuse(
    client: &Client,
    previous: &Previous,
    scanned: &mut Inventory,
    top: &Top,
    options: &BackupOptions,
) -> Result<Reused> {
    let subtrees = |live: &[Range<u64>]| Handle::current().block_on(client.subtrees_for_ranges(&previous.root, live));
    let lists = &previous.catalog.hashes.lists;
    let with_lists = |mut files: Live| {
        lists.ranges.iter().for_each(|list| files.add(list.clone()));
        files.into_ranges()
    };
    let mut live = with_lists(keep_unchanged(client, previous, scanned, top)?);
    let mut parts = subtrees(&live)?;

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
        let mut left = Live::default();
        scanned.items.edit(|_, item| {
            if reused_file(item).is_some_and(|file| !stays(file.range())) {
                item.seen.state = State::Unread;
            }
            reused_file(item).into_iter().for_each(|file| left.add(file.range()));
        })?;
        live = with_lists(left);
        parts = subtrees(&live)?;
    }
    let mut hashes = Hashes::after(lists, &client.open(&previous.root), &scanned.items, options.put.replace)?;
    if hashes.lists.ranges != lists.ranges {
        let mut files = Live::default();
        scanned
            .items
            .for_each(|_, mut item| reused_file(&mut item).into_iter().for_each(|it| files.add(it.range())))?;
        live = files.into_ranges();
        parts = subtrees(&live)?;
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
    let shift = |place: u64| shifts[shifts.partition_point(|&(end, _)| end <= place)].1;
    for list in &mut hashes.lists.ranges {
        *list = list.start - shift(list.start)..list.end - shift(list.start);
    }
    if shifts.last().is_some_and(|&(_, dropped)| dropped > 0) {
        scanned.items.edit(|_, item| {
            if let Some(file) = reused_file(item) {
                file.place -= shift(file.place);
            }
        })?;
    }
    Ok(Reused { parts, bytes, hashes })
}

/// The item's file, if it has data that is taken over.
fn reused_file(Item { entry, seen }: &mut Item) -> Option<&mut File> {
    entry.file_mut().filter(|file| seen.state == State::Kept && file.data_bytes() > 0)
}

/// Gives the files that are unchanged their places in `previous`, and returns those.
fn keep_unchanged(
    client: &Client,
    previous: &Previous,
    Inventory { items, volumes, .. }: &mut Inventory,
    top: &Top,
) -> Result<Live> {
    let (belief, scanned) = (previous.trust.believer(volumes), take(items));
    let (mut live, mut waiting, mut doubted) = (Live::default(), Vec::new(), Doubted::new());
    let mut settle = |waiting: &mut Vec<Item>, doubted| -> Result<()> {
        for index in same_small_files(client, &previous.root, top, doubted)? {
            waiting[index].seen.state = State::Kept;
        }
        for mut item in waiting.drain(..) {
            reused_file(&mut item).into_iter().for_each(|file| live.add(file.range()));
            items.push(&item);
        }
        Ok(())
    };
    pair_up(&previous.catalog, scanned, |path, mut item, old| {
        if old.is_some_and(|old| take_over_if_stamped_alike(old, &mut item)) {
            match (belief(&item), item.entry.file().and_then(if_small)) {
                (Belief::Unchanged, _) => item.seen.state = State::Kept,
                (Belief::NeedsASecondReading, Some(data)) => {
                    doubted.entry(data).or_insert_with(|| (path.into(), Vec::new())).1.push(waiting.len());
                }
                (Belief::NeedsASecondReading | Belief::Unknown, _) => {}
            }
        }
        waiting.push(item);
        let is_due = doubted.is_empty() || waiting.len() >= MAX_WAITING;
        if is_due { settle(&mut waiting, take(&mut doubted)) } else { Ok(()) }
    })?;
    settle(&mut waiting, doubted)?;
    Ok(live)
}

/// Returns whether the stamps are the same. The item then gets the data and the attributes of the `old` entry.
fn take_over_if_stamped_alike(mut old: Entry, Item { entry: new, seen }: &mut Item) -> bool {
    seen.last_reading = old.file_mut().and_then(|file| file.stamp.take_if(|stamp| !is_from_a_clock(*stamp)));
    let marks = |entry: &Entry| entry.file().and_then(|file| Some((file.stamp?, file.bytes, entry.modified)));
    let size_and_time = |entry: &Entry| entry.file().map(|file| (file.bytes, entry.modified));
    let is_alike = marks(&old).is_some() && marks(&old) == marks(new);
    let is_alike = is_alike && (!seen.link_needs_proof || was_narrowed(&old, new));
    seen.was_read_before = is_alike || marks(&old).is_none() && size_and_time(&old) == size_and_time(new);
    if is_alike {
        (new.kind, new.attributes) = (old.kind, old.attributes);
        if seen.link_needs_proof {
            new.link = old.link;
        }
    }
    is_alike
}

/// Whether the link of an earlier backup's entry was [narrowed](crate::links::narrow), given the link that a scan has just found.
/// Names that were joined without proof may have been given another file's data.
fn was_narrowed(old: &Entry, scanned: &Entry) -> bool {
    old.link.as_ref().map(|link| !link.1) == scanned.link.as_ref().map(|link| link.1)
}

/// Visits each of the `items`, with the `old` entry of the same path. Walks both together, as they have the same order.
fn pair_up(old: &Spooled, items: Items, mut visit: impl FnMut(&Path, Item, Option<Entry>) -> Result<()>) -> Result<()> {
    let mut walk = items.into_walk();
    // The old entry's path also exists among the items down to `shared_depth`.
    let (mut shared_depth, mut next) = (0, walk.next()?);
    let mut pass = |item, old| visit(walk.path(), item, old).and_then(|()| Ok(walk.next()?));
    old.for_each(|old, _, _| {
        if old.depth > shared_depth + 1 {
            return Ok(());
        }
        let is_earlier = |new: &Entry| new.depth > old.depth || (new.depth == old.depth && new.name < old.name);
        while let Some(earlier) = next.take_if(|new| is_earlier(&new.entry)) {
            next = pass(earlier, None)?;
        }
        match next.take_if(|new| new.entry.depth == old.depth && new.entry.name == old.name) {
            Some(same) => (shared_depth, next) = (old.depth, pass(same, Some(old))?),
            None => shared_depth = old.depth.saturating_sub(1),
        }
        Ok(())
    })?;
    while let Some(later) = next {
        next = pass(later, None)?;
    }
    Ok(())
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
