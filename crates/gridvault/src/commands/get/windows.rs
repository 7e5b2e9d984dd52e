//! The file that `get` writes, on Windows.

pub use std::path::absolute;
use std::{
    fs::{self, File, Metadata, OpenOptions},
    io,
    ops::Range,
    os::windows::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use gridvault_windows::{files, security};
use tempfile::TempPath;

use super::temporary_names;

pub fn is_block_device(_: &Metadata) -> bool {
    false
}

pub fn open_device(_: &mut OpenOptions, _: &Path, _bytes: u64) -> anyhow::Result<File> {
    anyhow::bail!("only Linux restores to a device")
}

/// Windows itself refuses a file that a machine has open.
pub fn lock(_: File, _is_used: bool) -> anyhow::Result<Option<File>> {
    Ok(None)
}

pub fn drop_set_id(_: &File) -> io::Result<()> {
    Ok(())
}

pub fn true_size(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.len())
}

/// NTFS logs a name with its file.
pub fn sync_name(file: &File, _folder: &Path) -> io::Result<()> {
    file.sync_all()
}

pub fn follow_links(path: PathBuf) -> anyhow::Result<PathBuf> {
    Ok(if path.is_symlink() { fs::canonicalize(path)? } else { path })
}

pub fn publish(_: &File, partial: Option<TempPath>, _folder: &Path, target: &Path) -> io::Result<()> {
    let mut partial = partial.ok_or(io::ErrorKind::NotFound)?;
    fs::rename(&partial, target).map(|()| partial.disable_cleanup(true))
}

/// It is not marked as sparse, since Windows attaches no virtual disk that is.
pub fn partial_file(folder: &Path, is_private: bool) -> io::Result<(File, Option<TempPath>)> {
    let (file, path) = temporary_names().make_in(folder, |path| security::create_file(path, is_private))?.into_parts();
    Ok((file, Some(path)))
}

/// Gives a private file the access list of the old one, and its owner if this user may. Otherwise it stays private.
pub fn take_over_access(file: &File, path: &Path, _: &Metadata) {
    let old = File::options().access_mode(files::READ_CONTROL).open(path);
    let _ = old.and_then(|old| security::set_descriptor(file, &security::descriptor(&old)?));
}

/// Windows writes behind by itself.
pub fn start_flushing(_: &File, _: Range<u64>) {}
