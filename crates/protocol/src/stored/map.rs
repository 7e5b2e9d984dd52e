//! The map as registries and disks store it. A map's format is its level. This module has the layouts from before
//! levels, formats 4 to 7, which are only ever read.
//!
//! A type that layouts share needs a copy here before it is changed. `coordinator/tests/stored_map.rs` reads the
//! bytes that earlier releases wrote.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridvault_api::{AuditEvent, DomainSettings, KeptPolicy, Level, Parity, Placement, Serial};
use gridvault_block::{Domain, Epoch, ReceiptKey, Salt};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{
    abandonment::{Abandonments6, Abandonments7},
    access::Access,
    clock::RecordedTime,
    delta::MapDelta,
    domains::Domains,
    health::FailedReads,
    lineage::{Lineage, MapId},
    map::{
        Collection, Cut, DiskId, GridId, Holder, Map, Member, Membership, Mount, NodeId, NodeInfo, Scrub, Settings,
        Slot, Supernode, covers_once,
    },
    prefix::Prefix,
};

impl Map {
    pub const EARLIER_FORMATS: std::ops::RangeInclusive<u8> = 4..=7;

    /// Decodes a whole map of one of [`Self::EARLIER_FORMATS`].
    pub fn from_earlier_format(format: u8, bytes: &[u8]) -> postcard::Result<Self> {
        let map: Self = match format {
            7 => postcard::from_bytes::<Map7>(bytes)?.into(),
            _ => postcard::from_bytes::<Map6>(bytes)?.into(),
        };
        Some(map).filter(|map| covers_once(&map.supernodes)).ok_or(postcard::Error::SerdeDeCustom)
    }
}

#[derive(Deserialize)]
pub(crate) struct Map7 {
    grid: GridId,
    version: u64,
    lineage: Lineage,
    receipt_key: ReceiptKey,
    salt: Salt,
    settings: Settings,
    #[serde(deserialize_with = "crate::state::read_map")]
    nodes: OrdMap<NodeId, Member>,
    #[serde(deserialize_with = "crate::state::read_map")]
    supernodes: OrdMap<Prefix, Supernode>,
    collection: Collection,
    scrub: Scrub,
    loss_suspected: bool,
    failed_reads: FailedReads,
    cuts: Vec<Cut>,
    abandonments: Abandonments7,
    access: Access6,
    revoked_ms: BTreeMap<Serial, u64>,
    domains: Domains6,
    time: RecordedTime,
    erasure: Epoch,
    absent_since_ms: BTreeMap<DiskId, u64>,
}

impl From<Map7> for Map {
    fn from(map: Map7) -> Self {
        Self {
            level: Level::FIRST,
            grid: map.grid,
            version: map.version,
            lineage: map.lineage,
            receipt_key: map.receipt_key,
            salt: map.salt,
            settings: map.settings,
            nodes: map.nodes,
            supernodes: map.supernodes,
            collection: map.collection,
            scrub: map.scrub,
            loss_suspected: map.loss_suspected,
            failed_reads: map.failed_reads,
            cuts: map.cuts,
            abandonments: Arc::new(map.abandonments.into()),
            access: Arc::new(Access { revoked_ms: map.revoked_ms, ..map.access.into() }),
            domains: map.domains.into(),
            time: map.time,
            erasure: map.erasure,
            absent_since_ms: map.absent_since_ms,
            sidelined: BTreeMap::new(),
        }
    }
}

/// Formats 5 and 6 have put their new fields into a new last variant of some enum, so one type reads all three.
#[derive(Deserialize)]
pub(crate) struct Map6 {
    grid: GridId,
    version: u64,
    lineage: Lineage,
    receipt_key: ReceiptKey,
    salt: Salt,
    settings: Settings,
    nodes: BTreeMap<NodeId, Member6>,
    #[serde(deserialize_with = "crate::state::read_map")]
    supernodes: OrdMap<Prefix, Supernode>,
    collection: Collection6,
    scrub: Scrub6,
    loss: Loss6,
    access: Access6,
}

#[derive(Deserialize)]
enum Loss6 {
    Unsuspected,
    Suspected,
    WithCuts { suspected: bool, cuts: Vec<Cut> },
    WithFailedReads { suspected: bool, cuts: Vec<Cut>, failed_reads: FailedReads },
    Format6 { suspected: bool, cuts: Vec<Cut>, failed_reads: FailedReads, added: AddedInFormat6 },
}

/// The fields that the maps of earlier formats lack.
#[derive(Default, Deserialize)]
struct AddedInFormat6 {
    domains: Domains6,
    time: RecordedTime6,
    erasure: Epoch,
    abandonments: Abandonments6,
}

impl From<Map6> for Map {
    fn from(map: Map6) -> Self {
        let Map6 { grid, version, lineage, receipt_key, salt, settings, supernodes, .. } = map;
        let mut added = AddedInFormat6::default();
        let (loss_suspected, cuts, failed_reads) = match map.loss {
            Loss6::Unsuspected => (false, Vec::new(), FailedReads::default()),
            Loss6::Suspected => (true, Vec::new(), FailedReads::default()),
            Loss6::WithCuts { suspected, cuts } => (suspected, cuts, FailedReads::default()),
            Loss6::WithFailedReads { suspected, cuts, failed_reads } => (suspected, cuts, failed_reads),
            Loss6::Format6 { suspected, cuts, failed_reads, added: stored } => {
                added = stored;
                (suspected, cuts, failed_reads)
            }
        };
        Self {
            level: Level::FIRST,
            grid,
            version,
            lineage,
            receipt_key,
            salt,
            settings,
            nodes: map.nodes.into_iter().map(|(node, member)| (node, Member::from(member))).collect(),
            supernodes,
            collection: map.collection.into(),
            scrub: map.scrub.into(),
            loss_suspected,
            failed_reads,
            cuts,
            abandonments: Arc::new(added.abandonments.into()),
            access: Arc::new(map.access.into()),
            domains: added.domains.into(),
            time: added.time.into(),
            erasure: added.erasure,
            absent_since_ms: BTreeMap::new(),
            sidelined: BTreeMap::new(),
        }
    }
}

