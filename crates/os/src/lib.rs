//! Implements the traits of `gridvault_platform` for real machines: threads, folders, TCP, and a file or etcd as the
//! registry.
//!
//! This crate knows nothing of blocks or chains.

mod aside;
mod disk;
mod extents;
mod file_system;
mod folder;
mod fuse_reads;
mod host;
mod layers;
mod medium;
mod names;
mod open_files;
mod pieces;
mod pool;
mod probe;
mod reading;
mod registry;
mod renames;
mod settling;
pub mod stalls;
mod tcp;
mod uncached;
mod volume;
mod writers;
mod zeros;

pub use std::os::unix::fs::FileExt;

pub use disk::{OsDisk, OsDrive};
pub use extents::{hash_extents, is_btrfs_snapshot, is_btrfs_stub, write_back_pages};
pub use file_system::{FileSystem, has_nominal_size};
pub use host::{
    OsHost, allow_many_open_files, cores, largest_file_bytes, limit_threads, most_threads, names_of_this_machine,
    peak_memory_bytes, uptime,
};
pub use layers::is_from_a_lower_layer;
pub use medium::drop_cache;
pub use names::resolve;
pub use pieces::{check_written, holes, piece_at, pieces, punch_hole};
pub use registry::{EtcdRegistry, FileRegistry};
pub use renames::Renames;
pub use tcp::TcpNetwork;
pub use uncached::{UncachedFile, absent_ranges};
pub use volume::{Mounts, Volume};
pub use writers::{has_writers, is_open_for_writing};
pub use zeros::{HOLE_BLOCK_BYTES, MIN_HOLE_BYTES, runs_of_zeros};
