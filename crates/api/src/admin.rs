use std::collections::BTreeMap;

use async_trait::async_trait;
use gridvault_block::{Domain, Epoch};
use serde::{Deserialize, Serialize};

use crate::{AuditEvent, AuditEventId, Issued, NewToken, Planned, Result, Serial, Status, Token};

/// What an operator may ask.
#[async_trait]
pub trait AdminApi: Send + Sync + 'static {
    /// Asks every node afresh. Needs no coordinator.
    ///
    /// A gateway that [may be cut off](Status::may_be_cut_off) refuses, retryably. After a disaster, all of them do.
    async fn status(&self) -> Result<Status>;

    /// The same without that refusal, for a caller that compares what several gateways see.
    async fn view(&self) -> Result<Status> {
        self.status().await
    }

    /// Returns once the order is in the map. The grid then carries it out, whatever fails in the meantime.
    async fn execute(&self, command: AdminCommand) -> Result<AdminReply>;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminCommand {
    /// Collect and compact all that has been deleted so far.
    Collect {
        audit: bool,
    },
    /// Check every fragment, and mend those that are rotten.
    Scrub,
    /// Move everything off a live node.
    Drain {
        node: String,
    },
    /// Give up a dead node, or the missing disks of a live one. Nothing is deleted, and the disks may still come back.
    Forget {
        node: String,
        /// Without this, the order is refused if the nodes that are up have under 9 fragments of some block.
        #[serde(default)]
        accept_data_loss: bool,
    },
    /// How fast each node may do background work.
    SetBudget {
        bytes_per_second: u64,
    },
    /// Changes nothing: says what would move if `add` typical nodes joined and those in `drain` left.
    Preview {
        add: u32,
        drain: Vec<String>,
    },
    CreateToken(NewToken),
    /// With a `serial`, the name is only for the log, and no supernode has to answer.
    RevokeToken {
        name: String,
        serial: Option<Serial>,
    },
    ListTokens,
    /// One page of the log of deletions and administrative acts. An empty one is the last.
    ReadLog {
        after: AuditEventId,
    },
    /// The name and number of each domain that the caller can see. The one order that any reader may give.
    ListDomains,
}

/// Says, from a later status, whether an order has been carried out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminReply {
    Done,
    Collected { epoch: Epoch },
    Scrubbed { pass: u64 },
    Drained { node: String },
    Forgotten(ForgetCost),
    Previewed(Preview),
    Token(Token),
    Tokens(Vec<Issued>),
    AuditEvents(Vec<AuditEvent>),
    Domains(BTreeMap<String, Domain>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    pub planned: Planned,
    /// How full the fullest disk would be afterwards.
    pub fullest_percent: u32,
    /// Slots that would be left on draining nodes, for want of a place.
    pub stranded_slots: u32,
}

/// What it costs to give some disks up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForgetCost {
    /// The supernodes that still count on those disks.
    pub supernodes: u32,
    /// Those of them that have blocks with under 9 fragments on the disks that are up.
    pub unreadable_supernodes: u32,
    /// The fewest fragments that any of their blocks has on the disks that are up.
    pub fewest_fragments: u32,
}

impl AdminReply {
    pub fn is_done(&self, status: &Status) -> bool {
        match self {
            Self::Done
            | Self::Forgotten(_)
            | Self::Previewed(_)
            | Self::Token(_)
            | Self::Tokens(_)
            | Self::AuditEvents(_) => true,
            Self::Domains(_) => true,
            Self::Collected { epoch } => status.collection.compacted >= *epoch,
            Self::Scrubbed { pass } => status.scrubbed >= *pass,
            Self::Drained { node } => status.nodes.iter().all(|other| other.name != *node || other.drained),
        }
    }
}
