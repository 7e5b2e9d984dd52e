//! What the coordinator tells every node with each probe: news that is good only while it is fresh.

use std::{fmt, time::Duration};

use gridvault_api::Crowding;
use serde::{Deserialize, Serialize};

use crate::{
    MAJORITY, QUORUM, SLOTS,
    map::{Holder, Map, Membership, NodeId, Supernode},
    placement::{Ending, HealthView},
    region::Region,
};

/// Its size is bounded, however large the grid. The default is what a node assumes when it hears no coordinator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    /// The longest that any stand-in may still wait for the disk that it replaced.
    pub rebuild_in: Option<Duration>,
    pub outage: Option<Outage>,
    /// Covers the supernodes that have fewer than nine peers. Backups go round them.
    pub down: Region,
    /// Covers the supernodes that may have lost blocks. While there are any, gateways give hits by roll calls.
    pub suspected: Region,
    /// Some supernode has lost a list of leaves, which a backup could write again.
    pub lacks_lists: bool,
    /// Changes whenever the coordinator's verdicts on the domains' usage do. `None` while it has none.
    pub verdicts: Option<u64>,
    pub crowding: Option<Crowding>,
    /// Some nodes that have just been late with a heartbeat. Clients had better use other gateways.
    pub late: Vec<NodeId>,
}

impl Bulletin {
    pub fn lacks_lists(map: &Map, health_view: &HealthView) -> bool {
        map.supernodes.values().any(|it| health_view.survey(it).is_some_and(|survey| survey.lost_lists > 0))
    }

    /// Owners that have been given up do not count against a supernode, since its term is about to end. A backup had better
    /// wait for that, and heal what they took with them.
    pub fn down(map: &Map, health_view: &HealthView) -> Region {
        let is_down = |supernode: &&Supernode| {
            let up = peers_up(supernode, health_view);
            up < MAJORITY || (up < QUORUM && up + Ending::of(map, supernode).forgotten < QUORUM)
        };
        Region::around(map.supernodes.values().filter(is_down).map(|supernode| supernode.prefix))
    }
}

pub(super) fn peers_up(supernode: &Supernode, health_view: &HealthView) -> usize {
    supernode.slots.iter().filter(|slot| health_view.may_be_read(slot.owner)).count()
}

/// So few nodes work that failover cannot help, and some requests must fail until an operator acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// Nodes that do not answer.
    down: u32,
    /// Nodes that answer, but have a disk that is missing or has failed.
    short_of_disks: u32,
    /// Nodes that answer and have a working disk.
    working: u32,
    nodes: u32,
    standstill: Option<Standstill>,
}

/// Why a supernode waits for certain disks, and no others will do (R5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Standstill {
    /// Some of its disks have been given up, and under 7 are up.
    NoMajority,
    /// All its disks that answer lack a batch that was acknowledged.
    OldCopies,
}

impl Outage {
    /// `has_old_copies`: some term cannot end, because its disks lack a batch that was acknowledged.
    pub fn of(map: &Map, health_view: &HealthView, has_old_copies: bool) -> Option<Self> {
        let members = || map.nodes.iter().filter(|(_, member)| member.membership != Membership::Forgotten);
        let up = || members().filter(|(node, _)| health_view.is_up(**node));
        let short_of_disks = up().filter(|&(&node, member)| {
            member.disks.is_empty()
                || member.disks.keys().any(|&disk| health_view.disk(Holder { node, disk }).is_none())
        });
        let working = health_view.working_nodes().len();
        let is_outage =
            working < SLOTS || map.supernodes.values().any(|supernode| peers_up(supernode, health_view) < QUORUM);
        let lacks_majority = |it: &Supernode| peers_up(it, health_view) < MAJORITY && Ending::of(map, it).forgotten > 0;
        let standstill = match has_old_copies {
            true => Some(Standstill::OldCopies),
            false => map.supernodes.values().any(lacks_majority).then_some(Standstill::NoMajority),
        };
        (is_outage || has_old_copies).then(|| Self {
            down: (members().count() - up().count()) as u32,
            short_of_disks: short_of_disks.count() as u32,
            working: working as u32,
            nodes: members().count() as u32,
            standstill,
        })
    }

    /// The cause and the cure, if some supernode waits for certain disks.
    pub fn standstill(&self) -> Option<String> {
        self.standstill.map(|_| self.to_string())
    }

    /// What to tell a client whose read has failed. `None` if so few nodes are affected that this cannot be the cause.
    pub fn for_readers(&self) -> Option<String> {
        if self.standstill.is_some() {
            return self.standstill();
        }
        let (affected, nodes) = (self.down + self.short_of_disks, self.nodes);
        let or_disks = if self.short_of_disks > 0 { " or have missing or failed disks" } else { "" };
        (affected as usize > SLOTS - QUORUM).then(|| {
            format!(
                "{affected} of {nodes} nodes are down{or_disks}, and reading needs {QUORUM} of a supernode's {SLOTS} \
                 peers; bring back what is lacking (`gridvault status` lists it)"
            )
        })
    }
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { down, short_of_disks, working, nodes, standstill } = *self;
        if let Some(standstill) = standstill {
            let cause = match standstill {
                Standstill::NoMajority => {
                    "under 7 of a supernode's 12 disks are up, and it needs 7 however many have been given up; bring \
                     them back, in any node"
                }
                Standstill::OldCopies => {
                    "a supernode's disks lack writes that it has acknowledged, so they are old copies, or have lost \
                     what they had synced; put the originals back"
                }
            };
            return write!(f, "{cause}. If those are gone for good, see `gridvault supernode abandon --help`");
        }
        if (nodes as usize) < SLOTS {
            return write!(f, "the grid has {nodes} nodes, and writing needs {SLOTS}; add nodes");
        }
        if down > 0 || short_of_disks == 0 {
            write!(f, "{down} of {nodes} nodes {} down, ", if down == 1 { "is" } else { "are" })?;
        }
        if short_of_disks > 0 {
            let have = if short_of_disks == 1 { "has" } else { "have" };
            write!(f, "{short_of_disks} of {nodes} nodes {have} missing or failed disks, ")?;
        }
        match (working as usize) < SLOTS {
            true => write!(f, "and writing needs {SLOTS} that are up")?,
            false => write!(f, "and some supernode has fewer than {QUORUM} of its {SLOTS} peers")?,
        }
        match short_of_disks {
            0 => write!(f, "; start what is down (`gridvault status` lists it)"),
            _ => write!(f, "; bring back what is lacking (`gridvault status` lists it)"),
        }
    }
}
