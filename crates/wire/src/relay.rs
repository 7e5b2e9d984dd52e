//! Requests for leaders, bundled, on their way through another node.

use bytes::Bytes;
use gridvault_protocol::map::NodeId;
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    50: PassAsks => Replies, on PassAsk;
    51: PassWrites => Replies, on PassWrite;
    52: Asks => Replies, on Ask;
    53: Writes => Replies, on Write;
}

/// An encoded request, and the node that it is for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub to: NodeId,
    #[serde(deserialize_with = "gridvault_block::zero_copy::bytes")]
    pub request: Bytes,
}

/// Encoded too. `None` where the node was not reached.
pub type Replies = Vec<Option<Bytes>>;

/// For the receiver to pass on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PassAsks(pub Vec<Parcel>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PassWrites(pub Vec<Parcel>);

/// For the receiver itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Asks(pub Vec<Parcel>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Writes(pub Vec<Parcel>);
