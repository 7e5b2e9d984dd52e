//! The grid's health and usage, as `gridvault status --json` prints them. Scripts rely on these names: add fields, but
//! rename none.

use std::collections::BTreeSet;

use gridvault_block::{Domain, Epoch};
use serde::{Deserialize, Serialize};

use crate::{Crowding, DEFAULT_DOMAIN, Grant, Level, Program, Serial, rfc3339};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub health: Health,
    /// The gateway hears at most half of the nodes, and either no coordinator, or so few that the others could serve
    /// every read. All else is only how the grid looks from there.
    #[serde(default)]
    pub cannot_tell: bool,
    /// No repair, split, move or compaction was due when the leaders last looked.
    pub settled: bool,
    /// Every supernode takes writes.
    pub writable: bool,
    /// What may fail with every block still readable.
    pub margin: Margin,
    /// What may fail with new backups still being taken, as long as a coordinator stays up.
    #[serde(default)]
    pub write_margin: Margin,
    /// Both margins are 0 only because it is not known whether every acknowledged block can be read.
    #[serde(default)]
    pub margin_unknown: bool,
    pub epoch: Epoch,
    pub blocks: u64,
    /// Blocks that a backup may need, with too few fragments on the nodes that are up.
    pub lost_blocks: u64,
    /// Blocks with too few fragments that cost no backup. They can still be read from one copy each, and wait for room to be
    /// coded anew. Or they are orphans that no backup needs.
    #[serde(default)]
    pub weak_blocks: u64,
    /// Lists of leaves that cannot be read. No restore needs one, but its container is neither compacted nor erased.
    #[serde(default)]
    pub lost_lists: u64,
    /// Blocks that cannot be checked or repaired because of a network partition between nodes that are up. They are not
    /// known to be lost.
    pub doubtful_blocks: u64,
    /// Unreadable blocks whose write was interrupted by a failure. Unless more than three of their holders have failed,
    /// they were never acknowledged. Their fragments are kept until they are sent again or garbage collected.
    pub unconfirmed_blocks: u64,
    /// Every leader has finished its checks, and knows of no block that cannot be read. Until then, the three counts
    /// above may be zero only because nobody has looked yet.
    pub loss_ruled_out: bool,
    /// Supernodes whose leader is out of reach, or has yet to take stock. The counts and sizes may leave those out.
    pub unreported_supernodes: u32,
    /// The total size of all live backups, before deduplication and compression.
    pub logical_bytes: u64,
    /// The size of all blocks after deduplication and compression, before erasure coding.
    pub compressed_bytes: u64,
    /// The disk space that the grid uses.
    pub stored_bytes: u64,
    /// Fragments that are still to be rebuilt or moved, without those in `planned`.
    pub pending_bytes: u64,
    /// The splits and moves that the balancer has not started yet.
    pub planned: Planned,
    /// A lower bound on the time that pending and planned work will take, unless nodes return. It follows from the
    /// busiest node's budget and `repair_wait_seconds`. `None` while there is an `obstacle`.
    pub seconds_left: Option<u64>,
    /// How much longer repair waits for nodes to return, before it rebuilds their fragments (`rebuild_after`).
    pub repair_wait_seconds: u64,
    pub obstacle: Option<Obstacle>,
    pub collection: CollectionStatus,
    /// The last scrub pass that is complete everywhere.
    pub scrubbed: u64,
    /// The limit on the rate of background work on each node.
    pub budget_bytes_per_second: u64,
    /// The active coordinator, if nodes have heard from one lately.
    pub coordinator: Option<String>,
    /// Set if a coordinator is running but cannot act, because the nodes reject the map in its registry.
    pub ungoverned: Option<Ungoverned>,
    /// Set while a supernode waits for certain disks, and no others will do. It says which, and what to do.
    pub standstill: Option<String>,
    /// The median of the nodes' clocks. `None` if fewer than nine answer.
    pub clock: Option<ClockStatus>,
    pub crowding: Option<Crowding>,
    /// Every supernode that has ever been abandoned.
    pub abandoned: Vec<crate::Abandoned>,
    /// Some backups may lack blocks that were in those. `lost_blocks` does not count them.
    pub lacks_abandoned_blocks: bool,
    /// `None` from a release that has no levels.
    pub level: Option<Level>,
    pub nodes: Vec<NodeStatus>,
    pub supernodes: Vec<SupernodeStatus>,
}

impl Status {
    /// Without the name of any domain that the viewer may not see. Whoever may watch is in the default domain.
    pub fn shown_to(mut self, viewer: &Grant) -> Self {
        self.crowding.take_if(|it| viewer.watched() != Domain::ANY && it.domain != DEFAULT_DOMAIN);
        self
    }

