//! The first stage: reads a source, cuts it into leaves, names them, and passes them on in batches.
//!
//! `source` reads a buffer at a time (a *portion*). `jobs` has a `scanner` cut and name the portions on several cores, which
//! gives each a list of `leaf`. `batcher` groups those by the pointer block that they will share. What the
//! source says of its data, its `findings`, waits for the commit.

pub(crate) mod batcher;
pub(crate) mod findings;
pub(crate) mod jobs;
pub(crate) mod leaf;
pub(crate) mod scanner;
pub(crate) mod source;
