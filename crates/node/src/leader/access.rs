//! A leader's part in access: tokens, the log of audit events, and the time that locks and roots go by.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use gridvault_api::{AuditEvent, Grant, Issued};
use gridvault_block::Domain;
use gridvault_protocol::{
    QUORUM,
    manifest::Record,
    map::Slot,
    state::{ADMIN_ADDRESS, Outcome},
};
use gridvault_wire::{
    Fault,
    access::{Issue, ReadAuditEvents, ReadClock, ReadDomains, ReadTokens, StoreAuditEvents},
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Leader;

const CLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader dates roots by its own clock while that is this close to its peers', as they were no longer ago than this.
const MAX_SKEW: Duration = Duration::from_secs(10);
const WITNESSED_FOR: Duration = Duration::from_secs(60);

/// The time that the peers last told, and when.
#[derive(Default)]
pub struct Witnessed(Mutex<Option<(u64, Instant)>>);

impl Leader {
    pub async fn issue(self: Arc<Self>, Issue { token, audit_event, .. }: Issue) -> Result<Grant, Fault> {
        self.is_office()?;
        let ((_, state), map) = (self.ready_for_writers().await?, self.map.current()?);
        let bearer = state.tokens.named(&token.name).map(|issued| issued.grant.serial);
        let revoked = bearer.filter(|serial| map.access.revoked.contains(serial));
        match self.record(Record::Issue { token: token.into(), revoked, audit_event: audit_event.into() }).await? {
            Outcome::Issued(grant) => Ok(*grant),
            Outcome::Refused(error) => Err(error.into()),
            _ => Err(Fault::Fenced),
        }
    }

    pub async fn read_tokens(self: Arc<Self>, ReadTokens { name, .. }: ReadTokens) -> Result<Vec<Issued>, Fault> {
        self.is_office()?;
        let (state, map) = (self.confirmed_state().await?, self.map.current()?);
        let told = |issued: &Issued| Issued { revoked: map.access.admits(&issued.grant).is_err(), ..issued.clone() };
        Ok(match name {
            Some(name) => state.tokens.named(&name).map(told).into_iter().collect(),
            None => state.tokens.all().map(told).collect(),
        })
    }

    pub async fn read_domains(self: Arc<Self>, request: ReadDomains) -> Result<BTreeMap<String, Domain>, Fault> {
        self.is_office()?;
        let state = self.confirmed_state().await?;
        let seen = state.tokens.domains().filter(|(_, domain)| request.readable.sees(*domain));
        Ok(seen.map(|(name, domain)| (name.to_owned(), domain)).collect())
    }

    pub async fn file_audit_events(
        self: Arc<Self>,
        StoreAuditEvents { audit_events, .. }: StoreAuditEvents,
    ) -> Result<(), Fault> {
        self.is_office()?;
        self.ready_for_writers().await?;
        self.record(Record::AuditEvents(audit_events)).await.map(drop)
    }

    pub async fn read_audit_events(
        self: Arc<Self>,
        ReadAuditEvents { after, .. }: ReadAuditEvents,
    ) -> Result<Vec<AuditEvent>, Fault> {
        let state = self.confirmed_state().await?;
        Ok(self.host.compute(move || state.roots.audit_events.page(after)).await)
    }

    fn is_office(&self) -> Result<(), Fault> {
        if self.supernode.prefix.contains(&ADMIN_ADDRESS) { Ok(()) } else { Err(Fault::Misdirected) }
    }

    /// The date of a root. Expiry goes by it, so one wrong clock must not make tonight's backup the oldest.
    pub(super) async fn date_ms(&self) -> Result<u64, Fault> {
        let own_if_near = |time_ms: u64| {
            Some(self.host.wall_clock_ms()).filter(|own| own.abs_diff(time_ms) <= MAX_SKEW.as_millis() as u64)
        };
        let lately = self.witnessed.0.lock().filter(|(_, at)| at.elapsed() < WITNESSED_FOR);
        let expected_ms = lately.map(|(time_ms, at)| time_ms.saturating_add(at.elapsed().as_millis() as u64));
        if let Some(own_ms) = expected_ms.and_then(own_if_near) {
            return Ok(own_ms);
        }
        let time_ms = self.witnessed_time_ms().await?;
        *self.witnessed.0.lock() = Some((time_ms, Instant::now()));
        Ok(own_if_near(time_ms).unwrap_or(time_ms))
    }

    /// The median of nine peers' clocks. Four may be wrong, in either direction, and it still lies between two that
    /// are right.
    pub(super) async fn witnessed_time_ms(&self) -> Result<u64, Fault> {
        let timeout = self.coordinators.stretched(CLOCK_TIMEOUT);
        let ask = async |slot: &Slot| self.rpc.ask(slot.owner.node, &ReadClock, timeout).await;
        let answers: FuturesUnordered<_> = self.supernode.slots.iter().map(ask).collect();
        let mut clocks: Vec<u64> = answers.filter_map(|answer| ready(answer.ok())).take(QUORUM).collect().await;
        if clocks.len() < QUORUM {
            return Err(Fault::NotNow(format!("a root needs the clocks of {QUORUM} peers, and fewer answer")));
        }
        clocks.sort_unstable();
        Ok(clocks[QUORUM / 2])
    }
}
