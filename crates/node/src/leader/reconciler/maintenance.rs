//! Carrying out one maintenance task: repair, scrubbing, compaction or a checkpoint.
//!
//! The leader tells the owners to *fill* a container, and each owner gets its fragments
//! from its own disk, from a previous owner, or by Reed-Solomon decoding from nine other slots (`peer/fill.rs`). The
//! order is always copy, verify, and only then commit a record (R11).

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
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
    health::{Event, Filled, Repair},
    maintenance::{Conversion, MaintenanceTask, Urgency, sort_for_stripes},
    manifest::{ContainerId, Location, Record},
    map::{Membership, Position},
    rescue::Lengths,
    state::{Damage, State},
    survey::Limit,
};
use gridvault_wire::{
    Fault, Request,
    peer::{CheckLog, CheckpointStep, Checkpointing, Fill, Recoded, Shard, Wanted},
};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::{RETRY_PAUSE, Reconciler, rewrite::Priority};
use crate::budget::hurried_once;

/// How long an owner may give no sign that it is at work on a request. The work itself may take any time.
const TIMEOUT: Duration = Duration::from_secs(90);
/// A request that has had no answer for this long is sent again, since it or its reply may have been lost.
const RESEND_EVERY: Duration = Duration::from_secs(10);

/// Bounds the copies of a request that a lossy network can leave unanswered while the owner is at work.
const MOST_UNANSWERED: usize = 16;

pub(super) const ALL_SLOTS: [u8; SLOTS] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];

/// What one slot's file of a container is to have. See [`Fill`].
pub(super) struct Share {
    pub length: u32,
    pub parity_four: u32,
    pub wanted: Vec<Wanted>,
    pub recoded: Recoded,
}

/// The owners' combined replies to a request to fill one container.
#[derive(Default)]
pub(super) struct FillResult {
    pub filled: Filled,
    rotten_slots: Vec<u8>,
    /// Some damaged block could not be read only because an owner did not answer.
    in_doubt: bool,
}

/// The run of a checkpoint that some peer failed to write.
#[derive(Clone, Copy)]
pub(super) struct UnwrittenRun {
    /// Of the state that it was to hold.
    position: Position,
    /// It has at least so many.
    bytes: u64,
    /// A peer has since said that it has no room for those.
    pub lacks_room: bool,
}

/// Merges neighbours that share their fragments. With each that is left goes the range of those that it stands for.
fn distinct_fragments(wanted: &[Wanted]) -> (Vec<Wanted>, Vec<Range<u32>>) {
    let mut end = 0;
    let merge = |sharers: &[Wanted]| {
        end += sharers.len() as u32;
        (Wanted { damaged: sharers.iter().all(|it| it.damaged), ..sharers[0] }, end - sharers.len() as u32..end)
    };
    wanted.chunk_by(|a, b| a.from.shares_fragments_with(&b.from)).map(merge).unzip()
}

fn wanted_in_place(state: &State, (address, from): &(Address, Location)) -> Wanted {
    Wanted { from: *from, offset: from.offset, damaged: state.index.damage(address).is_some() }
}

