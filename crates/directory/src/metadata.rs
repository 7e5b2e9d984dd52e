//! Reads and restores file metadata: owner, mode, times and extended attributes.

use std::{
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    path::Path,
    sync::{Arc, LazyLock},
};

use rustix::{
    fs::{self, AtFlags, FileType, Gid, Mode, Stat, Timespec, Timestamps, Uid, XattrFlags},
    io::Errno,
};

use crate::cursor::MAX_ATTEMPTS;
use crate::{Attribute, Entry, File, Kind, Stamp, Time};

/// Linux's limit for one attribute's value, and for the list of all names.
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
pub(crate) const SET_ID: u16 = 0o6000;
pub(crate) const ACCESS_ACL: &[u8] = b"system.posix_acl_access";
const DEFAULT_ACL: &[u8] = b"system.posix_acl_default";

/// Makes an entry from a `stat`. The caller fills in the name, the attributes, a file's holes and a link's target.
// The types of these fields differ between processors.
#[allow(clippy::unnecessary_cast)]
pub(crate) fn describe(stat: &Stat) -> Entry {
    let stamp = describe_stamp(stat);
    // Under FUSE, or if an inode is reused, different files can have one device and inode. Their ctimes differ.
    let link = ((stat.st_dev as u64).rotate_right(16) ^ stamp.changed.as_nanoseconds() as u64, stamp.inode);
    let (major, minor) = (fs::major(stat.st_rdev as _), fs::minor(stat.st_rdev as _));
    let kind = match FileType::from_raw_mode(stat.st_mode) {
        FileType::Directory => Kind::Directory,
        FileType::Symlink => Kind::Symlink(Box::default()),
        FileType::Fifo => Kind::Fifo,
        FileType::Socket => Kind::Socket,
        FileType::CharacterDevice => Kind::CharacterDevice(major, minor),
        FileType::BlockDevice => Kind::BlockDevice(major, minor),
        FileType::RegularFile | FileType::Unknown => {
            Kind::File(File { bytes: stat.st_size as u64, stamp: Some(stamp), ..File::default() })
        }
    };
    Entry {
        mode: (stat.st_mode & 0o7777) as u16,
        user: stat.st_uid,
        group: stat.st_gid,
        modified: Time { seconds: stat.st_mtime as i64, nanoseconds: stat.st_mtime_nsec as u32 },
        link: (stat.st_nlink > 1 && kind != Kind::Directory).then(|| Box::new(link)),
        kind,
        ..Entry::default()
    }
}

#[allow(clippy::unnecessary_cast)]
pub(crate) fn describe_stamp(stat: &Stat) -> Stamp {
    let changed = Time { seconds: stat.st_ctime as i64, nanoseconds: stat.st_ctime_nsec as u32 };
    Stamp { inode: stat.st_ino as u64, changed }
}

