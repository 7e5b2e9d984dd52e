//! `UploadPart` and `UploadPartCopy`: stores a part from a request's body, or from a range of an object.

use std::ops::Range;

use gridvault_api::{Facts, Key, Retention, Root};
use gridvault_block::Receipt;
use hyper::HeaderMap;
use s3s::{
    S3Request, S3Response, S3Result,
    dto::{CopyPartResult, ETag, UploadPartCopyInput, UploadPartCopyOutput, UploadPartInput, UploadPartOutput},
    s3_error,
};
use serde::{Deserialize, Serialize};

use super::fate::Recorded;
use crate::{
    body::{Body, MAX_BYTES, digests_of},
    caller::Caller,
    checksum::{Checksum, check_type, with_checksum},
    errors::{InS3Terms, MAX_ATTEMPTS, busy},
    names::UploadName,
    object::{copy::source_of, description::Digest},
    record::{Record, modified},
};

pub const MAX_PARTS: u16 = 10_000;

#[derive(Serialize, Deserialize)]
pub struct Part {
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
}

impl Record for Part {
    const MAGIC: &[u8; 4] = b"gvp\x01";
}

impl Part {
    pub fn etag(&self) -> ETag {
        Digest { bytes: self.md5, parts: 0 }.into()
    }

    async fn retain(&self, caller: &Caller, key: &Key, receipt: Receipt, is_unproved: bool) -> S3Result<Root> {
        let facts = Facts { is_unproved, ..Facts::default() };
        let retention = Retention { metadata: self.encode()?, facts, ..Retention::of(receipt) };
        for _ in 0..MAX_ATTEMPTS {
            let change = caller.fenced(key, retention.clone().into()).await?;
            if let Some(root) = caller.records_client.change(key, change).await.unless_conflict()? {
                return root.ok_or_else(|| s3_error!(InternalError));
            }
        }
        Err(busy())
    }
}

fn key_of(name: &UploadName, number: i32) -> S3Result<Key> {
    match number.try_into() {
        Ok(number @ 1..=MAX_PARTS) => name.part(number),
        _ => Err(s3_error!(InvalidArgument, "parts are numbered from 1 to {MAX_PARTS}")),
    }
}

/// Guesses where a part will lie in its object. Clients make all parts but the last the same size.
async fn likely_offset(caller: &Caller, name: &UploadName, number: i32, bytes: u64) -> S3Result<u64> {
    let parts_before @ 1.. = number as u64 - 1 else { return Ok(0) };
    let first = caller.records_client.look_up(&name.part(1)?, None).await.if_found()?;
    Ok(first.map_or(bytes, |first| first.bytes).saturating_mul(parts_before))
}

/// A part that is sent again becomes a newer version of the same key. Both are deleted when the upload ends.
pub async fn upload(
    caller: &Caller,
    mut request: S3Request<UploadPartInput>,
) -> S3Result<S3Response<UploadPartOutput>> {
    let frames = request.input.body.take();
    let input = &request.input;
    let name = UploadName::new(&input.bucket, &input.key, &input.upload_id)?;
    let (key, mut body) = (key_of(&name, input.part_number)?, Body::of(&request, frames, input.content_length)?);
    let upload = Recorded::find(caller, &name).await?.state.upload;
    check_type(&request.headers, upload.checksum_type())?;
    body.algorithm = match (upload.algorithm, body.algorithm) {
        (Some(wanted), Some(sent)) if wanted != sent => {
            return Err(s3_error!(InvalidRequest, "the upload was begun with another checksum algorithm"));
        }
        (wanted, sent) => wanted.or(sent),
    };
    let offset = likely_offset(caller, &name, input.part_number, body.bytes).await?;
    let received = body.store(caller, &name.object, Some(offset)).await?;
    let part = Part { md5: received.md5, checksum: received.checksum };
    part.retain(caller, &key, received.receipt, false).await?;
    let mut headers = HeaderMap::new();
    part.checksum.iter().for_each(|checksum| checksum.add_to(&mut headers, checksum.kind()));
    Ok(S3Response::with_headers(UploadPartOutput { e_tag: Some(part.etag()), ..Default::default() }, headers))
}

/// Copies a range as a part. Its data is read, for the MD5 and the checksum, unless those are known.
pub async fn copy(caller: &Caller, input: UploadPartCopyInput) -> S3Result<UploadPartCopyOutput> {
    let name = UploadName::new(&input.bucket, &input.key, &input.upload_id)?;
    let key = key_of(&name, input.part_number)?;
    let (recorded, source) = futures::try_join!(Recorded::find(caller, &name), source_of!(caller, input))?;
    let range = input.copy_source_range.map_or(Ok(0..source.root.bytes), |it| within(&it, source.root.bytes))?;
    if range.end - range.start > MAX_BYTES {
        return Err(s3_error!(EntityTooLarge, "a part has at most 5 GiB"));
    }

    let (client, _reservation) = caller.memory.transfer(&caller.client, range.end - range.start).await?;
    let etag = source.description.etag;
    let (md5, checksum) = match recorded.state.upload.algorithm {
        None if etag.parts == 0 && range == (0..source.root.bytes) => (etag.bytes, None),
        algorithm => digests_of(&client, &source.root, range.clone(), algorithm).await?,
    };
    let receipt = client.splice(&key, vec![(source.root.clone(), range)]).await.s3()?;
    let part = Part { md5, checksum };
    let root = part.retain(caller, &key, receipt, source.is_in_doubt()).await?;
    let result =
        CopyPartResult { e_tag: Some(part.etag()), last_modified: Some(modified(&root)), ..Default::default() };
    Ok(UploadPartCopyOutput {
        copy_part_result: Some(with_checksum!(result, part.checksum.as_ref())),
        copy_source_version_id: source.stated_id(),
        ..Default::default()
    })
}

fn within(range: &str, bytes: u64) -> S3Result<Range<u64>> {
    match s3s::dto::Range::parse(range) {
        Ok(s3s::dto::Range::Int { first, last: Some(last) }) if last < bytes => Ok(first..last + 1),
        Ok(s3s::dto::Range::Int { last: Some(_), .. }) => Err(s3_error!(InvalidRange, "the source has {bytes} bytes")),
        _ => Err(s3_error!(InvalidArgument, "the range must be of the form bytes=first-last")),
    }
}
