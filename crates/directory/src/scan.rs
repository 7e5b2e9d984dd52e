//! Scans a directory tree breadth first, on several threads. No regular file is opened, except in a snapshot of btrfs.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsStr,
    io::{self, ErrorKind},
    os::{fd::OwnedFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use gridvault_os::{FileSystem, Mounts, is_btrfs_snapshot, is_btrfs_stub};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::{self, AtFlags, Dir, OFlags};

use crate::{
    BackupOptions, Catalog, Entry, Kind, Problem, Time,
    boundary::{Boundary, Glimpse},
    caches,
    catalog::MAX_DEPTH,
    cursor::{Cursor, open, refresh},
    inventory::{Inventory, Seen, State, is_untraceable, mount_of},
    metadata::{Handle, describe, describe_stamp, has_proc},
    moves::Moves,
    stamps::{is_from_a_clock, with_extents},
    trust::{FROZEN, Volumes},
};

/// A directory with more names than this is shared among threads.
const NAMES_IN_JOB: usize = 512;
/// A name that is listed this many times, and is absent right after each, does not just come and go.
const MAX_LISTINGS: usize = 8;

/// Any scan but a backup's first is given what is to watch the directories.
pub(crate) fn scan(top: &OwnedFd, options: &BackupOptions, moves: Option<&Moves>) -> io::Result<Inventory> {
    let began = moves.map_or_else(SystemTime::now, |moves| moves.age.began);
    let directory = Cursor::new(top).open_directory("".as_ref())?;
    let stat = fs::fstat(&directory)?;
    let (attributes, failure) = Handle::Open(&directory).attributes();
    let problems = Mutex::new(Vec::from_iter(failure.map(|why| options.missing_attributes("".as_ref(), why))));
    let entry = Entry { attributes, ..describe(&stat) };
    let seen = Seen::new(&entry, &stat, mount_of(&directory, "".as_ref())?);
    let boundary = options.one_file_system.then(|| Boundary::of(top)).transpose()?;
    let (mounts, (file_systems, volumes, emptied)) = (Mounts::read(), Default::default());
    let scan = Scan { options, moves, boundary, mounts, file_systems, volumes, emptied, problems };

    // For each depth, a listing of each directory of the depth above. That of a directory which has gone is `None`.
    let mut levels = Vec::new();
    let (threads, mut unlisted) = (crate::threads()?, vec![Unlisted { is_entered: true, ..Unlisted::default() }]);
    while !unlisted.is_empty() {
        let depth = levels.len() as u16 + 1;
        let list = |cursor: &mut Cursor, directory: &Unlisted| match scan.list(cursor, directory, depth) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            listed => Some(scan.unless_gone(&directory.path, listed).unwrap_or_default()),
        };
        let listings: Vec<_> = threads.install(|| unlisted.par_iter().map_init(|| Cursor::new(top), list).collect());
        let mut deeper = Vec::new();
        for (above, listing) in unlisted.iter().zip(&listings) {
            deeper.extend(listing.iter().flatten().filter(|found| found.entry.is_directory()).map(|found| Unlisted {
                path: above.path.join(found.entry.os_name()),
                is_entered: !found.seen.is_beyond,
                covered_mount: found.covered_mount,
            }));
        }
        levels.push(listings);
        unlisted = deeper;
    }
    let (entries, seen) = depth_first(Found { entry, seen, covered_mount: None }, levels);
    let (volumes, emptied, problems) =
        (scan.volumes.into_inner(), scan.emptied.into_inner(), scan.problems.into_inner());
    Ok(Inventory { catalog: Catalog::new(entries), seen, began, volumes, emptied, problems })
}

fn depth_first(first: Found, levels: Vec<Vec<Option<Vec<Found>>>>) -> (Vec<Entry>, Vec<Seen>) {
    let count = 1 + levels.iter().flatten().flatten().map(Vec::len).sum::<usize>();
    let mut all = (Vec::with_capacity(count), Vec::with_capacity(count));
    let mut levels: Vec<_> = levels.into_iter().map(Vec::into_iter).collect();
    let mut open = vec![vec![first].into_iter()];
    while let Some(listing) = open.last_mut() {
        let Some(Found { entry, mut seen, .. }) = listing.next() else {
            open.pop();
            continue;
        };
        if entry.is_directory() {
            match levels[usize::from(entry.depth)].next().flatten() {
                Some(listing) => {
                    // It may have been mounted since it was found, as opening it makes an automounter do.
                    let listed_on = |found: &Found| found.covered_mount.unwrap_or(found.seen.mount);
                    seen.is_mount_point |= listing.iter().any(|it| !it.seen.is_beyond && listed_on(it) != seen.mount);
                    open.push(listing.into_iter());
                }
                None => seen.state = State::Gone,
            }
        }
        all.extend([(entry, seen)]);
    }
    all
}

struct Scan<'a> {
    options: &'a BackupOptions,
    moves: Option<&'a Moves>,
    boundary: Option<Boundary>,
    mounts: Mounts,
    /// By device and mount.
    file_systems: Mutex<HashMap<(u64, u64), Ground>>,
    volumes: Mutex<Volumes>,
    emptied: Mutex<HashSet<PathBuf>>,
    problems: Mutex<Vec<Problem>>,
}

