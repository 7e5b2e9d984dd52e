//! What each domain holds: running sums in each supernode's state, and the coordinator's ledger of them all.
//!
//! None of it is stored. It is counted as a state is loaded, so it covers old data and cannot drift across restarts.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{Completeness, DomainUsage, Parity, Root};
use gridvault_block::Domain;
use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Serialize};

use crate::{
    SLOTS,
    map::{Map, Position},
    prefix::Prefix,
    state::{Entry, State, index_bytes, root_bytes},
};

/// The fields of a [`DomainUsage`], in their order. A client can describe 2^64 bytes in a few blocks, so 64 bits would not
/// let that be subtracted again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amounts([u128; 7]);

impl Amounts {
    pub(crate) const KEY: Self = Self([1, 0, 0, 0, 0, 0, 0]);

    pub(crate) fn of_block(entry: &Entry) -> Self {
        let index_bytes = index_bytes(1, entry.shape.children.into());
        let payload = entry.location.payload;
        let (bytes, has_four) =
            (payload.compressed_bytes.into(), payload.fragments_needed() == Parity::Four.data_fragments());
        Self([0, 0, 0, bytes, index_bytes.into(), 0, if has_four { bytes } else { 0 }])
    }

    pub(crate) fn of_root(root: &Root) -> Self {
        let versions = u128::from(is_a_backup(root));
        Self([0, versions, versions * u128::from(root.bytes), 0, 0, root_bytes(root).into(), 0])
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        Self(std::array::from_fn(|field| self.0[field].saturating_add(other.0[field])))
    }

    fn minus(self, other: Self) -> Self {
        Self(std::array::from_fn(|field| self.0[field].saturating_sub(other.0[field])))
    }
}

impl From<Amounts> for DomainUsage {
    fn from(Amounts(amounts): Amounts) -> Self {
        let [keys, versions, logical_bytes, stored_bytes, index_bytes, root_bytes, parity_four_bytes] =
            amounts.map(|amount| amount.try_into().unwrap_or(u64::MAX));
        Self { keys, versions, logical_bytes, stored_bytes, index_bytes, root_bytes, parity_four_bytes }
    }
}

/// How much of disks with this capacity a domain takes, with its parity and its copies of metadata.
pub fn percent_of(capacity_bytes: u64, usage: DomainUsage) -> u32 {
    let slot_bytes = fragment_bytes(usage.stored_bytes, usage.parity_four_bytes) as f64
        + usage.index_bytes as f64
        + usage.root_bytes as f64;
    (100.0 * slot_bytes * SLOTS as f64 / capacity_bytes.max(1) as f64) as u32
}

/// One slot's share of so many compressed bytes, of which `parity_four_bytes` are coded 8+4.
pub(crate) fn fragment_bytes(bytes: u64, parity_four_bytes: u64) -> u64 {
    bytes.saturating_sub(parity_four_bytes) / Parity::Three.data_fragments() as u64
        + parity_four_bytes / Parity::Four.data_fragments() as u64
}

/// The least parity among such bytes, if there are any.
pub(crate) fn weakest_parity(bytes: u64, parity_four_bytes: u64) -> Option<Parity> {
    (bytes > 0).then_some(if bytes > parity_four_bytes { Parity::Three } else { Parity::Four })
}

pub(crate) fn is_a_backup(root: &Root) -> bool {
    !root.key.is_reserved() && root.facts.completeness != Completeness::Unfinished
}

/// Amounts for each domain that has any, and their total. Copies share what has not changed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tally(OrdMap<Domain, Amounts>, Amounts);

impl Tally {
    pub fn of(&self, domain: Domain) -> Amounts {
        self.0.get(&domain).copied().unwrap_or_default()
    }

    pub fn total(&self) -> DomainUsage {
        self.1.into()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Domain, DomainUsage)> {
        self.0.iter().map(|(domain, amounts)| (*domain, (*amounts).into()))
    }

    pub(crate) fn add(&mut self, domain: Domain, amounts: Amounts) {
        match self.0.get_mut(&domain) {
            Some(sum) => (*sum, self.1) = (sum.plus(amounts), self.1.plus(amounts)),
            None => self.set(domain, amounts),
        }
    }

    pub(crate) fn subtract(&mut self, domain: Domain, amounts: Amounts) {
        self.set(domain, self.of(domain).minus(amounts));
    }

    pub(crate) fn absorb(&mut self, other: &Self) {
        other.0.iter().for_each(|(domain, amounts)| self.add(*domain, *amounts));
    }

