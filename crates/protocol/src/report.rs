//! Heartbeat reports: what a node says about itself, its disks and the supernodes that it leads.
//!
//! The coordinator bases failover and placement on these reports. Everything in them may be stale.

use std::{fmt, time::Duration};

use gridvault_api::{FailedFolder, Level, Parity, Program, RegistryFault, Serial, Ungoverned, Usage};
use gridvault_block::Epoch;
use serde::{Deserialize, Serialize};

use crate::{
    QUORUM, SLOTS,
    clock::ClockReading,
    health::{Unnoted, Unswept},
    lineage::{Acceptor, MapId},
    manifest::ContainerId,
    map::{DiskId, GridId, Holder, Map, Membership, Mount, NodeId, NodeInfo, Position, Term},
    prefix::Prefix,
    served::Served,
    usage::{fragment_bytes, weakest_parity},
};

/// A node's answer to the coordinator's probe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub info: NodeInfo,
    pub program: Program,
    /// The node's grid, if it has one, and the version of its newest map. That is 0 if its disks have lost their maps.
    pub map: Option<(GridId, u64)>,
    pub governance: Governance,
    pub clock: ClockReading,
    /// The disks that the node could open.
    pub disks: Vec<DiskReport>,
    pub failed_folders: Vec<FailedFolder>,
    /// See [`gridvault_api::NodeStatus::slow_folders`].
    pub slow_folders: Vec<String>,
    /// What no erasure touches: see [`gridvault_api::NodeStatus::kept_files`] and [`KeptByBackup`].
    pub kept_files: Vec<String>,
    pub leading: Vec<ChainReport>,
    /// Terms that are being handed over, and had broken before that. Only a rescue can end them.
    pub unclosable: Vec<(Prefix, Term)>,
    /// The epoch of the oldest receipt that a running backup has recently reported through this node's gateway.
    pub oldest_receipt: Option<Epoch>,
    /// The name of the coordinator that has recently probed the node.
    pub coordinator: Option<String>,
    /// The node has not yet asked the leaders, under its current map, which of its files it may delete.
    pub sweep_due: bool,
    pub usage: Usage,
    pub served: Served,
    /// The nodes that are late with this node's pings, and the suspects that answer them.
    pub pinged: Vec<Pinged>,
    /// The failed reads that the coordinator is to note in the map (R10).
    pub unnoted: Unnoted,
    pub unswept: Vec<Unswept>,
}

/// A backup that has kept its receipts, and so perhaps deleted blocks, from an epoch of this [erasure](Map::erasure) to the
/// next. It is sent as text among [`NodeReport::kept_files`], so that it fails an erasure at any level, and by any release.
pub struct KeptByBackup {
    pub token: Serial,
    pub erasure: Epoch,
}

impl KeptByBackup {
    const PREFIX: &str = "the base of a backup by token ";
    const INFIX: &str = " in erasure ";

    pub fn parse(text: &str) -> Option<Self> {
        let (token, erasure) = text.strip_prefix(Self::PREFIX)?.split_once(Self::INFIX)?;
        Some(Self { token: Serial(token.parse().ok()?), erasure: Epoch(erasure.parse().ok()?) })
    }
}

impl fmt::Display for KeptByBackup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}{}{}", Self::PREFIX, self.token.0, Self::INFIX, self.erasure.0)
    }
}

/// Which coordinators' maps a node would accept (R8), and whether it has been told that none can govern it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Governance {
    pub acceptor: Acceptor,
    /// The level of the node's map, which a program may need to know though it could not decode that map.
    pub level: Option<Level>,
    /// The newest map that one of its disks has saved. Even after a restart, the node follows no rival of its author.
    pub saved: MapId,
    /// Set if a coordinator has just answered the node's registration by saying that it cannot govern the node.
    pub ungoverned: Option<Ungoverned>,
    /// A coordinator probes the node, but has not answered the node's own calls for some seconds.
    pub cannot_call: bool,
}

/// Another node that a node is pinging.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pinged {
    pub node: NodeId,
    /// For how long it has answered neither pings nor anything else.
    pub silence: Duration,
}

impl NodeReport {
    pub fn has_a_map(&self) -> bool {
        self.map.is_some_and(|(_, version)| version > 0)
    }

    /// Whether this report really comes from `node`. Another process may have taken over a dead node's address, and
    /// so may a program that the grid's level has left behind.
    pub fn is_from(&self, node: NodeId, map: &Map) -> bool {
        let member = map.nodes.get(&node).filter(|member| member.membership != Membership::Forgotten);
        member.is_some_and(|member| member.info.name == self.info.name)
            && self.map.is_none_or(|(grid, _)| grid == map.grid)
            && self.program.speaks(map.level)
    }

