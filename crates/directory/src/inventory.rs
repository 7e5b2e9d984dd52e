//! What a backup knows of a tree that may change under it.
//!
//! A name that is gone when its turn comes was not always deleted: it, or a directory above it, may have been renamed
//! or unmounted. And a directory that is moved during a scan may not be listed at all. So a backup scans again if any
//! directory has changed, and merges that scan into what it has. What it has read is dropped only for a newer entry of
//! the same path, or once the same file has been read under its new name.

use std::{
    cmp::Ordering,
    collections::{HashMap, HashSet},
    ffi::OsStr,
    io,
    mem::take,
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
    time::SystemTime,
};

use gridvault_os::{FileSystem, is_from_a_lower_layer};
use rayon::prelude::*;
use rustix::fs::{AtFlags, Stat, StatxFlags, statat, statx};

use crate::{
    Catalog, Entry, Problem, Stamp, Time,
    boundary::Glimpse,
    cursor::Cursor,
    metadata::{describe, describe_stamp},
    stamps::{is_in_tick, is_settled_by},
    trust::Volumes,
};

pub(crate) struct Inventory {
    pub catalog: Catalog,
    /// One for each entry of the catalog.
    pub seen: Vec<Seen>,
    /// When the backup's first scan began.
    pub began: SystemTime,
    /// Those whose stamps count.
    pub volumes: Volumes,
    /// The directories that hold something, of which all is left out.
    pub emptied: HashSet<PathBuf>,
    pub problems: Vec<Problem>,
}

/// What a scan saw of an entry, beyond what is stored.
#[derive(Clone, Copy, Default)]
pub(crate) struct Seen {
    pub identity: Identity,
    pub changed: Time,
    /// The mount of a directory itself, or of the directory that holds anything else.
    pub mount: u64,
    pub state: State,
    /// A later scan found it, and it was made during the backup.
    pub is_new: bool,
    /// The latest scan did not find its path.
    pub is_former: bool,
    /// See [`is_untraceable`].
    pub is_untraceable: bool,
    /// Its inode number may have passed to another file, so this entry does not show that that one is stored.
    pub has_lost_its_number: bool,
    /// A directory of another file system, which is stored empty and never touched.
    pub is_beyond: bool,
    /// A directory whose mount was not that of the one above it, at any time that it was looked at.
    pub is_mount_point: bool,
    /// Which of the [`Volumes`] a file lies on. `None` if its stamp holds on any.
    pub volume_group: Option<u8>,
    /// See [`FileSystem::stays_itself`].
    pub volume_stays_itself: bool,
}

/// What stays the same when a file is renamed. It has a file's time of modification, since inodes are reused.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Identity {
    pub device: u64,
    pub inode: u64,
    modified: Option<Time>,
}

impl Identity {
    pub fn device_and_inode(self) -> (u64, u64) {
        (self.device, self.inode)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum State {
    /// A regular file whose data is not in the stream yet.
    Unread,
    #[default]
    Kept,
    /// Its path led nowhere when it was to be read or listed.
    Gone,
    /// It is left out, and that has been recorded as a loss.
    Failed,
}

impl Seen {
    // The types of these fields differ between processors.
    #[allow(clippy::unnecessary_cast)]
    pub fn new(entry: &Entry, stat: &Stat, mount: u64) -> Self {
        let (stamp, modified) = (describe_stamp(stat), Some(entry.modified).filter(|_| !entry.is_directory()));
        let identity = Identity { device: stat.st_dev as u64, inode: stamp.inode, modified };
        let state = if entry.file().is_some() { State::Unread } else { State::Kept };
        Self { identity, changed: stamp.changed, mount, state, ..Self::default() }
    }

    /// The device and inode of the thing that this entry is sure to store.
    pub fn kept_as(&self) -> Option<(u64, u64)> {
        (self.state == State::Kept && !self.has_lost_its_number).then(|| self.identity.device_and_inode())
    }

    pub fn beyond(glimpse: &Glimpse) -> Self {
        let identity = Identity { device: glimpse.device(), inode: glimpse.0.stx_ino, modified: None };
        Self { identity, mount: glimpse.mount().unwrap_or(identity.device), is_beyond: true, ..Self::default() }
    }
}

/// The number of the mount that holds `name` in `directory`, or `directory` itself if the name is empty. Before Linux
/// 5.8 it is that of the device.
#[allow(clippy::unnecessary_cast)]
pub(crate) fn mount_of(directory: impl AsFd, name: &Path) -> io::Result<u64> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::EMPTY_PATH;
    match statx(&directory, name, flags, StatxFlags::MNT_ID) {
        Ok(about) if about.stx_mask & StatxFlags::MNT_ID.bits() != 0 => Ok(about.stx_mnt_id),
        _ => Ok(statat(&directory, name, flags)?.st_dev as u64),
    }
}

/// When `name` was made, or `directory` itself if the name is empty.
pub(crate) fn birth(directory: &OwnedFd, name: &OsStr) -> Option<Time> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::EMPTY_PATH;
    let about = statx(directory, name, flags, StatxFlags::BTIME).ok()?;
    let made = Time { seconds: about.stx_btime.tv_sec, nanoseconds: about.stx_btime.tv_nsec };
    (about.stx_mask & StatxFlags::BTIME.bits() != 0).then_some(made)
}

