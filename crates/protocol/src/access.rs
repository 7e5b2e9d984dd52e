//! What every node must know of tokens and domains, and so is kept in the map: above all, which tokens have been
//! revoked.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{AuditEvent, Error, Grant, Placement, Result, Serial};
use gridvault_block::Domain;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Access {
    /// It may have [`Serial::NAMELESS`] too.
    pub revoked: BTreeSet<Serial>,
    /// The domains that have been given a placement of their own.
    pub placements: BTreeMap<Domain, Placement>,
    /// The latest admin commands. Each stays until the audit log in a chain is known to have it, since the most important
    /// commands come during outages, when no chain can be written.
    pub audit_events: Vec<AuditEvent>,
}

impl Access {
    pub fn admits(&self, grant: &Grant) -> Result<()> {
        self.admits_token(grant.serial, &grant.name)
    }

    pub fn admits_author_of(&self, audit_event: &AuditEvent) -> Result<()> {
        self.admits_token(audit_event.serial, &audit_event.by)
    }

    fn admits_token(&self, serial: Serial, name: &str) -> Result<()> {
        match self.revoked.contains(&serial) {
            true => Err(Error::revoked(name)),
            false => Ok(()),
        }
    }

    /// Takes in the revocations of another branch of the map, and the record of its commands.
    pub fn merge(&mut self, other: &Self) {
        self.revoked.extend(&other.revoked);
        let known: BTreeSet<_> = self.audit_events.iter().map(|audit_event| audit_event.id).collect();
        self.audit_events.extend(other.audit_events.iter().filter(|it| !known.contains(&it.id)).cloned());
    }
}
