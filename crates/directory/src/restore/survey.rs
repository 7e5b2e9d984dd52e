//! Finds the directories of a target that its backup did not enter, before anything is changed.
//!
//! The version has a stand-in for such a directory: an empty one, or what a mount covered. That says nothing of what the
//! real one holds, or of whom it lets in. A mount may hang, so one that is left alone is not even opened.

use std::{ffi::OsStr, ops::Range, os::fd::BorrowedFd, path::Path};

use gridvault_os::{is_written_by_a_machine, stalls::watched};
use rustix::fs::{AtFlags, OFlags, Stat, statat};

use crate::{
    Error, Result,
    boundary::Glimpse,
    cursor::{Cursor, open},
    metadata::describe,
    privacy::is_empty,
    restoring::LOST_AND_FOUND,
    target::Target,
};

/// Even an empty image is larger, so smaller files need not be opened.
const MIN_DISK_BYTES: u64 = 64 << 10;

pub(super) fn is_a_disk_in_use(directory: BorrowedFd, name: &OsStr) -> bool {
    let may_be_a_disk = |stat: Stat| describe(&stat).file().is_some_and(|file| file.bytes >= MIN_DISK_BYTES);
    statat(directory, name, AtFlags::SYMLINK_NOFOLLOW).is_ok_and(may_be_a_disk)
        && open(directory, name, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY).is_ok_and(is_written_by_a_machine)
}

/// By the indexes of the entries.
#[derive(Default)]
pub(super) struct Survey {
    /// The directories that are not to be touched, and what the version has in them.
    pub left_alone: Vec<usize>,
    /// The version's directories whose names something else has.
    pub replaced: Vec<usize>,
}

impl Target {
    /// Refuses a mount that has files, if the version would write there and had no mount there.
    pub(super) fn survey(&self, target: &Path, into_mounts: bool) -> Result<Survey> {
        let (mut survey, mut cursor) = (Survey::default(), Cursor::leaping(&self.top));
        // The directories on the way, as far as they are there.
        let mut way = Vec::from_iter(Glimpse::of(&self.top, "".as_ref())?.filter(|_| self.kept_mode.is_some()));
        for (index, entry) in self.catalog.entries().iter().enumerate().skip(1).filter(|(_, it)| it.is_directory()) {
            way.truncate(entry.depth.into());
            let Some(above) = way.get(usize::from(entry.depth) - 1) else { continue };
            let path = self.catalog.path(index);
            let there = match watched(&path, || Glimpse::of(self.locate(&mut cursor, index)?.0, entry.os_name())) {
                Ok(Some(there)) => there,
                Ok(None) => {
                    survey.replaced.push(index);
                    continue;
                }
                Err(_) => continue,
            };
            let has_own_device = there.device() != above.device();
            let is_mounted = there.mount().map_or(has_own_device, |mount| Some(mount) != above.mount());
            let was_mounted = entry.is_mount_point || self.reach.mounts.contains(&path);
            let is_another =
                is_mounted != was_mounted || has_own_device && !is_mounted && !self.reach.subvolumes.contains(&path);
            let is_unused = |cursor: &mut Cursor| cursor.open_directory(&path).is_ok_and(|it| is_empty(&it));
            match self.if_hollow(index) {
                Some(all) if is_another || self.reach.unentered.contains(&path) => survey.left_alone.extend(all),
                _ if is_mounted && !was_mounted && !into_mounts && !watched(&path, || is_unused(&mut cursor)) => {
                    return Err(Error::Mounted(target.join(path)));
                }
                _ => way.push(there),
            }
        }
        Ok(survey)
    }

    /// A machine would run on in a file without a name, and lose all that it writes from then on.
    pub(super) fn refuse_disks_in_use(&self, target: &Path) -> Result<()> {
        let mut cursor = Cursor::leaping(&self.top);
        for (index, entry) in self.catalog.entries().iter().enumerate().take_while(|_| self.kept_mode.is_some()) {
            if entry.file().is_some_and(|file| file.bytes >= MIN_DISK_BYTES) {
                let path = self.catalog.path(index);
                let mut ask =
                    || self.locate(&mut cursor, index).is_ok_and(|(above, _)| is_a_disk_in_use(above, entry.os_name()));
                if watched(&path, &mut ask) {
                    return Err(Error::InUse(target.join(path)));
                }
            }
        }
        Ok(())
    }

    /// Whether the next restore would leave this directory alone, once this one has made it.
    pub(super) fn is_a_stand_in(&self, index: usize) -> bool {
        self.if_hollow(index).is_some() && {
            let path = self.catalog.path(index);
            self.reach.unentered.contains(&path) || self.reach.mounts.contains(&path)
        }
    }

    /// A directory and all in it, if it has no more than a new file system.
    fn if_hollow(&self, index: usize) -> Option<Range<usize>> {
        let entries = self.catalog.entries();
        let mut within = entries[index + 1..].iter().take_while(|it| it.depth > entries[index].depth);
        match (within.next(), within.next()) {
            (None, _) => Some(index..index + 1),
            (Some(only), None) if only.is_directory() && only.os_name() == LOST_AND_FOUND => Some(index..index + 2),
            _ => None,
        }
    }
}