/// What a directory lies on.
#[derive(Clone, Copy)]
struct Ground {
    device: u64,
    mount: u64,
    kind: FileSystem,
    /// Its files' extents are part of their stamps.
    is_btrfs_snapshot: bool,
    volume_group: Option<u8>,
}

struct Found {
    entry: Entry,
    seen: Seen,
    /// For a mount point, the mount that would show there if its own went away.
    covered_mount: Option<u64>,
}

impl Found {
    fn beyond(glimpse: &Glimpse) -> Self {
        let fs::Statx { stx_mode, stx_uid: user, stx_gid: group, stx_mtime, .. } = glimpse.0;
        let modified = Time { seconds: stx_mtime.tv_sec, nanoseconds: stx_mtime.tv_nsec };
        let entry = Entry { mode: stx_mode & 0o7777, user, group, modified, ..Entry::default() };
        Self { entry, seen: Seen::beyond(glimpse), covered_mount: None }
    }
}

/// A directory that has been [`Found`], and is to be listed.
#[derive(Default)]
struct Unlisted {
    path: PathBuf,
    is_entered: bool,
    covered_mount: Option<u64>,
}

impl Scan<'_> {
    fn list(&self, cursor: &mut Cursor, unlisted: &Unlisted, depth: u16) -> io::Result<Vec<Found>> {
        let Unlisted { path, is_entered: true, covered_mount } = unlisted else { return Ok(Vec::new()) };
        let directory = cursor.open_directory(path)?;
        let mount = mount_of(&directory, "".as_ref())?;
        if Some(mount) == *covered_mount {
            return Err(ErrorKind::NotFound.into());
        }
        refresh(&directory, "".as_ref());
        let stat = fs::fstat(&directory)?;
        self.moves.inspect(|moves| moves.watch(&directory, &stat, path));
        let ground = self.ground(&directory, path, stat.st_dev, mount);
        let names = names_in(&directory)?;
        if depth > MAX_DEPTH && !names.is_empty() {
            return Err(io::Error::other(format!("it lies more than {MAX_DEPTH} directories deep")));
        }
        if self.options.own_store.as_ref().is_some_and(|store| store.is_at(path, &names)) {
            self.leave_empty(path, "it is the grid that this backup goes to");
            self.emptied.lock().insert(path.clone());
            return Ok(Vec::new());
        }
        if is_btrfs_stub(&directory, describe_stamp(&stat).inode) {
            self.leave_empty(path, "it is a nested subvolume, which a snapshot does not include");
        }
        let look = |name: &[u8]| self.look_at(&directory, ground, path, OsStr::from_bytes(name));
        let mut outcomes: Vec<_> = names.par_iter().with_min_len(NAMES_IN_JOB).map(|name| look(name)).collect();
        look_again(&directory, &names, &mut outcomes, look)?;
        let has_names = !names.is_empty();
        let found = names.into_iter().zip(outcomes).filter_map(|(name, outcome)| match outcome {
            Ok(found) => found.map(|found| Found { entry: Entry { depth, name, ..found.entry }, ..found }),
            failure => self.unless_gone(&path.join(OsStr::from_bytes(&name)), failure)?,
        });
        let mut found: Vec<_> = found.collect();
        if has_names && found.is_empty() {
            self.emptied.lock().insert(path.clone());
        }
        if self.moves.is_none() && ground.is_btrfs_snapshot {
            found.par_iter_mut().with_min_len(NAMES_IN_JOB).for_each(|Found { entry, .. }| {
                let stamp = entry.file().and_then(|file| with_extents(file.stamp?, &directory, entry.os_name()));
                entry.file_mut().into_iter().for_each(|file| file.stamp = stamp);
            });
        }
        Ok(found)
    }

    /// The scan goes breadth first, so the first directory that it lists on a file system is the topmost.
    fn ground(&self, directory: &OwnedFd, path: &Path, device: u64, mount: u64) -> Ground {
        *self.file_systems.lock().entry((device, mount)).or_insert_with(|| {
            let (kind, is_btrfs_snapshot) = (FileSystem::of(directory), is_btrfs_snapshot(directory));
            let volume = || if self.options.frozen_snapshot { FROZEN } else { self.mounts.volume_of(directory) };
            let needs_proof = self.moves.is_none() && kind.keeps_true_times() && !is_btrfs_snapshot;
            let volume_group = needs_proof.then(|| self.volumes.lock().add(path, volume()));
            Ground { device, mount, kind, is_btrfs_snapshot, volume_group }
        })
    }

    fn look_at(&self, directory: &OwnedFd, ground: Ground, path: &Path, name: &OsStr) -> io::Result<Option<Found>> {
        // What is left out may be a mount that hangs, so it is not asked anything.
        let excludes = |is_directory| self.options.exclusions.excludes(path, name.as_ref(), is_directory);
        if excludes(true) && (excludes(false) || Glimpse::of(directory, name).is_ok_and(|it| it.is_some())) {
            return Ok(None);
        }
        if let Some(glimpse) = self.boundary.and_then(|boundary| boundary.beyond(directory, name)) {
            self.leave_empty(&path.join(name), "it is another file system, or a snapshot");
            return Ok(Some(Found::beyond(&glimpse)));
        }
        if ground.kind == FileSystem::Network {
            refresh(directory, name);
        }
        let stat = fs::statat(directory, name, AtFlags::SYMLINK_NOFOLLOW);
        let entry = stat.as_ref().map(describe).map_err(|&error| error);
        if excludes(entry.as_ref().is_ok_and(Entry::is_directory)) {
            return Ok(None);
        }
        let (mut entry, stat) = (entry?, stat?);
        if caches::is_part_of_one(directory, name, &entry) {
            return Ok(None);
        }
        let Ground { device, mount, kind, volume_group, .. } = ground;
        if let Some(file) = entry.file_mut() {
            // A file may be mounted by itself, from a volume of which nothing is known.
            let is_on_the_volume = stat.st_dev == device || kind == FileSystem::Overlay;
            file.stamp =
                file.stamp.filter(|&stamp| kind.keeps_true_times() && is_on_the_volume && is_from_a_clock(stamp));
        } else {
            // A regular file's attributes are read later, with its data.
            let failure;
            (entry.attributes, failure) = match entry.is_directory() && !has_proc() {
                true => Handle::Open(&open(directory, name, OFlags::RDONLY | OFlags::DIRECTORY)?).attributes(),
                false => Handle::Located(&open(directory, name, OFlags::PATH)?).attributes(),
            };
            self.problems.lock().extend(failure.map(|why| self.options.missing_attributes(&path.join(name), why)));
        }
        if let Kind::Symlink(target) = &mut entry.kind {
            *target = fs::readlinkat(directory, name, Vec::new())?.into_bytes().into();
        }
        let own_mount = if entry.is_directory() { mount_of(directory, name.as_ref())? } else { mount };
        let is_new = self.moves.is_some_and(|moves| !moves.meet(directory, name, &stat));
        let is_untraceable = is_untraceable(directory, name, &entry);
        let is_mount_point = own_mount != mount;
        Ok(Some(Found {
            seen: Seen {
                is_new,
                is_untraceable,
                is_mount_point,
                volume_group,
                volume_stays_itself: kind.stays_itself(),
                ..Seen::new(&entry, &stat, own_mount)
            },
            entry,
            covered_mount: Some(mount).filter(|&mount| mount != own_mount),
        }))
    }

    fn leave_empty(&self, path: &Path, why: &str) {
        self.problems.lock().push(Problem::warning(path, format_args!("what it holds is left out, since {why}")));
    }

    /// Records an error as a loss, unless the name has gone. That has changed its directory, so another scan follows.
    fn unless_gone<T>(&self, path: &Path, outcome: io::Result<T>) -> Option<T> {
        if let Err(error) = &outcome
            && error.kind() != ErrorKind::NotFound
        {
            self.problems.lock().push(Problem::loss(path, error));
        }
        outcome.ok()
    }
}

