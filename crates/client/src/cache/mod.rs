//! The cache, in which a client remembers from one backup to the next how content was cut and named (`docs/cache.md`).
//!
//! It holds only facts about content, and never that a block is stored. Such a fact cannot go stale, and each is
//! authenticated. So a cache that is old, damaged, copied or lost costs only time.
//!
//! This file has what the client asks of the place where the files are kept. `file` and `heap` are their formats.

pub mod file;
pub(crate) mod heap;
mod memory;

use std::{fmt::Debug, io};

pub use memory::MemoryCache;

/// A folder of files that only this user can read or write. Its calls may block, and any may fail.
pub trait Cache: Debug + Send + Sync {
    fn open(&self, name: &str) -> io::Result<Box<dyn CacheFile>>;

    /// Begins a file, which is discarded unless it is published.
    fn create(&self, name: &str) -> io::Result<Box<dyn CacheDraft>>;

    /// The same for a large file, which must take no room from others. Else a cache that is too small for all would keep none.
    fn create_large(&self, name: &str) -> io::Result<Box<dyn CacheDraft>> {
        self.create(name)
    }

    /// Like [`Self::create_large`], but the draft is the file `old` itself, and stays that unless it is published.
    fn extend(&self, old: &str, name: &str) -> io::Result<Box<dyn CacheDraft>>;

    fn remove(&self, name: &str) -> io::Result<()>;
}

pub trait CacheFile: Send + Sync {
    /// Tells the file from its copies, on this machine or another.
    fn identity(&self) -> io::Result<Vec<u8>>;

    fn bytes(&self) -> io::Result<u64>;

    fn read_exact_at(&self, into: &mut [u8], offset: u64) -> io::Result<()>;
}

pub trait CacheDraft: Send {
    /// The [`CacheFile::identity`] that the file will have.
    fn identity(&self) -> io::Result<Vec<u8>>;

    /// Returns the offset of the data. Fails if the cache may take no more room.
    fn append(&mut self, data: &[u8]) -> io::Result<u64>;

    /// Replaces the file of its name.
    fn publish(self: Box<Self>) -> io::Result<()>;
}
