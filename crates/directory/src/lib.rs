//! Incremental backup and restore of directory trees. `docs/directories.md` has the format.
//!
//! To the grid such a backup is an ordinary stream: the data of all files, and then a catalog of their names, metadata
//! and offsets. No other crate knows about files, modes or owners.

#![cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "the shared types have parts for Linux's scan"))]

mod backup;
#[cfg(target_os = "linux")]
mod boundary;
mod browse;
pub mod caches;
mod catalog;
mod changes;
mod choice;
mod content;
#[cfg(target_os = "linux")]
mod cursor;
mod entry;
mod exclusions;
mod foreign;
mod hashes;
mod index;
mod inventory;
mod items;
mod layout;
#[cfg(target_os = "linux")]
mod links;
#[cfg(target_os = "linux")]
mod linux;
mod live;
mod mend;
#[cfg(target_os = "linux")]
mod metadata;
mod mount_points;
mod mount_sources;
#[cfg(target_os = "linux")]
mod moves;
mod names;
mod omissions;
mod pieces;
#[cfg(any(test, not(target_os = "linux")))]
#[cfg_attr(target_os = "linux", expect(dead_code, reason = "Linux runs only its tests"))]
mod plain;
mod predecessors;
#[cfg(target_os = "linux")]
mod privacy;
#[cfg(target_os = "linux")]
mod privileges;
mod read;
mod readings;
mod recheck;
#[cfg(target_os = "linux")]
mod restore;
mod restoring;
mod reuse;
#[cfg(target_os = "linux")]
mod scan;
mod so_far;
mod source;
mod spooled;
mod stamps;
mod tape;
#[cfg(target_os = "linux")]
mod target;
mod trust;
#[cfg(target_os = "linux")]
mod write;

use std::{
    io,
    path::{Path, PathBuf},
};

pub use backup::{BackedUp, BackupOptions, back_up};
pub use browse::Browser;
pub use catalog::{Catalog, Encoded};
pub use changes::{Change, changes};
pub use choice::Choice;
pub use content::{Extents, content};
#[cfg(target_os = "linux")]
pub use cursor::refresh;
pub use entry::{Attribute, Entry, File, Holes, Kind, Stamp, Time};
pub use exclusions::{Exclusions, MAX_LIST_BYTES, OwnStore, Pattern};
pub use layout::{MARK, is_directory, is_hollow};
#[cfg(target_os = "linux")]
use linux as system;
pub use names::{escaped, path_bytes};
#[cfg(not(target_os = "linux"))]
use plain as system;
#[cfg(not(target_os = "linux"))]
pub use plain::restore;
#[cfg(target_os = "linux")]
pub use restore::restore;
pub use restoring::{Deleting, Privileges, Progress, RestoreOptions, Restored};
pub use stamps::wait_for_changes;