    /// Why the node would reject `map` and every map that follows from it, if it would (R8).
    pub fn objection(&self, map: &Map) -> Option<RegistryFault> {
        match self.map {
            Some((grid, _)) if grid != map.grid => Some(RegistryFault::OtherGrid),
            _ => self.governance.acceptor.objection(map),
        }
    }

    /// Whether anything but sizes and counters has changed.
    pub fn is_news_since(&self, before: &Self) -> bool {
        let disk = |disk: &DiskReport| {
            (
                disk.id,
                disk.mount,
                disk.full,
                disk.failed,
                disk.timing.stalled_for.as_secs(),
                disk.timing.answers_no_read,
            )
        };
        let same_chain = |(now, before): (&ChainReport, &ChainReport)| {
            let progress = |it: &ChainReport| it.contents.map(|it| (it.epoch, it.inherited_bytes > 0));
            let membership = |it: &ChainReport| (it.prefix, it.term, it.condition, progress(it));
            // An empty supernode has no spreads. That it has got its first blocks, and holds them whole, is a change of size.
            let has_only_grown = |(now, before): (&Survey, &Survey)| {
                now.caught_up == [true; SLOTS] && Survey { spreads: Vec::new(), ..now.clone() } == *before
            };
            (membership(now), &now.awaited) == (membership(before), &before.awaited)
                && (now.survey == before.survey
                    || now.survey.as_ref().zip(before.survey.as_ref()).is_some_and(has_only_grown))
        };
        (&self.info, self.map, self.leading.len()) != (&before.info, before.map, before.leading.len())
            || self.governance != before.governance
            || self.unclosable != before.unclosable
            || self.pinged != before.pinged
            || self.unnoted != before.unnoted
            || !self.disks.iter().map(disk).eq(before.disks.iter().map(disk))
            || !self.leading.iter().zip(&before.leading).all(same_chain)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    pub id: DiskId,
    pub mount: Mount,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// What the disk keeps free for further copies of its metadata.
    pub headroom_bytes: u64,
    /// What `used_bytes` may grow to before the disk is full, with its file system's other files as they are now.
    pub limit_bytes: u64,
    /// Only the disk's reserve is left. Its supernodes refuse new blocks, but accept every other record.
    pub full: bool,
    /// A write or a sync has failed. The disk may still be read, but acknowledges nothing more under this mount.
    pub failed: bool,
    /// It has failed only because its node ran short of space or the like. It serves reads, and is about to be mounted again.
    pub remounting: bool,
    /// It can only be read, and the map does not have it in this node. So it goes by a made-up id, to offer its fragments
    /// of lost blocks (R20).
    pub is_alias: bool,
    pub timing: Timing,
}

/// How quickly a disk works. See [`crate::detector::DiskMeter`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The recent service time for one sync or one MiB, which a few outliers do not raise. A disk is judged by this,
    /// and by other disks' plain `mean`, which rises first when all disks slow down.
    pub typical: Duration,
    pub mean: Duration,
    /// The typical time of a whole commit, whatever its size, without its time in the queue.
    pub commit: Duration,
    /// The longest that a recent commit took, with its time in the queue.
    pub delay: Duration,
    /// For how long commits have been waiting while the disk completed nothing, or a read has hung.
    pub stalled_for: Duration,
    /// The service time of one read, if reads are slow, and otherwise zero. See [`crate::detector::ReadMeter`].
    pub read: Duration,
    /// Every read of the device's last check has failed. It may take writes all the same.
    pub answers_no_read: bool,
    /// For how long the test read that is under way has gone unanswered, whatever may excuse that.
    pub tested_for: Duration,
}

/// A leader's report on its supernode.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChainReport {
    pub prefix: Prefix,
    pub term: Term,
    pub condition: Condition,
    /// The last batch that the leader has acknowledged. The default until the term is open.
    pub acknowledged: Position,
    /// With the term, the [edition](crate::names::Edition) of the supernode's names.
    pub name_changes: u64,
    /// The last epoch in which this leader has applied the domains' retention policies.
    pub retained: Epoch,
    /// See [`crate::state::Trails::are_behind`].
    pub owes_steps: bool,
    /// The level that the log has taken. `None` until the term is open.
    pub level: Option<Level>,
    /// Slots that have kept a batch, or the term's opening, waiting for over a second with no sign of progress; each
    /// with that time.
    pub awaited: Vec<(u8, Duration)>,
    /// `None` until the leader has loaded the supernode's state.
    pub contents: Option<Contents>,
    /// `None` until the leader has compared, in this term, what its peers hold with what they should.
    pub survey: Option<Survey>,
}

