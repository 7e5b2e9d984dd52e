//! How a failed read outlasts its term: a node reports it with each heartbeat until the coordinator has *noted* it in
//! the map, and the note stays until a leader has *cleared* it (R10).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    manifest::ContainerId,
    map::{Map, Supernode},
    prefix::Prefix,
    report::Survey,
};

/// Every change of the map carries all the notes. A read beyond this limit waits its turn, and its client is told to
/// try again.
const MAX_NOTES: usize = 4096;

/// The map's notes. Each has the version of the map that it was added to, so that the clearing of one note cannot be
/// taken for that of a later note on the same container.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FailedReads(BTreeMap<(Prefix, ContainerId), u64>);

impl FailedReads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The version of the latest map that lacked one of this map's notes. Those of another branch may have any number.
    pub fn newest(map: &Map) -> Option<u64> {
        map.failed_reads.0.values().copied().filter(|note| *note < map.version).max()
    }

    /// The notes that concern a supernode, its ancestors' included.
    pub(super) fn of(&self, prefix: Prefix) -> BTreeMap<ContainerId, u64> {
        let ours = self.0.iter().filter(|((noted, _), _)| noted.overlaps(prefix));
        ours.map(|((_, container), note)| (*container, *note)).collect()
    }

    /// The notes of the coordinator's next map. Each child of a split gets its own, since it checks only its blocks.
    ///
    /// `survey` gives the leader's report on a supernode's present term, if there is one.
    pub fn next<'a>(
        map: &Map,
        survey: impl Fn(&Supernode) -> Option<&'a Survey>,
        reported: impl IntoIterator<Item = &'a Unnoted>,
    ) -> Self {
        let is_cleared = |supernode, note| survey(supernode).is_some_and(|it| it.cleared.contains(&note));
        let mut next = BTreeMap::new();
        for (&(prefix, container), &note) in &map.failed_reads.0 {
            let open = map.overlapping(prefix).filter(|supernode| !is_cleared(supernode, (container, note)));
            next.extend(open.map(|supernode| ((supernode.prefix, container), note)));
        }
        for &(prefix, container) in reported.into_iter().flat_map(|unnoted| &unnoted.0) {
            for supernode in map.overlapping(prefix) {
                if next.len() < MAX_NOTES {
                    next.entry((supernode.prefix, container)).or_insert(map.version);
                }
            }
        }
        Self(next)
    }

    /// Adds the notes of another branch of the map's history.
    pub fn merge(&mut self, other: &Self) {
        self.0.extend(&other.0);
    }
}

/// The failed reads that one node knows of, and has yet to see in a map.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unnoted(BTreeSet<(Prefix, ContainerId)>);

impl Unnoted {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, prefix: Prefix, container: ContainerId) -> bool {
        self.0.contains(&(prefix, container))
    }

    pub fn add(&mut self, prefix: Prefix, container: ContainerId) {
        if self.0.len() < MAX_NOTES {
            self.0.insert((prefix, container));
        }
    }

    /// Forgets what `map` has noted.
    pub fn follow(&mut self, map: &Map) {
        let is_noted = |prefix, container| map.failed_reads.0.contains_key(&(prefix, container));
        self.0.retain(|&(prefix, container)| !map.overlapping(prefix).all(|it| is_noted(it.prefix, container)));
    }
}
