//! What the shared parts of a backup need of the system, on Linux.

use std::{fs, os::fd::OwnedFd, path::Path};

use bytes::Bytes;
use gridvault_os::{FileSystem, UncachedFile, piece_at};
use rustix::fs::{Advice, fadvise, fstat};

use crate::{BackupOptions, inventory::Inventory, read::open_to_read};
pub(crate) use crate::{
    boundary::{origins_of_mounts, steps_to_mount_point},
    cursor::{Cursor, open_top},
};

pub(crate) type Top = OwnedFd;

pub(crate) fn scan(top: &Top, options: &BackupOptions) -> std::io::Result<Inventory> {
    crate::scan::scan(top, options, None)
}

pub(crate) fn leads_to(path: &Path, top: &Top) -> bool {
    let number = |stat: rustix::fs::Stat| (stat.st_dev, stat.st_ino);
    rustix::fs::stat(path).is_ok_and(|there| fstat(top).map(number) == Ok(number(there)))
}

pub(crate) fn open_file(cursor: &mut Cursor, path: &Path) -> Option<fs::File> {
    Some(open_to_read(cursor.enter(path.parent()?).ok()?, path.file_name()?).ok()?.into())
}

/// `None` leaves the file to the ordinary reading, which also reports any error.
pub(crate) fn read_again(cursor: &mut Cursor, path: &Path, bytes: &u64) -> Option<Bytes> {
    let file = open_file(cursor, path)?;
    let kind = FileSystem::of(&file);
    if !kind.is_local() {
        // The reading must come from the server.
        fadvise(&file, 0, None, Advice::DontNeed).ok()?;
    }
    let stat = fstat(&file).ok().filter(|stat| stat.st_size as u64 == *bytes)?;
    piece_at(&UncachedFile::new(file, &stat, kind), 0, *bytes as usize).ok().filter(|it| it.len() as u64 == *bytes)
}
