//! Two implementations of the registry: a folder for a grid with one coordinator, and etcd for a grid with several.

mod etcd;
mod file;

pub use etcd::EtcdRegistry;
pub use file::FileRegistry;