/// The names in a directory, sorted.
pub(crate) fn names_in(directory: &OwnedFd) -> io::Result<Vec<Box<[u8]>>> {
    let (mut listing, mut names) = (Dir::new(directory.try_clone()?)?, Vec::<Box<[u8]>>::new());
    listing.rewind();
    for listed in listing {
        match listed?.file_name().to_bytes() {
            b"." | b".." => {}
            name => names.push(name.into()),
        }
    }
    names.sort_unstable();
    // A name that is replaced during the listing may come twice.
    names.dedup();
    Ok(names)
}

/// Tells the names that have gone since the listing from those that the file system lists and cannot look up, as SMB and
/// FUSE do where they convert characters. Those get another error.
fn look_again<T>(
    directory: &OwnedFd,
    names: &[Box<[u8]>],
    outcomes: &mut [io::Result<T>],
    look: impl Fn(&[u8]) -> io::Result<T>,
) -> io::Result<()> {
    let is_absent = |outcome: &io::Result<T>| outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound);
    let stamp = || Cursor::new(directory).stat("".as_ref()).map(|stat| describe_stamp(&stat));
    let (mut absent, mut was_still) = (Vec::from_iter((0..names.len()).filter(|&at| is_absent(&outcomes[at]))), false);
    for _ in 1..MAX_LISTINGS {
        if absent.is_empty() {
            break;
        }
        let (before, listed) = (stamp()?, names_in(directory)?);
        absent.retain(|&at| listed.binary_search(&names[at]).is_ok());
        absent.iter().for_each(|&at| outcomes[at] = look(&names[at]));
        absent.retain(|&at| is_absent(&outcomes[at]));
        was_still |= stamp()? == before;
    }
    for at in absent.into_iter().filter(|_| was_still) {
        outcomes[at] = Err(io::Error::other("its directory lists it, but finds nothing under that name"));
    }
    Ok(())
}
