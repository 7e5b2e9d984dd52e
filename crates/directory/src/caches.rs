//! The names in a client's cache. A backup leaves every user's out, since it holds the secrets of their fingerprints.

use std::io;

use crate::Entry;

pub const FOLDER: &str = "gridvault-fingerprints";
/// The endings of a file and of its draft, after 64 hexadecimal digits.
pub const PUBLISHED: &str = ".gridvault-cache";
pub const DRAFT: &str = ".gridvault-draft";
pub const TAG: &str = "CACHEDIR.TAG";

pub fn is_file(name: &[u8]) -> bool {
    name.split_at_checked(64).is_some_and(|(digits, ending)| {
        [PUBLISHED, DRAFT].map(str::as_bytes).contains(&ending) && digits.iter().all(u8::is_ascii_hexdigit)
    })
}

/// The folder counts only if it holds nothing else. It changes during a backup, which would make that scan again.
pub(crate) fn is_part_of_one(name: &[u8], entry: &Entry, list: impl FnOnce() -> io::Result<Vec<Box<[u8]>>>) -> bool {
    let is_all_of_it = |names: Vec<Box<[u8]>>| names.iter().all(|it| is_file(it) || **it == *TAG.as_bytes());
    entry.file().is_some() && is_file(name) || name == FOLDER.as_bytes() && list().is_ok_and(is_all_of_it)
}
