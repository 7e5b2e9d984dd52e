//! The layout of a disk: the typed name of each kind of file, and its path. docs/format.md describes the contents.

use std::fmt;

use gridvault_protocol::{manifest::ContainerId, map::Term, prefix::Prefix};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileName {
    /// The disk's id and format version.
    Identity,
    /// The saved copy of the map.
    Map,
    /// One segment of the write-ahead log.
    Journal(u64),
    /// A temporary file that is still being written. Drafts that a crash leaves behind are deleted at the next mount.
    Draft(u64),
    Chain(Prefix, ChainFile),
    /// The promise to a rebuild of the registry.
    Generation,
    /// One of the two copies of the journal's overflow, which takes small commits while the file system is full.
    Overflow(u8),
    /// Space that the disk gives up when other programs have taken all the rest.
    Ballast,
    /// A segment that could not be read to its end, with a serial number. It may have fragments that no container has.
    UnreadSegment(u64),
    /// An empty file, which says that rot on this disk made a block unreadable in this scrub pass.
    Distrusted(u64),
    /// An empty file, which says that the disk belongs to this grid.
    Grid(u64),
    /// An empty file, which says that the disk has been checked against the list of cuts with this digest.
    Heeded(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChainFile {
    /// The latest term that the disk has joined or been fenced for.
    Promise,
    /// The chain's manifests since its checkpoint.
    Log,
    /// One sorted run of a checkpoint.
    Run(u64),
    /// One slot's fragments. The file serves the chain that it is kept under, and all that chain's descendants.
    Container(ContainerId, u8),
    /// An empty file, which says that the container's file may lack fragments from this offset on.
    Gap(ContainerId, u8, u32),
    /// An earlier file of the container, with a serial number. It may have fragments that could not be read when it was
    /// replaced, and that the new file lacks. An empty one says that the container's file has rot.
    Unread(ContainerId, u8, u32),
    /// An empty file, which says that the container is in quarantine.
    Quarantine(ContainerId, u8),
    /// An empty file, which says that beyond this offset the container's file has only fragments of 8+4 blocks.
    End(ContainerId, u8, u32),
    /// An empty file, which says that up to this offset the container's file has the fragments of all 8+4 blocks.
    ParityFour(ContainerId, u8, u32),
}

impl FileName {
    /// Whether the file only holds preallocated space, and so does not count as used.
    pub(super) fn is_preallocated(self) -> bool {
        matches!(self, Self::Overflow(_) | Self::Ballast)
    }

    /// Whether a write at the start of the file always begins a replacement of all its contents.
    pub(super) fn is_only_replaced_whole_or_extended(self) -> bool {
        matches!(
            self,
            Self::Identity | Self::Map | Self::Generation | Self::Chain(_, ChainFile::Promise | ChainFile::Log)
        )
    }

    /// Whether no repair could bring back what the file holds.
    pub(super) fn is_on_no_other_disk(self) -> bool {
        matches!(self, Self::Identity | Self::Journal(_) | Self::Overflow(_) | Self::Chain(_, ChainFile::Promise))
    }

    pub fn is_container(self) -> bool {
        matches!(self, Self::Chain(_, ChainFile::Container(..)))
    }

    /// Returns `None` for a path that is not one of Gridvault's files, such as `lost+found`.
    pub fn parse(path: &str) -> Option<Self> {
        let name = match path.split('/').collect::<Vec<_>>()[..] {
            ["identity"] => Self::Identity,
            ["ballast"] => Self::Ballast,
            ["map"] => Self::Map,
            ["generation"] => Self::Generation,
            ["journal", file] => match file.strip_prefix("unread-") {
                Some(serial) => Self::UnreadSegment(serial.parse().ok()?),
                None => Self::Journal(file.parse().ok()?),
            },
            ["distrusted", pass] => Self::Distrusted(pass.parse().ok()?),
            ["grid", id] => Self::Grid(id.parse().ok()?),
            ["heeded", digest] => Self::Heeded(digest.parse().ok()?),
            ["overflow", copy] => Self::Overflow(copy.parse().ok()?),
            ["drafts", number] => Self::Draft(number.parse().ok()?),
            ["chains", chain, file] => Self::Chain(chain.strip_prefix('p')?.parse().ok()?, ChainFile::parse(file)?),
            _ => return None,
        };
        (name.to_string() == path).then_some(name)
    }
}

impl ChainFile {
    fn parse(file: &str) -> Option<Self> {
        Some(match file.split(['-', '.']).collect::<Vec<_>>()[..] {
            ["promise"] => Self::Promise,
            ["log"] => Self::Log,
            ["run", id] => Self::Run(id.parse().ok()?),
            ["container", term, number, slot] => {
                let id = ContainerId { term: Term(term.parse().ok()?), number: number.parse().ok()? };
                Self::Container(id, slot.parse().ok()?)
            }
            ["quarantine", term, number, slot] => {
                let id = ContainerId { term: Term(term.parse().ok()?), number: number.parse().ok()? };
                Self::Quarantine(id, slot.parse().ok()?)
            }
            [kind @ ("gap" | "end" | "four"), term, number, slot, offset] => {
                let id = ContainerId { term: Term(term.parse().ok()?), number: number.parse().ok()? };
                let file = match kind {
                    "gap" => Self::Gap,
                    "end" => Self::End,
                    _ => Self::ParityFour,
                };
                file(id, slot.parse().ok()?, offset.parse().ok()?)
            }
            ["unread", term, number, slot, serial] => {
                let id = ContainerId { term: Term(term.parse().ok()?), number: number.parse().ok()? };
                Self::Unread(id, slot.parse().ok()?, serial.parse().ok()?)
            }
            _ => return None,
        })
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Identity => write!(f, "identity"),
            Self::Ballast => write!(f, "ballast"),
            Self::Map => write!(f, "map"),
            Self::Generation => write!(f, "generation"),
            Self::Journal(number) => write!(f, "journal/{number}"),
            Self::UnreadSegment(serial) => write!(f, "journal/unread-{serial}"),
            Self::Distrusted(pass) => write!(f, "distrusted/{pass}"),
            Self::Grid(id) => write!(f, "grid/{id}"),
            Self::Heeded(digest) => write!(f, "heeded/{digest}"),
            Self::Overflow(copy) => write!(f, "overflow/{copy}"),
            Self::Draft(number) => write!(f, "drafts/{number}"),
            Self::Chain(chain, ChainFile::Promise) => write!(f, "chains/p{chain}/promise"),
            Self::Chain(chain, ChainFile::Log) => write!(f, "chains/p{chain}/log"),
            Self::Chain(chain, ChainFile::Run(id)) => write!(f, "chains/p{chain}/run-{id}"),
            Self::Chain(chain, ChainFile::Container(id, slot)) => {
                write!(f, "chains/p{chain}/container-{}-{}.{slot}", id.term, id.number)
            }
            Self::Chain(chain, ChainFile::Quarantine(id, slot)) => {
                write!(f, "chains/p{chain}/quarantine-{}-{}.{slot}", id.term, id.number)
            }
            Self::Chain(chain, ChainFile::Gap(id, slot, offset)) => {
                write!(f, "chains/p{chain}/gap-{}-{}.{slot}-{offset}", id.term, id.number)
            }
            Self::Chain(chain, ChainFile::End(id, slot, offset)) => {
                write!(f, "chains/p{chain}/end-{}-{}.{slot}-{offset}", id.term, id.number)
            }
            Self::Chain(chain, ChainFile::ParityFour(id, slot, offset)) => {
                write!(f, "chains/p{chain}/four-{}-{}.{slot}-{offset}", id.term, id.number)
            }
            Self::Chain(chain, ChainFile::Unread(id, slot, serial)) => {
                write!(f, "chains/p{chain}/unread-{}-{}.{slot}-{serial}", id.term, id.number)
            }
        }
    }
}
