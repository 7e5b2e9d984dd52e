//! A catalog entry: the metadata of one file or directory. The order of fields and variants is the stored format.

use std::{
    ops::{Deref, Range},
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

use crate::names::{OsName, os_name};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The depth in the tree. The top directory has depth 0 and an empty name.
    pub depth: u16,
    pub name: Box<[u8]>,
    /// The permissions, with the set-id and sticky bits.
    pub mode: u16,
    pub user: u32,
    pub group: u32,
    pub modified: Time,
    pub attributes: Arc<[Attribute]>,
    /// If the file has several hard links: a number made from its device and its ctime, and its inode.
    pub link: Option<Box<(u64, u64)>>,
    pub kind: Kind,
    /// A directory at which files are mounted. This is stored in the mode.
    #[serde(skip)]
    pub is_mount_point: bool,
    /// A file that kept changing while it was read, and may be a mixture of its states. This is stored in the mode.
    #[serde(skip)]
    pub is_torn: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    #[default]
    Directory,
    File(File),
    Symlink(Box<[u8]>),
    Fifo,
    Socket,
    /// A device, with its major and minor number.
    CharacterDevice(u32, u32),
    BlockDevice(u32, u32),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub bytes: u64,
    /// The holes of a sparse file, in order. They take no space in the stream.
    pub holes: Holes,
    /// `None`, or only a hash of the content, if the file could change without its stamp changing. The next backup must
    /// then read it.
    pub stamp: Option<Stamp>,
    /// The offset of the file's data in the stream.
    #[serde(skip)]
    pub place: u64,
}

/// A list of holes. All hard links to a file share one, and none has to add it up again.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u64>>", into = "Vec<Range<u64>>")]
pub struct Holes(Option<Arc<(Vec<Range<u64>>, u64)>>);

impl From<Vec<Range<u64>>> for Holes {
    fn from(ranges: Vec<Range<u64>>) -> Self {
        let bytes = ranges.iter().fold(0u64, |sum, hole| sum.saturating_add(hole.end.saturating_sub(hole.start)));
        Self((!ranges.is_empty()).then(|| Arc::new((ranges, bytes))))
    }
}

impl From<Holes> for Vec<Range<u64>> {
    fn from(holes: Holes) -> Self {
        holes.to_vec()
    }
}

impl Deref for Holes {
    type Target = [Range<u64>];

    fn deref(&self) -> &Self::Target {
        self.0.as_ref().map_or(&[], |shared| &shared.0)
    }
}

impl PartialEq for Holes {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(&**self, &**other) || **self == **other
    }
}

/// A file's inode number and ctime. On a file system that is known to keep them true, they show whether the file has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// In a snapshot of btrfs, a hash of the file's extents is mixed in.
    pub inode: u64,
    pub changed: Time,
}

/// A time since the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time {
    pub seconds: i64,
    pub nanoseconds: u32,
}

/// An extended attribute. Access control lists and capabilities are among them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribute {
    pub name: Vec<u8>,
    pub value: Vec<u8>,
}

/// A file's link, time of modification and size.
pub type LinkIdentity = ((u64, u64), Time, Option<u64>);

impl Entry {
    pub fn os_name(&self) -> OsName<'_> {
        os_name(&self.name)
    }

    pub fn is_directory(&self) -> bool {
        matches!(self.kind, Kind::Directory)
    }

    pub fn file(&self) -> Option<&File> {
        if let Kind::File(file) = &self.kind { Some(file) } else { None }
    }

    /// What all hard links to one file have in common. The time and the size tell files apart that had one inode.
    pub fn link_identity(&self) -> Option<LinkIdentity> {
        Some((**self.link.as_ref()?, self.modified, self.file().map(|file| file.bytes)))
    }

    pub(crate) fn file_mut(&mut self) -> Option<&mut File> {
        if let Kind::File(file) = &mut self.kind { Some(file) } else { None }
    }
}

impl File {
    /// The ranges of the file that hold data, between its holes.
    pub(crate) fn extents(&self) -> impl Iterator<Item = Range<u64>> {
        let starts = [0].into_iter().chain(self.holes.iter().map(|hole| hole.end));
        let ends = self.holes.iter().map(|hole| hole.start).chain([self.bytes]);
        starts.zip(ends).map(|(start, end)| start..end)
    }

    pub fn data_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.holes.0.as_ref().map_or(0, |shared| shared.1))
    }

    /// The range of the stream that holds the file's data.
    pub(crate) fn range(&self) -> Range<u64> {
        self.place..self.place + self.data_bytes()
    }
}

impl Time {
    pub(crate) fn of(time: SystemTime) -> Self {
        let since = time.duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { seconds: since.as_secs() as i64, nanoseconds: since.subsec_nanos() }
    }

    /// A faulty file system may give a billion nanoseconds or more, which no reader accepts. Returns whether it has.
    pub(crate) fn make_possible(&mut self) -> bool {
        let possible = self.nanoseconds.min(999_999_999);
        std::mem::replace(&mut self.nanoseconds, possible) != possible
    }

    pub(crate) fn as_nanoseconds(self) -> i128 {
        i128::from(self.seconds) * 1_000_000_000 + i128::from(self.nanoseconds)
    }
}
