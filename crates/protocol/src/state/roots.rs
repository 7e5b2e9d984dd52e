//! Retention roots: the keys that hash to a supernode, their versions, and their retention locks. A live version keeps
//! its whole tree from being garbage collected.
//!
//! Every version belongs to a domain, and to the token that wrote it. A caller sees the versions of its own domain. An
//! administrator sees all domains, so for an administrator one key can name several different backups.

mod copies;
mod names;
mod rows;
mod tenants;
#[cfg(test)]
mod tests;
mod tombstones;
mod unfinished;
mod versions;

use std::{
    collections::BTreeMap,
    convert::identity,
    ops::{Bound, RangeInclusive},
    time::Duration,
};

use gridvault_api::{
    Act, Amendment, AuditEvent, AuditEventId, Completeness, Day, Deletion, Digest, Digests, Error, Facts, Grant, Key,
    ListRequest, Listing, Result, Retention, Role, Root, RootRequest, Serial, Series, Shelf, Until, Version,
    VersionName, is_under,
};
use gridvault_block::{Address, Domain, Epoch};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub(super) use self::copies::Rules;
pub use self::rows::RootRow;
use self::{
    names::NameChanges,
    tenants::Tenants,
    tombstones::{Tombstone, Tombstones},
    versions::Versions,
};
use super::{AuditEvents, Hints, KeySizes, Outcome, Requests, filtered, root_bytes};
use crate::{
    access::Access,
    manifest::Stamp,
    prefix::Prefix,
    stored::untyped::{self, UntypedRequest},
    usage::{Amounts, Tally, is_a_backup},
};

/// How many keys without a live version are remembered individually. Beyond this, only `Roots::floor` remembers them.
const MAX_EMPTY_KEYS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roots {
    /// The keys that have a live version.
    #[serde(deserialize_with = "super::read_map")]
    keys: OrdMap<Key, History>,
    /// The highest version of any key that has been forgotten. New keys start above it, so versions only rise (R2).
    floor: Version,
    pub requests: Requests,
    /// The roots added and deleted in this epoch.
    #[serde(deserialize_with = "super::read_map")]
    changes: RootChanges,
    /// The roots added and deleted in the previous epoch, which this epoch's garbage collection round counts.
    #[serde(deserialize_with = "super::read_map")]
    frozen_changes: RootChanges,
    /// The total size of all live versions. It needs 128 bits, since a client may point at the same data without limit.
    logical_bytes: u128,
    /// Roughly the memory that each token's live versions take.
    #[serde(deserialize_with = "super::read_map")]
    root_bytes: OrdMap<Serial, u64>,
    pub sizes: KeySizes,
    pub audit_events: AuditEvents,
    pub hints: Hints,
    /// The keys that had versions once. No listing walks them. This table and the next four are stored only as rows.
    #[serde(skip)]
    emptied: OrdMap<Key, History>,
    #[serde(skip)]
    unfinished: OrdMap<(Key, Version), Root>,
    /// The highest number that an unfinished root has got. None is given twice, so a late deletion frees no newer one.
    #[serde(skip)]
    last_unfinished: Version,
    #[serde(skip)]
    deleted_copies: Tombstones,
    #[serde(skip)]
    deleted_originals: Tombstones,
    #[serde(skip)]
    pub(crate) usage: Tally,
    #[serde(skip)]
    name_changes: NameChanges,
    #[serde(skip)]
    pub jobs: super::Jobs,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct History {
    last: Version,
    live: Versions,
    /// The approximate memory that the live versions take.
    bytes: u64,
    #[serde(skip)]
    tenants: Tenants,
}

/// The net change in the number of roots, for each key and tree.
type RootChanges = OrdMap<(Key, Address), i64>;

impl History {
    fn seen_by<'a>(&'a self, by: &Grant) -> impl DoubleEndedIterator<Item = &'a Root> + use<'a> {
        let readable = by.readable();
        self.live.values().filter(move |root| readable.sees(root.domain))
    }

    fn of_domain(&self, domain: Domain) -> impl DoubleEndedIterator<Item = &Root> {
        self.live.values().filter(move |root| root.domain == domain)
    }

    fn newest_in(&self, domain: Domain) -> Option<&Root> {
        // A version that is behind no other is newer than all with lower numbers.
        let late = self.of_domain(domain).rev().take_while(|root| root.behind.is_some());
        late.chain(self.of_domain(domain).rfind(|root| root.behind.is_none())).max_by_key(|root| root.order())
    }

    fn newest(&self, by: &Grant) -> Option<&Root> {
        self.newest_in(by.domain).or_else(|| self.newest_in(self.seen_by(by).next_back()?.domain))
    }

    /// The newest version in each domain that the caller sees, in the order of the domains.
    fn newest_of_each_domain(&self, by: &Grant) -> Vec<&Root> {
        if by.readable() == by.domain {
            return self.newest_in(by.domain).into_iter().collect();
        }
        let mut newest = BTreeMap::new();
        for root in self.live.values() {
            let known = newest.entry(root.domain).or_insert(root);
            *known = std::cmp::max_by_key(*known, root, |root| root.order());
        }
        newest.into_values().collect()
    }

    /// The place in `request`'s listing up to which this key has been listed, given the last version that was.
    fn listed_through(&self, by: &Grant, request: &ListRequest, version: Version) -> Option<u64> {
        if request.all_versions {
            return Some(version.0);
        }
        // A version that never existed stands for the whole key. For one that is gone, it is better to repeat than to skip.
        let is_whole = by.readable() != Domain::ANY || !(Version(1)..=self.last).contains(&version);
        let domain = request.after_domain.or_else(|| Some(self.version(by, version)?.domain));
        if is_whole { Some(u64::MAX) } else { domain.map(|domain| domain.0.into()) }
    }

    fn version(&self, by: &Grant, version: Version) -> Option<&Root> {
        self.live.get(&version).filter(|root| by.readable().sees(root.domain))
    }

    /// The domain and the range of numbers that a deletion covers. The domain is that of the version that `delete`
    /// names, or the caller's if there is no such version.
    fn named(&self, by: &Grant, delete: Deletion) -> Option<(Domain, RangeInclusive<Version>)> {
        let numbers = match delete {
            Deletion::Only(only) => only..=only,
            Deletion::Through(last) => Version::default()..=last,
            Deletion::Unfinished(_) => return None,
        };
        Some((self.version(by, *numbers.end()).map_or(by.domain, |root| root.domain), numbers))
    }

    /// The copies that a deletion covers beyond its range of numbers.
    fn late_copies<'a>(&'a self, by: &Grant, delete: Deletion) -> impl Iterator<Item = &'a Root> + use<'a> {
        let named = if let Deletion::Through(last) = delete { self.version(by, last) } else { None };
        named.into_iter().flat_map(|root| self.live.late_behind(root))
    }
}

