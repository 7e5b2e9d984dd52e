//! Stores a request's body as a tree of blocks, and verifies its length, MD5 and checksums.

use std::{io, sync::Arc};

use bytes::{Bytes, BytesMut};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
    stream,
};
use gridvault_api::{Key, NewBlock, Root};
use gridvault_block::Receipt;
use gridvault_client::Client;
use gridvault_client::Staged;
use hyper::HeaderMap;
use s3s::{
    S3Error, S3Request, S3Result, StdError, TrailingHeaders,
    crypto::{Checksum as _, Md5, Sha256},
    dto::StreamingBlob,
    s3_error,
};
use tokio::task::spawn_blocking;

use crate::{
    caller::Caller,
    checksum::{Algorithm, Checksum, ContentMd5, Hasher},
    errors::{InS3Terms, wrong_payload_hash},
    http::{Backlog, STALLED, has_no_length, signed_hash},
};

/// S3's limit for one request.
pub const MAX_BYTES: u64 = 5 << 30;
const PIECE_BYTES: usize = 1 << 20;
const FIRST_PIECE_BYTES: usize = 128 << 10;
/// A piece below this size is hashed in place, which is quicker than handing it to another thread.
const HASHED_IN_PLACE_BYTES: usize = 64 << 10;

pub struct Body {
    frames: stream::Fuse<StreamingBlob>,
    /// Its length, or the limit if it has stated none.
    pub bytes: u64,
    has_length: bool,
    left_bytes: u64,
    /// `s3s` verifies the signed hash only of a body with a length. For any other: that hash, and the body's so far.
    signed: Option<(Vec<u8>, Sha256)>,
    /// The remainder of a frame that extended past the end of the last piece.
    rest: Bytes,
    backlog: Backlog,
    headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
    md5: ContentMd5,
    pub algorithm: Option<Algorithm>,
}

pub struct Received {
    pub receipt: Receipt,
    /// The blocks that are left for the root to carry. A part has none.
    pub blocks: Vec<NewBlock>,
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
}

impl Body {
    /// Reads nothing yet, so a client that waits for `100 Continue` can still be refused.
    pub fn of<T>(request: &S3Request<T>, frames: Option<StreamingBlob>, length: Option<i64>) -> S3Result<Self> {
        let headers = request.headers.clone();
        // With a trailer, botocore sends no Content-Length.
        let length = length.or_else(|| headers.get("x-amz-decoded-content-length")?.to_str().ok()?.parse().ok());
        let has_length = !has_no_length(&headers);
        let length = if has_length { length } else { Some(MAX_BYTES as i64) };
        let bytes = length.and_then(|it| u64::try_from(it).ok()).ok_or_else(|| s3_error!(MissingContentLength))?;
        if bytes > MAX_BYTES {
            return Err(too_large());
        }
        Ok(Self {
            frames: frames.unwrap_or_else(|| s3s::Body::empty().into()).fuse(),
            bytes,
            has_length,
            left_bytes: bytes,
            signed: signed_hash(&headers).filter(|_| !has_length).map(|hash| (hash, Sha256::new())),
            rest: Bytes::new(),
            backlog: request.extensions.get().cloned().unwrap_or_default(),
            trailers: request.trailing_headers.clone(),
            md5: ContentMd5::sent(&headers)?,
            algorithm: Algorithm::requested(&headers)?,
            headers,
        })
    }

    /// Whether the body is large enough that the request should be validated before it is read, at the cost of a round
    /// trip.
    pub fn is_large(&self) -> bool {
        self.bytes > PIECE_BYTES as u64
    }

    /// Stores the body, but writes no root. After an error, garbage collection therefore frees the blocks.
    ///
    /// A part will lie at about `part_offset` in the object `key`. That says where earlier objects may have its data.
    pub async fn store(mut self, caller: &Caller, key: &Key, part_offset: Option<u64>) -> S3Result<Received> {
        let mut digests = Digests::new(self.algorithm);
        // Reserve memory only once some data has arrived, so that a large Content-Length alone holds none. An
        // `aws-chunked` body reserves first, since a single chunk may need it all.
        let must_show = self.is_large() && !self.headers.contains_key("x-amz-decoded-content-length");
        let first = if must_show { self.next_piece(caller, FIRST_PIECE_BYTES, &mut digests).await? } else { None };
        let (client, reservation) = caller.memory.transfer(&caller.client, self.bytes).await?;
        let (bytes, reservation) = (self.bytes, Arc::new(reservation));
        let rest = stream::try_unfold((&mut self, &mut digests), |(body, digests)| async {
            let piece = body.next_piece(caller, PIECE_BYTES, digests).await.map_err(io::Error::other)?;
            Ok(piece.map(|piece| (piece, (body, digests))))
        });
        let pieces = stream::iter(first.map(Ok)).chain(rest);
        let Staged { receipt, mut blocks } = match part_offset {
            None => client.stage(key, bytes, pieces).await.s3()?,
            Some(offset) => {
                let receipt = client.store_part(key, offset..offset.saturating_add(bytes), pieces).await.s3()?;
                Staged { receipt, blocks: Vec::new() }
            }
        };
        if let Some(NewBlock { compressed, .. }) = blocks.first_mut() {
            compressed.bytes = reservation.tie_to(compressed.bytes.clone());
        }
        let (md5, checksum) = digests.finish().await?;
        if self.signed.take().is_some_and(|(signed, hasher)| signed != hasher.finalize()) {
            return Err(wrong_payload_hash());
        }
        self.md5.check(md5)?;
        self.check(checksum.as_ref())?;
        Ok(Received { receipt, blocks, md5, checksum })
    }

