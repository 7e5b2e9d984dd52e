//! The map as registries and disks store it. Each format has put its new fields into a new last variant of some enum, so
//! one type reads them all.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_block::{Epoch, ReceiptKey, Salt};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{
    abandonment::Abandonments,
    access::Access,
    clock::RecordedTime,
    domains::Domains,
    health::FailedReads,
    lineage::Lineage,
    map::{
        Collection, Cut, DiskId, GridId, Holder, Map, Member, Membership, Mount, NodeId, NodeInfo, Scrub, Settings,
        Slot, Supernode,
    },
    prefix::Prefix,
};

/// A map as it is encoded.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredMap {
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
    loss: StoredLoss,
    access: Arc<Access>,
}

/// The first two variants are encoded as a `bool` is, so a map without cuts is as earlier releases wrote it.
#[derive(Serialize, Deserialize)]
enum StoredLoss {
    Unsuspected,
    Suspected,
    WithCuts { suspected: bool, cuts: Vec<Cut> },
    WithFailedReads { suspected: bool, cuts: Vec<Cut>, failed_reads: FailedReads },
    Format6 { suspected: bool, cuts: Vec<Cut>, failed_reads: FailedReads, added: AddedInFormat6 },
}

/// The fields that the maps of earlier formats lack.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct AddedInFormat6 {
    domains: Domains,
    time: RecordedTime,
    erasure: Epoch,
    abandonments: Arc<Abandonments>,
}

impl From<Map> for StoredMap {
    fn from(map: Map) -> Self {
        let Map { grid, version, lineage, receipt_key, salt, settings, nodes, supernodes, .. } = map;
        let Map { collection, scrub, loss_suspected, failed_reads, cuts, access, .. } = map;
        let added = AddedInFormat6 {
            domains: map.domains,
            time: map.time,
            erasure: map.erasure,
            abandonments: map.abandonments,
        };
        let loss = match loss_suspected {
            suspected if added != AddedInFormat6::default() => {
                StoredLoss::Format6 { suspected, cuts, failed_reads, added }
            }
            suspected if !failed_reads.is_empty() => StoredLoss::WithFailedReads { suspected, cuts, failed_reads },
            suspected if !cuts.is_empty() => StoredLoss::WithCuts { suspected, cuts },
            true => StoredLoss::Suspected,
            false => StoredLoss::Unsuspected,
        };
        Self { grid, version, lineage, receipt_key, salt, settings, nodes, supernodes, collection, scrub, loss, access }
    }
}

impl From<StoredMap> for Map {
    fn from(map: StoredMap) -> Self {
        let StoredMap { grid, version, lineage, receipt_key, salt, settings, nodes, supernodes, .. } = map;
        let StoredMap { collection, scrub, loss, access, .. } = map;
        let mut added = AddedInFormat6::default();
        let (loss_suspected, cuts, failed_reads) = match loss {
            StoredLoss::Unsuspected => (false, Vec::new(), FailedReads::default()),
            StoredLoss::Suspected => (true, Vec::new(), FailedReads::default()),
            StoredLoss::WithCuts { suspected, cuts } => (suspected, cuts, FailedReads::default()),
            StoredLoss::WithFailedReads { suspected, cuts, failed_reads } => (suspected, cuts, failed_reads),
            StoredLoss::Format6 { suspected, cuts, failed_reads, added: stored } => {
                added = stored;
                (suspected, cuts, failed_reads)
            }
        };
        Self {
            grid,
            version,
            lineage,
            receipt_key,
            salt,
            settings,
            nodes,
            supernodes,
            collection,
            scrub,
            loss_suspected,
            failed_reads,
            cuts,
            abandonments: added.abandonments,
            access,
            domains: added.domains,
            time: added.time,
            erasure: added.erasure,
        }
    }
}

/// A member as it is encoded.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredMember {
    info: NodeInfo,
    disks: BTreeMap<DiskId, u64>,
    membership: StoredMembership,
}

#[derive(Serialize, Deserialize)]
enum StoredMembership {
    Active,
    Draining,
    Forgotten,
    Retired,
}

impl From<Member> for StoredMember {
    fn from(Member { info, disks, membership, retired }: Member) -> Self {
        let membership = match membership {
            Membership::Active => StoredMembership::Active,
            Membership::Draining => StoredMembership::Draining,
            Membership::Forgotten if retired => StoredMembership::Retired,
            Membership::Forgotten => StoredMembership::Forgotten,
        };
        Self { info, disks, membership }
    }
}

impl From<StoredMember> for Member {
    fn from(StoredMember { info, disks, membership }: StoredMember) -> Self {
        let (membership, retired) = match membership {
            StoredMembership::Active => (Membership::Active, false),
            StoredMembership::Draining => (Membership::Draining, false),
            StoredMembership::Forgotten => (Membership::Forgotten, false),
            StoredMembership::Retired => (Membership::Forgotten, true),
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
