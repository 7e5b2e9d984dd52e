//! The node's durable promise to a rebuild of the registry: the highest generation of the map that it has promised.
//!
//! Having promised, the node rejects any map that the rebuild could have missed (R8). Each of its disks keeps a copy.

use std::io;

use gridvault_protocol::frame;
use gridvault_wire::Fault;

use super::{Edit, FileName, Store, Volume};

/// A corrupt file reads as 0, since the node's other disks have the promise too.
pub(super) fn load(volume: &Volume) -> io::Result<u64> {
    Ok(frame::decode_either(&volume.salvage_or_empty(FileName::Generation)?).unwrap_or(0))
}

impl Store {
    pub async fn promised_generation(&self) -> u64 {
        *self.generation.lock().await
    }

    /// Saves a promise. The saved generation only rises, in whatever order the requests reach the disk.
    pub async fn promise_generation(&self, generation: u64) -> Result<(), Fault> {
        let mut saved = self.generation.lock().await;
        if generation > *saved {
            self.commit(Edit::replace(FileName::Generation, frame::encode_twice(&generation))).await?;
            *saved = generation;
        }
        Ok(())
    }
}
