//! The keys that hash to a supernode, and their versions.

use std::ops::Bound;

use gridvault_api::{Condition, Key, ListRequest, Listing, RequestId, Retention, Root, RootRequest, Version};
use gridvault_block::{Address, Domain, Epoch};
use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize};

use super::{Outcome, filtered};
use crate::prefix::Prefix;

/// How many keys without a live version are remembered one by one, before they are folded into a floor.
const MAX_EMPTY_KEYS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roots {
    #[serde(deserialize_with = "super::read_map")]
    keys: OrdMap<Key, History>,
    /// No key that has been forgotten had a higher version than this.
    floor: Version,
    /// What each request came to, for as long as its epoch is honoured, so that a retry makes no second version.
    #[serde(deserialize_with = "super::read_map")]
    requests: OrdMap<(Key, RequestId), (Epoch, Option<Root>)>,
    /// Likewise those whose condition failed, so that a late copy cannot do what its sender was told had not been done.
    #[serde(deserialize_with = "super::read_map")]
    conflicts: OrdMap<(Key, RequestId), Epoch>,
    /// The roots that each tree has gained or lost under each key: in this epoch, and in the one before.
    #[serde(deserialize_with = "read_changes")]
    changes: [Changes; 2],
    /// Wider than any one tree's size, since a client may point at the same data as often as it likes.
    logical_bytes: u128,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct History {
    last: Version,
    #[serde(deserialize_with = "super::read_map")]
    live: OrdMap<Version, (Domain, Root)>,
}

type Changes = OrdMap<(Key, Address), i64>;

fn read_changes<'de, D: Deserializer<'de>>(from: D) -> Result<[Changes; 2], D::Error> {
    #[derive(Deserialize)]
    struct One(#[serde(deserialize_with = "super::read_map")] Changes);
    <[One; 2]>::deserialize(from).map(|both| both.map(|One(changes)| changes))
}

impl Roots {
    pub fn look_up(&self, key: &Key, version: Option<Version>) -> Option<&Root> {
        let live = &self.keys.get(key)?.live;
        let (_, root) = match version {
            Some(version) => live.get(&version)?,
            None => &live.get_max()?.1,
        };
        Some(root)
    }

    pub fn list(&self, request: &ListRequest) -> Listing {
        let after = request.after.as_ref().map(|(key, version)| (key, *version));
        let first = after.map_or("", |(key, _)| key.as_str()).max(&request.prefix);
        let keys = self.keys.range::<_, str>((Bound::Included(first), Bound::Unbounded));
        let mut roots = keys
            .take_while(|(key, _)| key.as_str().starts_with(&request.prefix))
            .flat_map(|(_, History { live, .. })| {
                let oldest = live.get_max().filter(|_| !request.all_versions).map(|(newest, _)| *newest);
                live.range(oldest.unwrap_or_default()..).map(|(_, (_, root))| root)
            })
            .filter(|root| match after {
                Some(after) if request.all_versions => (&root.key, root.version) > after,
                Some((key, _)) => root.key > *key,
                None => true,
            });
        Listing { roots: roots.by_ref().take(request.page_size()).cloned().collect(), more: roots.next().is_some() }
    }

    pub fn live(&self) -> impl Iterator<Item = &Root> {
        self.keys.values().flat_map(|history| history.live.values().map(|(_, root)| root))
    }

    pub fn logical_bytes(&self) -> u64 {
        self.logical_bytes.try_into().unwrap_or(u64::MAX)
    }

    /// How the roots that were frozen when this epoch began differ from those that the counts know.
    pub fn frozen_changes(&self) -> impl Iterator<Item = (Address, i64)> {
        self.changes[1].iter().map(|((_, top), change)| (*top, *change))
    }

    /// Adds up, for each tree, to the number of its roots when this epoch began.
    pub fn frozen(&self) -> impl Iterator<Item = (Address, i64)> {
        let since = self.changes[0].iter().map(|((_, top), change)| (*top, change.saturating_neg()));
        self.live().map(|root| (root.address, 1)).chain(since)
    }

    pub(super) fn apply(&mut self, request: &RootRequest, time_ms: u64, epoch: Epoch) -> Outcome {
        let id = (request.key.clone(), request.id);
        if let Some((_, made)) = self.requests.get(&id) {
            crate::mark("a retried root");
            return Outcome::Rooted(made.clone());
        }
        if self.conflicts.contains_key(&id) {
            return Outcome::Conflict;
        }
        let receipt_honoured = request.retain.as_ref().is_none_or(|retention| epoch.honours(retention.receipt.epoch));
        // A request from the far future would have to be remembered for ever.
        if !receipt_honoured || !epoch.honours(request.epoch) || request.epoch > epoch.next() {
            return Outcome::Expired;
        }
        let newest = self.look_up(&request.key, None).map(|root| root.version);
        if request.only_if.is_some_and(|condition| condition != Condition::still(newest)) {
            self.conflicts.insert(id, request.epoch);
            return Outcome::Conflict;
        }

        let key = &request.key;
        let mut history = self.keys.get(key).cloned().unwrap_or(History { last: self.floor, live: OrdMap::new() });
        if let Some(retire) = request.retire {
            let named: Vec<_> = history.live.keys().copied().filter(|version| retire.names(*version)).collect();
            for (_, root) in named.iter().filter_map(|version| history.live.remove(version)) {
                self.logical_bytes = self.logical_bytes.saturating_sub(u128::from(root.bytes));
                self.note_change(&root, -1);
            }
        }
        let made = request.retain.clone().map(|Retention { receipt, metadata }| {
            history.last.0 = history.last.0.saturating_add(1);
            let (address, bytes) = (receipt.address, receipt.subtree.bytes);
            let root = Root { key: key.clone(), version: history.last, address, bytes, time_ms, metadata };
            history.live.insert(root.version, (receipt.domain, root.clone()));
            self.logical_bytes = self.logical_bytes.saturating_add(u128::from(bytes));
            self.note_change(&root, 1);
            root
        });
        if made.is_some() || self.keys.contains_key(key) {
            self.keys.insert(key.clone(), history);
        }
        self.requests.insert(id, (request.epoch, made.clone()));
        Outcome::Rooted(made)
    }

    fn note_change(&mut self, root: &Root, change: i64) {
        let sum = self.changes[0].entry((root.key.clone(), root.address)).or_default();
        *sum = sum.saturating_add(change);
    }

    pub(super) fn advance(&mut self, epoch: Epoch) {
        self.changes[1] = std::mem::take(&mut self.changes[0]);
        self.requests = filtered(&self.requests, |_, (issued, _)| epoch.honours(*issued));
        self.conflicts = filtered(&self.conflicts, |_, issued| epoch.honours(*issued));
        if self.changes[1].values().any(|change| *change <= 0) {
            self.forget_empty_keys();
        }
    }

    fn forget_empty_keys(&mut self) {
        let empty = self.keys.values().filter(|history| history.live.is_empty());
        let lasts: Vec<_> = empty.map(|history| history.last).collect();
        if lasts.len() > MAX_EMPTY_KEYS {
            self.floor = lasts.into_iter().fold(self.floor, Version::max);
            self.keys = filtered(&self.keys, |_, history| !history.live.is_empty());
        }
    }

    pub fn narrow(&mut self, prefix: Prefix) {
        let ours = |key: &Key| prefix.contains(&key.address());
        self.keys = filtered(&self.keys, |key, _| ours(key));
        self.requests = filtered(&self.requests, |(key, _), _| ours(key));
        self.conflicts = filtered(&self.conflicts, |(key, _), _| ours(key));
        self.changes = self.changes.each_ref().map(|changes| filtered(changes, |(key, _), _| ours(key)));
        self.logical_bytes = self.live().map(|root| u128::from(root.bytes)).sum();
    }
}
