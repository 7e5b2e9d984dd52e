//! The I/O interfaces of a node or a coordinator: tasks, disks, the network and the registry.
//!
//! Each is a trait with two implementations: one for real machines, and one in the deterministic simulator. Timers are
//! tokio's, which the simulator runs on virtual time. This crate knows nothing of blocks or chains.

// A simulated run must depend only on its seed, so the bans in clippy.toml apply here.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod disk;
mod host;
mod late;
mod message;
mod network;
mod registry;
mod version;

use std::sync::Arc;

pub use disk::{Disk, Drive, Files, Reach, Space, Stretch};
pub use host::{Completion, Host, ProcessUsage, completion};
pub use late::Timed;
pub use message::Message;
pub use network::{Endpoint, Lane, MAX_MESSAGE_BYTES, Network, Service, Unreachable};
pub use registry::{Registry, RegistryError, Revision};
pub use version::OtherVersion;

/// The host and the network of one process.
#[derive(Clone)]
pub struct Platform {
    pub host: Arc<dyn Host>,
    pub network: Arc<dyn Network>,
}

/// Blocking work, to be done away from the threads that run tasks.
pub type Job = Box<dyn FnOnce() + Send>;
