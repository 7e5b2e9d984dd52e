//! The highest generation of the map that this disk's node has promised to a rebuild of the registry (R8).

use std::io;

use gridvault_protocol::frame;
use gridvault_wire::Fault;

use super::{Edit, FileName, Store, Volume};

/// A promise that has rotted is left to the other disks to remember.
pub(super) fn load(volume: &Volume) -> io::Result<u64> {
    Ok(frame::decode_either(&volume.salvage_or_empty(FileName::Generation)?).unwrap_or(0))
}

impl Store {
    pub async fn promised_generation(&self) -> u64 {
        *self.generation.lock().await
    }

    /// The saved promise only rises, in whatever order the requests reach the disk.
    pub async fn promise_generation(&self, generation: u64) -> Result<(), Fault> {
        let mut saved = self.generation.lock().await;
        if generation > *saved {
            self.commit(Edit::replace(FileName::Generation, frame::encode_twice(&generation))).await?;
            *saved = generation;
        }
        Ok(())
    }
}