/// The source under which a mount of backups is listed, and by which a backup knows to leave it out.
pub const MOUNT_SOURCE: &str = "gridvault";

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Grid(#[from] gridvault_client::Error),
    #[error("it is a stream, not a directory; `gridvault get` restores it")]
    NotADirectory,
    #[error("its catalog is malformed: {0}")]
    Malformed(&'static str),
    #[error("nothing is stored or deleted, since its catalog could not be restored: {0}")]
    Unrestorable(&'static str),
    /// With a path that may have been meant.
    #[error("it holds no {:?}; {}", .0, hint(.1))]
    NoSuchPath(PathBuf, Option<PathBuf>),
    #[error(
        "the path fits two names, one as it is and one as it is listed; write '{0}' for the first and the bytes themselves for the second, or name their directory"
    )]
    TwoMeanings(String),
    #[error("nothing is stored or deleted, since a backup that replaces others must be complete: {0}")]
    Incomplete(Problem),
    #[error("it could not be read when the backup was made: {0}")]
    Missing(Problem),
    #[error("it has no files, like a mount point whose mount has failed; if that is meant, pass --allow-empty")]
    Empty,
    #[error("there is nothing to store: {0}")]
    AllLeftOut(Problem),
    #[error(
        "{0:?} is in the way of what was asked for, and is no directory, so nothing is restored; move it, or restore to another place"
    )]
    InTheWay(PathBuf),
    #[error(
        "another token wrote it, and it holds set-id programs, capabilities or devices ({1}, such as {0:?}), so nothing is restored; pass `--set-id keep` if you trust its writer with this machine, or `--set-id drop`"
    )]
    Privileged(PathBuf, usize),
    #[error("{0:?} lets in users whom its original kept out, so nothing is restored; name a new directory instead")]
    TooOpen(PathBuf),
    #[error("nothing is restored or deleted, since {0}; name another version, or leave --delete out")]
    ProvesNoAbsence(&'static str),
    #[error(
        "nothing is restored or deleted, since {0}; the version's names go straight into the directory, so name the one that was backed up, or pass --allow-unrelated"
    )]
    Unrelated(String),
    #[error(
        "nothing is restored or deleted, since --delete would miss the new files that a pattern matches; name the folders instead"
    )]
    DeletingByPattern,
    #[error(
        "{0:?} is a mount with files, and was none in the backup, which may have only what it covers, so nothing is restored; restore other paths, or pass --into-mounts"
    )]
    Mounted(PathBuf),
    #[error("a machine has {0:?} open as its disk, so nothing is restored; stop it, or restore other paths")]
    InUse(PathBuf),
    #[error(
        "{0:?} is a folder where the version has a file, and holds what --delete spares, so nothing is restored or deleted; move it"
    )]
    Occupied(PathBuf),
    #[error("cannot use {0}: {1}")]
    Pattern(String, String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

fn hint(meant: &Option<PathBuf>) -> String {
    match meant {
        Some(path) => format!("paths begin at the directory that was backed up, so try {path:?}"),
        None => "`gridvault files` lists what it does".into(),
    }
}

/// An error or a warning about one file, which did not stop the backup or the restore.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {what}", names::quoted(path))]
pub struct Problem {
    /// The path, relative to the top directory.
    pub path: PathBuf,
    pub what: String,
    pub severity: Severity,
}

/// What a problem means for a backup. Each grade includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    Warning,
    /// The command fails, and the version takes the place of no good one.
    Doubt,
    /// The version is incomplete, though no file's content is known to be lacking.
    Gap,
    /// A file is left out. A backup that was to replace others is not stored.
    Loss,
}

impl Problem {
    /// Part of the format, since readers tell by it that a thing's content is all there.
    const ONLY_ATTRIBUTES: &str = "it is stored, but its attributes cannot all be read";
    const MAY_HAVE_ZEROS: &str =
        "it may be stored with zeros for data, since another program keeps it in the kernel's cache";
    /// The same warning, where it makes the version unproved.
    const UNPROVED: &str = "it may be stored with zeros for data, since another program keeps it in the kernel's cache, so no \
                            older version is deleted for this one; leave it out, or accept that with --allow-changing";

    fn new(severity: Severity, path: &Path, what: impl ToString) -> Self {
        Self { path: Path::new(".").join(path), what: what.to_string(), severity }
    }

    fn loss(path: &Path, what: impl ToString) -> Self {
        Self::new(Severity::Loss, path, what)
    }

    fn warning(path: &Path, what: impl ToString) -> Self {
        Self::new(Severity::Warning, path, what)
    }

    /// Whether it is at `path`, under it, or in a directory on the way to it.
    pub fn concerns(&self, path: &Path) -> bool {
        catalog::steps(&self.path).zip(catalog::steps(path)).all(|(own, other)| own == other)
    }

    /// Whether the version is incomplete for it, and lists it as missing.
    pub fn is_missing(&self) -> bool {
        self.severity >= Severity::Gap
    }
}

/// The number of threads for file I/O. They mostly wait for the file system, so it does not depend on the cores.
fn thread_count() -> usize {
    gridvault_os::most_threads().min(8)
}

fn threads() -> io::Result<rayon::ThreadPool> {
    rayon::ThreadPoolBuilder::new().num_threads(thread_count()).build().map_err(io::Error::other)
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(io::Error::other)?
}
