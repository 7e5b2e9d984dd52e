//! S3's checksums (CRC and SHA). The grid does not need them, but they protect data between a client and the endpoint.

use base64_simd::STANDARD as BASE64;
use crc_fast::CrcAlgorithm;
use hyper::{HeaderMap, header::HeaderValue};
use s3s::{
    S3Result,
    crypto::{self, Checksum as _},
    dto::{self, ChecksumAlgorithm, ChecksumType},
    s3_error,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

impl Algorithm {
    const ALL: [Self; 5] = [Self::Crc32, Self::Crc32c, Self::Crc64Nvme, Self::Sha1, Self::Sha256];

    pub fn header(self) -> &'static str {
        match self {
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64Nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }

    pub fn name(self) -> ChecksumAlgorithm {
        self.header().trim_start_matches("x-amz-checksum-").to_ascii_uppercase().into()
    }

    pub fn named(name: &str) -> S3Result<Self> {
        let found = Self::ALL.into_iter().find(|algorithm| algorithm.name().as_str().eq_ignore_ascii_case(name));
        found.ok_or_else(|| s3_error!(InvalidRequest, "the checksum algorithm {name} is not supported"))
    }

    /// The algorithm of the checksum that a request sends, in a header or in a trailer.
    pub fn sent(headers: &HeaderMap) -> S3Result<Option<Self>> {
        let trailer = headers.get("x-amz-trailer").map(|name| String::from_utf8_lossy(name.as_bytes()));
        let trailer = trailer.map(|name| Self::named(name.to_ascii_lowercase().trim_start_matches("x-amz-checksum-")));
        let trailer = trailer.transpose()?;
        let mut sent = Self::ALL.into_iter().filter(|&it| headers.contains_key(it.header()) || trailer == Some(it));
        match (sent.next(), sent.next()) {
            (only, None) => Ok(only),
            _ => Err(s3_error!(InvalidRequest, "a request may have only one checksum")),
        }
    }

    /// The algorithm of the checksum that a request sends, or else the algorithm that it asks the endpoint to compute.
    pub fn requested(headers: &HeaderMap) -> S3Result<Option<Self>> {
        let [named, by_sdk] =
            ["x-amz-checksum-algorithm", "x-amz-sdk-checksum-algorithm"].map(|it| Self::named_in(headers, it));
        Ok(Self::sent(headers)?.or(named?).or(by_sdk?))
    }

    pub fn named_in(headers: &HeaderMap, header: &str) -> S3Result<Option<Self>> {
        let name = headers.get(header).filter(|name| !name.is_empty());
        name.map(|name| Self::named(&String::from_utf8_lossy(name.as_bytes()))).transpose()
    }

    /// The CRC's parameters, if this is a CRC. Only CRCs of parts can be combined into a checksum of the whole object.
    pub fn crc(self) -> Option<CrcAlgorithm> {
        match self {
            Self::Crc32 => Some(CrcAlgorithm::Crc32IsoHdlc),
            Self::Crc32c => Some(CrcAlgorithm::Crc32Iscsi),
            Self::Crc64Nvme => Some(CrcAlgorithm::Crc64Nvme),
            Self::Sha1 | Self::Sha256 => None,
        }
    }
}

/// A request's `Content-MD5`, if it has one.
pub struct ContentMd5(Option<[u8; 16]>);

impl ContentMd5 {
    pub fn sent(headers: &HeaderMap) -> S3Result<Self> {
        let md5 = headers.get("content-md5").map(|text| {
            let digest = BASE64.decode_to_vec(text).ok().and_then(|digest| digest.try_into().ok());
            digest.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 is not an MD5 in base64"))
        });
        md5.transpose().map(Self)
    }

    pub fn check(&self, md5: [u8; 16]) -> S3Result<()> {
        match self.0 {
            Some(sent) if sent != md5 => Err(s3_error!(BadDigest, "the body does not match its Content-MD5")),
            _ => Ok(()),
        }
    }
}

/// Refuses a request whose `x-amz-checksum-type` differs from the type that its object will get.
pub fn check_type(headers: &HeaderMap, actual: Option<ChecksumType>) -> S3Result<()> {
    match headers.get("x-amz-checksum-type").filter(|named| !named.is_empty()) {
        Some(named) if actual.is_none_or(|actual| named != actual.as_str()) => {
            Err(s3_error!(InvalidRequest, "the object would not have that type of checksum"))
        }
        _ => Ok(()),
    }
}

pub enum Hasher {
    Crc32(crypto::Crc32),
    Crc32c(crypto::Crc32c),
    Crc64Nvme(crypto::Crc64Nvme),
    Sha1(crypto::Sha1),
    Sha256(crypto::Sha256),
}

impl Hasher {
    pub fn new(algorithm: Algorithm) -> Self {
        match algorithm {
            Algorithm::Crc32 => Self::Crc32(Default::default()),
            Algorithm::Crc32c => Self::Crc32c(Default::default()),
            Algorithm::Crc64Nvme => Self::Crc64Nvme(Default::default()),
            Algorithm::Sha1 => Self::Sha1(Default::default()),
            Algorithm::Sha256 => Self::Sha256(Default::default()),
        }
    }

    pub fn update(&mut self, data: &[u8]) {
        match self {
            Self::Crc32(hasher) => hasher.update(data),
            Self::Crc32c(hasher) => hasher.update(data),
            Self::Crc64Nvme(hasher) => hasher.update(data),
            Self::Sha1(hasher) => hasher.update(data),
            Self::Sha256(hasher) => hasher.update(data),
        }
    }

    pub fn finish(self) -> Checksum {
        let (algorithm, digest) = match self {
            Self::Crc32(hasher) => (Algorithm::Crc32, hasher.finalize().to_vec()),
            Self::Crc32c(hasher) => (Algorithm::Crc32c, hasher.finalize().to_vec()),
            Self::Crc64Nvme(hasher) => (Algorithm::Crc64Nvme, hasher.finalize().to_vec()),
            Self::Sha1(hasher) => (Algorithm::Sha1, hasher.finalize().to_vec()),
            Self::Sha256(hasher) => (Algorithm::Sha256, hasher.finalize().to_vec()),
        };
        Checksum { algorithm, digest, parts: 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub algorithm: Algorithm,
    pub digest: Vec<u8>,
    /// For a composite checksum (a checksum of the parts' checksums), the number of parts. Otherwise 0.
    pub parts: u16,
}

impl Checksum {
    pub fn composite(algorithm: Algorithm, parts: &[(Self, u64)]) -> Self {
        let mut hasher = Hasher::new(algorithm);
        parts.iter().for_each(|(part, _)| hasher.update(&part.digest));
        Self { parts: parts.len() as u16, ..hasher.finish() }
    }

    /// The CRC of all the data, from each part's CRC and length.
    pub fn combined(algorithm: Algorithm, parts: &[(Self, u64)]) -> Option<Self> {
        let (crc, empty) = (algorithm.crc()?, Hasher::new(algorithm).finish());
        let number = |it: &Self| it.digest.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        let join = |before, (part, bytes): &(Self, u64)| crc_fast::checksum_combine(crc, before, number(part), *bytes);
        let all = parts.iter().filter(|(_, bytes)| *bytes > 0).fold(number(&empty), join);
        Some(Self { digest: all.to_be_bytes()[8 - empty.digest.len()..].to_vec(), ..empty })
    }

    pub fn text(&self) -> String {
        match (BASE64.encode_to_string(&self.digest), self.parts) {
            (digest, 0) => digest,
            (digest, parts) => format!("{digest}-{parts}"),
        }
    }

    /// Whether a client's value equals this checksum. The client may leave out the number of parts.
    pub fn is(&self, text: &[u8]) -> bool {
        text == self.text().as_bytes() || BASE64.decode_to_vec(text).is_ok_and(|digest| digest == self.digest)
    }

    /// Verifies every value for its algorithm in these headers or trailers.
    pub fn check(&self, sent: &HeaderMap) -> S3Result<()> {
        let name = self.algorithm.header();
        match sent.get_all(name).iter().all(|value| self.is(value.as_bytes())) {
            true => Ok(()),
            false => Err(s3_error!(BadDigest, "the data does not match {name}")),
        }
    }

    pub fn kind(&self) -> ChecksumType {
        ChecksumType::from_static(if self.parts == 0 { ChecksumType::FULL_OBJECT } else { ChecksumType::COMPOSITE })
    }

    /// `kind` is that of the whole object's checksum, of which this may be a part's.
    pub fn add_to(&self, headers: &mut HeaderMap, kind: ChecksumType) {
        for (name, value) in [(self.algorithm.header(), &*self.text()), ("x-amz-checksum-type", kind.as_str())] {
            headers.extend(name.try_into().ok().zip(HeaderValue::from_str(value).ok()).map(|(n, v)| (Some(n), v)));
        }
    }

    pub fn fields(checksum: Option<&Self>) -> dto::Checksum {
        let of = |algorithm| checksum.filter(|it| it.algorithm == algorithm).map(Self::text);
        dto::Checksum {
            checksum_crc32: of(Algorithm::Crc32),
            checksum_crc32c: of(Algorithm::Crc32c),
            checksum_crc64nvme: of(Algorithm::Crc64Nvme),
            checksum_sha1: of(Algorithm::Sha1),
            checksum_sha256: of(Algorithm::Sha256),
            checksum_type: checksum.map(Self::kind),
        }
    }
}

/// Several of S3's XML elements have one field for each algorithm. This fills in the right one.
macro_rules! with_checksum {
    ($element:expr, $checksum:expr) => {{
        let (mut element, fields) = ($element, $crate::checksum::Checksum::fields($checksum));
        element.checksum_crc32 = fields.checksum_crc32;
        element.checksum_crc32c = fields.checksum_crc32c;
        element.checksum_crc64nvme = fields.checksum_crc64nvme;
        element.checksum_sha1 = fields.checksum_sha1;
        element.checksum_sha256 = fields.checksum_sha256;
        element
    }};
}
pub(crate) use with_checksum;

#[cfg(test)]
mod tests {
    use super::*;

    fn of(algorithm: Algorithm, data: &[u8]) -> Checksum {
        let mut hasher = Hasher::new(algorithm);
        hasher.update(data);
        hasher.finish()
    }

    #[test]
    fn the_crcs_of_parts_combine_into_that_of_the_whole() {
        for algorithm in [Algorithm::Crc32, Algorithm::Crc32c, Algorithm::Crc64Nvme] {
            let parts = ["1234", "56789", ""].map(|part| (of(algorithm, part.as_bytes()), part.len() as u64));
            assert_eq!(Checksum::combined(algorithm, &parts), Some(of(algorithm, b"123456789")));
        }
        assert_eq!(of(Algorithm::Crc32, b"123456789").text(), "y/Q5Jg==");
    }
}