impl Reconciler {
    /// Runs one task. `blocks` are the blocks in the task's containers. Returns the slots in which bit rot was found.
    pub(super) async fn run_task(
        &self,
        state: &State,
        task: &MaintenanceTask,
        blocks: Vec<(Address, Location)>,
    ) -> Result<Vec<u8>, Fault> {
        match task {
            MaintenanceTask::Fill { container, slots, urgency, up_to } => {
                let urgency = match urgency {
                    Urgency::Deferrable if self.is_draining(slots) => {
                        self.urgency_of_tidying(state).max(Urgency::Normal)
                    }
                    Urgency::Deferrable => self.urgency_of_tidying(state),
                    _ => *urgency,
                };
                return Ok(self.fill_in_place(state, *container, &blocks, slots, urgency, *up_to).await?.rotten_slots);
            }
            MaintenanceTask::OverdueScrub { container, slots } => {
                return Ok(self
                    .fill_in_place(state, *container, &blocks, slots, Urgency::Normal, None)
                    .await?
                    .rotten_slots);
            }
            &MaintenanceTask::CheckPreviousOwner { container, slot, holder, urgency } => {
                let shard = Shard { holder, ..self.chain.peers.shards[usize::from(slot)] };
                let (wanted, _) =
                    distinct_fragments(&Vec::from_iter(blocks.iter().map(|it| wanted_in_place(state, it))));
                let length = state.index.containers().get(&container).map_or(0, |container| container.length);
                let (parity_four, recoded, absent, last_resorts) = Default::default();
                let request = Fill {
                    shard,
                    container,
                    length,
                    parity_four,
                    wanted,
                    recoded,
                    urgency,
                    absent,
                    last_resorts,
                    takes_over: Vec::new(),
                };
                self.ask_and_remind(shard, &request, request.reminder().as_ref()).await?;
                self.reach.handle(Event::CheckedPreviousOwner((container, slot), holder));
            }
            MaintenanceTask::FillDamaged { container, slots } => {
                gridvault_protocol::mark("damaged blocks repaired while an owner is away");
                let filled = self.fill_in_place(state, *container, &blocks, slots, Urgency::High, None).await?;
                return Ok(filled.rotten_slots);
            }
            MaintenanceTask::Reexamine { container, is_short: true } => {
                self.rescue_lost(state, *container, blocks).await
            }
            MaintenanceTask::Reexamine { container, .. } => return self.reexamine(state, *container, &blocks).await,
            MaintenanceTask::Rewrite(_) => self.compact(state, blocks, None).await?,
            MaintenanceTask::Stripe(_) => {
                let mut blocks = blocks;
                sort_for_stripes(&mut blocks, state, &self.limits);
                self.compact(state, blocks, None).await?;
            }
            MaintenanceTask::Convert(_, conversion) => self.compact(state, blocks, Some(*conversion)).await?,
            MaintenanceTask::Rescue { container, files, unconfirmed } => {
                self.rescue_from_short(state, *container, blocks, files, *unconfirmed).await?;
            }
            MaintenanceTask::RecordLostLists { files, .. } => self.record_lost_lists(state, blocks, files).await?,
            MaintenanceTask::Close => drop(self.sequencer.record(Record::CloseContainer).await?),
            MaintenanceTask::CheckLog(slot) => self.check_log(*slot).await?,
            MaintenanceTask::Checkpoint { thorough } => self.checkpoint(*thorough).await?,
        }
        Ok(Vec::new())
    }

    /// Moves and rewrites wait for each other, so all of them are as urgent as the most urgent. An operator waits for a
    /// collection, the next moves wait for a split, and backups will soon wait for a disk that is nearly full.
    fn urgency_of_tidying(&self, state: &State) -> Urgency {
        let is_awaited = self.map.current().is_ok_and(|map| map.collection.compacted < map.collection.requested)
            || state.index.containers().keys().next().is_some_and(|oldest| state.inherits(*oldest));
        let least = if is_awaited { Urgency::Normal } else { Urgency::Deferrable };
        least.max(Urgency::of_freeing_space(self.free_percent.load(Relaxed)))
    }

    /// Whether an operator is waiting for one of these slots to leave its previous owner.
    fn is_draining(&self, slots: &[u8]) -> bool {
        let (Ok(map), Ok(supernode)) = (self.map.current(), self.chain.in_map()) else { return false };
        let mut holders = slots.iter().flat_map(|slot| &supernode.slots[usize::from(*slot)].previous_owners);
        holders.any(|it| map.nodes.get(&it.node).is_some_and(|node| node.membership == Membership::Draining))
    }

    /// Asks an owner for work that may take long, such as waiting for its budget. The request is repeated, so that a
    /// lost message does not cost the whole timeout. An owner that is still at work says so, and is waited for.
    async fn ask_owner<R: Request>(&self, shard: Shard, request: &R) -> Result<R::Reply, Fault> {
        self.ask_and_remind(shard, request, None).await
    }

