//! Writes the lost blocks of stored versions again, at the addresses where those look for them (R6).
//!
//! `earlier` watches the stream of a backup, and `version` ends a put that was only meant to heal. `mend` reads just the lost
//! ranges of a source. `lists` needs no source at all. `pointers` makes lost pointer blocks again, by a `replay` of the choice of homes.

pub(crate) mod earlier;
mod lists;
pub(crate) mod mend;
pub(crate) mod pointers;
mod replay;
pub(crate) mod version;
