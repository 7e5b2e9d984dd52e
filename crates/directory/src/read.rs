//! Reads files on several threads, and yields their data in the catalog's order.

use std::{
    collections::HashMap,
    ffi::OsStr,
    io::{self, ErrorKind},
    ops::Range,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::Path,
    sync::mpsc::{SyncSender, sync_channel},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use gridvault_client::Piece;
use gridvault_os::{FileSystem, UncachedFile, holes};
use rustix::{
    fs::{Advice, OFlags, Stat, fadvise, fstat},
    io::Errno,
};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{
    BackupOptions, Entry, File, Kind, Problem, THREADS,
    cursor::{Cursor, open, refresh},
    inventory::{Seen, State, mount_of},
    links::Links,
    metadata::{Handle, describe, describe_stamp},
    second_reading,
    stamps::{Stamps, may_change_unseen, wait_for_writes},
};

/// Files below this size are packed together into shared leaves. A larger file gets its own leaves, so that it is
/// deduplicated wherever it occurs.
pub(crate) const SMALL_FILE_BYTES: u64 = 64 << 10;
/// How much a thread reads before it passes the data on.
const BATCH_BYTES: u64 = 2 << 20;
const MAX_FILES_IN_BATCH: usize = 1024;
/// How much is read beyond a file's size, if that understates it. Some such files have no end.
const MAX_UNSTATED_BYTES: u64 = 16 << 20;
/// How many times a reading goes on to a file's new end.
const MAX_EXTENSIONS: usize = 16;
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

fn fresh_stat(file: impl AsFd, kind: FileSystem) -> io::Result<Stat> {
    if !kind.is_local() {
        refresh(&file, "".as_ref());
    }
    Ok(fstat(file)?)
}

fn is_same(before: &Stat, after: &Stat) -> bool {
    let marks = |stat: &Stat| (stat.st_size, stat.st_mtime, stat.st_mtime_nsec, describe_stamp(stat));
    marks(before) == marks(after)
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

    fn read_file(&mut self, Unread { index, link_to, entry, directory, seen }: &mut Unread) -> io::Result<()> {
        let source = open_to_read(self.cursor.enter(directory)?, entry.os_name())?;
        let mut stat = fstat(&source)?;
        let kind = *self.kinds.entry(stat.st_dev).or_insert_with(|| FileSystem::of(&source));
        if !kind.is_local() {
            stat = fresh_stat(&source, kind)?;
        }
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
            return Ok(());
        }
        fresh.file().ok_or_else(|| io::Error::other("it is no longer a regular file"))?;
        // A file that has changed since the scan may have pages that were dirtied after the sync.
        let (scanned, now) = (entry.file().and_then(|file| file.stamp), describe_stamp(&stat));
        let telling = scanned.zip(self.stamps).filter(|&(stamp, stamps)| {
            !is_another && stamp.changed == now.changed && stamps.shows_new_writes(stamp, &source, stat.st_dev, kind)
        });
        let may_hide = telling.is_none() && may_change_unseen(now, &source, kind);
        let stamp = telling.filter(|&(stamp, stamps)| !stamps.may_have_late_writes(stamp, &source, kind));
        let source = UncachedFile::new(source.into(), &stat);

        let after = self.read_once(&source, kind, &stat, stamp.is_some(), &mut fresh)?;
        let is_steady = !may_hide && is_same(&stat, &after);
        if !is_steady && !self.reads_the_same(&source, kind, &fresh)? {
            // If it has come to rest, it is read anew. What has been sent of it is then dead.
            let at_rest = Some(fresh_stat(source.file(), kind)?).filter(|now| is_same(&after, now));
            if let Some(stat) = at_rest {
                self.read_once(&source, kind, &stat, false, &mut fresh)?;
            }
            fresh.is_torn = at_rest.is_none() || !self.reads_the_same(&source, kind, &fresh)?;
        }
        let stamp = stamp.filter(|_| is_steady && failure.is_none()).map(|(stamp, _)| stamp);
        fresh.file_mut().into_iter().for_each(|file| file.stamp = stamp);
        let failure = failure.map(|why| self.options.missing_attributes(&directory.join(entry.os_name()), why));
        self.output.problems.extend(failure);
        **entry = Entry { name: std::mem::take(&mut entry.name), ..fresh };
        Ok(())
    }

    /// Reads a file, which was as in `stat`, to its end. Gives `entry` its data and time, and returns its last `stat`.
    fn read_once(
        &mut self,
        source: &UncachedFile,
        kind: FileSystem,
        stat: &Stat,
        has_true_size: bool,
        entry: &mut Entry,
    ) -> io::Result<Stat> {
        let (mut file, mut stat) = (File { place: self.output.bytes, ..File::default() }, *stat);
        self.output.hasher.reset();
        let mut last_growth = u64::MAX;
        for extension in 0..=MAX_EXTENSIONS {
            let size = stat.st_size as u64;
            let is_sparse = (stat.st_blocks as u64) * 512 < size;
            let new_holes =
                is_sparse.then(|| holes(source.file(), file.bytes..size).ok()).flatten().unwrap_or_default();
            let start = std::mem::replace(&mut file.bytes, size);
            file.holes = [&file.holes[..], &new_holes].concat().into();
            self.output
                .cuts
                .extend((extension == 0 && file.data_bytes() >= SMALL_FILE_BYTES).then_some(self.output.filled));
            self.read_data(source, &mut file, start)?;
            entry.modified = describe(&stat).modified;
            let is_whole = file.bytes == size;
            if !has_true_size && is_whole && extension == 0 {
                self.read_unstated(source, &mut file)?;
            }
            stat = fresh_stat(source.file(), kind)?;
            // A file that grows faster than it is read is not followed.
            let growth = (stat.st_size as u64).saturating_sub(file.bytes);
            if !is_whole || growth == 0 || growth >= std::mem::replace(&mut last_growth, growth) {
                break;
            }
        }
        self.output.cuts.extend((file.data_bytes() >= SMALL_FILE_BYTES).then_some(self.output.filled));
        entry.kind = Kind::File(file);
        Ok(stat)
    }

    /// Reads the file from `start` on, and shortens it if it has shrunk.
    fn read_data(&mut self, source: &UncachedFile, file: &mut File, start: u64) -> io::Result<()> {
        for extent in file.clone().extents().filter(|extent| extent.end > start) {
            let end = self.read_extent(source, extent.start.max(start)..extent.end)?;
            if end < extent.end {
                file.bytes = end;
                file.holes = Vec::from_iter(file.holes.iter().filter(|hole| hole.end <= end).cloned()).into();
                break;
            }
        }
        Ok(())
    }

    /// Whether a second reading agrees with the one that has just ended.
    fn reads_the_same(&self, source: &UncachedFile, kind: FileSystem, entry: &Entry) -> io::Result<bool> {
        wait_for_writes(source.file());
        if !kind.is_local() {
            // The second reading must come from the server too.
            let _ = fadvise(source.file(), 0, None, Advice::DontNeed);
        }
        entry.file().map_or(Ok(true), |file| second_reading::agrees(source, file, self.output.hasher.digest128()))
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
