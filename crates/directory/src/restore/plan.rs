//! Finds out which bytes of the files that are to be restored lie in the directory already.
//!
//! The version's pointer blocks name each leaf by a hash. What the existing files hold at a leaf's place is hashed, and
//! if that gives the name, the leaf need not be fetched. Sizes and times prove nothing, and nor does the page cache, which may have what
//! never reached the drive. Small files share leaves, so one that differs costs a leaf. Where a leaf has dead bytes, its files
//! are judged by their own [hashes](crate::hashes).

use std::{
    collections::HashMap,
    fs,
    ops::Range,
    os::fd::{BorrowedFd, OwnedFd},
    sync::atomic::Ordering::Relaxed,
};

use gridvault_client::{Fingerprint, Fingerprinter, Leaf, TreeReader};
use gridvault_os::{
    drop_cache,
    stalls::{step, watched},
};
use rayon::{ThreadPool, prelude::*};
use rustix::{
    fs::{FileType, Stat, fstat},
    io::{pread, retry_on_intr},
};
use tokio::runtime::Handle as Runtime;

use super::keep::{LaterNames, has_zeros_in_holes};
use crate::{
    Extents, File, Result, Stamp,
    cursor::{Cursor, stat_afresh},
    hashes::{key_of, record_of, stamp_if_hashed},
    live::Live,
    metadata::{Handle, describe_stamp},
    read::open_to_read,
    target::Target,
};

/// How much of the stream a thread compares at a time.
const JOB_BYTES: u64 = 2 << 20;
/// The cache is not searched for the pages of a longer hole.
const SPAN_BYTES: u64 = 64 << 20;
const LEAVES_AT_ONCE: usize = 2048;

/// A regular file that is to be restored.
pub(crate) struct Wanted<'a> {
    pub index: usize,
    pub file: &'a File,
    pub there: Option<Box<There>>,
}

/// What the directory has of a file.
pub(crate) struct There {
    /// The stamp and the size of the regular file that has its name.
    old: Option<(Stamp, u64)>,
    has_draft: bool,
    extents: Extents,
    /// In order.
    pub held: Vec<Held>,
}

/// A range of the stream that need not be fetched.
pub(crate) struct Held {
    pub range: Range<u64>,
    pub source: Source,
    /// Shows later that the bytes are still those that were hashed.
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Old,
    Draft,
}

fn marks(stat: &Stat) -> Option<(Stamp, u64)> {
    FileType::from_raw_mode(stat.st_mode).is_file().then(|| (describe_stamp(stat), stat.st_size as u64))
}

impl Wanted<'_> {
    fn has(&self, source: Source) -> bool {
        self.there.as_ref().is_some_and(|it| if source == Source::Old { it.old.is_some() } else { it.has_draft })
    }

    /// Whether an old file has its name and its size.
    pub fn has_the_size(&self) -> bool {
        self.there.as_ref().and_then(|there| there.old).is_some_and(|(_, bytes)| bytes == self.file.bytes)
    }

    pub fn held(&self) -> &[Held] {
        self.there.as_ref().map_or(&[], |there| &there.held)
    }

    /// The ranges of the stream that must be fetched.
    pub fn missing(&self) -> impl Iterator<Item = Range<u64>> {
        let Range { start, end } = self.file.range();
        let starts = [start].into_iter().chain(self.held().iter().map(|held| held.range.end));
        let ends = self.held().iter().map(|held| held.range.start).chain([end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|range| !range.is_empty())
    }

    pub fn missing_bytes(&self) -> u64 {
        self.missing().map(|range| range.end - range.start).sum()
    }

    /// Reads the stream from `place` on out of a file that is laid out like this one. Returns how much it could read.
    pub fn read(&self, from: &OwnedFd, place: u64, into: &mut [u8]) -> usize {
        let (mut filled, range) = (0, place..place + into.len() as u64);
        for extent in self.there.iter().flat_map(|there| there.extents.holding(range.clone())) {
            let (mut offset, end) = (extent.start, filled + (extent.end - extent.start) as usize);
            while filled < end {
                step();
                let Ok(bytes @ 1..) = retry_on_intr(|| pread(from, &mut into[filled..end], offset)) else {
                    return filled;
                };
                (filled, offset) = (filled + bytes, offset + bytes as u64);
            }
        }
        filled
    }
}

