use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

/// The most bytes in one request or reply.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// Where a process listens, as `host:port`.
pub type Endpoint = String;

/// Each lane has connections and limits of its own, so that bulk cannot delay a heartbeat. A handler waits only on
/// lanes listed before its own, so a full lane cannot block the calls that would empty it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Small and urgent: probes, fences, confirmations.
    Control,
    /// Fragments and logs, read from a peer for someone who is waiting.
    Read,
    /// The same under the background budget.
    Copy,
    /// From a leader to its peers.
    Append,
    /// From a gateway to a leader, with little in it.
    Ask,
    /// From a gateway to a leader, with blocks.
    Write,
    /// Those two kinds, for a neighbour to pass on.
    PassAsk,
    PassWrite,
    /// Orders for repair, compaction and collection.
    Background,
}

/// Calls between the processes of a grid.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Fails once the connection does, but may wait for ever on a frozen process: callers bring their own deadline.
    /// Calls may overtake each other. One that fails or is dropped may still be handled, even much later.
    async fn call(&self, to: &str, lane: Lane, request: Bytes) -> Result<Bytes, Unreachable>;
}

/// What answers calls. Each runs to its end in a task of its own, even if the caller has gone.
#[async_trait]
pub trait Service: Send + Sync + 'static {
    async fn handle(self: Arc<Self>, request: Bytes) -> Bytes;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{to} is unreachable: {why}")]
pub struct Unreachable {
    pub to: Endpoint,
    pub why: String,
}
