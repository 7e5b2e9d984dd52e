//! Shows that parts of two streams are equal without reading their data.

use std::ops::Range;

use super::{
    TreeReader,
    walk::{Step, TreeWalk, Visit},
};
use crate::{Error, Part, Result, session::Session};

impl TreeReader {
    /// Whether `range` of this stream lies in the very leaves that `other` has from `other_start` on, at the same places in
    /// them. If not, the bytes may be equal all the same.
    pub async fn shares(&self, range: Range<u64>, other: &Self, other_start: u64) -> Result<bool> {
        let other_range = other_start..other_start + (range.end - range.start);
        let (mut ours, mut others) = (Cursor::new(self, range.clone())?, Cursor::new(other, other_range)?);
        let mut offset = range.start;
        while offset < range.end {
            let (own, theirs, other_offset) =
                (ours.next().await?, others.next().await?, other_start + (offset - range.start));
            if (own.child.address, offset - own.offset) != (theirs.child.address, other_offset - theirs.offset) {
                return Ok(false);
            }
            offset = own.range().end;
        }
        Ok(true)
    }
}

/// The leaves of a range, one at a time.
struct Cursor {
    session: Session,
    walk: TreeWalk,
    range: Range<u64>,
    visits: std::vec::IntoIter<Visit>,
}

impl Cursor {
    fn new(reader: &TreeReader, range: Range<u64>) -> Result<Self> {
        let session = Session::new(reader.client.as_ref().map_err(Clone::clone)?);
        Ok(Self { session, walk: reader.walk(), range, visits: Vec::new().into_iter() })
    }

    async fn next(&mut self) -> Result<Part> {
        loop {
            if let Some(leaf) = self.visits.find(|visit| visit.part.is_leaf()) {
                return Ok(leaf.part);
            }
            let choose = |part: &Part| Step::to_leaves(part, part.overlaps(&self.range));
            self.visits = self.walk.next(&self.session, choose).await?.ok_or(Error::NotAStream)?.into_iter();
        }
    }
}
