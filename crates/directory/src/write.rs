//! Restores file data: downloads what the [plan](crate::restore::plan) lacks once, in order, and hands its files to writer
//! threads.

use std::{
    fs,
    io::{self, Write},
    ops::Range,
    os::{
        fd::{BorrowedFd, OwnedFd},
        unix::fs::FileExt,
    },
    sync::{
        atomic::Ordering::Relaxed,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
};

use bytes::{Buf, Bytes};
use gridvault_client::{ROUND_BYTES, TreeReader};
use gridvault_os::stalls::{step, unwatched, watched};
use parking_lot::Mutex;
use tokio::runtime::Handle as Runtime;

use crate::{
    Result,
    cursor::Cursor,
    live::Live,
    metadata::Handle,
    read::SMALL_FILE_BYTES,
    restore::plan::{Held, Planner, Source, Wanted},
    target::{DOWNLOAD_FAILED, replace_file},
    thread_count,
};

/// How much a writer thread is given at a time.
const BATCH_BYTES: u64 = 2 << 20;
const MAX_FILES_IN_BATCH: usize = 512;

/// Files that follow each other in the stream, and what is missing of them.
struct Batch<'a> {
    files: &'a [Wanted<'a>],
    data: Feed,
}

pub(crate) fn write_files(planner: &Planner, indexes: Vec<usize>) -> Result<()> {
    let entries = planner.target.catalog.entries();
    let files =
        indexes.into_iter().filter_map(|index| Some(Wanted { index, file: entries[index].file()?, there: None }));
    let (runtime, runs) = (&Runtime::current(), without_overlaps(files.collect()));
    let mut runs = runs.into_iter().map(|run| planner.plan(run)).collect::<Result<Vec<_>>>()?;
    if planner.has_deltas {
        runs.iter_mut().for_each(gather_neighbours);
    }
    let (sender, batches) = sync_channel::<Batch>(thread_count());
    let batches = &Mutex::new(batches);
    thread::scope(|scope| {
        let sender = sender;
        for _ in 0..thread_count() {
            thread::Builder::new().spawn_scoped(scope, || {
                let (target, mut cursor) = (planner.target, Cursor::leaping(&planner.target.top));
                for Batch { files, mut data } in std::iter::from_fn(|| batches.lock().recv().ok()) {
                    for wanted in files {
                        data.pass_on_to(wanted);
                        let write = || {
                            let (directory, _) = target.locate(&mut cursor, wanted.index)?;
                            Writer { planner, runtime, directory, wanted }.write(&mut data)
                        };
                        target.note(wanted.index, watched(target.catalog.path(wanted.index), write));
                    }
                }
            })?;
        }
        runs.iter().try_for_each(|run| deal(planner.reader, run, &sender))
    })
}

/// Divides files into runs in the stream's order. Only copies of hard links share data, so there is mostly one run, and
/// one for the files that have none.
fn without_overlaps(mut files: Vec<Wanted>) -> Vec<Vec<Wanted>> {
    let mut runs = vec![Vec::from_iter(files.extract_if(.., |it| it.file.data_bytes() == 0)), Vec::new()];
    files.sort_by_key(|it| it.file.place);
    let mut number = 1;
    for wanted in files {
        let fits = |run: &Vec<Wanted>| run.last().is_none_or(|last| last.file.range().end <= wanted.file.place);
        number = if fits(&runs[1]) { 1 } else { number + 1 };
        if !runs.get(number).is_some_and(fits) {
            number = runs.len();
            runs.push(Vec::new());
        }
        runs[number].push(wanted);
    }
    runs
}

