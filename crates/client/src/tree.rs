//! The format of a stream's pointer blocks, and the construction of its Merkle tree from its leaves.

use std::ops::Range;

use bytes::Bytes;
use gridvault_api::Root;
pub use gridvault_block::Child;
use gridvault_block::{Address, Block, ContentHash, Height, MAX_DATA_BYTES, MAX_HEIGHT, Salt, Subtree};

use crate::{Chunking, Error, Result};

/// A subtree, and where its bytes begin in its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub offset: u64,
    pub child: Child,
}

impl Part {
    /// The whole tree under `root`. A root does not record its tree's height, so the maximum is assumed.
    pub(crate) fn top(root: &Root) -> Self {
        let subtree = Subtree { height: Height(MAX_HEIGHT), bytes: root.bytes };
        Self { offset: 0, child: Child { address: root.address, subtree } }
    }

    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.child.subtree.bytes
    }

    pub(crate) fn is_leaf(&self) -> bool {
        self.child.subtree.height.is_leaf()
    }

    pub(crate) fn overlaps(&self, range: &Range<u64>) -> bool {
        self.offset.max(range.start) < self.range().end.min(range.end)
    }

    /// The children of this part, given its pointer block.
    pub(crate) fn children(&self, block: &Block) -> Result<Vec<Self>> {
        let mut end = self.offset;
        let place = |child: Child| {
            end += child.subtree.bytes;
            Self { offset: end - child.subtree.bytes, child }
        };
        Ok(children_of(self.child, block)?.iter().copied().map(place).collect())
    }

    /// The bytes of this leaf that lie within `range` of the stream, given its block.
    pub(crate) fn data_within(&self, block: &Block, range: &Range<u64>) -> Result<Bytes> {
        let length = self.child.subtree.bytes;
        if !block.children.is_empty() || block.data.len() as u64 != length {
            return Err(not_as_described(self.child.address));
        }
        let [start, end] = [range.start, range.end].map(|place| place.saturating_sub(self.offset).min(length) as usize);
        Ok(block.data.slice(start..end))
    }
}

pub(crate) fn not_as_described(address: Address) -> Error {
    Error::Broken(format!("block {address} is not what its parent describes"))
}

/// A stream's pointer blocks have no data.
pub(crate) fn is_of_a_stream(block: &Block) -> bool {
    block.children.is_empty() || block.data.is_empty()
}

/// A pointer block's children that are parts of the stream, and its list if it has one.
pub(crate) fn split_list(children: &[Child]) -> (&[Child], Option<Child>) {
    match children {
        [parts @ .., list] if list.subtree == Subtree::LIST => (parts, Some(*list)),
        parts => (parts, None),
    }
}

/// Checks a pointer block's children against the height and size that `parent` declares.
///
/// The block may be hostile, and so may the grid that stored it. Heights must decrease and no child may be empty, so a
/// walk always ends, and does a bounded amount of work for each byte that it returns.
fn children_of(parent: Child, block: &Block) -> Result<&[Child]> {
    let broken = |what| Error::Broken(format!("pointer block {} {what}", parent.address));
    if block.children.is_empty() || !block.data.is_empty() {
        return Err(broken("is not one"));
    }
    let (children, mut total) = (split_list(&block.children).0, 0u128);
    for Subtree { height, bytes } in children.iter().map(|child| child.subtree) {
        if height.level() >= parent.subtree.height.level().min(MAX_HEIGHT) {
            return Err(broken("has a child that is no lower than itself"));
        }
        if bytes == 0 || (height.is_leaf() && bytes > MAX_DATA_BYTES as u64) {
            return Err(broken("has a child of an impossible size"));
        }
        total += u128::from(bytes);
    }
    if total != u128::from(parent.subtree.bytes) {
        return Err(broken("has sizes that do not add up"));
    }
    Ok(children)
}

/// A pointer block that has just been completed, with the value that was pushed along with each child.
pub(crate) struct Pointer<T> {
    pub itself: Child,
    pub children: Vec<T>,
}

/// Builds a tree from the left. It keeps only the right edge: at each height, the blocks that have no parent yet.
pub(crate) struct Builder<T> {
    chunking: Chunking,
    salt: Salt,
    edge: Vec<Vec<(Child, T)>>,
}

/// The result of [`Builder::close`].
pub(crate) enum Closing<T> {
    /// A pointer block was completed. Push it, and call `close` again.
    Pointer(Pointer<T>),
    Top(T),
    Empty,
}

impl<T> Builder<T> {
    pub fn new(chunking: Chunking, salt: Salt) -> Self {
        Self { chunking, salt, edge: Vec::new() }
    }

