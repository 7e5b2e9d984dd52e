//! Judges the jobs, from all supernodes' parts of them: which are done, running, failed or overdue, and which look odd.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, time::Duration};

use gridvault_api::{
    Backup, Expectation, Flag, Grant, Issued, Job, JobRecord, JobReport, JobState, LastNight, Role, Run, Serial, Sites,
};
use gridvault_block::Domain;

use crate::{domains::Domains, state::JobPart};

/// How long a job is shown after it was last heard of, if nothing is expected of its token.
const UNEXPECTED_SHOWN_MS: u64 = 24 * 3_600_000;
/// A token's worst jobs are listed, up to this many, so that no token can make the reply too large to send.
const MAX_JOBS_OF_A_TOKEN: usize = 1000;
/// A smaller backup has so few blocks that any change makes most of it new.
const ALL_NEW_FROM_BYTES: u64 = 1 << 20;
const ALL_NEW_PERCENT: u8 = 80;
const FAR_SMALLER_FROM_BYTES: u64 = 4 << 10;

pub struct Judge<'a> {
    pub now_ms: u64,
    pub tokens: &'a [Issued],
    pub expectations: &'a BTreeMap<Serial, Expectation>,
    pub domain_names: &'a BTreeMap<Domain, String>,
    pub settings: &'a Domains,
    pub sites: &'a Sites,
}

impl Judge<'_> {
    pub fn judge<'a>(&self, parts: impl IntoIterator<Item = &'a JobPart>) -> LastNight {
        let mut by_token = BTreeMap::<_, BTreeMap<_, JobPart>>::new();
        for part in parts.into_iter().map(|part| part.as_of(self.now_ms)) {
            let name = self.joint_name(&part).unwrap_or_else(|| part.id.name.to_string());
            let is_stated = is_stated(&name, &part);
            let whole = by_token.entry(part.id.token).or_default().entry((part.id.domain, name));
            let whole = whole.or_insert_with(|| part.clone());
            whole.absorb(&part);
            whole.home = if is_stated { part.home } else { whole.home };
        }
        let (mut jobs, synced_ms) = (Vec::new(), self.sites.synced_ms(true));
        for Issued { grant, .. } in self.tokens.iter().filter(|token| !token.revoked) {
            let expectation = self.expectations.get(&grant.serial).copied().unwrap_or_default();
            let wholes = by_token.remove(&grant.serial).into_iter().flatten();
            let mut own =
                Vec::from_iter(wholes.filter_map(|((_, name), whole)| self.job(grant, expectation.every, name, whole)));
            let is_a_client = matches!(grant.role, Role::Append | Role::Copy | Role::Write);
            if own.is_empty() && (is_a_client || expectation.every.is_some()) {
                own.push(self.idle(grant, grant.domain, expectation.every, expectation.set_ms));
            }
            own.sort_by_key(Job::rank);
            let twin = self.sites.twins.get(&grant.serial);
            let other_site_ms = twin.map(|twin| synced_ms.get(&(grant.domain, twin.grid)).copied().unwrap_or(0));
            jobs.extend(own.into_iter().take(MAX_JOBS_OF_A_TOKEN).map(|job| Job { other_site_ms, ..job }));
        }
        LastNight { time_ms: self.now_ms, jobs, lacks_jobs: false }
    }

    fn joint_name(&self, part: &JobPart) -> Option<String> {
        self.settings.of(part.id.domain).joint_job_name(&part.id.name)
    }

    /// A job of which nothing is known but that it has made no backup after `since_ms`.
    fn idle(&self, grant: &Grant, domain: Domain, every: Option<Duration>, since_ms: u64) -> Job {
        Job {
            token: grant.name.clone(),
            serial: grant.serial,
            domain: self.domain_names.get(&domain).cloned().unwrap_or_default(),
            domain_number: domain,
            prefix: grant.prefix.clone(),
            every_seconds: every.map(|every| every.as_secs()),
            // A time that lies as far ahead proves no recent backup either.
            overdue: every.is_some_and(|every| Duration::from_millis(self.now_ms.abs_diff(since_ms)) > every),
            ..Job::default()
        }
    }

    fn job(&self, grant: &Grant, every: Option<Duration>, name: String, whole: JobPart) -> Option<Job> {
        let is_dismissed = whole.dismissed_ms >= whole.heard_ms().max(1);
        if is_dismissed || every.is_none() && self.now_ms.abs_diff(whole.heard_ms()) > UNEXPECTED_SHOWN_MS {
            return None;
        }
        let (last, is_joint) = (whole.backups.first().copied(), self.joint_name(&whole).is_some());
        let is_stated = is_stated(&name, &whole);
        let run = whole.run.filter(|run| last.is_none_or(|last| !ends(last, run))).map(|run| self.unless_silent(run));
        let state = match &run {
            Some(Run { failure: Some(_), .. }) => JobState::Failed,
            Some(_) => JobState::Running,
            None => last.map_or(JobState::Idle, |_| JobState::Done),
        };
        let idle = self.idle(grant, whole.id.domain, every, last.map_or(whole.first_ms, |last| last.time_ms));
        let prefix = if is_stated { &grant.prefix } else { name.split('*').next().unwrap_or_default() }.into();
        Some(Job { key: Some(name), prefix, is_joint, is_stated, state, last, run, flag: flag(&whole.backups), ..idle })
    }

    /// A client that is killed or cut off reports no failure.
    fn unless_silent(&self, run: Run) -> Run {
        let silence =
            is_silent(&run, self.now_ms).then(|| "the client has fallen silent in the middle of the backup".into());
        Run { failure: run.failure.or(silence), ..run }
    }
}