    fn set(&mut self, domain: Domain, amounts: Amounts) {
        self.1 = self.1.minus(self.of(domain)).plus(amounts);
        if amounts == Amounts::default() {
            self.0.remove(&domain)
        } else {
            self.0.insert(domain, amounts)
        };
    }

    /// Adds every block and root of `state`, one by one. This is a check on the running sums.
    pub fn count(&mut self, state: &State) {
        state.index.range(..).for_each(|(_, entry)| self.add(entry.shape.domain, Amounts::of_block(&entry)));
        state.roots.keeping().for_each(|root| self.add(root.domain, Amounts::of_root(root)));
        let keys = state.roots.live().filter(|root| is_a_backup(root)).map(|root| (root.domain, &root.key));
        BTreeSet::from_iter(keys).into_iter().for_each(|(domain, _)| self.add(domain, Amounts::KEY));
    }
}

/// A supernode's running sums at one position of its chain.
#[derive(Clone, Default)]
pub struct Sums {
    position: Position,
    tallies: [Tally; 2],
}

/// Totals, not differences, so news that is lost or repeated spoils nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    /// `domains` has those that have changed since this position. From the default, that is all of them.
    since: Position,
    position: Position,
    domains: Vec<(Domain, Amounts)>,
}

impl Sums {
    pub fn of(state: &State) -> Self {
        Self { position: state.position, tallies: [state.index.usage.clone(), state.roots.usage.clone()] }
    }

    /// What to tell a ledger that knows the position `known`, if these sums follow those that were last `told`.
    pub fn news(&self, told: Self, known: Position) -> News {
        let told = if told.position == known { told } else { Self::default() };
        let differences = told.tallies.iter().zip(&self.tallies).flat_map(|(old, new)| old.0.diff(&new.0));
        let changed = BTreeSet::from_iter(differences.map(|difference| match difference {
            DiffItem::Add(domain, _) | DiffItem::Update { new: (domain, _), .. } | DiffItem::Remove(domain, _) => {
                *domain
            }
        }));
        let [blocks, roots] = &self.tallies;
        let domains = changed.into_iter().map(|domain| (domain, blocks.of(domain).plus(roots.of(domain)))).collect();
        News { since: told.position, position: self.position, domains }
    }
}

/// The last news of each supernode, and the totals. A supernode that has split counts until all its parts have reported,
/// so the totals neither dip nor count anything twice.
#[derive(Default)]
pub struct Ledger {
    accounts: BTreeMap<Prefix, (Position, Tally)>,
    pub totals: Tally,
}

impl Ledger {
    /// The position up to which the ledger has heard of the supernode.
    pub fn known(&self, prefix: Prefix) -> Position {
        self.accounts.get(&prefix).map(|(position, _)| *position).unwrap_or_default()
    }

    /// Whether the totals include the supernode, if only as a part of its parent.
    pub fn has_heard_of(&self, prefix: Prefix) -> bool {
        self.counted_for(prefix).is_some()
    }

    pub fn note(&mut self, map: &Map, prefix: Prefix, News { since, position, domains }: News) {
        let is_whole = since == Position::default();
        if !map.supernodes.contains_key(&prefix) || !(is_whole || since == self.known(prefix)) {
            return;
        }
        let parent = self.counted_for(prefix).filter(|counted| *counted != prefix);
        let (known, tally) = self.accounts.entry(prefix).or_default();
        let gone = Vec::from_iter(tally.0.keys().take_while(|_| is_whole).map(|it| (*it, Amounts::default())));
        for (domain, amounts) in gone.into_iter().chain(domains) {
            if parent.is_none() {
                self.totals.set(domain, self.totals.of(domain).minus(tally.of(domain)).plus(amounts));
            }
            tally.set(domain, amounts);
        }
        *known = position;
        if let Some(parent) = parent
            && map.descendants(parent).all(|part| self.accounts.contains_key(&part.prefix))
        {
            self.accounts[&parent].1.0.iter().for_each(|(domain, amounts)| self.totals.subtract(*domain, *amounts));
            self.accounts.retain(|prefix, _| !parent.covers(*prefix) || map.supernodes.contains_key(prefix));
            map.descendants(parent).for_each(|part| self.totals.absorb(&self.accounts[&part.prefix].1));
        }
    }

    /// The account that stands for `prefix` in the totals.
    fn counted_for(&self, prefix: Prefix) -> Option<Prefix> {
        prefix.lineage().filter(|own| self.accounts.contains_key(own)).min()
    }
}
