//! Notices a bind mount whose disk is missing. Such a mount is still there, and shows the folder beneath the disk's mount point.
//!
//! A device does not name a disk, since each snapshot has another. But the folder beneath lies deeper in its own file system, as
//! `/mnt/data/db` does where `/db` was, and mostly in that of `/`. A root's metadata ends with both facts for each mount.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
};

use crate::{inventory::Inventory, items::Item, system::origins_of_mounts};

const END: &[u8] = b"\0mounts";
/// A hash of the mount point's path, and an [`Origin`].
const ENTRY_BYTES: usize = 6;
/// Bounds the root's metadata. Beyond this, the mounts that are of whole file systems are left out first.
const MAX_ENTRIES: usize = 512;

/// Where in its file system a mount begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Origin {
    /// How many folders below the file system's top.
    pub depth: u8,
    /// Whether that file system is the one of `/`.
    pub is_of_root: bool,
}

impl Origin {
    fn is_beneath(self, expected: Self) -> bool {
        self.depth > expected.depth || self.is_of_root && !expected.is_of_root
    }
}

/// By the hashes of their paths. That of a mount above the top is like `../..`.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Origins(BTreeMap<[u8; 4], Origin>);

fn hash(path: &Path) -> [u8; 4] {
    let hash = blake3::hash(path.as_os_str().as_encoded_bytes());
    std::array::from_fn(|at| hash.as_bytes()[at])
}

pub(crate) fn path_above(steps: u8) -> PathBuf {
    std::iter::repeat_n("..", steps.into()).collect()
}

impl Origins {
    /// Adds those of an earlier backup, of which the metadata may have none.
    pub fn add(&mut self, metadata: &[u8]) {
        let Some((rest, count)) = metadata.strip_suffix(END).and_then(<[u8]>::split_last_chunk) else { return };
        let start = rest.len().saturating_sub(usize::from(u16::from_le_bytes(*count)) * ENTRY_BYTES);
        for &[a, b, c, d, depth, is_of_root] in rest[start..].as_chunks::<ENTRY_BYTES>().0 {
            let origin = Origin { depth, is_of_root: is_of_root != 0 };
            self.0.entry([a, b, c, d]).and_modify(|known| *known = origin.min(*known)).or_insert(origin);
        }
    }

    /// Tells the mounts at these points from others that begin elsewhere. It is empty for whole file systems.
    pub fn name_of<'a>(&self, points: impl Iterator<Item = &'a PathBuf>) -> Vec<u8> {
        let origins = points.filter_map(|path| self.0.get_key_value(&hash(path))).filter(|(_, it)| it.depth > 0);
        Self(origins.map(|(path, origin)| (*path, *origin)).collect()).to_bytes()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut entries = Vec::from_iter(&self.0);
        entries.sort_by_key(|(_, origin)| origin.depth == 0);
        entries.truncate(MAX_ENTRIES);
        let entry = |(path, it): &(&[u8; 4], &Origin)| {
            path.iter().copied().chain([it.depth, it.is_of_root.into()]).collect::<Vec<_>>()
        };
        let bytes =
            [&entries.iter().flat_map(entry).collect::<Vec<_>>()[..], &(entries.len() as u16).to_le_bytes(), END]
                .concat();
        if entries.is_empty() { Vec::new() } else { bytes }
    }

    /// Compares a scan with these. Returns what the next backup is to expect, and those of the `points` that show a folder
    /// beneath. The point of the mount that holds the top lies so many folders `above` it.
    pub fn check(
        &self,
        scanned: &Inventory,
        points: &BTreeSet<PathBuf>,
        above: Option<u8>,
    ) -> io::Result<(Self, Vec<PathBuf>)> {
        let mut mounts = Vec::new();
        if scanned.items.has.mount_point {
            scanned.items.for_each(|path, Item { entry, seen }| {
                let is_a_mount = seen.is_mount_point && !seen.is_beyond && entry.is_directory();
                mounts.extend(is_a_mount.then(|| (path.to_owned(), seen.mount)));
            })?;
        }
        if let Some(steps @ 1..) = above {
            mounts.extend(scanned.items.walk().next()?.map(|top| (path_above(steps), top.seen.mount)));
        }
        let origin_of = origins_of_mounts();
        Ok(self.compare(mounts.into_iter().filter_map(|(path, mount)| Some((path, origin_of(mount)?))), points))
    }

    fn compare(
        &self,
        found: impl Iterator<Item = (PathBuf, Origin)>,
        points: &BTreeSet<PathBuf>,
    ) -> (Self, Vec<PathBuf>) {
        // What is expected of a mount that is away holds until it is back.
        let awaited = points.iter().map(|path| hash(path));
        let mut next = Self(awaited.filter_map(|path| Some((path, *self.0.get(&path)?))).collect());
        let mut beneath = Vec::new();
        for (path, origin) in found {
            match next.0.get(&hash(&path)) {
                Some(expected) if origin.is_beneath(*expected) => beneath.push(path),
                _ => _ = next.0.insert(hash(&path), origin),
            }
        }
        (next, beneath)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_that_shows_a_folder_beneath_is_named_until_it_is_back_also_after_a_night_away() {
        let (points, mut metadata) = (BTreeSet::from([PathBuf::from("db")]), Vec::new());
        let nights = [Some((1, false)), Some((3, false)), None, Some((1, true)), Some((1, false)), Some((0, false))];
        let named = nights.map(|night| {
            let mut expected = Origins::default();
            expected.add(&metadata);
            let found = night.map(|(depth, is_of_root)| (PathBuf::from("db"), Origin { depth, is_of_root }));
            let (next, beneath) = expected.compare(found.into_iter(), &points);
            metadata = [b"stamps", &next.to_bytes()[..]].concat();
            beneath.len()
        });
        assert_eq!(named, [0, 1, 0, 1, 0, 0]);
    }
}
