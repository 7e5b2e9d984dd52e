//! Translates the grid's errors into S3's error codes.

use gridvault_api as api;
use gridvault_client::Error;
use hyper::StatusCode;
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};

/// How often a compare-and-swap is tried when concurrent changes keep making it fail.
pub const MAX_ATTEMPTS: usize = 16;

pub fn from_grid(error: Error) -> S3Error {
    let why = error.to_string();
    match error {
        Error::Refused(api::Error::Denied(_)) => s3_error!(AccessDenied, "{why}"),
        Error::Refused(api::Error::NotFound(_)) => s3_error!(NoSuchKey),
        Error::Refused(api::Error::Invalid(_)) => s3_error!(InvalidArgument, "{why}"),
        Error::Refused(api::Error::Conflict) => conflict(),
        Error::Refused(api::Error::Full) | Error::TimedOut(api::Error::Full) => {
            unlisted("InsufficientStorage", StatusCode::INSUFFICIENT_STORAGE, why)
        }
        Error::Refused(api::Error::Lost(_)) | Error::Broken(_) => {
            tracing::error!(why, "an object cannot be read");
            s3_error!(InternalError, "{why}")
        }
        Error::NotAStream => s3_error!(InvalidObjectState, "{why}"),
        Error::Input(error) => error.downcast().unwrap_or_else(|_| s3_error!(IncompleteBody, "{why}")),
        // Every S3 client retries this error.
        Error::Refused(_) | Error::TimedOut(_) | Error::InDoubt(_) => {
            tracing::warn!(why, "the grid did not serve a request");
            s3_error!(ServiceUnavailable, "{why}")
        }
    }
}

/// For a request without a condition of its own, whose client would not know what to do about a conflict.
pub fn busy() -> S3Error {
    s3_error!(SlowDown, "others keep changing this key; try again")
}

pub fn conflict() -> S3Error {
    conflict_for("others keep changing this key; try again")
}

pub fn conflict_for(why: &str) -> S3Error {
    unlisted("ConditionalRequestConflict", StatusCode::CONFLICT, why)
}

pub fn wrong_payload_hash() -> S3Error {
    unlisted("XAmzContentSHA256Mismatch", StatusCode::BAD_REQUEST, "the body is not the one that was signed")
}

/// An error with a code that `s3s` does not define.
pub fn unlisted(code: &'static str, status: StatusCode, why: impl Into<String>) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), why.into());
    error.set_status_code(status);
    error
}

pub trait InS3Terms<T> {
    fn s3(self) -> S3Result<T>;

    /// `None` if there is no such key or version.
    fn if_found(self) -> S3Result<Option<T>>;

    /// `None` if a root request's condition did not hold.
    fn unless_conflict(self) -> S3Result<Option<T>>;
}

impl<T> InS3Terms<T> for Result<T, Error> {
    fn s3(self) -> S3Result<T> {
        self.map_err(from_grid)
    }

    fn if_found(self) -> S3Result<Option<T>> {
        match self {
            Err(error) if error.is_not_found() => Ok(None),
            other => other.s3().map(Some),
        }
    }

    fn unless_conflict(self) -> S3Result<Option<T>> {
        match self {
            Err(Error::Refused(api::Error::Conflict)) => Ok(None),
            other => other.s3().map(Some),
        }
    }
}
