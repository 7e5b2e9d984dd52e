//! The directory that a restore writes into, and the errors that have occurred there.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsStr,
    io,
    os::fd::{BorrowedFd, OwnedFd},
    path::PathBuf,
    sync::Arc,
};

use gridvault_os::{FileSystem, stalls::unwatched};
use parking_lot::Mutex;
use rustix::{
    fs::{
        AtFlags, CWD, Mode, OFlags, RenameFlags, fstat, fsync, linkat, mkdirat, renameat, renameat_with, statat, sync,
        syncfs, unlinkat,
    },
    io::Errno,
    process::geteuid,
};

use crate::{
    Catalog, Entry, Problem, Progress,
    cursor::{Cursor, open},
    entry::LinkIdentity,
    hashes::Lists,
    metadata::{Handle, has_proc, in_proc},
    omissions::Reach,
    restore::draft::Draft,
};

/// The kind of error after which a file's draft stays.
pub(crate) const DOWNLOAD_FAILED: io::ErrorKind = io::ErrorKind::ConnectionAborted;

pub(crate) struct Target {
    pub catalog: Catalog,
    pub lists: Lists,
    pub top: OwnedFd,
    pub reach: Reach,
    /// The mode of the top directory, if that existed before the restore.
    pub kept_mode: Option<Mode>,
    /// The paths of which the backup could not read all, and so may lack attributes.
    pub partly_read: HashSet<PathBuf>,
    /// The version's own names that look like those of drafts.
    pub partial_names: HashSet<Box<[u8]>>,
    /// All the version's names of some files with hard links, also those that are not chosen.
    pub all_names: HashMap<LinkIdentity, Vec<PathBuf>>,
    pub progress: Arc<Progress>,
    pub problems: Mutex<Vec<Problem>>,
    /// The entries that have failed, or are left out.
    pub failed: Mutex<HashSet<usize>>,
    /// A directory on each device that is written to. `None` stands for those that could not be opened.
    pub file_systems: Mutex<HashMap<Option<u64>, Option<OwnedFd>>>,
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

    /// Call this for each directory that existed, before anything is written in it. A sync reports only the errors
    /// that have occurred since its descriptor was opened.
    #[allow(clippy::unnecessary_cast)]
    pub fn will_write_in(&self, directory: io::Result<OwnedFd>) {
        let (device, directory) = directory.ok().and_then(|it| Some((fstat(&it).ok()?.st_dev as u64, it))).unzip();
        self.file_systems.lock().entry(device).or_insert(directory);
    }

    /// Makes all that has been written durable. A sync shows no progress, and may rightly take any time.
    pub fn sync(&self) -> io::Result<()> {
        for directory in self.file_systems.lock().values() {
            match directory {
                Some(directory) => {
                    unwatched(|| syncfs(directory)).map_err(|why| io::Error::other(format!("cannot sync it: {why}")))?
                }
                None => unwatched(sync),
            }
        }
        Ok(())
    }

    /// `None` if the entry gets no draft, as when the version has a file of that name itself.
    pub fn draft<'a>(&'a self, directory: BorrowedFd<'a>, entry: &'a Entry) -> Option<Draft<'a>> {
        Draft::of(directory, entry).filter(|draft| !self.partial_names.contains(draft.name.as_bytes()))
    }

    pub fn locate<'a>(&'a self, cursor: &'a mut Cursor, index: usize) -> io::Result<(BorrowedFd<'a>, &'a Entry)> {
        Ok((cursor.enter(&self.catalog.path(self.catalog.parent(index)))?, &self.catalog.entries()[index]))
    }
}

/// Creates a regular file under `name`, like [`replace`]. Where the system allows, the file does not have the name
/// until it is complete, so a restore that is killed leaves no part of a file behind but a `draft`.
pub(crate) fn replace_file(
    directory: BorrowedFd,
    name: &OsStr,
    draft: Option<Draft>,
    fill: impl FnOnce(OwnedFd) -> io::Result<OwnedFd>,
) -> io::Result<()> {
    // An old file must outlast a power cut until the new one does. And only `fsync` reaches every kind of server.
    let must_sync = statat(directory, name, AtFlags::SYMLINK_NOFOLLOW).is_ok() || !FileSystem::of(directory).is_local();
    let fill = |empty| {
        let complete = fill(empty)?;
        match must_sync.then(|| unwatched(|| fsync(&complete))) {
            // `EINVAL` is the answer of a file system that cannot sync.
            None | Some(Ok(()) | Err(Errno::INVAL)) => Ok(complete),
            Some(Err(error)) => Err(io::Error::from(error)),
        }
    };
    // Without `/proc`, an ordinary user cannot give an open file a name.
    let taken = draft.as_ref().filter(|_| has_proc()).and_then(Draft::take);
    let is_taken = taken.is_some();
    let make_unnamed = || has_proc().then(|| open(directory, ".".as_ref(), OFlags::RDWR | OFlags::TMPFILE))?.ok();
    let Some(unnamed) = taken.or_else(make_unnamed) else {
        let create = |name: &OsStr| open(directory, name, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL);
        return replace(directory, name, create, |made| fill(made).map(drop));
    };
    let draft = draft.filter(|draft| is_taken || draft.begin(&unnamed));
    let _lock = draft.as_ref().map(|_| unnamed.try_clone()).transpose()?;
    let outcome = fill(unnamed).and_then(|complete| {
        replace(directory, name, |name| linkat(CWD, in_proc(&complete), directory, name, AtFlags::SYMLINK_FOLLOW), Ok)
    });
    draft.filter(|_| !outcome.as_ref().is_err_and(|it| it.kind() == DOWNLOAD_FAILED)).inspect(Draft::remove);
    outcome
}

/// Creates a directory that has the owner, mode and attributes of `entry` from the moment at which it has its name. The next
/// restore would leave one as it is that an interrupted one had only begun. An ordinary user can still list it.
pub(crate) fn make_finished_directory(above: BorrowedFd, name: &OsStr, entry: &Entry) -> rustix::io::Result<OwnedFd> {
    match statat(above, name, AtFlags::SYMLINK_NOFOLLOW) {
        Err(Errno::NOENT) => {}
        found => return found.and(Err(Errno::EXIST)),
    }
    let aside = name_aside();
    mkdirat(above, &aside, Mode::RWXU)?;
    let made = open(above, aside.as_ref(), OFlags::RDONLY | OFlags::DIRECTORY).and_then(|made| {
        let mode = if geteuid().is_root() { entry.mode } else { entry.mode | 0o500 };
        // All is set again at the end, which reports any failure.
        let _ = Handle::Open(&made).apply(&Entry { mode, ..entry.clone() });
        match renameat_with(above, &aside, above, name, RenameFlags::NOREPLACE) {
            // NFS and many servers of FUSE lack the flag.
            Err(Errno::INVAL) => renameat(above, &aside, above, name),
            renamed => renamed,
        }
        .map(|()| made)
    });
    made.inspect_err(|_| _ = unlinkat(above, &aside, AtFlags::REMOVEDIR))
}

fn name_aside() -> String {
    format!(".gridvault-{:016x}.partial", rand::random::<u64>())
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
            let aside = name_aside();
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
