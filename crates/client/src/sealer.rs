//! The one place that turns content into leaves: where it is cut, what it is called, and what is stored for it.
//!
//! A leaf has two names. Its *id* names its content, and its *address* names the block that holds it. A plain, whole
//! leaf's block is its content, so its id is the hash in its address. A sealed leaf's id is a keyed hash, which no grid
//! ever sees, and its address is that of its sealed bytes.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use gridvault_api::NewBlock;
use gridvault_block::{Address, Child, Compressed, ContentHash, Header, Height, Salt, Subtree};
use gridvault_seal::Packer;
use parking_lot::Mutex;

use crate::{Chunking, Client, chunking::Chunker, put::Leaf};

/// Names a leaf's content, in whichever form that is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LeafId(pub ContentHash);

impl LeafId {
    /// The id of a stored leaf, if its address tells it.
    pub fn of(child: Child) -> Option<Self> {
        (child.subtree.height == Height::LEAF).then(|| Self(child.address.hash()))
    }
}

/// The packed leaves that the lists of a backup's base name, as far as those are in memory.
pub(crate) type Listed = Arc<Mutex<BTreeMap<LeafId, Child>>>;

/// Makes the leaves of the streams that have one salt and one secret, or none.
#[derive(Clone)]
pub(crate) struct Sealer {
    packer: Packer,
    chunking: Chunking,
    pub listed: Listed,
}

impl Client {
    pub(crate) fn sealer(&self, salt: Salt) -> Sealer {
        Sealer { packer: self.packer(salt), chunking: self.options.chunking, listed: Listed::default() }
    }
}

impl Sealer {
    pub fn seals(&self) -> bool {
        self.packer.secret.is_some()
    }

    pub fn chunker(&self) -> Chunker {
        Chunker::new(self.chunking, self.packer.secret.clone())
    }

    /// See [`Chunking::first_leaf`].
    pub fn first_leaf(&self, data: &[u8], at_end: bool) -> Option<usize> {
        self.chunking.first_leaf_with(self.packer.secret.as_deref(), data, at_end)
    }

    /// See [`Chunking::window`].
    pub fn window<'a>(&self, data: &'a [u8]) -> Option<&'a [u8]> {
        self.chunking.window(data)
    }

    /// What decides whether a pointer block ends with this `block`. Its home does not count, nor whether a plain leaf is a
    /// delta. So segments are known before either is chosen, and are the same on the next night.
    ///
    /// A sealed leaf goes by its address, since a source that takes it over unread does not know its id.
    pub fn hash_for_grouping(&self, block: Child, id: Option<LeafId>) -> ContentHash {
        id.filter(|_| !self.seals()).map_or(block.address.hash(), |id| id.0)
    }

    /// Two sealers have the same rules only if they cut and name all content alike.
    pub fn rules(&self) -> Vec<u8> {
        format!("{} {:?} {}", self.name(b""), self.packer.salt, self.chunking.mean_leaf_bytes()).into_bytes()
    }

    /// The id of `content`, at the home of its own hash.
    pub fn name(&self, content: &[u8]) -> Address {
        self.packer.name(content)
    }

    pub fn id(&self, content: &[u8]) -> LeafId {
        LeafId(self.name(content).hash())
    }

    /// The whole leaf that holds `content`, at the home of its own hash.
    pub fn leaf(&self, content: Bytes) -> Leaf {
        self.leaf_named(self.name(&content), content)
    }

    /// Like [`Self::leaf`], given the [name](Self::name) of `content`.
    pub fn leaf_named(&self, name: Address, content: Bytes) -> Leaf {
        let (id, bytes) = (LeafId(name.hash()), content.len() as u64);
        // An empty stream has nothing to hide, and a packed leaf without bytes would be a list.
        if !self.seals() || content.is_empty() {
            let address = if self.seals() { Address::of(self.packer.salt, &[], &[]) } else { name };
            return Leaf::known(id, Child { address, subtree: Subtree::leaf(bytes) }, content);
        }
        let data = self.packer.whole(id.0, &content);
        Leaf::known(id, self.describe(&data, bytes), data)
    }

    /// The list for a pointer block over leaves with these ids, and its data.
    pub fn list(&self, ids: impl Iterator<Item = Option<LeafId>>) -> (Child, Bytes) {
        let data = self.packer.list(ids.map(|id| Some(id?.0)));
        (self.describe(&data, 0), data)
    }

    fn describe(&self, data: &[u8], bytes: u64) -> Child {
        Child {
            address: Address::of_packed(self.packer.salt, &[], data),
            subtree: Subtree { height: Height::packed(0), bytes },
        }
    }

    /// The data of the block `leaf`, if `content` gives that very block.
    pub fn remake(&self, leaf: Child, content: Bytes) -> Option<Bytes> {
        let made = self.leaf(content);
        made.data.filter(|_| made.child.address.hash() == leaf.address.hash())
    }

    /// A leaf as it is sent, given its block's data.
    pub fn block(&self, address: Address, data: &Bytes) -> NewBlock {
        let packed = self.header(address, data).map(|_| Compressed::packed(data.clone()));
        NewBlock { address, children: Vec::new(), compressed: packed.unwrap_or_else(|| Compressed::new(data)) }
    }

    /// A leaf's size in its stream, given its block's data.
    pub fn content_bytes(&self, address: Address, data: &[u8]) -> u64 {
        self.header(address, data).map_or(data.len() as u64, |header| header.bytes.into())
    }

    /// `None` for a plain leaf.
    fn header(&self, address: Address, data: &[u8]) -> Option<Header> {
        let header = Header::read(data).ok();
        if self.seals() && !data.is_empty() {
            return Some(header.filter(|it| it.is_sealed).expect("a client with a secret sends no plain text"));
        }
        // Content may look like a list, but does not have a list's address.
        header.filter(|it| it.is_list() && Address::of_packed(self.packer.salt, &[], data).hash() == address.hash())
    }
}
