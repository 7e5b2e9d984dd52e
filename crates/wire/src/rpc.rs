//! Sending and serving requests: the check of their level, timeout and errors.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{Level, Program, UnspokenLevel};
use gridvault_platform::{Lane, Message, Network, Timed};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::encoding::{decode, encode};

pub trait Request: Serialize + DeserializeOwned + Send + Sync {
    const KIND: u8;
    const LANE: Lane;
    /// The level that has added this kind.
    const LEVEL: Level = Level::FIRST;
    type Reply: Serialize + DeserializeOwned + Send;

    /// The lane that this very request takes.
    fn lane(&self) -> Lane {
        Self::LANE
    }
}

/// Implements [`Request`] for each line of the form `kind: Request => Reply, on Lane;`, which may end in `, since LEVEL;`.
macro_rules! requests {
    ($($kind:literal: $request:ty => $reply:ty, on $lane:ident $(, since $level:expr)?;)*) => {
        $(impl $crate::Request for $request {
            const KIND: u8 = $kind;
            const LANE: gridvault_platform::Lane = gridvault_platform::Lane::$lane;
            $(const LEVEL: gridvault_api::Level = $level;)?
            type Reply = $reply;
        })*

        #[cfg(test)]
        pub(crate) fn add_all(golden: &mut gridvault_golden::Golden) {
            $($crate::golden::add::<$request>(golden);)*
        }
    };
}
pub(crate) use requests;

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Fault {
    /// The connection failed or timed out. The request may or may not have been handled.
    #[error("{0}")]
    Unreachable(String),
    /// The receiver has been fenced: it has promised to accept nothing more from the sender's term.
    #[error("the term has ended")]
    Fenced,
    /// The receiver does not have that disk, that mount or that supernode.
    #[error("the request was sent by an old map")]
    Misdirected,
    /// A temporary refusal. A later retry may succeed.
    #[error("{0}")]
    NotNow(String),
    #[error("the disk has failed: {0}")]
    Disk(String),
    #[error("the message is malformed: {0}")]
    Malformed(String),
    /// An error to pass on to the client on whose behalf the request was made.
    #[error(transparent)]
    Refused(#[from] gridvault_api::Error),
    /// A garbage collection round found wrong reference counts (R18), so the same step would fail again.
    #[error("the round is aborted: {0}")]
    Aborted(String),
    /// The request is waiting for its turn, or an earlier copy of it is still at work. This is no failure: ask again.
    #[error("the disk is busy with other work")]
    Queued {
        /// Whether the disk has just finished some other read.
        has_moved: bool,
    },
    /// The sender's program can take no part in the grid.
    #[error(transparent)]
    Level(#[from] UnspokenLevel),
}

impl From<Fault> for gridvault_api::Error {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Refused(error) => error,
            other => Self::Unavailable(other.to_string()),
        }
    }
}

/// Sends `request`, and waits no longer than `timeout` for its reply.
pub async fn ask<R: Request>(
    network: &dyn Network,
    to: &str,
    request: &R,
    timeout: Duration,
) -> Result<R::Reply, Fault> {
    ask_encoded::<R>(network, to, request.lane(), encode_request(request)?, timeout).await
}

/// Like [`ask`], for a request that goes to many, and has been [encoded](encode_request) once.
pub async fn ask_encoded<R: Request>(
    network: &dyn Network,
    to: &str,
    lane: Lane,
    request: Message,
    timeout: Duration,
) -> Result<R::Reply, Fault> {
    let _timed = Timed::begin(std::any::type_name::<R>(), to);
    match tokio::time::timeout(timeout, network.call(to, lane, request)).await {
        Ok(Ok(reply)) => decode_reply::<R>(&reply),
        Ok(Err(unreachable)) => Err(Fault::Unreachable(unreachable.to_string())),
        Err(_) => Err(Fault::Unreachable(format!("{to} did not answer within {timeout:?}"))),
    }
}

pub fn encode_request<R: Request>(request: &R) -> Result<Message, Fault> {
    encode(&(R::LEVEL, R::KIND, request))
}

pub fn decode_reply<R: Request>(reply: &Bytes) -> Result<R::Reply, Fault> {
    decode(reply)?
}

/// A request whose kind is known, and whose body is yet to be decoded.
pub struct Incoming {
    pub kind: u8,
    body: Bytes,
}

impl Incoming {
    pub fn parse(request: Bytes, receiver: &Program) -> Result<Self, Fault> {
        match *request {
            [level, kind, ..] if receiver.reads(Level(level)) => Ok(Self { kind, body: request.slice(2..) }),
            [other, _, ..] => Err(Fault::Malformed(format!(
                "it is in version {other} of the peer protocol, and its receiver knows only version {}; upgrade the older of the two",
                receiver.newest
            ))),
            _ => Err(Fault::Malformed("it is cut short".into())),
        }
    }

    /// Decodes the request, has `handler` answer it, and encodes the reply.
    pub async fn serve<R: Request, F>(self, handler: impl FnOnce(R) -> F) -> Message
    where
        F: Future<Output = Result<R::Reply, Fault>>,
    {
        let request = decode(&self.body);
        drop(self);
        let reply = async { handler(request?).await }.await;
        encode(&reply).unwrap_or_else(reject)
    }

    /// The reply to a request that this process does not serve.
    pub fn unknown(self) -> Message {
        reject(Fault::Malformed(format!("requests of kind {} are not served here", self.kind)))
    }
}

/// Encodes an error reply, which is valid for any kind of request.
pub fn reject(fault: Fault) -> Message {
    encode(&Err::<(), _>(fault)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use gridvault_platform::MAX_MESSAGE_BYTES;
    use gridvault_protocol::{
        map::{DiskId, Holder, NodeId},
        prefix::Prefix,
    };

    use super::*;
    use crate::peer::ReadRun;

    #[test]
    fn r19_a_reply_that_is_too_long_to_be_received_becomes_an_error() {
        let holder = Holder { node: NodeId(0), disk: DiskId(0) };
        let request =
            encode_request(&ReadRun { holder, prefix: Prefix::ALL, run: 0, offset: 0, length: 0, urgency: None });
        let incoming = Incoming::parse(request.unwrap().joined(), &Program::default()).unwrap();
        let serve = std::pin::pin!(incoming.serve(async |_: ReadRun| Ok(vec![0; MAX_MESSAGE_BYTES].into())));
        let Poll::Ready(reply) = serve.poll(&mut Context::from_waker(Waker::noop())) else { panic!("nothing waits") };
        assert!(matches!(decode_reply::<ReadRun>(&reply.joined()), Err(Fault::Malformed(_))));
    }
}
