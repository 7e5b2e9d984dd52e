//! `GetObject`, `HeadObject` and `GetObjectAttributes`.

use std::{ops::Range, sync::Arc};

use futures::{StreamExt, stream};
use hyper::{HeaderMap, StatusCode, header::ETAG};
use s3s::{S3Error, S3Response, S3Result, dto::*, s3_error};

use super::Object;
use crate::{
    caller::Caller,
    checksum::{Checksum, with_checksum},
    errors::{InS3Terms, unlisted},
    record::{milliseconds, modified, now_ms},
};

/// HTTP's conditions on a read.
pub struct Preconditions {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<Timestamp>,
    pub if_unmodified_since: Option<Timestamp>,
}

impl Preconditions {
    pub fn check(&self, object: &Object) -> S3Result<()> {
        let is_newer = |since: &Timestamp| object.root.time_ms / 1000 > milliseconds(since) / 1000;
        // The client cannot have seen the object at such a time, so its copy may be older than it believes.
        let is_to_come = |since: &Timestamp| milliseconds(since) > now_ms().max(object.root.time_ms);
        let has_changed = match &self.if_match {
            Some(etag) => !object.matches(etag),
            None => self.if_unmodified_since.as_ref().is_some_and(is_newer),
        };
        let is_known = match &self.if_none_match {
            Some(etag) => object.matches(etag),
            None => self.if_modified_since.as_ref().is_some_and(|since| !is_newer(since) && !is_to_come(since)),
        };
        if has_changed {
            return Err(s3_error!(PreconditionFailed));
        }
        if is_known {
            let mut unchanged = s3_error!(NotModified);
            unchanged.set_headers(object.etag().to_http_header().map(|etag| (ETAG, etag)).into_iter().collect());
            return Err(unchanged);
        }
        Ok(())
    }
}

impl Object {
    pub fn refuse_if_sealed(&self) -> S3Result<()> {
        let why = "this backup is sealed, and the endpoint has no secret; `gridvault get --secret` restores it";
        self.root.facts.seal.as_ref().map_or(Ok(()), |_| Err(s3_error!(InvalidObjectState, "{why}")))
    }
}

/// Builds the reply. It is a macro because `GetObject` and `HeadObject` have the same fields in different types.
macro_rules! answer {
    ($object:expr, $input:expr, $Output:ident) => {{
        let (object, input): (&Object, _) = ($object, $input);
        let (if_match, if_none_match) = (input.if_match, input.if_none_match);
        let (if_modified_since, if_unmodified_since) = (input.if_modified_since, input.if_unmodified_since);
        Preconditions { if_match, if_none_match, if_modified_since, if_unmodified_since }.check(object)?;
        let part = select(object, input.range, input.part_number)?;
        let mut headers = object.description.header_map();
        let checksum = match input.part_number {
            Some(number) => object.description.part_checksum(number),
            None => object.description.checksum.clone().filter(|_| part.is_none()),
        };
        if let (Some(checksum), Some(whole), Some(_)) = (checksum, &object.description.checksum, input.checksum_mode) {
            checksum.add_to(&mut headers, whole.kind());
        }
        if let tags @ 1.. = object.description.tags.len() {
            headers.insert("x-amz-tagging-count", tags.into());
        }
        let (range, bytes) = (part.clone().unwrap_or(0..object.root.bytes), object.root.bytes);
        let ObjectLockRetention { mode, retain_until_date } = object.retention();
        let has_parts = input.part_number.is_some() && !object.description.parts.is_empty();
        let output = $Output {
            accept_ranges: Some("bytes".into()),
            content_length: Some(length(range.end - range.start)),
            content_range: part.as_ref().map(|part| format!("bytes {}-{}/{bytes}", part.start, part.end - 1)),
            e_tag: Some(object.etag()),
            last_modified: Some(modified(&object.root)),
            version_id: input.version_id.or(object.stated_id()),
            parts_count: has_parts.then_some(object.description.etag.parts.into()),
            object_lock_mode: mode.map(|mode| mode.as_str().to_owned().into()),
            object_lock_retain_until_date: retain_until_date,
            object_lock_legal_hold_status: object.description.holds.legal_hold().status,
            ..Default::default()
        };
        (S3Response::with_headers(output, headers), range)
    }};
}

pub async fn head(caller: &Caller, input: HeadObjectInput) -> S3Result<S3Response<HeadObjectOutput>> {
    let object = Object::find(caller, &input.bucket, &input.key, input.version_id.as_deref()).await?;
    Ok(answer!(&object, input, HeadObjectOutput).0)
}

pub async fn get(caller: Arc<Caller>, input: GetObjectInput) -> S3Result<S3Response<GetObjectOutput>> {
    let object = Object::find(&caller, &input.bucket, &input.key, input.version_id.as_deref()).await?;
    object.refuse_if_sealed()?;
    // The stream alone cannot be restored, and a client's move would go on to delete the original.
    if gridvault_directory::is_directory(&object.root) {
        return Err(s3_error!(
            InvalidObjectState,
            "this is the backup of a directory; `gridvault restore` restores it"
        ));
    }
    let overridden = overridden(&input);
    let (mut response, range) = answer!(&object, input, GetObjectOutput);
    remove_all(&mut response.headers, overridden);

    let (client, reservation) = caller.memory.transfer(&caller.client, range.end - range.start).await?;
    let mut download = client.get(&object.root, range);
    let reservation = Arc::new(reservation);
    // Read the first piece now. Once the headers are sent, a failure can be reported only by closing the connection.
    let first = download.next().await.s3()?.map(|bytes| reservation.tie_to(bytes));
    let rest = stream::try_unfold((download, reservation, caller), |(mut download, reservation, caller)| async move {
        let piece = download.next().await.s3()?.map(|bytes| reservation.tie_to(bytes));
        Ok::<_, S3Error>(piece.map(|piece| (piece, (download, reservation, caller))))
    });
    let body = sync_wrapper::SyncStream::new(stream::iter(first.map(Ok)).chain(rest));
    response.output.body = Some(StreamingBlob::wrap(body));
    Ok(response)
}

