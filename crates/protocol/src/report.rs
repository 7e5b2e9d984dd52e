//! What nodes say of themselves and of the supernodes that they lead. All of it is a hint, and may be stale.

use gridvault_api::{RegistryFault, Ungoverned, Usage};
use gridvault_block::Epoch;
use serde::{Deserialize, Serialize};

use crate::{
    QUORUM, SLOTS,
    lineage::Acceptor,
    map::{DiskId, GridId, Holder, Map, Membership, Mount, NodeId, NodeInfo, Term},
    prefix::Prefix,
    served::Served,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub info: NodeInfo,
    /// The grid and the version of the newest map that it has, if any.
    pub map: Option<(GridId, u64)>,
    pub governance: Governance,
    /// Those that it could open.
    pub disks: Vec<DiskReport>,
    pub leading: Vec<ChainReport>,
    /// The epoch of the oldest receipt that a backup has lately said it holds, through this gateway.
    pub oldest_receipt: Option<Epoch>,
    /// The coordinator that has probed it lately.
    pub coordinator: Option<String>,
    /// It has not yet asked, under its present map, which of its files it may delete.
    pub sweep_due: bool,
    pub usage: Usage,
    pub served: Served,
    /// Nodes that it is waiting for, and that answer not even a ping.
    pub unreached: Vec<NodeId>,
    /// Of the nodes that a probe has asked about.
    pub testimony: Vec<Testimony>,
}

/// Which coordinators a node would follow, and what they have told it (R8).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Governance {
    pub acceptor: Acceptor,
    /// Some disk has saved a map of the same generation, so a restart would not free the node to follow another.
    pub is_bound: bool,
    /// What a coordinator has just answered to its registration, if that one cannot govern it.
    pub ungoverned: Option<Ungoverned>,
}

/// What one node knows of another's life, from the calls that it makes anyway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    pub of: NodeId,
    /// Since it last answered any call, if it ever has.
    pub heard_ms_ago: Option<u32>,
    /// For how long calls have been waiting on it with no answer to any of them.
    pub awaited_ms: u32,
}

impl NodeReport {
    /// Another process may have been given a dead node's address.
    pub fn is_from(&self, node: NodeId, map: &Map) -> bool {
        let member = map.nodes.get(&node).filter(|member| member.membership != Membership::Forgotten);
        member.is_some_and(|member| member.info.name == self.info.name)
            && self.map.is_none_or(|(grid, _)| grid == map.grid)
    }

    /// R8: why the node would take neither `map` nor any that follows it.
    pub fn objection(&self, map: &Map) -> Option<RegistryFault> {
        match self.map {
            Some((grid, _)) if grid != map.grid => Some(RegistryFault::OtherGrid),
            _ => self.governance.acceptor.objection(map),
        }
    }

