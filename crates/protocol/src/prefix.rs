//! An address prefix: the leading bits that say which supernode a block or a key belongs to.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use gridvault_block::{Address, Home};
use serde::{Deserialize, Serialize};

use crate::rows::leading;

/// Sorts as a walk of the prefix tree does: a parent, then all under its `0` child, then all under its `1` child.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Prefix {
    /// From the top bit down; the rest are zero.
    bits: u64,
    length: u8,
}

impl Prefix {
    /// The 16 bits of a home, and 31 of the hash. A client chooses the home for free, but must try two billion contents
    /// for each block that it wants in a supernode that cannot split.
    pub const MAX_LENGTH: u8 = 47;
    /// The empty prefix, which every address has.
    pub const ALL: Self = Self { bits: 0, length: 0 };

    /// The longest prefix of `address`.
    pub fn of(address: &Address) -> Self {
        Self { bits: leading(address), length: 64 }.shortened(Self::MAX_LENGTH)
    }

    pub fn length(self) -> u8 {
        self.length
    }

    /// The fraction of the address space that has this prefix.
    pub fn share(self) -> f64 {
        1.0 / (1u64 << self.length) as f64
    }

    pub fn children(self) -> Option<[Self; 2]> {
        let child = |bit: u64| Self { bits: self.bits | bit << (63 - self.length), length: self.length + 1 };
        (self.length < Self::MAX_LENGTH).then(|| [child(0), child(1)])
    }

    /// This prefix, its parent, and so on up to [`Self::ALL`]. Unrelated to [`crate::lineage`], a map's ancestry.
    pub fn lineage(self) -> impl Iterator<Item = Self> {
        (0..=self.length).rev().map(move |length| self.shortened(length))
    }

    /// Halves the prefix `halvings` times, or as often as it can be halved.
    pub fn parts(self, halvings: u32) -> Vec<Self> {
        let halves = |part: Self| part.children().map_or(vec![part], Vec::from);
        (0..halvings).fold(vec![self], |parts, _| parts.into_iter().flat_map(halves).collect())
    }

    pub fn contains(self, address: &Address) -> bool {
        self.covers(Self::of(address))
    }

    /// Whether `other` is this prefix or lies under it.
    pub fn covers(self, other: Self) -> bool {
        other.length >= self.length && other.shortened(self.length) == self
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.covers(other) || other.covers(self)
    }

    pub fn addresses(self) -> RangeInclusive<Address> {
        let address = |leading: u64, rest: u8| {
            let mut bytes = [rest; 32];
            bytes[..8].copy_from_slice(&leading.to_be_bytes());
            Address(bytes)
        };
        address(self.bits, 0)..=address(self.bits | u64::MAX >> self.length, 0xff)
    }

    /// The homes that have some address with this prefix.
    pub fn homes(self) -> RangeInclusive<Home> {
        self.addresses().start().home()..=self.addresses().end().home()
    }

    pub(crate) fn shortened(self, length: u8) -> Self {
        Self { bits: self.bits & !(u64::MAX >> length), length }
    }
}

/// As a number, a prefix is a one followed by its bits.
impl From<Prefix> for u64 {
    fn from(prefix: Prefix) -> u64 {
        1 << prefix.length | prefix.bits.unbounded_shr(64 - u32::from(prefix.length))
    }
}

impl TryFrom<u64> for Prefix {
    type Error = NotAPrefix;

    fn try_from(number: u64) -> Result<Self, NotAPrefix> {
        let length = number.checked_ilog2().filter(|length| *length <= Self::MAX_LENGTH.into()).ok_or(NotAPrefix)?;
        Ok(Self { bits: number.unbounded_shl(64 - length), length: length as u8 })
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a prefix is at most 47 zeros and ones")]
pub struct NotAPrefix;

impl FromStr for Prefix {
    type Err = NotAPrefix;

    fn from_str(bits: &str) -> Result<Self, NotAPrefix> {
        u64::from_str_radix(&format!("1{bits}"), 2).map_err(|_| NotAPrefix)?.try_into()
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{:b}", u64::from(*self))[1..])
    }
}

impl fmt::Debug for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self}*")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn prefix(bits: &str) -> Prefix {
        bits.parse().unwrap()
    }

    #[test]
    fn a_prefix_is_written_as_its_bits() {
        for bits in ["", "0", "1", "0010", &"1".repeat(47)] {
            assert_eq!(prefix(bits).to_string(), bits);
        }
        assert!("2".parse::<Prefix>().is_err() && "0".repeat(48).parse::<Prefix>().is_err());
    }

    #[test]
    fn children_divide_their_parents_addresses() {
        let parent = prefix("01");
        let [low, high] = parent.children().unwrap();
        assert_eq!([low, high], [prefix("010"), prefix("011")]);
        assert_eq!(low.addresses().start(), parent.addresses().start());
        assert_eq!(high.addresses().end(), parent.addresses().end());
        assert!(low.contains(low.addresses().end()) && !low.contains(high.addresses().start()));
        assert!(parent.covers(high) && !high.covers(parent) && high.overlaps(parent) && !high.overlaps(low));
        assert_eq!(high.lineage().collect::<Vec<_>>(), [high, parent, prefix("0"), Prefix::ALL]);
    }
}
