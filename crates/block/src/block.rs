//! The content-addressed block, which is the unit of storage and deduplication, and how its address is computed.

use std::ops::Deref;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Address, Codec, Salt, Subtree};

/// The most bytes in one block, before compression.
pub const MAX_DATA_BYTES: usize = 1 << 20;
/// The most children of one block.
pub const MAX_CHILDREN: usize = 1024;
/// The greatest [level](crate::Height::level) of a tree.
pub const MAX_HEIGHT: u8 = 32;

/// A block as its parent describes it. The description is under the parent's hash, and the grid stores a parent only
/// with a receipt that agrees with it, so a stored block tells the truth about its children.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Child {
    pub address: Address,
    pub subtree: Subtree,
}

impl Child {
    /// Children as their parent's address hashes them.
    pub fn describe(children: &[Self]) -> Vec<u8> {
        let mut described = Vec::with_capacity(size_of_val(children));
        for Child { address, subtree } in children {
            described.extend(address.0);
            described.push(subtree.height.0);
            described.extend(subtree.bytes.to_le_bytes());
        }
        described
    }
}

/// A node of a Merkle tree: data, and children. Unless it is packed, a block without children is a leaf, and any other
/// is a pointer block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Block {
    pub children: Vec<Child>,
    pub data: Bytes,
}

impl Block {
    pub fn leaf(data: impl Into<Bytes>) -> Self {
        Self { children: Vec::new(), data: data.into() }
    }

    /// The block's address at the home that its own hash gives.
    pub fn address(&self, salt: Salt) -> Address {
        Address::of(salt, &self.children, &self.data)
    }

    pub fn verify(self, salt: Salt, expected: Address) -> Result<Verified, BadBlock> {
        self.verify_decoded(Codec::Raw, salt, expected)
    }

    /// The same for a block that has come with `codec`. If that is [`Codec::Packed`], its data is not its content.
    pub fn verify_decoded(self, codec: Codec, salt: Salt, expected: Address) -> Result<Verified, BadBlock> {
        expected.check(Address::of_decoded(codec, salt, &self.children, &self.data)).map(|()| Verified(self))
    }
}

impl Address {
    /// Fails unless this address names the content whose address was computed as `actual`. Any home will do.
    pub fn check(self, actual: Address) -> Result<(), BadBlock> {
        match self.hash() == actual.hash() {
            true => Ok(()),
            false => Err(BadBlock::WrongAddress { expected: self, actual: actual.at(self.home()) }),
        }
    }

    /// The address of the block that has these children and this data, at the home that its own hash gives.
    pub fn of(salt: Salt, children: &[Child], data: &[u8]) -> Self {
        Self::hashed(b"gridvault v2", salt, children, data)
    }

    /// The same for a packed leaf. Its hash has another key, so that no reader can take its data for content.
    pub fn of_packed(salt: Salt, bases: &[Child], data: &[u8]) -> Self {
        Self::hashed(b"gridvault p1", salt, bases, data)
    }

    /// The address of a block that has come with `codec`, given its decompressed data.
    pub fn of_decoded(codec: Codec, salt: Salt, children: &[Child], data: &[u8]) -> Self {
        match codec {
            Codec::Raw | Codec::Zstd => Self::of(salt, children, data),
            Codec::Packed => Self::of_packed(salt, children, data),
        }
    }

    fn hashed(kind: &[u8; 12], salt: Salt, children: &[Child], data: &[u8]) -> Self {
        // The salt and the number of children go into the key rather than in front of the data. That keeps the
        // encoding unambiguous, and a leaf aligned to BLAKE3's chunks, which it needs for its full speed.
        let mut key = [0; 32];
        key[..12].copy_from_slice(kind);
        key[12..28].copy_from_slice(&salt.0);
        key[28..].copy_from_slice(&u32::try_from(children.len()).unwrap_or(u32::MAX).to_le_bytes());
        let mut hasher = blake3::Hasher::new_keyed(&key);
        // BLAKE3 hashes several chunks at once only within one update.
        hasher.update(data).update(&Child::describe(children));
        Self(hasher.finalize().into())
    }
}

/// A block that is known to hash to the address by which it was requested.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified(Block);

impl Verified {
    pub fn into_block(self) -> Block {
        self.0
    }
}

impl Deref for Verified {
    type Target = Block;

    fn deref(&self) -> &Block {
        &self.0
    }
}

/// Why a block is rejected. Sending the same block again would not help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadBlock {
    #[error("the block named {expected} hashes to {actual}")]
    WrongAddress { expected: Address, actual: Address },
    #[error("a block of {0} bytes is over the limit of {MAX_DATA_BYTES}")]
    TooLarge(usize),
    #[error("a block with {0} children is over the limit of {MAX_CHILDREN}")]
    TooManyChildren(usize),
    #[error("the tree is higher than the limit of {MAX_HEIGHT}")]
    TooHigh,
    #[error("the tree holds more bytes than 64 bits can count")]
    TreeTooLarge,
    #[error("the block's bytes do not decompress to the {0} bytes that it declares")]
    WillNotDecompress(usize),
    #[error("the block's compressed bytes {0}")]
    UnusualFrame(&'static str),
    #[error("block number {0} is not the receipt's block, or a pointer block under it")]
    Unrelated(usize),
    #[error("a packed leaf {0}")]
    BadlyPacked(&'static str),
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHILD: Child = Child { address: Address([7; 32]), subtree: Subtree::leaf(5) };

    #[test]
    fn a_child_cannot_pose_as_data() {
        let parent = Block { children: vec![CHILD], data: Bytes::new() };
        let described = [&CHILD.address.0[..], &[0, 5, 0, 0, 0, 0, 0, 0, 0]].concat();
        assert_ne!(parent.address(Salt::default()), Block::leaf(described).address(Salt::default()));
    }

    #[test]
    fn a_block_verifies_at_any_home_but_every_other_byte_of_its_address_counts() {
        let block = Block::leaf("ledger");
        for byte in 0..32 {
            let mut address = block.address(Salt::default());
            address.0[byte] ^= 1;
            assert_eq!(block.clone().verify(Salt::default(), address).is_ok(), byte < 2, "byte {byte}");
        }
    }

    #[test]
    fn domains_share_no_addresses() {
        let block = Block::leaf("ledger");
        assert!(
            block.clone().verify(Salt::default().of_domain(crate::Domain(1)), block.address(Salt::default())).is_err()
        );
    }

    #[test]
    fn addresses_are_a_format() {
        let hello = Block::leaf("hello").address(Salt::default()).to_string();
        assert_eq!(hello, "e4341f27c11f6db2de8d17684a8eaae0c159b63be1237041dc755dc1aca8d3e4");
        let block = Block { children: vec![CHILD], data: "ledger".into() };
        assert_eq!(
            block.address(Salt([1; 16])).to_string(),
            "1d7931ca9864356b0b1bfe898cb60396230998fc0a48b33258246ad31db2e65e"
        );
    }
}
