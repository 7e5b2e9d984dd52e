//! Opens packed leaves. A delta needs its bases, and theirs, within limits that bound what a hostile chain can cost.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridvault_api::StoredBlock;
use gridvault_block::{Address, Child, Codec, Subtree};
use gridvault_seal::{MAX_NEEDED_BLOCKS, Packer, max_needed_bytes};
use parking_lot::Mutex;

use crate::{Error, Result, tree::not_as_described};

/// The most content that a [`Shelf`] holds. A base that does not fit is opened again for its next use.
const MAX_SHELVED_BYTES: usize = 40 << 20;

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

/// The contents of a batch's bases, which its jobs share. Each is kept until the last delta that names it has been opened.
#[derive(Default)]
pub(super) struct Shelf(Mutex<Shelved>);

#[derive(Default)]
struct Shelved {
    /// With the number of deltas that have yet to ask for each.
    bases: BTreeMap<Address, (usize, Option<Bytes>)>,
    bytes: usize,
}

impl Shelf {
    pub fn for_bases_in(blocks: &Blocks) -> Self {
        let mut shelved = Shelved::default();
        for base in blocks.values().filter(|block| is_delta(block)).flat_map(|delta| &delta.children) {
            shelved.bases.entry(base.address).or_default().0 += 1;
        }
        Self(shelved.into())
    }

    fn take(&self, address: Address) -> Option<Bytes> {
        let Shelved { bases, bytes } = &mut *self.0.lock();
        let (uses, content) = bases.get_mut(&address)?;
        *uses -= 1;
        if *uses > 0 { content.clone() } else { bases.remove(&address)?.1.inspect(|it| *bytes -= it.len()) }
    }

    /// The block must have been verified against its address.
    pub fn offer(&self, address: Address, content: &Bytes) {
        let Shelved { bases, bytes } = &mut *self.0.lock();
        if let Some((_, place @ None)) = bases.get_mut(&address).filter(|_| *bytes < MAX_SHELVED_BYTES) {
            (*place, *bytes) = (Some(content.clone()), *bytes + content.len());
        }
    }
}

/// Verifies and opens leaves, each of which has passed [`bases_of`].
pub(super) struct Opener<'a> {
    pub packer: &'a Packer,
    pub blocks: &'a Blocks,
    pub shelf: &'a Shelf,
    /// The bases of the present leaf. A hostile chain may reach one by very many paths.
    pub contents: BTreeMap<Address, Bytes>,
}

impl Opener<'_> {
    pub fn open(&mut self, leaf: Address) -> Result<Bytes> {
        self.contents.clear();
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
        let content = match self.shelf.take(address).or_else(|| self.contents.get(&address).cloned()) {
            Some(content) => content,
            None => self.content(address, true).inspect(|content| self.shelf.offer(address, content))?,
        };
        self.contents.insert(address, content.clone());
        Ok(content)
    }
}
