//! A cache in memory, whose files can be damaged. The simulator, the fuzzer and tests use it.

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::Mutex;

use super::{Cache, CacheDraft, CacheFile};

/// Clones share their files.
#[derive(Clone, Debug, Default)]
pub struct MemoryCache(Arc<Mutex<BTreeMap<String, Vec<u8>>>>);

impl MemoryCache {
    /// Gives `work` the content of each file, by its name.
    pub fn with_files<T>(&self, work: impl FnOnce(&mut BTreeMap<String, Vec<u8>>) -> T) -> T {
        work(&mut self.0.lock())
    }
}

impl Cache for MemoryCache {
    fn open(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        Ok(Box::new(File(self.0.lock().get(name).ok_or(io::ErrorKind::NotFound)?.clone())))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn CacheDraft>> {
        Ok(Box::new(Draft { cache: self.clone(), name: name.into(), content: Vec::new() }))
    }

    fn extend(&self, old: &str, name: &str) -> io::Result<Box<dyn CacheDraft>> {
        let content = self.0.lock().get(old).ok_or(io::ErrorKind::NotFound)?.clone();
        Ok(Box::new(Draft { cache: self.clone(), name: name.into(), content }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().remove(name);
        Ok(())
    }
}

struct File(Vec<u8>);

impl CacheFile for File {
    fn identity(&self) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn bytes(&self) -> io::Result<u64> {
        Ok(self.0.len() as u64)
    }

    fn read_exact_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        io::Read::read_exact(&mut self.0.get(offset as usize..).unwrap_or_default(), into)
    }
}

struct Draft {
    cache: MemoryCache,
    name: String,
    content: Vec<u8>,
}

impl CacheDraft for Draft {
    fn identity(&self) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn append(&mut self, data: &[u8]) -> io::Result<u64> {
        self.content.extend_from_slice(data);
        Ok((self.content.len() - data.len()) as u64)
    }

    fn publish(self: Box<Self>) -> io::Result<()> {
        self.cache.0.lock().insert(self.name, self.content);
        Ok(())
    }
}
