//! Notices when a file or a device changes while `put` reads it. What was read would be a mixture, or only a part.
//!
//! A file's times show every change only if nobody had it open for writing at the start: a write through `mmap` to a
//! dirty page moves none, nor does a direct write that has begun. A device has no times at all. Such an input is read
//! a second time. If both readings agree, that is what it held at the moment between them.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Seek, SeekFrom},
    ops::Range,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use gridvault_client::{Fingerprinter, LastCheck};
use gridvault_os::{About, UncachedFile, has_nominal_size, stalls::watched};

const PIECE_BYTES: u64 = 2 << 20;

/// An input as it was before the first read.
pub struct Steady {
    before: About,
    /// A device's size is not asked for again: one that went away may have come back.
    pub bytes: u64,
    /// What has been read, if the input is to be read again.
    first_reading: Option<FirstReading>,
}

/// The fingerprints of the pieces that have been read. They are summed up in rows, so that a terabyte takes under 1 MiB.
struct FirstReading {
    fingerprinter: Fingerprinter,
    /// By the start of the row, and the length of each of its pieces.
    rows: Mutex<BTreeMap<(u64, u64), Row>>,
}

/// Has room for 128 pieces of one length, end to end.
#[derive(Default)]
struct Row {
    /// A bit for each that has been read.
    present: u128,
    sum: u128,
}

impl FirstReading {
    fn new() -> Self {
        Self { fingerprinter: Fingerprinter::new(&rand::random::<[u8; 32]>()), rows: Mutex::default() }
    }

    /// A piece is read again only to be compared with a leaf's hash, so the first reading of it is the one that counts.
    fn note(&self, offset: u64, piece: &[u8]) {
        let (bytes, term) = (piece.len() as u64, self.term(offset, piece));
        let Some(place) = offset.checked_div(bytes).map(|number| number % u64::from(u128::BITS)) else { return };
        let mut rows = self.rows.lock().expect("no holder panics");
        let row = rows.entry((offset - place * bytes, bytes)).or_default();
        if row.present & 1 << place == 0 {
            *row = Row { present: row.present | 1 << place, sum: row.sum ^ term };
        }
    }

    fn term(&self, offset: u64, piece: &[u8]) -> u128 {
        let placed = [&self.fingerprinter.of(piece).0[..], &offset.to_le_bytes()].concat();
        u128::from_le_bytes(self.fingerprinter.of(&placed).0)
    }
}

fn pieces_of((&(start, bytes), row): (&(u64, u64), &Row)) -> impl Iterator<Item = Range<u64>> + use<> {
    let present = row.present;
    let places = (0..u64::from(u128::BITS)).filter(move |place| present & 1 << place != 0);
    places.map(move |place| start + place * bytes..start + (place + 1) * bytes)
}

impl Steady {
    pub fn new(mut file: &File) -> io::Result<Self> {
        // After another program's short read, FUSE's cache has that length for the size.
        #[cfg(target_os = "linux")]
        gridvault_directory::refresh(file, "".as_ref())?;
        let before = About::of(file)?;
        let mut bytes = before.bytes;
        if let Ok(offset) = file.stream_position() {
            if before.is_block_device {
                bytes = file.seek(SeekFrom::End(0))?;
            } else if before.is_file && bytes > 0 {
                gridvault_directory::wait_for_changes(file)?;
            }
            if file.stream_position()? != offset {
                file.seek(SeekFrom::Start(offset))?;
            }
        }
        // The files in /sys may read differently each time. They are read in one call.
        let is_read_once = before.is_file && (has_nominal_size(file) || gridvault_os::has_writers(file) == Some(false));
        forget_cache(file, &before)?;
        Ok(Self { before, bytes, first_reading: (!is_read_once).then(FirstReading::new) })
    }

    /// Fails if a regular file has been written to, as when the next dump has begun to overwrite it.
    pub fn check(&self, file: &File) -> io::Result<()> {
        if !self.before.is_file {
            return Ok(());
        }
        let (before, now) = (&self.before, watched("", || About::of(file))?);
        let written = |about: &About| (about.bytes, about.modified);
        let changed = |about: &About| about.changed;
        // To delete a file, or to rename its successor over it, changes its ctime and leaves its content alone.
        let is_deleted = now.links == 0 && before.links > 0;
        match written(before) == written(&now) && (changed(before) == changed(&now) || is_deleted) {
            true => Ok(()),
            false => Err(unsteady(now.bytes < before.bytes)),
        }
    }

    /// Reads a piece, which is short only at the end. Every piece is checked, since any may be the last to be read.
    pub fn read(&self, input: &UncachedFile, offset: u64, wanted: usize) -> io::Result<Bytes> {
        let piece = piece_at(input, offset, wanted)?;
        self.check(input.file())?;
        self.first_reading.iter().for_each(|reading| reading.note(offset, &piece));
        let expected = self.bytes.saturating_sub(offset).min(wanted as u64);
        check_whole(input.file(), piece.len() as u64, expected)?;
        // A file that takes no space may be made up as it is read, and have more than its size says.
        let may_have_more = self.before.is_file && self.before.allocated_bytes == 0;
        if piece.len() as u64 > expected && !may_have_more { Err(unsteady(false)) } else { Ok(piece) }
    }