/// Whether a term can take writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Not all 12 peers have taken the term's first batch. Lookups are answered if 9 confirm the term (R7).
    #[default]
    Opening,
    Open,
    /// The term has been fenced, or a peer or the leader has dropped out of it. Only a new term restores writes.
    Broken,
    /// It is broken, and the owners of some slots have refused to join it. There is a bit for each slot.
    Refused(u16),
}

/// A supernode's epoch and sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    pub epoch: Epoch,
    /// The result of `epoch`'s garbage collection round is complete and durable.
    pub has_round_result: bool,
    pub blocks: u64,
    pub compressed_bytes: u64,
    /// The part of those that is coded 8+4.
    pub parity_four_bytes: u64,
    /// The size of the blocks' entries and children. Like roots, these are replicated to every peer, not erasure-coded.
    pub index_bytes: u64,
    pub root_bytes: u64,
    /// The part of `root_bytes` that is under the largest key.
    pub largest_key_bytes: u64,
    pub logical_bytes: u64,
    pub condemned_bytes: u64,
    pub garbage_bytes: u64,
    /// Live data that has yet to leave the containers from before a split, measured before erasure coding.
    pub inherited_bytes: u64,
}

impl Contents {
    /// The least parity of any block that has data.
    pub fn weakest_parity(&self) -> Option<Parity> {
        weakest_parity(self.compressed_bytes, self.parity_four_bytes)
    }

    fn fragment_bytes(&self) -> u64 {
        fragment_bytes(self.compressed_bytes, self.parity_four_bytes)
    }

    /// What one slot takes on a disk.
    pub fn slot_bytes(&self) -> u64 {
        self.fragment_bytes().saturating_add(self.index_bytes).saturating_add(self.root_bytes)
    }

    /// How much nearer to full one slot brings a disk. Garbage is moved too, and metadata needs its headroom.
    pub fn slot_footprint(&self) -> u64 {
        let data_bytes = self.fragment_bytes().saturating_add(self.garbage_bytes / QUORUM as u64);
        data_bytes.saturating_add(self.headroom() / 2).saturating_add(self.headroom())
    }

    /// A disk keeps room for two more copies of the metadata: a new checkpoint, and a round's result. With its
    /// log and what is stale, a copy takes up to half as much again as the live metadata.
    pub fn headroom(&self) -> u64 {
        self.index_bytes.saturating_add(self.root_bytes).saturating_mul(3)
    }
}

