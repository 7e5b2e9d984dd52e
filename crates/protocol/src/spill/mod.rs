//! Spilling to disk, for temporary data that may be larger than memory, such as the lists of a garbage collection
//! round.
//!
//! Such data is cut into immutable [`Page`]s. A node keeps pages in memory up to one limit, which all its jobs share,
//! and writes the others to a temporary file. Each job also has buffers, whose sizes are fixed fractions of that limit.
//! Nothing here is durable: a job that cannot read a page back starts again.

mod sorted;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use xxhash_rust::xxh3::xxh3_64;

pub use self::sorted::{Cursor, ListPage, ListWriter, PageRows, SortedList, Sorter, Value};
use crate::{frame::Corrupt, limits::Limits};

/// Buffers are sized as if the limit were at least this, so that each has room for a few rows.
const MIN_WORKING_BYTES: usize = 64 << 10;

/// A temporary file. Its methods block.
pub trait SpillFile: Send + Sync {
    /// Returns false, and writes nothing, if the disk has too little free space.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<bool>;

    fn read(&self, offset: u64, length: usize) -> io::Result<Vec<u8>>;
}

/// What all the workspaces of one node hold in memory.
#[derive(Default)]
pub struct Memory {
    page_bytes: AtomicUsize,
    peak_page_bytes: AtomicUsize,
    peak_buffer_bytes: AtomicUsize,
}

impl Memory {
    /// The peak memory in pages, not counting pages that stayed in memory because a disk was full.
    pub fn peak_page_bytes(&self) -> usize {
        self.peak_page_bytes.load(Relaxed)
    }

    /// The most that any one job ever held in buffers.
    pub fn peak_buffer_bytes(&self) -> usize {
        self.peak_buffer_bytes.load(Relaxed)
    }
}

/// Where one job keeps its pages and buffers. Clones share them. The default has no file, and keeps all in memory.
#[derive(Clone)]
pub struct Workspace(Arc<Shared>);

struct Shared {
    memory: Arc<Memory>,
    limit_bytes: usize,
    buffer_bytes: AtomicUsize,
    file: Box<dyn SpillFile>,
    extents: Mutex<Extents>,
    unreadable: AtomicBool,
}

/// The space in the file. Nearly all pages have one of a few lengths, so a freed extent soon fits another.
#[derive(Default)]
struct Extents {
    end: u64,
    /// Offsets, by length.
    free: BTreeMap<usize, Vec<u64>>,
}

struct NoFile;

impl SpillFile for NoFile {
    fn write(&self, _: u64, _: &[u8]) -> io::Result<bool> {
        Ok(false)
    }

    fn read(&self, _: u64, _: usize) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::NotFound.into())
    }
}

impl Default for Workspace {
    fn default() -> Self {
        Self::new(Arc::default(), Limits::default().spill_after_bytes, NoFile)
    }
}

impl Workspace {
    pub fn new(memory: Arc<Memory>, limit_bytes: usize, file: impl SpillFile + 'static) -> Self {
        let file = Box::new(file);
        let (buffer_bytes, extents, unreadable) = Default::default();
        Self(Arc::new(Shared { memory, limit_bytes, buffer_bytes, file, extents, unreadable }))
    }

    /// What one job's buffers stay below, given the limit on pages.
    pub fn buffer_limit(limit_bytes: usize) -> usize {
        limit_bytes.max(MIN_WORKING_BYTES)
    }

    /// How many items of `item_bytes` fit into one `fraction`th of the buffer limit. At least one does.
    pub fn buffer_items(&self, fraction: usize, item_bytes: usize) -> usize {
        (Self::buffer_limit(self.0.limit_bytes) / fraction / item_bytes).max(1)
    }

    /// Charges a buffer of `bytes` to the job, until the result is dropped.
    pub fn meter(&self, bytes: usize) -> Metered {
        let mut metered = Metered { workspace: self.clone(), bytes: 0 };
        metered.resize(bytes);
        metered
    }

