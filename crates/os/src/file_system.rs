//! What each kind of file system is known to guarantee. Nothing is assumed of one that is not named here.

use std::os::fd::AsFd;

use rustix::fs::fstatfs;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FileSystem {
    /// ext2 to ext4.
    Ext,
    F2fs,
    Bcachefs,
    Xfs,
    Btrfs,
    Zfs,
    Overlay,
    /// tmpfs and ramfs, whose pages are never clean.
    Memory,
    /// FAT, exFAT and the kernel's NTFS, which have no true ctime.
    Foreign,
    /// NFS and CephFS.
    Network,
    /// Its times are whatever its server says.
    Smb,
    /// With virtiofs. Its times are whatever a program says.
    Fuse,
    /// Such as squashfs, whose times mean no more.
    Unknown,
}

impl FileSystem {
    pub fn of(thing: impl AsFd) -> Self {
        match fstatfs(thing).map_or(0, |about| about.f_type as u32) {
            0xef53 => Self::Ext,
            0xf2f5_2010 => Self::F2fs,
            0xca45_1a4e => Self::Bcachefs,
            0x5846_5342 => Self::Xfs,
            0x9123_683e => Self::Btrfs,
            0x2fc1_2fc1 => Self::Zfs,
            0x794c_7630 => Self::Overlay,
            0x0102_1994 | 0x8584_58f6 => Self::Memory,
            0x4d44 | 0x2011_bab0 | 0x7366_746e => Self::Foreign,
            0x6969 | 0x00c3_6400 => Self::Network,
            0xff53_4d42 | 0xfe53_4d42 => Self::Smb,
            0x6573_5546 => Self::Fuse,
            _ => Self::Unknown,
        }
    }

    /// Whether every change goes through this kernel, which can therefore tell of it.
    pub fn is_local(self) -> bool {
        !matches!(self, Self::Network | Self::Smb | Self::Fuse | Self::Unknown)
    }

    /// Whether it is local, and moves a file's times at the first write through any new descriptor or mapping.
    pub fn is_native(self) -> bool {
        matches!(self, Self::Ext | Self::F2fs | Self::Bcachefs | Self::Xfs | Self::Btrfs | Self::Zfs)
    }

    /// Whether it is native, and no snapshot can take its place while it stays mounted. ZFS can receive one.
    pub fn stays_itself(self) -> bool {
        matches!(self, Self::Ext | Self::F2fs | Self::Xfs | Self::Btrfs)
    }

    /// Whether a file's ctime moves with every change, once its pages are clean.
    pub fn keeps_true_times(self) -> bool {
        self.is_native() || matches!(self, Self::Overlay | Self::Network)
    }

    /// Whether no two files have the same device and inode at once. In the snapshots of bcachefs they do.
    pub fn keeps_true_inodes(self) -> bool {
        self.is_native() && self != Self::Bcachefs || matches!(self, Self::Overlay | Self::Memory)
    }
}

/// Whether the kernel makes the file up as it is read, and states a size that means nothing. Any other file that ends
/// before its size has shrunk, or its file system has failed.
pub fn has_nominal_size(file: impl AsFd) -> bool {
    const PROC: u32 = 0x9fa0;
    const SYSFS: u32 = 0x6265_6572;
    const CONFIGFS: u32 = 0x6265_6570;
    const DEBUGFS: u32 = 0x6462_6720;
    const MQUEUE: u32 = 0x1980_0202;
    fstatfs(file).is_ok_and(|about| matches!(about.f_type as u32, PROC | SYSFS | CONFIGFS | DEBUGFS | MQUEUE))
}
