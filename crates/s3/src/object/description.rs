//! An object's S3 metadata, which is opaque to the grid: ETag, checksum, headers, tags, holds and part sizes.

use std::ops::Range;

use bytes::Bytes;
use gridvault_api::{Kind, Root};
use gridvault_block::Address;
use hex_simd::AsciiCase;
use hyper::{
    HeaderMap,
    header::{HeaderName, HeaderValue},
};
use s3s::{
    S3Result,
    dto::{ETag, Tag},
    s3_error,
};
use serde::{Deserialize, Serialize};

use crate::{
    checksum::Checksum,
    record::{Record, if_there},
    retention::Holds,
};

/// The headers that are stored and returned unchanged, in addition to `x-amz-meta-*`.
pub const KEPT_HEADERS: [&str; 7] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
    "x-amz-website-redirect-location",
];
const MAX_TAGS: usize = 10;
/// Part sizes are run-length encoded, since they are nearly always equal. With more runs than this, they are not kept.
const MAX_RUNS: usize = 128;
/// What a completion adds to a description after its parts: the upload's id, holds and the write order.
const LATER_BYTES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub is_delete_marker: bool,
    pub naming: Naming,
    pub etag: Digest,
    pub checksum: Option<Checksum>,
    pub headers: Vec<(String, Bytes)>,
    /// The tags that the object was written with, unless an [`Annotation`] has replaced them.
    pub tags: Vec<(String, String)>,
    /// The holds that the object was written with, unless an [`Annotation`] has replaced them.
    pub holds: Holds,
    /// Runs of parts of one size: how many, and the bytes of each.
    pub parts: Vec<(u16, u64)>,
    /// The multipart upload that made the object, by which a retried completion is recognized.
    pub upload: Option<Completion>,
    /// The digests of the parts' checksums, end to end, if they fit. A record of 0.1.0 ends before this field, or goes on with
    /// the mark of a write order, whose first byte reads as a length of zero.
    #[serde(deserialize_with = "if_there")]
    pub part_digests: Vec<u8>,
}

/// A [`Description`] as 0.1.0 wrote it. Within an upload's record, other fields follow where `part_digests` would be.
#[derive(Serialize, Deserialize)]
pub struct FirstDescription {
    is_delete_marker: bool,
    naming: Naming,
    etag: Digest,
    checksum: Option<Checksum>,
    headers: Vec<(String, Bytes)>,
    tags: Vec<(String, String)>,
    holds: Holds,
    parts: Vec<(u16, u64)>,
    upload: Option<Completion>,
}

impl From<FirstDescription> for Description {
    fn from(first: FirstDescription) -> Self {
        let FirstDescription { is_delete_marker, naming, etag, checksum, headers, tags, holds, parts, upload } = first;
        Self { is_delete_marker, naming, etag, checksum, headers, tags, holds, parts, upload, part_digests: Vec::new() }
    }
}

/// Stored as one string: the id, and then a space and the incarnation if there is one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Completion {
    pub id: String,
    /// The [incarnation](crate::bucket::Settings::incarnation) of the bucket whose settings the object was made under.
    pub bucket: Option<u64>,
}

impl From<String> for Completion {
    fn from(text: String) -> Self {
        let (id, bucket) = text.split_once(' ').unwrap_or((&text, ""));
        Self { id: id.to_owned(), bucket: bucket.parse().ok() }
    }
}

impl From<Completion> for String {
    fn from(Completion { id, bucket }: Completion) -> Self {
        bucket.map(|bucket| format!("{id} {bucket}")).unwrap_or(id)
    }
}

/// Which id a version has. The first two are encoded as the `false` and `true` that older releases wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Naming {
    /// Its root's version.
    #[default]
    Numbered,
    Null,
    /// Null too, and its write left no older version of the key.
    Alone,
}

impl Record for Description {
    const MAGIC: &[u8; 4] = b"gvo\x01";
}

/// The mutable parts of a description. They are kept in the root's annotation, since its metadata is immutable.
#[derive(Serialize, Deserialize)]
pub struct Annotation {
    pub tags: Vec<(String, String)>,
    pub holds: Holds,
    /// See [`Holds::is_legal_copied`]. A record of 0.2.0 ends before this field.
    #[serde(deserialize_with = "if_there")]
    pub is_legal_copied: bool,
}

