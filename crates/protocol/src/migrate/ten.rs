//! Roots as disk format 10 stores them. These types are only read, and must never change.
//!
//! One peer may read a root from its log and another from a checkpoint, so both ways lead to the same [`Root`].

use bytes::Bytes;
use gridvault_api::{
    Behind, Completeness, Condition, Deletion, Facts, Grant, Key, Kind, Origin, RequestId, Root, Seal, Serial, Series,
    SignedTime, Version, VersionId, WriteOrder,
};
use gridvault_block::{Address, Domain, Epoch, Receipt, Salt};
use serde::{Deserialize, Serialize};

use super::eleven::{Amendment11, Facts11, Lock11, Record11, Request11, Retention11};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record10 {
    pub(super) request: Request10<Retention10>,
    pub(super) by: Grant,
    pub(super) salt: Salt,
    pub(super) time_ms: u64,
    pub(super) agreed_ms: Option<u64>,
    pub(super) arrived_ms: u64,
}

impl From<Record10> for Record11 {
    fn from(Record10 { request, by, salt, time_ms, agreed_ms, arrived_ms }: Record10) -> Self {
        Self { request: request.into(), by, salt, time_ms, agreed_ms, arrived_ms, grid: 0, joint_job: None }
    }
}

/// Formats 5 to 9 have the same, with a retention of their own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Request10<R> {
    id: RequestId,
    epoch: Epoch,
    key: Key,
    retain: Option<R>,
    delete: Option<Deletion>,
    only_if: Option<Condition>,
    lock: Option<Lock11>,
    held_until_ms: u64,
    amend: Option<Amendment10>,
}

impl<R: Into<Retention10>> From<Request10<R>> for Request11 {
    fn from(Request10 { id, epoch, key, retain, delete, only_if, lock, held_until_ms, amend }: Request10<R>) -> Self {
        let retain = retain.map(|retention| retention.into().into());
        let amend = amend.map(|as_in_ten| Amendment11 { as_in_ten, is_copied: false, disowns: false });
        Self { id, epoch, key, retain, delete, displace: None, only_if, lock, held_until_ms, amend, refusal: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Retention10 {
    pub receipt: Receipt,
    pub facts: Facts10,
    pub metadata: Bytes,
    pub began: Option<SignedTime>,
    pub salt: Option<Salt>,
    pub annotation: Bytes,
}

impl From<Retention10> for Retention11 {
    fn from(Retention10 { receipt, facts, metadata, began, salt, annotation }: Retention10) -> Self {
        let facts = Facts11 { as_in_ten: facts, ..Facts11::default() };
        Self { receipt, facts, metadata, began, salt, annotation, neighbours: Default::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Amendment10 {
    pub version: Version,
    pub was: Bytes,
    pub was_held_until_ms: Option<u64>,
    pub annotation: Bytes,
    pub held_until_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Facts10 {
    pub kind: Kind,
    pub completeness: Completeness,
    pub has_files: Option<bool>,
    pub order: Option<WriteOrder>,
    pub has_deltas: bool,
    pub seal: Option<Box<Seal>>,
    pub origin: Option<Box<Origin>>,
    pub new_percent: Option<u8>,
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
