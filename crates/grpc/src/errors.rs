//! The mapping between API errors and gRPC statuses. Each kind of error has its own code or trailer, so the mapping
//! loses nothing in either direction.

use std::{error::Error as _, io};

use gridvault_api::Error;
use tonic::{Code, Status, metadata::MetadataValue};

/// gRPC's standard trailer for requesting a backoff, which its libraries obey when they retry.
const PUSHBACK: &str = "grpc-retry-pushback-ms";
/// The trailer that tells [`Error::NeverApplied`] from [`Error::Expired`].
const NEVER_APPLIED: &str = "gridvault-never-applied";
/// An error may quote its request. This has room for a few of the longest keys.
const MAX_TEXT_BYTES: usize = 8 << 10;

pub fn to_status(mut error: Error) -> Status {
    if let Error::Invalid(text)
    | Error::NotFound(text)
    | Error::Denied(text)
    | Error::Lost(text)
    | Error::Unavailable(text) = &mut error
        && text.len() > MAX_TEXT_BYTES
    {
        *text = format!("{}...", &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]);
    }
    match error {
        Error::Invalid(why) => Status::invalid_argument(why),
        Error::NotFound(what) => Status::not_found(what),
        Error::Denied(why) => Status::permission_denied(why),
        Error::Expired => Status::failed_precondition(error.to_string()),
        Error::NeverApplied => with_trailer(Status::failed_precondition(error.to_string()), NEVER_APPLIED, "true"),
        Error::Conflict => Status::aborted(error.to_string()),
        Error::Lost(what) => Status::data_loss(what),
        Error::Unavailable(why) => Status::unavailable(why),
        Error::Overloaded => with_trailer(Status::unavailable(error.to_string()), PUSHBACK, "500"),
        Error::Full => Status::resource_exhausted(error.to_string()),
    }
}

fn with_trailer(mut status: Status, name: &'static str, value: &'static str) -> Status {
    status.metadata_mut().insert(name, MetadataValue::from_static(value));
    status
}

pub fn from_status(status: Status, gateway: &str) -> Error {
    // A status that has a source was created locally from a transport failure, whatever its code.
    if status.source().is_some() {
        return unreachable(gateway, root_cause(&status));
    }
    let message = status.message().to_owned();
    match status.code() {
        Code::InvalidArgument | Code::OutOfRange => Error::Invalid(message),
        Code::Unimplemented => Error::Invalid(
            format!("{gateway} does not know this call; is it of another release? {message}").trim_end().into(),
        ),
        Code::NotFound => Error::NotFound(message),
        Code::PermissionDenied | Code::Unauthenticated => Error::Denied(message),
        Code::FailedPrecondition if status.metadata().contains_key(NEVER_APPLIED) => Error::NeverApplied,
        Code::FailedPrecondition => Error::Expired,
        Code::Aborted => Error::Conflict,
        Code::DataLoss => Error::Lost(message),
        Code::Unavailable if status.metadata().contains_key(PUSHBACK) => Error::Overloaded,
        Code::Unavailable => Error::Unavailable(message),
        Code::ResourceExhausted => Error::Full,
        _ => unreachable(gateway, message),
    }
}

pub fn unreachable(gateway: &str, why: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("cannot reach the gateway at {gateway}: {why}"))
}

fn root_cause(status: &Status) -> String {
    let cause = std::iter::successors(status.source(), |&cause| cause.source()).last();
    cause.map_or_else(|| status.message().to_owned(), describe)
}

/// TLS reports a gateway's death as a breach of its protocol, which would send the reader to the certificates.
pub fn describe(cause: &(dyn std::error::Error + 'static)) -> String {
    match cause.downcast_ref().map(io::Error::kind) {
        Some(io::ErrorKind::UnexpectedEof) => "it closed the connection".into(),
        _ => cause.to_string(),
    }
}
