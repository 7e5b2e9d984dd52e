//! A disk's note that its rot has cost a block (R10). It is an empty file, named for the scrub pass, so that a restart
//! does not end the look at the disk's other files.

use std::sync::atomic::Ordering::Relaxed;

use super::{FileName, SECTOR_BYTES, Store, Volume};

impl Store {
    /// A note counts until the end of the next pass, which reads every file.
    pub fn is_distrusted(&self, pass: u64) -> bool {
        self.is_distrusted.load(Relaxed) || !self.volume.notes_of_distrust(pass.saturating_sub(1)).is_empty()
    }

    /// A disk that has no room for the note remembers only until it is mounted again.
    pub async fn distrust(&self, pass: u64) {
        if !self.is_distrusted.swap(true, Relaxed) {
            tracing::warn!(disk = self.disk.label(), "rot has made a block unreadable, so all files are verified");
            gridvault_protocol::mark("a distrusted disk");
        }
        let note = FileName::Distrusted(pass);
        let write = move |volume: &Volume| {
            volume.create_empty(note)?;
            volume.notes_of_distrust(0).into_iter().filter(|old| *old < note).try_for_each(|old| volume.remove(old))
        };
        if self.volume.length(note).is_none()
            && let Ok(_reservation) = self.reserve_for_checkpoint(SECTOR_BYTES)
        {
            // A failure is remembered by the volume.
            drop(self.run(write).await);
        }
    }
}

impl Volume {
    fn notes_of_distrust(&self, from_pass: u64) -> Vec<FileName> {
        let mut names = self.names_from(FileName::Distrusted(from_pass));
        names.retain(|name| matches!(name, FileName::Distrusted(_)));
        names
    }
}
