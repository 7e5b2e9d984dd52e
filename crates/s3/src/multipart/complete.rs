//! `CompleteMultipartUpload`: joins the parts into the same tree that a single `put` of the whole would have made.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use gridvault_api::{Deletion, Root, Version};
use gridvault_block::Receipt;
use hyper::HeaderMap;
use s3s::{
    S3Error, S3Request, S3Result,
    crypto::{Checksum as _, Md5},
    dto::{CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart},
    s3_error,
};

use super::{
    PARTS_AT_ONCE, Upload, delete, discard_parts,
    fate::{BeganOn, Claimant, Fate, Recorded, State},
    parts::{MAX_PARTS, Part},
};
use crate::{
    bucket,
    caller::Caller,
    checksum::{Algorithm, Checksum, check_type, with_checksum},
    errors::{InS3Terms, MAX_ATTEMPTS, busy},
    memory::RequestMemory,
    names::UploadName,
    object::{
        Object,
        description::{Completion, Digest},
        read::length,
        write::{Draft, WriteCondition},
    },
    record::Record,
};

const MIN_PART_BYTES: u64 = 5 << 20;

pub async fn complete(
    caller: Arc<Caller>,
    request: S3Request<CompleteMultipartUploadInput>,
) -> S3Result<CompleteMultipartUploadOutput> {
    // Run as a separate task, so that a client that times out and retries finds the work done.
    let completing = tokio::spawn(async move {
        let object = complete_once(&caller, &request).await?;
        let checksum = object.description.checksum.as_ref();
        let output = CompleteMultipartUploadOutput {
            location: Some(request.uri.path().to_owned()),
            bucket: Some(request.input.bucket.clone()),
            key: Some(request.input.key.clone()),
            e_tag: Some(object.etag()),
            version_id: object.numbered(),
            checksum_type: checksum.map(Checksum::kind),
            ..Default::default()
        };
        Ok(with_checksum!(output, checksum))
    });
    // However long it takes, no reply is begun before the outcome is known: the status and the version's id come first.
    completing.await.map_err(S3Error::internal_error)?
}

async fn complete_once(caller: &Caller, request: &S3Request<CompleteMultipartUploadInput>) -> S3Result<Object> {
    let S3Request { input, headers, .. } = request;
    let name = UploadName::new(&input.bucket, &input.key, &input.upload_id)?;
    // A retry succeeds only if the object was completed from this upload, and from these same parts.
    let is_it = |Object { description, root, .. }: &Object| {
        description.is_of_upload(&name.id)
            && description.etag == etag_of(chosen(input))
            && check_claims(input, headers, root.bytes, description.checksum.as_ref()).is_ok()
    };
    let (mut found, bucket) =
        futures::try_join!(Recorded::look_up(caller, &name), bucket::settings(caller, &input.bucket))?;
    let made_in = |made: &Object| made.description.upload.as_ref().and_then(|it| it.bucket).or(bucket.incarnation());
    for _ in 0..MAX_ATTEMPTS {
        let Some(recorded) = found else {
            let made = match Object::look_up(caller, &name.object, None).await? {
                Some(newest) if !is_it(&newest) => Object::newest_that(caller, &name.object, is_it).await?,
                newest => newest,
            };
            let made = made.ok_or_else(|| s3_error!(NoSuchUpload))?;
            // A deletion of the bucket may be what has taken the record.
            bucket::keep(caller, &input.bucket, made_in(&made)).await?;
            return Ok(made);
        };
        match recorded.settle(caller, &name).await? {
            Fate::Open => {}
            Fate::Completed(made) => {
                bucket::keep(caller, &input.bucket, made_in(&made)).await?;
                clear_away(caller, &name, recorded.root.version, None).await;
                return Some(*made).filter(is_it).ok_or_else(|| s3_error!(NoSuchUpload));
            }
            Fate::Unknown => {
                clear_away(caller, &name, recorded.root.version, None).await;
                return Err(s3_error!(
                    NoSuchUpload,
                    "an earlier completion may have ended the upload; begin a new one"
                ));
            }
        }
        let claimant = Claimant::new(&recorded);
        let error = match join(caller, request, &name, &recorded.state).await {
            Ok((mut draft, receipt, parts)) => {
                draft.description.upload = Some(Completion { id: name.id.clone(), bucket: bucket.incarnation() });
                match draft.commit_announced(caller, &bucket, receipt, |request| claimant.claim(caller, request)).await
                {
                    Ok(object) => {
                        // A gap in the part numbers suggests that some parts were not chosen.
                        let last = chosen(input).last().and_then(|last| last.part_number);
                        let has_no_gap = last == parts.len().try_into().ok();
                        clear_away(caller, &name, claimant.version(), has_no_gap.then_some(parts)).await;
                        return Ok(object);
                    }
                    Err(error) => error,
                }
            }
            Err(error) => error,
        };
        // The error stands, unless somebody else has got in first, and so has taken the record or the parts.
        found = Recorded::look_up(caller, &name).await?;
        if let Some(found) = found.as_ref().filter(|found| found.root.version == claimant.version()) {
            if error.status_code().is_some_and(|status| status.is_client_error()) {
                // If this fails, the upload can still be completed until the grid forgets the request.
                _ = found.reopen(caller, &name).await;
            }
            return Err(error);
        }
    }
    Err(busy())
}

