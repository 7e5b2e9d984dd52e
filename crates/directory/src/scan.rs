//! Scans a directory tree breadth first, on several threads. No regular file is opened.

use std::{
    ffi::OsStr,
    io::{self, ErrorKind},
    os::{fd::OwnedFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::{self, AtFlags, Dir, OFlags};

use crate::{
    BackupOptions, Catalog, Entry, Kind, Problem,
    catalog::MAX_DEPTH,
    cursor::{Cursor, open},
    metadata::{Handle, describe},
};

/// A directory with more names than this is shared among threads.
const NAMES_IN_JOB: usize = 512;

pub(crate) fn scan(top: &OwnedFd, options: &BackupOptions) -> io::Result<(Catalog, Vec<Problem>)> {
    let directory = Cursor::new(top).open_directory("".as_ref())?;
    let stat = fs::fstat(&directory)?;
    let first = Entry { attributes: Handle::Open(&directory).attributes()?, ..describe(&stat) };
    let scan = Scan { options, device: stat.st_dev, problems: Mutex::default() };

    // For each depth, a listing of each directory of the depth above.
    let mut levels = Vec::new();
    let (threads, mut paths) = (crate::threads()?, vec![(PathBuf::new(), true)]);
    while !paths.is_empty() {
        let depth = levels.len() as u16 + 1;
        let list = |cursor: &mut Cursor, (path, is_entered): &(PathBuf, bool)| {
            is_entered.then(|| scan.unless_gone(path, scan.list(cursor, path, depth))).flatten().unwrap_or_default()
        };
        let listings: Vec<_> = threads.install(|| paths.par_iter().map_init(|| Cursor::new(top), list).collect());
        let mut deeper = Vec::new();
        for ((path, _), listing) in paths.iter().zip(&listings) {
            let directories = listing.iter().filter(|found| found.entry.is_directory());
            deeper.extend(directories.map(|found| (path.join(found.entry.os_name()), found.is_entered)));
        }
        levels.push(listings);
        paths = deeper;
    }
    Ok((Catalog::new(depth_first(first, levels)), scan.problems.into_inner()))
}

fn depth_first(first: Entry, levels: Vec<Vec<Vec<Found>>>) -> Vec<Entry> {
    let mut entries = Vec::with_capacity(1 + levels.iter().flatten().map(Vec::len).sum::<usize>());
    let mut levels: Vec<_> = levels.into_iter().map(Vec::into_iter).collect();
    let mut open = vec![vec![Found { entry: first, is_entered: true }].into_iter()];
    while let Some(listing) = open.last_mut() {
        let Some(Found { entry, .. }) = listing.next() else {
            open.pop();
            continue;
        };
        if entry.is_directory() {
            open.extend(levels[usize::from(entry.depth)].next().map(Vec::into_iter));
        }
        entries.push(entry);
    }
    entries
}

struct Scan<'a> {
    options: &'a BackupOptions,
    /// The device of the top directory.
    device: u64,
    problems: Mutex<Vec<Problem>>,
}

struct Found {
    entry: Entry,
    /// If false, a directory is stored as if it were empty.
    is_entered: bool,
}

impl Scan<'_> {
    fn list(&self, cursor: &mut Cursor, path: &Path, depth: u16) -> io::Result<Vec<Found>> {
        let directory = cursor.open_directory(path)?;
        let mut names: Vec<Box<[u8]>> = Vec::new();
        for listed in Dir::new(directory.try_clone()?)? {
            match listed?.file_name().to_bytes() {
                b"." | b".." => {}
                name => names.push(name.into()),
            }
        }
        if depth > MAX_DEPTH && !names.is_empty() {
            return Err(io::Error::other(format!("it lies more than {MAX_DEPTH} directories deep")));
        }
        names.sort_unstable();
        // A name that is replaced during the listing may come twice.
        names.dedup();
        if self.options.own_store.as_ref().is_some_and(|store| store.is_at(path, &names)) {
            let why = "what it holds is left out, since it is the grid that this backup goes to";
            self.problems.lock().push(Problem::warning(path, why));
            return Ok(Vec::new());
        }
        let found = names.into_par_iter().with_min_len(NAMES_IN_JOB).filter_map(|name| {
            let os_name = OsStr::from_bytes(&name);
            match self.look_at(&directory, path, os_name) {
                Ok(found) => found.map(|found| Found { entry: Entry { depth, name, ..found.entry }, ..found }),
                failure => self.unless_gone(&path.join(os_name), failure)?,
            }
        });
        Ok(found.collect())
    }

    fn look_at(&self, directory: &OwnedFd, path: &Path, name: &OsStr) -> io::Result<Option<Found>> {
        let stat = fs::statat(directory, name, AtFlags::SYMLINK_NOFOLLOW);
        let entry = stat.as_ref().map(describe).map_err(|&error| error);
        if self.options.exclusions.excludes(path, name.as_ref(), entry.as_ref().is_ok_and(Entry::is_directory)) {
            return Ok(None);
        }
        let mut entry = entry?;
        // A regular file's attributes are read later, with its data.
        if entry.file().is_none() {
            match Handle::Located(&open(directory, name, OFlags::PATH)?).attributes() {
                Ok(attributes) => entry.attributes = attributes,
                Err(error) => self.problems.lock().push(Problem::loss(&path.join(name), error)),
            }
        }
        if let Kind::Symlink(target) = &mut entry.kind {
            *target = fs::readlinkat(directory, name, Vec::new())?.into_bytes().into();
        }
        Ok(Some(Found { entry, is_entered: !self.options.one_file_system || stat?.st_dev == self.device }))
    }

    /// Records an error as a loss, unless the file was deleted during the backup.
    fn unless_gone<T>(&self, path: &Path, outcome: io::Result<T>) -> Option<T> {
        if let Err(error) = &outcome
            && error.kind() != ErrorKind::NotFound
        {
            self.problems.lock().push(Problem::loss(path, error));
        }
        outcome.ok()
    }
}
