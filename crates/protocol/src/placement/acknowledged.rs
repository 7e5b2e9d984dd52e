//! How far each supernode's log is known to have got (R5).
//!
//! A quorum outnumbers three old copies of disks, but twelve old copies agree with each other. Only a record outside
//! the disks can tell them from the originals, so the coordinator keeps one in the registry.
//!
//! Each position here was acknowledged, and stays true whichever coordinator or registry has noted it. So records merge
//! by taking the higher position, and an old or a missing record only protects less.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::closing_position;
use crate::{
    map::{Map, Position, Term},
    prefix::Prefix,
    report::NodeReport,
};

/// The last batch that each supernode's leaders have reported as acknowledged. A parent's entry outlives its split.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledged(BTreeMap<Prefix, Position>);

impl Acknowledged {
    pub fn note(&mut self, report: &NodeReport) {
        report.leading.iter().for_each(|chain| self.raise(chain.prefix, chain.acknowledged));
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(prefix, position)| self.raise(*prefix, *position));
    }

    /// A batch that any true history of these addresses has reached. The children of a split carry on from their
    /// parent's term, so positions compare across splits, and a map from before a split is held to the children's.
    pub fn of(&self, prefix: Prefix) -> Position {
        self.overlapping(prefix).max().unwrap_or_default()
    }

    /// The same for ending `term`, without the other lives that `map` knows of (R22). A child of a split may have been
    /// abandoned before its parent's term was ended.
    pub fn for_ending(&self, map: &Map, prefix: Prefix, term: Term) -> Position {
        let known = map.overlapping(prefix).map(|supernode| supernode.term.life()).max().unwrap_or(0);
        let counts = |last: &Position| last.term.life() == term.life() || last.term.life() > known;
        self.overlapping(prefix).filter(counts).max().unwrap_or_default()
    }

    fn overlapping(&self, prefix: Prefix) -> impl Iterator<Item = Position> {
        let ancestors = prefix.lineage().filter_map(|ancestor| self.0.get(&ancestor));
        let descendants =
            self.0.range(prefix..).take_while(move |(other, _)| prefix.covers(**other)).map(|(_, last)| last);
        ancestors.chain(descendants).copied()
    }

    fn raise(&mut self, prefix: Prefix, position: Position) {
        // A closing batch is empty, and a rescue may leave it out.
        if position != Position::default() && position != closing_position(position.term) {
            let last = self.0.entry(prefix).or_default();
            *last = position.max(*last);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(term: u64, number: u64) -> Position {
        Position { term: Term(term), number }
    }

    #[test]
    fn r5_a_supernode_is_held_to_its_ancestors_and_descendants_but_not_to_its_sibling() {
        let (mut known, prefix) = (Acknowledged::default(), |bits: &str| bits.parse::<Prefix>().unwrap());
        for (bits, position) in [("", at(2, 9)), ("0", at(3, 4)), ("0", at(3, 2)), ("10", at(7, 1))] {
            known.raise(prefix(bits), position);
        }
        known.raise(prefix("0"), closing_position(Term(3)));
        let found = ["", "0", "01", "1", "10", "11"].map(|bits| known.of(prefix(bits)));
        assert_eq!(found, [at(7, 1), at(3, 4), at(3, 4), at(7, 1), at(7, 1), at(2, 9)]);

        let mut older = Acknowledged::default();
        older.raise(prefix("0"), at(3, 1));
        older.merge(&known);
        assert_eq!(older, known);
    }
}
