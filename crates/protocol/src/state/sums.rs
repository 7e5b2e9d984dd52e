//! Running totals of a supernode's blocks, for each container and overall.
//!
//! The index keeps them in step with its entries. Only a split has to count them again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Entry;
use crate::{
    erasure::CHECKSUM_BYTES,
    manifest::{ContainerId, Location},
    usage::{Amounts, Tally},
};

/// The totals of one container. Sizes are those of one peer's file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Container {
    /// A peer whose file is this long has a fragment of each of its blocks that is not damaged.
    pub length: u32,
    pub live_bytes: u32,
    pub blocks: u32,
}

impl Container {
    /// Whether any of its live blocks has data. If none has, repair can make its files again from nothing.
    pub fn has_data(&self) -> bool {
        u64::from(self.live_bytes) > u64::from(self.blocks) * CHECKSUM_BYTES as u64
    }

    pub(super) fn add_block(&mut self, location: Location) {
        self.blocks = self.blocks.saturating_add(1);
        self.live_bytes = self.live_bytes.saturating_add(location.payload.share_bytes());
    }

    pub(super) fn remove_block(&mut self, location: Location) {
        self.blocks = self.blocks.saturating_sub(1);
        self.live_bytes = self.live_bytes.saturating_sub(location.payload.share_bytes());
    }

    fn absorb(&mut self, more: Self) {
        self.blocks = self.blocks.saturating_add(more.blocks);
        self.live_bytes = self.live_bytes.saturating_add(more.live_bytes);
    }

    pub fn garbage_bytes(&self) -> u32 {
        self.length.saturating_sub(self.live_bytes)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sums {
    pub compressed_bytes: u64,
    /// The condemned bytes now, and after the pending round result has taken effect.
    condemned_bytes: [u64; 2],
    pub blocks: u64,
    /// The number of children of all pointer blocks, counting repeats.
    pub children: u64,
}

impl Sums {
    fn of(entry: &Entry) -> Self {
        let compressed_bytes = entry.location.payload.compressed_bytes.into();
        let condemned_bytes = [entry.ref_count, entry.next_ref_count()]
            .map(|ref_count| ref_count.condemned.map_or(0, |_| compressed_bytes));
        Self { compressed_bytes, condemned_bytes, blocks: 1, children: entry.shape.children.into() }
    }

    pub fn condemned_bytes(&self) -> u64 {
        self.condemned_bytes[0]
    }

    pub fn add(&mut self, entry: &Entry) {
        self.combine(Self::of(entry), u64::saturating_add);
    }

    pub fn subtract(&mut self, entry: &Entry) {
        self.combine(Self::of(entry), u64::saturating_sub);
    }

    /// Puts the pending round result into effect.
    pub fn advance(&mut self) {
        self.condemned_bytes[0] = self.condemned_bytes[1];
    }

    fn combine(&mut self, other: Self, by: impl Fn(u64, u64) -> u64) {
        self.compressed_bytes = by(self.compressed_bytes, other.compressed_bytes);
        self.condemned_bytes = [0, 1].map(|when| by(self.condemned_bytes[when], other.condemned_bytes[when]));
        self.blocks = by(self.blocks, other.blocks);
        self.children = by(self.children, other.children);
    }
}

/// All of the sums, for the blocks under some prefix.
#[derive(Default)]
pub struct Recount {
    /// The containers' totals. Their lengths are not filled in.
    pub(super) containers: BTreeMap<ContainerId, Container>,
    pub(super) sums: Sums,
    pub(super) usage: Tally,
    /// Some of the blocks have a round result waiting.
    pub(super) has_round_result: bool,
}

impl Recount {
    pub(super) fn add(&mut self, entry: &Entry) {
        self.containers.entry(entry.location.container).or_default().add_block(entry.location);
        self.sums.add(entry);
        self.usage.add(entry.shape.domain, Amounts::of_block(entry));
        self.has_round_result |= entry.round_result.is_some();
    }

    pub fn and(mut self, Self { containers, sums, usage, has_round_result }: Self) -> Self {
        for (id, more) in containers {
            self.containers.entry(id).and_modify(|container| container.absorb(more)).or_insert(more);
        }
        self.sums.combine(sums, u64::saturating_add);
        self.usage.absorb(&usage);
        self.has_round_result |= has_round_result;
        self
    }
}
