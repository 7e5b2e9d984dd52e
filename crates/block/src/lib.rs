//! Content-addressed blocks, their addresses and their receipts: the types that clients and nodes have in common.
//!
//! This crate knows nothing of nodes, chains or streams.

// A simulated run must depend only on its seed, so the bans in clippy.toml apply here.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod address;
mod block;
mod compressed;
mod height;
mod packed;
mod receipt;
pub mod zero_copy;

pub use address::{Address, ContentHash, Domain, Home, Salt};
pub use block::{BadBlock, Block, Child, MAX_CHILDREN, MAX_DATA_BYTES, MAX_HEIGHT, Verified};
pub use compressed::{Codec, Compressed};
pub use height::{Height, Subtree};
pub use packed::{Header, MAX_BASES, MAX_DEPTH};
pub use receipt::{Epoch, Receipt, ReceiptKey};
