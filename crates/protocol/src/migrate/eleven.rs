//! Roots as disk format 11 stores them. These types are only read, and must never change.

use bytes::Bytes;
use gridvault_api::{
    Behind, Condition, Deletion, Doubt, Error, Facts, Grant, Key, RequestId, Root, Serial, Series, SignedTime, Until,
    Version, VersionId, VersionName,
};
use gridvault_block::{Address, Domain, Epoch, Receipt, Salt};
use serde::{Deserialize, Serialize};

use super::ten::{Amendment10, Facts10};

/// A root request, with who sent it, when, and what the map said. The records of earlier formats are replayed as one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record11 {
    pub(super) request: Request11,
    pub(super) by: Grant,
    pub(super) salt: Salt,
    pub(super) time_ms: u64,
    pub(super) agreed_ms: Option<u64>,
    pub(super) arrived_ms: u64,
    pub(super) grid: u64,
    pub(super) joint_job: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Request11 {
    pub id: RequestId,
    pub epoch: Epoch,
    pub key: Key,
    pub retain: Option<Retention11>,
    pub delete: Option<Deletion>,
    pub displace: Option<Displacement11>,
    pub only_if: Option<Condition>,
    pub lock: Option<Lock11>,
    pub held_until_ms: u64,
    pub amend: Option<Amendment11>,
    pub refusal: Option<Error>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Retention11 {
    pub receipt: Receipt,
    pub facts: Facts11,
    pub metadata: Bytes,
    pub began: Option<SignedTime>,
    pub salt: Option<Salt>,
    pub annotation: Bytes,
    /// The older and the newer.
    pub neighbours: [Version; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Displacement11 {
    pub versions: Vec<VersionName>,
    pub successors: Vec<VersionName>,
    pub is_copied: bool,
}

/// All earlier formats have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lock11 {
    /// `None` for the version that the request creates.
    pub version: Option<Version>,
    pub until: Until,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Amendment11 {
    pub as_in_ten: Amendment10,
    pub is_copied: bool,
    pub disowns: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Facts11 {
    pub as_in_ten: Facts10,
    pub doubt: Option<Doubt>,
    pub is_disowned: bool,
    pub has_no_mounts: bool,
    pub mount_above: u8,
    pub missing_mounts: Box<[u64]>,
}

impl From<Facts11> for Facts {
    fn from(Facts11 { as_in_ten, doubt, is_disowned, has_no_mounts, mount_above, missing_mounts }: Facts11) -> Self {
        Self { doubt, is_disowned, has_no_mounts, mount_above, missing_mounts, ..as_in_ten.into() }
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
            series: Series::of(&old.key, old.facts.as_in_ten.kind),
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
