//! Failing a read fast when a network partition leaves this gateway with too few of a supernode's peers, so that
//! the client can try another gateway long before each request of the read has timed out in turn.
//!
//! Only unanswered pings count. A holder that answers pings is waited for, however long its disk takes.

use gridvault_api::{Error, Parity};
use gridvault_block::Address;
use gridvault_protocol::{detector::timeouts::PING_EVERY, locate::BlockLocation, map::Slot};
use gridvault_wire::peer::Shard;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::router::{Router, by_supernode};

/// For each block of a read that has been located, how many slots it needs.
#[derive(Default)]
pub struct SlotsNeeded(Mutex<Vec<usize>>);

impl SlotsNeeded {
    pub fn note(&self, places: &[BlockLocation]) {
        let fewest = |place: &BlockLocation| place.copies.iter().map(|copy| copy.payload.fragments_needed()).min();
        *self.0.lock() = places.iter().map(|place| fewest(place).unwrap_or(0)).collect();
    }

    /// A block that has not been located may be coded 8+4.
    fn by(&self, blocks: &[usize]) -> usize {
        let located = self.0.lock();
        blocks.iter().filter_map(|index| located.get(*index).copied()).fold(Parity::Four.data_fragments(), usize::max)
    }
}

/// Returns once some supernode of these blocks has too few slots with a holder that answers this node.
pub async fn until_out_of_reach(router: &Router, addresses: &[Address], needed: &SlotsNeeded) -> Error {
    sleep(PING_EVERY).await;
    let map = router.map.newer_than(0).await;
    let groups = by_supernode(&map, addresses.iter().copied().enumerate()).unwrap_or_default();
    let shards = groups.iter().flat_map(|(supernode, _)| Shard::all_of(supernode));
    let _watches: Vec<_> = shards.map(|shard| router.rpc.watch(shard.holder.node)).collect();

    let answers = |slot: &&Slot| slot.holders().any(|holder| !router.rpc.is_silent(holder.node));
    loop {
        for (supernode, blocks) in &groups {
            let needed = needed.by(blocks);
            if supernode.slots.iter().filter(answers).count() < needed {
                return Error::Unavailable(format!("fewer than {needed} of a supernode's peers answer this gateway"));
            }
        }
        sleep(PING_EVERY / 2).await;
    }
}