impl Roots {
    pub fn look_up(&self, by: &Grant, key: &Key, version: Option<Version>) -> Option<&Root> {
        let history = self.keys.get(key)?;
        version.map_or_else(|| history.newest(by), |version| history.version(by, version))
    }

    /// Refuses a key that the caller sees in several domains: to pick one of them would be a guess.
    pub fn check_unambiguous(&self, by: &Grant, key: &Key) -> Result<()> {
        match self.keys.get(key).map_or(0, |history| history.newest_of_each_domain(by).len()) {
            0 | 1 => Ok(()),
            domains => Err(Error::Invalid(format!(
                "{domains} domains have a key named {key}; `gridvault ls` shows which, and --domain chooses one"
            ))),
        }
    }

    pub fn list(&self, by: &Grant, request: &ListRequest, max_bytes: usize, access: &Access) -> Listing {
        let sees = |domain| by.readable().sees(domain);
        let is_shown = |_: &Key, it: &Tombstone| {
            sees(it.domain) && (request.days.is_empty() || request.days.contains(&Day::of(it.deleted_ms)))
        };
        let buried = |table| listed(table, by, request, is_shown, Tombstone::listed);
        let roots = match request.shelf {
            Shelf::Versions => return self.list_versions(by, request, max_bytes),
            Shelf::Digests => {
                return Listing { digests: self.digests(by, &request.prefix, access), ..Listing::default() };
            }
            Shelf::Unfinished => listed(&self.unfinished, by, request, |_, it| sees(it.domain), |root, _| root.clone()),
            Shelf::DeletedCopies => buried(&self.deleted_copies),
            Shelf::DeletedOriginals => buried(&self.deleted_originals),
            Shelf::DeletedDisowned => self.list_disowned(by, request, access),
        };
        Listing::page_of(&roots, request.page_size(), max_bytes)
    }

    fn digests(&self, by: &Grant, prefix: &str, access: &Access) -> Digests {
        let counts = |key: &Key| is_under(key.as_str(), prefix) && !key.is_reserved() && by.covers(key.as_str());
        let keys = self.keys.range::<_, str>((Bound::Included(prefix), Bound::Unbounded));
        let keys = keys.take_while(|(key, _)| key.as_str().starts_with(prefix)).filter(|(key, _)| counts(key));
        let live = keys.flat_map(|(_, history)| history.seen_by(by));
        // The revocation of a sync's token says nothing of the originals.
        let is_disowned = |root: &Root| root.facts.is_disowned || !root.is_copy() && access.disowns(root);
        let live = live.map(|root| (root.began_ms, Digest::of(root, is_disowned(root))));
        let deleted = self.deleted_copies.iter().filter(|((key, _), it)| by.readable().sees(it.domain) && counts(key));
        let deleted = deleted.map(|(_, tombstone)| (tombstone.began_ms, Digest::of_deleted(tombstone.id)));
        live.chain(deleted).map(|(began_ms, digest)| (Day::of(began_ms), digest)).collect()
    }

