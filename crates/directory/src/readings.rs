//! One round of reading: which of a tree's files it reads, and how its results change the tree's items.
//!
//! Of the hard links to one file only the first is read. The others share its data, unless that name lets them down.

use std::{collections::HashMap, io, path::Path, sync::Arc};

use crate::{
    Entry, Problem,
    entry::LinkIdentity,
    inventory::State,
    items::{Item, Items},
    read::Unread,
    tape::Tape,
};

/// What has been read so far.
#[derive(Clone, Default)]
pub(crate) struct Readings {
    shares_links: bool,
    /// Each file's index, [`Unread::link_to`], and new item, in the order of the catalog.
    files: Tape<(usize, Option<usize>, Item)>,
    has_links: bool,
}

/// For each unread file with hard links, the index of its first name.
struct Firsts(Option<HashMap<LinkIdentity, usize>>);

impl Firsts {
    fn of(&mut self, index: usize, Item { entry, seen }: &Item) -> usize {
        let known = self.0.as_mut().zip(entry.link_identity()).filter(|_| !seen.link_needs_proof);
        known.map_or(index, |(firsts, identity)| *firsts.entry(identity).or_insert(index))
    }
}

impl Readings {
    pub fn new(shares_links: bool) -> Self {
        Self { shares_links, ..Self::default() }
    }

    fn firsts(&self) -> Firsts {
        Firsts(self.shares_links.then(HashMap::new))
    }

    /// The files of `items` that this round reads.
    pub fn due(&self, items: &Items) -> impl Iterator<Item = io::Result<Unread>> + use<> {
        let (mut walk, mut indexes, mut firsts) = (items.walk(), 0.., self.firsts());
        let mut directory = Arc::<Path>::from(Path::new(""));
        let mut next = move || {
            while let Some((item, index)) = walk.next()?.zip(indexes.next()) {
                if item.seen.state == State::Unread && firsts.of(index, &item) == index {
                    if let Some(other) = walk.path().parent().filter(|it| it.as_os_str() != directory.as_os_str()) {
                        directory = other.into();
                    }
                    return Ok(Some(Unread { index, link_to: None, item, directory: directory.clone() }));
                }
            }
            Ok(None)
        };
        std::iter::from_fn(move || next().transpose())
    }

    pub fn push(&mut self, Unread { index, link_to, item, .. }: Unread) {
        self.has_links |= item.entry.link.is_some();
        self.files.push(&(index, link_to, item));
    }

    /// Calls `visit` for each of the `items` that the round began with, as it is after these readings. Returns the links
    /// that have failed.
    pub fn apply(&self, items: Items, mut visit: impl FnMut(&Path, Item)) -> io::Result<Vec<Problem>> {
        let (mut walk, mut indexes, mut firsts) = (items.into_walk(), 0.., self.firsts());
        let (mut linked, mut files, mut problems) = (self.linked()?, self.files.read(), Vec::new());
        let mut next = files.try_next()?;
        while let Some((mut item, index)) = walk.next()?.zip(indexes.next()) {
            let first = if item.seen.state == State::Unread { firsts.of(index, &item) } else { index };
            if let Some((_, link_to, read)) = next.take_if(|(read, ..)| *read == index) {
                (item, next) = (read, files.try_next()?);
                match link_to.map(|first| linked.get(&first).cloned()) {
                    Some(Some(first)) => {
                        share(&decode(&first)?, &mut item);
                        linked.insert(index, first);
                    }
                    Some(None) => {
                        item.seen.state = State::Failed;
                        problems.push(Problem::loss(walk.path(), "it is a link to a file that could not be read"));
                    }
                    None => {}
                }
            } else if let Some(first) = linked.get(&first).map(|first| decode(first)).transpose()? {
                let inode = |entry: &Entry| entry.link.as_ref().map(|link| link.1);
                if inode(&first) == inode(&item.entry) {
                    share(&first, &mut item);
                }
            }
            visit(walk.path(), item);
        }
        Ok(problems)
    }

    /// The files with hard links that have been read, by their indexes. They stay encoded, which takes a third as much.
    fn linked(&self) -> io::Result<HashMap<usize, Box<[u8]>>> {
        let mut linked = HashMap::new();
        for read in self.has_links.then(|| self.files.read()).into_iter().flatten() {
            let (index, _, item) = read?;
            if item.seen.state == State::Kept && item.entry.link.is_some() {
                linked.insert(index, postcard::to_stdvec(&item).map_err(io::Error::other)?[..].into());
            }
        }
        Ok(linked)
    }
}

fn decode(item: &[u8]) -> io::Result<Entry> {
    Ok(postcard::from_bytes::<Item>(item).map_err(io::Error::other)?.entry)
}

/// Gives a hard link all that has been read under the name `first`.
fn share(first: &Entry, Item { entry, seen }: &mut Item) {
    *entry = Entry { depth: entry.depth, name: std::mem::take(&mut entry.name), ..first.clone() };
    seen.state = State::Kept;
}
