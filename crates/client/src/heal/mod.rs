//! Writes the lost blocks of stored versions again, at the addresses where those look for them (R6).
//!
//! `earlier` watches the stream of a backup, and `version` ends a put that was only meant to heal. `mend` reads just the lost
//! ranges of a source. `lists` needs no source at all.

pub(crate) mod earlier;
mod lists;
pub(crate) mod mend;
pub(crate) mod version;
