//! A leader's word on single blocks, for a gateway that checks a tree (R10).

use gridvault_protocol::state::Damage;
use gridvault_wire::{
    Fault,
    leader::{Vouch, Word},
};

use super::{Leader, chain::OPENING_TIMEOUT};
use crate::wait::within;

impl Leader {
    /// Whether the leader can tell by now if anything is lost.
    pub fn has_surveyed(&self) -> bool {
        self.report().survey.is_some_and(|survey| !survey.undecided)
    }

    pub async fn vouch(&self, Vouch { addresses, .. }: Vouch) -> Result<Vec<Word>, Fault> {
        within(OPENING_TIMEOUT, "the leader to survey its disks", self.reach.until_known()).await?;
        self.check_holders().await?;
        // Read afterwards, since a deposed leader must call no block lost, and the attestations confirm the term.
        let state = self.chain.state().await?;
        let word = |address| match state.index.damage(address) {
            _ if self.reach.is_sound(&state, address) => Word::Held,
            Some(Damage::Lost) => Word::Lost,
            _ if state.index.get(address).is_none() => Word::Lost,
            _ => Word::InDoubt,
        };
        match addresses.iter().all(|address| state.prefix.contains(address)) {
            true => Ok(addresses.iter().map(word).collect()),
            false => Err(Fault::Misdirected),
        }
    }
}
