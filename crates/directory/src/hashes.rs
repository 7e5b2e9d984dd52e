//! A hash for each small file, by which a restore knows that the file is right already.
//!
//! A leaf's own hash does not serve once the leaf has dead bytes, since no directory has those. The hashes are no part of the
//! entries, which each backup downloads. They lie in *lists* among the contents. A backup adds one for the files that it has
//! read, and takes the earlier lists over unread. So a path's last record counts, and its earlier ones are *stale*.

use std::{io, ops::Range, path::Path};

use gridvault_client::{Piece, TreeReader};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use crate::{
    Entry, Error, Result, Stamp, inventory::State, items::Items, names::path_bytes, read::SMALL_FILE_BYTES,
    spooled::Spool, stamps::is_from_a_clock, tape::Tape,
};

/// Two paths may have one key. The earlier then counts as having no record.
pub(crate) type Key = [u8; KEY_BYTES];
/// A key, and a hash as long as that in a leaf's address.
pub(crate) type Record = [u8; RECORD_BYTES];

const KEY_BYTES: usize = 6;
pub(crate) const RECORD_BYTES: usize = 36;
/// Lists need an index, which costs each night of a small tree a tenth more calls. Less than this is soon fetched.
const MIN_SMALL_BYTES: u64 = 32 << 20;
/// Each takes some bytes of every later index.
const MAX_LISTS: usize = 256;
/// More would slow a restore, and fewer would have backups fetch the lists more often.
const STALE_FOR_EACH_FILE: u64 = 2;
const BUFFER_BYTES: usize = 64 << 10;

/// Where a version's lists lie. The order of the fields is the stored format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lists {
    /// The oldest first.
    pub ranges: Vec<Range<u64>>,
    /// So many of them, from the first, may have stale records.
    pub with_stale: usize,
    /// At least the number of those records.
    stale: u64,
    /// How many of the version's files [may have a record](stamp_if_hashed).
    files: u64,
}

/// Only a file that the next backup may take over can come to lie beside dead bytes. Hard links are left out, so that records
/// have the order of their files' data, from which a lost list can be made again.
pub(crate) fn stamp_if_hashed(entry: &Entry) -> Option<Stamp> {
    let file = entry.file().filter(|_| entry.link.is_none())?;
    file.stamp.filter(|&stamp| is_from_a_clock(stamp) && (1..SMALL_FILE_BYTES).contains(&file.data_bytes()))
}

