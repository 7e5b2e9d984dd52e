//! An LRU cache of a folder's open file descriptors.

use std::{
    collections::HashMap,
    fs::File,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
};

use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;

/// Dirty files do not count, since closing one would take a sync. The journal's flushes bound their number.
const MAX_CLEAN: usize = 512;
/// The caches of a process together take one part in this many of its descriptors. Sockets and dirty files need the rest.
const FRACTION_OF_LIMIT: u64 = 4;

static CACHES: AtomicUsize = AtomicUsize::new(0);

pub(crate) struct OpenFile {
    pub file: File,
    /// The file has been written since it was last synced. The kernel may forget a failed write-back once the file is
    /// closed.
    pub dirty: AtomicBool,
    /// Whether the file's name is known to be durable. The lock is held throughout a sync, because the kernel reports a
    /// failure to only one of several overlapping syncs.
    pub name_synced: Mutex<bool>,
}

/// The most recently used files of a folder. A file that is in use is never closed, so each name has at most one entry.
pub(crate) struct OpenFiles(Mutex<Table>);

impl Default for OpenFiles {
    fn default() -> Self {
        CACHES.fetch_add(1, SeqCst);
        Self(Mutex::default())
    }
}

impl Drop for OpenFiles {
    fn drop(&mut self) {
        CACHES.fetch_sub(1, SeqCst);
    }
}

#[derive(Default)]
struct Table {
    /// Each file, with the value of `now` when it was last used.
    files: HashMap<String, (Arc<OpenFile>, u64)>,
    now: u64,
}

impl OpenFiles {
    pub fn get(&self, name: &str) -> Option<Arc<OpenFile>> {
        let Table { files, now } = &mut *self.0.lock();
        let (file, used) = files.get_mut(name)?;
        *now += 1;
        *used = *now;
        Some(file.clone())
    }

    /// Adds a file. If another thread has added that name first, its file is returned instead.
    pub fn insert(&self, name: &str, file: File) -> Arc<OpenFile> {
        let file = Arc::new(OpenFile { file, dirty: AtomicBool::default(), name_synced: Mutex::default() });
        let Table { files, now } = &mut *self.0.lock();
        files.entry(name.into()).or_insert((file, *now)).0.clone()
    }

    /// Removes a file from the cache. Drop it with no lock held: the last close of a deleted file frees all its blocks,
    /// which is slow.
    pub fn take(&self, name: &str) -> Option<Arc<OpenFile>> {
        self.0.lock().files.remove(name).map(|(file, _)| file)
    }

    /// Forgets all files. Each is closed once it is no longer in use.
    pub fn clear(&self) {
        let _closed_without_the_lock = std::mem::take(&mut self.0.lock().files);
    }

    /// Closes the least recently used clean files, until another fits.
    pub fn evict(&self) {
        let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
        let most = MAX_CLEAN.min((limit / FRACTION_OF_LIMIT) as usize / CACHES.load(SeqCst));
        let files = &mut self.0.lock().files;
        while files.len() >= most {
            // A file that nobody holds cannot become dirty meanwhile.
            let clean =
                || files.iter().filter(|(_, (file, _))| Arc::strong_count(file) == 1 && !file.dirty.load(SeqCst));
            let oldest = clean().min_by_key(|(_, (_, used))| *used).filter(|_| clean().count() >= most);
            let Some(name) = oldest.map(|(name, _)| name.clone()) else { return };
            files.remove(&name);
        }
    }
}
