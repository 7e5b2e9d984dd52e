//! The changes to a disk's files that can be committed through its journal.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{FileName, Volume};

/// Applying the same edits again, in the same order, leaves the same files.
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
    /// Changes nothing, and says that the file is durable as it stands. A replay skips the file's earlier edits.
    Synced {
        name: FileName,
    },
}

impl Edit {
    /// Gives a file these bytes and no others.
    pub fn replace(name: FileName, bytes: impl Into<Bytes>) -> Vec<Self> {
        Self::replace_from(name, 0, bytes)
    }

    /// The same for the part of a file from `offset` on.
    pub fn replace_from(name: FileName, offset: u64, bytes: impl Into<Bytes>) -> Vec<Self> {
        let bytes = bytes.into();
        let length = offset + bytes.len() as u64;
        vec![Self::Write { name, offset, bytes }, Self::SetLength { name, length }]
    }

    pub(super) fn name(&self) -> FileName {
        let (Self::Write { name, .. } | Self::SetLength { name, .. } | Self::Synced { name }) = self;
        *name
    }

    pub(super) fn weight(&self) -> usize {
        64 + if let Self::Write { bytes, .. } = self { bytes.len() } else { 0 }
    }

    pub(super) fn apply(&self, volume: &Volume) -> io::Result<()> {
        match self {
            Self::Write { name, offset, bytes } => volume.write(*name, *offset, bytes),
            Self::SetLength { name, length } => volume.set_length(*name, *length),
            Self::Synced { .. } => Ok(()),
        }
    }
}

/// Fragments for the end of a container, enough of them to be worth a sync of their own.
pub struct DirectWrite {
    pub name: FileName,
    pub offset: u64,
    pub bytes: Bytes,
}
