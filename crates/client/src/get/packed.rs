//! Opens packed leaves. A delta needs its bases, and theirs, within limits that bound what a hostile chain can cost.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridvault_api::StoredBlock;
use gridvault_block::{Address, Child, Codec, Subtree};
use gridvault_seal::{MAX_NEEDED_BLOCKS, Packer, max_needed_bytes};

use crate::{Error, Result, tree::not_as_described};

/// Neighbouring deltas share bases, so this much of their content is kept from one leaf to the next.
const MAX_KEPT_BYTES: usize = 4 << 20;

/// Blocks as a gateway has sent them.
pub(super) type Blocks = BTreeMap<Address, StoredBlock>;

pub(super) fn stored_bytes(blocks: &Blocks) -> u64 {
    blocks.values().map(|block| block.compressed.bytes.len() as u64).sum()
}

pub(super) fn is_delta(block: &StoredBlock) -> bool {
    block.compressed.codec == Codec::Packed && !block.children.is_empty()
}

/// The distinct blocks that `leaf` needs besides itself, as far as `blocks` shows. Nothing here has been verified.
pub(super) fn bases_of(leaf: Address, blocks: &Blocks) -> Result<Vec<Child>> {
    let Some(delta) = blocks.get(&leaf).filter(|block| is_delta(block)) else { return Ok(Vec::new()) };
    let own = Subtree::of_block(&delta.compressed, &delta.children).map_err(|bad| Error::Broken(bad.to_string()))?;
    let (mut bases, mut seen, mut bytes) = (Vec::new(), BTreeSet::from([leaf]), own.bytes);
    let mut unvisited = delta.children.clone();
    while let Some(base) = unvisited.pop() {
        if !seen.insert(base.address) {
            continue;
        }
        bytes = bytes.saturating_add(base.subtree.bytes);
        if seen.len() > MAX_NEEDED_BLOCKS || bytes > max_needed_bytes(own.bytes) {
            return Err(Error::Broken(format!("the delta {leaf} needs more of other blocks than a leaf may")));
        }
        bases.push(base);
        unvisited.extend(blocks.get(&base.address).filter(|block| is_delta(block)).iter().flat_map(|it| &it.children));
    }
    Ok(bases)
}

/// Verifies and opens leaves, each of which has passed [`bases_of`].
pub(super) struct Opener<'a> {
    pub packer: &'a Packer,
    pub blocks: &'a Blocks,
    pub contents: BTreeMap<Address, Bytes>,
}

impl Opener<'_> {
    pub fn open(&mut self, leaf: Address) -> Result<Bytes> {
        if self.contents.len() > 4 * MAX_NEEDED_BLOCKS
            || self.contents.values().map(Bytes::len).sum::<usize>() > MAX_KEPT_BYTES
        {
            self.contents.clear();
        }
        self.content(leaf, false)
    }

    /// The recursion ends, since a block that hashes to its address cannot be its own descendant.
    fn content(&mut self, address: Address, is_base: bool) -> Result<Bytes> {
        let stored = self.blocks.get(&address).ok_or_else(|| not_as_described(address))?;
        let block = stored.clone().verify(self.packer.salt, address).map_err(|bad| Error::Broken(bad.to_string()))?;
        if stored.compressed.codec != Codec::Packed {
            return match self.packer.secret {
                None => Ok(block.into_block().data),
                Some(_) => Err(Error::Broken(format!("block {address} is not sealed, though its version is"))),
            };
        }
        let contents: Vec<_> = block.children.iter().map(|base| self.base(*base)).collect::<Result<_>>()?;
        let open = if is_base { Packer::open_base } else { Packer::open };
        let content = open(self.packer, &block.data, &block.children, &contents);
        content.map_err(|bad| Error::Broken(format!("block {address} {bad}")))
    }

    fn base(&mut self, Child { address, subtree }: Child) -> Result<Bytes> {
        if self.blocks.get(&address).is_none_or(|it| Subtree::of_block(&it.compressed, &it.children) != Ok(subtree)) {
            return Err(not_as_described(address));
        }
        if let Some(content) = self.contents.get(&address) {
            return Ok(content.clone());
        }
        let content = self.content(address, true)?;
        self.contents.insert(address, content.clone());
        Ok(content)
    }
}