pub(crate) struct Planner<'a> {
    pub target: &'a Target,
    pub reader: &'a TreeReader,
    pub has_deltas: bool,
    pub threads: &'a ThreadPool,
    pub later_names: &'a LaterNames,
    /// Its key is random, and never leaves this process.
    pub fingerprinter: Fingerprinter,
}

impl<'a> Planner<'a> {
    /// Notes what is there of `files`, and drops those that are right. They are in the stream's order, and do not overlap.
    pub fn plan(&self, mut files: Vec<Wanted<'a>>) -> Result<Vec<Wanted<'a>>> {
        if self.target.kept_mode.is_none() {
            return Ok(files);
        }
        let cursor = || Cursor::leaping(&self.target.top);
        let look = |cursor: &mut Cursor, it: &mut Wanted| it.there = self.watch(it.index, || self.look(cursor, it));
        self.threads.install(|| files.par_iter_mut().for_each_init(cursor, look));
        let stays_cached = |cursor: &mut Cursor, it: &Wanted| self.uncache(cursor, it).contains(&false);
        let cached = files.par_iter_mut().map_init(cursor, |cursor, it| stays_cached(cursor, it).then_some(it));
        let mut cached: Vec<_> = self.threads.install(|| cached.flatten_iter().collect());
        if !cached.is_empty() {
            // Dirty pages cannot be dropped. What is still cached after a sync is not compared.
            self.target.sync()?;
            let forget = |cursor: &mut Cursor, it: &mut &mut Wanted| {
                let [is_old_uncached, is_draft_uncached] = self.uncache(cursor, it);
                if let Some(there) = &mut it.there {
                    there.old = there.old.filter(|_| is_old_uncached);
                    there.has_draft &= is_draft_uncached;
                }
            };
            self.threads.install(|| cached.par_iter_mut().for_each_init(cursor, forget));
        }
        match self.compare(&mut files).and_then(|unjudged_bytes| self.compare_small(&mut files, unjudged_bytes)) {
            // What is there may make up for a loss. The download tells whether it does.
            Ok(()) | Err(gridvault_client::Error::Broken(_)) => {}
            Err(error) => return Err(error.into()),
        }
        let unless_right = |cursor: &mut Cursor, it: Wanted<'a>| {
            let is_held = it.there.is_some()
                && it.missing_bytes() == 0
                && it.held().iter().all(|held| held.source == Source::Old);
            let mut keep = || self.target.locate(cursor, it.index).is_ok_and(|(above, _)| self.keep(above, &it, None));
            (!is_held || !self.watch(it.index, &mut keep)).then_some(it)
        };
        Ok(self.threads.install(|| files.into_par_iter().map_init(cursor, unless_right).flatten_iter().collect()))
    }

    fn watch<T>(&self, index: usize, work: impl FnOnce() -> T) -> T {
        watched(self.target.catalog.path(index), work)
    }

    fn look(&self, cursor: &mut Cursor, wanted: &Wanted) -> Option<Box<There>> {
        let (directory, entry) = self.target.locate(cursor, wanted.index).ok()?;
        let has_draft = self.target.draft(directory, entry).is_some_and(|draft| draft.take().is_some());
        let old = stat_afresh(directory, entry.os_name()).ok().as_ref().and_then(marks);
        let there = || There { old, has_draft, extents: Extents::of(wanted.file), held: Vec::new() };
        (has_draft || old.is_some()).then(|| there().into())
    }

    /// Drops the cache of the old file and of the draft. Returns for each whether nothing of it is left there.
    fn uncache(&self, cursor: &mut Cursor, wanted: &Wanted) -> [bool; 2] {
        // Either file may have any length, and be nearly all holes.
        let mut spans = Vec::<Range<u64>>::new();
        for extent in wanted.file.extents().filter(|extent| !extent.is_empty()) {
            match spans.last_mut().filter(|last| extent.start - last.end < SPAN_BYTES) {
                Some(last) => last.end = extent.end,
                None => spans.push(extent.start - extent.start % SPAN_BYTES..extent.end),
            }
        }
        let mut uncache = |source| {
            let file = fs::File::from(self.open(self.target.locate(cursor, wanted.index).ok()?.0, wanted, source)?);
            let bytes = file.metadata().ok()?.len();
            Some(spans.iter().all(|span| drop_cache(&file, false, span.start..span.end.min(bytes)).is_empty()))
        };
        [Source::Old, Source::Draft]
            .map(|source| !wanted.has(source) || self.watch(wanted.index, || uncache(source)) == Some(true))
    }

