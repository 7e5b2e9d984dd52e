//! `ListMultipartUploads` and `ListParts`.

use gridvault_api::{Role, Version};
use gridvault_client::walk::{Entry, Walk};
use s3s::{S3Result, dto, dto::*};

use super::{
    fate::{Recorded, State},
    parts::Part,
};
use crate::{
    bucket,
    caller::Caller,
    checksum::{Algorithm, with_checksum},
    errors::InS3Terms,
    listing::Query,
    names::{BEFORE_ID, UPLOADS, UploadName},
    object::read::length,
    record::{Record, modified},
};

pub async fn uploads(caller: &Caller, input: ListMultipartUploadsInput) -> S3Result<ListMultipartUploadsOutput> {
    bucket::settings(caller, &input.bucket).await?;
    let asked = (input.prefix, input.delimiter);
    let query = Query::new(caller, &input.bucket, asked, input.max_uploads, input.encoding_type)?;
    let marker = input.key_marker.unwrap_or_default();
    // Without an upload id, the marker sorts after every upload of its object.
    let after_id = input.upload_id_marker.as_deref().filter(|id| !id.is_empty()).unwrap_or("~");
    let after = format!("{UPLOADS}{}{BEFORE_ID}{after_id}", query.key(&marker));
    let is_shown = |record: &gridvault_api::Root| {
        let name = UploadName::of_record(&record.key);
        name.is_some_and(|name| caller.may(Role::Read, name.object.as_str()).is_ok())
    };
    let walk = query.walk(&caller.records_client, UPLOADS).names_ending_at(BEFORE_ID).showing(&is_shown);
    let mut walk = walk.after(&after, Version::default());
    let (mut uploads, mut folders, mut last, mut next) = (Vec::new(), Vec::new(), None, None);
    let mut room = query.room();
    while let Some(entry) = walk.next().await.s3()? {
        if !room.take(entry.key()) {
            next = last;
            break;
        }
        let record = match entry {
            Entry::Root(record) => record,
            Entry::Folder(folder) => {
                let folder = query.folder(folder.trim_start_matches(UPLOADS));
                last = Some((folder.prefix.clone(), None));
                folders.push(folder);
                continue;
            }
        };
        let (Some(name), Some(Recorded { state: State { upload, .. }, root })) =
            (UploadName::of_record(&record.key), Recorded::of(record))
        else {
            continue;
        };
        let (key, upload_id) = (query.encoded(query.name(name.object.as_str())), Some(name.id));
        last = Some((key.clone(), upload_id.clone()));
        uploads.push(MultipartUpload {
            key,
            upload_id,
            initiated: Some(modified(&root)),
            checksum_algorithm: upload.algorithm.map(Algorithm::name),
            checksum_type: upload.checksum_type(),
            storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
            owner: Some(caller.owner()),
            initiator: None,
        });
    }
    let (prefix, delimiter, max_uploads, encoding_type) = query.echo();
    let (is_truncated, (next_key_marker, next_upload_id_marker)) = (Some(next.is_some()), next.unwrap_or_default());
    Ok(ListMultipartUploadsOutput {
        bucket: Some(input.bucket),
        key_marker: query.encoded(&marker),
        upload_id_marker: input.upload_id_marker,
        uploads: Some(uploads),
        common_prefixes: Some(folders),
        is_truncated,
        next_key_marker,
        next_upload_id_marker,
        prefix,
        delimiter,
        max_uploads,
        encoding_type,
        ..Default::default()
    })
}

pub async fn parts(caller: &Caller, input: ListPartsInput) -> S3Result<ListPartsOutput> {
    let name = UploadName::new(&input.bucket, &input.key, &input.upload_id)?;
    let upload = Recorded::find(caller, &name).await?.state.upload;
    let most = input.max_parts.unwrap_or(i32::MAX).clamp(0, 1000);
    let after = name.part(input.part_number_marker.unwrap_or(0).clamp(0, u16::MAX.into()) as u16)?;
    let mut walk =
        Walk::new(&caller.records_client, name.parts(), "", usize::MAX).after(after.as_str(), Version::default());
    let (mut parts, mut is_truncated) = (Vec::new(), false);
    while let Some(Entry::Root(root)) = walk.next().await.s3()? {
        let (Some((of, number)), Some(part)) = (UploadName::of_part(&root.key), Part::of(&root)) else { continue };
        is_truncated = parts.len() == most as usize;
        if is_truncated {
            break;
        }
        let listed = dto::Part {
            part_number: Some(number.into()),
            e_tag: Some(part.etag()),
            size: Some(length(root.bytes)),
            last_modified: Some(modified(&root)),
            ..Default::default()
        };
        parts.extend((of == name).then(|| with_checksum!(listed, part.checksum.as_ref())));
    }
    Ok(ListPartsOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(input.upload_id),
        max_parts: Some(most),
        part_number_marker: input.part_number_marker,
        next_part_number_marker: parts.last().and_then(|part| part.part_number),
        is_truncated: Some(is_truncated),
        parts: Some(parts),
        checksum_algorithm: upload.algorithm.map(Algorithm::name),
        checksum_type: upload.checksum_type(),
        storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
        owner: Some(caller.owner()),
        ..Default::default()
    })
}
