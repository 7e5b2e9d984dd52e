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

use gridvault_os::{FileSystem, is_from_a_lower_layer, stalls::watched};
use rayon::prelude::*;
use rustix::fs::{AtFlags, Stat, StatxFlags, statat, statx};
use serde::{Deserialize, Serialize};

use crate::{
    Entry, Problem, Stamp, Time,
    boundary::Glimpse,
    cursor::Cursor,
    items::{Item, Items},
    metadata::{describe, describe_stamp},
    stamps::{is_in_tick, is_settled_by},
    trust::Volumes,
};

const DIRECTORIES_AT_ONCE: usize = 4096;

pub(crate) struct Inventory {
    pub items: Items,
    /// For each device, the ctime of the last file to change before the scan ended.
    pub last_changes: HashMap<u64, Time>,
    /// Whether a file had changed in the tick in which the scan ended.
    pub has_a_fresh_stamp: bool,
    /// When the backup's first scan began.
    pub began: SystemTime,
    /// Those whose stamps count.
    pub volumes: Volumes,
    /// The directories that hold something, and of which anything would be left out.
    pub emptied: HashSet<PathBuf>,
    pub problems: Vec<Problem>,
}

/// What a scan saw of an entry, beyond what is stored.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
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
    /// Another file may have the same device, inode and times. See [`crate::links`].
    pub link_needs_proof: bool,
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
    /// The previous backup has the same stamp, whether or not that is believed, or has none and the same size and time.
    pub was_read_before: bool,
    /// The previous backup's [stamp of the content](crate::stamps::of_content), if it has one.
    pub last_reading: Option<Stamp>,
}

/// What stays the same when a file is renamed. It has a file's time of modification, since inodes are reused.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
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

    /// Adds a later scan. A file that has been read under its path is not read again, however it has changed.
    pub fn merge(mut self, mut later: Self) -> io::Result<Self> {
        // `replaced_depth` is that of an entry which is no directory, where the other scan may have found one.
        // `arrival_depth` is that of a directory on which something has been mounted since the earlier scan.
        let (mut replaced_depth, mut arrival_depth) = (None, None);
        let mut walks = [take(&mut self.items), later.items].map(Items::into_walk);
        let mut heads = [walks[0].next()?, walks[1].next()?];
        loop {
            let order = match heads {
                [None, None] => break,
                [Some(_), None] => Ordering::Less,
                [None, Some(_)] => Ordering::Greater,
                [Some(_), Some(_)] => walks[0].path().cmp(walks[1].path()),
            };
            let mut advance = |side: usize| io::Result::Ok(std::mem::replace(&mut heads[side], walks[side].next()?));
            let old = if order.is_le() { advance(0)? } else { None };
            let new = if order.is_ge() { advance(1)? } else { None };
            let depth = old.as_ref().or(new.as_ref()).map(|item| item.entry.depth);
            replaced_depth = replaced_depth.filter(|&replaced| depth > Some(replaced));
            let [was_mounted, is_mounted] = [&old, &new].map(|it| it.as_ref().is_some_and(|it| it.seen.is_mount_point));
            let has_arrived = old.is_some() && is_mounted && !was_mounted;
            arrival_depth = arrival_depth.filter(|&arrival| depth > Some(arrival)).or(depth.filter(|_| has_arrived));
            let (Item { entry, seen }, is_former) = match (old, new) {
                _ if replaced_depth.is_some() => continue,
                (Some(old), Some(new)) if arrival_depth.is_none() && stands_for(&old, &new) => (old, false),
                (_, Some(new)) => (new, false),
                (Some(old), None) if old.entry.is_directory() || old.seen.state == State::Kept => (old, true),
                _ => continue,
            };
            replaced_depth = depth.filter(|_| !entry.is_directory());
            let is_mount_point = seen.is_mount_point || entry.is_directory() && (was_mounted || is_mounted);
            self.items.push(&Item { entry, seen: Seen { is_former, is_mount_point, ..seen } });
        }
        self.problems.append(&mut later.problems);
        self.emptied.extend(later.emptied);
        Ok(self)
    }

    /// Drops the former names of files that have been read under new ones, and former directories that hold nothing.
    pub fn drop_former_names(&mut self) -> io::Result<()> {
        if !self.items.has.former {
            return Ok(());
        }
        let (all, mut only_former) = (take(&mut self.items), HashSet::new());
        all.for_each(|_, Item { seen, .. }| only_former.extend(seen.is_former.then_some(seen.identity)))?;
        all.for_each(|_, Item { seen, .. }| {
            if seen.state == State::Kept && !seen.is_former {
                only_former.remove(&seen.identity);
            }
        })?;
        let mut empty_so_far = Vec::<Item>::new();
        all.for_each(|_, item| {
            empty_so_far.retain(|above| above.entry.depth < item.entry.depth);
            if item.seen.is_former && item.entry.is_directory() {
                empty_so_far.push(item);
            } else if !item.seen.is_former || only_former.contains(&item.seen.identity) {
                empty_so_far.drain(..).chain([item]).for_each(|item| self.items.push(&item));
            }
        })
    }
}

/// Whether the earlier of two entries of one path is the one to keep. What an unmounting has uncovered never is.
fn stands_for(Item { entry: old, seen: was }: &Item, Item { entry: new, seen: is }: &Item) -> bool {
    let is_same_file = old.file().is_some()
        && new.file().is_some()
        && !was.has_lost_its_number
        && was.identity.device_and_inode() == is.identity.device_and_inode();
    was.state != State::Gone && (is_same_file || was.mount != is.mount)
}
