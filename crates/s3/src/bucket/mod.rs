//! Buckets and their settings. A bucket exists if it has a record, or if any key begins with its name and a slash.
//!
//! A bucket's record and its objects are different keys, so no one step can find it empty and delete it. Yet a version
//! that outlived the settings of its bucket would be freed by the next write. So each side acts first, and then looks at
//! the other: a deletion marks the record as [`Closing`] and then looks for keys, and a write commits and then looks at
//! the record ([`keep`]). At least one of them sees the other.
//!
//! A write that comes too late for that makes the bucket again through its key, and its endpoint may die right then. So
//! such a bucket leaves its settings behind as [`Deleted`], and the next writer to find that write's key puts them back
//! ([`settle`]). A reader only works out what that will give ([`view`]), so that it does not depend on a write.

pub mod manage;

use gridvault_api::{Condition, Deletion, Role, Root, Version};
use gridvault_client::Change;
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use crate::{
    caller::Caller,
    errors::{InS3Terms, MAX_ATTEMPTS, conflict},
    names,
    object::description::Description,
    record::{Record, now_ms},
    retention::DefaultLock,
    walk::{Entry, Walk},
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// It also tells a bucket from an earlier one of its name.
    created_ms: u64,
    /// Off by default, as in S3, whose clients expect an overwrite or a delete to free space. Turn it on to keep what
    /// those would remove (journal 154 says what they do without it). The gain was not measured.
    pub versioning: Versioning,
    /// Off by default, as in S3, since nobody can free a version under a compliance lock. Turn it on for objects that
    /// must outlast a stolen key (journal 026 and 086). The gain was not measured.
    pub has_object_lock: bool,
    /// Off by default, for the same reason as `has_object_lock`. Set it to lock the objects of clients that ask for no
    /// lock themselves. Nothing was measured, and there is no journal entry.
    pub default_lock: Option<DefaultLock>,
}

impl Settings {
    /// Whether they are those of a bucket without a record. Object Lock needs versioning.
    fn protect_nothing(&self) -> bool {
        self.versioning == Versioning::Never
    }

    /// The same settings, for a later bucket of this name.
    fn again(&self) -> Self {
        Self { created_ms: now_ms().max(self.created_ms + 1), ..self.clone() }
    }
}

impl Record for Settings {
    const MAGIC: &[u8; 4] = b"gvb\x01";
}

/// The record of a bucket that somebody has begun to delete. The bucket exists as before.
#[derive(Serialize, Deserialize)]
struct Closing(Settings);

impl Record for Closing {
    const MAGIC: &[u8; 4] = b"gvx\x01";
}

/// What a bucket with versioning leaves behind. The bucket does not exist, unless it has a key.
#[derive(Serialize, Deserialize)]
struct Deleted(Settings);

impl Record for Deleted {
    const MAGIC: &[u8; 4] = b"gvd\x01";
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Open,
    Closing,
    Deleted,
}

/// A bucket's record, at any stage.
struct Recorded {
    settings: Settings,
    version: Version,
    stage: Stage,
}

impl Recorded {
    fn of(root: &Root) -> Option<Self> {
        let (settings, stage) = match (Closing::of(root), Deleted::of(root)) {
            (Some(Closing(settings)), _) => (settings, Stage::Closing),
            (_, Some(Deleted(settings))) => (settings, Stage::Deleted),
            _ => (Settings::of(root)?, Stage::Open),
        };
        Some(Self { settings, version: root.version, stage })
    }

