//! The requests that a leader answers for clients, which reach it through a gateway.
//!
//! A request that only reads is answered from a snapshot of the chain's state. A request that changes the state is
//! proposed to the sequencer, and is answered once it is durable on all 12 peers (R2).

mod access;
mod blocks;
mod roots;
mod trails;

use std::sync::Arc;

use gridvault_protocol::{map::Map, state::State};
use gridvault_wire::Fault;
use tokio::time::timeout;

use super::{Leader, chain::OPENING_TIMEOUT, sequencer::not_writable};

impl Leader {
    /// Waits until all 12 peers have joined the term, and the reconciler has found out which containers are out of
    /// reach. Until then the leader can neither commit a write nor tell whether a block is safely stored.
    async fn ready_for_writers(&self) -> Result<(Arc<Map>, Arc<State>), Fault> {
        self.open_after(self.reach.until_known()).await
    }

    /// Waits for `first`, and then until all 12 peers have joined the term.
    async fn open_after(&self, first: impl Future<Output = ()>) -> Result<(Arc<Map>, Arc<State>), Fault> {
        self.budget.yield_to_clients();
        let ready = async {
            first.await;
            self.chain.snapshot_where(|snapshot| snapshot.open).await
        };
        let snapshot = timeout(OPENING_TIMEOUT, ready).await;
        Ok((self.map.current()?, snapshot.map_err(|_| not_writable())?.state))
    }
}
