//! What a scan has found at each depth, and how that is put into the order of a catalog.

use std::{collections::BTreeSet, ffi::OsString, io, path::Path};

use serde::{Deserialize, Serialize};

use super::Found;
use crate::{inventory::State, items::Item, tape::Tape};

/// A directory that has been found, and is to be listed.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Unlisted {
    pub path: OsString,
    pub is_entered: bool,
    /// See [`Found::covered_mount`].
    pub covered_mount: Option<u64>,
}

/// What one directory holds, in the order of its names.
#[derive(Default)]
pub(super) struct Listing {
    summary: Summary,
    /// Each with its [`Found::covered_mount`].
    found: Tape<(Item, Option<u64>)>,
    has_directories: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Summary {
    count: usize,
    /// The mounts on which the names were listed.
    mounts: BTreeSet<u64>,
}

impl Listing {
    pub fn is_empty(&self) -> bool {
        self.summary.count == 0
    }

    pub fn push(&mut self, Found { entry, seen, covered_mount }: Found) {
        self.summary.count += 1;
        self.summary.mounts.extend((!seen.is_beyond).then(|| covered_mount.unwrap_or(seen.mount)));
        self.has_directories |= entry.is_directory();
        self.found.push(&(Item { entry, seen }, covered_mount));
    }

    /// Adds sorted names that were found only at a second look.
    pub fn insert(&mut self, late: Vec<Found>) -> io::Result<()> {
        if late.is_empty() {
            return Ok(());
        }
        let mut late = late.into_iter().peekable();
        for found in std::mem::take(self).found.into_reader() {
            let (Item { entry, seen }, covered_mount) = found?;
            while let Some(earlier) = late.next_if(|it| it.entry.name < entry.name) {
                self.push(earlier);
            }
            self.push(Found { entry, seen, covered_mount });
        }
        late.for_each(|found| self.push(found));
        Ok(())
    }
}

/// The listings of consecutive directories of one depth.
#[derive(Default)]
pub(super) struct Level {
    /// `None` for a directory that has gone.
    summaries: Tape<Option<Summary>>,
    found: Tape<(Item, Option<u64>)>,
    /// The directories among what was found.
    pub unlisted: Tape<Unlisted>,
}

impl Level {
    /// For the one directory at `path`.
    pub fn of(path: &Path, listing: Option<Listing>) -> io::Result<Self> {
        let mut level = Self::default();
        for found in listing.iter().filter(|it| it.has_directories).flat_map(|it| it.found.read()) {
            let (Item { entry, seen }, covered_mount) = found?;
            if entry.is_directory() {
                let path = path.join(entry.os_name()).into();
                level.unlisted.push(&Unlisted { path, is_entered: !seen.is_beyond, covered_mount });
            }
        }
        let (summary, found) = listing.map(|it| (it.summary, it.found)).unzip();
        level.summaries.push(&summary);
        Ok(Self { found: found.unwrap_or_default(), ..level })
    }

    pub fn append(&mut self, next: Self) {
        self.summaries.append(next.summaries);
        self.found.append(next.found);
        self.unlisted.append(next.unlisted);
    }
}

/// Visits `top`, and all that the `levels` under it hold.
pub(super) fn depth_first(top: Item, levels: Vec<Level>, mut visit: impl FnMut(Item)) -> io::Result<()> {
    let mut levels = Vec::from_iter(levels.into_iter().map(|it| (it.summaries.into_reader(), it.found.into_reader())));
    // For each directory on the way to the next item, how many of its names are left.
    let (mut item, mut left) = (top, Vec::new());
    loop {
        if item.entry.is_directory() {
            match levels[left.len()].0.try_next()?.ok_or(io::ErrorKind::UnexpectedEof)? {
                Some(Summary { count, mounts }) => {
                    // It may have been mounted since it was found, as opening it makes an automounter do.
                    item.seen.is_mount_point |= mounts.iter().any(|mount| *mount != item.seen.mount);
                    left.push(count);
                }
                None => item.seen.state = State::Gone,
            }
        }
        visit(item);
        while left.pop_if(|count| *count == 0).is_some() {}
        let Some(count) = left.last_mut() else { return Ok(()) };
        *count -= 1;
        item = levels[left.len() - 1].1.try_next()?.ok_or(io::ErrorKind::UnexpectedEof)?.0;
    }
}
