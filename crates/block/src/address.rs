use std::{cmp::Ordering, fmt};

use serde::{Deserialize, Serialize};

/// The BLAKE3 hash that names a block. See [`crate::Block::address`].
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address(pub [u8; 32]);

/// The order of the bytes. The first eight nearly always decide it, and comparing them takes no call to `memcmp`,
/// which was a third of a collection round.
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

/// Blocks are deduplicated within a domain, and invisible from any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Domain(pub u32);

impl Domain {
    /// The domain of every client that has not been given its own.
    pub const SHARED: Self = Self(0);
    /// No block has this. An administrator reads in it.
    pub const ANY: Self = Self(u32::MAX);

    pub fn sees(self, other: Self) -> bool {
        self == other || self == Self::ANY
    }
}
