//! Reads one file, and decides whether what was read is a state that it had, and whether it keeps its stamp.

use std::{
    collections::HashMap,
    ffi::OsStr,
    io::{self, ErrorKind},
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    thread,
    time::{Duration, Instant},
};

use gridvault_os::{
    FileSystem, MIN_HOLE_BYTES, UncachedFile, has_nominal_size, holes, piece_at, runs_of_zeros,
    stalls::{step, unwatched, watched},
};
use rustix::{
    fs::{Advice, OFlags, Stat, fadvise, fstat},
    io::Errno,
};

use super::{BATCH_BYTES, Reader, Round, SMALL_FILE_BYTES, Unread, second_reading};
use crate::{
    Entry, File, Kind, Problem,
    cursor::{Cursor, open, refresh},
    hashes::stamp_if_hashed,
    inventory::{Seen, mount_of},
    items::Item,
    links::{self, Links},
    metadata::{Handle, describe, describe_stamp},
    stamps::{Stamps, may_change_unseen, of_content, wait_for_writes},
};

/// How much is read beyond a file's size, if that understates it. Some such files have no end.
const MAX_UNSTATED_BYTES: u64 = 16 << 20;
/// How many times a reading goes on to a file's new end.
const MAX_EXTENSIONS: usize = 16;
/// By default, Linux breaks a lease 45 s after it has asked the holder to give it up.
const LEASE_TIMEOUT: Duration = Duration::from_secs(60);
/// A small file is read twice within one save. It is at rest if it then stays as it is for this long.
const REST: Duration = Duration::from_millis(50);

pub(crate) fn open_to_read(directory: BorrowedFd, name: &OsStr) -> io::Result<OwnedFd> {
    // `O_NONBLOCK`, because the file may have become a pipe since the scan. `O_NOATIME` is allowed only to its owner.
    let (mut flags, began) = (OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::NOATIME, Instant::now());
    loop {
        match open(directory, name, flags) {
            Err(Errno::PERM) if flags.contains(OFlags::NOATIME) => flags.remove(OFlags::NOATIME),
            // Another process has a lease on the file, and has now been asked to give it up.
            Err(Errno::WOULDBLOCK) if began.elapsed() < LEASE_TIMEOUT => {
                step();
                thread::sleep(Duration::from_millis(10));
            }
            opened => return Ok(opened?),
        }
    }
}

fn fresh_stat(file: impl AsFd, kind: FileSystem) -> io::Result<Stat> {
    if !kind.is_local() {
        refresh(&file, "".as_ref())?;
    }
    Ok(fstat(file)?)
}

fn is_same(before: &Stat, after: &Stat) -> bool {
    let marks = |stat: &Stat| (stat.st_size, stat.st_mtime, stat.st_mtime_nsec, describe_stamp(stat));
    marks(before) == marks(after)
}

/// Whether a reading ended before the size that the file had at its start. Either its file system has failed, or the file
/// has shrunk, and may since have been filled again.
fn is_short(source: &UncachedFile, before: &Stat, read: &Entry) -> bool {
    read.file().is_some_and(|file| file.bytes < before.st_size as u64) && !has_nominal_size(source.file())
}

