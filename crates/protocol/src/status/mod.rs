//! Computes `gridvault status`: the grid's health, from its map and the nodes' current reports.
//!
//! The status is pessimistic. A fragment counts only if its holder has just answered, under the mount that was
//! surveyed.

mod bulletin;
mod forecast;
mod room;
mod safety;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridvault_api::{CollectionStatus, Health, Margin, NodeStatus, Planned, Status, SupernodeStatus, Ungoverned};

pub use self::bulletin::{Bulletin, Outage};
use self::{
    forecast::forecast,
    safety::{doubtful_blocks, health, lost_blocks, margins, weak_blocks},
};
use crate::{
    QUORUM, SLOTS,
    clock::ClockReading,
    detector::timeouts::STALLED,
    map::{Holder, Map, Membership, NodeId, Slot, Supernode},
    placement::{HealthView, Sideline, SlotState, plan, stopped_supernode},
    report::{Condition, Contents, DiskReport, KeptByBackup, NodeReport, Survey},
};

/// A disk that hangs stays a peer if no other can stand in for it. A shorter stall may be a busy machine's.
const HANGS_AFTER: Duration = Duration::from_secs(30);

/// `reports` holds the nodes that have just answered.
pub fn status(map: &Map, reports: &BTreeMap<NodeId, NodeReport>, bulletin: Bulletin) -> Status {
    let reports: BTreeMap<_, _> = reports.iter().filter(|(node, report)| report.is_from(**node, map)).collect();
    let mut health_view = HealthView::new(map, reports.clone());
    health_view.mark_unresponsive(|_, disk| is_overdue(disk) || disk.timing.answers_no_read);
    let all = || map.supernodes.values();
    let surveys = || all().map(|supernode| health_view.survey(supernode));
    let sum = |field: fn(Contents) -> u64| total(all().map(|supernode| field(contents(supernode, &health_view))));

    let supernodes: Vec<_> = all().map(|supernode| supernode_status(map, &health_view, supernode)).collect();
    let nodes = node_statuses(map, &health_view, &reports);
    let standstill = bulletin.outage.and_then(|outage| outage.standstill());
    let worst = supernodes.iter().map(|supernode| supernode.health).min().unwrap_or_default();
    // Old copies of disks look like any that have just restarted. Only the coordinator knows better.
    let health = if standstill.is_some() && worst != Health::Healthy { Health::Unavailable } else { worst };
    let plan = plan(map, &health_view);
    let unconfirmed_blocks = total(surveys().flatten().map(|survey| survey.unconfirmed_blocks));
    let ungoverned = ungoverned(&reports);
    let has_failed_reads = !map.failed_reads.is_empty() || reports.values().any(|report| !report.unnoted.is_empty());
    let settled = health == Health::Healthy
        && ungoverned.is_none()
        && map.loss_suspected == (unconfirmed_blocks > 0)
        && supernodes.iter().all(|supernode| supernode.moving_slots == 0 && !supernode.splitting)
        && surveys().flatten().all(|survey| !survey.rewriting && survey.unconverted_bytes == 0)
        && nodes.iter().all(|node| node.drained || !node.draining)
        && reports
            .iter()
            .all(|(node, report)| is_swept(map, report) || is_starved_and_unused(map, &health_view, **node))
        && reports.values().all(|report| report.objection(map).is_none())
        && all().filter_map(|one| health_view.chain(one)).all(|chain| chain.awaited.is_empty() && !chain.owes_steps)
        && supernodes.iter().all(|supernode| supernode.level.is_none_or(|level| level >= map.level))
        && !has_failed_reads
        && !plan.is_overcrowded
        && plan.is_empty();
    let has_round_result = |contents: Contents| contents.has_round_result && contents.epoch == map.collection.epoch;
    let is_unreported = |one: &&Supernode| health_view.contents(one).is_none() || health_view.survey(one).is_none();
    let (margins, writable) =
        (margins(map, &health_view, &reports), supernodes.iter().all(|supernode| supernode.writable));
    let coordinator = coordinator(&reports).filter(|_| ungoverned.is_none());
    let kept_by_backups = reports.values().flat_map(|it| &it.kept_files).filter_map(|it| KeptByBackup::parse(it));
    let mut status = Status {
        health,
        cannot_tell: false,
        settled,
        writable,
        margin: margins.reads,
        // Only a coordinator can replace a peer.
        write_margin: if writable && coordinator.is_some() { margins.writes } else { Margin::default() },
        margin_unknown: margins.are_unknown,
        epoch: map.collection.epoch,
        blocks: sum(|contents| contents.blocks),
        lost_blocks: total(surveys().flatten().map(|survey| lost_blocks(survey, &health_view))),
        weak_blocks: total(surveys().flatten().map(|survey| weak_blocks(survey, &health_view))),
        lost_lists: total(surveys().flatten().map(|survey| survey.lost_lists)),
        doubtful_blocks: total(surveys().flatten().map(|it| doubtful_blocks(it, &health_view))),
        unconfirmed_blocks,
        loss_ruled_out: !map.may_lack_blocks()
            // A round fails if a root reaches a block that is in no index, and which no survey would so miss.
            && !map.collection.audit_failed
            && !has_failed_reads
            && surveys().all(|survey| survey.is_some_and(rules_out_a_loss)),
        unreported_supernodes: all().filter(is_unreported).count() as u32,
        logical_bytes: sum(|contents| contents.logical_bytes),
        compressed_bytes: sum(|contents| contents.compressed_bytes),
        stored_bytes: total(nodes.iter().map(|node| node.used_bytes)),
        pending_bytes: total(surveys().flatten().map(|survey| survey.pending_bytes)),
        planned: Planned {
            splits: plan.splits.len() as u32,
            moves: plan.moves.len() as u32,
            bytes: total(plan.moves.iter().map(|step| health_view.slot_bytes(step.prefix))),
        },
        seconds_left: None,
        repair_wait_seconds: 0,
        obstacle: None,
        collection: CollectionStatus {
            round_results: all().filter(|supernode| has_round_result(contents(supernode, &health_view))).count() as u32,
            next_epoch_ms: map.collection.opened_ms.saturating_add(map.settings.epoch_every.as_millis() as u64),
            condemned_bytes: sum(|contents| contents.condemned_bytes),
            garbage_bytes: sum(|contents| contents.garbage_bytes),
            compacted: surveys().map(|survey| Some(survey?.compacted)).min().flatten().unwrap_or_default(),
            audited: map.collection.audited,
            audit_failed: map.collection.audit_failed,
            orphans_kept_until_ms: map.abandonments.orphans_kept_until_ms(),
            erasure_kept_by: kept_by_backups.filter(|it| it.erasure >= map.erasure).map(|it| it.token).collect(),
        },
        scrubbed: surveys().map(|survey| Some(survey?.scrubbed)).min().flatten().unwrap_or_default(),
        budget_bytes_per_second: map.settings.budget_bytes_per_second,
        coordinator,
        ungoverned,
        crowding: bulletin.crowding,
        clock: ClockReading::of_grid(reports.values().copied()).map(Into::into),
        standstill: standstill.filter(|_| health == Health::Unavailable),
        abandoned: map.abandonments.for_callers(),
        lacks_abandoned_blocks: map.lacks_abandoned_blocks(),
        level: Some(map.level),
        nodes,
        supernodes,
    };
    forecast(&mut status, map, &health_view, &plan, bulletin.rebuild_in);
    // Those blocks are in no index, and no repair waits for them.
    if map.collection.misses_blocks {
        status.health = Health::Unavailable;
    }
    // The nodes that are missed may be on the other side of a partition, where restores go on without a coordinator.
    let missed = |one: &Supernode| {
        one.slots
            .iter()
            .filter(|slot| !health_view.is_gone(map, slot.owner) && !health_view.is_up(slot.owner.node))
            .count()
    };
    status.cannot_tell = status.may_be_cut_off() && all().all(|one| missed(one) >= QUORUM);
    status
}

