//! Requests about access: tokens, domains and the audit log.

use std::collections::BTreeMap;

use gridvault_api::{Act, AdminCommand, AuditEvent, Error, Grant, Issued, Role};
use gridvault_block::Domain;
use gridvault_protocol::{
    manifest::Record,
    map::Map,
    state::{ADMIN_ADDRESS, Outcome, State, Tokens, home_of},
};
use gridvault_wire::{
    Fault,
    access::{FreeDomains, Issue, NameDomain, ReadAuditEvents, ReadDomains, ReadTokens, StoreAuditEvents},
};

use crate::leader::Leader;

impl Leader {
    /// Whether the authority has lately revoked a token. If administrators could then make more of their kind, a thief
    /// could make them faster than they are revoked.
    fn is_being_taken_back(&self, map: &Map, state: &State, now_ms: u64) -> bool {
        const LATELY_MS: u64 = 600_000;
        let authority = Grant::authority().serial;
        let in_the_map = map.access.audit_events.iter().filter(|it| it.serial == authority);
        in_the_map.chain(state.roots.audit_events.commands_of(authority)).any(|AuditEvent { id, act, .. }| {
            matches!(act, Act::Ordered(AdminCommand::RevokeToken { .. })) && id.time_ms.abs_diff(now_ms) < LATELY_MS
        })
    }

    /// Issues an access token.
    pub async fn issue(&self, Issue { token, audit_event, .. }: Issue) -> Result<Grant, Fault> {
        self.check_keeps_tokens()?;
        let now_ms = self.clock.date_ms().await?;
        let ((_, state), map) = (self.ready_for_writers().await?, self.map.current()?);
        map.access.admits_author_of(&audit_event)?;
        let is_heir = token.role == Role::Admin && audit_event.serial != Grant::authority().serial;
        if is_heir && self.is_being_taken_back(&map, &state, now_ms) {
            let why = "for ten minutes after `token revoke --authority`, only the authority can make an administrator";
            return Err(Error::Denied(why.into()).into());
        }
        if state.tokens.has_no_room_for_domain(&token, self.limits.domains) {
            return Err(Tokens::full().into());
        }
        let bearer = state.tokens.named(&token.name).map(|issued| issued.grant.serial);
        let revoked = bearer.filter(|serial| map.access.revoked.contains(serial));
        let in_the_way = state.tokens.in_the_way_of(&token, &map.access.revoked);
        if !in_the_way.is_empty() {
            self.sequencer.record(Record::FreeTokens { revoked: in_the_way, domains: Vec::new() }).await?;
        }
        // At random, or a grid that is rolled back would give a lost domain's identity to the next (R23). It has 28 bits,
        // since each entry of the index holds it as a varint.
        let number = Domain((self.host.random() >> 36) as u32);
        match self
            .sequencer
            .record(Record::Issue { token: token.into(), revoked, audit_event: audit_event.into(), number })
            .await?
        {
            Outcome::Issued(grant) => Ok(*grant),
            Outcome::Refused(error) => Err(error.into()),
            _ => Err(Fault::Fenced),
        }
    }

    pub async fn name_domain(&self, NameDomain { name, domain, audit_event, .. }: NameDomain) -> Result<(), Fault> {
        self.check_keeps_tokens()?;
        self.ready_for_writers().await?.0.access.admits_author_of(&audit_event)?;
        match self.sequencer.record(Record::NameDomain { name, domain, audit_event: audit_event.into() }).await? {
            Outcome::Refused(error) => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub async fn read_tokens(&self, request: ReadTokens) -> Result<Vec<Issued>, Fault> {
        self.check_keeps_tokens()?;
        self.answer(request).await
    }

    pub async fn read_domains(&self, request: ReadDomains) -> Result<BTreeMap<String, Domain>, Fault> {
        self.check_keeps_tokens()?;
        self.answer(request).await
    }

    pub async fn idle_domains(&self) -> Result<Vec<Domain>, Fault> {
        self.check_keeps_tokens()?;
        Ok(self.chain.state().await?.tokens.idle_domains(&self.map.current()?.access.revoked))
    }

    pub async fn free_domains(&self, FreeDomains { domains, .. }: FreeDomains) -> Result<(), Fault> {
        self.check_keeps_tokens()?;
        let (map, state) = self.ready_for_writers().await?;
        let grants = state.tokens.all().map(|issued| &issued.grant).filter(|grant| domains.contains(&grant.domain));
        let revoked = grants.map(|grant| grant.serial).filter(|serial| map.access.revoked.contains(serial)).collect();
        self.sequencer.record(Record::FreeTokens { revoked, domains }).await.map(drop)
    }

    pub async fn store_audit_events(
        &self,
        StoreAuditEvents { audit_events, .. }: StoreAuditEvents,
    ) -> Result<(), Fault> {
        if !audit_events.iter().all(|it| self.chain.supernode.prefix.contains(&home_of(it))) {
            return Err(Fault::Misdirected);
        }
        self.ready_for_writers().await?;
        // Any client can cause such an event, and a full disk's reserve is kept for freeing space (R13).
        if self.chain.peers.any_full() && audit_events.iter().any(|it| matches!(it.act, Act::Refused { .. })) {
            return Err(Error::Full.into());
        }
        self.sequencer.record(Record::AuditEvents(audit_events)).await.map(drop)
    }

    pub async fn read_audit_events(
        &self,
        ReadAuditEvents { after, .. }: ReadAuditEvents,
    ) -> Result<Vec<AuditEvent>, Fault> {
        let state = self.chain.confirmed_state().await?;
        Ok(self.host.compute(move || state.roots.audit_events.page(after)).await)
    }

    /// One supernode keeps the tokens and domains of the whole grid. Fails in any other.
    fn check_keeps_tokens(&self) -> Result<(), Fault> {
        if self.chain.supernode.prefix.contains(&ADMIN_ADDRESS) { Ok(()) } else { Err(Fault::Misdirected) }
    }
}
