//! Carrying out the reconciler's chores: copy, verify, and only then commit (R11).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use gridvault_block::Address;
use gridvault_protocol::{
    SLOTS,
    chores::{Chore, Urgency, container_length},
    manifest::{ContainerId, Location, Record, rewritten},
    regroup::lay_out,
    state::{Damage, State},
};
use gridvault_wire::{
    Fault,
    peer::{CheckLog, CheckpointStep, Checkpointing, Fill, Wanted},
};
use tokio::time::Instant;

use super::Leader;

/// Listing a container's blocks takes a pass over the index, so one pass lists them for many chores: for this part of
/// all blocks, which costs 3 bytes for each that is stored, or else for a number that costs little.
const BLOCKS_PER_LISTED: usize = 32;
const LEAST_LISTED: usize = 1 << 17;
/// And for at most this many chores, or more in a supernode that has so many containers for each.
const CHORES_PER_SURVEY: usize = 64;
const CONTAINERS_PER_CHORE: usize = 32;
const CHORES_AT_ONCE: usize = 3;
/// No new chore is begun after this long, since something more pressing may have come up. It is longer
/// in a large supernode, or most of the time would go into listing.
const SHIFT: Duration = Duration::from_secs(2);
const SHIFT_PER_LISTING: u32 = 8;
/// Long, because a peer's work waits for its budget.
const PATIENCE: Duration = Duration::from_secs(90);

const ALL_SLOTS: [u8; SLOTS] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];

#[derive(Default)]
pub struct Done {
    pub failed: bool,
    pub reexamined: usize,
    pub rotten_slots: BTreeSet<u8>,
}

/// The blocks of some containers, in the order in which they lie.
type Contents = BTreeMap<ContainerId, Vec<(Address, Location)>>;

/// What the owners made of one request to fill a container.
#[derive(Default)]
struct Filling {
    /// Indexes of the blocks that some owner could not get.
    unreadable: BTreeSet<usize>,
    rotten_slots: Vec<u8>,
    in_doubt: bool,
}

impl Leader {
    pub(super) async fn do_chores(&self, state: Arc<State>, mut chores: Vec<Chore>) -> Done {
        // Those for damaged blocks are few, and count only if all of them are done in one go. If they come first, they are
        // all begun, however long that takes and however much they list.
        let is_reexamination = |chore: &Chore| matches!(chore, Chore::Reexamine(_));
        let compulsory = match chores.first() {
            Some(Chore::Reexamine(_)) => chores.iter().rposition(is_reexamination).map_or(0, |last| last + 1),
            _ => 0,
        };
        // A scheduled scrub comes last, is in no hurry, and is nearly always under way. So it holds less memory.
        let unhurried = matches!(chores.first(), Some(Chore::Fill { urgency: Urgency::Low, .. }));
        let at_once = if unhurried { 1 } else { CHORES_AT_ONCE };
        let mut room = (state.index.len() / BLOCKS_PER_LISTED * at_once / CHORES_AT_ONCE).max(LEAST_LISTED);
        let fits = |chore: &&Chore| {
            let containers = containers_of(chore).iter().filter_map(|id| state.index.containers().get(id));
            let left = room.saturating_sub(containers.map(|container| container.blocks as usize).sum());
            std::mem::replace(&mut room, left) > 0
        };
        let most = CHORES_PER_SURVEY.max(state.index.containers().len() / CONTAINERS_PER_CHORE);
        let fitting = chores.iter().take(most).take_while(fits).count();
        chores.truncate(fitting.max(compulsory));
        let listing_began = Instant::now();
        let (listed, containers) = (state.clone(), chores.iter().flat_map(containers_of).copied().collect());
        let contents = self.context.host.compute(move || list_contents(&listed, containers)).await;

        let shift = SHIFT.max(SHIFT_PER_LISTING * listing_began.elapsed());
        let (began, mut done) = (Instant::now(), Done::default());
        let (mut waiting, mut running) = (chores.iter().enumerate(), FuturesUnordered::new());
        loop {
            while running.len() < at_once
                && let Some((_, chore)) =
                    waiting.next().filter(|(index, _)| *index < compulsory || began.elapsed() < shift)
            {
                let (state, contents) = (&state, &contents);
                running.push(async move { (chore, self.do_chore(state, contents, chore).await) });
            }
            match running.next().await {
                None => return done,
                Some((chore, Ok(rotten_slots))) => {
                    done.reexamined += usize::from(is_reexamination(chore));
                    done.rotten_slots.extend(rotten_slots);
                }
                Some((chore, Err(fault))) => {
                    tracing::debug!(prefix = ?self.supernode.prefix, ?chore, %fault, "a chore is put off");
                    done.failed = true;
                }
            }
        }
    }