fn rules_out_a_loss(survey: &Survey) -> bool {
    !survey.suspects_a_loss() && !survey.undecided && !survey.check_pending && !survey.has_quarantine
}

/// A saturating sum. A client can describe 2^64 bytes in a few dozen blocks, so any sum here may overflow.
fn total(numbers: impl Iterator<Item = u64>) -> u64 {
    numbers.fold(0, u64::saturating_add)
}

fn contents(supernode: &Supernode, health_view: &HealthView) -> Contents {
    health_view.chain(supernode).and_then(|chain| chain.contents).unwrap_or_default()
}

/// Whether the node has exactly this map, and has deleted the files that it could under it.
fn is_swept(map: &Map, report: &NodeReport) -> bool {
    report.map == Some((map.grid, map.version)) && !report.sweep_due
}

/// Such a node may take minutes to delete its old files. The grid waits for that no more than if the node were down.
fn is_starved_and_unused(map: &Map, health_view: &HealthView, node: NodeId) -> bool {
    let is_out = |(holder, it): (&Holder, &Sideline)| holder.node == node && it.is_starved && it.back_through.is_none();
    health_view.sidelined.iter().any(is_out) && map.slots().flat_map(Slot::holders).all(|holder| holder.node != node)
}

/// The coordinator that most nodes have heard from, unless most cannot call it.
fn coordinator(reports: &BTreeMap<&NodeId, &NodeReport>) -> Option<String> {
    if 2 * reports.values().filter(|report| report.governance.cannot_call).count() > reports.len() {
        return None;
    }
    let names = count_by_key(reports.values().filter_map(|report| report.coordinator.as_ref()));
    names.into_iter().max_by_key(|(_, count)| *count).map(|(name, _)| name.clone())
}

