//! Parses a request's headers and query, once and strictly, before `s3s` sees them. The result is checked against the
//! allow-list when `s3s` has verified the signature and identified the operation.

use std::collections::BTreeMap;

use hyper::{
    HeaderMap, Method, Uri,
    header::{CONTENT_TYPE, HeaderName, HeaderValue},
    http::request::Parts,
};
use s3s::{S3Error, S3Result, s3_error};

use super::{
    allowed::{Allowed, Body, is_allowed_value, is_screened_header, lists},
    signature::{Signature, V4_PARAMETERS},
};
use crate::vigil::Dates;

pub const PAYLOAD_HASH: &str = "x-amz-content-sha256";
pub const UNSIGNED_PAYLOAD: &str = "UNSIGNED-PAYLOAD";
/// The operations that allow Signature Version 2, which does not cover every parameter that selects an operation.
const V2_OPERATIONS: &str = "GetObject HeadObject PutObject DeleteObject UploadPart";
/// The headers that SDKs move into the query of a presigned URL.
const HEADERS_IN_QUERY: &str = "x-amz-* content-type content-md5";
/// `s3s` takes an empty header for an absent one. For these, that would make the request do more than was asked.
const NEVER_EMPTY: &str = "if-* x-amz-copy-source*";
/// `s3s` would take a list in these for one ETag, which matches nothing.
const ONE_ETAG: &str = "if-match if-none-match x-amz-copy-source-if-match x-amz-copy-source-if-none-match";

/// The headers, besides the screened ones, that `s3s` acts on before it has verified a signature.
const READ_FIRST: &str = "authorization content-type host";
/// The longest header or parameter. An error may quote one at several times its length, and no token pays for that.
const MAX_FIELD_BYTES: usize = 16 << 10;
/// How wrong `s3s` lets a client's clock be.
const MAX_SKEW_MS: u64 = 15 * 60 * 1000;

/// A request's head, as [`prepare`] has understood it.
pub struct Head {
    query: Query,
    signature: Signature,
}

impl Head {
    /// The request's target, with only the parameters that say what it asks for.
    pub fn without_signature(&self, uri: &Uri) -> S3Result<Uri> {
        let query = serde_urlencoded::to_string(Vec::from_iter(self.parameters())).map_err(S3Error::internal_error)?;
        format!("{}?{query}", uri.path()).trim_end_matches('?').parse().map_err(|_| s3_error!(InvalidURI))
    }

    /// `None` if they are garbled, which `s3s` refuses.
    pub fn dates(&self, headers: &HeaderMap) -> Option<Dates> {
        let parameter = |name| self.query.parameters.get(name);
        let expires_ms = |name| Some(parameter(name)?.parse::<u64>().ok()?.saturating_mul(1000));
        let date_ms = |text: &str| {
            let date = jiff::civil::DateTime::strptime("%Y%m%dT%H%M%SZ", text).ok()?;
            u64::try_from(jiff::tz::Offset::UTC.to_timestamp(date).ok()?.as_millisecond()).ok()
        };
        let (from_ms, until_ms, signed_ms) = match self.signature {
            Signature::V2InQuery => (0, expires_ms("Expires")?, None),
            Signature::V4InQuery(_) => {
                let date_ms = date_ms(parameter("X-Amz-Date")?)?;
                (date_ms, date_ms.saturating_add(expires_ms("X-Amz-Expires")?), None)
            }
            Signature::V4InHeader(_) => {
                let date_ms = date_ms(headers.get("x-amz-date")?.to_str().ok()?)?;
                (date_ms, date_ms + MAX_SKEW_MS, Some(date_ms + 1000))
            }
        };
        Some(Dates { valid: from_ms.saturating_sub(MAX_SKEW_MS)..=until_ms, signed_ms })
    }

    fn parameters(&self) -> impl Iterator<Item = (&String, &String)> {
        self.query.parameters.iter().filter(|(name, _)| !lists(self.signature.parameters(), name))
    }
}

struct Query {
    parameters: BTreeMap<String, String>,
    /// The parameters that stand for headers, with their names in lower case.
    headers: BTreeMap<String, String>,
}

