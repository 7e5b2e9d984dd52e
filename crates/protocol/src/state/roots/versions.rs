//! The live versions of one key, with an index of their retention locks.
//!
//! A deletion may name a hundred thousand versions, and be refused because one is locked. A client can repeat such a
//! request endlessly, so refusing it must not require a scan of every version.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{Arc, LazyLock},
};

use gridvault_api::{Behind, Root, Version, precedence::rival_of};
use gridvault_block::Domain;
use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Versions {
    /// The one with the lowest number. Most keys have no other, and no lock.
    first: Option<Arc<Root>>,
    /// `None` while it would be empty.
    rest: Option<Arc<Rest>>,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Rest {
    others: OrdMap<Version, Arc<Root>>,
    /// An index of the versions that have a lock or a hold, even an expired one. It is rebuilt on loading.
    locks: Locks,
    /// How many of the versions are older than their numbers say. Mostly none, and then nothing is scanned for them.
    late: usize,
}

impl Versions {
    fn rest(&self) -> &Rest {
        static EMPTY: LazyLock<Rest> = LazyLock::new(Rest::default);
        self.rest.as_deref().unwrap_or(&EMPTY)
    }

    fn rest_mut(&mut self) -> &mut Rest {
        Arc::make_mut(self.rest.get_or_insert_default())
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    pub fn get(&self, version: &Version) -> Option<&Root> {
        self.first
            .as_ref()
            .filter(|it| it.version == *version)
            .or_else(|| self.rest().others.get(version))
            .map(Arc::as_ref)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &Root> {
        self.first.iter().chain(self.rest().others.values()).map(Arc::as_ref)
    }

    pub fn into_values(self) -> impl Iterator<Item = Root> {
        let others = self.rest().others.clone();
        self.first.into_iter().chain(others.into_iter().map(|(_, root)| root)).map(Arc::unwrap_or_clone)
    }

    pub fn range(&self, versions: RangeInclusive<Version>) -> impl DoubleEndedIterator<Item = &Root> {
        let first = self.first.as_ref().filter(|root| versions.contains(&root.version));
        first.into_iter().chain(self.rest().others.range(versions).map(|(_, root)| root)).map(Arc::as_ref)
    }

    /// The versions that come before this one, which may be gone, the newest first.
    pub fn older_than(&self, version: Version) -> impl Iterator<Item = &Root> {
        let before = self.get(&version).map_or((Behind { version, rank: u64::MAX }, version), Root::order);
        let mut sorted = Vec::from_iter(self.values().take_while(|_| self.rest().late > 0));
        sorted.sort_by_key(|root| root.order());
        let numbered = self.range(Version(0)..=version).rev().take_while(|_| self.rest().late == 0);
        numbered.chain(sorted.into_iter().rev()).filter(move |root| root.order() < before)
    }

    /// Replaces the root that had its version, if there was one.
    pub fn insert(&mut self, root: Root) {
        self.remove(root.version);
        let until_ms = root.locked_until_ms.max(root.held_until_ms);
        if until_ms > 0 {
            let locks = &mut self.rest_mut().locks;
            *locks = set(locks.take(), place(root.domain, root.version), until_ms);
        }
        if root.behind.is_some() {
            self.rest_mut().late += 1;
        }
        let other = match &self.first {
            Some(first) if first.version < root.version => Some(root.into()),
            _ => self.first.replace(root.into()),
        };
        if let Some(other) = other {
            self.rest_mut().others.insert(other.version, other);
        }
    }

    pub fn remove(&mut self, version: Version) {
        let first = self.first.take_if(|first| first.version == version);
        let Some(Rest { others, locks, late }) = self.rest.as_mut().map(Arc::make_mut) else { return };
        if let Some(root) = first.or_else(|| others.remove(&version)) {
            *locks = set(locks.take(), place(root.domain, version), 0);
            *late -= usize::from(root.behind.is_some());
        }
        if let Some(next) = others.keys().next().copied().filter(|_| self.first.is_none()) {
            self.first = others.remove(&next);
        }
        if others.is_empty() && locks.is_none() && *late == 0 {
            self.rest = None;
        }
    }

    /// Whether another of its domain may be newer than this version.
    pub fn has_a_rival(&self, root: &Root) -> bool {
        let others = self.values().take_while(|_| self.rest().late > 0 || root.is_copy());
        rival_of(root, Vec::from_iter(others.filter(|other| other.domain == root.domain)).into_iter()).is_some()
    }

    /// The copies that are older than their numbers say.
    pub fn late(&self) -> impl Iterator<Item = &Root> {
        self.values().take_while(|_| self.rest().late > 0).filter(|root| root.behind.is_some())
    }

    /// The copies in the domain of `root` that are older than it, although their numbers are higher.
    pub fn late_behind<'a>(&'a self, root: &'a Root) -> impl Iterator<Item = &'a Root> {
        let above = self.range(root.version..=Version(u64::MAX)).take_while(|_| self.rest().late > 0);
        above.filter(|other| other.domain == root.domain && other.order() < root.order())
    }

    /// The oldest of these versions that is in this domain, and is locked or held at this time.
    pub fn first_locked(&self, domain: Domain, versions: RangeInclusive<Version>, now_ms: u64) -> Option<&Root> {
        let places = place(domain, *versions.start())..=place(domain, *versions.end());
        let found = self.rest().locks.as_ref()?.first_locked(&places, now_ms)?;
        self.get(&Version(found as u64))
    }
}

impl Serialize for Versions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BTreeMap::from_iter(self.values().map(|root| (root.version, root))).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Versions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (roots, mut versions): (OrdMap<Version, Root>, _) =
            (crate::state::read_map(deserializer)?, Self::default());
        roots.into_iter().for_each(|(_, root)| versions.insert(root));
        Ok(versions)
    }
}

/// A version's key in the lock index, which sorts by domain and then by number.
fn place(domain: Domain, version: Version) -> u128 {
    u128::from(domain.0) << 64 | u128::from(version.0)
}

/// A radix tree over places, whose nodes are shared between snapshots.
type Locks = Option<Arc<Node>>;

#[derive(Debug, PartialEq)]
struct Node {
    first: u128,
    last: u128,
    /// When the last of the locks under this node ends.
    until_ms: u64,
    /// The two subtrees, divided at the highest bit in which `first` and `last` differ. A leaf has none.
    halves: Option<[Arc<Node>; 2]>,
}

impl Node {
    fn first_locked(&self, places: &RangeInclusive<u128>, now_ms: u64) -> Option<u128> {
        if self.until_ms <= now_ms || self.last < *places.start() || self.first > *places.end() {
            return None;
        }
        let Some(halves) = &self.halves else { return Some(self.first) };
        halves.iter().find_map(|half| half.first_locked(places, now_ms))
    }
}

/// Sets the end of one lock, or with 0 removes it.
fn set(locks: Locks, place: u128, until_ms: u64) -> Locks {
    let leaf = || (until_ms > 0).then(|| Arc::new(Node { first: place, last: place, until_ms, halves: None }));
    let Some(node) = locks else { return leaf() };
    let shared_bits = (node.first ^ node.last).leading_zeros();
    if (node.first ^ place).leading_zeros() < shared_bits {
        return if place < node.first { join(leaf(), Some(node)) } else { join(Some(node), leaf()) };
    }
    match node.halves.clone() {
        None => leaf(),
        Some([low, high]) if (place << shared_bits) >> 127 == 0 => join(set(Some(low), place, until_ms), Some(high)),
        Some([low, high]) => join(Some(low), set(Some(high), place, until_ms)),
    }
}

fn join(low: Locks, high: Locks) -> Locks {
    match (low, high) {
        (Some(low), Some(high)) => {
            let (first, last, until_ms) = (low.first, high.last, low.until_ms.max(high.until_ms));
            Some(Arc::new(Node { first, last, until_ms, halves: Some([low, high]) }))
        }
        (low, high) => low.or(high),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_index_finds_the_lock_that_a_look_at_each_version_would_and_is_the_same_when_read_back() {
        let mut versions = Versions::default();
        for step in 0..5000u32 {
            let dice = blake3::hash(&step.to_le_bytes()).as_bytes().map(u64::from);
            let (version, domain) = (Version(dice[0] % 100), Domain(dice[1] as u32 % 3));
            match dice[2] % 3 {
                0 => versions.remove(version),
                _ => versions.insert(Root {
                    version,
                    domain,
                    locked_until_ms: dice[3].saturating_sub(128),
                    held_until_ms: dice[4].saturating_sub(128),
                    ..Root::blank("key".parse().unwrap())
                }),
            }
            let (named, now_ms) = (Version(dice[5] % 50)..=Version(dice[5] % 50 + dice[6] % 50), dice[7] / 2);
            let mut roots = versions.range(named.clone());
            let expected = roots.find(|root| root.domain == domain && root.is_locked(now_ms));
            assert_eq!(versions.first_locked(domain, named, now_ms), expected);
        }
        assert_eq!(postcard::from_bytes::<Versions>(&postcard::to_stdvec(&versions).unwrap()).unwrap(), versions);
    }
}
