//! Bounds what clients can make a gateway use.
//!
//! A request waits here before its body is read, so HTTP/2's flow control passes the wait on to the client. Writes,
//! reads and all else each have their own room. One connection can fill only a part of it, and so can all those of one
//! token: a client that freezes in mid-request, or means harm, does not hold up the others.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use gridvault_api::{Error, Grant, MAX_DECOMPRESSED_BYTES, MAX_LISTING_BYTES, MAX_READ_BYTES, Role, Serial};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;

use crate::{MAX_REQUEST_BYTES, errors::to_status};

pub const MAX_CONNECTIONS: usize = 16_384;
const ROOM_BYTES: usize = 192 << 20;
const SHARE_BYTES: usize = 32 << 20;
/// The least that a request is charged, which makes the bound on bytes one on count as well.
const MIN_BYTES: usize = 32 << 10;
/// Writes up to this size have a room of their own, or a small backup would queue behind hundreds of full writes.
const SMALL_WRITE_BYTES: usize = 512 << 10;
/// A gateway gathers several pages to make one. A status, which asks every node, is charged the same.
const LISTING_BYTES: usize = 4 * MAX_LISTING_BYTES;
/// Leaders decompress and hash all that is written, so a write is charged at least one byte for this many decompressed.
const DECOMPRESSED_PER_BYTE: usize = 4;
/// Each may have a stream's window of bytes buffered. Those beyond are told to try again.
const MAX_WAITING: usize = 512;
/// For replies that turn out larger than what their requests were charged, from before they are fetched until they
/// have been sent.
const OVERDRAFT_BYTES: usize = 512 << 20;
const MAX_CALLS: usize = 65_536;
/// One token's part of each of those. An administrator's has all, since it could do worse than keep others waiting.
const PARTS: usize = 4;

#[derive(Clone, Copy)]
pub enum Kind {
    Write,
    SmallWrite,
    Read,
    Other,
    List,
}

impl Kind {
    /// What a request with a body of this length is charged.
    fn charge(self, declared: usize) -> usize {
        MIN_BYTES.max(match self {
            // The reply's size is not known yet. An address takes 34 bytes, and its block 64 KiB on average.
            Self::Read => MAX_READ_BYTES.min(declared / 34 * (64 << 10)).max(declared),
            Self::List => LISTING_BYTES.max(declared),
            Self::Write | Self::SmallWrite | Self::Other => declared,
        })
    }
}

/// The length of a request's body, going by its first bytes.
pub fn declared_bytes(start: &[u8]) -> usize {
    match *start {
        [_compressed, a, b, c, d, ..] => MAX_REQUEST_BYTES.min(5 + u32::from_be_bytes([a, b, c, d]) as usize),
        _ => MAX_REQUEST_BYTES,
    }
}

type Rooms = [Arc<Semaphore>; 5];

fn rooms(size: usize) -> Rooms {
    std::array::from_fn(|_| Arc::new(Semaphore::new(size)))
}

/// A gateway's room for each kind of request.
pub struct Admission {
    room: Rooms,
    waiting: Rooms,
    decompressing: Arc<Semaphore>,
    overdraft: Arc<Semaphore>,
    /// By token and by the size of its part, since the S3 endpoint makes amendments as an administrator under any
    /// serial.
    allowances: Mutex<BTreeMap<(Serial, usize), Weak<Allowance>>>,
}

/// One token's part of it.
pub struct Allowance {
    whole: Arc<Admission>,
    room: Rooms,
    waiting: Rooms,
    decompressing: Arc<Semaphore>,
    overdraft: Arc<Semaphore>,
    connections: Arc<Semaphore>,
    calls: Arc<Semaphore>,
}

/// One connection's part of it.
pub struct Share(Rooms);

/// Room that has been given to a request.
pub struct Admitted {
    permits: [OwnedSemaphorePermit; 3],
    /// The token's and the gateway's, once the reply has turned out larger than the room.
    overdraft: Mutex<Vec<[OwnedSemaphorePermit; 2]>>,
    allowance: Arc<Allowance>,
}