/// Whether `name`, or `directory` itself if the name is empty, was made before `time`. Where that is not recorded,
/// whether it was last modified before then. On an overlay, what comes from a lower layer is old whenever it was copied up.
fn is_older(directory: &OwnedFd, name: &OsStr, entry: &Entry, time: SystemTime) -> bool {
    let made = birth(directory, name).unwrap_or(entry.modified);
    made <= Time::of(time) || is_from_a_lower_layer(directory, name).unwrap_or(entry.modified <= Time::of(time))
}

/// Whether it is a hard link in a lower layer of an overlay. Any change or move makes a copy that looks like a new file.
pub(crate) fn is_untraceable(directory: &OwnedFd, name: &OsStr, entry: &Entry) -> bool {
    entry.link.is_some() && is_from_a_lower_layer(directory, name) != Some(false)
}

/// Tells what a backup must follow to the end: all that is older than it, or may be a copy of something that is.
#[derive(Clone, Copy)]
pub(crate) struct Age {
    pub began: SystemTime,
    /// From when on no [untraceable](is_untraceable) file was out of the backup's sight. Any file that an overlay got
    /// before then may be a copy of one.
    pub all_traced: Option<SystemTime>,
}

impl Age {
    /// Whether it counts as old, and yet may have the inode number of something that was deleted during the backup. All
    /// else that counts as old has had its number from the start, or since before `all_traced`.
    pub fn may_reuse_a_number(self, directory: &OwnedFd, name: &OsStr, stat: &Stat) -> bool {
        let stamp = describe_stamp(stat);
        let is_late = |changed| changed >= Time::of(self.began) || is_in_tick(Stamp { changed, ..stamp }, self.began);
        self.all_traced.is_none()
            && is_late(stamp.changed)
            && may_be_a_copy(directory, &describe(stat))
            && birth(directory, name).is_none_or(is_late)
    }

    pub fn is_old(self, directory: &OwnedFd, name: &OsStr, entry: &Entry) -> bool {
        is_older(directory, name, entry, self.began)
            || may_be_a_copy(directory, entry)
                && self.all_traced.is_none_or(|time| is_older(directory, name, entry, time))
    }
}

fn may_be_a_copy(directory: &OwnedFd, entry: &Entry) -> bool {
    !entry.is_directory() && FileSystem::of(directory) == FileSystem::Overlay
}

impl Inventory {
    /// The indexes of the entries that are in this state.
    pub fn those(&self, state: State) -> impl Iterator<Item = usize> {
        (0..self.seen.len()).filter(move |&index| self.seen[index].state == state)
    }

    /// The device and inode of each entry that is to be stored, if they are still its own.
    pub fn kept(&self) -> impl Iterator<Item = (u64, u64)> {
        self.seen.iter().filter_map(Seen::kept_as)
    }

