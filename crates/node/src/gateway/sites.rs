//! The commands about another site: twins, the marks of syncs, and what a sync asks in order to skip a domain.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, future::try_join3, stream};
use gridvault_api::{
    AdminCommand, AdminReply, DomainChange, Error, Following, Grant, Issued, JobRecord, JobReport, MAX_KEY_BYTES,
    NewToken, Result, Role, Serial, Setting, SiteCommand, Sites, SyncMark, Ties, Twin,
};
use gridvault_block::Domain;
use gridvault_protocol::{
    last_night::records_of,
    state::{ADMIN_ADDRESS, JobChange, JobPart, SiteChange},
};
use gridvault_wire::jobs::{ReadFingerprints, ReadFollowed, ReadSites};

use super::{admin_commands::AdminCommands, in_force::Needed, leaderless::Asker, successors::stop_displacements};

const CALLS_AT_ONCE: usize = 64;

impl AdminCommands<'_> {
    pub async fn about_sites(&self, command: SiteCommand) -> Result<AdminReply> {
        match command {
            SiteCommand::Pair { name, serial, twin } => self.pair(name, serial, twin).await,
            SiteCommand::Read => self.sites_as_shown().await.map(AdminReply::Sites),
            SiteCommand::NoteSync(marks) => self.note_sync(marks).await,
            SiteCommand::ListFingerprints => self.fingerprints().await.map(AdminReply::Fingerprints),
            SiteCommand::ListJobs => self.jobs_of_twins().await.map(AdminReply::JobRecords),
            SiteCommand::CopyJobs(records) => self.copy_jobs(records).await,
            SiteCommand::Follow(following) => self.follow(following).await,
            SiteCommand::ReadTies => self.ties().await.map(AdminReply::Ties),
            SiteCommand::Suspend { .. } | SiteCommand::SuspendSince(_) | SiteCommand::SetDomains(_) => {
                Err(Error::Invalid("this command needs a ticket; send it in a `set`".into()))
            }
        }
    }

    /// Returns once the change is in force.
    pub async fn set_for_sites(&self, command: SiteCommand, ticket: Option<u64>) -> Result<AdminReply> {
        let changes = match &command {
            SiteCommand::SetDomains(domains) => {
                at_most(SiteCommand::MAX_DOMAINS, domains)?;
                Vec::from_iter(domains.iter().flat_map(|(_, changes)| changes).cloned())
            }
            SiteCommand::Suspend { serials, .. } => {
                at_most(SiteCommand::MAX_ITEMS, serials)?;
                self.require_twins(serials.iter().copied()).await.map(|()| Vec::new())?
            }
            SiteCommand::SuspendSince(twins) => {
                at_most(SiteCommand::MAX_ITEMS, twins)?;
                self.require_twins(Vec::from_iter(twins.iter().map(|it| it.0)).into_iter())
                    .await
                    .map(|()| Vec::new())?
            }
            _ => return Err(Error::Invalid("this command takes no ticket".into())),
        };
        self.make_way_for(&changes).await?;
        let reply = self.submit_audited(AdminCommand::Set { setting: Setting::Sites(command), ticket }).await?;
        if !matches!(reply, AdminReply::Ticket(_)) {
            let bans_plain_text = changes.contains(&DomainChange::RequiresSecret(true));
            let needed = if bans_plain_text { Needed::AllNodes } else { Needed::Leaders };
            let in_force = self.router.until_settings_hold(needed).await;
            stop_displacements(self.router, Domain::ANY).await;
            in_force?;
        }
        Ok(reply)
    }

    async fn pair(&self, name: String, serial: Serial, twin: Twin) -> Result<AdminReply> {
        let token = self.token(&name).await?;
        if token.grant.serial != serial || token.revoked {
            return Err(Error::Invalid(format!("the token {name} has been revoked")));
        }
        Twin::check(token.grant.role)?;
        let audit_event = self.audit_event(AdminCommand::Sites(SiteCommand::Pair { name, serial, twin })).await?;
        self.change_job(JobChange::Site(SiteChange::Pair(serial, twin)), Some(audit_event)).await
    }

    /// Only a domain that has a name, or gets one, follows another. So the table cannot outgrow that of the names.
    async fn follow(&self, following: Following) -> Result<AdminReply> {
        let (number, access) = (following.domain, self.router.newest_map().await?.access.clone());
        let command = match following.name.clone() {
            Some(domain) => {
                NewToken::check_name(&domain)?;
                Grant::clone(self.grant).within(number)?;
                if access.removed.contains(&number) {
                    return Err(Error::Invalid("a removed domain has had that number".into()));
                }
                AdminCommand::NameDomain { domain, number }
            }
            None if self.domains().await?.values().any(|info| info.number == number) => {
                AdminCommand::Sites(SiteCommand::Follow(following.clone()))
            }
            None => return Err(Error::NotFound(format!("no domain has the number {}", number.0))),
        };
        self.change_job(JobChange::Site(SiteChange::Follow(following)), Some(self.audit_event(command).await?)).await
    }

    async fn ties(&self) -> Result<Ties> {
        let followed =
            Asker::new(self.router, self.grant).ask_about(ADMIN_ADDRESS, |leader| ReadFollowed { leader }).await?;
        let map = self.router.map.current()?;
        let stopped_ms =
            map.access.suspended_ms.iter().chain(&map.access.revoked_ms).map(|(serial, ms)| (*serial, *ms));
        Ok(Ties { followed: followed.into_iter().collect(), stopped_ms: stopped_ms.collect() })
    }

    pub async fn sites(&self) -> Result<Sites> {
        let read = |leader| ReadSites { leader, readable: self.grant.readable() };
        Asker::new(self.router, self.grant).ask_about(ADMIN_ADDRESS, read).await
    }

    async fn sites_as_shown(&self) -> Result<Sites> {
        let (mut sites, map) = (self.sites().await?, self.router.map.current()?);
        let (viewer, is_admin) = (self.grant, self.grant.role == Role::Admin);
        if matches!(viewer.role, Role::Read | Role::Copy) && !sites.twins.is_empty() {
            // The table forgets a revoked token whose name is used again, so that one's number is shown in any domain.
            for Issued { grant, .. } in self.tokens(None).await? {
                if grant.domain != viewer.domain || !viewer.covers(&grant.prefix) && !grant.covers(&viewer.prefix) {
                    sites.twins.remove(&grant.serial);
                }
            }
        } else {
            sites.twins.retain(|serial, _| is_admin || *serial == viewer.serial);
        }
        let is_shown = |serial: &Serial| is_admin || *serial == viewer.serial || sites.twins.contains_key(serial);
        sites.revoked = map.access.revoked.iter().copied().filter(is_shown).collect();
        sites.suspended = map.access.suspended_ms.keys().copied().filter(is_shown).collect();
        Ok(sites)
    }

    async fn require_twins(&self, mut serials: impl Iterator<Item = Serial>) -> Result<()> {
        let twins = self.sites().await?.twins;
        match serials.find(|serial| !twins.contains_key(serial)) {
            Some(Serial(number)) => {
                Err(Error::Invalid(format!("the token with the serial number {number} has no twin")))
            }
            None => Ok(()),
        }
    }

    /// A domain has a mark for each of its salts at most, so no token can make the table grow.
    async fn note_sync(&self, mut marks: Vec<SyncMark>) -> Result<AdminReply> {
        at_most(SiteCommand::MAX_ITEMS, &marks)?;
        if marks.iter().any(|mark| mark.domain != self.grant.domain || mark.has_jobs || mark.in_step.is_some()) {
            self.grant.require(Role::Admin, "tell other syncs what to skip")?;
        }
        let (map, is_admin) = (self.router.map.current()?, self.grant.role == Role::Admin);
        marks.retain(|mark| is_admin || map.salts_of(mark.domain).any(|salt| salt == mark.source));
        self.change_job(JobChange::Site(SiteChange::Marks(marks)), None).await
    }

    async fn fingerprints(&self) -> Result<BTreeMap<Domain, u64>> {
        let asker = Asker::new(self.router, self.grant);
        let all = || async {
            let (map, read) = (self.router.map.current()?, |leader| ReadFingerprints { leader });
            let asks = Vec::from_iter(map.supernodes.values().map(|supernode| asker.ask(&map, supernode, read)));
            let (mut parts, mut sums) = (stream::iter(asks).buffer_unordered(CALLS_AT_ONCE), BTreeMap::new());
            while let Some(part) = parts.try_next().await? {
                for (domain, own) in part {
                    sums.entry(domain).and_modify(|sum| *sum = own.wrapping_add(*sum)).or_insert(own);
                }
            }
            Ok(sums)
        };
        self.router.retries().run(all).await
    }

    async fn jobs_of_twins(&self) -> Result<Vec<JobRecord>> {
        let kept = self.router.retries().run(|| self.kept_jobs());
        let (now_ms, (kept, _), sites) = try_join3(self.time_of_jobs_ms(), kept, self.sites()).await?;
        let list = move || {
            let parts = kept.iter().flat_map(|it| &it.parts).filter(|part| sites.twins.contains_key(&part.id.token));
            records_of(parts.map(|part| &**part), now_ms)
        };
        Ok(self.host.compute(list).await)
    }

    async fn copy_jobs(&self, records: Vec<JobRecord>) -> Result<AdminReply> {
        at_most(SiteCommand::MAX_ITEMS, &records)?;
        let failure_bytes =
            |it: &JobRecord| it.run.as_ref().and_then(|run| run.failure.as_ref()).map_or(0, String::len);
        if records
            .iter()
            .any(|it| it.name.len() > 2 * MAX_KEY_BYTES || failure_bytes(it) > JobReport::MAX_FAILURE_BYTES)
        {
            return Err(Error::Invalid("a job's name or failure is too long".into()));
        }
        self.require_twins(Vec::from_iter(records.iter().map(|record| record.token)).into_iter()).await?;
        let copies =
            Vec::from_iter(records.into_iter().map(|it| self.change_job(JobChange::Copy(JobPart::from(it)), None)));
        let copies = stream::iter(copies).buffer_unordered(SiteCommand::MAX_ITEMS / 4);
        copies.try_fold(AdminReply::Done, |done, _| std::future::ready(Ok(done))).await
    }
}

fn at_most<T>(most: usize, items: &[T]) -> Result<()> {
    if items.len() <= most { Ok(()) } else { Err(Error::Invalid(format!("this command takes {most} items at most"))) }
}
