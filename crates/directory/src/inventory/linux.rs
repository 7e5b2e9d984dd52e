//! What Linux tells of a tree's changes: its mounts, and the ages of its files.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsStr,
    io,
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
    time::SystemTime,
};

use gridvault_os::{FileSystem, is_from_a_lower_layer, stalls::watched};
use rayon::prelude::*;
use rustix::fs::{AtFlags, Stat, StatxFlags, statat, statx};

use super::{Identity, Inventory, Seen, State};
use crate::{
    Entry, Problem, Stamp, Time,
    boundary::Glimpse,
    cursor::Cursor,
    items::{Item, Items},
    metadata::{describe, describe_stamp},
    stamps::{is_in_tick, is_settled_by},
};

const DIRECTORIES_AT_ONCE: usize = 4096;

impl Seen {
    // The types of these fields differ between processors.
    #[allow(clippy::unnecessary_cast)]
    pub fn new(entry: &Entry, stat: &Stat, mount: u64) -> Self {
        Self::of(entry, stat.st_dev as u64, describe_stamp(stat), mount)
    }

    /// The device and inode of the thing that this entry is sure to store.
    pub fn kept_as(&self) -> Option<(u64, u64)> {
        (self.state == State::Kept && !self.has_lost_its_number).then(|| self.identity.device_and_inode())
    }

    /// Its device and inode, if it is [untraceable](is_untraceable) and has not been given up.
    pub fn untraceable_as(&self) -> Option<(u64, u64)> {
        (self.is_untraceable && self.state != State::Failed).then(|| self.identity.device_and_inode())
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

/// When `thing` was made.
pub(crate) fn birth(thing: &OwnedFd) -> Option<Time> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::EMPTY_PATH;
    let about = statx(thing, "", flags, StatxFlags::BTIME).ok()?;
    let made = Time { seconds: about.stx_btime.tv_sec, nanoseconds: about.stx_btime.tv_nsec };
    (about.stx_mask & StatxFlags::BTIME.bits() != 0).then_some(made)
}

/// Whether `thing` was made before `time`. Where that is not recorded, whether it was last modified before then. On an
/// overlay, what comes from a lower layer is old whenever it was copied up.
fn is_older(thing: &OwnedFd, entry: &Entry, time: SystemTime) -> bool {
    let made = birth(thing).unwrap_or(entry.modified);
    made <= Time::of(time) || is_from_a_lower_layer(thing, "".as_ref()).unwrap_or(entry.modified <= Time::of(time))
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
    pub fn may_reuse_a_number(self, thing: &OwnedFd, stat: &Stat) -> bool {
        let stamp = describe_stamp(stat);
        let is_late = |changed| changed >= Time::of(self.began) || is_in_tick(Stamp { changed, ..stamp }, self.began);
        self.all_traced.is_none()
            && is_late(stamp.changed)
            && may_be_a_copy(thing, &describe(stat))
            && birth(thing).is_none_or(is_late)
    }

    pub fn is_old(self, thing: &OwnedFd, entry: &Entry) -> bool {
        is_older(thing, entry, self.began)
            || may_be_a_copy(thing, entry) && self.all_traced.is_none_or(|time| is_older(thing, entry, time))
    }
}

fn may_be_a_copy(thing: &OwnedFd, entry: &Entry) -> bool {
    !entry.is_directory() && FileSystem::of(thing) == FileSystem::Overlay
}

impl Inventory {
    /// Notes that these inode numbers [may have been reused](Age::may_reuse_a_number) since the entries were made.
    pub fn doubt(&mut self, numbers: &HashSet<(u64, u64)>) -> io::Result<()> {
        if numbers.is_empty() {
            return Ok(());
        }
        self.items.edit(|_, Item { seen, .. }| {
            seen.has_lost_its_number |= numbers.contains(&seen.identity.device_and_inode())
        })
    }

    /// Brings back the `earlier` reading of each path whose successor went before it could be read. That was made during the
    /// backup, so nothing follows it, and yet the name may have been absent only for a moment.
    pub fn fall_back_on(&mut self, earlier: Items) -> io::Result<()> {
        if !self.items.has.gone {
            return Ok(());
        }
        let mut walk = earlier.into_walk();
        let mut next = walk.next();
        self.items.edit(|path, item| {
            if item.seen.state != State::Gone || !item.seen.is_new || item.entry.is_directory() {
                return;
            }
            while matches!(next, Ok(Some(_))) && walk.path() < path {
                next = walk.next();
            }
            if let Ok(Some(Item { entry, seen })) = &next
                && walk.path() == path
                && seen.state == State::Kept
                && !entry.is_directory()
            {
                *item = Item { entry: entry.clone(), seen: Seen { is_former: true, ..*seen } };
            }
        })?;
        next.map(drop)
    }

    /// Records as lost what is gone because another file system has taken the place of its own.
    pub fn fail_unmounted(&mut self, top: &OwnedFd) -> io::Result<()> {
        if !self.items.has.gone {
            return Ok(());
        }
        let (mut cursor, mut mounts) = (Cursor::new(top), HashMap::<PathBuf, _>::new());
        self.items.edit(|path, Item { entry, seen }| {
            if seen.state != State::Gone {
                return;
            }
            let nearest = path.ancestors().skip(usize::from(!entry.is_directory())).find_map(|directory| {
                let ask = || mount_of(cursor.enter(directory).ok()?, "".as_ref()).ok();
                *mounts.entry(directory.into()).or_insert_with(|| watched(directory, ask))
            });
            if nearest != Some(seen.mount) {
                seen.state = State::Failed;
                let why = "its file system was unmounted, or hidden by another, during the backup";
                self.problems.push(Problem::loss(path, why));
            }
        })
    }

    /// Whether any name may have come or gone since the scan, which began at `scanned`.
    pub fn is_stale(&self, top: &OwnedFd, scanned: SystemTime) -> io::Result<bool> {
        Ok(!self.stale_directories(top, scanned, 1)?.is_empty())
    }

    /// The directories in which a name may have come or gone since the scan, which began at `scanned`. It looks no
    /// further once it has `enough`.
    pub fn stale_directories(&self, top: &OwnedFd, scanned: SystemTime, enough: usize) -> io::Result<Vec<PathBuf>> {
        let if_changed = |cursor: &mut Cursor, (path, Seen { identity, changed, .. }): (PathBuf, Seen)| {
            let now = watched(&path, || cursor.stat(&path)).map(|stat| describe_stamp(&stat));
            let is_same = |now: Stamp| (now.inode, now.changed) == (identity.inode, changed);
            (!now.is_ok_and(|now| is_same(now) && is_settled_by(now, scanned))).then_some(path)
        };
        let (threads, mut walk, mut stale) = (crate::threads()?, self.items.walk(), Vec::new());
        loop {
            let mut listed = Vec::new();
            while listed.len() < DIRECTORIES_AT_ONCE
                && stale.len() < enough
                && let Some(Item { entry, seen }) = walk.next()?
            {
                let is_listed = entry.is_directory() && !seen.is_former && !seen.is_beyond;
                listed.extend(is_listed.then(|| (walk.path().to_owned(), seen)));
            }
            if listed.is_empty() {
                return Ok(stale);
            }
            threads.install(|| {
                stale.par_extend(listed.into_par_iter().map_init(|| Cursor::new(top), if_changed).flatten_iter())
            });
        }
    }
}
