//! Restores file data: downloads the stream once, in order, and hands its files to writer threads.

use std::{
    fs, io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        atomic::Ordering::Relaxed,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
};

use bytes::{Buf, Bytes};
use gridvault_api::Root;
use gridvault_client::{Client, TreeReader};
use gridvault_os::stalls::{step, unwatched, watched};
use parking_lot::Mutex;
use tokio::runtime::Handle as Runtime;

use crate::{
    File, Result,
    cursor::Cursor,
    metadata::Handle,
    target::{Target, replace_file},
    thread_count,
};

/// How much a writer thread is given at a time.
const BATCH_BYTES: u64 = 2 << 20;
const MAX_FILES_IN_BATCH: usize = 512;
/// Reading through a gap of up to this size is quicker than starting a new download.
const LONGEST_GAP_BYTES: u64 = 1 << 20;

/// An entry's index, and its file.
type Wanted<'a> = (usize, &'a File);

/// Files that are adjacent in the stream, and their data.
struct Batch<'a> {
    files: &'a [Wanted<'a>],
    data: Feed,
}

pub(crate) fn write_files(target: &Target, client: &Client, root: &Root, indexes: Vec<usize>) -> Result<()> {
    let files = indexes.into_iter().filter_map(|index| Some((index, target.catalog.entries()[index].file()?)));
    let mut files: Vec<Wanted> = files.collect();
    files.sort_by_key(|(_, file)| (file.place, file.data_bytes()));
    let (sender, batches) = sync_channel::<Batch>(thread_count());
    let batches = &Mutex::new(batches);
    thread::scope(|scope| {
        let sender = sender;
        for _ in 0..thread_count() {
            thread::Builder::new().spawn_scoped(scope, || {
                let mut cursor = Cursor::new(&target.top);
                for Batch { files, mut data } in std::iter::from_fn(|| batches.lock().recv().ok()) {
                    for &(index, file) in files {
                        let write = || write_file(target, &mut cursor, index, file, &mut data);
                        target.note(index, watched(target.catalog.path(index), write));
                    }
                }
            })?;
        }
        let follows =
            |a: &Wanted, b: &Wanted| b.1.place.checked_sub(a.1.range().end).is_some_and(|gap| gap <= LONGEST_GAP_BYTES);
        let reader = client.open(root);
        files.chunk_by(follows).try_for_each(|run| deal(&reader, run, &sender))
    })
}

fn span(files: &[Wanted]) -> Range<u64> {
    files.first().map_or(0, |(_, file)| file.place)..files.last().map_or(0, |(_, file)| file.range().end)
}

fn deal<'a>(reader: &TreeReader, mut run: &'a [Wanted], writers: &SyncSender<Batch<'a>>) -> Result<()> {
    let runtime = Runtime::current();
    let (mut download, mut place, mut rest) = (reader.get(span(run)), span(run).start, Bytes::new());
    while !run.is_empty() {
        let fitting =
            run.iter().take(MAX_FILES_IN_BATCH).take_while(|(_, file)| file.range().end - place <= BATCH_BYTES);
        let files;
        (files, run) = run.split_at(fitting.count().max(1));
        let (feeder, pieces) = sync_channel(2);
        let data = Feed { pieces, ready: Vec::new().into_iter(), piece: Bytes::new(), place };
        writers.send(Batch { files, data }).map_err(|_| io::Error::from(io::ErrorKind::BrokenPipe))?;
        while place < span(files).end {
            let (end, mut pieces) = (span(files).end.min(place.saturating_add(BATCH_BYTES)), Vec::new());
            while place < end {
                if rest.is_empty() {
                    rest = runtime.block_on(download.next())?.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?;
                }
                let piece = rest.split_to((rest.len() as u64).min(end - place) as usize);
                place += piece.len() as u64;
                pieces.push(piece);
            }
            // A writer that has failed takes no more data, and has reported its own error.
            drop(feeder.send(pieces));
        }
    }
    Ok(())
}

fn write_file(target: &Target, cursor: &mut Cursor, index: usize, file: &File, data: &mut Feed) -> io::Result<()> {
    let (directory, entry) = target.locate(cursor, index)?;
    replace_file(directory, entry.os_name(), |output| {
        while data.place < file.place {
            data.take(file.place - data.place)?;
        }
        let output = fs::File::from(output);
        for Range { mut start, end } in file.extents() {
            while start < end {
                let piece = data.take(end - start)?;
                output.write_all_at(&piece, start)?;
                step();
                start += piece.len() as u64;
                target.written.fetch_add(piece.len() as u64, Relaxed);
            }
        }
        if !file.holes.is_empty() {
            output.set_len(file.bytes)?;
        }
        unwatched(|| gridvault_os::check_written(&output))?;
        let output = output.into();
        target.apply(index, Handle::Open(&output));
        Ok(output)
    })
}

struct Feed {
    pieces: Receiver<Vec<Bytes>>,
    ready: std::vec::IntoIter<Bytes>,
    piece: Bytes,
    /// The offset of `piece` in the stream.
    place: u64,
}

impl Feed {
    /// Takes at least one byte, and at most `most`.
    fn take(&mut self, most: u64) -> io::Result<Bytes> {
        while self.piece.is_empty() {
            match self.ready.next() {
                Some(piece) => self.piece = piece,
                None => {
                    self.ready = unwatched(|| self.pieces.recv())
                        .map_err(|_| io::Error::other("the download failed"))?
                        .into_iter()
                }
            }
        }
        let taken = self.piece.copy_to_bytes((self.piece.len() as u64).min(most) as usize);
        self.place += taken.len() as u64;
        Ok(taken)
    }
}