    /// Adds a block, which is grouped by `hash`. If that completes a pointer block, the caller must push that one next.
    pub fn push(&mut self, child: Child, hash: ContentHash, companion: T) -> Option<Pointer<T>> {
        let height = usize::from(child.subtree.height.level());
        self.edge.resize_with(self.edge.len().max(height + 1), Vec::new);
        self.edge[height].push((child, companion));
        self.chunking.ends_pointer(self.edge[height].len(), hash).then(|| self.complete(height))
    }

    /// Completes the lowest unfinished pointer block under `height`. Call this until it returns `None` before pushing a
    /// block of that height.
    pub fn close_below(&mut self, height: u8) -> Option<Pointer<T>> {
        let lowest = self.edge.iter().take(height.into()).position(|blocks| !blocks.is_empty())?;
        Some(self.complete(lowest))
    }

    /// Takes one step in finishing the tree, once the last leaf has been pushed.
    pub fn close(&mut self) -> Closing<T> {
        let Some(lowest) = self.edge.iter().position(|blocks| !blocks.is_empty()) else { return Closing::Empty };
        if self.edge.iter().map(Vec::len).sum::<usize>() == 1
            && let Some((_, top)) = self.edge[lowest].pop()
        {
            return Closing::Top(top);
        }
        Closing::Pointer(self.complete(lowest))
    }

    fn complete(&mut self, height: usize) -> Pointer<T> {
        let (described, children): (Vec<Child>, _) = std::mem::take(&mut self.edge[height]).into_iter().unzip();
        let bytes = described.iter().map(|child| child.subtree.bytes).sum();
        let itself = Child {
            address: Address::of(self.salt, &described, &[]),
            subtree: Subtree { height: Height::over(&described), bytes },
        };
        Pointer { itself, children }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leaf(number: u32) -> Child {
        let address = Address::of(Salt::default(), &[], &number.to_le_bytes());
        Child { address, subtree: Subtree::leaf(4) }
    }

    /// Every pointer block with its number of children. The last is the top.
    fn pointers(chunking: Chunking, leaves: impl IntoIterator<Item = u32>) -> Vec<(Child, usize)> {
        let (mut builder, mut pointers) = (Builder::new(chunking, Salt::default()), Vec::new());
        let mut leaves = leaves.into_iter();
        loop {
            let mut completed = match leaves.next() {
                Some(number) => builder.push(leaf(number), leaf(number).address.hash(), ()),
                None => match builder.close() {
                    Closing::Pointer(pointer) => Some(pointer),
                    Closing::Top(()) | Closing::Empty => return pointers,
                },
            };
            while let Some(pointer) = completed {
                pointers.push((pointer.itself, pointer.children.len()));
                completed = builder.push(pointer.itself, pointer.itself.address.hash(), ());
            }
        }
    }

    #[test]
    fn trees_are_a_format() {
        let pointers = pointers(Chunking::STANDARD, 0..400);
        assert_eq!(
            pointers.iter().map(|(_, children)| *children).collect::<Vec<_>>(),
            [52, 46, 86, 54, 50, 56, 47, 9, 8]
        );
        assert_eq!(
            pointers.last().unwrap().0.address.to_string(),
            "266db500674b69eb531252fe827f0622a9fdf5c121604a1343dbe5791a9e411c"
        );
    }

    #[test]
    fn identical_children_still_make_a_low_tree() {
        for number in 0..50 {
            let (top, _) = *pointers(Chunking::new(16, 2), [number; 1024]).last().unwrap();
            assert_eq!(top.subtree, Subtree { height: Height(10), bytes: 4096 });
        }
    }

    #[test]
    fn an_insertion_changes_about_one_path() {
        let old = pointers(Chunking::STANDARD, 0..20_000);
        let new = pointers(Chunking::STANDARD, (0..9_000).chain([u32::MAX]).chain(9_000..20_000));
        assert!((330..400).contains(&old.len()));
        assert!(new.iter().filter(|pointer| !old.contains(pointer)).count() <= 5);
    }

    #[test]
    fn a_pointer_block_that_lies_is_refused() {
        let child = |height, bytes| Child { subtree: Subtree { height: Height(height), bytes }, ..leaf(0) };
        let pointer_block = |children: &[Child]| Block { children: children.to_vec(), data: Bytes::new() };
        let honest = [child(0, 4), child(1, 6)];
        assert_eq!(children_of(child(2, 10), &pointer_block(&honest)).unwrap(), honest);
        for block in [
            pointer_block(&[child(0, 4), child(1, 7)]),
            pointer_block(&[child(0, 4), child(2, 6)]),
            pointer_block(&[child(0, 10), child(0, 0)]),
            pointer_block(&[child(1, u64::MAX), child(1, 11)]),
            Block { data: "a folder".into(), ..pointer_block(&honest) },
            Block::leaf(""),
            Block::leaf("ten bytes."),
        ] {
            assert!(matches!(children_of(child(2, 10), &block), Err(Error::Broken(_))), "{block:?}");
        }
    }
}
