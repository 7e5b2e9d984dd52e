//! Finds the blocks that hold some bytes of a stored stream, so that a new stream can take them over unread.

use std::ops::Range;

use gridvault_api::Root;
use gridvault_block::{MAX_HEIGHT, Subtree};

use crate::{
    Client, Error, Result,
    get::fetch::read,
    session::Session,
    tree::{Child, children_of, is_of_a_stream},
};

const POINTERS_AT_ONCE: usize = 256;

/// A subtree, and where its bytes begin in its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub offset: u64,
    pub child: Child,
}

impl Part {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.child.subtree.bytes
    }
}

impl Client {
    /// The fewest parts that hold `ranges`, in order. Only a leaf may hold other bytes as well, and none is read.
    ///
    /// The ranges must be in order, with gaps between them.
    pub async fn cover(&self, root: &Root, ranges: &[Range<u64>]) -> Result<Vec<Part>> {
        let session = Session::new(self);
        let first_after = |offset| ranges.get(ranges.partition_point(|range| range.end <= offset));
        let top = Child { address: root.address, subtree: Subtree { height: MAX_HEIGHT, bytes: root.bytes } };
        let (mut parts, mut unread) = (Vec::new(), vec![Part { offset: 0, child: top }]);
        unread.retain(|_| first_after(0).is_some_and(|range| range.start < root.bytes));
        while !unread.is_empty() {
            let pointers = unread.split_off(unread.len().saturating_sub(POINTERS_AT_ONCE));
            let wanted: Vec<_> = pointers.iter().map(|pointer| (pointer.child.address, None)).collect();
            for (Part { mut offset, child }, block) in
                pointers.into_iter().zip(read(&session, root.domain, &wanted).await?)
            {
                let children = match child == top {
                    true if !is_of_a_stream(&block) => return Err(Error::NotAStream),
                    true if block.children.is_empty() && block.data.len() as u64 == root.bytes => {
                        vec![Child { subtree: Subtree { height: 0, bytes: root.bytes }, ..top }]
                    }
                    _ => children_of(child, &block)?,
                };
                for child in children {
                    let part = Part { offset, child };
                    offset = part.range().end;
                    let Some(range) = first_after(part.offset).filter(|range| range.start < offset) else { continue };
                    let is_whole = child.subtree.height == 0 || (range.start <= part.offset && offset <= range.end);
                    if is_whole { &mut parts } else { &mut unread }.push(part);
                }
            }
        }
        parts.sort_by_key(|part| part.offset);
        Ok(parts)
    }
}
