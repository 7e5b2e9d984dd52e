//! Tells a file system from the snapshots of its device, which have the same UUID, inodes and times.
//!
//! A mount's id will not do, since each mount namespace has its own. But the kernel makes a new folder in `/sys/fs`
//! whenever it reads a superblock, and numbers such folders in sequence. Across a restart, only the device's name is left.

use std::{
    collections::BTreeSet,
    fs,
    hash::{DefaultHasher, Hash, Hasher},
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, Mode, OFlags, StatVfsMountFlags, StatxFlags, fstatvfs, statx};

use crate::{FileSystem, extents::btrfs_uuid};

/// Asks for a mount's id that is never used again. Linux has it since 6.8.
const MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);
/// The files in a device's folder of sysfs that name it, whatever it is plugged into.
const NAMES: [&str; 6] = ["wwid", "device/wwid", "serial", "device/serial", "dm/uuid", "md/uuid"];
const LAYER_OPTIONS: [&str; 3] = ["upperdir", "lowerdir", "lowerdir+"];

/// Two hashes. What cannot be found out is drawn at random, and so matches nothing.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Volume {
    /// Stays the same for as long as the file system stays mounted anywhere, until the machine restarts.
    pub mounting: u64,
    /// Stays the same across restarts, if the file system is writable and its device has the same name.
    pub home: u64,
}

/// The process's table of mounts.
pub struct Mounts(String);

impl Mounts {
    pub fn read() -> Self {
        Self(String::from_utf8_lossy(&fs::read("/proc/self/mountinfo").unwrap_or_default()).into())
    }

    /// The volume of a directory that is open for reading.
    pub fn volume_of(&self, directory: &OwnedFd) -> Volume {
        self.identify(directory).unwrap_or_else(|| Volume { mounting: rand::random(), home: rand::random() })
    }

    /// What is mounted as the mount with this id, such as a device's path.
    pub fn source_of(&self, mount: u64) -> Option<&str> {
        self.line_of(mount)?.rsplit(' ').nth(1)
    }

    /// How many folders below its file system's top the mount begins, and whether that is the file system of `/`.
    pub fn origin_of(&self, mount: u64) -> Option<(usize, bool)> {
        // The fields begin with the mount's id, its parent's, the device, its root in the file system, and its mount point.
        let mut fields = self.line_of(mount)?.split(' ').skip(2);
        let (device, root) = (fields.next()?, fields.next()?);
        let of_root = self.0.lines().rfind(|line| line.split(' ').nth(4) == Some("/"));
        let depth = root.trim_end_matches("//deleted").split('/').filter(|name| !name.is_empty()).count();
        Some((depth, of_root.and_then(|line| line.split(' ').nth(2)) == Some(device)))
    }

    fn line_of(&self, mount: u64) -> Option<&str> {
        let start = format!("{mount} ");
        self.0.lines().find(|line| line.starts_with(&start))
    }

