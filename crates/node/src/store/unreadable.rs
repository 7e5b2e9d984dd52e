//! A disk that needs a part of a file which it cannot read: its identity, a promise or its journal at a mount, or a page
//! that it must change. The errors may pass, so the disk becomes read-only and keeps all that it has (R11).
//!
//! Once enough other disks work, a mount may *give up* that part. The disk then gets a new id, or is rolled back (R8).

use std::io;

use gridvault_protocol::{invariant, limits::Limits, map::DiskId};

use super::{ChainFile, FileName, Reason, Store, Volume, identity, journal, space::LEFT_BY_CONTAINERS};

const COPY: FileName = FileName::Draft(2);
const LINK: FileName = FileName::Draft(3);

impl Store {
    /// Whether a mount could go on without the unreadable part of `file`.
    pub async fn can_do_without(&self, file: FileName) -> bool {
        if !is_copied(file) {
            return file.is_on_no_other_disk();
        }
        self.measure_space().await;
        self.volume.length(file) < Some(self.volume.free_bytes_beyond(LEFT_BY_CONTAINERS))
    }

    /// Whether a mount may find that the errors in `file` have passed. Only a mount knows how much it needs of the disk's own
    /// files.
    pub async fn may_read_again(&self, file: FileName) -> bool {
        file.is_on_no_other_disk() || self.run(move |volume| Ok(volume.reads_again(file))).await == Ok(true)
    }
}

fn is_copied(file: FileName) -> bool {
    matches!(file, FileName::Map | FileName::Chain(_, ChainFile::Log | ChainFile::Container(..)))
}

/// Stops the disk if its recovery would give up what lies in bad sectors.
pub(super) fn stop_before_a_rollback(volume: &Volume, known: Option<DiskId>, limits: &Limits) -> io::Result<()> {
    let unread = if known.is_none() {
        volume.has_bad_sectors(FileName::Identity).then_some((FileName::Identity, "identity"))
    } else if let Some(promise) = identity::unread_promise(volume)? {
        Some((promise, "promises"))
    } else {
        // A replay treats all segments alike, so the first stands for the whole journal.
        journal::has_unread_part(volume, limits)?.then_some((FileName::Journal(0), "journal"))
    };
    if let Some((file, what)) = unread {
        gridvault_protocol::mark("a mount that keeps what it could not read");
        let why = format!("it cannot read all of its {what}, and waits until enough other disks work");
        volume.stop(Reason::Unreadable(file), io::Error::other(why));
    }
    Ok(())
}

/// Runs before the replay, which deletes any drafts that this leaves.
pub(super) fn give_up(volume: &Volume, file: FileName, limits: &Limits) {
    let replaced = match file {
        // The other copy has all that was committed, and this one is allocated anew.
        FileName::Overflow(_) => volume.remove(file),
        _ if is_copied(file) => replace_by_copy(volume, file, limits),
        // The recovery itself does without the disk's own files.
        _ => return,
    };
    // After an error the replay stops the disk as before.
    if replaced.is_ok() {
        gridvault_protocol::mark("a file that is replaced because it cannot be changed");
    }
}

/// The copy has zeros for bad sectors, and is mended like any other bit rot. A container's old file is kept, as a fill keeps it.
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
    let is_kept = !file.is_container() || !volume.side_files(file).is_empty();
    invariant!("R11", is_kept, "{file} would lose the fragments that cannot be read just now");
    volume.install(COPY, file)
}
