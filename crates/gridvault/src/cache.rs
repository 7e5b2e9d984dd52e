//! The folder that holds a client's cache (`docs/cache.md`), and the rules that keep it small.
//!
//! Backups need no lock to share it. Two of one key use one name for their drafts, so the first to end publishes the other's,
//! which that one then completes in place. A file that is cut short is valid, so nobody sees a wrong one meanwhile.

#[cfg_attr(target_os = "linux", path = "cache/linux.rs")]
#[cfg_attr(windows, path = "cache/windows.rs")]
mod folder;

use std::{
    fs::File,
    io::{self, Seek, SeekFrom, Write},
    sync::{Arc, Mutex},
    time::SystemTime,
};

use gridvault_client::{Cache, CacheDraft, CacheFile};
use gridvault_directory::caches::{DRAFT, PUBLISHED};
use gridvault_os::{FileExt, largest_file_bytes};

use self::folder::{Folder, identity};

const MAX_UNUSED_SECONDS: u64 = 31 * 24 * 3600;
/// The cache takes at most this part of the space that would be free without it.
const ONE_IN: u64 = 10;
/// A draft asks for room in steps of this size, or of an eighth of what it has written. Each step lists the folder.
const STEP_BYTES: u64 = 256 << 10;
/// Tells other backup programs to leave the folder out.
const SIGNATURE: &[u8] = b"Signature: 8a477f597d28d172789f06886806bc55\n";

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

impl Folder {
    fn begin(&self, name: &str, is_large: bool) -> io::Result<Box<dyn CacheDraft>> {
        let (published, name) = (format!("{name}{PUBLISHED}"), format!("{name}{DRAFT}"));
        // Mostly there is none.
        let _ = self.unlink(&name);
        let file = self.create_new(&name)?;
        BEGUN.lock().expect("no holder panics").push((self.clone(), name.clone(), file.try_clone()?));
        Ok(Box::new(Draft { folder: self.clone(), name, published, file, is_large, room: 0, appended: 0 }))
    }

    /// Deletes the files that are too old, and then the least recently used until there is room for `wanted` more bytes.
    ///
    /// A large draft gets only what is free of half the room. The other half is for the file that it will replace.
    fn make_room(&self, wanted: u64, draft: &Draft) -> io::Result<()> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let is_replaced = |name: &str| draft.is_large && draft.is_new() && name == draft.published;
        let files = self.files()?.into_iter().filter(|(.., name)| !is_replaced(name));
        let mut files = Vec::from_iter(files.map(|(modified, bytes, name)| (now.abs_diff(modified), bytes, name)));
        files.sort();
        let mut used = files.iter().map(|(_, bytes, _)| bytes).sum::<u64>();
        let allowed = (self.free_bytes()? + used) / ONE_IN / if draft.is_large { 2 } else { 1 };
        for (age, bytes, name) in files.iter().rev().filter(|(.., name)| *name != draft.name) {
            if *age > MAX_UNUSED_SECONDS || (used + wanted > allowed && !draft.is_large) {
                // Another backup may have been quicker.
                let _ = self.unlink(name);
                used -= bytes;
            }
        }
        if used + wanted <= allowed { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }
}

/// A write beyond `ulimit -f` would end the process with a signal.
fn append(mut file: &File, data: &[u8]) -> io::Result<()> {
    match file.stream_position()? + data.len() as u64 <= largest_file_bytes() {
        true => file.write_all(data),
        false => Err(io::ErrorKind::FileTooLarge.into()),
    }
}

impl Cache for Folder {
    fn open(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        Ok(Box::new(Published(self.open_private(&format!("{name}{PUBLISHED}"))?)))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn CacheDraft>> {
        self.begin(name, false)
    }

    fn create_large(&self, name: &str) -> io::Result<Box<dyn CacheDraft>> {
        self.begin(name, true)
    }

    fn extend(&self, old: &str, name: &str) -> io::Result<Box<dyn CacheDraft>> {
        let (published, name) = (format!("{name}{PUBLISHED}"), format!("{old}{PUBLISHED}"));
        let file = self.open_to_append(&name)?;
        // It counts as used even if nothing is added.
        file.set_modified(SystemTime::now())?;
        Ok(Box::new(Draft { folder: self.clone(), name, published, file, is_large: true, room: 0, appended: 0 }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.unlink(&format!("{name}{PUBLISHED}"))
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
        self.folder.rename(&self.name, &self.published)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if self.is_new() {
            self.folder.discard(&self.name, &self.file);
        }
    }
}
