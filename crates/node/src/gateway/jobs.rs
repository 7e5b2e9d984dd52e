//! The commands about backup jobs: a client's reports, what is expected of it, and the list of last night.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, TryStreamExt, future::try_join5, stream};
use gridvault_api::{
    AdminCommand, AdminReply, AuditEvent, Error, Expectation, JobReport, Key, LastNight, Result, Run, Serial,
};
use gridvault_block::Domain;
use gridvault_protocol::{
    last_night::Judge,
    state::{ADMIN_ADDRESS, JobChange, JobId, JobPart},
};
use gridvault_wire::jobs::{ChangeJob, KeptJobs, ReadJobs};

use super::{admin_commands::AdminCommands, leaderless::Asker, router::supernode_of};
use crate::leader::clock::{median_time_ms, peers_of};

const SUPERNODES_AT_ONCE: usize = 64;

impl AdminCommands<'_> {
    pub async fn report_job(&self, report: JobReport) -> Result<AdminReply> {
        let JobReport { key, series, time, elapsed_ms, failure } = report;
        time.check(&self.router.map.receipt_key(&*self.router.map.current()?), self.grant.serial, &key)?;
        if failure.as_ref().is_some_and(|text| text.len() > JobReport::MAX_FAILURE_BYTES) {
            return Err(Error::Invalid(format!("a failure is told in {} bytes at most", JobReport::MAX_FAILURE_BYTES)));
        }
        // As for a root, a policy joins keys, whatever their series.
        let joint = self.router.map.current()?.domains.of(self.grant.domain).joint_job_name(&key.job_name());
        let name = joint.or(series.map(|series| series.to_string())).unwrap_or_else(|| key.job_name());
        let id = JobId { name: name.into(), domain: self.grant.domain, token: self.grant.serial };
        let run = Run { heard_ms: time.time_ms, failure, began_ms: time.time_ms.saturating_sub(elapsed_ms) };
        self.change_job(JobChange::Add(JobPart::of_run(id, key.address(), run)), None).await
    }

    pub async fn expect(
        &self,
        name: String,
        serial: Serial,
        every: Option<Duration>,
        was_set_ms: u64,
    ) -> Result<AdminReply> {
        let token = self.token(&name).await?;
        if token.grant.serial != serial || token.revoked {
            return Err(Error::Invalid(format!("the token {name} has been revoked")));
        }
        every.map_or(Ok(()), |every| Expectation::check(token.grant.role, every))?;
        let audit_event = self.audit_event(AdminCommand::Expect { name, serial, every, was_set_ms }).await?;
        self.change_job(JobChange::Expect { token: serial, every, was_set_ms }, Some(audit_event)).await
    }

    pub async fn dismiss_job(&self, serial: Serial, domain: Domain, key: Key, through_ms: u64) -> Result<AdminReply> {
        let blank = JobPart::blank(JobId { name: key.as_str().into(), domain, token: serial }, key.address());
        let audit_event = self.audit_event(AdminCommand::DismissJob { serial, domain, key, through_ms }).await?;
        self.change_job(JobChange::Add(JobPart { dismissed_ms: through_ms, ..blank }), Some(audit_event)).await
    }

    pub async fn change_job(&self, change: JobChange, audit_event: Option<AuditEvent>) -> Result<AdminReply> {
        let request = |leader| ChangeJob {
            leader,
            by: self.grant.clone(),
            change: change.clone(),
            audit_event: audit_event.clone(),
        };
        let retries = self.router.retries().for_a_leader();
        retries.run(|| self.router.ask_leader_of(change.home(), request)).await.map(|()| AdminReply::Done)
    }

    pub async fn expectations(&self) -> Result<BTreeMap<Serial, Expectation>> {
        let read = |leader| ReadJobs { leader, readable: None };
        Ok(Asker::new(self.router, self.grant).ask_about(ADMIN_ADDRESS, read).await?.expectations)
    }

    /// A token with a prefix sees its own jobs, and any other those of the domains that it may read. It fails unless
    /// every supernode answers, since a missing part could hide a failure.
    pub async fn last_night(&self) -> Result<LastNight> {
        let (router, grant) = (self.router, self.grant.clone());
        let kept = router.retries().run(|| self.kept_jobs());
        let (now_ms, (kept, lacks_jobs), mut tokens, domains, sites) =
            try_join5(self.time_of_jobs_ms(), kept, self.tokens(None), self.domains(), self.sites()).await?;
        tokens.retain(|it| grant.readable().sees(it.grant.domain));
        tokens.retain(|it| grant.prefix.is_empty() || it.grant.serial == grant.serial);
        let map = router.map.current()?;
        let judge = move || {
            let expectations = &kept.iter().flat_map(|it| it.expectations.clone()).collect();
            let domain_names = &domains.into_iter().map(|(name, info)| (info.number, name)).collect();
            let judge =
                Judge { now_ms, tokens: &tokens, expectations, domain_names, settings: &map.domains, sites: &sites };
            judge.judge(kept.iter().flat_map(|it| &it.parts).map(|part| &**part))
        };
        Ok(LastNight { lacks_jobs, ..self.host.compute(judge).await })
    }

    pub async fn time_of_jobs_ms(&self) -> Result<u64> {
        let router = self.router;
        let read = || async {
            let peers = peers_of(supernode_of(&*router.map.current()?, &ADMIN_ADDRESS)?);
            Ok(median_time_ms(&router.rpc, &router.coordinators, &peers).await?)
        };
        router.retries().run(read).await
    }

    /// Also returns whether some may be missing.
    pub async fn kept_jobs(&self) -> Result<(Vec<KeptJobs>, bool)> {
        let (map, asker) = (self.router.map.current()?, Asker::new(self.router, self.grant));
        let read = |leader| ReadJobs { leader, readable: Some(self.grant.readable()) };
        let asks = Vec::from_iter(map.supernodes.values().map(|supernode| asker.ask(&map, supernode, read)));
        let kept = stream::iter(asks).buffer_unordered(SUPERNODES_AT_ONCE).try_collect().await?;
        Ok((kept, !map.abandonments.lacking_jobs.is_empty()))
    }
}
