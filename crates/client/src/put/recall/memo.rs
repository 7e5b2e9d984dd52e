//! One backup's use of the [cache](crate::cache): it looks content up in last night's file, and writes tonight's.

use std::{io, sync::Arc};

use gridvault_api::{Key, Root};
use gridvault_block::Address;
use parking_lot::Mutex;

use super::file_names::files_for;
use crate::{
    Cache, Client, Fingerprint, Fingerprinter,
    cache::file::{Keys, Reader, Record, Writer},
    fingerprint::new_secret,
    sealer::Sealer,
};

pub(crate) struct Memo {
    cache: Arc<dyn Cache>,
    windows: Fingerprinter,
    whole_leaves: Fingerprinter,
    reader: Option<Mutex<Reader>>,
    writer: Mutex<Option<Writer>>,
    /// The file of an earlier key of the same series, whose place tonight's takes.
    superseded: Option<String>,
}

/// What the cache says of some content.
#[derive(Clone, Copy)]
pub(crate) enum Recall {
    Known(Record),
    New(Fingerprint),
}

impl Recall {
    /// The record of this leaf, which is named only if it is new.
    pub fn record(self, leaf: &[u8], name: impl FnOnce(&[u8]) -> Address) -> Record {
        match self {
            Self::Known(record) => record,
            Self::New(fingerprint) => Record { fingerprint, bytes: leaf.len() as u32, name: name(leaf), packed: None },
        }
    }
}

impl Memo {
    /// Reads the file of `key`, or else that of the first of its `bases` that has one.
    pub async fn open(client: &Client, cache: Arc<dyn Cache>, sealer: &Sealer, key: &Key, bases: &[Root]) -> Self {
        let name = |key: &Key| sealer.name(key.as_str().as_bytes()).to_string();
        let earlier = files_for(key, bases, name);
        let (own, secret, rules) = (name(key), new_secret(&*client.host), sealer.rules());
        let open = move || {
            let read = |name: &str| or_without(cache.open(name).and_then(|file| Reader::new(file, &rules)));
            let found = earlier.into_iter().find_map(|(name, is_older)| Some((read(&name)?, is_older.then_some(name))));
            let (reader, superseded) = found.unzip();
            let keys = reader.as_ref().map_or_else(|| Keys::new(secret, &rules), |reader| reader.keys.clone());
            Self {
                windows: keys.fingerprinter("window"),
                whole_leaves: keys.fingerprinter("whole leaf"),
                reader: reader.map(Mutex::new),
                writer: Mutex::new(or_without(cache.create(&own).and_then(|draft| Writer::new(draft, keys)))),
                superseded: superseded.flatten(),
                cache,
            }
        };
        client.host.compute(open).await
    }

    /// Whether an earlier backup has left a file.
    pub fn knows_the_stream(&self) -> bool {
        self.reader.is_some()
    }

    /// For all the bytes that decide where their first leaf ends.
    pub fn recall_window(&self, window: &[u8]) -> Recall {
        self.recall(self.windows.of(window), |bytes| (1..window.len() + 1).contains(&bytes))
    }

    /// For a leaf whose end is known.
    pub fn recall_leaf(&self, leaf: &[u8]) -> Recall {
        self.recall(self.whole_leaves.of(leaf), |bytes| bytes == leaf.len())
    }

    fn recall(&self, fingerprint: Fingerprint, fits: impl Fn(usize) -> bool) -> Recall {
        let record = self.reader.as_ref().and_then(|reader| reader.lock().find(fingerprint));
        record.filter(|record| fits(record.bytes as usize)).map_or(Recall::New(fingerprint), Recall::Known)
    }

    pub fn remember(&self, records: Vec<Record>) {
        if let Some(writer) = &mut *self.writer.lock() {
            records.into_iter().for_each(|record| writer.push(record));
        }
    }

    /// Call this once the grid has taken all leaves. It checks their names, so a name that bad memory has spoilt fails one
    /// backup, and is not remembered.
    pub fn publish(&self) {
        let published = self.writer.lock().take().and_then(|writer| or_without(writer.publish(())));
        if let Some(name) = published.and(self.superseded.as_ref()) {
            or_without(self.cache.remove(name));
        }
    }
}

pub(crate) fn or_without<T>(outcome: io::Result<T>) -> Option<T> {
    outcome.inspect_err(|error| tracing::debug!(%error, "going on without a file of the cache")).ok()
}
