//! A leader's part in keeping [trails](gridvault_api::Trail), and the marks of the tokens that have sealed.

use std::sync::Arc;

use gridvault_api::{Error, Homes, Steps};
use gridvault_block::Address;
use gridvault_protocol::{
    clock::MOST_AHEAD_MS,
    manifest::Record,
    state::{Hint, Hints, State, TrailChange},
};
use gridvault_wire::{
    Fault,
    trails::{AddStep, HasSealed, MarkSealer, Marks, NewStep, OweStep, ReadTrail},
};

use crate::leader::Leader;

impl Leader {
    pub async fn read_trail(&self, ReadTrail { by, home, .. }: ReadTrail) -> Result<Steps, Fault> {
        self.map.current()?.access.admits(&by)?;
        Ok(self.confirmed_state_at(home).await?.trails.read(&by, home))
    }

    pub async fn has_sealed(&self, HasSealed { home, .. }: HasSealed) -> Result<Marks, Fault> {
        // A mark is never taken back, so only its absence needs a confirmed term.
        let mut state = self.chain.state().await?;
        if !state.trails.has_sealed(&home) {
            state = self.confirmed_state_at(home).await?;
        }
        Ok(Marks { at_home: state.trails.has_sealed(&home), beside: state.trails.has_sealed(&Homes::beside(home)) })
    }

    pub async fn mark_sealer(&self, MarkSealer { home, .. }: MarkSealer) -> Result<(), Fault> {
        match self.chain.state().await?.trails.has_sealed(&home) {
            true => Ok(()),
            false => self.change_trail(home, TrailChange::Seals(home)).await,
        }
    }

    pub async fn add_step(&self, AddStep { by, home, step, .. }: AddStep) -> Result<(), Fault> {
        let NewStep { step, token, time_ms, may_begin } = step;
        self.map.current()?.access.admits(&by)?;
        let newest_ms = self.confirmed_state_at(home).await?.trails.read(&by, home).0.first().map(|newest| newest.0);
        if newest_ms.is_none() && !may_begin {
            return Ok(());
        }
        // A date that wrong clocks have put ahead must not hide the backups that follow.
        let now_ms = self.clock.steady_ms().await?;
        let time_ms = time_ms.filter(|it| *it <= now_ms.saturating_add(MOST_AHEAD_MS)).unwrap_or_else(|| {
            // A token has one step for each time, and another may be on its way to the log.
            let mut last_ms = self.last_step_ms.lock();
            *last_ms = now_ms.max(newest_ms.unwrap_or(0).max(*last_ms).saturating_add(1));
            *last_ms
        });
        let step = Hint { stem: home, token, time_ms, key: step }.into();
        self.change_trail(home, TrailChange::Step { step, quota_bytes: Hints::quota_bytes(&by) }).await
    }

    pub async fn owe_step(&self, OweStep { by, owed, time_ms, .. }: OweStep) -> Result<(), Fault> {
        self.map.current()?.access.admits(&by)?;
        let (stem, now_ms) = (owed.step.key.address(), self.clock.steady_ms().await?);
        let owed = Hint { stem, token: by.serial, time_ms: time_ms.unwrap_or(now_ms).min(now_ms), key: owed }.into();
        gridvault_protocol::mark("a step that is owed");
        self.change_trail(stem, TrailChange::Owe { owed, quota_bytes: Hints::quota_bytes(&by) }).await
    }

    /// Waits until the term is open, and [`gridvault_protocol::state::Trails::are_behind`].
    pub(crate) async fn state_that_owes_steps(&self) -> Arc<State> {
        self.chain.snapshot_where(|snapshot| snapshot.open && snapshot.state.trails.are_behind()).await.state
    }

    pub(crate) async fn note_progress_of_trails(&self, change: TrailChange) -> Result<(), Fault> {
        self.sequencer.record(Record::Trail(change)).await.map(drop)
    }

    async fn confirmed_state_at(&self, home: Address) -> Result<Arc<State>, Fault> {
        let state = self.chain.confirmed_state().await?;
        if state.prefix.contains(&home) { Ok(state) } else { Err(Fault::Misdirected) }
    }

    async fn change_trail(&self, home: Address, change: TrailChange) -> Result<(), Fault> {
        let (_, state) = self.ready_for_writers().await?;
        if !state.prefix.contains(&home) {
            return Err(Fault::Misdirected);
        }
        // A full disk's reserve is kept for freeing space (R13).
        if self.chain.peers.any_full() {
            return Err(Error::Full.into());
        }
        self.sequencer.record(Record::Trail(change)).await.map(drop)
    }
}
