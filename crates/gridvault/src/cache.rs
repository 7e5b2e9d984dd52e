//! The folder that holds a client's cache (`docs/cache.md`), and the rules that keep it small.
//!
//! Backups need no lock to share it. Two of one key use one name for their drafts, so the first to end publishes the other's,
//! which that one then completes in place. A file that is cut short is valid, so nobody sees a wrong one meanwhile.

use std::{
    ffi::CString,
    fs::{self, DirBuilder, File},
    io::{self, Seek, SeekFrom, Write},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::Path,
    sync::{Arc, Mutex},
    time::SystemTime,
};

use gridvault_client::{Cache, CacheDraft, CacheFile};
use gridvault_directory::caches::{self, DRAFT, FOLDER, PUBLISHED, TAG};
use rustix::{
    fs::{AtFlags, CWD, Dir, Mode, OFlags, fstatvfs, openat, renameat, statat, unlinkat},
    process::{Resource, geteuid, getrlimit},
};

const MAX_UNUSED_SECONDS: u64 = 31 * 24 * 3600;
/// The cache takes at most this part of the space that would be free without it.
const ONE_IN: u64 = 10;
/// A draft asks for room in steps of this size, or of an eighth of what it has written. Each step lists the folder.
const STEP_BYTES: u64 = 256 << 10;
/// Tells other backup programs to leave the folder out.
const SIGNATURE: &[u8] = b"Signature: 8a477f597d28d172789f06886806bc55\n";
/// A clone of a virtual machine may differ only in the last, which only root can read.
const MACHINE: [&str; 3] = ["/etc/machine-id", "/proc/sys/kernel/hostname", "/sys/class/dmi/id/product_uuid"];

/// The user's cache, unless there is no place for one.
pub fn of_this_user() -> Option<Arc<dyn Cache>> {
    let folder = Folder::within(&crate::folders::caches()?);
    Some(Arc::new(folder.inspect_err(|error| tracing::debug!(%error, "going on without a cache")).ok()?))
}

/// Each draft that this process has begun, with its folder and name.
static BEGUN: Mutex<Vec<(Folder, String, File)>> = Mutex::new(Vec::new());

/// Call this before the process ends. A job of a backup that has failed may still hold a draft, and would never drop it.
pub fn discard_drafts() {
    BEGUN.lock().expect("no holder panics").drain(..).for_each(|(folder, name, file)| folder.discard(&name, &file));
}

#[derive(Clone, Debug)]
struct Folder(Arc<File>);