impl Query {
    fn parse(uri: &Uri) -> S3Result<Self> {
        let pairs: Vec<(String, String)> =
            serde_urlencoded::from_str(uri.query().unwrap_or_default()).map_err(|_| s3_error!(InvalidURI))?;
        let mut query = Self { parameters: BTreeMap::new(), headers: BTreeMap::new() };
        for (name, value) in pairs {
            check_length(&name, value.len())?;
            let header = name.to_ascii_lowercase();
            let earlier = match lists(HEADERS_IN_QUERY, &header) && !lists(V4_PARAMETERS, &name) {
                true => query.headers.insert(header, value),
                false => query.parameters.insert(name.clone(), value),
            };
            if earlier.is_some() {
                return Err(s3_error!(InvalidArgument, "the parameter {name:?} is given twice"));
            }
        }
        Ok(query)
    }
}

/// Refuses requests that are unsafe to give to `s3s`, and copies headers that are in the query into the header map.
///
/// The signature covers those headers too: version 4 signs the whole query, and version 2 signs them as headers.
pub fn prepare(head: &mut Parts) -> S3Result<Head> {
    let query = Query::parse(&head.uri)?;
    check_headers_are_unambiguous(&head.headers)?;
    for (name, value) in &query.headers {
        let (Ok(header), Ok(value)) = (HeaderName::try_from(name), HeaderValue::from_bytes(value.trim().as_bytes()))
        else {
            return Err(s3_error!(InvalidArgument, "the parameter {name:?} is not a valid header"));
        };
        if head.headers.get_all(&header).iter().any(|sent| *sent != value) {
            return Err(s3_error!(InvalidArgument, "{name} has one value in the query and another in a header"));
        }
        head.headers.try_insert(header, value).map_err(|_| s3_error!(InvalidArgument, "there are too many headers"))?;
    }
    let text = |name: &str| head.headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
    // `s3s` would buffer a form's whole file in memory before it checked the signature.
    let is_form = |kind: &str| kind.to_ascii_lowercase().contains("multipart/form-data");
    if head.method == Method::POST && text(CONTENT_TYPE.as_str()).is_some_and(|kind| is_form(&kind)) {
        return Err(s3_error!(NotImplemented, "uploads from forms are not supported; use a presigned PUT"));
    }
    let signature = Signature::parse(&query.parameters, &head.headers)?;
    // Without this header, `s3s` would read the body of a request signed for STS before the endpoint could check it.
    if matches!(signature, Signature::V4InHeader(_)) && text(PAYLOAD_HASH).is_none() {
        return Err(s3_error!(InvalidRequest, "{PAYLOAD_HASH} is missing"));
    }
    Ok(Head { query, signature })
}

/// The SHA-256 that a request has signed for a body that is not `aws-chunked`.
pub fn signed_hash(headers: &HeaderMap) -> Option<Vec<u8>> {
    let sent = headers.get(PAYLOAD_HASH).filter(|sent| *sent != UNSIGNED_PAYLOAD)?;
    Some(hex_simd::decode_to_vec(sent).unwrap_or_default())
}

fn check_length(name: &str, value_bytes: usize) -> S3Result<()> {
    match name.len() + value_bytes {
        ..=MAX_FIELD_BYTES => Ok(()),
        _ => Err(s3_error!(RequestHeaderSectionTooLarge, "{name:.100} has over {MAX_FIELD_BYTES} bytes")),
    }
}

/// Refuses headers that `s3s` and the endpoint could read differently.
fn check_headers_are_unambiguous(headers: &HeaderMap) -> S3Result<()> {
    for (name, value) in headers {
        let name = name.as_str();
        check_length(name, value.len())?;
        if !is_screened_header(name) && !lists(READ_FIRST, name) {
            continue;
        }
        // `s3s` does not see a value that is not UTF-8, and leaves it out of the signature.
        if str::from_utf8(value.as_bytes()).is_err() {
            return Err(s3_error!(InvalidArgument, "{name} is not UTF-8"));
        }
        // Refuse a repeated header, since only one value would be used. The exception is a list, which some SDKs send
        // as a header for each item.
        if name != "x-amz-object-attributes" && headers.get_all(name).iter().nth(1).is_some() {
            return Err(s3_error!(InvalidArgument, "{name} is given twice"));
        }
    }
    Ok(())
}

