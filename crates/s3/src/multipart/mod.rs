//! Multipart uploads. An upload and each of its parts are roots in the grid, so any endpoint can continue an upload.

pub mod complete;
pub mod fate;
pub mod listing;
pub mod parts;
pub mod sweep;

use std::{future::ready, pin::pin};

use futures::{FutureExt, TryStreamExt};
use gridvault_api::{Condition, Deletion, Root, RootTicket, Version};
use gridvault_client::{Change, Client};
use s3s::{S3Request, S3Result, dto::*, s3_error};
use serde::{Deserialize, Serialize};

use self::fate::{Fate, Recorded, State};
use crate::{
    bucket,
    caller::Caller,
    checksum::Algorithm,
    errors::{InS3Terms, MAX_ATTEMPTS, busy},
    names::{self, UploadName},
    object::{
        Object,
        description::{Description, FirstDescription},
        lock::Protection,
        write::Draft,
    },
    record::{Record, now_ms},
};

const PARTS_AT_ONCE: usize = 64;

/// The object's metadata and lock, as given when the upload began.
#[derive(Clone, Serialize, Deserialize)]
pub struct Upload<Described = Description> {
    description: Described,
    protection: Protection,
    algorithm: Option<Algorithm>,
    /// Whether the object's checksum is to be computed from its parts' checksums, rather than from its data.
    is_composite: bool,
}

impl From<Upload<FirstDescription>> for Upload {
    fn from(Upload { description, protection, algorithm, is_composite }: Upload<FirstDescription>) -> Self {
        Self { description: description.into(), protection, algorithm, is_composite }
    }
}

impl Record for Upload<FirstDescription> {
    const MAGIC: &[u8; 4] = b"gvu\x01";
}

impl Upload {
    fn checksum_type(&self) -> Option<ChecksumType> {
        let name = if self.is_composite { ChecksumType::COMPOSITE } else { ChecksumType::FULL_OBJECT };
        self.algorithm.map(|_| ChecksumType::from_static(name))
    }
}

pub async fn create(
    caller: &Caller,
    request: S3Request<CreateMultipartUploadInput>,
) -> S3Result<CreateMultipartUploadOutput> {
    let input = request.input;
    let Draft { key, description, protection, .. } = Draft::given(caller, &input.bucket, &input.key, &request.headers)?;
    protection.check(caller, &key, &bucket::settings(caller, &input.bucket).await?).await?;
    let algorithm = input.checksum_algorithm.map(|name| Algorithm::named(name.as_str())).transpose()?;
    let is_composite = match (input.checksum_type.as_ref().map(ChecksumType::as_str), algorithm) {
        (None, _) => algorithm != Some(Algorithm::Crc64Nvme),
        (Some(ChecksumType::COMPOSITE), Some(_)) => true,
        (Some(ChecksumType::FULL_OBJECT), Some(algorithm)) if algorithm.crc().is_some() => false,
        _ => return Err(s3_error!(InvalidRequest, "that type of checksum does not go with that algorithm")),
    };
    let object = Object::look_up(caller, &key, None).await?.filter(|object| !object.description.is_delete_marker);
    let upload = Upload { description, protection, algorithm, is_composite };
    let (state, name) =
        (State::new(caller, upload, object.map(|it| it.root.version)), UploadName::fresh(key, now_ms()));
    let record = name.record()?;
    caller.records_client.change(&record, caller.record_retention(&record, &state).await?).await.s3()?;
    Ok(CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(name.id),
        checksum_algorithm: algorithm.map(Algorithm::name),
        checksum_type: state.upload.checksum_type(),
        ..Default::default()
    })
}

pub async fn abort(caller: &Caller, input: AbortMultipartUploadInput) -> S3Result<()> {
    let name = UploadName::new(&input.bucket, &input.key, &input.upload_id)?;
    if try_to_abort(caller, &name).await? { Ok(()) } else { Err(s3_error!(NoSuchUpload)) }
}

/// Aborts the uploads of a bucket that has been deleted, unless it comes back: then they may be the new bucket's.
pub async fn abort_all(caller: &Caller, bucket: &str) -> S3Result<()> {
    let mut records = pin!(caller.records_client.list(&format!("{}{bucket}/", names::UPLOADS), false));
    while let Some(record) = records.try_next().await.s3()? {
        if bucket::exists(caller, bucket).await? {
            break;
        }
        if let Some(name) = UploadName::of_record(&record.key) {
            try_to_abort(caller, &name).await?;
        }
    }
    Ok(())
}

/// False if the upload had ended already, in either way, or may have.
async fn try_to_abort(caller: &Caller, name: &UploadName) -> S3Result<bool> {
    for _ in 0..MAX_ATTEMPTS {
        let Some(recorded) = Recorded::look_up(caller, name).await? else { return Ok(false) };
        let fate = recorded.settle(caller, name).await?;
        if discard(&caller.records_client, name, recorded.root.version, None).await? {
            return Ok(matches!(fate, Fate::Open));
        }
    }
    Err(busy())
}

/// Aborts an upload for a reason that was read after `ticket` had been taken for its record. It may do nothing.
pub async fn abort_with_ticket(caller: &Caller, name: &UploadName, ticket: RootTicket) -> S3Result<()> {
    let Some(recorded) = Recorded::look_up(caller, name).await? else { return Ok(()) };
    recorded.settle(caller, name).await?;
    discard(&caller.records_client, name, recorded.root.version, Some(ticket)).await.map(drop)
}

/// Deletes an upload, unless its record is no longer at `version` or the ticket is void. The record goes first, so that nobody
/// finds an upload with missing parts. If this fails half way, the sweep deletes the remaining parts.
async fn discard(
    records_client: &Client,
    name: &UploadName,
    version: Version,
    ticket: Option<RootTicket>,
) -> S3Result<bool> {
    let change = Change { only_if: Some(Condition::Newest(version)), ticket, ..Deletion::Through(version).into() };
    let deleted = records_client.change(&name.record()?, change).await;
    if deleted.unless_conflict()?.is_none() {
        return Ok(false);
    }
    discard_parts(records_client, name).await.map(|()| true)
}

async fn discard_parts(records_client: &Client, name: &UploadName) -> S3Result<()> {
    // Check each key, since the parts of an object with a crafted name may share this upload's prefix.
    let is_its_own = |part: &Root| ready(UploadName::of_part(&part.key).is_some_and(|(of, _)| of == *name));
    let parts = records_client.list(&name.parts(), false).try_filter(is_its_own);
    parts.try_for_each_concurrent(PARTS_AT_ONCE, |part| delete(records_client, part)).boxed().await.s3()
}

async fn delete(records_client: &Client, root: Root) -> gridvault_client::Result<()> {
    records_client.change(&root.key, Deletion::Through(root.version)).await.map(drop)
}
