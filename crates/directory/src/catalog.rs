//! The catalog: the index of a directory backup. It lists all entries depth first, sorted by name in each directory.
//!
//! A catalog is untrusted input. [`Encoded::entries`] accepts only a tree in which each name is a single path component
//! that occurs once in its directory, and each file's data lies within the stream.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::Range,
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{
    Attribute, Entry, Error, File, Holes, Problem, Result,
    entry::LinkIdentity,
    items::Items,
    names::{name_bytes, os_path, path_bytes},
};

/// Bounds the work of finding an entry's directory.
pub(crate) const MAX_DEPTH: u16 = 2048;

/// Set in the stored mode of a hard link whose holes and attributes are left out, since they are those of an earlier
/// link. Otherwise any user could make a catalog as large as the product of a file's links and its holes.
const AS_EARLIER_LINK: u16 = 1 << 12;

pub(crate) const UNDECODABLE: &str = "an entry cannot be decoded";

const MOUNT_POINT: u16 = 1 << 13;
const TORN: u16 = 1 << 14;

/// For each file with hard links, the holes and attributes of the first link that has any.
type EarlierLinks = HashMap<LinkIdentity, Shared>;
pub(crate) type Shared = (Holes, Arc<[Attribute]>);

/// The entry's holes and attributes, if it is a hard link to a file that has any.
pub(crate) fn shareable(entry: &Entry) -> Option<(LinkIdentity, Shared)> {
    let (identity, holes) = (entry.link_identity()?, &entry.file()?.holes);
    (!holes.is_empty() || !entry.attributes.is_empty()).then(|| (identity, (holes.clone(), entry.attributes.clone())))
}

/// Only these are left out of later links. Repeating the others keeps them out of the index.
pub(crate) fn is_bulky((holes, attributes): &Shared) -> bool {
    holes.len() > 16 || attributes.iter().map(|it| 2 + it.name.len() + it.value.len()).sum::<usize>() > 256
}

pub struct Catalog {
    pub(crate) entries: Vec<Entry>,
    /// The index of each entry's directory.
    parents: Vec<usize>,
}

/// A catalog as it is stored. The files' places (their offsets in the stream) are kept apart from the entries, because
/// places shift from night to night, while unchanged entries stay the same and are deduplicated.
#[derive(Clone, Debug, Default)]
pub struct Encoded {
    pub entries: Vec<u8>,
    /// The files' offsets. In an incomplete backup, the list of missing files follows them.
    pub places: Vec<u8>,
    /// The length of the part of the stream that holds the files' data.
    pub contents_bytes: u64,
}

impl Catalog {
    pub(crate) fn new(entries: Vec<Entry>) -> Self {
        let mut open = Vec::new();
        let parent = |(index, entry): (usize, &Entry)| {
            open.truncate(entry.depth.into());
            let parent = open.last().copied().unwrap_or(index);
            open.push(index);
            parent
        };
        Self { parents: entries.iter().enumerate().map(parent).collect(), entries }
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Whether both have the same paths, with the same sizes and times of modification.
    pub(crate) fn looks_like(&self, other: &Items) -> io::Result<bool> {
        fn looks(entry: &Entry) -> impl PartialEq {
            (entry.depth, &entry.name, entry.modified, entry.file().map(|file| file.bytes))
        }
        let (mut own, mut is_alike) = (self.entries.iter(), true);
        other.for_each(|_, item| is_alike &= own.next().is_some_and(|own| looks(own) == looks(&item.entry)))?;
        Ok(is_alike && own.next().is_none())
    }

    pub(crate) fn parent(&self, index: usize) -> usize {
        self.parents[index]
    }

    /// The entry itself, then its directory, and so on up to the top.
    pub(crate) fn ancestors(&self, index: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(index), |&index| (index > 0).then(|| self.parents[index]))
    }

    /// An entry's path, relative to the top directory. The top directory's path is empty.
    pub fn path(&self, index: usize) -> PathBuf {
        let ancestors: Vec<_> = self.ancestors(index).filter(|&index| index > 0).collect();
        ancestors.iter().rev().map(|&index| self.entries[index].os_name()).collect()
    }

