//! Roots as disk format 10 stores them. These types are only read, and must never change.
//!
//! One peer may read a root from its log and another from a checkpoint, so both ways lead to the same [`Root`].

use bytes::Bytes;
use gridvault_api::{
    Amendment, Behind, Completeness, Condition, Deletion, Facts, Key, Kind, Lock, Origin, RequestId, Retention, Role,
    Root, RootRequest, Seal, Serial, Series, SignedTime, Version, VersionId, WriteOrder,
};
use gridvault_block::{Address, Domain, Epoch, Receipt, Salt};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request10 {
    id: RequestId,
    epoch: Epoch,
    key: Key,
    retain: Option<Retention10>,
    delete: Option<Deletion>,
    only_if: Option<Condition>,
    lock: Option<Lock>,
    held_until_ms: u64,
    amend: Option<Amendment10>,
}

impl From<Request10> for RootRequest {
    fn from(Request10 { id, epoch, key, retain, delete, only_if, lock, held_until_ms, amend }: Request10) -> Self {
        let (retain, amend) = (retain.map(Into::into), amend.map(Into::into));
        Self { retain, delete, only_if, lock, held_until_ms, amend, ..Self::blank(id, epoch, key) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Retention10 {
    receipt: Receipt,
    facts: Facts10,
    metadata: Bytes,
    began: Option<SignedTime>,
    salt: Option<Salt>,
    annotation: Bytes,
}

impl From<Retention10> for Retention {
    fn from(Retention10 { receipt, facts, metadata, began, salt, annotation }: Retention10) -> Self {
        Self { facts: facts.into(), metadata, began, salt, annotation, ..Self::of(receipt) }
    }
}

/// Formats 5 to 9 have the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Amendment10 {
    version: Version,
    was: Bytes,
    was_held_until_ms: Option<u64>,
    annotation: Bytes,
    held_until_ms: u64,
}

impl From<Amendment10> for Amendment {
    fn from(Amendment10 { version, was, was_held_until_ms, annotation, held_until_ms }: Amendment10) -> Self {
        Self {
            version,
            was,
            was_held_until_ms,
            annotation,
            held_until_ms,
            is_copied: false,
            disowns: false,
            vouches: false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Facts10 {
    kind: Kind,
    completeness: Completeness,
    has_files: Option<bool>,
    order: Option<WriteOrder>,
    has_deltas: bool,
    seal: Option<Box<Seal>>,
    origin: Option<Box<Origin>>,
    new_percent: Option<u8>,
}

impl From<Facts10> for Facts {
    fn from(Facts10 { kind, completeness, has_files, order, has_deltas, seal, origin, new_percent }: Facts10) -> Self {
        Self { completeness, has_files, order, has_deltas, seal, origin, new_percent, ..Self::of(kind) }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Root10 {
    key: Key,
    version: Version,
    id: VersionId,
    address: Address,
    bytes: u64,
    time_ms: u64,
    began_ms: u64,
    facts: Facts10,
    metadata: Bytes,
    annotation: Bytes,
    domain: Domain,
    salt: Salt,
    token: Serial,
    by_append: bool,
    locked_until_ms: u64,
    held_until_ms: u64,
    arrived_ms: u64,
    behind: Option<Behind>,
}

impl From<Root10> for Root {
    fn from(old: Root10) -> Self {
        Self {
            series: Series::of(&old.key, old.facts.kind),
            key: old.key,
            version: old.version,
            id: old.id,
            address: old.address,
            bytes: old.bytes,
            // This format cut a copy's date down to its arrival.
            time_ms: old.facts.origin.as_ref().map_or(old.time_ms, |origin| origin.time_ms),
            began_ms: old.began_ms,
            facts: old.facts.into(),
            metadata: old.metadata,
            annotation: old.annotation,
            domain: old.domain,
            salt: old.salt,
            token: old.token,
            by_append: old.by_append,
            locked_until_ms: old.locked_until_ms,
            held_until_ms: old.held_until_ms,
            // Nothing says where a hold was set, so no sync may lift it.
            has_own_hold: old.held_until_ms > 0,
            was_locked_later: false,
            was_locked_on_arrival: false,
            arrived_ms: old.arrived_ms,
            behind: old.behind,
        }
    }
}

/// Marks an unfinished root that is to get the number which this format gave: one above those that its key has.
pub(crate) const NUMBERED_BY_KEY: Version = Version(0);

/// Makes the root of a [`Request10`] what a checkpoint has for it. `role` is its writer's.
pub(crate) fn fill_in(root: Root, role: Role) -> Root {
    let version = if root.is_unfinished() { NUMBERED_BY_KEY } else { root.version };
    Root { version, has_own_hold: root.held_until_ms > 0, by_append: role == Role::Append, ..root }
}
