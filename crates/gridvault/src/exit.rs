//! Turns an error into a message and an exit code. Scripts rely on the codes.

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

/// The failure of another process of this program, whose exit code is passed on.
#[derive(Debug, thiserror::Error)]
#[error("{why}")]
pub struct Passed {
    pub code: u8,
    pub why: String,
    /// That process has said why itself.
    pub is_printed: bool,
}

/// Prints the error, and returns the exit code of the first grid error among its causes.
pub fn report(error: &anyhow::Error, as_event: bool) -> ExitCode {
    let is_printed = error.chain().all(|it| matches!(it.downcast_ref(), Some(Passed { is_printed: true, .. })));
    if as_event {
        tracing::error!("{error:#}");
    } else if !is_printed {
        // With stderr gone there is nobody left to tell.
        let _ = writeln!(std::io::stderr(), "gridvault: {error:#}");
    }
    ExitCode::from(error.chain().find_map(code).unwrap_or(1))
}

fn code(cause: &(dyn std::error::Error + 'static)) -> Option<u8> {
    use gridvault_client::Error::{Broken, InDoubt, Input, NotAStream, Refused, TimedOut};
    if let Some(Passed { code, .. }) = cause.downcast_ref() {
        return Some(*code);
    }
    match cause.downcast_ref() {
        Some(gridvault_directory::Error::Grid(cause)) => return code(cause),
        Some(gridvault_directory::Error::NoSuchPath(..)) => return Some(3),
        _ => {}
    }
    let refusal = match cause.downcast_ref() {
        Some(Refused(refusal) | InDoubt(refusal @ Error::Denied(_))) => refusal,
        Some(TimedOut(_) | InDoubt(_)) => return Some(75),
        Some(Broken(_) | NotAStream | Input(_)) => return Some(1),
        None => cause.downcast_ref()?,
    };
    Some(match refusal {
        Error::NotFound(_) => 3,
        Error::Unavailable(_) | Error::Overloaded | Error::Full | Error::Expired | Error::NeverApplied => 75,
        Error::Denied(_) => 77,
        Error::Invalid(_) | Error::Conflict | Error::Lost(_) => 1,
    })
}