fn chosen(input: &CompleteMultipartUploadInput) -> &[CompletedPart] {
    input.multipart_upload.as_ref().and_then(|upload| upload.parts.as_deref()).unwrap_or_default()
}

/// Returns the object that the chosen parts make, the receipt for its data, and those parts.
async fn join(
    caller: &Caller,
    request: &S3Request<CompleteMultipartUploadInput>,
    name: &UploadName,
    State { upload, began_on, .. }: &State,
) -> S3Result<(Draft, Receipt, Vec<Root>)> {
    let S3Request { input, headers, extensions, .. } = request;
    let client = extensions.get::<RequestMemory>().ok_or_else(|| s3_error!(InternalError))?.fit(&caller.client);
    let parts = choose(caller, name, chosen(input)).await?;
    let sizes: Vec<u64> = parts.iter().map(|(_, root)| root.bytes).collect();
    let bytes = sizes.iter().try_fold(0u64, |sum, &bytes| sum.checked_add(bytes));
    let bytes = bytes.ok_or_else(|| s3_error!(EntityTooLarge))?;
    let checksum = checksum(upload, &parts, headers)?;
    check_claims(input, headers, bytes, checksum.as_ref())?;
    let mut description = upload.description.clone();
    (description.etag, description.checksum) = (etag_of(chosen(input)), checksum);
    description.set_parts(&sizes);
    if description.checksum.is_some() {
        let checksums = parts.iter().filter_map(|(part, _)| part.checksum.as_ref());
        description.keep_part_digests(checksums.flat_map(|it| &it.digest).copied().collect());
    }

    let condition = match (WriteCondition::given(headers)?, began_on) {
        (condition @ WriteCondition::Anything, _) | (condition, BeganOn::NotRecorded) => condition,
        (condition, BeganOn::Object(version)) => WriteCondition::AndStill(condition.into(), *version),
    };
    let key = name.object.clone();
    let roots: Vec<_> = parts.into_iter().map(|(_, root)| root).collect();
    let stretches = roots.iter().map(|root| (root.clone(), 0..root.bytes));
    let receipt = client.splice(&key, stretches.collect()).await.s3()?;
    let (protection, is_unproved) = (upload.protection, roots.iter().any(|part| part.facts.is_unproved));
    let draft = Draft { key, description, protection, condition, on_top_of: None, blocks: Vec::new(), is_unproved };
    Ok((draft, receipt, roots))
}

/// Deletes a completed upload's record, and then its parts. Given those, it lists nothing, since that would ask every
/// node, and so leaves to the sweep any other part that was uploaded.
async fn clear_away(caller: &Caller, name: &UploadName, record: Version, parts: Option<Vec<Root>>) {
    let client = &caller.records_client;
    let clearing = async {
        client.delete(&name.record()?, Deletion::Through(record)).await.s3()?;
        let Some(parts) = parts else { return discard_parts(client, name).await };
        let parts = stream::iter(parts).map(Ok);
        parts.try_for_each_concurrent(PARTS_AT_ONCE, |part| delete(client, part)).boxed().await.s3()
    };
    if let Err(error) = clearing.await {
        tracing::warn!(%error, "the parts of a completed upload are left for the sweep");
    }
}

/// The object's ETag, computed from the ETags that the request gives for its parts.
fn etag_of(chosen: &[CompletedPart]) -> Digest {
    let mut md5 = Md5::new();
    for etag in chosen.iter().filter_map(|part| part.e_tag.as_ref()) {
        md5.update(&hex_simd::decode_to_vec(etag.value()).unwrap_or_default());
    }
    Digest { bytes: md5.finalize(), parts: chosen.len() as u16 }
}

