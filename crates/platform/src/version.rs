//! Version checks. Every format and protocol carries a version, and all report a mismatch with the same error.

use std::io;

/// Intact data in a version that this program does not know. It must never be mistaken for corruption and repaired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{what} is version {found}, and this program knows only version {known}; {}",
    if found > known { "upgrade this program" } else { "that comes from an older release" }
)]
pub struct OtherVersion {
    pub what: &'static str,
    pub found: u32,
    pub known: u32,
}

impl OtherVersion {
    pub fn check(what: &'static str, found: impl Into<u32>, known: impl Into<u32>) -> Result<(), Self> {
        let (found, known) = (found.into(), known.into());
        if found == known { Ok(()) } else { Err(Self { what, found, known }) }
    }
}

impl From<OtherVersion> for io::Error {
    fn from(mismatch: OtherVersion) -> Self {
        Self::new(io::ErrorKind::Unsupported, mismatch)
    }
}
