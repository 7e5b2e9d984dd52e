//! Spill files: temporary files for garbage collection rounds and checkpoints whose lists do not fit in memory (R19).
//!
//! A spill file is a draft, so the next mount deletes any that a crash leaves behind.

use std::{io, sync::Arc};

use gridvault_protocol::spill::SpillFile;
use tokio::sync::oneshot;

use super::{FileName, Store, Volume, space::LEFT_BY_CONTAINERS};

/// A spill file. The first write creates it, and it is deleted in the background once this value is dropped.
struct Draft {
    volume: Arc<Volume>,
    name: FileName,
    _in_use: oneshot::Sender<()>,
}

impl Store {
    pub fn spill_file(self: &Arc<Self>) -> impl SpillFile + use<> {
        let (store, name, (_in_use, dropped)) = (self.clone(), self.draft(), oneshot::channel());
        self.host.spawn(async move {
            drop(dropped.await);
            if store.volume.length(name).is_some() {
                drop(store.run(move |volume| volume.remove(name)).await);
                store.measure_space().await;
            }
        });
        Draft { volume: self.volume.clone(), name, _in_use }
    }
}

impl SpillFile for Draft {
    /// Like compaction, garbage collection may take part of the reserve, and leaves the rest for checkpoints and logs
    /// (R13). It also leaves space for a round result that names every block, since a round keeps its spill file until
    /// its result is written.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        let growth = (offset + bytes.len() as u64).saturating_sub(self.volume.length(self.name).unwrap_or(0));
        if growth == 0 {
            return self.volume.write(self.name, offset, bytes).map(|()| true);
        }
        self.volume.measure_space();
        let leaves_space = self.volume.free_bytes_beyond(LEFT_BY_CONTAINERS) >= growth + self.volume.state_bytes();
        let Some(_reservation) = self.volume.reserve(growth, LEFT_BY_CONTAINERS).ok().filter(|_| leaves_space) else {
            gridvault_protocol::mark("a page that has no room to spill");
            return Ok(false);
        };
        self.volume.write(self.name, offset, bytes)?;
        self.volume.measure_space();
        Ok(true)
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.volume.read(self.name, offset, length)
    }
}
