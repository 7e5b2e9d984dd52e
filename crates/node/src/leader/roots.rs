//! Writing, looking up and listing roots.

use std::sync::Arc;

use gridvault_api::{Error, Listing, Pace, Root};
use gridvault_protocol::{
    manifest::{Record, Stamp},
    state::{Outcome, State},
};
use gridvault_wire::{
    Fault,
    leader::{List, LookUp, WriteRoot},
};

use super::Leader;

/// The root of a backup this large can wait for the beat, as its blocks did, and so can its deletion.
const LARGE_BYTES: u64 = 8 << 20;

impl Leader {
    /// A retry gets the same answer as the first attempt (R2).
    pub async fn write_root(self: Arc<Self>, WriteRoot { request, by, .. }: WriteRoot) -> Result<Option<Root>, Fault> {
        let (map, state) = self.ready_for_writers().await?;
        // The gateway may have been cut off from the coordinator.
        map.access.admits(&by)?;
        if !state.prefix.contains(&request.key.address()) {
            return Err(Fault::Misdirected);
        }
        let deleted_bytes = state.roots.doomed(&by, &request).next().map_or(0, |root| root.bytes);
        let meets_a_lock =
            request.lock.is_some() || request.held_until_ms > 0 || state.roots.first_locked(&by, &request, 0).is_some();
        let witnessed_ms = if meets_a_lock { Some(self.witnessed_time_ms().await?) } else { None };
        let stamp = Stamp { by, time_ms: self.date_ms().await?, witnessed_ms };
        let bytes = request.retain.as_ref().map_or(deleted_bytes, |retain| retain.receipt.subtree.bytes);
        let pace = if bytes >= LARGE_BYTES { Pace::Bulk } else { Pace::Prompt };
        let outcome = match state.roots.screen_on_arrival(&request, &stamp, state.epoch(), self.peers.any_full()) {
            Ok(()) => self.record_at(pace, Record::Root { request: Box::new(request), stamp }).await?,
            // R7: like a lookup, this answer has no batch to show that the term has not ended.
            Err(outcome) => self.peers.confirm().await.map(|()| *outcome)?,
        };
        match outcome {
            Outcome::Rooted(made) => Ok(made),
            Outcome::Refused(error) => Err(error.into()),
            _ => Err(Error::Expired.into()),
        }
    }

    pub async fn look_up(self: Arc<Self>, LookUp { by, key, version, .. }: LookUp) -> Result<Option<Root>, Fault> {
        self.map.current()?.access.admits(&by)?;
        let state = self.confirmed_state().await?;
        if version.is_none() {
            state.roots.check_unambiguous(&by, &key)?;
        }
        Ok(state.roots.look_up(&by, &key, version).cloned())
    }

    pub async fn list(self: Arc<Self>, List { by, request, max_bytes, .. }: List) -> Result<Listing, Fault> {
        self.map.current()?.access.admits(&by)?;
        Ok(self.confirmed_state().await?.roots.list(&by, &request, max_bytes as usize))
    }

    /// R7: has every root that was acknowledged before the call, by this leader or by any other.
    pub(super) async fn confirmed_state(&self) -> Result<Arc<State>, Fault> {
        let state = self.state().await?;
        self.peers.confirm().await?;
        Ok(state)
    }
}