    /// Whether anything but sizes and counters has changed.
    pub fn is_news_since(&self, before: &Self) -> bool {
        let disk = |disk: &DiskReport| (disk.id, disk.mount, disk.full, disk.failed);
        let same_chain = |(now, before): (&ChainReport, &ChainReport)| {
            let progress = |it: &ChainReport| it.contents.map(|it| (it.epoch, it.inherited_bytes > 0));
            let membership = |it: &ChainReport| (it.prefix, it.term, it.condition, it.isolated, progress(it));
            (membership(now), &now.laggards, &now.stragglers, &now.survey)
                == (membership(before), &before.laggards, &before.stragglers, &before.survey)
        };
        (&self.info, self.map, self.leading.len()) != (&before.info, before.map, before.leading.len())
            || self.governance != before.governance
            || self.unreached != before.unreached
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
    /// Only its reserve is left: its supernodes refuse new blocks, but take every other record.
    pub full: bool,
    /// A write or a sync has failed. It may still be read, but promises nothing under this mount.
    pub failed: bool,
}

/// From a supernode's leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChainReport {
    pub prefix: Prefix,
    pub term: Term,
    pub condition: Condition,
    /// Slots that have kept a batch, or the term's opening, waiting long after 9 others answered.
    pub laggards: Vec<u8>,
    /// Slots that answer, but far later than the others, batch after batch.
    pub stragglers: Vec<u8>,
    /// Fewer than 9 peers have answered for a long time: the fault may be the leader's.
    pub isolated: bool,
    /// `None` until the leader has loaded the supernode's state.
    pub contents: Option<Contents>,
    /// `None` until the leader has compared, in this term, what its peers hold with what they should.
    pub survey: Option<Survey>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Not all 12 peers have taken the term's first batch. Lookups are answered if 9 confirm the term (R7).
    #[default]
    Opening,
    Open,
    /// It has been fenced, or a peer or the leader has lost its place. Only a new term helps.
    Broken,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    pub epoch: Epoch,
    /// The round result of `epoch`'s round is complete and durable.
    pub has_round_result: bool,
    pub blocks: u64,
    pub compressed_bytes: u64,
    /// The blocks' entries and children. Like the roots, they are not coded: each peer has all of them.
    pub index_bytes: u64,
    pub root_bytes: u64,
    /// The part of `root_bytes` that is under the largest key.
    pub largest_key_bytes: u64,
    pub logical_bytes: u64,
    pub condemned_bytes: u64,
    pub garbage_bytes: u64,
    /// In containers from before a split, before erasure coding.
    pub inherited_bytes: u64,
}

impl Contents {
    /// What one slot takes on a disk.
    pub fn slot_bytes(&self) -> u64 {
        (self.compressed_bytes / QUORUM as u64).saturating_add(self.index_bytes).saturating_add(self.root_bytes)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// Each different way in which containers are spread.
    pub spreads: Vec<Spread>,
    /// Slots whose owners had not joined the term when they were asked. They may have joined since, or have the log
    /// from the term before, so this does not show that anything is missing.
    pub unjoined: Vec<u8>,
    /// For each slot, whether its owner has joined the term and holds, checked, all that it should.
    pub caught_up: [bool; SLOTS],
    /// Slots whose homes did not answer the leader. To hand one of those back would only stall the chain again.
    pub unreached_homes: Vec<u8>,
    /// It still used inherited containers. Once this is false, their holders have been told to sweep.
    pub inherits: bool,
    /// Fragments that owners lack.
    pub pending_bytes: u64,
    /// Blocks that a backup may need, with fewer than 9 fragments in this leader's reach. R10 goes by this.
    pub lost_blocks: u64,
    /// Those of them that may only be cut off from it. Nothing but a status goes by this.
    pub doubts: Vec<Doubt>,
    /// Blocks of a term's last batch that have been looked at, and cannot be read. R10 goes by this too.
    pub unconfirmed_blocks: u64,
    /// Disks that the map does not name, and that have fragments of damaged blocks, each with their slot (R20).
    pub strays: Vec<(u8, Holder)>,
    /// Holders that have not told the leader what they have, each with its slot.
    pub unheard: Vec<(u8, Holder)>,
    /// Blocks adopted at the end of a term, or fragments that a reader found bad, are still to be looked at.
    pub mending: bool,
    /// Some block of a term's last batch may have been acknowledged, though nobody has yet been able to tell.
    pub undecided: bool,
    /// Compaction or regrouping is due or under way, or its sources are still to be deleted.
    pub rewriting: bool,
    /// The last [`crate::map::Collection::ordered`] for which compaction has finished and the space is free.
    pub compacted: Epoch,
    /// The last scrub pass that is complete.
    pub scrubbed: u64,
}

impl Survey {
    /// R10: whether some block cannot be read that a client may have been told is stored.
    pub fn suspects_a_loss(&self) -> bool {
        self.lost_blocks > 0 || self.unconfirmed_blocks > 0
    }
}

/// Blocks that count as lost, and that may not be if the holders of enough of these slots are alive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    pub blocks: u64,
    pub slots_needed: usize,
    pub unheard: Vec<(u8, Holder)>,
}

/// Who holds the fragments of some containers. A slot is `None` if nobody in reach does.
pub type Spread = [Option<(Holder, Mount)>; SLOTS];
