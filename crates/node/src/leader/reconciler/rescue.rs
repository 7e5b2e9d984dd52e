//! Carrying out a [rescue](gridvault_protocol::rescue): try to read each block, and rewrite those that come.

use gridvault_block::Address;
use gridvault_protocol::{
    health::{Event, Filled, Repair},
    maintenance::Urgency,
    manifest::{ContainerId, Location},
    rescue::Lengths,
    state::{Damage, State},
};
use gridvault_wire::{Fault, peer::Shard};

use super::{Reconciler, rewrite::Priority};
use crate::gather::Shortfall;

type Block = (Address, Location);

impl Reconciler {
    /// Moves out what can still be read of the stripes that repair could not rebuild. One bad sector spoils a whole
    /// fragment, but few of the stripe's blocks depend on that sector.
    pub(super) async fn rescue_from_stripes(&self, state: &State, mut blocks: Vec<Block>) -> Result<(), Fault> {
        blocks.retain(|(_, location)| location.payload.stripe.is_some());
        self.rescue(state, blocks, |some_stay| some_stay).await.map(drop)
    }

    /// Records the blocks that turn out rotten, or each survey would try them again.
    pub(super) async fn rescue_from_short(
        &self,
        state: &State,
        container: ContainerId,
        mut blocks: Vec<Block>,
        files: &Lengths,
        unconfirmed: bool,
    ) -> Result<(), Fault> {
        blocks.retain(|(address, location)| {
            let damage = state.index.damage(address);
            damage.is_some() == unconfirmed && files.needs_rescue(location, damage)
        });
        let (mut rotten, mut outcome) = (Vec::new(), Ok(()));
        for (block, shortfall) in self.rescue(state, blocks, |_| !unconfirmed).await? {
            let is_away = |it: &Shard| self.reach.read().unheard().contains(&(it.slot, it.holder));
            match shortfall.silent.iter().all(is_away) {
                true => rotten.push(block),
                false => outcome = Err(Fault::NotNow("a holder has stopped answering".into())),
            }
        }
        if !unconfirmed || rotten.is_empty() {
            return self.record_losses(rotten, &Filled::default()).await.and(outcome);
        }
        // These may never have been acknowledged, so they are judged as a reexamination would judge them (R6).
        let filled = &Filled { unreadable: [(0, (0..rotten.len() as u32).collect())].into(), ..Filled::default() };
        let (repair, map) = (Repair { state, container, blocks: &rotten, filled }, self.map.current()?);
        let records = self.reach.read().records_after(repair, &map);
        for record in records {
            self.sequencer.record(record).await?;
        }
        Err(Fault::NotNow(format!("{} blocks could not be read", rotten.len())))
    }

    /// Tries the lost blocks of a short container again, since a disk may have come back. If there is no room for them, the
    /// next look tries again: commits wait for this one to end.
    pub(super) async fn rescue_lost(&self, state: &State, container: ContainerId, mut blocks: Vec<Block>) {
        blocks.retain(|(address, _)| state.index.damage(address) == Some(Damage::Lost));
        if let Ok(staying) = self.rescue(state, blocks, |_| true).await {
            let silent = staying.iter().flat_map(|(_, shortfall)| &shortfall.silent).map(|shard| shard.holder);
            self.reach.handle(Event::ReadAgain(container, silent.collect()));
        }
    }

    /// Returns the blocks that stay, and why. Those keep their container, so that the rescue takes its room for good.
    /// `leaves_room` is told whether there are any.
    async fn rescue(
        &self,
        state: &State,
        blocks: Vec<Block>,
        leaves_room: impl Fn(bool) -> bool,
    ) -> Result<Vec<(Block, Shortfall)>, Fault> {
        let (mut readable, mut unreadable, urgency) = (Vec::new(), Vec::new(), Urgency::High);
        for stripe in blocks.chunk_by(|(_, a), (_, b)| a.shares_fragments_with(b)) {
            let locations = Vec::from_iter(stripe.iter().map(|(_, location)| *location));
            for (&(address, location), read) in stripe.iter().zip(self.gather(&locations, urgency).await?) {
                match read {
                    Ok(_) => readable.push((address, location, location.payload.parity)),
                    Err(shortfall) => unreadable.push(((address, location), shortfall)),
                }
            }
        }
        if !readable.is_empty() {
            self.rewrite(
                state,
                Vec::new(),
                readable,
                Priority { urgency, leaves_room: leaves_room(!unreadable.is_empty()) },
            )
            .await?;
            gridvault_protocol::mark("blocks that are rescued from a broken stripe");
        }
        Ok(unreadable)
    }
}
