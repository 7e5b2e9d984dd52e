//! Storing checkpoints: receiving a new checkpoint from the leader, and fetching the checkpoint that a copied log
//! follows.
//!
//! A checkpoint is a snapshot of a chain's state, in files called *runs*. The checkpoint that a log follows is the
//! log's *base*. A disk may join a term with the log alone, but its log does not pass its check until the disk has
//! every run of the base. Until then the disk counts as behind, and no previous owner may delete its own copy (R8,
//! R11).

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join, stream::FuturesUnordered};
use gridvault_protocol::{
    checkpoint::{Checkpoint, Run, is_overdue},
    frame::Corrupt,
    map::Holder,
    prefix::Prefix,
};
use gridvault_wire::{
    Fault,
    peer::{AskBases, CheckpointStep, Checkpointing, ReadLog, ReadRun, Shard, Urgency},
};
use tokio::{sync::MutexGuard, time::timeout};

use super::{PEER_TIMEOUT, log::run_file, replica::Replica, replicas::Replicas, supernode_of, trim::Trimmer};
use crate::{
    Node,
    budget::{Budget, hurried_once},
    local_map::LocalMap,
    rpc::Rpc,
    store::{FileName, Store, Volume},
};

/// Shorter than the time after which a leader repeats a request.
const ANSWER_AFTER: Duration = Duration::from_secs(5);

/// A disk that has a checkpoint, and the chain under which that disk keeps it.
pub(super) type Source = (Holder, Prefix);

pub struct Checkpoints {
    map: Arc<LocalMap>,
    rpc: Arc<Rpc>,
    budget: Arc<Budget>,
    store: Arc<Store>,
    replicas: Arc<Replicas>,
    trimmer: Trimmer,
}

impl Checkpoints {
    pub(super) fn new(node: &Node, store: &Arc<Store>, replicas: &Arc<Replicas>) -> Self {
        Self {
            map: node.map.clone(),
            rpc: node.rpc.clone(),
            budget: node.budget.clone(),
            store: store.clone(),
            replicas: replicas.clone(),
            trimmer: Trimmer::new(node, store, replicas),
        }
    }

    /// Takes one step of a new checkpoint from the leader: writing a piece, sealing it, or trimming the log behind it.
    pub async fn checkpoint(&self, Checkpointing(shard, step): Checkpointing) -> Result<(), Fault> {
        let replica = self.replicas.get(shard.prefix)?;
        replica.check_joined(shard.term)?;
        match step {
            // Writes are idempotent: a piece that comes twice, or late, has the same bytes.
            CheckpointStep::Write { run, offset, bytes } => {
                if let Some(_runs) = replica.runs_lock.try_lock().ok().filter(|_| offset == 0) {
                    replica.remove_other_runs(&self.store, Some(run)).await?;
                }
                self.write_piece(run_file(shard.prefix, run), offset, bytes).await
            }
            // The checkpoint may keep older runs. A disk that missed the last trim fetches those from the leader's
            // disk.
            CheckpointStep::Seal(checkpoint) => {
                let _runs = lock_runs(&replica).await?;
                if replica.status.lock().sealed.as_ref() == Some(&checkpoint) {
                    return Ok(());
                }
                let leader = supernode_of(&*self.map.current()?, &shard)?.leading_slot().owner;
                self.obtain(&replica, &checkpoint, (leader, shard.prefix), Some(Urgency::High)).await?;
                replica.status.lock().sealed = Some(checkpoint);
                Ok(())
            }
            CheckpointStep::Trim(checkpoint) => {
                let _runs = lock_runs(&replica).await?;
                if replica.log().base.as_ref() != Some(&checkpoint) {
                    if replica.status.lock().sealed.as_ref() != Some(&checkpoint) {
                        return Err(Fault::Misdirected);
                    }
                    self.trimmer.rebase(&replica, shard, Some(checkpoint), None).await?;
                }
                // The space is not free while the journal has a copy of what was trimmed. Backups soon bring a flush of
                // their own, and one for each checkpoint would slow them down.
                let may_wait = self.budget.is_busy() && !self.map.current()?.is_erasing();
                if may_wait { Ok(()) } else { self.store.flush_journal().await }
            }
            CheckpointStep::Discard { run } => {
                let _runs = lock_runs(&replica).await?;
                if !replica.needs_run(run) {
                    self.store.remove(run_file(shard.prefix, run)).await?;
                }
                Ok(())
            }
            CheckpointStep::CheckRoom { bytes } => self.store.check_room_for_checkpoint(bytes).await,
        }
    }

    /// Makes sure that this disk has every run of its log's base. Batches are still taken meanwhile.
    ///
    /// The log may end up with another base than it was copied with, since the other peers may have replaced that
    /// checkpoint, or may never have been told to use it.
    pub(super) async fn complete_base(
        &self,
        replica: &Replica,
        shard: Shard,
        urgency: Option<Urgency>,
    ) -> Result<(), Fault> {
        let _runs = replica.runs_lock.lock().await;
        replica.check_joined(shard.term)?;
        if replica.has_base(&self.store.volume) {
            return Ok(());
        }
        let ask = async |Shard { holder, prefix, .. }| {
            (holder, self.rpc.ask(holder.node, &AskBases { holder, prefix }, PEER_TIMEOUT).await)
        };
        let mut answers: FuturesUnordered<_> =
            Shard::all_of(supernode_of(&*self.map.current()?, &shard)?).map(ask).collect();
        let mut fault = Fault::NotNow("no peer in reach has the checkpoint".into());
        while let Some((holder, bases)) = answers.next().await {
            for (chain, base) in bases.unwrap_or_default() {
                let Err(failed) = self.take_base(replica, shard, (holder, chain), base, urgency).await else {
                    gridvault_protocol::mark("a checkpoint fetched after joining");
                    return Ok(());
                };
                if self.store.volume.failure().is_some() || replica.check_joined(shard.term).is_err() {
                    return Err(failed);
                }
                fault = Fault::NotNow(format!("fetching the checkpoint: {failed}"));
            }
        }
        Err(fault)
    }

