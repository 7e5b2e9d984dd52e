//! `PutObject`, and the commit step of all writes, which makes a tree the newest version of its key.

use std::future::ready;

use futures::try_join;
use gridvault_api::{self as api, Condition, Facts, Key, NewBlock, Retention, Role, Root, Version, WriteOrder};
use gridvault_block::Receipt;
use gridvault_client::{Change, Error, RequestName};
use hyper::{HeaderMap, header};
use s3s::{S3Error, S3Request, S3Response, S3Result, dto::*, s3_error};

use super::{
    Object,
    description::{Description, Digest, Naming, checked_tags},
    history::{History, Replacement, delete_leftovers},
    lock::Protection,
    read::length,
};
use crate::{
    body::Body,
    bucket::{self, Settings, Versioning},
    caller::Caller,
    checksum::check_type,
    errors::{InS3Terms, MAX_ATTEMPTS, busy, conflict, conflict_for},
    names,
    record::Record,
};

/// The precondition of a conditional write: `If-Match`, or `If-None-Match: *`.
#[derive(Clone, Default)]
pub enum WriteCondition {
    #[default]
    Anything,
    Nothing,
    Matching(ETagCondition),
    /// That condition, and the key's object is still this version, or still absent.
    AndStill(Box<Self>, Option<Version>),
}

impl WriteCondition {
    pub fn given(headers: &HeaderMap) -> S3Result<Self> {
        match (headers.get(header::IF_MATCH), headers.get(header::IF_NONE_MATCH)) {
            (None, None) => Ok(Self::Anything),
            (None, Some(any)) if any == "*" => Ok(Self::Nothing),
            (Some(etag), None) => ETagCondition::parse_http_header(etag.as_bytes())
                .map(Self::Matching)
                .map_err(|_| s3_error!(InvalidArgument, "If-Match is not an ETag")),
            _ => Err(s3_error!(NotImplemented, "a write takes either If-Match or `If-None-Match: *`")),
        }
    }

    /// The answer to a request that has lost too many races.
    pub fn defeat(&self) -> S3Error {
        if matches!(self, Self::Anything) { busy() } else { conflict() }
    }

    pub fn check(&self, newest: Option<&Object>) -> S3Result<()> {
        match (self, newest.filter(|object| !object.description.is_delete_marker)) {
            (Self::Anything, _) | (Self::Nothing, None) => Ok(()),
            (Self::Matching(_), None) => Err(s3_error!(NoSuchKey)),
            (Self::Matching(etag), Some(object)) if object.matches(etag) => Ok(()),
            (Self::AndStill(condition, version), object) => {
                condition.check(object)?;
                let changed =
                    || conflict_for("the object has been written or deleted since the upload began; begin anew");
                (object.map(|object| object.root.version) == *version).then_some(()).ok_or_else(changed)
            }
            _ => Err(s3_error!(PreconditionFailed)),
        }
    }
}

/// A new version of an object, complete except for its data.
pub struct Draft {
    pub key: Key,
    pub description: Description,
    pub protection: Protection,
    pub condition: WriteCondition,
    /// For a copy onto its own key. The write is a conflict unless this is the key's newest version, and the source still
    /// has the annotation with which it was read.
    pub on_top_of: Option<(Version, Root)>,
    /// See [`Change::blocks`].
    pub blocks: Vec<NewBlock>,
    /// Some of its data is copied from a version that displaces no other.
    pub is_unproved: bool,
}

impl Draft {
    pub fn given(caller: &Caller, bucket: &str, name: &str, headers: &HeaderMap) -> S3Result<Self> {
        let key = names::object(bucket, name)?;
        caller.may(Role::Append, key.as_str())?;
        let (description, protection) = (Description::given(headers)?, Protection::given(headers)?);
        Ok(Self {
            key,
            description,
            protection,
            condition: WriteCondition::given(headers)?,
            on_top_of: None,
            blocks: Vec::new(),
            is_unproved: false,
        })
    }

    pub async fn commit(self, caller: &Caller, bucket: &Settings, receipt: Receipt) -> S3Result<Object> {
        self.commit_announced(caller, bucket, receipt, |_| ready(Ok(()))).await
    }

