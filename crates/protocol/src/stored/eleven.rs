//! Roots as disk format 11 stores them. These types are only read, and must never change.

use bytes::Bytes;
use gridvault_api::{
    Amendment, Behind, Completeness, Condition, Deletion, Displacement, Doubt, Error, Facts, Key, Kind, Lock,
    Neighbours, Origin, RequestId, Retention, Root, RootRequest, Seal, Serial, Series, SignedTime, Version, VersionId,
    WriteOrder,
};
use gridvault_block::{Address, Domain, Epoch, Receipt, Salt};
use serde::{Deserialize, Serialize};

use super::ten::Amendment10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request11 {
    id: RequestId,
    epoch: Epoch,
    key: Key,
    retain: Option<Retention11>,
    delete: Option<Deletion>,
    displace: Option<Box<Displacement>>,
    only_if: Option<Condition>,
    lock: Option<Lock>,
    held_until_ms: u64,
    amend: Option<Amendment11>,
    refusal: Option<Box<Error>>,
}

impl From<Request11> for RootRequest {
    fn from(old: Request11) -> Self {
        let Request11 { id, epoch, key, retain, delete, displace, only_if, lock, held_until_ms, amend, refusal } = old;
        let (retain, amend) = (retain.map(Into::into), amend.map(Into::into));
        Self { id, epoch, key, retain, delete, displace, only_if, lock, held_until_ms, amend, refusal, ticket: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Retention11 {
    receipt: Receipt,
    facts: Facts11,
    metadata: Bytes,
    began: Option<SignedTime>,
    salt: Option<Salt>,
    annotation: Bytes,
    neighbours: Neighbours,
}

impl From<Retention11> for Retention {
    fn from(Retention11 { receipt, facts, metadata, began, salt, annotation, neighbours }: Retention11) -> Self {
        Self { facts: facts.into(), metadata, began, salt, annotation, neighbours, ..Self::of(receipt) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Amendment11 {
    as_in_ten: Amendment10,
    is_copied: bool,
    disowns: bool,
}

impl From<Amendment11> for Amendment {
    fn from(Amendment11 { as_in_ten, is_copied, disowns }: Amendment11) -> Self {
        Self { is_copied, disowns, ..as_in_ten.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Facts11 {
    kind: Kind,
    completeness: Completeness,
    has_files: Option<bool>,
    order: Option<WriteOrder>,
    has_deltas: bool,
    seal: Option<Box<Seal>>,
    origin: Option<Box<Origin>>,
    new_percent: Option<u8>,
    doubt: Option<Doubt>,
    is_disowned: bool,
    has_no_mounts: bool,
    mount_above: u8,
    missing_mounts: Box<[u64]>,
}

impl From<Facts11> for Facts {
    fn from(old: Facts11) -> Self {
        Self {
            completeness: old.completeness,
            has_files: old.has_files,
            order: old.order,
            has_deltas: old.has_deltas,
            seal: old.seal,
            origin: old.origin,
            new_percent: old.new_percent,
            doubt: old.doubt,
            is_disowned: old.is_disowned,
            has_no_mounts: old.has_no_mounts,
            mount_above: old.mount_above,
            missing_mounts: old.missing_mounts,
            ..Self::of(old.kind)
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Root11 {
    key: Key,
    version: Version,
    id: VersionId,
    address: Address,
    bytes: u64,
    time_ms: u64,
    began_ms: u64,
    facts: Facts11,
    metadata: Bytes,
    annotation: Bytes,
    domain: Domain,
    salt: Salt,
    token: Serial,
    by_append: bool,
    locked_until_ms: u64,
    held_until_ms: u64,
    has_own_hold: bool,
    was_locked_later: bool,
    arrived_ms: u64,
    behind: Option<Behind>,
}

impl From<Root11> for Root {
    fn from(old: Root11) -> Self {
        Self {
            series: Series::of(&old.key, old.facts.kind),
            key: old.key,
            version: old.version,
            id: old.id,
            address: old.address,
            bytes: old.bytes,
            time_ms: old.time_ms,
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
            has_own_hold: old.has_own_hold,
            was_locked_later: old.was_locked_later,
            was_locked_on_arrival: false,
            arrived_ms: old.arrived_ms,
            behind: old.behind,
        }
    }
}
