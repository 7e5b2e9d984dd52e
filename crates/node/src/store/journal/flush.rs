//! Syncing the files that a segment has touched, on a hard disk that goes on committing.

use std::collections::BTreeSet;

use gridvault_wire::Fault;

use crate::store::{FileName, Store, Work};

/// So many files share a commit of the file system. A drive's own cache takes no more than these before it is emptied.
const FILES_SYNCED_TOGETHER: usize = 16;
/// A turn takes one more file for so many syncs and MiB that the disk has done since the last turn began. So the flush ends
/// before the next segment is full, however large the commits between its turns are.
const WORK_PER_FILE: u64 = 3;

impl Store {
    /// Makes all that has so far been applied to these files durable, in pieces that take turns with the commits.
    pub(super) async fn sync_in_turns(&self, touched: &BTreeSet<FileName>) -> Result<(), Fault> {
        let mut work = self.volume.work();
        for names in Vec::from_iter(touched.iter().copied()).chunks(FILES_SYNCED_TOGETHER) {
            let mut rest = names;
            while !rest.is_empty() {
                let before = std::mem::replace(&mut work, self.volume.work());
                let count = (((work - before) / WORK_PER_FILE) as usize).clamp(1, rest.len());
                let piece = rest[..count].to_vec();
                self.in_turn(Work::Flush, self.run(move |volume| volume.write_out(&piece))).await?;
                rest = &rest[count..];
            }
            // The tails that have grown meanwhile are in the next segment, and would each cost another seek.
            let names = names.to_vec();
            self.in_turn(Work::Flush, self.run(move |volume| volume.sync_without_tails(&names))).await?;
        }
        Ok(())
    }
}
