//! A leader's part in access: tokens, the log of deeds, and the time that locks go by.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use gridvault_api::{Deed, Grant, Issued};
use gridvault_protocol::{
    QUORUM,
    manifest::Record,
    map::Slot,
    state::{OFFICE, Outcome},
};
use gridvault_wire::{
    Fault,
    access::{FileDeeds, Issue, ReadClock, ReadDeeds, ReadTokens},
};

use super::Leader;

const CLOCK_PATIENCE: Duration = Duration::from_secs(2);

impl Leader {
    pub async fn issue(self: Arc<Self>, Issue { token, deed, .. }: Issue) -> Result<Grant, Fault> {
        self.is_office()?;
        let ((_, state), map) = (self.ready_for_writers().await?, self.context.map()?);
        let bearer = state.tokens.named(&token.name).map(|issued| issued.grant.serial);
        let revoked = bearer.filter(|serial| map.access.revoked.contains(serial));
        match self.record(Record::Issue { token: token.into(), revoked, deed: deed.into() }).await? {
            Outcome::Issued(grant) => Ok(*grant),
            Outcome::Refused(error) => Err(error.into()),
            _ => Err(Fault::Fenced),
        }
    }

    pub async fn read_tokens(self: Arc<Self>, ReadTokens { name, .. }: ReadTokens) -> Result<Vec<Issued>, Fault> {
        self.is_office()?;
        let (state, map) = (self.confirmed_state().await?, self.context.map()?);
        let told = |issued: &Issued| Issued { revoked: map.access.admits(&issued.grant).is_err(), ..issued.clone() };
        Ok(match name {
            Some(name) => state.tokens.named(&name).map(told).into_iter().collect(),
            None => state.tokens.all().map(told).collect(),
        })
    }

    pub async fn file_deeds(self: Arc<Self>, FileDeeds { deeds, .. }: FileDeeds) -> Result<(), Fault> {
        self.is_office()?;
        self.ready_for_writers().await?;
        self.record(Record::Deeds(deeds)).await.map(drop)
    }

    pub async fn read_deeds(self: Arc<Self>, ReadDeeds { after, .. }: ReadDeeds) -> Result<Vec<Deed>, Fault> {
        let state = self.confirmed_state().await?;
        Ok(self.context.host.compute(move || state.roots.deeds.page(after)).await)
    }

    fn is_office(&self) -> Result<(), Fault> {
        if self.supernode.prefix.contains(&OFFICE) { Ok(()) } else { Err(Fault::Misdirected) }
    }

    /// The median of nine peers' clocks. Four may be wrong, in either direction, and it still lies between two that
    /// are right.
    pub(super) async fn witnessed_time_ms(&self) -> Result<u64, Fault> {
        let ask = async |slot: &Slot| self.context.ask(slot.owner.node, &ReadClock, CLOCK_PATIENCE).await;
        let answers: FuturesUnordered<_> = self.supernode.slots.iter().map(ask).collect();
        let mut clocks: Vec<u64> = answers.filter_map(|answer| ready(answer.ok())).take(QUORUM).collect().await;
        if clocks.len() < QUORUM {
            return Err(Fault::NotNow(format!("a lock needs the clocks of {QUORUM} peers, and fewer answer")));
        }
        clocks.sort_unstable();
        Ok(clocks[QUORUM / 2])
    }
}
