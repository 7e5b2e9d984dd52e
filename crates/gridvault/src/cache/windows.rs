//! The cache's folder on Windows. Its access list lets no other user in.

use std::{
    fs::{self, File},
    io,
    os::windows::fs::OpenOptionsExt,
    path::Path,
    sync::Arc,
    time::UNIX_EPOCH,
};

use gridvault_directory::caches::{self, FOLDER, TAG};
use gridvault_windows::{
    files::{self, Marks},
    security,
};

use super::{SIGNATURE, append};

#[derive(Clone, Debug)]
pub struct Folder(Arc<Path>);

impl Folder {
    pub fn within(caches: &Path) -> io::Result<Self> {
        let folder = Self(caches.join(FOLDER).into());
        match security::create_directory(&folder.0, true) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let flags = files::FILE_FLAG_BACKUP_SEMANTICS | files::FILE_FLAG_OPEN_REPARSE_POINT;
        private(File::options().read(true).custom_flags(flags).open(&folder.0)?)?;
        append(&File::options().write(true).create(true).truncate(false).open(folder.0.join(TAG))?, SIGNATURE)?;
        Ok(folder)
    }

    /// Does nothing if the draft has been published, or another has taken its name.
    pub fn discard(&self, name: &str, draft: &File) {
        let index = |file: &File| Marks::of(file).ok().map(|marks| marks.index);
        if File::open(self.0.join(name)).is_ok_and(|named| index(&named) == index(draft)) {
            let _ = self.unlink(name);
        }
    }

    pub fn create_new(&self, name: &str) -> io::Result<File> {
        // The first handle would keep other backups out.
        drop(security::create_file(&self.0.join(name), true)?);
        File::options().write(true).open(self.0.join(name))
    }

    pub fn open_private(&self, name: &str) -> io::Result<File> {
        private(File::open(self.0.join(name))?)
    }

    pub fn open_to_append(&self, name: &str) -> io::Result<File> {
        File::options().append(true).open(self.0.join(name))
    }

    pub fn unlink(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }

    /// Each with its time of modification in seconds, and its size.
    pub fn files(&self) -> io::Result<Vec<(u64, u64, String)>> {
        let describe = |listed: fs::DirEntry| {
            let name = listed.file_name().into_string().ok().filter(|name| caches::is_file(name.as_bytes()))?;
            // A listing has the size that a file had when it was last closed.
            let about = fs::metadata(listed.path()).ok()?;
            Some((about.modified().ok()?.duration_since(UNIX_EPOCH).ok()?.as_secs(), about.len(), name))
        };
        fs::read_dir(&self.0)?.filter_map(|listed| listed.map(describe).transpose()).collect()
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        files::free_bytes(&self.0)
    }
}

/// Whoever can read a file's secret, or plant a file, could hide a change from the backup.
fn private(file: File) -> io::Result<File> {
    let is_private = !Marks::of(&file)?.is_link() && security::is_private(&file)?;
    if is_private { Ok(file) } else { Err(io::Error::other("other users have access to it")) }
}

/// Its time of creation is left out, since a file that takes another's name takes that too.
pub fn identity(file: &File) -> io::Result<Vec<u8>> {
    let Marks { volume, index, .. } = Marks::of(file)?;
    Ok(format!("{:?}", (gridvault_os::names_of_this_machine(), volume, index)).into_bytes())
}
