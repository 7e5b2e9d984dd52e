//! A locality hint that lets the grid store the blocks of one stream together.

use serde::{Deserialize, Serialize};

use crate::Address;

/// Where in which stream a block was first seen. Blocks whose origins are close are likely to be read together, so the
/// grid lays them side by side.
///
/// All streams lie on one line of 16 PiB, each from a point that its name decides. It is only a hint: a wrong one, or
/// two streams that overlap, costs seeks and nothing else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin(#[serde(with = "postcard::fixint::le")] pub u32);

impl Origin {
    /// About the leaves of one pointer block.
    const STEP_BYTES: u64 = 4 << 20;

    /// The origin of the first byte of the stream whose name has this hash.
    pub fn of_stream(name: Address) -> Self {
        let [.., a, b, c, d] = name.0;
        Self(u32::from_le_bytes([a, b, c, d]))
    }

    /// The origin of the position `bytes` later in the same stream.
    pub fn after(self, bytes: u64) -> Self {
        Self(self.0.wrapping_add((bytes / Self::STEP_BYTES) as u32))
    }

    /// Whether the two are within some gigabytes of each other, and so most likely of one stream.
    pub fn is_near(self, other: Self) -> bool {
        (self.0.wrapping_sub(other.0) as i32).unsigned_abs() < 1 << 14
    }
}
