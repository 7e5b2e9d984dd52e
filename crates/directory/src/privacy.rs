//! Keeps a restore from opening files to those whom only a directory above them kept out.
//!
//! The directory that is restored into, and those above a single path, get nothing from the backup if they exist: they
//! may be `/tmp` or `/home`. So one of them may let in users whom its original did not.

use std::{
    collections::HashSet,
    fs, io,
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Mode, Stat, fchmod, fstat},
    process::geteuid,
};

use crate::{
    Catalog, Entry, Error, Problem, Result,
    catalog::steps,
    cursor::Cursor,
    metadata::{ACCESS_ACL, Handle, describe},
    scan::names_in,
    target::Target,
};

/// The rights of the group and of others to enter a directory.
const ENTER: u16 = 0o011;
/// Their rights to enter it and to list it. Names that cannot be listed may be all that protects its files.
const SEE: u16 = 0o055;
const STICKY: u16 = 0o1000;

impl Target {
    /// Fails if any of these directories exists, and belongs to a user whom its original may have kept out. No mode keeps
    /// an owner out.
    pub fn refuse_strangers(&self, target: &Path, indexes: impl Iterator<Item = usize>) -> Result<()> {
        let mut cursor = Cursor::new(&self.top);
        for index in indexes.take_while(|_| self.kept_mode.is_some()).filter(|it| !self.failed.lock().contains(it)) {
            let original = &self.catalog.entries()[index];
            if original.is_directory() && !is_open_to_all(original, SEE & 0o7) {
                let (path, friends) = (self.catalog.path(index), [0, geteuid().as_raw(), original.user]);
                let existing = cursor.stat(&path).map(|stat| describe(&stat));
                if existing.is_ok_and(|it| it.is_directory() && !friends.contains(&it.user)) {
                    return Err(Error::TooOpen(target.join(path)));
                }
            }
        }
        Ok(())
    }

    /// Checks the existing directories on the way from `target` to the entry `chosen`, before anything is written. One
    /// that is too open is made private if it is empty. Otherwise it is somebody else's concern too, and is refused.
    pub fn keep_private(&mut self, target: &Path, chosen: usize, is_dry_run: bool) -> Result<()> {
        let is_closed = |path: &Path| fs::metadata(path).is_ok_and(|about| about.mode() & u32::from(ENTER) == 0);
        let kept = Vec::from_iter(self.catalog.ancestors(chosen).filter(|&index| index != chosen || index == 0));
        self.refuse_strangers(target, kept.iter().copied())?;
        if self.kept_mode.is_none() || target.canonicalize()?.ancestors().any(is_closed) {
            return Ok(());
        }
        for index in kept.into_iter().rev() {
            let path = self.catalog.path(index);
            let directory = match Cursor::new(&self.top).open_directory(&path) {
                Ok(directory) => Some(directory),
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => None,
                // It is going to be made, with its original's mode.
                Err(_) => break,
            };
            let existing = with_acl(&Cursor::new(&self.top).stat(&path)?, directory.as_ref());
            if existing.mode & ENTER == 0 {
                break;
            }
            if lets_in_no_more(&existing, &self.catalog.entries()[index]) {
                continue;
            }
            let private = Mode::from_raw_mode((existing.mode & !0o077).into());
            let unshared = directory.filter(|it| existing.mode & STICKY == 0 && is_empty(it));
            // Some file systems take any mode, and keep none.
            let has_taken = |it: &OwnedFd| fstat(it).is_ok_and(|stat| describe(&stat).mode & ENTER == 0);
            if !unshared.is_some_and(|it| is_dry_run || fchmod(&it, private).is_ok() && has_taken(&it)) {
                return Err(Error::TooOpen(target.join(path)));
            }
            self.kept_mode = if index == 0 { Some(private) } else { self.kept_mode };
            let why = "it is made private, since it let in users whom its original kept out";
            self.problems.lock().extend((!is_dry_run).then(|| Problem::warning(&path, why)));
            break;
        }
        Ok(())
    }
}

fn with_acl(stat: &Stat, directory: Option<&OwnedFd>) -> Entry {
    let (attributes, failure) = directory.map(|it| Handle::Open(it).attributes()).unwrap_or_default();
    // An ACL that cannot be read may let in anybody who has the group's rights, so it matches no original's.
    Entry { attributes, group: if failure.is_some() { u32::MAX } else { stat.st_gid }, ..describe(stat) }
}

/// Whether a directory's mode, group or ACL lets in users whom its `original` kept out.
pub(crate) fn lets_in_more(directory: &OwnedFd, original: &Entry) -> io::Result<bool> {
    Ok(!lets_in_no_more(&with_acl(&fstat(directory)?, Some(directory)), original))
}

fn lets_in_no_more(existing: &Entry, original: &Entry) -> bool {
    // The most that it gives anybody but its owner.
    let given = (existing.mode & SEE) >> 3 | existing.mode & SEE & 0o7;
    let has_same_users = existing.group == original.group && acl_of(existing) == acl_of(original);
    is_open_to_all(original, given) || (has_same_users && existing.mode & SEE & !original.mode == 0)
}

/// Whether every user has the three bits of rights in `wanted`.
fn is_open_to_all(directory: &Entry, wanted: u16) -> bool {
    // After its header, an ACL has 8 bytes for each user or group, of which the third holds the rights.
    let admits_all = |acl: &[u8]| acl.iter().skip(6).step_by(8).all(|&rights| u16::from(rights) & wanted == wanted);
    directory.mode & (wanted * ENTER) == wanted * ENTER && acl_of(directory).is_none_or(admits_all)
}

/// Narrows the modes of those entries whose backup could not read all attributes, and found no ACL among the rest.
pub(crate) fn narrow_unknown_acls(catalog: &mut Catalog, missing: &[Problem]) {
    let unknown = missing.iter().filter(|it| it.what.starts_with(Problem::ONLY_ATTRIBUTES));
    let unknown = HashSet::<PathBuf>::from_iter(unknown.map(|it| steps(&it.path).collect()));
    for index in (0..catalog.entries.len()).take_while(|_| !unknown.is_empty()) {
        if acl_of(&catalog.entries[index]).is_none() && unknown.contains(&catalog.path(index)) {
            catalog.entries[index].mode = without_acl(catalog.entries[index].mode);
        }
    }
}

/// A safe mode for a thing whose ACL is not known. The group's bits may be a mask, so it keeps only what all have.
pub(crate) fn without_acl(mode: u16) -> u16 {
    mode & (0o7707 | (mode & 0o7) << 3)
}

fn acl_of(entry: &Entry) -> Option<&[u8]> {
    entry.attributes.iter().find(|it| it.name == ACCESS_ACL).map(|it| &it.value[..])
}

/// A new file system counts as empty.
pub(crate) fn is_empty(directory: &OwnedFd) -> bool {
    names_in(directory).is_ok_and(|names| names.iter().all(|name| **name == *b"lost+found"))
}
