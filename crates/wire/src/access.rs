//! Tokens, the log of audit events, and the clocks that locks go by.

use std::collections::BTreeMap;

use gridvault_api::{AuditEvent, AuditEventId, Grant, Issued, NewToken, Serial};
use gridvault_block::Domain;
use gridvault_protocol::map::{GridId, Leader};
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    100: Issue => Grant, on Ask;
    101: ReadTokens => Vec<Issued>, on Ask;
    102: StoreAuditEvents => (), on Ask;
    103: ReadAuditEvents => Vec<AuditEvent>, on Ask;
    104: AwaitRevocation => (), on Background;
    105: ReadClock => u64, on Append;
    106: ReadDomains => BTreeMap<String, Domain>, on Ask;
}

/// To the leader of the supernode that keeps the tokens, as are the next three.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Issue {
    pub leader: Leader,
    pub token: NewToken,
    pub audit_event: AuditEvent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTokens {
    pub leader: Leader,
    /// `None` for all of them.
    pub name: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDomains {
    pub leader: Leader,
    /// The domain whose name is wanted, or [`Domain::ANY`] for all.
    pub readable: Domain,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreAuditEvents {
    pub leader: Leader,
    pub audit_events: Vec<AuditEvent>,
}

/// To any leader, for one page of its part of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAuditEvents {
    pub leader: Leader,
    pub after: AuditEventId,
}

/// To any node, which answers once it has a map in which the token is revoked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitRevocation {
    pub grid: GridId,
    pub serial: Serial,
}

/// To any node, for its time in milliseconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadClock;