    /// The indexes of what `path` names and of all that lies under it.
    pub fn find_exactly(&self, path: &Path) -> Result<Range<usize>> {
        let mut found = 0..self.entries.len();
        for step in steps(path) {
            let (parent, name) = (found.start, name_bytes(step.as_os_str()));
            let mut children = (parent + 1..found.end).filter(|&index| self.parents[index] == parent);
            let start = children.find(|&index| *self.entries[index].name == *name);
            let start = start.ok_or_else(|| Error::NoSuchPath(path.into(), None))?;
            let end = (start + 1..found.end).find(|&index| self.entries[index].depth <= self.entries[start].depth);
            found = start..end.unwrap_or(found.end);
        }
        Ok(found)
    }
}

pub(crate) fn steps(path: &Path) -> impl Iterator<Item = Component<'_>> {
    path.components().filter(|step| !matches!(step, Component::RootDir | Component::CurDir))
}

#[derive(Default)]
pub(crate) struct Encoder {
    pub encoded: Encoded,
    /// The offset at which the last file's data ends.
    end: u64,
    earlier: EarlierLinks,
}

impl Encoder {
    pub fn push(&mut self, entry: &Entry) {
        let Self { encoded, end, earlier } = self;
        let marks = (u16::from(entry.is_mount_point) * MOUNT_POINT) | (u16::from(entry.is_torn) * TORN);
        let marked = (marks != 0).then(|| Entry { mode: entry.mode | marks, ..entry.clone() });
        let entry = marked.as_ref().unwrap_or(entry);
        match shareable(entry) {
            Some((identity, own)) if is_bulky(&own) && earlier.get(&identity) == Some(&own) => {
                let mut short = Entry { mode: entry.mode | AS_EARLIER_LINK, attributes: [].into(), ..entry.clone() };
                short.file_mut().into_iter().for_each(|file| file.holes = Holes::default());
                append(&mut encoded.entries, &short);
            }
            shareable => {
                shareable.into_iter().for_each(|(identity, own)| _ = earlier.entry(identity).or_insert(own));
                append(&mut encoded.entries, entry);
            }
        }
        if let Some(range) = entry.file().map(File::range).filter(|range| !range.is_empty()) {
            append(&mut encoded.places, &(range.start.wrapping_sub(*end) as i64));
            *end = range.end;
        }
    }
}

impl Encoded {
    pub fn new<'a>(entries: impl IntoIterator<Item = &'a Entry>, contents_bytes: u64) -> Self {
        let mut encoder = Encoder::default();
        entries.into_iter().for_each(|entry| encoder.push(entry));
        Self { contents_bytes, ..encoder.encoded }
    }

    /// Records that the backup could not read something.
    pub(crate) fn add_missing(&mut self, loss: &Problem) {
        let path: PathBuf = steps(&loss.path).collect();
        append(&mut self.places, &(path_bytes(&path), &loss.what));
    }

    pub fn decode(&self) -> Result<Catalog> {
        Ok(Catalog::new(self.entries().collect::<Result<_>>()?))
    }

    /// Decodes and validates the entries one by one. The caller must stop at the first error.
    pub(crate) fn entries(&self) -> Decoder<'_> {
        Decoder::new(&self.entries, &self.places, self.contents_bytes)
    }
}

fn append(bytes: &mut Vec<u8>, value: &impl serde::Serialize) {
    postcard::to_io(value, bytes).expect("a vector takes all that it is given");
}

#[derive(Default)]
pub(crate) struct Decoder<'a> {
    pub entries: &'a [u8],
    pub places: &'a [u8],
    pub contents_bytes: u64,
    /// The offset at which the last file's data ends.
    pub end: u64,
    pub order: Order,
    pub earlier: EarlierLinks,
    pub in_earlier_pages: Option<&'a BTreeMap<LinkIdentity, Shared>>,
}

impl Iterator for Decoder<'_> {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Result<Entry>> {
        let is_done = self.entries.is_empty() && !self.order.0.is_empty();
        (!is_done).then(|| self.entry().map_err(Error::Malformed))
    }
}

/// Decodes the list of what a backup could not read.
pub(crate) fn decode_missing(mut rest: &[u8]) -> Result<Vec<Problem>> {
    let mut missing = Vec::new();
    while !rest.is_empty() {
        let (path, why): (&[u8], &str);
        ((path, why), rest) =
            postcard::take_from_bytes(rest).or(Err(Error::Malformed("a missing file cannot be decoded")))?;
        // The reason is untrusted text, and must not be able to control a terminal.
        missing.push(Problem::loss(&os_path(path), why.replace(char::is_control, " ")));
    }
    Ok(missing)
}