    fn identify(&self, directory: &OwnedFd) -> Option<Volume> {
        let (kind, about) = (FileSystem::of(directory), fstatvfs(directory).ok()?);
        let stat = statx(directory, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?;
        let line = self.line_of(stat.stx_mnt_id);
        // The last two fields are the source and the options of the superblock, which no bind mount changes.
        let mut fields = line.unwrap_or_default().rsplit(' ');
        let (options, source) = (fields.next().unwrap_or_default(), fields.next());
        let on_one_device = |driver: &str| {
            // Containers may hide /sys/dev/block, which has the devices by number.
            let number = format!("{}:{}\n", stat.stx_dev_major, stat.stx_dev_minor);
            let has_number = |device: &PathBuf| fs::read_to_string(device.join("dev")).is_ok_and(|it| it == number);
            let device = devices_in("/sys/class/block".as_ref()).into_iter().find(has_number);
            let superblock = device.as_deref().and_then(Path::file_name).map(|name| Path::new(driver).join(name));
            (superblock, Vec::from_iter(device))
        };
        let (superblock, devices) = match kind {
            FileSystem::Ext => on_one_device("/sys/fs/ext4"),
            FileSystem::Xfs => on_one_device("/sys/fs/xfs"),
            FileSystem::F2fs => on_one_device("/sys/fs/f2fs"),
            FileSystem::Btrfs => {
                let superblock = Path::new("/sys/fs/btrfs").join(btrfs_uuid(directory).ok()?);
                (Some(superblock.clone()), devices_in(&superblock.join("devices")))
            }
            // Each snapshot of ZFS has an id of its own. A server moves a file's times as the data reaches it.
            FileSystem::Zfs | FileSystem::Network => {
                let id = hash((about.f_fsid, source.filter(|_| kind == FileSystem::Network)));
                return Some(Volume { mounting: id, home: id });
            }
            FileSystem::Overlay => return Some(self.of_layers(about.f_fsid, options)),
            _ => return None,
        };
        let reading = superblock.and_then(|folder| fs::metadata(folder).ok()).map(|folder| folder.ino());
        let mount = || {
            let unique = statx(directory, "", AtFlags::EMPTY_PATH, MNT_ID_UNIQUE).ok()?;
            (unique.stx_mask & MNT_ID_UNIQUE.bits() != 0).then_some(unique.stx_mnt_id)
        };
        let mounting = hash((about.f_fsid, reading.or_else(mount).unwrap_or_else(rand::random)));
        let is_writable = options.starts_with("rw") || !about.f_flag.contains(StatVfsMountFlags::RDONLY);
        // The id of XFS is its device's number, which a restart may change.
        let id = Some(about.f_fsid).filter(|_| kind != FileSystem::Xfs);
        let home = names_of(&devices).filter(|_| is_writable).map_or_else(rand::random, |names| hash((id, names)));
        Some(Volume { mounting, home })
    }

    /// A container cannot see the layers of its own root, and knows them only by their paths.
    fn of_layers(&self, id: u64, options: &str) -> Volume {
        let options = options.split(',').filter_map(|option| option.split_once('='));
        let paths = options.filter(|(name, _)| LAYER_OPTIONS.contains(name)).flat_map(|(_, paths)| paths.split(':'));
        paths.fold(Volume { mounting: id, home: id }, |Volume { mounting, home }, path| {
            let opened = rustix::fs::open(path, OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
            let layer = opened.ok().filter(|it| FileSystem::of(it).is_native()).map(|it| self.volume_of(&it));
            let mounting = hash((mounting, path, layer.map(|it| it.mounting)));
            Volume { mounting, home: hash((home, path, layer.map(|it| it.home))) }
        })
    }
}

fn devices_in(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().filter_map(|link| fs::canonicalize(link.ok()?.path()).ok()).collect()
}

fn names_of(devices: &[PathBuf]) -> Option<BTreeSet<u64>> {
    devices.iter().map(|device| name_of(device)).collect()
}

/// A hash of all that names a device and those under it. `None` for one such as NBD, which may be anything.
fn name_of(device: &Path) -> Option<u64> {
    let read = |name: &str| fs::read_to_string(device.join(name)).ok();
    if let Some(number) = read("partition") {
        return Some(hash((number, name_of(device.parent()?)?)));
    }
    let image = read("loop/backing_file").and_then(|path| fs::metadata(path.trim_end_matches('\n')).ok());
    let image = image.map(|image| (image.ino(), image.created().ok()));
    let (names, under) = (NAMES.map(read), names_of(&devices_in(&device.join("slaves")))?);
    let is_virtual = device.iter().any(|step| step == "virtual");
    let is_named = image.is_some() || names.iter().any(Option::is_some) || !under.is_empty();
    (is_named || !is_virtual).then(|| hash((names, image, under)))
}

/// If a new compiler hashes differently, no volume is recognised once.
fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    /// Lays out an encrypted logical volume on a partition, as sysfs does, and names it.
    fn name_of_a_stack(disk: &str, serial: &str, logical_volume: &str) -> Option<u64> {
        let sys = tempfile::tempdir().unwrap();
        let at = |path: &str| sys.path().join(path);
        for (path, content) in [
            (&*format!("pci/{disk}/device/wwid"), serial),
            (&*format!("pci/{disk}/{disk}2/partition"), "2"),
            ("virtual/dm-0/dm/uuid", logical_volume),
            ("virtual/dm-1/dm/uuid", "CRYPT-LUKS2-1234-home"),
        ] {
            fs::create_dir_all(at(path).parent().unwrap()).and_then(|()| fs::write(at(path), content)).unwrap();
        }
        for (upper, lower) in [("dm-0", &*format!("pci/{disk}/{disk}2")), ("dm-1", "virtual/dm-0")] {
            let slaves = at("virtual").join(upper).join("slaves");
            fs::create_dir(&slaves).and_then(|()| symlink(at(lower), slaves.join("lower"))).unwrap();
        }
        name_of(&at("virtual/dm-1"))
    }

    #[test]
    fn a_device_keeps_its_name_in_another_slot_and_its_snapshots_have_others() {
        let origin = name_of_a_stack("sda", "naa.1", "LVM-origin");
        assert!(origin.is_some() && origin == name_of_a_stack("sdb", "naa.1", "LVM-origin"));
        assert_ne!(origin, name_of_a_stack("sda", "naa.1", "LVM-snapshot"));
        assert_ne!(origin, name_of_a_stack("sda", "naa.2", "LVM-origin"));
        assert_eq!(name_of("/sys/devices/virtual/block/nbd99".as_ref()), None);
    }
}
