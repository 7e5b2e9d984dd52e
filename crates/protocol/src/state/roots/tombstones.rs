//! The memory of deleted versions (R23). A deleted copy is not copied again, and a deleted original is the evidence on
//! which a mirror deletes its copy. Each kind has a table of its own, so that neither pushes the other out.

use gridvault_api::{Action, Deletion, Facts, Grant, Key, ListRequest, Root, RootRequest, Serial, Version, VersionId};
use gridvault_block::Domain;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Roots, listed};
use crate::access::Access;

/// What each table of a supernode may take: about 150,000 tombstones with short keys. Beyond that, the oldest are forgotten.
const MAX_TOMBSTONE_BYTES: usize = 16 << 20;

/// What is left of a deleted version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tombstone {
    pub domain: Domain,
    pub id: VersionId,
    pub began_ms: u64,
    pub deleted_ms: u64,
    /// A row of its own stores this.
    #[serde(skip)]
    pub writer: Option<Writer>,
}

/// Who wrote a version whose copies may still be on probation, so that a revocation reaches those though it is gone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Writer {
    token: Serial,
    arrived_ms: u64,
    is_disowned: bool,
}

impl Writer {
    const UNKNOWN: Self = Self { token: Serial(0), arrived_ms: 0, is_disowned: false };

    fn is_disowned(self, key: &Key, access: &Access) -> bool {
        let Self { token, arrived_ms, is_disowned } = self;
        is_disowned || access.disowns(&Root { token, arrived_ms, by_append: true, ..Root::blank(key.clone()) })
    }
}

/// Which tombstone a deleted version leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Burial {
    pub as_original: bool,
    pub notes_writer: bool,
}

pub type Tombstones = OrdMap<(Key, Version), Tombstone>;

impl Tombstone {
    /// See [`gridvault_api::Shelf::DeletedCopies`].
    pub fn listed(&self, (key, version): (Key, Version)) -> Root {
        let Writer { token, arrived_ms, is_disowned } = self.writer.unwrap_or(Writer::UNKNOWN);
        Root {
            token,
            arrived_ms,
            by_append: self.writer.is_some(),
            facts: Facts { is_disowned, ..Facts::default() },
            version,
            id: self.id,
            domain: self.domain,
            time_ms: self.deleted_ms,
            began_ms: self.began_ms,
            ..Root::blank(key)
        }
    }
}

impl Roots {
    pub(super) fn bury(&mut self, root: &Root, deleted_ms: u64, Burial { as_original, notes_writer }: Burial) {
        let writer = Writer { token: root.token, arrived_ms: root.arrived_ms, is_disowned: root.facts.is_disowned };
        let writer = notes_writer.then_some(writer);
        let tombstone = Tombstone { domain: root.domain, id: root.id, began_ms: root.began_ms, deleted_ms, writer };
        let table = if as_original { &mut self.deleted_originals } else { &mut self.deleted_copies };
        table.insert((root.key.clone(), root.version), tombstone);
    }

    /// See [`gridvault_api::Shelf::DeletedDisowned`].
    pub(super) fn list_disowned(&self, by: &Grant, request: &ListRequest, access: &Access) -> Vec<Root> {
        let is_disowned = |key: &Key, it: &Tombstone| {
            by.readable().sees(it.domain) && it.writer.is_some_and(|writer| writer.is_disowned(key, access))
        };
        let tables = [&self.deleted_originals, &self.deleted_copies];
        let mut roots = tables.map(|table| listed(table, by, request, is_disowned, Tombstone::listed)).concat();
        roots.sort_by(|a, b| (&a.key, a.version).cmp(&(&b.key, b.version)));
        roots
    }

    pub(super) fn note_writer(&mut self, name: &(Key, Version), writer: Writer) {
        let tombstone = self.deleted_originals.get_mut(name).or_else(|| self.deleted_copies.get_mut(name));
        tombstone.into_iter().for_each(|tombstone| tombstone.writer = Some(writer));
    }

    /// If an administrator's request only deletes through a version of another domain, live or deleted, that domain.
    pub fn other_domain_named(&self, by: &Grant, request: &RootRequest) -> Option<Domain> {
        let Action::Delete(Deletion::Through(version)) = request.action else { return None };
        let name = (request.key.clone(), version);
        let buried =
            || self.deleted_originals.get(&name).or_else(|| self.deleted_copies.get(&name)).map(|it| it.domain);
        let domain = self.look_up(by, &request.key, Some(version)).map(|root| root.domain).or_else(buried)?;
        (domain != by.domain && by.readable().sees(domain)).then_some(domain)
    }

    pub(super) fn is_a_deleted_original(&self, key: &Key, domain: Domain, id: VersionId) -> bool {
        let mut of_key = self.deleted_originals.range((key.clone(), Version(0))..=(key.clone(), Version(u64::MAX)));
        of_key.any(|(_, it)| (it.domain, it.id) == (domain, id))
    }

    /// Drops the tombstones of a version that has come back, which only a copy can.
    pub(super) fn unbury(&mut self, copy: &Root) {
        for table in [&mut self.deleted_copies, &mut self.deleted_originals].into_iter().filter(|_| copy.is_copy()) {
            let of_key = table.range((copy.key.clone(), Version(0))..=(copy.key.clone(), Version(u64::MAX)));
            let same = of_key.filter(|(_, it)| (it.domain, it.id) == (copy.domain, copy.id));
            for name in Vec::from_iter(same.map(|(name, _)| name.clone())) {
                table.remove(&name);
            }
        }
    }

    pub(super) fn forget_oldest_tombstones(&mut self) {
        forget_oldest(&mut self.deleted_copies);
        forget_oldest(&mut self.deleted_originals);
    }
}

fn forget_oldest(tombstones: &mut Tombstones) {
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