impl Annotation {
    pub fn new(tags: Vec<(String, String)>, holds: Holds) -> Self {
        Self { tags, holds, is_legal_copied: holds.is_legal_copied }
    }
}

impl Record for Annotation {
    const MAGIC: &[u8; 4] = b"gva\x01";

    fn of(root: &Root) -> Option<Self> {
        postcard::from_bytes(root.annotation.strip_prefix(Self::MAGIC)?).ok()
    }
}

/// An ETag. Clients assume that an ETag without a number of parts is the MD5 of the data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    pub bytes: [u8; 16],
    pub parts: u16,
}

impl Digest {
    /// A substitute for an MD5 that was never computed: the start of the data's address.
    pub fn standing_for(address: Address) -> [u8; 16] {
        std::array::from_fn(|index| address.0[index])
    }
}

impl From<Digest> for ETag {
    fn from(Digest { bytes, parts }: Digest) -> Self {
        let digits = hex_simd::encode_to_string(bytes, AsciiCase::Lower);
        Self::Strong(if parts == 0 { digits } else { format!("{digits}-{parts}") })
    }
}

impl Description {
    pub fn is_of_upload(&self, id: &str) -> bool {
        self.upload.as_ref().is_some_and(|upload| upload.id == id)
    }

    pub fn kind(&self) -> Kind {
        match self.naming {
            _ if self.is_delete_marker => Kind::DeleteMarker,
            Naming::Numbered => Kind::Object,
            Naming::Null | Naming::Alone => Kind::NullObject,
        }
    }

    /// The description of a root that was not written through S3.
    pub fn of_a_backup(root: &Root) -> Self {
        Self { etag: Digest { bytes: Digest::standing_for(root.address), parts: 1 }, ..Self::default() }
    }

    pub fn is_null(&self) -> bool {
        self.naming != Naming::Numbered
    }

    pub fn given(headers: &HeaderMap) -> S3Result<Self> {
        let kept = headers.iter().filter_map(|(name, value)| {
            let (name, mut value) = (name.as_str(), value.as_bytes().to_vec());
            if name == "content-encoding" {
                // Drop `aws-chunked`, which describes only the transfer and not the object.
                let codings = value.split(|&byte| byte == b',').filter(|it| it.trim_ascii() != b"aws-chunked");
                value = codings.collect::<Vec<_>>().join(&b',').trim_ascii().to_vec();
            }
            let is_kept = name.starts_with("x-amz-meta-") || KEPT_HEADERS.contains(&name) && !value.is_empty();
            is_kept.then(|| (name.to_owned(), value.into()))
        });
        let tags = headers.get("x-amz-tagging").map(|tags| serde_urlencoded::from_bytes(tags.as_bytes()));
        let tags = tags.transpose().map_err(|_| s3_error!(InvalidTag, "x-amz-tagging is not a query string"))?;
        let tags = checked_tags(tags.unwrap_or_default())?;
        let description = Self { headers: kept.collect(), tags, ..Self::default() };
        // Check the size with an allowance for later fields, so that an oversized description is refused before the
        // data is sent.
        Self { upload: Some("-".repeat(2 << 10).into()), ..description.clone() }.encode()?;
        Ok(description)
    }

    pub fn header_map(&self) -> HeaderMap {
        let headers = self.headers.iter().filter_map(|(name, value)| {
            Some((HeaderName::try_from(name).ok()?, HeaderValue::from_maybe_shared(value.clone()).ok()?))
        });
        // Filter again, since the root's metadata is untrusted.
        let is_kept = |name: &str| name.starts_with("x-amz-meta-") || KEPT_HEADERS.contains(&name);
        let mut headers: HeaderMap = headers.filter(|(name, _)| is_kept(name.as_str())).collect();
        headers.entry("content-type").or_insert(HeaderValue::from_static("binary/octet-stream"));
        headers
    }

    pub fn tag_set(&self) -> Vec<Tag> {
        self.tags.iter().cloned().map(|(key, value)| Tag { key: Some(key), value: Some(value) }).collect()
    }

    pub fn set_parts(&mut self, sizes: &[u64]) {
        self.parts = sizes.chunk_by(PartialEq::eq).map(|run| (run.len() as u16, run[0])).collect();
        if self.parts.len() > MAX_RUNS {
            self.parts.clear();
        }
    }

    pub fn has_dropped_its_parts(&self) -> bool {
        self.etag.parts > 1 && self.parts.is_empty()
    }

