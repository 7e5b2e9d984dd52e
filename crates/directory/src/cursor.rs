//! Safe path traversal. This crate reaches a file only from the top directory, one component at a time, and never
//! follows a symbolic link.
//!
//! So a backup or a restore cannot be led outside the directory: not by a catalog, not by links that are already there,
//! and not by another user who changes it meanwhile. Paths may also be longer than `PATH_MAX`.

use std::{
    ffi::OsStr,
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::{Path, PathBuf},
};

use gridvault_os::stalls::{step, watched};
use rustix::{
    fs::{AtFlags, Mode, OFlags, ResolveFlags, Stat, StatxFlags, openat, openat2, statat, statx},
    io::Errno,
};

/// A thing that is not found this many times, and is there right after each, does not just come and go.
pub(crate) const MAX_ATTEMPTS: usize = 4;

/// Keeps the last directory open, since the next file is most likely in it too.
pub(crate) struct Cursor<'a> {
    top: BorrowedFd<'a>,
    last: Option<(PathBuf, OwnedFd)>,
    leaps: bool,
}

impl<'a> Cursor<'a> {
    pub fn new(top: &'a OwnedFd) -> Self {
        Self { top: top.as_fd(), last: None, leaps: false }
    }

    /// For a restore, which opens so many scattered paths that a call for each of their steps would be half of its calls.
    pub fn leaping(top: &'a OwnedFd) -> Self {
        Self { leaps: true, ..Self::new(top) }
    }

    /// Opens the directory at `path`. The descriptor is `O_PATH`, so it can only be used to open names in it.
    pub fn enter(&mut self, path: &Path) -> io::Result<BorrowedFd<'_>> {
        step();
        if self.last.as_ref().is_none_or(|(last, _)| last.as_os_str() != path.as_os_str()) {
            let further =
                self.last.take().and_then(|(last, directory)| Some((path.strip_prefix(last).ok()?, directory)));
            let (steps, mut directory) = further.map_or((path, None), |(steps, directory)| (steps, Some(directory)));
            let (flags, above) = (OFlags::PATH | OFlags::DIRECTORY, directory.as_ref().map_or(self.top, AsFd::as_fd));
            let within = ResolveFlags::NO_SYMLINKS | ResolveFlags::BENEATH;
            // Steps also open a path that is too long for one call, and tell why another cannot be opened.
            if self.leaps
                && let Ok(reached) = openat2(above, steps, flags | OFlags::CLOEXEC, Mode::empty(), within)
            {
                return Ok(self.last.insert((path.into(), reached)).1.as_fd());
            }
            for name in steps {
                let above = directory.as_ref().map_or(self.top, AsFd::as_fd);
                directory = Some(open(above, name, flags)?);
            }
            self.last = directory.map(|directory| (path.into(), directory));
        }
        Ok(self.last.as_ref().map_or(self.top, |(_, directory)| directory.as_fd()))
    }

    pub fn stat(&mut self, path: &Path) -> io::Result<Stat> {
        let above = self.enter(path.parent().unwrap_or(path))?;
        refresh(above, path.file_name().unwrap_or_default())?;
        Ok(statat(above, path.file_name().unwrap_or_default(), AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH)?)
    }

    /// Repeats an attempt to list or read `path` that fails with `ENOENT` although the path is there, as happens on network
    /// shares. So `NotFound` comes out only for what has gone.
    pub fn insist<T>(&mut self, path: &Path, mut attempt: impl FnMut(&mut Self) -> io::Result<T>) -> io::Result<T> {
        for _ in 0..MAX_ATTEMPTS {
            match attempt(self) {
                Err(error) if Errno::from_io_error(&error) == Some(Errno::NOENT) => watched(path, || self.stat(path))?,
                outcome => return outcome,
            };
        }
        Err(io::Error::other("it is there, but each attempt to read it fails with \"No such file or directory\""))
    }

    /// Opens the directory at `path` for reading, to list it or to change its metadata.
    pub fn open_directory(&mut self, path: &Path) -> io::Result<OwnedFd> {
        let above = self.enter(path.parent().unwrap_or(path))?;
        Ok(open(above, path.file_name().unwrap_or(".".as_ref()), OFlags::RDONLY | OFlags::DIRECTORY)?)
    }
}

/// Makes the next `stat` of `name`, or of `thing` itself if the name is empty, tell what the server has. NFS and FUSE
/// would answer from their caches.
pub fn refresh(thing: impl AsFd, name: &OsStr) -> rustix::io::Result<()> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
    match statx(thing, name, flags, StatxFlags::BASIC_STATS) {
        Err(Errno::NOSYS) => Ok(()),
        outcome => outcome.map(drop),
    }
}

/// Opens the top directory. The user has named it, so it may be a symbolic link.
pub(crate) fn open_top(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

pub(crate) fn open(directory: impl AsFd, name: &OsStr, flags: OFlags) -> rustix::io::Result<OwnedFd> {
    openat(directory, name, flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)
}