    /// Notes that these inode numbers [may have been reused](Age::may_reuse_a_number) since the entries were made.
    pub fn doubt(&mut self, numbers: &HashSet<(u64, u64)>) {
        for seen in &mut self.seen {
            seen.has_lost_its_number |= numbers.contains(&seen.identity.device_and_inode());
        }
    }

    /// The device, inode and path of each [untraceable](is_untraceable) file that has not been given up.
    pub fn untraceable(&self) -> impl Iterator<Item = ((u64, u64), PathBuf)> {
        let seen = self.seen.iter().enumerate().filter(|(_, seen)| seen.is_untraceable && seen.state != State::Failed);
        seen.map(|(index, seen)| (seen.identity.device_and_inode(), self.catalog.path(index)))
    }

    pub fn fail(&mut self, index: usize, why: &str) {
        self.seen[index].state = State::Failed;
        self.problems.push(Problem::loss(&self.catalog.path(index), why));
    }

    /// Gives a hard link all that has been read under the name `first`.
    pub fn share(&mut self, first: usize, link: usize) {
        let Entry { depth, name, .. } = take(&mut self.catalog.entries[link]);
        self.catalog.entries[link] = Entry { depth, name, ..self.catalog.entries[first].clone() };
        self.seen[link].state = State::Kept;
    }

    /// Records as lost what is gone because another file system has taken the place of its own.
    pub fn fail_unmounted(&mut self, top: &OwnedFd) {
        let (mut cursor, mut mounts) = (Cursor::new(top), HashMap::new());
        for index in Vec::from_iter(self.those(State::Gone)) {
            let mut directories = self.catalog.ancestors(index).filter(|&it| self.catalog.entries[it].is_directory());
            let nearest = directories.find_map(|directory| {
                let ask = || mount_of(cursor.enter(&self.catalog.path(directory)).ok()?, "".as_ref()).ok();
                *mounts.entry(directory).or_insert_with(ask)
            });
            drop(directories);
            if nearest != Some(self.seen[index].mount) {
                self.fail(index, "its file system was unmounted, or hidden by another, during the backup");
            }
        }
    }

    /// Whether any name may have come or gone since the scan, which began at `scanned`.
    pub fn is_stale(&self, top: &OwnedFd, scanned: SystemTime) -> io::Result<bool> {
        Ok(crate::threads()?.install(|| self.changed(top, scanned).any(|_| true)))
    }

    /// The directories in which a name may have come or gone since the scan, which began at `scanned`.
    pub fn stale_directories(&self, top: &OwnedFd, scanned: SystemTime) -> io::Result<Vec<PathBuf>> {
        Ok(crate::threads()?.install(|| self.changed(top, scanned).collect()))
    }

    fn changed(&self, top: &OwnedFd, scanned: SystemTime) -> impl ParallelIterator<Item = PathBuf> {
        let if_changed = move |cursor: &mut Cursor, index: usize| {
            let (Seen { identity, changed, .. }, path) = (self.seen[index], self.catalog.path(index));
            let now = cursor.stat(&path).map(|stat| describe_stamp(&stat));
            let is_same = |now: Stamp| (now.inode, now.changed) == (identity.inode, changed);
            (!now.is_ok_and(|now| is_same(now) && is_settled_by(now, scanned))).then_some(path)
        };
        let is_listed = |&index: &usize| {
            self.catalog.entries[index].is_directory() && !self.seen[index].is_former && !self.seen[index].is_beyond
        };
        let directories = (0..self.seen.len()).into_par_iter().filter(is_listed);
        directories.map_init(|| Cursor::new(top), if_changed).flatten_iter()
    }

