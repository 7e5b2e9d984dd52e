//! The traits of `gridvault_platform`, filled for real machines: threads, folders, TCP, and a file or etcd as registry.
//!
//! This crate knows nothing of blocks or chains.

mod host;
mod pool;

pub use host::{OsHost, cores};
