//! The data of the page's first view: last night's jobs, the tenants, and a client's versions.
//!
//! A `watch` token sees how many jobs are in each group, and each domain's size, as in the metrics. A client's token sees
//! that of its own domain alone. Only an administrator sees a client's name, a key, or why a backup has failed.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::future::join_all;
use gridvault_api::{
    DEFAULT_DOMAIN, DomainFigures, Error, Grant, Group, Job, Key, LastNight, ListRequest, Listing, Result, Role, Root,
    Version,
};
use gridvault_block::Domain;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::kept::Kept;

/// Listing the jobs asks every supernode, so all viewers and scrapes share an answer for this long.
const LASTS: Duration = Duration::from_secs(3);
/// The jobs are shown without what a supernode has not told in this time.
const VERSIONS_TIMEOUT: Duration = Duration::from_secs(2);
const JOBS_SHOWN: usize = 25;
const TENANTS_SHOWN: usize = 8;

/// What a daemon can tell of its grid's backups.
#[async_trait]
pub trait Backups: Send + Sync {
    /// The rights of a token that [`crate::Subject::admit`] has admitted.
    fn grant(&self, token: Option<&str>) -> Result<Grant>;

    async fn last_night(&self) -> Result<LastNight>;

    async fn domains(&self) -> Result<Vec<DomainFigures>>;

