//! Applies the lifecycle rules of all buckets. Every endpoint does so, which is harmless: each request names its version.

use std::{collections::BTreeSet, pin::pin};

use futures::{FutureExt, TryStreamExt, future::join_all, stream};
use gridvault_api::{
    self as api, AdminCommand, AdminReply, Condition, Deletion, Displacement, Facts, Retention, Root, RootTicket,
};
use gridvault_block::Domain;
use gridvault_client::{Change, Client, Error, Wholeness};
use s3s::{S3Result, s3_error};

use super::{
    Rule,
    due::{Due, due, have_passed, spared_by_a_lock},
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
    /// It has no versioning, but its domain's lock keeps writes and deletions from freeing anything.
    keeps_what_is_replaced: bool,
}

/// `everything` sees all domains. A bucket that fails does not hold the others up.
pub async fn apply_all(everything: &Client, caller_in: &(impl Fn(Domain) -> Caller + Sync)) -> S3Result<()> {
    let AdminReply::Domains(domains) = everything.execute(AdminCommand::ListDomains).await.s3()? else {
        return Err(s3_error!(InternalError));
    };
    let locking = BTreeSet::from_iter(domains.values().filter(|it| it.settings.lock_for.is_some()).map(|it| it.number));
    let mut records = pin!(everything.list(names::BUCKETS, false));
    while let Some(record) = records.try_next().await.s3()? {
        // Rules that were set in another grid must not delete the copies that are kept here.
        let settings = bucket::settings_in(&record).filter(|_| !record.is_copy());
        let Some((settings, bucket)) = settings.zip(record.key.as_str().strip_prefix(names::BUCKETS)) else { continue };
        let keeps_what_is_replaced = settings.versioning == Versioning::Never && locking.contains(&record.domain);
        if !keeps_what_is_replaced && !settings.lifecycle.iter().any(|rule| rule.is_enabled) {
            continue;
        }
        let pass = async {
            let now_ms = everything.grid_time(&record.key).await.s3()?.earliest_ms;
            let pass = Pass { caller: caller_in(record.domain), bucket, settings, now_ms, keeps_what_is_replaced };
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

    /// A ticket for what the rules do to `key`, unless the bucket's settings have changed. Whoever changes the rules or the
    /// versioning voids all tickets afterwards, so the ticket is taken first.
    async fn ticket_for(&self, key: &api::Key) -> S3Result<Option<RootTicket>> {
        let ticket = self.caller.client.ticket(key).await.s3()?;
        Ok((bucket::settings(&self.caller, self.bucket).await? == self.settings).then_some(ticket))
    }

    async fn abort_uploads(&self) -> S3Result<()> {
        let mut records = pin!(self.caller.records_client.list(&format!("{}{}/", names::UPLOADS, self.bucket), false));
        while let Some(record) = records.try_next().await.s3()? {
            let is_stale = |rule: &&Rule| have_passed(rule.upload_days, record.arrived_ms, self.now_ms);
            if let Some(name) = UploadName::of_record(&record.key)
                && self.rules_for(&name.object).iter().any(is_stale)
                && let Some(ticket) = self.ticket_for(&record.key).await?
            {
                tracing::info!(object = ?name.object, name.id, "a lifecycle rule aborts an upload");
                multipart::abort_with_ticket(&self.caller, &name, ticket).await?;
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
        let mut due = due(&rules, &versions, self.now_ms);
        if due == Due::default() && self.keeps_what_is_replaced {
            due = spared_by_a_lock(&versions, self.settings.created_ms, self.now_ms);
        }
        if due == Due::default() {
            return Ok(());
        }
        let Some(ticket) = self.ticket_for(&newest.key).await? else { return Ok(()) };
        let checked = due.must_be_whole(&versions, self.now_ms);
        if !due.noncurrent.is_empty() && client.check_trees(&checked).await.iter().all(|it| *it == Wholeness::Whole) {
            // A rule rests on the newest versions alone, and a busy key has too many to name.
            let most = gridvault_api::MAX_SUCCESSORS
                + rules.iter().filter_map(|rule| rule.noncurrent_kept).max().unwrap_or(0) as usize;
            let successors = Vec::from_iter(versions.iter().rev().filter(|root| !due.takes(root)).take(most));
            match self.displace(&due.noncurrent, &successors, ticket).await {
                Err(Error::Refused(api::Error::Conflict)) => return Ok(()),
                outcome => outcome.s3()?,
            }
        }
        match due.current {
            // The grid keeps it if a copy of an older version has arrived meanwhile.
            Some(marker) if marker.is_delete_marker() => match self.displace(&[marker], &[], ticket).await {
                Err(Error::Refused(api::Error::Denied(_) | api::Error::Conflict)) => Ok(()),
                outcome => outcome.s3(),
            },
            Some(current) => self.change(newest, self.end_of(current, &versions).await?, ticket).await,
            None => Ok(()),
        }
    }

    async fn displace(&self, doomed: &[&Root], successors: &[&Root], ticket: RootTicket) -> Result<(), Error> {
        for displacement in Displacement::all_of(doomed, successors) {
            let change = Change { ticket: Some(ticket), ..displacement.into() };
            self.caller.client.send_deletion(&doomed[0].key, change).await?;
        }
        Ok(())
    }

    /// Deletes the version, or in a bucket with versioning hides an object. Copies from such a bucket are only hidden too,
    /// and so is an object that has a locked version beneath it.
    async fn end_of(&self, current: &Root, versions: &[Root]) -> S3Result<Change> {
        if !versions.iter().any(|root| root.is_copy() && root.facts.kind == api::Kind::Object)
            && self.settings.versioning == Versioning::Never
            && (current.is_locked(self.now_ms) || !versions.iter().any(|root| root.is_locked(self.now_ms)))
        {
            return Ok(Deletion::Through(current.version).into());
        }
        let marker = Description { is_delete_marker: true, ..Description::default() };
        let (facts, receipt) =
            (Facts::of(marker.kind()), self.caller.client.store(&current.key, stream::empty()).await.s3()?);
        let retention = Retention { metadata: marker.encode_for(&facts)?, facts, ..Retention::of(receipt) };
        Ok(retention.into())
    }

    /// Does nothing if a lock forbids it, or if the key has another newest version, as when a deletion has been undone.
    async fn change(&self, newest: &Root, change: Change, ticket: RootTicket) -> S3Result<()> {
        let only_if = Some(Condition::Newest(newest.version));
        match self.caller.client.change(&newest.key, Change { only_if, ticket: Some(ticket), ..change }).await {
            Err(Error::Refused(api::Error::Conflict)) => Ok(()),
            Err(Error::Refused(api::Error::Denied(_))) if newest.is_locked(self.now_ms) => Ok(()),
            outcome => outcome.map(drop).s3(),
        }
    }
}
