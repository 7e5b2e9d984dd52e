//! Messages about tokens, the audit log, and the clocks that retention locks rely on.

use std::collections::BTreeMap;

use gridvault_api::{AuditEvent, AuditEventId, Grant, Issued, NewToken, Serial};
use gridvault_block::Domain;
use gridvault_protocol::{
    clock::ClockReading,
    map::{GridId, Leader},
};
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    100: Issue => Grant, on Ask;
    101: ReadTokens => Vec<Issued>, on Ask;
    102: StoreAuditEvents => (), on Ask;
    103: ReadAuditEvents => Vec<AuditEvent>, on Ask;
    104: AwaitRevocation => (), on Background;
    105: ReadClock => ClockReading, on Append;
    106: ReadDomains => BTreeMap<String, Domain>, on Ask;
    107: ReadIdleDomains => Vec<Domain>, on Ask;
    108: FreeDomains => (), on Ask;
    109: NameDomain => (), on Ask;
    159: AwaitMap => (), on Background;
    183: Flush => (), on Background;
}

/// Creates a token. It is sent to the leader of the supernode that stores the tokens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Issue {
    pub leader: Leader,
    pub token: NewToken,
    pub audit_event: AuditEvent,
}

/// Lists tokens. It is sent to the leader of the supernode that stores the tokens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTokens {
    pub leader: Leader,
    /// `None` for all tokens.
    pub name: Option<String>,
}

/// Lists domains by name. It is sent to the leader of the supernode that stores the tokens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDomains {
    pub leader: Leader,
    /// The domain whose name is wanted, or [`Domain::ANY`] for all.
    pub readable: Domain,
}

/// Asks the leader of the supernode that stores the tokens for the domains whose tokens have all been revoked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadIdleDomains {
    pub leader: Leader,
}

/// Has that leader drop the names of these domains, which have no backups, unless they have a token again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FreeDomains {
    pub leader: Leader,
    pub domains: Vec<Domain>,
}

/// Has that leader name a domain that has no name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NameDomain {
    pub leader: Leader,
    pub name: String,
    pub domain: Domain,
    pub audit_event: AuditEvent,
}

/// Adds events to the audit log. It is sent to the leader of the supernode that stores the tokens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreAuditEvents {
    pub leader: Leader,
    pub audit_events: Vec<AuditEvent>,
}

/// Asks any leader for one page of its supernode's part of the audit log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAuditEvents {
    pub leader: Leader,
    pub after: AuditEventId,
}

/// Asks any node to reply once it has saved a map in which the token is revoked. It fails with `NotNow` if it has no
/// such map, and with `Disk` if it has one only in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitRevocation {
    pub grid: GridId,
    pub serial: Serial,
}

/// Asks any node to reply once it goes by a map of at least this version. It fails with `NotNow` if it gets none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitMap {
    pub grid: GridId,
    pub version: u64,
}

/// Asks a leader to reply once it has the map, and has finished the batches that it formed by older ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flush {
    pub leader: Leader,
    pub after: AwaitMap,
}

/// Asks any node for the time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadClock;