impl Folder {
    /// Makes no home folder, and nothing in that of another user, as `sudo` may name.
    fn within(caches: &Path) -> io::Result<Self> {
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
    fn discard(&self, name: &str, draft: &File) {
        let named = statat(&self.0, name, AtFlags::SYMLINK_NOFOLLOW);
        if named.is_ok_and(|named| draft.metadata().is_ok_and(|own| own.ino() == named.st_ino)) {
            let _ = unlinkat(&self.0, name, AtFlags::empty());
        }
    }

    fn open_file(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(openat(&self.0, name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    fn begin(&self, name: &str, is_large: bool) -> io::Result<Box<dyn CacheDraft>> {
        let (published, name) = (format!("{name}{PUBLISHED}"), format!("{name}{DRAFT}"));
        // Mostly there is none.
        let _ = unlinkat(&self.0, &name, AtFlags::empty());
        let file = self.open_file(&name, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY)?;
        BEGUN.lock().expect("no holder panics").push((self.clone(), name.clone(), file.try_clone()?));
        Ok(Box::new(Draft { folder: self.clone(), name, published, file, is_large, room: 0, appended: 0 }))
    }

    /// Deletes the files that are too old, and then the least recently used until there is room for `wanted` more bytes.
    ///
    /// A large draft gets only what is free of half the room. The other half is for the file that it will replace.
    fn make_room(&self, wanted: u64, draft: &Draft) -> io::Result<()> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let mut files = Vec::<(u64, u64, CString)>::new();
        for entry in Dir::read_from(&self.0)? {
            let name = entry?.file_name().to_owned();
            if caches::is_file(name.to_bytes())
                && !(draft.is_large && draft.is_new() && name.to_bytes() == draft.published.as_bytes())
                && let Ok(stat) = statat(&self.0, &name, AtFlags::SYMLINK_NOFOLLOW)
            {
                files.push((now.abs_diff(stat.st_mtime as u64), stat.st_size as u64, name));
            }
        }
        files.sort();
        let (space, mut used) = (fstatvfs(&self.0)?, files.iter().map(|(_, bytes, _)| bytes).sum::<u64>());
        let allowed = (space.f_bavail * space.f_frsize + used) / ONE_IN / if draft.is_large { 2 } else { 1 };
        for (age, bytes, name) in files.iter().rev().filter(|(.., name)| name.to_bytes() != draft.name.as_bytes()) {
            if *age > MAX_UNUSED_SECONDS || (used + wanted > allowed && !draft.is_large) {
                // Another backup may have been quicker.
                let _ = unlinkat(&self.0, name, AtFlags::empty());
                used -= bytes;
            }
        }
        if used + wanted <= allowed { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }
}

/// Whoever can read a file's secret, or plant a file, could hide a change from the backup.
fn private(file: File, forbidden_mode: u32) -> io::Result<File> {
    let about = file.metadata()?;
    let is_private = about.uid() == geteuid().as_raw() && about.mode() & forbidden_mode == 0;
    if is_private { Ok(file) } else { Err(io::Error::other("other users have access to it")) }
}

/// A write beyond `ulimit -f` would end the process with a signal.
fn append(mut file: &File, data: &[u8]) -> io::Result<()> {
    match file.stream_position()? + data.len() as u64 <= getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX) {
        true => file.write_all(data),
        false => Err(io::ErrorKind::FileTooLarge.into()),
    }
}

fn identity(file: &File) -> io::Result<Vec<u8>> {
    let (about, machine) = (file.metadata()?, MACHINE.map(|path| fs::read(path).ok()));
    Ok(format!("{:?}", (machine, about.ino(), about.created().ok())).into_bytes())
}

impl Cache for Folder {
    fn open(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        Ok(Box::new(Published(private(self.open_file(&format!("{name}{PUBLISHED}"), OFlags::RDONLY)?, 0o077)?)))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn CacheDraft>> {
        self.begin(name, false)
    }

    fn create_large(&self, name: &str) -> io::Result<Box<dyn CacheDraft>> {
        self.begin(name, true)
    }

    fn extend(&self, old: &str, name: &str) -> io::Result<Box<dyn CacheDraft>> {
        let (published, name) = (format!("{name}{PUBLISHED}"), format!("{old}{PUBLISHED}"));
        let file = self.open_file(&name, OFlags::APPEND | OFlags::WRONLY)?;
        // It counts as used even if nothing is added.
        file.set_modified(SystemTime::now())?;
        Ok(Box::new(Draft { folder: self.clone(), name, published, file, is_large: true, room: 0, appended: 0 }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.0, format!("{name}{PUBLISHED}"), AtFlags::empty())?)
    }
}

struct Published(File);

impl CacheFile for Published {
    fn identity(&self) -> io::Result<Vec<u8>> {
        identity(&self.0)
    }

    fn bytes(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_exact_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(into, offset)
    }
}

struct Draft {
    folder: Folder,
    name: String,
    published: String,
    file: File,
    is_large: bool,
    /// How much may be appended before the folder is asked again.
    room: u64,
    appended: u64,
}

impl Draft {
    /// Otherwise it extends a published file.
    fn is_new(&self) -> bool {
        self.name.ends_with(DRAFT)
    }
}

impl CacheDraft for Draft {
    fn identity(&self) -> io::Result<Vec<u8>> {
        identity(&self.file)
    }

    fn append(&mut self, data: &[u8]) -> io::Result<u64> {
        let bytes = data.len() as u64;
        if bytes > self.room {
            let step = bytes.max(STEP_BYTES).max(self.appended / 8);
            self.folder.make_room(step, self)?;
            self.room = step;
        }
        (self.room, self.appended) = (self.room - bytes, self.appended + bytes);
        // Another backup may be extending the same file.
        self.file.seek(SeekFrom::End(0))?;
        append(&self.file, data)?;
        Ok(self.file.stream_position()?.saturating_sub(bytes))
    }

    fn publish(self: Box<Self>) -> io::Result<()> {
        Ok(renameat(&self.folder.0, &self.name, &self.folder.0, &self.published)?)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if self.is_new() {
            self.folder.discard(&self.name, &self.file);
        }
    }
}
