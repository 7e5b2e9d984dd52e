//! Reads one file by its path, and decides whether what was read is a state that it had, and whether it keeps its stamp.

use std::{
    io::{self, ErrorKind},
    thread,
    time::Duration,
};

use gridvault_os::{
    UncachedFile, is_open_for_writing, piece_at,
    stalls::{step, watched},
};
use xxhash_rust::xxh3::Xxh3Default;

use super::{BATCH_BYTES, Reader, Round, SMALL_FILE_BYTES, Unread};
use crate::{
    Entry, File, Kind,
    hashes::stamp_if_hashed,
    items::Item,
    plain::{Top, system},
    stamps::wait_out_ticks,
};

const MAX_READINGS: usize = 2;
/// Lets a program finish saving a file before that is read anew.
const REST: Duration = Duration::from_millis(100);

impl Round for &Top {
    fn file_reader(&self) -> impl FnMut(&mut Reader, &mut Unread) -> io::Result<()> + Send {
        |reader, file| watched(file.path(), || reader.read_by_path(self, file))
    }
}

impl Reader<'_> {
    fn read_by_path(&mut self, top: &Top, unread: &mut Unread) -> io::Result<()> {
        let (path, Item { entry, seen }) = (unread.path(), &mut unread.item);
        let source = UncachedFile::of(system::open_to_read(&top.at(&path))?)?;
        for reading in 1.. {
            let before = system::describe(source.file())?;
            let (Kind::File(File { bytes, stamp, .. }), true) =
                (before.entry.kind.clone(), [0, before.identity.inode].contains(&seen.identity.inode))
            else {
                // Something else has its name, or that of a directory above it. The next scan tells what.
                return Err(ErrorKind::NotFound.into());
            };
            wait_out_ticks([before.identity]);
            let is_alone = || is_open_for_writing(source.file()) == Some(false);
            let shows_changes = seen.volume_group.is_some() && is_alone();
            let (attributes, failure) = system::attributes(&top.at(&path), false, Some(source.file()));
            let file = self.read_whole(&source, bytes)?;
            let has_more = !piece_at(&source, bytes, 1)?.is_empty();
            let is_steady = system::describe(source.file())? == before;
            if is_steady && shows_changes && (file.bytes < bytes || has_more) {
                return Err(io::Error::other(format!(
                    "it has {bytes} bytes, but its file system delivers more or fewer"
                )));
            }
            let is_proved = is_steady && shows_changes && is_alone();
            // What has only been appended to was once as it has been read.
            let has_grown =
                || system::describe(source.file()).is_ok_and(|now| now.entry.file().is_some_and(|it| it.bytes > bytes));
            let is_whole = file.bytes == bytes && (!has_more || has_grown());
            let is_sound = is_proved || is_whole && hash_of(&source, bytes)? == self.output.hasher.digest128();
            if is_sound || reading == MAX_READINGS {
                if is_steady && !is_whole {
                    return Err(io::Error::other(format!("it has {bytes} bytes, but delivers more or fewer")));
                }
                let stamp = stamp.filter(|_| is_proved && failure.is_none());
                self.output.problems.extend(failure.map(|why| self.options.missing_attributes(&path, why)));
                *entry = Entry {
                    depth: entry.depth,
                    name: std::mem::take(&mut entry.name),
                    attributes,
                    link: before.entry.link.filter(|_| seen.volume_group.is_some()),
                    kind: Kind::File(File { stamp, ..file }),
                    is_torn: !is_sound,
                    ..before.entry
                };
                seen.hash = stamp_if_hashed(entry).map(|_| self.output.strong_hasher.finalize().into());
                break;
            }
            thread::sleep(REST);
        }
        Ok(())
    }

    /// Holes are read as zeros.
    fn read_whole(&mut self, source: &UncachedFile, bytes: u64) -> io::Result<File> {
        let (place, has_own_leaves) = (self.output.bytes, bytes >= SMALL_FILE_BYTES);
        self.output.hasher.reset();
        self.output.strong_hasher.reset();
        self.output.cuts.extend(has_own_leaves.then_some(self.output.filled));
        let bytes = self.read_extent(source, 0..bytes)?;
        self.output.cuts.extend(has_own_leaves.then_some(self.output.filled));
        Ok(File { place, bytes, ..File::default() })
    }
}

fn hash_of(source: &UncachedFile, bytes: u64) -> io::Result<u128> {
    let mut hasher = Xxh3Default::new();
    for start in (0..bytes).step_by(BATCH_BYTES as usize) {
        step();
        hasher.update(&piece_at(source, start, BATCH_BYTES.min(bytes - start) as usize)?);
    }
    Ok(hasher.digest128())
}