/// Why a coordinator cannot govern the grid (R8), unless most nodes have another coordinator that does.
fn ungoverned(reports: &BTreeMap<&NodeId, &NodeReport>) -> Option<Ungoverned> {
    let told = || reports.values().filter_map(|report| report.governance.ungoverned.as_ref());
    let governed = reports.values().filter(|report| report.coordinator.is_some()).count();
    told().next().filter(|_| told().count() >= governed).cloned()
}

fn count_by_key<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

fn supernode_status(map: &Map, health_view: &HealthView, supernode: &Supernode) -> SupernodeStatus {
    let name = |holder: Holder| map.nodes.get(&holder.node).map(|member| member.info.name.clone()).unwrap_or_default();
    let slots = &supernode.slots;
    let serving = slots.iter().all(|slot| health_view.serves(slot));
    let moving = |index: &usize| match health_view.slot_state(supernode, *index) {
        SlotState::Whole => false,
        SlotState::Moving | SlotState::Short => true,
        SlotState::Unknown => health_view.survey(supernode).is_some(),
    };
    let (contents, fragments) = (contents(supernode, health_view), health_view.known_fragments(supernode));
    let is_uncounted = |(index, slot): (u8, &Slot)| {
        let is_verified = |survey: &Survey| !survey.unverified.contains(&index);
        let is_counted =
            health_view.serves(slot) && health_view.survey(supernode).map_or(!health_view.is_behind(slot), is_verified);
        !is_counted && slot.holders().any(|holder| health_view.may_be_read(holder))
    };
    SupernodeStatus {
        prefix: supernode.prefix.to_string(),
        term: supernode.term.0,
        leader: name(supernode.leading_slot().owner),
        peers: slots.iter().map(|slot| name(slot.owner)).collect(),
        health: health(map, supernode, health_view),
        stopped: stopped_supernode(map, health_view, &supernode.prefix.to_string(), None).is_ok(),
        writable: serving
            && health_view.chain(supernode).is_some_and(|chain| chain.condition == Condition::Open)
            && slots.iter().all(|slot| health_view.disk(slot.owner).is_some_and(takes_writes)),
        fragments: fragments as u32,
        fragments_unknown: fragments < QUORUM && (0..).zip(slots).any(is_uncounted),
        blocks: contents.blocks,
        compressed_bytes: contents.compressed_bytes,
        splitting: health_view.is_splitting(supernode),
        moving_slots: (0..SLOTS).filter(moving).count() as u32,
        level: health_view.chain(supernode).and_then(|chain| chain.level),
    }
}

