//! Content addresses, and the deduplication domains that they belong to.

use std::{cmp::Ordering, fmt};

use serde::{Deserialize, Serialize};

/// The name of a block: its [`Home`], and then its [`ContentHash`].
///
/// A block's identity is its whole address. The same content at two homes is two blocks, each with its own receipts,
/// index entry and reference count.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address(pub [u8; 32]);

/// The first bytes of an address, which decide the block's supernode. The writer chooses them, so they may be anything:
/// never assume that they are uniform.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Home(pub [u8; 2]);

/// The part of an address that vouches for the block's content: the last 30 bytes of its BLAKE3 hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ContentHash(pub [u8; 30]);

impl ContentHash {
    /// The first 64 bits, for an index in which a rare mix-up is harmless.
    pub fn short(&self) -> u64 {
        self.0.first_chunk().copied().map_or(0, u64::from_be_bytes)
    }
}

impl Address {
    pub fn home(&self) -> Home {
        Home([self.0[0], self.0[1]])
    }

    pub fn hash(&self) -> ContentHash {
        let [_, _, hash @ ..] = self.0;
        ContentHash(hash)
    }

    /// The address of the same content at another home.
    #[must_use]
    pub fn at(mut self, home: Home) -> Self {
        [self.0[0], self.0[1]] = home.0;
        self
    }

    /// 64 bits for filters and hash tables. They are uniform however homes are chosen, and differ between the homes of
    /// one content.
    #[inline]
    pub fn fingerprint(&self) -> u64 {
        // Multiplying by a large odd number spreads the home over all the bits.
        let home = u64::from(u16::from_be_bytes(self.home().0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.0.last_chunk().copied().map_or(0, u64::from_le_bytes) ^ home
    }
}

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

/// An input to the hash of every block, which differs between any two domains, of one grid or of two. So no domain can
/// write at another's addresses. A domain's number would not do, since it means nothing to a second grid that holds a
/// copy.
///
/// A salt is no secret. The default is all zeros, for hashes that belong to no domain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Salt(pub [u8; 16]);

impl Salt {
    /// The salt of `domain`, in a grid that has drawn this salt at random.
    #[must_use]
    pub fn of_domain(self, domain: Domain) -> Self {
        Self((u128::from_le_bytes(self.0) ^ u128::from(domain.0)).to_le_bytes())
    }

    /// The inverse of [`Self::of_domain`]: the number of the domain that has `salt`, or would get it.
    pub fn domain_with(self, salt: Self) -> Option<Domain> {
        (u128::from_le_bytes(self.0) ^ u128::from_le_bytes(salt.0)).try_into().ok().map(Domain)
    }
}
