//! Which supernodes a listing need not ask.
//!
//! Keys lie where their hashes fall, so any supernode may have one under a prefix. The coordinator keeps the [`Names`] of
//! each, and every heartbeat says whether they have changed since. That is only a cache: no write waits for it, nothing of
//! it is stored, and a supernode that cannot be ruled out is asked.

use std::collections::BTreeMap;

use gridvault_api::{Key, RESERVED_KEYS};
use gridvault_block::Domain;
use serde::{Deserialize, Serialize};

use crate::{
    QUORUM,
    map::{Map, NodeId, Supernode, Term},
    report::{Condition, NodeReport},
};

/// Covers every key that has a version in one supernode.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    /// Sorted.
    pub keys: BTreeMap<Domain, Vec<Key>>,
    /// Each stands for all keys that begin with it, in every domain.
    pub beginnings: Vec<String>,
}

/// Identifies a supernode's [`Names`]: the term, and how often they have changed under its leader.
pub type Edition = (Term, u64);

impl Names {
    /// Whether somebody who can read `readable` might be shown a key that begins with `prefix`.
    pub fn may_have(&self, readable: Domain, prefix: &str) -> bool {
        let overlaps = |beginning: &str| beginning.starts_with(prefix) || prefix.starts_with(beginning);
        let has = |keys: &Vec<Key>| {
            let first = keys.get(keys.partition_point(|key| key.as_str() < prefix));
            first.is_some_and(|key| key.as_str().starts_with(prefix))
        };
        self.beginnings.iter().any(|it| overlaps(it))
            || match readable {
                Domain::ANY => self.keys.values().any(has),
                domain => self.keys.get(&domain).is_some_and(has),
            }
    }

    /// The beginning that stands for `key` if its neighbours are too many to name.
    pub(crate) fn folder_of(key: &Key) -> &str {
        if key.is_reserved() { RESERVED_KEYS } else { key.as_str().split_inclusive('/').next().unwrap_or_default() }
    }
}

/// The edition that the supernode's names had at some moment after the reports were asked for, if they prove one. As in a
/// [roll call](crate::roll_call), that takes the leader's word, and nine owners that know of no later term (R7).
pub fn proven_edition<'a>(
    map: &Map,
    supernode: &Supernode,
    report: impl Fn(NodeId) -> Option<&'a NodeReport>,
) -> Option<Edition> {
    let mut led = report(supernode.leading_slot().owner.node)?.leading.iter();
    let chain =
        led.find(|it| (it.prefix, it.term, it.condition) == (supernode.prefix, supernode.term, Condition::Open))?;
    let confirming = supernode.slots.iter().filter(|slot| {
        report(slot.owner.node)
            .is_some_and(|it| it.objection(map).is_none() && it.disks.iter().any(|disk| Some(disk.mount) == slot.mount))
    });
    (confirming.count() >= QUORUM).then_some((chain.term, chain.name_changes))
}
