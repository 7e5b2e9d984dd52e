//! R5: the map and the log agree on where each term starts. The first batch of an open term follows the start that the
//! map has for that term.
//!
//! This watches the batches on the wire and the maps in the registries, and so does not change a run.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_protocol::{
    SLOTS, frame,
    manifest::Link,
    map::{Map, Position, Term},
    prefix::Prefix,
};
use gridvault_wire::peer::Append;

use crate::Check;

#[derive(Default)]
pub struct Starts(BTreeMap<(Prefix, Term), Start>);

#[derive(Default)]
struct Start {
    /// What the maps have said, once no handover was under way. A rescue that a rebuild of the registry has missed is
    /// repeated, and may come out differently.
    mapped: BTreeSet<Position>,
    /// What the term's first batch follows.
    logged: Position,
    /// The slots that have taken that batch. With all 12, the term is open.
    takers: BTreeSet<u8>,
}

impl Starts {
    /// A registry has stored `map`.
    pub fn note_map(&mut self, map: &Map) -> Check {
        for supernode in map.supernodes.values().filter(|supernode| supernode.predecessor.is_none()) {
            let term = (supernode.prefix, supernode.term);
            let start = self.0.entry(term).or_default();
            if start.mapped.insert(supernode.start) && start.is_open() && start.logged != supernode.start {
                return Err(start.disagreement(term));
            }
        }
        Ok(())
    }

    /// A peer has answered that it has a batch.
    pub fn note_batch(&mut self, Append { shard, manifest, .. }: &Append) -> Check {
        let link = frame::decode::<Link>(manifest).ok();
        let Some(first) = link.filter(|link| link.previous.term != link.position.term) else { return Ok(()) };
        let term = (shard.prefix, shard.term);
        let start = self.0.entry(term).or_default();
        start.logged = first.previous;
        start.takers.insert(shard.slot);
        let agrees = start.mapped.is_empty() || start.mapped.contains(&start.logged);
        if start.is_open() && !agrees { Err(start.disagreement(term)) } else { Ok(()) }
    }
}

impl Start {
    fn is_open(&self) -> bool {
        self.takers.len() == SLOTS
    }

    fn disagreement(&self, (prefix, term): (Prefix, Term)) -> String {
        format!("R5: term {term} of {prefix:?} has opened on {:?}, and the map says {:?}", self.logged, self.mapped)
    }
}
