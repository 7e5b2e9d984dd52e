//! Holding clients back while checkpoints are not keeping up with the log (R19).
//!
//! Checkpoints run under the background budget and writes do not, so without this a log could grow until the disks were
//! full. The grid's own records are never held back: they grow with the state, and not with what clients send.

use gridvault_protocol::manifest::Record;
use gridvault_wire::Fault;

use super::{Leader, batch::Item};

impl Leader {
    /// Refuses clients' items, with an error that says to retry, while the log is over its limit.
    pub(super) fn check_backlog(&self, items: &[Item]) -> Result<(), Fault> {
        let (log_bytes, max_bytes) = self.backlog();
        let is_held = |item: &Item| match item {
            // A deletion may be what makes room for the checkpoint, so deletions go on for as long again.
            Item::Record(Record::Root { request, .. }) if request.retain.is_none() && request.delete.is_some() => {
                log_bytes / 2 > max_bytes
            }
            Item::Block { .. } | Item::Record(Record::Root { .. } | Record::Touch { .. }) => true,
            Item::Record(_) => false,
        };
        if log_bytes > max_bytes && items.iter().any(is_held) {
            gridvault_protocol::mark("a write that is held back for a checkpoint");
            let why = "a supernode's checkpoint has fallen behind its writes; a larger `gridvault budget` speeds it up";
            return Err(Fault::NotNow(why.into()));
        }
        Ok(())
    }

    /// Whether the log is half way to its limit.
    pub(super) fn is_checkpoint_overdue(&self) -> bool {
        let (log_bytes, max_bytes) = self.backlog();
        log_bytes > max_bytes / 2
    }

    /// The length of the log on the leader's own disk, and its limit.
    fn backlog(&self) -> (u64, u64) {
        let (log_bytes, checkpoint) = self.disk.state_reader.log_size(self.supernode.prefix);
        let least_bytes = self.map.current().map_or(0, |map| map.settings.checkpoint_after_bytes);
        (log_bytes, checkpoint.max_log_bytes(least_bytes, &self.limits))
    }
}
