//! The seal of a version. Its top is a Merkle hash, so one MAC vouches for every block.

use bytes::Bytes;
use gridvault_api::{Root, Seal};

use crate::{Secret, secret::OVERHEAD_BYTES};

/// Begins sealed metadata, so that it is never taken for a mark.
const START: &[u8] = b"sealed ";
/// How much longer a seal makes the metadata.
pub const ROOT_OVERHEAD_BYTES: usize = START.len() + OVERHEAD_BYTES + 8;

/// What a version's writer has sealed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unsealed {
    /// When the backup began by its writer's own clock. Every other time in a root is the grid's word.
    pub time_ms: u64,
    pub metadata: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSeal {
    #[error("it is not sealed, so anybody may have written it; to read it all the same, pass --unsealed")]
    Absent,
    #[error("it is sealed with the secret {0}; name its file with --secret, or with `secret` in the configuration")]
    NoSecret(String),
    #[error("it is sealed with the secret {theirs}, and this one is {ours}")]
    OtherSecret { theirs: String, ours: String },
    #[error("its seal is broken: it has been altered, or belongs to another key")]
    Forged,
}

impl Secret {
    /// Enough of the name for a person to tell secrets apart.
    pub fn short_name(&self) -> String {
        Self::shorten(self.name())
    }

    pub fn shorten(name: [u8; 16]) -> String {
        data_encoding::HEXLOWER.encode(&name[..4])
    }

    /// Encrypts the metadata of a root that is about to be written, and gives it its seal.
    pub fn seal(&self, root: &mut Root, time_ms: u64) {
        root.metadata = self.encrypt(START, START, &[&time_ms.to_le_bytes(), &root.metadata[..]].concat()).into();
        root.facts.seal = Some(Box::new(Seal { secret: self.name(), mac: self.mac(root).into() }));
    }

    pub fn unseal(&self, root: &Root) -> Result<Unsealed, BadSeal> {
        let seal = root.facts.seal.as_ref().ok_or(BadSeal::Absent)?;
        if seal.secret != self.name() {
            return Err(BadSeal::OtherSecret { theirs: Self::shorten(seal.secret), ours: self.short_name() });
        }
        // A `Hash` is compared in constant time.
        self.open_metadata(&root.metadata).filter(|_| self.mac(root) == seal.mac).ok_or(BadSeal::Forged)
    }

    /// Decrypts metadata alone, which says nothing of the root that it came with.
    pub fn open_metadata(&self, sealed: &[u8]) -> Option<Unsealed> {
        let plain = self.decrypt(START, sealed.strip_prefix(START)?)?;
        let (time_ms, metadata) = plain.split_first_chunk()?;
        Some(Unsealed { time_ms: u64::from_le_bytes(*time_ms), metadata: Bytes::copy_from_slice(metadata) })
    }

    /// Leaves out what a grid assigns, so that a copy in another grid has the same seal.
    fn mac(&self, Root { key, salt, address, bytes, facts, metadata, .. }: &Root) -> blake3::Hash {
        let fields = (key.as_str(), salt, address, bytes, facts.kind, facts.completeness, facts.has_files, metadata);
        blake3::keyed_hash(&self.roots, &postcard::to_stdvec(&fields).expect("a vector has room"))
    }
}