    fn list_versions(&self, by: &Grant, request: &ListRequest, max_bytes: usize) -> Listing {
        if let Some(version) = request.older_than {
            let older = self.keys.get(&*request.prefix).into_iter().flat_map(|it| it.live.older_than(version));
            let seen = older.filter(|root| by.readable().sees(root.domain) && by.covers(root.key.as_str()));
            // The gateway must not have to cut it, since it would cut the wrong end.
            let mut roots = Listing::page_of(seen, request.page_size(), max_bytes / 2).roots;
            roots.sort_by_key(|root| root.version);
            return Listing { roots, ..Listing::default() };
        }
        let after = request.after.as_ref().map(|(key, version)| (key, *version));
        let first = after.map_or("", |(key, _)| key.as_str()).max(&request.prefix);
        let keys = self.keys.range::<_, str>((Bound::Included(first), Bound::Unbounded));
        let roots = keys
            .take_while(|(key, _)| key.as_str().starts_with(&request.prefix))
            .take_while(|(key, _)| !request.for_one_key || key.as_str() == request.prefix)
            .filter(|(key, _)| by.covers(key.as_str()))
            .flat_map(|(key, history)| {
                let newest = (!request.all_versions).then(|| history.newest_of_each_domain(by));
                let last = after.filter(|(last, _)| key == *last);
                let listed = last.and_then(|(_, version)| history.listed_through(by, request, version));
                let all =
                    request.all_versions.then(|| history.live.range(Version(listed.unwrap_or(0))..=Version(u64::MAX)));
                let roots = all
                    .into_iter()
                    .flatten()
                    .filter(|root| by.readable().sees(root.domain))
                    .chain(newest.into_iter().flatten());
                roots.filter(move |root| Some(request.place_of(root).1) > listed)
            })
            .filter(|root| request.days.is_empty() || request.days.contains(&Day::of(root.began_ms)));
        Listing::page_of(roots, request.page_size(), max_bytes)
    }

    pub fn live(&self) -> impl Iterator<Item = &Root> {
        self.keys.values().flat_map(|history| history.live.values())
    }

    /// Every root that keeps a tree from garbage collection: the live versions, and the unfinished roots.
    pub fn keeping(&self) -> impl Iterator<Item = &Root> {
        self.live().chain(self.unfinished.values())
    }

    pub fn all_unfinished(&self) -> impl Iterator<Item = &Root> {
        self.unfinished.values()
    }

    pub fn logical_bytes(&self) -> u64 {
        self.logical_bytes.try_into().unwrap_or(u64::MAX)
    }

    /// That very version, if it is live in the caller's own domain.
    fn find(&self, by: &Grant, key: &Key, name: &VersionName) -> Option<&Root> {
        self.keys.get(key)?.live.get(&name.version).filter(|root| root.id == name.id && root.domain == by.domain)
    }

    /// Whether these versions are live, and hidden by no delete marker but one of their own number.
    pub fn all_stand(&self, domain: Domain, key: &Key, names: &[VersionName]) -> bool {
        let Some(history) = self.keys.get(key) else { return false };
        let is_live = |name: &VersionName| {
            history.live.get(&name.version).is_some_and(|root| root.id == name.id && root.domain == domain)
        };
        names.iter().all(is_live)
            && history
                .newest_in(domain)
                .is_some_and(|newest| !newest.is_delete_marker() || names.contains(&newest.name()))
    }

    fn displaced(&self, by: &Grant, request: &RootRequest) -> Vec<&Root> {
        let names = request.displace.iter().flat_map(|it| &it.versions);
        names.filter_map(|name| self.find(by, &request.key, name)).collect()
    }

