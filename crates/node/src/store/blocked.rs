//! The way out for a disk that has failed because it must change a file inside a page that it cannot read.
//!
//! The file is replaced by a copy with zeros for its bad sectors, which is then mended like any other bit rot. That may roll
//! a log back, so the node asks the same of the other disks as before it goes on without a journal. A container's old
//! file is kept, as a fill keeps it (R11).

use std::io;

use gridvault_protocol::limits::Limits;

use super::{ChainFile, FileName, Store, Volume, space::LEFT_BY_CONTAINERS};

const COPY: FileName = FileName::Draft(2);
const LINK: FileName = FileName::Draft(3);

impl Store {
    /// The file in which a bad sector has blocked a change, if a new mount could get around that.
    pub async fn blocked_file(&self) -> Option<FileName> {
        let file = *self.volume.blocked.get()?;
        self.measure_space().await;
        let fits = self.volume.length(file) < Some(self.volume.free_bytes_beyond(LEFT_BY_CONTAINERS));
        (if is_copied(file) { fits } else { matches!(file, FileName::Journal(_) | FileName::Overflow(_)) })
            .then_some(file)
    }
}

fn is_copied(file: FileName) -> bool {
    matches!(file, FileName::Map | FileName::Chain(_, ChainFile::Log | ChainFile::Container(..)))
}

/// Runs before the replay, which deletes any drafts that this leaves.
pub(super) fn unblock(volume: &Volume, file: FileName, limits: &Limits) -> io::Result<()> {
    match file {
        // The other copy has all that was committed, and this one is allocated anew.
        FileName::Overflow(_) => volume.remove(file),
        _ if is_copied(file) => replace_by_copy(volume, file, limits),
        // The replay sets a segment aside.
        _ => Ok(()),
    }?;
    gridvault_protocol::mark("a file that is replaced because it cannot be changed");
    Ok(())
}

fn replace_by_copy(volume: &Volume, file: FileName, limits: &Limits) -> io::Result<()> {
    volume.drafts().try_for_each(|draft| volume.remove(draft))?;
    for offset in (0..volume.length(file).unwrap_or(0)).step_by(limits.piece_bytes) {
        volume.write(COPY, offset, &volume.salvage(file, offset, limits.piece_bytes)?.bytes)?;
    }
    if !volume.has_bad_sectors(file) {
        return Ok(());
    }
    tracing::warn!(disk = volume.label, %file, "a file is replaced by what can be read of it");
    if file.is_container() {
        volume.link(file, LINK)?;
        volume.install(LINK, volume.next_side_file(file))?;
    }
    volume.install(COPY, file)
}
