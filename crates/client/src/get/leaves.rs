//! Lists a version's leaves, so that local data can be compared with them without fetching any.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use gridvault_block::{Address, Child, Salt};
use parking_lot::Mutex;

use super::{
    TreeReader,
    walk::{Step, TreeWalk, Visit, ranges_over},
};
use crate::{
    Error, Part, Result,
    sealer::{LeafId, Sealer},
    session::Session,
    subtrees::read_lists,
    tree::split_list,
};

/// Leaves of zeros are recognized if their size is a multiple of this, as those of a hole are.
const PAGE_BYTES: u64 = 4096;

/// The leaves that overlap some ranges of a stream, in order.
pub struct Leaves {
    reader: TreeReader,
    walk: TreeWalk,
    ranges: gridvault_api::Result<Vec<Range<u64>>>,
}

#[derive(Clone)]
pub struct Leaf {
    pub part: Part,
    id: Option<LeafId>,
    names: Arc<Names>,
}

/// Names content as the version's writer did.
pub(super) struct Names {
    sealer: Sealer,
    /// By the number of zeros.
    of_zeros: Mutex<BTreeMap<u64, LeafId>>,
}

impl Leaf {
    /// Whether the leaf has exactly this content. It says no for a delta whose hash the version does not record.
    pub fn holds(&self, content: &[u8]) -> bool {
        let sealer = &self.names.sealer;
        let gives_its_block = || sealer.remake(self.part.child, content.to_vec().into()).is_some();
        content.len() as u64 == self.part.child.subtree.bytes
            && self.id.map_or_else(gives_its_block, |id| id == sealer.id(content))
    }

    /// Like [`Self::holds`] for zeros, without hashing them for each leaf. It says no unless the leaf has whole pages.
    pub fn is_zeros(&self) -> bool {
        let (bytes, Names { sealer, of_zeros }) = (self.part.child.subtree.bytes, &*self.names);
        let of_zeros = || *of_zeros.lock().entry(bytes).or_insert_with(|| sealer.id(&vec![0; bytes as usize]));
        bytes.is_multiple_of(PAGE_BYTES) && self.id == Some(of_zeros())
    }
}

impl TreeReader {
    /// The `ranges` are as for [`Self::get_ranges`]. It reads pointer blocks and lists, and a leaf only if that is the top.
    pub fn leaves(&self, ranges: Vec<Range<u64>>) -> Leaves {
        Leaves { reader: self.clone(), walk: self.walk(), ranges: self.clipped(ranges) }
    }
}

impl Leaves {
    /// The next leaves, of which there are some thousands at most, or `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Vec<Leaf>>> {
        let Self { reader, walk, ranges } = self;
        let client = reader.client.as_ref().map_err(Clone::clone)?;
        let ranges = ranges.as_ref().map_err(|why| Error::Refused(why.clone()))?;
        let names = reader
            .names
            .get_or_init(|| Names { sealer: client.sealer(reader.salt), of_zeros: Mutex::default() }.into());
        let (session, choose) =
            (Session::new(client), |it: &Part| Step::to_leaves(it, !ranges_over(ranges, it).is_empty()));
        while !ranges.is_empty()
            && let Some(visits) = walk.next(&session, choose).await?
        {
            let listed = match listed_ids(&Session::leaving_packed(client), reader.salt, &visits).await {
                // No restore needs a list, so one that is lost only leaves its ids unknown.
                Err(Error::Broken(_)) => BTreeMap::new(),
                ids => ids?,
            };
            let leaf = |Visit { part, block }: Visit| {
                let id = match block {
                    Some(only) => Some(names.sealer.id(&only.data)),
                    None => LeafId::of(part.child).or_else(|| listed.get(&part.child.address).copied()),
                };
                Leaf { part, id, names: names.clone() }
            };
            let leaves = Vec::from_iter(visits.into_iter().filter(|visit| visit.part.is_leaf()).map(leaf));
            if !leaves.is_empty() {
                return Ok(Some(leaves));
            }
        }
        Ok(None)
    }
}

/// The ids in the lists of the pointer blocks among `visits`, by their leaves' addresses. The session must leave lists packed.
pub(crate) async fn listed_ids(session: &Session, salt: Salt, visits: &[Visit]) -> Result<BTreeMap<Address, LeafId>> {
    let pointers = visits.iter().filter(|it| !it.part.is_leaf()).filter_map(|it| it.block.as_ref());
    let with_lists =
        pointers.map(|block| split_list(&block.children)).filter_map(|(leaves, list)| Some((list?, leaves)));
    let (lists, leaves): (Vec<Child>, Vec<&[Child]>) = with_lists.unzip();
    let ids = read_lists(session, salt, &lists).await?.into_iter().zip(leaves);
    let ids = ids.flat_map(|(ids, leaves)| leaves.iter().zip(ids).filter_map(|(leaf, id)| Some((leaf.address, id?))));
    Ok(ids.collect())
}
