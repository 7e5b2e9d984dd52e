//! The network abstraction: remote procedure calls between the processes of a grid, in separate traffic classes.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;

use crate::Message;

/// The most bytes in one request or reply.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// Where a process listens, as `host:port`.
pub type Endpoint = String;

/// A traffic class. Each lane has its own limits, and no two use a connection at once, so that bulk data cannot delay a
/// heartbeat.
///
/// To avoid deadlock, a request's handler may wait only on lanes that are listed before its own. A full lane then
/// cannot block the calls that would drain it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Small and urgent: probes, fences, confirmations.
    Control,
    /// Foreground reads of fragments and logs from a peer.
    Read,
    /// Background reads from a peer, which are rate-limited by the budget.
    Copy,
    /// Batches from a leader to its peers.
    Append,
    /// Small requests from a gateway to a leader, such as queries.
    Ask,
    /// Block writes from a gateway to a leader.
    Write,
    /// Small block writes, which must not wait on a connection behind megabytes of others.
    SmallWrite,
    /// Writes that wait for their turn at a leader, without their payload.
    Admit,
    /// Requests for repair, compaction, checkpoints and garbage collection.
    Background,
}

/// Calls between the processes of a grid.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Fails when the connection fails, but may wait for ever on a frozen process, so callers must set a timeout. Calls
    /// may be reordered. A call that fails or is dropped may still be handled, even much later.
    async fn call(&self, to: &str, lane: Lane, request: Message) -> Result<Bytes, Unreachable>;

    /// If part of some reply from `to` has arrived on this lane, and the rest has not: how long ago its last bytes did.
    /// That tells a slow link from a silent one.
    fn reply_in_transit(&self, _to: &str, _lane: Lane) -> Option<Duration> {
        None
    }
}

/// The server side of [`Network`]. Each call runs to its end in a task of its own, even if the caller has gone.
#[async_trait]
pub trait Service: Send + Sync + 'static {
    async fn handle(self: Arc<Self>, request: Bytes) -> Message;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{to} is unreachable: {why}")]
pub struct Unreachable {
    pub to: Endpoint,
    pub why: String,
}
