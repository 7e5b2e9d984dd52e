//! A cache file of large values that are seldom read, and that mostly stay from one backup to the next.
//!
//! The values lie end to end, and another file has their [`Place`]s. A backup appends its new values to the last one's heap,
//! and neither reads nor writes the rest. Once a third of a heap is dead, or any of it has been found damaged, the next backup
//! begins a new one and copies what it needs.

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Cache, CacheDraft, CacheFile, file::Keys};
use crate::{Fingerprint, Fingerprinter};

/// Where a value lies. Whatever else may have come to lie there fails its MAC.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Place {
    offset: u64,
    bytes: u32,
    mac: Fingerprint,
}

/// What a backup tells the next of its heap.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    live_bytes: u64,
    /// The live value that lies furthest on. If it can be read, the heap is still the same, and as long.
    last: Option<Place>,
}

impl Usage {
    pub fn count(&mut self, live: Place) {
        self.live_bytes += u64::from(live.bytes);
        self.last = self.last.filter(|last| last.offset > live.offset).or(Some(live));
    }
}

pub struct Heap {
    macs: Fingerprinter,
    old: Option<Box<dyn CacheFile>>,
    draft: Mutex<Option<Box<dyn CacheDraft>>>,
    /// The draft is the old file, so the old places stay valid.
    pub is_extended: bool,
    is_damaged: AtomicBool,
}

impl Heap {
    /// Begins the heap of this `name`, given the name and the usage of the last backup's.
    pub fn open(cache: &dyn Cache, keys: &Keys, name: &str, old_name: &str, usage: Usage) -> io::Result<Self> {
        let (macs, old) = (keys.fingerprinter("heap"), cache.open(old_name).ok());
        let mut heap = Self { macs, old, draft: Mutex::default(), is_extended: false, is_damaged: false.into() };
        heap.is_extended =
            heap.old.as_ref().is_some_and(|old| old.bytes().is_ok_and(|all| all / 3 * 2 < usage.live_bytes))
                && usage.last.is_some_and(|last| heap.checked(last).is_some());
        let draft = if heap.is_extended { cache.extend(old_name, name) } else { cache.create_large(name) }?;
        Ok(Self { draft: Mutex::new(Some(draft)), ..heap })
    }

    /// Reads a value of the last backup.
    pub fn read(&self, place: Place) -> Option<Bytes> {
        let value = self.checked(place);
        self.is_damaged.fetch_or(value.is_none() && self.is_extended, Relaxed);
        value
    }

    fn checked(&self, Place { offset, bytes, mac }: Place) -> Option<Bytes> {
        let mut value = vec![0; bytes as usize];
        self.old.as_ref()?.read_exact_at(&mut value, offset).ok()?;
        (self.macs.of(&value) == mac).then(|| value.into())
    }

    pub fn append(&self, values: &[&[u8]]) -> io::Result<Vec<Place>> {
        if values.is_empty() {
            return Ok(Vec::new());
        }
        let mut end = self.draft.lock().as_mut().ok_or(io::ErrorKind::NotFound)?.append(&values.concat())?;
        let place = |value: &&[u8]| {
            end += value.len() as u64;
            Place { offset: end - value.len() as u64, bytes: value.len() as u32, mac: self.macs.of(value) }
        };
        Ok(values.iter().map(place).collect())
    }

    /// Returns what to tell the next backup, given the `usage` of this one.
    pub fn publish(&self, usage: Usage) -> io::Result<Usage> {
        self.draft.lock().take().ok_or(io::ErrorKind::NotFound)?.publish()?;
        Ok(if self.is_damaged.load(Relaxed) { Usage::default() } else { usage })
    }
}
