//! A tree's entries on a [`Tape`], in the order of a catalog, each with what the backup has seen of it.

use std::{io, path::Path};

use serde::{Deserialize, Serialize, Serializer};

use crate::{
    Entry,
    inventory::{Seen, State},
    tape::{Reader, Tape},
};

#[derive(Clone, Deserialize)]
#[serde(from = "(Entry, Unstored, Seen)")]
pub(crate) struct Item {
    pub entry: Entry,
    pub seen: Seen,
}

/// The fields that an [`Entry`] does not serialize: a file's place, `is_mount_point` and `is_torn`.
type Unstored = (u64, bool, bool);

impl Serialize for Item {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { entry, seen } = self;
        let unstored: Unstored = (entry.file().map_or(0, |file| file.place), entry.is_mount_point, entry.is_torn);
        (entry, unstored, seen).serialize(serializer)
    }
}

impl From<(Entry, Unstored, Seen)> for Item {
    fn from((mut entry, (place, is_mount_point, is_torn), seen): (Entry, Unstored, Seen)) -> Self {
        entry.file_mut().into_iter().for_each(|file| file.place = place);
        Self { entry: Entry { is_mount_point, is_torn, ..entry }, seen }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Items {
    tape: Tape<Item>,
    pub has: Has,
}

/// Whether any item is of each sort. That saves most passes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Has {
    pub unread: bool,
    pub gone: bool,
    pub former: bool,
    pub mount_point: bool,
    pub untraceable: bool,
}

impl Items {
    pub fn push(&mut self, item: &Item) {
        self.has.unread |= item.seen.state == State::Unread;
        self.has.gone |= item.seen.state == State::Gone;
        self.has.former |= item.seen.is_former;
        self.has.mount_point |= item.seen.is_mount_point;
        self.has.untraceable |= item.seen.is_untraceable;
        self.tape.push(item);
    }

    pub fn walk(&self) -> Walk {
        self.clone().into_walk()
    }

    pub fn into_walk(self) -> Walk {
        Walk { reader: self.tape.into_reader(), path: Default::default(), ends: Vec::new() }
    }

    pub fn for_each(&self, mut visit: impl FnMut(&Path, Item)) -> io::Result<()> {
        let mut walk = self.walk();
        while let Some(item) = walk.next()? {
            visit(walk.path(), item);
        }
        Ok(())
    }

    pub fn edit(&mut self, mut change: impl FnMut(&Path, &mut Item)) -> io::Result<()> {
        let mut walk = std::mem::take(self).into_walk();
        while let Some(mut item) = walk.next()? {
            change(walk.path(), &mut item);
            self.push(&item);
        }
        Ok(())
    }
}

pub(crate) struct Walk {
    reader: Reader<Item>,
    #[cfg(unix)]
    path: Vec<u8>,
    #[cfg(windows)]
    path: std::path::PathBuf,
    /// For each depth, where the path to that depth ends.
    ends: Vec<usize>,
}

impl Walk {
    pub fn next(&mut self) -> io::Result<Option<Item>> {
        let item = self.reader.try_next()?;
        item.iter().for_each(|item| self.step_to(&item.entry));
        Ok(item)
    }
}

#[cfg(unix)]
impl Walk {
    fn step_to(&mut self, entry: &Entry) {
        self.ends.truncate(entry.depth.into());
        self.path.truncate(self.ends.last().copied().unwrap_or(0));
        self.path.extend((entry.depth > 1).then_some(b'/'));
        self.path.extend_from_slice(&entry.name);
        self.ends.push(self.path.len());
    }

    /// That of the last item, relative to the top directory.
    pub fn path(&self) -> &Path {
        crate::names::os_name(&self.path).as_ref()
    }
}

#[cfg(windows)]
impl Walk {
    fn step_to(&mut self, entry: &Entry) {
        self.ends.drain(self.ends.len().min(entry.depth.into())..).for_each(|_| _ = self.path.pop());
        self.path.push(entry.os_name());
        self.ends.push(self.path.as_os_str().len());
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}