/// Each night's small files lie apart in the stream, and their deltas have bases all over the tree: where the files of the same
/// folders lay before. So the small files go in rounds of neighbouring paths, after the others, and each base is needed in
/// about one round.
fn gather_neighbours(run: &mut Vec<Wanted>) {
    let is_small = |it: &Wanted| it.file.data_bytes() < SMALL_FILE_BYTES;
    if run.iter().filter(|it| is_small(it)).is_sorted_by_key(|it| it.index) {
        return;
    }
    let mut small = Vec::from_iter(run.extract_if(.., |it| is_small(it)));
    small.sort_unstable_by_key(|it| it.index);
    let mut bytes = 0;
    for round in small.chunk_by_mut(|last, _| {
        bytes += last.missing_bytes();
        let has_room = bytes + SMALL_FILE_BYTES <= ROUND_BYTES;
        bytes *= u64::from(has_room);
        has_room
    }) {
        round.sort_unstable_by_key(|it| it.file.place);
    }
    run.append(&mut small);
}

fn deal<'a>(reader: &TreeReader, mut run: &'a [Wanted], writers: &SyncSender<Batch<'a>>) -> Result<()> {
    let missing = |round: &[Wanted]| {
        let mut ranges = Live::default();
        round.iter().flat_map(Wanted::missing).for_each(|range| ranges.add(range));
        ranges.into_ranges()
    };
    let rounds = run.chunk_by(|last, next| last.file.place <= next.file.place).map(missing).collect();
    let (runtime, mut download, mut rest) = (Runtime::current(), reader.get_rounds(rounds), Bytes::new());
    while !run.is_empty() {
        let (files, mut total) = (run.iter().take(MAX_FILES_IN_BATCH), 0);
        let fitting = files.take_while(|it| {
            total += it.file.data_bytes();
            total <= BATCH_BYTES
        });
        let files;
        (files, run) = run.split_at(fitting.count().max(1));
        let (feeder, pieces) = sync_channel(2);
        let data = Feed { pieces, ready: Vec::new().into_iter(), piece: Bytes::new(), unwanted: 0, left: 0 };
        writers.send(Batch { files, data }).map_err(|_| io::Error::from(io::ErrorKind::BrokenPipe))?;
        let mut left: u64 = files.iter().map(Wanted::missing_bytes).sum();
        while left > 0 {
            let (end, mut pieces) = (left.saturating_sub(BATCH_BYTES), Vec::new());
            while left > end {
                if rest.is_empty() {
                    rest = runtime.block_on(download.next())?.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?;
                }
                let piece = rest.split_to((rest.len() as u64).min(left - end) as usize);
                left -= piece.len() as u64;
                pieces.push(piece);
            }
            // A writer that has failed takes no more data, and has reported its own error.
            drop(feeder.send(pieces));
        }
    }
    Ok(())
}

/// Restores one file.
struct Writer<'a> {
    planner: &'a Planner<'a>,
    runtime: &'a Runtime,
    directory: BorrowedFd<'a>,
    wanted: &'a Wanted<'a>,
}

/// Is given a file's data in order. `None` stands for so many bytes that the output has already.
type Sink<'a> = &'a mut dyn FnMut(Option<&[u8]>, u64) -> io::Result<()>;

