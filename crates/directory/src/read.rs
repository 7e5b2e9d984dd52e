//! Reads files on several threads, and yields their data in the catalog's order.

use std::{
    ffi::OsStr,
    io::{self, ErrorKind},
    ops::Range,
    os::fd::{BorrowedFd, OwnedFd},
    path::Path,
    sync::mpsc::{SyncSender, sync_channel},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use gridvault_client::Piece;
use gridvault_os::{UncachedFile, holes};
use rustix::{
    fs::{OFlags, fstat},
    io::Errno,
};

use crate::{
    BackupOptions, Entry, File, Problem, THREADS,
    cursor::{Cursor, open},
    inventory::{Seen, State, mount_of},
    links::Links,
    metadata::{Handle, describe},
    stamps::Stamps,
};

/// Files below this size are packed together into shared leaves. A larger file gets its own leaves, so that it is
/// deduplicated wherever it occurs.
pub(crate) const SMALL_FILE_BYTES: u64 = 64 << 10;
/// How much a thread reads before it passes the data on.
const BATCH_BYTES: u64 = 2 << 20;
const MAX_FILES_IN_BATCH: usize = 1024;
/// How much is read beyond a file's size, if that understates it. Some such files have no end.
const MAX_UNSTATED_BYTES: u64 = 16 << 20;
/// By default, Linux breaks a lease 45 s after it has asked the holder to give it up.
const LEASE_TIMEOUT: Duration = Duration::from_secs(60);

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
            let mut reader =
                Reader { cursor: Cursor::new(top), options, stamps, links, sender, output: Output::default() };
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

pub(crate) fn open_to_read(directory: BorrowedFd, name: &OsStr) -> io::Result<OwnedFd> {
    // `O_NONBLOCK`, because the file may have become a pipe since the scan. `O_NOATIME` is allowed only to its owner.
    let (mut flags, began) = (OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::NOATIME, Instant::now());
    loop {
        match open(directory, name, flags) {
            Err(Errno::PERM) if flags.contains(OFlags::NOATIME) => flags.remove(OFlags::NOATIME),
            // Another process has a lease on the file, and has now been asked to give it up.
            Err(Errno::WOULDBLOCK) if began.elapsed() < LEASE_TIMEOUT => thread::sleep(Duration::from_millis(10)),
            opened => return Ok(opened?),
        }
    }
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
    problems: Vec<Problem>,
}

impl<'a, 'b> Reader<'a, 'b> {
    /// Fails only if the receiver has gone. Errors on single files are reported as problems.
    fn read_batch(&mut self, files: &'a mut [Unread<'b>]) -> io::Result<()> {
        self.output = Output { expected_bytes: files.iter().map(Unread::bytes).sum(), ..Output::default() };
        for file in files.iter_mut() {
            let outcome = self.read_file(file);
            let (path, problems) = (|| file.directory.join(file.entry.os_name()), &mut self.output.problems);
            file.seen.state = match outcome {
                Ok(_) if file.link_to.is_some() => State::Unread,
                Ok(is_steady) => {
                    problems.extend((!is_steady).then(|| Problem::warning(&path(), "it changed while it was read")));
                    State::Kept
                }
                Err(error) if error.kind() == ErrorKind::NotFound => State::Gone,
                Err(error) => {
                    problems.push(Problem::loss(&path(), error));
                    State::Failed
                }
            };
        }
        let problems = std::mem::take(&mut self.output.problems);
        self.send(Some(Done { files, bytes: self.output.bytes, problems }))
    }

    /// Reads one file. Returns false if it changed while it was read.
    fn read_file(&mut self, Unread { index, link_to, entry, directory, seen }: &mut Unread) -> io::Result<bool> {
        let source = open_to_read(self.cursor.enter(directory)?, entry.os_name())?;
        let stat = fstat(&source)?;
        let (attributes, failure) = Handle::Open(&source).attributes();
        let mut fresh = Entry { depth: entry.depth, attributes, ..describe(&stat) };
        let identity = Seen::new(&fresh, &stat, seen.mount).identity;
        // Another file may have taken its name. But one that an unmounting has uncovered is no successor.
        let is_another = identity.inode != seen.identity.inode;
        if is_another && mount_of(self.cursor.enter(directory)?, "".as_ref())? != seen.mount {
            return Err(ErrorKind::NotFound.into());
        }
        seen.identity = identity;
        *link_to = self.links.claim(&source, identity.device_and_inode(), *index, [entry, &fresh])?;
        if link_to.is_some() {
            return Ok(true);
        }
        let file = fresh.file_mut().ok_or_else(|| io::Error::other("it is no longer a regular file"))?;
        let (before, scanned) = (file.clone(), entry.file().and_then(|file| file.stamp));
        // Keep no stamp if the file has changed since the scan: it may have pages that were dirtied after the sync.
        let is_sound = |stamp| self.stamps.is_some_and(|stamps| stamps.vouches(stamp, &source, stat.st_dev));
        let changed = file.stamp.filter(|_| !is_another).map(|stamp| stamp.changed);
        file.stamp = scanned.filter(|&stamp| Some(stamp.changed) == changed && is_sound(stamp));
        let source = UncachedFile::new(source.into(), &stat);
        if (stat.st_blocks as u64) * 512 < file.bytes {
            file.holes = holes(source.file(), 0..file.bytes).unwrap_or_default().into();
        }
        self.read_data(&source, file)?;
        if file.stamp.is_none() && file.bytes == before.bytes {
            self.read_unstated(&source, file)?;
        }
        let is_steady = describe(&fstat(source.file())?).file() == Some(&before);
        file.stamp = file.stamp.filter(|_| is_steady && failure.is_none());
        self.output
            .problems
            .extend(failure.map(|why| self.options.missing_attributes(&directory.join(entry.os_name()), why)));
        **entry = Entry { name: std::mem::take(&mut entry.name), ..fresh };
        Ok(is_steady)
    }

    fn read_data(&mut self, source: &UncachedFile, file: &mut File) -> io::Result<()> {
        file.place = self.output.bytes;
        let is_alone = file.data_bytes() >= SMALL_FILE_BYTES;
        self.output.cuts.extend(is_alone.then_some(self.output.filled));
        for extent in file.clone().extents() {
            let end = self.read_extent(source, extent.clone())?;
            if end < extent.end {
                file.bytes = end;
                file.holes = Vec::from_iter(file.holes.iter().filter(|hole| hole.end <= end).cloned()).into();
                break;
            }
        }
        self.output.cuts.extend(is_alone.then_some(self.output.filled));
        Ok(())
    }

    /// Reads what a file has beyond its stated size, as those in /proc and some under FUSE do.
    fn read_unstated(&mut self, source: &UncachedFile, file: &mut File) -> io::Result<()> {
        let has_more = source.read_at(&mut [0], file.bytes).is_ok_and(|bytes| bytes > 0);
        if has_more && source.file().metadata()?.len() == file.bytes {
            let limit = file.bytes + MAX_UNSTATED_BYTES;
            file.bytes = self.read_extent(source, file.bytes..limit)?;
            if file.bytes == limit {
                return Err(io::Error::other("it holds far more than its size says"));
            }
        }
        Ok(())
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
