//! What the active coordinator says of the whole grid: the figures of `gridvault status`.

use std::fmt;

use gridvault_api::{Health, NodeStatus, Obstacle, Status};

use super::Sheet;

const STATES: [(&str, Health); 3] =
    [("healthy", Health::Healthy), ("degraded", Health::Degraded), ("unavailable", Health::Unavailable)];
const OBSTACLES: [(&str, Obstacle); 5] = [
    ("fragments", Obstacle::Fragments),
    ("nodes", Obstacle::Nodes),
    ("network", Obstacle::Network),
    ("room", Obstacle::Room),
    ("coordinator", Obstacle::Coordinator),
];

pub fn encode(out: &mut Sheet, status: &Status) -> fmt::Result {
    safety(out, status)?;
    space(out, status)?;
    housekeeping(out, status)?;
    members(out, &status.nodes)
}

#[rustfmt::skip]
fn safety(out: &mut Sheet, status: &Status) -> fmt::Result {
    let health = STATES.map(|(name, state)| (name, u64::from(status.health == state)));
    let supernodes = STATES.map(|(name, state)| (name, status.supernodes.iter().filter(|it| it.health == state).count() as u64));
    let margin = [("nodes", status.margin.nodes.into()), ("hosts", status.margin.hosts.into()), ("racks", status.margin.racks.into())];
    out.gauges("gridvault_grid_health", "1 for the state that the grid is in.", "state", health)?;
    out.gauges("gridvault_grid_supernodes", "Supernodes in each state.", "state", supernodes)?;
    out.gauges("gridvault_grid_margin", "How many more may be lost, with every block still readable.", "of", margin)?;
    out.flag("gridvault_grid_writable", "Every supernode takes writes.", status.writable)?;
    out.gauge("gridvault_grid_doubtful_blocks", "Blocks that cannot be checked, because nodes do not reach each other.", status.doubtful_blocks)?;
    out.gauge("gridvault_grid_unconfirmed_blocks", "Blocks of interrupted writes that too few disks hold.", status.unconfirmed_blocks)?;
    out.gauge("gridvault_grid_lost_blocks", "Blocks with fewer than 9 fragments on nodes that are up.", status.lost_blocks)
}

#[rustfmt::skip]
fn space(out: &mut Sheet, status: &Status) -> fmt::Result {
    let capacity = status.nodes.iter().filter(|node| node.up).map(|node| node.capacity_bytes).fold(0, u64::saturating_add);
    out.gauge("gridvault_grid_blocks", "Blocks stored.", status.blocks)?;
    out.gauge("gridvault_grid_logical_bytes", "All live backups, as their owners see them.", status.logical_bytes)?;
    out.gauge("gridvault_grid_compressed_bytes", "After deduplication and compression.", status.compressed_bytes)?;
    out.gauge("gridvault_grid_stored_bytes", "What the nodes that are up store.", status.stored_bytes)?;
    out.gauge("gridvault_grid_capacity_bytes", "What the nodes that are up may store.", capacity)
}

#[rustfmt::skip]
fn housekeeping(out: &mut Sheet, status: &Status) -> fmt::Result {
    let Status { collection, planned, .. } = status;
    out.flag("gridvault_grid_settled", "No repair, split, move or rewrite is due.", status.settled)?;
    out.gauge("gridvault_grid_pending_bytes", "Fragments still to be rebuilt or moved.", status.pending_bytes)?;
    out.gauge("gridvault_grid_planned_bytes", "Fragments that the balancer has yet to begin on.", planned.bytes)?;
    if let Some(seconds) = status.seconds_left {
        out.gauge("gridvault_grid_work_left_seconds", "The least time that both can take. Absent while they are blocked.", seconds)?;
    }
    out.gauge("gridvault_grid_repair_wait_seconds", "How much longer repair waits for nodes to return.", status.repair_wait_seconds)?;
    let blocked = OBSTACLES.map(|(name, obstacle)| (name, u64::from(status.obstacle == Some(obstacle))));
    out.gauges("gridvault_grid_work_blocked", "1 for what is lacking, if pending work cannot be finished.", "by", blocked)?;
    out.gauge("gridvault_grid_epoch", "The epoch of collection.", status.epoch.0)?;
    out.gauge("gridvault_grid_condemned_bytes", "Blocks that wait to be killed.", collection.condemned_bytes)?;
    out.gauge("gridvault_grid_garbage_bytes", "Killed blocks that wait for compaction.", collection.garbage_bytes)?;
    out.flag("gridvault_grid_audit_failed", "An audit disagreed with the counts.", collection.audit_failed)?;
    out.gauge("gridvault_grid_scrub_pass", "The last pass that is complete everywhere.", status.scrubbed)
}

/// A node that has been drained is no longer missed.
#[rustfmt::skip]
fn members(out: &mut Sheet, nodes: &[NodeStatus]) -> fmt::Result {
    let each = |read: fn(&NodeStatus) -> u64| nodes.iter().filter(|node| !node.drained).map(move |node| (&node.name, read(node)));
    out.gauges("gridvault_grid_node_up", "The node answers probes.", "node", each(|node| node.up.into()))?;
    out.gauges("gridvault_grid_node_failed_disks", "Its disks that have failed or are missing.", "node", each(|node| node.failed_disks.into()))
}
