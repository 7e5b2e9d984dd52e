//! The journal's files: what is written to one, and how it is played back after a crash.

use std::{collections::BTreeSet, io};

use gridvault_protocol::frame;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::store::{Edit, FileName, Slab, Volume};

/// One frame of the journal: all the commits that shared a sync.
#[derive(Serialize, Deserialize)]
pub struct Group {
    pub edits: Vec<Edit>,
    pub bypassed: Vec<Bypassed>,
}

#[derive(Serialize, Deserialize)]
pub struct Bypassed {
    name: FileName,
    offset: u64,
    length: u32,
    checksum: u64,
}

impl Bypassed {
    pub fn of(Slab { name, offset, bytes }: &Slab) -> Self {
        Self { name: *name, offset: *offset, length: bytes.len() as u32, checksum: xxh3_64(bytes) }
    }

    /// A file's length is what says that a disk holds fragments, so a slab that was torn must not count in it.
    fn cut_off_if_torn(&self, volume: &Volume) -> io::Result<()> {
        let Some(length) = volume.length(self.name).filter(|length| *length > self.offset) else { return Ok(()) };
        let there = volume.read(self.name, self.offset, (length - self.offset).min(self.length.into()) as usize);
        if let Some(bytes) = there.ok().filter(|bytes| xxh3_64(bytes) == self.checksum) {
            // After a failed sync they may be only in the cache, marked as clean, where no later sync would find them.
            return volume.write(self.name, self.offset, &bytes);
        }
        gridvault_protocol::mark("a torn slab that had bypassed the journal");
        volume.set_length(self.name, self.offset)
    }
}

/// Applies what a crash left in the journal, and empties it.
pub fn replay(volume: &Volume) -> io::Result<()> {
    let segments: Vec<_> = volume.names().into_iter().filter(|name| matches!(name, FileName::Journal(_))).collect();
    let (mut touched, mut last_bypassed) = (BTreeSet::new(), Vec::new());
    for &segment in &segments {
        // A process that was killed may have left frames unsynced. Were the power to fail now, half of one could stay.
        volume.sync(segment)?;
        let bytes = volume.read_all(segment)?;
        let mut rest = &bytes[..];
        // A bad frame is the torn end of the segment. If it is rot instead, this is a disk that has been rolled back.
        while let Ok(Group { edits, bypassed }) = frame::take(&mut rest) {
            last_bypassed = bypassed;
            touched.extend(edits.iter().map(Edit::name));
            edits.iter().try_for_each(|edit| edit.apply(volume))?;
        }
        // Edits past the rot may still be in the machine's cache, where they would pass for durable.
        if !rest.is_empty() {
            touched.extend(volume.names());
        }
    }
    // Those of earlier groups were synced before the next was written.
    last_bypassed.iter().try_for_each(|slab| slab.cut_off_if_torn(volume))?;
    touched.extend(last_bypassed.iter().map(|slab| slab.name).filter(|name| volume.length(*name).is_some()));
    flush(volume, &touched, &segments)
}

/// Makes durable what some segments have touched, and then deletes them.
pub fn flush(volume: &Volume, touched: &BTreeSet<FileName>, segments: &[FileName]) -> io::Result<()> {
    touched.iter().try_for_each(|name| volume.sync(*name))?;
    segments.iter().try_for_each(|segment| volume.remove(*segment))
}
