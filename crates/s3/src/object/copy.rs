//! `CopyObject`. A copy is a second root that shares the source's blocks.

use s3s::{S3ErrorCode, S3Request, S3Result, dto::*, s3_error};

use super::{
    Object,
    description::{Description, Digest},
    read::Preconditions,
    write::{Draft, WriteCondition},
};
use crate::{
    body::digests_of,
    bucket,
    caller::Caller,
    checksum::{Algorithm, with_checksum},
    errors::{InS3Terms, MAX_ATTEMPTS, conflict},
    record::{Record, modified},
};

/// Finds a copy's source. It is a macro because `CopyObject` and `UploadPartCopy` have the same fields in different
/// types.
macro_rules! source_of {
    ($caller:expr, $input:expr) => {{
        let preconditions = $crate::object::read::Preconditions {
            if_match: $input.copy_source_if_match.clone(),
            if_none_match: $input.copy_source_if_none_match.clone(),
            if_modified_since: $input.copy_source_if_modified_since.clone(),
            if_unmodified_since: $input.copy_source_if_unmodified_since.clone(),
        };
        $crate::object::copy::source($caller, &$input.copy_source, preconditions)
    }};
}
pub(crate) use source_of;

pub async fn source(caller: &Caller, source: &CopySource, preconditions: Preconditions) -> S3Result<Object> {
    let CopySource::Bucket { bucket, key, version_id } = source else {
        return Err(s3_error!(NotImplemented, "the source must be in a bucket"));
    };
    let object =
        Object::find(caller, bucket, key, version_id.as_deref()).await.map_err(|error| match error.code() {
            S3ErrorCode::MethodNotAllowed => s3_error!(InvalidRequest, "a delete marker cannot be copied"),
            _ => error,
        })?;
    object.refuse_if_sealed()?;
    // Refuse to drop foreign metadata. A directory backup cannot be restored without it, and a client's move would go
    // on to delete the original.
    let is_plain = object.root.metadata.is_empty() && !object.root.is_incomplete();
    if !is_plain && Description::of(&object.root).is_none() {
        return Err(s3_error!(
            InvalidObjectState,
            "a copy would lose the metadata that another program gave the source"
        ));
    }
    preconditions.check(&object).map_err(|_| s3_error!(PreconditionFailed))?;
    Ok(object)
}

/// A copy onto its own key is one step: it commits only on top of the version that was the newest when it read its
/// source, and otherwise reads again. Or it could bring old data back over a newer write. Likewise if the source is tagged
/// meanwhile.
pub async fn copy(caller: &Caller, request: S3Request<CopyObjectInput>) -> S3Result<CopyObjectOutput> {
    for _ in 0..MAX_ATTEMPTS {
        match try_to_copy(caller, &request).await {
            Err(error) if *error.code() == *conflict().code() && is_onto_itself(&request.input) => {}
            outcome => return outcome,
        }
    }
    Err(WriteCondition::given(&request.headers)?.defeat())
}

fn is_onto_itself(input: &CopyObjectInput) -> bool {
    matches!(&input.copy_source, CopySource::Bucket { bucket, key, .. } if **bucket == input.bucket && **key == input.key)
}

async fn try_to_copy(caller: &Caller, request: &S3Request<CopyObjectInput>) -> S3Result<CopyObjectOutput> {
    let input = &request.input;
    let mut draft = Draft::given(caller, &input.bucket, &input.key, &request.headers)?;
    let names_a_version = matches!(input.copy_source, CopySource::Bucket { version_id: Some(_), .. });
    let newest = match names_a_version && is_onto_itself(input) {
        true => Object::look_up(caller, &draft.key, None).await?.map(|newest| newest.root.version),
        false => None,
    };
    let (bucket, source) = futures::try_join!(bucket::settings(caller, &input.bucket), source_of!(caller, input))?;
    draft.protection.check(caller, &draft.key, &bucket).await?;
    draft.on_top_of = is_onto_itself(input).then(|| (newest.unwrap_or(source.root.version), source.root.clone()));
    draft.is_unproved = source.is_in_doubt();
    let replaces_headers = is_replace(input.metadata_directive.as_ref().map(MetadataDirective::as_str))?;
    let algorithm = input.checksum_algorithm.as_ref().map(|name| Algorithm::named(name.as_str())).transpose()?;
    let changes_something = replaces_headers || algorithm.is_some() || input.storage_class.is_some();
    if is_onto_itself(input) && !names_a_version && !changes_something {
        return Err(s3_error!(InvalidRequest, "a copy of an object onto itself must change something"));
    }

    let (new, old) = (&mut draft.description, source.description.clone());
    (new.etag, new.checksum, new.parts) = (old.etag, old.checksum, old.parts);
    if !replaces_headers {
        new.headers = old.headers;
    }
    if !is_replace(input.tagging_directive.as_ref().map(TaggingDirective::as_str))? {
        new.tags = old.tags;
    }
    let all = 0..source.root.bytes;
    let (client, _reservation) = caller.memory.transfer(&caller.client, all.end).await?;
    if let Some(algorithm) = algorithm.filter(|&it| new.checksum.as_ref().is_none_or(|old| old.algorithm != it)) {
        let (md5, checksum) = digests_of(&client, &source.root, all.clone(), Some(algorithm)).await?;
        (new.etag, new.checksum, new.parts) = (Digest { bytes: md5, parts: 0 }, checksum, Vec::new());
    } else {
        new.keep_part_digests(old.part_digests);
    }
    let receipt = client.splice(&draft.key, vec![(source.root.clone(), all)]).await.s3()?;
    let copy = draft.commit(caller, &bucket, receipt).await?;

    let checksum = copy.description.checksum.as_ref();
    let result = CopyObjectResult {
        e_tag: Some(copy.etag()),
        last_modified: Some(modified(&copy.root)),
        checksum_type: checksum.map(|checksum| checksum.kind()),
        ..Default::default()
    };
    Ok(CopyObjectOutput {
        copy_object_result: Some(with_checksum!(result, checksum)),
        copy_source_version_id: source.stated_id(),
        version_id: copy.numbered(),
        ..Default::default()
    })
}

fn is_replace(directive: Option<&str>) -> S3Result<bool> {
    match directive {
        None | Some("COPY") => Ok(false),
        Some("REPLACE") => Ok(true),
        Some(_) => Err(s3_error!(InvalidArgument, "a directive is COPY or REPLACE")),
    }
}