/// A descriptor through which a file's attributes and mode are read and set.
#[derive(Clone, Copy)]
pub(crate) enum Handle<'a> {
    Open(&'a OwnedFd),
    /// An `O_PATH` descriptor, for a link or a device, which cannot really be opened. The calls for attributes and
    /// modes reach it only through `/proc`.
    Located(&'a OwnedFd),
}

pub(crate) fn in_proc(located: &OwnedFd) -> String {
    format!("/proc/self/fd/{}", located.as_raw_fd())
}

pub(crate) fn has_proc() -> bool {
    static HAS_PROC: LazyLock<bool> = LazyLock::new(|| Path::new("/proc/self/fd").exists());
    *HAS_PROC
}

impl Handle<'_> {
    /// The attributes that can be read, and why any other cannot.
    pub fn attributes(self) -> (Arc<[Attribute]>, Option<io::Error>) {
        let mut attributes = Vec::new();
        // One that is listed and then not found may have been removed, or its share may have failed. A new listing tells.
        let mut failure = None;
        for _ in 0..MAX_ATTEMPTS {
            attributes.clear();
            failure = self.read_attributes(&mut attributes).err();
            if failure.as_ref().and_then(Errno::from_io_error) != Some(Errno::NODATA) {
                break;
            }
        }
        attributes.sort_by(|a, b| a.name.cmp(&b.name));
        (if attributes.is_empty() { Arc::default() } else { attributes.into() }, failure)
    }

    fn read_attributes(self, attributes: &mut Vec<Attribute>) -> io::Result<()> {
        if matches!(self, Self::Located(_)) && !has_proc() {
            return Err(io::Error::other("/proc is not mounted"));
        }
        let list = |into: &mut [u8]| match self {
            Self::Open(file) => fs::flistxattr(file, into),
            Self::Located(file) => fs::listxattr(in_proc(file), into),
        };
        // A quick test, since nearly all files have no attributes. If there are any, a buffer of one byte is too small.
        if let Ok(0) | Err(Errno::NOTSUP) = list(&mut [0]) {
            return Ok(());
        }
        let (mut buffer, mut outcome) = (vec![0; MAX_ATTRIBUTE_BYTES], Ok(()));
        let length = list(&mut buffer)?;
        let names = buffer[..length].to_vec();
        for name in names.split(|&byte| byte == 0).filter(|name| !name.is_empty()) {
            let length = match self {
                Self::Open(file) => fs::fgetxattr(file, name, &mut buffer[..]),
                Self::Located(file) => fs::getxattr(in_proc(file), name, &mut buffer[..]),
            };
            match length {
                Ok(length) => attributes.push(Attribute { name: name.into(), value: buffer[..length].into() }),
                Err(error) => outcome = Err(error.into()),
            }
        }
        outcome
    }

    /// Sets an attribute, or for `None` makes sure that there is none.
    fn set(self, name: &[u8], value: Option<&[u8]>) -> Result<(), String> {
        let outcome = match (self, value) {
            (Self::Open(file), Some(value)) => fs::fsetxattr(file, name, value, XattrFlags::empty()),
            (Self::Located(file), Some(value)) => fs::setxattr(in_proc(file), name, value, XattrFlags::empty()),
            (Self::Open(file), None) => fs::fremovexattr(file, name),
            (Self::Located(file), None) => fs::removexattr(in_proc(file), name),
        };
        match outcome {
            Err(Errno::NODATA | Errno::NOTSUP) if value.is_none() => Ok(()),
            outcome => failed(format_args!("attribute {}", name.escape_ascii()), outcome),
        }
    }

    /// Removes the attributes that `entry` lacks, and returns the first failure. Those of the security modules are the
    /// machine's own, and [`Self::apply`] sees to the access control lists.
    pub fn remove_other_attributes(self, entry: &Entry) -> Result<(), String> {
        let stays = |name: &[u8]| {
            name.starts_with(b"security.")
                || name.starts_with(b"system.")
                || entry.attributes.iter().any(|it| it.name == name)
        };
        let (present, failure) = self.attributes();
        let removed =
            present.iter().filter(|it| !stays(&it.name)).map(|it| self.set(&it.name, None)).fold(Ok(()), Result::and);
        removed.and(failure.map_or(Ok(()), |why| Err(format!("cannot read the attributes that it had: {why}"))))
    }

    /// Sets all that it can, and returns the first failure. The order matters: a change of owner clears the set-id bits
    /// and the capabilities, and the access ACL and the mode may forbid setting attributes.
    ///
    /// If the group or the ACL cannot be set, the mode is narrowed, so that nobody gains access by that.
    pub fn apply(self, entry: &Entry) -> Result<(), String> {
        let (Self::Open(file) | Self::Located(file)) = self;
        let (user, group) = (Uid::from_raw_unchecked(entry.user), Gid::from_raw_unchecked(entry.group));
        let owned = match entry.user == u32::MAX || entry.group == u32::MAX {
            // To `chown`, this id means "leave unchanged".
            true => Err(Errno::INVAL),
            false => fs::chownat(file, "", Some(user), Some(group), AtFlags::EMPTY_PATH),
        };
        // As with tar, a user other than root becomes the owner of the restored files.
        let is_expected = owned == Err(Errno::PERM) && !rustix::process::geteuid().is_root();
        let mut outcome = if is_expected { Ok(()) } else { failed("owner", owned) };
        // If the owner could not be set, drop the set-id bits, or the program would run as whoever restored it.
        let mut mode = if owned.is_ok() { entry.mode } else { entry.mode & !SET_ID };
        let has_group = owned.is_ok()
            || (entry.group != u32::MAX && fs::chownat(file, "", None, Some(group), AtFlags::EMPTY_PATH).is_ok());

        let value_of = |name| entry.attributes.iter().find(|it| it.name == name).map(|it| &it.value[..]);
        for Attribute { name, value } in entry.attributes.iter().filter(|it| it.name != ACCESS_ACL) {
            outcome = outcome.and(self.set(name, Some(value)));
        }
        // What is made in a directory inherits its default ACL, which the original need not have done.
        if entry.is_directory() && value_of(DEFAULT_ACL).is_none() {
            outcome = outcome.and(self.set(DEFAULT_ACL, None));
        }
        let acl = value_of(ACCESS_ACL);
        let acl_set = match entry.kind {
            Kind::Symlink(_) => Ok(()),
            _ => self.set(ACCESS_ACL, acl.filter(|_| has_group)),
        };
        if acl_set.is_err() || (acl.is_some() && !has_group) {
            mode &= !0o077;
            outcome = outcome.and(acl_set).and(Err("cannot set its ACL without its group".into()));
        } else if !has_group {
            let for_both = mode >> 3 & mode & 0o7;
            mode = mode & !0o077 | for_both << 3 | for_both;
        }
        let mode = Mode::from_raw_mode(mode.into());
        let (changed, timed) = match (self, &entry.kind) {
            (Self::Open(file), _) => (fs::fchmod(file, mode), fs::futimens(file, &times(entry))),
            (Self::Located(_), Kind::Symlink(_)) => (Ok(()), set_times(file.as_fd(), entry)),
            (Self::Located(_), _) => (fs::chmod(in_proc(file), mode), set_times(file.as_fd(), entry)),
        };
        outcome.and(failed("mode", changed)).and(failed("time", timed))
    }
}

fn set_times(located: BorrowedFd, entry: &Entry) -> rustix::io::Result<()> {
    fs::utimensat(located, "", &times(entry), AtFlags::EMPTY_PATH)
}

fn times(entry: &Entry) -> Timestamps {
    Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: fs::UTIME_OMIT },
        last_modification: Timespec { tv_sec: entry.modified.seconds, tv_nsec: entry.modified.nanoseconds.into() },
    }
}

fn failed(what: impl std::fmt::Display, outcome: rustix::io::Result<()>) -> Result<(), String> {
    outcome.map_err(|error| format!("cannot set its {what}: {error}"))
}