/// Checks a signed request against the allow-list, and returns the kind of body that it may have.
pub fn check_head(operation: &str, head: &Head, headers: &HeaderMap) -> S3Result<Body> {
    if head.signature == Signature::V2InQuery && !lists(V2_OPERATIONS, operation) {
        return Err(s3_error!(InvalidRequest, "sign {operation} with AWS4-HMAC-SHA256"));
    }
    check_headers_are_signed(head, headers)?;
    let allowed =
        Allowed::for_operation(operation).ok_or_else(|| s3_error!(NotImplemented, "{operation} is not supported"))?;
    check_parameters(operation, &allowed, head)?;
    check_headers(operation, &allowed, headers)?;
    check_framing(allowed.body, &head.signature, headers)?;
    Ok(allowed.body)
}

/// Refuses unsigned `x-amz-*` headers. Otherwise the holder of a presigned upload URL could add `x-amz-copy-source`, or
/// a lock for a hundred years.
fn check_headers_are_signed(head: &Head, headers: &HeaderMap) -> S3Result<()> {
    let is_signed = |name: &str| head.query.headers.contains_key(name) || head.signature.covers(name);
    let mut names = headers.keys().map(|name| name.as_str());
    match names.find(|name| name.starts_with("x-amz-") && *name != PAYLOAD_HASH && !is_signed(name)) {
        Some(name) => Err(s3_error!(AccessDenied, "the header {name} is not signed")),
        None => Ok(()),
    }
}

fn check_parameters(operation: &str, allowed: &Allowed, head: &Head) -> S3Result<()> {
    for (name, value) in head.parameters() {
        let is_allowed = match name.as_str() {
            // Some SDKs name the operation that they mean.
            "x-id" => value == operation,
            _ => allowed.has_parameter(name) && is_allowed_value(name, value),
        };
        if !is_allowed {
            return Err(s3_error!(NotImplemented, "the parameter {name:?} of this request is not supported"));
        }
    }
    Ok(())
}

fn check_headers(operation: &str, allowed: &Allowed, headers: &HeaderMap) -> S3Result<()> {
    for (name, value) in headers.iter().filter(|(name, _)| is_screened_header(name.as_str())) {
        let name = name.as_str();
        if !allowed.has_header(name) {
            return Err(s3_error!(NotImplemented, "the header {name} is not supported in {operation}"));
        }
        let value = String::from_utf8_lossy(value.as_bytes());
        if !is_allowed_value(name, &value) {
            return Err(s3_error!(NotImplemented, "{value:?} is not supported as {name}"));
        }
        if value.contains(',') && lists(ONE_ETAG, name) {
            return Err(s3_error!(NotImplemented, "{name} takes one ETag, and not a list"));
        }
        if value.is_empty() && lists(NEVER_EMPTY, name) {
            return Err(s3_error!(InvalidArgument, "{name} is empty"));
        }
    }
    Ok(())
}

/// Refuses a body whose hash `s3s` would not verify, or whose `aws-chunked` framing it would pass on as data.
fn check_framing(body: Body, signature: &Signature, headers: &HeaderMap) -> S3Result<()> {
    let payload = headers.get(PAYLOAD_HASH).map_or(UNSIGNED_PAYLOAD.as_bytes(), HeaderValue::as_bytes);
    if *signature == Signature::V2InQuery && payload != UNSIGNED_PAYLOAD.as_bytes() {
        return Err(s3_error!(InvalidRequest, "sign with AWS4-HMAC-SHA256 to send {PAYLOAD_HASH}"));
    }
    let is_chunked = payload.starts_with(b"STREAMING-");
    if is_chunked && body != Body::Data {
        return Err(s3_error!(NotImplemented, "only an object's data can be sent as aws-chunked"));
    }
    if !is_chunked && ["x-amz-decoded-content-length", "x-amz-trailer"].iter().any(|it| headers.contains_key(*it)) {
        return Err(s3_error!(InvalidRequest, "an aws-chunked body needs a STREAMING value in {PAYLOAD_HASH}"));
    }
    Ok(())
}