    /// Call this last, since it takes only the room that is left.
    pub fn keep_part_digests(&mut self, digests: Vec<u8>) {
        self.part_digests = vec![0; digests.len() + LATER_BYTES];
        self.part_digests = if self.encode().is_ok() { digests } else { Vec::new() };
    }

    /// The checksum of a part, numbered from 1, if it was kept.
    pub fn part_checksum(&self, number: i32) -> Option<Checksum> {
        let whole = self.checksum.as_ref()?;
        if self.etag.parts == 0 {
            return Some(whole.clone());
        }
        let start = usize::try_from(number).ok()?.checked_sub(1)? * whole.digest.len();
        let digest = self.part_digests.get(start..start + whole.digest.len())?.to_vec();
        Some(Checksum { algorithm: whole.algorithm, digest, parts: 0 })
    }

    /// The byte range of a part, numbered from 1. An object without parts counts as a single part.
    pub fn part(&self, number: u64, object_bytes: u64) -> Option<Range<u64>> {
        if self.parts.is_empty() {
            return (number == 1).then_some(0..object_bytes);
        }
        let (mut before, mut start) = (number.checked_sub(1)?, 0u64);
        for &(count, bytes) in &self.parts {
            start = start.checked_add(bytes.checked_mul(before.min(count.into()))?)?;
            match before.checked_sub(count.into()) {
                Some(rest) => before = rest,
                None => return Some(start..start.checked_add(bytes).filter(|&end| end <= object_bytes)?),
            }
        }
        None
    }
}

pub fn checked_tags(mut tags: Vec<(String, String)>) -> S3Result<Vec<(String, String)>> {
    tags.sort();
    let fits =
        |(key, value): &(String, String)| (1..=128).contains(&key.chars().count()) && value.chars().count() <= 256;
    match tags.len() <= MAX_TAGS && tags.iter().all(fits) && tags.windows(2).all(|pair| pair[0].0 != pair[1].0) {
        true => Ok(tags),
        false => Err(s3_error!(InvalidTag, "up to 10 tags, with different keys of up to 128 and values of up to 256")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_description_counts_only_in_a_root_of_its_kind() {
        for (is_delete_marker, naming) in [false, true]
            .into_iter()
            .flat_map(|marker| [Naming::Numbered, Naming::Null, Naming::Alone].map(|it| (marker, it)))
        {
            let description = Description { is_delete_marker, naming, ..Description::default() };
            let (facts, metadata) = gridvault_api::marks::unmark(description.encode().unwrap());
            assert_eq!(facts.kind, description.kind());
            assert_eq!(facts.kind == Kind::DeleteMarker, is_delete_marker);
            let stream = Root { metadata, ..Root::blank("bucket/object".parse().unwrap()) };
            assert_eq!(Description::of(&stream), None);
            assert_eq!(Description::of(&Root { facts, ..stream }), Some(description));
        }
    }

    #[test]
    fn a_record_that_ends_before_the_digests_of_parts_has_none() {
        let description = Description { tags: vec![("a".into(), "b".into())], ..Description::default() };
        let (facts, mut metadata) = gridvault_api::marks::unmark(description.encode().unwrap());
        metadata.truncate(metadata.len() - 1);
        let order = gridvault_api::WriteOrder { epoch: Default::default(), boot: 2, uptime_ms: 3 };
        for order in [None, Some(order)] {
            let facts = gridvault_api::Facts { order, ..facts.clone() };
            let root = Root { facts, metadata: metadata.clone(), ..Root::blank("bucket/object".parse().unwrap()) };
            assert_eq!(Description::of(&root).as_ref(), Some(&description));
        }
    }

    #[test]
    fn digests_that_do_not_fit_are_left_out() {
        let mut description = Description::default();
        for (bytes, kept) in [(7600, 7600), (8000, 0), (320_000, 0)] {
            description.keep_part_digests(vec![1; bytes]);
            assert_eq!(description.part_digests.len(), kept);
        }
    }

    #[test]
    fn parts_are_found_by_their_numbers() {
        let mut description = Description::default();
        description.set_parts(&[5, 5, 7, 1]);
        let parts = [0, 1, 2, 3, 4, 5].map(|number| description.part(number, 18));
        assert_eq!(parts, [None, Some(0..5), Some(5..10), Some(10..17), Some(17..18), None]);
        assert_eq!(description.part(4, 17), None);
    }
}
