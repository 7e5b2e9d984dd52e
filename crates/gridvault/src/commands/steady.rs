//! Notices when a file or a device changes while `put` reads it. What was read would be a mixture, or only a part.

use std::{
    fs::{File, Metadata},
    io::{self, Seek, SeekFrom},
    os::unix::fs::{FileTypeExt, MetadataExt},
};

use bytes::Bytes;
use gridvault_os::UncachedFile;

/// An input as it was before the first read.
pub struct Steady {
    before: Metadata,
    /// A device's size is not asked for again: one that went away may have come back.
    pub bytes: u64,
}

impl Steady {
    pub fn new(mut file: &File) -> io::Result<Self> {
        let before = file.metadata()?;
        let mut bytes = before.len();
        if let Ok(offset) = file.stream_position() {
            if before.file_type().is_block_device() {
                bytes = file.seek(SeekFrom::End(0))?;
            } else if before.is_file() && bytes > 0 {
                gridvault_directory::wait_for_changes(file)?;
            }
            if file.stream_position()? != offset {
                file.seek(SeekFrom::Start(offset))?;
            }
        }
        Ok(Self { before, bytes })
    }

    /// Fails if a regular file has been written to, as when the next dump has begun to overwrite it.
    pub fn check(&self, file: &File) -> io::Result<()> {
        if !self.before.is_file() {
            return Ok(());
        }
        let (before, now) = (&self.before, file.metadata()?);
        let written = |about: &Metadata| (about.len(), about.mtime(), about.mtime_nsec());
        let changed = |about: &Metadata| (about.ctime(), about.ctime_nsec());
        // To delete a file, or to rename its successor over it, changes its ctime and leaves its content alone.
        let is_deleted = now.nlink() == 0 && before.nlink() > 0;
        match written(before) == written(&now) && (changed(before) == changed(&now) || is_deleted) {
            true => Ok(()),
            false => Err(unsteady(now.len() < before.len())),
        }
    }

    /// Reads a piece, which is short only at the end. Every piece is checked, since any may be the last to be read.
    pub fn read(&self, input: &UncachedFile, offset: u64, wanted: usize) -> io::Result<Bytes> {
        let piece = gridvault_os::piece_at(input, offset, wanted)?;
        self.check(input.file())?;
        let expected = self.bytes.saturating_sub(offset).min(wanted as u64) as usize;
        // The files in /sys take no space, and their sizes mean nothing.
        let has_true_size = !self.before.is_file() || self.before.blocks() > 0;
        if has_true_size && piece.len() != expected { Err(unsteady(piece.len() < expected)) } else { Ok(piece) }
    }
}

fn unsteady(has_shrunk: bool) -> io::Error {
    let how = if has_shrunk { "shrunk" } else { "changed" };
    io::Error::other(format!("it has {how} while it was read, so nothing is stored or deleted"))
}
