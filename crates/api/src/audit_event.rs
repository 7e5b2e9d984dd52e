//! The audit log, which records deletions, locks, holds and admin commands. `gridvault log` prints it.

use gridvault_block::Domain;
use serde::{Deserialize, Serialize};

use crate::{AdminCommand, Grant, Key, Serial, Version};

/// The most audit events in one page of the log.
pub const MAX_AUDIT_EVENTS: usize = 1000;

/// An audit event's unique id. The log is sorted by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AuditEventId {
    /// Milliseconds since 1970, by the clock of the node that took the request.
    pub time_ms: u64,
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEvent {
    pub id: AuditEventId,
    /// The name of the token that made the request. `serial` is that token's serial number.
    pub by: String,
    pub serial: Serial,
    pub act: Act,
}

impl AuditEvent {
    /// Has the event of a command say what has come of it, where the command alone does not.
    pub fn with_result(mut self, reply: &crate::AdminReply) -> Self {
        if let (Act::Ordered(AdminCommand::SetDomain { changes, .. }), crate::AdminReply::Merged(merged)) =
            (&mut self.act, reply)
        {
            changes.clone_from(merged);
        }
        self
    }

    /// The first level that can store the event.
    pub fn level(&self) -> crate::Level {
        if let Act::Ordered(command) = &self.act { command.level() } else { crate::Level::FIRST }
    }

    pub fn new(id: AuditEventId, by: &Grant, act: Act) -> Self {
        Self { id, by: by.name.clone(), serial: by.serial, act }
    }
}

/// What an audit event records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    /// Versions were deleted: `versions` of them, from `first` to `last`.
    Deleted { key: Key, domain: Domain, first: Version, last: Version, versions: u64, bytes: u64 },
    /// A deletion was refused, because this version is locked.
    Thwarted { key: Key, domain: Domain, version: Version },
    /// An existing version was locked, or its lock was extended.
    Locked { key: Key, domain: Domain, version: Version, until_ms: u64 },
    /// A version's hold has been set, changed or lifted.
    Held { key: Key, domain: Domain, version: Version, until_ms: u64 },
    /// An admin command was accepted.
    Ordered(AdminCommand),
    /// A version's annotation has been replaced.
    Annotated { key: Key, domain: Domain, version: Version },
    /// A supernode's log was full, and has lost this many events in all. The id and the token are those of the latest.
    Dropped { events: u64 },
    /// A deletion was refused, because of the token's role or prefix.
    Refused { key: Key, domain: Domain },
    /// An administrator has read data of a domain other than the default. The version is known if it was looked up first.
    Read { domain: Domain, key: Option<Key>, version: Option<Version> },
    /// The record of an S3 bucket has been written, with its versioning, Object Lock and lifecycle rules.
    Configured { key: Key, domain: Domain, version: Version },
}

impl Act {
    pub fn key(&self) -> Option<&Key> {
        match self {
            Self::Deleted { key, .. }
            | Self::Thwarted { key, .. }
            | Self::Locked { key, .. }
            | Self::Held { key, .. }
            | Self::Annotated { key, .. }
            | Self::Configured { key, .. }
            | Self::Refused { key, .. }
            | Self::Ordered(AdminCommand::DismissJob { key, .. }) => Some(key),
            Self::Read { key, .. } => key.as_ref(),
            Self::Ordered(_) | Self::Dropped { .. } => None,
        }
    }

    pub fn concerns(&self, domain: Domain) -> bool {
        match self {
            Self::Ordered(AdminCommand::Sites(crate::SiteCommand::SetDomains(all))) => {
                all.iter().any(|it| it.0 == domain)
            }
            Self::Ordered(AdminCommand::Sites(crate::SiteCommand::Follow(following))) => following.domain == domain,
            _ => self.domain() == Some(domain),
        }
    }

    /// The domain that the event concerns, if any.
    pub fn domain(&self) -> Option<Domain> {
        match self {
            Self::Deleted { domain, .. }
            | Self::Thwarted { domain, .. }
            | Self::Locked { domain, .. }
            | Self::Held { domain, .. }
            | Self::Annotated { domain, .. }
            | Self::Configured { domain, .. }
            | Self::Refused { domain, .. }
            | Self::Read { domain, .. }
            | Self::Ordered(AdminCommand::DismissJob { domain, .. }) => Some(*domain),
            Self::Ordered(AdminCommand::RemoveDomain { number, .. } | AdminCommand::NameDomain { number, .. }) => {
                Some(*number)
            }
            Self::Ordered(AdminCommand::SetPlacement { number, .. } | AdminCommand::SetDomain { number, .. }) => {
                *number
            }
            Self::Ordered(_) | Self::Dropped { .. } => None,
        }
    }
}
