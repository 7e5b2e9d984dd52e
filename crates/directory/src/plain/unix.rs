//! The plain walker's and writer's calls on Unix, by the standard library alone. They keep no owners and no attributes, and do
//! not guard against a user who changes the directory meanwhile.

use std::{
    fs::{self, DirBuilder, DirEntry, File, Metadata, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use super::Look;
use crate::{
    Attribute, Entry, Kind, Stamp, Time,
    names::{os_path, path_bytes},
};

pub fn anchored(top: &Path) -> io::Result<PathBuf> {
    std::path::absolute(top)
}

pub fn may_be_a_link(listed: &DirEntry) -> io::Result<bool> {
    Ok(listed.file_type()?.is_symlink())
}

/// A listing and a look never disagree here.
pub fn confirm_link(_: &Path) -> io::Result<()> {
    Ok(())
}

pub fn look(path: &Path, follows: bool) -> io::Result<Look> {
    let about = if follows { fs::metadata(path) } else { fs::symlink_metadata(path) }?;
    let target = about.is_symlink().then(|| fs::read_link(path)).transpose()?;
    described(&about, target.map(|target| path_bytes(&target).into()))
}

pub fn describe(file: &File) -> io::Result<Look> {
    described(&file.metadata()?, None)
}

fn described(about: &Metadata, target: Option<Box<[u8]>>) -> io::Result<Look> {
    let time = |seconds, nanoseconds| Time { seconds, nanoseconds: nanoseconds as u32 };
    let identity = Stamp { inode: about.ino(), changed: time(about.ctime(), about.ctime_nsec()) };
    let kind = match target {
        Some(target) => Kind::Symlink(target),
        None if about.is_dir() => Kind::Directory,
        None if about.is_file() => {
            Kind::File(crate::File { bytes: about.len(), stamp: Some(identity), ..Default::default() })
        }
        None => return Err(io::Error::other("pipes, sockets and devices cannot be stored on this system")),
    };
    let entry = Entry {
        mode: (about.mode() & 0o777) as u16,
        modified: time(about.mtime(), about.mtime_nsec()),
        link: (about.is_file() && about.nlink() > 1).then(|| Box::new((about.dev(), about.ino()))),
        kind,
        ..Entry::default()
    };
    Ok(Look { entry, device: about.dev(), identity })
}

pub fn is_a_mount_point(_: &Entry) -> bool {
    false
}

pub fn true_volume(directory: &Path) -> Option<u64> {
    Some(fs::metadata(directory).ok()?.dev())
}

pub fn attributes(_: &Path, _follows: bool, _: Option<&File>) -> (Arc<[Attribute]>, Option<io::Error>) {
    Default::default()
}

pub fn open_to_read(path: &Path) -> io::Result<File> {
    if fs::symlink_metadata(path)?.is_file() { File::open(path) } else { Err(io::ErrorKind::NotFound.into()) }
}

pub fn hold(directory: &Path, above: Option<&File>) -> io::Result<File> {
    let is_directory = look(directory, above.is_none())?.entry.is_directory();
    if is_directory { File::open(directory) } else { Err(io::ErrorKind::NotADirectory.into()) }
}

pub fn create_directory(path: &Path, is_private: bool) -> io::Result<()> {
    DirBuilder::new().mode(if is_private { 0o700 } else { 0o755 }).create(path)
}

pub fn create_file(path: &Path, _directory: &File, is_private: bool, _has_holes: bool) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(if is_private { 0o600 } else { 0o644 }).open(path)
}

pub fn make_link(path: &Path, _: &Entry, target: &[u8], _leads_to_a_directory: bool) -> io::Result<()> {
    symlink(os_path(target), path)
}

pub fn write_streams(_: &Path, _: &File, _: &Entry) -> io::Result<()> {
    Ok(())
}

pub fn open_to_set(path: &Path, follows: bool) -> io::Result<File> {
    let is_directory = look(path, follows)?.entry.is_directory();
    if is_directory {
        File::open(path)
    } else {
        Err(io::Error::other("the time of a link cannot be set on this system"))
    }
}

pub fn set(thing: &File, Entry { mode, modified: Time { seconds, nanoseconds }, .. }: &Entry) -> io::Result<()> {
    let whole = Duration::from_secs(seconds.unsigned_abs());
    let time = if *seconds < 0 { UNIX_EPOCH.checked_sub(whole) } else { UNIX_EPOCH.checked_add(whole) };
    let time = time.and_then(|time| time.checked_add(Duration::from_nanos((*nanoseconds).into())));
    thing.set_permissions(Permissions::from_mode((mode & 0o777).into()))?;
    thing.set_modified(time.ok_or(io::ErrorKind::InvalidInput)?)
}

pub fn rename(from: &Path, to: &Path, _directory: &File, replaces: bool) -> io::Result<()> {
    if replaces { fs::rename(from, to) } else { fs::hard_link(from, to).and_then(|()| fs::remove_file(from)) }
}

/// A file, a link or an empty directory.
pub fn remove(path: &Path, _directory: &File) -> io::Result<()> {
    if fs::symlink_metadata(path)?.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) }
}
