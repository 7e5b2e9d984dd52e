//! The catalog of an unfinished backup. It lists the files whose data is stored so far, so the next backup takes them over
//! as it would from a version.

use std::{fmt, io};

use bytes::Bytes;
use futures::stream::BoxStream;
use gridvault_client::{Piece, Trailer};
use parking_lot::Mutex;

use crate::{
    Result,
    hashes::Hashes,
    inventory::State,
    items::{Item, Items},
    pieces::{self, Sender},
    readings::Readings,
    spooled::Spooler,
};

pub(crate) struct SoFar {
    pub metadata: Bytes,
    /// The tree before any file was read. Its unchanged files lie in the first `reused_bytes` of the stream.
    pub items: Items,
    pub reused_bytes: u64,
    pub hashes: Hashes,
    /// The first round, which reads all but a few stragglers.
    pub readings: Mutex<Readings>,
}

impl Trailer for SoFar {
    fn after(&self, stored_bytes: u64, offset: u64) -> (Bytes, BoxStream<'static, io::Result<Piece>>) {
        let (sender, pieces) = pieces::channel();
        // Otherwise the trailer fails. It would lack unchanged files, which the next backup would then have to read.
        if stored_bytes >= self.reused_bytes {
            let (items, readings, catalog) =
                (self.items.clone(), self.readings.lock().clone(), Spooler::new(self.hashes.clone()));
            tokio::task::spawn_blocking(move || send(items, &readings, catalog, stored_bytes, offset, sender));
        }
        (self.metadata.clone(), pieces)
    }
}

fn send(
    items: Items,
    readings: &Readings,
    mut catalog: Spooler,
    stored_bytes: u64,
    offset: u64,
    sender: Sender,
) -> Result<()> {
    readings.apply(items, |path, Item { mut entry, seen }| {
        let is_stored = seen.state == State::Kept
            && entry.file().is_some_and(|file| file.range().end <= stored_bytes || file.data_bytes() == 0);
        if is_stored || entry.is_directory() {
            entry.modified.make_possible();
            catalog.push(&entry);
            catalog.hashes.push(path, &entry, seen.hash.as_ref());
        }
    })?;
    sender.end_with(catalog.finish(offset, []))
}

impl fmt::Debug for SoFar {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("SoFar").finish_non_exhaustive()
    }
}
