//! Reading a file that may have bad sectors (latent sector errors), which fail every read until they are rewritten.
//!
//! A bad sector is returned as zeros, so that checksums catch it as they catch bit rot, and the same repairs mend it.
//! Those repairs give up what the sector held. So a bad sector must not be confused with a transient read error, or
//! with the failure of the whole disk: in both of those cases the bytes may still be there. The proof can still be
//! wrong, so no repair gives up what may be among the last copies (R11).

use std::{io, sync::atomic::Ordering::Relaxed};

use super::{FileName, MAX_WHOLE_BYTES, Reason, Store, Volume, journal::overflow::Overflow, space::is_lack_of_space};

pub const SECTOR_BYTES: usize = 512;
/// A read that has failed is repeated in pieces of this size, and only a piece that fails is read sector by sector.
const PIECE_BYTES: usize = 64 << 10;
/// A sector counts as bad once this many reads of it have failed, while another file could be read each time. On a disk
/// whose reads fail at random, at whatever rate, that happens by chance less than once in 65,000 times.
const TRIES: usize = 8;
/// If none of this many other files can be read, the whole disk is failing.
const MAX_CONTROL_FILES: usize = 16;
const PROBE: FileName = FileName::Draft(0);

/// What could be read of a file.
#[derive(Default)]
pub struct Salvaged {
    /// The bytes that were asked for, with zeros in place of bad sectors.
    pub bytes: Vec<u8>,
    pub has_bad_sectors: bool,
}

impl Store {
    /// Fails the disk if its device has died while nothing used it. It would otherwise stay in the margin (R8).
    /// No commit may be under way, and `overflow` must be the journal's.
    pub(super) async fn probe_device(&self, overflow: Overflow) {
        let probe = move |volume: &Volume| {
            volume.measure_space();
            // Errors of reading may pass, so only a write decides. A full file system takes only one in place.
            if volume.seems_dead() {
                if volume.is_overflowing() {
                    return overflow.save(volume);
                }
                volume.write(PROBE, 0, &[0])?;
                volume.sync(PROBE)?;
                volume.remove(PROBE)?;
            }
            volume.has_its_files();
            Ok(())
        };
        // A failure is remembered by the volume.
        drop(self.run(probe).await);
    }
}

impl Volume {
    /// Like [`Self::read`], but returns zeros for bad sectors. It still fails on an error that may be transient, or
    /// that affects the whole disk.
    pub fn salvage(&self, name: FileName, offset: u64, length: usize) -> io::Result<Salvaged> {
        let mut salvaged = Salvaged::default();
        match self.read(name, offset, length) {
            Ok(bytes) => salvaged.bytes = bytes,
            Err(error) if !may_be_a_bad_sector(&error) => return Err(error),
            Err(error) => {
                let end = self.length(name).ok_or(error)?.min(offset.saturating_add(length as u64));
                for (offset, length) in aligned(offset, end, PIECE_BYTES) {
                    match self.read(name, offset, length) {
                        Ok(bytes) => salvaged.bytes.extend(bytes),
                        Err(_) => self.salvage_sectors(name, offset, length, &mut salvaged)?,
                    }
                }
            }
        }
        Ok(salvaged)
    }

    /// Like [`Self::read_all`], but returns zeros for bad sectors.
    pub fn salvage_all(&self, name: FileName) -> io::Result<Salvaged> {
        self.whole_length(name)?.map_or(Ok(Salvaged::default()), |length| self.salvage(name, 0, length))
    }

    /// Salvages up to `most` more bytes of a file that is read whole, from the device.
    pub fn salvage_more(&self, name: FileName, mut so_far: Salvaged, most: usize) -> io::Result<Salvaged> {
        let offset = so_far.bytes.len();
        if offset == 0 {
            self.evict(name);
        }
        let Some(length) = self.whole_length(name)? else { return Ok(Salvaged::default()) };
        let more = self.salvage(name, offset as u64, most.min(length.saturating_sub(offset)))?;
        if offset == 0 {
            return Ok(more);
        }
        so_far.bytes.extend(more.bytes);
        so_far.has_bad_sectors |= more.has_bad_sectors;
        Ok(so_far)
    }

    /// Salvages a whole file that the disk can do without. A file that is too long to read must be damaged, and is
    /// returned as empty.
    pub fn salvage_or_empty(&self, name: FileName) -> io::Result<Vec<u8>> {
        if self.length(name) > Some(MAX_WHOLE_BYTES) { Ok(Vec::new()) } else { Ok(self.salvage_all(name)?.bytes) }
    }

    fn salvage_sectors(&self, name: FileName, offset: u64, length: usize, salvaged: &mut Salvaged) -> io::Result<()> {
        for (offset, length) in aligned(offset, offset + length as u64, SECTOR_BYTES) {
            match self.read(name, offset, length) {
                Ok(bytes) => salvaged.bytes.extend(bytes),
                Err(error) => {
                    // A failed read can take seconds, so only the first bad sector gets the full number of tries.
                    let tries = if salvaged.has_bad_sectors { 1 } else { TRIES };
                    let proof = || self.fails_alone(name, offset, length, tries);
                    if !may_be_a_bad_sector(&error) || !self.is_bad_sector(name, offset / SECTOR_BYTES as u64, proof) {
                        return Err(error);
                    }
                    if !std::mem::replace(&mut salvaged.has_bad_sectors, true) {
                        tracing::warn!(disk = self.label, file = %name, offset, %error, "a disk has a bad sector");
                        gridvault_protocol::mark("a bad sector");
                    }
                    salvaged.bytes.resize(salvaged.bytes.len() + length, 0);
                }
            }
        }
        Ok(())
    }