pub(crate) fn key_of(path: &Path) -> Key {
    let hash = blake3::hash(&path_bytes(path));
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// `data` is the BLAKE3 hash of the file's data.
pub(crate) fn record_of(path: &Path, stamp: Stamp, data: &[u8; 32]) -> Record {
    let (mut hasher, mut record) = (blake3::Hasher::new(), [0; RECORD_BYTES]);
    postcard::to_io(&(data, stamp, &*path_bytes(path)), &mut hasher).expect("a hasher takes all");
    record[..KEY_BYTES].copy_from_slice(&key_of(path));
    hasher.finalize_xof().fill(&mut record[KEY_BYTES..]);
    record
}

impl Lists {
    pub fn bytes(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    /// The lists that tell only of the version's own files.
    pub fn without_stale(&self) -> &[Range<u64>] {
        &self.ranges[self.with_stale..]
    }

    pub fn check(self, contents_bytes: u64) -> Result<Self> {
        let has_records =
            |it: &Range<u64>| it.start < it.end && (it.end - it.start).is_multiple_of(RECORD_BYTES as u64);
        let is_sound = self.ranges.iter().all(|range| has_records(range) && range.end <= contents_bytes)
            && self.ranges.is_sorted_by(|a, b| a.end <= b.start)
            && self.with_stale <= self.ranges.len();
        is_sound.then_some(self).ok_or(Error::Malformed("its lists of hashes are impossible"))
    }

    /// Visits all records, the oldest first. This blocks.
    pub fn for_each(&self, reader: &TreeReader, mut visit: impl FnMut(Key, &Record)) -> gridvault_client::Result<()> {
        let (mut download, mut bytes) = (reader.get_ranges(self.ranges.clone()), Vec::new());
        while let Some(piece) = Handle::current().block_on(download.next())? {
            bytes.extend_from_slice(&piece);
            let (records, rest) = bytes.as_chunks::<RECORD_BYTES>();
            records.iter().for_each(|record| visit(std::array::from_fn(|index| record[index]), record));
            bytes.drain(..bytes.len() - rest.len());
        }
        Ok(())
    }
}

/// The hashes of a version that is being written.
#[derive(Clone, Default)]
pub(crate) struct Hashes {
    /// Those that are taken over.
    pub lists: Lists,
    new: Spool,
    buffer: Vec<u8>,
    small_bytes: u64,
    /// The files that were taken over, and have not been pushed yet. A later scan may have dropped them.
    awaited: u64,
}

impl Hashes {
    /// Goes on from the lists of the version that `reader` reads, of which the kept `items` are taken over. Once too many
    /// records are stale, or any if `must_be_clean`, the others are fetched for a new list. This blocks.
    pub fn after(earlier: &Lists, reader: &TreeReader, items: &Items, must_be_clean: bool) -> Result<Self> {
        let mut hashes = Self::default();
        if earlier.ranges.is_empty() {
            return Ok(hashes);
        }
        let for_each_kept = |visit: &mut dyn FnMut(&Path)| {
            items.for_each(|path, item| {
                if item.seen.state == State::Kept && stamp_if_hashed(&item.entry).is_some() {
                    visit(path);
                }
            })
        };
        let mut kept = 0;
        for_each_kept(&mut |_| kept += 1)?;
        hashes.awaited = kept;
        let stale = earlier.stale.saturating_add(earlier.files.saturating_sub(kept));
        let most_stale = if must_be_clean || kept == 0 { 0 } else { earlier.files.saturating_mul(STALE_FOR_EACH_FILE) };
        if stale <= most_stale && earlier.ranges.len() < MAX_LISTS {
            let with_stale = if stale > earlier.stale { earlier.ranges.len() } else { earlier.with_stale };
            hashes.lists = Lists { ranges: earlier.ranges.clone(), with_stale, stale, files: 0 };
            return Ok(hashes);
        }
        if kept == 0 {
            return Ok(hashes);
        }
        // For each key, how many records have it. The last is the one at which that count runs out again.
        let (mut counts, mut records) = (Vec::<(Key, u16)>::with_capacity(kept as usize), Tape::default());
        for_each_kept(&mut |path| counts.push((key_of(path), 0)))?;
        counts.sort_unstable();
        counts.dedup();
        earlier.for_each(reader, |key, record| {
            if let Ok(index) = counts.binary_search_by_key(&key, |it| it.0) {
                counts[index].1 = counts[index].1.wrapping_add(1);
                records.push(&(index, record.to_vec()));
            }
        })?;
        for read in records.into_reader() {
            let (index, record): (usize, Vec<u8>) = read?;
            counts[index].1 = counts[index].1.wrapping_sub(1);
            if counts[index].1 == 0 {
                hashes.add(&record);
            }
        }
        Ok(hashes)
    }

    /// Call this for each entry of the version. `data` is the hash of a small file that has been read.
    pub fn push(&mut self, path: &Path, entry: &Entry, data: Option<&[u8; 32]>) {
        if let Some((file, stamp)) = entry.file().zip(stamp_if_hashed(entry)) {
            self.lists.files += 1;
            self.small_bytes += file.data_bytes();
            match data {
                Some(data) => self.add(&record_of(path, stamp, data)),
                None => self.awaited = self.awaited.saturating_sub(1),
            }
        }
    }

    fn add(&mut self, record: &[u8]) {
        self.buffer.extend_from_slice(record);
        if self.buffer.len() >= BUFFER_BYTES {
            self.new.push(std::mem::take(&mut self.buffer));
        }
    }

    /// The version's lists, if it has any, and the pieces of the new one, which is to begin at `contents_bytes`.
    pub fn finish(
        self,
        contents_bytes: &mut u64,
        has_index: bool,
    ) -> (Option<Lists>, impl Iterator<Item = io::Result<Piece>> + use<>) {
        let Self { mut lists, mut new, buffer, small_bytes, awaited } = self;
        new.push(buffer);
        if !has_index && lists.ranges.is_empty() && small_bytes < MIN_SMALL_BYTES {
            new = Spool::default();
        }
        let start = std::mem::replace(contents_bytes, *contents_bytes + new.bytes);
        lists.ranges.extend((new.bytes > 0).then_some(start..*contents_bytes));
        if awaited > 0 {
            (lists.stale, lists.with_stale) = (lists.stale.saturating_add(awaited), lists.ranges.len());
        }
        let data = new.chunks.into_reader().map(|chunk| chunk.map(Piece::Data));
        (Some(lists).filter(|it| !it.ranges.is_empty()), [Ok(Piece::Cut)].into_iter().chain(data))
    }
}
