//! Bounds the memory that clients can make a gateway use.
//!
//! A request waits here before its body is read, so HTTP/2's flow control passes the wait on to the client. Writes,
//! reads and all else each have their own room, and one connection can fill only a part of it: a client that freezes
//! in mid-request does not hold up the others.

use std::sync::Arc;

use bytes::Bytes;
use gridvault_api::MAX_READ_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;

use crate::MAX_REQUEST_BYTES;

const ROOM_BYTES: usize = 192 << 20;
const SHARE_BYTES: usize = 32 << 20;
/// The least that a request is charged, which makes the bound on bytes one on count as well.
const LEAST_BYTES: usize = 32 << 10;
/// Each may have a stream's window of bytes buffered. Those beyond are told to try again.
const MOST_WAITING: usize = 512;

#[derive(Clone, Copy)]
pub enum Kind {
    Write,
    Read,
    Other,
}

impl Kind {
    /// What a request is charged, going by the length that its first bytes declare.
    fn charge(self, start: &[u8]) -> usize {
        let declared = match *start {
            [_compressed, a, b, c, d, ..] => MAX_REQUEST_BYTES.min(u32::from_be_bytes([a, b, c, d]) as usize),
            _ => MAX_REQUEST_BYTES,
        };
        LEAST_BYTES.max(match self {
            // The reply's size is not known yet. An address takes 34 bytes, and its block 64 KiB on average.
            Self::Read => MAX_READ_BYTES.min(declared / 34 * (64 << 10)),
            Self::Write | Self::Other => declared,
        })
    }
}

/// A gateway's room for each kind of request.
pub struct Admission {
    room: [Arc<Semaphore>; 3],
    waiting: [Semaphore; 3],
}

/// One connection's part of it.
pub struct Share {
    whole: Arc<Admission>,
    room: [Arc<Semaphore>; 3],
}

/// Room that has been given to a request.
pub struct Admitted {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Admission {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { room: rooms(ROOM_BYTES), waiting: std::array::from_fn(|_| Semaphore::new(MOST_WAITING)) })
    }

    pub fn share(self: &Arc<Self>) -> Share {
        Share { whole: self.clone(), room: rooms(SHARE_BYTES) }
    }
}

fn rooms(bytes: usize) -> [Arc<Semaphore>; 3] {
    std::array::from_fn(|_| Arc::new(Semaphore::new(bytes)))
}

impl Share {
    pub async fn admit(&self, kind: Kind, start: &[u8]) -> Result<Admitted, Status> {
        let (bytes, kind) = (kind.charge(start) as u32, kind as usize);
        let _place = self.whole.waiting[kind].try_acquire().map_err(overloaded)?;
        let own = self.room[kind].clone().acquire_many_owned(bytes).await.map_err(overloaded)?;
        let common = self.whole.room[kind].clone().acquire_many_owned(bytes).await.map_err(overloaded)?;
        Ok(Admitted { _permits: [own, common] })
    }
}

fn overloaded<E>(_: E) -> Status {
    Status::unavailable("the gateway is overloaded")
}

impl Admitted {
    /// Keeps the room taken until these bytes of the reply have been sent, however slowly the client reads.
    pub fn cover(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        Bytes::from_owner(Covered { bytes, _room: self.clone() })
    }
}

struct Covered {
    bytes: Bytes,
    _room: Arc<Admitted>,
}

impl AsRef<[u8]> for Covered {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
