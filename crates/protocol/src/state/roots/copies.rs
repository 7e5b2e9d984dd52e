//! Copies of other grids' versions: the number that one gets, its place among its key's versions, and the memory of those
//! that have been deleted.

use gridvault_api::{Behind, Key, Origin, Root, Version, VersionId};
use gridvault_block::Domain;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// A copy keeps no higher number, so that none can use up its key's numbers.
const MAX_KEPT_NUMBER: Version = Version(1 << 52);
/// A copy's stated number can put a later copy behind it only if that is dated within this time of its arrival. That
/// allows for clocks that differ, and bounds the harm of a false number.
const NUMBER_COUNTS_FOR_MS: u64 = 10 * 60 * 1000;
/// What a supernode's tombstones may take: about 150,000 with short keys. Beyond that, the oldest are forgotten.
const MAX_TOMBSTONE_BYTES: usize = 16 << 20;

/// Turns a new root into the copy of `origin`. `others` are the versions of its key in its domain.
pub fn as_copy<'a, I: Iterator<Item = &'a Root>>(new: Root, origin: &Origin, others: impl Fn() -> I) -> Root {
    let copy = Root {
        version: if origin.version <= MAX_KEPT_NUMBER { origin.version.max(new.version) } else { new.version },
        id: origin.id,
        time_ms: origin.time_ms.min(new.arrived_ms),
        began_ms: origin.began_ms,
        by_append: true,
        ..new
    };
    let is_newer = |other: &&Root| match other.facts.origin.as_deref() {
        Some(theirs) if theirs.grid == origin.grid => {
            theirs.version > origin.version && copy.time_ms <= other.arrived_ms.saturating_add(NUMBER_COUNTS_FOR_MS)
        }
        _ => !other.is_marker_of_a_rule() && (other.time_ms, other.id) > (copy.time_ms, copy.id),
    };
    let behind = others().filter(is_newer).map(Root::order).min().map(|next| {
        let previous = others().map(Root::order).filter(|it| *it < next && it.0.version == next.0.version).max();
        let rank = copy.time_ms.max(previous.map_or(0, |it| it.0.rank));
        Behind { version: next.0.version, rank: rank.min(next.0.rank.saturating_sub(1)) }
    });
    Root { behind, ..copy }
}

/// What is left of a deleted copy, so that it is not copied again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tombstone {
    pub domain: Domain,
    pub id: VersionId,
    pub began_ms: u64,
    pub deleted_ms: u64,
}

pub type Tombstones = OrdMap<(Key, Version), Tombstone>;

impl Tombstone {
    /// See [`gridvault_api::Shelf::DeletedCopies`].
    pub fn listed(&self, (key, version): (Key, Version)) -> Root {
        Root {
            version,
            id: self.id,
            domain: self.domain,
            time_ms: self.deleted_ms,
            began_ms: self.began_ms,
            ..Root::blank(key)
        }
    }
}

pub fn forget_oldest(tombstones: &mut Tombstones) {
    let bytes_of = |(key, _): &(Key, Version)| 80 + key.as_str().len();
    let mut bytes: usize = tombstones.keys().map(bytes_of).sum();
    if bytes <= MAX_TOMBSTONE_BYTES {
        return;
    }
    let mut by_age = Vec::from_iter(tombstones.iter().map(|(name, it)| (it.deleted_ms, name.clone())));
    by_age.sort_unstable_by(|a, b| b.cmp(a));
    while let Some((_, name)) = by_age.pop_if(|_| bytes > MAX_TOMBSTONE_BYTES) {
        bytes -= bytes_of(&name);
        tombstones.remove(&name);
    }
}
