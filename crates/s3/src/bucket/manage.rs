//! Bucket operations: create, list and delete, and turning versioning on and off.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::Role;
use gridvault_client::walk::{Entry, Walk};
use s3s::{S3Result, dto::*, path::check_bucket_name, s3_error};

use super::{
    Closing, Deleted, Found, Recorded, Settings, Stage, Versioning, configure, edit, first_key, remove, replace,
    settings, settle_closing,
};
use crate::{
    REGION,
    caller::Caller,
    errors::{InS3Terms, MAX_ATTEMPTS, busy},
    multipart, names,
    record::{modified, now_ms, timestamp},
};

const MAX_LISTED: usize = 10_000;

/// Creates a bucket. As in AWS's `us-east-1`, it is no error if the bucket already exists.
pub async fn create(caller: &Caller, input: CreateBucketInput) -> S3Result<CreateBucketOutput> {
    let (bucket, has_object_lock) = (&input.bucket, input.object_lock_enabled_for_bucket == Some(true));
    // Tools create their bucket before they write, so allow this even to a token for one folder of the bucket.
    let prefix = format!("{bucket}/");
    caller.may(Role::Append, &if has_object_lock { prefix } else { caller.narrowed(prefix) })?;
    let new = Settings { created_ms: now_ms(), has_object_lock, ..Settings::default() };
    // Those tools must not turn a bucket that may have kept versions into one that frees them.
    if let Found::Lost = Found::of(caller, bucket).await? {
        caller.may(Role::Write, &format!("{bucket}/"))?;
        replace(caller, bucket, None, &Settings { versioning: Versioning::Enabled, ..new.clone() }).await?;
    }
    let versioning = if has_object_lock { Versioning::Enabled } else { Versioning::Never };
    let create = |found: Option<Settings>| match found {
        Some(settings) if has_object_lock && !settings.has_object_lock => Err(s3_error!(BucketAlreadyOwnedByYou)),
        Some(settings) => Ok(settings),
        None => Ok(Settings { created_ms: now_ms(), versioning, ..new.clone() }),
    };
    edit(caller, bucket, create).await?;
    Ok(CreateBucketOutput { location: Some(format!("/{bucket}")) })
}

/// Deletes an empty bucket, and then its uploads, so that a refusal leaves them alone.
pub async fn delete(caller: &Caller, bucket: &str) -> S3Result<()> {
    caller.may(Role::Write, &format!("{bucket}/"))?;
    for _ in 0..MAX_ATTEMPTS {
        let recorded = Recorded::look_up(caller, bucket).await?;
        let is_gone = recorded.as_ref().is_some_and(|recorded| recorded.stage == Stage::Deleted);
        if !is_gone && first_key(&caller.client, format!("{bucket}/")).await?.is_some() {
            return Err(s3_error!(BucketNotEmpty));
        }
        let Recorded { settings, version, stage } = recorded.ok_or_else(|| s3_error!(NoSuchBucket))?;
        let is_deleted = match stage {
            Stage::Deleted => return Err(s3_error!(NoSuchBucket)),
            _ if settings.protect_nothing() => remove(caller, bucket, version).await?,
            // Only a search for keys that follows the mark counts.
            Stage::Open => replace(caller, bucket, Some(version), &Closing(settings)).await.map(|_| false)?,
            Stage::Closing => settle_closing(caller, bucket, version, &Deleted(settings)).await?,
        };
        if is_deleted {
            return multipart::abort_all(caller, bucket).await;
        }
    }
    Err(busy())
}

pub async fn list(caller: &Caller, input: ListBucketsInput) -> S3Result<ListBucketsOutput> {
    let most = input.max_buckets.map_or(MAX_LISTED, |most| (most.max(1) as usize).min(MAX_LISTED));
    let (prefix, after) = (input.prefix.as_deref().unwrap_or_default(), input.continuation_token.unwrap_or_default());
    let (mut found, mut deleted) = (BTreeMap::new(), BTreeSet::new());
    let mut add = |name: &str, created: Timestamp| {
        if name.starts_with(prefix) && *name > *after && check_bucket_name(name) && caller.may_see_bucket(name).is_ok()
        {
            found.entry(name.to_owned()).or_insert(created);
        }
        if found.len() > most + 1 {
            found.pop_last();
        }
    };
    let own = caller.grant.prefix.split('/').next().unwrap_or_default();
    let mut records = Walk::new(&caller.records_client, format!("{}{own}", names::BUCKETS), "", usize::MAX);
    while let Some(Entry::Root(record)) = records.next().await.s3()? {
        let name = record.key.as_str().trim_start_matches(names::BUCKETS);
        match Recorded::of(&record) {
            Some(Recorded { stage: Stage::Deleted, .. }) => _ = deleted.insert(name.to_owned()),
            recorded => add(name, recorded.map_or(modified(&record), |it| timestamp(it.settings.created_ms))),
        }
    }
    let mut folders = Walk::new(&caller.client, caller.grant.prefix.clone(), "/", 1);
    while let Some(entry) = folders.next().await.s3()? {
        if let Some((name, _)) = entry.key().split_once('/').filter(|(name, _)| !deleted.contains(*name)) {
            add(name, timestamp(0));
        }
    }
    let is_truncated = found.len() > most && found.pop_last().is_some();
    let continuation_token = found.keys().next_back().filter(|_| is_truncated).cloned();
    let buckets = found.into_iter().map(|(name, created)| Bucket {
        name: Some(name),
        creation_date: Some(created),
        bucket_region: Some(REGION.into()),
    });
    let (buckets, owner) = (Some(buckets.collect()), Some(caller.owner()));
    Ok(ListBucketsOutput { buckets, continuation_token, owner, prefix: input.prefix })
}

pub async fn set_versioning(caller: &Caller, input: PutBucketVersioningInput) -> S3Result<()> {
    let VersioningConfiguration { status, mfa_delete } = input.versioning_configuration;
    if mfa_delete.is_some_and(|it| it.as_str() != MFADelete::DISABLED) {
        return Err(s3_error!(NotImplemented, "MFA delete is not supported; use Object Lock"));
    }
    let versioning = match status.as_ref().map(BucketVersioningStatus::as_str) {
        Some(BucketVersioningStatus::ENABLED) => Versioning::Enabled,
        Some(BucketVersioningStatus::SUSPENDED) => Versioning::Suspended,
        _ => return Err(s3_error!(MalformedXML, "the status must be Enabled or Suspended")),
    };
    let set = |settings: &mut Settings| {
        if settings.has_object_lock && versioning == Versioning::Suspended {
            return Err(s3_error!(InvalidBucketState, "a bucket with Object Lock keeps its versions"));
        }
        settings.versioning = versioning;
        Ok(())
    };
    configure(caller, &input.bucket, set).await?;
    // Even if nothing has changed, since an earlier attempt may have ended right here.
    caller.client.void_tickets().await.s3()
}

pub async fn versioning(caller: &Caller, bucket: &str) -> S3Result<GetBucketVersioningOutput> {
    let status = match settings(caller, bucket).await?.versioning {
        Versioning::Never => None,
        Versioning::Enabled => Some(BucketVersioningStatus::ENABLED),
        Versioning::Suspended => Some(BucketVersioningStatus::SUSPENDED),
    };
    Ok(GetBucketVersioningOutput { status: status.map(BucketVersioningStatus::from_static), mfa_delete: None })
}