    /// Returns the size of the leaves that have bytes of none of `files`, and so cannot be judged.
    fn compare(&self, files: &mut [Wanted]) -> gridvault_client::Result<u64> {
        let (mut ranges, mut all, mut unjudged_bytes) = (Live::default(), Live::default(), 0);
        files.iter().for_each(|it| all.add(it.file.range()));
        files.iter().filter(|it| it.there.is_some()).for_each(|it| ranges.add(it.file.range()));
        let (ranges, mut leaves) = (ranges.into_ranges(), Vec::new());
        if ranges.is_empty() {
            return Ok(0);
        }
        let mut walk = self.reader.leaves(ranges);
        loop {
            while leaves.len() < LEAVES_AT_ONCE
                && let Some(more) = Runtime::current().block_on(walk.next())?
            {
                leaves.extend(more);
            }
            if leaves.is_empty() {
                return Ok(unjudged_bytes);
            }
            let unjudged = leaves.iter().filter(|leaf| !all.covers(&leaf.part.range()));
            unjudged_bytes += unjudged.map(|leaf| leaf.part.child.subtree.bytes).sum::<u64>();
            let jobs = Vec::from_iter(leaves.chunk_by(|a, b| a.part.offset / JOB_BYTES == b.part.offset / JOB_BYTES));
            let state = || (Cursor::leaping(&self.target.top), Vec::new());
            let judged =
                jobs.par_iter().map_init(state, |(cursor, buffer), job| self.judge(cursor, buffer, job, files));
            for (number, held) in self.threads.install(|| judged.flatten_iter().collect::<Vec<_>>()) {
                files[number].there.as_mut().expect("only what is there is read").held.push(held);
            }
            leaves.clear();
        }
    }

    /// Judges small files by their own hashes, if those are less to fetch than the leaves, which compress.
    fn compare_small(&self, files: &mut [Wanted], unjudged_bytes: u64) -> gridvault_client::Result<()> {
        let Target { lists, catalog, top, .. } = self.target;
        if lists.ranges.is_empty() || lists.bytes() > unjudged_bytes / 2 {
            return Ok(());
        }
        let is_in_doubt = |it: &&mut Wanted| it.has_the_size() && it.missing_bytes() > 0;
        let doubted = files
            .iter_mut()
            .filter(is_in_doubt)
            .filter_map(|it| Some((stamp_if_hashed(&catalog.entries()[it.index])?, it)));
        let mut doubted = Vec::from_iter(doubted);
        let mut last: HashMap<_, _> = doubted.iter().map(|(_, it)| (key_of(&catalog.path(it.index)), None)).collect();
        lists.for_each(self.reader, |key, record| last.get_mut(&key).into_iter().for_each(|it| *it = Some(*record)))?;
        let judge = |cursor: &mut Cursor, stamp: Stamp, wanted: &mut Wanted| {
            let (path, mut data) = (catalog.path(wanted.index), vec![0; wanted.file.data_bytes() as usize]);
            let record = last[&key_of(&path)]?;
            let old = self.open(self.target.locate(cursor, wanted.index).ok()?.0, wanted, Source::Old)?;
            let is_read = wanted.read(&old, wanted.file.place, &mut data) == data.len();
            (is_read && record == record_of(&path, stamp, blake3::hash(&data).as_bytes())).then_some(())?;
            let fingerprint = self.fingerprinter.of(&data);
            wanted.there.as_mut()?.held = vec![Held { range: wanted.file.range(), source: Source::Old, fingerprint }];
            Some(())
        };
        let judge = |cursor: &mut Cursor, (stamp, it): &mut (Stamp, &mut Wanted)| {
            self.watch(it.index, || judge(cursor, *stamp, it));
        };
        self.threads.install(|| doubted.par_iter_mut().for_each_init(|| Cursor::leaping(top), judge));
        Ok(())
    }