/// The summary of a leader's survey: how much redundancy the supernode has, and what repair is outstanding. See
/// [`crate::survey`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// Each distinct set of working disks that holds some container.
    pub spreads: Vec<Spread>,
    /// Likewise for the blocks of a term's last batch, while they are unconfirmed and can be read. They count in the
    /// margin, but may never have been acknowledged, and so raise no alarm.
    pub unconfirmed_spreads: Vec<Spread>,
    /// Slots whose owners had not joined the term when they were asked. They may have joined since, or have the log
    /// from the term before, so this does not show that anything is missing.
    pub unjoined: Vec<u8>,
    /// Slots whose owners have files that must be verified before they count (R8). The spreads include those files.
    pub unverified: Vec<u8>,
    /// Previous owners that the spreads include for a file that must be verified before it counts (R8).
    /// Also any holder whose rot has been found since the survey.
    pub doubted: Vec<(u8, Holder)>,
    /// For each slot, whether its owner has joined the term and holds, checked, all that it should.
    pub caught_up: [bool; SLOTS],
    /// Slots whose absent owners did not answer the leader. Handing such a slot back would only stall writes again.
    pub unreached_absent_owners: Vec<u8>,
    /// The supernode still had blocks to rewrite from containers of before a split. Once this is false, their holders
    /// have been told to sweep. Blocks that are damaged or out of reach stay where they are.
    pub inherits: bool,
    /// A checkpoint is due, and this term has not yet written one.
    pub awaits_checkpoint: bool,
    /// The open container is due to be checked or repaired, and cannot be closed because an owner does not answer. The
    /// end of the term would close it too.
    pub awaits_close: bool,
    /// The size of the fragments that the owners still lack.
    pub pending_bytes: u64,
    /// Blocks that a backup may need, and of which this leader can reach too few fragments. Any such block sets
    /// [`Map::loss_suspected`] (R10).
    pub lost_blocks: u64,
    /// Lists of leaves that are recorded as lost. They raise no alarm, but their containers stay as they are (R20).
    pub lost_lists: u64,
    /// Blocks that have enough fragments only with those on failed disks. These set `loss_suspected` too.
    pub endangered_blocks: u64,
    /// Those of the lost blocks that may only be cut off from this leader, or that are [harmless](PossibleLoss::harmless).
    pub possible_losses: Vec<PossibleLoss>,
    /// Blocks of a term's last batch that have been checked, and cannot be read. These set `loss_suspected` too.
    pub unconfirmed_blocks: u64,
    /// Disks that the map does not name, and that have fragments of damaged blocks, each with their slot (R20).
    pub strays: Vec<(u8, Holder)>,
    /// While blocks are lost, previous owners stay in the map and keep their files (R20). These are the ones that have
    /// no fragment of which the slot's owner lacks a verified copy, so that their moves are over.
    pub superseded: Vec<(u8, Holder)>,
    /// Holders that have not told the leader what they have, each with its slot.
    pub unheard: Vec<(u8, Holder)>,
    /// Holders that had failed, and still answered reads. The spreads leave out what they have.
    pub read_only: Vec<(u8, Holder)>,
    /// Repair has yet to check the blocks of a term's last batch, or fragments that a reader found corrupt.
    pub check_pending: bool,
    /// Some block of a term's last batch may have been acknowledged, though nobody has yet been able to tell.
    pub undecided: bool,
    /// Too few disks have shown files with some term's last batch. Used only for the margin.
    pub has_short_batch: bool,
    /// A read has failed in some container, and repair has yet to check it (R10).
    pub has_quarantine: bool,
    /// The notes of [`Map::failed_reads`] that may leave the map.
    pub cleared: Vec<(ContainerId, u64)>,
    /// Compaction is due or under way, or its sources are still to be deleted.
    pub rewriting: bool,
    /// Some repair or rewrite does not fit on its owners, and no rewrite of this supernode is about to change that.
    pub lacks_room: bool,
    /// The compressed size of the undamaged blocks that have yet to get their domain's parity.
    pub unconverted_bytes: u64,
    /// Those all wait for room.
    pub conversion_lacks_room: bool,
    /// The latest `gridvault gc` (see [`crate::map::Collection`]) for which compaction has finished and freed the
    /// space.
    pub compacted: Epoch,
    /// The last scrub pass that is complete.
    pub scrubbed: u64,
    /// What each node has yet to read in a pass for which an operator is waiting.
    pub unscrubbed_bytes: Vec<(NodeId, u64)>,
}

impl Survey {
    /// How many disks of one of its spreads are needed, in a supernode whose blocks need `at_most` so many. A spread of
    /// eight that has left no block short stands only for 8+4 blocks.
    pub(crate) fn needed_of(&self, spread: &Spread, at_most: usize) -> usize {
        let eight = Parity::Four.data_fragments();
        if spread.iter().flatten().count() == eight && !self.is_short_of_fragments() { eight } else { at_most }
    }

    /// R10: whether some block cannot be read that a client may have been told is stored.
    pub fn suspects_a_loss(&self) -> bool {
        self.is_short_of_fragments() || self.unconfirmed_blocks > 0
    }

    /// Whether some block that a backup may need has too few fragments on working disks.
    pub fn is_short_of_fragments(&self) -> bool {
        self.lost_blocks > 0 || self.endangered_blocks > 0
    }
}

/// Blocks that count as lost, but that are readable if the `unheard` holders of `slots_needed` slots are alive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PossibleLoss {
    pub blocks: u64,
    pub slots_needed: usize,
    pub unheard: Vec<(u8, Holder)>,
}

impl PossibleLoss {
    /// More slots than could ever be alive, so a release that does not know this meaning takes the blocks for lost.
    const HARMLESS: usize = 255;

    /// Blocks that cost no backup as long as these holders can be read: they are readable though their stripe is broken,
    /// or no root needs them. Only the status tells them apart, and all else treats them as lost.
    pub(crate) fn harmless(blocks: u64, while_alive: Vec<(u8, Holder)>) -> Self {
        Self { blocks, slots_needed: Self::HARMLESS, unheard: while_alive }
    }

    pub(crate) fn is_harmless(&self, is_alive: impl Fn(Holder) -> bool) -> bool {
        self.slots_needed == Self::HARMLESS && self.unheard.iter().all(|(_, holder)| is_alive(*holder))
    }
}

/// For each slot, the disk that holds a container's fragments, or `None` if no disk in reach does.
pub type Spread = [Option<(Holder, Mount)>; SLOTS];