    /// Verifies the checksum in the headers and the one in the trailers. No other trailer is understood.
    fn check(&self, checksum: Option<&Checksum>) -> S3Result<()> {
        let trailers = self.trailers.as_ref().and_then(TrailingHeaders::take).unwrap_or_default();
        if let Some(name) = trailers.keys().find(|name| checksum.is_none_or(|it| *name != it.algorithm.header())) {
            return Err(s3_error!(InvalidRequest, "the trailer {name} was not announced"));
        }
        if trailers.is_empty() && self.headers.contains_key("x-amz-trailer") {
            return Err(s3_error!(IncompleteBody, "the trailer never came"));
        }
        checksum.map_or(Ok(()), |checksum| checksum.check(&self.headers).and(checksum.check(&trailers)))
    }

    async fn next_piece(
        &mut self,
        caller: &Caller,
        most_bytes: usize,
        digests: &mut Digests,
    ) -> S3Result<Option<Bytes>> {
        let piece = caller.until_revoked(self.gather(most_bytes)).await?;
        if let Some(piece) = &piece {
            digests.update(piece.clone()).await?;
            self.signed.iter_mut().for_each(|(_, hasher)| hasher.update(piece));
        }
        Ok(piece)
    }

    /// Reads the next piece. Returns `None` only after the stream itself has ended, which is when `s3s` verifies a
    /// signed payload.
    async fn gather(&mut self, most_bytes: usize) -> S3Result<Option<Bytes>> {
        let wanted = self.left_bytes.min(most_bytes as u64) as usize;
        let mut piece = BytesMut::with_capacity(wanted);
        while piece.len() < wanted || wanted == 0 && self.rest.is_empty() {
            if self.rest.is_empty() {
                match self.frames.next().await {
                    Some(frame) => self.rest = frame.map_err(bad_body)?,
                    None if wanted == 0 || !self.has_length => {
                        self.left_bytes = 0;
                        return Ok((!piece.is_empty()).then(|| piece.freeze()));
                    }
                    None => return Err(s3_error!(IncompleteBody, "the body is shorter than it was said to be")),
                }
                self.backlog.clear();
            }
            piece.extend_from_slice(&self.rest.split_to(self.rest.len().min(wanted - piece.len())));
        }
        if wanted == 0 && !self.has_length {
            return Err(too_large());
        }
        if wanted == 0 {
            return Err(s3_error!(IncompleteBody, "the body is longer than it was said to be"));
        }
        self.left_bytes -= wanted as u64;
        Ok(Some(piece.freeze()))
    }
}

fn too_large() -> S3Error {
    s3_error!(EntityTooLarge, "over 5 GiB must be sent in parts")
}

/// Matches on the message, because `s3s` does not export the types of these errors.
fn bad_body(error: StdError) -> S3Error {
    match error.to_string() {
        why if why.contains("SignatureMismatch") => s3_error!(SignatureDoesNotMatch, "a chunk's signature is wrong"),
        why if why.contains("Sha256Mismatch") => wrong_payload_hash(),
        why if why.contains(STALLED) => s3_error!(RequestTimeout, "{STALLED}"),
        why => s3_error!(IncompleteBody, "{why}"),
    }
}

/// Reads part of an object only to learn its MD5 and its checksum.
pub async fn digests_of(
    client: &Client,
    root: &Root,
    range: std::ops::Range<u64>,
    algorithm: Option<Algorithm>,
) -> S3Result<([u8; 16], Option<Checksum>)> {
    let (mut download, mut digests) = (client.get(root, range), Digests::new(algorithm));
    while let Some(piece) = download.next().await.s3()? {
        digests.update(piece).await?;
    }
    digests.finish().await
}

/// Computes a body's digests on another thread, one piece behind. MD5 is the slowest step of an upload, and cannot be
/// parallelized.
struct Digests(BoxFuture<'static, S3Result<Hashers>>);

type Hashers = Box<(Md5, Option<Hasher>)>;

impl Digests {
    fn new(algorithm: Option<Algorithm>) -> Self {
        Self(ready(Ok(Box::new((Md5::new(), algorithm.map(Hasher::new))))).boxed())
    }

    async fn update(&mut self, piece: Bytes) -> S3Result<()> {
        let (mut hashers, bytes) = ((&mut self.0).await?, piece.len());
        let hash = move || {
            hashers.0.update(&piece);
            hashers.1.iter_mut().for_each(|hasher| hasher.update(&piece));
            hashers
        };
        self.0 = match bytes {
            ..HASHED_IN_PLACE_BYTES => ready(Ok(hash())).boxed(),
            _ => spawn_blocking(hash).map(|hashed| hashed.map_err(S3Error::internal_error)).boxed(),
        };
        Ok(())
    }

    async fn finish(self) -> S3Result<([u8; 16], Option<Checksum>)> {
        let (md5, hasher) = *self.0.await?;
        Ok((md5.finalize(), hasher.map(Hasher::finish)))
    }
}