    /// Writes the root by compare-and-swap: the precondition is checked against one version, and the grid accepts the
    /// root only if that version is still the newest. See [`gridvault_client::Client::change_announced`].
    pub async fn commit_announced<Announcing: Future<Output = S3Result<()>>>(
        mut self,
        caller: &Caller,
        bucket: &Settings,
        receipt: Receipt,
        announce: impl Fn(RequestName) -> Announcing,
    ) -> S3Result<Object> {
        let (lock, holds) = match self.description.is_delete_marker {
            true => Default::default(),
            false => self.protection.within(caller, &self.key, bucket).await?,
        };
        self.description.holds = holds;
        let client = if holds.is_legal() { &caller.legal_hold_client } else { &caller.client };
        let is_conditional = !matches!(self.condition, WriteCondition::Anything) || self.on_top_of.is_some();
        // If the old version cannot be deleted, it stays as an older version, and the write goes ahead.
        let mut may_delete = caller.grant.role >= Role::Write && !self.is_unproved;
        for attempt in 0..MAX_ATTEMPTS {
            // To guess that the key is new would spare this, but a token has only so much room for refusals.
            let newest_matters = is_conditional || bucket.versioning != Versioning::Enabled;
            let newest = if newest_matters { Object::look_up(caller, &self.key, None).await? } else { None };
            let version = newest.as_ref().map(|object| object.root.version);
            if self.on_top_of.as_ref().is_some_and(|(expected, _)| Some(*expected) != version) {
                break;
            }
            self.condition.check(newest.as_ref())?;
            let Replacement { delete, leftovers, naming, ticket } =
                replacement(caller, bucket, newest, may_delete).await?;
            // Under heavy contention, an unconditional write stops insisting on being the only version.
            let insists = is_conditional || naming != Naming::Numbered && attempt < MAX_ATTEMPTS / 2;
            self.description.naming = if insists { naming } else { Naming::Numbered };
            let (boot, uptime) = gridvault_os::uptime();
            let order = WriteOrder { epoch: receipt.epoch, boot, uptime_ms: uptime.as_millis() as u64 };
            let facts =
                Facts { order: Some(order), is_unproved: self.is_unproved, ..Facts::of(self.description.kind()) };
            let (metadata, held_until_ms) = (self.description.encode_for(&facts)?, holds.until_ms());
            let retention =
                Retention { metadata, facts, replaces: delete, lock, held_until_ms, ..Retention::of(receipt) };
            let only_if = match &self.on_top_of {
                Some((newest, source)) => Some(Condition::still_with(*newest, source)),
                None => insists.then(|| Condition::still(version)),
            };
            let change = Change { action: retention.into(), only_if, ticket, blocks: self.blocks.clone() };
            let change = caller.fenced(&self.key, change).await?;
            match client.change_announced(&self.key, change, &announce).await? {
                Err(Error::Refused(api::Error::Conflict)) if self.on_top_of.is_some() => break,
                Err(Error::Refused(api::Error::Conflict)) => {}
                Err(Error::Refused(api::Error::Denied(_))) if delete.is_some() => may_delete = false,
                made => {
                    let root = made.s3()?.ok_or_else(|| s3_error!(InternalError))?;
                    bucket::keep(caller, names::bucket_of(&self.key), bucket.incarnation()).await?;
                    delete_leftovers(caller, &self.key, &leftovers, ticket).await;
                    return Ok(root.into());
                }
            }
        }
        Err(if self.on_top_of.is_some() { conflict() } else { self.condition.defeat() })
    }
}

async fn replacement(
    caller: &Caller,
    bucket: &Settings,
    newest: Option<Object>,
    may_delete: bool,
) -> S3Result<Replacement> {
    match newest {
        _ if bucket.versioning == Versioning::Enabled => {}
        None => return Ok(History::default().replacement(bucket.versioning, None)),
        // An upload may take hours, so check that versioning is still unchanged. Only versions that were seen before
        // this check may be deleted.
        Some(Object { root, .. }) if may_delete => {
            let (versioning, ticket) = bucket::versioning_with_ticket(caller, &root.key).await?;
            if versioning == bucket.versioning {
                return Ok(History::up_to(caller, &root).await?.replacement(versioning, Some(ticket)));
            }
        }
        Some(_) => {}
    }
    Ok(Replacement::default())
}

pub async fn put(caller: &Caller, mut request: S3Request<PutObjectInput>) -> S3Result<S3Response<PutObjectOutput>> {
    let frames = request.input.body.take();
    let input = &request.input;
    let mut draft = Draft::given(caller, &input.bucket, &input.key, &request.headers)?;
    let body = Body::of(&request, frames, input.content_length)?;
    check_type(&request.headers, Some(ChecksumType::from_static(ChecksumType::FULL_OBJECT)))?;
    let (bytes, is_large) = (body.bytes, body.is_large());

    let bucket = async {
        let bucket = bucket::settings(caller, &input.bucket).await?;
        draft.protection.check(caller, &draft.key, &bucket).await?;
        if is_large && !matches!(draft.condition, WriteCondition::Anything) {
            draft.condition.check(Object::look_up(caller, &draft.key, None).await?.as_ref())?;
        }
        Ok(bucket)
    };
    let received = body.store(caller, &draft.key, None);
    let (bucket, received) = if is_large {
        bucket.await?;
        let received = received.await?;
        // That may have taken hours, in which the bucket may have been deleted.
        (bucket::settings(caller, &input.bucket).await?, received)
    } else {
        try_join!(bucket, received)?
    };

    let mut headers = HeaderMap::new();
    received.checksum.iter().for_each(|checksum| checksum.add_to(&mut headers, checksum.kind()));
    draft.description.etag = Digest { bytes: received.md5, parts: 0 };
    draft.description.checksum = received.checksum;
    draft.blocks = received.blocks;
    let object = draft.commit(caller, &bucket, received.receipt).await?;
    let (e_tag, version_id, size) = (Some(object.etag()), object.numbered(), Some(length(bytes)));
    Ok(S3Response::with_headers(PutObjectOutput { e_tag, version_id, size, ..Default::default() }, headers))
}

/// Returns the version's id.
pub async fn set_tags(
    caller: &Caller,
    bucket: &str,
    name: &str,
    version_id: Option<&str>,
    tags: Vec<Tag>,
) -> S3Result<Option<String>> {
    caller.may(Role::Write, names::object(bucket, name)?.as_str())?;
    let tags = tags.into_iter().map(|tag| (tag.key.unwrap_or_default(), tag.value.unwrap_or_default()));
    let tags = checked_tags(tags.collect())?;
    let edit = |object: &Object| Ok(Description { tags: tags.clone(), ..object.description.clone() });
    for _ in 0..MAX_ATTEMPTS {
        let object = Object::find(caller, bucket, name, version_id).await?;
        // A newer version may be a copy of this one, which has taken the old tags along.
        let only_if = version_id.is_none().then_some(Condition::Newest(object.root.version));
        if object.try_to_amend(caller, only_if, edit).await?.is_some() {
            return Ok(object.stated_id());
        }
    }
    Err(busy())
}
