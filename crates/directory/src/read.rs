//! Reads files on several threads, and yields their data in the catalog's order.

mod file;
mod second_reading;

use std::{
    collections::HashMap,
    io::{self, ErrorKind},
    ops::Range,
    os::fd::OwnedFd,
    path::Path,
    sync::mpsc::{SyncSender, sync_channel},
    thread,
};

use bytes::Bytes;
pub(crate) use file::open_to_read;
use gridvault_client::Piece;
use gridvault_os::{FileSystem, UncachedFile};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{
    BackupOptions, Entry, Problem, THREADS,
    cursor::Cursor,
    inventory::{Seen, State},
    links::Links,
    stamps::Stamps,
};

/// Files below this size are packed together into shared leaves. A larger file gets its own leaves, so that it is
/// deduplicated wherever it occurs.
pub(crate) const SMALL_FILE_BYTES: u64 = 64 << 10;
/// How much a thread reads before it passes the data on.
const BATCH_BYTES: u64 = 2 << 20;
const MAX_FILES_IN_BATCH: usize = 1024;

/// A file that is to be read. Reading updates its entry, and what has been seen of it.
pub(crate) struct Unread<'a> {
    /// The entry's index in the catalog.
    pub index: usize,
    /// Set if the file is left unread, because the entry with this index is another name of it.
    pub link_to: Option<usize>,
    pub entry: &'a mut Entry,
    pub directory: &'a Path,
    pub seen: Seen,
}

/// Passes the files' data to `yield_up`. The data begins at offset `place` in the stream; returns the offset of its
/// end. Without `stamps`, no file keeps its stamp.
pub(crate) fn read_all(
    top: &OwnedFd,
    options: &BackupOptions,
    files: &mut [Unread],
    stamps: Option<&Stamps>,
    mut place: u64,
    problems: &mut Vec<Problem>,
    mut yield_up: impl FnMut(Vec<Piece>) -> io::Result<()>,
) -> io::Result<u64> {
    let mut shares: [Vec<_>; THREADS] = Default::default();
    let batches = batches(files);
    let (count, links) = (batches.len(), &Links::default());
    batches.into_iter().enumerate().for_each(|(number, batch)| shares[number % THREADS].push(batch));
    thread::scope(|scope| {
        let mut readers = Vec::new();
        for share in shares.into_iter().filter(|share| !share.is_empty()) {
            let (sender, receiver) = sync_channel(0);
            let mut reader = Reader {
                cursor: Cursor::new(top),
                options,
                stamps,
                links,
                sender,
                kinds: HashMap::new(),
                output: Output::default(),
            };
            thread::Builder::new()
                .spawn_scoped(scope, move || share.into_iter().try_for_each(|batch| reader.read_batch(batch)))?;
            readers.push(receiver);
        }
        for reader in readers.iter().cycle().take(count) {
            let mut done = None;
            while done.is_none() {
                let message = reader.recv().map_err(io::Error::other)?;
                yield_up(message.pieces)?;
                done = message.done;
            }
            if let Some(done) = done {
                done.files.iter_mut().filter_map(|file| file.entry.file_mut()).for_each(|file| file.place += place);
                place += done.bytes;
                problems.extend(done.problems);
            }
        }
        Ok(place)
    })
}

fn batches<'a, 'b>(mut files: &'a mut [Unread<'b>]) -> Vec<&'a mut [Unread<'b>]> {
    let mut batches = Vec::new();
    while !files.is_empty() {
        let mut bytes = 0u64;
        let fitting = files.iter().take(MAX_FILES_IN_BATCH).take_while(|file| {
            bytes = bytes.saturating_add(file.bytes());
            bytes <= BATCH_BYTES
        });
        let count = fitting.count().max(1);
        batches.extend(files.split_off_mut(..count));
    }
    batches
}

impl Unread<'_> {
    fn bytes(&self) -> u64 {
        self.entry.file().map_or(0, |file| file.bytes)
    }
}

