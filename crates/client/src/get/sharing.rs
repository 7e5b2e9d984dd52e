//! Shows that parts of two streams are equal without reading their data.

use std::ops::Range;

use super::{TreeReader, fetch::wanted};
use crate::{Error, Part, Result, session::Session};

impl TreeReader {
    /// Whether `range` of this stream lies in the very leaves that `other` has from `other_start` on, at the same places in
    /// them. If not, the bytes may be equal all the same.
    pub async fn shares(&self, range: Range<u64>, other: &Self, other_start: u64) -> Result<bool> {
        let (mut offset, mut own_leaves, mut other_leaves) = (range.start, Vec::new(), Vec::new());
        while offset < range.end {
            let other_offset = other_start + (offset - range.start);
            let own = self.leaf_at(offset, &mut own_leaves).await?;
            let theirs = other.leaf_at(other_offset, &mut other_leaves).await?;
            if (own.child.address, offset - own.offset) != (theirs.child.address, other_offset - theirs.offset) {
                return Ok(false);
            }
            offset = own.range().end;
        }
        Ok(true)
    }

    /// `siblings` keeps the parts beside the leaf from one call to the next.
    async fn leaf_at(&self, offset: u64, siblings: &mut Vec<Part>) -> Result<Part> {
        let among = |parts: &[Part]| parts.iter().find(|part| part.range().contains(&offset)).copied();
        if let Some(leaf) = among(siblings).filter(Part::is_leaf) {
            return Ok(leaf);
        }
        let (session, mut part) = (Session::new(&self.client.clone()?), self.top);
        loop {
            let block = self.cache.read(&session, self.salt, &wanted([&part])).await?.swap_remove(0);
            // Only the top's block tells whether the top is a leaf.
            if part == self.top && block.children.is_empty() {
                return Ok(part);
            }
            *siblings = part.children(&block)?;
            part = among(siblings).ok_or(Error::NotAStream)?;
            if part.is_leaf() {
                return Ok(part);
            }
        }
    }
}
