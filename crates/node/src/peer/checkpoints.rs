//! A log's checkpoint: taking a new one from the leader, and fetching one that the log came without.
//!
//! A disk may join a term with the log alone. Until it has all the runs of a checkpoint that its log follows, its log
//! does not pass its check: so the disk counts as behind, and no previous owner may delete its own (R8, R11).

use std::sync::Arc;

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_protocol::{
    checkpoint::{Checkpoint, Run},
    frame::Corrupt,
    map::{Holder, Position},
    prefix::Prefix,
};
use gridvault_wire::{
    Fault,
    peer::{AskBases, CheckpointStep, Checkpointing, ReadLog, ReadRun, Shard, Urgency},
};

use super::{
    Peer,
    catch_up::TIMEOUT,
    log::{Log, log_file, run_file},
    replica::Replica,
    supernode_of,
};
use crate::store::{ChainFile, FileName, Reservation, Volume};

/// A large file is synced as it grows. One sync at its end would hold up the journal's for seconds.
const SYNC_EVERY_BYTES: u64 = 16 << 20;

/// A disk that has a checkpoint, and the chain under which it keeps that.
pub(super) type Source = (Holder, Prefix);

impl Peer {
    pub async fn checkpoint(self: Arc<Self>, Checkpointing(shard, step): Checkpointing) -> Result<(), Fault> {
        let replica = self.known_replica(shard.prefix)?;
        replica.check_joined(shard.term)?;
        match step {
            // A piece that comes twice, or late, has the same bytes.
            CheckpointStep::Write { run, offset, bytes } => {
                if let Some(_runs) = replica.runs_lock.try_lock().ok().filter(|_| offset == 0) {
                    self.remove_other_runs(&replica, Some(run)).await?;
                }
                self.write_piece(run_file(shard.prefix, run), offset, bytes).await
            }
            // It has all the older runs too, unless it missed the last trim.
            CheckpointStep::Seal(checkpoint) => {
                let _runs = replica.runs_lock.lock().await;
                let leader = supernode_of(&*self.map.current()?, &shard)?.leading_slot().owner;
                self.obtain(&replica, &checkpoint, (leader, shard.prefix), Some(Urgency::High)).await?;
                replica.notes.lock().sealed = Some(checkpoint);
                Ok(())
            }
            CheckpointStep::Trim(checkpoint) => {
                let _runs = replica.runs_lock.lock().await;
                if replica.log().base.as_ref() != Some(&checkpoint) {
                    if replica.notes.lock().sealed.as_ref() != Some(&checkpoint) {
                        return Err(Fault::Misdirected);
                    }
                    self.rebase(&replica, shard, Some(checkpoint), None).await?;
                }
                // The space is not free while the journal has a copy of what was trimmed.
                self.store.flush_journal_of(log_file(shard.prefix)).await
            }
        }
    }

    /// Sees to it that the log follows a checkpoint which is all here. Batches are taken meanwhile.
    ///
    /// That need not be the one that it came with, which the others may have replaced, or never have been told to use.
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
            (holder, self.rpc.ask(holder.node, &AskBases { holder, prefix }, TIMEOUT).await)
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

    /// The checkpoints that this disk has all of, for `prefix` and its ancestors. `None` is a log never trimmed.
    pub async fn bases(self: Arc<Self>, request: AskBases) -> Result<Vec<(Prefix, Option<Checkpoint>)>, Fault> {
        let logs = self.lineage(request.prefix).into_iter().map(|replica| (replica.chain, replica.log()));
        let is_empty = |log: &Log| log.last() == Position::default();
        let whole = logs.filter(|(chain, log)| !is_empty(log) && log.has_base(&self.store.volume, *chain));
        Ok(whole.map(|(chain, log)| (chain, log.base)).collect())
    }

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
            self.rpc.ask(holder.node, &request, TIMEOUT).await?;
        } else if !own.contains(start) {
            return Err(Fault::Misdirected);
        }
        if let Some(base) = &base {
            self.obtain(replica, base, source, urgency).await?;
        }
        if base == own.base { Ok(()) } else { self.rebase(replica, shard, base, Some(source)).await }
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
                self.fetch(run, source, draft, urgency).await?;
                // The sweep that removes a log holds the write lock, and will not come back for a late run.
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

    async fn fetch(&self, run: Run, source: Source, into: FileName, urgency: Option<Urgency>) -> Result<(), Fault> {
        let ((holder, prefix), piece_bytes) = (source, self.limits.piece_bytes);
        for offset in (0..run.bytes).step_by(piece_bytes) {
            let request = ReadRun { holder, prefix, run: run.id, offset, urgency };
            let piece = self.rpc.ask(holder.node, &request, 10 * TIMEOUT).await?;
            if piece.len() as u64 != (run.bytes - offset).min(piece_bytes as u64) {
                return Err(Fault::NotNow(Corrupt.to_string()));
            }
            if let Some(urgency) = urgency {
                self.budget.spend(piece.len(), urgency).await;
            }
            self.write_piece(into, offset, piece).await?;
        }
        self.sync_and_verify(into, run).await.map_err(|fault| Fault::NotNow(fault.to_string()))
    }

    pub async fn read_run(self: Arc<Self>, request: ReadRun) -> Result<bytes::Bytes, Fault> {
        let ReadRun { prefix, run, offset, urgency, .. } = request;
        let piece_bytes = self.limits.piece_bytes;
        let piece = self.read(move |volume| volume.read(run_file(prefix, run), offset, piece_bytes)).await?;
        if let Some(urgency) = urgency {
            self.budget.spend(piece.len(), urgency).await;
        }
        Ok(piece.into())
    }

    async fn write_piece(&self, file: FileName, offset: u64, piece: bytes::Bytes) -> Result<(), Fault> {
        self.write_reserved(self.store.reserve_for_checkpoint(piece.len())?, file, offset, piece).await
    }

    /// Writes one piece of a large file, past the journal.
    pub(super) async fn write_reserved(
        &self,
        room: Reservation,
        file: FileName,
        offset: u64,
        piece: bytes::Bytes,
    ) -> Result<(), Fault> {
        let is_sync_due = offset.saturating_add(piece.len() as u64) / SYNC_EVERY_BYTES > offset / SYNC_EVERY_BYTES;
        let write = move |volume: &Volume| {
            let _room = room;
            volume.write(file, offset, &piece)?;
            volume.measure_space();
            if is_sync_due { volume.sync_if_there(file) } else { Ok(()) }
        };
        self.store.run(write).await
    }

    async fn sync_and_verify(&self, file: FileName, run: Run) -> Result<(), Fault> {
        let verify = move |volume: &Volume| {
            volume.sync_if_there(file)?;
            run.verify(&|_: &Run, offset, length| volume.read(file, offset, length))
        };
        self.store.run(verify).await
    }

    /// Deletes all but those of the log's base, of a checkpoint that has been sealed, and the one being `written`.
    pub(super) async fn remove_other_runs(&self, replica: &Replica, written: Option<u64>) -> Result<(), Fault> {
        for (file, _) in self.store.volume.files_of(replica.chain) {
            let ChainFile::Run(id) = file else { continue };
            let is_needed = {
                let notes = replica.notes.lock();
                notes.log.base.iter().chain(&notes.sealed).flat_map(|it| &it.runs).any(|run| run.id == id)
            };
            if !is_needed && written != Some(id) {
                self.store.remove(FileName::Chain(replica.chain, file)).await?;
            }
        }
        Ok(())
    }
}
