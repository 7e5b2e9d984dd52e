//! Executing admin commands. Those that change the map go to the active coordinator. Those about tokens, domains and
//! the audit log go to the leaders that store them.
//!
//! This node may not have heard that the caller's token has been revoked, and nor may a leader. So the coordinator checks
//! the token again, and the answers of leaders are handed out only once nine peers have checked it too.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use gridvault_api::{
    Act, AdminCommand, AdminReply, AuditEvent, AuditEventId, DomainChange, DomainInfo, DomainUsage, Error, Grant,
    Issued, Level, ListRequest, MAX_AUDIT_EVENTS, NewToken, Result, Role, Serial, Setting, Shelf, TokenKey, UsageList,
    check_all_speak,
};
use gridvault_block::Domain;
use gridvault_platform::Host;
use gridvault_protocol::{
    QUORUM,
    state::{ADMIN_ADDRESS, Tokens},
};
use gridvault_wire::{
    Fault,
    access::{
        FreeDomains, Issue, NameDomain, ReadAuditEvents, ReadDomains, ReadIdleDomains, ReadTokens, StoreAuditEvents,
    },
    control::Submit,
    peer::{Shard, Testify},
    usage::AskUsage,
};
use tokio::time::timeout;

use super::{
    in_force::Needed,
    leaderless::Asker,
    list::list_page,
    router::{Router, supernode_of},
    trails::Trails,
};
use crate::leader::clock::{median_of_those_up_ms, median_time_ms, own_if_near, peers_of};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
/// For storing a command's audit event in a chain. Short, since the command has already taken effect, and its reply
/// must not wait for a chain that cannot be written.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(1);
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(3);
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
        let (needed, map) = (command.clone().without_ticket().level(), &self.router.map);
        if needed > Level::OLDEST {
            map.program.check_feature(needed, self.router.newest_map().await?.level)?;
        }
        let reply = match command {
            AdminCommand::ReadUpgrade => return self.read_upgrade().await.map(AdminReply::Upgrade),
            AdminCommand::AnnounceEndpoint { name, program } => return self.announce_endpoint(name, program).await,
            AdminCommand::CreateToken(token) => self.create_token(token).await,
            AdminCommand::ListTokens => self.tokens(None).await.map(AdminReply::Tokens),
            AdminCommand::ListDomains => self.domains().await.map(AdminReply::Domains),
            AdminCommand::ListUsage => Ok(AdminReply::Usage(self.usage_of(self.grant.readable()).await)),
            AdminCommand::ReportJob(report) => return self.report_job(report).await,
            AdminCommand::ReadTrail(trail) => return self.trails().read(&trail).await.map(AdminReply::Steps),
            AdminCommand::BeginPlain { key, is_meant } => {
                return self.trails().begin_plain(&key, is_meant).await.map(AdminReply::HasSealed);
            }
            AdminCommand::ListLeaders => return Ok(AdminReply::Leaders(self.router.map.current()?.leaders_gateways())),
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
            AdminCommand::Sites(command) => self.about_sites(command).await,
            AdminCommand::Set { setting: Setting::Sites(command), ticket } => {
                return self.set_for_sites(command, ticket).await;
            }
            AdminCommand::Set { mut setting, ticket } => {
                if let Setting::Placement { domain, number, .. } | Setting::Domain { domain, number, .. } = &mut setting
                {
                    *number = Some(self.number_of(domain).await?);
                }
                if let Setting::Level { level } = setting {
                    let upgrade = self.read_upgrade().await?;
                    if level > upgrade.level {
                        check_all_speak(level, &upgrade.daemons)?;
                    }
                }
                let mut changed = None;
                if let Setting::Domain { number, changes, .. } = &setting {
                    self.make_way_for(changes).await?;
                    let bans_plain_text = changes.contains(&DomainChange::RequiresSecret(true));
                    changed = number.zip(Some(if bans_plain_text { Needed::AllNodes } else { Needed::Leaders }));
                }
                let reply = self.submit_audited(AdminCommand::Set { setting, ticket }).await?;
                if let Some((domain, needed)) = changed.filter(|_| !matches!(reply, AdminReply::Ticket(_))) {
                    let in_force = self.router.until_settings_hold(needed).await;
                    super::successors::stop_displacements(self.router, domain).await;
                    in_force?;
                }
                return Ok(reply);
            }
            command @ AdminCommand::Preview { .. } => {
                // A preview is not logged. Its event only names the caller, and needs no date.
                return self.submit(Some(self.audit_event_at(0, command.clone())), command).await;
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

    fn trails(&self) -> Trails<'_> {
        Trails { router: self.router, by: self.grant }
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
    pub(super) async fn submit_audited(&self, command: AdminCommand) -> Result<AdminReply> {
        let audit_event = self.audit_event(command.clone().without_ticket()).await?;
        let reply = self.submit(Some(audit_event.clone()), command).await?;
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

    async fn submit(&self, audit_event: Option<AuditEvent>, command: AdminCommand) -> Result<AdminReply> {
        let (coordinators, request) =
            (&self.router.coordinators, Submit { command, audit_event: audit_event.map(Into::into) });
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
        if issued == Err(Tokens::full()) && self.router.retries().run(|| self.free_a_domain()).await? {
            issued = self.router.retries().run(issue).await;
        }
        Ok(AdminReply::Token(key.sign_for(self.router.map.current()?.grid.0, &issued?)))
    }

    /// Removes a domain that has neither a token nor a backup. Returns whether it has found one.
    async fn free_a_domain(&self) -> Result<bool> {
        let idle = self.router.ask_leader_of(ADMIN_ADDRESS, |leader| ReadIdleDomains { leader }).await?;
        let idle = BTreeSet::from_iter(idle);
        let mut named = Vec::from_iter(self.domains().await?.into_iter().filter(|(_, it)| idle.contains(&it.number)));
        for _ in 0..DOMAINS_SEARCHED.min(named.len()) {
            let (name, DomainInfo { number, .. }) = named.swap_remove(self.host.random() as usize % named.len());
            if self.is_empty(number).await? {
                return self.remove_domain(name, number).await.map(|_| true);
            }
        }
        Ok(false)
    }

    /// Takes the salts that `changes` ask for from domains that have been removed, once those have no blocks (R23).
    pub(super) async fn make_way_for(&self, changes: &[DomainChange]) -> Result<()> {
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
    ///
    /// The name goes last, so the command can be repeated until the domain is empty for good.
    async fn remove_domain(&self, name: String, number: Domain) -> Result<AdminReply> {
        let is_named = async || self.domains().await.map(|all| all.get(&name).is_some_and(|it| it.number == number));
        if !is_named().await? {
            return Ok(AdminReply::Done);
        }
        let in_use = Err(Error::Invalid(format!("the domain {name} has a token in force, or a version")));
        let retries = || self.router.retries();
        let is_empty = || retries().run(|| self.is_empty(number));
        let idle =
            retries().run(|| self.router.ask_leader_of(ADMIN_ADDRESS, |leader| ReadIdleDomains { leader })).await?;
        if !idle.contains(&number) || !is_empty().await? {
            return in_use;
        }
        let reply = self.submit_audited(AdminCommand::RemoveDomain { domain: name.clone(), number }).await?;
        self.router.flush_roots().await?;
        // Until just now, an administrator's sync or backup could still write to it.
        if !is_empty().await? {
            return in_use;
        }
        let free = || self.router.ask_leader_of(ADMIN_ADDRESS, |leader| FreeDomains { leader, domains: vec![number] });
        retries().run(free).await?;
        if is_named().await? { in_use } else { Ok(reply) }
    }

    async fn name_domain(&self, name: String, domain: Domain) -> Result<AdminReply> {
        NewToken::check_name(&name)?;
        Grant::clone(self.grant).within(domain)?;
        let command = AdminCommand::NameDomain { domain: name.clone(), number: domain };
        let audit_event = self.audit_event(command.clone()).await?;
        // The name comes last, since nobody repeats this command for a domain that has one. Its leader logs the command.
        if self.router.newest_map().await?.access.removed.contains(&domain) {
            self.submit(None, command).await?;
        }
        self.router.until_settings_hold(Needed::Leaders).await?;
        let request = |leader| NameDomain { leader, name: name.clone(), domain, audit_event: audit_event.clone() };
        self.router.retries().run(|| self.router.ask_leader_of(ADMIN_ADDRESS, request)).await.map(|()| AdminReply::Done)
    }

    async fn is_empty(&self, domain: Domain) -> Result<bool> {
        let within = Grant::clone(self.grant).within(domain)?.into();
        for shelf in [Shelf::Unfinished, Shelf::Versions] {
            let request = ListRequest { all_versions: true, limit: 1, shelf, ..ListRequest::default() };
            let listing = list_page(self.router, &within, &request).await?;
            if !listing.roots.is_empty() || listing.more {
                return Ok(false);
            }
        }
        Ok(true)
    }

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
        self.router.until_revoked(serial).await.map(|()| reply)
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
