//! Gives each reply an id, which a user can quote and an operator can find in the log.

use hyper::{Response, header::HeaderValue};
use s3s::Body;

pub struct RequestId(String);

impl RequestId {
    pub fn new() -> Self {
        Self(format!("{:016X}", rand::random::<u64>()))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn stamp(&self, response: &mut Response<Body>) {
        let id = HeaderValue::from_str(&self.0).expect("it has only hexadecimal digits");
        response.headers_mut().insert("x-amz-request-id", id);
    }

    /// Logs an error, and puts the id into its document. One about the signature also gets a region to sign for.
    pub fn note_error(&self, mut response: Response<Body>) -> Response<Body> {
        let (status, bytes) = (response.status(), response.body().bytes().unwrap_or_default());
        if let Some(error) = str::from_utf8(&bytes).ok().and_then(|document| document.strip_suffix("</Error>")) {
            // Anybody can make a request that is refused, and must not fill the log with it.
            match status.is_server_error() && status != hyper::StatusCode::NOT_IMPLEMENTED {
                true => tracing::warn!(%status, ?error, "a request has failed"),
                false => tracing::debug!(%status, ?error, "a request was refused"),
            }
            let is_malformed = error.contains("<Code>AuthorizationHeaderMalformed<");
            let region = if is_malformed { format!("<Region>{}</Region>", crate::REGION) } else { String::new() };
            *response.body_mut() = format!("{error}{region}<RequestId>{}</RequestId></Error>", self.0).into();
        }
        response
    }
}
