//! What lets one stream send quickly and in little memory: a write is encoded as it leaves, and on other threads than the stream's.

use std::{convert::Infallible, io, sync::LazyLock};

use bytes::{BufMut, Bytes};
use futures::stream;
use http_body_util::StreamBody;
use hyper::body::Frame;
use prost::Message;
use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tonic::body::Body;

use crate::{Traffic, proto::WriteRequest};

/// A piece is still in the processor's cache when it is encrypted.
const PIECE_BYTES: usize = 256 << 10;
/// A process that has sent this much opens further connections on threads of their own. A small backup is spared their wake-ups.
const MUCH_BYTES: u64 = 16 << 20;
/// Each encrypts and sends about 1 GB/s.
const THREADS: usize = 2;

/// The true body of a call, as an extension of its request. Tonic would copy all of a message into one buffer first.
#[derive(Clone)]
pub struct InPieces(pub WriteRequest);

impl InPieces {
    /// In protobuf, messages that follow each other are one, with the entries of all.
    pub fn into_body(self) -> Body {
        let (length, WriteRequest { blocks, bulk }) = (self.0.encoded_len() as u32, self.0);
        let (mut blocks, mut is_first) = (blocks.into_iter().peekable(), true);
        let pieces = std::iter::from_fn(move || {
            let mut piece = WriteRequest { blocks: Vec::new(), bulk: bulk && is_first };
            let mut bytes = 0;
            while let Some(block) = blocks.next_if(|_| bytes < PIECE_BYTES) {
                bytes += block.encoded_len();
                piece.blocks.push(block);
            }
            let mut encoded = Vec::with_capacity(5 + piece.encoded_len());
            if std::mem::take(&mut is_first) {
                // gRPC's prefix: the message is not compressed, and has this length.
                encoded.put_u8(0);
                encoded.put_u32(length);
            }
            piece.encode(&mut encoded).expect("a vector has room for anything");
            (!encoded.is_empty()).then(|| Ok::<_, Infallible>(Frame::data(Bytes::from(encoded))))
        });
        Body::new(StreamBody::new(stream::iter(pieces)))
    }
}

/// Where a new connection is to run, unless that is the caller's own runtime. A stream's has one thread, which would spend two
/// thirds of its time on the connections.
pub fn runtime_for(traffic: &Traffic) -> Option<&'static Runtime> {
    static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
        let threads = THREADS.min(gridvault_os::cores()).min(gridvault_os::most_threads());
        Builder::new_multi_thread().worker_threads(threads).thread_name("connections").enable_all().build()
    });
    let is_due =
        traffic.sent_bytes() >= MUCH_BYTES && Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread;
    is_due.then(|| RUNTIME.as_ref().ok()).flatten()
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;

    use super::*;
    use crate::proto::NewBlock;

    #[tokio::test]
    async fn the_pieces_of_a_write_are_one_message() {
        for (count, bytes, bulk) in [(0, 0, false), (0, 0, true), (3, 0, false), (1, 1 << 20, true), (40, 50_000, true)]
        {
            let block = |number| NewBlock { address: vec![number; bytes].into(), ..NewBlock::default() };
            let request = WriteRequest { blocks: (0..count).map(block).collect(), bulk };
            let body = InPieces(request.clone()).into_body().collect().await.unwrap().to_bytes();
            let (prefix, message) = body.split_at(5);
            assert_eq!(prefix, [&[0][..], &(message.len() as u32).to_be_bytes()].concat());
            assert!(WriteRequest::decode(message).unwrap() == request);
        }
    }
}