impl<'a> Decoder<'a> {
    pub fn new(entries: &'a [u8], places: &'a [u8], contents_bytes: u64) -> Self {
        Self { entries, places, contents_bytes, ..Self::default() }
    }

    /// A decoder in the same state, for the bytes that follow.
    pub fn going_on_with<'b>(self, entries: &'b [u8], places: &'b [u8]) -> Decoder<'b> {
        let Self { contents_bytes, end, order, earlier, .. } = self;
        Decoder { entries, places, contents_bytes, end, order, earlier, in_earlier_pages: None }
    }

    fn entry(&mut self) -> Result<Entry, &'static str> {
        let mut entry: Entry;
        (entry, self.entries) = postcard::take_from_bytes(self.entries).or(Err(UNDECODABLE))?;
        self.order.step_to(&entry)?;
        let is_sound =
            |file: &File| !file.holes.iter().any(Range::is_empty) && file.extents().all(|it| it.start <= it.end);
        if !entry.file().is_none_or(is_sound) {
            return Err("a file's holes overlap, or pass its end");
        }
        if entry.mode & AS_EARLIER_LINK != 0 {
            let earlier =
                |identity| self.in_earlier_pages.and_then(|it| it.get(&identity)).or(self.earlier.get(&identity));
            let earlier = entry.link_identity().and_then(earlier);
            let (holes, attributes) = earlier.ok_or("a hard link refers to none before it")?;
            (entry.mode, entry.attributes) = (entry.mode & !AS_EARLIER_LINK, attributes.clone());
            entry.file_mut().into_iter().for_each(|file| file.holes = holes.clone());
        } else if let Some((identity, own)) = shareable(&entry) {
            self.earlier.entry(identity).or_insert(own);
        }
        (entry.is_mount_point, entry.is_torn) = (entry.mode & MOUNT_POINT != 0, entry.mode & TORN != 0);
        entry.mode &= !(MOUNT_POINT | TORN);
        if entry.mode > 0o7777 || entry.modified.nanoseconds >= 1_000_000_000 {
            return Err("a mode or a time is impossible");
        }
        if let Some(file) = entry.file_mut() {
            self.place(file)?;
        }
        Ok(entry)
    }

    fn place(&mut self, file: &mut File) -> Result<(), &'static str> {
        let mut distance = 0i64;
        if file.data_bytes() > 0 {
            (distance, self.places) = postcard::take_from_bytes(self.places).or(Err("a file has no place"))?;
        }
        file.place = self.end.wrapping_add_signed(distance);
        let end = file.place.checked_add(file.data_bytes()).filter(|&end| end <= self.contents_bytes);
        self.end = end.ok_or("a file's data lies outside the stream")?;
        Ok(())
    }
}

/// Checks that entries make a tree. It has, for each directory on the current path, the last name that was seen in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Order(pub Vec<Vec<u8>>);

impl Order {
    pub fn step_to(&mut self, entry: &Entry) -> Result<(), &'static str> {
        let (depth, name) = (usize::from(entry.depth), &*entry.name);
        if self.0.is_empty() {
            if depth > 0 || !name.is_empty() || !entry.is_directory() {
                return Err("it does not begin with the top directory");
            }
        } else if !(1..=self.0.len().min(MAX_DEPTH.into())).contains(&depth) {
            return Err("an entry lies in no directory");
        } else if !is_a_name(name) {
            return Err("a name is not that of a file");
        } else if name <= &self.0[depth - 1][..] {
            return Err("a name is repeated or out of order");
        } else {
            self.0.truncate(depth);
            name.clone_into(&mut self.0[depth - 1]);
        }
        match (entry.is_directory(), &entry.link) {
            (true, Some(_)) => return Err("a directory is a hard link"),
            (true, None) => self.0.push(Vec::new()),
            (false, _) => {}
        }
        Ok(())
    }
}