    /// Reads an input that is empty so far, or can be read only from front to back.
    pub fn pieces(self, file: File, most_bytes: usize) -> io::Result<impl Iterator<Item = io::Result<Bytes>> + Send> {
        let input = UncachedFile::of(file.try_clone()?)?;
        let (mut pieces, mut read_bytes) = (gridvault_os::pieces(input.into_stream(), most_bytes), 0);
        let stated_bytes = if self.before.is_file { self.bytes } else { 0 };
        let mut unchecked = Some(self);
        Ok(std::iter::from_fn(move || match pieces.next() {
            Some(piece) => Some(piece.inspect(|piece| read_bytes += piece.len() as u64)),
            None => unchecked.take()?.check(&file).and(check_whole(&file, read_bytes, stated_bytes)).err().map(Err),
        }))
    }
}

/// The second reading of an input whose times may not show a change.
pub struct SecondReading {
    pub steady: Arc<Steady>,
    pub input: Arc<UncachedFile>,
    /// The offset at which the first began.
    pub start: u64,
}

impl SecondReading {
    fn compare(&self) -> io::Result<()> {
        let Self { steady, input, start } = self;
        let Some(first) = &steady.first_reading else { return Ok(()) };
        let rows = first.rows.lock().expect("no holder panics");
        let (mut rows, mut covered) = (Vec::from_iter(rows.iter()), Vec::<Range<u64>>::new());
        rows.sort_by_cached_key(|&row| pieces_of(row).next().map(|piece| piece.start));
        forget_cache(input.file(), &steady.before)?;
        for row in rows {
            let mut sum = 0;
            for Range { start, end } in pieces_of(row) {
                sum ^= first.term(start, &piece_at(input, start, (end - start) as usize)?);
                let joined = covered.pop_if(|last| last.end == start).map_or(start, |last| last.start);
                covered.push(joined..end);
            }
            if sum != row.1.sum {
                return Err(unsteady(false));
            }
        }
        covered.sort_by_key(|range| range.start);
        let mut reached = *start;
        for range in covered {
            self.expect_zeros(reached..range.start)?;
            reached = reached.max(range.end);
        }
        self.expect_zeros(reached..steady.bytes)
    }

    /// For a range that the first reading skipped as a hole.
    fn expect_zeros(&self, skipped: Range<u64>) -> io::Result<()> {
        let holes = gridvault_os::holes(&self.input, skipped.clone()).unwrap_or_default();
        let starts = [skipped.start].into_iter().chain(holes.iter().map(|hole| hole.end));
        for (start, end) in starts.zip(holes.iter().map(|hole| hole.start).chain([skipped.end])) {
            for offset in (start..end).step_by(PIECE_BYTES as usize) {
                let wanted = PIECE_BYTES.min(end - offset);
                let piece = piece_at(&self.input, offset, wanted as usize)?;
                check_whole(self.input.file(), piece.len() as u64, wanted)?;
                if piece.iter().any(|&byte| byte != 0) {
                    return Err(unsteady(false));
                }
            }
        }
        Ok(())
    }
}

impl LastCheck for SecondReading {
    fn run(self: Arc<Self>) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async { tokio::task::spawn_blocking(move || self.compare()).await? })
    }

    fn is_proved(&self) -> bool {
        self.input.is_proved()
    }
}

impl std::fmt::Debug for SecondReading {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("SecondReading")
    }
}

fn piece_at(input: &UncachedFile, offset: u64, wanted: usize) -> io::Result<Bytes> {
    watched("", || gridvault_os::piece_at(input, offset, wanted))
}

/// A device's page cache does not see what is written through a file system on it, a partition or a backing file.
/// A share's does not see what is written on the server, and may hold zeros in place of what a short read left out.
#[cfg(target_os = "linux")]
fn forget_cache(file: &File, about: &About) -> io::Result<()> {
    if about.is_block_device || about.is_file && !gridvault_os::FileSystem::of(file).is_local() {
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

/// The client of a share keeps its cache true.
#[cfg(windows)]
fn forget_cache(_: &File, _: &About) -> io::Result<()> {
    Ok(())
}

/// An input that ends early has shrunk, or its file system has failed.
fn check_whole(file: &File, read_bytes: u64, stated_bytes: u64) -> io::Result<()> {
    let why = "it has shrunk while it was read, or delivers less than its size, so nothing is stored or deleted";
    if read_bytes >= stated_bytes || has_nominal_size(file) { Ok(()) } else { Err(io::Error::other(why)) }
}

fn unsteady(has_shrunk: bool) -> io::Error {
    let how = if has_shrunk { "shrunk" } else { "changed" };
    io::Error::other(format!("it has {how} while it was read, so nothing is stored or deleted"))
}
