//! Where a backup that keeps to one file system stops.

use std::{
    ffi::OsStr,
    io,
    os::fd::{AsFd, OwnedFd},
};

use gridvault_os::{Mounts, is_btrfs_snapshot};
use rustix::fs::{AtFlags, FileType, OFlags, Statx, StatxAttributes, StatxFlags, makedev, statx};

use crate::{cursor::open, mount_sources::Origin};

/// The device and the mount of the backup's top.
#[derive(Clone, Copy)]
pub(crate) struct Boundary {
    device: u64,
    mount: Option<u64>,
}

/// What the kernel already knows of a directory. Its file system is not asked, so one that hangs holds nothing up.
pub(crate) struct Glimpse(pub Statx);

impl Glimpse {
    /// `None` if `name` is no directory. An empty name is `directory` itself.
    pub fn of(directory: impl AsFd, name: &OsStr) -> io::Result<Option<Self>> {
        let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let about = statx(directory, name, flags, StatxFlags::BASIC_STATS | StatxFlags::MNT_ID)?;
        Ok(FileType::from_raw_mode(about.stx_mode.into()).is_dir().then_some(Self(about)))
    }

    pub fn device(&self) -> u64 {
        makedev(self.0.stx_dev_major, self.0.stx_dev_minor)
    }

    /// `None` before Linux 5.8.
    pub fn mount(&self) -> Option<u64> {
        (self.0.stx_mask & StatxFlags::MNT_ID.bits() != 0).then_some(self.0.stx_mnt_id)
    }
}

impl Boundary {
    pub fn of(top: &OwnedFd) -> io::Result<Self> {
        let top = Glimpse::of(top, "".as_ref())?.ok_or(io::ErrorKind::NotADirectory)?;
        Ok(Self { device: top.device(), mount: top.mount() })
    }

    pub fn is_another_mount(self, glimpse: &Glimpse) -> bool {
        self.mount.is_none() || glimpse.mount() != self.mount
    }

    /// If `name` is a directory beyond the boundary, what is known of it. A subvolume of btrfs has a device of its own,
    /// but is part of the file system. A snapshot is beyond, since each would be a further copy of the whole tree.
    pub fn beyond(self, directory: &OwnedFd, name: &OsStr) -> Option<Glimpse> {
        let glimpse = Glimpse::of(directory, name).ok()??;
        let is_snapshot = || {
            let name = if name.is_empty() { ".".as_ref() } else { name };
            open(directory, name, OFlags::RDONLY | OFlags::DIRECTORY).is_ok_and(|it| is_btrfs_snapshot(&it))
        };
        (glimpse.device() != self.device && (self.is_another_mount(&glimpse) || is_snapshot())).then_some(glimpse)
    }
}

/// The mount that holds `name`, without a word to its file system, which may hang or refuse. `None` before Linux 5.8.
pub(crate) fn mount_at_a_glimpse(directory: &OwnedFd, name: &OsStr) -> Option<u64> {
    Glimpse(ask_the_kernel(directory, name)?).mount()
}

pub(crate) fn is_mounted_file(directory: impl AsFd, name: &OsStr) -> bool {
    ask_the_kernel(directory, name).is_some_and(|about| about.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

fn ask_the_kernel(directory: impl AsFd, name: &OsStr) -> Option<Statx> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::STATX_DONT_SYNC;
    statx(directory, name, flags, StatxFlags::empty()).ok()
}

/// How many folders above `top` the point of its mount lies. `None` for the mount of `/`.
pub(crate) fn steps_to_mount_point(top: &OwnedFd) -> Option<u8> {
    let own =
        mount_at_a_glimpse(top, ".".as_ref()).filter(|own| Some(*own) != mount_at_a_glimpse(top, "/".as_ref()))?;
    let mut above = (0..).map_while(|steps| Some((steps, mount_at_a_glimpse(top, "../".repeat(steps + 1).as_ref())?)));
    above.find(|(_, mount)| *mount != own).and_then(|(steps, _)| steps.try_into().ok())
}

/// Tells the origin of a mount by its id.
pub(crate) fn origins_of_mounts() -> impl Fn(u64) -> Option<Origin> {
    let mounts = Mounts::read();
    move |mount| {
        let (depth, is_of_root) = mounts.origin_of(mount)?;
        Some(Origin { depth: depth.try_into().unwrap_or(u8::MAX), is_of_root })
    }
}
