//! The workloads by which Gridvault is measured, and the streams that they back up.
//!
//! The bench is an ordinary client of a running grid. Figures are compared across versions, so the streams, the
//! workloads and the meaning of each field of a [`Phase`] are a format: add to them, but change none.

mod backups;
mod dice;
mod grid_meter;
mod material;
pub mod population;
mod process;
mod report;
mod run;
mod shards;
mod stream;
mod totals;
mod workloads;

pub use report::Phase;
pub use run::{Connector, Run, Settings};
pub use shards::Shard;
pub use stream::{Recipe, Stream};
pub use workloads::Workload;