    /// Adds a later scan. A file that has been read under its path is not read again, however it has changed.
    pub fn merge(mut self, mut later: Self) -> Self {
        // `replaced_depth` is that of an entry which is no directory, where the other scan may have found one.
        // `arrival_depth` is that of a directory on which something has been mounted since the earlier scan.
        let (mut merged, mut replaced_depth, mut arrival_depth) = (Vec::new(), None, None);
        for pair in align(&self.catalog.entries, &later.catalog.entries) {
            let old = pair.0.map(|index| (take(&mut self.catalog.entries[index]), self.seen[index]));
            let new = pair.1.map(|index| (take(&mut later.catalog.entries[index]), later.seen[index]));
            let depth = old.as_ref().or(new.as_ref()).map(|(entry, _)| entry.depth);
            replaced_depth = replaced_depth.filter(|&replaced| depth > Some(replaced));
            let [was_mounted, is_mounted] = [&old, &new].map(|it| it.as_ref().is_some_and(|it| it.1.is_mount_point));
            let has_arrived = old.is_some() && is_mounted && !was_mounted;
            arrival_depth = arrival_depth.filter(|&arrival| depth > Some(arrival)).or(depth.filter(|_| has_arrived));
            let ((entry, seen), is_former) = match (old, new) {
                _ if replaced_depth.is_some() => continue,
                (Some(old), Some(new)) if arrival_depth.is_none() && stands_for(&old, &new) => (old, false),
                (_, Some(new)) => (new, false),
                (Some(old), None) if old.0.is_directory() || old.1.state == State::Kept => (old, true),
                _ => continue,
            };
            replaced_depth = depth.filter(|_| !entry.is_directory());
            let is_mount_point = entry.is_directory() && (was_mounted || is_mounted);
            merged.push((entry, Seen { is_former, is_mount_point, ..seen }));
        }
        let (entries, seen) = merged.into_iter().unzip();
        self.problems.append(&mut later.problems);
        self.emptied.extend(later.emptied);
        Self { catalog: Catalog::new(entries), seen, ..self }
    }

    /// Drops the former names of files that have been read under new ones, and former directories that hold nothing.
    pub fn without_former_names(self) -> Self {
        let present = self.seen.iter().filter(|seen| seen.state == State::Kept && !seen.is_former);
        let present: HashSet<_> = present.map(|seen| seen.identity).collect();
        let (mut kept, mut next_depth) = (Vec::with_capacity(self.seen.len()), 0);
        for (entry, seen) in self.catalog.entries.into_iter().zip(self.seen).rev() {
            let is_needed =
                if entry.is_directory() { next_depth > entry.depth } else { !present.contains(&seen.identity) };
            if !seen.is_former || is_needed {
                next_depth = entry.depth;
                kept.push((entry, seen));
            }
        }
        let (entries, seen) = kept.into_iter().rev().unzip();
        Self { catalog: Catalog::new(entries), seen, ..self }
    }
}

/// Whether the earlier of two entries of one path is the one to keep. What an unmounting has uncovered never is.
fn stands_for((old, was): &(Entry, Seen), (new, is): &(Entry, Seen)) -> bool {
    let is_same_file = old.file().is_some()
        && new.file().is_some()
        && !was.has_lost_its_number
        && was.identity.device_and_inode() == is.identity.device_and_inode();
    was.state != State::Gone && (is_same_file || was.mount != is.mount)
}

/// For each path that either list has, in the catalog's order, its index in each.
fn align(old: &[Entry], new: &[Entry]) -> Vec<(Option<usize>, Option<usize>)> {
    let (mut pairs, mut next, mut paths) = (Vec::new(), [0, 0], [Vec::new(), Vec::new()]);
    loop {
        let heads = [old.get(next[0]), new.get(next[1])];
        for (path, head) in paths.iter_mut().zip(heads) {
            path.truncate(head.map_or(0, |entry| entry.depth.into()));
            path.extend(head.map(|entry| &entry.name));
        }
        let order = match heads {
            [None, None] => return pairs,
            [Some(_), None] => Ordering::Less,
            [None, Some(_)] => Ordering::Greater,
            [Some(_), Some(_)] => paths[0].cmp(&paths[1]),
        };
        pairs.push((order.is_le().then_some(next[0]), order.is_ge().then_some(next[1])));
        next = [next[0] + usize::from(order.is_le()), next[1] + usize::from(order.is_ge())];
    }
}
