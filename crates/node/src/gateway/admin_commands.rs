//! Executing admin commands. Those that change the map go to the active coordinator. Those about tokens, domains and
//! the audit log go to the leaders that store them.
//!
//! This node may not have heard that the caller's token has been revoked, and nor may a leader. So the coordinator checks
//! the token again, and the answers of leaders are handed out only once nine peers have checked it too.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use gridvault_api::{
    Act, AdminCommand, AdminReply, AuditEvent, AuditEventId, DomainChange, DomainInfo, DomainUsage, Error, Grant,
    Issued, ListRequest, MAX_AUDIT_EVENTS, NewToken, Result, Role, Serial, Setting, TokenKey, UsageList,
};
use gridvault_block::Domain;
use gridvault_platform::Host;
use gridvault_protocol::{
    QUORUM,
    map::{Membership, NodeId},
    state::{ADMIN_ADDRESS, Tokens},
};
use gridvault_wire::{
    Fault, Request,
    access::{
        AwaitMap, AwaitRevocation, FreeDomains, Issue, NameDomain, ReadAuditEvents, ReadDomains, ReadIdleDomains,
        ReadTokens, StoreAuditEvents,
    },
    control::{SavedMap, Submit},
    peer::{Shard, Testify},
    usage::AskUsage,
};
use tokio::time::timeout;

use super::{
    leaderless::Asker,
    list::list_page,
    router::{Router, supernode_of},
};
use crate::leader::clock::{median_of_those_up_ms, median_time_ms, own_if_near, peers_of};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
/// For storing a command's audit event in a chain. Short, since the command has already taken effect, and its reply
/// must not wait for a chain that cannot be written.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(1);
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(3);
/// How often the nodes are asked whether they have saved a revocation. Each time they wait for their disks.
const REVOCATION_POLLS: usize = 4;
/// How many supernodes are asked for their audit events at a time.
const LOGS_AT_ONCE: usize = 32;
/// How many domains without a token are searched for backups, when a new token finds no room.
const DOMAINS_SEARCHED: usize = 32;

/// Executes admin commands for one caller.
pub struct AdminCommands<'a> {
    pub host: &'a dyn Host,
    pub router: &'a Router,
    pub grant: &'a Arc<Grant>,
    pub token_key: Option<&'a TokenKey>,
}

