//! Validates a request body that is not object data, before `s3s` parses it: its checksums, and its XML elements.

use hyper::HeaderMap;
use quick_xml::{Reader, events::Event};
use s3s::{
    S3Result,
    crypto::{Checksum as _, Md5, Sha256},
    s3_error,
};

use super::{allowed::Body, incoming::Shared, screen::signed_hash};
use crate::{
    MAX_XML_BYTES,
    checksum::{Algorithm, ContentMd5, Hasher},
    errors::wrong_payload_hash,
};

pub async fn check_document(operation: &str, kind: Body, headers: &HeaderMap, body: &Shared) -> S3Result<()> {
    let (most_bytes, elements) = match kind {
        Body::Data => return Ok(()),
        Body::Empty => (0, ""),
        Body::Xml(elements) => (MAX_XML_BYTES, elements),
    };
    let document = body.read_ahead(most_bytes).await.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
    let document = document
        .ok_or_else(|| s3_error!(MaxMessageLengthExceeded, "the body of {operation} has at most {most_bytes} bytes"))?;

    if signed_hash(headers).is_some_and(|signed| signed != Sha256::checksum(&document)) {
        return Err(wrong_payload_hash());
    }
    ContentMd5::sent(headers)?.check(Md5::checksum(&document))?;
    // The checksum in a `CompleteMultipartUpload` is the object's, and is verified when the parts are joined.
    if let Some(algorithm) = Algorithm::requested(headers)?.filter(|_| operation != "CompleteMultipartUpload") {
        let mut hasher = Hasher::new(algorithm);
        hasher.update(&document);
        hasher.finish().check(headers)?;
    }
    check_elements(&document, elements)
}

/// Refuses unknown elements, stray text and CDATA, all of which `s3s` would skip. For example, it would delete `a` for
/// `<Key>a<![CDATA[b]]></Key>`.
fn check_elements(document: &[u8], allowed: &str) -> S3Result<()> {
    let mut reader = Reader::from_reader(document);
    reader.config_mut().expand_empty_elements = true;
    // The names of the elements that are open. The first is the root, whose name `s3s` checks.
    let mut open: Vec<String> = Vec::new();
    let leaves = allowed.split_ascii_whitespace().map(|path| path.split('/').map(String::from).collect());
    let leaves: Vec<Vec<String>> = leaves.collect();
    loop {
        match reader.read_event().map_err(|_| s3_error!(MalformedXML))? {
            Event::Start(element) => {
                open.push(String::from_utf8_lossy(element.name().as_ref()).into());
                if !leaves.iter().any(|leaf| leaf.starts_with(&open[1..])) {
                    return Err(s3_error!(NotImplemented, "the element {:.100} is not supported", open.join("/")));
                }
            }
            Event::End(_) => drop(open.pop()),
            Event::Text(text) if text.trim_ascii().is_empty() => {}
            Event::Text(_) | Event::GeneralRef(_) if leaves.iter().any(|leaf| open.get(1..) == Some(leaf)) => {}
            Event::Text(_) | Event::GeneralRef(_) => return Err(s3_error!(MalformedXML, "there is stray text")),
            Event::CData(_) | Event::DocType(_) => {
                return Err(s3_error!(NotImplemented, "CDATA and DOCTYPE are not supported"));
            }
            Event::Empty(_) | Event::Comment(_) | Event::Decl(_) | Event::PI(_) => {}
            Event::Eof => return Ok(()),
        }
    }
}
