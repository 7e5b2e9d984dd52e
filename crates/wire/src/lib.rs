//! The messages between the processes of a grid, and how they are put on the wire.
//!
//! A request is a protocol version, a kind and a body. Each kind of request names its lane and its type of reply.

pub mod access;
pub mod control;
pub mod leader;
pub mod peer;
pub mod relay;
pub mod round;
mod rpc;

pub use rpc::{Fault, Incoming, Request, VERSION, ask, decode_reply, encode_request, reject};
