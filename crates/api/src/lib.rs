//! The public API of a grid: what a client may ask of any gateway.
//!
//! The traits here are implemented by the gateway in every node and by the gRPC client that reaches one, so the same
//! client code runs over a socket and in the simulator. This crate knows nothing of how a grid answers.

mod access;
mod admin;
mod deed;
mod token;
mod blocks;
mod error;
mod root;
mod status;

pub use access::{Gate, Grant, Role, Serial};
pub use deed::{Act, Deed, DeedId, MAX_DEEDS};
pub use token::{Issued, NewToken, Secret, Token, TokenKey};
pub use admin::{AdminApi, Order, Preview, Ticket};
pub use blocks::{BlockApi, MAX_ADDRESSES, MAX_READ_BYTES, MAX_WRITE_BYTES, NewBlock, Pace, StoredBlock, Welcome};
pub use error::{Error, Result};
pub use root::{
    Condition, Key, ListRequest, Listing, Lock, Until, MAX_KEY_BYTES, MAX_LISTED, MAX_METADATA_BYTES, RequestId, Retention, Retire,
    Root, RootRequest, Version,
};
pub use status::{CollectionStatus, Health, Margin, NodeStatus, Planned, Status, SupernodeStatus, Usage};

/// All that a gateway serves.
pub trait Gateway: BlockApi + AdminApi {}

impl<T: BlockApi + AdminApi> Gateway for T {}
