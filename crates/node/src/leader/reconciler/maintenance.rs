//! Carrying out the reconciler's maintenance tasks: copy, verify, and only then commit (R11).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use gridvault_block::Address;
use gridvault_protocol::{
    QUORUM, SLOTS,
    maintenance::{MaintenanceTask, Urgency},
    manifest::{ContainerId, Location, Record, rewritten},
    map::Holder,
    regroup::lay_out,
    state::{Damage, State},
};
use gridvault_wire::{
    Fault,
    peer::{CheckLog, CheckpointStep, Checkpointing, Fill, Wanted},
};

use crate::leader::Leader;

/// Long, because a peer's work waits for its budget.
const TIMEOUT: Duration = Duration::from_secs(90);

const ALL_SLOTS: [u8; SLOTS] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];

/// What the owners made of one request to fill a container.
#[derive(Default)]
struct Filling {
    /// Indexes of the blocks that some owner could not get.
    unreadable: BTreeSet<usize>,
    rotten_slots: Vec<u8>,
    in_doubt: bool,
    silent: BTreeSet<Holder>,
    consulted: BTreeSet<(u8, Holder)>,
}

impl Leader {
    /// Takes the blocks of the maintenance task's containers, and returns the slots in which rot was found.
    pub(super) async fn do_task(
        &self,
        state: &State,
        task: &MaintenanceTask,
        mut blocks: Vec<(Address, Location)>,
    ) -> Result<Vec<u8>, Fault> {
        match task {
            MaintenanceTask::Fill { container, slots, urgency } => {
                return Ok(self.fill_in_place(state, *container, &blocks, slots, *urgency).await?.rotten_slots);
            }
            MaintenanceTask::Reexamine(container) => return self.reexamine(state, *container, &blocks).await,
            MaintenanceTask::Rewrite(_) => {
                blocks.sort_by_key(|(_, location)| location.origin);
                self.rewrite(state, blocks).await?;
            }
            MaintenanceTask::Regroup(sources) => {
                for part in lay_out(blocks, sources.len(), self.map.current()?.settings.container_length()) {
                    self.rewrite(state, part).await?;
                }
                gridvault_protocol::mark("regrouped containers");
            }
            MaintenanceTask::Close => drop(self.record(Record::CloseContainer).await?),
            MaintenanceTask::CheckLog(slot) => self.check_log(*slot).await?,
            MaintenanceTask::Checkpoint { thorough } => self.checkpoint(*thorough).await?,
        }
        Ok(Vec::new())
    }

    async fn fill_in_place(
        &self,
        state: &State,
        container: ContainerId,
        blocks: &[(Address, Location)],
        slots: &[u8],
        urgency: Urgency,
    ) -> Result<Filling, Fault> {
        let length = state.index.containers().get(&container).map_or(0, |container| container.length);
        let wanted = |(address, from): &(Address, Location)| Wanted {
            from: *from,
            offset: from.offset,
            damaged: state.index.damage(address).is_some(),
        };
        let filling = self.fill(container, length, blocks.iter().map(wanted).collect(), slots, urgency).await?;
        self.record_losses(state, blocks, &filling).await?;
        self.reconciler.suspects.lock().retain(|(id, slot)| *id != container || !slots.contains(slot));
        Ok(filling)
    }

    /// R6: a damaged block is whole again once all 12 owners have been seen to hold it.
    async fn reexamine(
        &self,
        state: &State,
        container: ContainerId,
        blocks: &[(Address, Location)],
    ) -> Result<Vec<u8>, Fault> {
        let filling = self.fill_in_place(state, container, blocks, &ALL_SLOTS, Urgency::High).await?;
        if filling.in_doubt {
            return Err(Fault::NotNow("too few of the owners answered each other".into()));
        }
        // Otherwise too few fragments suggest that its batch was never acknowledged. It stays unconfirmed, which raises
        // no alarm, but keeps its fragments (R20) and its parents from being offered (R10).
        let follows_a_loss = self.follows_a_loss()?;
        let may_have_been_whole = |address: &Address| {
            follows_a_loss || state.index.get(address).is_some_and(|entry| entry.ref_count.count > 0)
        };
        let (mut whole, mut lost) = (Vec::new(), Vec::new());
        for (index, &(address, location)) in blocks.iter().enumerate() {
            match state.index.damage(&address) {
                Some(_) if !filling.unreadable.contains(&index) => whole.push((address, location)),
                Some(Damage::Unconfirmed) if may_have_been_whole(&address) => {
                    lost.push((address, location));
                }
                _ => {}
            }
        }
        if !whole.is_empty() {
            gridvault_protocol::mark("a damaged block found whole");
            self.record(Record::Whole(whole)).await?;
        }
        if !lost.is_empty() {
            self.record(Record::Lost(lost)).await?;
        }
        self.reconciler.missed.lock().insert(container, filling.silent);
        for (slot, previous_owner) in filling.consulted {
            self.reconciler.strays.lock().note_consulted(previous_owner, (container, slot));
        }
        Ok(filling.rotten_slots)
    }

    /// Whether more than three of the slots that this term began with had a holder that has been given up.
    fn follows_a_loss(&self) -> Result<bool, Fault> {
        let map = self.map.current()?;
        let given_up = self.supernode.slots.iter().filter(|slot| slot.holders().any(|holder| map.is_forgotten(holder)));
        Ok(given_up.count() > SLOTS - QUORUM)
    }

