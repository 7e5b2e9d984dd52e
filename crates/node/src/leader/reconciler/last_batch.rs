//! Reads the last batch of the term before, if that is in doubt, so that commits need not wait for its repair (R10).

use gridvault_api::Serial;
use gridvault_protocol::{health::Event, limits::MAX_MANIFEST_BYTES, state::Damage};
use gridvault_wire::peer::Reach;

use super::Reconciler;
use crate::gather::Purpose;

impl Reconciler {
    /// A reexamination has all 12 owners fill a whole container, among all other background work, and every commit of the
    /// grid would wait for that. This takes one read of nine disks.
    pub(super) async fn read_last_batch(&self) {
        let state = self.chain.snapshot_where(|_| true).await.state;
        let unconfirmed = state.index.damaged().filter(|(_, damage, _)| *damage == Damage::Unconfirmed);
        let locations = Vec::from_iter(unconfirmed.map(|(_, _, entry)| entry.location));
        drop(state);
        // The batches of many terms may have been left undecided.
        let bytes: usize = locations.iter().map(|it| it.payload.compressed_bytes as usize).sum();
        let Some(supernode) = self.chain.in_map().ok().filter(|_| !locations.is_empty() && bytes <= MAX_MANIFEST_BYTES)
        else {
            return;
        };
        let blocks = self.block_reader.gather(&supernode, &locations, Purpose::Client(Reach::Exact, Serial::default()));
        if blocks.await.iter().all(Result::is_ok) {
            gridvault_protocol::mark("a last batch that its leader has read");
            self.reach.handle(Event::LastBatchRead);
        }
    }
}