    /// Returns what is held of `leaves`, in order, each with its number among `files`.
    fn judge(&self, cursor: &mut Cursor, buffer: &mut Vec<u8>, leaves: &[Leaf], all: &[Wanted]) -> Vec<(usize, Held)> {
        let span = leaves[0].part.offset..leaves[leaves.len() - 1].part.range().end;
        let within = |range: &Range<u64>| (range.start - span.start) as usize..(range.end - span.start) as usize;
        // The shares that the files have of a range.
        let shares = |range: Range<u64>| {
            let files = all.iter().enumerate().skip(all.partition_point(|it| it.file.range().end <= range.start));
            files
                .take_while(move |(_, it)| it.file.place < range.end)
                .map(move |(number, it)| (number, it.file.place.max(range.start)..it.file.range().end.min(range.end)))
        };
        buffer.resize(buffer.len().max(within(&span).end), 0);
        let (mut unjudged, mut found) = (Vec::from_iter(leaves), Vec::new());
        for source in [Source::Draft, Source::Old] {
            let (mut read, mut held) = (Live::default(), Live::default());
            for (number, share) in shares(span.clone()).filter(|(number, _)| all[*number].has(source)) {
                let (wanted, into) = (&all[number], &mut buffer[within(&share)]);
                let bytes = self.watch(wanted.index, || {
                    let from = self.open(self.target.locate(cursor, wanted.index).ok()?.0, wanted, source)?;
                    Some(wanted.read(&from, share.start, into))
                });
                read.add(share.start..share.start + bytes.unwrap_or(0) as u64);
            }
            let is_held =
                |leaf: &&Leaf| read.covers(&leaf.part.range()) && leaf.holds(&buffer[within(&leaf.part.range())]);
            unjudged.extract_if(.., |leaf| is_held(leaf)).for_each(|leaf| held.add(leaf.part.range()));
            for (number, range) in held.into_ranges().into_iter().flat_map(shares) {
                let fingerprint = self.fingerprinter.of(&buffer[within(&range)]);
                found.push((number, Held { range, source, fingerprint }));
            }
        }
        found.sort_by_key(|(_, held)| held.range.start);
        found
    }

    /// `None` for an old file that has changed since the plan was begun.
    pub fn open(&self, directory: BorrowedFd, wanted: &Wanted, source: Source) -> Option<OwnedFd> {
        let entry = &self.target.catalog.entries()[wanted.index];
        let is = |file: &OwnedFd, fits: &dyn Fn((Stamp, u64)) -> bool| {
            fstat(file).is_ok_and(|stat| marks(&stat).is_some_and(fits))
        };
        match source {
            Source::Old => {
                let old = wanted.there.as_ref()?.old?;
                open_to_read(directory, entry.os_name()).ok().filter(|file| is(file, &|now| now == old))
            }
            Source::Draft => open_to_read(directory, self.target.draft(directory, entry)?.name.as_ref())
                .ok()
                .filter(|it| is(it, &|_| true)),
        }
    }

    /// Returns whether the old file stays. Its data is all held, or is to be compared with `data`.
    pub fn keep(&self, directory: BorrowedFd, wanted: &Wanted, data: Option<&[u8]>) -> bool {
        let Wanted { index, file, .. } = *wanted;
        let old = wanted.has_the_size().then(|| self.open(directory, wanted, Source::Old)).flatten();
        let Some(old) = old else { return false };
        let has = |data: &[u8]| {
            let mut own = vec![0; data.len()];
            wanted.read(&old, file.place, &mut own) == data.len() && own == data
        };
        let stays = data.is_none_or(has)
            && has_zeros_in_holes(&old, file, file.bytes)
            && self.target.keep(directory, index, Handle::Open(&old), self.later_names);
        if stays {
            self.target.progress.done.fetch_add(file.data_bytes(), Relaxed);
            self.target.progress.found.fetch_add(file.data_bytes(), Relaxed);
            let draft = self.target.draft(directory, &self.target.catalog.entries()[index]);
            draft.into_iter().for_each(|draft| _ = draft.take().map(|_locked| draft.remove()));
        }
        stays
    }
}