    async fn list(&self, by: Grant, request: ListRequest) -> Result<Listing>;
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Query {
    /// Without one, a search is among all jobs, and otherwise those are shown that need attention.
    group: Option<Group>,
    /// Words that must each be in a name or a key, in any case.
    find: String,
    skip: usize,
    /// How many tenants are shown beyond the first few.
    more: usize,
}

impl Query {
    /// A word with a date also finds the job that has `*` for it, and a key finds the job that takes all keys `under` a prefix.
    fn matcher(&self) -> impl Fn(&[&str], Option<&str>) -> bool {
        let undated = |word: &str| word.parse().map_or(word.into(), |key: Key| key.job_name()).to_lowercase();
        let words = Vec::from_iter(self.find.split_whitespace().map(|word| (word.to_lowercase(), undated(word))));
        move |texts, under| {
            words.iter().all(|(word, undated)| {
                texts.iter().map(|text| text.to_lowercase()).any(|text| text.contains(word) || text.contains(undated))
                    || under.is_some_and(|prefix| !prefix.is_empty() && word.starts_with(&prefix.to_lowercase()))
            })
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VersionsQuery {
    domain: Domain,
    prefix: String,
    /// Whether `prefix` is a whole key.
    exact: bool,
    /// Each version says whether it belongs to the job with this name.
    job: Option<String>,
    after_key: Option<Key>,
    after_version: Option<Version>,
}

#[derive(Default)]
pub struct Service {
    last_night: Kept<Result<Arc<LastNight>>>,
    domains: Kept<Result<Arc<[DomainFigures]>>>,
}

impl Service {
    pub async fn last_night(&self, backups: &dyn Backups, viewer: &Grant) -> Result<Arc<LastNight>> {
        let all = self.last_night.get(LASTS, async { backups.last_night().await.map(Arc::new) }).await?;
        Ok(match viewer.watched() {
            Domain::ANY => all,
            own => {
                let jobs = all.jobs.iter().filter(|job| job.domain_number == own).cloned().collect();
                Arc::new(LastNight { jobs, ..*all })
            }
        })
    }

    pub async fn jobs(&self, backups: &dyn Backups, viewer: Grant, query: Query) -> Result<Value> {
        let (last_night, matches) = (self.last_night(backups, &viewer).await?, query.matcher());
        let counts = Value::from_iter(last_night.counts().map(|(group, jobs)| (group.name(), jobs)));
        let expected = last_night.jobs.iter().filter(|job| job.every_seconds.is_some()).count();
        // Whoever may watch is in the default domain.
        let domain = (viewer.watched() != Domain::ANY).then_some(DEFAULT_DOMAIN);
        let LastNight { time_ms, lacks_jobs, .. } = *last_night;
        let mut view = json!({
            "time_ms": time_ms, "counts": counts, "expected": expected, "domain": domain, "lacks_jobs": lacks_jobs,
        });
        if viewer.role == Role::Admin {
            let is_in_group = |job: &Job| match query.group {
                Some(group) => job.is_in(group),
                None => !query.find.trim().is_empty() || job.needs_attention(),
            };
            let is_found = |job: &Job| {
                let key = job.key.as_ref().unwrap_or(&job.prefix);
                matches(&[&job.token, &job.domain, key], key.strip_suffix('*'))
            };
            let mut jobs = Vec::from_iter(last_night.jobs.iter().filter(|job| is_in_group(job) && is_found(job)));
            let is_named = |job: &Job| job.token.eq_ignore_ascii_case(query.find.trim());
            jobs.sort_by_key(|job| (!is_named(job), job.rank()));
            let skip = query.skip.min(jobs.len().saturating_sub(1) / JOBS_SHOWN * JOBS_SHOWN);
            let row = async |job: &&Job| {
                let mut row = json!(job);
                row["is_gone"] = is_gone(backups, &viewer, job).await.unwrap_or(false).into();
                row
            };
            let shown = join_all(jobs.iter().skip(skip).take(JOBS_SHOWN).map(row)).await;
            view["list"] = json!({"matching": jobs.len(), "skip": skip, "step": JOBS_SHOWN, "jobs": shown});
        }
        Ok(view)
    }

    pub async fn tenants(&self, backups: &dyn Backups, viewer: Grant, query: Query) -> Result<Value> {
        let all = self.domains.get(LASTS, async { backups.domains().await.map(Arc::from) }).await?;
        if all.is_empty() {
            return Err(Error::Unavailable("not every supernode has reported yet".into()));
        }
        let matches = query.matcher();
        let mut found =
            Vec::from_iter(all.iter().filter(|it| viewer.watched().sees(it.number) && matches(&[&it.name], None)));
        let urgency = |it: &DomainFigures| {
            let has_used = |fifths| it.quota_bytes.is_some_and(|quota| it.usage.charged_bytes() >= quota / 5 * fifths);
            (it.name.eq_ignore_ascii_case(query.find.trim()), has_used(5), has_used(4), it.usage.stored_bytes)
        };
        found.sort_by_key(|it| Reverse(urgency(it)));
        let rest = found.split_off(TENANTS_SHOWN.saturating_add(query.more).min(found.len()));
        let rest_bytes = rest.iter().map(|domain| domain.usage.stored_bytes).fold(0, u64::saturating_add);
        Ok(json!({"largest": found, "rest": rest.len(), "rest_bytes": rest_bytes}))
    }
}

/// Whether all backups of a job have been deleted, as retention does for another token's under the same key. `None` if that is
/// not known. A job whose keys vary is not looked up, since that would ask every supernode. One with a standby may have its
/// backups there, or as copies that another token has brought.
async fn is_gone(backups: &dyn Backups, viewer: &Grant, job: &Job) -> Option<bool> {
    let key = job.key.clone().filter(|key| *key == job.prefix && !job.is_stated)?;
    job.last.filter(|_| job.other_site_ms.is_none())?;
    let request = ListRequest { prefix: key.clone(), all_versions: true, for_one_key: true, ..ListRequest::default() };
    let listing = backups.list(viewer.clone().within(job.domain_number).ok()?, request);
    let Listing { roots, more, .. } = tokio::time::timeout(VERSIONS_TIMEOUT, listing).await.ok()?.ok()?;
    let is_its_own = |root: &Root| root.key.as_str() == key && root.token == job.serial;
    Some(!more && !roots.iter().any(is_its_own))
}

pub async fn versions(backups: &dyn Backups, viewer: Grant, query: VersionsQuery) -> Result<Value> {
    viewer.require(Role::Admin, "see keys on this page")?;
    let VersionsQuery { domain, prefix, exact, job, after_key, after_version } = query;
    let request = ListRequest {
        prefix: prefix.clone(),
        all_versions: true,
        for_one_key: exact,
        after: after_key.zip(after_version),
        ..ListRequest::default()
    };
    let Listing { roots, more, .. } = backups.list(viewer.within(domain)?, request).await?;
    let describe = |root: &Root| {
        json!({
            "key": root.key, "version": root.version, "time_ms": root.time_ms, "began_ms": root.began_ms,
            "bytes": root.bytes, "new_percent": root.facts.new_percent, "incomplete": root.is_incomplete(),
            "sealed": root.facts.seal.is_some(), "delete_marker": root.is_delete_marker(),
            "locked_until_ms": root.locked_until_ms, "held_until_ms": root.held_until_ms,
            "doubt": root.facts.doubt.map(|doubt| doubt.to_string()), "serial": root.token,
            "of_job": job.as_ref().is_none_or(|job| root.is_delete_marker() || job == root.series.as_str()),
        })
    };
    let versions = Vec::from_iter(roots.iter().filter(|root| !exact || root.key.as_str() == prefix).map(describe));
    Ok(json!({"more": more && versions.len() == roots.len(), "versions": versions}))
}
