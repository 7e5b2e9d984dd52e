//! The traits of `gridvault_platform`, filled for real machines: threads, folders, TCP, and a file or etcd as registry.
//!
//! This crate knows nothing of blocks or chains.

mod disk;
mod folder;
mod host;
mod kernel;
mod open_files;
mod pieces;
mod pool;
mod reading;
mod registry;
mod seeks;
mod shelf;
mod tcp;

pub use disk::OsDisk;
pub use host::{OsHost, cores};
pub use pieces::pieces;
pub use registry::{EtcdRegistry, FileRegistry};
pub use tcp::TcpNetwork;

fn knob(name: &'static str, usual: u64) -> u64 {
    static K: [std::sync::OnceLock<u64>; 26] = [const { std::sync::OnceLock::new() }; 26];
    *K[(name.as_bytes()[1] - b'A') as usize].get_or_init(|| std::env::var(name).map_or(usual, |it| it.parse().unwrap()))
}
