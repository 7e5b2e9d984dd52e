use std::{
    collections::HashMap,
    fs::File,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;

const MAX_OPEN: usize = 512;

pub(crate) struct OpenFile {
    pub file: File,
    /// Written since it was last synced. The kernel may forget a failed write-back once the file is closed.
    pub dirty: AtomicBool,
    /// Whether its name is known to be durable. Locked for the whole of a sync, because the kernel reports a failure
    /// to only one of several syncs that overlap.
    pub name_synced: Mutex<bool>,
    /// A second descriptor, which reads past the kernel's cache, if the file system allows that.
    pub direct: OnceLock<Option<File>>,
    version: AtomicU64,
}

impl OpenFile {
    /// Names its bytes as they are now. No other file has it, nor will this one once it has changed.
    pub fn version(&self) -> u64 {
        self.version.load(SeqCst)
    }

    pub fn note_a_change(&self) {
        self.dirty.store(true, SeqCst);
        self.version.store(new_version(), SeqCst);
    }
}

fn new_version() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, SeqCst)
}

/// The files of a folder that were used last. A file that is in use is never closed, so a name has one entry.
#[derive(Default)]
pub(crate) struct OpenFiles(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// With when each was last used.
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

    /// Returns the file that is already there, if another thread was quicker.
    pub fn insert(&self, name: &str, file: File) -> Arc<OpenFile> {
        let (dirty, name_synced, direct) = Default::default();
        let file = Arc::new(OpenFile { file, dirty, name_synced, direct, version: new_version().into() });
        let Table { files, now } = &mut *self.0.lock();
        files.entry(name.into()).or_insert((file, *now)).0.clone()
    }

    /// The caller should drop it with no lock held: the last close of a removed file frees all its blocks.
    pub fn take(&self, name: &str) -> Option<Arc<OpenFile>> {
        self.0.lock().files.remove(name).map(|(file, _)| file)
    }

    /// Closes files until there is room for another, clean ones first. A dirty one is handed to `sync` beforehand.
    pub fn make_room(&self, sync: impl Fn(&OpenFile)) {
        loop {
            let mut table = self.0.lock();
            if table.files.len() < MAX_OPEN {
                return;
            }
            let unused = table.files.iter().filter(|(_, (file, _))| Arc::strong_count(file) == 1);
            let Some((name, (file, _))) = unused.min_by_key(|(_, (file, used))| (file.dirty.load(SeqCst), *used))
            else {
                return;
            };
            let (name, file) = (name.clone(), file.clone());
            if file.dirty.load(SeqCst) {
                drop(table);
                sync(&file);
            } else {
                table.files.remove(&name);
                drop(table);
            }
        }
    }
}
