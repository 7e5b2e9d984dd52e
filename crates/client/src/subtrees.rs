//! Finds the subtrees that hold given byte ranges of a stored stream, so that a new stream can reuse them without
//! reading their data.

use std::ops::Range;

use gridvault_api::Root;
use gridvault_block::Subtree;

use crate::{
    Client, Error, Result,
    get::fetch::{read, wanted},
    session::Session,
    tree::{Child, Part, is_of_a_stream},
};

const POINTERS_AT_ONCE: usize = 256;

impl Client {
    /// Returns the fewest subtrees that hold `ranges`, in order. Only a leaf may extend beyond the ranges. Leaves are
    /// not read, unless the whole stream is one leaf.
    ///
    /// The ranges must be sorted, with gaps between them.
    pub async fn subtrees_for_ranges(&self, root: &Root, ranges: &[Range<u64>]) -> Result<Vec<Part>> {
        let session = Session::new(self);
        let first_after = |offset| ranges.get(ranges.partition_point(|range| range.end <= offset));
        let top = Part::top(root);
        let (mut parts, mut unread) = (Vec::new(), vec![top]);
        unread.retain(|_| first_after(0).is_some_and(|range| range.start < root.bytes));
        while !unread.is_empty() {
            let pointers = unread.split_off(unread.len().saturating_sub(POINTERS_AT_ONCE));
            for (pointer, block) in pointers.iter().zip(read(&session, root.salt, &wanted(&pointers)).await?) {
                let children = match *pointer == top {
                    true if !is_of_a_stream(&block) => return Err(Error::NotAStream),
                    true if block.children.is_empty() && block.data.len() as u64 == root.bytes => {
                        let subtree = Subtree::leaf(root.bytes);
                        vec![Part { child: Child { subtree, ..top.child }, ..top }]
                    }
                    _ => pointer.children(&block)?,
                };
                for part in children {
                    let Some(range) = first_after(part.offset).filter(|range| part.overlaps(range)) else { continue };
                    let is_whole = part.is_leaf() || (range.start <= part.offset && part.range().end <= range.end);
                    if is_whole { &mut parts } else { &mut unread }.push(part);
                }
            }
        }
        parts.sort_by_key(|part| part.offset);
        Ok(parts)
    }
}

/// Returns the leaves that overlap `range`, in order. More than `max_leaves` mean that another program cut the stream.
pub(crate) async fn leaves_in(
    session: &Session,
    root: &Root,
    range: Range<u64>,
    max_leaves: usize,
) -> Result<Vec<Part>> {
    leaves_within(session, root, range, max_leaves, usize::MAX).await
}

/// Like [`leaves_in`], but also gives up on a range that has more than `max_pointers` pointer blocks.
pub(crate) async fn leaves_within(
    session: &Session,
    root: &Root,
    range: Range<u64>,
    max_leaves: usize,
    mut max_pointers: usize,
) -> Result<Vec<Part>> {
    let (mut unread, mut leaves) = (session.client.subtrees_for_ranges(root, &[range]).await?, Vec::new());
    loop {
        leaves.extend(unread.extract_if(.., |part| part.is_leaf()));
        if leaves.len() + unread.len() > max_leaves {
            return Err(Error::NotAStream);
        }
        let pointers = unread.split_off(unread.len().saturating_sub(POINTERS_AT_ONCE));
        if pointers.is_empty() {
            leaves.sort_by_key(|leaf| leaf.offset);
            return Ok(leaves);
        }
        max_pointers = max_pointers.checked_sub(pointers.len()).ok_or(Error::NotAStream)?;
        for (pointer, block) in pointers.iter().zip(read(session, root.salt, &wanted(&pointers)).await?) {
            unread.extend(pointer.children(&block)?);
        }
    }
}