    /// The capacity that can be filled, on the nodes that are up and not drained. A node takes at most one of each block's
    /// 12 fragments, so one that is much larger than the others stays partly empty.
    pub fn usable_bytes(&self) -> u64 {
        let members = self.nodes.iter().filter(|node| node.up && !node.drained);
        let mut sizes = Vec::from_iter(members.map(|node| u128::from(node.capacity_bytes)).filter(|bytes| *bytes > 0));
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        // Whatever the largest nodes take, the others must hold the rest of the fragments.
        let without = |largest: usize| sizes[largest..].iter().sum::<u128>() * 12 / (12 - largest) as u128;
        let most = (0..if sizes.len() < 12 { 1 } else { 12 }).map(without).min().unwrap_or(0);
        most.try_into().unwrap_or(u64::MAX)
    }

    /// The fragments that are left to rebuild or move, whether or not their moves have begun.
    pub fn bytes_left(&self) -> u64 {
        self.pending_bytes.saturating_add(self.planned.bytes)
    }

    pub fn nodes_up(&self) -> usize {
        self.nodes.iter().filter(|node| node.up).count()
    }

    /// Whether the gateway may be on the minority side of a network partition, where it seems that the other nodes have
    /// died.
    pub fn may_be_cut_off(&self) -> bool {
        self.health == Health::Unavailable && 2 * self.nodes_up() <= self.nodes.len()
    }
}

/// The grid's two accounts of the time, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStatus {
    pub wall_ms: u64,
    /// By the time that the nodes have seen pass.
    pub guarded_ms: u64,
    /// The guarded times at which nodes started, and at which their clocks were then set far ahead. If the clocks are
    /// right now, all that happened in between is dated too early.
    pub misdated_ms: Option<(u64, u64)>,
}

impl ClockStatus {
    /// What to tell an operator, if the two differ.
    pub fn doubt(self) -> Option<String> {
        const TOLERATED_MS: u64 = 10_000;
        let way = if self.wall_ms > self.guarded_ms { "ahead, or the grid was off for long" } else { "back" };
        let (wall, guarded) = (rfc3339(self.wall_ms), rfc3339(self.guarded_ms));
        (self.wall_ms.abs_diff(self.guarded_ms) > TOLERATED_MS).then(|| {
            format!(
                "the nodes' clocks have been set {way}: they say {wall}, and by the time that the grid has seen pass it \
                 is {guarded}. Locks and retention go by whichever keeps a version longer. If the clocks are right, run \
                 `gridvault clock --confirm`"
            )
        })
    }
}

/// Why a running coordinator cannot manage the grid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ungoverned {
    pub coordinator: String,
    pub reason: RegistryFault,
    /// The reason as a message for the operator, with the command that fixes it.
    pub advice: String,
}

impl Ungoverned {
    pub fn new(coordinator: &str, reason: RegistryFault) -> Self {
        let advice = format!(
            "Coordinator {coordinator} governs nothing: {reason}. Failover, repair and garbage collection wait until \
             you run `gridvault coordinator rebuild` with that coordinator's configuration."
        );
        Self { coordinator: coordinator.into(), reason, advice }
    }

    /// The advice for a node that belongs to a different grid than the coordinator. A rebuild from this node would
    /// overwrite that other grid's registry.
    pub fn stranger(coordinator: &str) -> Self {
        let advice = format!(
            "Coordinator {coordinator} governs another grid than the one that this node's disks belong to. Check which \
             disks and which coordinators the node was given. Do not rebuild that registry from this node."
        );
        Self { coordinator: coordinator.into(), reason: RegistryFault::OtherGrid, advice }
    }
}

/// Why a coordinator cannot use its registry. `gridvault coordinator rebuild` fixes each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum RegistryFault {
    #[error("its registry is empty")]
    Empty,
    #[error("the map in its registry cannot be read")]
    Unreadable,
    #[error("its registry is another grid's")]
    OtherGrid,
    #[error("its registry is old, or the grid has gone on with another")]
    Outdated,
    #[error("a rebuild has stopped half way, or went into another registry")]
    NotRebuilt,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Some block or root cannot be read.
    #[default]
    Unavailable,
    Degraded,
    /// Every block has 12 fragments on live, caught-up nodes.
    Healthy,
}

/// Why pending work cannot be finished, however long one waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Obstacle {
    Fragments,
    Nodes,
    Network,
    Room,
    Coordinator,
}

