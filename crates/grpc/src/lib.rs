//! The public API over gRPC: [`serve`] is the server for any gateway, and [`Remote`] is the client.
//!
//! `proto/gridvault.proto` is the contract for other languages. This crate knows nothing of how a grid answers, and
//! never retries.

mod admission;
mod backlog;
mod bulk;
mod codec;
mod config;
mod congestion;
mod connection;
mod convert;
mod cork;
mod errors;
mod header_table;
mod intake;
mod limit;
mod postponing;
mod remote;
mod requests;
mod roots;
mod server;
mod services;
mod socket;
mod streams;

use std::time::Duration;

pub use config::{ClientConfig, ClientCredentials, OtherSite};
pub use limit::Limit;
pub use remote::Remote;
pub use server::serve;
pub use socket::Traffic;

/// The header with which a call selects the domain to act in.
const DOMAIN_HEADER: hyper::header::HeaderName = hyper::header::HeaderName::from_static("gridvault-domain");
/// The header with which a reply says how many requests the gateway has sent to leaders since its previous reply to the
/// same caller on the same connection.
const CALLS_HEADER: hyper::header::HeaderName = hyper::header::HeaderName::from_static("gridvault-calls");
/// The header with which the reply to a connection's heartbeat call says which grid the gateway belongs to.
const GRID_HEADER: hyper::header::HeaderName = hyper::header::HeaderName::from_static("gridvault-grid");

/// The messages, clients and servers that are generated from `gridvault.proto`.
pub mod proto {
    tonic::include_proto!("gridvault.v1");
}

/// A block's weight overestimates its size in a message, so the largest write fits.
const MAX_REQUEST_BYTES: usize = gridvault_api::MAX_WRITE_BYTES + (64 << 10);
const MAX_REPLY_BYTES: usize = 64 << 20;
/// Less than any link's full packet, and more than a second's heartbeats. Fewer bytes are no sign of a transfer.
const PACKET_BYTES: u64 = 512;
const PULSE_EVERY: Duration = Duration::from_millis(400);