async fn choose(caller: &Caller, name: &UploadName, chosen: &[CompletedPart]) -> S3Result<Vec<(Part, Root)>> {
    if chosen.is_empty() || chosen.len() > MAX_PARTS.into() {
        return Err(s3_error!(MalformedXML, "an upload has from 1 to {MAX_PARTS} parts"));
    }
    if !chosen.is_sorted_by(|a, b| a.part_number < b.part_number) {
        return Err(s3_error!(InvalidPartOrder));
    }
    // A listing would ask every node, so each part is looked up.
    let find = |wanted: CompletedPart| async move {
        let number = wanted.part_number.unwrap_or_default();
        let root = match number.try_into() {
            Ok(number) => caller.records_client.look_up(&name.part(number)?, None).await.if_found()?,
            Err(_) => None,
        };
        let found =
            root.and_then(|root| Some((Part::of(&root)?, root))).filter(|(part, _)| is_described(part, &wanted));
        found.ok_or_else(|| s3_error!(InvalidPart, "part {number} is missing, or is another"))
    };
    let parts: Vec<_> = stream::iter(chosen.to_vec()).map(find).buffered(PARTS_AT_ONCE).try_collect().await?;
    match parts.iter().rev().skip(1).all(|(_, root)| root.bytes >= MIN_PART_BYTES) {
        true => Ok(parts),
        false => Err(s3_error!(EntityTooSmall, "each part but the last must have at least 5 MiB")),
    }
}

/// Whether a stored part matches the request's ETag and checksums. A checksum that the part was not stored with cannot
/// be verified, so it counts as wrong.
fn is_described(part: &Part, wanted: &CompletedPart) -> bool {
    let checksums = [
        (Algorithm::Crc32, &wanted.checksum_crc32),
        (Algorithm::Crc32c, &wanted.checksum_crc32c),
        (Algorithm::Crc64Nvme, &wanted.checksum_crc64nvme),
        (Algorithm::Sha1, &wanted.checksum_sha1),
        (Algorithm::Sha256, &wanted.checksum_sha256),
    ];
    let agrees = |(algorithm, said): (Algorithm, &Option<String>)| match said.as_deref() {
        None | Some("") => true,
        Some(said) => part.checksum.as_ref().is_some_and(|it| it.algorithm == algorithm && it.is(said.as_bytes())),
    };
    wanted.e_tag.as_ref().is_some_and(|etag| etag.weak_cmp(&part.etag())) && checksums.into_iter().all(agrees)
}

/// The object's checksum, in the algorithm that the upload began with, or else in the algorithm of the completion.
fn checksum(upload: &Upload, parts: &[(Part, Root)], headers: &HeaderMap) -> S3Result<Option<Checksum>> {
    let Some(algorithm) = upload.algorithm.or(Algorithm::sent(headers)?) else { return Ok(None) };
    let of_part = |(part, root): &(Part, Root)| {
        Some((part.checksum.clone().filter(|checksum| checksum.algorithm == algorithm)?, root.bytes))
    };
    let checksums: Option<Vec<_>> = parts.iter().map(of_part).collect();
    let checksum = checksums.and_then(|checksums| match upload.algorithm.is_some() && upload.is_composite {
        true => Some(Checksum::composite(algorithm, &checksums)),
        false => Checksum::combined(algorithm, &checksums),
    });
    checksum.map(Some).ok_or_else(another_algorithm)
}

/// Verifies what a completion says of the whole object: its size, its checksum, and that checksum's type.
fn check_claims(
    input: &CompleteMultipartUploadInput,
    headers: &HeaderMap,
    bytes: u64,
    checksum: Option<&Checksum>,
) -> S3Result<()> {
    if input.mpu_object_size.is_some_and(|said| said != length(bytes)) {
        return Err(s3_error!(InvalidRequest, "the parts add up to {bytes} bytes"));
    }
    if let Some(sent) = Algorithm::sent(headers)?.or(Algorithm::named_in(headers, "x-amz-checksum-algorithm")?) {
        checksum.filter(|it| it.algorithm == sent).ok_or_else(another_algorithm)?.check(headers)?;
    }
    check_type(headers, checksum.map(Checksum::kind))
}

fn another_algorithm() -> S3Error {
    s3_error!(InvalidRequest, "the upload was not begun with that checksum algorithm")
}
