//! The one place that turns content into leaves: where it is cut, what it is called, and what is stored for it.
//!
//! A leaf has two names. Its *id* names its content, and its *address* names the block that holds it. A plain, whole
//! leaf's block is its content, so its id is the hash in its address. A sealed leaf's id is a keyed hash, which no grid
//! ever sees, and its address is that of its sealed bytes.
//!
//! A backup sends only [`Payload`]s, and only this file can make one. So content that a client with a secret has not
//! sealed cannot be sent.

use bytes::Bytes;
use gridvault_block::{Address, Child, Codec, Compressed, ContentHash, Height, Salt, Subtree};
use gridvault_seal::{Copied, Packer};

use crate::{Chunking, Client, chunking::Chunker};

/// Names a leaf's content, in whichever form that is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LeafId(pub ContentHash);

impl LeafId {
    /// The id of a stored leaf, if its address tells it.
    pub fn of(child: Child) -> Option<Self> {
        (child.subtree.height == Height::LEAF).then(|| Self(child.address.hash()))
    }
}

/// Some content of a stream, as its source gave it.
#[derive(Clone)]
pub(crate) struct Content {
    bytes: Bytes,
    is_detached: bool,
}

impl Content {
    pub fn new(bytes: Bytes) -> Self {
        Self { bytes, is_detached: false }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Content is at first a slice that keeps the source's whole buffer alive, while the window counts only the slice.
    pub fn detach(&mut self) {
        if !std::mem::replace(&mut self.is_detached, true) {
            self.bytes = Bytes::copy_from_slice(&self.bytes);
        }
    }
}

/// The data of a block, which the grid may see.
#[derive(Clone)]
pub(crate) struct Payload(Form);

#[derive(Clone)]
enum Form {
    /// It is compressed only if it has to be sent.
    Plain(Content),
    Packed {
        data: Bytes,
        stream_bytes: u64,
    },
}

impl Payload {
    /// What it takes of the window.
    pub fn held_bytes(&self) -> usize {
        match &self.0 {
            Form::Plain(Content { bytes: data, .. }) | Form::Packed { data, .. } => data.len(),
        }
    }

    /// Its size in its stream, which for a list is nothing.
    pub fn stream_bytes(&self) -> u64 {
        match &self.0 {
            Form::Plain(content) => content.bytes.len() as u64,
            Form::Packed { stream_bytes, .. } => *stream_bytes,
        }
    }

    pub fn plain(&self) -> Option<&Bytes> {
        if let Form::Plain(content) = &self.0 { Some(&content.bytes) } else { None }
    }

    /// See [`Content::detach`].
    pub fn detach(&mut self) {
        if let Form::Plain(content) = &mut self.0 {
            content.detach();
        }
    }

    /// The result keeps no buffer of the source alive.
    pub fn compress(self) -> Compressed {
        match self.0 {
            Form::Packed { data, .. } => Compressed::packed(data),
            Form::Plain(mut content) => match Compressed::new(&content.bytes) {
                Compressed { codec: Codec::Raw, .. } => {
                    content.detach();
                    Compressed::raw(content.bytes)
                }
                compressed => compressed,
            },
        }
    }
}

/// A leaf, a delta or a list, at the home of its own hash.
#[derive(Clone)]
pub(crate) struct Made {
    pub child: Child,
    pub payload: Payload,
}

/// Makes the leaves of the streams that have one salt and one secret, or none.
#[derive(Clone)]
pub(crate) struct Sealer {
    packer: Packer,
    chunking: Chunking,
}

impl Client {
    pub(crate) fn sealer(&self, salt: Salt) -> Sealer {
        Sealer { packer: self.packer(salt), chunking: self.options.chunking }
    }
}

impl Sealer {
    pub fn salt(&self) -> Salt {
        self.packer.salt
    }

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

    /// What decides whether a pointer block ends with the block that has this `hash`. Its home does not count, nor whether a
    /// plain leaf is a delta. So segments are known before either is chosen, and are the same on the next night.
    ///
    /// A sealed leaf goes by its block, since a source that takes it over unread does not know its id.
    pub fn hash_for_grouping(&self, hash: ContentHash, id: Option<LeafId>) -> ContentHash {
        id.filter(|_| !self.seals()).map_or(hash, |id| id.0)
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

    /// The whole leaf that holds `content`.
    pub fn leaf(&self, content: Content) -> Made {
        self.leaf_named(self.name(&content.bytes), content)
    }

    /// Like [`Self::leaf`], given the [name](Self::name) of `content`.
    pub fn leaf_named(&self, name: Address, content: Content) -> Made {
        let bytes = content.bytes.len() as u64;
        // An empty stream has nothing to hide, and a packed leaf without bytes would be a list.
        if !self.seals() || bytes == 0 {
            let address = if self.seals() { Address::of(self.packer.salt, &[], &[]) } else { name };
            let child = Child { address, subtree: Subtree::leaf(bytes) };
            return Made { child, payload: Payload(Form::Plain(content)) };
        }
        self.packed(&[], self.packer.whole(name.hash(), &content.bytes), bytes)
    }

    /// `None` if the `copies` do not fit `content`, or a reader would refuse so many.
    pub fn delta(&self, id: LeafId, content: &[u8], bases: &[Child], copies: &[Copied]) -> Option<Made> {
        Some(self.packed(bases, self.packer.delta(id.0, content, bases, copies)?, content.len() as u64))
    }

    /// The list for a pointer block over leaves with these ids.
    pub fn list(&self, ids: impl Iterator<Item = Option<LeafId>>) -> Made {
        self.packed(&[], self.packer.list(ids.map(|id| Some(id?.0))), 0)
    }

    fn packed(&self, bases: &[Child], data: Bytes, bytes: u64) -> Made {
        let depth = bases.iter().map(|base| base.subtree.height.depth() + 1).max().unwrap_or(0);
        let address = Address::of_packed(self.packer.salt, bases, &data);
        let child = Child { address, subtree: Subtree { height: Height::packed(depth), bytes } };
        Made { child, payload: Payload(Form::Packed { data, stream_bytes: bytes }) }
    }

    /// The data of the block `leaf`, if `content` gives that very block.
    pub fn remake(&self, leaf: Child, content: Bytes) -> Option<Payload> {
        let Made { child, payload } = self.leaf(Content::new(content));
        (child.address.hash() == leaf.address.hash()).then_some(payload)
    }
}
