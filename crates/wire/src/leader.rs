//! To a supernode's leader. Replies come in the order of what was asked.

use std::sync::Arc;

use gridvault_api::{Answer, Grant, Key, ListRequest, Listing, Pace, Root, RootRequest, Version};
use gridvault_block::{Address, Compressed, Domain, Epoch, Origin, Receipt};
use gridvault_protocol::{
    locate::Whereabouts,
    manifest::{ContainerId, Shape},
    map::{Holder, Leader, Mount, Term},
    prefix::Prefix,
};
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    40: Query => Vec<Option<Receipt>>, on Ask;
    41: Write => Vec<Receipt>, on Write;
    42: Renew => Vec<Receipt>, on Ask;
    43: Locate => Vec<Option<Located>>, on Ask;
    44: WriteRoot => Option<Root>, on Ask;
    45: LookUp => Option<Root>, on Ask;
    46: List => Listing, on Ask;
    47: Suspect => (), on Control;
    48: AskRelease => Release, on Background;
    49: Announce => Vec<Answer>, on Ask;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub leader: Leader,
    pub domain: Domain,
    pub addresses: Vec<Address>,
}

/// From a client that will write what is missing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announce(pub Query);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub leader: Leader,
    pub uploads: Vec<Upload>,
    pub pace: Pace,
}

/// A block whose children's receipts the gateway has found genuine. Their age is left for the chain to judge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    pub address: Address,
    pub shape: Shape,
    pub oldest_receipt: Option<Epoch>,
    pub compressed: Compressed,
    pub origin: Origin,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renew {
    pub leader: Leader,
    pub receipts: Vec<Receipt>,
}

/// `None` in the reply is final: it is given only once 9 peers have confirmed the term (R7).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Locate {
    pub leader: Leader,
    pub domain: Domain,
    pub addresses: Vec<Address>,
    /// Confirm the term in any case, because the caller is about to call a block lost.
    pub confirm: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    pub term: Term,
    pub whereabouts: Whereabouts,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteRoot {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub request: RootRequest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookUp {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub key: Key,
    pub version: Option<Version>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub request: ListRequest,
    /// The reply ends with the root that takes it to this many bytes.
    pub max_bytes: u32,
}

/// From a reader that got bad fragments from these slots' owners.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Suspect {
    pub leader: Leader,
    pub files: Vec<(ContainerId, u8)>,
}

/// A holder asks which of its files this supernode does not need (R11).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskRelease {
    pub leader: Leader,
    /// The term in the holder's map. A leader of any other refuses.
    pub term: Term,
    /// Of the holder's map. It asks again only when the map changes, so the answer must not come from an older one.
    pub map_version: u64,
    pub holder: Holder,
    pub mount: Mount,
    /// The chain that the files are kept under: the leader's, or an ancestor.
    pub chain: Prefix,
    /// Each container, with the slot whose fragments the file has.
    pub files: Vec<(ContainerId, u8)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub files: Vec<bool>,
    pub log: bool,
    /// Something is kept only until the leader has seen that the owners have it.
    pub ask_again: bool,
    /// Something is kept for a damaged block (R20). That may last hours, so the holder asks again with each new map.
    pub keeps_last_copies: bool,
}
