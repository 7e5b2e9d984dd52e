//! Executing admin commands. Those that change the map go to the active coordinator. Those about tokens, domains and
//! the audit log go to the leaders that store them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use gridvault_api::{
    Act, AdminCommand, AdminReply, AuditEvent, AuditEventId, DomainInfo, Error, Grant, Issued, MAX_AUDIT_EVENTS,
    NewToken, Placement, Result, Serial, TokenKey,
};
use gridvault_platform::Host;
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

use super::{leaderless::Asker, router::Router};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
/// For storing a command's audit event in a chain. Short, since the command has already taken effect, and its reply
/// must not wait for a chain that cannot be written.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(1);
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(3);
/// How many supernodes are asked for their audit events at a time.
const LOGS_AT_ONCE: usize = 32;

/// Executes admin commands for one caller.
pub struct AdminCommands<'a> {
    pub host: &'a dyn Host,
    pub router: &'a Router,
    pub grant: &'a Arc<Grant>,
    pub token_key: Option<&'a TokenKey>,
}

impl AdminCommands<'_> {
    pub async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        match command {
            AdminCommand::CreateToken(token) => self.create_token(token).await,
            AdminCommand::RevokeToken { name, serial } => self.revoke_token(name, serial).await,
            AdminCommand::ListTokens => self.tokens(None).await.map(AdminReply::Tokens),
            AdminCommand::ListDomains => self.domains().await.map(AdminReply::Domains),
            AdminCommand::SetPlacement { domain, placement, .. } => self.set_placement(domain, placement).await,
            AdminCommand::ReadLog { after } => {
                self.router.retries().run(|| self.audit_events(after)).await.map(AdminReply::AuditEvents)
            }
            command @ AdminCommand::Preview { .. } => self.submit(Submit { command, audit_event: None }).await,
            command => self.submit_audited(command).await,
        }
    }

    fn audit_event(&self, command: AdminCommand) -> AuditEvent {
        let id = AuditEventId { time_ms: self.host.wall_clock_ms(), nonce: self.host.random() };
        AuditEvent::new(id, self.grant, Act::Ordered(command))
    }

    /// The command and its audit event enter the map together. The map keeps only the last few audit events, so they
    /// are then stored in a chain, with any earlier events that could not be stored at the time.
    async fn submit_audited(&self, command: AdminCommand) -> Result<AdminReply> {
        let audit_event = self.audit_event(command.clone());
        let earlier = self.router.map.current()?.access.audit_events.clone();
        let reply = self.submit(Submit { command, audit_event: Some(audit_event.clone().into()) }).await?;
        let audit_events = earlier.into_iter().chain([audit_event]).collect();
        let _ = timeout(
            AUDIT_TIMEOUT,
            self.router.ask_leader_of(ADMIN_ADDRESS, |leader| StoreAuditEvents { leader, audit_events }),
        )
        .await;
        Ok(reply)
    }

    async fn submit(&self, request: Submit) -> Result<AdminReply> {
        let coordinators = &self.router.coordinators;
        coordinators.ask_active(&request, COMMAND_TIMEOUT).await.map_err(|error| coordinators.explain(error))
    }

    async fn create_token(&self, token: NewToken) -> Result<AdminReply> {
        let insecure = || Error::Invalid("this grid runs with --insecure, and has no tokens".into());
        let key = self.token_key.ok_or_else(insecure)?;
        token.check()?;
        let audit_event = self.audit_event(AdminCommand::CreateToken(token.clone()));
        let issue = || {
            self.router.ask_leader_of(ADMIN_ADDRESS, |leader| Issue {
                leader,
                token: token.clone(),
                audit_event: audit_event.clone(),
            })
        };
        Ok(AdminReply::Token(key.sign(&self.router.retries().run(issue).await?)))
    }

    /// Returns once every reachable node refuses the token. The other nodes will refuse it before they serve anything
    /// new.
    async fn revoke_token(&self, name: String, serial: Option<Serial>) -> Result<AdminReply> {
        // The name is checked because it goes into the map, in the command's audit event.
        NewToken::check_name(&name)?;
        let serial = match serial {
            Some(serial) => serial,
            None => self.token(&name).await?.grant.serial,
        };
        if serial == self.grant.serial || serial == Grant::authority().serial {
            return Err(Error::Invalid("a token cannot revoke itself; make another administrator first".into()));
        }
        let reply = self.submit_audited(AdminCommand::RevokeToken { name, serial: Some(serial) }).await?;
        let map = self.router.map.current()?;
        let request = AwaitRevocation { grid: map.grid, serial };
        let ask = async |node: NodeId| self.router.rpc.ask(node, &request, REVOCATION_TIMEOUT).await;
        let members = map.nodes.iter().filter(|(_, member)| member.membership != Membership::Forgotten);
        if join_all(members.map(|(node, _)| ask(*node))).await.iter().any(|it| matches!(it, Err(Fault::NotNow(_)))) {
            return Err(Error::Unavailable("a node that is up has not yet learnt of the revocation".into()));
        }
        Ok(reply)
    }

    async fn token(&self, name: &str) -> Result<Issued> {
        self.tokens(Some(name)).await?.pop().ok_or_else(|| Error::NotFound(format!("there is no token named {name}")))
    }

    async fn tokens(&self, name: Option<&str>) -> Result<Vec<Issued>> {
        let read = |leader| ReadTokens { leader, name: name.map(Into::into) };
        Asker::new(self.router, self.grant).ask_about(ADMIN_ADDRESS, read).await
    }

    async fn domains(&self) -> Result<BTreeMap<String, DomainInfo>> {
        let readable = self.grant.readable();
        let read = |leader| ReadDomains { leader, readable };
        let domains = Asker::new(self.router, self.grant).ask_about(ADMIN_ADDRESS, read).await?;
        let map = self.router.map.current()?;
        let describe = |number| DomainInfo { number, placement: map.placement(number) };
        Ok(domains.into_iter().map(|(name, number)| (name, describe(number))).collect())
    }

    async fn set_placement(&self, domain: String, placement: Placement) -> Result<AdminReply> {
        NewToken::check_name(&domain)?;
        let Some(&DomainInfo { number, .. }) = self.domains().await?.get(&domain) else {
            return Err(Error::NotFound(format!(
                "there is no domain named {domain}; `token create --domain` makes one"
            )));
        };
        self.submit_audited(AdminCommand::SetPlacement { domain, number: Some(number), placement }).await
    }

    /// One page of the audit log, merged from the map and from every supernode.
    async fn audit_events(&self, after: AuditEventId) -> Result<Vec<AuditEvent>> {
        let map = self.router.map.current()?;
        let read = |supernode| self.router.ask_leader(supernode, move |leader| ReadAuditEvents { leader, after });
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
