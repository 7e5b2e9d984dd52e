//! A disk's note of the grid that it belongs to (R8). The saved map says so too, but may rot. The note is an empty file,
//! named for the grid, so no damage to the contents of files makes a disk anonymous.

use std::time::Duration;

use gridvault_protocol::map::GridId;

use super::{FileName, SECTOR_BYTES, Store, Volume};

const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_secs(60);

impl Store {
    /// Returns once the disk has the note, or has failed.
    pub async fn note_grid(&self, grid: GridId) {
        let note = FileName::Grid(grid.0);
        while self.volume.length(note).is_none() && self.volume.failure().is_none() {
            match self.reserve_for_checkpoint(SECTOR_BYTES) {
                // A failure is remembered by the volume.
                Ok(_reservation) => return drop(self.run(move |volume| volume.create_empty(note)).await),
                Err(_) => tokio::time::sleep(LOOK_FOR_ROOM_EVERY).await,
            }
        }
    }
}

impl Volume {
    /// There are several only if one disk has been copied over another.
    pub fn noted_grids(&self) -> Vec<GridId> {
        let grid = |name| if let FileName::Grid(id) = name { Some(GridId(id)) } else { None };
        self.names_from(FileName::Grid(0)).into_iter().filter_map(grid).collect()
    }
}
