//! Messages about what domains hold: from leaders to the coordinator, and from there to the gateways.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridvault_api::UsageList;
use gridvault_block::Domain;
use gridvault_protocol::{
    map::{Leader, Position},
    usage::News,
};
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    140: ReadUsage => Vec<Option<UsageNews>>, on Background;
    141: AskUsage => Standing, on Background;
    142: AskVerdicts => (u64, Arc<Verdicts>), on Background;
}

/// The coordinator asks those of a node's leaders whose chains have moved, each with the position that it knows. A leader
/// whose term is not open gives no news.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadUsage(pub Vec<(Leader, Position)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageNews {
    pub news: News,
    /// From the supernode that keeps the tokens: up to two domains that have a client's token.
    pub tenants: BTreeSet<Domain>,
}

/// A gateway asks every coordinator. Standby coordinators answer `NotNow`. One that reaches none asks other nodes, which
/// pass the question on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskUsage {
    /// [`Domain::ANY`] for all.
    pub domain: Domain,
    /// Wait for the next heartbeats, and count all that was acknowledged before this request.
    pub exact: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub usage: UsageList,
    /// The room on all disks, if several domains share the grid.
    pub shared_capacity_bytes: Option<u64>,
}

/// A node asks every coordinator when its bulletin names other verdicts than it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskVerdicts;

/// What a gateway goes by while it cannot learn a domain's usage.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdicts {
    /// The domains that have used up their quotas, each with that quota.
    pub full: BTreeMap<Domain, u64>,
    /// The domain that gets no long locks.
    pub crowding: Option<Domain>,
}
