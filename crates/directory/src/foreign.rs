//! What a catalog keeps of a file from Windows, as attributes. The names and values are the stored format.

/// How the names begin of those that only Windows can restore.
const OF_WINDOWS: &[u8] = b"windows.";

#[cfg(windows)]
pub(crate) mod names {
    /// Its attributes, such as hidden, in 4 bytes, and when it was created, in 8. Both are little-endian, and as Windows has them.
    pub const BASICS: &[u8] = b"windows.basics";
    /// It is there, and empty, if a link is a junction.
    pub const JUNCTION: &[u8] = b"windows.junction";
    /// A self-relative security descriptor: owner, group and access list.
    pub const SECURITY: &[u8] = b"windows.security";
    /// An alternate stream's name follows this. Linux restores it as the extended attribute that it is here.
    pub const STREAM: &[u8] = b"user.stream.";
}

/// Takes from the catalog what this system has no place for, and returns one warning for all of it.
pub(crate) fn drop_others(catalog: &mut crate::Catalog) -> Option<crate::Problem> {
    #[cfg(windows)]
    let is_foreign = |name: &[u8]| !name.starts_with(OF_WINDOWS) && !name.starts_with(names::STREAM);
    #[cfg(not(windows))]
    let is_foreign = |name: &[u8]| name.starts_with(OF_WINDOWS);
    let mut count = 0;
    for entry in catalog.entries.iter_mut().filter(|entry| entry.attributes.iter().any(|it| is_foreign(&it.name))) {
        entry.attributes = entry.attributes.iter().filter(|it| !is_foreign(&it.name)).cloned().collect();
        count += 1;
    }
    let what = "the access lists and attributes of another system are not restored";
    (count > 0).then(|| crate::Problem::warning("".as_ref(), format_args!("{what}; files that have some: {count}")))
}
