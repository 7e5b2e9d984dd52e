//! Cuts and names the leaves of one portion, and skips both for content that the cache knows.
//!
//! Where a leaf ends depends only on the *window* from its start on, which also holds all of the leaf. So the window's
//! fingerprint stands for both the cut and the name, and what is recalled by it is just what a plain scan would give.

use std::{
    ptr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use gridvault_block::{Address, ContentHash, Height};

use super::{
    leaf::{Block, Body, Leaf, detach_if_sparse},
    source::{Piece, Portion},
};
use crate::{
    Child, Progress,
    cache::file::Record,
    chunking::Chunker,
    put::recall::{
        memo::{Memo, Recall},
        notebook::{Note, Notebook},
    },
    sealer::{Content, LeafId, Sealer},
};

/// What is known so far of the backup's base. It saves the scan work, and a wrong answer costs only time.
pub(crate) trait Foresight: Send + Sync {
    /// The packed block that holds this content.
    fn packed(&self, id: LeafId) -> Option<Child>;

    /// Whether the data of the leaf with this hash may be freed at once.
    ///
    /// A leaf that the base has needs its data only if the gateway derives no receipt for it (R10) and the grid has lost it.
    /// A stream must keep the data until that is known, which takes tens of MiB that are never in a CPU cache. A file can
    /// be read again instead. So a later night cycles through a few buffers, and keeps only what is new.
    fn may_free(&self, hash: ContentHash) -> bool;
}

pub(crate) struct Scanner {
    pub sealer: Sealer,
    pub memo: Option<Arc<Memo>>,
    pub notebook: Option<Arc<Notebook>>,
    /// The backup takes no deltas over.
    pub is_whole: bool,
    pub base: Arc<dyn Foresight>,
    /// Changed leaves have lately become deltas, and nobody has asked for their whole forms.
    pub expects_deltas: Arc<AtomicBool>,
    pub progress: Arc<Progress>,
}

/// A leaf that has yet to be named, or a subtree that is already stored.
pub(super) enum Cut {
    Leaf(Bytes, Option<Recall>),
    Stored(Child),
}

/// The length of a leaf, and what the cache says of its window if it has one.
type Decision = (usize, Option<Recall>);

/// The decisions for a piece that was cut before it was known where its first leaf begins. Two sequences of cuts soon
/// meet, and from there on these are the true ones.
#[derive(Default)]
pub(super) struct Guesses {
    piece: Bytes,
    /// Each with the offset of its leaf, in order.
    decisions: Vec<(usize, Decision)>,
}

impl Guesses {
    fn for_start_of(&self, rest: &[u8]) -> Option<Decision> {
        let offset = self.piece.len().checked_sub(rest.len()).filter(|&at| ptr::eq(rest, &self.piece[at..]))?;
        Some(self.decisions[self.decisions.binary_search_by_key(&offset, |(offset, _)| *offset).ok()?].1)
    }
}

impl Scanner {
    fn decide(&self, data: &[u8], at_end: bool) -> Option<Decision> {
        match self.memo.as_ref().and_then(|memo| Some(memo.recall_window(self.sealer.window(data)?))) {
            known @ Some(Recall::Known(record)) => Some((record.bytes as usize, known)),
            unknown => Some((self.sealer.first_leaf(data, at_end)?, unknown)),
        }
    }

    /// Cuts the first piece of a portion as if a leaf began with it.
    pub(super) fn guess(&self, portion: &Portion) -> Guesses {
        let Some(Piece::Data(piece)) = portion.pieces.first() else { return Guesses::default() };
        let (mut decisions, mut offset) = (Vec::new(), 0);
        while let Some(decision) = self.decide(&piece[offset..], false) {
            decisions.push((offset, decision));
            offset += decision.0;
        }
        Guesses { piece: piece.clone(), decisions }
    }

    /// The `chunker` must have been given all earlier portions.
    pub(super) fn cut(&self, chunker: &mut Chunker, portion: Portion, guesses: &Guesses) -> Vec<Cut> {
        let (mut cuts, mut leaves, mut recalls) = (Vec::new(), Vec::new(), Vec::new());
        for piece in portion.pieces {
            let first_leaf = |data: &[u8], at_end| {
                let (bytes, recall) = guesses.for_start_of(data).or_else(|| self.decide(data, at_end))?;
                recalls.push(recall);
                Some(bytes)
            };
            match &piece {
                Piece::Zeros(zeros) if chunker.takes_as_a_leaf(zeros) => leaves.push(zeros.clone()),
                Piece::Data(data) | Piece::Zeros(data) => chunker.push_with(data.clone(), &mut leaves, first_leaf),
                Piece::Cut | Piece::Leaf(_) | Piece::Stored(_) => chunker.finish_with(&mut leaves, first_leaf),
                Piece::Findings(_) => {}
            }
            let mut recalls = recalls.drain(..);
            cuts.extend(leaves.drain(..).map(|leaf| Cut::Leaf(leaf, recalls.next().flatten())));
            match piece {
                Piece::Leaf(leaf) => cuts.push(Cut::Leaf(leaf, None)),
                Piece::Stored(child) => cuts.push(Cut::Stored(child)),
                _ => {}
            }
        }
        cuts
    }

    pub(super) fn name(&self, cuts: Vec<Cut>) -> Vec<Leaf> {
        let (mut leaves, mut records) = (Vec::<Leaf>::with_capacity(cuts.len()), Vec::new());
        for (index, cut) in cuts.iter().enumerate() {
            leaves.push(match (cut, cuts[..index].last()) {
                (Cut::Stored(child), _) => self.unread(*child),
                // Comparing is far cheaper than hashing, and a run of one byte gives the same leaf again and again.
                (Cut::Leaf(content, _), Some(Cut::Leaf(last, _)))
                    if ptr::eq(&**last, &**content) || last == content =>
                {
                    leaves[index - 1].clone()
                }
                (Cut::Leaf(content, recall), _) => {
                    let hash = |content: &[u8]| {
                        self.progress.hashed.add(content.len() as u64);
                        self.sealer.name(content)
                    };
                    let recall = recall.or_else(|| Some(self.memo.as_ref()?.recall_leaf(content)));
                    let record = recall.map(|recall| recall.record(content, hash));
                    let name = record.map_or_else(|| hash(content), |it| it.name);
                    let leaf = self.leaf(name, record.and_then(|it| it.packed), Content::new(content.clone()));
                    let packed = leaf.child().filter(|child| child.subtree.height == Height::packed(0));
                    records.extend(record.map(|record| Record { packed, ..record }));
                    leaf
                }
            });
        }
        self.memo.iter().for_each(|memo| memo.remember(std::mem::take(&mut records)));
        for leaf in leaves.iter_mut().filter(|leaf| leaf.body.held_bytes().is_some()) {
            // Reading a delta's content again would not give its block.
            if self.base.may_free(leaf.hash()) && !leaf.subtree().height.has_deltas() {
                leaf.body = Body::Freed;
            }
        }
        detach_if_sparse(&mut leaves);
        leaves
    }

    fn unread(&self, child: Child) -> Leaf {
        let notebook = self.notebook.as_ref().filter(|_| child.subtree.height.is_leaf());
        let (leaf, note) = (Leaf::unread(child), notebook.and_then(|notebook| notebook.note_of_stored(child)));
        Leaf { id: leaf.id.or(note.as_deref().map(Note::id)), note, ..leaf }
    }

    /// Seals `content`, unless its block is `recalled` from the cache, a list of the base names one, or it will be a delta.
    fn leaf(&self, name: Address, recalled: Option<Child>, content: Content) -> Leaf {
        let (id, bytes, seals) = (LeafId(name.hash()), content.bytes().len() as u64, self.sealer.seals());
        let note = self.notebook.as_ref().and_then(|notebook| notebook.note(name, content.bytes()));
        let known = (self.base.packed(id))
            .filter(|it| !(self.is_whole && it.subtree.height.has_deltas()))
            .or_else(|| self.notebook.as_ref()?.delta_of(note.as_ref()?))
            .or(recalled)
            .or_else(|| note.as_ref().filter(|_| seals)?.packed());
        // Sealing would hide the content that a delta is made from.
        let keeps_content = seals && note.as_ref().is_some_and(|note| note.likeness.is_some());
        let (block, body) = match known {
            Some(child) => (Block::Named(child), Body::Content(content)),
            None if keeps_content && self.expects_deltas.load(Relaxed) => {
                (Block::Unsealed { id, bytes }, Body::Content(content))
            }
            None => {
                self.progress.sealed.add(if seals { bytes } else { 0 });
                let made = self.sealer.leaf_named(name, content.clone());
                (
                    Block::Named(made.child),
                    if keeps_content { Body::Content(content) } else { Body::Payload(made.payload) },
                )
            }
        };
        Leaf { id: Some(id), block, body, note }
    }
}