fn node_statuses(map: &Map, health_view: &HealthView, reports: &BTreeMap<&NodeId, &NodeReport>) -> Vec<NodeStatus> {
    let slots = || map.supernodes.values().flat_map(|supernode| &supernode.slots);
    let owned = count_by_key(slots().map(|slot| slot.owner.node));
    let mut held = BTreeSet::new();
    for supernode in map.supernodes.values() {
        for (index, slot) in supernode.slots.iter().enumerate() {
            let is_needed =
                |holder: &Holder| *holder == slot.owner || !health_view.is_superseded(supernode, index, *holder);
            held.extend(slot.holders().filter(is_needed).map(|holder| holder.node));
        }
    }
    let mut unscrubbed = BTreeMap::<NodeId, u64>::new();
    for survey in map.supernodes.values().filter_map(|supernode| health_view.survey(supernode)) {
        for &(node, bytes) in &survey.unscrubbed_bytes {
            unscrubbed.entry(node).and_modify(|sum| *sum = sum.saturating_add(bytes)).or_insert(bytes);
        }
    }
    let members = map.nodes.iter().filter(|(_, member)| member.membership != Membership::Forgotten);
    let statuses = members.map(|(&node, member)| {
        let report = reports.get(&node);
        let draining = member.membership == Membership::Draining;
        let disks = report.map_or(&[][..], |report| &report.disks);
        let missing = member.disks.keys().filter(|id| disks.iter().all(|disk| disk.id != **id));
        let missing = if health_view.is_up(node) { missing.count() } else { 0 };
        let kept_files = report.into_iter().flat_map(|report| &report.kept_files);
        NodeStatus {
            name: member.info.name.clone(),
            up: report.is_some(),
            used_bytes: total(disks.iter().map(|disk| disk.used_bytes)),
            capacity_bytes: match report {
                Some(_) => total(disks.iter().map(|disk| disk.capacity_bytes)),
                None => total(member.disks.values().copied()),
            },
            host: member.info.host.clone(),
            rack: member.info.rack.clone(),
            disks: member.disks.len().max(disks.len()) as u32,
            failed_disks: (missing + disks.iter().filter(|disk| has_failed(disk)).count()) as u32,
            full_disks: disks.iter().filter(|disk| disk.full).count() as u32,
            slots: owned.get(&node).copied().unwrap_or(0) as u32,
            draining,
            drained: draining && !held.contains(&node) && report.is_none_or(|report| is_swept(map, report)),
            usage: report.map(|report| report.usage).unwrap_or_default(),
            mounts: disks.iter().map(|disk| disk.mount.0).collect(),
            unscrubbed_bytes: unscrubbed.get(&node).copied().unwrap_or(0),
            slow_folders: report.map(|report| report.slow_folders.clone()).unwrap_or_default(),
            program: report.map(|report| report.program.clone()),
            sweep_due: report.is_some_and(|report| !is_swept(map, report)),
            kept_files: kept_files.filter(|it| KeptByBackup::parse(it).is_none()).cloned().collect(),
            failed_folders: report.map(|report| report.failed_folders.clone()).unwrap_or_default(),
        }
    });
    statuses.collect()
}

fn takes_writes(disk: &DiskReport) -> bool {
    !disk.full && !hangs(disk)
}

/// A disk that owes an answer counts in no margin, since those are lower bounds. It may only be busy or spinning up.
fn is_overdue(disk: &DiskReport) -> bool {
    disk.timing.stalled_for.max(disk.timing.tested_for) >= STALLED
}

fn has_failed(disk: &DiskReport) -> bool {
    disk.failed || hangs(disk) || disk.timing.answers_no_read
}

pub fn hangs(disk: &DiskReport) -> bool {
    disk.timing.stalled_for >= HANGS_AFTER
}
