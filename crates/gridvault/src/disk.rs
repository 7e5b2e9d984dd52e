//! `gridvault disk init`: the only way in which a folder becomes a disk.

use std::{
    fs::{self, DirBuilder},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt, lchown},
    path::{Path, PathBuf},
};

use anyhow::Context;
use clap::Subcommand;
use gridvault_os::OsDisk;
use gridvault_platform::Disk;
use gridvault_protocol::map::DiskId;
use nix::{
    sys::statfs::{BTRFS_SUPER_MAGIC, FsType, statfs},
    unistd::geteuid,
};

use crate::commands::console::{note, print};

/// On a smaller file system, the rounding of each file to whole blocks outgrows a disk's reserve.
const MIN_FILE_SYSTEM_BYTES: u64 = 32 << 20;
const ZFS_SUPER_MAGIC: FsType = FsType(0x2fc1_2fc1);
const IDENTITY: &str = "identity";

#[derive(Subcommand)]
pub enum Command {
    /// Make an empty folder a new disk, for a node to use. A folder that is a disk already is left as it is
    ///
    /// The folder is made if it is missing. A node that is waiting for it takes it in without a restart.
    Init {
        /// A folder on a drive that is mounted, which belongs to the user that the node runs as
        #[arg(value_name = "FOLDER", required = true)]
        folders: Vec<PathBuf>,
        /// Also on the root file system, on Btrfs or ZFS, or on under 32 MiB. Never put this into a boot script
        // Off by default, since a bare mount point is on the root file system, and since the others may fail a disk that is
        // full. Turn it on for trials and tests (journal 1040).
        #[arg(long)]
        force: bool,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        let Self::Init { folders, force } = self;
        crate::daemon::security::keep_new_files_private();
        for folder in folders {
            let is_new = init(&folder, force)?;
            if is_new && fs::metadata(&folder)?.uid() == 0 {
                let folder = folder.display();
                note(format_args!("{folder} belongs to root. For the package's node: chown -R gridvault: {folder}"));
            }
            let outcome = if is_new { "a new disk" } else { "a disk already" };
            print(format_args!("{} is {outcome}.", folder.display()))?;
        }
        Ok(())
    }
}

/// Whether a node would find a disk there. It takes no lock, and reads no file.
pub fn has_identity(folder: &Path) -> bool {
    folder.join(IDENTITY).is_file()
}

/// Returns false if the folder is a disk already.
pub fn init(folder: &Path, force: bool) -> anyhow::Result<bool> {
    let init = || {
        let folder = std::path::absolute(folder)?;
        if !folder.try_exists()? {
            check_place(&folder, force)?;
            DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
            folder.ancestors().try_for_each(|it| fs::File::open(it).map_or(Ok(()), |it| it.sync_all()))?;
        }
        let disk = match OsDisk::open_existing(&folder) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy && has_identity(&folder) => return Ok(false),
            disk => disk?,
        };
        let is_new = gridvault_node::init_disk(disk.files(), DiskId(rand::random()), || check_place(&folder, force))?;
        // Also if it is a disk already, since an earlier run may have ended just before this.
        if geteuid().is_root() && fs::symlink_metadata(folder.join(IDENTITY)).is_ok_and(|it| it.uid() == 0) {
            let owner = fs::metadata(&folder)?;
            if owner.uid() != 0 {
                lchown(folder.join(IDENTITY), Some(owner.uid()), Some(owner.gid()))?;
            }
        }
        io::Result::Ok(is_new)
    };
    init().with_context(|| format!("cannot make {} a disk", folder.display()))
}

/// Refuses a place that may be the bare mount point of a drive, and file systems that do not keep a disk's reserve.
fn check_place(folder: &Path, force: bool) -> io::Result<()> {
    let place = folder.ancestors().find(|it| it.exists()).unwrap_or(folder).canonicalize()?;
    let (fstab, mounts) = (read_table("/etc/fstab")?, read_table("/proc/self/mounts")?);
    if let Some(bare) = bare_mount_point(&place, &fstab, &mounts) {
        return Err(io::Error::other(format!("the drive that /etc/fstab has for {} is not mounted", bare.display())));
    }
    let file_system = statfs(&place)?;
    let objection = if fs::metadata(&place)?.dev() == fs::metadata("/")?.dev() {
        "it is on the root file system; is its drive mounted?"
    } else if [BTRFS_SUPER_MAGIC, ZFS_SUPER_MAGIC].contains(&file_system.filesystem_type()) {
        "Btrfs and ZFS copy on write, so a disk can fail there when it is full; use XFS or ext4."
    } else if file_system.blocks().saturating_mul(file_system.block_size() as u64) < MIN_FILE_SYSTEM_BYTES {
        "its file system has under 32 MiB."
    } else {
        return Ok(());
    };
    if force { Ok(()) } else { Err(io::Error::other(format!("{objection} To use it all the same, pass --force"))) }
}

/// A container may have no such table. One line that is not UTF-8, as a comment may be, must not hide the others.
fn read_table(path: &str) -> io::Result<String> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes?).into_owned()),
    }
}

/// The innermost mount point that `fstab` has for `folder`, unless something is mounted there or further in.
fn bare_mount_point(folder: &Path, fstab: &str, mounts: &str) -> Option<PathBuf> {
    let mounted = innermost_mount_point(folder, mounts)?;
    innermost_mount_point(folder, fstab).filter(|expected| *expected > mounted)
}

fn innermost_mount_point(folder: &Path, table: &str) -> Option<PathBuf> {
    let lines = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let places = lines.filter_map(|line| Some(PathBuf::from(line.split_whitespace().nth(1)?.replace("\\040", " "))));
    let places = places.filter(|place| place.is_absolute()).map(|place| place.canonicalize().unwrap_or(place));
    places.filter(|place| folder.starts_with(place)).max()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_point_of_fstab_is_bare_until_its_drive_is_mounted() {
        let fstab =
            "UUID=1 / ext4 rw\n# UUID=2 /drives/old xfs rw\nUUID=3 /drives/disk\\0401/ xfs nofail\nUUID=4 none swap sw";
        let bare = |folder: &str, mounts: &str| bare_mount_point(Path::new(folder), fstab, mounts);
        let root = "/dev/sda / ext4 rw 0 0\n";
        for folder in ["/drives/disk 1", "/drives/disk 1/gridvault"] {
            assert_eq!(bare(folder, root), Some("/drives/disk 1".into()));
            assert_eq!(bare(folder, &format!("{root}/dev/sdb /drives/disk\\0401 xfs rw 0 0")), None);
        }
        assert_eq!(["/drives/old", "/drives/disk 10"].map(|folder| bare(folder, root)), [None, None]);
    }

    #[test]
    fn an_fstab_that_is_not_utf_8_still_tells_of_bare_mount_points() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, b"# Ger\xe4te\nUUID=1 /drives/one xfs nofail\n").unwrap();
        let fstab = read_table(file.path().to_str().unwrap()).unwrap();
        assert!(bare_mount_point(Path::new("/drives/one"), &fstab, "/dev/sda / ext4 rw 0 0").is_some());
    }
}