    /// Fetches another disk's checkpoint, and makes it the base of this disk's log.
    async fn take_base(
        &self,
        replica: &Replica,
        shard: Shard,
        source @ (holder, prefix): Source,
        base: Option<Checkpoint>,
        urgency: Option<Urgency>,
    ) -> Result<(), Fault> {
        let (own, start) = (replica.log(), base.as_ref().map(|base| base.position).unwrap_or_default());
        if start < own.start() {
            // Before any run is fetched, see that the source's log leads from its checkpoint to this log.
            let request = ReadLog { holder, prefix, after: start, end: own.start() };
            self.rpc.download(holder.node, &request, PEER_TIMEOUT).await?;
        } else if !own.contains(start) {
            return Err(Fault::Misdirected);
        }
        if let Some(base) = &base {
            self.obtain(replica, base, source, urgency).await?;
        }
        if base == own.base { Ok(()) } else { self.trimmer.rebase(replica, shard, base, Some(source)).await }
    }

    /// Makes every run of a checkpoint durable here. The caller holds `runs_lock`.
    async fn obtain(
        &self,
        replica: &Replica,
        checkpoint: &Checkpoint,
        source: Source,
        urgency: Option<Urgency>,
    ) -> Result<(), Fault> {
        for &run in &checkpoint.runs {
            let file = run_file(replica.chain, run.id);
            let is_here = self.store.volume.length(file) == Some(run.bytes);
            if is_here && (replica.log().runs().contains(&run) || self.sync_and_verify(file, run).await.is_ok()) {
                continue;
            }
            let draft = self.store.draft();
            let fetch = async {
                self.fetch(replica, run, source, draft, urgency).await?;
                // A sweep removes a log under the write lock, and would not come back for a run installed later.
                let _write_lock = replica.write_lock.lock().await;
                if replica.log().exists() { self.store.install(draft, file).await } else { Err(Fault::Misdirected) }
            };
            if let Err(fault) = fetch.await {
                self.store.remove(draft).await?;
                return Err(fault);
            }
        }
        Ok(())
    }

    async fn fetch(
        &self,
        replica: &Replica,
        run: Run,
        source: Source,
        into: FileName,
        urgency: Option<Urgency>,
    ) -> Result<(), Fault> {
        let ((holder, prefix), piece_bytes) = (source, self.store.limits.piece_bytes);
        for offset in (0..run.bytes).step_by(piece_bytes) {
            let read = async |urgency| {
                let request = ReadRun { holder, prefix, run: run.id, offset, length: piece_bytes as u32, urgency };
                self.rpc.download(holder.node, &request, 10 * PEER_TIMEOUT).await
            };
            let piece = match urgency {
                Some(urgency) => hurried_once(|| self.is_overdue(replica), urgency, |it| read(Some(it))).await?,
                None => read(None).await?,
            };
            if piece.len() as u64 != (run.bytes - offset).min(piece_bytes as u64) {
                return Err(Fault::NotNow(Corrupt.to_string()));
            }
            if let Some(urgency) = urgency {
                self.spend(replica, piece.len(), urgency).await;
            }
            self.write_piece(into, offset, piece).await?;
        }
        self.sync_and_verify(into, run).await.map_err(|fault| Fault::NotNow(fault.to_string()))
    }

    /// Charges for work that the next checkpoint must wait for, unless backups are about to wait for that (R19).
    pub(super) async fn spend(&self, replica: &Replica, bytes: usize, urgency: Urgency) {
        let spend = |urgency| join(self.budget.spend(bytes, urgency), self.store.rest(urgency));
        hurried_once(|| self.is_overdue(replica), urgency, spend).await;
    }

    fn is_overdue(&self, replica: &Replica) -> bool {
        let (log, least_bytes) = (replica.log(), self.map.current().map_or(0, |it| it.settings.checkpoint_after_bytes));
        let base = log.base.as_ref().map(Checkpoint::weight).unwrap_or_default();
        is_overdue((log.bytes(), base.max_log_bytes(least_bytes, &self.store.limits)))
    }

    async fn write_piece(&self, file: FileName, offset: u64, piece: bytes::Bytes) -> Result<(), Fault> {
        let reservation = self.store.reserve_for_checkpoint(piece.len())?;
        self.store.in_background(Urgency::High, self.store.write_reserved(reservation, file, offset, piece)).await
    }

    async fn sync_and_verify(&self, file: FileName, run: Run) -> Result<(), Fault> {
        self.store.in_background(Urgency::High, self.store.run(move |volume| volume.sync_if_there(file))).await?;
        let mut checking = run.check();
        while !checking.is_done() {
            let step =
                move |volume: &Volume| checking.step(&|_: &Run, offset, length| volume.read(file, offset, length));
            checking = self.store.in_background(Urgency::High, self.store.run(step)).await?;
        }
        Ok(())
    }
}

/// Verifying or fetching a checkpoint can take many minutes. A leader that asks again meanwhile must hear that the work
/// goes on, or it would give up and write the whole checkpoint anew.
async fn lock_runs(replica: &Replica) -> Result<MutexGuard<'_, ()>, Fault> {
    timeout(ANSWER_AFTER, replica.runs_lock.lock()).await.map_err(|_| Fault::Queued { has_moved: false })
}
