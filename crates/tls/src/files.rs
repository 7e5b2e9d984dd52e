//! Small files: reading them within a limit, and keeping secret ones to their owner.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::Path,
};

const MAX_FILE_BYTES: u64 = 1 << 20;

/// Replaces a file atomically. The file is never readable by other users, even for a moment.
pub fn write_secret(path: &Path, content: impl AsRef<[u8]>) -> io::Result<()> {
    let write = || {
        let folder = make_folder_of(path)?;
        let draft = path.with_added_extension("new");
        // A leftover temporary file would keep its old permissions.
        let _ = fs::remove_file(&draft);
        create_private(&draft, content.as_ref())?;
        fs::rename(&draft, path)?;
        system::sync_folder(folder)
    };
    write().map_err(|error| about("write", path, error))
}

/// Fails if there is a file of that name already.
pub fn write_new_secret(path: &Path, content: impl AsRef<[u8]>) -> io::Result<()> {
    let write = || {
        let folder = make_folder_of(path)?;
        create_private(path, content.as_ref())?;
        system::sync_folder(folder)
    };
    write().map_err(|error| about("write", path, error))
}

fn make_folder_of(path: &Path) -> io::Result<&Path> {
    let folder = path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."));
    system::make_folder(folder).map(|()| folder)
}

fn create_private(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = system::create_private(path)?;
    file.write_all(content)?;
    file.sync_data()
}

/// Reads a configuration, a credential or the like. A device or a huge file in its place is refused at once.
pub fn read_small(file: impl Read) -> io::Result<Vec<u8>> {
    let mut content = Vec::new();
    match file.take(MAX_FILE_BYTES + 1).read_to_end(&mut content)? as u64 {
        ..=MAX_FILE_BYTES => Ok(content),
        _ => Err(io::Error::new(io::ErrorKind::FileTooLarge, "it may have at most 1 MiB")),
    }
}

/// In UTF-8, or in UTF-16 with a byte order mark, as Notepad and PowerShell may save it.
pub fn read_small_text(file: impl Read) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(&read_small(file)?) {
        (text, _, false) => Ok(text.into()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not saved as UTF-8")),
    }
}

/// Refuses a file that every user can access. Group access is allowed, as the operator or systemd's credentials may
/// need it.
pub fn read_secret(path: &Path) -> io::Result<Vec<u8>> {
    let read = || {
        let file = File::open(path)?;
        system::refuse_if_open(&file)?;
        read_small(file)
    };
    read().map_err(|error| about("use", path, error))
}

pub fn read_public(path: &Path) -> io::Result<String> {
    File::open(path).and_then(read_small_text).map_err(|error| about("read", path, error))
}

pub fn about(verb: &str, path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {verb} {}: {error}", path.display()))
}

#[cfg(unix)]
mod system {
    use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};

    use super::*;

    pub fn make_folder(path: &Path) -> io::Result<()> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
    }

    pub fn sync_folder(path: &Path) -> io::Result<()> {
        File::open(path)?.sync_all()
    }

    pub fn create_private(path: &Path) -> io::Result<File> {
        File::options().write(true).create_new(true).mode(0o600).open(path)
    }

    pub fn refuse_if_open(file: &File) -> io::Result<()> {
        match file.metadata()?.permissions().mode() & 0o007 {
            0 => Ok(()),
            _ => Err(io::Error::other("it is a secret, but is open to everybody; run `chmod 600` on it")),
        }
    }
}

#[cfg(windows)]
mod system {
    use gridvault_windows::security;

    use super::*;

    pub fn make_folder(path: &Path) -> io::Result<()> {
        let missing = Vec::from_iter(path.ancestors().take_while(|folder| *folder != "" && !folder.is_dir()));
        missing.into_iter().rev().try_for_each(|folder| security::create_directory(folder, true))
    }

    /// Windows has no such call. NTFS logs a name with its file.
    pub fn sync_folder(_: &Path) -> io::Result<()> {
        Ok(())
    }

    pub fn create_private(path: &Path) -> io::Result<File> {
        security::create_file(path, true)
    }

    pub fn refuse_if_open(file: &File) -> io::Result<()> {
        let why = "it is a secret, but is open to other users";
        if security::is_private(file)? { Ok(()) } else { Err(io::Error::other(why)) }
    }
}
