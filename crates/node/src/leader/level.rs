//! Takes a supernode to the grid's level (R26).
//!
//! A program refuses a disk that bears a level which it lacks. So no record of a level may reach a disk before that mark,
//! or an old program would take the record for rot, and drop the log.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use gridvault_api::Level;
use gridvault_protocol::manifest::Record;
use gridvault_wire::{Fault, levels::AwaitLevel, peer::Shard};

use super::Leader;

const TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);

impl Leader {
    pub(super) async fn follow_level(self: Arc<Self>) {
        loop {
            let own = self.open_state().await.level;
            let level = self.map.wait_until(|map| map.level > own).await.level;
            if self.take_level(level).await.is_err() {
                tokio::time::sleep(PAUSE).await;
            }
        }
    }

    async fn take_level(&self, level: Level) -> Result<(), Fault> {
        // The term has no successor in a map of this level. So the peers of every later term must save such a map to join.
        self.chain.in_map()?;
        let ask = async |Shard { holder, .. }| self.rpc.ask(holder.node, &AwaitLevel { holder, level }, TIMEOUT).await;
        try_join_all(self.chain.peers.shards.map(ask)).await?;
        self.sequencer.record(Record::Level(level)).await?;
        gridvault_protocol::mark("a supernode that takes a new level");
        Ok(())
    }
}