impl std::fmt::Display for Obstacle {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Fragments => "some data has too few fragments within reach",
            Self::Nodes => "too few nodes are up and can take data; start or add some",
            Self::Network => "nodes that are up do not reach each other",
            Self::Room => "the disks lack free space; add nodes, or remove old backups and run `gridvault gc`",
            Self::Coordinator => "no coordinator is active",
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Planned {
    pub splits: u32,
    /// Slots that change owner.
    pub moves: u32,
    /// The fragments in those slots.
    pub bytes: u64,
}

/// A failure tolerance: at least so many more nodes, hosts or racks may fail right now, whichever they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Margin {
    pub nodes: u32,
    pub hosts: u32,
    pub racks: u32,
}

/// The state of garbage collection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionStatus {
    /// How many supernodes have finished the current epoch's round.
    pub round_results: u32,
    /// When the next epoch is due, in milliseconds since 1970. It opens only once the round has ended everywhere.
    pub next_epoch_ms: u64,
    /// Blocks that no root reaches and that are waiting to be killed, before erasure coding.
    pub condemned_bytes: u64,
    /// Killed blocks that are waiting for compaction, before erasure coding.
    pub garbage_bytes: u64,
    /// The epoch of the last `gridvault gc` whose compaction has finished and freed its space.
    pub compacted: Epoch,
    /// The last epoch whose reference counts an audit has checked.
    pub audited: Epoch,
    /// An audit or a round found wrong reference counts, so garbage collection has stopped removing blocks.
    pub audit_failed: bool,
    /// Set while the blocks are kept that an abandoned supernode has left without a root: when that ends.
    pub orphans_kept_until_ms: Option<u64>,
    /// The tokens whose backups ran during the last `gc --erase`, and may have kept deleted blocks from it.
    #[serde(default)]
    pub erasure_kept_by: BTreeSet<Serial>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub up: bool,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    pub host: String,
    pub rack: String,
    pub disks: u32,
    pub failed_disks: u32,
    /// Disks that take no more backups, because of what the grid or anything else has put on their file systems.
    pub full_disks: u32,
    pub slots: u32,
    pub draining: bool,
    /// The node is draining, and no data depends on it any more.
    pub drained: bool,
    /// The resources that the node's process has used since it started. Zero while the node is down.
    pub usage: Usage,
    /// For each disk, a number that is drawn anew whenever the node opens it, and so at each restart.
    pub mounts: Vec<u64>,
    /// The folders that the node was given, and that it cannot write to. One stays here after its data has been rebuilt.
    pub failed_folders: Vec<FailedFolder>,
    /// The folders whose disks have been found slow to read or to write. Other disks stand in for them where they can.
    /// One stays here until it has been quick for about a minute.
    pub slow_folders: Vec<String>,
    /// Where its disks keep old files in case of a loss, and its disks that the grid does not use. No erasure touches those.
    #[serde(default)]
    pub kept_files: Vec<String>,
    /// The node is up, and may have files that the grid has done with: it has yet to ask, or has been told to wait.
    #[serde(default)]
    pub sweep_due: bool,
    /// What the node has yet to read, or to mend, for a scrub that an operator has asked for.
    #[serde(default)]
    pub unscrubbed_bytes: u64,
    /// `None` while the node is down.
    pub program: Option<Program>,
}

/// A folder whose disk is absent, has failed or hangs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedFolder {
    pub folder: String,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_ms: u64,
    pub peak_memory_bytes: u64,
    pub disk_reads: u64,
    pub disk_syncs: u64,
    pub disk_written_bytes: u64,
    /// Those that the node has committed as a leader.
    #[serde(default)]
    pub batches: u64,
    /// The requests that the node has sent to nodes, itself included.
    #[serde(default)]
    pub node_calls: u64,
    #[serde(default)]
    pub context_switches: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SupernodeStatus {
    /// The address prefix in binary, such as `0110`.
    pub prefix: String,
    pub term: u64,
    pub leader: String,
    /// The owners of the supernode's 12 slots.
    pub peers: Vec<String>,
    pub health: Health,
    /// Under seven of its disks answer. It goes on once they are back, or it has been abandoned.
    pub stopped: bool,
    pub writable: bool,
    /// The fewest fragments that any of its blocks has on live, caught-up nodes.
    pub fragments: u32,
    /// That is under nine, and leaves out disks that work and have yet to be counted.
    #[serde(default)]
    pub fragments_unknown: bool,
    pub blocks: u64,
    pub compressed_bytes: u64,
    /// The supernode still uses containers that it inherited in a split.
    pub splitting: bool,
    /// Slots that are being rebuilt or moved.
    pub moving_slots: u32,
    /// The level that its log has taken. `None` until its term is open.
    pub level: Option<Level>,
}
