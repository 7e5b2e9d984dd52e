//! Deterministic simulation testing: a whole grid of the real node, coordinator and client code, on one thread and on
//! virtual time, with fault injection.
//!
//! A seed decides everything, so a seed and a commit replay any failure. [`run_seed`] draws a grid, a workload and a
//! set of faults, and checks the promises. [`SimGrid`] runs short scripted scenarios under the same checks.

// A simulated run must depend only on its seed, so the bans in clippy.toml apply here.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod abandoning;
mod access;
mod attrition;
mod bad_pages;
mod caches;
mod crowd;
mod destruction;
mod full;
mod grid;
mod hanging;
mod history;
mod hostile;
mod inspector;
mod large;
mod leaderless;
mod link;
mod losses;
mod nemesis;
mod nights;
mod old_data;
mod oracle;
mod outage;
mod parity;
mod plan;
mod read_errors;
mod releases;
mod resuming;
mod rig;
mod rights;
mod run;
mod scenario;
mod servers;
mod sites;
mod slow_link;
mod spares;
mod starts;
mod thief;
mod transcript;
mod unusual;
mod user;
mod wide;
mod workload;
pub mod world;

pub use abandoning::OffSite;
pub use grid::Shape;
pub use large::{Stage, run_large};
pub use nemesis::growth_steps;
pub use plan::Theme;
pub use resuming::Stop;
pub use run::{Outcome, run_full_disks, run_seed, run_seeds, run_theme};
pub use scenario::{Measured, Past, Readers, SimGrid, Writers};
pub use sites::{Site, Sites};
pub use wide::WideTree;
pub use world::{DiskFault, Hardware, Leg, Marks, ProcessFault};

/// The result of a check. The error says which promise was broken, and how.
pub type Check<T = ()> = Result<T, String>;
