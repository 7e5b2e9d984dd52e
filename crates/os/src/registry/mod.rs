//! The registry, twice: in a folder for a grid with one coordinator, and in etcd for one with several.

mod etcd;
mod file;

pub use etcd::EtcdRegistry;
pub use file::FileRegistry;
