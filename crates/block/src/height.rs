//! A block's place in a tree: the byte that its receipt and its parent state, and the rules by which the grid computes it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BadBlock, Child, Codec, Compressed, Header, MAX_BASES, MAX_CHILDREN, MAX_DEPTH, MAX_HEIGHT};

const PACKED: u8 = 128;
const OVER_DELTAS: u8 = 64;

/// Says what kind of block this is, and how much lies beneath it.
///
/// | Block | Byte |
/// |---|---|
/// | A plain leaf | 0 |
/// | A pointer block | Its level, plus 64 if a delta lies beneath it |
/// | A packed leaf | 128 plus its depth |
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Height(pub u8);

impl Height {
    /// A plain leaf, whose data is its content.
    pub const LEAF: Self = Self(0);

    pub const fn packed(depth: u8) -> Self {
        Self(PACKED | depth)
    }

    /// That of a pointer block.
    pub fn over(children: &[Child]) -> Self {
        let heights = || children.iter().map(|child| child.subtree.height);
        let level = heights().map(Self::level).max().unwrap_or(0) + 1;
        Self(level | if heights().any(Self::has_deltas) { OVER_DELTAS } else { 0 })
    }

    /// Whether the block is a piece of a stream, or a list. A delta is a leaf that has children.
    pub fn is_leaf(self) -> bool {
        self.level() == 0
    }

    pub fn is_packed(self) -> bool {
        self.0 & PACKED != 0
    }

    /// Whether the block needs others, as a pointer block and a delta do.
    pub fn has_children(self) -> bool {
        self.0 & !PACKED != 0
    }

    /// Whether the block is a delta, or has one beneath it.
    pub fn has_deltas(self) -> bool {
        if self.is_packed() { self.has_children() } else { self.0 & OVER_DELTAS != 0 }
    }

    /// The most pointer blocks on a path from here to a leaf.
    pub fn level(self) -> u8 {
        if self.is_packed() { 0 } else { self.0 & !OVER_DELTAS }
    }

    /// For a leaf, the most deltas on a path from it to a whole leaf.
    pub fn depth(self) -> u8 {
        if self.is_packed() { self.0 & !PACKED } else { 0 }
    }
}

impl fmt::Debug for Height {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The height and size of the tree under a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtree {
    pub height: Height,
    /// The total content of the leaves. A leaf counts once for each reference to it. Pointer blocks' data and deltas'
    /// bases do not count.
    pub bytes: u64,
}

impl Subtree {
    /// That of a list: a packed leaf that holds the ids of its siblings, and no part of the stream.
    pub const LIST: Self = Self { height: Height::packed(0), bytes: 0 };

    /// That of a plain leaf.
    pub const fn leaf(bytes: u64) -> Self {
        Self { height: Height::LEAF, bytes }
    }

    /// The subtree of a block as it is sent. Fails if the tree would break a rule.
    pub fn of_block(compressed: &Compressed, children: &[Child]) -> Result<Self, BadBlock> {
        match compressed.codec {
            Codec::Raw | Codec::Zstd => Self::of(compressed.data_bytes as usize, children),
            Codec::Packed => Self::of_packed(Header::read(&compressed.bytes)?, children),
        }
    }

    /// The same for a block that is not packed, and has this much data.
    pub fn of(data_bytes: usize, children: &[Child]) -> Result<Self, BadBlock> {
        let Some((last, others)) = children.split_last() else { return Ok(Self::leaf(data_bytes as u64)) };
        if children.len() > MAX_CHILDREN {
            return Err(BadBlock::TooManyChildren(children.len()));
        }
        let height = Height::over(children);
        if children.iter().any(|child| child.subtree.height.level() >= MAX_HEIGHT) {
            return Err(BadBlock::TooHigh);
        }
        // A list over plain leaves would be the one packed block of a tree that its top gives no sign of.
        if others.iter().any(|child| child.subtree == Self::LIST)
            || (last.subtree == Self::LIST && !others.iter().any(|child| child.subtree.height.is_packed()))
        {
            return Err(BadBlock::BadlyPacked("is a list, and must be the last child after packed leaves"));
        }
        let bytes = children.iter().try_fold(0u64, |sum, child| sum.checked_add(child.subtree.bytes));
        Ok(Self { height, bytes: bytes.ok_or(BadBlock::TreeTooLarge)? })
    }

    fn of_packed(header: Header, bases: &[Child]) -> Result<Self, BadBlock> {
        let depth = bases.iter().map(|base| base.subtree.height.depth() + 1).max().unwrap_or(0);
        let broken_rule = if bases.len() > MAX_BASES {
            "has more than 16 bases"
        } else if depth > MAX_DEPTH {
            "ends a chain of more than 8 deltas"
        } else if bases.iter().any(|base| !base.subtree.height.is_leaf() || base.subtree.bytes == 0) {
            "has a base that is no piece of a stream"
        } else if header.is_list() && depth > 0 {
            "is a list, and has bases"
        } else if !header.is_list() && !header.is_sealed && depth == 0 {
            "is neither sealed nor a delta, and must be sent as a plain leaf"
        } else {
            return Ok(Self { height: Height::packed(depth), bytes: header.bytes.into() });
        };
        Err(BadBlock::BadlyPacked(broken_rule))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Address;

    fn child(height: u8, bytes: u64) -> Child {
        Child { address: Address([1; 32]), subtree: Subtree { height: Height(height), bytes } }
    }

    #[test]
    fn a_delta_shows_in_every_height_above_it_and_its_bases_add_no_bytes() {
        let delta = Subtree::of_packed(Header { is_sealed: false, bytes: 7 }, &[child(0, 50), child(130, 60)]);
        assert_eq!(delta, Ok(child(131, 7).subtree));
        assert_eq!(Subtree::of(0, &[child(0, 1), child(131, 7), child(128, 0)]), Ok(child(65, 8).subtree));
        assert_eq!(Subtree::of(0, &[child(65, 8), child(2, 1)]), Ok(child(67, 9).subtree));
        assert_eq!(Subtree::of(0, &[child(128, 7), child(128, 0)]), Ok(child(1, 7).subtree));
        assert_eq!(Subtree::of(0, &[child(64 + 32, 1)]), Err(BadBlock::TooHigh));
    }

    #[test]
    fn chains_and_lists_keep_to_their_rules() {
        let packed = |is_sealed, bytes, bases: &[Child]| Subtree::of_packed(Header { is_sealed, bytes }, bases);
        assert!(packed(true, 9, &[child(135, 1); 16]).is_ok());
        for refused in [
            packed(true, 9, &[child(136, 1)]),
            packed(true, 9, &[child(255, 1)]),
            packed(true, 9, &[child(0, 1); 17]),
            packed(true, 9, &[child(1, 1)]),
            packed(true, 9, &[child(128, 0)]),
            packed(true, 0, &[child(0, 1)]),
            packed(false, 9, &[]),
            Subtree::of(0, &[child(0, 1), child(128, 0)]),
            Subtree::of(0, &[child(128, 0)]),
            Subtree::of(0, &[child(128, 0), child(128, 1)]),
        ] {
            assert!(matches!(refused, Err(BadBlock::BadlyPacked(_))), "{refused:?}");
        }
    }
}