/// A delta that goes with a [`Map6`] or a [`Map7`].
#[derive(Deserialize)]
pub(crate) struct EarlierDelta<M> {
    base: MapId,
    changed: M,
}

impl<M: Into<Map>> From<EarlierDelta<M>> for MapDelta {
    fn from(EarlierDelta { base, changed }: EarlierDelta<M>) -> Self {
        Self { base, changed: changed.into() }
    }
}

#[derive(Deserialize)]
struct Collection6 {
    epoch: Epoch,
    opened_ms: u64,
    requested: Epoch,
    compacted: Epoch,
    audit_due: Epoch,
    audited: Epoch,
    audit_failed: bool,
}

impl From<Collection6> for Collection {
    fn from(stored: Collection6) -> Self {
        let Collection6 { epoch, opened_ms, requested, compacted, audit_due, audited, audit_failed } = stored;
        Self { epoch, opened_ms, requested, compacted, audit_due, audited, audit_failed, ..Self::default() }
    }
}

#[derive(Deserialize)]
struct Scrub6 {
    pass: u64,
    started_ms: u64,
    requested: bool,
}

impl From<Scrub6> for Scrub {
    fn from(Scrub6 { pass, started_ms, requested }: Scrub6) -> Self {
        Self { pass, started_ms, requested }
    }
}

#[derive(Default, Deserialize)]
struct RecordedTime6 {
    confirmations: u64,
    time_ms: u64,
}

impl From<RecordedTime6> for RecordedTime {
    fn from(RecordedTime6 { confirmations, time_ms }: RecordedTime6) -> Self {
        Self { confirmations, time_ms }
    }
}

#[derive(Deserialize)]
struct Access6 {
    revoked: BTreeSet<Serial>,
    placements: BTreeMap<Domain, Placement>,
    audit_events: Vec<AuditEvent>,
}

impl From<Access6> for Access {
    fn from(Access6 { revoked, placements, audit_events }: Access6) -> Self {
        Self { revoked, placements, audit_events, ..Self::default() }
    }
}

#[derive(Default, Deserialize)]
struct Domains6(BTreeMap<Domain, DomainSettings6>);

impl From<Domains6> for Domains {
    fn from(Domains6(stored): Domains6) -> Self {
        Self(stored.into_iter().map(|(domain, it)| (domain, Arc::new(DomainSettings::from(it)))).collect())
    }
}

#[derive(Deserialize)]
struct DomainSettings6 {
    quota_bytes: Option<u64>,
    lock_for: Option<Duration>,
    policies: BTreeMap<String, KeptPolicy>,
    other_salts: Vec<Salt>,
    requires_secret: bool,
    parity: Parity,
}

impl From<DomainSettings6> for DomainSettings {
    fn from(stored: DomainSettings6) -> Self {
        let DomainSettings6 { quota_bytes, lock_for, policies, other_salts, requires_secret, parity } = stored;
        Self { quota_bytes, lock_for, policies, other_salts, requires_secret, parity }
    }
}

#[derive(Deserialize)]
struct Member6 {
    info: NodeInfo,
    disks: BTreeMap<DiskId, u64>,
    membership: Membership6,
}

#[derive(Deserialize)]
enum Membership6 {
    Active,
    Draining,
    Forgotten,
    Retired,
}

impl From<Member6> for Member {
    fn from(Member6 { info, disks, membership }: Member6) -> Self {
        let (membership, retired) = match membership {
            Membership6::Active => (Membership::Active, false),
            Membership6::Draining => (Membership::Draining, false),
            Membership6::Forgotten => (Membership::Forgotten, false),
            Membership6::Retired => (Membership::Forgotten, true),
        };
        Self { info, disks, membership, retired }
    }
}

/// A slot as it is encoded.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredSlot {
    owner: Holder,
    mount: StoredMount,
    previous_owners: Vec<Holder>,
    strays: Vec<DiskId>,
    absent_owner: Option<Holder>,
}

/// The first two variants are encoded as an `Option` is, so the maps of format 4 can be read as they are.
#[derive(Serialize, Deserialize)]
enum StoredMount {
    Down,
    Proven(Mount),
    Unproven(Mount),
    Moving { mount: Mount, unproven: bool, from: Mount },
}

impl From<Slot> for StoredSlot {
    fn from(Slot { owner, mount, unproven, moved_from, previous_owners, strays, absent_owner }: Slot) -> Self {
        let mount = match (mount, moved_from) {
            (None, _) => StoredMount::Down,
            (Some(mount), Some(from)) => StoredMount::Moving { mount, unproven, from },
            (Some(mount), None) if unproven => StoredMount::Unproven(mount),
            (Some(mount), None) => StoredMount::Proven(mount),
        };
        Self { owner, mount, previous_owners, strays, absent_owner }
    }
}

impl From<StoredSlot> for Slot {
    fn from(StoredSlot { owner, mount, previous_owners, strays, absent_owner }: StoredSlot) -> Self {
        let (mount, unproven, moved_from) = match mount {
            StoredMount::Down => (None, false, None),
            StoredMount::Proven(mount) => (Some(mount), false, None),
            StoredMount::Unproven(mount) => (Some(mount), true, None),
            StoredMount::Moving { mount, unproven, from } => (Some(mount), unproven, Some(from)),
        };
        Self { owner, mount, unproven, moved_from, previous_owners, strays, absent_owner }
    }
}