    /// Returns the slots in which rot was found.
    async fn do_chore(&self, state: &Arc<State>, contents: &Contents, chore: &Chore) -> Result<Vec<u8>, Fault> {
        let mut blocks: Vec<_> =
            containers_of(chore).iter().filter_map(|id| contents.get(id)).flatten().copied().collect();
        match chore {
            Chore::Fill { container, slots, urgency } => {
                return Ok(self.fill_in_place(state, *container, &blocks, slots, *urgency).await?.rotten_slots);
            }
            Chore::Reexamine(container) => return self.reexamine(state, *container, &blocks).await,
            Chore::Rewrite(_) => {
                blocks.sort_by_key(|(_, location)| location.origin);
                self.rewrite(state, blocks).await?;
            }
            Chore::Regroup(sources) => {
                for part in lay_out(blocks, sources.len(), container_length(&self.context.map()?.settings)) {
                    self.rewrite(state, part).await?;
                }
                gridvault_protocol::mark("regrouped containers");
            }
            Chore::Close => drop(self.record(Record::Close).await?),
            // A peer drops a log that it cannot read. No more are put at risk until a new term has replaced that one.
            Chore::CheckLog(_) if self.peers.is_broken() => return Err(Fault::Fenced),
            Chore::CheckLog(slot) => {
                let seat = self.peers.seats[usize::from(*slot)];
                let checked = self.context.ask(seat.holder.node, &CheckLog(seat), PATIENCE).await;
                if let Err(fault @ Fault::Disk(_)) = &checked {
                    self.peers.give_up(fault);
                }
                checked?;
            }
            Chore::Checkpoint { thorough } => self.checkpoint(*thorough).await?,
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
        let (mut whole, mut lost) = (Vec::new(), Vec::new());
        for (index, &(address, location)) in blocks.iter().enumerate() {
            match state.index.damage(&address) {
                Some(_) if !filling.unreadable.contains(&index) => whole.push((address, location)),
                // Something points at it, so it had a receipt and was whole once.
                Some(Damage::Unconfirmed) if state.index.get(&address).is_some_and(|entry| entry.tally.count > 0) => {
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
        Ok(filling.rotten_slots)
    }

    /// Damaged blocks stay behind, with whatever fragments they have left.
    async fn rewrite(&self, state: &State, mut copies: Vec<(Address, Location)>) -> Result<(), Fault> {
        copies.retain(|(address, _)| state.index.damage(address).is_none());
        let into = self.sequencer.new_container(self.supernode.term);
        let wanted = |(_, from, to): (_, _, Location)| Wanted { from, offset: to.offset, damaged: false };
        let length = rewritten(into, &copies).last().map_or(0, |(_, _, to)| to.end());
        let copy = async {
            let filling = self
                .fill(into, length, rewritten(into, &copies).map(wanted).collect(), &ALL_SLOTS, Urgency::Normal)
                .await?;
            self.record_losses(state, &copies, &filling).await
        };
        copy.await.inspect_err(|_| self.sequencer.unpin(into))?;
        // If this fails, the record may come to be in the chain all the same.
        self.record(Record::Rewrite { into, copies }).await.inspect_err(|_| self.sequencer.abandon(into))?;
        self.sequencer.unpin(into);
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
            let seat = self.peers.seats[usize::from(slot)];
            let request = Fill { seat, container, length, wanted: wanted.clone(), urgency };
            self.context.ask(seat.holder.node, &request, PATIENCE).await
        };
        let mut filling = Filling::default();
        for (slot, filled) in slots.iter().zip(join_all(slots.iter().copied().map(fill)).await) {
            let filled = filled?;
            filling.unreadable.extend(filled.unreadable.iter().map(|index| *index as usize));
            filling.in_doubt |= filled.in_doubt;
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
        self.record(Record::Lost(lost)).await?;
        Err(fault)
    }

    /// R3: no peer trims its log before all 12 have the checkpoint.
    async fn checkpoint(&self, thorough: bool) -> Result<(), Fault> {
        let state = self.chain_where(|chain| chain.open).await.state;
        let draft = self.disk.begin_checkpoint(self.own_seat(), Arc::unwrap_or_clone(state), thorough).await;
        let (mut draft, mut offset) = (draft.map_err(|fault| self.failed_to_read(fault))?, 0);
        let tell_all = async |step: CheckpointStep| {
            let tell = async |request: Checkpointing| self.context.ask(request.0.holder.node, &request, PATIENCE).await;
            try_join_all(self.peers.seats.map(|seat| tell(Checkpointing(seat, step.clone())))).await
        };
        let checkpoint = loop {
            let next = self.disk.next_piece(self.own_seat(), &mut draft).await;
            let (piece, finished) = next.map_err(|fault| self.failed_to_read(fault))?;
            let bytes = Bytes::from(piece);
            self.context.budget.spend(bytes.len() * SLOTS, Urgency::High).await;
            tell_all(CheckpointStep::Write { run: draft.run, offset, bytes: bytes.clone() }).await?;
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

fn containers_of(chore: &Chore) -> &[ContainerId] {
    match chore {
        Chore::Fill { container, .. } | Chore::Reexamine(container) => std::slice::from_ref(container),
        Chore::Rewrite(sources) | Chore::Regroup(sources) => sources,
        Chore::Close | Chore::CheckLog(_) | Chore::Checkpoint { .. } => &[],
    }
}

fn list_contents(state: &State, containers: BTreeSet<ContainerId>) -> Contents {
    let mut contents = Contents::new();
    for (address, entry) in state.index.range(..).take_while(|_| !containers.is_empty()) {
        if containers.contains(&entry.location.container) {
            contents.entry(entry.location.container).or_default().push((address, entry.location));
        }
    }
    for blocks in contents.values_mut() {
        blocks.sort_unstable_by_key(|(_, location)| location.offset);
        blocks.shrink_to_fit();
    }
    contents
}
