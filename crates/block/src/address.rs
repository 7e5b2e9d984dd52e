//! Content addresses, and the deduplication domains that they belong to.

use std::{cmp::Ordering, fmt};

use serde::{Deserialize, Serialize};

/// The BLAKE3 hash that names a block. See [`crate::Block::address`].
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address(pub [u8; 32]);

/// Addresses sort by their bytes. The first eight nearly always decide, and comparing them as an integer avoids a call
/// to `memcmp`, which took a third of the time of a garbage collection round.
impl Ord for Address {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let leading = |address: &Self| address.0.first_chunk().copied().map(u64::from_be_bytes);
        leading(self).cmp(&leading(other)).then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for Address {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&blake3::Hash::from_bytes(self.0).to_hex())
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.to_string()[..12])
    }
}

/// A deduplication domain. Blocks are deduplicated within a domain, and are invisible from any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Domain(pub u32);

impl Domain {
    /// The domain of every client that has not been given its own.
    pub const SHARED: Self = Self(0);
    /// A wildcard, with which an administrator reads the blocks of every domain. No block belongs to it.
    pub const ANY: Self = Self(u32::MAX);

    pub fn sees(self, other: Self) -> bool {
        self == other || self == Self::ANY
    }
}
