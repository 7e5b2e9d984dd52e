//! Evidence of the order in which roots of different keys were written, which no wall clock can spoil.

use gridvault_block::Epoch;

/// Ends a root's metadata, if its writer records it. Epochs order all roots, but only to some hours. Uptimes order
/// exactly those that one machine wrote without a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteOrder {
    /// The latest epoch that the writer knew.
    pub epoch: Epoch,
    /// A random number that the writer's machine drew when it started.
    pub boot: u64,
    pub uptime_ms: u64,
}

const MAGIC: &[u8; 8] = b"\0gvorder";

impl WriteOrder {
    pub fn encode(&self) -> Vec<u8> {
        [*MAGIC, self.epoch.0.to_le_bytes(), self.boot.to_le_bytes(), self.uptime_ms.to_le_bytes()].concat()
    }

    /// Splits metadata into what comes before its write order, and that order.
    pub(crate) fn split(metadata: &[u8]) -> (&[u8], Option<Self>) {
        let Some((before, last)) = metadata.split_last_chunk::<32>() else { return (metadata, None) };
        match *last.as_chunks().0 {
            [magic, epoch, boot, uptime_ms] if magic == *MAGIC => {
                let [epoch, boot, uptime_ms] = [epoch, boot, uptime_ms].map(u64::from_le_bytes);
                (before, Some(Self { epoch: Epoch(epoch), boot, uptime_ms }))
            }
            _ => (metadata, None),
        }
    }
}
