//! The little that every node must know of tokens: which have been revoked.

use std::collections::BTreeSet;

use gridvault_api::{Deed, Error, Grant, Result, Serial};
use serde::{Deserialize, Serialize};

const MAX_DEEDS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Access {
    pub revoked: BTreeSet<Serial>,
    /// The latest orders. They are also filed in a chain, but those that matter most come when none can be written.
    pub deeds: Vec<Deed>,
}

impl Access {
    pub fn admits(&self, grant: &Grant) -> Result<()> {
        match self.revoked.contains(&grant.serial) {
            true => Err(Error::Denied(format!("the token {} has been revoked", grant.name))),
            false => Ok(()),
        }
    }

    pub fn note(&mut self, deed: Deed) {
        self.deeds.push(deed);
        self.deeds.drain(..self.deeds.len().saturating_sub(MAX_DEEDS));
    }
}
