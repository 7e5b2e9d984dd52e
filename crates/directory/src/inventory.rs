//! What a backup knows of a tree that may change under it.
//!
//! A name that is gone when its turn comes was not always deleted: it, or a directory above it, may have been renamed
//! or unmounted. And a directory that is moved during a scan may not be listed at all. So a backup scans again if any
//! directory has changed, and merges that scan into what it has. What it has read is dropped only for a newer reading of
//! the same path, or once the same file has been read under its new name.

#[cfg(target_os = "linux")]
mod linux;

use std::{
    cmp::Ordering,
    collections::{HashMap, HashSet},
    io,
    mem::take,
    path::PathBuf,
    time::SystemTime,
};

use serde::{Deserialize, Serialize};

#[cfg(target_os = "linux")]
pub(crate) use self::linux::{Age, birth, is_untraceable, mount_of};
use crate::{
    Entry, Problem, Stamp, Time,
    items::{Item, Items},
    trust::Volumes,
};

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
    /// Its times do not depend on how this machine went down.
    pub is_on_a_server: bool,
    /// The previous backup has the same stamp, whether or not that is believed, or has none and the same size and time.
    pub was_read_before: bool,
    /// The previous backup's [stamp of the content](crate::stamps::of_content), if it has one.
    pub last_reading: Option<Stamp>,
    /// A hash of the names in a directory that the plain walker has listed.
    pub listing: Option<u64>,
    /// The BLAKE3 hash of the data of a small file that this backup has read.
    pub hash: Option<[u8; 32]>,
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
    /// `stamp` is the entry's own, whether or not it may be believed.
    pub fn of(entry: &Entry, device: u64, stamp: Stamp, mount: u64) -> Self {
        let modified = Some(entry.modified).filter(|_| !entry.is_directory());
        let identity = Identity { device, inode: stamp.inode, modified };
        let state = if entry.file().is_some() { State::Unread } else { State::Kept };
        Self { identity, changed: stamp.changed, mount, state, ..Self::default() }
    }
}

impl Inventory {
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