/// Makes the next reading come from the server.
fn forget_cache(source: &UncachedFile, kind: FileSystem) -> io::Result<()> {
    if !kind.is_local() {
        fadvise(source.file(), 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

pub(crate) struct LinuxRound<'a> {
    pub top: &'a OwnedFd,
    pub stamps: Option<&'a Stamps>,
    pub links: Links,
}

impl Round for LinuxRound<'_> {
    fn file_reader(&self) -> impl FnMut(&mut Reader, &mut Unread) -> io::Result<()> + Send {
        let (mut cursor, mut kinds) = (Cursor::new(self.top), HashMap::new());
        move |reader, file| {
            let path = file.path();
            cursor.insist(&path, false, |cursor| watched(&path, || reader.read_file(self, &mut kinds, cursor, file)))
        }
    }
}

impl Reader<'_> {
    /// `kinds` are by device. Asking costs a request on a network file system.
    fn read_file(
        &mut self,
        round: &LinuxRound,
        kinds: &mut HashMap<u64, FileSystem>,
        cursor: &mut Cursor,
        Unread { index, link_to, item: Item { entry, seen }, directory }: &mut Unread,
    ) -> io::Result<()> {
        let source = open_to_read(cursor.enter(directory)?, entry.os_name())?;
        let mut stat = fstat(&source)?;
        let kind = *kinds.entry(stat.st_dev).or_insert_with(|| FileSystem::of(&source));
        if !kind.is_local() {
            stat = fresh_stat(&source, kind)?;
        }
        let (attributes, failure) = Handle::Open(&source).attributes();
        let mut fresh = Entry { depth: entry.depth, attributes, ..describe(&stat) };
        let identity = Seen::new(&fresh, &stat, seen.mount).identity;
        // Another file may have taken its name. But one that an unmounting has uncovered is no successor.
        let is_another = identity.inode != seen.identity.inode;
        if is_another && mount_of(cursor.enter(directory)?, "".as_ref())? != seen.mount {
            return Err(ErrorKind::NotFound.into());
        }
        seen.identity = identity;
        let has_changed = entry.link_identity() != fresh.link_identity();
        if seen.link_needs_proof && fresh.link.is_some() && fresh.file().is_some() {
            match second_reading::hash_of(
                &UncachedFile::new(source.try_clone()?.into(), &stat, kind),
                stat.st_size as u64,
            )? {
                Some(content) => links::narrow(&mut fresh, content)?,
                None => fresh.link = None,
            }
        }
        *link_to = round.links.claim(&source, identity.device_and_inode(), *index, &fresh, has_changed)?;
        if link_to.is_some() {
            return Ok(());
        }
        fresh.file().ok_or_else(|| io::Error::other("it is no longer a regular file"))?;
        // A file that has changed since the scan may have pages that were dirtied after the sync.
        let (scanned, now) = (entry.file().and_then(|file| file.stamp), describe_stamp(&stat));
        let telling = scanned.zip(round.stamps).filter(|&(stamp, stamps)| {
            let shows = || stamps.shows_new_writes(stamp, &source, stat.st_dev, kind);
            // A busy disk may take any time to sync, and shows no progress meanwhile.
            !is_another && stamp.changed == now.changed && if kind.is_local() { unwatched(shows) } else { shows() }
        });
        // No sync or lease reaches a program that has mapped the file on a server.
        let may_hide = !kind.is_local() || telling.is_none() && may_change_unseen(now, &source, kind);
        let stamp = telling.filter(|&(stamp, stamps)| !stamps.may_have_late_writes(stamp, &source, kind));
        let source = UncachedFile::new(source.into(), &stat, kind);

        forget_cache(&source, kind)?;
        let after = self.read_once(&source, kind, &stat, stamp.is_some(), &mut fresh)?;
        let is_steady = is_same(&stat, &after);
        let content = fresh.file().filter(|_| may_hide).map(|file| of_content(file, self.output.hasher.digest128()));
        let is_sound = !is_short(&source, &stat, &fresh)
            && (is_steady && (!may_hide || content == seen.last_reading)
                || self.reads_the_same(&source, kind, &fresh)?);
        if !is_sound {
            fresh.is_torn = !self.read_anew(&source, kind, after, &mut fresh)?;
        }
        // Only a proved reading leaves a stamp, so one that is just like the last is proved by that.
        let is_proved = source.is_proved() || is_sound && content.is_some() && content == seen.last_reading;
        if !is_proved {
            let what = if self.options.allow_changing { Problem::MAY_HAVE_ZEROS } else { Problem::UNPROVED };
            self.output.problems.push(Problem::warning(&directory.join(entry.os_name()), what));
        }
        let stamp = stamp.filter(|_| is_steady && failure.is_none()).map(|(stamp, _)| stamp);
        fresh.file_mut().into_iter().for_each(|file| file.stamp = stamp.or(content).filter(|_| is_sound && is_proved));
        seen.hash = stamp_if_hashed(&fresh).map(|_| self.output.strong_hasher.finalize().into());
        let failure = failure.map(|why| self.options.missing_attributes(&directory.join(entry.os_name()), why));
        self.output.problems.extend(failure);
        *entry = Entry { name: std::mem::take(&mut entry.name), ..fresh };
        Ok(())
    }

    /// Replaces a reading that ended with the file as in `last`, if it has come to rest. What has been sent of it is then
    /// dead. Returns whether the new reading is sound, and fails if the file is at rest and still comes up short.
    fn read_anew(
        &mut self,
        source: &UncachedFile,
        kind: FileSystem,
        mut last: Stat,
        entry: &mut Entry,
    ) -> io::Result<bool> {
        if last.st_size as u64 <= BATCH_BYTES {
            thread::sleep(REST);
            last = fresh_stat(source.file(), kind)?;
            thread::sleep(REST);
        }
        if !is_same(&last, &fresh_stat(source.file(), kind)?) {
            return Ok(false);
        }
        forget_cache(source, kind)?;
        let after = self.read_once(source, kind, &last, false, entry)?;
        match is_short(source, &last, entry) {
            false => self.reads_the_same(source, kind, entry),
            true if is_same(&last, &after) => {
                Err(io::Error::other(format!("it has {} bytes, but its file system delivers fewer", last.st_size)))
            }
            true => Ok(false),
        }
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
        self.output.strong_hasher.reset();
        let mut last_growth = u64::MAX;
        for extension in 0..=MAX_EXTENSIONS {
            let size = stat.st_size as u64;
            let is_sparse = (stat.st_blocks as u64) * 512 < size;
            let new_holes = is_sparse.then(|| holes(source, file.bytes..size).ok()).flatten().unwrap_or_default();
            let start = std::mem::replace(&mut file.bytes, size);
            file.holes = [&file.holes[..], &new_holes].concat().into();
            self.output
                .cuts
                .extend((extension == 0 && file.data_bytes() >= SMALL_FILE_BYTES).then_some(self.output.filled));
            if is_sparse && new_holes.is_empty() && !kind.is_local() {
                self.read_data_between_zeros(source, &mut file, start)?;
            } else {
                self.read_data(source, &mut file, start)?;
            }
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

    /// Like [`Self::read_data`], for a sparse file whose server does not tell where its holes are. Its long runs of zeros are
    /// taken for them.
    fn read_data_between_zeros(&mut self, source: &UncachedFile, file: &mut File, mut start: u64) -> io::Result<()> {
        let mut holes = file.holes.to_vec();
        while start < file.bytes {
            let wanted = (file.bytes - start).min(BATCH_BYTES);
            let piece = piece_at(source, start, wanted as usize)?;
            step();
            if (piece.len() as u64) < wanted {
                file.bytes = start + piece.len() as u64;
            }
            for (is_zeros, run) in runs_of_zeros(&piece, start) {
                let end = start + run.len() as u64;
                match holes.last_mut() {
                    Some(last) if is_zeros && last.end == start => last.end = end,
                    _ if is_zeros && end - start >= MIN_HOLE_BYTES => holes.push(start..end),
                    _ => self.append(run)?,
                }
                start = end;
            }
        }
        file.holes = holes.into();
        Ok(())
    }

    /// Whether a second reading agrees with the one that has just ended.
    fn reads_the_same(&self, source: &UncachedFile, kind: FileSystem, entry: &Entry) -> io::Result<bool> {
        wait_for_writes(source.file());
        forget_cache(source, kind)?;
        entry.file().map_or(Ok(true), |file| second_reading::agrees(source, file, self.output.hasher.digest128()))
    }

    /// Reads what a file has beyond its stated size, as those in /proc and some under FUSE do.
    fn read_unstated(&mut self, source: &UncachedFile, file: &mut File) -> io::Result<()> {
        let has_more = !piece_at(source, file.bytes, 1)?.is_empty();
        if has_more && source.file().metadata()?.len() == file.bytes {
            let limit = file.bytes + MAX_UNSTATED_BYTES;
            file.bytes = self.read_extent(source, file.bytes..limit)?;
            if file.bytes == limit {
                return Err(io::Error::other("it holds far more than its size says"));
            }
        }
        Ok(())
    }
}
