//! Bounds the long replies that a node's leaders have made for readers, and that have yet to be sent.
//!
//! Each gateway charges its own clients for what they ask, but one token can aim every gateway's reads at one leader.

use std::sync::Arc;

use bytes::Bytes;
use gridvault_api::Error;
use gridvault_platform::Message;
use gridvault_wire::reject;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_BYTES: usize = 128 << 20;
/// A reply of this length is never refused, so that a flood of long ones stops no read of leaves and no short listing.
const SHORT_BYTES: usize = 64 << 10;

pub struct Unsent(Arc<Semaphore>);

struct Counted {
    reply: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}

impl Default for Unsent {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_BYTES)))
    }
}

impl Unsent {
    /// The same reply, which counts until it is dropped, or a refusal if there is no room. To wait for room would keep it
    /// in memory too.
    pub fn admit(&self, reply: Message) -> Message {
        if reply.length() <= SHORT_BYTES {
            return reply;
        }
        match self.0.clone().try_acquire_many_owned(reply.length().min(MAX_BYTES) as u32) {
            Ok(_permit) => Bytes::from_owner(Counted { reply: reply.joined(), _permit }).into(),
            Err(_) => reject(Error::Overloaded.into()),
        }
    }
}
