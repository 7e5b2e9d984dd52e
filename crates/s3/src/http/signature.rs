//! Parses how a request is signed, and what its signature covers.
//!
//! `s3s` verifies signatures, but it is lenient: it takes any name for the algorithm, skips a signed header that the
//! request lacks, and copies a header once for each time that it is listed. So only requests that have a single reading
//! get that far.

use std::collections::BTreeMap;

use hyper::{HeaderMap, header::AUTHORIZATION};
use s3s::{S3Result, region::Region, s3_error};

use super::allowed::lists;

const V2_PARAMETERS: &str = "AWSAccessKeyId Expires Signature";
pub const V4_PARAMETERS: &str =
    "X-Amz-Algorithm X-Amz-Credential X-Amz-Date X-Amz-Expires X-Amz-SignedHeaders X-Amz-Signature";
/// The parameters that version 2 signs.
const V2_SIGNED: &str = "accelerate acl analytics cors defaultObjectAcl delete inventory lifecycle location logging
    metrics notification object-lock partNumber policy replication requestPayment response-* restore select select-type
    storageClass tagging torrent uploadId uploads versionId versioning versions website";

/// Version 4 comes with the names of the headers that it signs. Version 2 signs every `x-amz-*` header.
#[derive(Debug, PartialEq)]
pub enum Signature {
    V2InQuery,
    V4InQuery(Vec<String>),
    V4InHeader(Vec<String>),
}

impl Signature {
    pub fn parse(parameters: &BTreeMap<String, String>, headers: &HeaderMap) -> S3Result<Self> {
        let parameter = |name| parameters.get(name).map(String::as_str);
        match (parameter("Signature"), parameter("X-Amz-Signature"), headers.get(AUTHORIZATION)) {
            (None, None, None) => Err(s3_error!(AccessDenied, "the request is not signed")),
            (Some(_), None, None) => {
                check_nothing_is_folded(parameters)?;
                check_nothing_is_unfolded(parameters).map(|()| Self::V2InQuery)
            }
            (None, Some(_), None) => {
                signed_headers(parameter("X-Amz-SignedHeaders").unwrap_or_default(), headers).map(Self::V4InQuery)
            }
            (None, None, Some(authorization)) => {
                // A request with an older signature in its header could be replayed for ever.
                let fields = authorization.to_str().ok().and_then(|text| text.strip_prefix("AWS4-HMAC-SHA256 "));
                let fields = fields.ok_or_else(|| {
                    s3_error!(InvalidRequest, "this way of signing is not supported; use AWS4-HMAC-SHA256")
                })?;
                let list = list_in(fields).ok_or_else(|| s3_error!(AuthorizationHeaderMalformed))?;
                check_region(fields)?;
                signed_headers(list, headers).map(Self::V4InHeader)
            }
            _ => Err(s3_error!(InvalidArgument, "the request is signed in more than one way")),
        }
    }

    pub fn covers(&self, header: &str) -> bool {
        match self {
            Self::V2InQuery => header.starts_with("x-amz-"),
            Self::V4InQuery(names) | Self::V4InHeader(names) => names.iter().any(|name| name == header),
        }
    }

    /// The parameters that belong to the signature itself.
    pub fn parameters(&self) -> &'static str {
        match self {
            Self::V2InQuery => V2_PARAMETERS,
            Self::V4InQuery(_) => V4_PARAMETERS,
            Self::V4InHeader(_) => "",
        }
    }
}

/// The list in `Credential=..., SignedHeaders=LIST, Signature=...`. With no other comma, no parser can find another.
fn list_in(fields: &str) -> Option<&str> {
    let [credential, list, signature] = fields.split(',').map(str::trim_start).collect::<Vec<_>>()[..] else {
        return None;
    };
    let is_whole = credential.starts_with("Credential=") && signature.starts_with("Signature=");
    list.strip_prefix("SignedHeaders=").filter(|_| is_whole)
}

/// `s3s` verifies no region such as s3cmd's `US`. This is AWS's answer to a wrong one, upon which clients sign again.
fn check_region(fields: &str) -> S3Result<()> {
    let region = fields.split('/').nth(2).unwrap_or_default();
    match region.is_empty() || region.parse::<Region>().is_ok() {
        true => Ok(()),
        false => Err(s3_error!(AuthorizationHeaderMalformed, "a region has only small letters, digits and hyphens")),
    }
}

/// Accepts a list only if `s3s` will put exactly these headers into the signature, each of them once.
fn signed_headers(list: &str, headers: &HeaderMap) -> S3Result<Vec<String>> {
    let names: Vec<&str> = list.split(';').collect();
    if !names.is_sorted_by(|a, b| a < b) || !names.contains(&"host") {
        return Err(s3_error!(AccessDenied, "the signed headers must be sorted, each listed once, and include host"));
    }
    for name in &names {
        // The map ignores case, and `s3s` does not.
        if !headers.contains_key(*name) || name.bytes().any(|byte| byte.is_ascii_uppercase()) {
            return Err(s3_error!(AccessDenied, "the signed header {name:.100} is not in the request"));
        }
        if headers.get_all(*name).iter().any(|value| str::from_utf8(value.as_bytes()).is_err()) {
            return Err(s3_error!(InvalidArgument, "{name} is not UTF-8"));
        }
    }
    Ok(names.into_iter().map(String::from).collect())
}

/// Version 2 signs the decoded parameters, joined by `&`. So a link's holder could move `&versionId=1` into the value
/// before it, and read another version with the same signature.
fn check_nothing_is_folded(parameters: &BTreeMap<String, String>) -> S3Result<()> {
    let is_parameter = |piece: &str| lists(V2_SIGNED, piece.split('=').next().unwrap_or_default());
    match parameters.iter().find(|(_, value)| value.split('&').skip(1).any(is_parameter)) {
        Some((name, _)) => Err(s3_error!(AccessDenied, "version 2 cannot sign this {name}; use AWS4-HMAC-SHA256")),
        None => Ok(()),
    }
}

/// The reverse: whoever chose a file's name could have `x&versionId=1` or `x&response-content-type=text/html` signed, and
/// then take it apart. The result is the very link that would be made for those, so neither is accepted.
fn check_nothing_is_unfolded(parameters: &BTreeMap<String, String>) -> S3Result<()> {
    let mut signed =
        parameters.keys().filter(|name| lists(V2_SIGNED, name)).skip_while(|name| !lists("response-*", name));
    match (signed.next(), signed.next()) {
        (Some(name), Some(next)) => Err(s3_error!(
            AccessDenied,
            "version 2 cannot sign both {name:.100} and {next:.100}; use AWS4-HMAC-SHA256 (s3v4 in boto3)"
        )),
        _ => Ok(()),
    }
}
