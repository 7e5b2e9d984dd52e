//! Cuts and names the leaves of one portion, and skips both for content that the cache knows.
//!
//! Where a leaf ends depends only on the *window* from its start on, which also holds all of the leaf. So the window's
//! fingerprint stands for both the cut and the name, and what is recalled by it is just what a plain scan would give.

use std::{ptr, sync::Arc};

use bytes::Bytes;
use gridvault_block::{Address, Height};

use super::{
    base::Places,
    deltas::{Deltas, Note},
    leaves::{Leaf, copy_if_sparse},
    memo::{Memo, Recall},
    source::{Piece, Portion},
};
use crate::{
    Child, Progress,
    cache::file::Record,
    chunking::Chunker,
    sealer::{LeafId, Sealer},
};

pub(super) struct Scanner {
    pub sealer: Sealer,
    pub memo: Option<Arc<Memo>>,
    pub deltas: Option<Arc<Deltas>>,
    /// See [`super::PutOptions::whole`].
    pub is_whole: bool,
    pub in_base: Arc<Places>,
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
    pub fn without_cache(sealer: Sealer) -> Self {
        Self { sealer, memo: None, deltas: None, is_whole: true, in_base: Arc::default(), progress: Arc::default() }
    }

    fn decide(&self, data: &[u8], at_end: bool) -> Option<Decision> {
        match self.memo.as_ref().and_then(|memo| Some(memo.recall_window(self.sealer.window(data)?))) {
            known @ Some(Recall::Known(record)) => Some((record.bytes as usize, known)),
            unknown => Some((self.sealer.first_leaf(data, at_end)?, unknown)),
        }
    }

    /// Cuts the first piece of a portion as if a leaf began with it.
    pub fn guess(&self, portion: &Portion) -> Guesses {
        let Some(Piece::Data(piece)) = portion.pieces.first() else { return Guesses::default() };
        let (mut decisions, mut offset) = (Vec::new(), 0);
        while let Some(decision) = self.decide(&piece[offset..], false) {
            decisions.push((offset, decision));
            offset += decision.0;
        }
        Guesses { piece: piece.clone(), decisions }
    }

    /// The `chunker` must have been given all earlier portions.
    pub fn cut(&self, chunker: &mut Chunker, portion: Portion, guesses: &Guesses) -> Vec<Cut> {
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
                Piece::Omission | Piece::NoFiles | Piece::NoMounts => {}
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

    pub fn name(&self, cuts: Vec<Cut>) -> Vec<Leaf> {
        let (mut leaves, mut records) = (Vec::<Leaf>::with_capacity(cuts.len()), Vec::new());
        for (index, cut) in cuts.iter().enumerate() {
            leaves.push(match (cut, cuts[..index].last()) {
                (Cut::Stored(child), _) => self.stored(*child),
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
                    let leaf = self.leaf(name, record.and_then(|it| it.packed), content.clone());
                    let packed = Some(leaf.child)
                        .filter(|child| child.subtree.height == Height::packed(0) && !leaf.has_a_placeholder());
                    records.extend(record.map(|record| Record { packed, ..record }));
                    leaf
                }
            });
        }
        self.memo.iter().for_each(|memo| memo.remember(std::mem::take(&mut records)));
        self.in_base.free(&mut leaves);
        copy_if_sparse(&mut leaves);
        leaves
    }

    fn stored(&self, child: Child) -> Leaf {
        let deltas = self.deltas.as_ref().filter(|_| child.subtree.height.is_leaf());
        let (leaf, note) = (Leaf::stored(child), deltas.and_then(|deltas| deltas.note_of_stored(child)));
        Leaf { id: leaf.id.or(note.as_deref().map(Note::id)), note, ..leaf }
    }

    /// Seals `content`, unless its block is `recalled` from the cache, a list of the base names one, or it will be a delta.
    fn leaf(&self, name: Address, recalled: Option<Child>, content: Bytes) -> Leaf {
        let id = LeafId(name.hash());
        let note = self.deltas.as_ref().and_then(|deltas| deltas.note(name, &content));
        let noted = self.deltas.as_ref().zip(note.as_ref());
        let delta = noted.and_then(|(deltas, note)| deltas.delta_of(note));
        let unsealed =
            || noted.filter(|_| self.sealer.seals()).and_then(|(it, note)| it.without_sealing(note, &content));
        let listed = self.sealer.listed.lock().get(&id).copied().filter(|it| it.subtree.height.is_packed());
        if let Some(child) = listed
            .filter(|it| !(self.is_whole && it.subtree.height.has_deltas()))
            .or(delta)
            .or(recalled)
            .or_else(unsealed)
        {
            return Leaf { is_borrowed: true, note, ..Leaf::known(id, child, content) };
        }
        self.progress.sealed.add(if self.sealer.seals() { content.len() as u64 } else { 0 });
        let is_borrowed = self.sealer.seals() && note.as_deref().is_some_and(Note::may_become_a_delta);
        let leaf = self.sealer.leaf_named(name, content.clone());
        Leaf { data: if is_borrowed { Some(content) } else { leaf.data }, is_borrowed, note, ..leaf }
    }
}
