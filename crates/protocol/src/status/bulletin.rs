//! What the coordinator tells every node with each probe, so that a gateway can explain a failure or a wait.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    QUORUM, SLOTS,
    map::{Map, Standing, Supernode},
    steering::Outlook,
};

/// Only messages and the status use it. Its size does not grow with the grid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    /// The longest that any stand-in may still wait for the disk that it replaced.
    pub rebuild_in: Option<Duration>,
    pub outage: Option<Outage>,
}

/// So few nodes work that failover cannot help, and some requests must fail until an operator acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// Nodes that do not answer, or have no working disk.
    down: u32,
    nodes: u32,
}

impl Outage {
    pub fn of(map: &Map, outlook: &Outlook) -> Option<Self> {
        let nodes = map.nodes.values().filter(|member| member.standing != Standing::Forgotten).count();
        let working = outlook.working_nodes().len();
        let peers_up = |it: &Supernode| it.slots.iter().filter(|slot| outlook.disk(slot.owner).is_some()).count();
        let is_outage = working < SLOTS || map.supernodes.values().any(|supernode| peers_up(supernode) < QUORUM);
        is_outage.then_some(Self { down: nodes.saturating_sub(working) as u32, nodes: nodes as u32 })
    }
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { down, nodes } = *self;
        if (nodes as usize) < SLOTS {
            return write!(f, "the grid has {nodes} nodes, and writing needs {SLOTS}; add nodes");
        }
        write!(f, "{down} of {nodes} nodes {} down, ", if down == 1 { "is" } else { "are" })?;
        match (nodes.saturating_sub(down) as usize) < SLOTS {
            true => write!(f, "and writing needs {SLOTS} that are up")?,
            false => write!(f, "and some supernode has fewer than {QUORUM} of its {SLOTS} peers")?,
        }
        write!(f, "; start what is down (`gridvault status` lists it)")
    }
}
