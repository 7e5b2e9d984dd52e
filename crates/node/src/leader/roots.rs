//! Writing, looking up and listing roots.

use std::sync::Arc;

use gridvault_api::{Error, Listing, Root};
use gridvault_protocol::{
    manifest::Record,
    state::{Outcome, State},
};
use gridvault_wire::{
    Fault,
    leader::{List, LookUp, WriteRoot},
};

use super::Leader;

impl Leader {
    /// A retry goes through the chain like the first attempt, and the state gives it the same answer (R2).
    pub async fn write_root(self: Arc<Self>, WriteRoot { request, .. }: WriteRoot) -> Result<Option<Root>, Fault> {
        let (_, state) = self.ready_for_writers().await?;
        if !state.prefix.contains(&request.key.address()) {
            return Err(Fault::Misdirected);
        }
        let time_ms = self.context.host.wall_clock_ms();
        match self.record(Record::Root { request: Box::new(request), time_ms }).await? {
            Outcome::Rooted(made) => Ok(made),
            Outcome::Conflict => Err(Error::Conflict.into()),
            _ => Err(Error::Expired.into()),
        }
    }

    pub async fn look_up(self: Arc<Self>, LookUp { key, version, .. }: LookUp) -> Result<Option<Root>, Fault> {
        Ok(self.confirmed_state().await?.roots.look_up(&key, version).cloned())
    }

    pub async fn list(self: Arc<Self>, List { request, .. }: List) -> Result<Listing, Fault> {
        Ok(self.confirmed_state().await?.roots.list(&request))
    }

    /// R7: has every root that was acknowledged before the call, by this leader or by any other.
    async fn confirmed_state(&self) -> Result<Arc<State>, Fault> {
        let state = self.state().await?;
        self.peers.confirm().await?;
        Ok(state)
    }
}
