//! Finds the subtrees that hold given byte ranges of a stored stream, so that a new stream can reuse them without
//! reading their data.

use std::{collections::BTreeMap, ops::Range};

use gridvault_api::Root;
use gridvault_block::{Address, Salt};

use crate::{
    Client, Error, Result,
    get::{
        fetch::read,
        leaves::listed_ids,
        walk::{Step, TreeWalk, ranges_over},
    },
    sealer::{LeafId, Made, Payload},
    session::Session,
    tree::{Child, Part},
};

const LISTS_AT_ONCE: usize = 256;

impl Client {
    /// Returns the fewest subtrees that hold `ranges`, in order. Only a leaf may extend beyond the ranges. Leaves are
    /// not read, unless the whole stream is one leaf.
    ///
    /// The ranges must be sorted, with gaps between them.
    pub async fn subtrees_for_ranges(&self, root: &Root, ranges: &[Range<u64>]) -> Result<Vec<Part>> {
        self.unseal(root)?;
        let (session, mut walk, mut parts) = (Session::leaving_packed(self), TreeWalk::of(root), Vec::new());
        let choose = |part: &Part| match ranges_over(ranges, part) {
            [range] if range.start <= part.offset && part.range().end <= range.end => Step::Take,
            over => Step::to_leaves(part, over.iter().any(|range| !range.is_empty())),
        };
        let is_wanted = !ranges_over(ranges, &Part::top(root)).is_empty();
        while is_wanted && let Some(visits) = walk.next(&session, choose).await? {
            parts.extend(visits.into_iter().filter(|it| it.block.is_none() || it.part.is_leaf()).map(|it| it.part));
        }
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
    max_pointers: usize,
) -> Result<Vec<Part>> {
    session.client.unseal(root)?;
    let (session, mut walk, mut leaves) = (Session::leaving_packed(&session.client), TreeWalk::of(root), Vec::new());
    let (mut leaf_count, mut pointer_count) = (0, 0);
    while Part::top(root).overlaps(&range) {
        let choose = |part: &Part| {
            *(if part.is_leaf() { &mut leaf_count } else { &mut pointer_count }) += usize::from(part.overlaps(&range));
            Step::to_leaves(part, part.overlaps(&range))
        };
        let Some(visits) = walk.next(&session, choose).await? else { break };
        leaves.extend(visits.into_iter().map(|visit| visit.part).filter(Part::is_leaf));
        if leaf_count > max_leaves || pointer_count > max_pointers {
            return Err(Error::NotAStream);
        }
    }
    Ok(leaves)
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
    for lists in lists.chunks(LISTS_AT_ONCE) {
        for list in read(session, salt, &Vec::from_iter(lists.iter().map(|list| (list.address, None)))).await? {
            let ids = packer.open_list(&list.data).map_err(|bad| Error::Broken(format!("a list {bad}")))?;
            all.push(ids.into_iter().map(|id| id.map(LeafId)).collect());
        }
    }
    Ok(all)
}

/// The ids that the version lists for the leaves in `range` and beside it, by their addresses.
pub(crate) async fn ids_in(client: &Client, root: &Root, range: Range<u64>) -> Result<BTreeMap<Address, LeafId>> {
    client.unseal(root)?;
    let (session, mut walk, mut ids) = (Session::leaving_packed(client), TreeWalk::of(root), BTreeMap::new());
    while let Some(visits) = walk.next(&session, |part| Step::to_pointers(part, || part.overlaps(&range))).await? {
        ids.extend(listed_ids(&session, root.salt, &visits).await?);
    }
    Ok(ids)
}
