//! The errors that the client library returns.

use std::io;

use gridvault_api as api;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation failed. After any error but [`Error::InDoubt`], no root was written or deleted.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The grid returned an error that a retry would not fix.
    #[error(transparent)]
    Refused(api::Error),
    /// The timeout passed without progress. The value is the most frequent recent failure.
    #[error("gave up waiting for the grid: {0}")]
    TimedOut(api::Error),
    /// A root request was sent and its outcome is unknown. It may even take effect later.
    #[error("it may or may not have happened (see `gridvault ls --versions`): {0}")]
    InDoubt(api::Error),
    /// A block of the tree is missing or wrong, or is not what its parent says.
    #[error("the backup is not whole: {0}")]
    Broken(String),
    #[error(
        "the tree under this root is not a stream in a format that this program knows; read it with the one that wrote it"
    )]
    NotAStream,
    #[error("cannot read the input: {0}")]
    Input(io::Error),
}

impl Error {
    pub(crate) const EXPIRED: Self = Self::Refused(api::Error::Expired);

    /// Whether there is no such key or version.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Refused(api::Error::NotFound(_)))
    }

    /// Whether receipts have stopped being good, because they are too old or a block under one is lost. Sending the data
    /// again mends that.
    pub fn is_expired(&self) -> bool {
        matches!(self, Self::Refused(api::Error::Expired | api::Error::Lost(_)))
    }
}

pub(crate) fn invalid(why: impl Into<String>) -> Error {
    Error::Refused(api::Error::Invalid(why.into()))
}
