//! Backs streams up to a grid and restores them.
//!
//! A stream is cut by content into a tree of blocks (`docs/streams.md`). Only the blocks that the grid lacks are sent,
//! and whatever can be retried is, on other gateways too. This crate has no sockets, files or threads of its own, so
//! the same code runs against a real grid and in the simulator.
//!
//! Begin at `put/` and `get/`. `chunking` and `tree` are the format that they share, and every call of theirs goes
//! through a `session`, which retries it at one of the `gateways`.

mod admin;
mod chunking;
mod error;
mod expiry;
mod gateways;
mod get;
mod progress;
mod put;
mod roots;
mod session;
mod splice;
mod subtrees;
mod tree;

use std::{fmt::Display, sync::Arc, time::Duration};

use gridvault_api::Gateway;
use gridvault_platform::Host;

pub use chunking::Chunking;
pub use error::{Error, Result};
pub use expiry::Policy;
use gateways::Gateways;
pub use get::Download;
pub use progress::Progress;
pub use put::{Piece, PutOptions, Stored};
pub use roots::Change;
pub use tree::{Child, Part};

/// A way into one grid. Clones share a connection, and keep to one gateway until it fails.
#[derive(Clone)]
pub struct Client {
    host: Arc<dyn Host>,
    gateways: Arc<Gateways>,
    options: Options,
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How long an operation may go without progress.
    pub timeout: Duration,
    /// The same, while every known gateway has been tried and none answers. The shorter of the two counts.
    pub unreachable_timeout: Duration,
    /// Called again and again while an operation is held up, with the reason and the time without progress.
    pub on_wait: fn(&dyn Display, Duration),
    /// Whether to use the gateways that the grid names, besides those given.
    pub discover: bool,
    pub chunking: Chunking,
    /// The most data that one put or get has in flight. A small stream takes only what it needs.
    pub window_bytes: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(300),
            unreachable_timeout: Duration::MAX,
            on_wait: |_, _| {},
            discover: true,
            chunking: Chunking::STANDARD,
            window_bytes: 36 << 20,
        }
    }
}

impl Client {
    /// `connect` is called each time the client moves to an endpoint. It must not block: a gateway connects when it is called.
    pub fn new(
        host: Arc<dyn Host>,
        endpoints: Vec<String>,
        connect: impl Fn(&str) -> gridvault_api::Result<Arc<dyn Gateway>> + Send + Sync + 'static,
        options: Options,
    ) -> Self {
        let gateways = Arc::new(Gateways::new(host.clone(), endpoints, Arc::new(connect)));
        Self { host, gateways, options }
    }

    /// A client of the same grid with connections of its own, as for another token. Each of the two can fail over to
    /// the gateways that the other has learnt.
    pub fn sibling(
        &self,
        connect: impl Fn(&str) -> gridvault_api::Result<Arc<dyn Gateway>> + Send + Sync + 'static,
    ) -> Self {
        Self { gateways: Arc::new(self.gateways.sibling(Arc::new(connect))), ..self.clone() }
    }

    /// Asks the grid for its gateways, unless `discover` is off. Returns those that were given, and then those.
    pub async fn discover_gateways(&self) -> Result<Vec<String>> {
        session::Session::new(self).hello().await?;
        Ok(self.gateways.all())
    }

    pub fn options(&self) -> Options {
        self.options
    }

    /// A client that shares this one's connection.
    pub fn with_options(&self, options: Options) -> Self {
        Self { options, ..self.clone() }
    }
}

/// Bytes that neither repeat nor compress, and are the same on every machine.
#[cfg(test)]
fn noise(seed: &str, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}
