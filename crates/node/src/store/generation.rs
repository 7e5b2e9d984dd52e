//! The highest generation of the map that a rebuild of the registry has reserved on this disk (R8).

use gridvault_protocol::frame;
use gridvault_wire::Fault;

use super::{Edit, FileName, Store};

impl Store {
    /// Returns the highest that had been reserved before. One that has rotted is left to the other disks to remember.
    pub async fn reserve_generation(&self, generation: u64) -> Result<u64, Fault> {
        let _alone = self.reserving.lock().await;
        let bytes = self.run(|volume| volume.read_all(FileName::Generation)).await?;
        let before = frame::decode_either(&bytes).unwrap_or(0);
        self.commit(Edit::replace(FileName::Generation, frame::encode_twice(&generation.max(before)))).await?;
        Ok(before)
    }
}
