//! `PutObject`, and the commit step of all writes, which makes a tree the newest version of its key.

use futures::try_join;
use gridvault_api::{self as api, Condition, Deletion, Key, Retention, Role};
use gridvault_block::Receipt;
use gridvault_client::{Change, Error};
use hyper::{HeaderMap, header};
use s3s::{S3Request, S3Response, S3Result, dto::*, s3_error};

use super::{
    Object,
    description::{Description, Digest, checked_tags},
    lock::Protection,
    read::length,
};
use crate::{
    body::Body,
    bucket::{self, Settings, Versioning},
    caller::Caller,
    checksum::check_type,
    errors::{InS3Terms, MAX_ATTEMPTS, conflict},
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

    pub fn check(&self, newest: Option<&Object>) -> S3Result<()> {
        match (self, newest.filter(|object| !object.description.is_delete_marker)) {
            (Self::Anything, _) | (Self::Nothing, None) => Ok(()),
            (Self::Matching(_), None) => Err(s3_error!(NoSuchKey)),
            (Self::Matching(etag), Some(object)) if object.matches(etag) => Ok(()),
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
}

impl Draft {
    pub fn given(caller: &Caller, bucket: &str, name: &str, headers: &HeaderMap) -> S3Result<Self> {
        let key = names::object(bucket, name)?;
        caller.may(Role::Append, key.as_str())?;
        let (description, protection) = (Description::given(headers)?, Protection::given(headers)?);
        Ok(Self { key, description, protection, condition: WriteCondition::given(headers)? })
    }

    pub async fn commit(mut self, caller: &Caller, bucket: &Settings, receipt: Receipt) -> S3Result<Object> {
        let (lock, holds) = match self.description.is_delete_marker {
            true => Default::default(),
            false => self.protection.within(caller, bucket)?,
        };
        self.description.holds = holds;
        self.description.is_null = bucket.versioning != Versioning::Enabled;
        let retain = Some(Retention { receipt, metadata: self.description.encode()? });
        let change = Change { retain, lock, held_until_ms: holds.until_ms(), ..Change::default() };
        self.place(caller, bucket.versioning, change).await
    }

    /// Writes the root by compare-and-swap: the precondition is checked against one version, and the grid accepts the
    /// root only if that version is still the newest.
    async fn place(&self, caller: &Caller, versioning: Versioning, mut change: Change) -> S3Result<Object> {
        let is_conditional = !matches!(self.condition, WriteCondition::Anything);
        // If the old version cannot be deleted, it stays as an older version, and the write goes ahead.
        let mut replaces = versioning != Versioning::Enabled && caller.grant.role >= Role::Write;
        let client = if self.description.holds.is_legal() { &caller.legal_hold_client } else { &caller.client };
        for attempt in 0..MAX_ATTEMPTS {
            // First assume that the key is new, as most are. A wrong guess only costs a conflict and a retry.
            let newest = match attempt > 0 || matches!(self.condition, WriteCondition::Matching(_)) {
                true => Object::look_up(caller, &self.key, None).await?,
                false => None,
            };
            self.condition.check(newest.as_ref())?;
            let version = newest.map(|object| object.root.version);
            // An upload may take hours, so check that versioning is still unchanged. Only versions that were seen
            // before this check may be deleted.
            if replaces && version.is_some() {
                replaces = bucket::settings(caller, names::bucket_of(&self.key)).await?.versioning == versioning;
            }
            change.delete = match version.filter(|_| replaces) {
                Some(_) if versioning == Versioning::Suspended => {
                    Object::null_version(caller, &self.key).await?.map(|null| Deletion::Only(null.root.version))
                }
                version => version.map(Deletion::Through),
            };
            // Under heavy contention, an unconditional write stops insisting on being the only version.
            let insists = is_conditional || replaces && attempt < MAX_ATTEMPTS / 2;
            change.only_if = insists.then(|| Condition::still(version));
            match client.change(&self.key, change.clone()).await {
                Err(Error::Refused(api::Error::Conflict)) => {}
                Err(Error::Refused(api::Error::Denied(_))) if change.delete.is_some() => replaces = false,
                made => return made.s3()?.map(Object::from).ok_or_else(|| s3_error!(InternalError)),
            }
        }
        Err(conflict())
    }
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
        draft.protection.within(caller, &bucket)?;
        if is_large && !matches!(draft.condition, WriteCondition::Anything) {
            draft.condition.check(Object::look_up(caller, &draft.key, None).await?.as_ref())?;
        }
        Ok(bucket)
    };
    let received = body.store(caller, &draft.key, 0);
    let (bucket, received) = if is_large { (bucket.await?, received.await?) } else { try_join!(bucket, received)? };

    let mut headers = HeaderMap::new();
    received.checksum.iter().for_each(|checksum| checksum.add_to(&mut headers));
    draft.description.etag = Digest { bytes: received.md5, parts: 0 };
    draft.description.checksum = received.checksum;
    let object = draft.commit(caller, &bucket, received.receipt).await?;
    let (e_tag, version_id, size) = (Some(object.etag()), object.numbered(), Some(length(bytes)));
    Ok(S3Response::with_headers(PutObjectOutput { e_tag, version_id, size, ..Default::default() }, headers))
}

/// Returns the version's id.
pub async fn set_tags(caller: &Caller, object: Object, tags: Vec<Tag>) -> S3Result<Option<String>> {
    caller.may(Role::Write, object.root.key.as_str())?;
    let tags = tags.into_iter().map(|tag| (tag.key.unwrap_or_default(), tag.value.unwrap_or_default()));
    let tags = checked_tags(tags.collect())?;
    let edit = |object: &Object| Ok(Description { tags: tags.clone(), ..object.description.clone() });
    Ok(object.amend(caller, edit).await?.numbered())
}
