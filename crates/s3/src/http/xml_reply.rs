//! Corrects what `s3s` gets wrong as it writes an XML reply.

use hyper::Response;
use s3s::{Body, s3_error};

const ATTRIBUTES: &str = "<GetObjectAttributesResponse";
/// The documents whose keys only repeat those of the request.
const ECHOES: [&str; 5] =
    ["<Error", "<InitiateMultipartUploadResult", "<CompleteMultipartUploadResult", "<ListPartsResult", "<DeleteResult"];

/// Leaves an object's data alone: that is streamed, and only documents are held whole.
pub fn corrected(mut response: Response<Body>) -> Response<Body> {
    let bytes = response.body().bytes().unwrap_or_default();
    let document = str::from_utf8(&bytes).unwrap_or_default();
    let is_a = |name: &str| document.split_once("?>").is_some_and(|(_, root)| root.starts_with(name));
    if document.contains(is_outside_xml) && !ECHOES.into_iter().any(is_a) {
        // Any substitute would name another key.
        let refusal =
            s3_error!(InvalidArgument, "XML cannot hold a character of the reply; list with encoding-type=url");
        return refusal.to_http_response().unwrap_or(response);
    } else if document.contains(|it| it == '\r' || is_outside_xml(it)) {
        // A parser would read a bare carriage return as a line feed, and so a key as another key.
        *response.body_mut() = document.replace('\r', "&#13;").replace(is_outside_xml, "\u{fffd}").into();
    } else if is_a(ATTRIBUTES) {
        // This is the one reply in which S3 puts no quotes around an ETag.
        *response.body_mut() = document.replace("<ETag>\"", "<ETag>").replace("\"</ETag>", "</ETag>").into();
    }
    response
}

/// XML 1.0 has no way to write these, not even by their numbers.
fn is_outside_xml(character: char) -> bool {
    character < ' ' && !"\t\n\r".contains(character) || "\u{fffe}\u{ffff}".contains(character)
}
