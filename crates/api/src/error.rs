//! The errors that a grid returns to its clients.

use gridvault_block::BadBlock;
use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request failed. Each variant tells the caller whether and when to retry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request is malformed or exceeds a limit.
    #[error("{0}")]
    Invalid(String),
    /// There is no such key, version or block.
    #[error("{0}")]
    NotFound(String),
    #[error("not allowed: {0}")]
    Denied(String),
    /// A receipt or a root request is more than one epoch old. The caller must query or write its blocks again.
    #[error("the receipts have expired, because they were not renewed in time; start the backup again")]
    Expired,
    /// A root request's condition did not hold. No attempt of that request has taken effect, or ever will.
    #[error("the key's newest version is not the one expected")]
    Conflict,
    /// Every disk that could hold a fragment has answered or been given up, and too few had one.
    #[error("{0}")]
    Lost(String),
    /// Try again, here or at another gateway. A write may or may not have happened.
    #[error("{0}")]
    Unavailable(String),
    /// The gateway shed the request (backpressure). Back off before retrying.
    #[error("the gateway is overloaded")]
    Overloaded,
    /// Try again once space has been freed or added.
    #[error("the grid is full; remove old backups and run `gridvault gc`, or add nodes")]
    Full,
    /// Like `Expired`, for a root request of which the grid knows that no attempt has taken effect, or ever will. A new
    /// request may take its place.
    #[error("the request has expired before it could take effect; send it again")]
    NeverApplied,
}

impl Error {
    /// The answer to a postponement that the gateway cannot pass on.
    pub fn unheard() -> Self {
        Self::Unavailable("this gateway hears no coordinator".into())
    }

    /// The answer to every call of a revoked token.
    pub fn revoked(name: &str) -> Self {
        Self::Denied(format!("the token {name} has been revoked"))
    }

    /// The answer to plain data, in a domain that requires a secret.
    pub fn needs_secret() -> Self {
        Self::Denied(
            "this domain takes only sealed backups; make a secret with `gridvault secret create`, and pass --secret"
                .into(),
        )
    }

    /// False if the same request would fail again.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Unavailable(_) | Self::Overloaded | Self::Full => true,
            Self::Invalid(_) | Self::NotFound(_) | Self::Denied(_) | Self::Expired | Self::Lost(_) => false,
            Self::Conflict | Self::NeverApplied => false,
        }
    }
}

impl From<BadBlock> for Error {
    fn from(bad: BadBlock) -> Self {
        Self::Invalid(bad.to_string())
    }
}
