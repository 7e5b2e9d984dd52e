//! Stored data whose layout differs from the types that the code works with. Each layout is a type of its own, and a `From`
//! takes it to today's type.
//!
//! postcard writes no field names. So a type here is never reshaped once it is released, and an enum grows only at its end.

pub(crate) mod backups;
pub(crate) mod levelled;
pub(crate) mod map;
