//! Applies the lifecycle rules of all buckets. Every endpoint does so, which is harmless: each request names its version.

use std::pin::pin;

use futures::{FutureExt, TryStreamExt, future::join_all, stream};
use gridvault_api::{self as api, Condition, Deletion, Facts, Retention, Root};
use gridvault_block::Domain;
use gridvault_client::{Change, Client, Error, Wholeness};
use s3s::S3Result;

use super::{
    Rule,
    due::{Due, due, have_passed},
};
use crate::{
    bucket::{self, Settings, Versioning},
    caller::Caller,
    errors::InS3Terms,
    multipart,
    names::{self, UploadName},
    object::description::Description,
    record::Record,
};

const KEYS_AT_ONCE: usize = 64;

/// One bucket, as it was when the pass came to it.
struct Pass<'a> {
    caller: Caller,
    bucket: &'a str,
    settings: Settings,
    /// The grid's guarded time.
    now_ms: u64,
}

/// `everything` sees all domains. A bucket that fails does not hold the others up.
pub async fn apply_all(everything: &Client, caller_in: &(impl Fn(Domain) -> Caller + Sync)) -> S3Result<()> {
    let mut records = pin!(everything.list(names::BUCKETS, false));
    while let Some(record) = records.try_next().await.s3()? {
        // Rules that were set in another grid must not delete the copies that are kept here.
        let settings = bucket::settings_in(&record)
            .filter(|it| !record.is_copy() && it.lifecycle.iter().any(|rule| rule.is_enabled));
        let Some((settings, bucket)) = settings.zip(record.key.as_str().strip_prefix(names::BUCKETS)) else { continue };
        let pass = async {
            let now_ms = everything.grid_time(&record.key).await.s3()?.earliest_ms;
            let pass = Pass { caller: caller_in(record.domain), bucket, settings, now_ms };
            pass.abort_uploads().await.and(pass.expire_objects().await)
        };
        if let Err(error) = pass.boxed().await {
            tracing::warn!(%error, bucket, domain = record.domain.0, "cannot apply a bucket's lifecycle rules");
        }
    }
    Ok(())
}

impl Pass<'_> {
    fn rules_for(&self, key: &api::Key) -> Vec<&Rule> {
        let name = key.as_str().strip_prefix(self.bucket).and_then(|rest| rest.strip_prefix('/'));
        self.settings.lifecycle.iter().filter(|rule| name.is_some_and(|name| rule.applies_to(name))).collect()
    }

    /// A pass over a large bucket takes long, and must stop once its rules have been taken back.
    async fn is_outdated(&self) -> S3Result<bool> {
        Ok(bucket::settings(&self.caller, self.bucket).await? != self.settings)
    }

    async fn abort_uploads(&self) -> S3Result<()> {
        let mut records = pin!(self.caller.records_client.list(&format!("{}{}/", names::UPLOADS, self.bucket), false));
        while let Some(record) = records.try_next().await.s3()? {
            let is_stale = |rule: &&Rule| have_passed(rule.upload_days, record.arrived_ms, self.now_ms);
            if let Some(name) = UploadName::of_record(&record.key)
                && self.rules_for(&name.object).iter().any(is_stale)
                && !self.is_outdated().await?
            {
                tracing::info!(object = ?name.object, name.id, "a lifecycle rule aborts an upload");
                multipart::try_to_abort(&self.caller, &name).await?;
            }
        }
        Ok(())
    }

    async fn expire_objects(&self) -> S3Result<()> {
        let mut roots = pin!(self.caller.client.list(&format!("{}/", self.bucket), true));
        let (mut keys, mut outcome) = (Vec::<Vec<Root>>::new(), Ok(()));
        loop {
            let next = roots.try_next().await.s3()?;
            if let Some((root, versions)) =
                next.as_ref().zip(keys.last_mut()).filter(|(root, it)| it[0].key == root.key)
            {
                versions.push(root.clone());
                continue;
            }
            if next.is_none() || keys.len() == KEYS_AT_ONCE {
                let expiring = Vec::from_iter(keys.drain(..).map(|versions| self.expire(versions).boxed()));
                outcome = join_all(expiring).await.into_iter().fold(outcome, Result::and);
            }
            let Some(root) = next else { return outcome };
            keys.push(vec![root]);
        }
    }

    async fn expire(&self, mut versions: Vec<Root>) -> S3Result<()> {
        versions.sort_by_key(Root::order);
        let (client, newest) = (&self.caller.client, &versions[versions.len() - 1]);
        let rules = self.rules_for(&newest.key);
        let due = due(&rules, &versions, self.now_ms);
        if due == Due::default() || self.is_outdated().await? {
            return Ok(());
        }
        let checked = due.must_be_whole(&versions, self.now_ms);
        if !due.noncurrent.is_empty() && client.check_trees(&checked).await.iter().all(|it| *it == Wholeness::Whole) {
            // A rule rests on the newest versions alone, and a busy key has too many to name.
            let most = gridvault_api::MAX_SUCCESSORS
                + rules.iter().filter_map(|rule| rule.noncurrent_kept).max().unwrap_or(0) as usize;
            let successors = Vec::from_iter(versions.iter().rev().filter(|root| !due.takes(root)).take(most));
            match client.displace(&due.noncurrent, &successors).await {
                Err(Error::Refused(api::Error::Conflict)) => return Ok(()),
                outcome => outcome.s3()?,
            }
        }
        match due.current {
            // The grid keeps it if a copy of an older version has arrived meanwhile.
            Some(marker) if marker.is_delete_marker() => match client.displace(&[marker], &[]).await {
                Err(Error::Refused(api::Error::Denied(_))) => Ok(()),
                outcome => outcome.s3(),
            },
            Some(current) => self.change(newest, self.end_of(current, &versions).await?).await,
            None => Ok(()),
        }
    }

    /// Deletes the version, or in a bucket with versioning hides an object. Copies from such a bucket are only hidden too.
    async fn end_of(&self, current: &Root, versions: &[Root]) -> S3Result<Change> {
        if !versions.iter().any(|root| root.is_copy() && root.facts.kind == api::Kind::Object)
            && let (Versioning::Never, ticket) = bucket::versioning_with_ticket(&self.caller, &current.key).await?
        {
            return Ok(Change { ticket: Some(ticket), ..Deletion::Through(current.version).into() });
        }
        let marker = Description { is_delete_marker: true, ..Description::default() };
        let (facts, receipt) =
            (Facts::of(marker.kind()), self.caller.client.store(&current.key, stream::empty()).await.s3()?);
        let retention = Retention { metadata: marker.encode_for(&facts)?, facts, ..Retention::of(receipt) };
        Ok(retention.into())
    }

    /// Does nothing if a lock forbids it, or if the key has another newest version, as when a deletion has been undone.
    async fn change(&self, newest: &Root, change: Change) -> S3Result<()> {
        let only_if = Some(Condition::Newest(newest.version));
        match self.caller.client.change(&newest.key, Change { only_if, ..change }).await {
            Err(Error::Refused(api::Error::Conflict)) => Ok(()),
            Err(Error::Refused(api::Error::Denied(_))) if newest.is_locked(self.now_ms) => Ok(()),
            outcome => outcome.map(drop).s3(),
        }
    }
}
