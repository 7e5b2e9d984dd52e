//! The changes to a disk's files that can be committed through its journal.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{FileName, Volume, volume::check_length};

/// One change to a file. Edits are idempotent: replaying them in the same order leaves the same files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    Write {
        name: FileName,
        offset: u64,
        bytes: Bytes,
    },
    SetLength {
        name: FileName,
        length: u64,
    },
    /// A marker that the file is durable as it stands. A replay skips the earlier edits of that file.
    Synced {
        name: FileName,
    },
}

impl Edit {
    /// The edits that replace the whole contents of a file by `bytes`.
    pub fn replace(name: FileName, bytes: impl Into<Bytes>) -> Vec<Self> {
        Self::replace_from(name, 0, bytes)
    }

    /// The edits that replace everything in a file from `offset` on by `bytes`.
    pub fn replace_from(name: FileName, offset: u64, bytes: impl Into<Bytes>) -> Vec<Self> {
        let bytes = bytes.into();
        let length = offset + bytes.len() as u64;
        vec![Self::Write { name, offset, bytes }, Self::SetLength { name, length }]
    }

    pub(super) fn name(&self) -> FileName {
        let (Self::Write { name, .. } | Self::SetLength { name, .. } | Self::Synced { name }) = self;
        *name
    }

    /// Roughly how many bytes the edit takes in the journal.
    pub(super) fn weight(&self) -> usize {
        64 + if let Self::Write { bytes, .. } = self { bytes.len() } else { 0 }
    }

    /// Fails if a damaged journal has an edit that would make a file of an absurd length.
    pub(super) fn check_length(&self) -> io::Result<()> {
        match *self {
            Self::Write { name, offset: length, .. } | Self::SetLength { name, length } => check_length(name, length),
            Self::Synced { .. } => Ok(()),
        }
    }

    pub(super) fn apply(&self, volume: &Volume) -> io::Result<()> {
        match self {
            Self::Write { name, offset, bytes } => volume.write(*name, *offset, bytes),
            Self::SetLength { name, length } => volume.set_length(*name, *length),
            Self::Synced { .. } => Ok(()),
        }
    }
}

/// An append of fragments to a container that is large enough to bypass the journal, at the cost of its own sync.
#[derive(Clone)]
pub struct DirectWrite {
    pub name: FileName,
    pub offset: u64,
    pub bytes: Bytes,
}