impl AdminCommands<'_> {
    pub async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        let reply = match command {
            AdminCommand::CreateToken(token) => self.create_token(token).await,
            AdminCommand::ListTokens => self.tokens(None).await.map(AdminReply::Tokens),
            AdminCommand::ListDomains => self.domains().await.map(AdminReply::Domains),
            AdminCommand::ListUsage => Ok(AdminReply::Usage(self.usage_of(self.grant.readable()).await)),
            AdminCommand::ReportJob(report) => return self.report_job(report).await,
            AdminCommand::ListJobs => self.last_night().await.map(AdminReply::Jobs),
            AdminCommand::Expect { name, serial, every, was_set_ms } => {
                self.expect(name, serial, every, was_set_ms).await
            }
            AdminCommand::ListExpectations => self.expectations().await.map(AdminReply::Expectations),
            AdminCommand::DismissJob { serial, domain, key, through_ms } => {
                self.dismiss_job(serial, domain, key, through_ms).await
            }
            AdminCommand::ReadLog { after } => {
                self.router.retries().run(|| self.audit_events(after)).await.map(AdminReply::AuditEvents)
            }
            AdminCommand::RevokeToken { name, serial } => return self.revoke_token(name, serial).await,
            AdminCommand::RemoveDomain { domain, number } => self.remove_domain(domain, number).await,
            AdminCommand::NameDomain { domain, number } => self.name_domain(domain, number).await,
            AdminCommand::Set { mut setting, ticket } => {
                if let Setting::Placement { domain, number, .. } | Setting::Domain { domain, number, .. } = &mut setting
                {
                    *number = Some(self.number_of(domain).await?);
                }
                if let Setting::Domain { changes, .. } = &setting {
                    self.make_way_for(changes).await?;
                }
                let changed = if let Setting::Domain { number, .. } = &setting { *number } else { None };
                let reply = self.submit_audited(AdminCommand::Set { setting, ticket }).await?;
                if let Some(domain) = changed.filter(|_| !matches!(reply, AdminReply::Ticket(_))) {
                    self.until_in_force().await?;
                    super::successors::stop_displacements(self.router, domain).await;
                }
                return Ok(reply);
            }
            command @ AdminCommand::Preview { .. } => {
                // A preview is not logged. Its event only names the caller, and needs no date.
                return self.submit(self.audit_event_at(0, command.clone()), command).await;
            }
            command if command.setting().is_some() => {
                let why =
                    "this command needs a ticket, since a late copy of it could undo a later one; send it in a `set`";
                return Err(Error::Invalid(why.into()));
            }
            command => return self.submit_audited(command).await,
        }?;
        // Afterwards, so that a token whose secret is handed out was listed before its maker's revocation returned.
        self.router.retries().run(|| self.confirm_caller()).await?;
        Ok(reply)
    }

    /// Succeeds once nine of the peers that keep the tokens admit the caller. A revocation returns only when fewer would.
    async fn confirm_caller(&self) -> Result<()> {
        let map = self.router.map.current()?;
        let supernode = supernode_of(&map, &ADMIN_ADDRESS)?;
        let ask = async |shard: Shard| {
            let testify = Testify { shard, start: supernode.start, by: self.grant.clone() };
            self.router
                .rpc
                .ask(shard.holder.node, &testify, self.router.coordinators.stretched(REVOCATION_TIMEOUT))
                .await
        };
        let owners = Shard::all_of(supernode).filter(|shard| shard.is_owners(supernode));
        let (mut answers, mut missing) = (owners.map(ask).collect::<FuturesUnordered<_>>(), QUORUM);
        while (1..=answers.len()).contains(&missing) {
            match answers.next().await {
                Some(Ok(_)) => missing -= 1,
                Some(Err(Fault::Refused(revoked))) => return Err(revoked),
                _ => {}
            }
        }
        let too_few = || Error::Unavailable(format!("fewer than {QUORUM} of the peers that keep the tokens answer"));
        (missing == 0).then_some(()).ok_or_else(too_few)
    }

    pub(super) async fn audit_event(&self, command: AdminCommand) -> Result<AuditEvent> {
        // Commands about tokens need nine of these peers anyway. The others are needed most in an outage.
        let is_about_a_token = matches!(command, AdminCommand::CreateToken(_) | AdminCommand::RevokeToken { .. });
        Ok(self.audit_event_at(date_of_an_event_ms(self.host, self.router, is_about_a_token).await?, command))
    }

    fn audit_event_at(&self, time_ms: u64, command: AdminCommand) -> AuditEvent {
        let id = AuditEventId { time_ms, nonce: self.host.random() };
        AuditEvent::new(id, self.grant, Act::Ordered(command))
    }

    /// The command and its audit event enter the map together. The event is then stored in a chain, so that gateways with
    /// an older map show it too. If that fails, the coordinator will store it.
    async fn submit_audited(&self, command: AdminCommand) -> Result<AdminReply> {
        let audit_event = self.audit_event(command.clone().without_ticket()).await?;
        let reply = self.submit(audit_event.clone(), command).await?;
        // Nothing has changed, so there is nothing to log.
        if let AdminReply::Ticket(_) = reply {
            return Ok(reply);
        }
        let audit_events = vec![audit_event.with_result(&reply)];
        let _ = timeout(
            AUDIT_TIMEOUT,
            self.router.ask_leader_of(ADMIN_ADDRESS, |leader| StoreAuditEvents { leader, audit_events }),
        )
        .await;
        Ok(reply)
    }

    async fn submit(&self, audit_event: AuditEvent, command: AdminCommand) -> Result<AdminReply> {
        let (coordinators, request) =
            (&self.router.coordinators, Submit { command, audit_event: Some(audit_event.into()) });
        coordinators.ask_active(&request, COMMAND_TIMEOUT).await.map_err(|error| coordinators.explain(error))
    }

    async fn create_token(&self, mut token: NewToken) -> Result<AdminReply> {
        let insecure = || Error::Invalid("this grid runs with --insecure, and has no tokens".into());
        let key = self.token_key.ok_or_else(insecure)?;
        token.check()?;
        token.room_bytes = token.room_bytes.or((token.role != Role::Admin).then_some(NewToken::USUAL_ROOM_BYTES));
        let token = key.blind(self.grant.serial, token);
        let audit_event = self.audit_event(AdminCommand::CreateToken(token.clone())).await?;
        let issue = || {
            self.router.ask_leader_of(ADMIN_ADDRESS, |leader| Issue {
                leader,
                token: token.clone(),
                audit_event: audit_event.clone(),
            })
        };
        let mut issued = self.router.retries().run(issue).await;
        if issued == Err(Tokens::full()) && self.router.retries().run(|| self.free_domains()).await? {
            issued = self.router.retries().run(issue).await;
        }
        Ok(AdminReply::Token(key.sign_for(self.router.map.current()?.grid.0, &issued?)))
    }

    /// Gives up the names of some domains that have neither a token nor a backup. Returns whether it has found any.
    async fn free_domains(&self) -> Result<bool> {
        let mut idle = self.router.ask_leader_of(ADMIN_ADDRESS, |leader| ReadIdleDomains { leader }).await?;
        let mut domains = Vec::new();
        for _ in 0..DOMAINS_SEARCHED.min(idle.len()) {
            let domain = idle.swap_remove(self.host.random() as usize % idle.len());
            domains.extend(self.is_empty(domain).await?.then_some(domain));
        }
        if domains.is_empty() {
            return Ok(false);
        }
        self.router.ask_leader_of(ADMIN_ADDRESS, |leader| FreeDomains { leader, domains }).await.map(|()| true)
    }

    /// Takes the salts that `changes` ask for from domains that have been removed, once those have no blocks (R23).
    async fn make_way_for(&self, changes: &[DomainChange]) -> Result<()> {
        if changes.contains(&DomainChange::Reset) {
            return Err(Error::Invalid("only a removed domain is reset".into()));
        }
        let map = self.router.map.current()?;
        for (holder, settings) in Vec::from_iter(map.domains.iter()) {
            let is_in_the_way =
                settings.other_salts.iter().any(|salt| changes.contains(&DomainChange::CopiesOf(*salt)));
            if !is_in_the_way || self.domains().await?.values().any(|info| info.number == holder) {
                continue;
            }
            let usage = self.usage_of(holder).await;
            if !usage.complete {
                return Err(Error::Unavailable(
                    "not every supernode has told what a removed domain still holds".into(),
                ));
            }
            if usage.of(holder) != DomainUsage::default() {
                return Err(Error::Invalid(
                    "a removed domain still has blocks of those copies; run `gridvault gc` on this grid first".into(),
                ));
            }
            let (domain, changes) = (String::new(), vec![DomainChange::Reset]);
            self.submit_audited(AdminCommand::SetDomain { domain, number: Some(holder), changes }).await?;
        }
        Ok(())
    }

    /// Not complete if no coordinator answers.
    async fn usage_of(&self, domain: Domain) -> UsageList {
        let standing = self.router.coordinators.ask_active(&AskUsage { domain, exact: true }, COMMAND_TIMEOUT).await;
        standing.map(|standing| standing.usage).unwrap_or_default()
    }

    /// Succeeds too if the domain is gone already. A new domain gets a new number, so a late copy of the command does nothing.
    async fn remove_domain(&self, name: String, number: Domain) -> Result<AdminReply> {
        if self.domains().await?.get(&name).is_none_or(|info| info.number != number) {
            return Ok(AdminReply::Done);
        }
        let retries = || self.router.retries();
        let idle =
            retries().run(|| self.router.ask_leader_of(ADMIN_ADDRESS, |leader| ReadIdleDomains { leader })).await?;
        if !idle.contains(&number) || !retries().run(|| self.is_empty(number)).await? {
            return Err(Error::Invalid(format!("the domain {name} has a token in force, or a version")));
        }
        let reply = self.submit_audited(AdminCommand::RemoveDomain { domain: name, number }).await?;
        let free = || self.router.ask_leader_of(ADMIN_ADDRESS, |leader| FreeDomains { leader, domains: vec![number] });
        retries().run(free).await.map(|()| reply)
    }

    async fn name_domain(&self, name: String, domain: Domain) -> Result<AdminReply> {
        NewToken::check_name(&name)?;
        Grant::clone(self.grant).within(domain)?;
        let audit_event = self.audit_event(AdminCommand::NameDomain { domain: name.clone(), number: domain }).await?;
        let request = |leader| NameDomain { leader, name: name.clone(), domain, audit_event: audit_event.clone() };
        self.router.retries().run(|| self.router.ask_leader_of(ADMIN_ADDRESS, request)).await.map(|()| AdminReply::Done)
    }

    async fn is_empty(&self, domain: Domain) -> Result<bool> {
        let within = Grant::clone(self.grant).within(domain)?.into();
        let request = ListRequest { all_versions: true, limit: 1, ..ListRequest::default() };
        list_page(self.router, &within, &request).await.map(|listing| listing.roots.is_empty() && !listing.more)
    }

    /// Returns once every reachable node refuses the token, and so many of the peers that keep the tokens have saved that
    /// on a disk that no other node can [confirm](Self::confirm_caller) it, and no rebuild of the registry can miss it.
    async fn revoke_token(&self, name: String, serial: Option<Serial>) -> Result<AdminReply> {
        // The name is checked because it goes into the map, in the command's audit event.
        NewToken::check_name(&name)?;
        let (stated, serial) = (serial, self.token(&name).await?.grant.serial);
        if let Some(Serial(stated)) = stated.filter(|stated| *stated != serial) {
            return Err(Error::NotFound(format!("the token named {name} does not have the serial number {stated}")));
        }
        if serial == self.grant.serial {
            return Err(Error::Invalid("a token cannot revoke itself; make another administrator first".into()));
        }
        let reply = self.submit_audited(AdminCommand::RevokeToken { name, serial: Some(serial) }).await?;
        // Slow disks are waited for here, since each retry by the client is one more entry in the audit log.
        for _ in 0..REVOCATION_POLLS {
            if self.is_revocation_saved(serial).await? {
                return Ok(reply);
            }
        }
        Err(Error::Unavailable("most peers that keep the tokens may not have saved the revocation".into()))
    }

    /// Returns once every node in reach goes by the coordinator's present map. One that is out of reach leads no supernode
    /// for long, and leaders enforce a domain's rules too.
    async fn until_in_force(&self) -> Result<()> {
        let Router { map, coordinators, .. } = self.router;
        let newer = coordinators.ask_active(&SavedMap { asker: map.acceptor() }, COMMAND_TIMEOUT).await?;
        let newest = newer.map_or_else(|| map.current(), Ok)?;
        self.await_everywhere(AwaitMap { grid: newest.grid, version: newest.version }, "setting").await.map(drop)
    }

    /// Each member's answer. Fails if one that is up has not got the map with this `news`.
    async fn await_everywhere(
        &self,
        request: impl Request<Reply = ()>,
        news: &str,
    ) -> Result<BTreeMap<NodeId, Result<(), Fault>>> {
        let map = self.router.map.current()?;
        let ask = async |node: NodeId| (node, self.router.rpc.ask(node, &request, REVOCATION_TIMEOUT).await);
        let members = map.nodes.iter().filter(|(_, member)| member.membership != Membership::Forgotten);
        let answers = BTreeMap::from_iter(join_all(members.map(|(node, _)| ask(*node))).await);
        if answers.values().any(|answer| matches!(answer, Err(Fault::NotNow(_)))) {
            return Err(Error::Unavailable(format!("a node that is up has not yet learnt of the {news}")));
        }
        Ok(answers)
    }

    /// Fails if a node that is up still admits the token.
    async fn is_revocation_saved(&self, serial: Serial) -> Result<bool> {
        let request = AwaitRevocation { grid: self.router.map.current()?.grid, serial };
        let answers = self.await_everywhere(request, "revocation").await?;
        let map = self.router.map.current()?;
        let keepers = supernode_of(&map, &ADMIN_ADDRESS)?.slots.iter().map(|slot| slot.owner.node);
        Ok(keepers.filter(|node| answers.get(node) != Some(&Ok(()))).count() < QUORUM)
    }

    pub(super) async fn token(&self, name: &str) -> Result<Issued> {
        self.tokens(Some(name)).await?.pop().ok_or_else(|| Error::NotFound(format!("there is no token named {name}")))
    }

    pub(super) async fn tokens(&self, name: Option<&str>) -> Result<Vec<Issued>> {
        let read = |leader| ReadTokens { leader, name: name.map(Into::into) };
        Asker::new(self.router, self.grant).ask_about(ADMIN_ADDRESS, read).await
    }

    pub(super) async fn domains(&self) -> Result<BTreeMap<String, DomainInfo>> {
        let readable = self.grant.readable();
        let read = |leader| ReadDomains { leader, readable };
        let domains = Asker::new(self.router, self.grant).ask_about(ADMIN_ADDRESS, read).await?;
        let map = self.router.map.current()?;
        let describe = |number| DomainInfo {
            number,
            placement: map.placement(number),
            settings: map.domains.of(number).shown_to(self.grant),
        };
        Ok(domains.into_iter().map(|(name, number)| (name, describe(number))).collect())
    }

    async fn number_of(&self, domain: &str) -> Result<Domain> {
        NewToken::check_name(domain)?;
        let unknown =
            || Error::NotFound(format!("there is no domain named {domain}; `token create --domain` makes one"));
        self.domains().await?.get(domain).map(|info| info.number).ok_or_else(unknown)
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

/// The caller chooses the gateway, so one node's wrong clock must not hide a command in the log's past.
pub async fn date_of_an_event_ms(host: &dyn Host, router: &Router, needs_a_quorum: bool) -> Result<u64> {
    let Router { map, coordinators, rpc, .. } = router;
    let read = || async {
        let peers = peers_of(supernode_of(&*map.current()?, &ADMIN_ADDRESS)?);
        Ok(match needs_a_quorum {
            true => Some(median_time_ms(rpc, coordinators, &peers).await?),
            false => median_of_those_up_ms(rpc, &peers).await,
        })
    };
    let median_ms = router.retries().run(read).await?;
    Ok(median_ms.filter(|median_ms| own_if_near(host, *median_ms).is_none()).unwrap_or_else(|| host.wall_clock_ms()))
}
