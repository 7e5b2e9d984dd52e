//! A walker and a writer that go by paths, for systems other than Linux. Linux runs only their tests.
//!
//! The walker watches no directory. It scans until all have stood still through one scan, and else says so.

mod delete;
mod place;
mod restore;
mod scan;
mod source;
#[cfg(unix)]
#[path = "plain/unix.rs"]
pub(crate) mod system;
#[cfg(windows)]
#[path = "plain/windows.rs"]
pub(crate) mod system;
#[cfg(all(test, unix))]
mod tests;

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use gridvault_os::{UncachedFile, piece_at, stalls::step};

#[cfg(not(target_os = "linux"))]
pub use self::restore::restore;
pub(crate) use self::scan::scan;
use crate::{Entry, Stamp, names::name_bytes};

/// The directory that is backed up or restored into. Its user has named it, so it may be a link.
pub(crate) struct Top(PathBuf);

/// What the system tells of a thing at once. The entry lacks its name and its attributes.
#[derive(Clone, PartialEq)]
pub(crate) struct Look {
    pub entry: Entry,
    pub device: u64,
    /// Its number on its device, and when it last changed.
    pub identity: Stamp,
}

/// A name, and what its directory says of it.
#[derive(Clone, Hash)]
struct Listed {
    name: Box<[u8]>,
    is_directory: bool,
    may_be_a_link: bool,
}

pub(crate) fn open_top(path: &Path) -> io::Result<Top> {
    let top = Top(system::anchored(path)?);
    let is_directory = system::look(&top.0, true)?.entry.is_directory();
    if is_directory { Ok(top) } else { Err(io::ErrorKind::NotADirectory.into()) }
}

impl Top {
    /// Each step of `path` has come from [`crate::names::os_name`].
    pub fn at(&self, path: &Path) -> PathBuf {
        if path == "" { self.0.clone() } else { self.0.join(path) }
    }

    /// In the order of a catalog.
    fn list(&self, path: &Path) -> io::Result<Vec<Listed>> {
        let mut all = Vec::new();
        for listed in fs::read_dir(self.at(path))? {
            step();
            let listed = listed?;
            let (is_directory, may_be_a_link) = (listed.file_type()?.is_dir(), system::may_be_a_link(&listed)?);
            all.push(Listed { name: name_bytes(&listed.file_name()).into(), is_directory, may_be_a_link });
        }
        all.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        // A name that is replaced during the listing may come twice.
        all.dedup_by(|a, b| a.name == b.name);
        Ok(all)
    }

    fn names_in(&self, path: &Path) -> io::Result<Vec<Box<[u8]>>> {
        Ok(self.list(path)?.into_iter().map(|listed| listed.name).collect())
    }
}

/// There are no bind mounts.
pub(crate) fn origins_of_mounts() -> impl Fn(u64) -> Option<crate::mount_sources::Origin> {
    |_| None
}

/// A top is only its path.
pub(crate) fn leads_to(_: &Path, _: &Top) -> bool {
    true
}

/// No mount above the top is known, so none is missed.
pub(crate) fn steps_to_mount_point(_: &Top) -> Option<u8> {
    None
}

pub(crate) struct Cursor<'a>(&'a Top);

impl<'a> Cursor<'a> {
    pub fn new(top: &'a Top) -> Self {
        Self(top)
    }
}

pub(crate) fn open_file(cursor: &mut Cursor, path: &Path) -> Option<fs::File> {
    system::open_to_read(&cursor.0.at(path)).ok()
}

/// `None` leaves the file to the ordinary reading, which also reports any error.
pub(crate) fn read_again(cursor: &mut Cursor, path: &Path, bytes: &u64) -> Option<Bytes> {
    let file = UncachedFile::of(open_file(cursor, path)?).ok()?;
    piece_at(&file, 0, *bytes as usize + 1).ok().filter(|it| it.len() as u64 == *bytes)
}
