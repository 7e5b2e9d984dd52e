//! Decides whether a thing whose content is right may stay, in place of the new one that a restore would make.
//!
//! It stays only if the outcome is the same: it has no name that the backup does not give it, and nobody could write to
//! it who should not. Any other is replaced by a copy, which costs no download.

use std::{
    collections::HashMap,
    ffi::OsStr,
    io,
    os::fd::{BorrowedFd, OwnedFd},
    path::PathBuf,
};

use futures::TryStreamExt;
use gridvault_os::{
    FileSystem, UncachedFile, holes, piece_at, runs_of_zeros,
    stalls::{step, unwatched},
};
use rustix::{
    fs::{AtFlags, OFlags, Stat, fstat, fsync, readlinkat, statat},
    io::Errno,
    process::geteuid,
};
use tokio::runtime::Handle as Runtime;

use crate::{
    Attribute, Browser, Entry, File, Kind,
    boundary::is_mounted_file,
    cursor::{Cursor, open, stat_afresh},
    metadata::{Handle, SET_ID, describe},
    privileges::CAPABILITIES,
    target::Target,
};

/// For the first name of each file with hard links, the other names that are restored.
pub(crate) type LaterNames = HashMap<usize, Vec<usize>>;

const PIECE_BYTES: u64 = 1 << 20;

impl Target {
    /// For a symbolic link, a pipe, a socket or a device.
    pub fn keep_other(&self, cursor: &mut Cursor, index: usize, later_names: &LaterNames) -> bool {
        let mut keep = || {
            let (directory, entry) = self.locate(cursor, index)?;
            let thing = open(directory, entry.os_name(), OFlags::PATH)?;
            let mut kind = describe(&stat_afresh(&thing, "".as_ref())?).kind;
            if let Kind::Symlink(target) = &mut kind {
                *target = readlinkat(&thing, "", Vec::new())?.into_bytes().into();
            }
            io::Result::Ok(kind == entry.kind && self.keep(directory, index, Handle::Located(&thing), later_names))
        };
        keep().unwrap_or(false)
    }

    /// `thing` lies in `directory`, and has the content of the entry. Returns whether it now has all else of it too.
    pub fn keep(&self, directory: BorrowedFd, index: usize, thing: Handle, later_names: &LaterNames) -> bool {
        let (Handle::Open(file) | Handle::Located(file), entry) = (thing, &self.catalog.entries()[index]);
        let Ok(stat) = fstat(file) else { return false };
        let (there, (attributes, failure)) = (describe(&stat), thing.attributes());
        let is_owned = match geteuid() {
            user if user.is_root() => (there.user, there.group) == (entry.user, entry.group),
            user => there.user == user.as_raw(),
        };
        // The security modules label files as they like.
        let is_the_machines = |it: &&Attribute| {
            it.name.starts_with(b"security.")
                && it.name != CAPABILITIES
                && entry.attributes.iter().all(|own| own.name != it.name)
        };
        let names = later_names.get(&index).map_or(&[][..], Vec::as_slice);
        if !is_owned
            || failure.is_some()
            || !attributes.iter().filter(|it| !is_the_machines(it)).eq(entry.attributes.iter())
            || there.link.is_some() && !self.are_all_its_names(file, &stat, index, names)
        {
            return false;
        }
        let marks = |it: &Entry| (it.user, it.group, it.mode, it.modified);
        let may_be_mended = || {
            there.mode & 0o022 & !entry.mode == 0
                && entry.mode & SET_ID == 0
                && !is_mounted_file(directory, entry.os_name())
        };
        let is_right = marks(&there) == marks(entry) || may_be_mended() && thing.apply(entry).is_ok();
        // An earlier restore may have been killed before its sync, and only `fsync` reaches every kind of server.
        let needs_sync = || entry.file().is_some() && !FileSystem::of(file).is_local();
        is_right && (!needs_sync() || matches!(unwatched(|| fsync(file)), Ok(()) | Err(Errno::INVAL)))
    }

    fn are_all_its_names(&self, file: &OwnedFd, stat: &Stat, first: usize, later_names: &[usize]) -> bool {
        let chosen = Vec::from_iter([first].iter().chain(later_names).map(|&index| self.catalog.path(index)));
        let all = self.catalog.entries()[first].link_identity().and_then(|identity| self.all_names.get(&identity));
        let mut cursor = Cursor::new(&self.top);
        let names_it = |path: &&PathBuf| {
            let above = cursor.enter(path.parent().unwrap_or(path));
            above.is_ok_and(|above| leads_to(above, path.file_name().unwrap_or_default(), stat))
        };
        FileSystem::of(file).keeps_true_inodes()
            && usize::try_from(stat.st_nlink) == Ok(all.unwrap_or(&chosen).iter().filter(names_it).count())
    }

    /// For a restore of some paths: finds the version's other names of those files that have several in the target. This
    /// reads the whole catalog if there are any. What cannot be read of it only costs a link.
    pub fn find_all_names(&mut self, browser: &Browser) {
        let (mut cursor, mut all) = (Cursor::leaping(&self.top), HashMap::<_, Vec<_>>::new());
        for (index, entry) in self.catalog.entries().iter().enumerate() {
            let is_linked = |_: &_| cursor.stat(&self.catalog.path(index)).is_ok_and(|stat| stat.st_nlink > 1);
            all.extend(entry.link_identity().filter(is_linked).map(|identity| (identity, Vec::new())));
        }
        let is_needed = !all.is_empty();
        let finding = browser.walk("".as_ref()).try_for_each(|(path, entry)| {
            if let Some(names) = entry.link_identity().and_then(|identity| all.get_mut(&identity)) {
                names.push(path);
            }
            std::future::ready(Ok(()))
        });
        if is_needed && unwatched(|| Runtime::current().block_on(finding)).is_ok() {
            self.all_names = all;
        }
    }
}

/// This proves something only where inode numbers are unique.
pub(crate) fn leads_to(directory: BorrowedFd, name: &OsStr, file: &Stat) -> bool {
    statat(directory, name, AtFlags::SYMLINK_NOFOLLOW)
        .is_ok_and(|stat| (stat.st_dev, stat.st_ino) == (file.st_dev, file.st_ino))
}

/// Whether the first `bytes` of `there` read as zeros wherever `file` has a hole.
pub(crate) fn has_zeros_in_holes(there: &OwnedFd, file: &File, bytes: u64) -> bool {
    let check = || {
        let there = UncachedFile::new(there.try_clone()?.into(), &fstat(there)?, FileSystem::of(there));
        for hole in file.holes.iter().map(|hole| hole.start.min(bytes)..hole.end.min(bytes)) {
            let own = holes(&there, hole.clone()).unwrap_or_default();
            let starts = [hole.start].into_iter().chain(own.iter().map(|own| own.end));
            for (start, end) in starts.zip(own.iter().map(|own| own.start).chain([hole.end])) {
                for start in (start..end).step_by(PIECE_BYTES as usize) {
                    let bytes = PIECE_BYTES.min(end - start) as usize;
                    let piece = piece_at(&there, start, bytes)?;
                    if piece.len() < bytes || !runs_of_zeros(&piece, 0).all(|(is_zeros, _)| is_zeros) {
                        return Ok(false);
                    }
                    step();
                }
            }
            step();
        }
        io::Result::Ok(true)
    };
    file.holes.is_empty() || check().unwrap_or(false)
}
