//! Buckets and their settings. A bucket's record says whether it exists. Without one, it does if any key begins with its
//! name and a slash.
//!
//! A bucket's record and its objects are different keys, so no one step can find it empty and delete it. Yet a version
//! that outlived the settings of its bucket would be freed by the next write. So each side acts first, and then looks at
//! the other: a deletion marks the record as [`Closing`] and then looks for keys, and a write commits and then looks at
//! the record ([`keep`]). At least one of them sees the other.
//!
//! A write that comes too late for that is not acknowledged, but its key is there. So a bucket with versioning leaves a
//! tombstone, [`Deleted`], and no key brings it back: only `CreateBucket` does, with none of the old settings.
//!
//! A record may also have been lost with an abandoned supernode. A bucket that has keys is then refused, until
//! `CreateBucket` makes it again, with versioning.

pub mod manage;

use gridvault_api::{Condition, Deletion, Key, Retention, Role, Root, RootTicket, Version};
use gridvault_client::{
    Change, Client,
    walk::{Entry, Walk},
};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use crate::{
    caller::Caller,
    errors::{InS3Terms, MAX_ATTEMPTS, busy},
    lifecycle::Rule,
    names,
    record::{Record, if_there},
    retention::DefaultLock,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// It also tells a bucket from an earlier one of its name.
    pub created_ms: u64,
    /// Off by default, as in S3, whose clients expect an overwrite or a delete to free space. Turn it on to keep what
    /// those would remove (journal 154 says what they do without it). The gain was not measured.
    pub versioning: Versioning,
    /// Off by default, as in S3, since nobody can free a version under a compliance lock. Turn it on for objects that
    /// must outlast a stolen key (journal 026 and 086). The gain was not measured.
    pub has_object_lock: bool,
    /// Off by default, for the same reason as `has_object_lock`. Set it to lock the objects of clients that ask for no
    /// lock themselves. Nothing was measured, and there is no journal entry.
    pub default_lock: Option<DefaultLock>,
    #[serde(deserialize_with = "if_there")]
    pub lifecycle: Vec<Rule>,
    // A record that 9d180e52 wrote goes on with an `Option<String>`, which a further field must not be read from.
}

impl Settings {
    /// Whether they are those of a bucket without a record. Object Lock needs versioning.
    fn protect_nothing(&self) -> bool {
        self.versioning == Versioning::Never
    }

    /// What tells this bucket from an earlier or later one of its name, if it protects its versions.
    pub fn incarnation(&self) -> Option<u64> {
        (!self.protect_nothing()).then_some(self.created_ms)
    }
}

impl Record for Settings {
    const MAGIC: &[u8; 4] = b"gvb\x01";
}

/// The record of a bucket that somebody has begun to delete. The bucket exists as before.
#[derive(Serialize, Deserialize)]
pub struct Closing(Settings);

impl Record for Closing {
    const MAGIC: &[u8; 4] = b"gvx\x01";
}

/// What a bucket with versioning leaves behind. The bucket does not exist, whatever keys there are.
#[derive(Serialize, Deserialize)]
pub struct Deleted(Settings);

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
        let Found::Record(root) = Found::of(caller, bucket).await? else {
            return Err(s3_error!(
                InvalidBucketState,
                "this bucket's settings may have been lost with an abandoned supernode; create the bucket again"
            ));
        };
        root.map(|root| Self::of(&root).ok_or_else(|| s3_error!(InternalError, "a bucket's record is garbled")))
            .transpose()
    }
}

/// What lies under the key of a bucket's record.
enum Found {
    Record(Option<Box<Root>>),
    /// The bucket has keys, and its record may have been in a supernode that was abandoned.
    Lost,
}

impl Found {
    async fn of(caller: &Caller, bucket: &str) -> S3Result<Self> {
        let found = caller.records_client.look_up(&names::bucket(bucket)?, None).await;
        let may_be_lost = matches!(&found, Err(gridvault_client::Error::Refused(why)) if why.may_be_abandoned());
        if may_be_lost && first_key(&caller.domain_client, format!("{bucket}/")).await?.is_some() {
            return Ok(Self::Lost);
        }
        Ok(Self::Record(found.if_found()?.map(Box::new)))
    }
}

