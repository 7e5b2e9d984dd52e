//! Grid-wide metrics, which the active coordinator exports: the figures of `gridvault status`.

use std::{collections::BTreeMap, fmt};

use gridvault_api::{DomainFigures, Group, Health, LastNight, NodeStatus, Obstacle, Place, Status};

use super::MetricWriter;

const STATES: [(&str, Health); 3] =
    [("healthy", Health::Healthy), ("degraded", Health::Degraded), ("unavailable", Health::Unavailable)];
const OBSTACLES: [(&str, Obstacle); 5] = [
    ("fragments", Obstacle::Fragments),
    ("nodes", Obstacle::Nodes),
    ("network", Obstacle::Network),
    ("room", Obstacle::Room),
    ("coordinator", Obstacle::Coordinator),
];

pub fn encode(out: &mut MetricWriter, status: &Status) -> fmt::Result {
    safety(out, status)?;
    space(out, status)?;
    housekeeping(out, status)?;
    members(out, &status.nodes)
}

#[rustfmt::skip]
fn safety(out: &mut MetricWriter, status: &Status) -> fmt::Result {
    // What a coordinator that may be cut off cannot reach may well be read on the other side.
    let can_tell = !status.cannot_tell;
    let health = STATES.map(|(name, state)| (name, u64::from(can_tell && status.health == state)));
    let supernodes = STATES.map(|(name, state)| (name, status.supernodes.iter().filter(|it| can_tell && it.health == state).count() as u64));
    let [margin, write_margin] = [status.margin, status.write_margin].map(|it| [("nodes", it.nodes.into()), ("hosts", it.hosts.into()), ("racks", it.racks.into())]);
    out.gauges("gridvault_grid_health", "1 for the state that the grid is in, unless the coordinator cannot tell.", "state", health)?;
    out.flag("gridvault_grid_cannot_tell", "1 if the coordinator may be cut off, so that the other figures are only its view.", status.cannot_tell)?;
    out.gauges("gridvault_grid_supernodes", "Supernodes that are known to be in each state.", "state", supernodes)?;
    out.gauges("gridvault_grid_margin", "At least so many more nodes, hosts or racks may be lost with every block still readable.", "of", margin)?;
    out.gauges("gridvault_grid_write_margin", "At least so many more may be lost with new backups still being taken.", "of", write_margin)?;
    let overcrowded = Place::ALL.map(|place| (place.name(), status.overcrowded_supernodes(place) as u64));
    out.gauges("gridvault_grid_overcrowded_supernodes", "Supernodes with over three slots on one host or rack, though the grid's nodes allow three.", "place", overcrowded)?;
    out.flag("gridvault_grid_writable", "1 if every supernode takes writes.", status.writable)?;
    out.gauge("gridvault_grid_doubtful_blocks", "Blocks that cannot be checked, because nodes do not reach each other.", status.doubtful_blocks)?;
    out.gauge("gridvault_grid_unconfirmed_blocks", "Blocks of interrupted writes that too few disks hold.", status.unconfirmed_blocks)?;
    out.gauge("gridvault_grid_unreported_supernodes", "Supernodes that the counts and sizes may leave out.", status.unreported_supernodes.into())?;
    if can_tell {
        out.gauge("gridvault_grid_lost_blocks", "Blocks with too few fragments on nodes that are up. Absent if that is not known.", status.lost_blocks)?;
    }
    Ok(())
}

#[rustfmt::skip]
fn space(out: &mut MetricWriter, status: &Status) -> fmt::Result {
    out.gauge("gridvault_grid_blocks", "Blocks stored.", status.blocks)?;
    out.gauge("gridvault_grid_logical_bytes", "Size of all live backups, before deduplication.", status.logical_bytes)?;
    out.gauge("gridvault_grid_compressed_bytes", "Size of all blocks after deduplication and compression.", status.compressed_bytes)?;
    out.gauge("gridvault_grid_stored_bytes", "Disk space used on the nodes that are up.", status.stored_bytes)?;
    out.gauge("gridvault_grid_capacity_bytes", "Capacity that can be filled, on the nodes that are up.", status.usable_bytes())
}

#[rustfmt::skip]
fn housekeeping(out: &mut MetricWriter, status: &Status) -> fmt::Result {
    let Status { collection, planned, .. } = status;
    out.flag("gridvault_grid_settled", "1 if no repair, split, move or rewrite is due.", status.settled)?;
    out.gauge("gridvault_grid_pending_bytes", "Fragments still to be rebuilt or moved.", status.pending_bytes)?;
    out.gauge("gridvault_grid_planned_bytes", "Fragments that rebalancing will move, but has not begun to.", planned.bytes)?;
    if let Some(seconds) = status.seconds_left {
        out.gauge("gridvault_grid_work_left_seconds", "Least time for pending and planned work. Absent while it is blocked.", seconds)?;
    }
    out.gauge("gridvault_grid_repair_wait_seconds", "How much longer repair waits for nodes to return.", status.repair_wait_seconds)?;
    let blocked = OBSTACLES.map(|(name, obstacle)| (name, u64::from(status.obstacle == Some(obstacle))));
    out.gauges("gridvault_grid_work_blocked", "1 for what is lacking, if pending work cannot be finished.", "by", blocked)?;
    out.gauge("gridvault_grid_epoch", "The epoch, which advances with each round of garbage collection.", status.epoch.0)?;
    out.gauge("gridvault_grid_condemned_bytes", "Unreferenced blocks in their grace period, before erasure coding.", collection.condemned_bytes)?;
    out.gauge("gridvault_grid_garbage_bytes", "Collected blocks that await compaction, before erasure coding.", collection.garbage_bytes)?;
    out.flag("gridvault_grid_audit_failed", "1 if an audit found wrong reference counts.", collection.audit_failed)?;
    out.gauge("gridvault_grid_scrub_pass", "The last scrub pass that is complete everywhere.", status.scrubbed)
}

