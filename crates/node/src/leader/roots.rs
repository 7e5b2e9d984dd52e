//! Writing, looking up and listing roots.

use std::sync::Arc;

use gridvault_api::{Error, Grant, Listing, Pace, Root};
use gridvault_protocol::{
    manifest::{Record, Stamp},
    state::{Burden, Outcome, State},
};
use gridvault_wire::{
    Fault,
    leader::{List, LookUp, WriteRoot},
};

use super::Leader;

/// A few hundred requests of each token, in two epochs.
const ROOM_WHEN_FULL_BYTES: u64 = 64 << 10;

/// The root of a backup this large can wait for the beat, as its blocks did, and so can its deletion.
const LARGE_BYTES: u64 = 8 << 20;

impl Leader {
    /// A retry goes through the chain like the first attempt, and the state gives it the same answer (R2).
    pub async fn write_root(self: Arc<Self>, WriteRoot { request, by, .. }: WriteRoot) -> Result<Option<Root>, Fault> {
        let (map, state) = self.ready_for_writers().await?;
        // The gateway may have been cut off from the coordinator.
        map.access.admits(&by)?;
        if !state.prefix.contains(&request.key.address()) {
            return Err(Fault::Misdirected);
        }
        let doomed = state.roots.doomed(&by, &request);
        // A deletion always finds room, and there cannot be more of those than there are roots.
        if let Err(refusal) = self.room_for(&by, &state)
            && (request.retain.is_some() || doomed.is_empty())
        {
            return Ok(state.roots.answer(&request).unwrap_or(Err(refusal))?);
        }
        let retired_bytes = doomed.iter().map(|root| root.bytes).max().unwrap_or(0);
        let meets_a_lock = request.lock.is_some() || doomed.iter().any(|root| root.is_locked(0));
        let witnessed_ms = if meets_a_lock { Some(self.witnessed_time_ms().await?) } else { None };
        if let Some(locked) = doomed.iter().find(|root| root.is_locked(witnessed_ms.unwrap_or(0))) {
            // Or else a locked version could be asked about without end.
            self.room_for(&by, &state).map_err(|_| locked.refusal())?;
        }
        let stamp = Stamp { by, time_ms: self.date_ms().await?, witnessed_ms };
        let bytes = request.retain.as_ref().map_or(retired_bytes, |retain| retain.receipt.subtree.bytes);
        let pace = if bytes >= LARGE_BYTES { Pace::Bulk } else { Pace::Prompt };
        match self.record_at(pace, Record::Root { request: Box::new(request), stamp }).await? {
            Outcome::Rooted(made) => Ok(made),
            Outcome::Refused(error) => Err(error.into()),
            _ => Err(Error::Expired.into()),
        }
    }

    /// Roots live in memory, and on a full disk they eat into the reserve that freeing space depends on (R13).
    fn room_for(&self, by: &Grant, state: &State) -> Result<(), Error> {
        let Burden { root_bytes, request_bytes } = state.roots.burden(by.serial);
        if by.room_bytes.is_some_and(|room| root_bytes.saturating_add(request_bytes) > room) {
            let why = format!("the token {} has used up its room for roots; retire some, or give it more", by.name);
            return Err(Error::Denied(why));
        }
        if self.peers.any_full() && request_bytes > ROOM_WHEN_FULL_BYTES { Err(Error::Full) } else { Ok(()) }
    }

    pub async fn look_up(self: Arc<Self>, LookUp { by, key, version, .. }: LookUp) -> Result<Option<Root>, Fault> {
        self.context.map()?.access.admits(&by)?;
        let state = self.confirmed_state().await?;
        if version.is_none() {
            state.roots.check_unambiguous(&by, &key)?;
        }
        Ok(state.roots.look_up(&by, &key, version).cloned())
    }

    pub async fn list(self: Arc<Self>, List { by, request, .. }: List) -> Result<Listing, Fault> {
        self.context.map()?.access.admits(&by)?;
        Ok(self.confirmed_state().await?.roots.list(&by, &request))
    }

    /// R7: has every root that was acknowledged before the call, by this leader or by any other.
    pub(super) async fn confirmed_state(&self) -> Result<Arc<State>, Fault> {
        let state = self.state().await?;
        self.peers.confirm().await?;
        Ok(state)
    }
}
