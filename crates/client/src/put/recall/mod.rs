//! What the client's [cache](crate::cache) remembers of the last backup. The scan reads it, and a backup leaves new files
//! for the next. Nothing here talks to the grid, and a backup is right without it.

mod file_names;
pub(super) mod memo;
pub(super) mod notebook;
pub(super) mod pointers;
pub(super) mod recipe;
mod sums;