    async fn look_up(caller: &Caller, bucket: &str) -> S3Result<Option<Self>> {
        let root = caller.records_client.look_up(&names::bucket(bucket)?, None).await.if_found()?;
        root.map(|root| Self::of(&root).ok_or_else(|| s3_error!(InternalError, "a bucket's record is garbled")))
            .transpose()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Versioning {
    #[default]
    Never,
    Enabled,
    Suspended,
}

/// Reads a bucket's settings for a write. They are never cached: a stale copy could let a write delete a version that must
/// be kept.
pub async fn settings(caller: &Caller, bucket: &str) -> S3Result<Settings> {
    settle(caller, bucket).await?.0.ok_or_else(|| s3_error!(NoSuchBucket))
}

/// The same for a request that adds and deletes no version. It writes nothing.
pub async fn view(caller: &Caller, bucket: &str) -> S3Result<Settings> {
    find(caller, bucket).await?.0.ok_or_else(|| s3_error!(NoSuchBucket))
}

/// Spares a listing to whoever need not know whether a bucket without a record exists.
pub async fn recorded_settings(caller: &Caller, bucket: &str) -> S3Result<Option<Settings>> {
    Ok(Recorded::look_up(caller, bucket).await?.map(|recorded| recorded.settings))
}

/// A bucket's settings if it exists, and its record if it has one.
///
/// No write is given a deleted bucket, or one whose record says so. So an S3 object beside a [`Deleted`] record is from a
/// write that began before the deletion. Any other key has made the bucket anew, and it inherits nothing.
async fn find(caller: &Caller, bucket: &str) -> S3Result<(Option<Settings>, Option<Recorded>)> {
    caller.may_see_bucket(bucket)?;
    let recorded = Recorded::look_up(caller, bucket).await?;
    let settings = match &recorded {
        Some(recorded) if recorded.stage != Stage::Deleted => Some(recorded.settings.clone()),
        deleted => first_key(caller, bucket).await?.map(|root| match deleted {
            Some(deleted) if Description::of(&root).is_some() => deleted.settings.again(),
            _ => Settings { created_ms: root.time_ms, ..Settings::default() },
        }),
    };
    Ok((settings, recorded))
}

/// Like [`find`], but first does away with the [`Deleted`] record of a bucket that exists. Every write comes here first.
async fn settle(caller: &Caller, bucket: &str) -> S3Result<(Option<Settings>, Option<Version>)> {
    for _ in 0..MAX_ATTEMPTS {
        match find(caller, bucket).await? {
            (Some(settings), Some(Recorded { version, stage: Stage::Deleted, .. })) => match settings.protect_nothing()
            {
                true => remove(caller, bucket, version).await?,
                false => replace(caller, bucket, Some(version), &settings).await?,
            },
            (settings, recorded) => return Ok((settings, recorded.map(|it| it.version))),
        };
    }
    Err(conflict())
}

async fn first_key(caller: &Caller, bucket: &str) -> S3Result<Option<Root>> {
    match Walk::new(&caller.client, caller.narrowed(format!("{bucket}/")), "", 1).next().await? {
        Some(Entry::Root(root)) => Ok(Some(root)),
        _ => Ok(None),
    }
}

/// Creates or changes a bucket's settings atomically, by compare-and-swap.
async fn edit(caller: &Caller, bucket: &str, edit: impl Fn(Option<Settings>) -> S3Result<Settings>) -> S3Result<()> {
    for _ in 0..MAX_ATTEMPTS {
        let (old, version) = settle(caller, bucket).await?;
        let new = edit(old.clone())?;
        if version.is_some() && old.as_ref() == Some(&new) {
            return Ok(());
        }
        if replace(caller, bucket, version, &new).await? {
            return Ok(());
        }
    }
    Err(conflict())
}

/// False if the record is no longer at `version`.
async fn replace(
    caller: &Caller,
    bucket: &str,
    version: Option<Version>,
    record: &(impl Record + Sync),
) -> S3Result<bool> {
    let key = names::bucket(bucket)?;
    let (delete, only_if) = (version.map(Deletion::Through), Some(Condition::still(version)));
    let change = Change { delete, only_if, ..caller.record_change(&key, record).await? };
    Ok(caller.records_client.change(&key, change).await.unless_conflict()?.is_some())
}

/// False if the record is no longer at `version`.
async fn remove(caller: &Caller, bucket: &str, version: Version) -> S3Result<bool> {
    let (delete, only_if) = (Some(Deletion::Through(version)), Some(Condition::Newest(version)));
    let change = Change { delete, only_if, ..Change::default() };
    Ok(caller.records_client.change(&names::bucket(bucket)?, change).await.unless_conflict()?.is_some())
}

/// Call this between committing a version under `settings` and acknowledging it. It thwarts a deletion of the bucket that
/// may have missed the version, and fails if it is too late for that.
pub async fn keep(caller: &Caller, bucket: &str, settings: &Settings) -> S3Result<()> {
    if settings.protect_nothing() {
        return Ok(());
    }
    for _ in 0..MAX_ATTEMPTS {
        let recorded = match Recorded::look_up(caller, bucket).await? {
            Some(recorded) if recorded.stage != Stage::Deleted => recorded,
            // The version's key has made the bucket again. A retry is not to find it unprotected.
            gone => {
                let (last, version) = gone.map(|it| (it.settings, it.version)).unzip();
                replace(caller, bucket, version, &last.as_ref().unwrap_or(settings).again()).await?;
                break;
            }
        };
        if recorded.settings.created_ms != settings.created_ms {
            break;
        }
        if recorded.stage == Stage::Open || replace(caller, bucket, Some(recorded.version), &recorded.settings).await? {
            return Ok(());
        }
    }
    // The one error which says that a write may have happened.
    Err(s3_error!(ServiceUnavailable, "the bucket was deleted during this write, so its version may not be kept"))
}

pub async fn exists(caller: &Caller, bucket: &str) -> S3Result<bool> {
    Ok(find(caller, bucket).await?.0.is_some())
}

pub async fn configure(caller: &Caller, bucket: &str, set: impl Fn(&mut Settings) -> S3Result<()>) -> S3Result<()> {
    caller.may(Role::Write, &format!("{bucket}/"))?;
    let change = |settings: Option<Settings>| {
        let mut settings = settings.ok_or_else(|| s3_error!(NoSuchBucket))?;
        set(&mut settings).map(|()| settings)
    };
    edit(caller, bucket, change).await
}
