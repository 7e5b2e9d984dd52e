//! The step between verifying a request's signature and parsing it.
//!
//! `s3s` does both in one call, and reads some headers otherwise than S3 does. They are signed, so they cannot be
//! respelled before that call. So a request passes through `s3s` twice: one service only verifies it, and hands it to
//! [`Relay`], which respells it for another that only parses it.

use std::sync::Arc;

use async_trait::async_trait;
use hyper::{
    HeaderMap, Method, Request, StatusCode, Uri,
    header::{AUTHORIZATION, CONTENT_RANGE, HeaderValue, RANGE},
    http::Extensions,
};
use s3s::{
    Body, S3Request, S3Response, S3Result, TrailingHeaders, dto::Range, route::S3Route, s3_error, service::S3Service,
};

use super::{Head, SharedBody, has_no_length};
use crate::object::description::KEPT_HEADERS;

const COPY_SOURCE: &str = "x-amz-copy-source";

/// What a request was like when its signature was verified. Only [`Relay`] makes one.
#[derive(Clone)]
pub struct Verified {
    pub access_key: String,
    pub headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
}

/// Gives a request back the headers and trailers with which it was sent.
pub fn as_sent<T>(mut request: S3Request<T>) -> S3Result<S3Request<T>> {
    let verified: Arc<Verified> = request.extensions.remove().ok_or_else(|| s3_error!(InternalError))?;
    let Verified { headers, trailers, .. } = Arc::unwrap_or_clone(verified);
    Ok(S3Request { headers, trailing_headers: trailers, ..request })
}

/// Takes every request that is signed rightly, and has this service answer it.
pub struct Relay(pub S3Service);

#[async_trait]
impl S3Route for Relay {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        true
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let S3Request { input, method, uri, headers, mut extensions, credentials, trailing_headers, .. } = request;
        let access_key = credentials.ok_or_else(|| s3_error!(AccessDenied, "the request is not signed"))?.access_key;
        let head: &Arc<Head> = extensions.get().ok_or_else(|| s3_error!(InternalError))?;
        let withheld = extensions.get::<SharedBody>().filter(|_| has_no_length(&headers));
        let mut relayed = Request::new(withheld.cloned().map_or(input, Body::http_body));
        *relayed.method_mut() = method;
        *relayed.uri_mut() = head.without_signature(&uri)?;
        *relayed.headers_mut() = respelled(headers.clone());
        extensions.insert(Arc::new(Verified { access_key, headers, trailers: trailing_headers }));
        *relayed.extensions_mut() = extensions;

        let (mut head, body) = self.0.call(relayed).await.map_err(|_| s3_error!(InternalError))?.into_parts();
        // `s3s` does this for a `GET`, but not for a `HEAD`.
        if head.status == StatusCode::OK && head.headers.contains_key(CONTENT_RANGE) {
            head.status = StatusCode::PARTIAL_CONTENT;
        }
        Ok(S3Response { output: body, status: Some(head.status), headers: head.headers, extensions: head.extensions })
    }
}

/// The headers from which `s3s` reads what S3 would read from these.
fn respelled(mut headers: HeaderMap) -> HeaderMap {
    headers.remove(AUTHORIZATION);
    // `s3s` refuses them unless they are ASCII. They are stored from the request as it was sent.
    for name in KEPT_HEADERS {
        headers.remove(name);
    }
    // HTTP has a server ignore a range that it does not understand, such as one that ends before it begins.
    if headers.get(RANGE).is_some_and(|range| !range.to_str().is_ok_and(|range| Range::parse(range).is_ok())) {
        headers.remove(RANGE);
    }
    if let Some(source) = headers.get_mut(COPY_SOURCE) {
        *source = percent_encoded(source);
    }
    headers
}

/// A copy's source is encoded as in a form, where a plus is a space. `s3s` decodes only percent signs.
fn percent_encoded(source: &HeaderValue) -> HeaderValue {
    let spell = |&byte: &u8| match byte {
        b'+' => "%20".to_owned(),
        b'!'..=b'~' => char::from(byte).to_string(),
        _ => format!("%{byte:02X}"),
    };
    source.as_bytes().iter().map(spell).collect::<String>().try_into().expect("it is printable ASCII")
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use s3s::dto::CopySource;

    use super::*;

    #[test]
    fn a_source_is_the_same_name_whether_it_is_encoded_as_a_path_or_as_a_form() {
        let (mut dice, letters) = (StdRng::seed_from_u64(1), Vec::from_iter("a +%20B/?=&é日\t".chars()));
        for _ in 0..2000 {
            let name: String =
                (0..dice.random_range(1..9)).map(|_| letters[dice.random_range(0..letters.len())]).collect();
            let as_a_path = urlencoding::encode(&name);
            for spelled in [&as_a_path, &as_a_path.replace("%20", "+").into(), &as_a_path.replace("%C3%A9", "é").into()]
            {
                let sent = HeaderValue::from_bytes(format!("bucket/{spelled}?versionId=7").as_bytes()).unwrap();
                let meant = CopySource::Bucket {
                    bucket: "bucket".into(),
                    key: name.as_str().into(),
                    version_id: Some("7".into()),
                };
                assert_eq!(CopySource::parse(percent_encoded(&sent).to_str().unwrap()).unwrap(), meant);
            }
        }
    }
}