    /// For a long request: the `reminder` is repeated in its place, unless the owner answers that it is not at work.
    async fn ask_and_remind<R: Request>(
        &self,
        shard: Shard,
        request: &R,
        reminder: Option<&R>,
    ) -> Result<R::Reply, Fault> {
        let ask = async |is_first: bool, is_reminder: bool| {
            let message = reminder.filter(|_| is_reminder).unwrap_or(request);
            (is_first, is_reminder, self.rpc.ask(shard.holder.node, message, Duration::MAX).await)
        };
        let (mut asked, mut last_sign) = (FuturesUnordered::from_iter([ask(true, false)]), Instant::now());
        let mut resend = interval_at(last_sign + RESEND_EVERY, RESEND_EVERY);
        resend.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some((is_first, is_reminder, reply)) = asked.next() => match reply {
                    Err(Fault::Queued { .. }) => {
                        last_sign = Instant::now();
                        // What keeps the owner busy is not this request, so no answer will say when that is over.
                        if asked.is_empty() {
                            resend.reset_after(RETRY_PAUSE);
                        }
                    }
                    Err(Fault::Misdirected) if is_reminder => asked.push(ask(false, false)),
                    // This copy may have been refused only because another is at work.
                    Err(Fault::NotNow(_)) if !is_first && !asked.is_empty() => {}
                    reply => return reply,
                },
                _ = resend.tick() => {
                    if last_sign.elapsed() >= TIMEOUT || asked.len() >= MOST_UNANSWERED {
                        return Err(Fault::Unreachable("an owner has not answered".into()));
                    }
                    asked.push(ask(false, reminder.is_some()));
                }
            }
        }
    }

    /// Has the owners of `slots` verify their files of a container, and fetch what is missing or corrupt. `blocks` must
    /// be in the order in which they lie.
    async fn fill_in_place(
        &self,
        state: &State,
        container: ContainerId,
        blocks: &[(Address, Location)],
        slots: &[u8],
        urgency: Urgency,
        up_to: Option<[Limit; SLOTS]>,
    ) -> Result<FillResult, Fault> {
        let length = state.index.containers().get(&container).map_or(0, |container| container.length);
        let wanted = |block| wanted_in_place(state, block);
        let limits = up_to.unwrap_or([Limit::NONE; SLOTS]);
        let asked_of = |slot: u8| (0u32..).zip(blocks).filter(move |(_, (_, at))| limits[usize::from(slot)].covers(at));
        let share = |slot: u8| {
            let Limit { all, parity_four } = limits[usize::from(slot)];
            let wanted = asked_of(slot).map(|(_, block)| wanted(block)).collect();
            Share { length: length.min(all), parity_four: length.min(parity_four), wanted, recoded: Recoded::default() }
        };
        // Commits wait for the first look at a term's last batch (R10), and that waits for any other fill of its files.
        let is_unconfirmed = |(address, _): &(Address, _)| state.index.damage(address) == Some(Damage::Unconfirmed);
        let is_awaited = !self.reach.read().has_been_reexamined() && blocks.iter().any(is_unconfirmed);
        let urgency = if is_awaited { Urgency::Awaited } else { urgency };
        let check = self.reach.read().begin_check();
        let mut result = self.fill(container, share, slots, urgency).await?;
        // An owner counts only the blocks that it was asked for.
        for (slot, indexes) in result.filled.unreadable.iter_mut().filter(|(_, indexes)| !indexes.is_empty()) {
            let asked = Vec::from_iter(asked_of(*slot).map(|(index, _)| index));
            *indexes = indexes.iter().filter_map(|index| asked.get(*index as usize).copied()).collect();
        }
        let up_to = limits.map(|limit| limit.all);
        self.reach.handle(Event::Repaired(Repair { state, container, blocks, filled: &result.filled }, up_to, check));
        let lost = result.filled.losses(state, blocks);
        if !result.filled.absent.contains(&true) && lost.iter().any(|(_, at)| at.payload.stripe.is_some()) {
            // No block is called lost that can be moved out. Writers must not rely on any of them meanwhile (R10).
            self.reach.handle(Event::Lost { blocks: &lost, is_recorded: false });
            drop(self.rescue_from_stripes(state, lost.clone()).await);
        }
        // The record passes over the blocks that have moved.
        self.record_losses(lost, &result.filled).await?;
        Ok(result)
    }

    /// Tries to repair a container's damaged blocks on all 12 owners, and records which are whole and which are lost.
    async fn reexamine(
        &self,
        state: &State,
        container: ContainerId,
        blocks: &[(Address, Location)],
    ) -> Result<Vec<u8>, Fault> {
        let result = self.fill_in_place(state, container, blocks, &ALL_SLOTS, Urgency::High, None).await?;
        if result.in_doubt {
            return Err(Fault::NotNow("too few of the owners answered each other".into()));
        }
        let (repair, map) = (Repair { state, container, blocks, filled: &result.filled }, self.map.current()?);
        let records = self.reach.read().records_after(repair, &map);
        for record in records {
            self.sequencer.record(record).await?;
        }
        self.reach.handle(Event::Reexamined(repair));
        // If this fails, the next look tries again.
        drop(self.rescue_from_stripes(state, result.filled.unreadable_among(blocks)).await);
        Ok(result.rotten_slots)
    }

    /// Compacts `blocks` into a new container, and converts those that `conversion` asks for. Damaged blocks stay behind,
    /// with whatever fragments they have left.
    async fn compact(
        &self,
        state: &State,
        blocks: Vec<(Address, Location)>,
        conversion: Option<Conversion>,
    ) -> Result<(), Fault> {
        let (map, mut copies, mut recodings) = (self.map.current()?, Vec::new(), Vec::new());
        let urgency = if conversion.is_some() { Urgency::Normal } else { self.urgency_of_tidying(state) };
        for (address, location) in blocks.into_iter().filter(|(address, _)| state.index.damage(address).is_none()) {
            // A split moves all of a supernode's bytes, so it leaves to the owners whatever they can copy.
            let Location { container, payload, .. } = location;
            let is_striped = payload.stripe.is_some() || (payload.compressed_bytes > 0 && !state.inherits(container));
            let converted = conversion.and_then(|it| it.of(&state.index.get(&address)?, &map.domains));
            match converted.or(is_striped.then_some(payload.parity)) {
                Some(parity) => recodings.push((address, location, parity)),
                None => copies.push((address, location)),
            }
        }
        let priority = Priority { urgency, leaves_room: conversion == Some(Conversion::BothWays) };
        self.rewrite(state, copies, recodings, priority).await
    }

    pub(super) async fn fill(
        &self,
        container: ContainerId,
        share: impl Fn(u8) -> Share,
        slots: &[u8],
        urgency: Urgency,
    ) -> Result<FillResult, Fault> {
        let (absent, supernode) = (self.absent_owners(), self.chain.in_map().ok());
        let fill = async |slot: u8| {
            let (shard, Share { length, parity_four, wanted, recoded }) =
                (self.chain.peers.shards[usize::from(slot)], share(slot));
            // Commits wait until a term's last batch has been reexamined (R10), so that waits for no silent node.
            let is_awaited = wanted.iter().any(|it| it.damaged);
            let unheard = self.reach.read().unheard().to_vec().into_iter();
            let last_resorts = unheard.filter(|it| is_awaited && it.0 == slot).map(|(_, holder)| holder).collect();
            let previous_owners = supernode.iter().flat_map(|it| it.slots[usize::from(slot)].previous_owners.clone());
            let takes_over =
                previous_owners.filter(|it| self.to_take_over.lock().contains(&(*it, container, slot))).collect();
            // A stripe is asked for once, and its fate is that of all its blocks.
            let (wanted, blocks_of) = distinct_fragments(&wanted);
            let request = Fill {
                shard,
                container,
                length,
                parity_four,
                wanted,
                recoded,
                urgency,
                absent,
                last_resorts,
                takes_over,
            };
            let mut reply = self.ask_and_remind(shard, &request, request.reminder().as_ref()).await?;
            reply.unreadable =
                reply.unreadable.iter().filter_map(|it| blocks_of.get(*it as usize).cloned()).flatten().collect();
            Ok::<_, Fault>(reply)
        };
        let mut result = FillResult { filled: Filled { absent, ..Filled::default() }, ..FillResult::default() };
        for (slot, reply) in slots.iter().zip(join_all(slots.iter().copied().map(fill)).await) {
            let (reply, filled) = (reply?, &mut result.filled);
            filled.unreadable.insert(*slot, reply.unreadable);
            filled.silent.extend(reply.silent);
            filled.consulted.extend(reply.consulted.into_iter().map(|previous_owner| (*slot, previous_owner)));
            filled.taken_over.extend(reply.taken_over.into_iter().map(|previous_owner| (*slot, previous_owner)));
            result.in_doubt |= reply.in_doubt;
            result.rotten_slots.extend(reply.was_rotten.then_some(*slot));
        }
        Ok(result)
    }

    fn absent_owners(&self) -> [bool; SLOTS] {
        let (peers, health) = (&self.chain.peers, self.reach.read());
        let is_unheard = |it: Shard| health.unheard().contains(&(it.slot, it.holder));
        peers.shards.map(|shard| !peers.mounted[usize::from(shard.slot)] || is_unheard(shard))
    }

    /// Records as lost the blocks that were thought sound and could not be read. Fails if there were any, since some
    /// owner has then left its file as it was.
    pub(super) async fn record_losses(&self, lost: Vec<(Address, Location)>, filled: &Filled) -> Result<(), Fault> {
        if lost.is_empty() {
            return Ok(());
        }
        // The absent owners may have what is lacking, and no record can be written without them anyway.
        let is_recorded =
            !filled.absent.contains(&true) && self.sequencer.record(Record::Lost(lost.clone())).await.is_ok();
        self.reach.handle(Event::Lost { blocks: &lost, is_recorded });
        Err(Fault::NotNow(format!("{} blocks could not be read", lost.len())))
    }

    /// The record deletes nothing, and a reexamination takes it back if a disk returns with what is lacking (R20).
    async fn record_lost_lists(
        &self,
        state: &State,
        mut blocks: Vec<(Address, Location)>,
        files: &Lengths,
    ) -> Result<(), Fault> {
        blocks.retain(|(address, location)| {
            let is_list = state.index.get(address).is_some_and(|entry| entry.shape.is_list());
            is_list && state.index.damage(address).is_none() && !files.can_read(location)
        });
        self.sequencer.record(Record::Lost(blocks.clone())).await?;
        self.reach.handle(Event::Lost { blocks: &blocks, is_recorded: true });
        Ok(())
    }

    async fn check_log(&self, slot: u8) -> Result<(), Fault> {
        // A peer drops a log that it cannot read, which breaks the term. Put no more logs at risk until a new term has
        // replaced the dropped log.
        if self.chain.peers.is_broken() {
            return Err(Fault::Fenced);
        }
        let shard = self.chain.peers.shards[usize::from(slot)];
        let checked = self.ask_owner(shard, &CheckLog(shard)).await;
        if let Err(fault @ Fault::Disk(_)) = &checked {
            self.chain.peers.mark_broken(fault);
        }
        checked
    }

    /// Writes a checkpoint of the state to all the peers, and then has them trim their logs. No peer trims its log
    /// before all 12 have sealed the checkpoint (R3).
    async fn checkpoint(&self, thorough: bool) -> Result<(), Fault> {
        let state = self.chain.snapshot_where(|snapshot| snapshot.open).await.state;
        let (position, epoch) = (state.position, state.epoch());
        self.check_room_for_checkpoint(position).await?;
        let new_run = self
            .chain
            .disk
            .state_reader
            .begin_checkpoint(self.chain.own_shard(), Arc::unwrap_or_clone(state), thorough)
            .await;
        let (mut new_run, mut offset) = (new_run.map_err(|fault| self.chain.failed_to_read(fault))?, 0);
        let tell_all = async |step: CheckpointStep| {
            let tell = async |request: Checkpointing| self.ask_owner(request.0, &request).await;
            try_join_all(self.chain.peers.shards.map(|shard| tell(Checkpointing(shard, step.clone())))).await
        };
        let checkpoint = loop {
            let next = self.chain.disk.state_reader.next_piece(self.chain.own_shard(), &mut new_run).await;
            let (piece, finished) = next.map_err(|fault| self.chain.failed_to_read(fault))?;
            let bytes = Bytes::from(piece);
            let spend = |urgency| self.budget.spend(bytes.len() * SLOTS, urgency);
            // Trimming the log frees space too.
            let is_awaited = || self.sequencer.is_checkpoint_overdue() || self.is_space_awaited();
            hurried_once(is_awaited, Urgency::High, spend).await;
            let (run, end) = (new_run.run, offset + bytes.len() as u64);
            // The run would otherwise keep its room on the other disks, where compaction and other checkpoints need it.
            if let Err(fault) = self.tell_each(CheckpointStep::Write { run, offset, bytes }).await {
                *self.unwritten_run.lock() = Some(UnwrittenRun { position, bytes: end, lacks_room: false });
                return self.tell_each(CheckpointStep::Discard { run }).await.and(Err(fault));
            }
            offset = end;
            if let Some(checkpoint) = finished {
                break checkpoint;
            }
        };
        tell_all(CheckpointStep::Seal(checkpoint.clone())).await?;
        tell_all(CheckpointStep::Trim(checkpoint)).await?;
        self.has_checkpointed.store(true, Relaxed);
        if thorough {
            *self.rewritten_in.lock() = epoch;
        }
        gridvault_protocol::mark("a checkpoint");
        Ok(())
    }

    /// A checkpoint that could not be written is tried again only if every peer has room for it (R13), or if the state
    /// has changed, and so may have shrunk.
    async fn check_room_for_checkpoint(&self, position: Position) -> Result<(), Fault> {
        let Some(run) = *self.unwritten_run.lock() else { return Ok(()) };
        let has_room = match run.position == position {
            true => self.tell_each(CheckpointStep::CheckRoom { bytes: run.bytes }).await,
            false => Ok(()),
        };
        let lacks_room = matches!(has_room, Err(Fault::NotNow(_)));
        *self.unwritten_run.lock() = has_room.is_err().then_some(UnwrittenRun { lacks_room, ..run });
        has_room
    }

    /// Waits for all the peers, even if one has failed.
    async fn tell_each(&self, step: CheckpointStep) -> Result<(), Fault> {
        let tell = async |request: Checkpointing| self.ask_owner(request.0, &request).await;
        join_all(self.chain.peers.shards.map(|shard| tell(Checkpointing(shard, step.clone()))))
            .await
            .into_iter()
            .collect()
    }
}
