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
        Ok(Box::new(File::open(self, name)?))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn CacheDraft>> {
        Ok(Box::new(Draft { cache: self.clone(), name: name.into(), content: Vec::new() }))
    }

    fn extend(&self, old: &str, name: &str) -> io::Result<Box<dyn CacheDraft>> {
        Ok(Box::new(Extension { old: File::open(self, old)?, name: name.into() }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().remove(name);
        Ok(())
    }
}

/// Whichever file has this name at the moment. To its reader, one that has been replaced looks damaged.
struct File {
    cache: MemoryCache,
    name: String,
}

impl File {
    fn open(cache: &MemoryCache, name: &str) -> io::Result<Self> {
        let file = Self { cache: cache.clone(), name: name.into() };
        file.bytes().map(|_| file)
    }

    fn with_content<T>(&self, work: impl FnOnce(&mut Vec<u8>) -> io::Result<T>) -> io::Result<T> {
        work(self.cache.0.lock().get_mut(&self.name).ok_or(io::ErrorKind::NotFound)?)
    }
}

impl CacheFile for File {
    fn identity(&self) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn bytes(&self) -> io::Result<u64> {
        self.with_content(|content| Ok(content.len() as u64))
    }

    fn read_exact_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        self.with_content(|content| io::Read::read_exact(&mut content.get(offset as usize..).unwrap_or_default(), into))
    }
}

fn append(content: &mut Vec<u8>, data: &[u8]) -> io::Result<u64> {
    content.extend_from_slice(data);
    Ok((content.len() - data.len()) as u64)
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
        append(&mut self.content, data)
    }

    fn publish(self: Box<Self>) -> io::Result<()> {
        self.cache.0.lock().insert(self.name, self.content);
        Ok(())
    }
}

struct Extension {
    old: File,
    name: String,
}

impl CacheDraft for Extension {
    fn identity(&self) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn append(&mut self, data: &[u8]) -> io::Result<u64> {
        self.old.with_content(|content| append(content, data))
    }

    fn publish(self: Box<Self>) -> io::Result<()> {
        let mut files = self.old.cache.0.lock();
        let content = files.remove(&self.old.name).ok_or(io::ErrorKind::NotFound)?;
        files.insert(self.name, content);
        Ok(())
    }
}
