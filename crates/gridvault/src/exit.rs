//! How an error becomes a message and an exit code. Scripts rely on the codes.

use std::{io::Write, process::ExitCode};

use gridvault_api::Error;

pub const HELP: &str = "\
Exit codes:
  0   Done
  1   Failed
  2   Bad usage
  3   No such key or version
  75  The grid could not serve it in time; try again
  77  Not allowed";

/// The code is decided by the first of the grid's errors among the causes.
pub fn report(error: &anyhow::Error) -> ExitCode {
    // With stderr gone there is nobody left to tell.
    let _ = writeln!(std::io::stderr(), "gridvault: {error:#}");
    ExitCode::from(match error.chain().find_map(|cause| cause.downcast_ref()) {
        Some(Error::NotFound(_)) => 3,
        Some(Error::Unavailable(_) | Error::Full) => 75,
        Some(Error::Denied(_)) => 77,
        Some(Error::Invalid(_) | Error::Expired | Error::Lost(_)) | None => 1,
    })
}
