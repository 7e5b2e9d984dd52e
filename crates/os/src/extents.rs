//! Asks btrfs where a file's data lies. It writes new data to new places, so that tells of a change that no time shows.

use std::{
    hash::{Hash, Hasher},
    io,
    ops::Range,
    os::fd::{AsRawFd, OwnedFd},
};

use nix::{errno::Errno, libc};
use rustix::fs::{IFlags, ioctl_getflags};

use crate::FileSystem;

const BTRFS_IOC_GET_SUBVOL_INFO: u32 = 0x81f8_943c;
/// The size of `btrfs_ioctl_get_subvol_info_args` in words, and the first word of its `parent_uuid`.
const SUBVOLUME_WORDS: usize = 63;
const PARENT_WORD: usize = 39;
const BTRFS_IOC_FS_INFO: u32 = 0x8400_941f;
/// The size of `btrfs_ioctl_fs_info_args`, and where it has the UUID.
const FS_INFO_BYTES: usize = 1024;
const UUID_OFFSET: usize = 16;
/// The kernel's `BTRFS_EMPTY_SUBVOL_DIR_OBJECTID`.
const STUB_INODE: u64 = 2;

const FS_IOC_FIEMAP: u32 = 0xc020_660b;
const FIEMAP_FLAG_SYNC: u32 = 0x1;
const EXTENTS_AT_ONCE: usize = 64;
/// An extent's flags: it is the file's last; has no place yet; lies in the metadata, and is small; reads as zeros.
const LAST: u32 = 0x1;
const UNKNOWN: u32 = 0x2;
const INLINE: u32 = 0x200;
const UNWRITTEN: u32 = 0x800;

/// A `fiemap`.
#[repr(C)]
struct Map {
    start: u64,
    length: u64,
    flags: u32,
    mapped: u32,
    room: u32,
    reserved: u32,
    extents: [Extent; EXTENTS_AT_ONCE],
}

/// A `fiemap_extent`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Extent {
    logical: u64,
    physical: u64,
    length: u64,
    reserved: [u64; 2],
    flags: u32,
    more_reserved: [u32; 3],
}

/// Whether a directory that is open for reading lies in a subvolume that was made as a snapshot.
#[allow(unsafe_code)]
pub fn is_btrfs_snapshot(directory: &OwnedFd) -> bool {
    let mut about = [0u64; SUBVOLUME_WORDS];
    FileSystem::of(directory) == FileSystem::Btrfs
        // SAFETY: the descriptor is open, and btrfs writes no more than the size of `about`.
        && unsafe { libc::ioctl(directory.as_raw_fd(), BTRFS_IOC_GET_SUBVOL_INFO as _, about.as_mut_ptr()) } == 0
        && about[PARENT_WORD..][..2] != [0, 0]
}

/// The UUID of the btrfs that holds a directory, as sysfs spells it.
#[allow(unsafe_code)]
pub(crate) fn btrfs_uuid(directory: &OwnedFd) -> io::Result<String> {
    let mut about = [0u8; FS_INFO_BYTES];
    // SAFETY: the descriptor is open, and btrfs writes no more than the size of `about`.
    Errno::result(unsafe { libc::ioctl(directory.as_raw_fd(), BTRFS_IOC_FS_INFO as _, about.as_mut_ptr()) })?;
    let spelt = |(at, byte): (usize, &u8)| format!("{}{byte:02x}", if [4, 6, 8, 10].contains(&at) { "-" } else { "" });
    Ok(about[UUID_OFFSET..][..16].iter().enumerate().map(spelt).collect())
}

/// Makes a file's pages clean, even under an overlay that is mounted `volatile`, which ignores every kind of sync. Fails
/// if the file does not lie on a disk.
pub fn write_back_pages(file: &OwnedFd) -> io::Result<()> {
    map(file, 0..1, FIEMAP_FLAG_SYNC).map(drop)
}

/// Whether a directory with this inode is the empty one that a snapshot has in place of a nested subvolume.
pub fn is_btrfs_stub(directory: &OwnedFd, inode: u64) -> bool {
    inode == STUB_INODE && FileSystem::of(directory) == FileSystem::Btrfs
}

/// Hashes what is sure to differ in another snapshot if any data has landed in between. Fails if nothing is.
pub fn hash_extents(file: &OwnedFd, hasher: &mut impl Hasher) -> io::Result<()> {
    if ioctl_getflags(file)?.contains(IFlags::NOCOW) {
        return Err(io::Error::other("it is overwritten in place"));
    }
    let (mut start, mut follower) = (Some(0), None);
    while let Some(offset) = start.take() {
        for Extent { logical, physical, length, flags, .. } in map(file, offset..u64::MAX, 0)? {
            if flags & UNKNOWN != 0 {
                return Err(io::Error::other("some of its data has no place yet"));
            } else if flags & INLINE != 0 {
                let mut data = vec![0; length as usize];
                rustix::io::pread(file, &mut data, logical)?;
                data.hash(hasher);
            }
            // Neighbours are reported as one or as two, depending on which other snapshots share them.
            let beginning = (logical, physical, flags & UNWRITTEN);
            if follower != Some(beginning) {
                (follower, beginning).hash(hasher);
            }
            follower = Some((logical + length, physical + length, flags & UNWRITTEN));
            start = Some(logical + length).filter(|&end| flags & LAST == 0 && end > offset);
        }
    }
    follower.hash(hasher);
    Ok(())
}

#[allow(unsafe_code)]
fn map(file: &OwnedFd, Range { start, end }: Range<u64>, flags: u32) -> io::Result<Vec<Extent>> {
    let (extents, room) = ([Extent::default(); EXTENTS_AT_ONCE], EXTENTS_AT_ONCE as u32);
    let mut map = Map { start, length: end - start, flags, mapped: 0, room, reserved: 0, extents };
    // SAFETY: the descriptor is open, and the kernel writes no more extents than there is room for.
    Errno::result(unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as _, &raw mut map) })?;
    Ok(map.extents[..map.mapped as usize].into())
}
