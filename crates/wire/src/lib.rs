//! The internal RPC protocol: the messages between the nodes and coordinators of a grid, and their encoding.
//!
//! A request is a level, a kind and a body. Each kind of request names its lane and its type of reply.
//!
//! A kind never changes once it is released, and nor does its reply. A changed message is a new kind, which is sent only
//! once the map has the level that added it. A receiver takes both, since it may get that map later or sooner (R26).

// A simulated run must depend only on its seed, so the bans in clippy.toml apply here.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod access;
pub mod control;
mod encoding;
#[cfg(test)]
mod golden;
pub mod jobs;
pub mod leader;
pub mod levels;
pub mod names;
pub mod peer;
pub mod roll_call;
pub mod round;
mod rpc;
pub mod trails;
pub mod usage;

pub use rpc::{Fault, Incoming, Request, ask, ask_encoded, decode_reply, encode_request, reject};
