//! Decides whether a leaf that resembles others becomes a delta, and on which bases.
//!
//! | If | The leaf is |
//! |---|---|
//! | Its chain stays short, and its deltas hold at most three fifths of its whole leaves | A delta on the leaves that it resembles |
//! | Otherwise, if half of it is still as in the whole leaves of that chain | A delta on those, which begins a new chain |
//! | Otherwise | Whole |

use gridvault_block::{Child, MAX_BASES, MAX_DEPTH};
use gridvault_seal::{Copied, MAX_NEEDED_BLOCKS, max_needed_bytes};
use serde::{Deserialize, Serialize};

use super::sums::Span;

/// Half of what a reader allows. Each link is a block that a restore must read, and that 12 logs keep (journal 1540).
const LONGEST_CHAIN: u8 = MAX_DEPTH / 2;

/// Whether a delta that holds `own_bytes` of its content itself is worth its bases.
pub(super) fn copies_enough(own_bytes: u64, bytes: u64) -> bool {
    own_bytes * 4 <= bytes * 3
}

/// What a stored leaf is made from.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// How much of its content its own block holds.
    own_bytes: u64,
    /// Every other block that its reader needs, with the same figure.
    needs: Vec<(Child, u64)>,
    /// What it has from those of them that are whole.
    inherited: Vec<Span>,
}

impl Lineage {
    /// `None` for a delta, whose address does not tell it.
    pub fn of_whole(leaf: Child) -> Option<Self> {
        let whole = Self { own_bytes: leaf.subtree.bytes, needs: Vec::new(), inherited: Vec::new() };
        (!leaf.subtree.height.has_deltas()).then_some(whole)
    }

    /// For a stored delta that makes these `copies`.
    pub fn of_delta(delta: Child, bases: Vec<(Child, Option<Self>)>, copies: &[Copied]) -> Option<Self> {
        let mut end = 0;
        let span = |&Copied { literals, base, offset, bytes }: &Copied| {
            end += literals + bytes;
            Span { at: end - bytes, bytes, base: base as usize, offset }
        };
        let likeness = Likeness { leaves: bases, spans: copies.iter().map(span).collect() };
        // A reader also fetches a base from which nothing is copied.
        let is_complete =
            |it: &Recipe| it.bases.len() == likeness.leaves.len() && it.lineage.needs.len() < MAX_NEEDED_BLOCKS;
        Some(Recipe::new(&likeness, delta.subtree.bytes).filter(is_complete)?.lineage)
    }

    /// Returns the block's index among the needs.
    fn need(&mut self, block: Child, own_bytes: u64) -> usize {
        self.needs.iter().position(|(it, _)| *it == block).unwrap_or_else(|| {
            self.needs.push((block, own_bytes));
            self.needs.len() - 1
        })
    }
}

/// What a new leaf has in common with stored ones.
#[derive(Clone)]
pub(crate) struct Likeness {
    /// A lineage is missing if the cache has lost it.
    pub leaves: Vec<(Child, Option<Lineage>)>,
    pub spans: Vec<Span>,
}

/// A delta that has yet to be encoded.
pub(crate) struct Recipe {
    pub bases: Vec<Child>,
    pub copies: Vec<Copied>,
    pub lineage: Lineage,
}

impl Recipe {
    /// For a leaf of so many `bytes`. `None` if it is better stored whole.
    pub fn choose(likeness: &Likeness, bytes: u64) -> Option<Self> {
        let direct = Self::new(likeness, bytes)?;
        if direct.is_good(bytes) {
            return Some(direct);
        }
        // No span names one of the deltas among these.
        let leaf = |(leaf, own_bytes)| (leaf, Some(Lineage { own_bytes, needs: Vec::new(), inherited: Vec::new() }));
        let Lineage { needs, inherited, .. } = direct.lineage;
        let ancestors = Likeness { leaves: needs.into_iter().map(leaf).collect(), spans: inherited };
        Self::new(&ancestors, bytes).filter(|recipe| recipe.is_good(bytes) && recipe.lineage.own_bytes * 2 <= bytes)
    }

    fn new(Likeness { leaves, spans }: &Likeness, bytes: u64) -> Option<Self> {
        let mut lineage = Lineage { own_bytes: bytes, needs: Vec::new(), inherited: Vec::new() };
        let (mut bases, mut copies, mut end) = (Vec::new(), Vec::new(), 0);
        for &Span { at, bytes, base, offset } in spans {
            let (leaf, older) = (&leaves[base].0, leaves[base].1.as_ref()?);
            let base = bases.iter().position(|it| it == leaf).unwrap_or_else(|| {
                older.needs.iter().for_each(|&(block, own_bytes)| _ = lineage.need(block, own_bytes));
                bases.push(*leaf);
                bases.len() - 1
            });
            copies.push(Copied { literals: at - end, base: base as u32, offset, bytes });
            (end, lineage.own_bytes) = (at + bytes, lineage.own_bytes - u64::from(bytes));

            let base = lineage.need(*leaf, older.own_bytes);
            lineage.inherited.extend(older.needs.is_empty().then_some(Span { at, bytes, base, offset }));
            for old in &older.inherited {
                let (from, to) = (old.at.max(offset), (old.at + old.bytes).min(offset + bytes));
                if from < to {
                    let base = lineage.need(older.needs[old.base].0, older.needs[old.base].1);
                    lineage.inherited.push(Span {
                        at: at + from - offset,
                        bytes: to - from,
                        base,
                        offset: old.offset + from - old.at,
                    });
                }
            }
        }
        Some(Self { bases, copies, lineage })
    }

    fn depth(&self) -> u8 {
        self.bases.iter().map(|base| base.subtree.height.depth() + 1).max().unwrap_or(0)
    }

    fn is_good(&self, bytes: u64) -> bool {
        let Lineage { own_bytes, needs, .. } = &self.lineage;
        let held_by =
            |deltas| needs.iter().filter(|it| it.0.subtree.height.has_deltas() == deltas).map(|it| it.1).sum::<u64>();
        // The grid would store a delta that breaks one of the last two, and nobody could read it.
        let is_readable = (1..=LONGEST_CHAIN).contains(&self.depth())
            && self.bases.len() <= MAX_BASES
            && needs.len() < MAX_NEEDED_BLOCKS
            && bytes + needs.iter().map(|it| it.0.subtree.bytes).sum::<u64>() <= max_needed_bytes(bytes);
        // All that a chain's deltas hold has replaced something, which is dead and yet must be kept.
        is_readable && copies_enough(*own_bytes, bytes) && (own_bytes + held_by(true)) * 5 <= held_by(false) * 3
    }
}