impl Admission {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            room: rooms(ROOM_BYTES),
            waiting: rooms(MAX_WAITING),
            decompressing: Arc::new(Semaphore::new(ROOM_BYTES)),
            overdraft: Arc::new(Semaphore::new(OVERDRAFT_BYTES)),
            allowances: Mutex::default(),
        })
    }

    pub fn allowance(self: &Arc<Self>, grant: &Grant) -> Arc<Allowance> {
        let parts = if grant.role == Role::Admin { 1 } else { PARTS };
        let mut allowances = self.allowances.lock();
        if let Some(allowance) = allowances.get(&(grant.serial, parts)).and_then(Weak::upgrade) {
            return allowance;
        }
        allowances.retain(|_, allowance| allowance.strong_count() > 0);
        let part = |whole: usize| Arc::new(Semaphore::new(whole / parts));
        let allowance = Arc::new(Allowance {
            whole: self.clone(),
            room: rooms(ROOM_BYTES / parts),
            waiting: rooms(MAX_WAITING / parts),
            decompressing: part(ROOM_BYTES),
            overdraft: part(OVERDRAFT_BYTES),
            connections: part(MAX_CONNECTIONS),
            calls: part(MAX_CALLS),
        });
        allowances.insert((grant.serial, parts), Arc::downgrade(&allowance));
        allowance
    }
}

impl Default for Share {
    fn default() -> Self {
        Self(rooms(SHARE_BYTES))
    }
}

impl Allowance {
    pub fn connect(&self) -> Result<OwnedSemaphorePermit, Status> {
        let refusal = |_| Status::unavailable("this token has too many connections to the gateway");
        self.connections.clone().try_acquire_owned().map_err(refusal)
    }

    /// From a call's first byte, whether or not any more follow.
    pub fn call(&self) -> Result<OwnedSemaphorePermit, Status> {
        self.calls.clone().try_acquire_owned().map_err(overloaded)
    }

    pub async fn admit(self: &Arc<Self>, share: &Share, kind: Kind, declared: usize) -> Result<Admitted, Status> {
        let kind = if matches!(kind, Kind::Write) && declared <= SMALL_WRITE_BYTES { Kind::SmallWrite } else { kind };
        let (bytes, kind) = (kind.charge(declared) as u32, kind as usize);
        let _own_place = self.waiting[kind].try_acquire().map_err(overloaded)?;
        let _place = self.whole.waiting[kind].try_acquire().map_err(overloaded)?;
        let take = async |rooms: &Rooms| rooms[kind].clone().acquire_many_owned(bytes).await.map_err(overloaded);
        let permits = [take(&share.0).await?, take(&self.room).await?, take(&self.whole.room).await?];
        Ok(Admitted { permits, overdraft: Mutex::default(), allowance: self.clone() })
    }
}

fn overloaded<E>(_: E) -> Status {
    to_status(Error::Overloaded)
}

impl Admitted {
    /// Waits for more room, if a write that decompresses to this many bytes has been charged too little. That room is
    /// of its own kind, so no write holds some of what it waits for.
    pub async fn admit_decompressing(
        &self,
        decompressed_bytes: usize,
    ) -> Result<Option<[OwnedSemaphorePermit; 2]>, Error> {
        // The gateway refuses a larger one without decompressing it.
        let charge = decompressed_bytes.min(MAX_DECOMPRESSED_BYTES) / DECOMPRESSED_PER_BYTE;
        let excess = charge.saturating_sub(self.permits[0].num_permits()) as u32;
        if excess == 0 {
            return Ok(None);
        }
        let take =
            async |room: &Arc<Semaphore>| room.clone().acquire_many_owned(excess).await.or(Err(Error::Overloaded));
        Ok(Some([take(&self.allowance.decompressing).await?, take(&self.allowance.whole.decompressing).await?]))
    }

    /// Makes room for a reply of this many bytes in all. It does not wait, since it may hold some of that room already.
    pub fn reserve(&self, reply_bytes: usize) -> Result<(), Error> {
        let mut overdraft = self.overdraft.lock();
        let held = self.permits[0].num_permits() + overdraft.iter().map(|[own, _]| own.num_permits()).sum::<usize>();
        if reply_bytes > held {
            let excess = u32::try_from(reply_bytes - held).or(Err(Error::Overloaded))?;
            let take = |room: &Arc<Semaphore>| room.clone().try_acquire_many_owned(excess).or(Err(Error::Overloaded));
            overdraft.push([take(&self.allowance.overdraft)?, take(&self.allowance.whole.overdraft)?]);
        }
        Ok(())
    }

    /// Keeps the room taken until these bytes of the reply have been sent, however slowly the client reads.
    pub fn cover(self: &Arc<Self>, bytes: Bytes) -> Result<Bytes, Status> {
        self.reserve(bytes.len()).map_err(to_status)?;
        Ok(Bytes::from_owner(Covered { bytes, _room: self.clone() }))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_does_not_inherit_the_part_of_an_administrator_who_acts_for_it() {
        let admission = Admission::new();
        let _warden = admission.allowance(&Grant::founder());
        let own = admission.allowance(&Grant { role: Role::Append, ..Grant::founder() });
        assert_eq!(own.connections.available_permits(), MAX_CONNECTIONS / PARTS);
    }
}
