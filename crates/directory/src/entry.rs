//! A catalog entry: the metadata of one file or directory. The order of fields and variants is the stored format.

use std::{ffi::OsStr, ops::Range, os::unix::ffi::OsStrExt};

use serde::{Deserialize, Serialize};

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
    pub attributes: Box<[Attribute]>,
    /// If the file has several hard links: a number made from its device and its ctime, and its inode.
    pub link: Option<Box<(u64, u64)>>,
    pub kind: Kind,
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
    pub holes: Box<[Range<u64>]>,
    /// `None` if the file could change without its stamp changing, so that the next backup must read it.
    pub stamp: Option<Stamp>,
    /// The offset of the file's data in the stream.
    #[serde(skip)]
    pub place: u64,
}

/// A file's inode number and ctime. No program can set these, so they show whether the file has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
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

impl Entry {
    pub fn os_name(&self) -> &OsStr {
        OsStr::from_bytes(&self.name)
    }

    pub fn is_directory(&self) -> bool {
        matches!(self.kind, Kind::Directory)
    }

    pub fn file(&self) -> Option<&File> {
        if let Kind::File(file) = &self.kind { Some(file) } else { None }
    }

    /// What all hard links to one file have in common. The time and the size tell files apart that had one inode.
    pub(crate) fn link_identity(&self) -> Option<((u64, u64), Time, Option<u64>)> {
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

    pub(crate) fn data_bytes(&self) -> u64 {
        self.extents().map(|extent| extent.end - extent.start).sum()
    }

    /// The range of the stream that holds the file's data.
    pub(crate) fn range(&self) -> Range<u64> {
        self.place..self.place + self.data_bytes()
    }
}

impl Time {
    pub(crate) fn as_nanoseconds(self) -> i128 {
        i128::from(self.seconds) * 1_000_000_000 + i128::from(self.nanoseconds)
    }
}