    /// Whether this read fails each of `tries` times, while a read of some other file succeeds each time.
    fn fails_alone(&self, name: FileName, offset: u64, length: usize, tries: usize) -> bool {
        let is_gone = |file| self.read_uncached(file).is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
        let mut others = self.control_files(Some(name));
        // A file that exists in the overlay alone says nothing about the device.
        others.retain(|other| self.patch(*other).is_none() || !is_gone(*other));
        // A disk that has no other file has nothing to lose.
        let Some(&control) = others.iter().find(|other| self.is_readable(**other)) else { return others.is_empty() };
        (0..tries).all(|_| self.read(name, offset, length).is_err() && self.is_readable(control))
    }

    /// Whether a change has failed with `error` because there is a bad sector at one of its `edges`.
    pub(super) fn is_blocked_at(&self, name: FileName, edges: &[u64], error: &io::Error) -> bool {
        let Some(last) = self.length(name).and_then(|length| length.checked_sub(1)) else { return false };
        let is_bad = |edge: &u64| self.salvage(name, last.min(*edge), 1).is_ok_and(|it| it.has_bad_sectors);
        may_be_a_bad_sector(error) && !is_lack_of_space(error) && edges.iter().any(is_bad)
    }

    /// Whether the device answers reads right now. An idle disk may have died without any operation having failed yet.
    pub fn answers_reads(&self) -> bool {
        let mut is_short = false;
        let answers = self.control_files(None).into_iter().any(|file| {
            self.read_control_file(file).inspect_err(|error| is_short |= is_resource_exhaustion(error)).is_ok()
        });
        self.note_device_check(!answers && !is_short);
        self.has_answered_reads.store(answers, Relaxed);
        answers
    }

    /// What [`Self::answers_reads`] last found, or else the mount.
    pub(super) fn has_answered_reads(&self) -> bool {
        self.has_answered_reads.load(Relaxed)
    }

    /// Whether the disk answers reads and has its files right now, and has not failed, not even in finding that out.
    pub fn works(&self) -> bool {
        self.failure().is_none() && self.answers_reads() && self.has_its_files()
    }

    /// The first of them is the identity, which no disk deletes. Without it the disk has been emptied, and fails.
    fn read_control_file(&self, file: FileName) -> io::Result<()> {
        let is_gone = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        self.read_uncached(file).inspect_err(|error| {
            // A disk that overflows may have the file in its overlay alone.
            if file == FileName::Identity && is_gone(error) && self.read(file, 0, 1).is_err_and(|it| is_gone(&it)) {
                self.fail(io::Error::other("its files have been deleted while in use"));
            }
        })
    }

    /// Whether the device answers no read, and no shortage in this process explains that.
    fn seems_dead(&self) -> bool {
        self.failure().is_none() && !self.answers_reads() && self.read_counts().answers_no_read
    }

    /// Syncs a file that has just been written, and reads it back. A disk that fails at that again and again has
    /// failed: it would take every repair, and keep none.
    pub fn read_back(&self, name: FileName, written: &[u8]) -> io::Result<()> {
        self.sync(name)?;
        let compare = || match self.read_from_device(name)? == written {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::InvalidData, "other bytes come back")),
        };
        let outcome = (1..TRIES).fold(compare(), |so_far, _| so_far.or_else(|_| compare()));
        outcome.inspect_err(|error| {
            if !is_resource_exhaustion(error) && self.failure().is_none() {
                gridvault_protocol::mark("a disk that cannot read what it has written");
                let why = format!("it cannot read what it has just written: {error}");
                // No later read would show that a drive has stopped giving wrong bytes.
                let is_wrong = error.kind() == io::ErrorKind::InvalidData;
                self.stop(if is_wrong { Reason::Lasting } else { Reason::Unreadable(name) }, io::Error::other(why));
            }
        })
    }

    /// Whether a file that has stopped the disk can be read now.
    pub(super) fn reads_again(&self, name: FileName) -> bool {
        // A remount that failed half way has deleted the file.
        let is_gone = |error: io::Error| error.kind() == io::ErrorKind::NotFound && self.answers_reads();
        self.read_from_device(name).map_or_else(is_gone, |_| true)
    }

    fn read_from_device(&self, name: FileName) -> io::Result<Vec<u8>> {
        self.evict(name);
        self.read_uncached(name).and_then(|()| self.read_all(name))
    }

    /// Returns some other files to read as a control, to tell whether the disk as a whole works. Space that has
    /// never been written will not do, since the file system reads it as zeros without asking the device.
    fn control_files(&self, except: Option<FileName>) -> Vec<FileName> {
        self.first_names(MAX_CONTROL_FILES, |file, length| {
            Some(file) != except && length > 0 && !file.is_preallocated()
        })
    }
}

/// The offset and the length of each part of `start..end`, cut at the multiples of `unit`.
fn aligned(start: u64, end: u64, unit: usize) -> impl Iterator<Item = (u64, usize)> {
    let part = move |from: u64| (from.max(start), end.min(from + unit as u64).saturating_sub(from.max(start)) as usize);
    (start - start % unit as u64..end).step_by(unit).map(part)
}

fn may_be_a_bad_sector(error: &io::Error) -> bool {
    !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied) && !is_resource_exhaustion(error)
}

/// Whether the process ran out of memory or file descriptors. Such an error says nothing about the file, and may strike
/// all twelve peers at once.
pub fn is_resource_exhaustion(error: &io::Error) -> bool {
    const TOO_MANY_OPEN_FILES: [i32; 2] = [23, 24];
    error.kind() == io::ErrorKind::OutOfMemory
        || error.raw_os_error().is_some_and(|code| TOO_MANY_OPEN_FILES.contains(&code))
}
