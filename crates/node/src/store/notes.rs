//! Notes of what a disk must still know once its saved map has rotted: its grid (R8), and the cuts that it has heeded
//! (R20). A note is an empty file, so no damage to the contents of files reaches it.

use std::{mem::discriminant, time::Duration};

use gridvault_protocol::map::GridId;

use super::{FileName, SECTOR_BYTES, Store, Volume};

const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_secs(60);

impl Store {
    /// Returns once the disk has the note, in place of any other of its kind, or has failed.
    pub async fn keep_note(&self, note: FileName) {
        let write = move |volume: &Volume| {
            volume.create_empty(note)?;
            let mut others = volume.names_from(FileName::Grid(0)).into_iter().filter(|other| *other != note);
            others.try_for_each(|it| if discriminant(&it) == discriminant(&note) { volume.remove(it) } else { Ok(()) })
        };
        while self.volume.length(note).is_none() && self.volume.failure().is_none() {
            match self.reserve_for_checkpoint(SECTOR_BYTES) {
                // A failure is remembered by the volume.
                Ok(_reservation) => return drop(self.run(write).await),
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
