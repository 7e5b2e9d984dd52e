//! The monitoring port, in front of a grid that is only described. `crates/gridvault` tests it on a real one.

mod browser;
mod chromium;
mod described;
mod requests;
mod tab;
