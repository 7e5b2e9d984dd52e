//! Reads files on several threads, and yields their data in the catalog's order.

#[cfg(target_os = "linux")]
mod file;
#[cfg(any(test, not(target_os = "linux")))]
mod plain;
#[cfg(target_os = "linux")]
mod second_reading;

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read},
    iter,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{SyncSender, sync_channel},
    },
    thread,
};

use bytes::Bytes;
#[cfg(target_os = "linux")]
pub(crate) use file::{LinuxRound, open_to_read};
use gridvault_client::Piece;
use gridvault_os::{
    UncachedFile,
    stalls::{step, unwatched},
};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{BackupOptions, Problem, inventory::State, items::Item, pieces, thread_count};

/// Files below this size are packed together into shared leaves. A larger file gets its own leaves, so that it is
/// deduplicated wherever it occurs.
pub(crate) const SMALL_FILE_BYTES: u64 = 64 << 10;
/// How much a thread reads before it passes the data on.
const BATCH_BYTES: u64 = 2 << 20;
const MAX_FILES_IN_BATCH: usize = 1024;

/// A file that is to be read. Reading updates its item.
pub(crate) struct Unread {
    /// Its index among the tree's items.
    pub index: usize,
    /// Set if the file is left unread, because the item with this index is another name of it.
    pub link_to: Option<usize>,
    pub item: Item,
    pub directory: Arc<Path>,
}

/// How a system's files are read.
pub(crate) trait Round: Sync {
    /// For one thread. It gives a file's data to the [`Reader`], and completes its item.
    fn file_reader(&self) -> impl FnMut(&mut Reader, &mut Unread) -> io::Result<()> + Send;
}

/// Sends the files' data, which begins at offset `place` in the stream, and returns the offset of its end. `on_read` is
/// given the files whose data has been sent, with their problems.
pub(crate) fn read_all(
    round: &impl Round,
    options: &BackupOptions,
    files: impl Iterator<Item = io::Result<Unread>>,
    mut place: u64,
    stream: &pieces::Sender,
    mut on_read: impl FnMut(Vec<Unread>, Vec<Problem>),
) -> io::Result<u64> {
    let mut batches = batches(files);
    thread::scope(|scope| {
        // The readers that have a batch, in the order of those batches.
        let mut busy = VecDeque::new();
        for batch in batches.by_ref().take(thread_count()) {
            let ((sender, receiver), (work, to_do)) = (sync_channel(0), sync_channel(1));
            let (mut reader, mut read_file) =
                (Reader { options, sender, output: Output::default() }, round.file_reader());
            let read = move || to_do.into_iter().try_for_each(|batch| reader.read_batch(&mut read_file, batch));
            thread::Builder::new().spawn_scoped(scope, read)?;
            drop(work.send(batch?));
            busy.push_back((work, receiver));
        }
        while let Some((_, reader)) = busy.front() {
            let Message { pieces, done } = reader.recv().map_err(io::Error::other)?;
            if done.is_some()
                && let Some(idle) = busy.pop_front()
                && let Some(batch) = batches.next()
            {
                drop(idle.0.send(batch?));
                busy.push_back(idle);
            }
            stream.blocking_send(pieces)?;
            if let Some(Done { mut files, bytes, problems }) = done {
                files.iter_mut().filter_map(|file| file.item.entry.file_mut()).for_each(|file| file.place += place);
                place += bytes;
                on_read(files, problems);
            }
        }
        Ok(place)
    })
}

fn batches(files: impl Iterator<Item = io::Result<Unread>>) -> impl Iterator<Item = io::Result<Vec<Unread>>> {
    let mut files = files.peekable();
    iter::from_fn(move || {
        let first = files.next()?;
        let mut bytes = first.as_ref().map_or(0, Unread::bytes);
        let mut fits = |file: &io::Result<Unread>| {
            bytes = bytes.saturating_add(file.as_ref().map_or(0, Unread::bytes));
            bytes <= BATCH_BYTES
        };
        Some(iter::once(first).chain(iter::from_fn(|| files.next_if(&mut fits))).take(MAX_FILES_IN_BATCH).collect())
    })
}

impl Unread {
    fn bytes(&self) -> u64 {
        self.item.entry.file().map_or(0, |file| file.bytes)
    }

    fn path(&self) -> PathBuf {
        self.directory.join(self.item.entry.os_name())
    }
}

struct Message {
    pieces: Vec<Piece>,
    /// Set in the last message of a batch.
    done: Option<Done>,
}

struct Done {
    /// The batch's files. Their places are relative to the start of the batch.
    files: Vec<Unread>,
    bytes: u64,
    problems: Vec<Problem>,
}

pub(crate) struct Reader<'a> {
    options: &'a BackupOptions,
    sender: SyncSender<Message>,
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
    /// Likewise, as long as the file is small.
    strong_hasher: blake3::Hasher,
    problems: Vec<Problem>,
}

impl Reader<'_> {
    /// Fails only if the receiver has gone. Errors on single files are reported as problems.
    fn read_batch(
        &mut self,
        read_file: &mut impl FnMut(&mut Reader, &mut Unread) -> io::Result<()>,
        mut files: Vec<Unread>,
    ) -> io::Result<()> {
        self.output = Output { expected_bytes: files.iter().map(Unread::bytes).sum(), ..Output::default() };
        for file in &mut files {
            file.item.seen.state = match read_file(self, file) {
                Ok(()) if file.link_to.is_some() => State::Unread,
                Ok(()) => State::Kept,
                Err(error) if error.kind() == ErrorKind::NotFound => State::Gone,
                Err(error) => {
                    self.output.problems.push(Problem::loss(&file.path(), error));
                    State::Failed
                }
            };
        }
        let problems = std::mem::take(&mut self.output.problems);
        self.send(Some(Done { files, bytes: self.output.bytes, problems }))
    }

    /// Reads one extent. Returns the offset reached, which is short of the extent's end if the file has shrunk.
    fn read_extent(&mut self, source: &UncachedFile, extent: Range<u64>) -> io::Result<u64> {
        self.fill(extent, |into, offset| source.read_at(into, offset))
    }

    /// Adds data that has been read elsewhere.
    fn append(&mut self, mut data: &[u8]) -> io::Result<()> {
        self.fill(0..data.len() as u64, |into, _| data.read(into)).map(drop)
    }

    fn fill(
        &mut self,
        Range { mut start, end }: Range<u64>,
        mut read_at: impl FnMut(&mut [u8], u64) -> io::Result<usize>,
    ) -> io::Result<u64> {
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
            match read_at(&mut room[..most], start) {
                Ok(0) => break,
                Ok(bytes) => {
                    step();
                    self.output.hasher.update(&room[..bytes]);
                    if self.output.strong_hasher.count() + (bytes as u64) < SMALL_FILE_BYTES {
                        self.output.strong_hasher.update(&room[..bytes]);
                    }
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

    fn send(&mut self, done: Option<Done>) -> io::Result<()> {
        let Output { buffer, filled, cuts, .. } = &mut self.output;
        buffer.truncate(std::mem::take(filled));
        buffer.shrink_to_fit();
        let (buffer, mut pieces, mut start) = (Bytes::from(std::mem::take(buffer)), Vec::new(), 0);
        for cut in cuts.drain(..) {
            pieces.extend([Piece::Data(buffer.slice(start..cut)), Piece::Cut]);
            start = cut;
        }
        pieces.push(Piece::Data(buffer.slice(start..)));
        unwatched(|| self.sender.send(Message { pieces, done })).map_err(|_| ErrorKind::BrokenPipe.into())
    }
}
