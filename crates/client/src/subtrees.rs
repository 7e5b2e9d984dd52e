//! Finds the subtrees that hold given byte ranges of a stored stream, so that a new stream can reuse them without
//! reading their data.

use std::{collections::BTreeMap, ops::Range};

use gridvault_api::Root;
use gridvault_block::{Address, Compressed, Salt, Subtree};

use crate::{
    Client, Error, Result,
    get::fetch::{read, wanted},
    sealer::{LeafId, Made, Payload},
    session::Session,
    tree::{Child, Part, is_of_a_stream, split_list},
};

const POINTERS_AT_ONCE: usize = 256;

impl Client {
    /// Returns the fewest subtrees that hold `ranges`, in order. Only a leaf may extend beyond the ranges. Leaves are
    /// not read, unless the whole stream is one leaf.
    ///
    /// The ranges must be sorted, with gaps between them.
    pub async fn subtrees_for_ranges(&self, root: &Root, ranges: &[Range<u64>]) -> Result<Vec<Part>> {
        self.unseal(root)?;
        let session = Session::leaving_packed(self);
        let first_after = |offset| ranges.get(ranges.partition_point(|range| range.end <= offset));
        let top = Part::top(root);
        let (mut parts, mut unread) = (Vec::new(), vec![top]);
        unread.retain(|_| first_after(0).is_some_and(|range| range.start < root.bytes));
        while !unread.is_empty() {
            let pointers = unread.split_off(unread.len().saturating_sub(POINTERS_AT_ONCE));
            for (pointer, block) in pointers.iter().zip(read(&session, root.salt, &wanted(&pointers)).await?) {
                let children = match *pointer == top {
                    // It has been verified, and not as a plain block, so it is a packed leaf.
                    true if block.address(root.salt).hash() != root.address.hash() => {
                        let subtree = Subtree::of_block(&Compressed::packed(block.data), &block.children);
                        let subtree = subtree.ok().filter(|it| it.bytes == root.bytes).ok_or(Error::NotAStream)?;
                        vec![Part { child: Child { subtree, ..top.child }, ..top }]
                    }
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

/// The data of `list`, unless one of its `leaves` is lost, or they give another list.
pub(crate) async fn remake_list(
    session: &Session,
    salt: Salt,
    leaves: &[Child],
    list: Child,
) -> Result<Option<Payload>> {
    let (sealer, mut ids) = (session.client.sealer(salt), Vec::new());
    for leaves in leaves.chunks(session.client.options.chunking.mean_children()) {
        let wanted = Vec::from_iter(leaves.iter().map(|leaf| (leaf.address, Some(leaf.subtree.bytes))));
        match read(session, salt, &wanted).await {
            Err(Error::Broken(_)) => return Ok(None),
            blocks => ids.extend(blocks?.iter().map(|it| Some(sealer.id(&it.data)))),
        }
    }
    let Made { child, payload } = sealer.list(ids.into_iter());
    Ok((child.address.hash() == list.address.hash()).then_some(payload))
}

/// The ids in each of `lists`. The session must leave packed leaves as they are.
pub(crate) async fn read_lists(session: &Session, salt: Salt, lists: &[Child]) -> Result<Vec<Vec<Option<LeafId>>>> {
    let (packer, mut all) = (session.client.packer(salt), Vec::new());
    for lists in lists.chunks(POINTERS_AT_ONCE) {
        for list in read(session, salt, &Vec::from_iter(lists.iter().map(|list| (list.address, None)))).await? {
            let ids = packer.open_list(&list.data).map_err(|bad| Error::Broken(format!("a list {bad}")))?;
            all.push(ids.into_iter().map(|id| id.map(LeafId)).collect());
        }
    }
    Ok(all)
}

/// The ids of most of the sealed leaves in `range`, by their addresses.
pub(crate) async fn ids_in(client: &Client, root: &Root, range: Range<u64>) -> Result<BTreeMap<Address, LeafId>> {
    let (session, mut ids) = (Session::leaving_packed(client), BTreeMap::new());
    let mut unread = client.subtrees_for_ranges(root, &[range]).await?;
    unread.retain(|part| !part.is_leaf());
    while !unread.is_empty() {
        let pointers = unread.split_off(unread.len().saturating_sub(POINTERS_AT_ONCE));
        let blocks = read(&session, root.salt, &wanted(&pointers)).await?;
        for (pointer, block) in pointers.iter().zip(&blocks) {
            unread.extend(pointer.children(block)?.into_iter().filter(|part| !part.is_leaf()));
        }
        let (lists, parents): (Vec<_>, Vec<_>) =
            blocks.iter().filter_map(|it| Some((split_list(&it.children).1?, it))).unzip();
        for (list, parent) in read_lists(&session, root.salt, &lists).await?.into_iter().zip(parents) {
            ids.extend(parent.children.iter().zip(list).filter_map(|(leaf, id)| Some((leaf.address, id?))));
        }
    }
    Ok(ids)
}
