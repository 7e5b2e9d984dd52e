//! What every node must know of tokens and domains, and so is kept in the map: above all, which tokens have been
//! revoked.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{AuditEvent, Error, Grant, Placement, Result, Serial};
use gridvault_block::Domain;
use serde::{Deserialize, Serialize};

const MAX_AUDIT_EVENTS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Access {
    pub revoked: BTreeSet<Serial>,
    /// The domains that have been given a placement of their own.
    pub placements: BTreeMap<Domain, Placement>,
    /// The latest admin commands. They are also copied to the audit log in a chain, but the most important commands
    /// come during outages, when no chain can be written.
    pub audit_events: Vec<AuditEvent>,
}

impl Access {
    pub fn admits(&self, grant: &Grant) -> Result<()> {
        match self.revoked.contains(&grant.serial) {
            true => Err(Error::Denied(format!("the token {} has been revoked", grant.name))),
            false => Ok(()),
        }
    }

    pub fn note(&mut self, audit_event: AuditEvent) {
        self.audit_events.push(audit_event);
        self.audit_events.drain(..self.audit_events.len().saturating_sub(MAX_AUDIT_EVENTS));
    }
}
