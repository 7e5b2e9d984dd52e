//! Digests of the versions that began on each day. With them, two grids find where they differ without listing the rest.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Root, VersionId};

/// Days since 1970, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Day(pub u16);

impl Day {
    pub fn of(time_ms: u64) -> Self {
        Self((time_ms / (24 * 3600 * 1000)).try_into().unwrap_or(u16::MAX))
    }

    pub fn start_ms(self) -> u64 {
        u64::from(self.0) * 24 * 3600 * 1000
    }
}

/// Describes a set of versions. The sums wrap around.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The sum of the ids, and of a hash of each hold, annotation and disowned version.
    pub versions: u128,
    /// The sum of the ids of the deleted copies.
    pub deleted: u128,
    /// The sum of a hash of each lock.
    pub locks: u128,
    /// The least and the greatest `locked_until_ms`.
    pub first_lock_ms: u64,
    pub last_lock_ms: u64,
    /// Whether a copy [awaits its source](crate::Facts::awaits_source), and may yet be vouched for.
    pub awaits_source: bool,
}

impl Digest {
    pub fn of_deleted(id: VersionId) -> Self {
        Self {
            versions: 0,
            deleted: u128::from_le_bytes(id.0),
            locks: 0,
            first_lock_ms: u64::MAX,
            last_lock_ms: 0,
            awaits_source: false,
        }
    }

    pub fn of(root: &Root, is_disowned: bool) -> Self {
        let hash = |until_ms: u64, note: &[u8]| match (until_ms, note) {
            (0, []) => 0,
            _ => {
                let parts = [&root.id.0[..], &until_ms.to_le_bytes(), note];
                u128::from_le_bytes(VersionId::from_parts("gridvault digest", &parts).0)
            }
        };
        Self {
            versions: u128::from_le_bytes(root.id.0)
                .wrapping_add(hash(root.held_until_ms, &root.annotation))
                .wrapping_add(if is_disowned { hash(1, b"disowned") } else { 0 }),
            deleted: 0,
            locks: hash(root.locked_until_ms, &[]),
            first_lock_ms: root.locked_until_ms,
            last_lock_ms: root.locked_until_ms,
            awaits_source: root.facts.awaits_source && !is_disowned,
        }
    }

    /// Whether these, with or without the deleted ones, are the `originals`, each locked for at least as long.
    pub fn covers(&self, originals: &Self) -> bool {
        [self.versions, self.versions.wrapping_add(self.deleted)].contains(&originals.versions)
            && (self.locks == originals.locks || self.first_lock_ms >= originals.last_lock_ms)
    }
}

/// By the day of `began_ms`, which a copy shares with its original.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digests(pub BTreeMap<Day, Digest>);

impl FromIterator<(Day, Digest)> for Digests {
    fn from_iter<I: IntoIterator<Item = (Day, Digest)>>(parts: I) -> Self {
        let mut days = BTreeMap::<Day, Digest>::new();
        for (day, part) in parts {
            let sum = days.entry(day).or_insert(Digest::of_deleted(VersionId::default()));
            *sum = Digest {
                versions: sum.versions.wrapping_add(part.versions),
                deleted: sum.deleted.wrapping_add(part.deleted),
                locks: sum.locks.wrapping_add(part.locks),
                first_lock_ms: sum.first_lock_ms.min(part.first_lock_ms),
                last_lock_ms: sum.last_lock_ms.max(part.last_lock_ms),
                awaits_source: sum.awaits_source || part.awaits_source,
            };
        }
        Self(days)
    }
}