fn is_silent(run: &Run, now_ms: u64) -> bool {
    let pause = JobReport::pause_after(Duration::from_millis(run.heard_ms.saturating_sub(run.began_ms)));
    Duration::from_millis(now_ms.saturating_sub(run.heard_ms)) > 3 * pause
}

/// One record of each job, for another site. A run that is still going is left out, since it would seem to fall silent there.
pub fn records_of<'a>(parts: impl IntoIterator<Item = &'a JobPart>, now_ms: u64) -> Vec<JobRecord> {
    let mut wholes = BTreeMap::<_, JobPart>::new();
    for part in parts.into_iter().map(|part| part.as_of(now_ms)) {
        let whole = wholes.entry(part.id.clone()).or_insert_with(|| part.clone());
        whole.home = if part.heard_ms() > whole.heard_ms() { part.home } else { whole.home };
        whole.absorb(&part);
    }
    let record = |mut whole: JobPart| {
        let last = whole.backups.first().copied();
        whole
            .run
            .take_if(|run| last.is_some_and(|it| ends(it, run)) || run.failure.is_none() && !is_silent(run, now_ms));
        (whole.used_ms() > 0).then(|| whole.into())
    };
    wholes.into_values().filter_map(record).collect()
}

/// See [`Job::is_stated`].
fn is_stated(name: &str, part: &JobPart) -> bool {
    !name.contains('*') && name.parse().is_ok_and(|key: gridvault_api::Key| key.address() != part.home)
}

/// Whether the run has made this backup, or has failed before it began. A run may also fail after it has made one.
fn ends(backup: Backup, run: &Run) -> bool {
    if run.failure.is_some() { backup.began_ms > run.heard_ms } else { backup.began_ms >= run.began_ms }
}

fn flag(backups: &[Backup]) -> Option<Flag> {
    let piles_up = matches!(backups, [last, previous, ..] if last.is_unproved && previous.is_unproved);
    sudden_change(backups).or(piles_up.then_some(Flag::PilingUp))
}

/// Only backups that say how much is new are compared. S3's objects do not, and have nothing to do with each other.
fn sudden_change(backups: &[Backup]) -> Option<Flag> {
    let [last, previous, earlier @ ..] = backups else { return None };
    let (new_percent, usual_percent) = (last.new_percent?, previous.new_percent?);
    // A job's first backup is all new, and says nothing of what is usual.
    let is_sudden = earlier.is_empty() || usual_percent <= new_percent / 2;
    if previous.bytes >= FAR_SMALLER_FROM_BYTES && last.bytes < previous.bytes / 2 {
        return Some(Flag::FarSmaller);
    }
    (last.bytes >= ALL_NEW_FROM_BYTES && new_percent >= ALL_NEW_PERCENT && is_sudden).then_some(Flag::AllNew)
}