    /// The versions that the request would delete, unless one of them is locked.
    pub fn versions_to_delete<'a>(
        &'a self,
        by: &Grant,
        request: &RootRequest,
    ) -> impl Iterator<Item = &'a Root> + use<'a> {
        let named = self.keys.get(&request.key).zip(request.delete).and_then(|(history, delete)| {
            let (domain, versions) = history.named(by, delete)?;
            let in_range = history.live.range(versions).filter(move |root| root.domain == domain);
            Some(in_range.chain(history.late_copies(by, delete)))
        });
        let unfinished = match request.delete {
            Some(Deletion::Unfinished(number)) => self.unfinished(by, &request.key, number),
            _ => None,
        };
        named.into_iter().flatten().chain(unfinished).chain(self.displaced(by, request))
    }

    /// The oldest version that the request would delete, and that is locked or held at `now_ms`.
    pub fn first_locked(&self, by: &Grant, request: &RootRequest, now_ms: u64) -> Option<&Root> {
        if request.displace.is_some() {
            return self.displaced(by, request).into_iter().find(|root| root.is_locked(now_ms));
        }
        let history = self.keys.get(&request.key)?;
        let (domain, versions) = history.named(by, request.delete?)?;
        let mut late = history.late_copies(by, request.delete?);
        history.live.first_locked(domain, versions, now_ms).or_else(|| late.find(|root| root.is_locked(now_ms)))
    }

    /// The root changes of the previous epoch, which the reference counts do not include yet.
    pub fn frozen_changes(&self) -> impl Iterator<Item = (Address, i64)> {
        self.frozen_changes.iter().map(|((_, top), change)| (*top, *change))
    }

    /// Amounts that add up, for each tree, to its number of roots when this epoch began. An audit starts from these.
    pub fn frozen(&self) -> impl Iterator<Item = (Address, i64)> {
        let since = self.changes.iter().map(|((_, top), change)| (*top, change.saturating_neg()));
        self.keeping().map(|root| (root.address, 1)).chain(since)
    }

    /// Dry-runs a request before it is logged. Returns the roots as the request would leave them, or else the outcome
    /// to answer with, without logging anything.
    ///
    /// A leader calls this first, so that its log grows only by what some token is charged for. `is_full` says whether
    /// any peer's disk is full.
    pub fn screen(
        &self,
        request: &RootRequest,
        stamp: &Stamp,
        epoch: Epoch,
        is_full: bool,
    ) -> Result<Self, Box<Outcome>> {
        if let Some(outcome) = self.retry_or_expired(request, &stamp.by, epoch) {
            return Err(outcome.into());
        }
        let mut next = self.clone();
        next.apply(request, stamp, epoch);
        let changed = next.requests.changed(request, &stamp.by);
        if !(changed && self.frees_space(&stamp.by, request)) {
            self.requests.check_request_quota(&stamp.by, changed, is_full).map_err(Outcome::Refused)?;
        }
        Ok(next)
    }

    /// Decides as [`Self::screen`] does, but tries only the one version that decides the outcome, so its cost does not
    /// depend on how many versions the request names. Thousands of copies of a request may arrive before one is logged.
    pub fn screen_on_arrival(
        &self,
        request: &RootRequest,
        stamp: &Stamp,
        epoch: Epoch,
        is_full: bool,
    ) -> Result<(), Box<Outcome>> {
        let locked = self.first_locked(&stamp.by, request, stamp.agreed_ms.unwrap_or(0));
        let delete = locked.or_else(|| self.versions_to_delete(&stamp.by, request).next()).map(Deletion::of);
        self.screen(&RootRequest { delete: request.delete.and(delete), ..request.clone() }, stamp, epoch, is_full)
            .map(drop)
    }

    /// The outcome of a request that must not be applied, because it is a retry or has expired.
    fn retry_or_expired(&self, request: &RootRequest, by: &Grant, epoch: Epoch) -> Option<Outcome> {
        if let Some(answer) = self.requests.answer(request, by) {
            crate::mark("a retried root");
            return Some(answer.clone().map_or_else(Outcome::Refused, Outcome::Rooted));
        }
        let receipt_honoured = request.retain.as_ref().is_none_or(|retention| epoch.honours(retention.receipt.epoch));
        // A request from the far future would have to be remembered for ever.
        if !Requests::remembers(request.epoch, epoch) || request.epoch > epoch.next() {
            return Some(Outcome::Expired);
        }
        (!receipt_honoured || !epoch.honours(request.epoch)).then_some(Outcome::Refused(Error::NeverApplied))
    }

    /// Whether the request, if it succeeds, only deletes versions, or lifts a hold so that one can be deleted.
    pub fn frees_space(&self, by: &Grant, request: &RootRequest) -> bool {
        match &request.amend {
            Some(Amendment { version, held_until_ms: 0, .. }) => {
                self.look_up(by, &request.key, Some(*version)).is_some_and(|root| root.held_until_ms > 0)
            }
            _ => request.retain.is_none() && (request.delete.is_some() || request.displace.is_some()),
        }
    }

    pub(super) fn apply(&mut self, request: &RootRequest, stamp: &Stamp, epoch: Epoch) -> Outcome {
        self.apply_with(request, stamp, epoch, Rules::Current, identity)
    }

    pub(super) fn apply_untyped(&mut self, request: &UntypedRequest, stamp: &Stamp, epoch: Epoch) -> Outcome {
        self.apply_with(&request.clone().into(), stamp, epoch, Rules::OfFormatTen, untyped::fill_in)
    }

    /// `finish` has the last word on a new root.
    pub(super) fn apply_with(
        &mut self,
        request: &RootRequest,
        stamp: &Stamp,
        epoch: Epoch,
        rules: Rules,
        finish: impl Fn(Root) -> Root,
    ) -> Outcome {
        if let Some(outcome) = self.retry_or_expired(request, &stamp.by, epoch) {
            return outcome;
        }
        let deletes = self.versions_to_delete(&stamp.by, request).next().is_some();
        let answer = self.decide(request, stamp, rules, finish);
        let changed = answer.as_ref().is_ok_and(|root| root.is_some() || deletes);
        self.requests.remember(request, &stamp.by, changed, answer.clone());
        answer.map_or_else(Outcome::Refused, Outcome::Rooted)
    }

    /// Applies a request atomically: either all of it, or none.
    fn decide(
        &mut self,
        request: &RootRequest,
        stamp: &Stamp,
        rules: Rules,
        finish: impl Fn(Root) -> Root,
    ) -> Result<Option<Root>> {
        let (key, by) = (&request.key, &*stamp.by);
        if let Some(why) = &request.refusal {
            return Err(Error::clone(why));
        }
        if request.only_if.is_some_and(|condition| !condition.holds(|version| self.look_up(by, key, version))) {
            return Err(Error::Conflict);
        }
        let mut successors = request.displace.iter().flat_map(|it| &it.successors);
        if successors.any(|name| self.find(by, key, name).is_none()) {
            crate::mark("a deletion whose successor is gone");
            return Err(Error::Conflict);
        }
        if !self.frees_space(by, request) {
            self.requests.check_change_quota(by, self.root_bytes.get(&by.serial).copied().unwrap_or(0))?;
        }
        if let Some(amendment) = &request.amend {
            return match request.delete {
                Some(_) => self.release_and_delete(request, stamp, amendment).map(|()| None),
                None => self.amend(request, stamp, amendment).map(Some),
            };
        }
        let locked_until_ms = request.lock.map_or(Ok(0), |lock| end_of(lock.until, stamp))?;
        if let Some(version) = request.lock.and_then(|lock| lock.version) {
            return self.extend_lock(request, stamp, version, locked_until_ms, rules).map(Some);
        }
        let held_until_ms = match request.held_until_ms {
            0 => 0,
            // A copy keeps even a legal hold, which has no end. An administrator can lift it.
            time_ms if request.retain.as_ref().is_some_and(|it| it.facts.origin.is_some()) => time_ms,
            time_ms => end_of(Until::At { time_ms }, stamp)?,
        };
        if let Some(there) = self.same_version(request)? {
            crate::mark("a version that is copied twice");
            self.drop_predecessor_of(&Root { token: by.serial, ..there.clone() });
            return Ok(Some(there));
        }
        self.delete(request, stamp)?;
        let Some(Retention { receipt, facts, series, metadata, began, annotation, neighbours, salt: _ }) =
            request.retain.clone()
        else {
            return Ok(None);
        };
        let last = self.keys.get(key).or_else(|| self.emptied.get(key)).map_or(self.floor, |history| history.last);
        let has_own_hold = held_until_ms > 0 && facts.origin.is_none();
        let is_disowned = facts.is_disowned && facts.origin.is_some();
        let awaits_source = facts.awaits_source && facts.origin.is_some();
        let has_returned =
            facts.origin.as_ref().is_some_and(|it| self.is_a_deleted_original(key, receipt.domain, it.id));
        let is_unproved = facts.is_unproved || has_returned && rules == Rules::Current;
        let mut root = finish(Root {
            key: key.clone(),
            series: series.unwrap_or_else(|| Series::of(key, facts.kind)),
            version: Version(last.0.saturating_add(1)),
            id: request.version_id(by.serial),
            address: receipt.address,
            bytes: receipt.subtree.bytes,
            time_ms: stamp.time_ms,
            began_ms: began.map_or(stamp.time_ms, |began| began.time_ms),
            facts: Facts {
                has_deltas: receipt.subtree.height.has_deltas(),
                is_disowned,
                is_unproved,
                awaits_source,
                ..facts
            },
            metadata,
            annotation,
            domain: receipt.domain,
            salt: stamp.salt,
            token: by.serial,
            by_append: by.role < Role::Write,
            locked_until_ms,
            held_until_ms,
            has_own_hold,
            was_locked_later: false,
            was_locked_on_arrival: locked_until_ms > 0 && rules == Rules::Current,
            arrived_ms: stamp.time_ms,
            behind: None,
        });
        if root.facts.completeness == Completeness::Unfinished {
            return Ok(Some(self.keep_unfinished(root)));
        }
        self.drop_predecessor_of(&root);
        let history = self.history_to_fill(&mut root);
        if let Some(origin) = root.facts.origin.clone() {
            root = copies::as_copy(root, &origin, neighbours, rules, || history.of_domain(receipt.domain));
        }
        history.last = root.version;
        history.live.insert(root.clone());
        if root.is_copy() {
            self.unbury(&root);
        }
        self.count(&root, 1);
        self.note_change(&root, 1);
        if key.configured_bucket().is_some() {
            self.log(request, stamp, Act::Configured { key: key.clone(), domain: root.domain, version: root.version });
        }
        if held_until_ms > 0 {
            let Root { domain, version, .. } = root;
            self.log(request, stamp, Act::Held { key: key.clone(), domain, version, until_ms: held_until_ms });
        }
        Ok(Some(root))
    }

    /// The history that `root` is about to join. Its versions come to share one copy of their key, and of their series.
    fn history_to_fill(&mut self, root: &mut Root) -> &mut History {
        self.keys.extend(self.emptied.remove_with_key(&root.key));
        if let Some((shared, _)) = self.keys.get_key_value(&root.key) {
            root.key = shared.clone();
        }
        let history = self.keys.entry(root.key.clone()).or_default();
        let known = history.live.values().next_back().map_or_else(|| root.key.clone().into(), |it| it.series.clone());
        if root.series == known {
            root.series = known;
        }
        history
    }

    /// If the request is for a copy, the version that has its id already. Fails if no such copy may be made.
    fn same_version(&self, request: &RootRequest) -> Result<Option<Root>> {
        let Some((Retention { receipt, facts, .. }, history)) =
            request.retain.as_ref().zip(self.keys.get(&request.key))
        else {
            return Ok(None);
        };
        let Some(origin) = &facts.origin else { return Ok(None) };
        // A copied record could turn off the versioning of a bucket that is in use here.
        let has_own_record =
            || request.key.is_reserved() && history.of_domain(receipt.domain).any(|root| !root.is_copy());
        match history.of_domain(receipt.domain).rfind(|root| root.id == origin.id) {
            Some(root) if root.address != receipt.address => {
                Err(Error::Invalid(format!("version {} has the same id, and other content", root.version)))
            }
            None if has_own_record() => Err(Error::Denied("this bucket has settings of its own here".into())),
            same => Ok(same.cloned()),
        }
    }

    fn delete(&mut self, request: &RootRequest, stamp: &Stamp) -> Result<()> {
        let key = request.key.clone();
        if let Some(Deletion::Unfinished(number)) = request.delete {
            return self.delete_unfinished(&stamp.by, &key, number);
        }
        // With no agreed time, every lock stands.
        if let Some(locked) = self.first_locked(&stamp.by, request, stamp.agreed_ms.unwrap_or(0)).cloned() {
            self.log(request, stamp, Act::Thwarted { key, domain: locked.domain, version: locked.version });
            return Err(locked.refusal());
        }
        let doomed: Vec<Root> = self.versions_to_delete(&stamp.by, request).cloned().collect();
        let Some(&Root { domain, .. }) = doomed.first() else { return Ok(()) };
        for root in &doomed {
            self.keys.get_mut(&key).into_iter().for_each(|history| history.live.remove(root.version));
            self.count(root, -1);
            self.note_change(root, -1);
            self.bury(root, stamp.time_ms, request.displace.as_ref().is_some_and(|it| it.is_copied));
        }
        if self.keys.get(&key).is_some_and(|history| history.live.is_empty()) {
            self.emptied.extend(self.keys.remove_with_key(&key));
        }
        // Uploads and their parts come and go by the thousand, and would push the deletions of backups out of the log. A
        // bucket's record that is replaced is logged as that.
        let is_replaced = request.retain.as_ref().is_some_and(|it| it.receipt.domain == domain);
        if !key.is_reserved() || key.configured_bucket().is_some() && !is_replaced {
            // A displacement spares versions between those that it deletes, so each run of numbers has its own event.
            let runs =
                doomed.chunk_by(|one, next| request.displace.is_none() || one.version.0.abs_diff(next.version.0) == 1);
            for (run, place) in runs.zip(0..) {
                let (first, last, versions) = (run[0].version, run[run.len() - 1].version, run.len() as u64);
                let bytes = run.iter().fold(0, |sum: u64, root| sum.saturating_add(root.bytes));
                let act = Act::Deleted { key: key.clone(), domain, first, last, versions, bytes };
                self.log_at(place, request, stamp, act);
            }
        }
        Ok(())
    }

    /// Deletes a version in spite of its hold. If its lock forbids that, the hold stays too.
    fn release_and_delete(&mut self, request: &RootRequest, stamp: &Stamp, release: &Amendment) -> Result<()> {
        let version = self.look_up(&stamp.by, &request.key, Some(release.version));
        if let Some(root) = version.filter(|root| root.locked_until_ms > stamp.agreed_ms.unwrap_or(0)) {
            let locked = Root { held_until_ms: 0, ..root.clone() };
            self.log(
                request,
                stamp,
                Act::Thwarted { key: request.key.clone(), domain: locked.domain, version: locked.version },
            );
            return Err(locked.refusal());
        }
        self.amend(request, stamp, release)?;
        self.delete(request, stamp)
    }

    fn extend_lock(
        &mut self,
        request: &RootRequest,
        stamp: &Stamp,
        version: Version,
        until_ms: u64,
        rules: Rules,
    ) -> Result<Root> {
        let key = request.key.clone();
        let root = self.look_up(&stamp.by, &key, Some(version));
        let root = root.ok_or_else(|| Error::NotFound(format!("there is no version {version} of {key}")))?;
        stamp.by.may_protect(root)?;
        if until_ms < root.locked_until_ms {
            return Err(Error::Denied(format!("the lock lasts until {}, and cannot be shortened", root.lock_ends())));
        }
        let root = Root { locked_until_ms: until_ms, was_locked_later: rules != Rules::OfFormatTen, ..root.clone() };
        self.keys.get_mut(&key).into_iter().for_each(|history| history.live.insert(root.clone()));
        self.log(request, stamp, Act::Locked { key, domain: root.domain, version, until_ms });
        Ok(root)
    }

    fn amend(&mut self, request: &RootRequest, stamp: &Stamp, amendment: &Amendment) -> Result<Root> {
        let (
            key,
            Amendment { version, was, was_held_until_ms, annotation, held_until_ms, is_copied, disowns, vouches },
        ) = (request.key.clone(), amendment.clone());
        let old = self.look_up(&stamp.by, &key, Some(version)).filter(|root| root.annotation == was);
        let old = old.filter(|root| was_held_until_ms.is_none_or(|was| was == root.held_until_ms));
        let old = old.filter(|root| !(is_copied && root.has_own_hold && held_until_ms < root.held_until_ms));
        let old = old.ok_or(Error::Conflict)?.clone();
        match stamp.by.role {
            Role::Copy | Role::DomainAdmin if !old.is_copy() => stamp.by.require(Role::Admin, "amend a version")?,
            Role::Copy if held_until_ms < old.held_until_ms => stamp.by.require(Role::Admin, "shorten a hold")?,
            _ => {}
        }
        let has_own_hold = if is_copied { old.has_own_hold } else { held_until_ms > 0 };
        let mut root = Root { annotation, held_until_ms, has_own_hold, ..old.clone() };
        root.facts.is_disowned |= disowns && old.is_copy();
        root.facts.awaits_source &= !vouches;
        self.keys.get_mut(&key).into_iter().for_each(|history| history.live.insert(root.clone()));
        self.count(&old, -1);
        self.count(&root, 1);
        if root.annotation != old.annotation {
            self.log(request, stamp, Act::Annotated { key: key.clone(), domain: root.domain, version });
        }
        if held_until_ms != old.held_until_ms {
            self.log(request, stamp, Act::Held { key, domain: root.domain, version, until_ms: held_until_ms });
        }
        Ok(root)
    }

    fn log(&mut self, request: &RootRequest, stamp: &Stamp, act: Act) {
        self.log_at(0, request, stamp, act);
    }

    /// `place` counts the request's events of this kind.
    fn log_at(&mut self, place: u64, request: &RootRequest, stamp: &Stamp, act: Act) {
        // Not the request's id alone, with which a client could make one entry overwrite another.
        // A request may make two entries, of which one is for the hold, and a third for a bucket's record.
        let seed = [
            &request.key.address().0[..],
            &stamp.by.serial.0.to_le_bytes(),
            &request.id.0,
            &[u8::from(matches!(act, Act::Held { .. })) + 2 * u8::from(matches!(act, Act::Configured { .. }))],
        ]
        .concat();
        let nonce = blake3::hash(&seed).as_bytes().first_chunk().copied().map_or(0, u64::from_le_bytes);
        let nonce = nonce.wrapping_add(place);
        self.audit_events.add(AuditEvent::new(AuditEventId { time_ms: stamp.time_ms, nonce }, &stamp.by, act));
    }

    fn count(&mut self, root: &Root, change: i64) {
        self.count_usage(root, change);
        let bytes = root_bytes(root);
        let charged = self.root_bytes.entry(root.token).or_default();
        *charged = charged.saturating_add_signed(change * bytes as i64);
        if root.facts.completeness == Completeness::Unfinished {
            return;
        }
        self.logical_bytes = self.logical_bytes.saturating_add_signed(i128::from(change) * i128::from(root.bytes));
        if let Some(history) = self.keys.get_mut(&root.key) {
            let before = history.bytes;
            history.bytes = before.saturating_add_signed(change * bytes as i64);
            self.sizes.resize(before, history.bytes);
        }
    }

    fn count_usage(&mut self, root: &Root, change: i64) {
        let step = if change > 0 { Tenants::add } else { Tenants::remove };
        let history = self.keys.get_mut(&root.key).filter(|_| is_a_backup(root));
        let is_only_version = history.is_some_and(|history| step(&mut history.tenants, root.domain));
        self.name_changes.0 += u64::from(is_only_version || root.key.is_reserved());
        let amounts = Amounts::of_root(root).plus(if is_only_version { Amounts::KEY } else { Amounts::default() });
        if change > 0 { self.usage.add(root.domain, amounts) } else { self.usage.subtract(root.domain, amounts) }
    }

    fn note_change(&mut self, root: &Root, change: i64) {
        let sum = self.changes.entry((root.key.clone(), root.address)).or_default();
        *sum = sum.saturating_add(change);
    }

    pub(super) fn advance(&mut self, epoch: Epoch) {
        self.frozen_changes = std::mem::take(&mut self.changes);
        self.root_bytes = filtered(&self.root_bytes, |_, bytes| *bytes > 0);
        self.requests.retain(|_, asked_in| Requests::remembers(asked_in, epoch));
        self.hints.retain(|_| true);
        self.forget_oldest_tombstones();
        if self.frozen_changes.values().any(|change| *change <= 0) {
            self.forget_empty_keys();
        }
    }

    pub(super) fn start_above(&mut self, floor: Version) {
        self.floor = self.floor.max(floor);
    }

    fn forget_empty_keys(&mut self) {
        if self.emptied.len() > MAX_EMPTY_KEYS {
            self.floor = std::mem::take(&mut self.emptied).values().map(|it| it.last).fold(self.floor, Version::max);
        }
    }

    pub fn narrow(&mut self, prefix: Prefix) {
        let ours = |key: &Key| prefix.contains(&key.address());
        for keys in [&mut self.keys, &mut self.emptied] {
            let uncounted = |history: &History| History { bytes: 0, tenants: Tenants::default(), ..history.clone() };
            *keys = keys.iter().filter(|(key, _)| ours(key)).map(|(key, it)| (key.clone(), uncounted(it))).collect();
        }
        self.sizes = KeySizes::default();
        self.changes = filtered(&self.changes, |(key, _), _| ours(key));
        self.frozen_changes = filtered(&self.frozen_changes, |(key, _), _| ours(key));
        (self.logical_bytes, self.root_bytes, self.usage) = Default::default();
        self.requests.retain(|key, _| ours(key));
        self.unfinished = filtered(&self.unfinished, |(key, _), _| ours(key));
        for tombstones in [&mut self.deleted_copies, &mut self.deleted_originals] {
            *tombstones = filtered(tombstones, |(key, _), _| ours(key));
        }
        self.clone().keeping().for_each(|root| self.count(root, 1));
        self.audit_events.narrow(prefix);
        self.jobs.narrow(prefix);
        self.hints.retain(|stem| prefix.contains(stem));
    }
}

