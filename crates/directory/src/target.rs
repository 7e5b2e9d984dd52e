//! The directory that a restore writes into, and the errors that have occurred there.

use std::{
    collections::HashSet,
    ffi::OsStr,
    io,
    os::fd::{BorrowedFd, OwnedFd},
    sync::{Arc, atomic::AtomicU64},
};

use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, CWD, Mode, OFlags, linkat, renameat, unlinkat},
    io::Errno,
};

use crate::{
    Catalog, Entry, Problem,
    cursor::{Cursor, open},
    metadata::{Handle, has_proc, in_proc},
};

pub(crate) struct Target {
    pub catalog: Catalog,
    pub top: OwnedFd,
    /// The mode of the top directory, if that existed before the restore.
    pub kept_mode: Option<Mode>,
    pub written: Arc<AtomicU64>,
    pub problems: Mutex<Vec<Problem>>,
    pub failed: Mutex<HashSet<usize>>,
}

impl Target {
    pub fn note(&self, index: usize, outcome: io::Result<()>) {
        if let Err(error) = outcome {
            self.failed.lock().insert(index);
            self.problems.lock().push(Problem::loss(&self.catalog.path(index), error));
        }
    }

    pub fn apply(&self, index: usize, handle: Handle) {
        if let Err(what) = handle.apply(&self.catalog.entries()[index]) {
            self.problems.lock().push(Problem::warning(&self.catalog.path(index), what));
        }
    }

    pub fn locate<'a>(&'a self, cursor: &'a mut Cursor, index: usize) -> io::Result<(BorrowedFd<'a>, &'a Entry)> {
        Ok((cursor.enter(&self.catalog.path(self.catalog.parent(index)))?, &self.catalog.entries()[index]))
    }
}

/// Creates a regular file under `name`, like [`replace`]. Where the system allows, the file has no name until it is
/// complete, so a restore that is killed leaves no part of a file behind.
pub(crate) fn replace_file(
    directory: BorrowedFd,
    name: &OsStr,
    fill: impl FnOnce(OwnedFd) -> io::Result<OwnedFd>,
) -> io::Result<()> {
    // Without `/proc`, an ordinary user cannot give an open file a name.
    let unnamed = has_proc().then(|| open(directory, ".".as_ref(), OFlags::WRONLY | OFlags::TMPFILE));
    let Some(Ok(unnamed)) = unnamed else {
        let create = |name: &OsStr| open(directory, name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL);
        return replace(directory, name, create, |made| fill(made).map(drop));
    };
    let complete = fill(unnamed)?;
    replace(directory, name, |name| linkat(CWD, in_proc(&complete), directory, name, AtFlags::SYMLINK_FOLLOW), Ok)
}

/// Creates a file under `name`. An existing file is never written to, and stays until its replacement is complete.
pub(crate) fn replace<T>(
    directory: BorrowedFd,
    name: &OsStr,
    make: impl Fn(&OsStr) -> rustix::io::Result<T>,
    complete: impl FnOnce(T) -> io::Result<()>,
) -> io::Result<()> {
    let (made, aside) = match make(name) {
        Err(Errno::EXIST) => {
            let aside = format!(".gridvault-{:016x}.partial", rand::random::<u64>());
            (make(aside.as_ref())?, Some(aside))
        }
        made => (made?, None),
    };
    let move_in = |aside| match renameat(directory, aside, directory, name) {
        // A directory is replaced only if it is empty.
        Err(Errno::ISDIR) => {
            unlinkat(directory, name, AtFlags::REMOVEDIR).and_then(|()| renameat(directory, aside, directory, name))
        }
        renamed => renamed,
    };
    let outcome = complete(made).and_then(|()| Ok(aside.as_ref().map_or(Ok(()), move_in)?));
    if outcome.is_err() {
        let _ = unlinkat(directory, aside.as_ref().map_or(name, OsStr::new), AtFlags::empty());
    }
    outcome
}
