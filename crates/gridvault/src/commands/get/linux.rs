//! The file or the device that `get` writes, on Linux.

use std::{
    fs::{self, File, Metadata, OpenOptions, Permissions},
    io::{self, Seek, SeekFrom},
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    },
    path::{Path, PathBuf},
};

use anyhow::ensure;
use nix::{
    fcntl::{PosixFadviseAdvice, posix_fadvise},
    libc::{O_EXCL, O_TMPFILE},
};
use rustix::{
    fs::{AtFlags, CWD, PROC_SUPER_MAGIC, XattrFlags, fremovexattr, fsetxattr, getxattr, linkat, statfs, syncfs},
    io::Errno,
    process::geteuid,
};
use tempfile::TempPath;

use super::temporary_names;

/// As in the kernel.
const MAX_LINKS: usize = 40;
const SET_ID: u32 = 0o6000;

pub fn is_block_device(about: &Metadata) -> bool {
    about.file_type().is_block_device()
}

/// Makes the file's new link durable. A folder that may be written but not read is synced with its whole file system.
pub fn sync_name(file: &File, folder: &Path) -> io::Result<()> {
    file.sync_all()?;
    File::open(folder).map_or_else(|_| Ok(syncfs(file)?), |folder| folder.sync_all())
}

/// The current folder's own name may lead elsewhere, if it is in a container or has been mounted over.
pub fn absolute(path: &Path) -> io::Result<PathBuf> {
    let here = Path::new("/proc/self/cwd");
    if here.exists() { Ok(here.join(path)) } else { std::path::absolute(path) }
}

/// The name of the file that `path` leads to. Its folders are left as they are, since one such as /proc/PID/root has no other
/// name here.
pub fn follow_links(mut path: PathBuf) -> anyhow::Result<PathBuf> {
    for _ in 0..MAX_LINKS {
        let (Ok(next), Some(folder)) = (fs::read_link(&path), path.parent()) else { return Ok(path) };
        let is_a_descriptor = statfs(folder)?.f_type == PROC_SUPER_MAGIC;
        ensure!(
            !is_a_descriptor,
            "whoever has that file open would never see a new one; redirect stdout to it instead"
        );
        path = folder.join(next);
    }
    Err(Errno::LOOP.into())
}

/// Fails unless the block device has room for `bytes`.
pub fn open_device(options: &mut OpenOptions, path: &Path, bytes: u64) -> anyhow::Result<File> {
    // With `O_EXCL`, the kernel refuses a device that is mounted or otherwise in use.
    let mut device = options.custom_flags(O_EXCL).open(path)?;
    let capacity = device.seek(SeekFrom::End(0))?;
    ensure!(bytes <= capacity, "the device holds {capacity} bytes, and the backup has {bytes}; nothing is written");
    device.rewind()?;
    Ok(device)
}

/// Returns what holds the lock.
pub fn lock(file: File, is_used: bool) -> anyhow::Result<Option<File>> {
    let is_free = gridvault_os::keep_machines_out(&file, is_used);
    ensure!(is_free, "a machine or another program has it open and locked, so nothing is written; stop that first");
    Ok(Some(file))
}

/// Keeps the version's content from running with the rights of the file's owner. The kernel does that only for a writer
/// other than root.
pub fn drop_set_id(file: &File) -> io::Result<()> {
    let about = file.metadata()?;
    match about.mode() & SET_ID {
        0 => Ok(()),
        _ => file.set_permissions(Permissions::from_mode(about.mode() & !SET_ID)).or_else(|refusal| {
            if refusal.kind() == io::ErrorKind::PermissionDenied && !geteuid().is_root() {
                Ok(())
            } else {
                Err(refusal)
            }
        }),
    }
}

/// The size that the file has on its server. The kernel may remember another.
pub fn true_size(mut file: &File) -> io::Result<u64> {
    gridvault_directory::refresh(file, "".as_ref())?;
    file.seek(SeekFrom::End(0))
}

/// Gives the complete file its name, in place of any other file of that name.
pub fn publish(file: &File, partial: Option<TempPath>, folder: &Path, target: &Path) -> io::Result<()> {
    let link = |name: &Path| io::Result::Ok(linkat(CWD, in_proc(file), CWD, name, AtFlags::SYMLINK_FOLLOW)?);
    let partial = match partial {
        Some(partial) => partial,
        // A link cannot replace a file, so that takes a temporary name for a moment.
        None => match link(target) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                temporary_names().make_in(folder, link)?.into_temp_path()
            }
            linked => return linked,
        },
    };
    Ok(partial.persist(target)?)
}

fn in_proc(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// Creates the file to restore into. Where the system allows, it has no name, so a `get` that is killed leaves nothing.
pub fn partial_file(folder: &Path, is_private: bool) -> io::Result<(File, Option<TempPath>)> {
    let permissions = Permissions::from_mode(if is_private { 0o600 } else { 0o666 });
    let (file, path) = match File::options().write(true).custom_flags(O_TMPFILE).mode(permissions.mode()).open(folder) {
        Ok(unnamed) if in_proc(&unnamed).exists() => (unnamed, None),
        _ => {
            let (file, path) = temporary_names().permissions(permissions).tempfile_in(folder)?.into_parts();
            (file, Some(path))
        }
    };
    Ok((file, path))
}

/// Gives a private file the group, ACL, mode and owner of the old one, as far as it may: only root can give a file away.
/// Without the same group and ACL it stays private, since the mode would let others in.
pub fn take_over_access(file: &File, path: &Path, old: &Metadata) {
    const ACL: &str = "system.posix_acl_access";
    let is_absent = |errno| matches!(errno, Errno::NODATA | Errno::NOTSUP);
    let mut acl = vec![0; 64 << 10];
    let is_alike = fchown(file, None, Some(old.gid())).is_ok()
        && match getxattr(path, ACL, &mut acl[..]) {
            Ok(length) => fsetxattr(file, ACL, &acl[..length], XattrFlags::empty()).is_ok(),
            // The new file may have inherited one from its folder.
            Err(errno) => is_absent(errno) && fremovexattr(file, ACL).err().is_none_or(is_absent),
        };
    // Drop the setuid and setgid bits, or the backup's content could run as the user who restored it.
    let _ = file.set_permissions(Permissions::from_mode(old.mode() & if is_alike { 0o777 } else { 0o700 }));
    let _ = fchown(file, Some(old.uid()), None);
}

/// Starts writeback early, so that the disk works during the restore and not only at the final sync. Errors are ignored
/// here, because that sync reports them.
pub fn start_flushing(file: &File, range: Range<u64>) {
    let (start, length) = (range.start as i64, (range.end - range.start) as i64);
    let _ = posix_fadvise(file, start, length, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
}
