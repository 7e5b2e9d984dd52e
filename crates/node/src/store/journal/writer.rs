//! Writes a segment so that a sync seldom changes its file's length or extents. Such a sync also needs a commit of the file
//! system's own journal, which doubles its cost.
//!
//! So a segment takes over the file of an earlier one, the *spare*, and overwrites it. Its frames have a salt that no earlier
//! frame in the file had, so none of those can pass for its own. Until a disk with slow syncs has a spare, it grows its
//! segment in steps, with zeros ahead. Wherever the file goes on, an [`Entry::Stop`] follows the last group.

use std::io;

use gridvault_protocol::{frame, limits::Limits};

use super::segment::{Entry, SALT_SHIFT, salt_of};
use crate::store::{FileName, Volume, space::LEFT_BY_BATCHES};

/// By default a page is then 4 KiB.
const PAGES_PER_PIECE: usize = 256;
/// The zeros ahead take at most `1 / N` of the space that batches may use.
const SHARE_OF_FREE_SPACE: u64 = 64;

#[derive(Clone, Copy, Default)]
pub(super) struct Writer {
    number: u64,
    /// Where the last group ends.
    pub length: u64,
    /// How far this segment has written the file.
    written: u64,
    /// The draft that becomes its file with the first group.
    pub spare: Option<FileName>,
}

impl Writer {
    pub fn name(&self) -> FileName {
        FileName::Journal(self.number)
    }

    /// The writer of the next segment. A mount's first salt is `random`, so that no backup's data can have frames with it.
    pub fn next(&self, spare: Option<FileName>, random: impl FnOnce() -> u64) -> Self {
        let number = match (spare, salt_of(self.name())) {
            (None, _) => self.number + 1,
            (Some(_), 0) => ((random() >> (SALT_SHIFT + 1)) + 1) << SALT_SHIFT,
            (Some(_), salt) => (salt + 1) << SALT_SHIFT,
        };
        Self { number, spare, ..Self::default() }
    }

    /// Whether appending so many bytes needs a commit of the file system.
    pub fn grows_with(&self, volume: &Volume, bytes: usize) -> bool {
        volume.length(self.name()) < Some(self.length + bytes as u64)
    }

    /// Durably appends a group, whose frames must have this segment's salt.
    pub fn append(self, volume: &Volume, mut group: Vec<u8>, may_pad: bool, limits: &Limits) -> io::Result<Self> {
        let segment = self.name();
        if let Some(spare) = self.spare {
            gridvault_protocol::mark("a segment that overwrites an earlier one");
            volume.rename(spare, segment)?;
        }
        let (end, old_length) = (self.length + group.len() as u64, volume.length(segment).unwrap_or(0));
        // To overwrite a part of a page, the kernel would first read it.
        let page = limits.piece_bytes.div_ceil(PAGES_PER_PIECE) as u64;
        let spare_bytes = volume.free_bytes_beyond(LEFT_BY_BATCHES) / SHARE_OF_FREE_SPACE;
        // Writing a piece takes about as long as the file system's commit, so large groups gain nothing by zeros.
        let has_zeros = may_pad && end >= old_length && group.len() < limits.piece_bytes / 2;
        let ahead = if has_zeros { (2 * end).min(limits.piece_bytes as u64).min(spare_bytes) } else { 0 };
        let most = if has_zeros && spare_bytes >= page { u64::MAX } else { old_length };
        if end < most {
            frame::append_salted(&mut group, &Entry::Stop, salt_of(segment));
            let reach = (self.length + group.len() as u64 + ahead).next_multiple_of(page).min(most);
            if reach > self.written {
                group.resize(group.len().max((reach - self.length) as usize), 0);
            }
        }
        volume.write(segment, self.length, &group)?;
        volume.sync(segment)?;
        Ok(Self { length: end, written: self.written.max(self.length + group.len() as u64), spare: None, ..self })
    }
}