/// The headers that the request overrides by its `response-*` parameters, which `s3s` sets itself.
fn overridden(input: &GetObjectInput) -> Vec<&'static str> {
    let headers = [
        ("cache-control", input.response_cache_control.is_some()),
        ("content-disposition", input.response_content_disposition.is_some()),
        ("content-encoding", input.response_content_encoding.is_some()),
        ("content-language", input.response_content_language.is_some()),
        ("content-type", input.response_content_type.is_some()),
        ("expires", input.response_expires.is_some()),
    ];
    headers.into_iter().filter_map(|(name, is_given)| is_given.then_some(name)).collect()
}

fn remove_all(headers: &mut HeaderMap, names: Vec<&str>) {
    names.into_iter().for_each(|name| drop(headers.remove(name)));
}

/// The requested byte range, which is never empty, or `None` for the whole object.
fn select(object: &Object, range: Option<s3s::dto::Range>, part: Option<i32>) -> S3Result<Option<Range<u64>>> {
    let bytes = object.root.bytes;
    match (range, part) {
        (None, None) => Ok(None),
        (Some(_), Some(_)) => Err(s3_error!(InvalidRequest, "ask for a range or for a part, not for both")),
        (Some(range), None) => Ok(Some(range.check(bytes)?).filter(|range| !range.is_empty())),
        (None, Some(_)) if object.description.has_dropped_its_parts() => Err(parts_not_kept()),
        (None, Some(number)) => match number.try_into().ok().and_then(|it| object.description.part(it, bytes)) {
            Some(_) if bytes == 0 => Ok(None),
            Some(part) if !part.is_empty() => Ok(Some(part)),
            _ => Err(unlisted("InvalidPartNumber", StatusCode::RANGE_NOT_SATISFIABLE, "there is no such part")),
        },
    }
}

fn parts_not_kept() -> S3Error {
    s3_error!(NotImplemented, "this object's parts had too many different sizes to be kept; ask for a range")
}

pub fn length(bytes: u64) -> i64 {
    bytes.try_into().unwrap_or(i64::MAX)
}

pub async fn attributes(caller: &Caller, input: GetObjectAttributesInput) -> S3Result<GetObjectAttributesOutput> {
    let object = Object::find(caller, &input.bucket, &input.key, input.version_id.as_deref()).await?;
    let asked = |name| input.object_attributes.iter().flat_map(|it| it.as_str().split(',')).any(|it| it.trim() == name);
    let (checksum, parts) = (object.description.checksum.as_ref(), object.description.etag.parts);
    Ok(GetObjectAttributesOutput {
        checksum: checksum.filter(|_| asked(ObjectAttributes::CHECKSUM)).map(|it| Checksum::fields(Some(it))),
        e_tag: asked(ObjectAttributes::ETAG).then(|| object.etag()),
        object_parts: (asked(ObjectAttributes::OBJECT_PARTS) && parts > 0)
            .then(|| page_of_parts(&object, &input))
            .transpose()?,
        object_size: asked(ObjectAttributes::OBJECT_SIZE).then(|| length(object.root.bytes)),
        storage_class: asked(ObjectAttributes::STORAGE_CLASS)
            .then(|| StorageClass::from_static(StorageClass::STANDARD)),
        last_modified: Some(modified(&object.root)),
        version_id: object.stated_id(),
        ..Default::default()
    })
}

fn page_of_parts(object: &Object, input: &GetObjectAttributesInput) -> S3Result<GetObjectAttributesParts> {
    let total = i32::from(object.description.etag.parts);
    let counted = GetObjectAttributesParts { total_parts_count: Some(total), ..Default::default() };
    if object.description.has_dropped_its_parts() {
        return match input.max_parts.or(input.part_number_marker) {
            Some(_) => Err(parts_not_kept()),
            None => Ok(counted),
        };
    }
    let (most, after) = (input.max_parts.unwrap_or(i32::MAX).clamp(0, 1000), input.part_number_marker.unwrap_or(0));
    let start = after.clamp(0, total);
    let end = total.min(start + most);
    let part = |number: i32| {
        let range = object.description.part(number as u64, object.root.bytes);
        let part = ObjectPart {
            part_number: Some(number),
            size: range.map(|it| length(it.end - it.start)),
            ..Default::default()
        };
        with_checksum!(part, object.description.part_checksum(number).as_ref())
    };
    Ok(GetObjectAttributesParts {
        parts: Some((start + 1..=end).map(part).collect()),
        is_truncated: Some(end < total),
        max_parts: Some(most),
        part_number_marker: Some(after),
        next_part_number_marker: (end > start).then_some(end),
        ..counted
    })
}

#[cfg(test)]
mod tests {
    use gridvault_api::Root;

    use super::*;

    #[test]
    fn an_object_whose_parts_were_not_kept_is_not_its_own_first_part() {
        let sizes = Vec::from_iter(1..=130);
        let mut object = Object::from(Root { bytes: sizes.iter().sum(), ..Root::blank("b/o".parse().unwrap()) });
        object.description.etag.parts = 130;
        object.description.set_parts(&sizes);
        assert_eq!(select(&object, None, Some(1)).unwrap_err().code(), &s3s::S3ErrorCode::NotImplemented);
    }
}