pub(crate) fn is_a_name(name: &[u8]) -> bool {
    !matches!(name, b"" | b"." | b"..") && !name.contains(&b'/') && !name.contains(&0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind;

    fn entry(depth: u16, name: &str, kind: Kind) -> Entry {
        Entry { depth, name: name.as_bytes().into(), kind, ..Entry::default() }
    }

    fn file(place: u64, bytes: u64, holes: &[(u64, u64)]) -> Kind {
        Kind::File(File {
            place,
            bytes,
            holes: Vec::from_iter(holes.iter().map(|hole| hole.0..hole.1)).into(),
            stamp: None,
        })
    }

    fn under_the_top(entries: &[Entry]) -> Encoded {
        Encoded::new([&Entry::default()].into_iter().chain(entries), 100)
    }

    #[test]
    fn catalogs_are_a_format() {
        let entries =
            [entry(1, "a", Kind::Directory), entry(2, "b", file(7, 9, &[(1, 3)])), entry(1, "c", file(0, 1, &[]))];
        let encoded = under_the_top(&entries);
        let rest = [0; 7];
        let expected: [&[u8]; _] = [
            &[0, 0],
            &rest,
            &[0],
            &[1, 1, b'a'],
            &rest,
            &[0],
            &[2, 1, b'b'],
            &rest,
            &[1, 9, 1, 1, 3, 0],
            &[1, 1, b'c'],
            &rest,
            &[1, 1, 0, 0],
        ];
        assert_eq!((&encoded.entries, &encoded.places[..]), (&expected.concat(), &[14, 27][..]));
        let catalog = encoded.decode().unwrap();
        assert_eq!(catalog.entries()[1..], entries);
        assert_eq!(
            ["", "/a/", "./a/b", "c"].map(|path| catalog.find_exactly(path.as_ref()).unwrap()),
            [0..4, 1..3, 2..3, 3..4]
        );
        assert!(catalog.find_exactly("b".as_ref()).is_err() && catalog.find_exactly("a/..".as_ref()).is_err());
    }

    #[test]
    fn marks_are_stored_in_the_mode() {
        let entries = [
            Entry { is_mount_point: true, ..entry(1, "a", Kind::Directory) },
            Entry { is_torn: true, mode: 0o7777, ..entry(2, "b", file(0, 1, &[])) },
        ];
        let encoded = under_the_top(&entries);
        assert_eq!(encoded.entries[10..15], [1, 1, b'a', 0x80, 0x40]);
        assert_eq!(encoded.decode().unwrap().entries()[1..], entries);
    }

    #[test]
    fn what_is_missing_follows_the_places() {
        let mut encoded = under_the_top(&[entry(1, "a", Kind::Directory), entry(1, "c", file(0, 1, &[]))]);
        encoded.add_missing(&Problem::loss("a".as_ref(), "no"));
        encoded.add_missing(&Problem::loss("b".as_ref(), "\x1b"));
        assert_eq!(encoded.places, b"\0\x01a\x02no\x01b\x01\x1b");
        let missing = decode_missing(&encoded.places[1..]).unwrap();
        let count = |path: &str| missing.iter().filter(|lost| lost.concerns(path.as_ref())).count();
        assert_eq!((["", "a", "/a/x", "b", "c"].map(count), &*missing[1].what), ([2, 1, 1, 1, 0], " "));
    }

    #[test]
    fn a_catalog_that_could_lead_a_restore_astray_is_refused() {
        let link = || entry(1, "a", Kind::Symlink(b"/etc".as_slice().into()));
        for entries in [
            vec![entry(1, "..", Kind::Directory)],
            vec![entry(1, ".", Kind::Directory)],
            vec![entry(1, "", Kind::Directory)],
            vec![entry(1, "/etc", Kind::Fifo)],
            vec![entry(1, "a\0", Kind::Fifo)],
            vec![entry(0, "a", Kind::Fifo)],
            vec![entry(2, "a", Kind::Fifo)],
            vec![link(), entry(2, "passwd", Kind::Fifo)],
            vec![link(), entry(1, "a", Kind::Directory)],
            vec![Entry { mode: AS_EARLIER_LINK, ..entry(1, "a", file(0, 1, &[])) }],
            vec![entry(1, "a", file(99, 2, &[]))],
            vec![entry(1, "a", file(0, 9, &[(5, 2)]))],
            (1..=MAX_DEPTH + 1).map(|depth| entry(depth, "a", Kind::Directory)).collect(),
        ] {
            assert!(matches!(under_the_top(&entries).decode(), Err(Error::Malformed(_))), "{entries:?}");
        }
        assert!(Encoded::default().decode().is_err());
    }
}