struct Message<'a, 'b> {
    pieces: Vec<Piece>,
    /// Set in the last message of a batch.
    done: Option<Done<'a, 'b>>,
}

struct Done<'a, 'b> {
    /// The batch's files. Their places are relative to the start of the batch.
    files: &'a mut [Unread<'b>],
    bytes: u64,
    problems: Vec<Problem>,
}

struct Reader<'a, 'b> {
    cursor: Cursor<'a>,
    options: &'a BackupOptions,
    stamps: Option<&'a Stamps>,
    links: &'a Links,
    sender: SyncSender<Message<'a, 'b>>,
    /// By device. Asking costs a request on a network file system.
    kinds: HashMap<u64, FileSystem>,
    output: Output,
}

/// What has been read of a batch.
#[derive(Default)]
struct Output {
    /// The bytes read so far in this batch. `expected_bytes` is the total that the scan predicted.
    bytes: u64,
    expected_bytes: u64,
    buffer: Vec<u8>,
    filled: usize,
    cuts: Vec<usize>,
    /// Hashes the data of the current reading of a file.
    hasher: Xxh3Default,
    problems: Vec<Problem>,
}

impl<'a, 'b> Reader<'a, 'b> {
    /// Fails only if the receiver has gone. Errors on single files are reported as problems.
    fn read_batch(&mut self, files: &'a mut [Unread<'b>]) -> io::Result<()> {
        self.output = Output { expected_bytes: files.iter().map(Unread::bytes).sum(), ..Output::default() };
        for file in files.iter_mut() {
            file.seen.state = match self.read_file(file) {
                Ok(()) if file.link_to.is_some() => State::Unread,
                Ok(()) => State::Kept,
                Err(error) if error.kind() == ErrorKind::NotFound => State::Gone,
                Err(error) => {
                    self.output.problems.push(Problem::loss(&file.directory.join(file.entry.os_name()), error));
                    State::Failed
                }
            };
        }
        let problems = std::mem::take(&mut self.output.problems);
        self.send(Some(Done { files, bytes: self.output.bytes, problems }))
    }

    /// Reads one extent. Returns the offset reached, which is short of the extent's end if the file has shrunk.
    fn read_extent(&mut self, source: &UncachedFile, Range { mut start, end }: Range<u64>) -> io::Result<u64> {
        while start < end {
            if self.output.filled == self.output.buffer.len() {
                if self.output.filled > 0 {
                    self.send(None)?;
                }
                // Allocate no more than is needed, since each leaf that is cut from the buffer keeps all of it in
                // memory.
                let expected = self.output.expected_bytes.saturating_sub(self.output.bytes);
                self.output.buffer = vec![0; expected.max(end - start).min(BATCH_BYTES) as usize];
            }
            let room = &mut self.output.buffer[self.output.filled..];
            let most = (room.len() as u64).min(end - start) as usize;
            match source.read_at(&mut room[..most], start) {
                Ok(0) => break,
                Ok(bytes) => {
                    self.output.hasher.update(&room[..bytes]);
                    self.output.filled += bytes;
                    self.output.bytes += bytes as u64;
                    start += bytes as u64;
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(start)
    }

    fn send(&mut self, done: Option<Done<'a, 'b>>) -> io::Result<()> {
        let Output { buffer, filled, cuts, .. } = &mut self.output;
        buffer.truncate(std::mem::take(filled));
        buffer.shrink_to_fit();
        let (buffer, mut pieces, mut start) = (Bytes::from(std::mem::take(buffer)), Vec::new(), 0);
        for cut in cuts.drain(..) {
            pieces.extend([Piece::Data(buffer.slice(start..cut)), Piece::Cut]);
            start = cut;
        }
        pieces.push(Piece::Data(buffer.slice(start..)));
        self.sender.send(Message { pieces, done }).map_err(|_| ErrorKind::BrokenPipe.into())
    }
}