impl Writer<'_> {
    fn write(&self, data: &mut Feed) -> io::Result<()> {
        let Self { planner: Planner { target, .. }, directory, wanted, .. } = *self;
        let (entry, file) = (&target.catalog.entries()[wanted.index], wanted.file);
        // A small file may have been fetched only because it shares a leaf with one that differs.
        let mut small = (file.data_bytes() < SMALL_FILE_BYTES && wanted.has_the_size()).then(Vec::new);
        if let Some(small) = &mut small {
            self.gather(data, None, &mut |piece, _| small.write_all(piece.unwrap_or_default()))?;
            if self.planner.keep(directory, wanted, Some(small)) {
                return Ok(());
            }
        }
        replace_file(directory, entry.os_name(), target.draft(directory, entry), |output| {
            let (output, mut extents, mut extent) = (fs::File::from(output), file.extents(), 0..0);
            let draft = wanted.held().iter().any(|it| it.source == Source::Draft).then(|| output.try_clone());
            if !file.holes.is_empty() {
                gridvault_os::expect_length(&output, file.bytes)?;
            }
            let mut write = |mut piece: Option<&[u8]>, mut bytes: u64| {
                while bytes > 0 {
                    while extent.is_empty() {
                        extent = extents.next().ok_or(io::ErrorKind::InvalidData)?;
                    }
                    let length = bytes.min(extent.end - extent.start);
                    if let Some(piece) = piece.as_mut().and_then(|piece| piece.split_off(..length as usize)) {
                        output.write_all_at(piece, extent.start)?;
                    }
                    step();
                    (extent.start, bytes) = (extent.start + length, bytes - length);
                    target.progress.done.fetch_add(length, Relaxed);
                }
                Ok(())
            };
            match &small {
                Some(small) => write(Some(small), small.len() as u64),
                None => self.gather(data, draft.transpose()?.map(OwnedFd::from), &mut write),
            }?;
            target.progress.found.fetch_add(file.data_bytes() - wanted.missing_bytes(), Relaxed);
            if !file.holes.is_empty() {
                output.set_len(file.bytes)?;
            }
            unwatched(|| gridvault_os::check_written(&output))?;
            let output = output.into();
            target.apply(wanted.index, Handle::Open(&output));
            Ok(output)
        })
    }

    /// Passes all of the file's data on. `draft` is the output, if that is said to hold some of it.
    fn gather(&self, data: &mut Feed, draft: Option<OwnedFd>, sink: Sink) -> io::Result<()> {
        let (Range { start: mut place, end }, held) = (self.wanted.file.range(), self.wanted.held());
        let old = (!held.is_empty()).then(|| self.planner.open(self.directory, self.wanted, Source::Old)).flatten();
        let mut buffer = Vec::new();
        for held in held.iter().map(Some).chain([None]) {
            let missing_end = held.map_or(end, |held| held.range.start);
            while place < missing_end {
                let piece = data.take(missing_end - place)?;
                sink(Some(&piece), piece.len() as u64)?;
                place += piece.len() as u64;
            }
            let Some(Held { range, source, fingerprint }) = held else { break };
            buffer.resize((range.end - range.start) as usize, 0);
            let from = if *source == Source::Old { &old } else { &draft };
            let is_read = from.as_ref().is_some_and(|from| self.wanted.read(from, place, &mut buffer) == buffer.len());
            let is_unchanged = is_read && self.planner.fingerprinter.of(&buffer) == *fingerprint;
            if !is_unchanged {
                let fetching = async { self.planner.reader.get(range.clone()).read_to_end().await };
                buffer =
                    unwatched(|| self.runtime.block_on(fetching)).map_err(|it| io::Error::new(DOWNLOAD_FAILED, it))?;
            }
            sink((*source == Source::Old || !is_unchanged).then_some(&buffer), buffer.len() as u64)?;
            place = range.end;
        }
        Ok(())
    }
}

/// What has been fetched for a batch, file after file.
struct Feed {
    pieces: Receiver<Vec<Bytes>>,
    ready: std::vec::IntoIter<Bytes>,
    piece: Bytes,
    /// What earlier files have left, since they failed.
    unwanted: u64,
    /// What the present file has yet to take.
    left: u64,
}

impl Feed {
    fn pass_on_to(&mut self, next: &Wanted) {
        self.unwanted += std::mem::replace(&mut self.left, next.missing_bytes());
    }

    /// Takes at least one byte, and at most `most`.
    fn take(&mut self, most: u64) -> io::Result<Bytes> {
        while self.unwanted > 0 {
            self.unwanted -= self.next(self.unwanted)?.len() as u64;
        }
        self.next(most).inspect(|taken| self.left -= taken.len() as u64)
    }

    fn next(&mut self, most: u64) -> io::Result<Bytes> {
        while self.piece.is_empty() {
            match self.ready.next() {
                Some(piece) => self.piece = piece,
                None => {
                    self.ready = unwatched(|| self.pieces.recv())
                        .map_err(|_| io::Error::new(DOWNLOAD_FAILED, "the download failed"))?
                        .into_iter()
                }
            }
        }
        Ok(self.piece.copy_to_bytes((self.piece.len() as u64).min(most) as usize))
    }
}
