//! The one place that turns content into leaves: where it is cut, what it is called, and what is stored for it.
//!
//! A leaf has two names. Its *id* names its content, and its *address* names the block that holds it. A plain, whole
//! leaf's block is its content, so its id is the hash in its address.

use bytes::Bytes;
use gridvault_api::NewBlock;
use gridvault_block::{Address, Child, Compressed, ContentHash, Height, Salt, Subtree};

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

/// Makes the leaves of the streams that have one salt.
#[derive(Clone)]
pub(crate) struct Sealer {
    salt: Salt,
    chunking: Chunking,
}

impl Client {
    pub(crate) fn sealer(&self, salt: Salt) -> Sealer {
        Sealer { salt, chunking: self.options.chunking }
    }
}

impl Sealer {
    pub fn chunker(&self) -> Chunker {
        Chunker::new(self.chunking)
    }

    /// See [`Chunking::first_leaf`].
    pub fn first_leaf(&self, data: &[u8], at_end: bool) -> Option<usize> {
        self.chunking.first_leaf(data, at_end)
    }

    /// See [`Chunking::window`].
    pub fn window<'a>(&self, data: &'a [u8]) -> Option<&'a [u8]> {
        self.chunking.window(data)
    }

    /// Two sealers have the same rules only if they cut and name all content alike.
    pub fn rules(&self) -> Vec<u8> {
        format!("{} {}", self.name(b""), self.chunking.mean_leaf_bytes()).into_bytes()
    }

    /// The id of `content`, at the home of its own hash.
    pub fn name(&self, content: &[u8]) -> Address {
        Address::of(self.salt, &[], content)
    }

    pub fn id(&self, content: &[u8]) -> LeafId {
        LeafId(self.name(content).hash())
    }

    /// The leaf that holds `content`, at the home of its own hash.
    pub fn leaf(&self, content: Bytes) -> Leaf {
        self.leaf_named(self.name(&content), content)
    }

    /// Like [`Self::leaf`], given the [name](Self::name) of `content`.
    pub fn leaf_named(&self, address: Address, content: Bytes) -> Leaf {
        let bytes = content.len() as u64;
        Leaf::known(LeafId(address.hash()), Child { address, subtree: Subtree::leaf(bytes) }, content)
    }

    /// The data of the block `leaf`, if `content` gives that very block.
    pub fn remake(&self, leaf: Child, content: Bytes) -> Option<Bytes> {
        let made = self.leaf(content);
        made.data.filter(|_| made.child.address.hash() == leaf.address.hash())
    }

    /// A leaf as it is sent, given its block's data.
    pub fn block(&self, address: Address, data: &Bytes) -> NewBlock {
        NewBlock { address, children: Vec::new(), compressed: Compressed::new(data) }
    }
}
