//! The cache's folder on Linux. It is reached by its descriptor, and through no link.

use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::Path,
    sync::Arc,
};

use gridvault_directory::caches::{self, FOLDER, TAG};
use rustix::{
    fs::{AtFlags, CWD, Dir, Mode, OFlags, fstatvfs, openat, renameat, statat, unlinkat},
    process::geteuid,
};

use super::{SIGNATURE, append};

/// A clone of a virtual machine may differ only in the last, which only root can read.
const MACHINE: [&str; 3] = ["/etc/machine-id", "/proc/sys/kernel/hostname", "/sys/class/dmi/id/product_uuid"];

#[derive(Clone, Debug)]
pub struct Folder(Arc<File>);

impl Folder {
    /// Makes no home folder, and nothing in that of another user, as `sudo` may name.
    pub fn within(caches: &Path) -> io::Result<Self> {
        let owner = fs::metadata(caches).or_else(|_| fs::metadata(caches.parent().unwrap_or(caches)))?.uid();
        if ![0, geteuid().as_raw()].contains(&owner) {
            return Err(io::Error::other("its place belongs to another user"));
        }
        let path = caches.join(FOLDER);
        DirBuilder::new().mode(0o700).recursive(true).create(&path)?;
        let folder = openat(CWD, path, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
        let folder = Self(Arc::new(private(folder.into(), 0o022)?));
        append(&folder.open_file(TAG, OFlags::CREATE | OFlags::WRONLY)?, SIGNATURE)?;
        Ok(folder)
    }

    /// Does nothing if the draft has been published, or another has taken its name.
    pub fn discard(&self, name: &str, draft: &File) {
        let named = statat(&self.0, name, AtFlags::SYMLINK_NOFOLLOW);
        if named.is_ok_and(|named| draft.metadata().is_ok_and(|own| own.ino() == named.st_ino)) {
            let _ = unlinkat(&self.0, name, AtFlags::empty());
        }
    }

    fn open_file(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(openat(&self.0, name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    pub fn create_new(&self, name: &str) -> io::Result<File> {
        self.open_file(name, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY)
    }

    pub fn open_private(&self, name: &str) -> io::Result<File> {
        private(self.open_file(name, OFlags::RDONLY)?, 0o077)
    }

    pub fn open_to_append(&self, name: &str) -> io::Result<File> {
        self.open_file(name, OFlags::APPEND | OFlags::WRONLY)
    }

    pub fn unlink(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.0, name, AtFlags::empty())?)
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(renameat(&self.0, from, &self.0, to)?)
    }

    /// Each with its time of modification in seconds, and its size.
    pub fn files(&self) -> io::Result<Vec<(u64, u64, String)>> {
        let mut files = Vec::new();
        for entry in Dir::read_from(&self.0)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if caches::is_file(name.as_bytes())
                && let Ok(stat) = statat(&self.0, &name, AtFlags::SYMLINK_NOFOLLOW)
            {
                files.push((stat.st_mtime as u64, stat.st_size as u64, name));
            }
        }
        Ok(files)
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        Ok(fstatvfs(&self.0).map(|space| space.f_bavail * space.f_frsize)?)
    }
}

/// Whoever can read a file's secret, or plant a file, could hide a change from the backup.
fn private(file: File, forbidden_mode: u32) -> io::Result<File> {
    let about = file.metadata()?;
    let is_private = about.uid() == geteuid().as_raw() && about.mode() & forbidden_mode == 0;
    if is_private { Ok(file) } else { Err(io::Error::other("other users have access to it")) }
}

pub fn identity(file: &File) -> io::Result<Vec<u8>> {
    let (about, machine) = (file.metadata()?, MACHINE.map(|path| fs::read(path).ok()));
    Ok(format!("{:?}", (machine, about.ino(), about.created().ok())).into_bytes())
}