    /// Whether a page could not be read back, so that the job has to start again.
    pub fn has_lost_a_page(&self) -> bool {
        self.0.unreadable.load(Relaxed)
    }

    /// Stores a page: in memory if the node's limit allows, and otherwise in the temporary file.
    pub fn keep(&self, bytes: Vec<u8>) -> io::Result<Page> {
        let (memory, length) = (&self.0.memory, bytes.len());
        let page = |place| Ok(Page { workspace: self.clone(), length, place });
        let fits = |held: usize| Some(held + length).filter(|held| *held <= self.0.limit_bytes);
        if let Ok(before) = memory.page_bytes.fetch_update(Relaxed, Relaxed, fits) {
            memory.peak_page_bytes.fetch_max(before + length, Relaxed);
            return page(Place::Memory { bytes: bytes.into(), counted: true });
        }
        let mut extents = self.extents();
        let freed = extents.free.get_mut(&length).and_then(Vec::pop);
        let offset = freed.unwrap_or(extents.end);
        extents.end += if freed.is_some() { 0 } else { length as u64 };
        // Unlock before writing, since a page may be dropped on a thread that must not block.
        drop(extents);
        if self.0.file.write(offset, &bytes)? {
            crate::mark("a spilled page");
            return page(Place::File { offset, checksum: xxh3_64(&bytes) });
        }
        // The disk is full, so exceed the memory limit: garbage collection must still run, or it would stay full (R13).
        self.extents().free.entry(length).or_default().push(offset);
        page(Place::Memory { bytes: bytes.into(), counted: false })
    }

    fn extents(&self) -> MutexGuard<'_, Extents> {
        self.0.extents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// See [`Workspace::meter`].
pub struct Metered {
    workspace: Workspace,
    bytes: usize,
}

impl Metered {
    pub fn resize(&mut self, bytes: usize) {
        let shared = &self.workspace.0;
        shared.buffer_bytes.fetch_sub(std::mem::replace(&mut self.bytes, bytes), Relaxed);
        shared.memory.peak_buffer_bytes.fetch_max(shared.buffer_bytes.fetch_add(bytes, Relaxed) + bytes, Relaxed);
    }
}

impl Drop for Metered {
    fn drop(&mut self) {
        self.workspace.0.buffer_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// Immutable bytes, in memory or spilled. Dropping the page frees its memory or its place in the file.
pub struct Page {
    workspace: Workspace,
    length: usize,
    place: Place,
}

enum Place {
    /// `counted` says whether the page counts against the node's limit. It does unless a full disk kept it in memory.
    Memory {
        bytes: Arc<[u8]>,
        counted: bool,
    },
    File {
        offset: u64,
        checksum: u64,
    },
}

impl Page {
    pub fn length(&self) -> usize {
        self.length
    }

    pub fn is_spilled(&self) -> bool {
        matches!(self.place, Place::File { .. })
    }

    /// Blocks if the page is spilled.
    pub fn read(&self) -> io::Result<Arc<[u8]>> {
        match &self.place {
            Place::Memory { bytes, .. } => Ok(bytes.clone()),
            Place::File { offset, checksum } => {
                let shared = &self.workspace.0;
                let check = |bytes: Vec<u8>| if xxh3_64(&bytes) == *checksum { Ok(bytes) } else { Err(Corrupt.into()) };
                let bytes = shared.file.read(*offset, self.length).and_then(check);
                bytes.map(Arc::from).inspect_err(|_| {
                    crate::mark("a spilled page that cannot be read");
                    shared.unreadable.store(true, Relaxed);
                })
            }
        }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        match self.place {
            Place::Memory { counted: true, .. } => {
                _ = self.workspace.0.memory.page_bytes.fetch_sub(self.length, Relaxed)
            }
            Place::Memory { counted: false, .. } => {}
            Place::File { offset, .. } => self.workspace.extents().free.entry(self.length).or_default().push(offset),
        }
    }
}
