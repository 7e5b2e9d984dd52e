//! The highest generation of the map that a rebuild of the registry has reserved on this disk (R8).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use gridvault_protocol::frame;
use gridvault_wire::Fault;
use tokio::sync::Mutex;

use super::{Edit, FileName, Store, Volume};

pub struct Reservation {
    /// Follows the file, so that a report need not wait for the disk.
    generation: AtomicU64,
    /// Or two rebuilds at once could both be told that a generation is theirs.
    changing: Mutex<()>,
}

impl Reservation {
    /// One that cannot be read is left to the other disks to remember.
    pub fn load(volume: &Volume) -> Self {
        let bytes = volume.read_all(FileName::Generation).unwrap_or_default();
        Self { generation: frame::decode_either::<u64>(&bytes).unwrap_or(0).into(), changing: Mutex::default() }
    }
}

impl Store {
    pub fn reserved_generation(&self) -> u64 {
        self.reservation.generation.load(Relaxed)
    }

    /// Returns the highest that had been reserved before.
    pub async fn reserve_generation(&self, generation: u64) -> Result<u64, Fault> {
        let _alone = self.reservation.changing.lock().await;
        let before = self.reserved_generation();
        if generation > before {
            self.commit(Edit::replace(FileName::Generation, frame::encode_twice(&generation))).await?;
            self.reservation.generation.store(generation, Relaxed);
        }
        Ok(before)
    }
}