/// The settings in a bucket's record, unless the bucket has been deleted.
pub fn settings_in(record: &Root) -> Option<Settings> {
    Recorded::of(record).filter(|it| it.stage != Stage::Deleted).map(|it| it.settings)
}

/// Whether `record`, if it followed the `present` one, would say that the bucket has been deleted or is about to be. Only a
/// deletion ends a bucket's versioning or its Object Lock.
pub fn deletes_a_bucket(record: &Root, present: Option<&Root>) -> bool {
    let Some(Recorded { settings: new, stage, .. }) = Recorded::of(record) else { return false };
    let is_stronger =
        |old: Settings| new.protect_nothing() && !old.protect_nothing() || old.has_object_lock && !new.has_object_lock;
    stage != Stage::Open || present.and_then(settings_in).is_some_and(is_stronger)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Versioning {
    #[default]
    Never,
    Enabled,
    Suspended,
}

/// Reads a bucket's settings. They are never cached: a stale copy could let a write delete a version that must be kept.
pub async fn settings(caller: &Caller, bucket: &str) -> S3Result<Settings> {
    find(caller, bucket).await?.0.ok_or_else(|| s3_error!(NoSuchBucket))
}

/// The versioning of a bucket in which a key has been seen. Unlike [`settings`], this never needs a listing.
pub async fn versioning(caller: &Caller, bucket: &str) -> S3Result<Versioning> {
    match Recorded::look_up(caller, bucket).await? {
        Some(Recorded { stage: Stage::Deleted, .. }) => Err(s3_error!(NoSuchBucket)),
        recorded => Ok(recorded.map_or(Versioning::Never, |recorded| recorded.settings.versioning)),
    }
}

/// The versioning of an object's bucket, and a ticket for the requests that free versions on the strength of it. Whoever
/// changes the versioning voids all tickets afterwards, so the ticket is taken first.
pub async fn versioning_with_ticket(caller: &Caller, object: &Key) -> S3Result<(Versioning, RootTicket)> {
    let ticket = caller.client.ticket(object).await.s3()?;
    Ok((versioning(caller, names::bucket_of(object)).await?, ticket))
}

/// Fails unless the bucket exists, given whether a listing has just shown a key of it.
pub async fn confirm(caller: &Caller, bucket: &str, has_a_key: bool) -> S3Result<()> {
    if has_a_key { versioning(caller, bucket).await.map(drop) } else { settings(caller, bucket).await.map(drop) }
}

/// Whether the caller's domain has this bucket, even if the caller may see none of it.
pub async fn exists(caller: &Caller, bucket: &str) -> S3Result<bool> {
    match Recorded::look_up(caller, bucket).await? {
        Some(recorded) => Ok(recorded.stage != Stage::Deleted),
        None => Ok(first_key(&caller.domain_client, format!("{bucket}/")).await?.is_some()),
    }
}

/// A bucket's settings if it exists, and its record's version if it has one.
async fn find(caller: &Caller, bucket: &str) -> S3Result<(Option<Settings>, Option<Version>)> {
    caller.may_see_bucket(bucket)?;
    if let Some(Recorded { settings, version, stage }) = Recorded::look_up(caller, bucket).await? {
        return Ok(((stage != Stage::Deleted).then_some(settings), Some(version)));
    }
    let key = first_key(&caller.domain_client, format!("{bucket}/")).await?;
    Ok((key.map(|root| Settings { created_ms: root.time_ms, ..Settings::default() }), None))
}

async fn first_key(client: &Client, prefix: String) -> S3Result<Option<Root>> {
    match Walk::new(client, prefix, "", 1).next().await.s3()? {
        Some(Entry::Root(root)) => Ok(Some(root)),
        _ => Ok(None),
    }
}

/// Creates or changes a bucket's settings atomically, by compare-and-swap.
async fn edit(caller: &Caller, bucket: &str, edit: impl Fn(Option<Settings>) -> S3Result<Settings>) -> S3Result<()> {
    for _ in 0..MAX_ATTEMPTS {
        let (old, version) = find(caller, bucket).await?;
        let new = edit(old.clone())?;
        if version.is_some() && old.as_ref() == Some(&new) {
            return Ok(());
        }
        if replace(caller, bucket, version, &new).await? {
            return Ok(());
        }
    }
    Err(busy())
}

/// A request's first change to the record. False if that is no longer at `version`.
async fn replace(
    caller: &Caller,
    bucket: &str,
    version: Option<Version>,
    record: &(impl Record + Sync),
) -> S3Result<bool> {
    let key = names::bucket(bucket)?;
    let change = caller.fenced(&key, replacement(caller, &key, version, record).await?).await?;
    Ok(caller.records_client.change(&key, change).await.unless_conflict()?.is_some())
}

/// Ends a deletion that has begun, in either way. Whoever has overtaken that has ended it too, so it needs no fence.
async fn settle_closing(
    caller: &Caller,
    bucket: &str,
    version: Version,
    record: &(impl Record + Sync),
) -> S3Result<bool> {
    let key = names::bucket(bucket)?;
    let change = replacement(caller, &key, Some(version), record).await?;
    Ok(caller.records_client.change(&key, change).await.unless_conflict()?.is_some())
}

async fn replacement(
    caller: &Caller,
    key: &Key,
    version: Option<Version>,
    record: &(impl Record + Sync),
) -> S3Result<Change> {
    let retention =
        Retention { replaces: version.map(Deletion::Through), ..caller.record_retention(key, record).await? };
    Ok(Change { only_if: Some(Condition::still(version)), ..retention.into() })
}

/// False if the record is no longer at `version`.
async fn remove(caller: &Caller, bucket: &str, version: Version) -> S3Result<bool> {
    let key = names::bucket(bucket)?;
    let change = Change { only_if: Some(Condition::Newest(version)), ..Deletion::Through(version).into() };
    Ok(caller.records_client.change(&key, caller.fenced(&key, change).await?).await.unless_conflict()?.is_some())
}

/// Call this between committing a version in that incarnation of a bucket and acknowledging it. It thwarts a deletion of
/// the bucket that may have missed the version, and fails if it is too late for that.
pub async fn keep(caller: &Caller, bucket: &str, incarnation: Option<u64>) -> S3Result<()> {
    let Some(incarnation) = incarnation else { return Ok(()) };
    for _ in 0..MAX_ATTEMPTS {
        let is_that_bucket = |it: &Recorded| it.stage != Stage::Deleted && it.settings.created_ms == incarnation;
        let Some(recorded) = Recorded::look_up(caller, bucket).await?.filter(is_that_bucket) else { break };
        if recorded.stage == Stage::Open || settle_closing(caller, bucket, recorded.version, &recorded.settings).await?
        {
            return Ok(());
        }
    }
    // The one error which says that a write may have happened.
    Err(s3_error!(ServiceUnavailable, "the bucket was deleted during this write, so its version may not be kept"))
}

/// Writes a record that `sync` has copied again, as this grid's own, so that no sync undoes what `set` has asked for. Its
/// lifecycle rules would begin to act here, so they are disabled, unless `set` is about them.
async fn adopt(caller: &Caller, bucket: &str, set: impl Fn(&mut Settings) -> S3Result<()>) -> S3Result<()> {
    for _ in 0..MAX_ATTEMPTS {
        let record = caller.records_client.look_up(&names::bucket(bucket)?, None).await.if_found()?;
        let copy = record.filter(Root::is_copy).and_then(|copy| Some((copy.version, settings_in(&copy)?)));
        let Some((version, mut settings)) = copy else { return Ok(()) };
        settings.lifecycle.iter_mut().for_each(Rule::disable);
        set(&mut settings)?;
        if replace(caller, bucket, Some(version), &settings).await? {
            return Ok(());
        }
    }
    Err(busy())
}

pub async fn configure(caller: &Caller, bucket: &str, set: impl Fn(&mut Settings) -> S3Result<()>) -> S3Result<()> {
    caller.may(Role::Write, &format!("{bucket}/"))?;
    let change = |settings: Option<Settings>| {
        let mut settings = settings.ok_or_else(|| s3_error!(NoSuchBucket))?;
        set(&mut settings).map(|()| settings)
    };
    edit(caller, bucket, change).await?;
    adopt(caller, bucket, &set).await
}