/// The time at which a lock or a hold ends, or an error if the sender may not set one so long. A duration counts from
/// the time that most peers agree on, so that one slow clock cannot shorten it.
fn end_of(until: Until, stamp: &Stamp) -> Result<u64> {
    let now_ms = stamp.agreed_ms.ok_or_else(|| Error::Invalid("a lock needs an agreed time".into()))?;
    let end_ms = until.end_ms(now_ms);
    stamp.by.may_lock_for(Duration::from_millis(end_ms.saturating_sub(now_ms))).map(|()| end_ms)
}

/// Up to a page and one more of the entries of `table` that `request` asks for, as roots.
fn listed<T: Clone>(
    table: &OrdMap<(Key, Version), T>,
    by: &Grant,
    request: &ListRequest,
    is_shown: impl Fn(&Key, &T) -> bool,
    root: fn(&T, (Key, Version)) -> Root,
) -> Vec<Root> {
    // No entry has the number 0.
    let before = request.prefix.parse().ok().map(|first| (first, Version(0))).max(request.after.clone());
    let entries = table.range((before.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
    entries
        .take_while(|((key, _), _)| key.as_str().starts_with(&request.prefix))
        .filter(|((key, _), entry)| by.covers(key.as_str()) && is_shown(key, entry))
        .take(request.page_size() + 1)
        .map(|(name, entry)| root(entry, name.clone()))
        .collect()
}
