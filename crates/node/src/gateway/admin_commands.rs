//! An administrator's orders: those that change the map, and those about tokens and the log.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use gridvault_api::{
    Act, AdminCommand, AdminReply, AuditEvent, AuditEventId, Error, Grant, Issued, MAX_AUDIT_EVENTS, NewToken, Result,
    Serial,
};
use gridvault_protocol::{
    map::{Membership, NodeId},
    state::ADMIN_ADDRESS,
};
use gridvault_wire::{
    Fault,
    access::{AwaitRevocation, Issue, ReadAuditEvents, ReadDomains, ReadTokens, StoreAuditEvents},
    control::Submit,
};
use tokio::time::timeout;

use super::{Gateway, retries::Retries};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
/// The order is in the map by then, which must not have to wait for a chain that cannot be written.
const FILING_TIMEOUT: Duration = Duration::from_secs(1);
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(3);
const LOGS_AT_ONCE: usize = 32;

impl Gateway {
    pub(super) async fn obey(&self, command: AdminCommand) -> Result<AdminReply> {
        match command {
            AdminCommand::CreateToken(token) => self.create_token(token).await,
            AdminCommand::RevokeToken { name, serial } => self.revoke_token(name, serial).await,
            AdminCommand::ListTokens => self.tokens(None).await.map(AdminReply::Tokens),
            AdminCommand::ListDomains => {
                let read = || {
                    self.ask_leader_of(ADMIN_ADDRESS, |leader| ReadDomains { leader, readable: self.grant.readable() })
                };
                Retries::new(self).run(read).await.map(AdminReply::Domains)
            }
            AdminCommand::ReadLog { after } => {
                Retries::new(self).run(|| self.audit_events(after)).await.map(AdminReply::AuditEvents)
            }
            command @ AdminCommand::Preview { .. } => self.submit(Submit { command, audit_event: None }).await,
            command => self.decree(command).await,
        }
    }

    fn audit_event(&self, command: AdminCommand) -> AuditEvent {
        let id = AuditEventId { time_ms: self.host.wall_clock_ms(), nonce: self.host.random() };
        AuditEvent::new(id, &self.grant, Act::Ordered(command))
    }

    /// The order and its audit event enter the map together. The map keeps only the last few audit events, so they are
    /// then filed in a chain, with any that could not be filed in their time.
    async fn decree(&self, command: AdminCommand) -> Result<AdminReply> {
        let audit_event = self.audit_event(command.clone());
        let earlier = self.map.current()?.access.audit_events.clone();
        let admin_reply = self.submit(Submit { command, audit_event: Some(audit_event.clone().into()) }).await?;
        let audit_events = earlier.into_iter().chain([audit_event]).collect();
        let _ = timeout(
            FILING_TIMEOUT,
            self.ask_leader_of(ADMIN_ADDRESS, |leader| StoreAuditEvents { leader, audit_events }),
        )
        .await;
        Ok(admin_reply)
    }

    async fn submit(&self, request: Submit) -> Result<AdminReply> {
        self.coordinators.ask_active(&request, COMMAND_TIMEOUT).await
    }

    async fn create_token(&self, token: NewToken) -> Result<AdminReply> {
        let insecure = || Error::Invalid("this grid runs with --insecure, and has no tokens".into());
        let key = self.token_key.as_ref().ok_or_else(insecure)?;
        token.check()?;
        let audit_event = self.audit_event(AdminCommand::CreateToken(token.clone()));
        let issue = || {
            self.ask_leader_of(ADMIN_ADDRESS, |leader| Issue {
                leader,
                token: token.clone(),
                audit_event: audit_event.clone(),
            })
        };
        Ok(AdminReply::Token(key.sign(&Retries::new(self).run(issue).await?)))
    }

    /// Returns once every node that can be reached refuses the token. The others will before they serve anything new.
    async fn revoke_token(&self, name: String, serial: Option<Serial>) -> Result<AdminReply> {
        // The name goes into the map, with the order's audit event.
        NewToken::check_name(&name)?;
        let serial = match serial {
            Some(serial) => serial,
            None => self.token(&name).await?.grant.serial,
        };
        if serial == self.grant.serial || serial == Grant::authority().serial {
            return Err(Error::Invalid("a token cannot revoke itself; make another administrator first".into()));
        }
        let admin_reply = self.decree(AdminCommand::RevokeToken { name, serial: Some(serial) }).await?;
        let map = self.map.current()?;
        let request = AwaitRevocation { grid: map.grid, serial };
        let ask = async |node: NodeId| self.rpc.ask(node, &request, REVOCATION_TIMEOUT).await;
        let members = map.nodes.iter().filter(|(_, member)| member.membership != Membership::Forgotten);
        if join_all(members.map(|(node, _)| ask(*node))).await.iter().any(|it| matches!(it, Err(Fault::NotNow(_)))) {
            return Err(Error::Unavailable("a node that is up has not yet learnt of the revocation".into()));
        }
        Ok(admin_reply)
    }

    async fn token(&self, name: &str) -> Result<Issued> {
        self.tokens(Some(name)).await?.pop().ok_or_else(|| Error::NotFound(format!("there is no token named {name}")))
    }

    async fn tokens(&self, name: Option<&str>) -> Result<Vec<Issued>> {
        let read = || self.ask_leader_of(ADMIN_ADDRESS, |leader| ReadTokens { leader, name: name.map(Into::into) });
        Retries::new(self).run(read).await
    }

    async fn audit_events(&self, after: AuditEventId) -> Result<Vec<AuditEvent>> {
        let map = self.map.current()?;
        let read = |supernode| self.ask_leader(supernode, move |leader| ReadAuditEvents { leader, after });
        let pages: Vec<_> = map.supernodes.values().map(read).collect();
        let mut pages = stream::iter(pages).buffer_unordered(LOGS_AT_ONCE);
        let mut audit_events: Vec<_> =
            map.access.audit_events.iter().filter(|audit_event| audit_event.id > after).cloned().collect();
        while let Some(page) = pages.next().await {
            audit_events.extend(page?);
            audit_events.sort_by_key(|audit_event| audit_event.id);
            audit_events.dedup();
            audit_events.truncate(MAX_AUDIT_EVENTS);
        }
        Ok(audit_events)
    }
}