    /// Damaged blocks stay behind, with whatever fragments they have left.
    async fn rewrite(&self, state: &State, mut copies: Vec<(Address, Location)>) -> Result<(), Fault> {
        copies.retain(|(address, _)| state.index.damage(address).is_none());
        let into = self.pins.new_container(self.supernode.term);
        let wanted = |(_, from, to): (_, _, Location)| Wanted { from, offset: to.offset, damaged: false };
        let length = rewritten(into, &copies).last().map_or(0, |(_, _, to)| to.end());
        let copy = async {
            let filling = self
                .fill(into, length, rewritten(into, &copies).map(wanted).collect(), &ALL_SLOTS, Urgency::Normal)
                .await?;
            self.record_losses(state, &copies, &filling).await
        };
        copy.await.inspect_err(|_| self.pins.unpin(into))?;
        // If this fails, the record may come to be in the chain all the same.
        self.record(Record::Rewrite { into, copies }).await.inspect_err(|_| self.pins.abandon(into))?;
        self.pins.unpin(into);
        gridvault_protocol::mark("a rewritten container");
        Ok(())
    }

    async fn fill(
        &self,
        container: ContainerId,
        length: u32,
        wanted: Vec<Wanted>,
        slots: &[u8],
        urgency: Urgency,
    ) -> Result<Filling, Fault> {
        let fill = async |slot: u8| {
            let shard = self.peers.shards[usize::from(slot)];
            let request = Fill { shard, container, length, wanted: wanted.clone(), urgency };
            self.rpc.ask(shard.holder.node, &request, TIMEOUT).await
        };
        let mut filling = Filling::default();
        for (slot, filled) in slots.iter().zip(join_all(slots.iter().copied().map(fill)).await) {
            let filled = filled?;
            filling.unreadable.extend(filled.unreadable.iter().map(|index| *index as usize));
            filling.in_doubt |= filled.in_doubt;
            filling.silent.extend(filled.silent);
            filling.consulted.extend(filled.consulted.into_iter().map(|previous_owner| (*slot, previous_owner)));
            filling.rotten_slots.extend(filled.was_rotten.then_some(*slot));
        }
        Ok(filling)
    }

    /// Fails if a sound block was unreadable, since then some owner has left its file as it was.
    async fn record_losses(
        &self,
        state: &State,
        blocks: &[(Address, Location)],
        filling: &Filling,
    ) -> Result<(), Fault> {
        let unreadable = filling.unreadable.iter().filter_map(|index| blocks.get(*index).copied());
        let lost: Vec<_> = unreadable.filter(|(address, _)| state.index.damage(address).is_none()).collect();
        if lost.is_empty() {
            return Ok(());
        }
        let fault = Fault::NotNow(format!("{} blocks could not be read", lost.len()));
        self.reconciler.missed.lock().retain(|id, _| lost.iter().all(|(_, location)| location.container != *id));
        self.record(Record::Lost(lost)).await?;
        Err(fault)
    }

    async fn check_log(&self, slot: u8) -> Result<(), Fault> {
        // A peer drops a log that it cannot read. No more are put at risk until a new term has replaced that one.
        if self.peers.is_broken() {
            return Err(Fault::Fenced);
        }
        let shard = self.peers.shards[usize::from(slot)];
        let checked = self.rpc.ask(shard.holder.node, &CheckLog(shard), TIMEOUT).await;
        if let Err(fault @ Fault::Disk(_)) = &checked {
            self.peers.give_up(fault);
        }
        checked
    }

    /// R3: no peer trims its log before all 12 have the checkpoint.
    async fn checkpoint(&self, thorough: bool) -> Result<(), Fault> {
        let state = self.chain_where(|chain| chain.open).await.state;
        let new_run =
            self.disk.state_reader.begin_checkpoint(self.own_shard(), Arc::unwrap_or_clone(state), thorough).await;
        let (mut new_run, mut offset) = (new_run.map_err(|fault| self.failed_to_read(fault))?, 0);
        let tell_all = async |step: CheckpointStep| {
            let tell = async |request: Checkpointing| self.rpc.ask(request.0.holder.node, &request, TIMEOUT).await;
            try_join_all(self.peers.shards.map(|shard| tell(Checkpointing(shard, step.clone())))).await
        };
        let checkpoint = loop {
            let next = self.disk.state_reader.next_piece(self.own_shard(), &mut new_run).await;
            let (piece, finished) = next.map_err(|fault| self.failed_to_read(fault))?;
            let bytes = Bytes::from(piece);
            self.budget.spend(bytes.len() * SLOTS, Urgency::High).await;
            tell_all(CheckpointStep::Write { run: new_run.run, offset, bytes: bytes.clone() }).await?;
            offset += bytes.len() as u64;
            if let Some(checkpoint) = finished {
                break checkpoint;
            }
        };
        tell_all(CheckpointStep::Seal(checkpoint.clone())).await?;
        tell_all(CheckpointStep::Trim(checkpoint)).await?;
        gridvault_protocol::mark("a checkpoint");
        Ok(())
    }
}
