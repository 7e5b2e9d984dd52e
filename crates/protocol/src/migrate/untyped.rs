//! Roots as disk formats 5 to 9 store them, with marks in their metadata in place of plain fields. These types are only
//! read, and must never change.

use bytes::Bytes;
use gridvault_api::{Facts, Grant, Key, Root, Serial, Series, Version, VersionId, marks::unmark};
use gridvault_block::{Address, Domain, Receipt, Salt};
use serde::{Deserialize, Serialize};

use super::{
    eleven::Record11,
    ten::{Facts10, Request10, Retention10},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UntypedRecord {
    request: Request10<UntypedRetention>,
    by: Grant,
    salt: Salt,
    time_ms: u64,
    agreed_ms: Option<u64>,
}

impl From<UntypedRecord> for Record11 {
    fn from(UntypedRecord { request, by, salt, time_ms, agreed_ms }: UntypedRecord) -> Self {
        Self { request: request.into(), by, salt, time_ms, agreed_ms, arrived_ms: 0, grid: 0, joint_job: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct UntypedRetention {
    receipt: Receipt,
    marked: Bytes,
}

impl From<UntypedRetention> for Retention10 {
    fn from(UntypedRetention { receipt, marked }: UntypedRetention) -> Self {
        let (Facts { kind, completeness, order, .. }, metadata) = unmark(marked);
        let facts = Facts10 { kind, completeness, order, ..Facts10::default() };
        Self { receipt, facts, metadata, began: None, salt: None, annotation: Bytes::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct UntypedRoot {
    key: Key,
    version: Version,
    address: Address,
    bytes: u64,
    time_ms: u64,
    metadata: Bytes,
    annotation: Bytes,
    domain: Domain,
    salt: Salt,
    token: Serial,
    locked_until_ms: u64,
    held_until_ms: u64,
}

impl From<UntypedRoot> for Root {
    fn from(old: UntypedRoot) -> Self {
        let (facts, metadata) = unmark(old.metadata);
        fill_in(Self {
            series: Series::of(&old.key, facts.kind),
            version: old.version,
            address: old.address,
            bytes: old.bytes,
            time_ms: old.time_ms,
            facts,
            metadata,
            annotation: old.annotation,
            domain: old.domain,
            salt: old.salt,
            token: old.token,
            locked_until_ms: old.locked_until_ms,
            held_until_ms: old.held_until_ms,
            ..Self::blank(old.key)
        })
    }
}

/// Sets the fields that an untyped root lacks. One peer may read a root from its log and another from a checkpoint, so
/// this uses nothing that only the log has, such as the request's id or the token's role.
pub(super) fn fill_in(root: Root) -> Root {
    let Root { key, version, address, time_ms, salt, token, .. } = &root;
    let parts = [&salt.0[..], &address.0, &version.0.to_le_bytes(), &time_ms.to_le_bytes(), key.as_str().as_bytes()];
    let id = VersionId::from_parts("gridvault untyped version id", &parts);
    let (by_append, has_own_hold) = (*token != Grant::founder().serial, root.held_until_ms > 0);
    Root { id, began_ms: *time_ms, arrived_ms: *time_ms, by_append, has_own_hold, ..root }
}
