//! A leader's word on single blocks, for a gateway that checks a tree (R10).

use std::cell::LazyCell;

use gridvault_protocol::{health::ContainerHealth, report::PossibleLoss, state::Damage};
use gridvault_wire::{
    Fault,
    leader::{Vouch, Word},
};

use super::{Leader, chain::OPENING_TIMEOUT};
use crate::wait::within;

impl Leader {
    /// Whether the leader can tell by now if anything is lost.
    pub fn has_surveyed(&self) -> bool {
        self.report().survey.is_some_and(|survey| self.reach.read().can_tell(&survey))
    }

    /// Whether the blocks that are out of reach could be read only with disks that have been given up.
    fn expects_no_disk_back(&self) -> bool {
        let (Some(survey), Ok(map)) = (self.report().survey, self.map.current()) else { return false };
        let is_final = |loss: &PossibleLoss| {
            loss.unheard.iter().filter(|(_, holder)| !map.is_forgotten(*holder)).count() < loss.slots_needed
        };
        survey.lost_blocks > 0 && survey.endangered_blocks == 0 && survey.possible_losses.iter().all(is_final)
    }

    pub async fn vouch(&self, Vouch { addresses, .. }: Vouch) -> Result<Vec<Word>, Fault> {
        within(OPENING_TIMEOUT, "the leader to survey its disks", self.reach.until_known()).await?;
        self.check_holders().await?;
        // Read afterwards, since a deposed leader must call no block lost, and the attestations confirm the term.
        let state = self.chain.state().await?;
        let is_hopeless = LazyCell::new(|| self.expects_no_disk_back());
        let is_short = |container| matches!(self.reach.read().of(container), ContainerHealth::Short { .. });
        let map = self.map.current()?;
        let may_come_back = |container| self.reach.read().may_undo_losses(container, &map);
        let if_sound = if self.reach.read().is_outdated() { Word::InDoubt } else { Word::Held };
        let word = |address| match (state.index.get(address), state.index.damage(address)) {
            _ if self.reach.is_sound(&state, address) => if_sound,
            (Some(entry), Some(Damage::Lost)) if may_come_back(entry.location.container) => Word::InDoubt,
            (None, _) | (_, Some(Damage::Lost)) => Word::Lost,
            (Some(entry), None) if is_short(entry.location.container) && *is_hopeless => Word::Lost,
            _ => Word::InDoubt,
        };
        match addresses.iter().all(|address| state.prefix.contains(address)) {
            true => Ok(addresses.iter().map(word).collect()),
            false => Err(Fault::Misdirected),
        }
    }
}
