//! Refuses what `s3s` would let through, but the endpoint could not honour.

use hyper::{
    HeaderMap, Method, Uri,
    header::{AUTHORIZATION, CONTENT_TYPE},
    http::request::Parts,
};
use s3s::{S3Result, s3_error};

/// To ignore one of these would leave a client believing something false about its data.
const UNSUPPORTED_HEADERS: [(&str, &str); 4] = [
    ("x-amz-server-side-encryption", "server-side encryption"),
    ("x-amz-copy-source-server-side-encryption", "server-side encryption"),
    ("x-amz-grant-", "access control lists"),
    ("x-amz-write-offset-bytes", "appending"),
];
const PRIVATE_ACLS: [&str; 4] = ["", "private", "bucket-owner-full-control", "bucket-owner-read"];
/// A signature of version 2 does not cover every parameter that chooses an operation.
const OPERATIONS_OF_OLD_URLS: [&str; 5] = ["GetObject", "HeadObject", "PutObject", "DeleteObject", "UploadPart"];

pub fn check_supported(head: &Parts) -> S3Result<()> {
    let text = |name: &str| head.headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
    for name in head.headers.keys() {
        if let Some((_, what)) = UNSUPPORTED_HEADERS.iter().find(|(start, _)| name.as_str().starts_with(start)) {
            return Err(s3_error!(NotImplemented, "{what} is not supported"));
        }
    }
    if text("x-amz-acl").is_some_and(|acl| !PRIVATE_ACLS.contains(&&*acl)) {
        return Err(s3_error!(NotImplemented, "access control lists are not supported; use tokens"));
    }
    // `s3s` would gather the whole file in memory, before it has looked at the signature.
    let is_form = |kind: &str| kind.to_ascii_lowercase().contains("multipart/form-data");
    if head.method == Method::POST && text(CONTENT_TYPE.as_str()).is_some_and(|kind| is_form(&kind)) {
        return Err(s3_error!(NotImplemented, "uploads from forms are not supported; use a presigned PUT"));
    }
    // Such a request could be replayed for ever.
    if text(AUTHORIZATION.as_str()).is_some_and(|scheme| !scheme.starts_with("AWS4-")) {
        return Err(s3_error!(InvalidRequest, "this way of signing is not supported; use AWS4-HMAC-SHA256"));
    }
    Ok(())
}

/// Otherwise whoever is given a URL to upload to could add `x-amz-copy-source`, or a lock for a hundred years.
pub fn check_signed_headers(operation: &str, uri: &Uri, headers: &HeaderMap) -> S3Result<()> {
    let query: Vec<(String, String)> = serde_urlencoded::from_str(uri.query().unwrap_or_default()).unwrap_or_default();
    let parameter = |name: &str| query.iter().find(|(given, _)| given == name).map(|(_, value)| value.as_str());
    // In the order in which `s3s` looks for a signature.
    let signed = if parameter("Signature").is_some() {
        return match OPERATIONS_OF_OLD_URLS.contains(&operation) {
            true => Ok(()),
            false => Err(s3_error!(InvalidRequest, "sign {operation} with AWS4-HMAC-SHA256")),
        };
    } else if parameter("X-Amz-Signature").is_some() {
        parameter("X-Amz-SignedHeaders")
    } else {
        let authorization = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        authorization.and_then(|text| text.rsplit_once("SignedHeaders=")?.1.split(',').next())
    };
    let is_signed = |name: &str| signed.unwrap_or_default().split(';').any(|signed| signed == name);
    let mut names = headers.keys().map(|name| name.as_str());
    match names.find(|name| name.starts_with("x-amz-") && *name != "x-amz-content-sha256" && !is_signed(name)) {
        Some(name) => Err(s3_error!(AccessDenied, "the header {name} is not signed")),
        None => Ok(()),
    }
}
