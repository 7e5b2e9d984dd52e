//! Retention roots: the keys that hash to a supernode, their versions, and their retention locks. A live version keeps
//! its whole tree from being garbage collected.
//!
//! Every version belongs to a domain, and to the token that wrote it. A caller sees the versions of its own domain. An
//! administrator sees all domains, so for an administrator one key can name several different backups.
//!
//! This file has the tables and what reads them. A leader [`decide`]s each request, and a log holds its [`effects`].

mod copies;
mod decide;
mod effects;
mod names;
#[cfg(test)]
mod refusals;
mod rows;
mod tenants;
#[cfg(test)]
mod tests;
mod tombstones;
#[cfg(test)]
mod two_sites;
mod versions;

use std::{
    collections::BTreeMap,
    ops::{Bound, RangeInclusive},
    sync::LazyLock,
};

use gridvault_api::{
    Completeness, Day, Deletion, Digest, Digests, Error, Grant, Key, ListRequest, Listing, Result, Root, RootRequest,
    Serial, Shelf, Version, VersionName, is_under,
};
use gridvault_block::{Address, Domain, Epoch};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub use self::{decide::Stamp, effects::Decision, rows::RootRow};
pub(crate) use self::{
    effects::{Answer, DeletedRun, Effect, Named},
    tombstones::Burial,
};
use self::{
    names::NameChanges,
    tenants::Tenants,
    tombstones::{Tombstone, Tombstones},
    versions::Versions,
};
use super::{AuditEvents, Hints, KeySizes, Requests, filtered, root_bytes};
use crate::{
    access::Access,
    checksum,
    prefix::Prefix,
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
    /// What interrupted backups and copies have stored. These are no versions, so no lookup, lock or retention meets one.
    #[serde(skip)]
    unfinished: OrdMap<(Key, Version), Root>,
    /// The highest number that an unfinished root has got. None is given twice, so a late deletion frees no newer one.
    #[serde(skip)]
    pub(crate) last_unfinished: Version,
    #[serde(skip)]
    deleted_copies: Tombstones,
    #[serde(skip)]
    pub(crate) deleted_originals: Tombstones,
    #[serde(skip)]
    pub(crate) usage: Tally,
    /// For each domain, the sum of a hash of each live version. A sync looks only at the domains in which this has changed.
    #[serde(skip)]
    pub fingerprints: OrdMap<Domain, u64>,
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

    /// False if the caller sees none of the versions of this `key`. It costs less than to look at each.
    fn may_show(&self, key: &Key, by: &Grant) -> bool {
        by.readable() == Domain::ANY || self.tenants.has(by.domain) || key.is_reserved()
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

    /// A key's newest version, as a reader is told it.
    pub fn as_newest(&self, root: &Root) -> Root {
        if self.versions_of(&root.key).has_a_rival(root) { root.as_contested() } else { root.clone() }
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
        let keys = keys
            .take_while(|(key, _)| key.as_str().starts_with(prefix))
            .filter(|(key, history)| history.may_show(key, by) && counts(key));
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
            .filter(|(key, history)| history.may_show(key, by) && by.covers(key.as_str()))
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
        let mut page = Listing::page_of(roots, request.page_size(), max_bytes);
        if !request.all_versions {
            page.roots.iter_mut().for_each(|root| *root = self.as_newest(root));
        }
        page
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

    /// The key's live versions, in all domains.
    pub(crate) fn versions_of(&self, key: &Key) -> &Versions {
        static NONE: LazyLock<Versions> = LazyLock::new(Versions::default);
        self.keys.get(key).map_or(&NONE, |history| &history.live)
    }

    /// The highest number that a version of the key may have had.
    pub(crate) fn last_version(&self, key: &Key) -> Version {
        self.keys.get(key).or_else(|| self.emptied.get(key)).map_or(self.floor, |history| history.last)
    }

    pub(crate) fn unfinished_of(&self, key: &Key) -> impl DoubleEndedIterator<Item = &Root> {
        self.unfinished.range((key.clone(), Version(0))..=(key.clone(), Version(u64::MAX))).map(|(_, root)| root)
    }

    pub(crate) fn unfinished(&self, by: &Grant, key: &Key, number: Version) -> Option<&Root> {
        self.unfinished.get(&(key.clone(), number)).filter(|root| by.readable().sees(root.domain))
    }

    /// What the token's roots count towards its quota.
    pub(crate) fn bytes_of(&self, token: Serial) -> u64 {
        self.root_bytes.get(&token).copied().unwrap_or(0)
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

    /// R25: refuses these successors to a judge that would take any of them for proved, and be wrong.
    pub fn check_proof(&self, domain: Domain, key: &Key, names: &[VersionName]) -> Result<()> {
        let mut successors = names.iter().filter_map(|name| self.keys.get(key)?.live.get(&name.version));
        match successors.find(|root| root.domain == domain && root.lacks_proof()) {
            None => Ok(()),
            Some(Root { version, .. }) => Err(Error::Denied(format!(
                "version {version} of {key} is unproved or awaits its source, and this client would delete others for \
                 it; upgrade the client"
            ))),
        }
    }

    fn displaced(&self, by: &Grant, request: &RootRequest) -> Vec<&Root> {
        let names = request.displacement().into_iter().flat_map(|it| &it.versions);
        names.filter_map(|name| self.find(by, &request.key, name)).collect()
    }

    /// The versions that the request would delete, unless one of them is locked.
    pub fn versions_to_delete<'a>(
        &'a self,
        by: &Grant,
        request: &RootRequest,
    ) -> impl Iterator<Item = &'a Root> + use<'a> {
        let named = self.keys.get(&request.key).zip(request.deletion()).and_then(|(history, delete)| {
            let (domain, versions) = history.named(by, delete)?;
            let in_range = history.live.range(versions).filter(move |root| root.domain == domain);
            Some(in_range.chain(history.late_copies(by, delete)))
        });
        let unfinished = match request.deletion() {
            Some(Deletion::Unfinished(number)) => self.unfinished(by, &request.key, number),
            _ => None,
        };
        named.into_iter().flatten().chain(unfinished).chain(self.displaced(by, request))
    }

    /// The oldest version that the request would delete, and that is locked or held at `now_ms`.
    pub fn first_locked(&self, by: &Grant, request: &RootRequest, now_ms: u64) -> Option<&Root> {
        if request.displacement().is_some() {
            return self.displaced(by, request).into_iter().find(|root| root.is_locked(now_ms));
        }
        let history = self.keys.get(&request.key)?;
        let (domain, versions) = history.named(by, request.deletion()?)?;
        let mut late = history.late_copies(by, request.deletion()?);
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
        if !root.is_unfinished() {
            let sum = self.fingerprints.remove(&root.domain).unwrap_or(0);
            let sum = sum.wrapping_add(fingerprint(root).wrapping_mul(change.cast_unsigned()));
            self.fingerprints.extend((sum != 0).then_some((root.domain, sum)));
        }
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
        (self.logical_bytes, self.root_bytes, self.usage, self.fingerprints) = Default::default();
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

/// Covers all that can change in a version and matters to a sync.
fn fingerprint(root: &Root) -> u64 {
    let flags = [root.facts.is_disowned, root.facts.awaits_source, root.has_own_hold, root.was_locked_later];
    let (id, flags) = (u128::from_le_bytes(root.id.0), u32::from_le_bytes(flags.map(u8::from)));
    let fields = [id as u64, (id >> 64) as u64, root.version.0, root.locked_until_ms, root.held_until_ms, flags.into()];
    checksum::xxh3_64_with_seed(&root.annotation, checksum::xxh3_64(fields.map(u64::to_le_bytes).as_flattened()))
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
