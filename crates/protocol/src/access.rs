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
    /// When each token was revoked, by the time by which probations end. Maps of format 6 and before do not say.
    pub revoked_ms: BTreeMap<Serial, u64>,
    /// The domains that take no new version. A removal revokes a domain's tokens, but an administrator needs none of them.
    pub removed: BTreeSet<Domain>,
    /// The tokens that may only read, since their twins have been revoked, and since when. An administrator can undo that.
    pub suspended_ms: BTreeMap<Serial, u64>,
}

impl Access {
    pub fn admits(&self, grant: &Grant) -> Result<()> {
        self.admits_token(grant.serial, &grant.name)
    }

    /// For a token that is otherwise [admitted](Self::admits).
    pub fn admits_writes_of(&self, grant: &Grant) -> Result<()> {
        match self.suspended_ms.contains_key(&grant.serial) {
            true => Err(Error::Denied(format!(
                "the token {} may only read, since its twin at the other site has been revoked",
                grant.name
            ))),
            false => Ok(()),
        }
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

    pub fn admits_versions_in(&self, domain: Domain) -> Result<()> {
        match self.removed.contains(&domain) {
            true => Err(Error::Denied("this domain has been removed".into())),
            false => Ok(()),
        }
    }

    pub fn revoke(&mut self, serial: Serial, time_ms: u64) {
        if self.revoked.insert(serial) {
            self.revoked_ms.insert(serial, self.suspended_ms.remove(&serial).unwrap_or(time_ms));
        }
    }

    pub fn suspend(&mut self, serial: Serial, is_suspended: bool, time_ms: u64) {
        if is_suspended && !self.revoked.contains(&serial) {
            self.suspended_ms
                .entry(serial)
                .and_modify(|since_ms| *since_ms = time_ms.min(*since_ms))
                .or_insert(time_ms);
        } else {
            self.suspended_ms.remove(&serial);
        }
    }

    /// The token's twin was revoked at this time, which counts even if the token itself has been revoked since.
    pub fn suspend_since(&mut self, serial: Serial, time_ms: u64) {
        self.suspend(serial, true, time_ms);
        self.revoked_ms.entry(serial).and_modify(|since_ms| *since_ms = time_ms.min(*since_ms));
    }

    /// Whether the version was on probation when its token was revoked or suspended.
    pub fn disowns(&self, root: &gridvault_api::Root) -> bool {
        let since_ms = self.revoked_ms.get(&root.token).or_else(|| self.suspended_ms.get(&root.token));
        since_ms.is_some_and(|time_ms| root.is_on_probation(*time_ms))
    }

    pub fn disown(&self, root: &mut gridvault_api::Root) {
        root.facts.is_disowned |= self.disowns(root);
    }

    /// Takes in the revocations of another branch of the map, and the record of its commands.
    pub fn merge(&mut self, other: &Self) {
        self.revoked.extend(&other.revoked);
        for (serial, time_ms) in &other.revoked_ms {
            self.revoked_ms.entry(*serial).and_modify(|ours| *ours = *time_ms.min(ours)).or_insert(*time_ms);
        }
        other.suspended_ms.iter().for_each(|(serial, time_ms)| self.suspend(*serial, true, *time_ms));
        let known: BTreeSet<_> = self.audit_events.iter().map(|audit_event| audit_event.id).collect();
        self.audit_events.extend(other.audit_events.iter().filter(|it| !known.contains(&it.id)).cloned());
    }
}