/// Metrics for each node. Drained nodes are left out, so that switching them off raises no alert.
#[rustfmt::skip]
fn members(out: &mut MetricWriter, nodes: &[NodeStatus]) -> fmt::Result {
    let each = |read: fn(&NodeStatus) -> u64| nodes.iter().filter(|node| !node.drained).map(move |node| (&node.name, read(node)));
    out.gauges("gridvault_grid_node_up", "1 if the node answers the coordinator's probes.", "node", each(|node| node.up.into()))?;
    out.gauges("gridvault_grid_node_failed_disks", "The node's disks that have failed or are missing.", "node", each(|node| node.failed_disks.into()))?;
    let folders = nodes.iter().flat_map(|node| node.failed_folders.iter().map(|it| [("node", &*node.name), ("folder", &*it.folder)]));
    out.flags("gridvault_grid_failed_folder", "1 for each folder whose disk is absent, has failed or hangs.", folders)
}

#[rustfmt::skip]
pub fn domains(out: &mut MetricWriter, domains: &[DomainFigures]) -> fmt::Result {
    let each = |read: fn(&DomainFigures) -> Option<u64>| domains.iter().filter_map(move |it| Some((&it.name, read(it)?)));
    out.gauges("gridvault_domain_keys", "The domain's keys that have a version.", "domain", each(|it| Some(it.usage.keys)))?;
    out.gauges("gridvault_domain_versions", "The domain's versions.", "domain", each(|it| Some(it.usage.versions)))?;
    out.gauges("gridvault_domain_logical_bytes", "The total size of the domain's versions.", "domain", each(|it| Some(it.usage.logical_bytes)))?;
    out.gauges("gridvault_domain_stored_bytes", "The domain's blocks, after compression and before parity.", "domain", each(|it| Some(it.usage.stored_bytes)))?;
    out.gauges("gridvault_domain_charged_bytes", "What counts against the domain's quota: its blocks and their index.", "domain", each(|it| Some(it.usage.charged_bytes())))?;
    out.gauges("gridvault_domain_quota_bytes", "The domain's quota, if it has one.", "domain", each(|it| it.quota_bytes))
}

/// No label names a client or a key: there are thousands, and whoever may watch need not be one who may see them.
#[rustfmt::skip]
pub fn jobs(out: &mut MetricWriter, last_night: Option<&LastNight>) -> fmt::Result {
    out.flag("gridvault_jobs_known", "1 if all backup jobs could be listed. Otherwise their metrics are absent or too low.", last_night.is_some_and(|it| !it.lacks_jobs))?;
    let Some(last_night) = last_night else { return Ok(()) };
    let by_domain = |group| {
        let mut counts = BTreeMap::<_, u64>::new();
        last_night.jobs.iter().filter(|job| job.is_in(group)).for_each(|job| *counts.entry(&job.domain).or_default() += 1);
        counts
    };
    out.gauges("gridvault_jobs", "Backup jobs in each state. A job may be in several.", "state", last_night.counts().map(|(group, jobs)| (group.name(), jobs)))?;
    out.gauges("gridvault_domain_overdue_jobs", "The domain's jobs that have missed a backup, if it has any.", "domain", by_domain(Group::Overdue))?;
    out.gauges("gridvault_domain_failed_jobs", "The domain's jobs whose latest run has failed, if it has any.", "domain", by_domain(Group::Failed))?;
    out.gauges("gridvault_domain_flagged_jobs", "The domain's jobs that are suddenly all new or far smaller, if it has any.", "domain", by_domain(Group::Flagged))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Readings, metrics};

    #[test]
    fn a_coordinator_that_cannot_tell_exports_no_state_and_no_lost_blocks() {
        for cannot_tell in [false, true] {
            let status = Status { cannot_tell, health: Health::Unavailable, lost_blocks: 7, ..Status::default() };
            let text = metrics::encode(Readings::Active(Box::new(status), Vec::new()), None, true).unwrap();
            assert_eq!(text.contains("\ngridvault_grid_cannot_tell 1"), cannot_tell, "{text}");
            for verdict in [r#"gridvault_grid_health{state="unavailable"} 1"#, "gridvault_grid_lost_blocks 7"] {
                assert_eq!(text.contains(verdict), !cannot_tell, "{text}");
            }
        }
    }
}
